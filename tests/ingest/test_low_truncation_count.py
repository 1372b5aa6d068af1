"""With a low `truncation_count` and unrequested logs, even a response with a few logs may have been cut."""

import asyncio

import pytest

from chainfill.rpc.endpoints.observations import Omission, Truncation
from chainfill.rpc.endpoints.permits import ExchangeReport
from tests.ingest.faulty_node import HEAD_BLOCK, FaultyNode, fetch_logs
from tests.rpc.fake_provider import list_batch_keys, open_client


async def check_backfill(node, *observations):
    async with open_client(node) as (client, permits), asyncio.timeout(60):
        permits.report(ExchangeReport("test", 0, has_unrequested_logs=True))
        client.report(0, *observations)
        assert list_batch_keys(await fetch_logs(client, 0, HEAD_BLOCK)) == node.list_keys(0, HEAD_BLOCK)


@pytest.mark.slow
@pytest.mark.parametrize(("truncation_count", "logs_per_block"), [(9, 1), (12, 3), (12, 5), (20, 7)])
async def test_forward_query_that_may_be_cut_is_not_repeated_forever(truncation_count, logs_per_block):
    node = FaultyNode(5_000)
    node.blocks = sorted(node.blocks * logs_per_block)
    await check_backfill(node, Truncation(truncation_count))


async def test_bridge_that_may_be_cut_is_not_repeated_forever():
    node = FaultyNode(5_000)
    node.blocks, node.max_range = [14, *[7_849] * 3, *[11_195] * 2, 14_108], 5_000
    await check_backfill(node, Omission(), Truncation(12))
