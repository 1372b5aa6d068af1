"""The worker's connection to the leader. Open commit and permit requests survive a change of leader."""

import asyncio
import contextlib
import itertools
import logging
import random
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import aiohttp
from msgspec import Struct

from chainfill.metastore.election import Leader, wait_for_leader
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.protocol import (
    LEADER_DECODER,
    MAX_MESSAGE_BYTES,
    STORE_ID_HEADER,
    WORKER_PATH,
    AcquirePermit,
    CancelPermit,
    Channel,
    CommitRequest,
    CommitResult,
    GrantPermit,
    LeaderHeartbeat,
    LeaderMessage,
    ReportCall,
    RevokePrefetchedPermits,
    VerificationReport,
    get_batch_seconds,
    get_leader_idle_seconds,
    get_prefetch_lifetime,
    get_worker_idle_seconds,
)
from chainfill.rpc.endpoints.permits import CallReport, Permit, PermitRequest
from chainfill.runtime.protocol_version import PROTOCOL_VERSION, VERSION_HEADER, describe_version_mismatch
from chainfill.worker.prefetched_permits import PrefetchedPermits, lowers_limits
from chainfill.worker.standby_connections import KEEPALIVE_SECONDS, maintain_standby_connections
from chainfill.worker.unsaved_findings import UnsavedFindings

logger = logging.getLogger(__name__)

MIN_RETRY_SECONDS = 0.05
MAX_RETRY_SECONDS = 0.5
INCOMPATIBLE_RETRY_SECONDS = 30.0
CLOSE_SECONDS = 0.1
CONNECT_TIMEOUT_SECONDS = 5.0
PERMIT_DELAY_SECONDS = 0.05
WATCH_SECONDS = 1.0
SUSPICION_INTERVALS = 2
"""After this much silence the worker reads who leads, in case its watch has missed an election."""
SILENCE_INTERVALS = 7


def _describe_incompatibility(leader: Leader, error: Exception) -> str | None:
    """Return a message if `error` will recur until the operator acts."""
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        return f"The leader {leader.node} at {leader.tls_url} has another secret: {error.certificate_error}"
    if (
        isinstance(error, aiohttp.WSServerHandshakeError)
        and error.headers
        and VERSION_HEADER in error.headers
    ):
        return describe_version_mismatch(f"The leader {leader.node}", error.headers[VERSION_HEADER])
    return None


