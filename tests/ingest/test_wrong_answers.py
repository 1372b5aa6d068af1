"""Faults with HTTP 200 that the simulator lacks, on chains that range from dense to almost empty."""

import asyncio
import random

import msgspec
import pytest

from chainfill.ingest.blocks.receipts_reader import get_profile
from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.matching import Matcher
from chainfill.rpc.endpoints.observations import ProbedLimit
from chainfill.rpc.endpoints.outcomes import Dimension
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.log_filter import LogFilter, build_head_filter, pack_addresses
from tests.harness.head_reader import fetch_head_logs
from tests.harness.waiting import wait_during_task
from tests.ingest.fake_backfill import (
    HEAD_BLOCK,
    check_backfill,
    corrupt,
    count_fetch_calls,
    fetch_keys,
)
from tests.rpc.fake_provider import (
    API_KEY,
    DEFINITION,
    FakeProvider,
    RefusalError,
    format_hash,
    list_batch_keys,
    open_client,
)
from tests.rpc.test_head_logs import CountingProvider


def create_provider(log_count, seed):
    """Half of the logs are spread evenly, and half lie in a few bursts."""
    generator = random.Random(seed)
    bursts = [generator.randrange(HEAD_BLOCK - 50) for _ in range(5)]
    blocks = [generator.randrange(HEAD_BLOCK + 1) for _ in range(log_count // 2)]
    blocks += [generator.choice(bursts) + int(50 * generator.random() ** 4) for _ in range(log_count // 2)]
    return FakeProvider(blocks, HEAD_BLOCK, seed)


@pytest.mark.slow
@pytest.mark.parametrize("max_range", [None, 3_000])
@pytest.mark.parametrize("log_count", [40, 3_000])
@pytest.mark.parametrize(
    "fault", ["prefix", "suffix", "shuffled subset", "cap on one backend", "random prefix", "empty"]
)
async def test_partial_responses_leave_no_gap(fault, log_count, max_range, seed=1):
    provider = create_provider(log_count, seed)

    def corrupt_range(logs, first_block, last_block):
        if last_block - first_block >= (max_range or HEAD_BLOCK + 1):
            raise RefusalError("nope")
        return corrupt(fault, logs, provider.random)

    provider.corrupt = corrupt_range
    if fault != "random prefix":  # One block cut at a random log can't be told from a smaller block.
        provider.corrupt_block = lambda logs: corrupt(fault, logs, provider.random)
    await check_backfill(provider)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("fault", "log_count", "seed"),
    [
        ("empty", 400, 21),
        ("empty", 40, 33),
        ("empty", 40, 35),
        ("random prefix", 40, 51),
        ("random prefix", 400, 1),
    ],
)
async def test_an_endpoint_is_not_trusted_after_a_few_correct_answers(fault, log_count, seed):
    await test_partial_responses_leave_no_gap(fault, log_count, 3_000, seed)


@pytest.mark.slow
@pytest.mark.parametrize("log_count", [40, 3_000])
@pytest.mark.parametrize("lag", [3_000, 45_000])
async def test_batches_split_among_lagging_backends_leave_no_gap(lag, log_count, seed=1):
    provider = create_provider(log_count, seed)
    provider.draw_head = lambda: HEAD_BLOCK - lag * (provider.random.random() < 0.4)
    await check_backfill(provider)


async def test_a_node_that_starts_syncing_again_is_waited_for():
    provider = create_provider(400, seed=1)
    async with open_client(provider) as (client, _):
        assert await fetch_keys(client, 0, 9_999) == provider.list_keys(0, 9_999)
        provider.head_block = 15_000
        task = asyncio.create_task(fetch_keys(client, 10_000, 29_999))
        done, _ = await asyncio.wait([task], timeout=1)
        assert not done
        provider.head_block = HEAD_BLOCK
        assert await task == provider.list_keys(10_000, 29_999)


async def wait_for_stall_reason(client, permits):
    task = asyncio.create_task(fetch_keys(client, 0, HEAD_BLOCK))
    async with asyncio.timeout(60):
        reason = await wait_during_task(task, lambda: permits.get_stall_reason("test"), 0.05)
    return task, reason


async def test_no_request_overlaps_the_pruned_history_below_the_start_block():
    provider = create_provider(3_000, seed=1)
    provider.corrupt = lambda logs, first_block, _: logs if first_block >= 20_000 else []
    source = msgspec.structs.replace(DEFINITION.sources[0], start_block=20_000)
    definition = msgspec.structs.replace(DEFINITION, sources=(source,))
    async with open_client(provider, definition=definition) as (client, _):
        fetcher = RangeFetcher(client, Matcher(definition, {}), 1, 0, 40_000, 59_999, HEAD_BLOCK, None)
        assert [fetched async for fetched in fetcher]
        keys = await fetch_keys(client, 20_000, 39_999, definition, fetcher.hint)
    assert keys == provider.list_keys(20_000, 39_999)


@pytest.mark.slow
async def test_a_range_that_always_fails_is_named_without_the_api_key_and_resumes():
    provider = create_provider(3_000, seed=1)

    def refuse_block(logs, first_block, last_block):
        if first_block <= 30_000 <= last_block:
            raise RefusalError(f"internal error at /{API_KEY}")
        return logs

    provider.corrupt = refuse_block
    async with open_client(provider) as (client, permits):
        task, reason = await wait_for_stall_reason(client, permits)
        assert "provider" in reason
        assert "internal error at /***" in reason
        provider.corrupt = lambda logs, *_: logs
        assert await task == provider.list_keys(0, HEAD_BLOCK)
        assert permits.get_stall_reason("test") is None


@pytest.mark.parametrize("fault", ["prefix", "suffix", "shuffled subset", "empty", "other branch"])
async def test_head_blocks_are_complete_and_of_one_branch(fault):
    provider = FakeProvider([block for block in range(40) for _ in range(block % 4 * 10)], 39)

    def corrupt_range(logs, *_):
        if fault == "other branch":
            return [log | {"blockHash": format_hash(10**6)} for log in logs]
        return corrupt(fault, logs, provider.random)

    provider.corrupt = corrupt_range
    if fault == "empty":
        provider.corrupt_block = lambda logs: corrupt(fault, logs, provider.random)
    async with open_client(provider) as (client, _):
        headers = await client.get_headers(range(40), 0)
        for window in (headers[:3], headers[3:6], headers[6:20], headers[20:]):
            logs = await fetch_head_logs(client, window, build_head_filter(DEFINITION.sources), 0)
            assert list_batch_keys(logs) == provider.list_keys(window[0].number, window[-1].number)
            assert (logs.block_hash[:, 31] == logs.block_number).all()


async def test_a_log_from_beyond_the_cut_is_no_witness():
    provider = FakeProvider(range(HEAD_BLOCK), HEAD_BLOCK)
    provider.corrupt = lambda logs, *_: logs[:333] + logs[-2:] if len(logs) > 400 else logs
    async with open_client(provider) as (client, _):
        assert await fetch_keys(client, 0, 4_999) == provider.list_keys(0, 4_999)


def test_receipts_refused_in_unknown_words_leave_the_endpoint_healthy():
    provider = FakeProvider([5] * 20, HEAD_BLOCK)
    provider.receipts_refusal = "no handler for this procedure"

    async def fetch_block():
        async with open_client(provider) as (client, permits):
            headers = await client.get_headers([5], 0)
            logs = await fetch_head_logs(client, headers, build_head_filter(DEFINITION.sources), 0)
            return list_batch_keys(logs), permits.describe_endpoints("test")[0]

    keys, endpoint = asyncio.run(fetch_block())
    assert keys == provider.list_keys(5, 5)
    assert (endpoint.is_healthy, endpoint.refused_count) == (True, 0)


async def test_a_body_cap_that_answers_http_500_is_learned():
    provider = create_provider(3_000, seed=1)
    provider.max_body_bytes = 5_000
    [source] = DEFINITION.sources
    addresses = (*source.addresses, *(index.to_bytes(20) for index in range(300)))
    definition = msgspec.structs.replace(
        DEFINITION, sources=(msgspec.structs.replace(source, addresses=addresses),)
    )
    async with open_client(provider) as (client, permits):
        assert await fetch_keys(client, 0, 9_999, definition) == provider.list_keys(0, 9_999)
        assert 80 <= permits.describe_endpoints("test")[0].limits.max_addresses <= 110


async def test_head_calls_get_past_a_backend_that_lags():
    provider = FakeProvider(range(100), 99)
    provider.draw_head = lambda: 10 if provider.random.random() < 0.2 else 99
    async with open_client(provider) as (client, _):
        headers = (await client.get_headers(range(20, 100), 0))[:70]
        assert [header.number for header in headers] == list(range(20, 90))
        logs = await fetch_head_logs(client, headers, build_head_filter(DEFINITION.sources), 0)
    assert list_batch_keys(logs) == provider.list_keys(20, 89)


async def test_empty_block_is_confirmed_once_for_each_part_of_a_split_filter():
    provider = CountingProvider([], HEAD_BLOCK)
    provider.receipts_refusal = "the method is not available"
    addresses = pack_addresses([index.to_bytes(20) for index in range(128)])
    async with open_client(provider) as (client, permits):
        client.report(0, ProbedLimit(Dimension.ADDRESS_COUNT, 16, 0, Outcome.UNAVAILABLE))
        header = msgspec.structs.replace(await client.get_header(5, 0), has_transactions=True)
        logs = await fetch_head_logs(client, [header], LogFilter(None, addresses), 0)
        answer_count = permits.describe_endpoints("test")[0].limits.required_confirmations
    assert len(logs) == 0
    assert 8 <= provider.method_counts["eth_getLogs"] < 9 * answer_count


async def test_error_that_header_calls_draw_too_counts_against_the_rate_and_keeps_receipts():
    provider = FakeProvider([5] * 20, HEAD_BLOCK)
    provider.receipts_refusal = "the bucket is dry"
    refusals = [RefusalError(provider.receipts_refusal)]

    def refuse_once():
        if refusals:
            raise refusals.pop()
        return HEAD_BLOCK

    provider.draw_head = refuse_once
    async with open_client(provider) as (client, permits):
        headers = await client.get_headers([5], 0)
        refused_count = permits.describe_endpoints("test")[0].refused_count
        await fetch_head_logs(client, headers, build_head_filter(DEFINITION.sources), 0)
        endpoint = permits.describe_endpoints("test")[0]
    assert endpoint.refused_count > refused_count
    assert endpoint.limits.supports_receipts


async def test_gap_before_a_block_over_a_suffix_cap_takes_few_calls():
    provider = FakeProvider([1, 17_025, *[18_695] * 70], HEAD_BLOCK)
    provider.corrupt = provider.corrupt_block = lambda logs, *_: logs[-50:]
    async with open_client(provider) as (client, permits):
        assert await fetch_keys(client, 15_000, 19_999) == provider.list_keys(15_000, 19_999)
    assert count_fetch_calls(provider, permits) < 300


@pytest.mark.usefixtures("disable_hedging")
async def test_head_range_over_the_result_cap_is_halved():
    def refuse_many(logs, *_):
        if len(logs) > 40:
            raise RefusalError("query returned more than 40 results")
        return logs

    provider = CountingProvider(range(64), 63)
    provider.corrupt = refuse_many
    async with open_client(provider) as (client, _):
        headers = await client.get_headers(range(64), 0)
        await get_profile(client.get_head_client(0))
        provider.method_counts.clear()
        logs = await fetch_head_logs(client, headers, build_head_filter(DEFINITION.sources), 0)
    assert list_batch_keys(logs) == provider.list_keys(0, 63)
    assert provider.method_counts.pop("eth_getBlockReceipts") == len(headers)
    # Both halves have the largest count so far, so each takes a query for its inner blocks.
    assert provider.method_counts.total() < 12 + 2


async def test_block_with_a_round_log_count_needs_no_block_receipts():
    provider = FakeProvider([1, *[1_500] * 100, 50_000], HEAD_BLOCK)
    provider.receipts_refusal = "method not found"
    async with open_client(provider) as (client, _), asyncio.timeout(60):
        assert await fetch_keys(client, 1_000, 1_999) == provider.list_keys(1_000, 1_999)
