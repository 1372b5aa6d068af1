"""A lookup process: it reads the selected rows of this node's segments. Several share a port."""

import asyncio
import contextlib
import logging
import os
from collections.abc import AsyncIterator
from functools import partial

import msgspec

from chainfill.metastore.manifest import ObjectBlob
from chainfill.model.config.model import Config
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
from chainfill.query.key_runs.local_runs import LocalRuns
from chainfill.query.segments.segment_reads import ReadResult, read_segments
from chainfill.query.shard_index.local_indexes import LocalIndexes
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.fairness.accounts import Account
from chainfill.runtime.fairness.cpu_scheduler import CpuScheduler
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.runtime.heap import Heap
from chainfill.settings import ProcessSettings, S3Location
from chainfill.storage import BlobStore, MissingObjectError, ObjectStore
from chainfill.storage.cache.lru import LruCache
from chainfill.storage.cache.readahead import Readahead
from chainfill.storage.format.segment_index import IndexSlicer
from chainfill.storage.key_runs.layout import RunInfo
from chainfill.storage.key_runs.search import KeyResult
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.reader import SegmentReader, is_segment
from chainfill.storage.shard_index.runs import DamagedRunError
from chainfill.storage_node.bucket_holders import maintain_registration

logger = logging.getLogger(__name__)

LISTEN_BACKLOG = 1024
RUN_REFRESH_SECONDS = 0.5
SLICER_CACHE_BYTES = 96 << 20
MAX_CACHED_SLICE_SHARDS = 48
"""A request for so few shards is from a large cluster, whose other nodes soon ask for the same segments."""

_encoder = msgspec.msgpack.Encoder()
_request_decoder = msgspec.msgpack.Decoder(Request)


def _create_key_reply(request: KeyRequest, account: Account, result: KeyResult) -> KeyReply:
    return KeyReply(request.request_id, account.cpu_seconds, result.logs.pack(), result.is_full, result.gap)


