"""The lowest watermark that a query may see, by the statuses that its server has sent."""

import bisect
import operator
from collections import defaultdict

from tests.promises.availability import RECOVERY_SECONDS

MAX_CATCH_UP_SECONDS = 1
"""An API process that cannot read the metadata store for this long serves what it has."""
STABLE_FIELDS = ("rollback_count", "config_version", "pending_config_version")


class ReportedWatermarks:
    def __init__(self, statuses, faults):
        self._faults = [fault for fault in faults if fault.nodes]
        self._statuses_by_server = defaultdict(list)
        for status in statuses:
            self._statuses_by_server[status.server].append(status)

    def get_minimum(self, exchange):
        """Return -1 if a rollback, a config change or a fault may have lowered the watermark."""
        statuses = self._statuses_by_server[exchange.server]
        first_index = bisect.bisect(statuses, exchange.sent, key=operator.attrgetter("received")) - 1
        last_index = bisect.bisect(statuses, exchange.received, key=operator.attrgetter("sent"))
        if first_index < 0 or last_index == len(statuses) or "cursor" in exchange.request:
            return -1
        before, after = statuses[first_index].response, statuses[last_index].response
        is_excused = (
            before["pending_config_version"]
            or any(before[name] != after[name] for name in STABLE_FIELDS)
            or exchange.received - exchange.sent >= MAX_CATCH_UP_SECONDS
            or any(
                fault.start <= exchange.received and exchange.sent <= fault.end + RECOVERY_SECONDS
                for fault in self._faults
            )
        )
        return -1 if is_excused or before["watermark"] is None else before["watermark"]
