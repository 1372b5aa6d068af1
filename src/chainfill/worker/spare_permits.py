"""Permits that a worker takes ahead of its calls, to save a round trip for each. No I/O and no clock."""

from collections import defaultdict, deque

from chainfill.rpc.permits import CallReport, Outcome, Permit, PermitRequest, build_release_report

LIFETIME_SECONDS = 1.0
"""Bounds the age of the endpoint's limits that a call goes by."""

_Key = tuple[str, bool]


class SparePermits:
    def __init__(self) -> None:
        self._permits: defaultdict[_Key, deque[tuple[float, Permit]]] = defaultdict(deque)
        self._request_times: defaultdict[_Key, deque[float]] = defaultdict(deque)
        self._refilling_keys: set[_Key] = set()

    def take(self, request: PermitRequest, now: float) -> Permit | None:
        """Return a permit for `request`, or else set its `spare_count` from the recent demand."""
        if request.endpoint_index is not None or request.avoided_endpoints or request.call_count > 1:
            return None
        key = _get_key(request)
        permits, times = self._permits[key], self._request_times[key]
        while times and now - times[0] > LIFETIME_SECONDS:
            times.popleft()
        times.append(now)
        if permits and now - permits[-1][0] <= LIFETIME_SECONDS:
            return permits.pop()[1]
        # Requests that miss together must not each ask for the whole demand.
        request.spare_count = len(times) - 1 if key not in self._refilling_keys else 0
        self._refilling_keys.add(key)
        return None

    def add(self, request: PermitRequest, permit: Permit, now: float) -> None:
        self._refilling_keys.discard(_get_key(request))
        self._permits[_get_key(request)].extend(
            (now, Permit(spare_id, permit.endpoint_index, 1, permit.limits)) for spare_id in permit.spare_ids
        )

    def release(self, now: float, outdated_chain: str | None = None) -> list[CallReport]:
        """Drop the expired permits and those of `outdated_chain`, and return the reports that refund them."""
        reports = []
        for (chain, _), permits in self._permits.items():
            while permits and (chain == outdated_chain or now - permits[0][0] > LIFETIME_SECONDS):
                reports.append(build_release_report(chain, permits.popleft()[1]))
        return reports


def lowers_limits(report: CallReport) -> bool:
    """Tell whether permits from before `report` may allow or trust more than later ones would."""
    return (
        report.outcome is not Outcome.SUCCESS
        or report.has_stray_logs
        or report.omission_count > 0
        or report.truncation_count is not None
        or report.missing_block is not None
    )


def _get_key(request: PermitRequest) -> _Key:
    return request.chain, request.is_topic_scan
