"""Finds the few block hashes that tie all responses of a task to one chain. No I/O and no clock.

A URL may serve another network for any one response. A block's hash stands for all blocks below it, so:

- Two responses are of one branch if one has the highest block of the other. They form a *run*.
- A record needs one verified block of each run, at or above its own last block, or else the run's highest.
  A lower one says nothing about a fork above it.
- A verified block also verifies the lower blocks of its run, in whichever other run they appear.

See journal/verifying-records-in-steps.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.headers import ZERO_HASH, BlockHeader
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import WORD_SIZE, get_address, load64, multiply_wrapping

MAX_RUN_LENGTH = 4096
"""Of the blocks that a run remembers. Forgetting one can only cost a header."""
_FACTOR = 0x2545F4914F6CDD1D


@kernel
def _list_block_keys(blocks: NDArray[np.int64], hashes: NDArray[np.uint8], table: NDArray[np.int64]) -> int:
    """Write each distinct block to `table[0]` and its key to `table[1]`, and return their count."""
    count = 0
    for row in range(len(blocks)):
        table[1, count] = row
        count += row == len(blocks) - 1 or blocks[row] != blocks[row + 1]
    for index in range(count):
        row, key = table[1, index], 0
        for offset in range(0, WORD_SIZE, 8):
            key = multiply_wrapping(key ^ load64(get_address(hashes) + WORD_SIZE * row + offset), _FACTOR)
        table[0, index], table[1, index] = blocks[row], key ^ blocks[row]
    return count


@dataclass(slots=True, eq=False)
class _Run:
    highest: ReferenceLog
    """Its `address` is empty if only the header is known."""
    first_block: int
    """Of the responses that depend on it."""
    blocks: NDArray[np.int64]
    keys: NDArray[np.int64]
    """A digest of the hash and the number of each of `blocks`. The last one is that of `highest`."""
    listed: ReferenceLog | None = None
    """An earlier `highest`, which the leader may have verified already."""
    final_record: int | None = None
    """The last block of a record whose commit shows that the whole run is verified."""

    def contains_highest(self, other: "_Run") -> bool:
        is_in_range = self.first_block - 1 <= other.highest.block_number <= self.highest.block_number
        return is_in_range and other.keys[-1] in self.keys

    def add_lower_run(self, other: "_Run") -> None:
        self.first_block, self.final_record = min(self.first_block, other.first_block), None
        self.blocks = np.concatenate([other.blocks, self.blocks])[-MAX_RUN_LENGTH:]
        self.keys = np.concatenate([other.keys, self.keys])[-MAX_RUN_LENGTH:]
        candidates = filter(None, (self.listed, other.listed))
        self.listed = max(candidates, key=lambda log: log.block_number, default=None)


class HashLinks:
    def __init__(self) -> None:
        self._runs: list[_Run] = []
        self._highest_record = -1

    def list_unverified_blocks(self, last_block: int) -> tuple[ReferenceLog, ...]:
        """Return the blocks that must be on the stored branch before those through `last_block` are saved."""

        def get_required_block(run: _Run) -> int:
            return min(last_block, run.highest.block_number)

        def choose_block(run: _Run) -> ReferenceLog:
            is_sufficient = run.listed is not None and run.listed.block_number >= get_required_block(run)
            return run.listed if run.listed is not None and is_sufficient else run.highest

        runs = [run for run in self._runs if run.first_block <= last_block]
        runs.sort(key=lambda run: (choose_block(run) is run.listed, run.highest.block_number), reverse=True)
        lowest_block = min(map(get_required_block, runs), default=0)
        blocks: list[ReferenceLog] = []
        verified_keys: set[int] = set()
        for run in runs:
            rows = run.blocks >= lowest_block
            numbers, keys = run.blocks[rows].tolist(), run.keys[rows].tolist()
            pairs = list(zip(numbers, keys, strict=True))
            verified_block = max((number for number, key in pairs if key in verified_keys), default=-1)
            if verified_block < get_required_block(run):
                run.listed = choose_block(run)
                blocks.append(run.listed)
                verified_block = run.listed.block_number
            verified_keys.update(key for number, key in pairs if number <= verified_block)
            # Of a task's waiting records, the leader verifies only the highest.
            if run.highest.block_number <= last_block and last_block > self._highest_record:
                run.final_record = last_block
        self._highest_record = max(self._highest_record, last_block)
        return tuple(sorted(blocks, key=lambda log: log.block_number, reverse=True))

    def record_commit(self, last_block: int) -> None:
        self._runs = [run for run in self._runs if run.final_record != last_block]

    def record_logs(self, logs: LogBatch, first_block: int) -> None:
        """Record the sorted response to a range query from `first_block`."""
        if logs:
            highest = build_reference_log(logs, len(logs) - 1)
            self._add_run(highest, first_block, logs.block_number, logs.block_hash)

    def record_headers(self, headers: Sequence[BlockHeader], first_block: int) -> None:
        """Record ascending `headers` on which the blocks from `first_block` depend."""
        headers = [header for header in headers if not header.is_skipped]
        starts = [
            row for row, item in enumerate(headers) if not row or item.parent_hash != headers[row - 1].hash
        ]
        for start, stop in pairwise([*starts, len(headers)]):
            linked = headers[start:stop]
            parents = (run.highest for run in self._runs if run.highest.block_hash == linked[0].parent_hash)
            # The chain may have skipped the numbers between the two.
            parent_number = next((log.block_number for log in parents), linked[0].number - 1)
            numbers = np.array([parent_number, *(header.number for header in linked)])
            hashes = np.frombuffer(
                bytearray().join([linked[0].parent_hash, *(item.hash for item in linked)]), np.uint8
            )
            highest = ReferenceLog(linked[-1].number, b"", None, linked[-1].hash)
            rows = slice(linked[0].parent_hash == ZERO_HASH, None)
            self._add_run(highest, first_block, numbers[rows], hashes.reshape(-1, 32)[rows])

    def _add_run(
        self, highest: ReferenceLog, first_block: int, blocks: NDArray[np.int64], hashes: NDArray[np.uint8]
    ) -> None:
        """`blocks` ascend, and may repeat."""
        table = np.empty((2, len(blocks)), np.int64)
        count = _list_block_keys(blocks, hashes, table)
        if count > MAX_RUN_LENGTH:  # Responses overlap at their ends.
            table = np.hstack(
                [table[:, : MAX_RUN_LENGTH // 2], table[:, count - MAX_RUN_LENGTH // 2 : count]]
            )
        blocks, keys = table[:, :count].copy()
        added = _Run(highest, min(first_block, blocks.item(0) + 1), blocks, keys)
        if higher := next((run for run in self._runs if run.contains_highest(added)), None):
            self._runs.remove(higher)
        lower = [run for run in self._runs if added.contains_highest(run)]
        for run in lower:
            self._runs.remove(run)
            added.add_lower_run(run)
        if higher is not None:
            higher.add_lower_run(added)
        self._runs.append(higher or added)
