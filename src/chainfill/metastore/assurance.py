"""What is known about the completeness of the saved blocks. No I/O and no clock.

Rules:

- A *mark* is a set of blocks for each record kind and source fingerprint. It is kept apart from the records,
  so that a compaction does not affect it.
- A block that loses its record or whose rows change loses its marks. Only `WRONG_MARK` outlasts that.
- Forgetting any other mark only repeats work, so each set has a bounded number of ranges.
"""

from collections.abc import Iterable, Sequence
from itertools import product
from typing import NamedTuple

from msgspec import Struct

from chainfill.metastore.coverage import BlockSet, Coverage
from chainfill.metastore.manifest import (
    ClearAssurance,
    ManifestEntry,
    MarkWrongBlocks,
    RecordKind,
    SetAssurance,
)
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK, Source

RECHECKED_MARK = "rechecked"
PROVEN_MARK = "proven"
DUE_MARK = "due"
"""The head follower has saved the blocks without evidence, and has to read them again."""
WRONG_MARK = "wrong"
"""The saved rows are known to be wrong. The watermark stays below them."""
UNDECIDED_MARK = "undecided"
"""All receipts that were served contradict the root. Only a proof raises the level of the blocks."""
WAIVED_MARK = "waived"
"""No endpoint had the blocks when a config began to require their recheck. They stay readable."""
LEVEL_MARKS = {AssuranceLevel.RECHECKED: RECHECKED_MARK, AssuranceLevel.PROVEN: PROVEN_MARK}
_FIXED_MARKS = (RECHECKED_MARK, PROVEN_MARK, DUE_MARK, WRONG_MARK, UNDECIDED_MARK, WAIVED_MARK)
"""Any other mark is the name of a verification pass, and has the blocks that this pass has compared."""

MAX_RANGE_COUNT = 4096
MAX_PASS_COUNT = 64
RETAINED_CLEARINGS = 256

BlockRange = tuple[int, int]


class Clearing(NamedTuple):
    """The log entry `sequence` has removed or changed rows within these blocks."""

    sequence: int
    first_block: int
    last_block: int


class StoredAssurance(Struct, frozen=True):
    marks: dict[str, list[tuple[RecordKind, str, list[BlockRange]]]] = {}
    clearings: list[Clearing] = []
    repaired_block_count: int = 0


