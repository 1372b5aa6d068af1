import asyncio
from contextlib import aclosing
from dataclasses import replace

import pytest

from chainfill.ingest.sources.receipts import source as source_module
from chainfill.ingest.sources.receipts import windows
from chainfill.ingest.sources.receipts.source import ReceiptsSource
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.matching import Matcher
from chainfill.rpc import stall_tracker
from tests.scenarios.chain import OWN, ZERO_HASH, Chain, Scattered, format_block_hash
from tests.scenarios.faults import (
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    Alter,
    Backend,
    EditHeaders,
    Error,
    HttpStatus,
    Omit,
    Reply,
    Route,
    cap_range,
    cap_silently,
    lose_logs,
    replace_blooms,
)
from tests.verification.endpoints import list_rows, open_network

CHAIN = Chain(220, own=[*range(3, 200, 10)] * 2, other=Scattered(2), logless=Scattered(9), skipped=(40, 41))
LAST_BLOCK = 200
DAMAGED_BLOCK = 53
ETHEREUM, POLYGON = 1, 137


def is_damaged(log, _):
    return log.block == DAMAGED_BLOCK and log.address == OWN and log.row % 2


def is_system(log, _):
    return log.is_system


def create_source(network, required_level=AssuranceLevel.PROVEN, last_block=LAST_BLOCK):
    matcher = Matcher(network.client.chain.definition, {})
    return ReceiptsSource(network.client, matcher, 1, 0, 0, last_block, required_level=required_level)


async def collect_ranges(source, ranges=None):
    ranges = [] if ranges is None else ranges
    async with aclosing(aiter(source)) as fetched_ranges:
        async for fetched in fetched_ranges:
            ranges.append(fetched)
    return ranges


def check_ranges(network, ranges, last_block=LAST_BLOCK):
    assert [item.first_block for item in ranges] == [0, *(item.last_block + 1 for item in ranges[:-1])]
    assert ranges[-1].last_block == last_block
    assert [row for item in ranges for row in list_rows(item.logs)] == network.list_events(last_block)
    for item in ranges:
        assert item.logs.block_timestamp.tolist() == list(
            map(network.data.get_timestamp, item.logs.block_number)
        )
        assert (item.logs.source_mask == 1).all()


async def read_until_stall(network, monkeypatch):
    monkeypatch.setattr(stall_tracker, "STALL_SECONDS", 0)
    ranges, reasons = [], asyncio.Queue()
    report = network.client.report_stall

    def record_report(stall):
        report(stall)
        if stall.reason:
            reasons.put_nowait(stall.reason)

    monkeypatch.setattr(network.client, "report_stall", record_report)
    task = asyncio.create_task(collect_ranges(create_source(network), ranges))
    reason = await asyncio.wait_for(reasons.get(), 60)
    task.cancel()
    await asyncio.wait([task])
    return ranges, reason


@pytest.mark.usefixtures("without_hedges")
async def test_reads_only_the_receipts_that_the_bloom_does_not_exclude():
    queries = []
    record_query = Reply(None, Route.LOGS, queries.append)
    async with open_network(replace(CHAIN, chain_id=ETHEREUM), [record_query]) as network:
        ranges = await collect_ranges(create_source(network))
        check_ranges(network, ranges)
        assert {item.level for item in ranges} == {AssuranceLevel.PROVEN}
        needed = {log.block for log in network.data.logs if log.address == OWN} | network.data._logless
        assert network.count_calls("eth_getBlockReceipts") <= len(needed) + 2
        # The search for system logs takes a range query for several blocks.
        assert {query.route for query in queries} == {Route.RANGE}
        assert len({query.blocks for query in queries}) < CHAIN.last_block // 2


async def test_system_logs_of_a_chain_with_a_known_id_are_kept():
    async with open_network(replace(CHAIN, chain_id=ETHEREUM, system=[150, 201])) as network:
        check_ranges(network, await collect_ranges(create_source(network)))


