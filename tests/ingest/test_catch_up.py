"""Faults in blocks that the history audit has not seen, since the chain has grown after it."""

import asyncio

import msgspec
import pytest

from chainfill.ingest.audit import index_lag
from chainfill.ingest.audit.sampling import Query
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_ledger import PERMITS_PER_SAMPLE, AuditLedger
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats
from chainfill.rpc.endpoints.permits import CallReport
from chainfill.rpc.log_filter import build_head_filter
from tests.ingest.faulty_node import (
    OWN_ADDRESS,
    FaultyNode,
    fetch_logs,
    get_block,
    get_index,
    open_nodes,
    refuse,
    run_backfill,
)
from tests.rpc.fake_provider import ADDRESS, DEFINITION, EVENT, SOURCE, list_batch_keys

AUDITED_BLOCK, HEAD_BLOCK = 1_000, 2_000


async def index_history(node, client, permits):
    node.head_block = AUDITED_BLOCK
    await run_backfill(client, permits, AUDITED_BLOCK)
    node.head_block = HEAD_BLOCK


async def test_filter_that_omits_logs_only_in_new_blocks_is_found():
    node = FaultyNode(0.25, 0.5, head_block=HEAD_BLOCK)
    node.max_range = 10
    node.omits = lambda log, query: (
        "topics" in (query or {}) and AUDITED_BLOCK < get_block(log) < HEAD_BLOCK - 10 and get_index(log) % 2
    )
    async with open_nodes(node) as (client, permits):
        await index_history(node, client, permits)
        await fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK)
        first_block, last_block = permits.list_trust_states("test")[0].audit.suspect_blocks
        assert first_block <= AUDITED_BLOCK < last_block
        assert list_batch_keys(await run_backfill(client, permits, HEAD_BLOCK)) == node.list_keys(
            0, HEAD_BLOCK
        )


@pytest.mark.parametrize("last_log_block", [HEAD_BLOCK, HEAD_BLOCK - 2, HEAD_BLOCK - 50])
async def test_new_blocks_that_every_query_omits_are_found_without_a_random_sample(
    monkeypatch, last_log_block
):
    monkeypatch.setattr(AuditLedger, "grant_sample", lambda *_: False)
    node, first_block = FaultyNode(3, head_block=HEAD_BLOCK), HEAD_BLOCK - 100
    node.blocks = [*(number for number in node.blocks if number <= last_log_block), last_log_block]
    node.omits = lambda log, query: query is not None and get_block(log) > first_block and get_block(log) % 2
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        await fetch_logs(client, first_block, HEAD_BLOCK)
        suspect_blocks = permits.list_trust_states("test")[0].audit.suspect_blocks
        assert suspect_blocks and suspect_blocks[0] <= first_block < suspect_blocks[1]
        logs = await fetch_logs(client, first_block, HEAD_BLOCK)
    assert list_batch_keys(logs) == node.list_keys(first_block, HEAD_BLOCK)


async def test_blocks_that_every_query_omits_are_found_although_the_last_ones_are_whole(monkeypatch):
    monkeypatch.setattr(AuditLedger, "grant_sample", lambda *_: False)
    node, omitted_blocks = (
        FaultyNode(1, head_block=HEAD_BLOCK),
        range(AUDITED_BLOCK + 1, HEAD_BLOCK - 64, 2),
    )
    node.omits = lambda log, query: query is not None and get_block(log) in omitted_blocks
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        await fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK)
        suspect_blocks = permits.list_trust_states("test")[0].audit.suspect_blocks
        assert suspect_blocks and suspect_blocks[0] <= AUDITED_BLOCK < suspect_blocks[1]
        logs = await fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK)
    assert list_batch_keys(logs) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


def omits_from_address_query(log, query):
    return (
        "address" in (query or {})
        and AUDITED_BLOCK + 50 < get_block(log) < HEAD_BLOCK - 450
        and get_block(log) % 3
    )


@pytest.mark.parametrize("max_range", [None, 800])
async def test_address_filter_that_omits_logs_is_found_in_a_catch_up_of_few_queries(monkeypatch, max_range):
    node = FaultyNode(3, 3, head_block=HEAD_BLOCK)
    node.max_range = max_range
    node.omits = omits_from_address_query
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        monkeypatch.setattr(AuditLedger, "grant_sample", lambda *_: False)
        logs = await fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK)
    assert list_batch_keys(logs) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


def test_unexplained_omission_brings_the_next_samples_closer():
    stats = EndpointOmissionStats()
    assert not any(stats.audit.grant_sample(100, 100) for _ in range(10))
    stats.record_report(CallReport("test", 0, omission_count=1), 0.0)
    assert sum(stats.audit.grant_sample(100, 100) for _ in range(PERMITS_PER_SAMPLE)) == 7


