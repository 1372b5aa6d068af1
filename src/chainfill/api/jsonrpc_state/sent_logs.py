"""The logs that a client was sent, which are kept so that they can be sent again as removed. No I/O."""

import contextlib
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from typing import ClassVar

import msgspec

from chainfill.runtime.fairness.fair_queue import decrement_count

MAX_HISTORY_BYTES = 16 << 20
"""Of one filter or subscription: about 25,000 `Transfer` logs."""
MAX_CHUNK_COUNT = 4096
MAX_PROCESS_BYTES = 256 << 20

_KEPT_SUFFIX, _REMOVED_SUFFIX = b'"removed":false}', b'"removed":true}'


class _BlockField(msgspec.Struct, rename="camel"):
    block_number: str


_decode_block_field = msgspec.json.Decoder(_BlockField).decode


def get_block_number(log: bytes) -> int:
    return int(_decode_block_field(log).block_number, 16)


def mark_removed(log: bytes) -> bytes:
    return log.removesuffix(_KEPT_SUFFIX) + _REMOVED_SUFFIX


def find_last_equal_block(sent: Sequence[bytes], current: Sequence[bytes]) -> int | None:
    """Return the block before the first one in which two ascending lists of logs differ, if any."""
    pairs = zip(sent, current, strict=False)
    index = next((index for index, (a, b) in enumerate(pairs) if a != b), min(len(sent), len(current)))
    differing = [*sent[index : index + 1], *current[index : index + 1]]
    return min(map(get_block_number, differing)) - 1 if differing else None


class LogChunk:
    """Consecutive logs as JSON objects. Subscriptions with equal filters share one chunk."""

    __slots__ = ("_byte_count", "last_block", "logs")
    total_byte_count: ClassVar[int] = 0
    """Of all chunks of this process, each counted once."""

    def __init__(self, logs: Sequence[bytes]) -> None:
        self.logs = logs
        self._byte_count = sum(map(len, logs))
        LogChunk.total_byte_count += self._byte_count
        self.last_block = get_block_number(logs[-1]) if logs else -1

    def __del__(self) -> None:
        LogChunk.total_byte_count -= self._byte_count

    def __len__(self) -> int:
        return self._byte_count


class SentLogs:
    """A stack of chunks. It has every sent log above `dropped_block`."""

    def __init__(self, dropped_block: int = -1) -> None:
        self.dropped_block = dropped_block
        self._chunks: deque[LogChunk] = deque()
        self._byte_count = 0

    def _load_older_chunk(self) -> bool:
        """Prepend the newest chunk that is not in memory. Return False if there is none."""
        return False

    def _load_chunks(self, ancestor_block: int) -> None:
        while (not self._chunks or self._chunks[0].last_block > ancestor_block) and self._load_older_chunk():
            pass

    def _prepend_chunk(self, chunk: LogChunk) -> None:
        self._chunks.appendleft(chunk)
        self._byte_count += len(chunk)

    def append_chunk(self, chunk: LogChunk) -> None:
        if chunk.logs:
            self._chunks.append(chunk)
            self._byte_count += len(chunk)

    def pop_logs(self, ancestor_block: int) -> list[bytes]:
        """Remove the logs above `ancestor_block`, and return them in ascending order."""
        logs: list[bytes] = []
        self._load_chunks(ancestor_block)
        while self._chunks and self._chunks[-1].last_block > ancestor_block:
            chunk = self._chunks.pop()
            self._byte_count -= len(chunk)
            logs += reversed(chunk.logs)
        kept: list[bytes] = []
        while logs and get_block_number(logs[-1]) <= ancestor_block:
            kept.append(logs.pop())
        self.append_chunk(LogChunk(kept))
        return logs[::-1]

    def list_logs(self, ancestor_block: int) -> list[bytes]:
        """Return the logs above `ancestor_block` in ascending order."""
        self._load_chunks(ancestor_block)
        logs = [log for chunk in self._chunks if chunk.last_block > ancestor_block for log in chunk.logs]
        start = next((index for index, log in enumerate(logs) if get_block_number(log) > ancestor_block), 0)
        return logs[start:]

    def drop_oldest(self, max_byte_count: int) -> None:
        while self._byte_count > max_byte_count or len(self._chunks) > MAX_CHUNK_COUNT:
            chunk = self._chunks.popleft()
            self._byte_count -= len(chunk)
            self.dropped_block = max(self.dropped_block, chunk.last_block)


def compute_history_limit(free_byte_count: int, budget: int, client_count: int, watch_count: int) -> int:
    """Once `budget` is spent, clients get equal shares of it, and so do a client's `watch_count` watches."""
    if free_byte_count >= 0:
        return MAX_HISTORY_BYTES
    return min(MAX_HISTORY_BYTES, budget // max(1, client_count * watch_count))


class MemoryBudget:
    """Of the sent logs of one process's subscriptions."""

    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()

    @contextlib.contextmanager
    def count_subscription(self, client_name: str) -> Iterator[None]:
        self._counts[client_name] += 1
        try:
            yield
        finally:
            decrement_count(self._counts, client_name)

    def get_history_limit(self, client_name: str) -> int:
        free_count = MAX_PROCESS_BYTES - LogChunk.total_byte_count
        return compute_history_limit(
            free_count, MAX_PROCESS_BYTES, len(self._counts), self._counts[client_name]
        )
