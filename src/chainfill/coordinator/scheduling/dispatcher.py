"""Keeps the workers' sessions, routes their messages, and drives each chain's task assigner."""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter
from collections.abc import Iterable
from functools import partial

import msgspec

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.scheduling.sessions import UnknownEntryError, WorkerSession
from chainfill.coordinator.scheduling.task_assigner import (
    GROWTH_INTERVAL_SECONDS,
    SAVE_TIMEOUT_SECONDS,
    TaskAssigner,
)
from chainfill.coordinator.scheduling.verification_assigner import VerificationAssigner
from chainfill.metastore.progress import ChainProgress
from chainfill.protocol import (
    AcquirePermit,
    CancelPermit,
    CancelTask,
    ChainFailed,
    Channel,
    CommitRequest,
    CommitResult,
    Heartbeat,
    Hello,
    LateChild,
    LeaderHeartbeat,
    ReportCall,
    TaskFinished,
    TaskStatus,
    VerificationReport,
    WorkerMessage,
    get_worker_idle_seconds,
)
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.reachability import LEADER_PROCESS
from chainfill.runtime.fault_isolation import FaultBoundary

logger = logging.getLogger(__name__)

LEASE_GRACE_SECONDS = 2.25
"""A worker whose heartbeat is overdue by this long loses its tasks."""
ADOPTION_SECONDS = 0.6
MAX_ADOPTION_SECONDS = 3.0
"""A new leader assigns nothing while workers keep arriving with the tasks that they still run."""
HEARTBEAT_INTERVAL_SECONDS = 0.5
MIN_TICK_SECONDS = 0.02
PROBE_INTERVAL_SECONDS = 2.0
FRAMES_PER_ITERATION = 32
"""A commit takes about ten iterations of the event loop, so overload must not lengthen them."""
REVOCATION_INTERVAL_SECONDS = 1.0
"""Each revocation of prefetched permits costs every worker a round trip."""


class _ChainGuard:
    """Passes an exception from a loop that serves all chains to the `serve_chain` call of one."""

    def __init__(self) -> None:
        self.first_error: asyncio.Future[Exception] = asyncio.get_running_loop().create_future()
        self.worker_boundary = FaultBoundary("A worker")

    def record_error(self, error: Exception) -> None:
        if not self.first_error.done():
            self.first_error.set_result(error)

    def __enter__(self) -> None:
        pass

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> bool:
        if isinstance(error, Exception):
            self.record_error(error)
        return isinstance(error, Exception)


