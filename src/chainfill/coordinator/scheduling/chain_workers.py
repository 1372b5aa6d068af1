"""The workers that one chain uses. It is offered to a worker only with a task, or if the worker holds it.

So what a chain costs its leader grows with its tasks, and not with the cluster.
"""

import heapq
import itertools
import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.coordinator.scheduling.worker_pool import WorkerPool
from chainfill.protocol import LeadChain

JOIN_TIMEOUT_SECONDS = 3.0
"""A worker that cannot read a changed config does not join, although it sends heartbeats."""
RETENTION_SECONDS = 30.0
"""A worker stays joined for this long after its last task, so that periodic tasks need no further join."""
MAX_CHILD_RECORDS_PER_TICK = 10_000
"""A worker's first task comes with all child records below it, and hundreds of workers can start at once."""

_BEST_RANK = (0, -math.inf)

SendTask = Callable[[], int | None]
"""Sends a task unless it has ended meanwhile. It may return the number of child records sent with it."""


@dataclass
class _Member:
    offer_id: int
    use_time: float
    join_deadline: float | None
    """None once it has joined."""
    is_overdue: bool = False
    """It has missed `join_deadline`, and gets no task until it joins."""
    failure_time: float = -math.inf
    """Of its last failed task. Among equally loaded workers it then comes last, since it may be the cause."""
    deferred_tasks: list[SendTask] = field(default_factory=list)


