"""`chainfill plan` against the simulator's ground truth. benchmarks/plan_accuracy.py times real backfills."""

import asyncio

import pytest

from chainfill.cli.plan_steps import forecast_chains, format_forecast, load_chains
from chainfill.ingest.forecast import sampler
from chainfill.rpc.endpoints import rate_limiter
from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.simulator import Simulator

pytestmark = pytest.mark.slow

CHAIN = {"chain.block_count": 400_000, "chain.event_count": 150_000, "chain.block_time": 0}
FETCHED = 'required_assurance = "fetched"\nchain_id'


@pytest.fixture(scope="module")
def module_simulator(tmp_path_factory):
    with Simulator(tmp_path_factory.mktemp("plan"), "bursty,nested,portal", CHAIN) as simulator:
        yield simulator


@pytest.fixture
def simulator(module_simulator, monkeypatch):
    monkeypatch.setattr(rate_limiter, "INITIAL_RATE", 1000.0)
    defaults = module_simulator.chain.post("provider")
    module_simulator.chain.post("counters/reset")
    yield module_simulator
    module_simulator.chain.post("provider", **defaults)


def run_plan(simulator, tmp_path, rate=None, has_portal=False, **replacements):
    text = simulator.config_path.read_text()
    text = text if has_portal else text.replace("portal_url", "# portal_url")
    for old, new in replacements.items():
        text = text.replace(old, new)
    (path := tmp_path / "chainfill.toml").write_text(text)
    try:
        [forecast] = asyncio.run(forecast_chains(load_chains(path, None), rate, seed=1))
    finally:
        assert simulator.chain.get("counters")["calls"] <= sampler.MAX_CALL_COUNT
    return forecast


@pytest.mark.parametrize(
    "provider",
    [
        {"max_results": 200},
        {"max_block_range": 500, "dialect": "quicknode"},
        {"max_block_range": 3_333, "max_results": 300, "max_addresses": 100, "dialect": "unknown"},
        {"max_results": 200, "require_address": True},
    ],
)
def test_estimates_cover_the_truth(simulator, tmp_path, provider):
    simulator.chain.post("provider", **provider)
    forecast = run_plan(simulator, tmp_path, rate=10, chain_id=FETCHED)
    assert forecast.sample_call_count == simulator.chain.get("counters")["calls"]
    event_count, floor = (
        simulator.chain.get(name, to_block=forecast.last_block) for name in ("truth", "floor")
    )
    assert forecast.event_count.low <= event_count["event_count"] <= forecast.event_count.high
    assert event_count["event_count"] / 2 < forecast.event_count.expected < 2 * event_count["event_count"]
    assert 0.6 * floor["calls"] < forecast.recheck_calls["eth_getLogs"].expected < 2 * floor["calls"]
    assert (forecast.max_block_range or 0) == pytest.approx(provider.get("max_block_range", 0), rel=0.15)
    assert forecast.backfill_seconds.high > floor["calls"] / 10
    assert "Time at 10 calls/s" in format_forecast(forecast)


def test_short_history_is_counted_exactly(simulator, tmp_path):
    forecast = run_plan(simulator, tmp_path, chain_id="end_block = 30000\nchain_id")
    truth = simulator.chain.get("truth", to_block=30_000)
    assert forecast.event_count.low == forecast.event_count.high == truth["event_count"] > 0
    assert forecast.child_count == truth["child_count"]
    assert not forecast.head_calls_per_day


def test_portal_replaces_most_calls(simulator, tmp_path):
    simulator.chain.post("provider", max_block_range=10)
    forecast = run_plan(simulator, tmp_path, rate=10, has_portal=True, chain_id=FETCHED)
    assert (forecast.portal.first_block, forecast.portal.last_block) == (0, forecast.last_block)
    assert forecast.portal.calls.low < 1_000 < 40_000 < forecast.backfill_calls["eth_getLogs"].expected
    assert 50 < forecast.portal.download_bytes.expected / forecast.event_count.expected < 300
    assert "Backfill without the portal" in format_forecast(forecast)

    simulator.chain.post("counters/reset")
    forecast = run_plan(simulator, tmp_path, has_portal=True, datasets="datasets/unknown")
    assert forecast.portal is None
    assert "The portal would not be used: HTTP 404" in format_forecast(forecast)


def test_default_backfill_includes_the_recheck_also_with_a_portal(simulator, tmp_path):
    simulator.chain.post("provider", max_block_range=10)
    forecast = run_plan(simulator, tmp_path, rate=10, has_portal=True)
    floor = simulator.chain.get("floor", to_block=forecast.last_block)["calls"]
    assert not forecast.recheck_calls
    assert 1.5 * floor < forecast.backfill_calls["eth_getLogs"].expected < 4 * floor
    assert 0.6 * floor < forecast.portal.calls.expected < 2 * floor
    assert "include the recheck" in format_forecast(forecast)


def test_hidden_cap_lowers_no_estimate(simulator, tmp_path):
    simulator.chain.post("provider", hidden_result_cap=100)
    forecast = run_plan(simulator, tmp_path)
    assert forecast.max_results == 100
    assert forecast.event_count.expected > simulator.chain.get("truth")["event_count"] / 2


def test_proofs_add_a_query_for_each_block_of_an_unknown_chain(simulator, tmp_path):
    forecast = run_plan(simulator, tmp_path, chain_id='required_assurance = "proven"\nchain_id')
    queries = forecast.backfill_calls["eth_getLogs"]
    assert forecast.last_block < queries.low < queries.high < 1.5 * forecast.last_block
    assert queries.high > 1.4 * forecast.last_block


def test_missing_timestamps_and_proofs_add_headers(simulator, tmp_path):
    def count_headers(**replacements):
        simulator.chain.post("counters/reset")
        return run_plan(simulator, tmp_path, **replacements).backfill_calls["eth_getBlockByNumber"].expected

    assert count_headers(chain_id='required_assurance = "proven"\nchain_id') > 400_000
    simulator.chain.post("provider", timestamp_form="absent")
    assert 20_000 < count_headers() < 150_000
    assert count_headers(chain_id="block_timestamps = false\nchain_id") < 1_000


@pytest.mark.parametrize(
    ("provider", "message"),
    [
        ({"other_network": {"chain_id": 5}}, "serves chain id 5"),
        ({"pruned_before": 1_000}, "lacks the logs of block 0"),
        ({"outage": "http"}, "cannot be sampled.*503"),
        ({"quota_calls": 20}, "cannot be sampled.*Payment Required"),
    ],
)
def test_unusable_provider_is_named(simulator, tmp_path, provider, message):
    simulator.chain.post("provider", **provider)
    with pytest.raises(ChainfillError, match=message):
        run_plan(simulator, tmp_path)


def test_failing_calls_count_against_the_budget(simulator, tmp_path, monkeypatch):
    monkeypatch.setattr(sampler, "MAX_ATTEMPTS", 100)
    simulator.chain.post("provider", max_results=50, html_error_share=0.4)
    assert run_plan(simulator, tmp_path).sample_call_count == sampler.MAX_CALL_COUNT