class Dispatcher:
    def __init__(self, chain_names: Iterable[str], permits: LocalPermitSource) -> None:
        self._chain_names = frozenset(chain_names)
        self._chains: dict[str, ChainLeader] = {}
        """Those that are running, by name."""
        self._permits = permits
        self._sessions: dict[str, WorkerSession] = {}
        self._assigners: dict[str, TaskAssigner] = {}
        self._verifiers: dict[str, VerificationAssigner] = {}
        self._guards: dict[str, _ChainGuard] = {}
        """All three by chain key."""
        self._verifications: dict[WorkerSession, dict[str, str]] = {}
        """Like `WorkerSession.task_chains`, for the verification tasks of each open session."""
        self._orphaned_tasks: list[tuple[WorkerSession, str]] = []
        self._is_running = True
        self._adoption_time = self._heartbeat_time = self._probe_time = 0.0
        self._has_changes = asyncio.Event()
        self._frame_slots = asyncio.Semaphore(FRAMES_PER_ITERATION)
        self._frame_count = 0
        self._revocations = dict.fromkeys(self._chain_names, (0, 0.0))
        """The limits epoch and the time of each chain's last revocation of prefetched permits."""
        self._connections: dict[asyncio.Task[object], Channel[WorkerMessage]] = {}

    async def serve_chain(self, chain: ChainLeader) -> None:
        """Assign the tasks of `chain` until cancelled, or raise the first exception of its scheduling."""
        for session in self._sessions.values():
            session.check_last_entry(chain.key, chain.state)
        self._chains[chain.name] = chain
        self._assigners[chain.key] = TaskAssigner(chain, self._permits, self._sessions.values())
        self._verifiers[chain.key] = VerificationAssigner(chain, self._verifications)
        self._guards[chain.key] = _ChainGuard()
        chain.on_change = self._has_changes.set
        try:
            raise await self._guards[chain.key].first_error
        finally:
            del self._chains[chain.name], self._assigners[chain.key], self._guards[chain.key]
            del self._verifiers[chain.key]
            for session in self._sessions.values():
                session.fetching_tasks.pop(chain.key, None)
                for chain_keys in session.task_chains, self._verifications[session]:
                    for task_id in [task_id for task_id, key in chain_keys.items() if key == chain.key]:
                        del chain_keys[task_id]
                        self._orphaned_tasks.append((session, task_id))

    def cancel_orphaned_tasks(self) -> None:
        """Cancel the tasks of failed chains. At the end of a term, the next leader adopts them instead."""
        while self._orphaned_tasks:
            session, task_id = self._orphaned_tasks.pop()
            session.channel.send(CancelTask(task_id))

    def get_progress(self) -> dict[str, ChainProgress]:
        progress = {}
        for name, chain in self._chains.items():
            with self._guards[chain.key]:
                progress[name] = chain.get_progress()
        return progress

    def find_unreachable_chain(self) -> str | None:
        """Return a chain whose endpoints answer the workers, but not the leader."""
        reachability = self._permits.reachability
        return next((name for name in self._chains if reachability[name].is_cut_off(LEADER_PROCESS)), None)

    def count_workers(self) -> dict[str, int]:
        return dict(Counter(session.node for session in self._sessions.values()))

    async def run(self) -> None:
        has_history = any(chain.state.tip is not None for chain in self._chains.values())
        self._adoption_time = start_time = time.monotonic()
        adoption_deadline = start_time + (MAX_ADOPTION_SECONDS if has_history else 0)
        try:
            while True:
                now = time.monotonic()
                if is_heartbeat_due := now - self._heartbeat_time >= HEARTBEAT_INTERVAL_SECONDS:
                    self._maintain_sessions(now)
                self._has_changes.clear()
                is_throttled = False
                is_adopting = now < min(self._adoption_time + ADOPTION_SECONDS, adoption_deadline)
                for assigner in self._assigners.values():
                    with self._guards[assigner.chain.key]:
                        self._revoke_prefetched_permits(assigner.chain.name, now)
                        assigner.update_workers(is_heartbeat_due)
                        is_throttled |= is_adopting or assigner.assign_tasks(now, is_heartbeat_due)
                        if is_heartbeat_due and not is_adopting:
                            assigner.rebalance_tasks()
                        if not is_adopting:
                            self._verifiers[assigner.chain.key].assign_tasks(now)
                await asyncio.sleep(MIN_TICK_SECONDS)
                if not is_throttled:
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(GROWTH_INTERVAL_SECONDS):
                            await self._has_changes.wait()
        finally:
            self._is_running = False
            for connection in self._connections:
                connection.cancel()

    async def serve_worker(self, channel: Channel[WorkerMessage]) -> None:
        """Handle one connection until it ends, falls silent or the leadership ends."""
        connection = asyncio.current_task()
        assert connection is not None
        self._connections[connection] = channel
        session = None
        try:
            while session is None or self._sessions.get(session.name) is session:
                session = await self._handle_frame(session, channel, await channel.receive())
        except ConnectionError:
            pass
        finally:
            if session is not None and session.task_chains and self._is_running:
                cause = "is silent" if connection.cancelling() else "disconnected"
                logger.warning(
                    "Worker %s %s; releasing %d tasks", session.name, cause, len(session.task_chains)
                )
            del self._connections[connection]
            if session is not None:
                self._close_session(session)

    async def _handle_frame(
        self, session: WorkerSession | None, channel: Channel[WorkerMessage], messages: list[WorkerMessage]
    ) -> WorkerSession | None:
        """Return the connection's session. `messages` are freed here, while still in the CPU cache."""
        await self._wait_for_turn(channel)
        for message in messages:
            if isinstance(message, Hello):
                session = self._open_session(message, channel)
            elif session is not None and self._sessions.get(session.name) is session:
                try:
                    self._handle_message(session, message)
                except Exception:
                    with self._guards.get(self._find_chain_key(session, message), contextlib.nullcontext()):
                        raise
        return session

    def _find_chain_key(self, session: WorkerSession, message: WorkerMessage) -> str:
        """Return an empty string if `message` belongs to no running chain."""
        if isinstance(message, ReportCall | AcquirePermit):
            name = message.report.chain if isinstance(message, ReportCall) else message.request.chain
            return self._chains[name].key if name in self._chains else ""
        chain_keys = session.task_chains | self._verifications.get(session, {})
        return getattr(message, "chain", "") or chain_keys.get(getattr(message, "task_id", ""), "")

    async def _wait_for_turn(self, channel: Channel[WorkerMessage]) -> None:
        """`channel` is not read meanwhile, so the wait does not count as its silence."""
        channel.receive_time = math.inf
        await self._frame_slots.acquire()
        channel.receive_time = time.monotonic()
        self._frame_count += 1
        if self._frame_count % FRAMES_PER_ITERATION == 0:
            asyncio.get_running_loop().call_soon(self._release_frame_slots)

    def _release_frame_slots(self) -> None:
        for _ in range(FRAMES_PER_ITERATION):
            self._frame_slots.release()

    def _open_session(self, hello: Hello, channel: Channel[WorkerMessage]) -> WorkerSession:
        if hello.name in self._sessions:
            self._close_session(self._sessions[hello.name])
        session = WorkerSession(hello, channel, self._permits)
        for chain in self._chains.values():
            try:
                session.check_last_entry(chain.key, chain.state)
            except UnknownEntryError as error:
                self._guards[chain.key].record_error(error)
                raise ConnectionError from error
        self._sessions[hello.name], self._verifications[session] = session, {}
        session.send_heartbeat(LeaderHeartbeat({}, len(self._sessions)))
        for task in hello.tasks:
            self._adoption_time = time.monotonic()
            is_adopted = False
            if task.chain in self._assigners:
                with self._guards[task.chain]:
                    is_adopted = self._assigners[task.chain].adopt_task(session, task)
            if not is_adopted:
                channel.send(CancelTask(task.id))
        return session

    def _close_session(self, session: WorkerSession) -> None:
        session.capacity = 0
        session.permits.close()
        for task_id, chain_key in list(session.task_chains.items()):
            with self._guards[chain_key]:
                self._assigners[chain_key].release_task(task_id)
        for task_id, chain_key in list(self._verifications.get(session, {}).items()):
            with self._guards[chain_key]:
                self._verifiers[chain_key].release_task(task_id)
        if self._sessions.get(session.name) is session:
            del self._sessions[session.name], self._verifications[session]

    def _handle_message(self, session: WorkerSession, message: WorkerMessage) -> None:
        match message:
            case ReportCall() if message.report.chain in self._chain_names:
                # Also while the chain restarts, or its permits would stay in flight.
                self._permits.report(message.report, session.node)
                if (chain := self._chains.get(message.report.chain)) is not None:
                    chain.scheduler.call_count += message.report.call_count
            case ChainFailed() if message.chain in self._guards:
                self._guards[message.chain].worker_boundary.set_failure(message.reason, message.retry_seconds)
            case TaskStatus() if (chain_key := session.task_chains.get(message.task_id)) is not None:
                self._assigners[chain_key].update_task(message)
                self._has_changes.set()
            case AcquirePermit() if message.request.chain in self._chain_names:
                session.permits.enqueue_request(message)
            case CancelPermit(request_id):
                session.permits.cancel_request(request_id)
            case Heartbeat(capacity, error):
                if capacity > session.capacity:
                    self._has_changes.set()
                    for assigner in self._assigners.values():
                        assigner.idle_sessions.add(session)
                session.capacity = capacity
                session.set_error(error)
            case CommitRequest() if message.chain in self._assigners:
                callback = partial(_send_commit_result, session, message.record.id)
                self._assigners[message.chain].submit_commit_request(message, callback)
            case TaskFinished(task_id, error) if task_id in session.task_chains:
                assigner = self._assigners[session.task_chains[task_id]]
                if error is not None:
                    logger.warning("A task of worker %s failed: %s", session.name, error)
                    assigner.chain.record_task_failure(task_id, error)
                with self._guards[assigner.chain.key]:
                    assigner.release_task(task_id, is_finished=error is None)
            case TaskFinished(task_id, error) if task_id in self._verifications[session]:
                self._verifiers[self._verifications[session][task_id]].release_task(task_id, error)
            case VerificationReport(task_id=task_id) if task_id in self._verifications[session]:
                chain = self._assigners[self._verifications[session][task_id]].chain
                chain.verification.submit_report(message, partial(_send_commit_result, session, message.id))
            case LateChild() if message.chain in self._assigners:
                self._assigners[message.chain].chain.report_late_child(message)

    def _revoke_prefetched_permits(self, chain_name: str, now: float) -> None:
        epoch = self._permits.get_limits_epoch(chain_name)
        revoked_epoch, revocation_time = self._revocations[chain_name]
        if epoch > revoked_epoch and now - revocation_time >= REVOCATION_INTERVAL_SECONDS:
            self._revocations[chain_name] = (epoch, now)
            for session in self._sessions.values():
                session.permits.revoke_outdated_permits(chain_name, epoch)

    def _maintain_sessions(self, now: float) -> None:
        # After a stall of its own, the leader has yet to read what the workers sent.
        if now - self._heartbeat_time < 3 * HEARTBEAT_INTERVAL_SECONDS:
            self._check_sessions(now)
        self._heartbeat_time = now
        blocks = {}
        awaited_sessions: set[WorkerSession] = set()
        for key, assigner in self._assigners.items():
            with self._guards[key]:
                self._move_unreachable_tasks(assigner)
                blocks[key] = assigner.chain.list_awaited_blocks()
                awaited_sessions |= assigner.check_awaited_tasks(blocks[key], now)
                assigner.idle_sessions.rebuild(self._sessions.values())
                assigner.chain.committer.worker_count = len(self._sessions)
        heartbeat = LeaderHeartbeat(blocks, len(self._sessions))
        for session in self._sessions.values():
            if session in awaited_sessions or session.needs_heartbeat(heartbeat.worker_count, now):
                session.send_heartbeat(heartbeat)
        if now - self._probe_time >= PROBE_INTERVAL_SECONDS:
            self._probe_time = now
            self._request_probes(heartbeat)

    def _request_probes(self, heartbeat: LeaderHeartbeat) -> None:
        """Have each node whose calls fail call the endpoints, and until it is cut off the others too."""
        sessions = {session.node: session for session in self._sessions.values()}
        undecided_chains = {
            name
            for name in self._chains
            for node in (LEADER_PROCESS, *sessions)
            if self._permits.is_node_suspect(name, node)
            and (node == LEADER_PROCESS or not self._permits.reachability[name].is_cut_off(node))
        }
        for node, session in sessions.items():
            names = tuple(
                name
                for name in self._chains
                if name in undecided_chains or self._permits.is_node_suspect(name, node)
            )
            if names:
                session.send_heartbeat(msgspec.structs.replace(heartbeat, probed_chains=names))

    def _move_unreachable_tasks(self, assigner: TaskAssigner) -> None:
        """Take the chain's tasks from the nodes that can't reach its endpoints, if another node is left."""
        key, reachability = assigner.chain.key, self._permits.reachability[assigner.chain.name]
        sessions = self._sessions.values()
        has_alternative = not all(reachability.is_cut_off(session.node) for session in sessions)
        for session in sessions:
            if not (has_alternative and reachability.is_cut_off(session.node)):
                session.unreachable_chains.discard(key)
            elif key not in session.unreachable_chains:
                session.unreachable_chains.add(key)
                logger.warning(
                    "Worker %s cannot reach the endpoints of chain %s; moving its tasks",
                    session.name,
                    assigner.chain.name,
                )
                for task_id in [task_id for task_id, chain in session.task_chains.items() if chain == key]:
                    assigner.cancel_task(task_id)

    def _check_sessions(self, now: float) -> None:
        """Take tasks from workers that are silent, or can't save while others can."""
        lease_seconds = get_worker_idle_seconds(len(self._sessions)) + LEASE_GRACE_SECONDS
        for connection, channel in self._connections.items():
            if now - channel.receive_time > lease_seconds:
                connection.cancel()
        failing = [
            session
            for session in self._sessions.values()
            if session.error and now - session.error_time > SAVE_TIMEOUT_SECONDS
        ]
        is_outage = len(failing) == len(self._sessions)
        error = next((session.error for session in self._sessions.values() if session.error), None)
        for assigner in self._assigners.values():
            assigner.is_storage_down = is_outage
        if not is_outage:
            for task_id, chain_key in [item for session in failing for item in session.task_chains.items()]:
                with self._guards[chain_key]:
                    self._assigners[chain_key].cancel_task(task_id)
        for chain in self._chains.values():
            chain.worker_error = self._guards[chain.key].worker_boundary.failure_reason
            if not self._sessions:
                chain.stall_detector.record_failure("no worker is connected to the leader", now)
            elif error is not None:
                chain.stall_detector.record_failure(f"no worker can save segments: {error}", now)


def _send_commit_result(session: WorkerSession, record_id: str, rejection_reason: str | None) -> None:
    session.channel.send(CommitResult(record_id, rejection_reason))
