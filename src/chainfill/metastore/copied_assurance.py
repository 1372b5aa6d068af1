"""The evidence that a copied record inherits from the records that it was copied from. No I/O and no clock.

A copy has a subset of their logs, so it is complete in each block in which all of them are.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from chainfill.metastore.assurance import LEVEL_MARKS, RECHECKED_MARK, WAIVED_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import ManifestEntry, RecordKind, SetAssurance
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.config.parts import can_share_logs

MAX_RANGE_COUNT = 8
"""For each mark and source. The later blocks are verified again."""

_Ranges = list[tuple[int, int]]


def list_inherited_evidence(
    state: ChainState, record: ManifestEntry, input_fingerprints: Collection[str], input_ids: Sequence[str]
) -> list[SetAssurance]:
    """An input that is no longer stored passes nothing on, since a repair may have replaced its rows."""
    rules = state.match_rules
    if not input_ids or not rules.keys() >= set(input_fingerprints):
        return []
    inputs = [state.records[record_id] for record_id in input_ids if record_id in state.records]
    groups = defaultdict[tuple[str, ...], list[str]](list)
    for fingerprint in filter(rules.__contains__, record.sources):
        origins = (
            key for key in sorted(input_fingerprints) if can_share_logs(rules[fingerprint], rules[key])
        )
        groups[tuple(origins)].append(fingerprint)
    return [
        evidence
        for origin_fingerprints, fingerprints in groups.items()
        if origin_fingerprints
        for evidence in _list_evidence(state, record, tuple(fingerprints), origin_fingerprints, inputs)
    ]


def _list_evidence(
    state: ChainState,
    record: ManifestEntry,
    fingerprints: tuple[str, ...],
    origins: Sequence[str],
    inputs: Sequence[ManifestEntry],
) -> Iterable[SetAssurance]:
    def select_marked_blocks(mark: str, ranges: _Ranges) -> _Ranges:
        for origin in origins:
            marked, rule = (
                state.assurance.get_coverage(mark).get_blocks(record.kind, origin),
                state.match_rules[origin],
            )
            stored = ((item.first_block, item.last_block) for item in inputs if origin in item.sources)
            known = [blocks for item in stored for blocks in marked.list_overlaps(*item)]
            if record.kind is RecordKind.EVENTS:
                known += [(0, rule.start_block - 1), (rule.end_block + 1, MAX_BLOCK)]
            known_blocks = BlockSet(known)
            ranges = [blocks for item in ranges for blocks in known_blocks.list_overlaps(*item)]
        return ranges[:MAX_RANGE_COUNT]

    kinds, all_blocks = (record.kind,), [(record.first_block, record.last_block)]
    for level, mark in LEVEL_MARKS.items():
        for blocks in select_marked_blocks(mark, all_blocks):
            yield SetAssurance(fingerprints, *blocks, level, kinds)
    for blocks in select_marked_blocks(WAIVED_MARK, all_blocks):
        yield SetAssurance(fingerprints, *blocks, AssuranceLevel.FETCHED, kinds, (WAIVED_MARK,), False)
    # A block without a level may be wrong or undecided, so each pass has to compare it again.
    rechecked_ranges = select_marked_blocks(RECHECKED_MARK, all_blocks)
    for name in state.assurance.list_pass_names():
        for blocks in select_marked_blocks(name, rechecked_ranges):
            yield SetAssurance(fingerprints, *blocks, AssuranceLevel.FETCHED, kinds, (name,), False)
