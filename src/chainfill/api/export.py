"""A whole range as one response."""

import asyncio
import contextlib
import dataclasses
import logging
import time
from collections.abc import AsyncGenerator
from typing import cast

import msgspec
from aiohttp import web

from chainfill.api.admission.unsent_data import UnsentData
from chainfill.api.context import CONTEXT, Chain, Context
from chainfill.api.parameters import Query
from chainfill.api.responses import (
    WRITE_TIMEOUT_SECONDS,
    begin_body,
    drain_connection,
    end_body,
    reset_connection,
    write_chunk,
)
from chainfill.api.sql_export import abort_with_error
from chainfill.metastore.change_feed import find_deepest_change
from chainfill.metastore.config_changes import find_field_changes
from chainfill.metastore.object_keys import MAX_SNAPSHOT_AGE_SECONDS
from chainfill.metastore.refetched_rows import find_log_changes
from chainfill.model.config.model import ChainDefinition
from chainfill.query.bulk.launcher import is_large_chain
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
from chainfill.query.readers.frames import Buffer
from chainfill.query.readers.parallel_scan import ParallelScan
from chainfill.query.readers.tasks import Partition, ScanTask
from chainfill.query.selection import Selection
from chainfill.query.snapshots import PinnedRange, RangeRequest
from chainfill.query.sql.messages import WideIntegers
from chainfill.runtime.fairness.accounts import get_ticket, run_in_thread
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.storage import MissingObjectError

logger = logging.getLogger(__name__)

MAX_LOCAL_SECONDS = 0.25
DENSE_BATCH_ROWS = 10_000
"""After that time or a batch of this size, the bulk service's readers continue on a large chain."""
SLOW_CLIENT_SECONDS = 1.0
"""A client that takes longer for a partition gets the rest from a temporary file, and no read-ahead."""
MAX_SLOT_SECONDS = 2.0
"""An export that has read for this long gives its slot to one that waits."""
OVERLOAD_RETRY_SECONDS = 0.5


async def _read_partitions(
    context: Context, task: ScanTask, needs_readers: bool
) -> AsyncGenerator[Partition]:
    """The first rows are read in this process, so that a short result costs no more than a page."""
    if not needs_readers:
        is_large = is_large_chain(task.snapshot)
        deadline = asyncio.get_running_loop().time() + MAX_LOCAL_SECONDS if is_large else None
        scan = task.read_batches(context.scanner)
        async with contextlib.aclosing(scan):
            while True:
                try:
                    async with asyncio.timeout_at(deadline):
                        logs = await anext(scan)
                except StopAsyncIteration:
                    return
                except TimeoutError:
                    break
                buffers = await run_in_thread(task.encoder.encode_logs, logs, task.finalized_block)
                positions = get_position(logs, 0), get_position(logs, len(logs) - 1)
                yield Partition(buffers, positions)
                task = task._replace(scan_range=task.scan_range._replace(after=positions[1]))
                if is_large and len(logs) >= DENSE_BATCH_ROWS:
                    break
    async with contextlib.aclosing(
        ParallelScan(task, context.readers).stream_partitions(may_stop_early=True)
    ) as partitions:
        async for partition in partitions:
            yield partition


