"""A whole range as one NDJSON or Arrow response."""

import asyncio
import contextlib
import dataclasses
import io
import logging
import time
from collections.abc import AsyncGenerator
from typing import Any, Protocol

import pyarrow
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
from chainfill.query.scan import Scanner
from chainfill.query.snapshots import PinnedRange, RangeRequest, Selection

logger = logging.getLogger(__name__)

ROWS_PER_WRITE = 8192


class _Format(Protocol):
    content_type: str

    def render(self, renderer: EventRenderer, logs: LogBatch, finalized_block: int) -> Any:
        """Runs in a thread, and the result may be discarded."""

    def serialize(self, rendered: Any) -> bytes: ...

    def finish(self) -> bytes: ...


class _NdjsonFormat:
    content_type = "application/x-ndjson"

    def render(self, renderer: EventRenderer, logs: LogBatch, finalized_block: int) -> bytes:
        return renderer.render_json(logs, finalized_block, b"\n")

    def serialize(self, rendered: bytes) -> bytes:
        return rendered

    def finish(self) -> bytes:
        return b""


class _ArrowFormat:
    content_type = "application/vnd.apache.arrow.stream"

    def __init__(self, decode: bool) -> None:
        self._decode = decode
        self._sink = io.BytesIO()
        self._writer = pyarrow.ipc.new_stream(self._sink, EventRenderer.arrow_schema)

    def render(self, renderer: EventRenderer, logs: LogBatch, finalized_block: int) -> pyarrow.RecordBatch:
        return renderer.to_arrow(logs, finalized_block, self._decode)

    def _take_bytes(self) -> bytes:
        data = self._sink.getvalue()
        self._sink.seek(0)
        self._sink.truncate()
        return data

    def serialize(self, rendered: pyarrow.RecordBatch) -> bytes:
        self._writer.write_batch(rendered)
        return self._take_bytes()

    def finish(self) -> bytes:
        self._writer.close()
        return self._take_bytes()


async def _scan_slices(
    scanner: Scanner, pinned: PinnedRange, event_filter: EventFilter
) -> AsyncGenerator[LogBatch]:
    async with contextlib.aclosing(scanner.scan(pinned.snapshot, event_filter, pinned.scan_range)) as batches:
        async for batch in batches:
            for start in range(0, len(batch), ROWS_PER_WRITE):
                yield batch.slice(start, min(start + ROWS_PER_WRITE, len(batch)))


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

    async def _write(self, pinned: PinnedRange, data: bytes) -> None:
        # The headers wait for the first batch, so that an early failure is a refusal with a message.
        if not self.response.prepared:
            snapshot = pinned.snapshot
            self.response.headers["Chainfill-To-Block"] = str(pinned.last_block)
            self.response.headers["Chainfill-Watermark"] = str(snapshot.watermark)
            self.response.headers["Chainfill-Config-Version"] = snapshot.definition.version
            await self.response.prepare(self._request)
        await write_with_timeout(self.response, data)

    async def _send_range(self, pinned: PinnedRange, timeout: float) -> bool:
        """Return False if the rest needs a newer snapshot, because this one's objects may be deleted."""
        reader, snapshot = self._chain.reader, pinned.snapshot
        expiry_time = time.monotonic() + MAX_SNAPSHOT_AGE_SECONDS / 2
        renderer = self._chain.get_renderer(snapshot.definition)
        event_filter = self._selection.get_filter(snapshot.definition)
        slices = _scan_slices(self._request.app[CONTEXT].scanner, pinned, event_filter)
        async with reader.guard_reads(), contextlib.aclosing(slices):
            async for logs in slices:
                rendered = await asyncio.to_thread(
                    self._format.render, renderer, logs, pinned.finalized_block
                )
                await reader.confirm(snapshot, int(logs.block_number.max()), time.monotonic() + timeout)
                await self._write(pinned, self._format.serialize(rendered))
                self._last_sent = pinned, get_position(logs, len(logs) - 1)
                if time.monotonic() > expiry_time:
                    return False
        # A complete response also states that the rest of the range has no events.
        await reader.confirm(snapshot, pinned.last_block, time.monotonic() + timeout)
        await self._write(pinned, self._format.finish())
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
    output_format: _Format = _NdjsonFormat()
    if format_name == "arrow":
        output_format = _ArrowFormat(query.get_choice("decode") == "true")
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
