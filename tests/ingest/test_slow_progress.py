"""Providers that can serve a chain, on which a backfill makes too little progress for its calls."""

from contextlib import aclosing

import pytest

from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.matching import Matcher
from tests.ingest.faulty_node import FaultyNode
from tests.ingest.test_sudden_faults import report_clean_answers
from tests.rpc.fake_provider import DEFINITION, FakeProvider, open_client


class TooManyCallsError(AssertionError):
    """The provider has answered more calls than the test allows."""


def check_call_count(call_count, max_count):
    if call_count > max_count:
        raise TooManyCallsError(f"expected at most {max_count} calls, got {call_count}")


@pytest.mark.parametrize(
    "seconds",
    [
        14,
        pytest.param(
            5,
            marks=pytest.mark.xfail(
                reason="journal/bug-sparse-window-lost-with-worker.md", raises=TooManyCallsError, strict=True
            ),
        ),
    ],
)
async def test_sparse_task_proves_a_range_between_faults(seconds):
    """At 20 calls a second, the next fault discards whatever the calls of `seconds` have not proven."""
    provider = FakeProvider([1, 1_999_950], 2_000_000)
    provider.max_range = 200
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.call_count = 0
        fetcher = RangeFetcher(client, Matcher(DEFINITION, {}), 1, 0, 1_000, 200_999, 2_000_000, None)
        async with aclosing(aiter(fetcher)) as ranges:
            call_counts = [provider.call_count async for _ in ranges]
    check_call_count(max(map(int.__sub__, call_counts, [0, *call_counts])), 20 * seconds)


@pytest.mark.xfail(
    reason="Only a parent hash tells a skipped number from a block that the node lacks", strict=True
)
async def test_skipped_number_is_recognized_on_a_chain_with_unlinked_parents():
    node, fields = FaultyNode(7, head_block=200), {"parentHash": "0x" + "ab" * 32}
    node.edit_header = lambda header: None if header["number"] == hex(150) else header | fields
    async with open_client(node) as (client, _):
        assert await client.get_header(150, 0) is not None
