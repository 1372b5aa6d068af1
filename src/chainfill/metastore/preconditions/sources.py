"""The preconditions of the operations on whole sources."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.needed_blocks import find_last_needed_block
from chainfill.metastore.operations import (
    InvalidateSources,
    Prune,
    Reorg,
    find_straddling_records,
    list_unclippable_records,
)
from chainfill.metastore.preconditions.pending_entry import Rejection
from chainfill.metastore.source_dependencies import find_invalidated_fingerprints, find_used_fingerprints


def check_invalidation(state: ChainState, invalidation: InvalidateSources) -> Rejection | None:
    change, fingerprints = invalidation.change, invalidation.fingerprints
    if state.is_abandoned(invalidation.branch_epoch, change.block_number):
        return Rejection(f"block {change.block_number} was rolled back already")
    if fingerprints != find_invalidated_fingerprints(state, change.fingerprint):
        return Rejection(f"the sources are not those that depend on source {change.fingerprint}")
    straddling = find_straddling_records(state, fingerprints, change.block_number)
    expected = [(*_identify_rows(record), change.block_number - 1) for record in straddling]
    if expected != [(*_identify_rows(record), record.last_block) for record in invalidation.prefixes]:
        return Rejection(f"the prefixes do not keep all rows below block {change.block_number}")
    return None


def check_reorg_prefixes(state: ChainState, reorg: Reorg) -> Rejection | None:
    records = list_unclippable_records(state, reorg.ancestor.number)
    stored = list(map(_identify_rows, records))
    if any(
        _identify_rows(item) not in stored or item.last_block != reorg.ancestor.number
        for item in reorg.prefixes
    ):
        return Rejection(f"a prefix is not that of a stored record through block {reorg.ancestor.number}")
    # A worker may have committed a record while the prefixes were read.
    kept = list(map(_identify_rows, reorg.prefixes))
    if any(
        _identify_rows(record) not in kept and record.id not in reorg.lost_record_ids for record in records
    ):
        return Rejection(f"the prefixes do not keep all rows through block {reorg.ancestor.number}")
    return None


def _identify_rows(record: ManifestEntry) -> tuple[object, ...]:
    return record.kind, record.sources, record.blobs, record.first_block


def check_prune(state: ChainState, prune: Prune) -> Rejection | None:
    if used := prune.fingerprints & find_used_fingerprints(state):
        return Rejection(f"the active or the pending config uses sources {', '.join(sorted(used))}")
    for record_id in prune.record_ids:
        if (record := state.records.get(record_id)) is None:
            return Rejection(f"record {record_id} no longer exists")
        number = find_last_needed_block(state, record)
        if number is None:
            return Rejection(f"record {record_id} has no needed block at which it could be cut")
        if number == record.last_block or not record.has_block_counts:
            return Rejection(f"the active or the pending config needs block {number} of record {record_id}")
    return None


def check_activation(state: ChainState) -> Rejection | None:
    """The switch must not lower the watermark, except to a new `end_block`."""
    active, pending = state.query_definition, state.pending_query_definition
    if active is None or pending is None:
        return Rejection("no config is pending")
    required, reached = state.get_servable_block(active), state.get_servable_block(pending)
    if required is None or (reached is not None and (reached >= required or reached == pending.end_block)):
        return None
    return Rejection(f"the pending config's watermark {reached} is below the active one's, {required}")
