"""Turns the workers' appends and merges into the operations of one log entry. No I/O and no clock."""

from chainfill.metastore.operations import Append, Compact
from chainfill.metastore.preconditions import PendingEntry, Rejection, add_operation
from chainfill.protocol import CommitRequest


def add_commit_request(entry: PendingEntry, request: CommitRequest) -> Rejection | None:
    """Return None if the record is committed once `entry` is."""
    if request.record.id in entry.state.records or request.record.id in entry.added_ids:
        return None  # Sent again after a reconnection.
    if request.replaces:
        return add_operation(entry, Compact(request.record, request.replaces))
    return add_operation(entry, Append(request.record, request.context, level=request.level))
