"""One quiet contract under a range cap, with and without other contracts that can witness its ranges."""

import asyncio
import random

import pytest

from tests.harness.waiting import wait_during_task
from tests.ingest.fake_backfill import (
    HEAD_BLOCK,
    MAX_ADMISSION_CALLS,
    check_backfill,
    corrupt,
    fetch_keys,
)
from tests.ingest.faulty_node import FaultyNode, get_block, get_range, run_backfill
from tests.rpc.fake_provider import FakeProvider, RefusalError, list_batch_keys, open_client

pytestmark = pytest.mark.slow

MAX_RANGE = 100
RANGE_COUNT = HEAD_BLOCK // MAX_RANGE


def create_provider(other_count, seed=1):
    generator = random.Random(seed)
    blocks, other_blocks = (generator.choices(range(HEAD_BLOCK), k=count) for count in (150, other_count))
    provider = FakeProvider([1, *blocks], 2 * HEAD_BLOCK, seed, other_blocks)
    provider.max_range = MAX_RANGE
    return provider


@pytest.mark.parametrize(("other_count", "max_calls_per_range"), [(60_000, 1.25), (0, 2.7)])
async def test_an_empty_range_costs_less_than_three_calls(other_count, max_calls_per_range):
    provider = create_provider(other_count)
    call_count = await check_backfill(provider, MAX_ADMISSION_CALLS)
    assert call_count < max_calls_per_range * RANGE_COUNT


@pytest.mark.parametrize("other_count", [0, 60_000])
@pytest.mark.parametrize("fault", ["prefix", "suffix", "cap on one backend", "random prefix", "empty", "lag"])
async def test_partial_responses_leave_no_gap(fault, other_count, seed=1):
    provider = create_provider(other_count, seed)
    if not other_count:
        provider.max_range = 800  # After an omission, each empty range takes dozens of answers.
    if fault == "lag":
        provider.draw_head = lambda: 20_000 if provider.random.random() < 0.4 else provider.head_block
    else:
        provider.corrupt = lambda logs, *_: corrupt(fault, logs, provider.random, cap=37)
    await check_backfill(provider)


async def test_witnesses_that_exceed_the_result_cap_are_dropped():
    provider = create_provider(30_000)
    provider.other_blocks = sorted([*provider.other_blocks, *list(range(30_000, 32_000)) * 30])

    def refuse_many(logs, *_):
        if len(logs) > 200:
            raise RefusalError("query returned more than 200 results")
        return logs

    provider.corrupt = refuse_many
    call_count = await check_backfill(provider, MAX_ADMISSION_CALLS)
    cap_check_calls = 77  # See the cost in journal/bug-cap-that-drops-inner-logs.md.
    assert call_count - cap_check_calls < 1.5 * RANGE_COUNT


@pytest.mark.parametrize("other_count", [0, 60_000])
async def test_a_node_that_starts_syncing_again_is_waited_for(other_count):
    provider = create_provider(other_count)
    async with open_client(provider) as (client, permits):
        assert await fetch_keys(client, 0, 19_999) == provider.list_keys(0, 19_999)
        provider.head_block = 25_050
        task = asyncio.create_task(fetch_keys(client, 20_000, 39_999))
        await wait_during_task(
            task, lambda: permits.describe_endpoints("test")[0].limits.lowest_head <= 30_000
        )
        provider.head_block = 2 * HEAD_BLOCK
        assert await task == provider.list_keys(20_000, 39_999)


async def test_a_few_witness_logs_do_not_prove_the_blocks_after_them():
    provider = FakeProvider([1, 25_090], 2 * HEAD_BLOCK)
    provider.max_range = MAX_RANGE
    provider.other_blocks = list(range(0, HEAD_BLOCK, 15))
    async with open_client(provider) as (client, permits):
        assert await fetch_keys(client, 0, 19_999) == provider.list_keys(0, 19_999)
        provider.head_block = 25_089
        task = asyncio.create_task(fetch_keys(client, 20_000, 25_999))
        await wait_during_task(
            task, lambda: permits.describe_endpoints("test")[0].limits.lowest_head <= 30_000
        )
        provider.head_block = 2 * HEAD_BLOCK
        assert await task == provider.list_keys(20_000, 25_999)


@pytest.mark.parametrize("condition", ["topics", "address"])
async def test_fault_of_queries_without_a_condition_loses_no_log(condition):
    node = FaultyNode(200, 3)
    node.max_range, omitted_blocks = MAX_RANGE, node.blocks[20::20]
    node.omits = lambda log, query: (
        bool(get_range(query)) and condition not in query and get_block(log) in omitted_blocks
    )
    async with open_client(node) as (client, permits):
        logs = await run_backfill(client, permits, node.head_block)
    assert list_batch_keys(logs) == node.list_keys(0, node.head_block)
