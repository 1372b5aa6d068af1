"""Faults that begin after many right answers, on chains where no response spans most gaps."""

import asyncio
import itertools
import random

import pytest

from chainfill.rpc.endpoints.observations import NonemptyResponses, Omission
from chainfill.rpc.endpoints.omission_stats import MIN_CONFIRMATIONS
from chainfill.rpc.endpoints.permits import ExchangeReport
from tests.ingest.fake_backfill import fetch_keys
from tests.rpc.fake_provider import FakeProvider, RefusalError, format_hash, open_client

MAX_RANGE = 100
FIRST_BLOCK, FAULT_BLOCK, LAST_BLOCK = 1_000, 2_050, 2_999
HEAD_BLOCK = 1_000_000


def create_provider(logs_per_range, seed):
    log_count = int(logs_per_range * 2 * LAST_BLOCK / MAX_RANGE)
    blocks = random.Random(seed).choices(range(2 * LAST_BLOCK), k=log_count)
    provider = FakeProvider([1, FAULT_BLOCK - 5, FAULT_BLOCK + 5, HEAD_BLOCK - 50, *blocks], HEAD_BLOCK, seed)
    provider.max_range = MAX_RANGE
    return provider


def start_fault(provider, fault, share):
    def is_faulty():
        return provider.random.random() < share

    def prune(logs):
        return [log for log in logs if int(log["blockNumber"], 16) >= FAULT_BLOCK]

    match fault:
        case "lag":  # Each call of a batch draws its own backend.
            provider.draw_head = lambda: FAULT_BLOCK if is_faulty() else HEAD_BLOCK
        case "empty":
            provider.corrupt = lambda logs, *_: [] if is_faulty() else logs
        case "pruning":
            provider.corrupt = lambda logs, *_: prune(logs) if is_faulty() else logs
        case "index lag":  # The headers are there, and the logs are not.
            provider.corrupt = lambda logs, *_: logs[: len(logs) - len(prune(logs)) * is_faulty()]


async def report_clean_answers(client, permits):
    await fetch_keys(client, 0, 1)
    for _ in range(1_000):
        client.report(0, NonemptyResponses())
    assert permits.describe_endpoints("test")[0].limits.required_confirmations == MIN_CONFIRMATIONS


async def is_exact_after_fault(fault, share, logs_per_range, seed):
    provider = create_provider(logs_per_range, seed)
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        start_fault(provider, fault, share)
        return await fetch_keys(client, FIRST_BLOCK, LAST_BLOCK) == provider.list_keys(
            FIRST_BLOCK, LAST_BLOCK
        )


@pytest.mark.slow
@pytest.mark.parametrize("logs_per_range", [0.3, 3])
@pytest.mark.parametrize("fault", ["lag", "empty", "pruning", "index lag"])
async def test_first_faults_of_some_backends_lose_no_log(fault, logs_per_range):
    assert [
        seed for seed in range(6) if not await is_exact_after_fault(fault, 0.4, logs_per_range, seed)
    ] == []


@pytest.mark.slow
@pytest.mark.parametrize("logs_per_range", [0.3, 3])
@pytest.mark.parametrize("fault", ["lag", "empty", "pruning", "index lag"])
async def test_fault_of_all_backends_is_waited_out(fault, logs_per_range):
    provider = create_provider(logs_per_range, seed=1)
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        start_fault(provider, fault, share=1)
        task = asyncio.create_task(fetch_keys(client, FIRST_BLOCK, LAST_BLOCK))
        while permits.describe_endpoints("test")[0].omission_count < 20 and not task.done():
            await asyncio.sleep(0.01)
        start_fault(provider, fault, share=0)
        assert await task == provider.list_keys(FIRST_BLOCK, LAST_BLOCK)


async def test_new_hidden_cap_below_the_log_count_of_one_block_loses_no_log():
    provider = FakeProvider([*range(1, 1_000), *[1_500] * 60, 1_600], HEAD_BLOCK)
    async with open_client(provider) as (client, permits):
        assert await fetch_keys(client, 0, 999) == provider.list_keys(0, 999)
        await report_clean_answers(client, permits)
        provider.corrupt = provider.corrupt_block = lambda logs, *_: logs[:37]
        assert await fetch_keys(client, 1_400, 1_999) == provider.list_keys(1_400, 1_999)


async def test_blocks_beyond_the_task_that_empty_every_answer_lose_no_log():
    provider = FakeProvider([1, 1_990], HEAD_BLOCK)
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.corrupt = lambda logs, _, last_block: logs if last_block < 2_000 else []
        assert await fetch_keys(client, 1_400, 1_999) == provider.list_keys(1_400, 1_999)


@pytest.mark.parametrize("cap", [137, 291])
async def test_unrequested_logs_do_not_bridge_the_cut_of_a_new_hidden_cap(cap):
    provider = FakeProvider([*range(1, 1_000), *list(range(1_100, 1_160)) * 5], HEAD_BLOCK)
    [stray_log] = provider._list_logs(1, 1)

    def truncate_logs(logs, _, last_block):
        return [stray_log, *logs[:cap], *provider._list_logs(last_block, last_block)[:2]]

    async with open_client(provider) as (client, permits):
        assert await fetch_keys(client, 0, 999) == provider.list_keys(0, 999)
        await report_clean_answers(client, permits)
        provider.corrupt, provider.max_range = truncate_logs, 60
        assert await fetch_keys(client, 1_100, 1_199) == provider.list_keys(1_100, 1_199)


