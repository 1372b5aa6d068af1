"""Sets of blocks, and the watermark and frontiers that follow from them."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise

from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source


class BlockSet:
    """Disjoint, non-adjacent inclusive ranges in ascending order."""

    def __init__(self, ranges: Iterable[tuple[int, int]] = ()) -> None:
        """`ranges` may be in any order, overlap or be empty."""
        self._firsts: list[int] = []
        self._lasts: list[int] = []
        for first_block, last_block in sorted(ranges):
            if self._lasts and first_block <= self._lasts[-1] + 1:
                self._lasts[-1] = max(self._lasts[-1], last_block)
            elif first_block <= last_block:
                self._firsts.append(first_block)
                self._lasts.append(last_block)

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return zip(self._firsts, self._lasts, strict=True)

    def __len__(self) -> int:
        """Return the number of ranges."""
        return len(self._firsts)

    def get_bounds(self) -> tuple[int, ...]:
        """Return a hashable value that equal sets share."""
        return (*self._firsts, *self._lasts)

    def _find_overlap(self, first_block: int, last_block: int) -> tuple[int, int]:
        return bisect_left(self._lasts, first_block), bisect_right(self._firsts, last_block)

    def extend_range(self, first_block: int, last_block: int) -> tuple[int, int]:
        """Return the union of the range with those of the set that overlap or adjoin it."""
        start, stop = self._find_overlap(first_block - 1, last_block + 1)
        if start >= stop:
            return first_block, last_block
        return min(first_block, self._firsts[start]), max(last_block, self._lasts[stop - 1])

    def add(self, first_block: int, last_block: int) -> None:
        start, stop = self._find_overlap(first_block - 1, last_block + 1)
        if start < stop:
            first_block = min(first_block, self._firsts[start])
            last_block = max(last_block, self._lasts[stop - 1])
        self._firsts[start:stop] = [first_block]
        self._lasts[start:stop] = [last_block]

    def remove(self, first_block: int, last_block: int) -> None:
        start, stop = self._find_overlap(first_block, last_block)
        if start >= stop:
            return
        remainders = [(self._firsts[start], first_block - 1), (last_block + 1, self._lasts[stop - 1])]
        remainders = [(first, last) for first, last in remainders if first <= last]
        self._firsts[start:stop] = [first for first, _ in remainders]
        self._lasts[start:stop] = [last for _, last in remainders]

    def overlaps(self, first_block: int, last_block: int) -> bool:
        start, stop = self._find_overlap(first_block, last_block)
        return start < stop

    def list_overlaps(self, first_block: int, last_block: int) -> list[tuple[int, int]]:
        """Return the ranges from `first_block` to `last_block` that are in the set."""
        start, stop = self._find_overlap(first_block, last_block)
        return [
            (max(first, first_block), min(last, last_block))
            for first, last in zip(self._firsts[start:stop], self._lasts[start:stop], strict=True)
            if first_block <= last_block
        ]

    def list_gaps(self, first_block: int, last_block: int) -> list[tuple[int, int]]:
        """Return the ranges from `first_block` to `last_block` that are not in the set."""
        start, stop = self._find_overlap(first_block, last_block)
        bounds = zip(
            [first_block - 1, *self._lasts[start:stop]],
            [*self._firsts[start:stop], last_block + 1],
            strict=True,
        )
        return [(lower + 1, upper - 1) for lower, upper in bounds if upper - lower > 1]

    def find_first_missing(self, first_block: int) -> int:
        """Return the lowest block at or above `first_block` that is not in the set."""
        index = bisect_right(self._firsts, first_block) - 1
        return max(first_block, self._lasts[index] + 1) if index >= 0 else first_block

    def find_first_present(self, first_block: int) -> int:
        """Return the lowest block at or above `first_block` that is in the set, or `MAX_BLOCK` + 1."""
        index = bisect_left(self._lasts, first_block)
        return max(first_block, self._firsts[index]) if index < len(self._firsts) else MAX_BLOCK + 1


def limit_ranges(ranges: Iterable[tuple[int, int]], max_count: int) -> tuple[tuple[int, int], ...]:
    """Return at most `max_count` ascending ranges that cover `ranges`, by closing the shortest gaps."""
    merged = list(BlockSet(ranges))
    gaps = sorted(((left[1], right[0]) for left, right in pairwise(merged)), key=lambda gap: gap[1] - gap[0])
    return tuple(BlockSet([*merged, *gaps[: max(0, len(merged) - max_count)]]))


class Coverage:
    """The blocks that records cover, per record kind and source fingerprint."""

    def __init__(self) -> None:
        self._sets: defaultdict[tuple[RecordKind, str], BlockSet] = defaultdict(BlockSet)
        self.removal_count = 0

    def get_blocks(self, kind: RecordKind, fingerprint: str) -> BlockSet:
        return self._sets[kind, fingerprint]

    def list_sets(self) -> list[tuple[tuple[RecordKind, str], BlockSet]]:
        """Return the sets that have blocks, each with its kind and fingerprint."""
        return [(key, blocks) for key, blocks in self._sets.items() if blocks]

    def list_missing_blocks(
        self, kind: RecordKind, source: Source, first_block: int, last_block: int
    ) -> list[tuple[int, int]]:
        """Return the ranges from `first_block` to `last_block` that `source` needs and lacks."""
        first_block = max(first_block, get_start_block(kind, source))
        last_block = min(last_block, get_end_block(kind, source))
        if first_block > last_block or (kind is RecordKind.CHILDREN and not source.factories):
            return []
        return self._sets[kind, source.fingerprint].list_gaps(first_block, last_block)

    def _get_record_sets(self, record: ManifestEntry) -> list[BlockSet]:
        return [self._sets[record.kind, fingerprint] for fingerprint in record.sources if fingerprint]

    def add(self, record: ManifestEntry) -> None:
        for blocks in self._get_record_sets(record):
            blocks.add(record.first_block, record.last_block)

    def add_partition(self, records: Sequence[ManifestEntry]) -> None:
        """Like `add` for each of `records`, which have the same kind and sources."""
        ranges = BlockSet((record.first_block, record.last_block) for record in records)
        for blocks in self._get_record_sets(records[0]):
            for first_block, last_block in ranges:
                blocks.add(first_block, last_block)

    def remove(self, record: ManifestEntry) -> None:
        self.removal_count += 1
        for blocks in self._get_record_sets(record):
            blocks.remove(record.first_block, record.last_block)

    def truncate(self, last_block: int) -> None:
        for blocks in self._sets.values():
            blocks.remove(last_block + 1, MAX_BLOCK)

    def overlaps(self, record: ManifestEntry) -> bool:
        sets = self._get_record_sets(record)
        return any(blocks.overlaps(record.first_block, record.last_block) for blocks in sets)

    def contains(self, record: ManifestEntry) -> bool:
        sets = self._get_record_sets(record)
        return all(blocks.find_first_missing(record.first_block) > record.last_block for blocks in sets)

    def get_prefix_end(self, kind: RecordKind, source: Source) -> int:
        """Return the last block of the gap-free prefix, which begins at the source's start block."""
        if kind is RecordKind.CHILDREN and not source.factories:
            return MAX_BLOCK
        end = self._sets[kind, source.fingerprint].find_first_missing(get_start_block(kind, source)) - 1
        return MAX_BLOCK if end >= get_end_block(kind, source) else end

    def find_missing_blocks(self, definition: ChainDefinition) -> BlockSet:
        """Return the blocks, future ones included, for which the events of any source are not saved."""
        gaps: set[tuple[int, int]] = set()  # The sources share nearly all of them.
        for source in definition.sources:
            blocks = self._sets[RecordKind.EVENTS, source.fingerprint]
            gaps.update(blocks.list_gaps(source.start_block, source.end_block))
        return BlockSet(gaps)

    def get_frontier(self, definition: ChainDefinition, source_mask: int) -> int:
        """Return the block through which the children of all sources in `source_mask` are known."""
        sources = select_sources(definition, source_mask)
        return min(
            (self.get_prefix_end(RecordKind.CHILDREN, source) for source in sources), default=MAX_BLOCK
        )


