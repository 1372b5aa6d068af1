"""Finds the few block hashes that tie all responses of a task to one chain. No I/O and no clock.

A URL may serve another network for any one response. A block's hash stands for all blocks below it, so a
response is from the stored branch if its highest block is. That block needs no verification of its own only
if another response has it below its own highest block. A shared lower block says nothing about a fork above
it, and a block that is repeated may come from the same lagging backend again.

See journal/network-identity-and-finality.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.reference_logs import build_reference_log, has_reference_log

EDGE_LOG_COUNT = 64
"""Responses overlap at their ends, so only the hashes of this many logs at each end are remembered."""
MAX_LINKED_HASHES = 8_192


@dataclass(slots=True)
class _UnverifiedBlock:
    log: ReferenceLog
    """Its `address` is empty if only the header is known."""
    first_block: int
    """Of the responses that depend on it."""


class HashLinks:
    def __init__(self) -> None:
        self._unverified: dict[bytes, _UnverifiedBlock] = {}
        self._linked_hashes: set[bytes] = set()

    def list_unverified_blocks(self, last_block: int) -> tuple[ReferenceLog, ...]:
        """Return the blocks that must be on the stored branch before those through `last_block` are saved."""
        blocks = (entry.log for entry in self._unverified.values() if entry.first_block <= last_block)
        return tuple(sorted(blocks, key=lambda block: block.block_number, reverse=True))

    def record_logs(self, logs: LogBatch, first_block: int) -> None:
        """Record the sorted response to a range query from `first_block`."""
        if not logs:
            return
        highest, lowest_block = build_reference_log(logs, len(logs) - 1), logs.block_number.item(0)
        ancestors = [
            block_hash
            for block_hash, entry in self._unverified.items()
            if lowest_block <= entry.log.block_number < highest.block_number
            and has_reference_log(
                logs.slice_blocks(entry.log.block_number, entry.log.block_number), entry.log
            )
        ]
        self._add_block(highest, first_block, ancestors)
        if len(self._linked_hashes) > MAX_LINKED_HASHES:
            self._linked_hashes.clear()
        for hashes in logs.block_hash[:EDGE_LOG_COUNT], logs.block_hash[-EDGE_LOG_COUNT:]:
            self._linked_hashes.update(_list_hashes(hashes))

    def record_headers(self, headers: Sequence[BlockHeader], first_block: int) -> None:
        """Record ascending `headers` on which the blocks from `first_block` depend."""
        for header in headers:
            if not header.is_skipped:
                ancestors = [header.parent_hash] if header.parent_hash in self._unverified else []
                self._add_block(ReferenceLog(header.number, b"", None, header.hash), first_block, ancestors)

    def _add_block(self, log: ReferenceLog, first_block: int, ancestors: list[bytes]) -> None:
        first_block = min([first_block, *(self._unverified.pop(key).first_block for key in ancestors)])
        if log.block_hash not in self._unverified and log.block_hash not in self._linked_hashes:
            self._unverified[log.block_hash] = _UnverifiedBlock(log, first_block)
        else:
            for entry in self._unverified.values():
                if entry.first_block <= log.block_number <= entry.log.block_number:
                    entry.first_block = min(entry.first_block, first_block)


def _list_hashes(hashes: NDArray[np.uint8]) -> list[bytes]:
    values: list[bytes] = hashes.view("V32").ravel().tolist()
    return values
