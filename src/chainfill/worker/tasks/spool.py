"""A queue of fetched ranges that wait for a frontier: in memory up to a budget, and on disk beyond it."""

import asyncio
import dataclasses
from collections.abc import AsyncGenerator, Awaitable, Callable
from pathlib import Path

from chainfill.ingest.log_source import FetchedRange
from chainfill.model.logs import LogBatch
from chainfill.storage.record_builder import create_id

MEMORY_BYTES = 48 << 20
RANGE_BYTES = 256
"""The Python objects of a queued range. Under a range cap, most ranges have no logs."""
WAITING_TASK_BYTES = 2 << 20
"""What a waiting task counts toward the leader's read-ahead limit, beside its ranges.

That limit is sized for logs on disk, but the task's 65 KiB of objects stay in memory.
"""


@dataclasses.dataclass
class SpoolSpace:
    """Shared by the spools of one worker."""

    directory: Path
    memory_bytes: int = 0


class Spool:
    def __init__(self, space: SpoolSpace) -> None:
        self._range_bytes = 0
        self._space = space
        self._queue: asyncio.Queue[tuple[FetchedRange, Path | None, int] | None] = asyncio.Queue()

    @property
    def nbytes(self) -> int:
        """The share of the read-ahead limit. It is 0 if no range waits."""
        return self._range_bytes and self._range_bytes + WAITING_TASK_BYTES

    def put(self, fetched: FetchedRange) -> None:
        size, path = fetched.logs.nbytes + RANGE_BYTES, None
        if len(fetched.logs) and self._space.memory_bytes + size > MEMORY_BYTES:
            path = self._space.directory / create_id()
            path.write_bytes(fetched.logs.to_bytes())
            fetched = dataclasses.replace(fetched, logs=LogBatch.empty())
        else:
            self._space.memory_bytes += size
        self._range_bytes += size
        self._queue.put_nowait((fetched, path, size))

    def finish(self) -> None:
        self._queue.put_nowait(None)

    async def read_ranges(
        self, wait_for_block: Callable[[int], Awaitable[None]]
    ) -> AsyncGenerator[FetchedRange, None]:
        """Yield each range once `wait_for_block` has returned for its last block."""
        while (entry := await self._queue.get()) is not None:
            fetched, path, size = entry
            try:
                await wait_for_block(fetched.last_block)
                if path is not None:
                    fetched = dataclasses.replace(fetched, logs=LogBatch.from_bytes(path.read_bytes()))
            finally:
                self._release(path, size)
            yield fetched

    def close(self) -> None:
        while not self._queue.empty():
            if (entry := self._queue.get_nowait()) is not None:
                self._release(*entry[1:])

    def _release(self, path: Path | None, size: int) -> None:
        self._range_bytes -= size
        if path is None:
            self._space.memory_bytes -= size
        else:
            path.unlink(missing_ok=True)
