"""The coordinator process: a standby that follows the commit logs until it is elected to lead all chains."""

import asyncio
import contextlib
import gc
import logging
import time

import msgspec
from aiohttp import web

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.election_thread import ElectionThread, start_election_thread
from chainfill.coordinator.maintenance.suspect_ranges import repair_suspect_ranges
from chainfill.coordinator.scheduling.dispatcher import Dispatcher
from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.election import Leadership, NotLeaderError
from chainfill.metastore.progress import PROGRESS_KEY, Progress
from chainfill.metastore.repair_requests import delete_repair_request, list_repair_requests
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import ChainConfig, Config
from chainfill.protocol import MAX_MESSAGE_BYTES, WORKER_DECODER, WORKER_PATH, Channel
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.runtime.errors import get_first_error
from chainfill.runtime.protocol_version import PROTOCOL_VERSION, VERSION_HEADER, describe_version_mismatch
from chainfill.settings import ProcessSettings
from chainfill.storage import BlobStore, ObjectStore, ObjectStoreError
from chainfill.storage.child_index import ChildIndex

logger = logging.getLogger(__name__)

ENDPOINT_STATE_KEY = "endpoints"
PROGRESS_INTERVAL_SECONDS = 1.0
STANDBY_INTERVAL_SECONDS = 1.0
GC_THRESHOLD = 20_000
"""With the default, full collections take a fifth of the time of a leader of 1,000 workers."""


class _ConfigChangedError(Exception):
    """Ends a term, so that the next one starts with the new config."""


