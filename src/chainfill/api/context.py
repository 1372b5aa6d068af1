"""The state that the routes of one API process share."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable
from pathlib import Path

from aiohttp import web

from chainfill.api.admission.control import AdmissionControl
from chainfill.api.auth.access import AccessControl, Client, OpenRequest
from chainfill.api.broadcast import Broadcaster
from chainfill.api.jsonrpc_state.arrival_clock import ArrivalClock
from chainfill.api.jsonrpc_state.deployments import ShownDeployments
from chainfill.api.jsonrpc_state.filter_store import FilterStore
from chainfill.api.jsonrpc_state.past_snapshots import PastSnapshots
from chainfill.api.jsonrpc_state.sent_logs import MemoryBudget
from chainfill.api.live_feed import LiveFeed
from chainfill.api.notifier import Notifier
from chainfill.api.progress_cache import ProgressCache
from chainfill.api.replica_probe import ReplicaProbe
from chainfill.api.reported_sequences import ReportedSequences
from chainfill.api.request_metrics import RequestMetrics
from chainfill.api.view_cache import ViewCache
from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.store import MetadataStore
from chainfill.model.abi import EventRenderer
from chainfill.model.config.model import ApiConfig, ChainDefinition
from chainfill.query.bulk.launcher import BulkLauncher, count_readers, get_sql_limits
from chainfill.query.children import ChildLister
from chainfill.query.errors import UnavailableError, UnknownChainError
from chainfill.query.event_counter import EventCount, EventCounter, OutdatedSnapshotError
from chainfill.query.holders.directory import HolderDirectory
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.readers.sockets import Role
from chainfill.query.scan.scanner import Scanner
from chainfill.query.snapshots import ChainReader
from chainfill.query.views.chain_views import ChainViews, delete_other_directories
from chainfill.query.views.directory import RETENTION_SECONDS
from chainfill.query.views.engine_client import EngineClient
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.settings import ProcessSettings
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.cache.lru import LruCache
from chainfill.storage.child_index import ChildIndex

HEAD_POLL_INTERVAL_SECONDS = 1.0
HEAD_INDEX_DELAY_SECONDS = 0.1
"""Subscribers and sinks get a new block before it is indexed for lookups."""
HEAD_INDEX_IDLE_SECONDS = 300.0
"""After this time without a lookup, a chain's new blocks are indexed only by the next one."""
CHILD_COUNT_TIMEOUT_SECONDS = 2.0
VIEW_DIRECTORY = "views"


class Chain:
    def __init__(
        self,
        definition: ChainDefinition,
        store: MetadataStore,
        blobs: BlobStore,
        scanner: Scanner,
        process_name: str,
        shared_directory: Path,
        view_engine: EngineClient,
    ) -> None:
        self.name = definition.name
        replica = ChainReplica(store, definition.key)
        self.reported = ReportedSequences(
            shared_directory / f"{definition.key}.reported", process_name, replica
        )
        self.reader = ChainReader(replica, definition, scanner, self.reported.check_state)
        self.children = ChildIndex(blobs)
        self.deployments = ShownDeployments(self.reader.replica)
        self.past_snapshots = PastSnapshots(replica)
        self.feed = LiveFeed(self.reader, scanner)
        self.broadcaster = Broadcaster(self.reader, self.feed)
        self.notifier = Notifier(self.reader, self.feed)
        self.views = ChainViews(self.reader, view_engine, shared_directory / VIEW_DIRECTORY)
        self.boundary = FaultBoundary(f"Chain {self.name} on this API server")
        self._blobs = blobs
        self._scanner = scanner
        self._renderers = LruCache[EventRenderer]()
        self._shared_directory = shared_directory
        self._counters: dict[tuple[str, str], EventCounter] = {}
        self._child_load: asyncio.Task[int | None] | None = None

    async def run(self) -> None:
        """An exception restarts only the component that raised it. Answers depend only on the first three."""
        accelerators: dict[str, Callable[[], Awaitable[None]]] = {
            "head index": self._index_head,
            "event count": self._precount_events,
            "snapshot history": self.past_snapshots.run,
            "view maintenance": self.views.run,
        }
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.boundary.run_with_restarts(self.reader.run))
            tasks.create_task(self.boundary.run_with_restarts(self.feed.run))
            tasks.create_task(self.boundary.run_with_restarts(self.notifier.run))
            for name, run in accelerators.items():
                tasks.create_task(FaultBoundary(f"The {name} of chain {self.name}").run_with_restarts(run))

    async def _index_head(self) -> None:
        while True:
            if not self._scanner.has_recent_lookup(self.reader.replica.chain_key, HEAD_INDEX_IDLE_SECONDS):
                await asyncio.sleep(HEAD_POLL_INTERVAL_SECONDS)
                continue
            await self.reader.replica.wait_for_change(HEAD_POLL_INTERVAL_SECONDS)
            await asyncio.sleep(HEAD_INDEX_DELAY_SECONDS)
            if self.reader.get_indexing_state()[0] == "live" and (
                snapshot := self.reader.get_active_snapshot()
            ):
                with contextlib.suppress(ObjectStoreError):
                    await self._scanner.index_inline_records(snapshot)

    async def _precount_events(self) -> None:
        """Count at the start, after a change and along with a pending config, so that no status has to."""
        counted_version = None
        while True:
            state = self.reader.replica.state
            version = state.feed.epoch, [definition.version for definition in state.query_definitions]
            if version != counted_version or state.pending_definition is not None:
                with contextlib.suppress(UnavailableError, OutdatedSnapshotError):
                    for definition in state.query_definitions:
                        await self.count_events(state.get_snapshot(definition))
                    counted_version = version
            await asyncio.sleep(HEAD_POLL_INTERVAL_SECONDS)

    async def wait_for_reported_state(self) -> None:
        await self.reported.wait_for_replica()

    def get_renderer(self, definition: ChainDefinition) -> EventRenderer:
        if (renderer := self._renderers.get(definition.version)) is None:
            sources = [(source.name, source.events) for source in definition.sources]
            renderer = self._renderers.put(definition.version, EventRenderer(sources))
        return renderer

    async def count_events(self, snapshot: Snapshot) -> EventCount:
        definition = snapshot.definition
        if definition.cache_key not in self._counters:
            kept_keys = {item.cache_key for item in self.reader.replica.state.query_definitions}
            self._counters = {key: item for key, item in self._counters.items() if key in kept_keys}
            counter = EventCounter(self._blobs, self.children, definition, self._shared_directory)
            self._counters[definition.cache_key] = counter
        async with self.reader.guard_reads():
            return await self._counters[definition.cache_key].count_events(snapshot)

    async def _load_child_count(self) -> int | None:
        state = self.reader.replica.state
        # The remaining pages of a range may still use the previous config.
        self.children.retain_definitions(
            [*state.query_definitions, *list(state.previous_definitions.values())[-1:]]
        )
        with contextlib.suppress(UnavailableError):
            while (snapshot := self.reader.get_active_snapshot()) is not None:
                async with self.reader.guard_reads():
                    await self.children.synchronize(snapshot)
                if snapshot.branch_epoch == self.reader.replica.state.branch_epoch:
                    return self.children.count_children(snapshot.definition)
            return 0
        return None

    async def count_children(self) -> int | None:
        """Return None while the children are still loading, which then goes on in the background."""
        if self._child_load is None or self._child_load.done():
            self._child_load = asyncio.create_task(self._load_child_count())
        task = self._child_load
        await asyncio.wait([task], timeout=CHILD_COUNT_TIMEOUT_SECONDS)
        if task.done() and (error := task.exception()) is not None:
            self.boundary.record_failure(error)
            self.children = ChildIndex(self._blobs)
            self._counters.clear()  # Each refers to the discarded index.
            return None
        return task.result() if task.done() else None


