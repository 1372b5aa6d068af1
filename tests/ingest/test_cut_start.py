"""An endpoint that cuts the start of a response, and adds logs of the first block."""

import asyncio
import random

import numpy as np
import pytest

from chainfill.ingest.sources.get_logs.log_buffer import LogBuffer
from chainfill.ingest.sources.get_logs.range_proof import RangeProof
from chainfill.ingest.sources.get_logs.range_response import RangeQuery, RangeResponse
from chainfill.rpc.endpoints.observations import Omission
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.fake_backfill import HEAD_BLOCK, count_fetch_calls, fetch_keys
from tests.ingest.faulty_node import get_block
from tests.rpc.fake_provider import FakeProvider, open_client

LOGS_PER_BLOCK = 7


@pytest.mark.parametrize(
    ("added_count", "cut_count", "max_log_count", "expected_next_block"),
    [
        pytest.param(2, 17, 1_000, 10, id="lacks known logs of the first block"),
        pytest.param(LOGS_PER_BLOCK, 17, 100, 10, id="largest response so far"),
        pytest.param(LOGS_PER_BLOCK, 17, 1_000, 10, id="below an earlier count"),
        pytest.param(0, 0, 1_000, 29, id="whole response of a padded range"),
    ],
)
async def test_first_cut_of_an_unpadded_range_proves_no_block(
    added_count, cut_count, max_log_count, expected_next_block
):
    query = RangeQuery(10, 29) if cut_count else RangeQuery(9, 29, is_padded=True)
    provider = FakeProvider(list(range(30)) * LOGS_PER_BLOCK, HEAD_BLOCK)
    async with open_client(provider) as (client, _):
        call = UNFILTERED.build_range_call(query.first_block, query.last_block)
        [result] = await client.select_endpoint(0, 10).call([call])
    buffer = LogBuffer()
    proof = RangeProof(10, buffer, 1, {0: EndpointLimits(is_new=False, max_log_count=max_log_count)})

    def add_response(query, rows):
        logs = result.logs.take(np.array(rows))
        response = RangeResponse(query, logs.block_number, len(logs), True, False)
        has_new_logs = buffer.add_logs(logs).new_count > 0
        proof.start_batch([])
        proof.add_response(response, None, has_new_logs, 0, is_fallback=False, is_forward=False)

    for _ in range(2):
        add_response(RangeQuery(9, 10), np.flatnonzero(result.logs.block_number <= 10))
    add_response(query, [*range(added_count), *range(cut_count, len(result.logs))])
    assert proof.next_block == expected_next_block


async def test_block_of_an_endpoint_that_omits_logs_is_compared_with_its_receipts():
    provider = FakeProvider(list(range(200)) * 3, HEAD_BLOCK)
    async with open_client(provider) as (client, _):
        await fetch_keys(client, 100, 101)
        client.report(0, Omission())
        provider.corrupt_block = lambda logs: logs[:2]
        provider.corrupt = lambda logs, first_block, _: logs[:2] + logs[3:] if first_block == 0 else logs
        async with asyncio.timeout(60):
            assert await fetch_keys(client, 0, 19) == provider.list_keys(0, 19)


@pytest.mark.slow
@pytest.mark.parametrize("added_count", [4, 1_000])
@pytest.mark.parametrize("max_range", [2, 3, 4])
async def test_cut_in_the_middle_block_of_a_narrow_range_loses_no_log(max_range, added_count):
    generator = random.Random(1)
    blocks = [number for number in range(150) for _ in range(generator.choice((0, 0, 0, 10, 60, 60)))]
    provider = FakeProvider(blocks, HEAD_BLOCK)
    provider.max_range = max_range
    provider.corrupt = lambda logs, first_block, _: (
        [log for log in logs[:-100] if get_block(log) == first_block][:added_count] + logs[-100:]
    )
    async with open_client(provider) as (client, _), asyncio.timeout(60):
        assert await fetch_keys(client, 0, 149) == provider.list_keys(0, 149)


@pytest.mark.slow
@pytest.mark.parametrize("max_range", [3, 4, 10])
async def test_cut_start_that_begins_later_below_an_earlier_count_loses_no_log(max_range):
    def cut_start(logs, first_block, _):
        if first_block < 300:
            return logs
        return [log for log in logs[:-result_cap] if get_block(log) == first_block] + logs[-result_cap:]

    result_cap = 12 * (max_range - 2) + 7
    provider = FakeProvider([*range(100)] * 30 + [*range(100, 400)] * 12, HEAD_BLOCK)
    provider.max_range, provider.corrupt = max_range, cut_start
    async with open_client(provider) as (client, _), asyncio.timeout(60):
        assert await fetch_keys(client, 0, 399) == provider.list_keys(0, 399)


async def test_padded_query_that_covers_no_new_block_is_not_repeated_for_a_whole_window():
    generator = random.Random(2)
    blocks = [number for number in range(120) for _ in range(generator.choice((0, 0, 0, 0, 1, 9, 10)))]
    provider = FakeProvider(blocks, HEAD_BLOCK)
    provider.max_range = 3
    async with open_client(provider) as (client, permits), asyncio.timeout(120):
        assert await fetch_keys(client, 0, 119) == provider.list_keys(0, 119)
    assert count_fetch_calls(provider, permits) < 1_000