def get_start_block(kind: RecordKind, source: Source) -> int:
    return source.start_block if kind is RecordKind.EVENTS else source.discovery_start_block


def get_end_block(kind: RecordKind, source: Source) -> int:
    return source.end_block if kind is RecordKind.EVENTS else source.discovery_end_block


def list_unneeded_blocks(kind: RecordKind, source: Source) -> list[BlockSet]:
    """Return, as at most one set, the blocks after its end, and those that only its discovery needs."""
    first_block = source.child_start_block if kind is RecordKind.EVENTS else 0
    blocks = BlockSet([(0, first_block - 1), (get_end_block(kind, source) + 1, MAX_BLOCK)])
    return [blocks] if blocks else []


def select_sources(definition: ChainDefinition, source_mask: int) -> list[Source]:
    return [source for index, source in enumerate(definition.sources) if source_mask >> index & 1]


def get_parent_mask(definition: ChainDefinition, source_mask: int) -> int:
    sources = select_sources(definition, source_mask)
    return sum({1 << rule.parent_index for source in sources for rule in source.factories})


def get_gate_mask(definition: ChainDefinition, kind: RecordKind, source_mask: int) -> int:
    """Return the sources whose child sets filter the rows of a record of `kind` and `source_mask`."""
    if kind is RecordKind.CHILDREN:
        source_mask = get_parent_mask(definition, source_mask)
    return source_mask & get_child_source_mask(definition)


def get_child_source_mask(definition: ChainDefinition) -> int:
    return sum(1 << index for index, source in enumerate(definition.sources) if source.factories)


def split_by_depth(definition: ChainDefinition, source_mask: int) -> list[int]:
    """Return the sources of `source_mask` as one mask per factory depth, parents first."""
    masks: defaultdict[int, int] = defaultdict(int)
    for index, source in enumerate(definition.sources):
        masks[source.depth] |= source_mask & 1 << index
    return [masks[depth] for depth in sorted(masks) if masks[depth]]
