"""Consecutive head blocks take one range query, and lose no log whatever that query returns."""

import contextlib
import random
from collections import Counter

import msgspec
import pytest

from chainfill.ingest.blocks.receipts_reader import get_profile
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import build_head_filter
from tests.harness.head_reader import fetch_head_logs
from tests.rpc.fake_provider import DEFINITION, FakeProvider, format_hash, list_batch_keys, open_client

LOG_FILTER = build_head_filter(DEFINITION.sources)
FAULTS = {
    "empty": lambda logs, generator: [] if generator.random() < 0.4 else logs,
    "prefix": lambda logs, generator: logs[:37],
    "suffix": lambda logs, generator: logs[-37:],
    "middle": lambda logs, generator: logs[:25] + logs[25:][-25:],
    "lag": lambda logs, generator: [log for log in logs if log["blockHash"] != logs[-1]["blockHash"]],
    "other branch": lambda logs, generator: [log | {"blockHash": format_hash(10**6)} for log in logs[::2]],
    "shuffled": lambda logs, generator: generator.sample(logs, len(logs)),
}


class CountingProvider(FakeProvider):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.method_counts = Counter()

    def _get_result(self, method, *parameters):
        self.method_counts[method] += 1
        return super()._get_result(method, *parameters)


async def fetch_keys(client, headers):
    for _ in range(10):
        with contextlib.suppress(RpcError):
            return list_batch_keys(await fetch_head_logs(client, headers, LOG_FILTER, 0))
    return None


@pytest.mark.usefixtures("disable_hedging")
async def test_quiet_filter_takes_receipts_and_about_one_call_per_poll_although_every_bloom_matches():
    provider = CountingProvider(range(0, 700, 50), 700, other_blocks=range(700))
    async with open_client(provider) as (client, _):
        headers = await client.get_headers(range(100, 700), 0)
        await get_profile(client.get_head_client(0))
        provider.method_counts.clear()
        keys = [
            key for start in range(0, 600, 3) for key in await fetch_keys(client, headers[start : start + 3])
        ]
    assert keys == provider.list_keys(100, 699)
    assert provider.method_counts.pop("eth_getBlockReceipts") == 600
    assert provider.method_counts.total() < 1.15 * 200


async def test_long_quiet_range_takes_a_few_calls():
    provider = CountingProvider([500], 2_000, other_blocks=range(2_000))
    async with open_client(provider) as (client, _):
        assert await fetch_keys(client, await client.get_headers(range(2_000), 0)) == [(500, 0)]
    assert provider.method_counts["eth_getLogs"] <= 5


@pytest.mark.slow
@pytest.mark.parametrize("has_blooms", [True, False])
@pytest.mark.parametrize("own_count", [30, 3_000])
@pytest.mark.parametrize("fault", FAULTS)
async def test_faulty_range_queries_lose_no_log(fault, own_count, has_blooms):
    generator = random.Random(5)
    own_blocks, other_blocks = (generator.choices(range(600), k=count) for count in (own_count, 1_500))
    provider = FakeProvider(own_blocks, 600, other_blocks=other_blocks)
    provider.corrupt = lambda logs, *_: FAULTS[fault](logs, generator)
    async with open_client(provider) as (client, _):
        headers = await client.get_headers(range(50, 600), 0)
        if not has_blooms:
            headers = [msgspec.structs.replace(header, logs_bloom=None) for header in headers]
        while headers:
            block_count = generator.choice([2, 3, 3, 5, 12, 40])
            step, headers = headers[:block_count], headers[block_count:]
            assert await fetch_keys(client, step) == provider.list_keys(step[0].number, step[-1].number)


async def test_cap_that_starts_within_the_last_block_loses_no_log():
    provider = FakeProvider([*range(400)] * 10, 400)
    async with open_client(provider) as (client, _):
        headers = await client.get_headers(range(400), 0)
        await fetch_keys(client, headers[100:104])
        provider.corrupt = lambda logs, *_: logs[:37]
        for start in range(104, 300, 4):
            assert await fetch_keys(client, headers[start : start + 4]) == provider.list_keys(
                start, start + 3
            )


@pytest.mark.parametrize("fault", ["prefix", "suffix"])
@pytest.mark.parametrize("block_count", [1, 3])
async def test_cap_that_starts_after_a_larger_block_and_cuts_only_one_block_loses_no_log(fault, block_count):
    provider = FakeProvider([*range(120), *[102] * 90, *[105] * 45], 120)
    async with open_client(provider) as (client, _):
        headers = await client.get_headers(range(120), 0)
        await fetch_keys(client, headers[103 - block_count : 103])
        provider.corrupt = lambda logs, *_: FAULTS[fault](logs, None)
        keys = await fetch_keys(client, headers[106 - block_count : 106])
    assert keys == provider.list_keys(106 - block_count, 105)


async def test_block_that_is_not_indexed_yet_is_not_taken_as_empty_after_a_range():
    class Provider(FakeProvider):
        def _get_result(self, method, parameter=None, option=None):
            if "Receipt" in method and int(parameter, 16) == 50:
                return [] if method == "eth_getBlockReceipts" else None
            if method != "eth_getLogs":
                return super()._get_result(method, parameter, option)
            logs = super()._get_result(method, parameter)
            return [log for log in logs if log["blockNumber"] != hex(50)]

    async with open_client(Provider(range(51), 50)) as (client, _):
        headers = await client.get_headers(range(46, 51), 0)
        headers = [msgspec.structs.replace(header, logs_bloom=None) for header in headers]
        with pytest.raises(RpcError, match="block 50"):
            await fetch_head_logs(client, headers, LOG_FILTER, 0)


@pytest.mark.parametrize("own_count", [3, 600])
async def test_endpoint_that_loses_logs_only_without_a_filter_loses_no_head_log(own_count):
    class Provider(FakeProvider):
        def _list_logs(self, first_block, last_block, log_filter=None):
            logs = super()._list_logs(first_block, last_block, log_filter)
            is_affected = log_filter is not None and "topics" not in log_filter
            return [log for log in logs if not is_affected or int(log["logIndex"], 16) % 3]

    provider = Provider(
        random.Random(1).choices(range(100, 300), k=own_count), 300, other_blocks=[*range(300)] * 3
    )
    async with open_client(provider) as (client, _):
        for start in range(100, 298, 3):
            headers = await client.get_headers(range(start, start + 3), 0)
            assert await fetch_keys(client, headers) == provider.list_keys(start, start + 2)