FAULTS = {
    "no_block_method": NO_BLOCK_RECEIPTS,
    "omitted_query": Omit(is_damaged),
    "altered_query": Alter(is_damaged, {"data": ZERO_HASH, "transactionHash": format_block_hash(1)}),
    "damaged_block_method": Omit(is_damaged, Route.BLOCK_RECEIPTS),
    "damaged_backend": Backend(0.3, Omit(lambda log, _: log.row % 3, Route.RECEIPTS)),
    "null": Backend(0.2, Reply(None, Route.RECEIPTS)),
    "http_502": Backend(0.05, Reply(HttpStatus(502), Route.RECEIPTS)),
    "only_by_number": Reply(Error("anything"), Route.BLOCK_RECEIPTS, lambda call: call.is_by_hash),
    "no_queries": Reply(Error("anything"), Route.LOGS),
    "zero_blooms": replace_blooms(0),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", FAULTS)
async def test_faults_that_one_endpoint_can_overcome(name):
    async with open_network(CHAIN, [FAULTS[name]]) as network:
        check_ranges(network, await collect_ranges(create_source(network)))


@pytest.mark.slow
@pytest.mark.parametrize("fault", [NO_RECEIPTS, Omit(is_damaged, Route.DATA), lose_logs(is_damaged)])
async def test_fails_over_to_an_endpoint_that_proves_the_block(fault):
    async with open_network(CHAIN, [fault], [fault], []) as network:
        check_ranges(network, await collect_ranges(create_source(network)))


@pytest.mark.slow
async def test_stalls_at_the_first_block_that_no_endpoint_proves(monkeypatch):
    async with open_network(CHAIN, [Omit(is_damaged, Route.DATA)]) as network:
        ranges, reason = await read_until_stall(network, monkeypatch)
        check_ranges(network, ranges, DAMAGED_BLOCK - 1)
        assert f"blocks {DAMAGED_BLOCK}-" in reason and "receiptsRoot" in reason and "rpc_urls" in reason


@pytest.mark.slow
async def test_chain_without_a_root_is_fetched_but_never_proven(monkeypatch):
    async with open_network(CHAIN, has_root=False) as network:
        ranges = await collect_ranges(create_source(network, AssuranceLevel.FETCHED))
        check_ranges(network, ranges)
        assert {item.level for item in ranges if item.first_block not in CHAIN.skipped} == {
            AssuranceLevel.FETCHED
        }
        ranges, reason = await read_until_stall(network, monkeypatch)
        assert not ranges and "required_assurance" in reason


@pytest.mark.slow
async def test_chain_whose_recent_blocks_are_empty_is_proven():
    async with open_network(Chain(600, own=[150], other=())) as network:
        check_ranges(network, await collect_ranges(create_source(network)))


@pytest.mark.slow
@pytest.mark.parametrize("chain_id", [POLYGON, 424_242])
@pytest.mark.parametrize(
    "faults",
    [
        [],
        [cap_range(3)],
        [Omit(is_system, Route.RANGE)],
        [Omit(is_system, Route.HASH)],
        [Reply(Error("x"), Route.HASH)],
    ],
)
async def test_adds_the_logs_outside_the_root(chain_id, faults):
    async with open_network(
        replace(CHAIN, logless=(), system=[7, 53, 54, 190], chain_id=chain_id), faults
    ) as network:
        check_ranges(network, await collect_ranges(create_source(network)))
        assert network.permits.get_profile("test").has_logs_outside_root


@pytest.mark.slow
async def test_hidden_cap_does_not_hide_a_log_outside_the_root():
    chain = replace(CHAIN, own=[3, 3, 5, 5], system=[5, 6, 6], chain_id=POLYGON)
    async with open_network(chain, [cap_silently(3)]) as network:
        check_ranges(network, await collect_ranges(create_source(network)))


async def test_only_the_last_header_and_unlinked_ones_need_the_leader():
    foreign = EditHeaders({"parentHash": format_block_hash(999)}, lambda call: call.block == 100)
    async with open_network(CHAIN, [foreign]) as network:
        await collect_ranges(create_source(network))
        blocks = network.client.hash_links.list_unverified_blocks(LAST_BLOCK)
        assert [block.block_number for block in blocks] == [LAST_BLOCK, 99]


@pytest.mark.slow
async def test_split_ends_the_source_below_the_blocks_that_it_gives_up():
    async with open_network(CHAIN) as network:
        source, ranges = create_source(network), []
        async with aclosing(aiter(source)) as fetched_ranges:
            async for fetched in fetched_ranges:
                ranges.append(fetched)
                if source.last_block == LAST_BLOCK and source.scanned_block > 150:
                    assert source.split() is None
                    first_block, last_block = source.split(is_forced=True)
        assert fetched.last_block + 1 == first_block <= last_block == LAST_BLOCK
        check_ranges(network, ranges, first_block - 1)


@pytest.mark.slow
async def test_read_ahead_is_bounded_by_bytes(monkeypatch):
    monkeypatch.setattr(source_module, "READ_AHEAD_BYTES", 10 * windows.BYTES_PER_TRANSACTION)
    async with open_network(Chain(80, own=range(80), other=())) as network:
        source = create_source(network, last_block=70)
        async with aclosing(aiter(source)) as fetched_ranges:
            leads = [source.scanned_block - item.last_block async for item in fetched_ranges]
        assert max(leads[4:]) < 10


async def test_log_that_a_stale_bloom_hides_on_an_unknown_chain_is_read():
    fault = replace_blooms(1, lambda call: call.block == DAMAGED_BLOCK)
    async with open_network(CHAIN, [fault]) as network:
        check_ranges(network, await collect_ranges(create_source(network)))
        assert network.permits.get_profile("test").has_inexact_blooms
