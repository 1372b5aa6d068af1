"""A whole range as one response."""

import asyncio
import contextlib
import dataclasses
import logging
import socket
import struct
import time
from collections.abc import AsyncGenerator, Iterable

from aiohttp import HttpVersion11, web

from chainfill.api.context import CONTEXT, Chain, Context
from chainfill.api.parameters import Query
from chainfill.api.responses import WRITE_TIMEOUT_SECONDS, abort_connection
from chainfill.metastore.object_keys import MAX_SNAPSHOT_AGE_SECONDS
from chainfill.query.bulk.frames import Buffer
from chainfill.query.bulk.launcher import is_large_chain
from chainfill.query.bulk.parallel_scan import ParallelScan
from chainfill.query.bulk.tasks import Partition, ScanTask
from chainfill.query.errors import (
    InvalidRequestError,
    MissingTimestampsError,
    QueryError,
    ReorgError,
    UnavailableError,
)
from chainfill.query.export.formats import CONTENT_TYPES, ExportFormat, create_format
from chainfill.query.filters import EventFilter
from chainfill.query.positions import Position, get_position
from chainfill.query.selection import Selection
from chainfill.query.snapshots import PinnedRange, RangeRequest
from chainfill.runtime.fairness.accounts import get_ticket
from chainfill.storage import MissingObjectError

logger = logging.getLogger(__name__)

MAX_LOCAL_SECONDS = 0.25
DENSE_BATCH_ROWS = 10_000
"""After that time or a batch of this size, the bulk service's readers continue on a large chain."""
MAX_WRITE_BYTES = 3 << 20
"""The branch is confirmed before each write, and the event loop serves other requests after it."""


async def _read_partitions(
    context: Context, task: ScanTask, needs_readers: bool
) -> AsyncGenerator[Partition]:
    """The first rows are read in this process, so that a short result costs no more than a page."""
    if not needs_readers:
        is_large = is_large_chain(task.snapshot)
        deadline = asyncio.get_running_loop().time() + MAX_LOCAL_SECONDS if is_large else None
        scan = context.scanner.scan(task.snapshot, task.event_filter, task.scan_range)
        async with contextlib.aclosing(scan):
            while True:
                try:
                    async with asyncio.timeout_at(deadline):
                        logs = await anext(scan)
                except StopAsyncIteration:
                    return
                except TimeoutError:
                    break
                buffers = await asyncio.to_thread(task.encoder.encode_logs, logs, task.finalized_block)
                positions = get_position(logs, 0), get_position(logs, len(logs) - 1)
                yield Partition(buffers, positions)
                task = task._replace(scan_range=task.scan_range._replace(after=positions[1]))
                if is_large and len(logs) >= DENSE_BATCH_ROWS:
                    break
    async with contextlib.aclosing(ParallelScan(task, context.readers).stream_partitions()) as partitions:
        async for partition in partitions:
            yield partition


