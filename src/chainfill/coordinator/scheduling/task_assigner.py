"""Decides which worker runs each task of one chain, and how fast the number of tasks grows."""

import logging
from collections import Counter
from collections.abc import Callable
from functools import partial

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.scheduling.chain_workers import MAX_CHILD_RECORDS_PER_TICK, ChainWorkers
from chainfill.coordinator.scheduling.scheduler import Lease
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.coordinator.scheduling.task_sizer import MAX_UNGATED_TASK_BYTES, BackfillLoad
from chainfill.metastore.manifest import RecordKind
from chainfill.protocol import AssignTask, CancelTask, CommitRequest, ShedTasks, SplitTask, Task, TaskStatus
from chainfill.rpc.endpoints.local_permits import LocalPermitSource

logger = logging.getLogger(__name__)

SAVE_TIMEOUT_SECONDS = 15.0
"""Moving a task discards its fetched logs, so a slow store gets this long to take them."""
GROWTH_INTERVAL_SECONDS = 0.1
"""Between splits, and under a rate limit between additional tasks, so that each shows its effect first."""
MAX_TASKS_PER_TICK = 200
MAX_WAITING_PERMITS = 3
"""With more requests than this in the permit queue, the rate is the limit and more tasks gain nothing."""
WAITING_BYTES_PER_WORKER = 256 << 20
MIN_WAITING_BYTES = 2 * MAX_UNGATED_TASK_BYTES
"""On disk. It takes several long tasks to fill a rate limit, however few workers run them."""


