"""A whole range as one NDJSON or Arrow response."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable

from aiohttp import web

from chainfill.abi import EventRenderer
from chainfill.api.context import CLIENT, CONTEXT, Chain
from chainfill.api.parameters import Query
from chainfill.api.responses import abort_connection, write_with_timeout
from chainfill.logs import LogBatch
from chainfill.metadata.object_keys import MAX_SNAPSHOT_AGE_SECONDS
from chainfill.query.filters import EventFilter
from chainfill.query.positions import Position, get_position
from chainfill.query.refusals import InvalidRequestError, RefusalError, ReorgError
from chainfill.query.snapshots import PinnedRange, RangeRequest, Selection

logger = logging.getLogger(__name__)

ROWS_PER_WRITE = 8192
RENDER_AHEAD_COUNT = 3
"""Slices that threads render while the event loop scans and writes."""
ARROW_END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"


@dataclasses.dataclass(frozen=True)
class _Format:
    content_type: str
    render: Callable[[EventRenderer, LogBatch, int], memoryview]
    """(renderer, logs, finalized block)"""
    prefix: bytes = b""
    suffix: bytes = b""


_NDJSON = _Format(
    "application/x-ndjson",
    lambda renderer, logs, finalized: renderer.render_json_view(logs, finalized, b"\n"),
)


def _create_arrow_format(decode: bool) -> _Format:
    """The schema has no dictionaries, so each batch is an IPC message that any thread can serialize."""

    def render(renderer: EventRenderer, logs: LogBatch, finalized_block: int) -> memoryview:
        return memoryview(renderer.to_arrow(logs, finalized_block, decode).serialize()).cast("B")

    schema = EventRenderer.arrow_schema.serialize().to_pybytes()
    return _Format("application/vnd.apache.arrow.stream", render, schema, ARROW_END_OF_STREAM)


async def _render_slices(
    batches: AsyncGenerator[LogBatch], render: Callable[[LogBatch], memoryview]
) -> AsyncGenerator[tuple[LogBatch, memoryview]]:
    loop = asyncio.get_running_loop()
    pending: deque[tuple[LogBatch, asyncio.Future[memoryview]]] = deque()
    async with contextlib.aclosing(batches):
        async for batch in batches:
            # After a small batch the next one may be far off, so nothing waits for it.
            ahead_count = RENDER_AHEAD_COUNT if len(batch) >= ROWS_PER_WRITE else 0
            slice_size = math.ceil(len(batch) / max(1, len(batch) // ROWS_PER_WRITE))
            for start in range(0, len(batch), slice_size):
                logs = batch.slice(start, min(start + slice_size, len(batch)))
                pending.append((logs, loop.run_in_executor(None, render, logs)))
                while len(pending) > ahead_count:
                    logs, future = pending.popleft()
                    yield logs, await future
    for logs, future in pending:
        yield logs, await future


class _Export:
    def __init__(
        self, request: web.Request, chain: Chain, selection: Selection[EventFilter], output_format: _Format
    ) -> None:
        self.response = web.StreamResponse(headers={"Content-Type": output_format.content_type})
        self._request = request
        self._chain = chain
        self._selection = selection
        self._format = output_format
        self._last_sent: tuple[PinnedRange, Position] | None = None

    async def _write(self, pinned: PinnedRange, data: bytes | memoryview) -> None:
        # The headers wait for the first batch, so that an early failure is a refusal with a message.
        if not self.response.prepared:
            snapshot = pinned.snapshot
            self.response.headers["Chainfill-To-Block"] = str(pinned.last_block)
            self.response.headers["Chainfill-Watermark"] = str(snapshot.watermark)
            self.response.headers["Chainfill-Config-Version"] = snapshot.definition.version
            await self.response.prepare(self._request)
            await self.response.write(self._format.prefix)
        await write_with_timeout(self.response, data)

    async def _send_range(self, pinned: PinnedRange, timeout: float) -> bool:
        """Return False if the rest needs a newer snapshot, because this one's objects may be deleted."""
        reader, snapshot = self._chain.reader, pinned.snapshot
        expiry_time = time.monotonic() + MAX_SNAPSHOT_AGE_SECONDS / 2
        renderer = self._chain.get_renderer(snapshot.definition)
        event_filter = self._selection.get_filter(snapshot.definition)
        slices = _render_slices(
            self._request.app[CONTEXT].scanner.scan(snapshot, event_filter, pinned.scan_range),
            lambda logs: self._format.render(renderer, logs, pinned.finalized_block),
        )
        async with reader.guard_reads(), contextlib.aclosing(slices):
            async for logs, data in slices:
                await reader.confirm(snapshot, int(logs.block_number.max()), time.monotonic() + timeout)
                await self._write(pinned, data)
                self._last_sent = pinned, get_position(logs, len(logs) - 1)
                if time.monotonic() > expiry_time:
                    return False
        # A complete response also states that the rest of the range has no events.
        await reader.confirm(snapshot, pinned.last_block, time.monotonic() + timeout)
        await self._write(pinned, self._format.suffix)
        return True

    async def send(self, range_request: RangeRequest, pinned: PinnedRange) -> None:
        """Send the range. After a reorg above the last sent event, continue on the new branch."""
        while True:
            with contextlib.suppress(ReorgError):
                if await self._send_range(pinned, range_request.timeout):
                    return
            range_request = dataclasses.replace(range_request, start_time=time.monotonic())
            if self._last_sent is not None:
                sent_range, position = self._last_sent
                cursor = sent_range.create_cursor(0, self._selection, position)
                range_request = dataclasses.replace(range_request, to_block=pinned.last_block, cursor=cursor)
            pinned = await self._chain.reader.pin(range_request, self._selection)


async def export_events(
    request: web.Request,
    chain: Chain,
    query: Query,
    selection: Selection[EventFilter],
    range_request: RangeRequest,
) -> web.StreamResponse:
    format_name = query.get_choice("format")
    if "limit" in query:
        raise InvalidRequestError(f"limit applies to JSON pages. format={format_name} sends the whole range.")
    pinned = await chain.reader.pin(range_request, selection)
    decode = query.get_choice("decode") == "true"
    output_format = _create_arrow_format(decode) if format_name == "arrow" else _NDJSON
    export = _Export(request, chain, selection, output_format)
    try:
        async with request.app[CONTEXT].bulk_queue.acquire(request[CLIENT].name):
            await export.send(range_request, pinned)
    except BaseException as error:
        if not export.response.prepared:
            raise
        abort_connection(request)
        if not isinstance(error, RefusalError | TimeoutError | ConnectionError):
            raise
        logger.info("Aborted an export of chain %s: %r", chain.name, error)
    return export.response