class LeaderLink:
    """Also the worker's `PermitSource`."""

    def __init__(
        self,
        store: MetadataStore,
        tls_context: ssl.SSLContext,
        start_session: Callable[[], Sequence[Struct]],
        handle_message: Callable[[LeaderMessage], None],
        refresh_config: Callable[[], Awaitable[None]],
    ) -> None:
        """`refresh_config` runs for each new leader, since a config change always starts a new term."""
        self._refresh_config = refresh_config
        self._store = store
        self._tls_context = tls_context
        self._start_session = start_session
        self._handle_message = handle_message
        self._channel: Channel[LeaderMessage] | None = None
        self._requests: dict[int | str, tuple[Struct, asyncio.Future[Any]]] = {}
        self._permit_requests: dict[int, tuple[PermitRequest, float]] = {}
        """By `request_id`, with the start time."""
        self._request_ids = itertools.count()
        self._must_reconnect = False
        self._worker_count = 0
        self._prefetched_permits = PrefetchedPermits()
        self.unsaved_findings = UnsavedFindings()

    def send(self, message: Struct) -> None:
        """Send a message that may be lost."""
        if self._channel is not None:
            self._channel.send(message)

    @property
    def _leader_idle_seconds(self) -> float:
        return get_leader_idle_seconds(self._worker_count)

    @property
    def is_idle(self) -> bool:
        seconds = get_worker_idle_seconds(self._worker_count)
        return self._channel is not None and time.monotonic() - self._channel.send_time > seconds

    @property
    def is_waiting_for_permit(self) -> bool:
        """Whether a request has waited for longer than a round trip explains."""
        now = time.monotonic()
        return any(
            now - start_time > PERMIT_DELAY_SECONDS for _, start_time in self._permit_requests.values()
        )

    def send_later(self, message: Struct) -> None:
        if self._channel is not None:
            self._channel.send_later(message, get_batch_seconds(self._worker_count))

    def reconnect(self) -> None:
        """Start a new session, in which the leader sends all that the worker has not loaded."""
        self._must_reconnect = True

    async def acquire(self, request: PermitRequest) -> Permit:
        if (prefetched := self._prefetched_permits.take(request, time.monotonic())) is not None:
            return prefetched
        request_id = next(self._request_ids)
        self._permit_requests[request_id] = (request, time.monotonic())
        try:
            permit: Permit = await self._request(request_id, AcquirePermit(request_id, request))
        except asyncio.CancelledError:
            self.send(CancelPermit(request_id))
            raise
        finally:
            del self._permit_requests[request_id]
        return permit

    def report(self, report: CallReport) -> None:
        self.unsaved_findings.add_report(report, time.monotonic())
        if lowers_limits(report):
            self._release_prefetched_permits(report.chain)
            self.send(ReportCall(report))  # The other workers must learn of it at once.
        else:
            self.send_later(ReportCall(report))

    async def request_commit(self, request: CommitRequest) -> str | None:
        """Return None once the record is committed, or the reason of its rejection."""
        rejection_reason: str | None = await self._request(request.record.id, request)
        return rejection_reason

    async def send_report(self, report: VerificationReport) -> str | None:
        """Like `request_commit`."""
        rejection_reason: str | None = await self._request(report.id, report)
        return rejection_reason

    async def run(self) -> None:
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self._tls_context, keepalive_timeout=KEEPALIVE_SECONDS),
            headers={
                VERSION_HEADER: str(PROTOCOL_VERSION),
                STORE_ID_HEADER: (self._store.store_id or b"").decode(),
            },
        ) as session:
            leader = await wait_for_leader(self._store, None, self._wait_for_silence)
            while True:
                async with asyncio.TaskGroup() as group:
                    connecting = group.create_task(self._maintain_connection(session, leader))
                    standbys = group.create_task(
                        maintain_standby_connections(session, self._store, leader.tls_url)
                    )
                    leader = await wait_for_leader(self._store, leader, self._wait_for_silence)
                    connecting.cancel()
                    standbys.cancel()

    def _release_prefetched_permits(self, outdated_chain: str | None = None) -> None:
        for report in self._prefetched_permits.release(time.monotonic(), outdated_chain):
            self.send_later(ReportCall(report))

    def _is_silent(self, interval_count: int = SUSPICION_INTERVALS) -> bool:
        seconds = interval_count * self._leader_idle_seconds
        return self._channel is None or time.monotonic() - self._channel.receive_time > seconds

    async def _wait_for_silence(self) -> None:
        while True:
            await asyncio.sleep(self._leader_idle_seconds * random.uniform(1, 2))
            if self._is_silent():
                return

    async def _maintain_connection(self, session: aiohttp.ClientSession, leader: Leader) -> None:
        delay, has_config = MIN_RETRY_SECONDS, False
        while True:
            try:
                if not has_config:
                    await self._refresh_config()
                    has_config = True
                await self._run_session(session, leader)
            except MetadataUnavailableError:
                await asyncio.sleep(self._leader_idle_seconds * random.random())
            except (aiohttp.ClientError, OSError) as error:
                logger.debug("No connection to the leader: %r", error)
                if (reason := _describe_incompatibility(leader, error)) is not None:
                    logger.error("%s", reason)
                    await asyncio.sleep(INCOMPATIBLE_RETRY_SECONDS)
            await asyncio.sleep(delay * random.uniform(1, 2))
            delay = min(1.5 * delay, MAX_RETRY_SECONDS)

    async def _request(self, key: int | str, message: Struct) -> Any:
        future = asyncio.get_running_loop().create_future()
        self._requests[key] = (message, future)
        self.send(message)
        try:
            return await future
        finally:
            del self._requests[key]

    async def _run_session(self, session: aiohttp.ClientSession, leader: Leader) -> None:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            socket = await session.ws_connect(
                leader.tls_url + WORKER_PATH,
                max_msg_size=MAX_MESSAGE_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=CLOSE_SECONDS),
            )
        self._channel = channel = Channel(socket, LEADER_DECODER)
        self._must_reconnect = False
        self._prefetched_permits = (
            PrefetchedPermits()
        )  # This session could not revoke those of an earlier one.
        try:
            for message in self._start_session():
                channel.send(message)
            # They precede the open commit requests, whose blocks they may make suspect.
            for report in self.unsaved_findings.repeat_reports(time.monotonic()):
                channel.send(ReportCall(report))
            self._repeat_requests([key for key in self._requests if key not in self._permit_requests])
            async with asyncio.TaskGroup() as group:
                receiver = group.create_task(self._receive_messages(channel, list(self._permit_requests)))
                watcher = group.create_task(self._watch_session())
                await asyncio.wait([receiver, watcher], return_when=asyncio.FIRST_COMPLETED)
                receiver.cancel()
                watcher.cancel()
        finally:
            self._channel = None
            channel.close()
            # A paused leader never drains the socket.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CLOSE_SECONDS):
                    await socket.close()

    def _repeat_requests(self, keys: Sequence[int | str]) -> None:
        for message, future in (self._requests[key] for key in keys if key in self._requests):
            if not future.done():
                self.send(message)

    async def _receive_messages(self, channel: Channel[LeaderMessage], open_request_ids: list[int]) -> None:
        """`open_request_ids` are repeated after the first frame, which cancels the stale tasks."""
        with contextlib.suppress(ConnectionError):
            while True:
                previous_time, messages = channel.receive_time, await channel.receive()
                if channel.receive_time - previous_time > SILENCE_INTERVALS * self._leader_idle_seconds:
                    return  # The frame may be from before a pause, during which the tasks have moved.
                self._repeat_requests(open_request_ids)
                open_request_ids = []
                for message in messages:
                    match message:
                        case GrantPermit(request_id, permit):
                            self._accept_permit(request_id, permit)
                        case RevokePrefetchedPermits(chain):
                            self._release_prefetched_permits(chain)
                        case CommitResult(record_id, rejection_reason):
                            self._resolve(record_id, rejection_reason)
                        case LeaderHeartbeat(worker_count=worker_count):
                            self._worker_count = worker_count
                            self._prefetched_permits.lifetime_seconds = get_prefetch_lifetime(worker_count)
                            self._handle_message(message)
                        case _:
                            self._handle_message(message)

    async def _watch_session(self) -> None:
        """Return when the session should end."""
        while not self._must_reconnect and not self._is_silent(SILENCE_INTERVALS):
            await asyncio.sleep(WATCH_SECONDS)
            self._release_prefetched_permits()
            if self._channel is not None and not self._is_silent():
                self.unsaved_findings.discard_saved(self._channel.receive_time)

    def _accept_permit(self, request_id: int, permit: Permit) -> None:
        """Prefetched permits are stored before `acquire` resumes, since the same frame may revoke them."""
        if request_id in self._permit_requests:
            self._prefetched_permits.add(self._permit_requests[request_id][0], permit, time.monotonic())
            self._resolve(request_id, permit)

    def _resolve(self, key: int | str, result: object) -> None:
        if key in self._requests and not (future := self._requests[key][1]).done():
            future.set_result(result)
