"""A worker's link to the leaders of all chains. Open commit and permit requests survive a change of leader.

The worker is connected to every coordinator, and tells them all which chains it *holds* work of. A leader
offers its chain with `LeadChain` if the worker holds it, or before the first task. The worker *joins* the
leader with the highest term. A chain's messages flow only on that connection, and only between its join and
its release.
"""

import asyncio
import contextlib
import itertools
import random
import ssl
import time
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from typing import Any, Protocol

import aiohttp
from msgspec import Struct
from msgspec.structs import replace

from chainfill.metastore.coordinators import LeaderTable, wait_for_table
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.protocol import (
    STORE_ID_HEADER,
    AcceptJoin,
    AcquirePermit,
    AssignTask,
    AssignVerification,
    CancelPermit,
    CancelTask,
    CommitRequest,
    CommitResult,
    CoordinatorState,
    GrantPermit,
    Heartbeat,
    Hello,
    JoinChain,
    LeadChain,
    LeaderHeartbeat,
    LeaderMessage,
    RejectPortal,
    ReleaseChain,
    ReportCall,
    RevokePrefetchedPermits,
    TaskFinished,
    TaskStatus,
    VerificationReport,
    get_leader_idle_seconds,
    get_prefetch_lifetime,
)
from chainfill.rpc.endpoints.permits import CallReport, Permit, PermitRequest
from chainfill.runtime.protocol_version import PROTOCOL_VERSION, VERSION_HEADER
from chainfill.worker.coordinator_connection import WATCH_SECONDS, CoordinatorConnection
from chainfill.worker.prefetched_permits import PrefetchedPermits
from chainfill.worker.unsaved_findings import SAVE_SECONDS, UnsavedFindings

PERMIT_DELAY_SECONDS = 0.05
FIRST_HEARTBEAT_TIMEOUT_SECONDS = (0.25, 1.5)
"""The range of a random wait for the first coordinator's count of workers, which spreads the connections."""


class LinkHandler(Protocol):
    async def prepare_joins(self, chain_keys: Collection[str], config_digests: set[bytes]) -> None:
        """Read the config if a coordinator has another one. May raise `MetadataUnavailableError`."""

    def build_join(self, offer: LeadChain) -> tuple[JoinChain, list[TaskStatus]] | None:
        """Return None if the leader has other endpoints than this worker. It then makes another offer."""

    def leave_chain(self, chain_key: str) -> None:
        """End what cannot outlast a change of the chain's leader."""

    def build_heartbeat(self) -> Heartbeat: ...

    def handle_message(self, message: LeaderMessage) -> None: ...


@dataclass
class _Route:
    connection: CoordinatorConnection
    offer: LeadChain
    join_id: int = 0
    """Set once `JoinChain` is sent."""
    is_accepted: bool = False


