"""Reads of the head behind a provider that is slow, but healthy."""

import threading
import time

from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer

LOG_QUERY_SECONDS = 8
MINED_BLOCKS_PER_SECOND = 20


def test_steps_grow_if_a_log_query_is_slow_whatever_its_range(testbed):
    """With 16 blocks in each step, the 500 blocks would take 250 s."""
    chain = IrregularChain(head_block=100, finality_depth=10_000)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    answer, start_time, mining_lock = chain.answer, time.monotonic(), threading.Lock()

    def answer_slowly(request):
        if request["method"] == "eth_getLogs":
            time.sleep(LOG_QUERY_SECONDS)
        with mining_lock:
            chain.mine_through(100 + int((time.monotonic() - start_time) * MINED_BLOCKS_PER_SECOND))
        return answer(request)

    chain.answer = answer_slowly
    indexer.wait_for_watermark(600, timeout=120, chain="main")
