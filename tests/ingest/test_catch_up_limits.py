"""Catch-ups of a quiet chain, in which no later log shows where the log index ends."""

import asyncio

import pytest

from chainfill.ingest.audit import index_lag
from tests.ingest.faulty_node import FaultyNode, fetch_logs, get_block, open_nodes
from tests.ingest.test_catch_up import AUDITED_BLOCK, HEAD_BLOCK, find_unindexed_block, index_history
from tests.rpc.fake_provider import format_hash, list_batch_keys


def remove_blooms(header):
    return header | {"logsBloom": "0x" + "00" * 256}


@pytest.mark.parametrize("recent_block_count", [index_lag.MAX_RECENT_BLOCKS, 256])
async def test_unindexed_block_is_found_below_many_empty_blocks(recent_block_count, monkeypatch):
    monkeypatch.setattr(index_lag, "MAX_RECENT_BLOCKS", recent_block_count)
    node, late_block = FaultyNode(10, head_block=HEAD_BLOCK), HEAD_BLOCK - 400
    node.blocks, node.omits = [late_block], lambda log, query: query is not None
    assert await find_unindexed_block(node) == (late_block, True)


async def test_transaction_receipts_show_an_unindexed_block_on_a_chain_without_blooms():
    node, late_block = FaultyNode(10, head_block=HEAD_BLOCK), HEAD_BLOCK - 100
    node.blocks, node.omits = [late_block], lambda log, query: query is not None
    node.edit_header, node.receipts_refusal = remove_blooms, "method not found"
    assert await find_unindexed_block(node) == (late_block, True)


async def fetch_after_lag(node, client, permits, first_block):
    """The node's index catches up as soon as the task has stalled."""
    task = asyncio.create_task(fetch_logs(client, first_block, HEAD_BLOCK))
    while not (task.done() or "log index lacks" in (permits.get_stall_reason("test") or "")):
        await asyncio.sleep(0.1)
    node.omits = lambda log, query: False
    return list_batch_keys(await task)


async def test_index_that_trails_at_the_first_start_is_awaited_on_a_chain_without_blooms():
    node = FaultyNode(10, head_block=HEAD_BLOCK)
    node.edit_header = remove_blooms
    node.omits = lambda log, query: query is not None and get_block(log) > HEAD_BLOCK - 100
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        assert await fetch_after_lag(node, client, permits, 0) == node.list_keys(0, HEAD_BLOCK)


async def test_no_range_of_a_task_is_saved_before_the_index_has_reached_its_end():
    node = FaultyNode(100, head_block=HEAD_BLOCK)
    node.max_range = 2
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        node.omits = lambda log, query: query is not None and get_block(log) > AUDITED_BLOCK
        keys = await fetch_after_lag(node, client, permits, AUDITED_BLOCK + 1)
    assert keys == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


async def test_block_without_a_bloom_logs_or_receipts_is_awaited():
    node, late_block = FaultyNode(10, head_block=HEAD_BLOCK), HEAD_BLOCK - 20
    node.blocks = [number for number in node.blocks if number < late_block] + [late_block]
    node.edit_header, node.omits = remove_blooms, lambda log, _: get_block(log) == late_block
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        keys = await fetch_after_lag(node, client, permits, AUDITED_BLOCK + 1)
    assert keys == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


async def test_bloom_without_logs_is_not_awaited_if_a_later_transaction_has_a_receipt():
    node = FaultyNode(10, head_block=HEAD_BLOCK)
    node.blocks, node.omits = [HEAD_BLOCK - 10], lambda log, _: True
    fields = {"transactions": [format_hash(HEAD_BLOCK << 32)]}
    node.edit_header = lambda header: header | (fields if header["number"] == hex(HEAD_BLOCK) else {})
    assert await find_unindexed_block(node) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like the end of a stuck log index")
async def test_failed_transaction_with_bloom_bits_delays_a_catch_up_only_until_the_timeout(monkeypatch):
    monkeypatch.setattr(index_lag, "MAX_LAG_SECONDS", 0.5)
    node, failed_block = FaultyNode(10, head_block=HEAD_BLOCK), HEAD_BLOCK - 1
    node.blocks = [number for number in node.blocks if number < failed_block]
    transaction_hash, get_result = format_hash(failed_block << 32), node._get_result
    bloom = node._format_header(node.blocks[0], False)["logsBloom"]
    fields = {"logsBloom": bloom, "transactions": [transaction_hash]}
    node.edit_header = lambda header: header | (fields if header["number"] == hex(failed_block) else {})
    node._get_result = lambda method, parameter=None, option=None: (
        None if parameter == transaction_hash else get_result(method, parameter, option)
    )
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        task = asyncio.create_task(fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK))
        while not (task.done() or permits.get_stall_reason("test")):
            await asyncio.sleep(0.1)
        task.cancel()
        await asyncio.wait([task])
        assert not task.cancelled(), "The catch-up has stalled for longer than MAX_LAG_SECONDS"
        assert list_batch_keys(task.result()) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


