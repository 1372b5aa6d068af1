"""The logs that the responses to one filter have shown, with each block numbered by one response. No I/O."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_comparison import find_renumbered, match_logs, merge_responses


class Insertion(NamedTuple):
    new_count: int
    is_renumbered: bool = False
    """A log that was known has other indexes in the response."""


class LogBuffer:
    def __init__(self) -> None:
        self._chunks: list[LogBatch] = []
        """Sorted and not empty. No block is in two of them."""
        self._first_blocks: list[int] = []
        self._last_blocks: list[int] = []
        self.log_count = 0

    def add_logs(self, logs: LogBatch) -> Insertion:
        """`logs` is sorted. Raises `InvalidResponseError` if it contradicts the known logs."""
        if not logs:
            return Insertion(0)
        blocks = logs.block_number.item(0), logs.block_number.item(-1)
        is_renumbered = False
        if known := self.get_logs(*blocks):
            start = int(logs.block_number.searchsorted(known.block_number[0]))
            overlap = logs.slice_blocks(known.block_number[0], known.block_number[-1])
            if overlap != known:
                is_renumbered = len(find_renumbered(overlap, known, match_logs(overlap, known))) > 0
                if (merged := merge_responses(overlap, known)) is not overlap:
                    rest = logs.slice(start + len(overlap), len(logs))
                    logs = LogBatch.concatenate([logs.slice(0, start), merged, rest])
        if len(logs) > len(known):
            self._replace_blocks(*blocks, logs)
        return Insertion(len(logs) - len(known), is_renumbered)

    def get_logs(self, first_block: int, last_block: int) -> LogBatch:
        chunks = self._chunks[self._find_chunks(first_block, last_block)]
        return LogBatch.concatenate([chunk.slice_blocks(first_block, last_block) for chunk in chunks])

    def drop_blocks(self, last_block: int) -> None:
        """What remains of a response is copied, so that it does not keep the whole of it in memory."""
        self._replace_blocks(0, last_block, None)
        if self._chunks:
            self._chunks[0] = self._chunks[0].copy()

    def count_logs(self, first_block: int, last_block: int) -> int:
        return sum(map(len, self._iterate_blocks(first_block, last_block)))

    def list_blocks(self, first_block: int, last_block: int) -> NDArray[np.int64]:
        """Return the block number of each log."""
        return np.concatenate([np.empty(0, np.int64), *self._iterate_blocks(first_block, last_block)])

    def find_last_block(self, max_block: int) -> int | None:
        """Return the highest block up to `max_block` that has a log."""
        if not (index := bisect_right(self._first_blocks, max_block)):
            return None
        blocks = self._chunks[index - 1].block_number
        return int(blocks[blocks.searchsorted(max_block, "right") - 1])

    def find_first_block(self, min_block: int) -> int | None:
        """Return the lowest block from `min_block` on that has a log."""
        return next((blocks.item(0) for blocks in self._iterate_blocks(min_block, MAX_BLOCK)), None)

    def limit_last_block(self, first_block: int, last_block: int, max_count: int) -> int:
        """Lower `last_block` to the end of the response in which the range reaches `max_count` logs."""
        for blocks in self._iterate_blocks(first_block, last_block):
            if (max_count := max_count - len(blocks)) < 0:
                return int(blocks[-1])
        return last_block

    def _iterate_blocks(self, first_block: int, last_block: int) -> Iterator[NDArray[np.int64]]:
        for chunk in self._chunks[self._find_chunks(first_block, last_block)]:
            start, stop = chunk.block_number.searchsorted((first_block, last_block + 1))
            yield chunk.block_number[start:stop]

    def _find_chunks(self, first_block: int, last_block: int) -> slice:
        return slice(
            bisect_left(self._last_blocks, first_block), bisect_right(self._first_blocks, last_block)
        )

    def _replace_blocks(self, first_block: int, last_block: int, logs: LogBatch | None) -> None:
        indexes = self._find_chunks(first_block, last_block)
        replaced, parts = self._chunks[indexes], [logs]
        if replaced:
            upper = replaced[-1].slice_blocks(last_block + 1, self._last_blocks[indexes.stop - 1])
            parts = [replaced[0].slice_blocks(0, first_block - 1), logs, upper]
        chunks = self._chunks[indexes] = list(filter(None, parts))
        self._first_blocks[indexes] = [chunk.block_number.item(0) for chunk in chunks]
        self._last_blocks[indexes] = [chunk.block_number.item(-1) for chunk in chunks]
        self.log_count += sum(map(len, chunks)) - sum(map(len, replaced))
