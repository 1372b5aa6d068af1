"""Divides a busy worker's time among computing and the causes of its waits."""

from collections import defaultdict
from enum import StrEnum

REPORT_INTERVAL_SECONDS = 1.0
"""Each report costs a heartbeat."""


class Activity(StrEnum):
    COMPUTE = "compute"
    """The event loop runs, or waits for a core."""
    STORE = "store"
    """Pending uploads and commits have reached their memory limit, or are all that is left."""
    MEMORY = "memory"
    PERMIT = "permit"
    """A call waits for the rate limit or for the leader."""
    CHILDREN = "children"
    """A task waits for discovery, or for the children to load."""
    PROVIDER = "provider"
    """Also the threads that parse and encode responses."""
    VERIFICATION = "verification"
    """Any wait of a worker that has only verification tasks."""


class ActivityClock:
    def __init__(self) -> None:
        self.reported_seconds: dict[str, float] = {}
        """Totals by `Activity`. A report replaces the dictionary, and never changes it."""
        self._seconds: defaultdict[str, float] = defaultdict(float)
        self._unreported_seconds = 0.0

    def add_interval(self, seconds: float, cpu_share: float, wait_cause: Activity | None) -> None:
        """`wait_cause` is None for a worker without tasks, whose time is not counted."""
        if wait_cause is not None:
            compute_seconds = seconds * min(cpu_share, 1)
            self._seconds[Activity.COMPUTE.value] += compute_seconds
            self._seconds[wait_cause.value] += seconds - compute_seconds
        self._unreported_seconds += seconds
        if self._unreported_seconds >= REPORT_INTERVAL_SECONDS:
            self.reported_seconds, self._unreported_seconds = dict(self._seconds), 0.0
