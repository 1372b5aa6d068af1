"""Pairs of provider faults that have stalled a backfill. See journal/bug-campaign-stalls.md."""

import asyncio
import itertools

import pytest

from chainfill.rpc.endpoints.observations import HeadBlock, NonemptyResponses, Omission
from chainfill.rpc.log_filter import build_head_filter
from tests.ingest.faulty_node import FaultyNode, fetch_logs, refuse
from tests.rpc.fake_provider import DEFINITION, list_batch_keys, open_client


async def test_gap_among_pruned_headers_is_checked_by_a_log_that_a_lagging_backend_lacks():
    node = FaultyNode(10, head_block=10_000)
    node.blocks = [number for number in node.blocks if number not in range(1_000, 2_500)]
    node.max_range = 500
    async with open_client(node) as (client, _), asyncio.timeout(20):
        await fetch_logs(client, 0, 500)
        node.edit_header = lambda header: (
            header if int(header["number"], 16) >= 5_000 else refuse("pruned history unavailable")
        )
        client.report(0, HeadBlock(8_000))
        assert list_batch_keys(await fetch_logs(client, 501, 3_000)) == node.list_keys(501, 3_000)


@pytest.mark.slow
async def test_pruning_errors_of_some_backends_discard_no_other_confirmations():
    node = FaultyNode(10)
    node.blocks, node.max_range = [8, *range(29_000, 30_000, 10)], 500
    async with open_client(node) as (client, _), asyncio.timeout(120):
        await fetch_logs(client, 0, 500)
        client.report(0, NonemptyResponses(1_000), Omission())
        node.corrupt = lambda logs, *_: (
            logs if node.random.random() < 0.5 else refuse("pruned history unavailable")
        )
        node.call_count = 0
        assert not await fetch_logs(client, 501, 20_000)
    assert node.call_count < 6_500


async def test_empty_responses_do_not_hide_a_limit_whose_error_reads_like_a_rate_limit():
    def refuse_or_empty(logs, first_block, last_block):
        if last_block - first_block < 300:
            return logs
        return [] if next(is_empty) else refuse("limit exceeded")

    node, is_empty = FaultyNode(10, head_block=5_000), itertools.cycle([True, False])
    async with open_client(node) as (client, permits), asyncio.timeout(25):
        client.report(0, Omission())
        node.corrupt, call = refuse_or_empty, build_head_filter(DEFINITION.sources).build_range_call(1, 2_000)
        while permits.get_range_cap("test") is None:
            await client.select_endpoint(0, 0).call([call])
        assert permits.get_range_cap("test") <= 300


async def test_header_is_read_although_two_requests_reach_a_backend_that_lags_far():
    node = FaultyNode(10, head_block=10_000)
    async with open_client(node) as (client, _):
        await client.get_header("latest", 0)
        heads = iter([5_000, 5_000])
        node.draw_head = lambda: next(heads, node.head_block)
        assert await client.get_header(9_000, 0) is not None
