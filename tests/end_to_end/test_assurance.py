"""The recheck and the required level, on simulated chains with children."""

import pytest
import tomlkit

from chainfill.testbed.http import request_json
from tests.end_to_end.test_apply import apply_config
from tests.harness.ground_truth import assert_matches_ground_truth

SETTINGS = {
    "chain.block_count": 60_000,
    "chain.event_count": 150_000,
    "chain.child_count": 300,
    "chain.block_time": 0,
    "provider.max_results": 1_000,
    "provider.requests_per_second": None,
}
TWO_ENDPOINTS = ["--endpoint=default"] * 2
FAULTY_BLOCKS = {"first_block": 2_000, "last_block": 58_000}
OMITTED_BLOCKS = FAULTY_BLOCKS | {"unit": "block", "share": 0.001, "routes": ["logs"]}
RARE_LOGS = FAULTY_BLOCKS | {"unit": "log", "share": 0.0002, "routes": ["logs", "receipts"]}


def format_config(simulator, endpoint_indexes=None, endpoint_options=None, **options):
    """The block check is off, so that only the recheck can find a fault."""
    config = tomlkit.parse(simulator.config_path.read_text())
    chain = config["chains"]["sim"]
    urls = [url for index, url in enumerate(chain["rpc_urls"]) if index in (endpoint_indexes or [index])]
    endpoint_options = {"block_check_calls_per_second": 0, **(endpoint_options or {})}
    chain.update(options, rpc_urls=[{"url": url, **endpoint_options} for url in urls])
    return tomlkit.dumps(config)


def write_config(testbed, simulator, endpoint_indexes=None, **options):
    path = testbed.directory / "indexer.toml"
    path.write_text(format_config(simulator, endpoint_indexes, **options))
    return path


def wait_for_recheck(indexer, chain, timeout=120):
    last_block = chain.get_status()["finalized_block"]
    return indexer.wait_for_status(
        lambda status: (status["rechecked_block"] or 0) >= last_block, "the end of the recheck", timeout
    )


def count_log_calls(chain, **parameters):
    return chain.get("counters", **parameters)["calls_by_method"].get("eth_getLogs", 0)


@pytest.mark.parametrize(
    "faults",
    [[OMITTED_BLOCKS], [RARE_LOGS, RARE_LOGS | {"action": "alter", "share": 0.0003, "first_block": 30_000}]],
    ids=["omitted_blocks", "only_the_root_shows_it"],
)
def test_honest_second_endpoint_makes_the_store_exact_within_two_minutes(testbed, faults):
    """The faulty endpoint serves the backfill's ranges alone, so the store is wrong for certain."""
    simulator = testbed.start_simulator("small", SETTINGS, arguments=TWO_ENDPOINTS)
    chain, truth = simulator.chain, simulator.chain.get("truth")
    request_json(f"{chain.url}/control/sim/provider", {"endpoint": 0}, {"log_faults": faults})
    # Otherwise admission refuses the endpoint whenever one of its random samples is a faulty block.
    config_path = write_config(testbed, simulator, [0], endpoint_options={"history_start_block": 0})
    indexer = testbed.start_indexer(config_path)
    assert indexer.wait_for_paused_head(chain)["event_count"] < truth["event_count"]
    indexer.stop()
    write_config(testbed, simulator)
    indexer.start().wait_for_status(
        lambda status: status["event_count"] == truth["event_count"], "the missing events", timeout=120
    )
    wait_for_recheck(indexer, chain)
    assert_matches_ground_truth(indexer, chain)


