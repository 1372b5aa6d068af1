"""Faults that begin once an endpoint has a long clean record, on chains where no log witnesses most gaps."""

import asyncio
import random

import pytest

from chainfill.rpc.endpoint_trust import MIN_ANSWERS
from tests.rpc.fake_provider import FakeProvider, open_client
from tests.worker.test_wrong_answers import fetch_keys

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


async def build_clean_record(client, permits):
    await client.get_finalized_header(1)
    for _ in range(1_000):
        client.report(log_count=1)
    assert permits.describe_endpoints("test")[0].limits.required_answers == MIN_ANSWERS


async def is_exact_after_fault(fault, share, logs_per_range, seed):
    provider = create_provider(logs_per_range, seed)
    async with open_client(provider) as (client, permits):
        await build_clean_record(client, permits)
        start_fault(provider, fault, share)
        return await fetch_keys(client, FIRST_BLOCK, LAST_BLOCK) == provider.list_keys(
            FIRST_BLOCK, LAST_BLOCK
        )


@pytest.mark.parametrize("logs_per_range", [0.3, 3])
@pytest.mark.parametrize("fault", ["lag", "empty", "pruning", "index lag"])
async def test_first_faults_of_some_backends_lose_no_log(fault, logs_per_range):
    assert [
        seed for seed in range(6) if not await is_exact_after_fault(fault, 0.4, logs_per_range, seed)
    ] == []


@pytest.mark.parametrize("logs_per_range", [0.3, 3])
@pytest.mark.parametrize("fault", ["lag", "empty", "pruning", "index lag"])
async def test_fault_of_all_backends_is_waited_out(fault, logs_per_range):
    provider = create_provider(logs_per_range, seed=1)
    async with open_client(provider) as (client, permits):
        await build_clean_record(client, permits)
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
        await build_clean_record(client, permits)
        provider.corrupt = provider.corrupt_block = lambda logs, *_: logs[:37]
        assert await fetch_keys(client, 1_400, 1_999) == provider.list_keys(1_400, 1_999)


async def test_blocks_beyond_the_task_that_empty_every_answer_lose_no_log():
    provider = FakeProvider([1, 1_990], HEAD_BLOCK)
    async with open_client(provider) as (client, permits):
        await build_clean_record(client, permits)
        provider.corrupt = lambda logs, _, last_block: logs if last_block < 2_000 else []
        assert await fetch_keys(client, 1_400, 1_999) == provider.list_keys(1_400, 1_999)
