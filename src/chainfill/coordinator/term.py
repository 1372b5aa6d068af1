"""One term of the leader. Each chain runs, fails and restarts independently of the others."""

import asyncio
import contextlib
import logging
import time
from functools import partial

import msgspec

from chainfill.coordinator.chain_cache import ChainCache
from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.committer import Committer
from chainfill.coordinator.endpoint_state import ENDPOINT_STATE_KEY, EndpointStateWriter
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.coordinator.maintenance.pruning import Pruner
from chainfill.coordinator.maintenance.replication.driver import maintain_copies
from chainfill.coordinator.maintenance.scrubbing import Scrubber
from chainfill.coordinator.scheduling.dispatcher import Dispatcher
from chainfill.coordinator.scheduling.sessions import UnknownEntryError
from chainfill.metastore.checksum_migration import add_missing_checksums
from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import raise_format_version
from chainfill.metastore.election import Leadership, NotLeaderError
from chainfill.metastore.log_identity import decide_log_start
from chainfill.metastore.progress import PROGRESS_KEY, Progress, find_lost_worker_nodes, get_progress
from chainfill.metastore.repair_requests import delete_repair_request, list_repair_requests
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import ChainConfig
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.request_context import redact_endpoints
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.storage import ObjectStore

logger = logging.getLogger(__name__)

PROGRESS_INTERVAL_SECONDS = 1.0
LOAD_TIMEOUT_SECONDS = 3.0
"""How long the workers of a loaded chain wait for the other chains to load."""


