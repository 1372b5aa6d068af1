"""The coordinator process: it leads the chains that the `LeaderTable` gives it, and follows the others."""

import asyncio
import contextlib
import gc
import logging
import secrets
import sys
from collections.abc import Coroutine
from functools import partial
from operator import attrgetter
from typing import NamedTuple

from aiohttp import web

from chainfill.coordinator.chain_cache import ChainCache
from chainfill.coordinator.election_thread import ElectionThread, start_election_thread
from chainfill.coordinator.leadership.account_shares import (
    apply_account_rates,
    group_chains,
)
from chainfill.coordinator.leadership.election import ClusterView, Election
from chainfill.coordinator.leadership.monitor import LeaderMonitor
from chainfill.coordinator.progress.publisher import ProgressPublisher
from chainfill.coordinator.role_tasks import RoleTasks
from chainfill.coordinator.scheduling.dispatcher import Dispatcher
from chainfill.coordinator.term import LeaderResources, Term
from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.checksum_migration import add_missing_checksums
from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import open_metadata_store, raise_format_version
from chainfill.metastore.coordinators import Assignment, Member, build_fence
from chainfill.metastore.election import LEADER_KEY, Leadership, NotLeaderError
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import ChainConfig, Config
from chainfill.protocol import (
    MAX_MESSAGE_BYTES,
    STORE_ID_HEADER,
    WORKER_DECODER,
    WORKER_PATH,
    Channel,
    CoordinatorState,
    list_endpoint_labels,
)
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.runtime.errors import get_first_error
from chainfill.runtime.heap import Heap
from chainfill.runtime.huge_pages import disable_huge_pages
from chainfill.runtime.protocol_version import PROTOCOL_VERSION, VERSION_HEADER, describe_version_mismatch
from chainfill.settings import ProcessSettings
from chainfill.storage import BlobStore, ObjectStore
from chainfill.storage.object_store.factory import open_object_store

logger = logging.getLogger(__name__)

GC_THRESHOLD = 20_000
"""With the default, full collections take a fifth of the time of a leader of 1,000 workers."""
SWITCH_INTERVAL_SECONDS = 0.0005
"""While a thread plans the copies of a large store, the event loop waits this long after each TLS call."""
TRIM_INTERVAL_SECONDS = 2.0
TRIM_RESIDENT_BYTES = 256 << 20
"""Each new connection's TLS buffer of 256 KiB would keep the free pages that it is allocated on resident."""
CONNECTIONS_PER_COLLECTION = 400
RETRY_SECONDS = 0.2
RESTART_DELAY_SECONDS = 0.5
"""After a refused write. By then the table shows whether the chain has another leader."""


class _Role(NamedTuple):
    """What this process does for one chain. Any change restarts only that chain."""

    assignment: Assignment | None = None
    """None for a standby."""
    release_fence: bytes = b""
    chain: ChainConfig | None = None
    endpoint_labels: tuple[str, ...] = ()
    lapse_count: int = 0


