"""Responses for head blocks that have some of the logs, so that they don't look empty."""

import asyncio

import pytest

from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import build_head_filter
from tests.harness.head_reader import fetch_head_logs, poll_head
from tests.ingest.faulty_node import FaultyNode, get_block, get_index, open_nodes, run_backfill
from tests.rpc.fake_provider import DEFINITION, FakeProvider, list_batch_keys, open_client

LOG_FILTER = build_head_filter(DEFINITION.sources)


async def fetch_keys(client, first_block, last_block):
    headers = await client.get_headers(range(first_block, last_block + 1), 0)
    return list_batch_keys(await fetch_head_logs(client, headers, LOG_FILTER, 0))


async def test_blocks_whose_hash_filter_omits_logs_become_suspect_and_are_then_read_by_number():
    provider = FakeProvider([*range(1, 100)] * 2, head_block=100)
    provider.receipts_refusal, provider.has_transaction_receipts = "method not found", False
    provider.corrupt_block = lambda logs: logs[:1]
    async with open_client(provider) as (client, permits), asyncio.timeout(30):
        [stats] = permits.list_trust_states("test")
        for number in range(10, 19):
            await fetch_keys(client, number, number)
        while not stats.list_suspect_ranges():
            await poll_head(client)
        assert stats.list_suspect_ranges() == [(10, 17)]
        assert await fetch_keys(client, 10, 12) == provider.list_keys(10, 12)


async def test_receipts_complete_the_first_blocks_whose_hash_filter_omits_logs():
    provider = FakeProvider([*range(1, 100)] * 2, head_block=100)
    provider.corrupt_block = lambda logs: logs[:1]
    async with open_client(provider) as (client, _), asyncio.timeout(30):
        for blocks in [*((number, number) for number in range(10, 19)), (10, 12)]:
            assert await fetch_keys(client, *blocks) == provider.list_keys(*blocks)


async def test_receipts_complete_the_first_blocks_whose_topic_filter_omits_logs():
    node = FaultyNode(0.25, head_block=300)
    node.omits = lambda log, query: "topics" in (query or {}) and get_index(log) % 2
    async with open_nodes(node) as (client, permits):
        for number in range(290, 294):
            assert await fetch_keys(client, number, number) == node.list_keys(number, number)
        await run_backfill(client, permits, 200)
        for blocks in [*((number, number) for number in range(294, 298)), (294, 297), (250, 297)]:
            assert await fetch_keys(client, *blocks) == node.list_keys(*blocks)


async def test_cap_that_cuts_one_response_of_a_fast_and_dense_chain_makes_its_blocks_suspect():
    provider = FakeProvider([*[*range(400)] * 6, *[303] * 40], head_block=400)
    async with open_client(provider) as (client, permits), asyncio.timeout(30):
        [stats] = permits.list_trust_states("test")
        for start in range(100, 400, 4):
            if start == 300:
                provider.corrupt = lambda logs, *_: logs[:37]
            await fetch_keys(client, start, start + 3)
        while not any(first <= 303 <= last for first, last in stats.list_suspect_ranges()):
            await poll_head(client)
        assert stats.truncation_count == 37


async def test_workaround_of_the_backfill_applies_to_the_head_and_to_its_earlier_blocks():
    node = FaultyNode(0.25, head_block=300)
    # Receipts or an unfiltered query would complete the first blocks.
    node.omits = lambda log, query: get_index(log) % 2
    node.receipts_refusal, node.has_transaction_receipts = "method not found", False
    async with open_nodes(node) as (client, permits):
        keys = [key for number in range(290, 294) for key in await fetch_keys(client, number, number)]
        assert keys != node.list_keys(290, 293)
        node.omits = lambda log, query: "topics" in (query or {}) and get_index(log) % 2
        await run_backfill(client, permits, 200)
        for blocks in [*((number, number) for number in range(294, 298)), (294, 297), (250, 297)]:
            assert await fetch_keys(client, *blocks) == node.list_keys(*blocks)
        assert (290, 293) in permits.list_trust_states("test")[0].list_suspect_ranges()


async def test_cut_start_with_logs_of_the_first_block_loses_no_head_block():
    provider = FakeProvider([*range(1, 100)] * 3, head_block=100)
    provider.corrupt = lambda logs, first_block, _: (
        [log for log in logs[:-37] if get_block(log) == first_block] + logs[-37:]
    )
    async with open_client(provider) as (client, _):
        assert await fetch_keys(client, 10, 70) == provider.list_keys(10, 70)


async def test_block_with_a_round_log_count_is_served_without_receipts():
    provider = FakeProvider([20] + [50] * 100, head_block=100)
    provider.receipts_refusal, provider.has_transaction_receipts = "method not found", False
    async with open_client(provider) as (client, _):
        assert await fetch_keys(client, 50, 50) == provider.list_keys(50, 50)


async def test_malformed_logs_count_towards_a_hidden_cap():
    provider = FakeProvider([50], head_block=100, other_blocks=[50] * 200)
    provider.corrupt_block = lambda logs: [log | {"data": "0x1"} for log in logs[1:10]] + logs[10:101]
    async with open_client(provider) as (client, _):
        client.report(log_count=5_000)
        assert await fetch_keys(client, 50, 50) == provider.list_keys(50, 50)


async def test_receipts_do_not_replace_an_empty_response_on_a_chain_with_system_logs():
    node = FaultyNode(1, head_block=100)
    node.blocks = sorted([*range(100)] * 2)
    node.omits = lambda log, query: query is None and get_index(log) % 2
    async with open_nodes(node) as (client, _):
        assert await fetch_keys(client, 50, 50) == node.list_keys(50, 50)
        handlers = node.corrupt, node.corrupt_block
        node.corrupt = node.corrupt_block = lambda *_: []
        with pytest.raises(RpcError, match="no logs of block 51"):
            await fetch_keys(client, 51, 51)
        node.corrupt, node.corrupt_block = handlers
        assert await fetch_keys(client, 51, 51) == node.list_keys(51, 51)
