"""Pruned contracts that neither log indexes nor an onset reveal, and blooms that resemble theirs."""

import random

import pytest

from tests.ingest.faulty_node import HEAD_BLOCK, OWN_ADDRESS, FaultyNode, get_block
from tests.ingest.test_hidden_blocks import run_audit


def create_node(seed, other_spacing):
    """Every transaction is its sender's first, so no nonce justifies a search below an onset."""
    random.seed(seed)
    node = FaultyNode(10, other_spacing, seed)
    node.has_state_roots, node.other_blocks = False, sorted(set(node.other_blocks) - set(node.blocks))
    node._format_transaction = lambda log: {"hash": log["transactionHash"], "nonce": "0x0"}
    return node


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("other_spacing", "max_range"), [(1, None), (20, None), (20, 100)])
async def test_contract_that_is_pruned_below_a_first_transaction_is_found(seed, other_spacing, max_range):
    node = create_node(seed, other_spacing)
    node.max_range = max_range
    node.omits = lambda log, _: log["address"] == OWN_ADDRESS and get_block(log) < 20_000
    omission, _ = await run_audit(node)
    assert omission and omission.block_number in node.blocks and omission.block_number < 20_000


@pytest.mark.parametrize("seed", range(3))
async def test_failed_transactions_with_blooms_throughout_the_history_are_no_pruning(seed):
    node = create_node(seed, 3)
    failed_blocks = set(node.blocks[::4]).intersection(range(100, HEAD_BLOCK - 100))
    node.omits = lambda log, _: get_block(log) in failed_blocks
    omission, _ = await run_audit(node)
    assert omission is None