class Coordinator:
    def __init__(
        self,
        settings: ProcessSettings,
        active: ActiveConfig,
        store: MetadataStore,
        election: ElectionThread,
        objects: ObjectStore,
    ) -> None:
        self._settings = settings
        self._active = active
        self._store = store
        self._election = election
        self._objects = objects
        self._blobs = BlobStore(objects, settings.cache_directory, settings.cache_bytes)
        self._chains: dict[str, tuple[ChainReplica, ChildIndex]] = {}
        """By chain key."""
        self._dispatcher: Dispatcher | None = None

    async def run(self) -> None:
        application = web.Application()
        application.router.add_get(WORKER_PATH, self._handle_worker)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        try:
            host, port = self._settings.bind_host, self._settings.port
            tls_context = self._settings.tls.create_server_context()
            await web.TCPSite(runner, host, port, backlog=2048, ssl_context=tls_context).start()
            url = f"https://{self._settings.advertised_host}:{runner.addresses[0][1]}"
            while True:
                leadership = await self._stand_by(url)
                logger.info("Node %s leads term %d", self._settings.node, leadership.term)
                try:
                    await self._lead(leadership)
                except* _ConfigChangedError:
                    logger.info("Term %d has ended: the config has changed", leadership.term)
                except* (NotLeaderError, MetadataUnavailableError) as errors:
                    logger.warning("Term %d has ended: %s", leadership.term, get_first_error(errors))
                finally:
                    await self._election.resign_leadership(leadership)
        finally:
            await runner.cleanup()

    async def _handle_worker(self, request: web.Request) -> web.StreamResponse:
        if (version := request.headers.get(VERSION_HEADER)) != str(PROTOCOL_VERSION):
            logger.error("%s", describe_version_mismatch(f"The worker at {request.remote}", version))
            raise web.HTTPConflict(headers={VERSION_HEADER: str(PROTOCOL_VERSION)})
        socket = web.WebSocketResponse(max_msg_size=MAX_MESSAGE_BYTES, compress=False, timeout=0.1)
        try:
            await socket.prepare(request)
        except (ConnectionError, RuntimeError):
            raise web.HTTPRequestTimeout from None  # The worker gave up while this process was paused.
        if self._dispatcher is not None:
            with contextlib.closing(Channel(socket, WORKER_DECODER)) as channel:
                await self._dispatcher.serve_worker(channel)
        return socket

    def _get_chain(self, chain: ChainConfig) -> tuple[ChainReplica, ChildIndex]:
        key = chain.definition.key
        if key not in self._chains:
            self._chains[key] = (ChainReplica(self._store, key), ChildIndex(self._blobs))
        return self._chains[key]

    async def _stand_by(self, url: str) -> Leadership:
        async with asyncio.TaskGroup() as group:
            following = group.create_task(self._follow_chains())
            leadership = await self._election.acquire_leadership(self._settings.node, url)
            following.cancel()
        return leadership

    async def _follow_chains(self) -> None:
        """Keep the states and the child sets warm, so that a takeover has little to load."""
        while True:
            with contextlib.suppress(MetadataUnavailableError, ObjectStoreError):
                await self._active.refresh()
                for replica, children in map(self._get_chain, self._active.config.chains.values()):
                    await replica.synchronize()
                    for definition in replica.state.definitions:
                        await children.synchronize(replica.state.build_child_snapshot(definition))
            await asyncio.sleep(STANDBY_INTERVAL_SECONDS)

    async def _end_term_on_config_change(self) -> None:
        await self._active.wait_for_change()
        raise _ConfigChangedError

    async def _lead(self, leadership: Leadership) -> None:
        """Run until the term ends, which raises an exception group."""
        await self._active.refresh()
        config = self._active.config
        permits = LocalPermitSource(config.chains)
        try:
            async with RpcTransport() as transport, asyncio.TaskGroup() as group:
                group.create_task(self._election.maintain_leadership(leadership))
                group.create_task(self._end_term_on_config_change())
                # The election has fenced the previous leader, so these reads see its last commits.
                await asyncio.gather(
                    *(self._get_chain(chain)[0].synchronize() for chain in config.chains.values())
                )
                if (endpoint_state := await self._store.get(ENDPOINT_STATE_KEY)) is not None:
                    permits.import_state(endpoint_state)
                chains = {
                    name: ChainLeader(
                        chain,
                        *self._get_chain(chain),
                        leadership,
                        self._objects,
                        self._blobs,
                        transport,
                        permits,
                    )
                    for name, chain in config.chains.items()
                }
                for chain_leader in chains.values():
                    group.create_task(chain_leader.run())
                self._dispatcher = dispatcher = Dispatcher(chains, permits)
                group.create_task(dispatcher.run())
                while True:
                    await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
                    with contextlib.suppress(MetadataUnavailableError):
                        await self._publish_progress(leadership, chains, dispatcher, permits)
                        for name, chain_leader in chains.items():
                            await repair_suspect_ranges(
                                self._store, chain_leader.state, permits.list_trust_states(name)
                            )
                        await self._update_repairs(chains)
        finally:
            self._dispatcher = None
            permits.close()

    async def _publish_progress(
        self,
        leadership: Leadership,
        chains: dict[str, ChainLeader],
        dispatcher: Dispatcher,
        permits: LocalPermitSource,
    ) -> None:
        progress = Progress(
            leader=self._settings.node,
            term=leadership.term,
            unix_time=time.time(),
            worker_counts=dispatcher.count_workers(),
            chains={name: chain.get_progress() for name, chain in chains.items()},
        )
        puts = {PROGRESS_KEY: msgspec.msgpack.encode(progress), ENDPOINT_STATE_KEY: permits.export_state()}
        await self._store.transact(leadership.conditions, puts)

    async def _update_repairs(self, chains: dict[str, ChainLeader]) -> None:
        by_key = {chain.key: chain for chain in chains.values()}
        for request in await list_repair_requests(self._store):
            if request.chain_key not in by_key or await by_key[request.chain_key].update_repair(request):
                await delete_repair_request(self._store, request)


async def run_coordinator(settings: ProcessSettings, config: Config) -> None:
    gc.set_threshold(GC_THRESHOLD)
    async with (
        await open_metadata_store(settings.metadata) as store,
        start_election_thread(settings.metadata) as election,
    ):
        active = await ActiveConfig.open(store, settings, config)
        active.warn_if_file_is_overridden()
        await Coordinator(settings, active, store, election, ObjectStore.open(settings.objects)).run()
