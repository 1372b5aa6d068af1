"""Reads of the head behind a provider that is slow, but healthy."""

import threading
import time

import pytest

from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer

LATENCY_MS = 2_500
READ_SECONDS = 15
LOG_QUERY_SECONDS = 8
MINED_BLOCKS_PER_SECOND = 20


class RefusedReadsError(AssertionError):
    """Reads with `to_block=latest` were refused."""


@pytest.mark.xfail(
    reason="A poll and its indexing take two to four round trips, and a head is readable for only 4 s",
    raises=RefusedReadsError,
    strict=False,
)
def test_latest_is_readable_behind_a_slow_provider(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 2, "chain.reorg_interval": 0})
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()

    simulator.chain.post("provider", latency_ms=LATENCY_MS)

    deadline = time.monotonic() + READ_SECONDS
    while time.monotonic() < deadline:
        if indexer.api.get_if_available("events", order="desc", limit=1, to_block="latest") is None:
            raise RefusedReadsError(f"to_block=latest was refused at a latency of {LATENCY_MS} ms")
        time.sleep(0.1)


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
