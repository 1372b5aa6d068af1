"""Keeps the workers' sessions, routes their messages, and drives each chain's task assigner."""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections import Counter
from functools import partial

import msgspec

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.coordinator.scheduling.task_assigner import (
    GROWTH_INTERVAL_SECONDS,
    SAVE_TIMEOUT_SECONDS,
    TaskAssigner,
)
from chainfill.coordinator.scheduling.verification_assigner import VerificationAssigner
from chainfill.metastore.progress import ChainProgress
from chainfill.model.config.model import ChainConfig
from chainfill.protocol import (
    AcceptJoin,
    AcquirePermit,
    CallOutputs,
    CancelPermit,
    CancelTask,
    ChainFailed,
    Channel,
    CommitRequest,
    CommitResult,
    Heartbeat,
    Hello,
    JoinChain,
    LateChild,
    LeadChain,
    LeaderHeartbeat,
    RejectPortal,
    ReleaseChain,
    ReportCall,
    TaskFinished,
    TaskStatus,
    VerificationReport,
    WorkerMessage,
    get_worker_idle_seconds,
    list_endpoint_labels,
)
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.permits import ExchangeReport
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


class _ServedChain:
    """As a context, it passes an exception from a loop that serves all chains to its `serve_chain` call."""

    def __init__(self, chain: ChainLeader, offer: LeadChain, permits: LocalPermitSource) -> None:
        self.chain = chain
        self.offer = offer
        self.sessions: dict[WorkerSession, dict[str, str]] = {}
        """Of the workers that have joined the chain, each with its `verification_chains`."""
        self.assigner = TaskAssigner(chain, permits, self.sessions.keys())
        self.verifier = VerificationAssigner(chain, self.sessions)
        chain.calls.sessions = self.sessions.keys()
        self.first_error: asyncio.Future[Exception] = asyncio.get_running_loop().create_future()
        self.worker_boundary = FaultBoundary("A worker")
        self.adoption_time = time.monotonic()
        self.adoption_deadline = self.adoption_time + (0 if chain.state.tip is None else MAX_ADOPTION_SECONDS)
        self.revocation = (0, 0.0)
        """The limits epoch and the time of the last revocation of prefetched permits."""

    def __enter__(self) -> None:
        pass

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> bool:
        if isinstance(error, Exception) and not self.first_error.done():
            self.first_error.set_result(error)
        return isinstance(error, Exception)