class ChainWorkers:
    def __init__(self, offer: LeadChain, pool: WorkerPool) -> None:
        self.pool = pool
        self.members: dict[WorkerSession, _Member] = {}
        """The workers to which the chain has been offered."""
        self.unreachable_nodes: set[str] = set()
        """They get no response from the chain's endpoints, while another node does."""
        self._offer = offer
        self._chain_key = offer.chain
        self._due_tasks: deque[tuple[WorkerSession, SendTask]] = deque()
        """The deferred tasks of the members that have joined."""
        self._idle_heap: list[tuple[tuple[int, float], int, WorkerSession]] = []
        """The members with a free slot, least loaded first. Entries may be outdated."""
        self._idle_members: set[WorkerSession] = set()
        self._heap_order = itertools.count()

    def offer_chain(self, session: WorkerSession) -> _Member:
        if (member := self.members.get(session)) is None:
            now = time.monotonic()
            member = self.members[session] = _Member(next(session.offer_ids), now, now + JOIN_TIMEOUT_SECONDS)
            session.offered_chains.add(self._chain_key)
            session.channel.send(replace(self._offer, run_id=member.offer_id))
            self.add_idle_member(session)
        return member

    def is_offer_open(self, session: WorkerSession, offer_id: int) -> bool:
        """A join that has crossed a `ReleaseChain` names an earlier offer."""
        return session in self.members and self.members[session].offer_id == offer_id

    def has_joined(self, session: WorkerSession) -> bool:
        return session in self.members and self.members[session].join_deadline is None

    def record_join(self, session: WorkerSession) -> None:
        member = self.members[session]
        self._due_tasks += ((session, send) for send in member.deferred_tasks)
        member.join_deadline, member.is_overdue, member.deferred_tasks = None, False, []
        self.add_idle_member(session)

    def record_failure(self, session: WorkerSession) -> None:
        self.members[session].failure_time = time.monotonic()

    def remove_member(self, session: WorkerSession) -> None:
        del self.members[session]
        session.offered_chains.remove(self._chain_key)
        self._idle_members.discard(session)

    def send_task(self, session: WorkerSession, send: SendTask) -> int:
        """Call `send` once `session` has joined the chain. Return the number of child records sent now."""
        member = self.offer_chain(session)
        member.use_time = time.monotonic()
        if member.join_deadline is None:
            return send() or 0
        if not member.is_overdue:
            member.deferred_tasks.append(send)
        return 0

    def send_due_tasks(self) -> bool:
        """Return whether some have to wait for the next tick."""
        child_record_count = 0
        while self._due_tasks and child_record_count < MAX_CHILD_RECORDS_PER_TICK:
            session, send = self._due_tasks.popleft()
            child_record_count += (self.has_joined(session) and send()) or 0
        return bool(self._due_tasks)

    def expire_offers(self, now: float) -> list[WorkerSession]:
        """Return the members that have just missed their `join_deadline`. Their tasks must be released."""
        sessions = []
        for session, member in self.members.items():
            if member.join_deadline is not None and now > member.join_deadline and not member.is_overdue:
                member.is_overdue, member.deferred_tasks = True, []
                sessions.append(session)
        return sessions

    def list_unused_members(
        self, now: float, has_work: Callable[[WorkerSession], bool]
    ) -> list[WorkerSession]:
        """Return those that have had neither a new task nor `has_work` for `RETENTION_SECONDS`."""
        sessions = []
        for session, member in self.members.items():
            if now - member.use_time > RETENTION_SECONDS:
                if has_work(session):
                    member.use_time = now
                else:
                    sessions.append(session)
        return sessions

    def is_usable(self, session: WorkerSession) -> bool:
        member = self.members.get(session)
        return not (session.node in self.unreachable_nodes or (member is not None and member.is_overdue))

    def find_session(self, is_suitable: Callable[[WorkerSession], bool]) -> WorkerSession | None:
        """Return the suitable worker with the fewest tasks. At a tie, a member without a failure wins."""
        sessions = (
            item for item in self.pool.iterate_sessions() if is_suitable(item) and self.is_usable(item)
        )
        if (best := next(sessions, None)) is None or (best in self.members and not self._has_failed(best)):
            return best
        members = (
            item for item in self.members if item.task_count <= best.task_count and not self._has_failed(item)
        )
        return next((item for item in members if is_suitable(item) and self.is_usable(item)), best)

    def find_idle_session(self) -> WorkerSession | None:
        """Like `find_session` for a worker with a free slot. It takes constant time in a large backfill."""
        member = self._find_idle_member()
        if len(self.members) == len(self.pool) or (
            member is not None and self._get_rank(member) == _BEST_RANK
        ):
            return member
        others = (item for item in self.pool.iterate_sessions() if item not in self.members)
        other = next(filter(self._has_idle_slot, others), None)
        if member is None or (other is not None and self._get_rank(other) < self._get_rank(member)):
            return other
        return member

    def count_idle_sessions(self) -> int:
        """Return an estimate of the workers with a free slot."""
        return len(self._idle_members) + len(self.pool) - len(self.members)

    def count_empty_sessions(self) -> int:
        """Return the number of reachable workers that fetch for no chain."""
        empty, by_node = self.pool.empty_sessions, self.pool.sessions_by_node
        return len(empty) - sum(
            item in empty for node in self.unreachable_nodes for item in by_node.get(node, ())
        )

    def add_idle_member(self, session: WorkerSession) -> None:
        self._idle_members.add(session)
        heapq.heappush(self._idle_heap, (self._get_rank(session), next(self._heap_order), session))

    def rebuild_idle_members(self) -> None:
        self._idle_heap, self._idle_members = [], set()
        for session in filter(self._has_idle_slot, self.members):
            self.add_idle_member(session)

    def _has_failed(self, session: WorkerSession) -> bool:
        return self.members[session].failure_time > -math.inf

    def _get_rank(self, session: WorkerSession) -> tuple[int, float]:
        member = self.members.get(session)
        return len(session.task_chains), -math.inf if member is None else member.failure_time

    def _has_idle_slot(self, session: WorkerSession) -> bool:
        return session.count_idle_slots(self._chain_key) > 0 and self.is_usable(session)

    def _find_idle_member(self) -> WorkerSession | None:
        while self._idle_heap:
            rank, _, session = self._idle_heap[0]
            is_idle = session in self.members and self._has_idle_slot(session)
            if is_idle and rank >= self._get_rank(session):
                return session
            heapq.heappop(self._idle_heap)
            self._idle_members.discard(session)
            if is_idle:
                self.add_idle_member(session)
        return None
