"""The coordinator process: a standby that follows the commit logs until it is elected to lead all chains."""

import asyncio
import contextlib
import gc
import logging
import math
import time

from aiohttp import web

from chainfill.coordinator.chain_cache import STANDBY_INTERVAL_SECONDS, ChainCache
from chainfill.coordinator.election_thread import ElectionThread, start_election_thread
from chainfill.coordinator.term import Term
from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.coordinators import register_coordinator
from chainfill.metastore.election import TAKEOVER_SECONDS, Leadership, NotLeaderError
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import Config
from chainfill.protocol import MAX_MESSAGE_BYTES, STORE_ID_HEADER, WORKER_DECODER, WORKER_PATH, Channel
from chainfill.rpc.client import RpcTransport
from chainfill.runtime.errors import get_first_error
from chainfill.runtime.protocol_version import PROTOCOL_VERSION, VERSION_HEADER, describe_version_mismatch
from chainfill.settings import ProcessSettings
from chainfill.storage import BlobStore, ObjectStore

logger = logging.getLogger(__name__)

GC_THRESHOLD = 20_000
"""With the default, full collections take a fifth of the time of a leader of 1,000 workers."""
MIN_HANDOVER_INTERVAL_SECONDS = 60.0
"""If no coordinator reaches one chain's endpoints, the other chains must not suffer constant failovers."""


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
        self._cache = ChainCache(store, BlobStore(objects, settings.cache_directory, settings.cache_bytes))
        self._term: Term | None = None
        self._handover_time = -math.inf
        """When a term last ended because a chain's endpoints were unreachable."""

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
        store_id = (self._store.store_id or b"").decode()
        if request.headers.get(STORE_ID_HEADER, store_id) != store_id:
            raise web.HTTPPreconditionFailed
        socket = web.WebSocketResponse(max_msg_size=MAX_MESSAGE_BYTES, compress=False, timeout=0.1)
        try:
            await socket.prepare(request)
        except (ConnectionError, RuntimeError):
            raise web.HTTPRequestTimeout from None  # The worker gave up while this process was paused.
        if self._term is not None and self._term.accepts_workers:
            with contextlib.closing(Channel(socket, WORKER_DECODER)) as channel:
                await self._term.dispatcher.serve_worker(channel)
        return socket

    async def _stand_by(self, url: str) -> Leadership:
        async with asyncio.TaskGroup() as group:
            following = group.create_task(self._cache.follow_chains(self._active))
            registering = group.create_task(self._register_url(url))
            # After a handover, the other coordinators go first.
            await asyncio.sleep(max(0.0, self._handover_time + 2 * TAKEOVER_SECONDS - time.monotonic()))
            leadership = await self._election.acquire_leadership(self._settings.node, url)
            following.cancel()
            registering.cancel()
        return leadership

    async def _register_url(self, url: str) -> None:
        while True:
            await asyncio.sleep(STANDBY_INTERVAL_SECONDS)
            with contextlib.suppress(MetadataUnavailableError):
                return await register_coordinator(self._store, self._settings.node, url)

    async def _end_term_on_config_change(self) -> None:
        await self._active.wait_for_change()
        raise _ConfigChangedError

    async def _end_term_if_cut_off(self, term: Term) -> None:
        while True:
            await asyncio.sleep(STANDBY_INTERVAL_SECONDS)
            is_allowed = time.monotonic() - self._handover_time >= MIN_HANDOVER_INTERVAL_SECONDS
            if is_allowed and (name := term.dispatcher.find_unreachable_chain()):
                self._handover_time = time.monotonic()
                raise NotLeaderError(f"the endpoints of chain {name} answer the workers, but not this node")

    async def _lead(self, leadership: Leadership) -> None:
        """Run until the term ends, which raises an exception group."""
        await self._active.refresh()
        await self._store.check_store_id()
        node, chains = self._settings.node, self._active.config.chains
        try:
            async with RpcTransport() as transport, asyncio.TaskGroup() as group:
                group.create_task(self._election.maintain_leadership(leadership))
                group.create_task(self._end_term_on_config_change())
                self._term = Term(
                    node,
                    leadership,
                    chains,
                    self._store,
                    self._objects,
                    self._cache,
                    transport,
                    self._active.config.api.sql_timeout_seconds,
                )
                group.create_task(self._term.run())
                group.create_task(self._end_term_if_cut_off(self._term))
        finally:
            self._term = None


async def run_coordinator(settings: ProcessSettings, config: Config) -> None:
    gc.set_threshold(GC_THRESHOLD)
    async with (
        await open_metadata_store(settings.metadata, must_exist=True) as store,
        start_election_thread(settings.metadata) as election,
        contextlib.aclosing(ObjectStore.open(settings.objects)) as objects,
    ):
        active = await ActiveConfig.open(store, settings, config)
        async with asyncio.TaskGroup() as group:
            group.create_task(store.monitor_store_id())
            await Coordinator(settings, active, store, election, objects).run()
