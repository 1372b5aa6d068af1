"""`chainfill run` behind a node that has headers, but not yet the logs, below many empty blocks."""

import pytest

from tests.end_to_end.test_block_check import CONTRACT, HEAD_BLOCK, LOG_BLOCKS, OmittingChain, write_config
from tests.harness.scripted_chain import build_log

LATE_BLOCK, LAST_BLOCK = 2_000, 6_000


@pytest.mark.parametrize("late_routes", [("range", "hash"), ("range", "hash", "receipts")], ids="+".join)
def test_catch_up_awaits_a_log_below_many_empty_blocks(testbed, late_routes):
    testbed.call_on_exit((chain := OmittingChain()).close)
    indexer = testbed.start_indexer(write_config(testbed, chain, rate=0))
    indexer.wait_for_watermark(HEAD_BLOCK)
    chain.head_block += 1  # The endpoint's admission is saved before this block is published.
    indexer.wait_for_watermark(chain.head_block)
    indexer.stop()
    chain.omits = lambda number, route: number >= LATE_BLOCK and route in late_routes
    chain.head_block = LAST_BLOCK
    chain.add_log(LATE_BLOCK, build_log(CONTRACT, "Ping()"))

    indexer.start().wait_for_status(
        lambda status: (
            f"block {LATE_BLOCK}" in str(status["stall_reason"]) or status["watermark"] == LAST_BLOCK
        ),
        "a stall or the end of the catch-up",
    )
    chain.omits = lambda number, route: False

    indexer.wait_for_watermark(LAST_BLOCK)
    events = indexer.api.list_events(to_block=LAST_BLOCK, timeout=30)
    assert tuple(event["block_number"] for event in events) == (*LOG_BLOCKS, LATE_BLOCK)
