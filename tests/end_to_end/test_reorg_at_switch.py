"""F3: a 64-block reorg that removes factory creations lands between backfill and live.

The removed pools' addresses keep emitting on the new branch, where their events no longer match.
"""

import pytest

from chainfill.testbed.verification import GroundTruthMismatchError
from chainfill.testbed.waiting import wait_until
from tests.harness.ground_truth import assert_matches_ground_truth, require_equal

REORG_DEPTH = 64
STALLED_BLOCK = 99_000
"""In the last range of the backfill, and below the finalized block."""


def assert_removed_pools_are_gone(indexer, chain):
    (reorg,) = chain.list_reorgs()
    assert reorg["depth"] == REORG_DEPTH
    assert reorg["removed_children"]
    indexer.wait_for_paused_head(chain)
    for client in indexer.get_clients():
        events = client.list_events(address=reorg["removed_children"], timeout=30)
        require_equal("events of removed pools", events, [])
        assert client.list_children(address=reorg["removed_children"], timeout=30) == []

    # Once these blocks are finalized, merges rewrite their records.
    chain.run_action("mine", blocks=300)
    assert_matches_ground_truth(indexer, chain)


def run_scenario_with_open_backfill(testbed, planted_bug=None):
    """The follower has committed the abandoned blocks, while the last range of the backfill is missing."""
    stall = {"first_block": STALLED_BLOCK, "last_block": STALLED_BLOCK, "seconds": 600, "target": "events"}
    settings = {"chain.switch_reorg_depth": 0, "chain.block_time": 0, "provider.stalls": [stall]}
    simulator = testbed.start_simulator("f3", settings)
    chain = simulator.chain
    truth = chain.get("truth")
    indexer = testbed.start_cluster(simulator.config_path, planted_bug)
    status = indexer.wait_for_status(
        lambda status: status["child_count"] == truth["child_count"], "the children of the unfinalized blocks"
    )
    assert status["discovery_frontier"] > truth["to_block"] - REORG_DEPTH
    assert (status["watermark"] or 0) < STALLED_BLOCK

    chain.run_action("reorg", depth=REORG_DEPTH, creations="drop")
    chain.post("provider", stalls=[])

    assert_removed_pools_are_gone(indexer, chain)
    assert indexer.api.count_rollbacks() == 1


def test_reorg_before_the_last_range_of_the_backfill(testbed):
    run_scenario_with_open_backfill(testbed)


def test_reorg_right_after_the_first_head_blocks_are_served(testbed):
    simulator = testbed.start_simulator("f3")
    indexer = testbed.start_cluster(simulator.config_path)

    wait_until(simulator.chain.list_reorgs, "the profile's reorg", timeout=120)

    assert_removed_pools_are_gone(indexer, simulator.chain)


def test_removed_pools_return_without_the_rollback_of_children(testbed):
    with pytest.raises(GroundTruthMismatchError, match="events of removed pools"):
        run_scenario_with_open_backfill(testbed, planted_bug="keep_children_in_rollback")