class LeaderLink:
    """Also the worker's `PermitSource`."""

    def __init__(
        self, store: MetadataStore, tls_context: ssl.SSLContext, hello: Hello, handler: LinkHandler
    ) -> None:
        self.unsaved_findings: defaultdict[str, UnsavedFindings] = defaultdict(UnsavedFindings)
        """By chain name."""
        self._store = store
        self._tls_context = tls_context
        self._hello = hello
        self._handler = handler
        self._connections: dict[tuple[str, str], tuple[CoordinatorConnection, asyncio.Task[None]]] = {}
        """By the coordinator's name and URL."""
        self._routes: dict[str, _Route] = {}
        self._terms: dict[str, int] = {}
        """Both by chain key."""
        self._keys_by_name: dict[str, str] = {}
        self._keys_by_task: dict[str, str] = {}
        self._has_offers = asyncio.Event()
        self._table = LeaderTable()
        self._config_digest = b""
        self._worker_count = 0
        """Both of the last heartbeat of any coordinator."""
        self.has_heartbeat = asyncio.Event()
        self._requests: dict[int | str, tuple[Struct, asyncio.Future[Any]]] = {}
        self._permit_requests: dict[int, tuple[PermitRequest, float]] = {}
        """By `request_id`, with the start time."""
        self._request_ids = itertools.count(1)
        self._prefetched_permits = PrefetchedPermits()

    def send(self, message: Struct) -> None:
        """Send a message to the leader of its chain. It may be lost."""
        if (route := self._find_route(message)) is not None and route.join_id:
            route.connection.send(message)
        if isinstance(message, TaskFinished):
            self._keys_by_task.pop(message.task_id, None)

    def send_later(self, message: Struct) -> None:
        if (route := self._find_route(message)) is not None and route.join_id:
            route.connection.send_later(message)

    def send_heartbeats(self) -> None:
        heartbeat = self._build_heartbeat()
        for connection, _ in self._connections.values():
            connection.send_heartbeat(heartbeat)

    @property
    def is_waiting_for_permit(self) -> bool:
        """Whether a request has waited for longer than a round trip explains."""
        now = time.monotonic()
        return any(
            now - start_time > PERMIT_DELAY_SECONDS for _, start_time in self._permit_requests.values()
        )

    def rejoin_chain(self, chain_key: str) -> None:
        """The leader then sends all that the worker has not loaded."""
        if (route := self._leave_chain(chain_key)) is not None:
            self._routes[chain_key] = _Route(route.connection, route.offer)

    async def acquire(self, request: PermitRequest) -> Permit:
        if (prefetched := self._prefetched_permits.take(request, time.monotonic())) is not None:
            return prefetched
        request_id = next(self._request_ids)
        self._permit_requests[request_id] = (request, time.monotonic())
        try:
            permit: Permit = await self._request(request_id, AcquirePermit(request_id, request))
        except asyncio.CancelledError:
            if (route := self._find_route(AcquirePermit(request_id, request))) is not None:
                route.connection.send(CancelPermit(request_id))
            raise
        finally:
            del self._permit_requests[request_id]
            self._prefetched_permits.end_request(request)
        return permit

    def report(self, report: CallReport) -> None:
        self.unsaved_findings[report.chain].add_report(report, time.monotonic())
        if self._prefetched_permits.are_outdated_by(report):
            self._release_prefetched_permits(report.chain)
            self.send(ReportCall(report))  # The other workers must learn of it at once.
        else:
            self.send_later(ReportCall(report))

    def reject_portal(self, chain_name: str, message: RejectPortal) -> None:
        self.unsaved_findings[chain_name].add_portal_rejection(message, time.monotonic())
        self.send(message)

    async def request_commit(self, request: CommitRequest) -> str | None:
        """Return None once the record is committed, or the reason of its rejection."""
        rejection_reason: str | None = await self._request(request.record.id, request)
        return rejection_reason

    async def send_report(self, report: VerificationReport) -> str | None:
        """Like `request_commit`."""
        rejection_reason: str | None = await self._request(report.id, report)
        return rejection_reason

    async def run(self) -> None:
        headers = {
            VERSION_HEADER: str(PROTOCOL_VERSION),
            STORE_ID_HEADER: (self._store.store_id or b"").decode(),
        }
        connector = aiohttp.TCPConnector(ssl=self._tls_context, limit=0)
        async with (
            aiohttp.ClientSession(connector=connector, headers=headers) as session,
            asyncio.TaskGroup() as group,
        ):
            group.create_task(self._join_chains())
            group.create_task(self._expire_state())
            while True:
                table = self._table = await wait_for_table(
                    self._store, self._table, self._wait_for_other_table
                )
                for key in self._connections.keys() - table.urls.items():
                    self._connections.pop(key)[1].cancel()
                added = list(table.urls.items() - self._connections.keys())
                random.shuffle(added)
                for key in added:
                    connection = CoordinatorConnection(
                        *key, self._hello, self._handle_message, self._close_routes
                    )
                    running = self._run_connection(connection, session, is_first=not self._connections)
                    self._connections[key] = connection, group.create_task(running)

    async def _run_connection(
        self, connection: CoordinatorConnection, session: aiohttp.ClientSession, is_first: bool
    ) -> None:
        if not is_first:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(random.uniform(*FIRST_HEARTBEAT_TIMEOUT_SECONDS)):
                    await self.has_heartbeat.wait()
        connection.worker_count = self._worker_count
        await connection.run(session)

    def _list_coordinator_states(self) -> list[CoordinatorState]:
        """Of those that are not silent."""
        connections = (connection for connection, _ in self._connections.values())
        return [item.state for item in connections if item.state is not None and not item.is_silent()]

    def _list_held_chains(self) -> frozenset[str]:
        names = (name for name, findings in self.unsaved_findings.items() if findings)
        keys = (
            *self._keys_by_task.values(),
            *map(self._keys_by_name.get, names),
            *(self._find_chain_key(request) for request, _ in self._requests.values()),
        )
        return frozenset(filter(None, keys))

    def _build_heartbeat(self) -> Heartbeat:
        return replace(self._handler.build_heartbeat(), held_chains=self._list_held_chains())

    def _get_idle_seconds(self) -> float:
        counts = (connection.worker_count for connection, _ in self._connections.values())
        return get_leader_idle_seconds(max(counts, default=0))

    async def _wait_for_other_table(self) -> None:
        """Return once the coordinators show that the watch has missed a table, or all of them are silent."""
        previous_revision = None
        while True:
            await asyncio.sleep(self._get_idle_seconds() * random.uniform(1, 2))
            revision = max((state.table_revision for state in self._list_coordinator_states()), default=None)
            if revision is None or revision > self._table.revision:
                return
            # The watch can be ahead of the heartbeats. If that lasts, the store may have lost the table.
            if revision < self._table.revision and revision == previous_revision:
                return
            previous_revision = revision if revision < self._table.revision else None

    async def _expire_state(self) -> None:
        while True:
            await asyncio.sleep(WATCH_SECONDS)
            self._release_prefetched_permits()
            for route in self._routes.values():
                if route.is_accepted and route.connection.has_saved_for(SAVE_SECONDS):
                    self.unsaved_findings[route.offer.name].discard_saved(route.connection.receive_time)

    async def _join_chains(self) -> None:
        while await self._has_offers.wait():
            self._has_offers.clear()
            routes = {key: route for key, route in self._routes.items() if not route.join_id}
            states = [route.connection.state or CoordinatorState() for route in routes.values()]
            if self._list_held_chains() - self._routes.keys():  # They may have been removed from the config.
                states += self._list_coordinator_states()
            try:
                await self._handler.prepare_joins(routes, {state.config_digest for state in states})
            except MetadataUnavailableError:
                await asyncio.sleep(self._get_idle_seconds() * random.random())
                self._has_offers.set()
                continue
            for key, route in routes.items():
                if self._routes.get(key) is route:
                    self._join_chain(route)

    def _join_chain(self, route: _Route) -> None:
        offer, connection = route.offer, route.connection
        if (messages := self._handler.build_join(offer)) is None:
            return
        join, statuses = messages
        self._keys_by_name[offer.name], route.join_id = offer.chain, next(self._request_ids)
        self._keys_by_task = {
            task_id: key for task_id, key in self._keys_by_task.items() if key != offer.chain
        }
        self._keys_by_task.update((task.id, offer.chain) for task in join.tasks)
        connection.send_heartbeat(self._build_heartbeat())
        for message in (replace(join, join_id=route.join_id), *statuses):
            connection.send(message)
        # They precede the open commit requests, whose blocks they may make suspect.
        for report in self.unsaved_findings[offer.name].repeat_reports(time.monotonic()):
            connection.send(report if isinstance(report, RejectPortal) else ReportCall(report))

    def _leave_chain(self, chain_key: str) -> _Route | None:
        self._has_offers.set()  # The chain may have been removed from the config.
        if (route := self._routes.pop(chain_key, None)) is not None:
            self._release_prefetched_permits(route.offer.name)  # The next leader could not revoke them.
            self._handler.leave_chain(chain_key)
        return route

    def _close_routes(self, connection: CoordinatorConnection) -> None:
        for key in [key for key, route in self._routes.items() if route.connection is connection]:
            self._leave_chain(key)

    def _find_route(self, message: Struct) -> _Route | None:
        return self._routes.get(self._find_chain_key(message) or "")

    def _find_chain_key(self, message: Struct) -> str | None:
        match message:
            case ReportCall(report):
                return self._keys_by_name.get(report.chain)
            case AcquirePermit(_, request):
                return self._keys_by_name.get(request.chain)
            case RevokePrefetchedPermits(chain_name):
                return self._keys_by_name.get(chain_name)
            case GrantPermit(key) | CommitResult(key):
                return self._find_chain_key(self._requests[key][0]) if key in self._requests else None
            case AssignTask(task) | AssignVerification(task):
                return task.chain
        return getattr(message, "chain", None) or self._keys_by_task.get(getattr(message, "task_id", ""))

    def _release_prefetched_permits(self, outdated_chain: str | None = None) -> None:
        for report in self._prefetched_permits.release(time.monotonic(), outdated_chain):
            self.send_later(ReportCall(report))

    async def _request(self, key: int | str, message: Struct) -> Any:
        future = asyncio.get_running_loop().create_future()
        self._requests[key] = (message, future)
        if (route := self._find_route(message)) is not None and route.is_accepted:
            route.connection.send(message)
        try:
            return await future
        finally:
            del self._requests[key]

    def _handle_message(self, connection: CoordinatorConnection, message: LeaderMessage) -> None:
        if isinstance(message, LeadChain):
            if message.term >= self._terms.get(message.chain, 0):
                self._leave_chain(message.chain)
                self._terms[message.chain] = message.term
                self._routes[message.chain] = _Route(connection, message)
        elif isinstance(message, LeaderHeartbeat):
            self._handle_heartbeat(connection, message)
        elif (route := self._find_route(message)) is not None and route.connection is connection:
            if isinstance(message, ReleaseChain):
                self._leave_chain(message.chain)
            elif isinstance(message, AcceptJoin):
                if message.join_id == route.join_id:
                    self._resume_requests(route)
            elif route.is_accepted:
                self._handle_chain_message(message)

    def _handle_heartbeat(self, connection: CoordinatorConnection, heartbeat: LeaderHeartbeat) -> None:
        if heartbeat.state.config_digest != self._config_digest:
            self._has_offers.set()
        self._config_digest, self._worker_count = heartbeat.state.config_digest, heartbeat.worker_count
        self.has_heartbeat.set()
        if not connection.has_sent_heartbeat:
            connection.send_heartbeat(self._build_heartbeat())
        routes = (route for route in self._routes.values() if route.connection is connection)
        if names := {route.offer.name for route in routes if route.is_accepted}:
            self._prefetched_permits.lifetime_seconds = get_prefetch_lifetime(heartbeat.worker_count)
            probed_chains = tuple(names.intersection(heartbeat.probed_chains))
            self._handler.handle_message(replace(heartbeat, probed_chains=probed_chains))

    def _resume_requests(self, route: _Route) -> None:
        """The same frame cancels the stale tasks, so they get no permit."""
        route.is_accepted = True
        self._prefetched_permits.lifetime_seconds = get_prefetch_lifetime(route.connection.worker_count)
        for request, future in self._requests.values():
            if not future.done() and self._find_route(request) is route:
                route.connection.send(request)

    def _handle_chain_message(self, message: LeaderMessage) -> None:
        match message:
            case GrantPermit(request_id, permit):
                # Stored before `acquire` resumes, since the same frame may revoke prefetched permits.
                self._prefetched_permits.add(self._permit_requests[request_id][0], permit, time.monotonic())
                self._resolve(request_id, permit)
            case RevokePrefetchedPermits(chain):
                self._release_prefetched_permits(chain)
            case CommitResult(record_id, rejection_reason):
                self._resolve(record_id, rejection_reason)
            case _:
                if isinstance(message, AssignTask | AssignVerification):
                    self._keys_by_task[message.task.id] = message.task.chain
                self._handler.handle_message(message)
                if isinstance(message, CancelTask):
                    self._keys_by_task.pop(message.task_id, None)

    def _resolve(self, key: int | str, result: object) -> None:
        if not (future := self._requests[key][1]).done():
            future.set_result(result)
