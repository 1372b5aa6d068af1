"""What a read of new blocks costs, and which level it reaches. The faults are rows of tests/scenarios."""

import itertools
import time
from collections import Counter
from contextlib import asynccontextmanager
from dataclasses import replace

import msgspec
import pytest

from chainfill.ingest.blocks.block_query import fetch_transaction_logs
from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks, get_profile
from chainfill.ingest.head import block_queries, block_reader
from chainfill.ingest.head.receipt_pace import ReceiptPace
from chainfill.model.assurance import AssuranceLevel
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from chainfill.runtime import offloading
from chainfill.verification.receipts_root import EMPTY_ROOT
from tests.harness.head_reader import read_head_blocks
from tests.rpc.fake_provider import DEFINITION, list_batch_keys, open_client
from tests.scenarios.chain import (
    OWN,
    TOPIC,
    ZERO_HASH,
    Chain,
    ChainData,
    format_hash,
    format_transaction_hash,
)
from tests.scenarios.faults import (
    INTERNAL_ERROR,
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    All,
    Alter,
    EditHeaders,
    EditReceipts,
    Omit,
    Reply,
    Route,
    When,
    match_all,
    replace_blooms,
)
from tests.scenarios.provider import Provider, Timeline

LOG_FILTER = LogFilter((bytes.fromhex(TOPIC[2:]),), pack_addresses([bytes.fromhex(OWN[2:])]))
CHAIN = Chain(400, own=[*range(2, 401, 2)] * 2, other=range(1, 401))
ETHEREUM = replace(CHAIN, chain_id=1)
PROVEN = AssuranceLevel.PROVEN
OTHER_TRANSACTION = {"transactionHash": format_hash(5, 0)}


def is_last_block(call):
    return call.block == 400


def is_of_last_block(log, _):
    return log.block == 400


OTHER_RECEIPT_HASH = When(is_last_block, EditReceipts(OTHER_TRANSACTION))

pytestmark = pytest.mark.usefixtures("disable_hedging")


@asynccontextmanager
async def open_chain(chain, *faults, has_root=True, **chain_options):
    """Yield the provider, and a function that reads a range of blocks as one step."""
    provider = Provider(ChainData(chain, has_root, 1, time.time()), Timeline(chain.last_block), faults, 1)
    definition = msgspec.structs.replace(DEFINITION, chain_id=chain.chain_id, **chain_options)
    async with open_client(provider, definition=definition) as (client, _):

        async def read_blocks(first_block, block_count=1, **options):
            headers = await client.get_headers(range(first_block, first_block + block_count), 0)
            return await read_head_blocks(client, headers, LOG_FILTER, **options)

        provider.client = client
        yield provider, read_blocks


@pytest.mark.parametrize("chain", [CHAIN, ETHEREUM], ids=["unknown", "known"])
async def test_block_costs_one_query_and_its_receipts_if_its_bloom_matches(chain):
    async with open_chain(chain) as (provider, read_blocks):
        await read_blocks(300)
        provider.call_counts.clear()
        reads = [await read_blocks(number) for number in range(380, 390)]
    assert [len(read.logs) for read in reads] == [2, 0] * 5
    assert {(read.level, read.needs_recheck) for read in reads} == {(AssuranceLevel.PROVEN, False)}
    assert provider.call_counts == {"eth_getBlockByNumber": 10, "eth_getBlockReceipts": 5, "eth_getLogs": 10}


def announce_header(header, **fields):
    fields |= {"has_transactions": True, "transaction_count": None, "transaction_checksums": None}
    return msgspec.structs.replace(header, is_announced=True, **fields)


@pytest.mark.parametrize(("number", "has_root"), [(400, True), (400, False), (399, True)])
async def test_announced_block_costs_only_its_full_header_more(number, has_root):
    async with open_chain(replace(CHAIN, other=()), has_root=has_root) as (provider, read_blocks):
        await read_blocks(398)
        header = await provider.client.get_header(number, 0)
        provider.call_counts.clear()
        expected = await read_head_blocks(provider.client, [header], LOG_FILTER)
        expected_counts = provider.call_counts + Counter(eth_getBlockByHash=1)
        provider.call_counts.clear()
        read = await read_head_blocks(provider.client, [announce_header(header)], LOG_FILTER)
    assert (read.logs, read.level, provider.call_counts) == (expected.logs, expected.level, expected_counts)


async def test_announced_block_has_the_same_result_if_its_receipts_have_other_transaction_hashes():
    fault = Alter(match_all, OTHER_TRANSACTION, Route.RECEIPTS)
    async with open_chain(CHAIN, fault) as (provider, read_blocks):
        await read_blocks(398)
        expected = await read_blocks(400)
        announced = announce_header(await provider.client.get_header(400, 0))
        provider.call_counts.clear()
        read = await read_head_blocks(provider.client, [announced], LOG_FILTER)
    assert (read.logs, read.level) == (expected.logs, expected.level)
    assert provider.call_counts["eth_getBlockByHash"] == 1