@pytest.mark.slow
async def test_empty_answers_do_not_override_refusals_for_too_many_results():
    def refuse_or_omit(logs, *_):
        if len(logs) > 20 and next(is_refused):
            raise RefusalError("query returned more than 20 results")
        return logs if len(logs) <= 20 else []

    is_refused = itertools.cycle([False, False, True])
    provider = FakeProvider([1, *[1_003] * 30], HEAD_BLOCK)
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.corrupt = refuse_or_omit
        assert await fetch_keys(client, 1_000, 1_999) == provider.list_keys(1_000, 1_999)


@pytest.mark.slow
@pytest.mark.parametrize("message", ["query timeout exceeded", "query returned more than 20 results"])
@pytest.mark.parametrize("dense_block", [1_530, 1_900])
async def test_refusal_of_a_later_query_of_a_batch_discards_its_confirmations(dense_block, message):
    def refuse_or_omit(logs, *_):
        if len(logs) > 20 and next(is_refused):
            raise RefusalError(message)
        return logs if len(logs) <= 20 else []

    is_refused = itertools.cycle([False, False, False, True])
    provider = FakeProvider([1, *range(dense_block, dense_block + 30)], HEAD_BLOCK)
    provider.max_range = 1_000
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.corrupt = refuse_or_omit
        client.report(0, Omission())
        assert await fetch_keys(client, 1_000, 1_999) == provider.list_keys(1_000, 1_999)


@pytest.mark.parametrize("message", ["query returned more than 20 results", "internal error"])
async def test_reference_log_whose_block_is_always_refused_does_not_stall(message):
    provider = FakeProvider([1, *[500] * 30, 1_500], HEAD_BLOCK)
    provider.max_range = MAX_RANGE

    def refuse_many(logs, first_block, last_block):
        if len(logs) > 20:
            raise RefusalError("query returned more than 20 results")
        if first_block == last_block == 1:
            raise RefusalError(message)
        return logs

    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.corrupt = refuse_many
        assert await fetch_keys(client, 400, 1_999) == provider.list_keys(400, 1_999)


@pytest.mark.parametrize("logs_per_block", [1, 60])
@pytest.mark.parametrize("kept_rows", [slice(37), slice(-37, None)], ids=["prefix", "suffix"])
async def test_repeated_response_at_a_new_hidden_cap_is_no_confirmation(kept_rows, logs_per_block):
    blocks = [2_930 + row // logs_per_block for row in range(60)]
    provider = FakeProvider([1, *blocks, HEAD_BLOCK - 50], HEAD_BLOCK)
    provider.max_range = MAX_RANGE
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.blocks = sorted([*provider.blocks, *list(range(100, 500)) * 3])
        assert await fetch_keys(client, 0, 499) == provider.list_keys(0, 499)
        provider.corrupt = provider.corrupt_block = lambda logs, *_: logs[kept_rows]
        assert await fetch_keys(client, FIRST_BLOCK, LAST_BLOCK) == provider.list_keys(
            FIRST_BLOCK, LAST_BLOCK
        )


@pytest.mark.slow
@pytest.mark.parametrize("unrequested_count", [0, 1])
async def test_unrequested_logs_of_both_ends_do_not_span_an_omitted_range(unrequested_count):
    def omit_inner_blocks(logs, first_block, last_block):
        if provider.random.random() < 0.4:
            logs = [log for log in logs if int(log["blockNumber"], 16) in (first_block, last_block)]
        return [*provider._list_logs(1, unrequested_count), *logs]

    provider = FakeProvider(range(1, 2 * LAST_BLOCK), HEAD_BLOCK)
    provider.max_range = MAX_RANGE
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.corrupt = omit_inner_blocks
        assert await fetch_keys(client, FIRST_BLOCK, LAST_BLOCK) == provider.list_keys(
            FIRST_BLOCK, LAST_BLOCK
        )


async def test_reorg_that_removes_the_recent_reference_log_is_no_omission():
    provider = create_provider(0.3, seed=1)
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.blocks.pop()
        format_header = provider._format_header
        provider._format_header = lambda *arguments: format_header(*arguments) | {"hash": format_hash(0)}
        assert await fetch_keys(client, FIRST_BLOCK, LAST_BLOCK) == provider.list_keys(
            FIRST_BLOCK, LAST_BLOCK
        )
        assert permits.describe_endpoints("test")[0].omission_count == 0


async def test_new_probe_keeps_a_recent_reference_log_that_the_endpoint_omits(monkeypatch):
    monkeypatch.setattr("chainfill.rpc.endpoints.pool.HISTORY_PROBE_INTERVAL", 0)
    monkeypatch.setattr("chainfill.ingest.sources.get_logs.retry_state.MAX_PROMPT_RETRIES", 12)
    await test_fault_of_all_backends_is_waited_out("index lag", 0.3)


async def test_padded_overlap_leaves_room_for_the_first_block_of_the_task():
    provider = FakeProvider([1, FIRST_BLOCK], HEAD_BLOCK)
    provider.max_range = MAX_RANGE
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        permits.report(ExchangeReport("test", 0, has_unrequested_logs=True))
        assert await fetch_keys(client, FIRST_BLOCK, 1_999) == provider.list_keys(FIRST_BLOCK, 1_999)


async def test_a_log_from_another_network_is_dropped_once_responses_keep_lacking_it():
    provider = FakeProvider([1, *range(FIRST_BLOCK + 7, 2_000, 7)], HEAD_BLOCK)
    provider.max_range = MAX_RANGE
    [log] = provider._list_logs(1, 1)
    foreign_responses = [[log | {"blockNumber": hex(FIRST_BLOCK), "blockHash": format_hash(1 << 99)}]]
    async with open_client(provider) as (client, permits), asyncio.timeout(60):
        await report_clean_answers(client, permits)
        provider.corrupt = lambda logs, *_: foreign_responses.pop() if foreign_responses else logs
        assert await fetch_keys(client, FIRST_BLOCK, 1_999) == provider.list_keys(FIRST_BLOCK, 1_999)
