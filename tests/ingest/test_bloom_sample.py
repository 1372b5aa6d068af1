"""Pruned contracts that neither log indexes nor an onset reveal, and blooms that resemble theirs."""

import random

import pytest

from tests.ingest.faulty_node import HEAD_BLOCK, OWN_ADDRESS, FaultyNode, compute_bloom, get_block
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


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("recent_blocks", [range(0), range(25_500, HEAD_BLOCK, 1_000)], ids=str)
async def test_pruned_contract_is_found_although_the_newest_blocks_have_few_blooms(seed, recent_blocks):
    node = create_node(seed, 20)
    node.other_blocks = [*(number for number in node.other_blocks if number < 25_000), *recent_blocks]
    node.blocks = sorted(set(range(200, 20_000, 5)) - set(node.other_blocks))
    node.omits = lambda log, _: log["address"] == OWN_ADDRESS
    omission, _ = await run_audit(node)
    assert omission and omission.block_number in node.blocks


def create_node_with_unrelated_blooms():
    """Every 5th old block has the bloom of an undeclared contract, but neither its log nor its receipt."""
    node = create_node(0, 20)
    node.blocks = [7_001]
    omitted_blocks = set(range(200, 20_000, 5)) - set(node.other_blocks)
    node.other_blocks = sorted(omitted_blocks.union(node.other_blocks) - set(node.blocks))
    bloom = compute_bloom(f"0x{'ef' * 20}") | compute_bloom(f"0x{'ef' * 32}")
    node.edit_header = lambda header: (
        header | {"logsBloom": f"0x{bloom:0512x}"} if int(header["number"], 16) in omitted_blocks else header
    )
    node.omits = lambda log, _: get_block(log) in omitted_blocks
    return node, omitted_blocks


async def test_blooms_of_an_undeclared_contract_reveal_pruning_that_includes_a_rare_event():
    node, omitted_blocks = create_node_with_unrelated_blooms()
    omitted_blocks.update(node.blocks)
    omission, _ = await run_audit(node)
    assert omission and omission.block_number in omitted_blocks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its samples equal those of a pruned node")
async def test_failed_transactions_with_blooms_only_in_old_blocks_are_no_pruning():
    node, _ = create_node_with_unrelated_blooms()
    omission, _ = await run_audit(node)
    assert omission is None
