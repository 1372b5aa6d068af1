"""Which derived rows may be deleted. No I/O and no clock.

Most endpoints keep little state, so a stored row may be the only copy of its value. A timeline that no
definition uses therefore keeps each block until all timelines in use that can copy from it have that block.
"""

from collections.abc import Iterable, Iterator

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.derived import (
    DerivedTimeline,
    TimelineSpec,
    can_copy_rows,
    find_unused_timelines,
    get_timeline,
    list_origins,
    list_timeline_specs,
)
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition


def _list_needed_ranges(state: ChainState) -> Iterator[tuple[TimelineSpec, tuple[int, int]]]:
    """Yield each timeline in use with the blocks that its definition indexes."""
    for definition in state.query_definitions:
        end_block = MAX_BLOCK if definition.end_block is None else definition.end_block
        yield from ((spec, (spec.start_block, end_block)) for spec in list_timeline_specs(definition))


def find_needed_blocks(state: ChainState, key: str) -> BlockSet:
    """Return the blocks of the timeline `key` that must not be deleted."""
    timeline = state.derived[key]
    stored = BlockSet(timeline.ranges)
    if key not in find_unused_timelines(state.derived, state.query_definitions):
        return stored
    return BlockSet(
        blocks
        for spec, needed in _list_needed_ranges(state)
        if can_copy_rows(timeline.identity, spec.identity)
        for gap in get_timeline(state.derived, spec).list_gaps(*needed)
        for blocks in stored.list_overlaps(*gap)
    )


def find_repairable_blocks(state: ChainState, key: str, first_block: int, last_block: int) -> BlockSet:
    """Return the blocks of the range that the timeline `key` has or would copy. Empty if it is not in use."""
    ranges = []
    for spec, (start_block, end_block) in _list_needed_ranges(state):
        if spec.key == key:
            timelines = get_timeline(state.derived, spec), *list_origins(state.derived, spec)
            stored = BlockSet(blocks for timeline in timelines for blocks in timeline.ranges)
            ranges += stored.list_overlaps(max(first_block, start_block), min(last_block, end_block))
    return BlockSet(ranges)


def list_deletable_ranges(
    state: ChainState, key: str, ranges: Iterable[tuple[int, int]] = ((0, MAX_BLOCK),)
) -> tuple[tuple[int, int], ...]:
    """Return the parts of the ascending `ranges` that the timeline `key` has and no definition needs."""
    needed, stored = find_needed_blocks(state, key), BlockSet(state.derived[key].ranges)
    return tuple(
        gap for item in ranges for blocks in stored.list_overlaps(*item) for gap in needed.list_gaps(*blocks)
    )


def compute_shared_source_mask(
    state: ChainState, definition: ChainDefinition, spec: TimelineSpec, origin: DerivedTimeline
) -> int:
    """Return the bits of the sources whose logs are known to be numbered like those of `origin`.

    A call does not depend on the numbering, so its mask has all sources.
    """

    def is_shared(fingerprint: str, visited: frozenset[str] = frozenset()) -> bool:
        if fingerprint in origin.identity.parts:
            return True
        copy_origin = None if fingerprint in visited else state.copy_origins.get(fingerprint)
        inputs = copy_origin.fingerprints if copy_origin else ()
        return bool(inputs) and all(is_shared(item, visited | {fingerprint}) for item in inputs)

    return sum(
        1 << index
        for index, source in enumerate(definition.sources)
        if spec.call is not None
        or origin.identity.parts <= spec.identity.parts
        or all(is_shared(part.fingerprint) for part in definition.list_parts(source))
    )