@pytest.mark.parametrize("has_receipts", [True, False])
@pytest.mark.parametrize("is_partial", [True, False])
async def test_finalized_logs_that_trail_their_headers_are_awaited(is_partial, has_receipts):
    node = FaultyNode(200, 10, head_block=HEAD_BLOCK)
    late_block = HEAD_BLOCK - 150
    node.blocks = [number for number in node.blocks if number < late_block] + [late_block] * 2
    node.other_blocks = [number for number in node.other_blocks if number != late_block]
    late_key = late_block, len(node.blocks) - 2 + is_partial
    if is_partial and not has_receipts:
        node.other_blocks = sorted([*node.other_blocks, late_block])  # Only then does the bloom differ.
    node.omits = lambda log, query: (
        (query is not None or not has_receipts) and (get_block(log), get_index(log)) >= late_key
    )
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        task = asyncio.create_task(fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK))
        while not (task.done() or f"block {late_block}" in (permits.get_stall_reason("test") or "")):
            await asyncio.sleep(0.1)
        node.omits = lambda log, query: False
        assert list_batch_keys(await task) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)
        assert permits.list_trust_states("test")[0].list_suspect_ranges() == []


async def test_last_block_that_stays_out_of_the_log_index_is_read_from_receipts(monkeypatch):
    monkeypatch.setattr(index_lag, "MAX_LAG_SECONDS", 0.5)
    node = FaultyNode(10, 10, head_block=HEAD_BLOCK)
    node.blocks = [*node.blocks, HEAD_BLOCK]
    node.omits = lambda log, query: query is not None and get_block(log) == HEAD_BLOCK
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        logs = await fetch_logs(client, HEAD_BLOCK - 50, HEAD_BLOCK)
    assert list_batch_keys(logs) == node.list_keys(HEAD_BLOCK - 50, HEAD_BLOCK)


async def find_unindexed_block(node):
    async with open_nodes(node) as (client, _):
        await client.get_header("latest", 0)
        query = Query(build_head_filter(DEFINITION.sources), range(1, HEAD_BLOCK - 7))
        found = await index_lag.find_unindexed_block(client.select_endpoint(0, 0), query, LogBatch.empty())
    return found and (found.number, bool(found.known_logs))


@pytest.mark.parametrize("trait", ["later_false_match", "later_empty_blocks", "no_blooms"])
async def test_unindexed_block_is_found_below_the_last_blocks(trait):
    node = FaultyNode(10, head_block=HEAD_BLOCK)
    late_block = HEAD_BLOCK - (100 if trait == "later_empty_blocks" else 20)
    node.blocks, node.omits = [late_block], lambda log, query: query is not None
    if trait == "later_false_match":
        node.other_blocks = [late_block + 5]
        fields = {"logsBloom": "0x" + "ff" * 255 + "fe"}
        node.edit_header = lambda header: header | (fields if header["number"] == hex(late_block + 5) else {})
    elif trait == "no_blooms":
        node.edit_header = lambda header: header | {"logsBloom": "0x" + "00" * 256}
    assert await find_unindexed_block(node) == (late_block, True)


async def test_bloom_without_logs_is_not_awaited_if_a_later_block_has_logs():
    node = FaultyNode(10, head_block=HEAD_BLOCK)
    node.blocks, node.other_blocks = [HEAD_BLOCK - 10], [HEAD_BLOCK]
    node.omits = lambda log, _: get_block(log) == HEAD_BLOCK - 10
    assert await find_unindexed_block(node) is None


class DelayedCatchUpError(AssertionError):
    """A catch-up has waited for queries without an address."""


class HangingScanNode(FaultyNode):
    """Once `is_hanging` is set, it answers no range query without an address."""

    is_hanging = False

    async def handle_request(self, request):
        body = await request.json()
        filters = [
            call["params"][0]
            for call in (body if isinstance(body, list) else [body])
            if call["method"] == "eth_getLogs"
        ]
        while self.is_hanging and any("fromBlock" in item and not item.get("address") for item in filters):
            await asyncio.sleep(0.05)
        return await super().handle_request(request)


@pytest.mark.xfail(
    reason="The windows of a catch-up have no deadline, and no refusal is remembered",
    raises=DelayedCatchUpError,
    strict=True,
)
async def test_catch_up_does_not_wait_for_hanging_queries_without_an_address(monkeypatch):
    node = HangingScanNode(3, 3, head_block=HEAD_BLOCK)
    async with open_nodes(node) as (client, permits):
        await index_history(node, client, permits)
        monkeypatch.setattr(AuditLedger, "grant_sample", lambda *_: False)
        node.is_hanging = True
        task = asyncio.create_task(fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK))
        _, pending = await asyncio.wait([task], timeout=10)
        node.is_hanging = False
        assert list_batch_keys(await task) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)
    if pending:
        raise DelayedCatchUpError("the catch-up took over 10 s")


class RefusedScanNode(FaultyNode):
    """Once `scan_refusal` is set, every `eth_getLogs` without an address draws it."""

    scan_refusal = None

    def _get_result(self, method, parameter=None, option=None):
        if method == "eth_getLogs" and self.scan_refusal and "address" not in parameter:
            refuse(self.scan_refusal)
        return super()._get_result(method, parameter, option)


