"""Plans the tasks that copy a source's rows from stored sources that match all of its logs. No I/O.

So a source that loses an event or an address costs no provider calls for its finalized blocks.
"""

from collections.abc import Callable, Sequence

from chainfill.coordinator.scheduling.gaps import Gap, SourceCoverage, find_gap, find_lowest_unclaimed
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import (
    BlockSet,
    get_gate_mask,
    get_start_block,
    select_sources,
    split_by_depth,
)
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.config.fingerprints import MatchRule
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.model.config.parts import find_copy_origins

MAX_INPUT_ROWS = 1 << 20
MAX_INPUT_RECORDS = 256


class CopyPlanner:
    def __init__(
        self, state: ChainState, get_first_suspect_block: Callable[[str], int] = lambda _: MAX_BLOCK + 1
    ) -> None:
        """From the block that `get_first_suspect_block` returns for a stored source, rows are fetched."""
        self._state = state
        self._get_first_suspect_block = get_first_suspect_block
        self._origins: dict[str, dict[str, MatchRule]] = {}
        """For a source's fingerprint, the stored sources that together match all of its logs."""

    def has_origins(self, definition: ChainDefinition) -> bool:
        return any(self._find_origins(source.fingerprint) for source in definition.sources)

    def exclude_copied_blocks(self, definition: ChainDefinition, timeline: SourceCoverage) -> SourceCoverage:
        """Return `timeline` with the blocks that can be copied as claimed."""
        if (last_block := self._get_last_block(definition, timeline.source_bit)) < 0:
            return timeline
        return timeline._replace(
            claimed=(*timeline.claimed, timeline.memo, BlockSet([(0, last_block)])), memo=BlockSet()
        )

    def can_copy_start(self, definition: ChainDefinition, gap: Gap) -> bool:
        """Tell whether the first block that one of the sources needs in `gap` can be copied."""
        return any(
            max(gap.first_block, get_start_block(kind, source))
            <= self._get_last_block(definition, 1 << index)
            for kind, mask in ((RecordKind.EVENTS, gap.event_mask), (RecordKind.CHILDREN, gap.child_mask))
            for index, source in enumerate(definition.sources)
            if mask >> index & 1
        )

    def plan_copy(
        self, definition: ChainDefinition, timelines: Sequence[SourceCoverage], max_block: int
    ) -> tuple[Gap, tuple[ManifestEntry, ...]] | None:
        """Return a gap of one record kind and factory depth, and the records that hold its rows."""
        stages = [(RecordKind.CHILDREN, mask) for mask in split_by_depth(definition, -1)]
        for kind, stage_mask in [*stages, (RecordKind.EVENTS, -1)]:
            ready, last_block = [], max_block
            for timeline in timelines:
                if timeline.kind is kind and timeline.source_bit & stage_mask:
                    limit = min(max_block, self._get_last_block(definition, timeline.source_bit))
                    if limit < 0:
                        continue
                    gate_mask = get_gate_mask(definition, kind, timeline.source_bit)
                    limit = min(limit, self._state.coverage.get_frontier(definition, gate_mask))
                    if find_lowest_unclaimed([timeline]) <= limit:
                        ready.append(timeline)
                        last_block = min(last_block, limit)
            if ready:
                return self._select_inputs(
                    definition, kind, find_gap(ready, find_lowest_unclaimed(ready), last_block)
                )
        return None

    def _select_inputs(
        self, definition: ChainDefinition, kind: RecordKind, gap: Gap
    ) -> tuple[Gap, tuple[ManifestEntry, ...]]:
        sources = select_sources(definition, gap.event_mask | gap.child_mask)
        origins = {key for source in sources for key in self._find_origins(source.fingerprint)}
        inputs: list[ManifestEntry] = []
        row_count = 0
        for record in self._state.get_records(kind, gap.first_block, gap.last_block):
            if origins.isdisjoint(record.sources) or record.first_block > gap.last_block:
                continue
            inputs.append(record)
            row_count += record.row_count
            if row_count >= MAX_INPUT_ROWS or len(inputs) >= MAX_INPUT_RECORDS:
                gap = gap._replace(last_block=min(gap.last_block, record.last_block))
        return gap, tuple(inputs)

    def _get_last_block(self, definition: ChainDefinition, source_bit: int) -> int:
        origins = self._find_origins(definition.sources[source_bit.bit_length() - 1].fingerprint)
        sound_ends = (self._get_first_suspect_block(fingerprint) - 1 for fingerprint in origins)
        return min([*map(self._get_prefix_end, origins.items()), *sound_ends], default=-1)

    def _get_prefix_end(self, origin: tuple[str, MatchRule]) -> int:
        fingerprint, rule = origin
        blocks = self._state.coverage.get_blocks(RecordKind.EVENTS, fingerprint)
        end_block = blocks.find_first_missing(rule.start_block) - 1
        end_block = min(end_block, self._state.get_last_checked_block(fingerprint))
        end_block = min(end_block, self._state.assurance.get_first_wrong_block([fingerprint]) - 1)
        return (
            MAX_BLOCK if end_block >= rule.end_block else end_block if end_block >= rule.start_block else -1
        )

    def _find_origins(self, fingerprint: str) -> dict[str, MatchRule]:
        if fingerprint not in self._origins:
            rules = self._state.match_rules
            stored = [
                item for item in rules.items() if item[0] != fingerprint and self._get_prefix_end(item) >= 0
            ]
            keys = {rule: key for key, rule in sorted(stored, key=self._get_prefix_end, reverse=True)}
            covering = (
                find_copy_origins(rules[fingerprint], list(keys), rules.values())
                if fingerprint in rules
                else []
            )
            self._origins[fingerprint] = {keys[rule]: rule for rule in covering}
        return self._origins[fingerprint]
