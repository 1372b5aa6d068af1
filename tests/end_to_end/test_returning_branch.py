"""A reorg back to an abandoned branch that only one of two endpoints shows."""

import time

from tests.harness.balanced_chain import copy_chain, mine_until_confirmed
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer


def test_return_to_an_abandoned_branch_after_a_restart_is_followed_within_5_seconds(testbed):
    prompt, stopped = chains = [IrregularChain(log_interval=1, head_block=100) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", prompt)
    first_branch = copy_chain(prompt)
    for chain in chains:
        chain.replace_branch(99, 100)
    assert_follows_chain(indexer, "main", stopped)
    indexer.stop()
    assert_follows_chain(indexer.start(), "main", stopped)

    prompt.route_to(first_branch)
    time.sleep(5)

    page = indexer.api.get_if_available("events", from_block=100, timeout=0)
    if page is None or page["events"][-1]["block_hash"] != first_branch.get_block_hash(100):
        raise TimeoutError(f"5 s after the reorg, latest gave {page}")


def test_status_names_the_endpoint_that_contests_the_tip(testbed):
    healthy, forked = chains = [IrregularChain(log_interval=1, head_block=100) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", healthy)
    rollback_count = indexer.api.count_rollbacks()
    indexer.stop()
    forked.replace_branch(97, 99)

    status = indexer.start().wait_for_status(lambda status: status["state"] == "stalled", "a stall", 20)

    assert f"{forked.url.removeprefix('http://')} is on another branch" in status["stall_reason"]
    assert indexer.api.get_if_available("events", from_block=98, timeout=0) is None
    mine_until_confirmed(indexer, {"main": healthy})
    assert_follows_chain(indexer, "main", healthy)
    assert indexer.api.count_rollbacks() == rollback_count
    indexer.wait_for_status(lambda status: status["state"] == "live", "the end of the stall", 20)