class Assurance:
    def __init__(self, stored: StoredAssurance | None = None) -> None:
        stored = stored or StoredAssurance()
        self._marks = {mark: Coverage() for mark in (*_FIXED_MARKS, *stored.marks)}
        """The passes are ordered by their last use."""
        self._clearings = list(stored.clearings)
        self.repaired_block_count = stored.repaired_block_count
        """The blocks that have been marked as wrong, and no longer are."""
        for mark, sets in stored.marks.items():
            for kind, fingerprint, ranges in sets:
                for blocks in ranges:
                    self._marks[mark].get_blocks(kind, fingerprint).add(*blocks)

    def export_state(self) -> StoredAssurance:
        marks = {
            mark: [(*key, list(blocks)) for key, blocks in sorted(coverage.list_sets())]
            for mark, coverage in self._marks.items()
        }
        return StoredAssurance(marks, self._clearings, self.repaired_block_count)

    def get_coverage(self, mark: str) -> Coverage:
        """Return the blocks that have `mark`. The caller must not change them."""
        return self._marks.get(mark) or Coverage()

    def list_pass_names(self) -> list[str]:
        return [mark for mark in self._marks if mark not in _FIXED_MARKS]

    def list_passes(self) -> list[str]:
        return list(self._marks)[len(_FIXED_MARKS) :]

    def get_prefix_end(self, mark: str, sources: Iterable[Source]) -> int:
        """Return the last block through which all events and children of `sources` have `mark`."""
        coverage = self.get_coverage(mark)
        ends = (coverage.get_prefix_end(kind, source) for source in sources for kind in RecordKind)
        return min(ends, default=MAX_BLOCK)

    def get_servable_end(self, mark: str, sources: Sequence[Source]) -> int:
        """Like `get_prefix_end` for the `mark` of a required level, but waived blocks need no recheck."""
        waived = self._marks[WAIVED_MARK].list_sets() if mark == RECHECKED_MARK else ()
        if not waived:
            return self.get_prefix_end(mark, sources)
        coverage = Coverage()
        for key, ranges in (*waived, *self._marks[mark].list_sets()):
            for blocks in ranges:
                coverage.get_blocks(*key).add(*blocks)
        ends = (coverage.get_prefix_end(kind, source) for source in sources for kind in RecordKind)
        return min(ends, default=MAX_BLOCK)

    def collect_blocks(self, mark: str, sources: Iterable[Source]) -> BlockSet:
        """Return the blocks that have `mark` for any of `sources`."""
        fingerprints = {source.fingerprint for source in sources}
        sets = (blocks for (_, key), blocks in self.get_coverage(mark).list_sets() if key in fingerprints)
        return BlockSet({blocks for ranges in sets for blocks in ranges})

    def get_first_wrong_block(self, fingerprints: Iterable[str]) -> int:
        """Return `MAX_BLOCK` if none is known."""
        coverage = self._marks[WRONG_MARK]
        blocks = (coverage.get_blocks(RecordKind.EVENTS, key).find_first_present(0) for key in fingerprints)
        return min([MAX_BLOCK, *blocks])

    def has_wrong_block(self, first_block: int, last_block: int) -> bool:
        """For any source."""
        return any(
            blocks.overlaps(first_block, last_block) for _, blocks in self._marks[WRONG_MARK].list_sets()
        )

    def find_wrong_block(self, first_block: int, last_block: int) -> int | None:
        """Return the lowest one in the range, for any source."""
        numbers = (
            blocks.find_first_present(first_block) for _, blocks in self._marks[WRONG_MARK].list_sets()
        )
        return min((number for number in numbers if number <= last_block), default=None)

    def has_changed_since(self, sequence: int, first_block: int, last_block: int) -> bool:
        """Tell whether an entry after `sequence` may have removed or changed rows of the blocks."""
        return any(
            item.sequence > sequence and item.first_block <= last_block and first_block <= item.last_block
            for item in self._clearings
        )

    def add_evidence(self, mutation: SetAssurance) -> None:
        if mutation.passes == (UNDECIDED_MARK,):
            self._mark_undecided_blocks(mutation)
            return
        marks = [mark for level, mark in LEVEL_MARKS.items() if level <= mutation.level]
        for name in mutation.passes:
            if name not in _FIXED_MARKS:
                self._marks[name] = self._marks.pop(name, Coverage())
        for name in self.list_passes()[:-MAX_PASS_COUNT]:
            del self._marks[name]
        blocks = mutation.first_block, mutation.last_block
        for key in product(mutation.kinds, mutation.fingerprints):
            if marks:
                self._marks[DUE_MARK].get_blocks(*key).remove(*blocks)
            if PROVEN_MARK in marks:
                self._marks[UNDECIDED_MARK].get_blocks(*key).remove(*blocks)
            for mark in marks or [DUE_MARK] * (not mutation.passes):
                self._add_blocks(mark, key, blocks)
            proven = self._marks[PROVEN_MARK].get_blocks(*key) if mutation.skips_proven_blocks else BlockSet()
            for name in mutation.passes:
                self._add_blocks(name, key, proven.extend_range(*blocks))

    def mark_wrong_blocks(self, mutation: MarkWrongBlocks) -> None:
        sets = [self._marks[WRONG_MARK].get_blocks(RecordKind.EVENTS, key) for key in mutation.fingerprints]
        for number in mutation.block_numbers:
            if not mutation.is_wrong:
                self.repaired_block_count += any(wrong.overlaps(number, number) for wrong in sets)
            for wrong in sets:
                (wrong.add if mutation.is_wrong else wrong.remove)(number, number)
        if mutation.is_wrong:
            ranges = [(number, number) for number in mutation.block_numbers]
            self._remove_blocks(LEVEL_MARKS.values(), product(RecordKind, mutation.fingerprints), ranges)

    def forget_wrong_blocks(self, first_block: int, fingerprints: Iterable[str] | None = None) -> None:
        """Call once the blocks from `first_block` on are those of another branch, or no longer needed."""
        keys = (key for key, _ in self._marks[WRONG_MARK].list_sets())
        selected = keys if fingerprints is None else product([RecordKind.EVENTS], fingerprints)
        self._remove_blocks([WRONG_MARK], selected, [(first_block, MAX_BLOCK)])

    def clear_changed_blocks(self, sequence: int, mutation: ClearAssurance) -> None:
        marks = self._marks.keys() - {WRONG_MARK, DUE_MARK}
        self._remove_blocks(marks, product([mutation.kind], mutation.fingerprints), mutation.ranges)
        self._record_clearing(sequence, mutation.ranges)

    def clear_unsaved_blocks(
        self, sequence: int, removed_records: Iterable[ManifestEntry], saved: Coverage
    ) -> None:
        """Clear the blocks of `removed_records` that no record of `saved` has replaced."""
        marks, cleared = self._marks.keys() - {WRONG_MARK}, set()
        for record in removed_records:
            for key in product([record.kind], filter(None, record.sources)):
                if gaps := saved.get_blocks(*key).list_gaps(record.first_block, record.last_block):
                    self._remove_blocks(marks, [key], gaps)
                    cleared.update(gaps)
        self._record_clearing(sequence, list(cleared))

    def _mark_undecided_blocks(self, mutation: SetAssurance) -> None:
        for key in product(mutation.kinds, mutation.fingerprints):
            proven = self._marks[PROVEN_MARK].get_blocks(*key)
            for blocks in proven.list_gaps(mutation.first_block, mutation.last_block):
                self._add_blocks(UNDECIDED_MARK, key, blocks)
                self._remove_blocks([RECHECKED_MARK], [key], [blocks])

    def _add_blocks(self, mark: str, key: tuple[RecordKind, str], blocks: BlockRange) -> None:
        marked = self._marks[mark].get_blocks(*key)
        marked.add(*blocks)
        if len(marked) > MAX_RANGE_COUNT:
            for forgotten in _select_shortest_ranges(marked):
                marked.remove(*forgotten)

    def _remove_blocks(
        self, marks: Iterable[str], keys: Iterable[tuple[RecordKind, str]], ranges: Sequence[BlockRange]
    ) -> None:
        for mark, key, blocks in product(marks, keys, ranges):
            self._marks[mark].get_blocks(*key).remove(*blocks)

    def _record_clearing(self, sequence: int, ranges: Sequence[BlockRange]) -> None:
        if ranges:
            self._clearings.append(_build_clearing(sequence, ranges))
        if len(self._clearings) > RETAINED_CLEARINGS:
            # The merged one has the blocks of both, so a very old comparison is refused, never accepted.
            earlier, later = self._clearings[:2]
            self._clearings[:2] = [_build_clearing(later.sequence, [earlier[1:], later[1:]])]


def _build_clearing(sequence: int, ranges: Sequence[BlockRange]) -> Clearing:
    return Clearing(sequence, min(first for first, _ in ranges), max(last for _, last in ranges))


def _select_shortest_ranges(blocks: BlockSet) -> list[BlockRange]:
    """Return a quarter of the ranges, but never the lowest, on which the watermark may rest."""
    ranges = sorted(list(blocks)[1:], key=lambda item: (item[1] - item[0], -item[0]))
    return ranges[: len(ranges) // 4]
