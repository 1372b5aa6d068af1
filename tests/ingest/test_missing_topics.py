"""A query with a topic condition returns a log without topics, which may be a stray one or a damaged one."""

import asyncio

import pytest

from tests.ingest.faulty_node import FaultyNode, get_block, open_nodes, run_backfill
from tests.rpc.fake_provider import list_batch_keys


@pytest.mark.parametrize("is_stray", [False, True])
@pytest.mark.parametrize("topics", [None, []])
async def test_block_with_a_log_without_topics_is_read_from_receipts(topics, is_stray):
    def remove_topics(logs, *_):
        changes = {"topics": topics} | ({"logIndex": "0xffff"} if is_stray else {})
        kept = [log for log in logs if is_stray or get_block(log) not in affected_blocks]
        return sorted(
            kept + [log | changes for log in logs if get_block(log) in affected_blocks], key=get_block
        )

    node = FaultyNode(10, 10)
    affected_blocks = node.blocks[500::1_000]
    node.corrupt = node.corrupt_block = remove_topics
    async with open_nodes(node) as (client, permits), asyncio.timeout(25):
        assert list_batch_keys(await run_backfill(client, permits)) == node.list_keys(0, node.head_block)
