"""One term of one chain's leader. It runs, fails and restarts independently of the other chains."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from chainfill.coordinator.chain_cache import ChainCache
from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.committer import Committer
from chainfill.coordinator.endpoint_state import EndpointStateWriter
from chainfill.coordinator.head.poll_schedule import PollPace
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.coordinator.maintenance.pruning import Pruner
from chainfill.coordinator.maintenance.replication.driver import maintain_copies
from chainfill.coordinator.maintenance.scrubbing import Scrubber
from chainfill.coordinator.scheduling.dispatcher import Dispatcher
from chainfill.coordinator.scheduling.sessions import UnknownEntryError
from chainfill.metastore.batched_reads import get_batched_reads
from chainfill.metastore.election import Leadership, NotLeaderError
from chainfill.metastore.log_identity import decide_log_start
from chainfill.metastore.manifest import RelabelDefinition
from chainfill.metastore.repair_requests import delete_repair_request, list_repair_requests
from chainfill.metastore.replica import ChainReplica, get_tick_delay
from chainfill.metastore.store import STORE_ID_KEY, MetadataStore, MetadataUnavailableError, create_store_id
from chainfill.metastore.truncated_definitions import is_truncated
from chainfill.model.config.model import ChainConfig
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.request_context import redact_endpoints
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.storage import ObjectStore

logger = logging.getLogger(__name__)

REQUEST_INTERVAL_SECONDS = 1.0
SAVE_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class LeaderResources:
    """What the chains of one coordinator share."""

    node: str
    store: MetadataStore
    objects: ObjectStore
    cache: ChainCache
    transport: RpcTransport
    permits: LocalPermitSource
    dispatcher: Dispatcher
    query_timeout: float
    apply_account_shares: Callable[[], None]
    """Called when a chain has joined `permits`."""
    poll_pace: PollPace | None = None


class Term:
    def __init__(
        self, chain_key: str, chain: ChainConfig | None, leadership: Leadership, resources: LeaderResources
    ) -> None:
        """`chain` is None for one that is no longer configured."""
        self.chain_key = chain_key
        self.chain = chain
        self.leadership = leadership
        self.leader: ChainLeader | None = None
        """Set while the chain is indexed."""
        self._resources = resources
        self._store = resources.store
        if chain is not None and chain.endpoints:
            subject = f"Chain {chain.definition.name} on the leader {resources.node}"
            self._boundary = FaultBoundary(subject, partial(redact_endpoints, chain.endpoints))
        else:
            self._boundary = FaultBoundary(f"The inactive chain {chain_key}")

    @property
    def failure_reason(self) -> str | None:
        if self.chain is None:
            return None
        if not self.chain.endpoints:
            cause = "its rpc_urls were lost with the secret; apply a config that has them"
            return f"Chain {self.chain.definition.name} is not indexed: {cause}"
        return self._boundary.failure_reason

    async def run(self) -> None:
        """Run until cancelled, or until a write is refused, which raises `NotLeaderError` or a group."""
        is_indexed = self.chain is not None and bool(self.chain.endpoints)
        run_chain = self._lead_chain if is_indexed else self._maintain_inactive_chain
        await self._boundary.run_with_restarts(run_chain, (NotLeaderError,))

    async def _lead_chain(self) -> None:
        chain, resources = self.chain, self._resources
        assert chain is not None
        name, permits = chain.definition.name, resources.permits
        endpoint_state = EndpointStateWriter(
            self._store, self.leadership, self.chain_key, partial(permits.export_state, name)
        )
        async with contextlib.AsyncExitStack() as stack:
            replica, children = stack.enter_context(resources.cache.use_chain(self.chain_key))
            # The election has fenced the previous leader, so this read sees its last commits. A delayed
            # commit of a failed run makes the next one fail on its sequence number, which restarts the term.
            await replica.synchronize()
            await self._relabel_truncated_definitions(replica, chain)
            children.retain_definitions(replica.state.definitions)
            operations = await decide_log_start(replica, name)
            await Committer(replica.state, replica.log, self.leadership, lambda _: None).commit(
                lambda: operations
            )
            permits.add_chain(chain, await endpoint_state.read_state())
            stack.callback(permits.remove_chain, name)
            stack.push_async_callback(resources.transport.stop_background_tasks, chain.endpoints)
            resources.apply_account_shares()
            leader = ChainLeader(
                chain,
                replica,
                children,
                self.leadership,
                resources.objects,
                resources.cache.blobs,
                resources.transport,
                permits,
                endpoint_state,
                resources.poll_pace,
            )
            await leader.resume_repairs()
            pruner = Pruner(
                leader.key,
                leader.state,
                leader.committer,
                leader.collector,
                self._store,
                resources.query_timeout,
                get_merge_error=lambda: leader.save_error or leader.merge_error,
            )
            self.leader = leader
            stack.callback(setattr, self, "leader", None)
            async with asyncio.TaskGroup() as group:
                group.create_task(leader.run())
                group.create_task(self._serve_workers(leader, chain))
                group.create_task(leader.optional_tasks.run_task("pruning", pruner.run))
                group.create_task(self._update_repairs(leader))
                while True:
                    await asyncio.sleep(SAVE_INTERVAL_SECONDS)
                    with contextlib.suppress(MetadataUnavailableError):
                        await endpoint_state.save_state()

    async def _relabel_truncated_definitions(self, replica: ChainReplica, chain: ChainConfig) -> None:
        """Processes cache by version, so the same transaction restarts all of them with a new store id."""
        state = replica.state
        stored = [*state.query_definitions, *state.previous_definitions.values()]
        if versions := {item.version for item in stored if is_truncated(item, chain.definition)}:
            logger.warning(
                "An earlier release has ignored keys in the config of chain %s. All processes restart, "
                "and the complete config then backfills",
                chain.definition.name,
            )
            committer = Committer(state, replica.log, self.leadership, lambda _: None)
            committer.lock_puts = lambda _: contextlib.nullcontext({STORE_ID_KEY: create_store_id()})
            await committer.commit(lambda: list(map(RelabelDefinition, versions)))
            await asyncio.Future()

    async def _serve_workers(self, leader: ChainLeader, chain: ChainConfig) -> None:
        """Workers have no replica, so the leader detects that the log has lost entries which they cache."""
        try:
            await self._resources.dispatcher.serve_chain(leader, chain, self.leadership.term)
        except UnknownEntryError:
            # The fence fails if the entry is that of a later leader.
            await self._store.replace_store_id(self.leadership.conditions)
            raise

    async def _update_repairs(self, leader: ChainLeader) -> None:
        """The requests of a removed chain stay, since it may be added again."""
        reads = get_batched_reads(self._store)
        while True:
            await asyncio.sleep(get_tick_delay(REQUEST_INTERVAL_SECONDS))
            with contextlib.suppress(MetadataUnavailableError):
                for request in await list_repair_requests(reads):
                    if request.chain_key == leader.key and await leader.update_repair(request):
                        await delete_repair_request(self._store, self.leadership, request)

    async def _maintain_inactive_chain(self) -> None:
        """For a chain that is removed or has no endpoints. It may be indexed again."""

        async def run_collector() -> None:
            await collector.pin_removed_chain()
            await collector.run()

        chain_key, resources, is_removed = self.chain_key, self._resources, self.chain is None
        with resources.cache.use_chain(chain_key) as (replica, _):
            await replica.synchronize()
            if not (state := replica.state).sequence:
                await asyncio.Future()  # Its first entry must be that of `decide_log_start`.
            committer = Committer(state, replica.log, self.leadership, lambda _: None)
            collector = GarbageCollector(chain_key, state, committer, resources.objects)
            pruner = Pruner(
                chain_key, state, committer, collector, self._store, resources.query_timeout, is_removed
            )
            async with asyncio.TaskGroup() as group:
                group.create_task(
                    maintain_copies(chain_key, state.objects, committer, resources.objects, lambda: False)
                )
                group.create_task(run_collector())
                group.create_task(
                    Scrubber(chain_key, state.objects, self._store, resources.cache.blobs.verify).run()
                )
                # Without endpoints the configured definition is not proposed, so its sources may look unused.
                if is_removed:
                    group.create_task(pruner.run())
