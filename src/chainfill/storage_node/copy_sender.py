"""Sends ranges of copies to readers, within one memory budget."""

import asyncio

from aiohttp import web

from chainfill.runtime.budget import Budget
from chainfill.storage.errors import ObjectStoreError
from chainfill.storage.object_store.interface import ObjectStore

BUDGET_BYTES = 128 << 20
BLOCK_BYTES = 1 << 20
"""A response takes its turn in the budget for each block, so a short one never waits for a long one's end."""
WRITE_BYTES = 256 << 10
"""A TLS connection keeps a buffer as large as its largest write until it is closed."""
WRITE_TIMEOUT_SECONDS = 3.0
"""While others wait for the budget, a reader that accepts nothing for this long is disconnected."""


class CopySender:
    def __init__(self, files: ObjectStore) -> None:
        self._files = files
        self._budget = Budget(BUDGET_BYTES)

    async def send_range(self, request: web.Request, key: str, start: int, stop: int) -> web.StreamResponse:
        """Raises `ObjectStoreError` if the first block cannot be read."""
        response = web.StreamResponse()
        try:
            for offset in range(start, stop, BLOCK_BYTES) or [start]:
                size = max(0, min(BLOCK_BYTES, stop - offset))
                if await self._send_block(request, response, key, offset, size) < size:
                    break
        except (ObjectStoreError, ConnectionError):
            if not response.prepared:
                raise
            # The status has been sent, so only a broken connection can tell that the body is incomplete.
            _abort_connection(request)
        return response

    async def _send_block(
        self, request: web.Request, response: web.StreamResponse, key: str, offset: int, size: int
    ) -> int:
        """Return the number of bytes sent, which is less than `size` at the end of the file."""
        await self._budget.acquire(size)
        try:
            block = memoryview(await self._files.get_range(key, offset, offset + size))
            await response.prepare(request)
            for start in range(0, len(block), WRITE_BYTES):
                await self._write_data(request, response, block[start : start + WRITE_BYTES])
            return len(block)
        finally:
            self._budget.release(size)

    async def _write_data(self, request: web.Request, response: web.StreamResponse, data: memoryview) -> None:
        timer: asyncio.TimerHandle

        def check_waiters() -> None:
            nonlocal timer
            if self._budget.has_waiters:
                _abort_connection(request)
            else:
                timer = loop.call_later(WRITE_TIMEOUT_SECONDS, check_waiters)

        loop = asyncio.get_running_loop()
        timer = loop.call_later(WRITE_TIMEOUT_SECONDS, check_waiters)
        try:
            await response.write(data)
        finally:
            timer.cancel()


def _abort_connection(request: web.Request) -> None:
    if request.transport is not None:
        request.transport.abort()
