"""Faults that the audit of an endpoint's history must find and report."""

import asyncio
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from chainfill.ingest.audit.bisection import bisect_boundary
from chainfill.ingest.audit.history import audit_history
from chainfill.ingest.audit.verdicts import Verdict, find_pruned_block
from chainfill.rpc.endpoints.audit_findings import AuditReport, Omission, ReferenceLog, Workaround
from chainfill.rpc.log_filter import build_head_filter
from tests.harness.head_reader import fetch_head_logs
from tests.ingest.faulty_node import (
    FaultyNode,
    StalledError,
    fetch_logs,
    get_block,
    get_index,
    get_range,
    open_nodes,
    refuse,
    run_backfill,
)
from tests.ingest.test_wrong_answers import wait_for_stall_reason
from tests.rpc.fake_provider import ADDRESS, DEFINITION, EVENT, SOURCE, list_batch_keys


@pytest.fixture(autouse=True)
def seed_samples():
    random.seed(1)


async def test_endpoint_that_returns_one_log_to_queries_without_an_address_gets_none():
    node = FaultyNode(7, 3, head_block=3_000)
    list_logs = node._list_logs
    node._list_logs = lambda first_block, last_block, query=None: list_logs(first_block, last_block, query)[
        : 1 if query and "address" not in query else None
    ]
    async with open_nodes(node) as (client, permits):
        await run_backfill(client, permits, 3_000)
        assert permits.describe_endpoints("test")[0].limits.requires_address


async def test_pruned_history_is_the_stall_reason_as_soon_as_a_request_waits(monkeypatch):
    monkeypatch.setattr("chainfill.rpc.endpoints.pool.STALL_SECONDS", 3_600)
    node = FaultyNode(7, 3)
    node.omits = lambda log, _: get_block(log) < 12_000
    async with open_nodes(node) as (client, permits):
        task, reason = await wait_for_stall_reason(client, permits)
        task.cancel()
    assert "its log history starts at" in reason


async def test_hole_that_all_log_queries_and_receipts_share_stalls():
    node = FaultyNode(7, 3)
    node.omits = lambda log, _: 12_000 < get_block(log) < 13_000
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match="the bloom of block 12"):
            await run_backfill(client, permits)


@pytest.mark.parametrize("settings", [{}, {"max_range": 500}, {"state_start": 20_000}], ids=str)
async def test_pruned_prefix_of_a_sparse_chain_without_state_roots_stalls(settings):
    node = FaultyNode(300, head_block=60_000)
    vars(node).update(settings, has_state_roots=False, omits=lambda log, _: get_block(log) < 20_000)
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match="the bloom of block"):
            await run_backfill(client, permits, 60_000)


async def test_pruned_contract_that_shares_no_block_with_the_others_stalls():
    node = FaultyNode(1_000)
    node.blocks, node.other_blocks = list(range(2, 30_000, 3)), list(range(1, 30_000, 3))
    node.omits = lambda log, _: get_block(log) % 3 == 2 and get_block(log) < 29_000
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match="the bloom of block"):
            await run_backfill(client, permits, 20_000)


async def test_bisection_recovers_from_a_trial_that_failed_by_chance():
    results = iter([False])

    async def is_good(value):
        return next(results, value <= 70)

    assert await bisect_boundary(0, 100, is_good) == 70


async def test_wide_ranges_that_lose_some_blocks_are_avoided_for_a_sparse_filter():
    node = FaultyNode(300, 3, head_block=3_000)
    node.omits = lambda log, query: len(get_range(query)) > 100 and get_block(log) % 2
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, 3_000)) == node.list_keys(0, 3_000)


def test_complete_blocks_above_the_pruned_ones_do_not_dilute_their_share():
    verdicts = [
        (block, Verdict.INCOMPLETE if block < 64 and block % 4 == 0 else Verdict.COMPLETE)
        for block in range(128)
    ]
    assert find_pruned_block(verdicts) == 60