def test_second_endpoint_disputes_a_proof_against_a_false_root(testbed):
    """The faulty endpoint's root and bloom fit its incomplete receipts, under the right block hash.

    Where it omits a block's last log, the other endpoint may as well have added one. That block is refused.
    """
    settings = SETTINGS | {"chain.block_count": 1_000, "chain.event_count": 3_000, "chain.child_count": 10}
    simulator = testbed.start_simulator("small", settings, arguments=TWO_ENDPOINTS)
    chain, truth = simulator.chain, simulator.chain.get("truth")
    fault = {"first_block": 400, "last_block": 430, "unit": "log", "share": 0.2}
    request_json(f"{chain.url}/control/sim/provider", {"endpoint": 0}, {"log_faults": [fault]})
    indexer = testbed.start_indexer(write_config(testbed, simulator, [0], required_assurance="proven"))
    assert indexer.wait_for_paused_head(chain)["event_count"] < truth["event_count"]
    indexer.stop()
    write_config(testbed, simulator)
    status = indexer.start().wait_for_status(
        lambda status: "remove the faulty one" in (status["stall_reason"] or ""), "the refusal", timeout=120
    )
    assert 399 <= status["watermark"] < 430
    events = indexer.api.list_events(to_block=status["watermark"])
    assert len(events) == chain.get("truth", to_block=status["watermark"])["event_count"]
    apply_config(testbed, indexer, format_config(simulator, [1]))
    indexer.wait_for_status(
        lambda status: status["event_count"] == truth["event_count"], "the missing events", timeout=120
    )
    assert_matches_ground_truth(indexer, chain)


def test_recheck_survives_failovers_and_ends_near_the_floor(testbed):
    simulator = testbed.start_simulator("small", SETTINGS | {"provider.max_results": 250})
    chain = simulator.chain
    indexer = testbed.start_cluster(write_config(testbed, simulator, recheck=False))
    last_block = indexer.wait_for_paused_head(chain)["finalized_block"]
    floor_calls = chain.get("floor", to_block=last_block)["calls"]
    chain.post("provider", requests_per_second=floor_calls / 25)
    chain.post("counters/reset")
    apply_config(testbed, indexer, format_config(simulator, required_assurance="rechecked"))
    rechecked_block = 0
    for role in "coordinator", "worker":
        status = indexer.wait_for_status(
            lambda status, previous=rechecked_block: (status["rechecked_block"] or 0) > previous, "progress"
        )
        rechecked_block = status["rechecked_block"]
        assert rechecked_block < last_block, "the recheck ended before the fault"
        assert status["watermark"] >= last_block, "the previous config answers until all blocks are rechecked"
        assert indexer.signal_processes(role)
        assert indexer.api.get_status()["rechecked_block"] >= rechecked_block
    wait_for_recheck(indexer, chain)
    assert floor_calls <= count_log_calls(chain) - chain.get("counters")["refused_calls"] <= 1.5 * floor_calls
    assert_matches_ground_truth(indexer, chain)


def test_recheck_resumes_after_an_outage(testbed):
    simulator = testbed.start_simulator("small", SETTINGS | {"provider.max_results": 250})
    chain = simulator.chain
    indexer = testbed.start_indexer(write_config(testbed, simulator, recheck=False))
    last_block = indexer.wait_for_paused_head(chain)["finalized_block"]
    chain.post("provider", requests_per_second=40)
    apply_config(testbed, indexer, format_config(simulator, required_assurance="rechecked"))
    indexer.wait_for_status(lambda status: status["rechecked_block"], "the start of the recheck")
    chain.post("provider", outage="http")
    status = indexer.wait_for_status(lambda status: status["stall_reason"], "the outage")
    assert status["rechecked_block"] < last_block
    chain.post("provider", outage="none", requests_per_second=None)
    wait_for_recheck(indexer, chain, timeout=60)


def test_required_level_holds_the_watermark_until_it_is_lowered(testbed):
    simulator = testbed.start_simulator(
        "small", SETTINGS | {"chain.block_count": 3_000, "chain.event_count": 9_000}
    )
    chain = simulator.chain
    fault = {"first_block": 1_500, "last_block": 1_600, "routes": ["receipts"]}
    chain.post("provider", log_faults=[fault])
    indexer = testbed.start_indexer(write_config(testbed, simulator, required_assurance="proven"))
    status = indexer.wait_for_status(lambda status: status["stall_reason"], "the stall")
    assert "Add an endpoint" in status["stall_reason"]
    status = indexer.wait_for_watermark(1_499)
    assert status["proven_block"] == status["watermark"] <= 1_600
    config = tomlkit.parse(format_config(simulator))
    config["chains"]["sim"]["rpc_urls"][0]["history_start_block"] = 0  # Admission misses the receipts too.
    apply_config(testbed, indexer, tomlkit.dumps(config))
    assert_matches_ground_truth(indexer, chain)
    assert indexer.api.get_status()["proven_block"] == status["proven_block"]
