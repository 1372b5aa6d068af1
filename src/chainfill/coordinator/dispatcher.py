"""Connects the chains' schedulers and the permit source with the workers."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from functools import partial

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.scheduler import Lease
from chainfill.coordinator.sessions import IdleQueue, WorkerSession
from chainfill.protocol import (
    AcquirePermit,
    AssignTask,
    AwaitedBlocks,
    CancelPermit,
    CancelTask,
    Channel,
    Heartbeat,
    Hello,
    LateChild,
    LeaderHeartbeat,
    Offer,
    OfferResult,
    ReportCall,
    ShedTasks,
    SplitTask,
    Task,
    TaskFinished,
    TaskStatus,
    WorkerMessage,
    get_worker_idle_seconds,
)
from chainfill.rpc.local_permits import LocalPermitSource

logger = logging.getLogger(__name__)

LEASE_GRACE_SECONDS = 2.25
"""A worker whose heartbeat is overdue by this long loses its tasks."""
SAVE_TIMEOUT_SECONDS = 15.0
"""Moving a task throws its fetched logs away, so a struggling store gets this long to take them."""
ADOPTION_SECONDS = 0.6
MAX_ADOPTION_SECONDS = 3.0
"""A new leader assigns nothing while workers keep arriving with the tasks that they still run."""
HEARTBEAT_INTERVAL_SECONDS = 0.5
MIN_TICK_SECONDS = 0.02
GROWTH_INTERVAL_SECONDS = 0.1
"""Between splits, and under a rate limit between additional tasks, so that each shows its effect first."""
MAX_TASKS_PER_TICK = 200
MAX_CHILD_RECORDS_PER_TICK = 10_000
"""A worker's first task comes with all child records below it, and hundreds of workers can start at once."""
FRAMES_PER_ITERATION = 32
"""A commit takes about ten iterations of the event loop, so overload must not lengthen them."""
REVOCATION_INTERVAL_SECONDS = 1.0
"""Each revocation of spare permits costs every worker a round trip."""
MAX_WAITING_PERMITS = 3
"""With more requests than this in the permit queue, the rate is the limit and more tasks gain nothing."""
WAITING_BYTES_PER_WORKER = 256 << 20