async def test_address_filter_that_omits_logs_is_found_if_wider_queries_hang(monkeypatch):
    node = HangingScanNode(3, 3, head_block=HEAD_BLOCK)
    node.omits = omits_from_address_query
    async with open_nodes(node) as (client, permits):
        await index_history(node, client, permits)
        monkeypatch.setattr(AuditLedger, "grant_sample", lambda *_: False)
        node.is_hanging = True
        try:
            logs = await asyncio.wait_for(fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK), 180)
        finally:
            node.is_hanging = False
    assert list_batch_keys(logs) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


@pytest.mark.parametrize("receipts_refusal", [None, "method not found"])
@pytest.mark.parametrize("scan_refusal", ["Please specify an address in your request", "query timed out"])
@pytest.mark.parametrize("log_spacing", [3, 50])
async def test_address_filter_that_omits_logs_is_found_if_wider_queries_are_refused(
    monkeypatch, log_spacing, scan_refusal, receipts_refusal
):
    node = RefusedScanNode(log_spacing, 3, head_block=HEAD_BLOCK)
    node.omits, node.receipts_refusal = omits_from_address_query, receipts_refusal
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        monkeypatch.setattr(AuditLedger, "grant_sample", lambda *_: False)
        node.scan_refusal = scan_refusal
        logs = await fetch_until_stalled(node, client, permits)
    assert list_batch_keys(logs) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


async def fetch_until_stalled(node, client, permits):
    """Fetch the new blocks, and end the node's omissions once there is a stall reason."""
    task = asyncio.create_task(fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK))
    while not (task.done() or permits.get_stall_reason("test")):
        await asyncio.sleep(0.05)
    node.omits = lambda log, query: False
    return await task


@pytest.mark.parametrize("is_faulty", [True, False])
async def test_catch_up_that_only_blooms_can_check_stalls_while_they_show_omitted_logs(
    monkeypatch, is_faulty
):
    node = RefusedScanNode(3, 3, head_block=HEAD_BLOCK)
    node.receipts_refusal, node.has_transaction_receipts = "method not found", False
    node.omits = lambda log, query: is_faulty and omits_from_address_query(log, query)
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        monkeypatch.setattr(AuditLedger, "grant_sample", lambda *_: False)
        node.scan_refusal = "Please specify an address in your request"
        logs = await fetch_until_stalled(node, client, permits)
    assert list_batch_keys(logs) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


@pytest.mark.parametrize("has_receipts", [True, False])
async def test_omitted_quiet_contract_is_found_beside_a_busy_one(monkeypatch, has_receipts):
    node = RefusedScanNode(10, head_block=HEAD_BLOCK)
    node.blocks, node.other_blocks = list(range(1, HEAD_BLOCK + 1)), list(range(1_100, 1_900, 40))
    node.other_topic = f"0x{EVENT.topic0.hex()}"
    node.omits = lambda log, query: query is not None and log["address"] != OWN_ADDRESS
    if not has_receipts:
        node.receipts_refusal, node.has_transaction_receipts = "method not found", False
    source = msgspec.structs.replace(SOURCE, addresses=((2).to_bytes(20), ADDRESS))
    definition = msgspec.structs.replace(DEFINITION, sources=(source,))
    async with open_nodes(node, definition=definition) as (client, permits), asyncio.timeout(60):
        await index_history(node, client, permits)
        monkeypatch.setattr(AuditLedger, "grant_sample", lambda *_: False)
        node.scan_refusal = "Please specify an address in your request"
        logs = await fetch_until_stalled(node, client, permits)
    assert len(logs) == HEAD_BLOCK - AUDITED_BLOCK + len(node.other_blocks) // 2


async def test_failed_transactions_with_bloom_bits_do_not_stall_a_sample_of_blocks():
    node, failed_blocks = RefusedScanNode(10, head_block=HEAD_BLOCK), range(1_150, 1_800, 100)
    node.blocks = sorted([*range(100, HEAD_BLOCK + 1, 100), *failed_blocks])
    node.omits, node.receipts_refusal = lambda log, _: get_block(log) in failed_blocks, "method not found"
    async with open_nodes(node) as (client, permits), asyncio.timeout(25):
        await index_history(node, client, permits)
        node.scan_refusal = "Please specify an address in your request"
        logs = await fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK)
    assert logs.block_number.tolist() == list(range(AUDITED_BLOCK + 100, HEAD_BLOCK + 1, 100))


class SharedPositionNode(FaultyNode):
    """All logs of a block have one position."""

    def _list_logs(self, *arguments):
        return [
            log | {"transactionIndex": "0x0", "logIndex": "0x0"} for log in super()._list_logs(*arguments)
        ]


async def test_frequent_shared_positions_are_not_taken_for_pruning():
    node = SharedPositionNode(10, head_block=300)
    node.blocks = sorted([*range(2, 301, 2)] * 2)
    async with open_nodes(node) as (client, permits), asyncio.timeout(60):
        logs = await run_backfill(client, permits, node.head_block)
    assert logs.block_number.tolist() == node.blocks
