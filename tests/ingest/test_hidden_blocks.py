"""Omitted logs that only the blooms of a sparse chain show, and the cost of searching for them."""

import asyncio
import random

import pytest

from chainfill.ingest.audit.history import audit_history
from chainfill.ingest.audit.reader import build_bloom_omission
from chainfill.rpc.endpoints.audit_findings import AuditReport
from chainfill.rpc.log_filter import LogFilter
from tests.ingest.fake_backfill import BLOOM_SAMPLE_CALLS, BloomSampleCounter, count_last_log_calls
from tests.ingest.faulty_node import (
    HEAD_BLOCK,
    OWN_ADDRESS,
    FaultyNode,
    StalledError,
    get_block,
    open_nodes,
    run_backfill,
)
from tests.rpc.fake_provider import ADDRESS, EVENT, format_hash


@pytest.fixture(params=range(3))
def seed(request):
    random.seed(request.param)
    return request.param + 100


async def run_audit(node):
    """Return the omission and the number of calls."""
    async with open_nodes(node) as (client, _):
        endpoint = client.select_endpoint(0, 0)
        report = await audit_history(endpoint, range(HEAD_BLOCK), [ADDRESS], LogFilter((EVENT.topic0,), None))
    return report.omission, endpoint.call_count


@pytest.mark.parametrize(("own_spacing", "other_spacing"), [(20, 20), (60, 3), (40, 200)])
async def test_pruned_contract_of_a_sparse_chain_stalls(own_spacing, other_spacing, seed):
    node = FaultyNode(own_spacing, other_spacing, seed)
    node.other_blocks = sorted(set(node.other_blocks) - set(node.blocks))
    node.omits = lambda log, _: log["address"] == OWN_ADDRESS and get_block(log) < 9_000
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match="the bloom of block"):
            await run_backfill(client, permits)


@pytest.mark.parametrize("hole", [range(7_000, 16_000), range(29_000, HEAD_BLOCK + 1)], ids=str)
async def test_hole_in_the_log_index_is_read_from_receipts(hole, seed):
    node = FaultyNode(10, 10, seed)
    node.omits = lambda log, query: query is not None and get_block(log) in hole
    omission, _ = await run_audit(node)
    assert omission.block_number in hole
    assert omission.workaround.reads_blocks


async def test_hole_in_a_history_that_is_sparser_than_the_head_stalls(seed):
    node = FaultyNode(1_000, seed=seed)
    node.blocks = [*range(25, HEAD_BLOCK - 100, 25), *range(HEAD_BLOCK - 100, HEAD_BLOCK)]
    node.omits = lambda log, _: 12_000 < get_block(log) < 13_000
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match="the bloom of block 12"):
            await run_backfill(client, permits)


async def test_short_pruned_prefix_without_state_roots_is_found(seed):
    node = FaultyNode(40, seed=seed)
    node.has_state_roots = False
    node.omits = lambda log, _: get_block(log) < node.blocks[3]
    omission, _ = await run_audit(node)
    assert omission.block_number in node.blocks[:3]


@pytest.mark.parametrize("is_pruned", [False, True])
async def test_absent_code_replaces_the_search_only_if_the_state_is_not_zeroed(is_pruned, seed):
    node = FaultyNode(100, seed=seed, first_block=1 if is_pruned else 5_000)
    first_block = next(block for block in node.blocks if block >= 5_000)
    node.has_state_roots, node.state_start = False, first_block * is_pruned
    node.omits = lambda log, _: get_block(log) < first_block
    omission, call_count = await run_audit(node)
    assert (omission is not None) == is_pruned
    assert is_pruned or call_count <= 50 + BLOOM_SAMPLE_CALLS


@pytest.mark.parametrize("has_state_roots", [False, True])
@pytest.mark.parametrize("deployment_block", [0, 20_000])
async def test_late_deployment_on_a_sparse_chain_stays_within_the_budget(
    deployment_block, has_state_roots, seed
):
    node = FaultyNode(40, 5, seed)
    node.has_state_roots = has_state_roots
    node.blocks = [block for block in node.blocks if block >= deployment_block]
    omission, call_count = await run_audit(node)
    assert omission is None
    assert call_count <= 40 + BLOOM_SAMPLE_CALLS


@pytest.mark.parametrize("is_pruned", [False, True])
async def test_nonce_shows_a_pruned_log_on_a_chain_with_two_logs(is_pruned):
    node = FaultyNode(1_000)
    node.has_state_roots, node.blocks = False, [17_004, 20_006][not is_pruned :]
    node.omits = lambda log, _: get_block(log) < 18_000
    omission, call_count = await run_audit(node)
    assert (omission and omission.block_number) == (17_004 if is_pruned else None)
    assert is_pruned or call_count - count_last_log_calls() <= 40 + BLOOM_SAMPLE_CALLS


