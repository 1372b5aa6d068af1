"""The work that is left: the complement of the records and the leases."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from chainfill.metastore.coverage import BlockSet, Coverage, get_start_block, list_unneeded_blocks
from chainfill.metastore.manifest import RecordKind
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition


class SourceCoverage(NamedTuple):
    """The events or the children of one source."""

    kind: RecordKind
    source_bit: int
    start_block: int
    claimed: tuple[BlockSet, ...]
    memo: BlockSet
    """Runs already found claimed. Records and leases alternate thousands of times in a large cluster."""

    def find_unclaimed(self, block_number: int) -> int:
        previous, candidate = -1, block_number
        while candidate != previous:
            previous = candidate
            for blocks in (self.memo, *self.claimed):
                candidate = blocks.find_first_missing(candidate)
        if candidate > block_number:
            self.memo.add(block_number, candidate - 1)
        return candidate

    def find_claimed(self, block_number: int) -> int:
        return min(blocks.find_first_present(block_number) for blocks in self.claimed)


class Gap(NamedTuple):
    first_block: int
    last_block: int
    event_mask: int
    child_mask: int


def list_timelines(
    definition: ChainDefinition,
    kinds: Iterable[RecordKind],
    coverages: Sequence[Coverage],
    memo: Coverage | None = None,
) -> list[SourceCoverage]:
    return [
        SourceCoverage(
            kind,
            1 << index,
            get_start_block(kind, source),
            (
                *(coverage.get_blocks(kind, source.fingerprint) for coverage in coverages),
                *list_unneeded_blocks(kind, source),
            ),
            BlockSet() if memo is None else memo.get_blocks(kind, source.fingerprint),
        )
        for kind in kinds
        for index, source in enumerate(definition.sources)
        if kind is RecordKind.EVENTS or source.factories
    ]


def find_lowest_unclaimed(timelines: Iterable[SourceCoverage]) -> int:
    return min((timeline.find_unclaimed(timeline.start_block) for timeline in timelines), default=MAX_BLOCK)


def find_gap(timelines: Sequence[SourceCoverage], first_block: int, last_block: int) -> Gap:
    """Return the longest range from `first_block` in which the same timelines are unclaimed.

    The range ends where another timeline becomes unclaimed, so that the next one fetches both with one
    filter. A timeline that starts inside the range is included from the range's first block.
    """
    unclaimed = []
    for timeline in timelines:
        next_claimed = timeline.find_claimed(first_block)
        start_block = max(first_block, timeline.start_block)
        if next_claimed > start_block:
            unclaimed.append(timeline)
            last_block = min(last_block, next_claimed - 1)
        else:
            last_block = min(last_block, timeline.find_unclaimed(start_block) - 1)
    masks = dict.fromkeys(RecordKind, 0)
    for timeline in unclaimed:
        masks[timeline.kind] |= timeline.source_bit
    return Gap(first_block, last_block, masks[RecordKind.EVENTS], masks[RecordKind.CHILDREN])
