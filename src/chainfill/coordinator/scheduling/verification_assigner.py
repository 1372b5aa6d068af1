"""Decides which worker runs each verification task of one chain. These take none of its slots."""

import logging
from collections.abc import Mapping

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.protocol import AssignVerification, CancelTask

logger = logging.getLogger(__name__)

SEARCH_INTERVAL_SECONDS = 0.5
IDLE_SEARCH_INTERVAL_SECONDS = 5.0
MAX_TASKS_PER_WORKER = 8
"""Of all chains and coordinators, which bounds its memory."""
MAX_TASKS_PER_SEARCH = 16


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
        self._search_time = 0.0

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
        for _ in range(MAX_TASKS_PER_SEARCH if chain.state.objects.namespace else 0):
            if (session := self._choose_session()) is None or (task := self._planner.lease_task()) is None:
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
        self._search_time = 0.0
        self._chain.on_change()

    def _choose_session(self) -> WorkerSession | None:
        sessions = (
            session
            for session in self._sessions
            if len(self._sessions[session]) < max(1, MAX_TASKS_PER_WORKER // self.leader_count)
            and not (session.error or self._chain.key in session.unreachable_chains)
        )
        return min(sessions, key=lambda item: len(self._sessions[item]) + len(item.task_chains), default=None)
