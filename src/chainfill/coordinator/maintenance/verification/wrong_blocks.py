"""The leader's memory of the blocks that verification has found wrong. No I/O and no clock."""

import math
from collections import Counter
from collections.abc import Callable
from itertools import islice
from typing import NamedTuple

from chainfill.metastore.assurance import WRONG_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.operations import InvalidateSources, Operation, Reorg, Repair
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.model.logs.batch import PackedLogs
from chainfill.protocol import VerificationReport

MAX_SETTLED_BYTES = 32 << 20
MAX_REPAIR_COUNT = 3
"""A block that is wrong again after this many repairs stays marked, since another one would not last."""
MAX_COUNTED_BLOCKS = 100_000
MAX_RETRY_SECONDS = 20.0
"""The watermark waits for the next attempt, so a stall outlasts its cause by up to this long."""
STALL_FAILURE_COUNT = 3
REMEDY = "Add an endpoint with the receipts of that block to rpc_urls, or remove the faulty one"


class _SettledKey(NamedTuple):
    definition_version: str
    block_number: int


class WrongBlocks:
    def __init__(self, state: ChainState) -> None:
        self.retry_time = -math.inf
        self.disputed_blocks: dict[int, int] = {}
        """See `VerificationReport`."""
        self.is_repair_pending: Callable[[int, int], bool] = lambda first_block, last_block: False
        """Tells whether an operator's repair has yet to replace a record of these blocks."""
        self._state = state
        self._settled_logs: dict[_SettledKey, PackedLogs] = {}
        """The oldest first. They outlast the repair, so that a later fetch does not undo it."""
        self._repair_counts: Counter[int] = Counter()
        self._failure_count = 0
        self._failure_reason = ""

    def list_marked_blocks(self, definition: ChainDefinition, max_count: int) -> list[int]:
        """Return the lowest ones that another repair may fix."""
        ranges = self._state.assurance.collect_blocks(WRONG_MARK, definition.sources)
        numbers = (number for first, last in ranges for number in range(first, last + 1))
        return list(islice(filter(self.is_repairable, numbers), max_count))

    def is_repairable(self, number: int) -> bool:
        return self._repair_counts[number] < MAX_REPAIR_COUNT

    def has_marked_block(self, record: ManifestEntry) -> bool:
        return self._state.assurance.has_wrong_block(record.first_block, record.last_block)

    def get_settled_logs(self, version: str, first_block: int, last_block: int) -> dict[int, PackedLogs]:
        """Return, by block number, the logs of all sources of the definition `version`."""
        return {
            key.block_number: logs
            for key, logs in self._settled_logs.items()
            if key.definition_version == version and first_block <= key.block_number <= last_block
        }

    def record_report(self, version: str, report: VerificationReport) -> None:
        self.disputed_blocks |= report.disputed_blocks
        for block in report.wrong_blocks:
            self._settled_logs[_SettledKey(version, block.reference.block_number)] = block.logs
        byte_count = sum(len(content) for _, content in self._settled_logs.values())
        while byte_count > MAX_SETTLED_BYTES:
            byte_count -= len(self._settled_logs.pop(next(iter(self._settled_logs)))[1])
        if len(self._repair_counts) > MAX_COUNTED_BLOCKS:
            self._repair_counts -= Counter(self._repair_counts.keys())
        for number in report.repaired_blocks:
            self._repair_counts[number] += 1
            self.disputed_blocks.pop(number, None)
            self._failure_count = 0

    def record_failure(self, reason: str, now: float) -> None:
        self.retry_time = now + min(2.0 ** min(self._failure_count, 8) - 1, MAX_RETRY_SECONDS)
        self._failure_count, self._failure_reason = self._failure_count + 1, reason

    def forget_blocks(self, first_block: int, last_block: int) -> None:
        """Their marks stay, so that they are settled again, from new reads only."""
        blocks = range(first_block, last_block + 1)
        self._settled_logs = {
            key: logs for key, logs in self._settled_logs.items() if key.block_number not in blocks
        }
        for number in [number for number in self._repair_counts if number in blocks]:
            del self._repair_counts[number]
        self.retry_time, self._failure_count = -math.inf, 0

    def allow_next_repair(self) -> None:
        """Allow one more repair after `MAX_REPAIR_COUNT`, since the fault may have ended."""
        for number, count in self._repair_counts.items():
            self._repair_counts[number] = min(count, MAX_REPAIR_COUNT - 1)

    def handle_commit(self, operation: Operation) -> None:
        """Settled logs lack those of children that are found later. Only a marked block is settled again."""
        if isinstance(operation, Repair) and operation.may_remove_rows:
            self.retry_time = -math.inf
        if isinstance(operation, Reorg):
            first_block = operation.ancestor.number + 1
            self.retry_time = -math.inf
        elif isinstance(operation, InvalidateSources):
            first_block = operation.change.block_number
        else:
            return
        self._settled_logs = {
            key: logs
            for key, logs in self._settled_logs.items()
            if (number := key.block_number) < first_block
            or self._state.assurance.has_wrong_block(number, number)
        }

    def get_stall_reason(self) -> str | None:
        fingerprints = (source.fingerprint for item in self._state.definitions for source in item.sources)
        if (number := self._state.assurance.get_first_wrong_block(fingerprints)) == MAX_BLOCK:
            return None
        if not self.is_repairable(number):
            return f"block {number} is wrong again after {MAX_REPAIR_COUNT} repairs. {REMEDY}"
        if self._failure_count >= STALL_FAILURE_COUNT:
            return f"block {number} may be wrong and cannot be repaired: {self._failure_reason}. {REMEDY}"
        return None
