import pytest

from chainfill.rpc.endpoints.observations import ChainIdCheck, Omission, Truncation
from chainfill.rpc.endpoints.permits import (
    HEAD_PRIORITY,
    CallPurpose,
    EndpointLimits,
    ExchangeReport,
    ObservationReport,
    Outcome,
    Permit,
    PermitRequest,
)
from chainfill.worker.prefetched_permits import PrefetchedPermits, lowers_limits


def build_permit(prefetch_count=0):
    return Permit(99, 0, 1, EndpointLimits(), prefetch_count=prefetch_count, prefetch_id=100)


def build_permits(prefetch_count):
    permits = PrefetchedPermits()
    permits.add(PermitRequest("a", 0), build_permit(prefetch_count), 0)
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
    permits = build_permits(3)
    used = permits.take(PermitRequest("a", 500), 0.1)
    assert permits.release(0.2) == []
    assert permits.take(PermitRequest("a", 500), permits.lifetime_seconds + 0.1) is None
    refunds = permits.release(permits.lifetime_seconds + 0.1)
    assert [used.permit_id, *(report.permit_id for report in refunds)] == [100] * 3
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


@pytest.mark.parametrize(
    ("fields", "is_served"),
    [
        ({}, True),
        ({"endpoint_index": 1}, False),
        ({"endpoint_index": None}, False),
        ({"call_count": 0}, False),
        ({"is_background": True}, False),
        ({"priority": HEAD_PRIORITY}, False),
        ({"method": "eth_getBlockByNumber"}, False),
        ({"purpose": CallPurpose.ADMISSION}, False),
    ],
)
def test_permits_of_a_recheck_serve_only_its_range_queries_to_the_same_endpoint(fields, is_served):
    defaults = {"chain": "a", "priority": 0, "endpoint_index": 0, "purpose": CallPurpose.RECHECK}
    permits = PrefetchedPermits()
    permits.add(PermitRequest(**defaults), build_permit(1), 0)
    assert (permits.take(PermitRequest(**defaults | fields), 0) is not None) is is_served


def test_rejections_and_contradictions_outdate_the_permits_of_their_chain():
    assert not lowers_limits(ExchangeReport("a", 0, log_count=9000))
    assert lowers_limits(ExchangeReport("a", 0, outcome=Outcome.RATE_LIMITED))
    for observation in (Omission(), Truncation(1000), ChainIdCheck("it serves chain id 2")):
        assert lowers_limits(ObservationReport("a", 0, (observation,)))
    permits = build_permits(1)
    assert permits.release(0, "b") == []
    assert len(permits.release(0, "a")) == 1
    assert permits.take(PermitRequest("a", 0), 0) is None


def test_steady_calls_rarely_ask_the_leader_and_none_waits_for_the_request_of_another():
    permits, open_requests, request_times = PrefetchedPermits(), [], []
    for now in (index / 100 for index in range(1_000)):
        permits.release(now)
        while open_requests and now - open_requests[0][0] >= 0.1:
            _, request = open_requests.pop(0)
            permits.add(request, build_permit(request.prefetch_count), now)
        if permits.take(request := PermitRequest("a", 0), now) is None:
            open_requests.append((now, request))
            request_times.append((now, request.prefetch_count))
    steady_counts = [count for now, count in request_times if now >= 2]
    assert 0 < len(steady_counts) <= 12
    assert 0 not in steady_counts


def test_a_cancelled_request_does_not_block_the_next_refill():
    permits, requests = PrefetchedPermits(), [PermitRequest("a", 0) for _ in range(2)]
    permits.take(requests[0], 0)
    permits.end_request(requests[0])
    permits.take(requests[1], 0)
    assert requests[1].prefetch_count == 1


@pytest.mark.parametrize(
    ("fields", "is_outdated"),
    [
        ({"outcome": Outcome.TOO_MANY_RESULTS, "stated_limit": 10_000}, False),
        ({"outcome": Outcome.TOO_MANY_RESULTS, "stated_limit": 5_000}, True),
        ({"outcome": Outcome.TOO_MANY_RESULTS}, True),
        ({"outcome": Outcome.TOO_MANY_RESULTS, "stated_limit": 10_000, "refused_count": 1}, True),
        ({"outcome": Outcome.TOO_MANY_RESULTS, "stated_limit": 10_000, "has_unrequested_logs": True}, True),
        ({"outcome": Outcome.CANCELLED, "latency": 0.3}, False),
        ({"outcome": Outcome.CANCELLED, "latency": 10}, True),
        ({"outcome": Outcome.CANCELLED, "failed_count": 1}, True),
        ({"outcome": Outcome.RANGE_TOO_WIDE}, True),
    ],
)
def test_only_a_failure_that_the_limits_predict_keeps_the_permits(fields, is_outdated):
    report = ExchangeReport("a", 0, call_count=1, **fields)
    assert build_permits(1).are_outdated_by(report) is is_outdated
    assert PrefetchedPermits().are_outdated_by(report)