def _adopt_parts(definition: ChainDefinition, current: ChainDefinition) -> ChainDefinition:
    """Return `definition`, with each source stored as the one of `current` that has its name."""
    indexes = {source.name: source.part_indexes or (index,) for index, source in enumerate(current.sources)}
    sources = tuple(
        msgspec.structs.replace(source, part_indexes=indexes.get(source.name, ()))
        for source in definition.sources
    )
    # Caches are keyed by the version of the parts, and two definitions can name the same parts differently.
    parts = msgspec.structs.replace(current.parts, version="/".join(current.cache_key))
    return msgspec.structs.replace(definition, sources=sources, divided=parts)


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
        self.drain_task: asyncio.Task[None] | None = None
        """Outlives a timeout, since aiohttp cannot wait again after a cancelled `drain`."""
        self._request = request
        self._chain = chain
        self._selection = selection
        self._format = output_format
        self._range_request = range_request
        self._timestamp_deadline: float | None = range_request.deadline
        self._last_sent: tuple[PinnedRange, Position] | None = None
        self._highest_block = -1
        """Of the partition that is being sent."""
        self._has_unsent_rows = False
        """`_last_sent` is ahead of the response, so the export cannot continue from there."""

    async def send_events(self, pinned: PinnedRange) -> None:
        """Send the range. After a reorg above the last sent event, continue on the new branch."""
        definition = pinned.snapshot.definition
        self._selection.prefers_cursor_definition = True
        while True:
            try:
                if await self._send_range(pinned):
                    return
            except (MissingTimestampsError, OverloadedError, ReorgError) as error:
                if self._has_unsent_rows or not await self._wait_for_retry(pinned, error):
                    raise
            range_request = dataclasses.replace(self._range_request, start_time=time.monotonic())
            if self._last_sent is not None:
                sent_range, position = self._last_sent
                cursor = sent_range.create_cursor(0, position)
                range_request = dataclasses.replace(range_request, cursor=cursor)
            if self.response.prepared:
                range_request = dataclasses.replace(range_request, to_block=pinned.last_block)
            pinned = await self._chain.reader.pin(range_request, self._selection)
            if pinned.snapshot.definition.version != definition.version:
                pinned = self._restore_definition(pinned, definition)

    def _restore_definition(self, pinned: PinnedRange, definition: ChainDefinition) -> PinnedRange:
        """`definition` is no longer indexed, but the response has its version and its source order."""
        current, state = pinned.snapshot.definition, self._chain.reader.replica.state
        fields = self._selection.list_read_fields(definition, includes_output=True)
        changes = find_log_changes(state, definition, current) + find_field_changes(
            definition, current, fields
        )
        for item in definition, current:
            # A filter may select all sources of one definition, and only some of the other.
            scope = self._selection.get_scope(item)._replace(
                first_block=pinned.scan_range.first_block, last_block=pinned.last_block
            )
            sources = scope.sources or frozenset(source.fingerprint for source in item.sources)
            if find_deepest_change(changes, scope._replace(sources=sources)) is not None:
                raise UnavailableError("The config changed the events of the export.")
        snapshot = dataclasses.replace(pinned.snapshot, definition=_adopt_parts(definition, current))
        return dataclasses.replace(pinned, snapshot=snapshot)

    async def _wait_for_retry(self, pinned: PinnedRange, error: Exception) -> bool:
        """Return False if `error` ends the export."""
        if isinstance(error, MissingTimestampsError):
            if self._timestamp_deadline is None:
                timeout = max(self._range_request.timeout, WRITE_TIMEOUT_SECONDS)
                self._timestamp_deadline = time.monotonic() + timeout
            return await self._chain.reader.wait_for_timestamps(pinned, self._timestamp_deadline)
        if isinstance(error, OverloadedError):
            if not self.response.prepared:
                return False
            await asyncio.sleep(OVERLOAD_RETRY_SECONDS)
        return True

    async def _send_range(self, pinned: PinnedRange) -> bool:
        """Return False if the rest needs a newer snapshot, because this one's objects may be deleted."""
        expiry_time = time.monotonic() + MAX_SNAPSHOT_AGE_SECONDS / 2
        event_filter = self._selection.get_filter(pinned.snapshot.definition)
        task = ScanTask(pinned.snapshot, event_filter, pinned.scan_range, self._format.encoder)
        context = self._request.app[CONTEXT]
        is_complete = False
        while not is_complete:
            if self._last_sent is not None and self._last_sent[0] is pinned:
                task = task._replace(scan_range=task.scan_range._replace(after=self._last_sent[1]))
            with contextlib.closing(UnsentData()) as unsent:
                async with (
                    context.admission.export_reads.acquire(get_ticket()),
                    self._chain.reader.guard_reads(),
                ):
                    if time.monotonic() > expiry_time:
                        return False
                    try:
                        is_complete = await self._send_partitions(pinned, task, unsent, expiry_time)
                    except MissingObjectError as error:
                        if error.key in self._chain.reader.replica.state.objects.blobs:
                            raise
                        return False
                    if not await unsent.spool(context.settings.scratch_directory):
                        await self._send_chunks(pinned, unsent)
                await self._send_chunks(pinned, unsent)
        # A complete response also states that the rest of the range has no events.
        await self._confirm_block(pinned, pinned.last_block)
        await self._write(pinned, self._format.build_suffix())
        await end_body(self._request)
        return True

    async def _send_partitions(
        self, pinned: PinnedRange, task: ScanTask, unsent: UnsentData, expiry_time: float
    ) -> bool:
        """Return True at the end of the range, or False to give up the slot and the read-ahead."""
        context, slot_end_time = self._request.app[CONTEXT], time.monotonic() + MAX_SLOT_SECONDS
        is_long = self._last_sent is not None and is_large_chain(pinned.snapshot)
        partitions = _read_partitions(context, task, self._format.needs_readers or is_long)
        is_fast_client = False
        async with contextlib.aclosing(partitions):
            async for partition in partitions:
                if partition.positions is None:
                    self._format.append_partition(partition.buffers)
                    continue
                self._highest_block = max(partition.positions).block_number
                await self._confirm_block(pinned, self._highest_block)
                # From here on, a reorg of the partition's blocks aborts the response.
                self._last_sent = pinned, partition.positions[1]
                self._has_unsent_rows = True
                unsent.append_buffers(self._format.append_partition(partition.buffers))
                deadline = time.monotonic() + SLOW_CLIENT_SECONDS
                is_fast_client = await self._send_chunks(pinned, unsent, deadline, is_fast_client)
                is_slot_due = (
                    context.admission.export_reads.waiting_count and time.monotonic() > slot_end_time
                )
                if not is_fast_client or is_slot_due or time.monotonic() > expiry_time:
                    return False
        return True

    async def _send_chunks(
        self,
        pinned: PinnedRange,
        unsent: UnsentData,
        deadline: float | None = None,
        is_fast_client: bool = False,
    ) -> bool:
        """Return whether the client has taken all of `unsent` by `deadline`."""
        while True:
            if self.drain_task is not None:
                await asyncio.wait([self.drain_task], timeout=deadline and deadline - time.monotonic())
                if not self.drain_task.done():
                    return False
                self.drain_task.result()
            if not (chunk := await unsent.take_chunk()):
                self._has_unsent_rows = False
                return True
            await self._confirm_block(pinned, self._highest_block)
            # A view would keep its whole partition in memory for as long as a slow client takes for it.
            await self._write(pinned, chunk if is_fast_client else bytes(chunk))
            self.drain_task = asyncio.create_task(drain_connection(self._request))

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
            await begin_body(self._request, self.response)
            await self.response.write(self._format.prefix)
        write_chunk(self._request, data)
        # A response that has begun can no longer be refused, so it goes on while timestamps arrive.
        self._timestamp_deadline = None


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
    wide_integers = cast("WideIntegers", query.get_choice("wide_integers"))
    output_format = create_format(
        format_name, event_filter, query.get_choice("decode") == "true", wide_integers
    )
    export = _Export(request, chain, selection, output_format, range_request)
    export.response.content_type = CONTENT_TYPES[format_name]
    try:
        async with request.app[CONTEXT].admission.open_exports.acquire(get_ticket()):
            await export.send_events(pinned)
    except BaseException as error:
        if not export.response.prepared:
            raise
        if isinstance(error, InvalidRequestError):  # A value has overflowed, so a retry would not help.
            abort_with_error(request, error)
        else:
            reset_connection(request)
        if export.drain_task is not None:
            export.drain_task.cancel()
        if not isinstance(error, QueryError | TimeoutError | ConnectionError):
            raise
        logger.info("Aborted an export of chain %s: %r", chain.name, error)
    return export.response