@pytest.mark.parametrize("get_unit", [get_block, get_index])
async def test_head_filter_without_addresses_is_audited_although_the_backfill_lists_them(get_unit):
    node = FaultyNode(1, 1, head_block=3_000)
    node.omits = lambda log, query: query is not None and "address" not in query and get_unit(log) % 2
    # A source for any address removes the addresses from the head filter, but starts above the backfill.
    later = replace(SOURCE, name="Later", addresses=(), matches_any_address=True, start_block=10_000)
    definition = replace(DEFINITION, sources=(SOURCE, later))
    async with open_nodes(node, definition=definition) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, 2_900)) == node.list_keys(0, 2_900)
        headers = await client.get_headers(range(2_901, 3_001), 0)
        logs = await fetch_head_logs(client, headers, build_head_filter(definition.sources), 0)
    assert list_batch_keys(logs) == node.list_keys(2_901, 3_000)


async def test_fault_of_wide_ranges_is_found_although_each_narrow_window_is_empty_at_first():
    def empty_first_response(logs, first_block, last_block):
        request_counts[first_block, last_block] += 1
        return [] if last_block - first_block < 100 and request_counts[first_block, last_block] == 1 else logs

    node, request_counts = FaultyNode(6, head_block=6_000), Counter()
    node.max_range, node.corrupt = 500, empty_first_response
    node.omits = lambda log, query: len(get_range(query)) > 100 and get_block(log) % 2
    node.edit_header = lambda header: header | {"logsBloom": "0x" + "00" * 256}
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, 6_000)) == node.list_keys(0, 6_000)


def build_node_with_system_logs(system_blocks):
    """Only `blockHash` filters return the logs of `system_blocks`, which have no transactions."""
    node = FaultyNode(1_000, head_block=400)
    node.blocks = sorted({*range(5, 400, 3), *system_blocks})
    node.omits = lambda log, query: get_block(log) in system_blocks and "blockHash" not in (query or {})
    empty = {"logsBloom": "0x" + "00" * 256, "transactions": []}
    node.edit_header = lambda header: header | (empty if int(header["number"], 16) in system_blocks else {})
    return node


@pytest.mark.parametrize("epoch_length", [16, 64])
async def test_system_logs_of_each_epoch_that_only_a_block_hash_returns_are_stored(epoch_length):
    node = build_node_with_system_logs(range(epoch_length, 400, epoch_length))
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, 400)) == node.list_keys(0, 400)


async def test_system_logs_that_only_a_block_hash_without_conditions_returns_are_stored():
    node = build_node_with_system_logs(range(16, 400, 16))
    node.omits = lambda log, query: get_block(log) % 16 == 0 and list(query or {}) != ["blockHash"]
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, 400)) == node.list_keys(0, 400)


async def test_logs_are_read_from_an_endpoint_that_refuses_only_old_headers():
    node = FaultyNode(7, 3)
    node.edit_header = lambda header: (
        refuse("pruned history unavailable") if 0 < int(header["number"], 16) < 12_000 else header
    )
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits)) == node.list_keys(0, 30_000)


async def test_range_across_a_migration_that_is_empty_is_split_and_not_narrowed():
    node = FaultyNode(35, 15)
    node.max_range, node.omits = 2_000, lambda log, query: 17_000 in get_range(query)[1:]
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits)) == node.list_keys(0, 30_000)
        assert client.limits[0].audit.workaround == Workaround(boundaries=(17_000,))


@pytest.mark.parametrize("transaction_offset", [0, 1])
async def test_endpoints_are_known_to_number_logs_differently_once_both_are_audited(transaction_offset):
    nodes = FaultyNode(7, 3), FaultyNode(7, 3)
    nodes[1].transaction_offset = transaction_offset
    async with open_nodes(*nodes) as (client, permits):
        for index in (0, 1):
            report = await audit_history(
                client.select_endpoint(index, 0), range(30_000), [], build_head_filter([SOURCE])
            )
            client.report(index, audit=report)
        states = permits.list_trust_states("test")
    assert [state.has_mixed_numbering for state in states] == [bool(transaction_offset)] * 2


async def test_shard_boundary_that_was_taken_for_pruning_is_cured_by_logs_below_it():
    node = FaultyNode(7, 3)
    node.omits = lambda log, query: get_block(log) >= 12_000 and 11_999 in get_range(query)
    block = next(block for block in node.blocks if block > 12_000)
    log = ReferenceLog(block, ADDRESS, EVENT.topic0, block.to_bytes(32))
    async with open_nodes(node) as (client, _), asyncio.timeout(60):
        client.report(audit=AuditReport(omission=Omission(11_999, "the logs below were absent", log)))
        assert list_batch_keys(await fetch_logs(client, 0, 5_000)) == node.list_keys(0, 5_000)
