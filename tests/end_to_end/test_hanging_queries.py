"""An endpoint that answers headers, but no query of logs."""

import time

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_head_delays import block_calls
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer


def test_catch_up_is_stalled_while_all_queries_hang(testbed):
    chain = IrregularChain(head_block=100)
    indexer = start_irregular_indexer(testbed, {"main": [chain]})
    assert_follows_chain(indexer, "main", chain)
    block_calls(testbed, chain, lambda request: request["method"] == "eth_getLogs")

    chain.mine_through(800)

    def has_stall_reason():
        return "does not answer eth_getLogs" in (indexer.api.get_status()["stall_reason"] or "")

    wait_until(has_stall_reason, "the stall reason", timeout=150)
    assert indexer.api.get_status()["state"] == "stalled"


def test_head_stays_stalled_while_all_queries_hang(testbed):
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": [chain]})
    assert_follows_chain(indexer, "main", chain)
    block_calls(testbed, chain, lambda request: request["method"] == "eth_getLogs")
    states = []
    for number in range(101, 146):
        chain.mine_through(number)
        time.sleep(2)
        states.append(indexer.api.get_status()["state"])
    assert set(states[states.index("stalled") :]) == {"stalled"}
