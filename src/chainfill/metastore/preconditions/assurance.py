"""The preconditions of `Assure`."""

from itertools import product

from chainfill.metastore.manifest import ClearAssurance
from chainfill.metastore.operations import Assure
from chainfill.metastore.preconditions.pending_entry import PendingEntry, Rejection


def check_assurance(entry: PendingEntry, assure: Assure) -> Rejection | None:
    """The rows that were compared must still be the stored ones. A rollback counts as a change of rows."""
    state, evidence = entry.state, assure.evidence
    first_block, last_block = evidence.first_block, evidence.last_block
    if assure.fetch_epoch not in (None, state.fetch_epoch):
        return Rejection("an endpoint may have served another network to the task")
    if state.assurance.has_changed_since(assure.sequence, first_block, last_block) or any(
        isinstance(mutation, ClearAssurance) for mutation in entry.mutations
    ):
        return Rejection(f"blocks {first_block} to {last_block} have changed since they were compared")
    sources = {source.fingerprint: source for item in state.definitions for source in item.sources}
    for kind, fingerprint in product(evidence.kinds, evidence.fingerprints):
        if (source := sources.get(fingerprint)) is None:
            return Rejection(f"source {fingerprint} is no longer in use")
        added = entry.added_coverage.get_blocks(kind, fingerprint)
        gaps = state.coverage.list_missing_blocks(kind, source, first_block, last_block)
        if any(added.list_gaps(*gap) for gap in gaps):
            return Rejection(f"source {fingerprint} has no record for block {gaps[0][0]}")
    return None
