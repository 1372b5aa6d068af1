"""The workers that are connected to one coordinator, indexed so that no chain has to visit them all."""

from collections import defaultdict
from collections.abc import Iterator

from chainfill.coordinator.scheduling.sessions import WorkerSession


class WorkerPool:
    def __init__(self) -> None:
        self.sessions: dict[str, WorkerSession] = {}
        """By name."""
        self.sessions_by_node: dict[str, list[WorkerSession]] = {}
        self.empty_sessions: set[WorkerSession] = set()
        """Those that can fetch, and have no fetching task of any chain."""
        self._task_counts: dict[WorkerSession, int] = {}
        self._sessions_by_task_count: defaultdict[int, dict[WorkerSession, None]] = defaultdict(dict)

    def __len__(self) -> int:
        return len(self.sessions)

    def add_session(self, session: WorkerSession) -> None:
        self.sessions[session.name] = session
        self.sessions_by_node.setdefault(session.node, []).append(session)
        self._index_session(session)

    def remove_session(self, session: WorkerSession) -> None:
        if session in self._task_counts:
            del self.sessions[session.name]
            self.sessions_by_node[session.node].remove(session)
            if not self.sessions_by_node[session.node]:
                del self.sessions_by_node[session.node]
            self._unindex_session(session)

    def update_session(self, session: WorkerSession) -> None:
        """Call after a change of the tasks, the capacity or the error of `session`."""
        if session in self._task_counts:
            self._unindex_session(session)
            self._index_session(session)

    def iterate_sessions(self) -> Iterator[WorkerSession]:
        """Yield those with the fewest tasks first. The pool must not change meanwhile."""
        for task_count in sorted(self._sessions_by_task_count):
            yield from self._sessions_by_task_count[task_count]

    def _index_session(self, session: WorkerSession) -> None:
        task_count = self._task_counts[session] = session.task_count
        self._sessions_by_task_count[task_count][session] = None
        if session.can_fetch and not any(session.fetching_tasks.values()):
            self.empty_sessions.add(session)

    def _unindex_session(self, session: WorkerSession) -> None:
        task_count = self._task_counts.pop(session)
        del self._sessions_by_task_count[task_count][session]
        if not self._sessions_by_task_count[task_count]:
            del self._sessions_by_task_count[task_count]
        self.empty_sessions.discard(session)
