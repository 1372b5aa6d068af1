"""One of two endpoints fails in part, and the other is no full replacement."""

import time

from chainfill.testbed.waiting import wait_until
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer
from tests.harness.scripted_chain import RpcError


def test_endpoint_whose_logs_failed_is_followed_again_if_the_other_has_stopped(testbed):
    # Finality stays at block 0, so the workers never take blocks over from the follower.
    failing, stopped = (IrregularChain(head_block=100, finality_depth=10**6) for _ in range(2))
    indexer = start_irregular_indexer(testbed, {"main": [failing, stopped]})
    assert_follows_chain(indexer, "main", failing)

    def refuse_call(_parameter):
        raise RpcError("internal error")

    def mine_until_stalled():
        failing.mine_through(failing.head_block + 1)
        time.sleep(0.5)
        return indexer.api.get_status()["stall_reason"] or failing.head_block > 112

    failing._eth_getlogs = failing._eth_getblockreceipts = refuse_call
    wait_until(mine_until_stalled, "a stall", 30)
    del failing._eth_getlogs, failing._eth_getblockreceipts
    failing.mine_through(120)
    indexer.wait_for_watermark(120, timeout=30)


def test_finalized_tag_of_a_lagging_endpoint_counts(testbed):
    leading = IrregularChain(finalized_answer="invalid block tag")
    lagging, forked = IrregularChain(head_block=2_995), IrregularChain(head_block=2_995)
    forked.replace_branch(2_970, 2_998)
    indexer = start_irregular_indexer(testbed, {"main": [leading, lagging, forked]})
    status = indexer.wait_for_status(lambda status: (status["finalized_block"] or 0) > 2_900, "finality", 30)
    assert status["finalized_block"] == 2_975
