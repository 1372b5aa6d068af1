"""The cost of the audit's search around a block that looks pruned."""

import itertools
import math

import pytest

from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, REGION_BLOCK_COUNT, AuditReader
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import FaultyNode, open_nodes


async def search_region(empty_response_count):
    """Return the counts of all calls and of range queries, the first `empty_response_count` being empty."""
    node, query_counter = FaultyNode(0.5, head_block=1_000), itertools.count()
    node.corrupt = lambda logs, *_: [] if next(query_counter) < empty_response_count else logs
    async with open_nodes(node) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        assert await reader.search_region(500, range(1_000)) is None
    return node.call_count, next(query_counter)


@pytest.mark.parametrize("empty_response_count", [0, 1, 5])
async def test_incomplete_window_is_repeated_instead_of_reading_every_block(empty_response_count):
    call_count, _ = await search_region(empty_response_count)
    # The headers and one window, and a block's receipts and another window for each empty response.
    assert call_count <= REGION_BLOCK_COUNT + 1 + 2 * empty_response_count


async def test_window_that_is_always_incomplete_is_not_repeated_for_every_block():
    _, query_count = await search_region(math.inf)
    assert query_count <= CONFIRMATION_COUNT
