"""The share of reads that are answered while nothing fails. A run that answers few has checked little."""

import math
from collections import Counter, defaultdict

RECOVERY_SECONDS = 10
"""A fault counts for this long after its end, since a restarted process is not ready at once."""
PROBES = ("status", "head probe", "finalized probe")
IGNORED_READERS = ("export command", "log subscription", "stream", "stream consumer")
"""Their records are not single requests."""
UNAVAILABLE_CODES = ("stale_head", "unavailable", "incomplete_range", -32002)


def list_outages(actions):
    """Return (start, end) of each time in which the provider was down or served another network."""
    outages, start = [], math.inf
    for action in actions:
        if action.kind in ("end of outage", "right network"):
            outages.append((start, action.received))
            start = math.inf
        elif action.kind.endswith(("outage", "network")):
            start = min(start, action.sent)
    return outages


class Availability:
    """Counts the outcomes after the first backfill and outside faults, operations and outages.

    Reorgs, config changes and the provider's standing faults go on in that time.
    """

    def __init__(self, faults=(), operations=(), actions=(), statuses=()):
        live_times = (status.received for status in statuses if status.response["state"] == "live")
        periods = [(item.start, item.end) for item in (*operations, *(item for item in faults if item.nodes))]
        periods += [(-math.inf, min(live_times, default=math.inf)), *list_outages(actions)]
        self._periods = [(start, end + RECOVERY_SECONDS) for start, end in periods]
        self.outcome_counts = defaultdict(Counter)
        """By reader, and then by the code of the refusal or `answered`."""

    def add_exchange(self, exchange):
        if exchange.reader in IGNORED_READERS or any(
            start <= exchange.received and exchange.sent <= end for start, end in self._periods
        ):
            return
        code = exchange.response.get("error", {}).get("code") if exchange.status else "no response"
        if exchange.is_answered or code in (*UNAVAILABLE_CODES, "no response"):
            reader = exchange.reader if exchange.reader in PROBES else "other reads"
            self.outcome_counts[reader]["answered" if exchange.is_answered else code] += 1

    def format_lines(self):
        return [
            f"outside faults, {reader}: {counts['answered'] / counts.total():.2%} answered {dict(counts)}"
            for reader, counts in sorted(self.outcome_counts.items())
        ]
