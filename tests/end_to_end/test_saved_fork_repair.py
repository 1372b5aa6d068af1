"""The verification repairs the events that a backfill has saved from a stopped backend's fork."""

import pytest

from tests.harness.balanced_chain import copy_chain, route_fork_reads
from tests.harness.configs import FETCHED_LEVEL
from tests.harness.irregular_chain import IrregularChain, list_event_keys, start_irregular_indexer
from tests.harness.scripted_chain import compute_hash

ANCESTOR_BLOCK, STOPPED_BLOCK, FINALIZED_BLOCK = 980, 1_000, 2_980


class SameTransactionChain(IrregularChain):
    """Both branches have each transaction at the same height, so their logs differ only in `blockHash`."""

    def add_log(self, block_number, log):
        super().add_log(block_number, log)["transactionHash"] = compute_hash("transaction", block_number)


def build_branches(chain_class=IrregularChain, has_new_logs=True):
    """Return a chain, and a backend that has stopped on its abandoned blocks."""
    chain = chain_class(head_block=STOPPED_BLOCK)
    stopped = copy_chain(chain)
    chain.reorganize(ANCESTOR_BLOCK)
    chain.head_block = ANCESTOR_BLOCK if has_new_logs else STOPPED_BLOCK
    chain.mine_through(3_000)
    return chain, stopped


def save_fork(testbed, chain, stopped):
    """Return the stopped indexer, and the gateway that has served it the events of `stopped`."""

    def get_logs_of_both(log_filter):
        first_block, last_block = (int(log_filter[key], 16) for key in ("fromBlock", "toBlock"))
        numbers = range(first_block, min(last_block, chain.head_block) + 1)
        backends = ((stopped if number <= STOPPED_BLOCK else chain, number) for number in numbers)
        return [log for backend, number in backends for log in backend._logs.get(number, ())]

    balancer = route_fork_reads(chain, stopped, lambda: False)
    stopped._eth_getlogs = get_logs_of_both
    chain.chain_options = FETCHED_LEVEL
    indexer = start_irregular_indexer(testbed, {"main": chain})
    indexer.wait_for_watermark(FINALIZED_BLOCK, timeout=60)
    assert set(stopped.list_event_keys()) <= set(list_event_keys(indexer, "main", FINALIZED_BLOCK))
    indexer.stop()
    return indexer, balancer


def assert_recheck_repairs_fork(testbed, indexer, chain):
    path = testbed.directory / "chainfill.toml"
    path.write_text(path.read_text().replace(FETCHED_LEVEL, ""))
    indexer.start()
    indexer.wait_for_status(lambda status: (status["rechecked_block"] or 0) >= FINALIZED_BLOCK, "recheck", 30)
    expected = [key for key in chain.list_event_keys() if key[0] <= FINALIZED_BLOCK]
    assert list_event_keys(indexer, "main", FINALIZED_BLOCK) == expected


@pytest.mark.parametrize(
    ("chain_class", "has_new_logs"),
    [(IrregularChain, True), (IrregularChain, False), (SameTransactionChain, True)],
    ids=["other_transactions", "no_logs", "same_transactions"],
)
def test_recheck_repairs_a_fork_once_its_backend_is_removed(testbed, chain_class, has_new_logs):
    chain, stopped = build_branches(chain_class, has_new_logs)
    indexer, balancer = save_fork(testbed, chain, stopped)
    balancer.remove_stopped_backend()
    assert_recheck_repairs_fork(testbed, indexer, chain)


def test_honest_endpoint_repairs_a_fork_that_the_other_still_serves(testbed):
    (chain, stopped), (honest, _) = build_branches(), build_branches()
    testbed.call_on_exit(honest.close)
    indexer, _ = save_fork(testbed, chain, stopped)
    path = testbed.directory / "chainfill.toml"
    path.write_text(path.read_text().replace(chain.url, f'{chain.url}", "{honest.url}'))
    assert_recheck_repairs_fork(testbed, indexer, chain)
