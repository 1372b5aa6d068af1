"""Permits that a worker takes ahead of its calls, to save a round trip for each. No I/O and no clock."""

from collections import defaultdict, deque

from chainfill.model.config.method_weights import LOGS_METHOD
from chainfill.protocol import MIN_PREFETCH_LIFETIME_SECONDS
from chainfill.rpc.endpoints.observations import ChainIdCheck
from chainfill.rpc.endpoints.permits import (
    HEAD_PRIORITY,
    CallPurpose,
    CallReport,
    EndpointLimits,
    ExchangeReport,
    ObservationReport,
    Outcome,
    Permit,
    PermitRequest,
    build_release_report,
    lowers_trust,
)

REFILL_SHARE = 0.3
"""Of a lifetime's calls. With fewer permits left, one call asks the leader while the others use those."""

_Key = tuple[str, bool, CallPurpose, int | None]


class PrefetchedPermits:
    def __init__(self) -> None:
        self.lifetime_seconds = MIN_PREFETCH_LIFETIME_SECONDS
        self._permits: defaultdict[_Key, deque[tuple[float, Permit]]] = defaultdict(deque)
        self._request_times: defaultdict[_Key, deque[float]] = defaultdict(deque)
        self._refills: dict[_Key, PermitRequest] = {}
        """The open request that asks for more."""

    def take(self, request: PermitRequest, now: float) -> Permit | None:
        """Return a permit for `request`, or else set its `prefetch_count` from the recent requests."""
        if not _is_routine(request):
            return None
        key = _get_key(request)
        permits, times = self._permits[key], self._request_times[key]
        while times and now - times[0] > self.lifetime_seconds:
            times.popleft()
        recent_count = len(times)
        times.append(now)
        # `release` refunds the expired ones, which are the first.
        expired_count = sum(now - grant_time > self.lifetime_seconds for grant_time, _ in permits)
        valid_count = len(permits) - expired_count
        if valid_count <= int(REFILL_SHARE * recent_count) and key not in self._refills:
            request.prefetch_count, self._refills[key] = recent_count - valid_count, request
            return None
        if not valid_count:
            return None
        permit = permits[expired_count][1]
        del permits[expired_count]
        return permit

    def add(self, request: PermitRequest, permit: Permit, now: float) -> None:
        self.end_request(request)
        prefetched = Permit(
            permit.prefetch_id, permit.endpoint_index, 1, permit.limits, purpose=permit.purpose
        )
        self._permits[_get_key(request)].extend([(now, prefetched)] * permit.prefetch_count)

    def end_request(self, request: PermitRequest) -> None:
        if self._refills.get(_get_key(request)) is request:
            del self._refills[_get_key(request)]

    def are_outdated_by(self, report: CallReport) -> bool:
        """Also True if there are none, since the leader may then be pacing the calls by their reports."""
        if not lowers_limits(report):
            return False
        if not isinstance(report, ExchangeReport) or lowers_trust(report):
            return True
        held_permits = [
            permit
            for (chain, *_), permits in self._permits.items()
            if chain == report.chain
            for _, permit in permits
            if permit.endpoint_index == report.endpoint_index
        ]
        return not (held_permits and all(_is_expected(report, permit.limits) for permit in held_permits))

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


def _is_expected(report: ExchangeReport, limits: EndpointLimits) -> bool:
    """A range that exceeds a known cap, or the slower of two hedged calls, changes no limit."""
    if report.refused_count or report.has_timed_out or report.needs_probe:
        return False
    if report.outcome is Outcome.TOO_MANY_RESULTS:
        return (report.stated_limit, report.uncapped_range) == (limits.max_results, limits.uncapped_range)
    is_quick = report.latency < limits.hedge_delay
    return report.outcome is Outcome.CANCELLED and is_quick and not report.failed_count


def _is_routine(request: PermitRequest) -> bool:
    """Tell whether `request` needs neither its position in the leader's queue nor the current limits."""
    if request.call_count != 1 or request.is_background:
        return False
    if request.endpoint_index is None:
        return not (request.avoided_endpoints or request.allowed_endpoints)
    return (
        request.purpose is CallPurpose.RECHECK
        and request.method == LOGS_METHOD
        and request.priority != HEAD_PRIORITY
    )


def _get_key(request: PermitRequest) -> _Key:
    return request.chain, request.is_topic_scan, request.get_purpose(), request.endpoint_index