class TaskAssigner:
    def __init__(self, chain: ChainLeader, permits: LocalPermitSource, workers: ChainWorkers) -> None:
        self.chain = chain
        self.is_storage_down = False
        """No worker can save, so moving a task would only discard its logs."""
        self._scheduler = chain.scheduler
        self._permits = permits
        self._workers = workers
        self._pool = workers.pool
        self._owners: dict[str, WorkerSession] = {}
        """By task id."""
        self._adopted_ids: set[str] = set()
        """Of the adopted tasks whose first status has not arrived."""
        self._save_times: dict[tuple[str, int], float] = {}
        """Since when each task has held a fetched block that the watermark or a frontier waits for."""
        self._pending_requests: dict[str, CommitRequest] = {}
        """By record id, those that the leader has yet to answer."""
        self._sent_update_count = self._broadcast_update_count = -1
        self._finished_count = 0
        self._growth_time = 0.0
        self._is_paced = False

    def adopt_task(self, session: WorkerSession, task: Task) -> bool:
        """Return whether `session` may keep a task from an earlier connection or leader."""
        if is_adopted := self._scheduler.adopt_task(task):
            self._adopted_ids.add(task.id)
            self._bind_task(session, task)
            session.send_update(self.chain.key, self.chain.state, task.last_block)
        return is_adopted

    def update_task(self, status: TaskStatus) -> None:
        # Only the first status is known to be newer than all of the task's own records.
        if status.task_id in self._adopted_ids and self._scheduler.has_saved_blocks(status):
            self.cancel_task(status.task_id)
            return
        self._adopted_ids.discard(status.task_id)
        self.chain.progress.record_status(status)
        self.chain.portal.record_status(self._scheduler.leases[status.task_id].status, status)
        self._scheduler.update_task(status)
        if not status.is_fetching:
            self._free_slot(self._owners[status.task_id], status.task_id)

    def submit_commit_request(self, request: CommitRequest, callback: Callable[[str | None], None]) -> None:
        def finish_request(rejection_reason: str | None) -> None:
            self._pending_requests.pop(request.record.id, None)
            callback(rejection_reason)

        self._pending_requests[request.record.id] = request
        self.chain.submit_commit_request(request, finish_request)

    def cancel_task(self, task_id: str) -> None:
        self._owners[task_id].channel.send(CancelTask(task_id))
        self.release_task(task_id)

    def release_task(self, task_id: str, is_finished: bool = False) -> None:
        session = self._owners.pop(task_id)
        del session.task_chains[task_id]
        self._adopted_ids.discard(task_id)
        self._free_slot(session, task_id)
        self._pool.update_session(session)
        self._scheduler.release_task(task_id, is_finished)
        self.chain.on_change()

    def check_awaited_tasks(self, blocks: list[tuple[RecordKind, int]], now: float) -> set[WorkerSession]:
        """Return the owners of the tasks that hold `blocks`, and move the tasks that fail to save them."""
        awaited = [
            (lease, block) for kind, block in blocks for lease in self._scheduler.find_leases(kind, block)
        ]
        owners = {self._owners[lease.task.id] for lease, _ in awaited}
        self._save_times = {
            (lease.task.id, block): self._save_times.get((lease.task.id, block), now)
            for lease, block in awaited
            if self._can_save_block(lease, block)
        }
        overdue_ids = {
            key[0] for key, start in self._save_times.items() if now - start > SAVE_TIMEOUT_SECONDS
        }
        for task_id in overdue_ids:
            owner = self._owners[task_id]
            logger.warning("Worker %s does not save the lowest range; moving it", owner.name)
            reason = f"segments cannot be saved: {owner.error or 'the storage does not answer'}"
            self.chain.stall_detector.record_failure(reason, now, SAVE_TIMEOUT_SECONDS, is_fetch=False)
            self.cancel_task(task_id)
        return owners

    def update_workers(self, is_heartbeat_due: bool) -> None:
        """Cancel obsolete tasks, and send new children to the tasks that wait for them."""
        chain = self.chain
        if chain.cancels_tasks:
            chain.cancels_tasks = False
            for task_id in self._scheduler.find_obsolete_tasks():
                self.cancel_task(task_id)
        if is_heartbeat_due:
            for task_id in self._scheduler.find_copyable_tasks():
                self.cancel_task(task_id)
        is_broadcast = is_heartbeat_due and self._broadcast_update_count != chain.update_count
        if is_broadcast:
            self._broadcast_update_count = chain.update_count
        if is_broadcast or self._sent_update_count != chain.update_count:
            self._sent_update_count = chain.update_count
            last_blocks: dict[WorkerSession, int] = {}
            leases = self._scheduler.leases if is_broadcast else self._scheduler.ungated_leases
            for task_id, lease in leases.items():
                session = self._owners[task_id]
                last_blocks[session] = max(lease.task.last_block, last_blocks.get(session, 0))
            for session, last_block in last_blocks.items():
                session.send_update(chain.key, chain.state, last_block)

    def assign_tasks(self, now: float, considers_merges: bool) -> bool:
        """Return whether only the pace of assignments held a task back."""
        chain, scheduler = self.chain, self._scheduler
        if not chain.state.definitions:
            return False
        has_work = bool(scheduler.leases) or scheduler.repairs.has_requests or self._has_unleased_blocks()
        if not (has_work or considers_merges):
            return False
        load = BackfillLoad(
            self._permits.has_rate_limit(chain.name),
            self._permits.is_backfill_paced(chain.name),
            len(self._pool),
            len(scheduler.leases),
            scheduler.count_remaining_blocks(),
            scheduler.call_count,
            self._permits.has_spare_rate(chain.name),
            0 if self._permits.get_waiting_count(chain.name) else self._permits.get_idle_rate(chain.name),
            self._permits.get_range_cap(chain.name),
        )
        scheduler.sizer.observe_load(load, now)
        self._is_paced = load.has_rate_limit or (load.is_paced and not scheduler.sizer.ignores_slow_start)
        # The pending record of a cancelled task would collide with those of its successor.
        saving_ids = {request.task_id for request in self._pending_requests.values()}
        task_ids = scheduler.find_costly_discovery(None if saving_ids else load.range_cap)
        for task_id in {*task_ids, *scheduler.find_excess_tasks(load.range_cap)} - saving_ids:
            self.cancel_task(task_id)
        if (
            considers_merges
            and (session := self._workers.find_idle_session())
            and (task := chain.lease_merge())
        ):
            self._assign_task(session, task)
        if considers_merges and scheduler.repairs.has_requests and self._workers.find_idle_session() is None:
            self._assign_children_repair()
        self._assign_portal_tasks()
        self._assign_active_task()
        self._request_splits(scheduler.choose_oversized_tasks())
        return has_work and self._fill_idle_slots(now)

    def rebalance_tasks(self) -> None:
        """Near the end, a worker can hold many tasks that are each too short to split."""
        if self._scheduler.sizer.is_rate_limited or self._has_unleased_blocks():
            return
        leases = self._scheduler.leases.items()
        counts = Counter(self._owners[task_id] for task_id, lease in leases if lease.status.is_fetching)
        empty_count = len(self._pool) - len(counts)
        for session, task_count in counts.most_common():
            if (count := min(task_count // 2, empty_count)) == 0:
                break
            session.channel.send(ShedTasks(self.chain.key, count))
            empty_count -= count

    def _assign_portal_tasks(self) -> None:
        """They use next to none of the endpoints' rate, so that does not pace them."""
        scheduler, portal = self._scheduler, self._scheduler.portal
        if portal.has_changed:
            for task_id in portal.find_displaced_tasks(
                (item.task, item.status) for item in scheduler.leases.values()
            ):
                self.cancel_task(task_id)
        leases = scheduler.list_portal_leases() if portal.blocks else []
        for _ in range(portal.count_streams(len(self._pool)) - len(leases)):
            if (session := self._workers.find_idle_session()) is None:
                return
            if (task := self.chain.lease_portal_task()) is None:
                split_id = portal.choose_split(lease.status for lease in leases)
                if split_id is not None and not any(lease.is_splitting for lease in leases):
                    scheduler.leases[split_id].is_splitting = True
                    self._request_splits([split_id])
                return
            self._assign_task(session, task)

    def _assign_children_repair(self) -> None:
        """Exceed a worker's capacity, since the tasks in all slots may wait for the damaged children."""
        session = self._workers.find_session(lambda item: item.can_fetch)
        if (
            session
            and self.chain.state.objects.namespace
            and (task := self._scheduler.lease_children_repair())
        ):
            self._assign_task(session, task)

    def _assign_active_task(self) -> None:
        """Exceed a worker's capacity, since a pending config's tasks may fill all slots and the rate."""
        if (
            self._scheduler.needs_active_task()
            and (session := self._workers.find_session(lambda item: item.can_fetch))
            and (task := self.chain.lease_task(self._get_max_waiting_bytes(), is_active_only=True))
        ):
            self._assign_task(session, task)

    def _get_max_waiting_bytes(self) -> int:
        return max(WAITING_BYTES_PER_WORKER * len(self._pool), MIN_WAITING_BYTES)

    def _fill_idle_slots(self, now: float) -> bool:
        """Return whether only the pace of assignments held a task back."""
        scheduler, task_count = self._scheduler, len(self._scheduler.leases)
        finished_count, self._finished_count = self._finished_count, 0
        # The slow start is fastest while requests wait for it.
        waiting_count = (
            0 if scheduler.sizer.ignores_slow_start else self._permits.get_waiting_count(self.chain.name)
        )
        # Growth by a quarter per tick finds the concurrency that fills the rate without far exceeding it.
        growth = max(2, task_count // 4) if waiting_count == 0 else 1 + task_count // 50
        is_growth_due = waiting_count == 0 and now - self._growth_time >= GROWTH_INTERVAL_SECONDS
        if self._is_paced and task_count and not is_growth_due:
            growth = 0
        new_count = min(finished_count + growth, MAX_TASKS_PER_TICK)
        if task_count and waiting_count >= max(MAX_WAITING_PERMITS, task_count // 50):
            new_count = int(scheduler.has_gap_below_leases())
        child_record_count = 0
        for _ in range(new_count):
            if (session := self._workers.find_idle_session()) is None:
                return False
            task = self.chain.lease_task(self._get_max_waiting_bytes())
            if task is None:
                if is_growth_due and self._permits.has_spare_rate(self.chain.name):
                    self._growth_time = now + scheduler.get_scan_interval()
                    self._split_for_idle_workers()
                    self._request_splits(scheduler.choose_stalled_tasks(now), is_forced=True)
                return False
            if self._is_paced:
                self._growth_time, is_growth_due, scheduler.sizer.idle_calls = now, False, 0.0
            child_record_count += self._assign_task(session, task)
            if child_record_count >= MAX_CHILD_RECORDS_PER_TICK:
                break
        return True

    def _split_for_idle_workers(self) -> None:
        """A worker declines a split that costs many calls, unless it is forced."""
        scheduler, empty_count = self._scheduler, self._workers.count_empty_sessions()
        if empty_count and scheduler.sizer.is_large_backfill:
            count = empty_count - sum(lease.is_splitting for lease in scheduler.leases.values())
            self._request_splits(scheduler.choose_splits(count, True, is_forced=True), is_forced=True)
        else:
            self._request_splits(
                scheduler.choose_splits(self._workers.count_idle_sessions(), empty_count > 0)
            )

    def _has_unleased_blocks(self) -> bool:
        return any(map(self._scheduler.has_unleased_blocks, self.chain.state.definitions))

    def _can_save_block(self, lease: Lease, block: int) -> bool:
        """Tell whether `block` is fetched, and its record waits for nothing but the worker."""
        fetched_blocks = range(block, lease.status.next_block)
        if not fetched_blocks or lease.task.pending_discovery_mask or self.is_storage_down:
            return False
        if any(
            request.task_id == lease.task.id
            and request.record.first_block <= block <= request.record.last_block
            for request in self._pending_requests.values()
        ):
            return False
        # A record needs the header of its last block.
        return not self._owners[lease.task.id].permits.is_waiting(self.chain.name, fetched_blocks)

    def _request_splits(self, task_ids: list[str], is_forced: bool = False) -> None:
        for task_id in task_ids:
            self._owners[task_id].channel.send(SplitTask(task_id, is_forced))

    def _assign_task(self, session: WorkerSession, task: Task) -> int:
        """Return the number of child records sent with `task`."""
        self._bind_task(session, task)
        return self._workers.send_task(session, partial(self._send_task, task))

    def _send_task(self, task: Task) -> int:
        if (session := self._owners.get(task.id)) is None:
            return 0
        child_record_count = session.send_update(self.chain.key, self.chain.state, task.last_block)
        session.channel.send(AssignTask(task, self.chain.state.last_entry))
        # The worker has ignored a request for a split that came before the task.
        self._scheduler.leases[task.id].is_splitting = False
        return child_record_count

    def _bind_task(self, session: WorkerSession, task: Task) -> None:
        self._owners[task.id] = session
        session.task_chains[task.id] = self.chain.key
        session.fetching_tasks[self.chain.key].add(task.id)
        self._pool.update_session(session)

    def _free_slot(self, session: WorkerSession, task_id: str) -> None:
        if task_id in (task_ids := session.fetching_tasks[self.chain.key]):
            task_ids.remove(task_id)
            self._pool.update_session(session)
            self._workers.add_idle_member(session)
            self._finished_count += 1
