"""Weights by method: the setting, and the pacing against a provider that limits their sum."""

import itertools

import pytest

from chainfill.model.config.endpoints import build_endpoints
from chainfill.model.config.errors import ConfigError
from chainfill.rpc.endpoints.permits import Outcome
from tests.rpc.rate_model import TokenBucket
from tests.rpc.test_endpoint_pool import Driver, build_chain

RECEIPTS, HEADER, LOGS = "eth_getBlockReceipts", "eth_getBlockByNumber", "eth_getLogs"
ALCHEMY_UNITS = {RECEIPTS: 500, HEADER: 20, LOGS: 60}


@pytest.mark.parametrize(
    ("entry", "expected_weights"),
    [
        ("https://base-mainnet.g.alchemy.com/v2/key", (1, 500 / 60, 20 / 60)),
        ("https://MAINNET.infura.io:443/v3/key", (1, 1000 / 255, 80 / 255)),
        ("https://alchemy.com.example.org/alchemy.com", (1, 1, 1)),
        ("http://[::1]:8545", (1, 1, 1)),
        ({"url": "https://base-mainnet.g.alchemy.com", "method_weights": "equal"}, (1, 1, 1)),
        ({"url": "http://gateway", "method_weights": "alchemy"}, (1, 500 / 60, 20 / 60)),
        ({"url": "http://gateway", "method_weights": {RECEIPTS: 4}}, (1, 4, 1)),
        ({"url": "http://gateway", "method_weights": {LOGS: 50, "default": 10}}, (1, 0.2, 0.2)),
    ],
)
def test_weights_come_from_the_setting_or_the_host(entry, expected_weights):
    [endpoint] = build_endpoints([entry], "rpc_urls")
    assert tuple(map(endpoint.get_weight, (LOGS, RECEIPTS, HEADER))) == pytest.approx(expected_weights)


@pytest.mark.parametrize(
    "value",
    ["alchemi", {}, {LOGS: 0}, {LOGS: float("nan")}, {"getLogs": 2}, {"eth_getlogs": 2}, {LOGS: 1e6}, 3],
)
def test_invalid_weights_are_refused(value):
    with pytest.raises(ConfigError, match=r"rpc_urls\[0\].method_weights"):
        build_endpoints([{"url": "http://gateway", "method_weights": value}], "rpc_urls")


def measure_phases(driver, provider, methods, phase_seconds):
    """Send one method in each phase. Return the accepted units and the refused calls of each."""
    results = []
    for method in methods:
        end_time, accepted_units, refused_count = driver.now + phase_seconds, 0, 0
        while driver.now < end_time:
            permit = driver.acquire(method=method)
            is_accepted = provider.accept(driver.now, ALCHEMY_UNITS[method])
            outcome = Outcome.SUCCESS if is_accepted else Outcome.RATE_LIMITED
            driver.finish(permit, outcome, method_counts={method: 1}, refused_count=int(not is_accepted))
            accepted_units += ALCHEMY_UNITS[method] * is_accepted
            refused_count += not is_accepted
        results.append((accepted_units, refused_count))
    return results


def test_learned_rate_holds_when_the_mix_of_methods_changes():
    driver, provider = Driver(build_chain(method_weights="alchemy")), TokenBucket(3000)
    measure_phases(driver, provider, [LOGS], 30)
    methods = itertools.islice(itertools.cycle([RECEIPTS, HEADER, LOGS]), 12)
    results = measure_phases(driver, provider, methods, 5)
    assert min(units for units, _ in results) > 0.8 * 3000 * 5
    assert sum(refused_count for _, refused_count in results) < 15


def test_configured_limit_counts_requests_whatever_their_weight():
    driver = Driver(build_chain(method_weights="alchemy", max_requests_per_second=10))
    methods = [RECEIPTS, HEADER]
    for method, (units, _) in zip(
        methods, measure_phases(driver, TokenBucket(1e6), methods, 20), strict=True
    ):
        assert 190 <= units / ALCHEMY_UNITS[method] <= 202
    weights = {
        entry.method: entry.weight / entry.count for entry in driver.pool.describe_endpoints("test")[0].calls
    }
    assert weights == pytest.approx({RECEIPTS: 500 / 60, HEADER: 20 / 60}, rel=1e-3)
