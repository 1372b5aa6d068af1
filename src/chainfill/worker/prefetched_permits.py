"""Permits that a worker takes ahead of its calls, to save a round trip for each. No I/O and no clock."""

from collections import defaultdict, deque

from chainfill.protocol import MIN_PREFETCH_LIFETIME_SECONDS
from chainfill.rpc.endpoints.observations import ChainIdCheck
from chainfill.rpc.endpoints.permits import (
    CallPurpose,
    CallReport,
    ObservationReport,
    Outcome,
    Permit,
    PermitRequest,
    build_release_report,
    lowers_trust,
)

_Key = tuple[str, bool, CallPurpose]


class PrefetchedPermits:
    def __init__(self) -> None:
        self.lifetime_seconds = MIN_PREFETCH_LIFETIME_SECONDS
        self._permits: defaultdict[_Key, deque[tuple[float, Permit]]] = defaultdict(deque)
        self._request_times: defaultdict[_Key, deque[float]] = defaultdict(deque)
        self._refilling_keys: set[_Key] = set()

    def take(self, request: PermitRequest, now: float) -> Permit | None:
        """Return a permit for `request`, or else set its `prefetch_count` from the recent requests."""
        if request.endpoint_index is not None or request.avoided_endpoints or request.call_count > 1:
            return None
        if request.is_background or request.allowed_endpoints:
            return None
        key = _get_key(request)
        permits, times = self._permits[key], self._request_times[key]
        while times and now - times[0] > self.lifetime_seconds:
            times.popleft()
        times.append(now)
        if permits and now - permits[-1][0] <= self.lifetime_seconds:
            return permits.pop()[1]
        # Requests that miss together must not each ask for the whole count.
        request.prefetch_count = len(times) - 1 if key not in self._refilling_keys else 0
        self._refilling_keys.add(key)
        return None

    def add(self, request: PermitRequest, permit: Permit, now: float) -> None:
        self._refilling_keys.discard(_get_key(request))
        self._permits[_get_key(request)].extend(
            (now, Permit(permit_id, permit.endpoint_index, 1, permit.limits, purpose=permit.purpose))
            for permit_id in permit.prefetched_ids
        )

    def release(self, now: float, outdated_chain: str | None = None) -> list[CallReport]:
        """Drop the expired permits and those of `outdated_chain`, and return the reports that refund them."""
        reports = []
        for (chain, *_), permits in self._permits.items():
            while permits and (chain == outdated_chain or now - permits[0][0] > self.lifetime_seconds):
                reports.append(build_release_report(chain, permits.popleft()[1]))
        return reports


def lowers_limits(report: CallReport) -> bool:
    """Tell whether permits from before `report` may allow or trust more than later ones would."""
    if isinstance(report, ObservationReport):
        has_failed = any(isinstance(item, ChainIdCheck) and item.mismatch for item in report.observations)
    else:
        has_failed = report.outcome is not Outcome.SUCCESS
    return has_failed or lowers_trust(report)


def _get_key(request: PermitRequest) -> _Key:
    return request.chain, request.is_topic_scan, request.get_purpose()