class Context:
    def __init__(
        self, settings: ProcessSettings, config: ApiConfig, store: MetadataStore, blobs: BlobStore
    ) -> None:
        self.settings = settings
        self.api_config = config
        self.store = store
        self.blobs = blobs
        self.holders = HolderDirectory(settings, blobs.objects, self._get_disk_ids)
        self.scanner = Scanner(blobs, self.holders, settings.node)
        self.child_lister = ChildLister(self.scanner)
        self.chains: dict[str, Chain] = {}
        """By name. Replaced when the config changes."""
        self.progress = ProgressCache(store)
        self.replica_probe = ReplicaProbe(settings, blobs.objects)
        self.access = AccessControl(
            settings, config, self.shared_directory / "quotas", settings.data_directory
        )
        self.metrics = RequestMetrics(settings.name, self.shared_directory)
        self.admission = AdmissionControl(self.shared_directory, settings.api_process_count)
        self.filters = FilterStore(self.shared_directory / "filters")
        self.view_cache = ViewCache()
        self.arrival_clock = ArrivalClock()
        self.subscription_memory = MemoryBudget()
        self.bulk_launcher = BulkLauncher(settings, config)
        self.readers = ReaderClient(self.bulk_launcher.connect, count_readers(config), self.holders)
        self._view_engine = EngineClient(
            functools.partial(self.bulk_launcher.connect, Role.VIEW),
            get_sql_limits(config),
            self.readers,
            self.scanner,
        )

    @functools.cached_property
    def shared_directory(self) -> Path:
        """For the API processes of one node."""
        path = self.settings.cache_directory / "api" / self.settings.node
        path.mkdir(parents=True, exist_ok=True)
        return path

    def _get_disk_ids(self, blob: ObjectBlob) -> tuple[int, ...]:
        for chain in self.chains.values():
            if disk_ids := chain.reader.replica.state.objects.history.placements.get(blob.key):
                return disk_ids
        return blob.disk_ids

    def create_chain(self, definition: ChainDefinition) -> Chain:
        return Chain(
            definition,
            self.store,
            self.blobs,
            self.scanner,
            self.settings.name,
            self.shared_directory,
            self._view_engine,
        )

    async def delete_removed_views(self) -> None:
        """Delete the layers of the chains that the config no longer has, until cancelled."""
        while True:
            await asyncio.sleep(RETENTION_SECONDS)
            keys = [chain.reader.replica.chain_key for chain in self.chains.values()]
            await asyncio.to_thread(delete_other_directories, self.shared_directory / VIEW_DIRECTORY, keys)

    def get_chain(self, request: web.Request) -> Chain:
        name = request.match_info["chain"]
        if name not in self.chains:
            raise UnknownChainError(f"Unknown chain {name!r}. The chains are {', '.join(self.chains)}.")
        return self.chains[name]


CONTEXT = web.AppKey("context", Context)
CLIENT = web.RequestKey("client", Client)
OPEN_REQUEST = web.RequestKey("open_request", OpenRequest)