class Term:
    def __init__(
        self,
        node: str,
        leadership: Leadership,
        chains: dict[str, ChainConfig],
        store: MetadataStore,
        objects: ObjectStore,
        cache: ChainCache,
        transport: RpcTransport,
        query_timeout: float,
    ) -> None:
        self._query_timeout = query_timeout
        self._node = node
        self._leadership = leadership
        self._chains = chains
        self._store = store
        self._objects = objects
        self._cache = cache
        self._transport = transport
        self._permits = LocalPermitSource(chains)
        self._endpoint_state = EndpointStateWriter(store, leadership, self._permits.export_state)
        self._boundaries = {
            name: FaultBoundary(
                f"Chain {name} on the leader {node}", partial(redact_endpoints, chain.endpoints)
            )
            for name, chain in chains.items()
        }
        self.dispatcher = Dispatcher(chains, self._permits)
        self.accepts_workers = False

    async def run(self) -> None:
        """Run until cancelled, or until the leadership ends, which raises an exception group."""
        with contextlib.closing(self._permits):
            await raise_format_version(self._store)
            await add_missing_checksums(self._store)
            if (endpoint_state := await self._store.get(ENDPOINT_STATE_KEY)) is not None:
                self._permits.import_state(endpoint_state)
            async with asyncio.TaskGroup() as group:
                loads = []
                for name, chain in self._chains.items():
                    is_loaded = asyncio.Event()
                    loads.append(group.create_task(is_loaded.wait()))
                    lead_chain = partial(self._lead_chain, chain, is_loaded)
                    group.create_task(self._boundaries[name].run_with_restarts(lead_chain, (NotLeaderError,)))
                group.create_task(self._publish_progress())
                configured_keys = {chain.definition.key for chain in self._chains.values()}
                indexed_keys = {chain.definition.key for chain in self._chains.values() if chain.endpoints}
                for chain_key in set(await list_log_names(self._store)) - indexed_keys:
                    boundary = FaultBoundary(f"The inactive chain {chain_key}")
                    is_removed = chain_key not in configured_keys
                    maintain_chain = partial(self._maintain_inactive_chain, chain_key, is_removed)
                    group.create_task(boundary.run_with_restarts(maintain_chain, (NotLeaderError,)))
                # A worker that connects before a chain has loaded loses its running tasks of that chain.
                if loads:
                    await asyncio.wait(loads, return_when=asyncio.FIRST_COMPLETED)
                    await asyncio.wait(loads, timeout=LOAD_TIMEOUT_SECONDS)
                self.accepts_workers = True
                await self.dispatcher.run()

    async def _lead_chain(self, chain: ChainConfig, is_loaded: asyncio.Event) -> None:
        if not chain.endpoints:
            raise ChainfillError("its rpc_urls were lost with the secret; apply a config that has them")
        with self._cache.use_chain(chain.definition.key, self.dispatcher.cancel_orphaned_tasks) as (
            replica,
            children,
        ):
            # The election has fenced the previous leader, so this read sees its last commits. A delayed
            # commit of a failed run makes the next one fail on its sequence number, which ends the term.
            await replica.synchronize()
            operations = await decide_log_start(replica, chain.definition.name)
            await Committer(replica.state, replica.log, self._leadership, lambda _: None).commit(
                lambda: operations
            )
            leader = ChainLeader(
                chain,
                replica,
                children,
                self._leadership,
                self._objects,
                self._cache.blobs,
                self._transport,
                self._permits,
                self._endpoint_state,
            )
            await leader.resume_repairs()
            pruner = Pruner(
                leader.key, leader.state, leader.committer, leader.collector, self._store, self._query_timeout
            )
            async with asyncio.TaskGroup() as group:
                group.create_task(leader.run())
                group.create_task(self._serve_workers(leader))
                group.create_task(pruner.run())
                is_loaded.set()
                while True:
                    await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
                    with contextlib.suppress(MetadataUnavailableError):
                        await self._update_repairs(leader)

    async def _serve_workers(self, leader: ChainLeader) -> None:
        """Workers have no replica, so the leader detects that the log has lost entries which they cache."""
        try:
            await self.dispatcher.serve_chain(leader)
        except UnknownEntryError:
            # The fence fails if the entry is that of a later leader.
            await self._store.replace_store_id(self._leadership.conditions)
            raise

    async def _update_repairs(self, leader: ChainLeader) -> None:
        """The requests of a removed chain stay, since it may be added again."""
        for request in await list_repair_requests(self._store):
            if request.chain_key == leader.key and await leader.update_repair(request):
                await delete_repair_request(self._store, self._leadership, request)

    async def _maintain_inactive_chain(self, chain_key: str, is_removed: bool) -> None:
        """For a chain that is removed or has no endpoints. It may be indexed again."""

        async def run_collector() -> None:
            await collector.pin_removed_chain()
            await collector.run()

        with self._cache.use_chain(chain_key) as (replica, _):
            await replica.synchronize()
            state = replica.state
            committer = Committer(state, replica.log, self._leadership, lambda _: None)
            collector = GarbageCollector(chain_key, state, committer, self._objects)
            pruner = Pruner(
                chain_key, state, committer, collector, self._store, self._query_timeout, is_removed
            )
            async with asyncio.TaskGroup() as group:
                group.create_task(
                    maintain_copies(chain_key, state.objects, committer, self._objects, lambda: False)
                )
                group.create_task(run_collector())
                group.create_task(
                    Scrubber(chain_key, state.objects, self._store, self._cache.blobs.verify).run()
                )
                # Without endpoints the configured definition is not proposed, so its sources may look unused.
                if is_removed:
                    group.create_task(pruner.run())

    async def _publish_progress(self) -> None:
        progress = None
        with contextlib.suppress(MetadataUnavailableError):
            progress = await get_progress(self._store)
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            worker_counts = self.dispatcher.count_workers()
            progress = Progress(
                leader=self._node,
                term=self._leadership.term,
                unix_time=time.time(),
                worker_counts=worker_counts,
                lost_worker_nodes=find_lost_worker_nodes(progress, worker_counts),
                chains=self.dispatcher.get_progress(),
                topic_counts=self._cache.merge_topic_counts(progress.topic_counts if progress else {}),
                failure_reasons={
                    self._chains[name].definition.key: reason
                    for name, boundary in self._boundaries.items()
                    if (reason := boundary.failure_reason)
                },
            )
            puts = {PROGRESS_KEY: msgspec.msgpack.encode(progress)}
            with contextlib.suppress(MetadataUnavailableError):
                await self._store.transact(self._leadership.conditions, puts)
                await self._endpoint_state.save_state()
