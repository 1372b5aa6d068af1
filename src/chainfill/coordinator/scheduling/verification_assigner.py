"""Decides which worker runs each verification task of one chain. These take none of its slots."""

import logging
from functools import partial

from msgspec.structs import replace

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.scheduling.chain_workers import MAX_CHILD_RECORDS_PER_TICK, ChainWorkers
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.protocol import AssignVerification, CancelTask

logger = logging.getLogger(__name__)

SEARCH_INTERVAL_SECONDS = 0.5
RECORD_SEARCH_INTERVAL_SECONDS = 0.1
"""While the workers' records add blocks to verify."""
IDLE_SEARCH_INTERVAL_SECONDS = 5.0
MAX_TASKS_PER_WORKER = 8
"""Of all chains and coordinators, which bounds its memory. See `_has_reserved_slot` for the exception."""
MAX_TASKS_PER_TICK = 16
TASKS_PER_SEARCH_STEP, SEARCH_STEP_SECONDS = 100, 0.02


class VerificationAssigner:
    def __init__(self, chain: ChainLeader, workers: ChainWorkers) -> None:
        self.leader_count = 1
        """The coordinators that lead any chain."""
        self._chain = chain
        self._planner = chain.verification.planner
        self._workers = workers
        self._owners: dict[str, WorkerSession] = {}
        """By task id."""
        self._search_time = self._min_search_time = self._last_search_time = 0.0
        self._is_search_incomplete = False

    def assign_tasks(self, now: float) -> bool:
        """Return whether further tasks may wait for the next tick."""
        chain, is_search_due = self._chain, now >= self._search_time
        if is_search_due:
            chain.verification.observe_load(len(self._workers.pool))
            for task_id in self._planner.find_obsolete_tasks():
                self._owners[task_id].channel.send(CancelTask(task_id))
                self.release_task(task_id)
            # A search visits all tasks, so in a large cluster many finished tasks share one.
            self._min_search_time = now + len(self._owners) // TASKS_PER_SEARCH_STEP * SEARCH_STEP_SECONDS
            self._last_search_time, self._search_time = now, now + SEARCH_INTERVAL_SECONDS
        if (is_search_due or self._is_search_incomplete) and chain.state.objects.namespace:
            self._is_search_incomplete = self._lease_tasks()
            if self._planner.is_idle:
                self._search_time = now + IDLE_SEARCH_INTERVAL_SECONDS
        return self._is_search_incomplete

    def request_search(self) -> None:
        """Call after the commit of a worker's record."""
        due_time = max(self._min_search_time, self._last_search_time + RECORD_SEARCH_INTERVAL_SECONDS)
        self._search_time = min(self._search_time, due_time)

    def release_task(self, task_id: str, error: str | None = None) -> None:
        if error is not None:
            logger.info("A verification task of chain %s failed: %s", self._chain.name, error)
        session = self._owners.pop(task_id)
        del session.verification_chains[task_id]
        self._workers.pool.update_session(session)
        self._planner.release_task(task_id, error)
        self._search_time = self._min_search_time
        self._chain.on_change()

    def _lease_tasks(self) -> bool:
        """Return whether only the limits of one tick held a task back."""
        child_record_count = 0
        for _ in range(MAX_TASKS_PER_TICK):
            if (session := self._find_session()) is None or (task := self._planner.lease_task()) is None:
                return False
            self._owners[task.id], session.verification_chains[task.id] = session, self._chain.key
            self._planner.leases[task.id].node = session.node
            self._workers.pool.update_session(session)
            child_record_count += self._workers.send_task(session, partial(self._send_task, task.id))
            if child_record_count >= MAX_CHILD_RECORDS_PER_TICK:
                break
        return True

    def _send_task(self, task_id: str) -> int:
        """Return the number of child records sent with the task."""
        if (session := self._owners.get(task_id)) is None:
            return 0
        chain, lease = self._chain, self._planner.leases[task_id]
        if not self._planner.is_current(lease):
            self.release_task(task_id)
            return 0
        child_record_count = session.send_update(chain.key, chain.state, lease.task.last_record_block)
        is_pending = chain.scheduler.is_behind_active_config(lease.definition)
        session.channel.send(AssignVerification(replace(lease.task, is_for_pending_config=is_pending)))
        return child_record_count

    def _has_reserved_slot(self) -> bool:
        """While answers wait, each pass may have a task, since those of stalled chains keep their slots."""
        state, pass_count = self._chain.state, len(self._planner.rechecks) + len(self._planner.block_checks)
        return len(self._owners) < pass_count and any(
            state.get_watermark(definition) != state.get_saved_block(definition)
            for definition in state.query_definitions
        )

    def _find_session(self) -> WorkerSession | None:
        max_count = max(1, MAX_TASKS_PER_WORKER // self.leader_count)
        session = self._workers.find_session(
            lambda item: len(item.verification_chains) < max_count and not item.error
        )
        if session is None and self._has_reserved_slot():
            return self._workers.find_session(lambda item: not item.error)
        return session
