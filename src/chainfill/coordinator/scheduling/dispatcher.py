"""Keeps the workers' sessions, routes their messages, and drives each chain's task assigner."""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from functools import partial

from msgspec.structs import replace

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.scheduling.chain_workers import ChainWorkers
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.coordinator.scheduling.task_assigner import (
    GROWTH_INTERVAL_SECONDS,
    SAVE_TIMEOUT_SECONDS,
    TaskAssigner,
)
from chainfill.coordinator.scheduling.verification_assigner import VerificationAssigner
from chainfill.coordinator.scheduling.worker_pool import WorkerPool
from chainfill.metastore.election import RENEWAL_TIMEOUT_SECONDS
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
    CoordinatorState,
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
MAX_WITNESS_NODE_COUNT = 8
"""The nodes without failures that call a chain's endpoints while it is open whether another is cut off."""
FRAMES_PER_ITERATION = 32
"""A commit takes about ten iterations of the event loop, so overload must not lengthen them."""
REVOCATION_INTERVAL_SECONDS = 1.0
"""Each revocation of prefetched permits costs every worker a round trip."""


class _ServedChain:
    """As a context, it passes an exception from a loop that serves all chains to its `serve_chain` call."""

    def __init__(self, chain: ChainLeader, workers: ChainWorkers, permits: LocalPermitSource) -> None:
        self.chain = chain
        self.workers = chain.calls.workers = workers
        self.assigner = TaskAssigner(chain, permits, workers)
        self.verifier = VerificationAssigner(chain, workers)
        self.first_error: asyncio.Future[Exception] = asyncio.get_running_loop().create_future()
        self.worker_boundary = FaultBoundary("A worker")
        self.adoption_time = time.monotonic()
        self.adoption_deadline = self.adoption_time + (0 if chain.state.tip is None else MAX_ADOPTION_SECONDS)
        self.revocation = (0, 0.0)
        """The limits epoch and the time of the last revocation of prefetched permits."""

    def has_work(self, session: WorkerSession) -> bool:
        key = self.chain.key
        return (
            key in session.held_chains
            or bool(session.list_tasks(key) or session.list_verification_tasks(key))
            or self.chain.calls.has_task(session)
        )

    def release_tasks(self, session: WorkerSession) -> None:
        with self:
            for task_id in session.list_tasks(self.chain.key):
                self.assigner.release_task(task_id)
            for task_id in session.list_verification_tasks(self.chain.key):
                self.verifier.release_task(task_id)
        self.chain.calls.release_tasks(session)

    def cancel_tasks(self, session: WorkerSession) -> None:
        for task_id in (
            *session.list_tasks(self.chain.key),
            *session.list_verification_tasks(self.chain.key),
        ):
            session.channel.send(CancelTask(task_id))
        self.release_tasks(session)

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
        self.renewal_time = math.inf
        """When this process sent the last heartbeat that the metadata store has confirmed."""
        self.worker_seconds: dict[str, float] = {}
        """Of all workers while they were connected to this process, by activity."""
        self._permits = permits
        self._chains: dict[str, _ServedChain] = {}
        """By chain key."""
        self._chains_by_name: dict[str, _ServedChain] = {}
        self._pool = WorkerPool()
        self._sessions = self._pool.sessions
        self._state = CoordinatorState()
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
        offer = LeadChain(chain.key, chain.name, term, 0, list_endpoint_labels(config))
        served = _ServedChain(chain, ChainWorkers(offer, self._pool), self._permits)
        self._chains[chain.key] = self._chains_by_name[chain.name] = served
        chain.on_change = partial(self._mark_changed, served)
        for session in self._sessions.values():
            if chain.key in session.held_chains:
                served.workers.offer_chain(session)
        try:
            raise await served.first_error
        finally:
            del self._chains[chain.key], self._chains_by_name[chain.name]
            chain.calls.workers = None
            for session in list(served.workers.members):
                self._remove_member(session, served)
                session.channel.send(ReleaseChain(chain.key))

    def set_state(self, state: CoordinatorState) -> None:
        """The workers learn of a new config at once, since they must have it before its first offer."""
        previous, self._state = self._state, state
        if state.config_digest != previous.config_digest:
            heartbeat = self._build_heartbeat()
            for session in self._sessions.values():
                session.send_heartbeat(heartbeat)

    def _build_heartbeat(self) -> LeaderHeartbeat:
        return LeaderHeartbeat({}, len(self._sessions), state=replace(self._state, can_save=self._can_save()))

    def _can_save(self) -> bool:
        return time.monotonic() - self.renewal_time <= RENEWAL_TIMEOUT_SECONDS

    def get_progress(self) -> dict[str, ChainProgress]:
        progress = {}
        for name, served in self._chains_by_name.items():
            with served:
                progress[name] = served.chain.get_progress()
        return progress

    def count_workers(self) -> dict[str, int]:
        return {node: len(sessions) for node, sessions in self._pool.sessions_by_node.items()}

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
        if served.workers.send_due_tasks() or is_adopting:
            self._mark_changed(served)
            return
        if self._permits.is_suspended:
            return
        has_further_tasks = served.assigner.assign_tasks(now, is_heartbeat_due)
        if is_heartbeat_due:
            served.assigner.rebalance_tasks()
        served.verifier.leader_count = self.leader_count
        if served.verifier.assign_tasks(now) or has_further_tasks:
            self._mark_changed(served)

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
                        elif served.workers.has_joined(session):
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
        session = WorkerSession(hello, channel, self._permits)
        self._pool.add_session(session)
        session.send_heartbeat(self._build_heartbeat())
        return session

    def _join_chain(self, session: WorkerSession, served: _ServedChain, join: JoinChain) -> None:
        if not served.workers.is_offer_open(session, join.run_id):
            return
        if served.workers.has_joined(session):
            served.release_tasks(session)
            session.leave_chain(served.chain.key, served.chain.name)
        session.join_chain(join, served.chain.state)
        served.workers.record_join(session)
        session.channel.send(AcceptJoin(join.chain, join.join_id))
        for task in join.tasks:
            served.adoption_time = time.monotonic()
            if not served.assigner.adopt_task(session, task):
                session.channel.send(CancelTask(task.id))
        self._mark_changed(served)

    def _remove_member(self, session: WorkerSession, served: _ServedChain) -> None:
        served.workers.remove_member(session)
        session.leave_chain(served.chain.key, served.chain.name)
        self._pool.update_session(session)

    def _close_session(self, session: WorkerSession) -> None:
        self._pool.remove_session(session)
        for served in [self._chains[key] for key in session.offered_chains]:
            served.release_tasks(session)
            self._remove_member(session, served)

    def _handle_session_message(self, session: WorkerSession, message: WorkerMessage) -> None:
        match message:
            case CancelPermit(request_id):
                session.permits.cancel_request(request_id)
            case Heartbeat():
                self._handle_heartbeat(session, message)

    def _handle_heartbeat(self, session: WorkerSession, heartbeat: Heartbeat) -> None:
        for activity, seconds in session.advance_activities(heartbeat.activity_seconds).items():
            self.worker_seconds[activity] = self.worker_seconds.get(activity, 0) + seconds
        has_grown, could_fetch = heartbeat.capacity > session.capacity, session.can_fetch
        session.capacity, session.held_chains = heartbeat.capacity, heartbeat.held_chains
        session.set_error(heartbeat.error)
        for key in session.held_chains - session.offered_chains:
            if key in self._chains:
                self._chains[key].workers.offer_chain(session)
        for key in session.offered_chains if has_grown else ():
            self._chains[key].workers.add_idle_member(session)
            self._mark_changed(self._chains[key])
        if session.can_fetch != could_fetch:
            self._pool.update_session(session)
            if self._pool.empty_sessions == {session}:  # Chains without a lease may have waited for it.
                for served in self._chains.values():
                    self._mark_changed(served)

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
                    message, partial(_finish_commit, served, session, message.record.id)
                )
            case TaskFinished(task_id, error) if task_id in session.task_chains:
                if error is not None:
                    logger.warning("A task of worker %s failed: %s", session.name, error)
                    chain.record_task_failure(task_id, error)
                    served.workers.record_failure(session)
                assigner.release_task(task_id, is_finished=error is None)
            case TaskFinished(task_id, error):
                if error is not None:
                    served.workers.record_failure(session)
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
            for session in served.workers.members:
                session.permits.revoke_outdated_permits(served.chain.name, epoch)

    def _maintain_sessions(self, now: float) -> None:
        # After a stall of its own, the leader has yet to read what the workers sent.
        if now - self._heartbeat_time < 3 * HEARTBEAT_INTERVAL_SECONDS:
            self._check_sessions(now)
            for served in self._chains.values():
                for session in served.workers.expire_offers(now):
                    logger.warning("Worker %s does not join chain %s", session.name, served.chain.name)
                    served.release_tasks(session)
        self._heartbeat_time = now
        blocks = {}
        awaited_sessions: set[WorkerSession] = set()
        for key, served in self._chains.items():
            with served:
                self._maintain_members(served, now)
                if served.chain.scheduler.leases:
                    blocks[key] = served.chain.list_awaited_blocks()
                awaited_sessions |= served.assigner.check_awaited_tasks(blocks.get(key, []), now)
        heartbeat = self._build_heartbeat()
        for session in self._sessions.values():
            if session in awaited_sessions or session.needs_heartbeat(heartbeat, now):
                own_blocks = {key: blocks[key] for key in session.offered_chains if key in blocks}
                session.send_heartbeat(replace(heartbeat, awaited_blocks=own_blocks))
        if now - self._probe_time >= PROBE_INTERVAL_SECONDS:
            self._probe_time = now
            for served in self._chains.values():
                with served:
                    self._request_probes(served)

    def _maintain_members(self, served: _ServedChain, now: float) -> None:
        workers = served.workers
        self._move_unreachable_tasks(served)
        for session in workers.list_unused_members(now, served.has_work):
            self._remove_member(session, served)
            session.channel.send(ReleaseChain(served.chain.key))
        workers.rebuild_idle_members()
        served.chain.committer.worker_count = len(workers.members)

    def _request_probes(self, served: _ServedChain) -> None:
        """Have each node whose calls fail call the endpoints, and until it is cut off some others too."""
        name, sessions = served.chain.name, self._pool.sessions_by_node

        def send_request(session: WorkerSession) -> None:
            session.send_heartbeat(replace(self._build_heartbeat(), probed_chains=(name,)))

        suspects = self._permits.list_suspect_nodes(name)
        nodes = [node for node in suspects if node in sessions]
        if LEADER_PROCESS in suspects or not all(map(self._permits.reachability[name].is_cut_off, nodes)):
            nodes += itertools.islice(
                (node for node in sessions if node not in suspects), MAX_WITNESS_NODE_COUNT
            )
        stuck_nodes = served.chain.verification.planner.list_probed_nodes()
        nodes += itertools.islice(filter(sessions.__contains__, stuck_nodes), MAX_WITNESS_NODE_COUNT)
        for node in dict.fromkeys(nodes):
            served.workers.send_task(sessions[node][-1], partial(send_request, sessions[node][-1]))

    def _move_unreachable_tasks(self, served: _ServedChain) -> None:
        """Take the chain's tasks from the nodes that can't reach its endpoints, if another node is left."""
        name, workers, sessions = served.chain.name, served.workers, self._pool.sessions_by_node
        nodes = set(
            filter(self._permits.reachability[name].is_cut_off, self._permits.list_suspect_nodes(name))
        )
        previous_nodes = workers.unreachable_nodes
        workers.unreachable_nodes = nodes if any(node not in nodes for node in sessions) else set()
        for node in workers.unreachable_nodes:
            for session in sessions.get(node, ()):
                if node not in previous_nodes:
                    logger.warning(
                        "Worker %s cannot reach the endpoints of chain %s; moving its tasks",
                        session.name,
                        name,
                    )
                served.cancel_tasks(session)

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
        is_outage = len(failing) == len(self._sessions) or not self._can_save()
        error = next((session.error for session in self._sessions.values() if session.error), None)
        for session in () if is_outage else failing:
            for chain_key in {*session.task_chains.values(), *session.verification_chains.values()}:
                self._chains[chain_key].cancel_tasks(session)
        subject = (
            "no worker can" if all(item.error for item in self._sessions.values()) else "a worker cannot"
        )
        for served in self._chains.values():
            served.assigner.is_storage_down = is_outage
            served.chain.save_error = error
            served.chain.worker_error = served.worker_boundary.failure_reason
            if not self._sessions:
                served.chain.stall_detector.record_failure("no worker is connected to the leader", now)
            elif error is not None:
                served.chain.stall_detector.record_failure(
                    f"{subject} save segments: {error}", now, is_fetch=False
                )


def _finish_commit(
    served: _ServedChain, session: WorkerSession, record_id: str, rejection_reason: str | None
) -> None:
    served.verifier.request_search()
    _send_commit_result(session, record_id, rejection_reason)


def _send_commit_result(session: WorkerSession, record_id: str, rejection_reason: str | None) -> None:
    session.channel.send(CommitResult(record_id, rejection_reason))
