"""Chains with skipped block numbers, without block 0, or with parent hashes that do not link."""

import pytest
from typer.testing import CliRunner

from chainfill.cli.main import app
from tests.harness.irregular_chain import (
    ZERO_HASH,
    IrregularChain,
    assert_follows_chain,
    list_event_keys,
    start_irregular_indexer,
)
from tests.harness.scripted_chain import compute_hash

SKIP_ANSWERS = ["error", "null", "previous", "next"]
# Among them are the finality depth, the first checkpoint, the end of a chunk and a long run.
SKIPPED = frozenset({2_980, 2_468, 999, *range(1_900, 2_100), 2_990, 2_991, 3_003, *range(3_010, 3_050)})

pytestmark = pytest.mark.xdist_group("irregular_headers")


@pytest.fixture(scope="module")
def deployment(module_testbed):
    options = "finality_depth = 20\nchunk_size = 1000"
    chains = {
        answer: IrregularChain(skipped_blocks=SKIPPED, skip_answer=answer, chain_options=options)
        for answer in SKIP_ANSWERS
    }
    chains["ended"] = IrregularChain(skipped_blocks=SKIPPED, chain_options="end_block = 2000")
    chains["ending"] = IrregularChain(skipped_blocks=SKIPPED, chain_options="end_block = 3003")
    young = {"first_block": 2_950, "finalized_answer": "invalid block tag"}
    chains["young"] = IrregularChain(**young, start_block=2_950)
    chains["pruned"] = IrregularChain(**young, start_block=2_950, is_pruned=True)
    chains["lost"] = IrregularChain(lost_headers=(3_003,))
    chains["late"] = IrregularChain(first_block=2_700, start_block=2_700, finalized_answer=0)
    chains["unlinked"] = IrregularChain(parent_hashes={2_995: compute_hash("a"), 3_004: compute_hash("b")})
    chains["never"] = IrregularChain(parent_hashes={number: compute_hash(number) for number in range(4_000)})
    chains["zero"] = IrregularChain(parent_hashes=dict.fromkeys(range(4_000), ZERO_HASH))
    return start_irregular_indexer(module_testbed, chains), chains


@pytest.mark.parametrize("name", SKIP_ANSWERS)
def test_skipped_numbers_are_followed_and_reorgs_create_and_fill_them(deployment, name):
    indexer, chain = deployment[0], deployment[1][name]
    assert assert_follows_chain(indexer, name, chain)["finalized_block"] == 2_980
    for head_block in (3_002, 3_004, 3_009, 3_050, 3_060):
        chain.mine_through(head_block)
        assert_follows_chain(indexer, name, chain)
        assert indexer.get_clients(name)[0].count_rollbacks() == 0

    chain.replace_branch(3_058, 3_061, skipped_blocks=SKIPPED | {3_059, 3_060})
    assert_follows_chain(indexer, name, chain)
    assert indexer.get_clients(name)[0].count_rollbacks() == 1
    chain.replace_branch(3_058, 3_061, skipped_blocks=SKIPPED | {3_060})
    assert_follows_chain(indexer, name, chain)
    assert indexer.get_clients(name)[0].count_rollbacks() == 2
    assert chain.list_event_keys()[-1][0] == 3_059


@pytest.mark.parametrize("name", SKIP_ANSWERS)
def test_verify_passes_over_skipped_numbers(deployment, name):
    indexer = deployment[0]
    indexer.wait_for_watermark(2_200, chain=name)
    arguments = ["verify", str(indexer.config_path), "--url", indexer.api.url, "--chain", name]
    result = CliRunner().invoke(app, [*arguments, "--from-block=1890", "--to-block=2109"])
    summary, proof = result.stdout.splitlines()
    assert summary == f"{name}: 0 differences in 4 events of 220 blocks."
    # A parent hash proves that 200 numbers have no block. The 20 headers have no receiptsRoot.
    assert "proven complete for 200 of 220 blocks" in proof and "skips their numbers" in proof


@pytest.mark.parametrize(("name", "end_block"), [("ended", 2_000), ("ending", 3_003)])
def test_end_block_may_be_skipped(deployment, name, end_block):
    indexer, chain = deployment[0], deployment[1][name]
    indexer.wait_for_head(chain=name)
    chain.mine_through(3_005)
    indexer.wait_for_status(lambda status: status["state"] == "complete", "end_block", 60, name)
    expected = [key for key in chain.list_event_keys() if key[0] <= end_block]
    assert list_event_keys(indexer, name, "latest") == expected


@pytest.mark.parametrize("name", ["young", "pruned", "late", "unlinked", "never", "zero"])
def test_reorg_is_followed_without_block_0_and_without_parent_links(deployment, name):
    indexer, chain = deployment[0], deployment[1][name]
    assert_follows_chain(indexer, name, chain)
    for head_block in (3_003, 3_004, 3_010):
        chain.mine_through(head_block)
        assert_follows_chain(indexer, name, chain)
        assert indexer.get_clients(name)[0].count_rollbacks() == 0
    chain.replace_branch(3_002, 3_011)
    assert_follows_chain(indexer, name, chain)
    assert indexer.get_clients(name)[0].count_rollbacks() == 1


def test_block_without_a_header_stalls_the_head_until_it_is_finalized(deployment):
    indexer, chain = deployment[0], deployment[1]["lost"]
    chain.mine_through(3_010)
    indexer.wait_for_status(
        lambda status: "block 3003" in (status["stall_reason"] or ""), "a stall", 60, "lost"
    )
    chain.mine_through(3_025)
    assert_follows_chain(indexer, "lost", chain)
