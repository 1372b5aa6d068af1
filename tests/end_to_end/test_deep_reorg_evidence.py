"""Reorgs below finality that only parent hashes, or the block hashes of stored rows, prove."""

import itertools
import time

import pytest

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_disputed_branches import is_readable, wait_for_further_polls
from tests.harness.balanced_chain import LoadBalancer, copy_chain, get_header_number
from tests.harness.irregular_chain import (
    CONTRACT,
    IrregularChain,
    assert_follows_chain,
    start_irregular_indexer,
)
from tests.harness.scripted_chain import build_log, compute_hash

LOW_HEAD_BLOCK = 2_971
"""Below the base, 2,980. The last row at or below it is in block 2,968."""


class OtherLogHashChain(IrregularChain):
    """No log has the hash of its header, as on XDC."""

    def add_log(self, block_number, log):
        super().add_log(block_number, log)["blockHash"] = compute_hash("logs of block", block_number)

    def _eth_getblockreceipts(self, reference):
        receipts = super()._eth_getblockreceipts(reference)
        for receipt in receipts or ():
            receipt["blockHash"] = self.get_block_hash(int(receipt["blockNumber"], 16))
        return receipts


@pytest.mark.parametrize("last_routed_block", [105, 130], ids=["old_headers", "all_headers"])
def test_stopped_backend_hides_no_replaced_block_from_the_search(testbed, last_routed_block):
    """The gateway splits batches, and sends that backend the reads by number through `last_routed_block`."""
    chain = IrregularChain(head_block=100, log_interval=1)
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    chain.mine_through(130)
    assert_follows_chain(indexer, "main", chain)
    indexer.wait_for_status(lambda status: status["finalized_block"] == 110, "finality", 40)
    counter = itertools.count()

    def is_routed(request):
        if request["method"] == "eth_getBlockByHash":
            return next(counter) % 2 == 0
        return (get_header_number(request) or 1_000) <= last_routed_block

    balancer = LoadBalancer(chain, copy_chain(chain), is_routed, splits_batches=True)
    chain.replace_branch(95, 131)
    start_time = time.monotonic()

    def has_refused_all_replaced_blocks():
        chain.mine_through(131 + int(time.monotonic() - start_time) // 2)
        page = indexer.api.get_if_available("events", from_block=96, to_block=96, timeout=0)
        return page is None or page["events"][0]["block_hash"] == chain.get_block_hash(96)

    wait_until(has_refused_all_replaced_blocks, "the refusal of block 96", 20)
    for _ in range(25):
        assert has_refused_all_replaced_blocks()
        time.sleep(0.2)
    balancer.remove_stopped_backend()
    assert_follows_chain(indexer, "main", chain)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_reorg_to_a_backfilled_block_is_rolled_back_and_a_node_that_syncs_again_is_not(testbed, is_restarted):
    """Each chain has one endpoint, and its timestamps follow from the block numbers."""
    syncing = {
        "resync": IrregularChain(),
        "other_hashes": OtherLogHashChain(log_interval=1),
        "no_receipts": OtherLogHashChain(log_interval=1, _eth_getblockreceipts=None),
    }
    chains = {"reorg": IrregularChain(), **syncing}
    indexer = start_irregular_indexer(testbed, chains)
    balancers = {}
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
        balancers[name] = LoadBalancer(chain, chain, lambda _: True)
    for balancer in balancers.values():
        wait_for_further_polls(balancer, 2)
    if is_restarted:
        indexer.stop()

    for chain in syncing.values():
        chain.head_block = LOW_HEAD_BLOCK
    chains["reorg"].replace_branch(2_960, LOW_HEAD_BLOCK)
    if is_restarted:
        indexer.start()

    wait_until(lambda: is_readable(indexer, "reorg", 2_000), "the blocks below the fork", 20)
    wait_until(lambda: not is_readable(indexer, "reorg", 2_961), "the refusal", 20)
    assert is_readable(indexer, "reorg", 2_000)
    wait_for_further_polls(balancers["resync"], 16)
    for name in syncing:  # A reorg that only withdraws blocks would look the same.
        wait_until(lambda name=name: not is_readable(indexer, name, 2_975), "the refusal", 20)
        assert is_readable(indexer, name, 2_468)
    assert not is_readable(indexer, "reorg", 2_961)
    for name, chain in chains.items():
        chain.head_block = LOW_HEAD_BLOCK if name == "reorg" else 3_000
        chain.mine_through(3_010)
    for name, chain in chains.items():
        assert_follows_chain(indexer, name, chain)
        assert bool(indexer.get_clients(name)[0].count_rollbacks()) == (name == "reorg")


def test_new_log_above_the_last_stored_row_shows_a_reorg_to_a_backfilled_block(testbed):
    chain = IrregularChain()
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)

    with chain._lock:
        chain.replace_branch(LOW_HEAD_BLOCK - 2, LOW_HEAD_BLOCK)
        chain.add_log(LOW_HEAD_BLOCK - 1, build_log(CONTRACT, "Ping()"))

    wait_until(lambda: not is_readable(indexer, "main", LOW_HEAD_BLOCK - 1), "the refusal", 20)
    assert is_readable(indexer, "main", 2_000)
    chain.mine_through(3_010)
    assert_follows_chain(indexer, "main", chain)