class Dispatcher:
    def __init__(self, permits: LocalPermitSource) -> None:
        self.leader_count = 1
        """The coordinators that lead an indexed chain, and so share the workers."""
        self.worker_seconds: dict[str, float] = {}
        """Of all workers while they were connected to this process, by activity."""
        self._permits = permits
        self._chains: dict[str, _ServedChain] = {}
        """By chain key."""
        self._chains_by_name: dict[str, _ServedChain] = {}
        self._sessions: dict[str, WorkerSession] = {}
        self._run_ids = itertools.count()
        self._is_running = True
        self._heartbeat_time = self._probe_time = 0.0
        self._changed_chains: set[_ServedChain] = set()
        self._has_changes = asyncio.Event()
        self._frame_slots = asyncio.Semaphore(FRAMES_PER_ITERATION)
        self._frame_count = 0
        self._connections: dict[asyncio.Task[object], Channel[WorkerMessage]] = {}

    async def serve_chain(self, chain: ChainLeader, config: ChainConfig, term: int) -> None:
        """Assign the tasks of `chain` until cancelled, or raise the first exception of its scheduling.

        The workers then keep their tasks, for the next leader to adopt.
        """
        offer = LeadChain(chain.key, chain.name, term, next(self._run_ids), list_endpoint_labels(config))
        served = _ServedChain(chain, offer, self._permits)
        self._chains[chain.key] = self._chains_by_name[chain.name] = served
        chain.on_change = partial(self._mark_changed, served)
        for session in self._sessions.values():
            session.channel.send(offer)
        try:
            raise await served.first_error
        finally:
            del self._chains[chain.key], self._chains_by_name[chain.name]
            for session in self._sessions.values():
                session.leave_chain(chain.key, chain.name)
                session.channel.send(ReleaseChain(chain.key))

    def get_progress(self) -> dict[str, ChainProgress]:
        progress = {}
        for name, served in self._chains_by_name.items():
            with served:
                progress[name] = served.chain.get_progress()
        return progress

    def count_workers(self) -> dict[str, int]:
        return dict(Counter(session.node for session in self._sessions.values()))

    def _mark_changed(self, served: _ServedChain) -> None:
        self._changed_chains.add(served)
        self._has_changes.set()

    async def run(self) -> None:
        try:
            while True:
                now = time.monotonic()
                if is_heartbeat_due := now - self._heartbeat_time >= HEARTBEAT_INTERVAL_SECONDS:
                    self._maintain_sessions(now)
                changed, self._changed_chains = self._changed_chains, set()
                self._has_changes.clear()
                for served in self._chains.values():
                    if is_heartbeat_due or served in changed or served.chain.scheduler.leases:
                        with served:
                            self._assign_tasks(served, now, is_heartbeat_due)
                await asyncio.sleep(MIN_TICK_SECONDS)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(GROWTH_INTERVAL_SECONDS):
                        await self._has_changes.wait()
        finally:
            self._is_running = False
            for connection in self._connections:
                connection.cancel()

    def _assign_tasks(self, served: _ServedChain, now: float, is_heartbeat_due: bool) -> None:
        self._revoke_prefetched_permits(served, now)
        served.assigner.update_workers(is_heartbeat_due)
        is_adopting = now < min(served.adoption_time + ADOPTION_SECONDS, served.adoption_deadline)
        if is_adopting or served.assigner.assign_tasks(now, is_heartbeat_due):
            self._mark_changed(served)
        if not is_adopting:
            if is_heartbeat_due:
                served.assigner.rebalance_tasks()
            served.verifier.leader_count = self.leader_count
            served.verifier.assign_tasks(now)

    async def serve_worker(self, channel: Channel[WorkerMessage]) -> None:
        """Handle one connection until it ends, falls silent or the dispatcher stops."""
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
                if (served := self._find_chain(session, message)) is None:
                    self._handle_session_message(session, message)
                else:
                    with served:
                        if isinstance(message, JoinChain):
                            self._join_chain(session, served, message)
                        elif session in served.sessions:
                            self._handle_chain_message(session, served, message)
        return session

    def _find_chain(self, session: WorkerSession, message: WorkerMessage) -> _ServedChain | None:
        if isinstance(message, ReportCall):
            return self._chains_by_name.get(message.report.chain)
        if isinstance(message, AcquirePermit):
            return self._chains_by_name.get(message.request.chain)
        task_id = getattr(message, "task_id", "")
        chain_key = getattr(message, "chain", None) or session.task_chains.get(task_id)
        return self._chains.get(chain_key or session.verification_chains.get(task_id, ""))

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
        session = self._sessions[hello.name] = WorkerSession(hello, channel, self._permits)
        session.send_heartbeat(LeaderHeartbeat({}, len(self._sessions)))
        for served in self._chains.values():
            channel.send(served.offer)
        return session

    def _join_chain(self, session: WorkerSession, served: _ServedChain, join: JoinChain) -> None:
        if join.run_id != served.offer.run_id:
            return
        self._leave_chain(session, served)
        session.join_chain(join, served.chain.state)
        served.sessions[session] = session.verification_chains
        session.channel.send(AcceptJoin(join.chain, join.join_id))
        for task in join.tasks:
            served.adoption_time = time.monotonic()
            if not served.assigner.adopt_task(session, task):
                session.channel.send(CancelTask(task.id))
        served.assigner.idle_sessions.add(session)
        self._mark_changed(served)

    def _leave_chain(self, session: WorkerSession, served: _ServedChain) -> None:
        if session not in served.sessions:
            return
        chain = served.chain
        with served:
            for task_id in [task_id for task_id, key in session.task_chains.items() if key == chain.key]:
                served.assigner.release_task(task_id)
            for task_id in [
                task_id for task_id, key in session.verification_chains.items() if key == chain.key
            ]:
                served.verifier.release_task(task_id)
        del served.sessions[session]
        chain.calls.release_tasks(session)
        session.leave_chain(chain.key, chain.name)

    def _close_session(self, session: WorkerSession) -> None:
        session.capacity = 0
        for served in self._chains.values():
            self._leave_chain(session, served)
        if self._sessions.get(session.name) is session:
            del self._sessions[session.name]

    def _handle_session_message(self, session: WorkerSession, message: WorkerMessage) -> None:
        match message:
            case CancelPermit(request_id):
                session.permits.cancel_request(request_id)
            case Heartbeat(capacity, error, activity_seconds):
                for activity, seconds in session.advance_activities(activity_seconds).items():
                    self.worker_seconds[activity] = self.worker_seconds.get(activity, 0) + seconds
                if capacity > session.capacity:
                    for served in self._chains.values():
                        served.assigner.idle_sessions.add(session)
                        self._mark_changed(served)
                session.capacity = capacity
                session.set_error(error)

    def _handle_chain_message(
        self, session: WorkerSession, served: _ServedChain, message: WorkerMessage
    ) -> None:
        chain, assigner = served.chain, served.assigner
        match message:
            case ReportCall(report):
                self._permits.report(report, session.node)
                if isinstance(report, ExchangeReport):
                    chain.scheduler.call_count += report.call_count
            case AcquirePermit():
                session.permits.enqueue_request(message)
            case TaskStatus(task_id) if task_id in session.task_chains:
                assigner.update_task(message)
                self._mark_changed(served)
            case CommitRequest():
                assigner.submit_commit_request(
                    message, partial(_send_commit_result, session, message.record.id)
                )
            case TaskFinished(task_id, error) if task_id in session.task_chains:
                if error is not None:
                    logger.warning("A task of worker %s failed: %s", session.name, error)
                    chain.record_task_failure(task_id, error)
                assigner.release_task(task_id, is_finished=error is None)
            case TaskFinished(task_id, error):
                served.verifier.release_task(task_id, error)
            case VerificationReport(task_id=task_id) if task_id in session.verification_chains:
                chain.verification.submit_report(message, partial(_send_commit_result, session, message.id))
            case CallOutputs():
                chain.calls.handle_outputs(message)
            case LateChild():
                chain.report_late_child(message)
            case RejectPortal(_, contradiction):
                chain.portal.record_contradiction(contradiction)
                self._mark_changed(served)
            case ChainFailed():
                served.worker_boundary.set_failure(message.reason, message.retry_seconds)

    def _revoke_prefetched_permits(self, served: _ServedChain, now: float) -> None:
        epoch = self._permits.get_limits_epoch(served.chain.name)
        revoked_epoch, revocation_time = served.revocation
        if epoch > revoked_epoch and now - revocation_time >= REVOCATION_INTERVAL_SECONDS:
            served.revocation = (epoch, now)
            for session in served.sessions:
                session.permits.revoke_outdated_permits(served.chain.name, epoch)

    def _maintain_sessions(self, now: float) -> None:
        # After a stall of its own, the leader has yet to read what the workers sent.
        if now - self._heartbeat_time < 3 * HEARTBEAT_INTERVAL_SECONDS:
            self._check_sessions(now)
        self._heartbeat_time = now
        blocks = {}
        awaited_sessions: set[WorkerSession] = set()
        for key, served in self._chains.items():
            with served:
                self._move_unreachable_tasks(served)
                if served.chain.scheduler.leases:
                    blocks[key] = served.chain.list_awaited_blocks()
                awaited_sessions |= served.assigner.check_awaited_tasks(blocks.get(key, []), now)
                served.assigner.idle_sessions.rebuild(served.sessions)
                served.chain.committer.worker_count = len(served.sessions)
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
            for name in self._chains_by_name
            for node in (LEADER_PROCESS, *sessions)
            if self._permits.is_node_suspect(name, node)
            and (node == LEADER_PROCESS or not self._permits.reachability[name].is_cut_off(node))
        }
        for node, session in sessions.items():
            names = tuple(
                name
                for name in self._chains_by_name
                if name in undecided_chains or self._permits.is_node_suspect(name, node)
            )
            if names:
                session.send_heartbeat(msgspec.structs.replace(heartbeat, probed_chains=names))

    def _move_unreachable_tasks(self, served: _ServedChain) -> None:
        """Take the chain's tasks from the nodes that can't reach its endpoints, if another node is left."""
        key, reachability = served.chain.key, self._permits.reachability[served.chain.name]
        has_alternative = not all(reachability.is_cut_off(session.node) for session in served.sessions)
        for session in served.sessions:
            if not (has_alternative and reachability.is_cut_off(session.node)):
                session.unreachable_chains.discard(key)
            elif key not in session.unreachable_chains:
                session.unreachable_chains.add(key)
                served.chain.calls.release_tasks(session)
                logger.warning(
                    "Worker %s cannot reach the endpoints of chain %s; moving its tasks",
                    session.name,
                    served.chain.name,
                )
                for task_id in [task_id for task_id, chain in session.task_chains.items() if chain == key]:
                    served.assigner.cancel_task(task_id)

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
        if not is_outage:
            for task_id, chain_key in [item for session in failing for item in session.task_chains.items()]:
                with self._chains[chain_key]:
                    self._chains[chain_key].assigner.cancel_task(task_id)
        for served in self._chains.values():
            served.assigner.is_storage_down = is_outage
            served.chain.worker_error = served.worker_boundary.failure_reason
            if not served.sessions:
                served.chain.stall_detector.record_failure("no worker is connected to the leader", now)
            elif error is not None:
                served.chain.stall_detector.record_failure(f"no worker can save segments: {error}", now)


def _send_commit_result(session: WorkerSession, record_id: str, rejection_reason: str | None) -> None:
    session.channel.send(CommitResult(record_id, rejection_reason))
