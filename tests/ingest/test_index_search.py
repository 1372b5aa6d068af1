"""The search for the end of the log index, on a sparse chain."""

from itertools import pairwise

from chainfill.ingest.admission import log_index
from chainfill.ingest.sources.get_logs.filter_stream import FilterStream
from tests.ingest.faulty_node import FaultyNode, fetch_logs
from tests.rpc.fake_provider import open_client

LAST_BLOCK = 500
LAGGING_HEADS = (300, 310, 320, LAST_BLOCK)


async def test_rising_head_of_a_lagging_endpoint_has_no_block_searched_twice(monkeypatch):
    searched_ranges, search_index_end = [], log_index.search_index_end

    async def record_search(reader, query, depths, served=None):
        if served is None and query.log_filter.addresses is not None:
            searched_ranges.append(query.blocks)
        return await search_index_end(reader, query, depths, served)

    monkeypatch.setattr(log_index, "search_index_end", record_search)
    monkeypatch.setattr(
        FilterStream, "_get_last_servable_block", lambda *_: LAGGING_HEADS[min(len(searched_ranges), 3)]
    )
    node = FaultyNode(1, head_block=40)
    node.head_block = 2 * LAST_BLOCK
    async with open_client(node) as (client, _):
        await fetch_logs(client, 0, LAST_BLOCK)
    assert [blocks[-1] for blocks in searched_ranges] == [*LAGGING_HEADS]
    assert all(lower.stop == upper.start for lower, upper in pairwise(searched_ranges))
