"""Turns the workers' commit requests into the operations of one log entry. No I/O and no clock."""

from chainfill.metastore.operations import Append, Compact, FetchContext, Repair
from chainfill.metastore.preconditions import PendingEntry, Rejection, add_operation
from chainfill.protocol import CommitRequest


def add_commit_request(entry: PendingEntry, request: CommitRequest) -> Rejection | None:
    """Return None if the record is committed once `entry` is."""
    if request.record.id in entry.state.records or request.record.id in entry.added_ids:
        return None  # Sent again after a reconnection.
    return add_operation(entry, _build_operation(request))


def _build_operation(request: CommitRequest) -> Append | Compact | Repair:
    context = FetchContext(request.definition_version, request.branch_epoch, request.frontier)
    if len(request.replaces) > 1:
        return Compact(request.record, request.replaces)
    if request.replaces:
        return Repair(request.record, context, request.replaces[0])
    return Append(request.record, context)