class Coordinator:
    def __init__(
        self,
        settings: ProcessSettings,
        active: ActiveConfig,
        store: MetadataStore,
        objects: ObjectStore,
        transport: RpcTransport,
        permits: LocalPermitSource,
    ) -> None:
        self._settings = settings
        self._active = active
        self._store = store
        self._cache = ChainCache(store, BlobStore(objects, settings.cache_directory, settings.cache_bytes))
        self._dispatcher = Dispatcher(permits)
        self._incarnation = secrets.randbits(63)
        self._view = ClusterView()
        self._config: Config | None = None
        self._chains: dict[str, ChainConfig] = {}
        """Of `_config`, by chain key."""
        self._log_names: set[str] = set()
        self._roles: RoleTasks[_Role] | None = None
        self._terms: dict[str, Term] = {}
        """By chain key."""
        self._has_changes = asyncio.Event()
        self._is_store_upgraded = False
        self._connection_count = 0
        """Opened by workers since the last garbage collection."""
        self._monitor = LeaderMonitor(settings.name, self._terms, self._cache, permits, transport, objects)
        self._publisher = ProgressPublisher(settings, store, self._terms, self._cache, self._dispatcher)
        self._resources = LeaderResources(
            settings.node,
            store,
            objects,
            self._cache,
            transport,
            permits,
            self._dispatcher,
            active.config.api.sql_timeout_seconds,
            self._monitor.apply_account_shares,
            self._monitor.poll_pace,
        )

    async def run(self, thread: ElectionThread) -> None:
        application = web.Application()
        application.router.add_get(WORKER_PATH, self._handle_worker)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        try:
            settings = self._settings
            tls_context = settings.tls.create_server_context()
            site = web.TCPSite(
                runner, settings.bind_host, settings.port, backlog=2048, ssl_context=tls_context
            )
            await site.start()
            url = f"https://{settings.advertised_host}:{runner.addresses[0][1]}"
            election = Election(Member(settings.name, settings.node, url, self._incarnation), self._set_view)
            self._update_chains(election)
            async with asyncio.TaskGroup() as group:
                self._roles = roles = RoleTasks[_Role](group, self._has_changes.set)
                group.create_task(thread.run_election(election))
                group.create_task(self._dispatcher.run())
                group.create_task(self._monitor.run(election))
                group.create_task(self._publisher.run())
                group.create_task(self._watch_config())
                group.create_task(self._free_memory())
                group.create_task(self._find_removed_chains())
                self._has_changes.set()
                while await self._has_changes.wait():
                    self._has_changes.clear()
                    await self._update_roles(election, roles)
        finally:
            await runner.cleanup()

    async def _handle_worker(self, request: web.Request) -> web.StreamResponse:
        if (version := request.headers.get(VERSION_HEADER)) != str(PROTOCOL_VERSION):
            logger.error("%s", describe_version_mismatch(f"The worker at {request.remote}", version))
            raise web.HTTPConflict(headers={VERSION_HEADER: str(PROTOCOL_VERSION)})
        self._connection_count += 1
        store_id = (self._store.store_id or b"").decode()
        if request.headers.get(STORE_ID_HEADER, store_id) != store_id:
            raise web.HTTPPreconditionFailed
        socket = web.WebSocketResponse(max_msg_size=MAX_MESSAGE_BYTES, compress=False, timeout=0.1)
        try:
            await socket.prepare(request)
        except (ConnectionError, RuntimeError):
            raise web.HTTPRequestTimeout from None  # The worker gave up while this process was paused.
        with contextlib.closing(Channel(socket, WORKER_DECODER)) as channel:
            await self._dispatcher.serve_worker(channel)
        return socket

    async def _free_memory(self) -> None:
        """Closed connections keep buffers in reference cycles, and checkpoints leave gaps in the heap."""
        heap = Heap(TRIM_RESIDENT_BYTES)
        while True:
            await asyncio.sleep(TRIM_INTERVAL_SECONDS)
            if self._connection_count >= CONNECTIONS_PER_COLLECTION:
                self._connection_count = 0
                gc.collect()
            heap.trim_if_large()

    def _set_view(self, view: ClusterView) -> None:
        previous, self._view = self._view, view
        self._monitor.set_view(view)
        self._resources.permits.renew_lease(view.lease_end_time)
        self._dispatcher.renewal_time = view.renewal_time
        self._update_dispatcher_state()
        get_version = attrgetter("release_fence", "table.revision", "has_lapsed", "lapse_count")
        if get_version(view) != get_version(previous):
            self._has_changes.set()
            if self._roles is not None:  # At once, since the new lease does not cover a chain that has moved.
                self._roles.stop_outdated_tasks(self._decide_roles())

    def _update_dispatcher_state(self) -> None:
        self._dispatcher.set_state(CoordinatorState(self._view.table.revision, self._active.digest))

    async def _watch_config(self) -> None:
        while await self._active.wait_for_change():
            self._has_changes.set()

    async def _find_removed_chains(self) -> None:
        """The table keeps them, but it starts empty after an upgrade or a restore."""
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                self._log_names.update(await list_log_names(self._store))
                return self._has_changes.set()
            await asyncio.sleep(RETRY_SECONDS)

    def _update_chains(self, election: Election) -> None:
        self._update_dispatcher_state()
        if self._config is not self._active.config:
            self._config = self._active.config
            self._monitor.chains = self._chains = apply_account_rates(self._config.chains.values())
        election.groups = group_chains(self._chains, self._log_names | self._view.table.chains.keys())

    def _decide_roles(self) -> dict[str, _Role]:
        roles = dict.fromkeys(self._chains, _Role())
        for key, assignment in () if self._view.has_lapsed else self._view.table.chains.items():
            if (assignment.name, assignment.incarnation) == (self._settings.name, self._incarnation):
                chain = self._chains.get(key)
                labels = list_endpoint_labels(chain) if chain else ()
                roles[key] = _Role(
                    assignment, self._view.release_fence, chain, labels, self._view.lapse_count
                )
        return roles

    async def _update_roles(self, election: Election, tasks: RoleTasks[_Role]) -> None:
        self._update_chains(election)
        assignments = (item for key, item in self._view.table.chains.items() if key in self._chains)
        self._dispatcher.leader_count = len({item.name for item in assignments}) or 1
        tasks.stop_outdated_tasks(roles := self._decide_roles())
        added = tasks.list_missing_roles(roles)
        if any(role.assignment for role in added.values()) and not await self._prepare_terms():
            self._has_changes.set()
            return
        for key, role in tasks.list_missing_roles(self._decide_roles()).items():
            if added.get(key) == role:
                tasks.start_task(key, role, self._create_role(key, role, election))

    async def _prepare_terms(self) -> bool:
        """Return whether the config is current, so that no term starts with an earlier one than the last."""
        try:
            await asyncio.gather(self._active.refresh(), self._store.check_store_id())
            if not self._is_store_upgraded:
                await raise_format_version(self._store)
                await add_missing_checksums(self._store)
                self._is_store_upgraded = True
        except MetadataUnavailableError:
            await asyncio.sleep(RETRY_SECONDS)
            return False
        return self._config is self._active.config

    def _create_role(self, chain_key: str, role: _Role, election: Election) -> Coroutine[None, None, None]:
        if role.assignment is None:
            return self._cache.follow_chain(chain_key)
        conditions = {LEADER_KEY: role.release_fence, **build_fence(chain_key, role.assignment.term)}
        is_interrupted = partial(election.has_lapsed_since, role.lapse_count)
        leadership = Leadership(role.assignment.term, conditions, is_interrupted=is_interrupted)
        term = Term(chain_key, role.chain, leadership, self._resources)
        return self._run_term(term, role.assignment.is_handover)

    async def _run_term(self, term: Term, is_handover: bool) -> None:
        key, number = term.chain_key, term.leadership.term
        logger.info("Node %s leads term %d of chain %s", self._settings.node, number, key)
        self._terms[key], reason = term, None
        self._monitor.start_term(term, is_handover)
        self._publisher.start_term()
        try:
            if term.chain is not None:
                await self._monitor.wait_for_rates(term.chain)
            await term.run()
        except* NotLeaderError as errors:
            reason = get_first_error(errors)
        finally:
            del self._terms[key]
            self._monitor.end_term(term)
            term.leadership.has_ended = True
            logger.info("Term %d has ended on chain %s%s", number, key, f": {reason}" if reason else "")
        await asyncio.sleep(RESTART_DELAY_SECONDS)


async def run_coordinator(settings: ProcessSettings, config: Config) -> None:
    gc.set_threshold(GC_THRESHOLD)
    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
    disable_huge_pages()
    async with (
        await open_metadata_store(settings.metadata, must_exist=True) as store,
        start_election_thread(settings.metadata) as thread,
        contextlib.aclosing(open_object_store(settings.objects)) as objects,
        RpcTransport() as transport,
    ):
        active = await ActiveConfig.open(store, settings, config)
        with contextlib.closing(LocalPermitSource({})) as permits:
            async with asyncio.TaskGroup() as group:
                group.create_task(store.monitor_store_id())
                await Coordinator(settings, active, store, objects, transport, permits).run(thread)
