"""What a precondition reads and returns."""

from typing import NamedTuple

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import Coverage
from chainfill.metastore.manifest import AddRecord, AppendBlocks, Mutation, RemoveRecords, SetBase
from chainfill.metastore.operations import Operation, build_mutations


class Rejection(NamedTuple):
    reason: str
    stalls_chain: bool = False
    """False if the operation only lost a race. If true, `reason` says what the operator can do."""


class PendingEntry:
    """A log entry under construction: the committed `state`, and the effects of the accepted operations."""

    def __init__(self, state: ChainState) -> None:
        self.state = state
        self.operations: list[Operation] = []
        self.mutations: list[Mutation] = []
        self.added_coverage = Coverage()
        self.added_ids: set[str] = set()
        self.removed_ids: set[str] = set()
        self._added_hashes: dict[int, bytes] = {}

    @property
    def tip_block(self) -> int | None:
        return max(self._added_hashes, default=None if self.state.tip is None else self.state.tip.number)

    def get_block_hash(self, number: int) -> bytes | None:
        return self._added_hashes.get(number) or self.state.get_block_hash(number)

    def include_operation(self, operation: Operation) -> None:
        """Only `add_operation` calls this, after it has checked the preconditions."""
        self.operations.append(operation)
        for mutation in build_mutations(self.state, operation):
            self.mutations.append(mutation)
            match mutation:
                case AddRecord(record):
                    self.added_coverage.add(record)
                    self.added_ids.add(record.id)
                case RemoveRecords(ids):
                    self.removed_ids.update(ids)
                case SetBase(block) if self.tip_block is None or block.number > self.tip_block:
                    self._added_hashes[block.number] = block.hash
                case AppendBlocks(hashes):
                    assert self.tip_block is not None
                    self._added_hashes.update(enumerate(hashes, self.tip_block + 1))
