"""Catch-ups of a quiet chain, in which no later log shows where the log index ends."""

import asyncio

import pytest

from chainfill.ingest.audit import index_lag
from tests.ingest.faulty_node import FaultyNode, fetch_logs, open_nodes
from tests.ingest.test_catch_up import AUDITED_BLOCK, HEAD_BLOCK, find_unindexed_block, index_history
from tests.rpc.fake_provider import format_hash, list_batch_keys


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The search ends after MAX_QUIET_BLOCKS")
async def test_unindexed_block_is_found_below_many_empty_blocks():
    node, late_block = FaultyNode(10, head_block=HEAD_BLOCK), HEAD_BLOCK - 400
    node.blocks, node.omits = [late_block], lambda log, query: query is not None
    assert await find_unindexed_block(node) == (late_block, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a later log clears a bloom without logs")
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
