"""The preconditions of all operations. No I/O and no clock.

Rules:

- An operation enters a log entry only through `add_operation`.
- An operation that removes coverage or switches the definition shares its entry only with bookkeeping,
  since `PendingEntry` does not show its effects to other preconditions.
"""

from collections.abc import Iterable

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import RetireLostPages, SetPlacements
from chainfill.metastore.operations import (
    ActivateConfig,
    Append,
    AppendDerivedRows,
    AppendTimestamps,
    Assure,
    Bookkeeping,
    Compact,
    CompactTimestamps,
    DiscardDerivedRows,
    Finalize,
    InvalidateSources,
    InvalidateTimestamps,
    Operation,
    Prune,
    Reorg,
    Repair,
)
from chainfill.metastore.preconditions import (
    assurance,
    branch,
    derived,
    placement,
    records,
    sources,
    timestamps,
)
from chainfill.metastore.preconditions.pending_entry import PendingEntry, Rejection

__all__ = ["PendingEntry", "Rejection", "add_operation", "build_entry"]

_EXCLUSIVE_TYPES = (InvalidateSources, ActivateConfig, Reorg, Prune)


def add_operation(entry: PendingEntry, operation: Operation) -> Rejection | None:
    """Add `operation` to `entry` if its preconditions hold."""
    rejection = _check_exclusivity(entry, operation) or _check_operation(entry, operation)
    if rejection is None:
        entry.include_operation(operation)
    return rejection


def build_entry(state: ChainState, operations: Iterable[Operation]) -> PendingEntry | Rejection:
    """Return an entry with all of `operations`, or the first rejection."""
    entry = PendingEntry(state)
    for operation in operations:
        if rejection := add_operation(entry, operation):
            return rejection
    return entry


def _check_exclusivity(entry: PendingEntry, operation: Operation) -> Rejection | None:
    first = next((item for item in entry.operations if not isinstance(item, Bookkeeping)), None)
    if first is None or isinstance(operation, Bookkeeping):
        return None
    if isinstance(first, _EXCLUSIVE_TYPES) or isinstance(operation, _EXCLUSIVE_TYPES):
        return Rejection(f"{type(operation).__name__} cannot share a log entry with {type(first).__name__}")
    return None


def _check_operation(entry: PendingEntry, operation: Operation) -> Rejection | None:
    match operation:
        case Append():
            return records.check_append(entry, operation)
        case Compact():
            return records.check_compact(entry, operation)
        case Repair():
            return records.check_repair(entry, operation)
        case Assure():
            return assurance.check_assurance(entry, operation)
        case InvalidateSources():
            return sources.check_invalidation(entry.state, operation)
        case Prune():
            return sources.check_prune(entry.state, operation)
        case ActivateConfig():
            return sources.check_activation(entry.state)
        case Reorg():
            return branch.check_reorg(entry.state, operation) or sources.check_reorg_prefixes(
                entry.state, operation
            )
        case SetPlacements():
            return placement.check_placements(entry.state.objects, operation)
        case AppendTimestamps():
            return timestamps.check_append(entry, operation)
        case CompactTimestamps():
            return timestamps.check_compact(entry, operation)
        case AppendDerivedRows():
            return derived.check_append(entry, operation)
        case DiscardDerivedRows():
            return derived.check_discard(entry.state, operation)
        case RetireLostPages():
            return derived.check_retirement(entry.state, operation)
        case InvalidateTimestamps():
            return None  # It removes no log, and queries wait for the new values.
        case Finalize():
            return branch.check_finalize(entry, operation)
    if not isinstance(operation, Bookkeeping):
        raise TypeError(f"{type(operation).__name__} is not an operation")
    return None