@pytest.mark.parametrize(
    "fields",
    [
        {"receipts_root": EMPTY_ROOT, "logs_bloom": None},
        {"receipts_root": bytes(range(32))},
        {"logs_bloom": bytes(255) + b"\1"},
        {"timestamp": 7},
    ],
    ids=lambda fields: "+".join(fields),
)
async def test_wrong_field_of_an_announcement_changes_no_result(fields):
    async with open_chain(CHAIN) as (provider, read_blocks):
        expected = await read_blocks(400)
        announced = announce_header(await provider.client.get_header(400, 0), **fields)
        read = await read_head_blocks(provider.client, [announced], LOG_FILTER)
        assert not (await get_profile(provider.client.get_head_client(0))).has_inexact_blooms
    assert (read.logs, read.level) == (expected.logs, PROVEN)
    assert read.logs.block_timestamp.tolist() == expected.logs.block_timestamp.tolist()


@pytest.mark.parametrize(
    ("fault", "fields"),
    [
        (Reply([], Route.DATA, is_last_block), {"receipts_root": EMPTY_ROOT, "logs_bloom": None}),
        (All(Alter(is_of_last_block, OTHER_TRANSACTION, Route.DATA), OTHER_RECEIPT_HASH), {}),
        (All(), {"parent_hash": bytes(range(32))}),
    ],
    ids=["empty_root_and_no_logs", "other_transaction_hash", "other_parent"],
)
async def test_announcement_proves_nothing_that_the_full_header_refuses(fault, fields):
    async with open_chain(replace(CHAIN, own=range(2, 401, 2), other=()), fault) as (provider, read_blocks):
        await read_blocks(398)
        announced = announce_header(await provider.client.get_header(400, 0), **fields)
        with pytest.raises(RpcError, match="block 400"):
            await read_head_blocks(provider.client, [announced], LOG_FILTER)


async def test_receipts_that_a_node_has_yet_to_index_are_not_all_requested_again():
    chain = replace(CHAIN, own=[*range(1, 400), *[400] * 200], other=())
    counter = itertools.count()
    fault = Reply(None, Route.TRANSACTION_RECEIPT, lambda call: is_last_block(call) and next(counter) >= 2)
    async with open_chain(chain, NO_BLOCK_RECEIPTS, fault) as (provider, read_blocks):
        await read_blocks(398)
        header = await provider.client.get_header(400, 0)
        provider.call_counts.clear()
        [block] = await fetch_verified_blocks(provider.client.get_head_client(0), [header])
    assert not block.is_complete
    assert 200 <= provider.call_counts["eth_getTransactionReceipt"] < 250


async def test_long_read_is_divided_by_its_transactions_and_runs_in_threads(monkeypatch):
    async with open_chain(CHAIN) as (provider, read_blocks):
        expected = await read_blocks(301, 100)
        monkeypatch.setattr(block_reader, "RECEIPTS_PER_PART", 30)
        monkeypatch.setattr(offloading, "MIN_OFFLOADED_BYTES", 0)
        provider.call_counts.clear()
        read = await read_blocks(301, 100)
        assert provider.call_counts["eth_getLogs"] == 5
        with pytest.raises(RpcError, match="too many logs"):
            await read_blocks(301, 100, max_log_count=99)
    assert (len(read.logs), read.logs, read.level) == (100, expected.logs, PROVEN)


@pytest.mark.slow
async def test_stale_bloom_hides_no_log_on_a_known_chain():
    async with open_chain(ETHEREUM, replace_blooms(1, lambda call: call.block == 398)) as (_, read_blocks):
        assert [len((await read_blocks(number)).logs) for number in range(300, 400, 2)] == [2] * 50


async def test_query_adds_no_log_to_a_transaction_whose_proven_receipt_has_none():
    false_fields = {"transactionHash": format_transaction_hash(400, 3), "transactionIndex": "0x3"}
    fault = Alter(lambda log, _: log.block == 400, false_fields | {"data": ZERO_HASH})
    async with open_chain(replace(CHAIN, logless=[400]), fault) as (provider, read_blocks):
        assert len((await read_blocks(400)).logs) == 2
        assert not (await get_profile(provider.client.get_head_client(0))).has_logs_outside_root


async def test_proven_block_has_the_numbering_of_queries():
    renumber = Alter(lambda *_: True, lambda log: {"logIndex": hex(log.index + 7)})
    async with open_chain(ETHEREUM, renumber) as (_, read_blocks):
        for number in range(390, 400, 2):
            assert min((await read_blocks(number)).logs.log_index) >= 7


