"""Decides when a leader hands chains over because a peer would do better. No I/O and no clock.

A stale head alone proves nothing, since the provider may be at fault. So the leader and some peers time the
same calls to the chain's endpoints, and a write to the metadata store. A much faster peer gets the chain.
"""

import math
import statistics
from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from chainfill.metastore.manifest import ReportHead
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS

STALE_MEMORY_SECONDS = 4.0
"""A head that was stale this recently still counts, since a slow leader is fresh after each commit."""
BACKLOG_GRACE_SECONDS = 60.0
"""A backlog excuses a stale head, unless the head was fresh this recently."""
MAX_P_VALUE = 2e-6
"""Of a difference that the provider's random delays could explain. It takes 11 probes of each at least."""
MAX_COMPARISON_SECONDS = 8.0
MIN_SPEEDUP = 2.0
MIN_GAIN_SECONDS = 0.1
MIN_BACKOFF_SECONDS = 2.0
MAX_BACKOFF_SECONDS = 60.0
RECOVERY_SECONDS = 10.0
"""A chain that is fresh for this long has no backoff."""
HANDOVER_BACKOFF_SECONDS = 600.0
"""If a chain is stale on the member that it was handed to as well, all are taken to be slow."""
OFFER_SECONDS = 3.0
IMPAIRMENT_SECONDS = 600.0
"""Doubles with each further handover. Meanwhile the member gets chains only if no other can."""
OVERLOADED_CPU_SHARE = 0.8


class HeadFreshness:
    """Estimates whether the readers of a chain get answers for `latest`, as they compute it."""

    def __init__(self, now: float) -> None:
        self._samples: deque[tuple[float, int]] = deque(maxlen=64)
        """Times, with the last sequence number."""
        self._reports: deque[tuple[float, int]] = deque(maxlen=64)
        """The earliest start of each poll whose head the watermark has not reached, and that head."""
        self._start_time = self._poll_time = now
        self._fresh_time = self._stale_time = -math.inf

    def is_catching_up(self, now: float) -> bool:
        return now - self._fresh_time > BACKLOG_GRACE_SECONDS

    def observe_chain(
        self,
        sequence: int,
        report: ReportHead | None,
        watermark: int | None,
        is_at_head: Callable[[], bool],
        now: float,
    ) -> bool:
        """Return whether the head is stale."""
        if report is not None:
            times = (time for time, seen in reversed(self._samples) if seen < report.after_sequence)
            self._reports.append((next(times, self._start_time), report.head_block))
        self._samples.append((now, sequence))
        if self.is_catching_up(now) and not is_at_head():
            self._poll_time = now
            return False
        while self._reports and self._reports[0][1] <= (watermark or 0):
            self._poll_time = max(self._poll_time, self._reports.popleft()[0])
        if now - self._poll_time > MAX_REPORT_AGE_SECONDS:
            self._stale_time = now
        elif self._poll_time > self._start_time:
            self._fresh_time = now
        return now - self._stale_time < STALE_MEMORY_SECONDS


@dataclass
class _Backoff:
    retry_time: float = -math.inf
    seconds: float = MIN_BACKOFF_SECONDS
    stale_time: float = -math.inf


def compute_p_value(own_seconds: Sequence[float], peer_seconds: Sequence[float]) -> float:
    """Return the lowest one-sided p-value of Fisher's exact test, over the thresholds for a fast probe."""
    own, peer, p_value = sorted(own_seconds), sorted(peer_seconds), 1.0
    for threshold in (seconds + MIN_GAIN_SECONDS / 2 for seconds in peer):
        own_count = bisect_right(own, threshold)
        fast_count = own_count + bisect_right(peer, threshold)
        outcome_count = sum(
            math.comb(len(own), count) * math.comb(len(peer), fast_count - count)
            for count in range(own_count + 1)
        )
        p_value = min(p_value, outcome_count / math.comb(len(own) + len(peer), fast_count))
    return p_value


def list_faster_peers(own_seconds: Sequence[float], peer_seconds: Mapping[str, Sequence[float]]) -> list[str]:
    return [
        name
        for name, seconds in peer_seconds.items()
        if own_seconds
        and math.isfinite(max(seconds, default=math.inf))
        and statistics.fmean(own_seconds) > MIN_SPEEDUP * statistics.median(seconds) + MIN_GAIN_SECONDS
        and compute_p_value(own_seconds, seconds) <= MAX_P_VALUE
    ]


class HandoverPolicy:
    def __init__(self) -> None:
        self.probed_chain = ""
        self.handovers: dict[str, tuple[str, ...]] = {}
        self._backoffs: dict[str, _Backoff] = {}
        self._deadline = -math.inf
        """Of the running comparison, or of the offer in `handovers`."""
        self._impairment_end = -math.inf
        self._handover_count = 0

    def is_impaired(self, now: float) -> bool:
        return now < self._impairment_end

    def start_term(self, chain_key: str, is_handover: bool, now: float) -> None:
        self.handovers.pop(chain_key, None)
        self._backoffs[chain_key] = _Backoff(now + is_handover * HANDOVER_BACKOFF_SECONDS, stale_time=now)

    def set_comparison_deadline(self, deadline: float) -> None:
        self._deadline = deadline

    def update_policy(
        self,
        stale_loads: Mapping[str, float],
        own_seconds: Sequence[float],
        peer_seconds: Mapping[str, Sequence[float]],
        cpu_share: float,
        now: float,
    ) -> None:
        """`stale_loads` has the load of each stale chain. The probes are those of `probed_chain`."""
        for key, backoff in self._backoffs.items():
            if key in stale_loads:
                backoff.stale_time = now
            elif now - backoff.stale_time > RECOVERY_SECONDS:
                backoff.retry_time, backoff.seconds = -math.inf, MIN_BACKOFF_SECONDS
        due = [key for key in stale_loads if now >= self._backoffs[key].retry_time]
        if self.probed_chain in due and (peers := list_faster_peers(own_seconds, peer_seconds)):
            # The chains of an overloaded member would overload the next one, so they go one at a time.
            keys = [self.probed_chain] if cpu_share > OVERLOADED_CPU_SHARE else due
            self.handovers, self.probed_chain = dict.fromkeys(keys, tuple(peers)), ""
            if not self.is_impaired(now):
                self._impairment_end = now + IMPAIRMENT_SECONDS * 2 ** min(self._handover_count, 6)
                self._handover_count += 1
            self._deadline = now + OFFER_SECONDS
        elif now >= self._deadline or (self.probed_chain and self.probed_chain not in due):
            if self.probed_chain in due:
                backoff = self._backoffs[self.probed_chain]
                backoff.retry_time = now + backoff.seconds
                backoff.seconds = min(2 * backoff.seconds, MAX_BACKOFF_SECONDS)
                due.remove(self.probed_chain)
            ranks = {key: (self._backoffs[key].seconds, -stale_loads[key]) for key in due}
            self.handovers, self.probed_chain = {}, min(ranks, key=ranks.__getitem__, default="")
            self._deadline = now + MAX_COMPARISON_SECONDS * bool(self.probed_chain)
