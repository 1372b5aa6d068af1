"""Which offers the leader may commit. Every safeguard between a worker and the commit log is here."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import Coverage, get_gate_mask
from chainfill.metastore.manifest import AddRecord, Mutation, ObjectBlob, RemoveRecords
from chainfill.metastore.object_keys import get_object_generation
from chainfill.protocol import CommitRequest


def check_gate(state: ChainState, offer: CommitRequest) -> str | None:
    """A record that a child set filtered is complete only if that set was."""
    record = offer.record
    if len(offer.replaces) > 1:
        return None  # A merge copies rows that passed this check.
    definition = next(
        (entry for entry in state.definitions if entry.version == offer.definition_version), None
    )
    if definition is None:
        return f"config version {offer.definition_version} is no longer in use"
    source_mask = sum(1 << index for index, fingerprint in enumerate(record.sources) if fingerprint)
    gate_mask = get_gate_mask(definition, record.kind, source_mask)
    frontier = min(offer.frontier, state.coverage.get_frontier(definition, gate_mask))
    if frontier < record.last_block:
        return f"children are known through block {frontier}, but the record ends at {record.last_block}"
    return None


def check_branch(state: ChainState, offer: CommitRequest) -> str | None:
    record = offer.record
    if state.is_abandoned(offer.branch_epoch, record.last_block):
        return f"block {record.last_block} was rolled back after branch epoch {offer.branch_epoch}"
    if not offer.replaces and (
        state.backfill_end_block is None or record.last_block > state.backfill_end_block
    ):
        return f"block {record.last_block} is above the base block {state.backfill_end_block}"
    if state.get_block_hash(record.last_block) not in (None, record.last_block_hash):
        return f"block {record.last_block} has another hash on the stored branch"
    return None


def check_overlap(state: ChainState, offer: CommitRequest) -> str | None:
    record = offer.record
    if not offer.replaces:
        return "the range is already committed" if state.coverage.overlaps(record) else None
    if any(record_id not in state.records for record_id in offer.replaces):
        return "a replaced record no longer exists"
    replaced = Coverage()
    for record_id in offer.replaces:
        replaced.add(state.records[record_id])
    return None if replaced.contains(record) else "the record reaches beyond those that it replaces"


def check_objects(state: ChainState, offer: CommitRequest) -> str | None:
    """The garbage collector deletes unreferenced objects of older generations."""
    for blob in offer.record.blobs:
        if isinstance(blob, ObjectBlob) and get_object_generation(blob.key) < state.object_generation - 1:
            return f"object {blob.key} is too old to be committed"
    return None


def validate_commit_requests(
    state: ChainState, offers: list[CommitRequest]
) -> tuple[list[Mutation], list[str | None]]:
    """Return the mutations of one log entry, and for each offer the reason of its refusal or None."""
    mutations: list[Mutation] = []
    refusals: list[str | None] = []
    accepted_ids: set[str] = set()
    replaced_ids: set[str] = set()
    accepted = Coverage()
    for offer in offers:
        record = offer.record
        if record.id in state.records or record.id in accepted_ids:
            refusals.append(None)  # Offered again after a reconnection.
            continue
        refusal = (
            check_branch(state, offer)
            or check_gate(state, offer)
            or check_overlap(state, offer)
            or check_objects(state, offer)
        )
        if refusal is None and (accepted.overlaps(record) or not replaced_ids.isdisjoint(offer.replaces)):
            refusal = "another offer for the range came first"
        refusals.append(refusal)
        if refusal is None:
            accepted.add(record)
            accepted_ids.add(record.id)
            replaced_ids.update(offer.replaces)
            if offer.replaces:
                mutations.append(RemoveRecords(offer.replaces))
            mutations.append(AddRecord(record))
    return mutations, refusals