class _Connection(FrameProtocol):
    def __init__(self, service: "LookupService") -> None:
        super().__init__()
        self._service = service
        self._tasks: set[asyncio.Task[None]] = set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._service.transports.add(self.transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._service.transports.discard(self.transport)
        super().connection_lost(exc)
        for task in self._tasks:
            task.cancel()

    def handle_frame(self, frame: memoryview) -> None:
        request = _request_decoder.decode(frame)
        if (reply := self._service.answer_at_once(request)) is not None:
            self.send_frame(_encoder.encode(reply))
            return
        task = spawn_task(self._send_reply(request), self._service.boundary)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _send_reply(self, request: Request) -> None:
        self.send_frame(_encoder.encode(await self._service.answer_request(request)))


class LookupService:
    def __init__(self, settings: ProcessSettings, objects: ObjectStore) -> None:
        self.transports: set[asyncio.Transport] = set()
        self.boundary = FaultBoundary("A reply to a lookup")
        self._settings = settings
        self._reader = SegmentReader(
            BlobStore(objects, settings.cache_directory, settings.cache_bytes, read_flags=os.RWF_NOWAIT)
        )
        self._scheduler = CpuScheduler()
        self._readahead = Readahead()
        self._slicers: LruCache[IndexSlicer] = LruCache(SLICER_CACHE_BYTES)
        self.key_runs = LocalRuns(self._reader.blobs, settings.node)
        self.indexes = LocalIndexes(self._reader.blobs)

    @contextlib.asynccontextmanager
    async def serve(self) -> AsyncIterator[int]:
        """Yield the port."""
        server = await asyncio.get_running_loop().create_server(
            lambda: _Connection(self),
            self._settings.bind_host,
            self._settings.lookup_port,
            ssl=self._settings.tls.create_server_context(),
            backlog=LISTEN_BACKLOG,
            reuse_port=True,
        )
        boundary = FaultBoundary("The refresh of the indexes")
        refresher = spawn_task(boundary.run_with_restarts(self._refresh_runs), boundary)
        try:
            yield server.sockets[0].getsockname()[1]
        finally:
            server.close()
            refresher.cancel()
            self.key_runs.close()
            self.indexes.close()
            self._readahead.close()
            for transport in list(self.transports):
                transport.abort()

    def answer_at_once(self, request: Request) -> Reply | None:
        """Return None if the request has to wait for its turn or for the disk."""
        if not isinstance(request, KeyRequest | IndexRequest) or not self._scheduler.has_time_left:
            return None
        account = Account.from_ticket(request.ticket)
        if isinstance(request, IndexRequest):
            search_index = partial(self.indexes.search_cached_pages, request.chain_key, request.query)
            with contextlib.suppress(DamagedRunError):
                candidates = self._scheduler.run_step(account, search_index)
                return IndexReply(request.request_id, account.cpu_seconds, candidates)
            return None
        search = partial(self.key_runs.search_cached_pages, request.chain_key, request.extents, request.query)
        result = self._scheduler.run_step(account, search)
        return _create_key_reply(request, account, result) if result.unreadable_run_id is None else None

    async def answer_request(self, request: Request) -> Reply:
        if isinstance(request, ListingRequest):
            return self._list_runs(request)
        account = Account.from_ticket(request.ticket)
        try:
            if isinstance(request, KeyRequest):
                search = self.key_runs.search(request.chain_key, request.extents, request.query)
                return _create_key_reply(request, account, await self._scheduler.run(account, search))
            if isinstance(request, IndexRequest):
                candidates = await self._scheduler.run(
                    account, self.indexes.search(request.chain_key, request.query)
                )
                return IndexReply(request.request_id, account.cpu_seconds, candidates)
            if isinstance(request, SliceRequest):
                return await self._scheduler.run(account, self._read_slices(request), can_reject=False)
            result = await self._scheduler.run(account, self._read_segments(request))
        except Exception as error:
            if not isinstance(error, ChainfillError):
                logger.exception("A lookup failed")
            return LookupFailure(request.request_id, str(error), isinstance(error, OverloadedError))
        return LookupReply(request.request_id, account.cpu_seconds, result.logs.pack(), *result[1:])

    async def _refresh_runs(self) -> None:
        while True:
            await asyncio.sleep(RUN_REFRESH_SECONDS)
            self.key_runs.refresh()
            self.indexes.refresh()

    def _list_runs(self, request: ListingRequest) -> ListingReply:
        runs: dict[str, list[int | RunInfo]] = {
            chain_key: [
                run_id if run_id in known_ids else run.info
                for run_id, run in self.key_runs.get_runs(chain_key).items()
            ]
            for chain_key, known_ids in request.known_run_ids.items()
        }
        return ListingReply(request.request_id, runs)

    async def _read_slices(self, request: SliceRequest) -> SliceReply:
        reader, indexes = self._reader, {}
        for blob in request.blobs:
            if self._slicers.get(blob.checksum) is None:
                self._find_copy(blob)
                reader.prefetch_local_index(blob)
        for blob in request.blobs:
            if (slicer := self._slicers.get(blob.checksum)) is None:
                slicer = IndexSlicer(await reader.read_index(await reader.open_segment(blob)))
                if request.shards.count(1) <= MAX_CACHED_SLICE_SHARDS:
                    self._slicers.put(blob.checksum, slicer, slicer.nbytes)
            index = slicer.select_shards(request.shards)
            indexes[blob.checksum] = bytes(index.data), index.row_group_count, index.key_count
            await asyncio.sleep(0)
        return SliceReply(request.request_id, indexes)

    async def _read_segments(self, request: LookupRequest) -> ReadResult:
        """A damaged part of a copy is downloaded from another holder."""
        for read in request.reads:
            assert is_segment(read.blob)
            if (path := self._find_copy(read.blob)) and read.row_group_bitmap is not None:
                self._readahead.record_read(path)
        return await read_segments(self._reader, request.query, request.reads)

    def _find_copy(self, blob: ObjectBlob) -> str | None:
        """Return its path, or None for a bucket. A missing copy is left to another holder."""
        if isinstance(self._settings.objects, S3Location):
            return None
        if (path := self._reader.blobs.objects.get_local_path(blob.key)) is None:
            raise MissingObjectError(blob.key)
        return path


async def run_lookup_service(settings: ProcessSettings, config: Config | None = None) -> None:
    """Serve until cancelled."""
    Heap()
    async with (
        contextlib.aclosing(open_object_store(settings.objects)) as objects,
        LookupService(settings, objects).serve(),
    ):
        if isinstance(settings.objects, S3Location):
            await maintain_registration(settings)
        await asyncio.Future()