def create_node_with_shared_transactions(seed, is_last_in_first_block=False):
    """Each log of the declared contract precedes a log of another contract in the same transaction.

    With `is_last_in_first_block`, block 1 has the opposite order, so pruning leaves no gap in its indexes.
    """

    def list_true_logs(first_block, last_block, query=None):
        logs = FaultyNode._list_true_logs(node, first_block, last_block, query)
        for log in logs:
            is_swapped = is_last_in_first_block and get_block(log) == 1
            index = int((log["address"] == OWN_ADDRESS) == is_swapped and get_block(log) in own_blocks)
            log.update(
                logIndex=hex(index), transactionIndex="0x0", transactionHash=format_hash(get_block(log) << 32)
            )
        return logs

    node = FaultyNode(600, 20, seed)
    own_blocks = set(node.blocks) | ({1} if is_last_in_first_block else set())
    node.blocks, node.other_blocks = sorted(own_blocks), sorted(own_blocks.union(node.other_blocks))
    node.has_state_roots, node._list_true_logs = False, list_true_logs
    return node


async def check_pruning_is_found(node, history_start):
    node.omits = lambda log, _: log["address"] == OWN_ADDRESS and get_block(log) < history_start
    omission, _ = await run_audit(node)
    assert omission and omission.block_number in node.blocks and omission.block_number < history_start


async def test_pruned_contract_whose_transactions_have_other_logs_shows_in_the_log_indexes(seed):
    node = create_node_with_shared_transactions(seed)
    assert (await run_audit(node))[0] is None
    await check_pruning_is_found(node, 9_000)


async def test_index_gaps_show_pruning_although_the_first_control_block_lacks_its_last_log(seed):
    node = create_node_with_shared_transactions(seed, is_last_in_first_block=True)
    assert (await run_audit(node))[0] is None
    await check_pruning_is_found(node, 7_000)


async def test_index_gaps_show_pruning_although_the_first_header_of_a_gapped_block_is_null(seed):
    def edit_header(header):
        if not null_blocks and (number := int(header["number"], 16)) in node.blocks and 1 < number < 7_000:
            null_blocks.append(number)
            return None
        return header

    node, null_blocks = create_node_with_shared_transactions(seed), []
    node.edit_header = edit_header
    await check_pruning_is_found(node, 7_000)
    assert null_blocks


@pytest.mark.parametrize("is_pruned", [True, False])
async def test_block_with_an_index_gap_is_cured_only_by_its_log(seed, is_pruned):
    async def handle_request(request):
        # Otherwise the recent window may show the endpoint's numbering before the block is judged.
        if hex(HEAD_BLOCK - 1) in await request.text():
            await asyncio.sleep(0.2)
        return await FaultyNode.handle_request(node, request)

    node = create_node_with_shared_transactions(seed)
    node.omits = lambda log, _: is_pruned and log["address"] == OWN_ADDRESS and get_block(log) < 9_000
    node.handle_request = handle_request
    report = AuditReport(omission=build_bloom_omission(node.blocks[2]), has_exact_blooms=True)
    async with open_nodes(node) as (client, _):
        client.report(audit=report)
        endpoint = client.select_endpoint(0, 0)
        await endpoint.check_chain_id()
        report = await audit_history(endpoint, range(HEAD_BLOCK), [ADDRESS], LogFilter((EVENT.topic0,), None))
    assert report.history.is_cured is not is_pruned


async def test_state_change_between_the_windows_is_explained_by_a_served_log(seed, monkeypatch):
    bloom_sample = BloomSampleCounter(monkeypatch)
    node = FaultyNode(1_500, seed=seed)
    node.max_range = 500
    omission, call_count = await run_audit(node)
    assert omission is None
    last_log_calls = 40 if HEAD_BLOCK - node.blocks[-1] > 2_048 else 0  # A bisection of the state roots.
    assert call_count <= 40 + bloom_sample.call_count + last_log_calls


async def test_history_is_audited_again_once_a_task_finds_the_first_log():
    random.seed(1)
    node = FaultyNode(1_000)
    node.has_state_roots, node.max_range, node.blocks = False, 500, [17_004, 20_006]
    node.omits = lambda log, _: get_block(log) < 18_000
    assert (await run_audit(node))[0] is None
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match="the bloom of block 17004"):
            await run_backfill(client, permits)
        assert permits.list_trust_states("test")[0].list_suspect_ranges()[0][0] == 0


async def test_contract_that_is_pruned_only_within_the_oldest_window_stalls(seed):
    node = FaultyNode(1_000, head_block=3_000)
    node.blocks, node.other_blocks = list(range(4, 3_000, 4)), list(range(3, 3_000, 3))
    node.omits = lambda log, _: log["address"] == OWN_ADDRESS and get_block(log) < 300
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match="the bloom of block"):
            await run_backfill(client, permits, 3_000)


async def test_long_gap_of_one_contract_is_searched_without_credit(seed):
    node = FaultyNode(5, 3, seed)
    node.omits = lambda log, _: log["address"] == OWN_ADDRESS and 12_000 < get_block(log) < 15_000
    async with open_nodes(node) as (client, permits):
        permits.list_trust_states("test")[0].audit.credit = 0
        with pytest.raises(StalledError, match=r"the bloom of block 1[234]"):
            await run_backfill(client, permits)


@pytest.mark.parametrize("spacing", [30, 120])
async def test_pruned_prefix_below_a_first_transaction_is_found(spacing, seed):
    node = FaultyNode(spacing, seed=seed)
    node.has_state_roots, node.omits = False, lambda log, _: get_block(log) < 9_000
    node._format_transaction = lambda log: {"hash": log["transactionHash"], "nonce": "0x0"}
    omission, _ = await run_audit(node)
    assert omission and omission.block_number in node.blocks and omission.block_number < 9_000
