"""An unrecognized error for too many results must not pass for a rate limit."""

import pytest

from chainfill.model.config.model import Endpoint
from chainfill.rpc.endpoints.permits import ExchangeReport, Outcome, QueryShape
from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from chainfill.rpc.endpoints.state import EndpointState

SIGNATURE = 7
QUERY = QueryShape(1_000, 1_499, 1, 0)


def record_batch(state, failed_count, query=None, has_log_call=True):
    report = ExchangeReport("test", 0, call_count=4, batch_size=4, query=query, has_log_call=has_log_call)
    report.outcome = Outcome.UNKNOWN_ERROR if failed_count else Outcome.SUCCESS
    report.failed_count, report.error_signature = failed_count, SIGNATURE
    state.record_exchange(report, state.grant(4, False, False, 0.0), 0.0)


@pytest.fixture
def state():
    return EndpointState(Endpoint("http://127.0.0.1/", "node"), RateLimiter())


@pytest.mark.parametrize("has_log_call", [True, False])
def test_error_in_a_batch_is_a_rate_limit_only_without_log_queries(state, has_log_call):
    record_batch(state, failed_count=3, has_log_call=has_log_call)
    assert state.limiter.has_limit != has_log_call


@pytest.mark.parametrize("omission_count", [0, 1])
def test_later_success_shows_a_rate_limit_only_if_responses_are_complete(state, omission_count):
    state.trust.omission_count = omission_count
    for failed_count in (4, 0, 4):
        record_batch(state, failed_count, QUERY)
    assert state.limiter.has_limit != bool(omission_count)