@pytest.mark.parametrize(
    "later_blocks",
    [
        pytest.param(
            [],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="It looks like the end of a stuck log index"
            ),
        ),
        [550],
    ],
    ids=str,
)
async def test_transaction_without_a_receipt_does_not_stall_a_chain_without_blooms(later_blocks, monkeypatch):
    def edit_header(header):
        hashes = [transaction_hash] if header["number"] == hex(450) else header["transactions"]
        return header | {"logsBloom": f"0x{0:0512x}", "transactions": hashes}

    monkeypatch.setattr(index_lag, "MAX_LAG_SECONDS", 0.5)
    node, transaction_hash = FaultyNode(10, head_block=600), format_hash(450 << 32)
    node.blocks, node.edit_header = [*range(1, 400, 7), *later_blocks], edit_header
    get_result = node._get_result
    node._get_result = lambda method, parameter=None, option=None: (
        None if parameter == transaction_hash else get_result(method, parameter, option)
    )
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        task = asyncio.create_task(fetch_logs(client, 0, 500))
        while not (task.done() or "lacks block 450" in (permits.get_stall_reason("test") or "")):
            await asyncio.sleep(0.1)
        task.cancel()
        await asyncio.wait([task])
        assert not task.cancelled(), "The backfill has stalled for longer than MAX_LAG_SECONDS"
        assert list_batch_keys(task.result()) == node.list_keys(0, 500)


async def check_exact_after_stall(node, client, permits, first_block, last_block):
    """The node's index catches up as soon as the task has stalled, for any reason."""
    task = asyncio.create_task(fetch_logs(client, first_block, last_block))
    while not (task.done() or permits.get_stall_reason("test")):
        await asyncio.sleep(0.1)
    node.omits = lambda log, query: False
    assert list_batch_keys(await task) == node.list_keys(first_block, last_block)


def create_node_with_trailing_index(has_late_receipts=False):
    node = FaultyNode(100, head_block=300_000)
    node.blocks, node.has_state_roots = list(range(900, node.head_block, 1_000)), False
    node.omits = lambda log, query: (query is not None or has_late_receipts) and get_block(log) > 295_700
    return node


@pytest.mark.parametrize("receipts", ["served", "late", "unsupported"])
@pytest.mark.parametrize("max_range", [None, 500])
async def test_old_task_does_not_pass_an_index_that_trails_far_at_the_first_start(max_range, receipts):
    node = create_node_with_trailing_index(has_late_receipts=receipts == "late")
    node.max_range = max_range
    if receipts == "unsupported":
        node.receipts_refusal, node.has_transaction_receipts = "method not found", False
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await check_exact_after_stall(node, client, permits, 295_000, 296_000)


async def test_next_leader_does_not_pass_an_index_that_trailed_at_the_first_start():
    node = create_node_with_trailing_index()
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await fetch_logs(client, 900, 1_900)
        saved_state = permits.export_state()
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        permits.import_state(saved_state)
        await check_exact_after_stall(node, client, permits, 295_000, 296_000)


@pytest.mark.parametrize(
    "has_state_roots",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=False, raises=AssertionError, reason="Each empty block costs a header"
            ),
        ),
    ],
)
async def test_first_start_awaits_a_log_below_many_empty_blocks(has_state_roots):
    node = create_node_with_trailing_index()
    node.head_block, node.has_state_roots, node.max_range = 1_000_000, has_state_roots, 5_000
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await check_exact_after_stall(node, client, permits, 295_000, 296_000)


@pytest.mark.parametrize("has_state_roots", [False, True])
async def test_catch_up_awaits_a_log_below_many_empty_blocks(has_state_roots):
    node = FaultyNode(10, head_block=AUDITED_BLOCK)
    node.blocks, node.has_state_roots = [*node.blocks, AUDITED_BLOCK + 500], has_state_roots
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        node.head_block = 6_000
        node.omits = lambda log, query: query is not None and get_block(log) > AUDITED_BLOCK
        await check_exact_after_stall(node, client, permits, AUDITED_BLOCK + 1, node.head_block)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Any block may have a log that the index lacks")
async def test_catch_up_of_a_quiet_chain_takes_fewer_calls_than_blocks():
    node, block_count = FaultyNode(10, head_block=AUDITED_BLOCK), 8_000
    node.has_state_roots = False
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        node.head_block, node.call_count = AUDITED_BLOCK + block_count, 0
        await fetch_logs(client, AUDITED_BLOCK + 1, node.head_block)
    assert node.call_count < block_count


async def test_catch_up_skips_the_headers_between_equal_state_roots():
    node = FaultyNode(10, head_block=AUDITED_BLOCK)
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        node.head_block, node.call_count = 1_000_000, 0
        assert not await fetch_logs(client, AUDITED_BLOCK + 1, node.head_block)
    assert node.call_count < 2_500
