"""SIGKILL of every process in the middle of a backfill."""

import time
from bisect import bisect_left
from itertools import product

import pytest

from chainfill.metastore.assurance import RECHECKED_MARK
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import RecordKind
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK
from tests.end_to_end.test_repair import read_state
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


def assert_records_are_not_fetched(chain, state):
    """`state` is from before the crash. A block that still awaits its recheck may be served once."""
    definition = state.definition
    missing = state.coverage.find_missing_blocks(definition)
    due = BlockSet(missing)
    if definition.required_level is AssuranceLevel.RECHECKED:
        rechecked = state.assurance.get_coverage(RECHECKED_MARK)
        for kind, source in product(RecordKind, definition.sources):
            for blocks in rechecked.list_missing_blocks(kind, source, 0, MAX_BLOCK):
                due.add(*blocks)
    missing, due = (
        BlockSet((first - MAX_OVERLAP_BLOCKS, last + MAX_OVERLAP_BLOCKS) for first, last in blocks)
        for blocks in (missing, due)
    )

    def count_events(route, key, ranges):
        return sum(chain.get(route, from_block=first, to_block=last)[key] for first, last in ranges)

    assert count_events("served", "events_served", due.list_gaps(0, MAX_BLOCK)) <= MAX_SAMPLED_COUNT
    for record in state.get_records(RecordKind.EVENTS):
        ranges = missing.list_gaps(record.first_block, record.last_block)
        max_count = 1.5 * count_events("truth", "event_count", ranges) + MAX_SAMPLED_COUNT
        assert count_events("served", "events_served", ranges) <= max_count, record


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
    gap_block, withheld_block = (
        bisect_left(
            range(head_block),
            share * total_event_count,
            key=lambda block: chain.get("truth", to_block=block)["event_count"],
        )
        for share in (0.3, 0.85)
    )
    stalls = [
        {"first_block": first_block, "last_block": last_block, "seconds": 600, "target": "events"}
        for first_block, last_block in ((gap_block, gap_block), (withheld_block, head_block))
    ]
    chain.post("provider", stalls=stalls)
    indexer = testbed.start_indexer(edit_config(simulator.config_path, edit_text), mode, worker_count=2)

    def is_under_way(status):
        watermark = status["watermark"]
        return (
            watermark
            and chain.get("truth", to_block=watermark)["event_count"] > total_event_count / 5
            and status["saved_event_count"] > 0.35 * total_event_count
        )

    saved = indexer.wait_for_status(is_under_way, "events below the watermark, and above the gap")
    state = read_state(indexer)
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
    assert_records_are_not_fetched(chain, state)
    served = chain.get("served")
    fetched_event_count = served["events_served"] - served["events_served_again"]
    missing_event_count = total_event_count - saved["saved_event_count"]
    if edit_text is disable_block_check:
        # The recheck reads what lies above the watermark.
        missing_event_count = total_event_count - saved["event_count"]
    assert 0 < fetched_event_count <= missing_event_count + saved["saved_event_count"] / 100