@pytest.mark.parametrize("route", [Route.LOGS, Route.RECEIPTS, Route.DATA])
async def test_proven_logs_have_the_transaction_hashes_of_their_header(route):
    fault = Alter(lambda *_: True, lambda log: {"transactionHash": format_hash(5, log.row)}, route)
    async with open_chain(CHAIN, fault) as (provider, read_blocks):
        read = await read_blocks(400)
    expected = [log.transaction_hash for log in provider._data.logs[-3:] if log.address == OWN]
    assert [f"0x{bytes(value).hex()}" for value in read.logs.transaction_hash] == expected
    assert read.level is AssuranceLevel.PROVEN


@pytest.mark.parametrize("chain", [CHAIN, ETHEREUM], ids=["unknown", "known"])
async def test_proven_block_is_served_and_rechecked_after_a_long_outage_of_queries(monkeypatch, chain):
    monkeypatch.setattr(block_queries, "OUTAGE_SECONDS", 0)
    async with open_chain(chain, Reply(INTERNAL_ERROR, Route.LOGS)) as (_, read_blocks):
        read = await read_blocks(400)
    assert (len(read.logs), read.level, read.needs_recheck) == (2, AssuranceLevel.PROVEN, True)


async def test_log_outside_the_root_is_served_and_extends_the_profile():
    async with open_chain(replace(CHAIN, system=[399])) as (provider, read_blocks):
        assert len((await read_blocks(399)).logs) == 1
        assert (await read_blocks(400)).needs_recheck
        assert provider.client.get_head_client(0).limits.profile.has_logs_outside_root


@pytest.mark.parametrize(("faults", "has_root"), [([NO_RECEIPTS], True), ([], False)])
async def test_block_without_a_proof_is_served_only_if_none_is_required(faults, has_root):
    async with open_chain(CHAIN, *faults, has_root=has_root) as (_, read_blocks):
        read = await read_blocks(390)
        assert (len(read.logs), read.level, read.needs_recheck) == (2, AssuranceLevel.FETCHED, True)
        with pytest.raises(RpcError, match="required_assurance"):
            await read_blocks(390, required_level=AssuranceLevel.PROVEN)


async def test_chain_whose_roots_have_changed_goes_on_with_the_setting_that_its_stall_names():
    change_roots = EditHeaders({"receiptsRoot": f"0x{'12' * 32}"}, lambda call: call.block >= 399)
    async with open_chain(CHAIN, change_roots) as (provider, read_blocks):
        await read_blocks(398)
        with pytest.raises(RpcError, match="set receipts_root = false"):
            await read_blocks(400)
        profile = provider.client.get_head_client(0).limits.profile
    async with open_chain(CHAIN, change_roots, receipts_root=False) as (provider, read_blocks):
        provider.client.report(0, ObservedProfile(profile))
        read = await read_blocks(398, 3)
    assert (len(read.logs), read.level) == (4, AssuranceLevel.FETCHED)


async def test_slow_receipts_lower_the_level_unless_a_proof_is_required(monkeypatch):
    monkeypatch.setattr(ReceiptPace, "is_suspended", lambda *_: True)
    async with open_chain(CHAIN) as (_, read_blocks):
        read = await read_blocks(380, 10)
        assert len(read.logs) == 10
        assert "more slowly than the chain grows" in read.unproven_reason
        assert (await read_blocks(380, 10, required_level=AssuranceLevel.PROVEN)).unproven_reason is None


@pytest.mark.parametrize("later_fault", ["slow", "absent"])
async def test_block_that_has_contradicted_its_root_is_not_served_without_receipts(later_fault, monkeypatch):
    active_faults = set()
    faults = [
        Omit(lambda log, _: (log.block, log.index) == (390, 0), Route.DATA),
        When(lambda _: "absent" in active_faults, NO_RECEIPTS),
    ]
    monkeypatch.setattr(ReceiptPace, "is_suspended", lambda *_: "slow" in active_faults)
    async with open_chain(CHAIN, *faults) as (_, read_blocks):
        for _ in range(2):
            with pytest.raises(RpcError, match="receiptsRoot"):
                await read_blocks(388, 5)
            active_faults.add(later_fault)


async def test_batch_of_receipts_over_the_response_limit_is_halved():
    async with open_chain(Chain(100, own=[50] * 40, other=())) as (provider, _):
        client = provider.client
        client.transport._max_response_bytes = 10_000
        [header] = await client.get_headers([50], 0)
        logs = await fetch_transaction_logs(client.select_endpoint(0, 50), header)
    assert list_batch_keys(logs) == [(50, index) for index in range(40)]
