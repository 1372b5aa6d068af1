"""Decides which worker runs each verification task of one chain. These take none of its slots."""

import heapq
import logging
from collections.abc import Iterator, Mapping
from itertools import islice

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.protocol import AssignVerification, CancelTask

logger = logging.getLogger(__name__)

SEARCH_INTERVAL_SECONDS = 0.5
IDLE_SEARCH_INTERVAL_SECONDS = 5.0
MAX_TASKS_PER_WORKER = 8
"""Of all chains and coordinators, which bounds its memory. See `_has_reserved_slot` for the exception."""
MAX_TASKS_PER_SEARCH = 16
TASKS_PER_SEARCH_STEP, SEARCH_STEP_SECONDS = 100, 0.02


class VerificationAssigner:
    def __init__(self, chain: ChainLeader, sessions: Mapping[WorkerSession, dict[str, str]]) -> None:
        """`sessions` is a live view of the connected workers, with the chain keys of their tasks by id."""
        self.leader_count = 1
        """The coordinators that lead any chain."""
        self._chain = chain
        self._planner = chain.verification.planner
        self._sessions = sessions
        self._owners: dict[str, WorkerSession] = {}
        """By task id."""
        self._search_time = self._min_search_time = 0.0

    def assign_tasks(self, now: float) -> None:
        if now < self._search_time:
            return
        chain, self._search_time = self._chain, now + SEARCH_INTERVAL_SECONDS
        chain.verification.observe_load(len(self._sessions))
        unreachable = [
            key for key, session in self._owners.items() if chain.key in session.unreachable_chains
        ]
        for task_id in {*self._planner.find_obsolete_tasks(), *unreachable}:
            self._owners[task_id].channel.send(CancelTask(task_id))
            self.release_task(task_id)
        # A search visits all workers and tasks, so in a large cluster many finished tasks share one.
        self._min_search_time = now + len(self._owners) // TASKS_PER_SEARCH_STEP * SEARCH_STEP_SECONDS
        for session in islice(
            self._iterate_sessions(), MAX_TASKS_PER_SEARCH if chain.state.objects.namespace else 0
        ):
            if (task := self._planner.lease_task()) is None:
                break
            self._owners[task.id], self._sessions[session][task.id] = session, chain.key
            session.send_update(chain.key, chain.state, task.last_record_block)
            session.channel.send(AssignVerification(task))
        if self._planner.is_idle:
            self._search_time = now + IDLE_SEARCH_INTERVAL_SECONDS

    def release_task(self, task_id: str, error: str | None = None) -> None:
        if error is not None:
            logger.info("A verification task of chain %s failed: %s", self._chain.name, error)
        del self._sessions[self._owners.pop(task_id)][task_id]
        self._planner.release_task(task_id, error)
        self._search_time = self._min_search_time
        self._chain.on_change()

    def _has_reserved_slot(self) -> bool:
        """While answers wait, each pass may have a task, since those of stalled chains keep their slots."""
        state, pass_count = self._chain.state, len(self._planner.rechecks) + len(self._planner.block_checks)
        return len(self._owners) < pass_count and any(
            state.get_watermark(definition) != state.get_saved_block(definition)
            for definition in state.query_definitions
        )

    def _iterate_sessions(self) -> Iterator[WorkerSession]:
        """Yield the least loaded session each time, on the assumption that the previous one got a task."""
        max_count = max(1, MAX_TASKS_PER_WORKER // self.leader_count)
        heap = [
            (len(tasks) + len(session.task_chains), index, session)
            for index, (session, tasks) in enumerate(self._sessions.items())
            if not (session.error or self._chain.key in session.unreachable_chains)
        ]
        heapq.heapify(heap)
        while heap:
            task_count, index, session = heapq.heappop(heap)
            if len(self._sessions[session]) < max_count or self._has_reserved_slot():
                yield session
                heapq.heappush(heap, (task_count + 1, index, session))
