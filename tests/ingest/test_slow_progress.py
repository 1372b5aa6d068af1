"""Providers that can serve a chain, on which a backfill makes too little progress for its calls."""

import asyncio
from contextlib import aclosing

import pytest

from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.matching import Matcher
from tests.ingest.faulty_node import FaultyNode, StalledError, fetch_logs, get_block, open_nodes, run_backfill
from tests.ingest.fetch_driver import open_driver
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


@pytest.mark.xfail(
    reason="The first block of a chain is told from pruning only by its header",
    raises=StalledError,
    strict=True,
)
async def test_chain_with_a_late_first_block_is_read_from_a_node_without_old_headers():
    node = FaultyNode(7, 3, first_block=5_000)
    node.edit_header = lambda header: header if int(header["number"], 16) >= 12_000 else None
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits)) == node.list_keys(0, node.head_block)


@pytest.mark.xfail(
    reason="A block whose log count may be a cap is read from its receipts, which needs its header",
    raises=TimeoutError,
    strict=True,
)
async def test_large_block_is_read_from_a_node_without_old_headers():
    node = FaultyNode(7, 3, head_block=3_000)
    node.blocks = sorted([block for block in node.blocks if block != 1_000] + [1_000] * 400)
    node.edit_header = lambda header: header if int(header["number"], 16) >= 2_000 else None
    async with open_nodes(node) as (client, _), asyncio.timeout(8):
        assert list_batch_keys(await fetch_logs(client, 0, 1_500)) == node.list_keys(0, 1_500)


@pytest.mark.xfail(
    reason="An empty range needs the header of its last block", raises=TimeoutError, strict=True
)
async def test_empty_ranges_above_the_last_log_are_read_from_a_node_without_old_headers():
    node = FaultyNode(1, head_block=3_000)
    node.blocks, node.max_range = [block for block in node.blocks if block <= 1_000], 100
    node.edit_header = lambda header: header if int(header["number"], 16) >= 2_000 else None
    async with open_nodes(node) as (client, _), asyncio.timeout(8):
        assert list_batch_keys(await fetch_logs(client, 0, 1_500)) == node.list_keys(0, 1_500)


@pytest.mark.xfail(
    reason="A race: a result cap can pass for a range limit", raises=TooManyCallsError, strict=False
)
async def test_logs_that_a_pruned_backend_adds_do_not_limit_the_size_of_a_range(testbed):
    chain = {"block_time": 0, "block_count": 60_000, "event_count": 300_000, "child_count": 5}
    chain |= {"density_ratio": 1, "noise_share": 0.2, "decoy_share": 0.8}
    provider = {"requests_per_second": None, "real_blooms": True, "max_block_range": 2_000}
    provider |= {"pruned_before": 32_000, "pruned_answer": "partial", "pruned_share": 0.5}
    provider |= {"added_first_block_logs": 2}
    settings = {f"chain.{name}": value for name, value in chain.items()}
    settings |= {f"provider.{name}": value for name, value in provider.items()}
    async with open_driver(testbed.start_simulator("default,proxyd", settings)) as driver:
        sources = driver.chain.definition.sources
        pending_discovery_mask = sum(1 << index for index, source in enumerate(sources) if source.factories)
        async with aclosing(aiter(driver.create_fetcher(5_000, 12_000, pending_discovery_mask))) as ranges:
            async for _ in ranges:
                check_call_count(driver.control.get("counters")["calls_by_method"]["eth_getLogs"], 700)


@pytest.mark.xfail(
    reason="Only a parent hash tells a skipped number from a block that the node lacks", strict=True
)
async def test_skipped_number_is_recognized_on_a_chain_with_unlinked_parents():
    node, fields = FaultyNode(7, head_block=200), {"parentHash": "0x" + "ab" * 32}
    node.edit_header = lambda header: None if header["number"] == hex(150) else header | fields
    async with open_nodes(node) as (client, _):
        assert await client.get_header(150, 0) is not None