class Dispatcher:
    def __init__(self, chains: dict[str, ChainLeader], permits: LocalPermitSource) -> None:
        self._chains = {chain.key: chain for chain in chains.values()}
        self._chains_by_name = chains
        self._permits = permits
        self._sessions: dict[str, WorkerSession] = {}
        self._owners: dict[str, WorkerSession] = {}
        self._is_running = True
        self._adoption_time = 0.0
        self._save_times: dict[tuple[str, int], float] = {}
        """Since when each task has held a fetched block that the watermark or a frontier waits for."""
        self._has_changes = asyncio.Event()
        self._frame_slots = asyncio.Semaphore(FRAMES_PER_ITERATION)
        self._frame_count = 0
        self._sent_update_counts: dict[str, int] = {}
        self._broadcast_update_counts: dict[str, int] = {}
        self._revocations = dict.fromkeys(self._chains, (0, 0.0))
        """The limits epoch and the time of each chain's last revocation of spare permits."""
        self._idle = {key: IdleQueue(key) for key in self._chains}
        self._child_record_budget = 0
        self._finished_counts: Counter[str] = Counter()
        self._growth_times = dict.fromkeys(self._chains, 0.0)
        self._connections: dict[asyncio.Task[object], Channel[WorkerMessage]] = {}
        for chain in chains.values():
            chain.on_change = self._has_changes.set

    def count_workers(self) -> dict[str, int]:
        return dict(Counter(session.node for session in self._sessions.values()))

    async def run(self) -> None:
        has_history = any(chain.state.tip is not None for chain in self._chains.values())
        self._adoption_time = start_time = time.monotonic()
        adoption_deadline = start_time + (MAX_ADOPTION_SECONDS if has_history else 0)
        heartbeat_time = 0.0
        try:
            while True:
                now = time.monotonic()
                is_heartbeat_due = now - heartbeat_time >= HEARTBEAT_INTERVAL_SECONDS
                if is_heartbeat_due:
                    # After a stall of its own, the leader has yet to read what the workers sent.
                    if now - heartbeat_time < 3 * HEARTBEAT_INTERVAL_SECONDS:
                        self._check_sessions(now)
                    heartbeat_time = now
                    blocks = {key: chain.list_awaited_blocks() for key, chain in self._chains.items()}
                    awaited = self._list_awaited_leases(blocks)
                    self._send_heartbeats(blocks, awaited, now)
                    self._move_unsaved_tasks(awaited, now)
                    for queue in self._idle.values():
                        queue.rebuild(self._sessions.values())
                self._has_changes.clear()
                is_throttled = False
                is_adopting = now < min(self._adoption_time + ADOPTION_SECONDS, adoption_deadline)
                for chain in self._chains.values():
                    chain.committer.worker_count = len(self._sessions)
                    self._child_record_budget = MAX_CHILD_RECORDS_PER_TICK
                    self._revoke_spares(chain, now)
                    self._update_workers(chain, is_heartbeat_due)
                    is_throttled |= is_adopting or self._assign_tasks(chain, now, is_heartbeat_due)
                    if is_heartbeat_due and not is_adopting:
                        self._rebalance_tasks(chain)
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
        await self._wait_for_turn()
        for message in messages:
            if isinstance(message, Hello):
                session = self._open_session(message, channel)
            elif session is not None and self._sessions.get(session.name) is session:
                self._handle_message(session, message)
        return session

    async def _wait_for_turn(self) -> None:
        await self._frame_slots.acquire()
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
        for task in hello.tasks:
            self._adoption_time = time.monotonic()
            chain = self._chains.get(task.chain)
            if chain is not None and chain.scheduler.adopt_task(task):
                self._bind_task(session, chain, task)
            else:
                channel.send(CancelTask(task.id))
        return session

    def _close_session(self, session: WorkerSession) -> None:
        session.capacity = 0
        session.permits.close()
        for task_id in list(session.task_chains):
            self._release_task(task_id)
        if self._sessions.get(session.name) is session:
            del self._sessions[session.name]

    def _handle_message(self, session: WorkerSession, message: WorkerMessage) -> None:
        match message:
            case ReportCall() if (chain := self._chains_by_name.get(message.report.chain)) is not None:
                chain.scheduler.call_count += message.report.call_count
                self._permits.report(message.report)
            case TaskStatus() if (chain_key := session.task_chains.get(message.task_id)) is not None:
                self._chains[chain_key].scheduler.update_task(message)
                if not message.is_fetching:
                    self._free_slot(session, chain_key, message.task_id)
                self._has_changes.set()
            case AcquirePermit() if message.request.chain in self._chains_by_name:
                session.permits.enqueue_request(message)
            case CancelPermit(request_id):
                session.permits.cancel_request(request_id)
            case Heartbeat(capacity, error):
                if capacity > session.capacity:
                    self._has_changes.set()
                    for queue in self._idle.values():
                        queue.add(session)
                session.capacity = capacity
                session.set_error(error)
            case Offer() if message.chain in self._chains:
                callback = partial(_send_offer_result, session, message.record.id)
                self._chains[message.chain].committer.submit_offer(message, callback)
            case TaskFinished(task_id, error) if task_id in session.task_chains:
                if error is not None:
                    logger.warning("A task of worker %s failed: %s", session.name, error)
                    self._chains[session.task_chains[task_id]].record_task_failure()
                self._release_task(task_id, is_finished=error is None)
            case LateChild() if message.chain in self._chains:
                self._chains[message.chain].report_late_child(message)

    def _revoke_spares(self, chain: ChainLeader, now: float) -> None:
        epoch = self._permits.get_limits_epoch(chain.name)
        revoked_epoch, revocation_time = self._revocations[chain.key]
        if epoch > revoked_epoch and now - revocation_time >= REVOCATION_INTERVAL_SECONDS:
            self._revocations[chain.key] = (epoch, now)
            for session in self._sessions.values():
                session.permits.revoke_outdated_spares(chain.name, epoch)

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
        if not is_outage:
            for task_id in [task_id for session in failing for task_id in session.task_chains]:
                self._cancel_task(task_id)
        for chain in self._chains.values():
            is_blocked = is_outage and failing and chain.scheduler.leases
            chain.worker_error = f"no worker can save segments: {failing[0].error}" if is_blocked else None

    def _list_awaited_leases(self, blocks: AwaitedBlocks) -> list[tuple[Lease, int]]:
        """Return each lease with a block for which the watermark or a frontier waits, and that block."""
        return [
            (lease, block)
            for key, chain in self._chains.items()
            for kind, block in blocks[key]
            for lease in chain.scheduler.find_leases(kind, block)
        ]

    def _send_heartbeats(self, blocks: AwaitedBlocks, awaited: list[tuple[Lease, int]], now: float) -> None:
        heartbeat = LeaderHeartbeat(blocks, len(self._sessions))
        owners = {self._owners[lease.task.id] for lease, _ in awaited}
        for session in self._sessions.values():
            if session in owners or session.needs_heartbeat(heartbeat.worker_count, now):
                session.send_heartbeat(heartbeat)

    def _move_unsaved_tasks(self, awaited: list[tuple[Lease, int]], now: float) -> None:
        self._save_times = {
            (lease.task.id, block): self._save_times.get((lease.task.id, block), now)
            for lease, block in awaited
            if self._can_save_block(lease, block)
        }
        for task_id in {
            key[0] for key, start in self._save_times.items() if now - start > SAVE_TIMEOUT_SECONDS
        }:
            logger.warning("Worker %s does not save the lowest range; moving it", self._owners[task_id].name)
            self._cancel_task(task_id)

    def _can_save_block(self, lease: Lease, block: int) -> bool:
        """Tell whether `block` is fetched, and its record waits for nothing but the worker."""
        chain = self._chains[lease.task.chain]
        fetched_blocks = range(block, lease.status.next_block)
        if not fetched_blocks or lease.task.ungated_mask or chain.worker_error:
            return False
        # A record needs the header of its last block.
        return not self._owners[lease.task.id].permits.is_waiting(chain.name, fetched_blocks)

    def _update_workers(self, chain: ChainLeader, is_heartbeat_due: bool) -> None:
        """Cancel obsolete tasks, and send new children to the tasks that wait for them."""
        if chain.cancels_tasks:
            chain.cancels_tasks = False
            for task_id in chain.scheduler.find_obsolete_tasks():
                self._cancel_task(task_id)
        is_broadcast = is_heartbeat_due and self._broadcast_update_counts.get(chain.key) != chain.update_count
        if is_broadcast:
            self._broadcast_update_counts[chain.key] = chain.update_count
        if is_broadcast or self._sent_update_counts.get(chain.key) != chain.update_count:
            self._sent_update_counts[chain.key] = chain.update_count
            last_blocks: dict[WorkerSession, int] = {}
            leases = chain.scheduler.leases if is_broadcast else chain.scheduler.ungated_leases
            for task_id, lease in leases.items():
                session = self._owners[task_id]
                last_blocks[session] = max(lease.task.last_block, last_blocks.get(session, 0))
            for session, last_block in last_blocks.items():
                session.send_update(chain.key, chain.state, last_block)

    def _assign_tasks(self, chain: ChainLeader, now: float, considers_merges: bool) -> bool:
        """Return whether only the pace of assignments held a task back."""
        if not chain.state.definitions or not (
            considers_merges
            or chain.scheduler.leases
            or chain.scheduler.repair_ids
            or any(map(chain.scheduler.has_unleased_blocks, chain.state.definitions))
        ):
            return False
        idle, scheduler = self._idle[chain.key], chain.scheduler
        # Pacing counts too, since the first refusal can take many seconds to come.
        is_paced = self._permits.is_backfill_paced(chain.name)
        scheduler.is_rate_limited = is_paced or self._permits.has_rate_limit(chain.name)
        for task_id in scheduler.find_costly_discovery(self._permits.get_range_cap(chain.name)):
            self._cancel_task(task_id)
        finished_count = self._finished_counts.pop(chain.key, 0)
        if considers_merges and (session := idle.peek()) and (task := chain.lease_merge()):
            self._assign_task(session, chain, task)
        self._request_splits(scheduler.choose_oversized_tasks())
        waiting_count = self._permits.get_waiting_count(chain.name)
        if waiting_count >= max(MAX_WAITING_PERMITS, len(scheduler.leases) // 50) and scheduler.leases:
            return True
        # Growth by a quarter per tick finds the concurrency that fills the rate without far exceeding it.
        growth = max(2, len(scheduler.leases) // 4) if waiting_count == 0 else 1 + len(scheduler.leases) // 50
        is_growth_due = waiting_count == 0 and now - self._growth_times[chain.key] >= GROWTH_INTERVAL_SECONDS
        if scheduler.is_rate_limited and scheduler.leases and not is_growth_due:
            growth = 0
        for _ in range(min(finished_count + growth, MAX_TASKS_PER_TICK)):
            if (session := idle.peek()) is None:
                return False
            task = chain.lease_task(WAITING_BYTES_PER_WORKER * len(self._sessions))
            if task is None:
                if is_growth_due and self._permits.has_spare_rate(chain.name):
                    self._growth_times[chain.key] = now
                    has_empty_worker = not any(session.fetching_tasks.values())
                    self._request_splits(scheduler.choose_splits(len(idle), has_empty_worker))
                return False
            if scheduler.is_rate_limited:
                self._growth_times[chain.key], is_growth_due = now, False
            self._assign_task(session, chain, task)
            if self._child_record_budget <= 0:
                break
        return True

    def _rebalance_tasks(self, chain: ChainLeader) -> None:
        """Near the end, a worker can hold many tasks that are each too short to split."""
        scheduler = chain.scheduler
        if scheduler.is_rate_limited or any(map(scheduler.has_unleased_blocks, chain.state.definitions)):
            return
        counts = Counter(
            self._owners[task_id] for task_id, lease in scheduler.leases.items() if lease.status.is_fetching
        )
        empty_count = len(self._sessions) - len(counts)
        for session, task_count in counts.most_common():
            if (count := min(task_count // 2, empty_count)) == 0:
                break
            session.channel.send(ShedTasks(chain.key, count))
            empty_count -= count

    def _request_splits(self, task_ids: list[str]) -> None:
        for task_id in task_ids:
            self._owners[task_id].channel.send(SplitTask(task_id))

    def _assign_task(self, session: WorkerSession, chain: ChainLeader, task: Task) -> None:
        self._bind_task(session, chain, task)
        session.channel.send(AssignTask(task))

    def _bind_task(self, session: WorkerSession, chain: ChainLeader, task: Task) -> None:
        self._owners[task.id] = session
        session.task_chains[task.id] = chain.key
        session.fetching_tasks[chain.key].add(task.id)
        self._child_record_budget -= session.send_update(chain.key, chain.state, task.last_block)

    def _cancel_task(self, task_id: str) -> None:
        self._owners[task_id].channel.send(CancelTask(task_id))
        self._release_task(task_id)

    def _release_task(self, task_id: str, is_finished: bool = False) -> None:
        session = self._owners.pop(task_id)
        chain = self._chains[session.task_chains.pop(task_id)]
        self._free_slot(session, chain.key, task_id)
        chain.scheduler.release_task(task_id, is_finished)

    def _free_slot(self, session: WorkerSession, chain_key: str, task_id: str) -> None:
        if task_id in session.fetching_tasks[chain_key]:
            session.fetching_tasks[chain_key].remove(task_id)
            self._idle[chain_key].add(session)
            self._finished_counts[chain_key] += 1
        self._has_changes.set()


def _send_offer_result(session: WorkerSession, record_id: str, refusal: str | None) -> None:
    session.channel.send(OfferResult(record_id, refusal))
