"""SIGKILL of every process in the middle of a backfill."""

import time
from bisect import bisect_left

import pytest

from tests.harness.configs import disable_block_check, edit_config, set_fetched_level
from tests.harness.ground_truth import assert_matches_ground_truth

# The rate limit spreads the backfill over many commits, however fast the machine is.
SETTINGS = {
    "chain.block_count": 1_000_000,
    "chain.event_count": 600_000,
    "chain.block_time": 0,
    "chain.child_count": 2000,
    "provider.max_results": 1000,
    "provider.requests_per_second": 40,
}
MAX_OVERLAP_BLOCKS = 64
"""A task's first request overlaps the saved blocks, whose logs prove that the response is complete."""
MAX_SAMPLED_COUNT = 30
"""Admission and the checks read a few older logs."""


@pytest.mark.parametrize(
    ("mode", "edit_text"),
    [("run", set_fetched_level), ("cluster", set_fetched_level), ("cluster", disable_block_check)],
    ids=["run", "cluster", "cluster-rechecked"],
)
def test_restart_gives_the_exact_result_without_fetching_committed_blocks_again(testbed, mode, edit_text):
    simulator = testbed.start_simulator("small", SETTINGS)
    chain = simulator.chain
    total_event_count = chain.get("truth")["event_count"]
    # The last events are withheld until the crash, so that it cannot come after the end of the backfill.
    head_block = SETTINGS["chain.block_count"]
    withheld_block = bisect_left(
        range(head_block),
        0.85 * total_event_count,
        key=lambda block: chain.get("truth", to_block=block)["event_count"],
    )
    stall = {"first_block": withheld_block, "last_block": head_block, "seconds": 600, "target": "events"}
    chain.post("provider", stalls=[stall])
    indexer = testbed.start_indexer(edit_config(simulator.config_path, edit_text), mode, worker_count=2)

    def is_under_way(status):
        watermark = status["watermark"]
        return watermark and chain.get("truth", to_block=watermark)["event_count"] > total_event_count / 5

    saved = indexer.wait_for_status(is_under_way, "a fifth of the events below the watermark")
    indexer.kill()
    assert saved["saved_event_count"] < 0.9 * total_event_count, "the backfill ended before the crash"
    chain.post("provider", stalls=[])
    time.sleep(1)  # The simulator finishes the requests of the dead workers.
    chain.post("counters/reset")

    indexer.start()

    assert indexer.api.get_status()["watermark"] >= saved["watermark"]
    assert_matches_ground_truth(indexer, chain)
    last_old_block = saved["watermark"] - MAX_OVERLAP_BLOCKS
    assert chain.get("served", to_block=last_old_block)["events_served"] <= MAX_SAMPLED_COUNT
    # That response may be repeated once, to rule out a hidden cap.
    overlap_count = chain.get("truth", from_block=last_old_block + 1, to_block=saved["watermark"])[
        "event_count"
    ]
    served_count = chain.get("served", to_block=saved["watermark"])["events_served"]
    assert served_count <= 2 * overlap_count + MAX_SAMPLED_COUNT
    # Ranges that were committed out of order, above the watermark, are not fetched again either.
    served = chain.get("served")
    fetched_event_count = served["events_served"] - served["events_served_again"]
    missing_event_count = total_event_count - saved["saved_event_count"]
    if edit_text is disable_block_check:
        # The recheck reads what lies above the watermark.
        missing_event_count = total_event_count - saved["event_count"]
    assert 0 < fetched_event_count <= missing_event_count + saved["saved_event_count"] / 100
