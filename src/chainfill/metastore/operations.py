"""The typed operations, which are the only way to change a chain's commit log. No I/O and no clock.

An operation states an intent and carries the evidence that `preconditions` checks. Only the mutations
that it expands to are stored.
"""

from dataclasses import dataclass

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    ActivateDefinition,
    AddRecord,
    AppendBlocks,
    BlockId,
    CountEvents,
    ManifestEntry,
    Mutation,
    ProposeDefinition,
    RaiseObjectGeneration,
    RemoveRecords,
    ReportHead,
    Rollback,
    SetBase,
    SetEndBlock,
    SetFinalized,
    SetStallReason,
)


@dataclass(frozen=True)
class FetchContext:
    """The state under which the rows of a record were fetched and filtered."""

    definition_version: str
    branch_epoch: int
    frontier: int
    """The child sets that filtered the rows were complete through this block."""


@dataclass(frozen=True)
class Append:
    """Add a record for blocks that its sources don't cover yet."""

    record: ManifestEntry
    context: FetchContext
    is_head: bool = False
    """The head follower fetched the rows, from blocks of the stored header chain."""


@dataclass(frozen=True)
class Compact:
    """Replace adjacent records with one that has the same rows."""

    record: ManifestEntry
    replaced_ids: tuple[str, ...]


@dataclass(frozen=True)
class Repair:
    """Replace a record's rows with rows that were fetched again."""

    record: ManifestEntry
    context: FetchContext
    replaced_id: str


@dataclass(frozen=True)
class InvalidateSources:
    """Discard what depends on a child set that is wrong from `first_block` on."""

    first_block: int
    branch_epoch: int
    reason: str
    unix_time: float


@dataclass(frozen=True)
class ActivateConfig:
    """Make the pending definition the active one."""

    unix_time: float


@dataclass(frozen=True)
class Reorg:
    """Cut the header chain and all records back to `ancestor`."""

    ancestor: BlockId
    reason: str
    unix_time: float


@dataclass(frozen=True)
class Finalize:
    """Raise the finalized block, the end of the workers' blocks, or both."""

    finalized_block: int
    backfill_end: BlockId | None = None


Bookkeeping = (
    AppendBlocks
    | ReportHead
    | SetEndBlock
    | ProposeDefinition
    | CountEvents
    | SetStallReason
    | RaiseObjectGeneration
)
"""Mutations that add, remove and relabel no row. Each is its own operation."""

Operation = Append | Compact | Repair | InvalidateSources | ActivateConfig | Reorg | Finalize | Bookkeeping


def build_mutations(state: ChainState, operation: Operation) -> list[Mutation]:
    """Return the stored form of `operation`, whose preconditions hold in `state`."""
    match operation:
        case Append(record):
            return [AddRecord(record)]
        case Compact(record, replaced_ids):
            return [RemoveRecords(replaced_ids), AddRecord(record)]
        case Repair(record, _, replaced_id):
            return [RemoveRecords((replaced_id,)), AddRecord(record)]
        case InvalidateSources(first_block, _, reason, unix_time):
            return [Rollback(first_block - 1, None, reason, unix_time)]
        case ActivateConfig():
            return [ActivateDefinition()]
        case Reorg(ancestor, reason, unix_time):
            return [Rollback(ancestor.number, ancestor.hash, reason, unix_time)]
        case Finalize(finalized_block, backfill_end):
            return [*([SetBase(backfill_end)] if backfill_end else []), SetFinalized(finalized_block)]
        case _:
            return [operation]
