from functools import partial
from unittest.mock import Mock

import pytest
from msgspec import UNSET

from chainfill.coordinator.maintenance.verification.check_rate import CheckRate
from chainfill.model.config.method_weights import get_method_weight


def build_check_rate(rate=UNSET, weights=None):
    get_weight = partial(get_method_weight, weights, "host")
    return CheckRate(Mock(block_check_calls_per_second=rate, get_weight=get_weight))


def get_rate(check_rate, now=0, limit=1_000, call_count=0, refused_count=0):
    check_rate.update_rate(Mock(requests_per_second=limit, refused_count=refused_count), call_count, now)
    return check_rate.rate


@pytest.mark.parametrize(
    ("limit", "call_count", "expected_rate"),
    [(1_000, 0, 100), (20, 0, 5), (1_000, 50_000, 2), (4, 50_000, 1)],
)
def test_default_rate_leaves_most_of_the_limit_and_of_a_quota(limit, call_count, expected_rate):
    assert get_rate(build_check_rate(), limit=limit, call_count=call_count) == expected_rate


def test_default_budget_is_weighted_and_a_configured_rate_is_not():
    assert build_check_rate(weights="alchemy").block_cost == pytest.approx(1 / 3 + 1 + 500 / 60 / 2)
    assert build_check_rate(40, "alchemy").block_cost == build_check_rate().block_cost == 2.5


def test_refusal_halves_the_rate_for_some_minutes():
    check_rate = build_check_rate(40)
    assert get_rate(check_rate, refused_count=7) == 40
    assert get_rate(check_rate, now=1, refused_count=8) == 20
    assert get_rate(check_rate, now=2, refused_count=8) < 21
    assert get_rate(check_rate, now=602, refused_count=8) == 40
