import pytest

from chainfill.rpc.endpoints.observations import ChainIdCheck, Omission, Truncation
from chainfill.rpc.endpoints.permits import (
    EndpointLimits,
    ExchangeReport,
    ObservationReport,
    Outcome,
    Permit,
    PermitRequest,
)
from chainfill.worker.prefetched_permits import PrefetchedPermits, lowers_limits


def build_permit(*prefetched_ids):
    return Permit(99, 0, 1, EndpointLimits(), prefetched_ids=list(prefetched_ids))


def build_permits(*permit_ids):
    permits = PrefetchedPermits()
    permits.add(PermitRequest("a", 0), build_permit(*permit_ids), 0)
    return permits


def test_request_asks_for_as_many_permits_as_recent_calls():
    permits, requests = PrefetchedPermits(), [PermitRequest("a", 0) for _ in range(4)]
    for request, now in zip(requests, (0, 0.1, 0.2, 10), strict=True):
        assert permits.take(request, now) is None
        permits.add(request, build_permit(), now)
    assert [request.prefetch_count for request in requests] == [0, 1, 2, 0]


def test_only_one_open_request_asks_for_permits():
    permits, requests = build_permits(1), [PermitRequest("a", 0) for _ in range(3)]
    for request in requests:
        permits.take(request, 0)
    assert [request.prefetch_count for request in requests] == [0, 1, 0]


def test_each_permit_is_used_or_refunded_once():
    permits = build_permits(1, 2, 3)
    used = permits.take(PermitRequest("a", 500), 0.1)
    assert permits.release(0.2) == []
    assert permits.take(PermitRequest("a", 500), permits.lifetime_seconds + 0.1) is None
    refunds = permits.release(permits.lifetime_seconds + 0.1)
    assert sorted([used.permit_id, *(report.permit_id for report in refunds)]) == [1, 2, 3]
    assert {(report.outcome, report.call_count) for report in refunds} == {(Outcome.CANCELLED, 0)}


@pytest.mark.parametrize(
    "fields",
    [
        {"chain": "b"},
        {"endpoint_index": 0},
        {"avoided_endpoints": 1},
        {"call_count": 2},
        {"is_topic_scan": True},
    ],
)
def test_permits_serve_only_equivalent_requests(fields):
    assert build_permits(1).take(PermitRequest(**{"chain": "a", "priority": 0} | fields), 0) is None


def test_rejections_and_contradictions_outdate_the_permits_of_their_chain():
    assert not lowers_limits(ExchangeReport("a", 0, log_count=9000))
    assert lowers_limits(ExchangeReport("a", 0, outcome=Outcome.RATE_LIMITED))
    for observation in (Omission(), Truncation(1000), ChainIdCheck("it serves chain id 2")):
        assert lowers_limits(ObservationReport("a", 0, (observation,)))
    permits = build_permits(1)
    assert permits.release(0, "b") == []
    assert len(permits.release(0, "a")) == 1
    assert permits.take(PermitRequest("a", 0), 0) is None
