"""F1: a pool created at block 31,200,000 is not missed, although its discovery is the slowest request."""

import pytest

from chainfill.testbed.timeline import strip_finalized_label
from chainfill.testbed.verification import GroundTruthMismatchError, split_blocks
from chainfill.testbed.waiting import wait_until
from tests.harness.configs import edit_config, set_fetched_level
from tests.harness.ground_truth import assert_matches_ground_truth, require_equal

CREATION_BLOCK = 31_200_000
QUIET_SECONDS = 3


def wait_for_idle_workers(chain):
    """Return once the provider holds a request and has served no historical event for a while."""
    wait_until(lambda: chain.get("counters")["stalled_requests"], "a stalled request", timeout=180)
    served_counts = []

    def is_idle():
        served_counts.append(chain.get("served")["events_served"])
        return len(served_counts) > 1 and served_counts[-1] == served_counts[-2] > 0

    wait_until(is_idle, "the workers to finish all other ranges", timeout=180, interval=QUIET_SECONDS)


def run_scenario(testbed, stall_target, provider_settings, planted_bug=None, is_rechecked=False):
    stall = {
        "first_block": CREATION_BLOCK,
        "last_block": CREATION_BLOCK,
        "seconds": 600,
        "target": stall_target,
    }
    settings = {"chain.block_time": 0, "provider.stalls": [stall], **provider_settings}
    simulator = testbed.start_simulator("f1", settings)
    chain = simulator.chain
    (pool,) = chain.list_children(from_block=CREATION_BLOCK, to_block=CREATION_BLOCK)
    expected_events = [
        event
        for first_block, last_block in split_blocks(CREATION_BLOCK, chain.get_status()["head_block"], 8)
        for event in chain.list_events(from_block=first_block, to_block=last_block, source=pool["source"])
        if event["address"] == pool["address"]
    ]
    assert expected_events[-1]["block_number"] > CREATION_BLOCK + 1_000_000

    if not is_rechecked:  # The recheck would find the events that a faulty gate misses.
        edit_config(simulator.config_path, set_fetched_level)
    indexer = testbed.start_cluster(simulator.config_path, planted_bug)
    wait_for_idle_workers(chain)
    status = indexer.api.get_status()
    assert (status["discovery_frontier"] or 0) < CREATION_BLOCK
    assert indexer.api.get_if_available("events", to_block=CREATION_BLOCK, timeout=0) is None

    chain.post("provider", stalls=[])
    indexer.wait_for_head(timeout=180)

    events = indexer.api.list_events(address=pool["address"], timeout=30)
    require_equal("events of the pool", [strip_finalized_label(event) for event in events], expected_events)
    assert_matches_ground_truth(indexer, chain)


@pytest.mark.parametrize("is_rechecked", [False, True])
def test_pool_is_complete_when_the_discovery_pass_is_late(testbed, is_rechecked):
    run_scenario(testbed, "discovery", {}, is_rechecked=is_rechecked)


def test_pool_is_complete_when_later_ranges_of_a_combined_scan_finish_first(testbed):
    """Under a range cap one scan serves both timelines, so only the commit waits for the frontier."""
    run_scenario(testbed, "all", {"provider.max_block_range": 50_000})


def test_pool_is_missed_without_the_discovery_gate(testbed):
    with pytest.raises(GroundTruthMismatchError, match="events of the pool"):
        run_scenario(testbed, "discovery", {}, planted_bug="remove_discovery_gate")
