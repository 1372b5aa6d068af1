"""Has the holders of segments read them, over one multiplexed connection to each."""

import asyncio
import contextlib
import itertools
import logging
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from contextvars import Context
from operator import attrgetter
from typing import Any

import msgspec

from chainfill.metastore.manifest import ObjectBlob
from chainfill.model.logs import LogBatch
from chainfill.query.holders.directory import Holder, HolderDirectory
from chainfill.query.holders.framing import FrameProtocol
from chainfill.query.holders.lookup_messages import (
    IndexReply,
    IndexRequest,
    KeyReply,
    KeyRequest,
    ListingReply,
    ListingRequest,
    LookupFailure,
    LookupReply,
    LookupRequest,
    Reply,
    Request,
    SliceReply,
    SliceRequest,
)
from chainfill.query.holders.scatter import HedgeBudget, HedgeDelay, HolderError, Scatter
from chainfill.query.segments.segment_reads import ReadResult, RowQuery, SegmentRead, read_segments
from chainfill.runtime.fairness.accounts import Ticket, charge_cpu, get_ticket
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fairness.fair_queue import FairQueue
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.storage import ObjectStoreError
from chainfill.storage.blob_store import CONCURRENT_DOWNLOADS, gather_or_cancel
from chainfill.storage.format.segment_index import SegmentIndex
from chainfill.storage.key_runs.layout import RunInfo
from chainfill.storage.key_runs.search import KeyQuery, KeyResult
from chainfill.storage.reader import SegmentReader, is_segment
from chainfill.storage.shard_index.search import IndexQuery, IndexResult

logger = logging.getLogger(__name__)

MIN_HEDGE_SECONDS = 0.015
WORK_UNIT_SECONDS = 0.005
"""Until requests have been timed. A work unit is a request, and each so many of its rows and probes."""
ROWS_PER_WORK_UNIT = 1024
PROBES_PER_WORK_UNIT = 16
SILENCE_TIMEOUT_SECONDS = 10.0
"""A connection on which no request is answered for this long is replaced."""
PROBE_INTERVAL_SECONDS = 0.5
MAX_UNLIMITED_PROBES = 128
CONCURRENT_PROBE_ROUNDS = 2
"""Larger rounds take turns, so that the lookups of a shard without an index do not overload all holders."""
MIN_SLICE_HEDGE_SECONDS = 3.0
SLICE_TICKET = Ticket("index", 1.0)
"""A holder serves the builders of shard indexes together as one heavy client, and so after lookups."""

_encoder = msgspec.msgpack.Encoder()
_reply_decoder = msgspec.msgpack.Decoder(Reply)


class _Connection(FrameProtocol):
    """Requests can be sent while it connects."""

    def __init__(self, holder: Holder, tls: ssl.SSLContext, boundary: FaultBoundary) -> None:
        super().__init__()
        self._holder = holder
        self._name = holder.node.name
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Reply]] = {}
        self._unsent_frames: list[bytes] | None = []
        self._silence_deadline = 0.0
        self._is_closed = False
        self._connect_task = spawn_task(self._connect(holder, tls), boundary)

    @property
    def is_usable(self) -> bool:
        return not self._is_closed and not (self._replies and time.monotonic() > self._silence_deadline)

    def send_request(self, request: Request) -> asyncio.Future[Reply]:
        """This sets `request.request_id`."""
        if not self._replies:
            self._silence_deadline = time.monotonic() + SILENCE_TIMEOUT_SECONDS
        request.request_id = request_id = next(self._request_ids)
        frame = _encoder.encode(request)
        reply = self._replies[request_id] = self._connect_task.get_loop().create_future()
        if self._unsent_frames is None:
            self.send_frame(frame)
        else:
            self._unsent_frames.append(frame)
        return reply

    def close(self) -> None:
        self._connect_task.cancel()
        if self._unsent_frames is None:
            self.transport.abort()
        self.connection_lost(None)

    def handle_frame(self, frame: memoryview) -> None:
        reply = _reply_decoder.decode(frame)
        self._silence_deadline = time.monotonic() + SILENCE_TIMEOUT_SECONDS
        if (future := self._replies.pop(reply.request_id)).cancelled():
            # Its stall is over, and the other holders would have to read its segments from their disks.
            self._holder.failover_deadline = 0.0
            return
        if isinstance(reply, LookupFailure):
            future.set_exception(OverloadedError() if reply.is_overloaded else HolderError(reply.reason))
        else:
            future.set_result(reply)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._is_closed = True
        while self._replies:
            if not (future := self._replies.popitem()[1]).cancelled():
                future.set_exception(HolderError(f"no connection to {self._name}: {exc!r}"))

    async def _connect(self, holder: Holder, tls: ssl.SSLContext) -> None:
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: self, holder.host, holder.node.lookup_port, ssl=tls
            )
        except OSError as error:
            logger.debug("cannot connect to %s: %r", self._name, error)
            self.connection_lost(error)
        else:
            frames, self._unsent_frames = self._unsent_frames, None
            for frame in frames or ():
                self.send_frame(frame)


