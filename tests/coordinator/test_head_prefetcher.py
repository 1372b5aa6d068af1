"""Overlapping polls share their requests, and never mix the headers or logs of two branches."""

import asyncio
import math
from contextlib import asynccontextmanager, closing

import pytest

from chainfill.coordinator.head.poll_schedule import PollSchedule
from chainfill.coordinator.head.prefetcher import BlockLogs, HeadPrefetcher, build_request
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, SetBase
from chainfill.rpc.errors import RpcError
from chainfill.simulator.digest import digest_logs
from tests.harness.head_reader import get_head_reader
from tests.ingest.fetch_driver import open_driver
from tests.rpc.fake_provider import FakeProvider, open_client

TIP_DEPTH = 12


@pytest.fixture(scope="module")
def simulator(module_testbed):
    return module_testbed.start_simulator("small", {"chain.block_time": 0, "chain.live_creation_interval": 0})


def bind_reader(client):
    async def fetch_logs(definition, headers, index):
        request = build_request(ChainState(), definition, headers)
        return BlockLogs((await get_head_reader(client).fetch_logs(request, index)).logs, [])

    return fetch_logs


@asynccontextmanager
async def open_prefetcher(simulator):
    async with open_driver(simulator) as driver:
        tip = await driver.client.get_header(driver.head_block - TIP_DEPTH, 0)
        state = ChainState()
        state.apply(1, [SetBase(BlockId(tip.number, tip.hash))])
        with closing(HeadPrefetcher(state, driver.client, bind_reader(driver.client))) as prefetcher:
            yield driver, prefetcher


async def fetch_branch(driver, prefetcher, head):
    prefetcher.add_head(head, 0)
    numbers = range(driver.head_block - TIP_DEPTH + 1, head.number)
    return [*await prefetcher.fetch_ancestors(numbers, head, 0), head]


async def prefetch_blocks(driver, prefetcher, head):
    branch = await fetch_branch(driver, prefetcher, head)
    await prefetcher.prefetch_logs([driver.chain.definition], branch, 0)
    return branch


async def check_logs(driver, prefetcher, headers):
    logs, *_ = await prefetcher.fetch_logs(driver.chain.definition, headers, 0)
    matched = logs.select(driver.matcher.match(logs, driver.source_mask))
    driver.check_digest(digest_logs(matched), headers[0].number, headers[-1].number)


async def test_overlapping_polls_request_each_block_once(simulator, monkeypatch):
    async with open_prefetcher(simulator) as (driver, prefetcher):
        heads = await driver.client.get_headers([driver.head_block - depth for depth in (7, 7, 3, 0)], 0)
        requested = {"get_headers": [], "fetch_logs": []}
        for name, items in requested.items():
            owner = driver.client if name == "get_headers" else get_head_reader(driver.client)
            method = getattr(owner, name)

            def record_call(blocks, *arguments, method=method, items=items):
                items += getattr(blocks, "headers", blocks)
                return method(blocks, *arguments)

            monkeypatch.setattr(owner, name, record_call)
        branches = await asyncio.gather(*(prefetch_blocks(driver, prefetcher, head) for head in heads))
        await check_logs(driver, prefetcher, branches[-1][:3])
        await check_logs(driver, prefetcher, branches[-1][3:])
    assert sorted(header.number for header in requested["fetch_logs"]) == [
        header.number for header in branches[-1]
    ]
    assert len(requested["get_headers"]) == TIP_DEPTH - 3


async def test_entries_of_an_abandoned_branch_are_not_used(simulator):
    async with open_prefetcher(simulator) as (driver, prefetcher):
        await prefetch_blocks(driver, prefetcher, await driver.client.get_header("latest", 0))
        head_block = simulator.chain.run_action("reorg", depth=6)["head_block"]
        branch = await prefetch_blocks(driver, prefetcher, await driver.client.get_header("latest", 0))
        assert branch == await driver.client.get_headers(range(head_block - TIP_DEPTH, head_block + 1), 0)
        await check_logs(driver, prefetcher, branch)


async def test_the_ancestors_of_an_abandoned_head_are_not_all_requested_again(simulator):
    async with open_prefetcher(simulator) as (driver, prefetcher):
        head = await driver.client.get_header("latest", 0)
        simulator.chain.run_action("reorg", depth=3)
        simulator.chain.post("counters/reset")
        assert (await fetch_branch(driver, prefetcher, head))[-2].hash != head.parent_hash
        assert simulator.chain.get("counters")["calls"] < 2 * TIP_DEPTH


async def test_poll_waits_until_its_head_is_served_by_number():
    provider = FakeProvider([], head_block=100)
    async with open_client(provider) as (client, _):
        head = await client.get_header("latest", 0)
        provider.head_block = 96
        asyncio.get_running_loop().call_later(0.5, setattr, provider, "head_block", 100)
        with closing(HeadPrefetcher(ChainState(), client, bind_reader(client))) as prefetcher:
            prefetcher.add_head(head, 0)
            assert None not in await prefetcher.fetch_ancestors(range(95, 100), head, 0)


async def test_a_failed_prefetch_is_raised_once(simulator):
    async with open_prefetcher(simulator) as (driver, prefetcher):
        branch = await fetch_branch(driver, prefetcher, await driver.client.get_header("latest", 0))
        simulator.chain.post("provider", outage="http")
        await prefetcher.prefetch_logs([driver.chain.definition], branch[:1], 0)
        simulator.chain.post("provider", outage="none")
        with pytest.raises(RpcError):
            await check_logs(driver, prefetcher, branch)
        prefetcher.discard_stored()
        await check_logs(driver, prefetcher, branch)


@pytest.mark.parametrize(
    ("changes", "calls_per_second", "expected_time"),
    [
        ({}, 100, 0.3),
        ({}, 2, 1 / 0.6),
        ({"latency": 0.03}, 100, math.inf),
        ({"failure_count": 1}, 100, math.inf),
        ({"pending_count": 14}, 100, math.inf),
    ],
)
def test_polls_overlap_only_on_a_slow_endpoint_that_answers(changes, calls_per_second, expected_time):
    schedule = PollSchedule(**{"pending_count": 1, "start_time": 0, "latency": 1} | changes)
    assert schedule.get_next_time(0.3, True, calls_per_second) == pytest.approx(expected_time)
