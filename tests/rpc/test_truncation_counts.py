"""A truncated response limits later queries only while a result cap may explain it."""

import pytest

from chainfill.model.config.model import Endpoint
from chainfill.rpc.endpoints.limits import INFERRED_LIMIT_LIFETIME
from chainfill.rpc.endpoints.observations import Omission, Truncation
from chainfill.rpc.endpoints.permits import ExchangeReport
from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from chainfill.rpc.endpoints.state import EndpointState

MAX_LOG_COUNT = 5_000


def create_state(*observations):
    state = EndpointState(Endpoint("http://127.0.0.1", "node"), RateLimiter(None))
    for observation in observations:
        state.record_observation(observation, 0.0)
    state.caps.record_success(ExchangeReport("test", 0, log_count=MAX_LOG_COUNT))
    return state


@pytest.mark.parametrize(
    ("log_count", "omission_count", "expected_count"),
    [(17, 1, 997), (17, 0, 17), (100, 1, 100), (4_321, 1, 4_321)],
)
def test_count_of_one_block_is_ignored_if_omissions_explain_it(log_count, omission_count, expected_count):
    observations = [
        Truncation(log_count, is_disruptive=True, has_single_block=True),
        *[Omission()] * omission_count,
    ]
    state, successor = create_state(Truncation(997, is_disruptive=True), *observations), create_state()
    successor.trust.import_state(state.trust.export_state())
    assert state.get_limits().truncation_count == successor.get_limits().truncation_count == expected_count
    assert state.get_limits().max_results == 997


def test_result_cap_expires_unless_it_is_confirmed():
    state = create_state(Truncation(2, is_disruptive=True))
    assert state.get_limits().max_results == 2
    state.caps.expire_limits(INFERRED_LIMIT_LIFETIME + 1)
    assert (state.get_limits().max_results, state.get_limits().truncation_count) == (MAX_LOG_COUNT, 2)
