"""A backfill that saves nothing is stalled with the real cause, and recovers without it."""

import signal
import time

from tests.harness.balanced_chain import LoadBalancer
from tests.harness.ground_truth import assert_matches_ground_truth
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer


def start_slow_backfill(testbed):
    settings = {"chain.block_time": 0, "provider.requests_per_second": 10, "provider.max_results": 500}
    simulator = testbed.start_simulator("small", settings)
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_status(lambda status: status["saved_event_count"], "the first record")
    return simulator.chain, indexer


def wait_for_stall(indexer, cause):
    status = indexer.wait_for_status(lambda status: status["state"] == "stalled", "a stall", 60)
    assert cause in status["stall_reason"]


def test_store_that_rejects_writes_is_named(testbed):
    chain, indexer = start_slow_backfill(testbed)
    path = indexer.data_directory / "objects"
    moved_path = path.rename(path.with_name("moved"))
    path.touch()
    wait_for_stall(indexer, "Errno")
    path.unlink()
    moved_path.rename(path)
    chain.post("provider", requests_per_second=None)
    assert_matches_ground_truth(indexer, chain)


def test_missing_workers_are_named(testbed):
    chain, indexer = start_slow_backfill(testbed)
    indexer.signal_processes("worker", signal_number=signal.SIGSTOP)
    try:
        wait_for_stall(indexer, "no worker is connected")
    finally:
        indexer.signal_processes("worker", signal_number=signal.SIGCONT)
    chain.post("provider", requests_per_second=None)
    assert_matches_ground_truth(indexer, chain)


def test_head_that_has_fallen_and_polls_that_do_not_finish_are_named(testbed):
    chains = {"fallen": IrregularChain(), "slow": IrregularChain()}
    indexer = start_irregular_indexer(testbed, chains)
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)

    chains["fallen"].head_block -= 5
    LoadBalancer(chains["slow"], None, lambda request: time.sleep(30 * ("latest" in str(request))))

    for name, causes in {"fallen": ["has fallen to block 2995"], "slow": ["not finish", "time"]}.items():
        status = indexer.wait_for_status(lambda status: status["state"] == "stalled", "a stall", 60, name)
        assert any(cause in status["stall_reason"] for cause in causes), status["stall_reason"]