class _Export:
    def __init__(
        self,
        request: web.Request,
        chain: Chain,
        selection: Selection[EventFilter],
        output_format: ExportFormat,
        range_request: RangeRequest,
    ) -> None:
        self.response = web.StreamResponse()
        self._request = request
        self._chain = chain
        self._selection = selection
        self._format = output_format
        self._range_request = range_request
        self._timestamp_deadline = range_request.deadline
        self._last_sent: tuple[PinnedRange, Position] | None = None

    async def send_events(self, pinned: PinnedRange) -> None:
        """Send the range. After a reorg above the last sent event, continue on the new branch."""
        config_version = pinned.snapshot.definition.version
        while pinned.snapshot.definition.version == config_version:
            try:
                if await self._send_range(pinned):
                    return
            except MissingTimestampsError:
                if not await self._chain.reader.wait_for_timestamps(
                    pinned.snapshot, self._timestamp_deadline
                ):
                    raise
            except ReorgError:
                pass
            range_request = dataclasses.replace(self._range_request, start_time=time.monotonic())
            if self._last_sent is not None:
                sent_range, position = self._last_sent
                cursor = sent_range.create_cursor(0, position)
                range_request = dataclasses.replace(range_request, cursor=cursor)
            if self.response.prepared:
                range_request = dataclasses.replace(range_request, to_block=pinned.last_block)
            pinned = await self._chain.reader.pin(range_request, self._selection)
        raise UnavailableError("The config changed during the export.")

    async def _send_range(self, pinned: PinnedRange) -> bool:
        """Return False if the rest needs a newer snapshot, because this one's objects may be deleted."""
        expiry_time = time.monotonic() + MAX_SNAPSHOT_AGE_SECONDS / 2
        event_filter = self._selection.get_filter(pinned.snapshot.definition)
        task = ScanTask(pinned.snapshot, event_filter, pinned.scan_range, self._format.encoder)
        partitions = _read_partitions(self._request.app[CONTEXT], task, self._format.needs_readers)
        async with self._chain.reader.guard_reads(), contextlib.aclosing(partitions):
            try:
                async for partition in partitions:
                    await self._send_partition(pinned, partition)
                    if partition.positions is not None and time.monotonic() > expiry_time:
                        return False
            except MissingObjectError as error:
                if error.key in self._chain.reader.replica.state.objects.blobs:
                    raise
                return False
        # A complete response also states that the rest of the range has no events.
        await self._confirm_block(pinned, pinned.last_block)
        await self._write(pinned, self._format.build_suffix())
        return True

    async def _send_partition(self, pinned: PinnedRange, partition: Partition) -> None:
        if partition.positions is None:
            self._format.append_partition(partition.buffers)
            return
        highest_block = max(partition.positions).block_number
        await self._confirm_block(pinned, highest_block)
        # From here on, a reorg of the partition's blocks aborts the response.
        self._last_sent = pinned, partition.positions[1]
        for data in _split_buffers(self._format.append_partition(partition.buffers)):
            await self._confirm_block(pinned, highest_block)
            await self._write(pinned, data)
            await asyncio.sleep(0)

    async def _confirm_block(self, pinned: PinnedRange, block_number: int) -> None:
        deadline = time.monotonic() + self._range_request.timeout
        await self._chain.reader.confirm(pinned, block_number, deadline)

    async def _write(self, pinned: PinnedRange, data: Buffer) -> None:
        # The headers wait for the first batch, so that an early failure is an error response with a message.
        if not self.response.prepared:
            snapshot = pinned.snapshot
            self.response.headers["Chainfill-To-Block"] = str(pinned.last_block)
            self.response.headers["Chainfill-Watermark"] = str(snapshot.watermark)
            self.response.headers["Chainfill-Config-Version"] = snapshot.definition.version
            await self.response.prepare(self._request)
            await self.response.write(self._format.prefix)
        await _write_without_copy(self._request, data)
        # A response that has begun can no longer be refused, so it goes on while timestamps arrive.
        self._timestamp_deadline = time.monotonic() + max(self._range_request.timeout, WRITE_TIMEOUT_SECONDS)


async def _write_without_copy(request: web.Request, data: Buffer) -> None:
    """Before Python 3.12.9, aiohttp copies each chunk to frame it, which takes a fifth of the loop's time."""
    transport = request.transport
    if transport is None or transport.is_closing():
        raise ConnectionResetError("the client has disconnected")
    is_chunked = data and request.version >= HttpVersion11
    for part in (b"%x\r\n" % len(data), data, b"\r\n") if is_chunked else (data,):
        transport.write(part)
    async with asyncio.timeout(WRITE_TIMEOUT_SECONDS):
        await request.writer.drain()


def _split_buffers(buffers: Iterable[Buffer]) -> list[memoryview]:
    return [
        memoryview(buffer)[start : start + MAX_WRITE_BYTES]
        for buffer in buffers
        for start in range(0, len(buffer), MAX_WRITE_BYTES)
    ]


def _reset_connection(request: web.Request) -> None:
    """HTTP/1.0, which proxies use, has no final chunk. Only a TCP reset shows that the body is incomplete."""
    if request.transport is not None and not request.transport.is_closing():
        with contextlib.suppress(OSError):
            connection = request.transport.get_extra_info("socket")
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    abort_connection(request)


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
    event_filter = selection.get_filter(pinned.snapshot.definition)
    output_format = create_format(format_name, event_filter, query.get_choice("decode") == "true")
    export = _Export(request, chain, selection, output_format, range_request)
    export.response.content_type = CONTENT_TYPES[format_name]
    try:
        async with request.app[CONTEXT].bulk_queue.acquire(get_ticket()):
            await export.send_events(pinned)
    except BaseException as error:
        if not export.response.prepared:
            raise
        _reset_connection(request)
        if not isinstance(error, QueryError | TimeoutError | ConnectionError):
            raise
        logger.info("Aborted an export of chain %s: %r", chain.name, error)
    return export.response
