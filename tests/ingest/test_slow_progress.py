"""Providers that can serve a chain, on which a backfill makes too little progress for its calls."""

from contextlib import aclosing

import pytest

from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.matching import Matcher
from tests.ingest.faulty_node import FaultyNode, get_block, open_nodes, run_backfill
from tests.ingest.test_sudden_faults import report_clean_answers
from tests.rpc.fake_provider import DEFINITION, FakeProvider, list_batch_keys, open_client


class TooManyCallsError(AssertionError):
    """The provider has answered more calls than the test allows."""


def check_call_count(call_count, max_count):
    if call_count > max_count:
        raise TooManyCallsError(f"expected at most {max_count} calls, got {call_count}")


async def test_sparse_task_proves_a_range_between_faults_14_seconds_apart():
    """At 20 calls a second, the next fault discards whatever 280 calls have not proven."""
    provider = FakeProvider([1, 1_999_950], 2_000_000)
    provider.max_range = 200
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.call_count = 0
        fetcher = RangeFetcher(client, Matcher(DEFINITION, {}), 1, 0, 1_000, 200_999, 2_000_000, None)
        async with aclosing(aiter(fetcher)) as ranges:
            call_counts = [provider.call_count async for _ in ranges]
    check_call_count(max(map(int.__sub__, call_counts, [0, *call_counts])), 280)


@pytest.mark.xfail(
    reason="After one omission that only receipts cure, every block of the history is read singly",
    raises=TooManyCallsError,
    strict=True,
)
async def test_blocks_outside_a_hole_in_the_log_index_are_fetched_by_range():
    node = FaultyNode(15, head_block=2_000)
    hole = range(800, 1_200)
    node.omits = lambda log, query: query is not None and get_block(log) in hole
    async with open_nodes(node) as (client, permits):
        logs = await run_backfill(client, permits, node.head_block)
    assert list_batch_keys(logs) == node.list_keys(0, node.head_block)
    check_call_count(node.call_count, 5 * len(hole))