async def _skip_local_read(_: list[int]) -> None:
    return None


def _unpack_rows(reply: Reply | ReadResult) -> ReadResult:
    if isinstance(reply, ReadResult):
        return reply
    assert isinstance(reply, LookupReply)
    charge_cpu(reply.cpu_seconds)
    counts = reply.decoded_row_count, reply.row_group_count, reply.probe_count
    return ReadResult(LogBatch.unpack(*reply.logs), reply.position, *counts)


class LookupClient:
    """Without a `directory`, this process reads every segment."""

    def __init__(self, reader: SegmentReader, directory: HolderDirectory | None) -> None:
        self.reader = reader
        self._directory = directory
        self._connections: dict[tuple[str, int], _Connection] = {}
        self._hedge_delay = HedgeDelay(MIN_HEDGE_SECONDS, WORK_UNIT_SECONDS)
        self._key_hedge_delay = HedgeDelay(MIN_HEDGE_SECONDS, WORK_UNIT_SECONDS)
        self._index_hedge_delay = HedgeDelay(MIN_HEDGE_SECONDS, WORK_UNIT_SECONDS)
        self._slice_hedge_delay = HedgeDelay(MIN_SLICE_HEDGE_SECONDS, 0.0)
        self._hedge_budget = HedgeBudget()
        self._boundary = FaultBoundary("A connection to a holder")
        self._index_read_slots = asyncio.Semaphore(CONCURRENT_DOWNLOADS)
        self._probe_slots = FairQueue(CONCURRENT_PROBE_ROUNDS, None)
        self._probes: dict[Holder, asyncio.Task[None]] = {}

    @property
    def has_holders(self) -> bool:
        return self._directory is not None and self._directory.remote_core_count > 0

    def close(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
        while self._connections:
            self._connections.popitem()[1].close()

    async def read_segments(self, query: RowQuery, reads: Sequence[SegmentRead]) -> list[ReadResult]:
        """Return results that together cover `reads`. The limits of `query` apply to each."""
        directory = self._directory
        holder_lists = [
            directory.list_lookup_holders(read.blob) if directory and is_segment(read.blob) else []
            for read in reads
        ]
        if not any(holder_lists):
            return [await self._read_locally(query, reads)]

        async def read_locally(indexes: list[int]) -> Reply | ReadResult:
            return await self._read_locally(query, [reads[index] for index in indexes])

        def send_request(holder: Holder, indexes: list[int]) -> asyncio.Future[Any]:
            request = LookupRequest(0, get_ticket(), query, [reads[index] for index in indexes])
            return self._get_connection(holder).send_request(request)

        probe_count = sum(read.row_group_bitmap is None for read in reads)
        unit_count = 1 + query.max_row_count / ROWS_PER_WORK_UNIT + probe_count / PROBES_PER_WORK_UNIT
        scatter = Scatter(holder_lists, send_request, read_locally, self._record_failure, self._hedge_budget)
        if probe_count <= MAX_UNLIMITED_PROBES:
            return list(map(_unpack_rows, await scatter.gather_results(self._hedge_delay, unit_count)))
        async with self._probe_slots.acquire(get_ticket()):
            return list(map(_unpack_rows, await scatter.gather_results(self._hedge_delay, unit_count)))

    async def search_runs(
        self, holders: list[Holder], chain_key: str, extents: Mapping[Holder, bytes], query: KeyQuery
    ) -> KeyResult:
        """Ask `holders` in their order, failing ones last. If none answers, the result is a gap."""

        def send_request(holder: Holder, _: list[int]) -> asyncio.Future[Any]:
            request = KeyRequest(0, get_ticket(), chain_key, extents[holder], query)
            return self._get_connection(holder).send_request(request)

        reply: KeyReply | None = await self._ask_holders(holders, send_request, self._key_hedge_delay)
        if reply is None:
            return KeyResult(LogBatch.empty(), False, (query.first_block, query.last_block))
        charge_cpu(reply.cpu_seconds)
        return KeyResult(LogBatch.unpack(*reply.logs), reply.is_full, reply.gap)

    async def search_index(
        self, holders: list[Holder], chain_key: str, query: IndexQuery
    ) -> IndexResult | None:
        """Ask `holders` in their order, failing ones last, and remove those that were asked."""

        def send_request(holder: Holder, _: list[int]) -> asyncio.Future[Any]:
            return self._get_connection(holder).send_request(IndexRequest(0, get_ticket(), chain_key, query))

        reply: IndexReply | None = await self._ask_holders(holders, send_request, self._index_hedge_delay)
        if reply is None:
            return None
        charge_cpu(reply.cpu_seconds)
        return reply.result

    async def read_index_slices(self, blobs: Sequence[ObjectBlob], shards: bytes) -> dict[int, SegmentIndex]:
        """Return the keys of `shards` in each segment that can be read, by its checksum.

        Raises `OverloadedError`.
        """
        indexes: dict[int, SegmentIndex] = {}

        async def read_slice(blob: ObjectBlob) -> None:
            async with self._index_read_slots:
                try:
                    indexes[blob.checksum] = (await self.reader.blobs.read_index(blob)).select_shards(shards)
                except ObjectStoreError as error:
                    # A lookup that needs the segment meets the same error and reports it.
                    logger.debug("cannot read the index of a segment: %s", error)

        async def read_locally(numbers: list[int]) -> None:
            await gather_or_cancel(read_slice(blobs[number]) for number in numbers)

        def send_request(holder: Holder, numbers: list[int]) -> asyncio.Future[Any]:
            request = SliceRequest(0, SLICE_TICKET, shards, [blobs[number] for number in numbers])
            return self._get_connection(holder).send_request(request)

        holder_lists = [
            self._directory.list_lookup_holders(blob) if self._directory else [] for blob in blobs
        ]
        scatter: Scatter[SliceReply | None] = Scatter(
            holder_lists, send_request, read_locally, self._record_failure
        )
        for reply in filter(None, await scatter.gather_results(self._slice_hedge_delay, 1)):
            indexes.update((checksum, SegmentIndex(*fields)) for checksum, fields in reply.indexes.items())
        return indexes

    async def list_runs(
        self, holder: Holder, known_runs: Mapping[str, Sequence[RunInfo]]
    ) -> dict[str, list[RunInfo]]:
        """Return the holder's key runs for each chain key of `known_runs`. Raises `HolderError`."""
        by_id = {run.id: run for runs in known_runs.values() for run in runs}
        request = ListingRequest(0, {key: [run.id for run in runs] for key, runs in known_runs.items()})
        reply = await self._get_connection(holder).send_request(request)
        assert isinstance(reply, ListingReply)
        return {
            key: [by_id[run] if isinstance(run, int) else run for run in runs]
            for key, runs in reply.runs.items()
        }

    async def _ask_holders(
        self,
        holders: list[Holder],
        send_request: Callable[[Holder, list[int]], asyncio.Future[Any]],
        delay: HedgeDelay,
    ) -> Any:
        """Return the first reply, or None if no holder answers."""
        holders.sort(key=attrgetter("is_failing"))
        scatter = Scatter([holders], send_request, _skip_local_read, self._record_failure, self._hedge_budget)
        return (await scatter.gather_results(delay, 1))[0]

    async def _read_locally(self, query: RowQuery, reads: Sequence[SegmentRead]) -> ReadResult:
        return await read_segments(self.reader, msgspec.structs.replace(query, row_filter=None), reads)

    def _record_failure(self, holder: Holder) -> None:
        holder.record_failure()
        if holder not in self._probes:
            holder.is_silent = True
            self._probes[holder] = spawn_task(self._probe_holder(holder), self._boundary, Context())

    async def _probe_holder(self, holder: Holder) -> None:
        """Wait until `holder` answers an empty request, so that no lookup is delayed to find that out."""
        assert self._directory is not None
        try:
            while self._directory.has_holder(holder):
                with contextlib.suppress(TimeoutError, HolderError):
                    async with asyncio.timeout(PROBE_INTERVAL_SECONDS):
                        await self.list_runs(holder, {})
                    return
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        finally:
            holder.is_silent = False
            del self._probes[holder]

    def _get_connection(self, holder: Holder) -> _Connection:
        assert self._directory is not None
        address = holder.host, holder.node.lookup_port
        if (connection := self._connections.get(address)) is None or not connection.is_usable:
            if connection is not None:
                connection.close()
            connection = self._connections[address] = _Connection(
                holder, self._directory.tls_context, self._boundary
            )
        return connection
