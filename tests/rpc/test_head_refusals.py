"""When a head block is saved although its receipts are incomplete, blocked or slow."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from chainfill.ingest.blocks.block_query import MissingLogsError
from chainfill.ingest.head import check_budget, head_audit, head_receipts, head_refusals
from tests.harness.head_reader import poll_head
from tests.ingest.faulty_node import get_block, get_index, open_nodes
from tests.rpc.test_head_receipts import LateLogNode, count_logs, wait_for_suspect_ranges


@pytest.fixture
def short_timeouts(monkeypatch):
    monkeypatch.setattr(head_receipts, "EVIDENCE_TIMEOUT", 0.0)
    monkeypatch.setattr(head_receipts, "FIRST_EVIDENCE_TIMEOUT", 0.0)
    monkeypatch.setattr(head_refusals, "RECHECK_SECONDS", 0.0)
    monkeypatch.setattr(head_refusals, "LATER_SAMPLE_SECONDS", 0.0)


def truncate_blocks(node, blocks):
    """Neither logs nor receipts show more than the first transaction."""
    node.omits = lambda log, _: get_block(log) in blocks and get_index(log) % 3


def intercept_receipts(node, intercept):
    async def handle_request(request):
        response = await intercept() if "Receipt" in await request.text() else None
        return await serve_request(request) if response is None else response

    serve_request, node.handle_request = node.handle_request, handle_request


@pytest.mark.usefixtures("short_timeouts")
async def test_block_stays_refused_past_the_timeout_while_no_later_block_is_complete():
    node = LateLogNode("block")
    truncate_blocks(node, range(90, 101))
    async with open_nodes(node) as (client, _):
        for _ in range(3):
            with pytest.raises(MissingLogsError):
                await count_logs(client, 90, 92)
        truncate_blocks(node, ())
        assert await count_logs(client, 90, 92) == 9


@pytest.mark.usefixtures("short_timeouts")
async def test_saved_defective_block_excuses_no_newest_block_and_is_fetched_again_once_complete():
    node = LateLogNode("block")
    truncate_blocks(node, (50, 100))
    async with open_nodes(node) as (client, permits), asyncio.timeout(30):
        [stats] = permits.list_trust_states("test")
        assert await count_logs(client, 50, 50) == 1
        with pytest.raises(MissingLogsError):
            await count_logs(client, 100, 100)
        truncate_blocks(node, ())
        while not stats.audit.suspect_blocks:
            await count_logs(client, 100, 100)
        assert (50, 50) in await wait_for_suspect_ranges(client, stats)


async def test_transaction_without_a_receipt_delays_no_block_if_settled_blocks_have_one():
    node = LateLogNode("block")
    node.has_transaction_receipts = False
    node.edit_header = lambda header: (
        header | {"transactions": header["transactions"] + ["0x00"] * (int(header["number"], 16) % 4 == 0)}
    )
    async with open_nodes(node) as (client, _):
        assert await count_logs(client, 100, 100) == 3


@pytest.mark.usefixtures("short_timeouts")
@pytest.mark.parametrize("status", [403, 429])
async def test_blocked_receipt_methods_do_not_count_against_the_endpoint(status):
    async def refuse_request():
        return web.Response(status=status, text="<html>Refused</html>")

    node = LateLogNode("block")
    intercept_receipts(node, refuse_request)
    async with open_nodes(node) as (client, permits), asyncio.timeout(30):
        for number in range(90, 101):
            assert await count_logs(client, number, number) == 3
        [endpoint] = permits.describe_endpoints("test")
        assert (endpoint.refused_count, endpoint.error_count) == (0, 0)


@pytest.fixture
def slow_node(monkeypatch):
    monkeypatch.setattr(check_budget, "MIN_BUDGET_SECONDS", 0.1)
    monkeypatch.setattr(check_budget, "OVERLOAD_SECONDS", 1.0)
    node = LateLogNode("transaction")
    intercept_receipts(node, lambda: asyncio.sleep(0.7))
    return node


async def test_receipts_that_take_longer_than_the_blocks_give_way_to_the_recount(slow_node):
    async with open_nodes(slow_node) as (client, permits):
        for number in range(90, 101):
            assert await count_logs(client, number, number) == 3
        _, last_block = permits.list_trust_states("test")[0].audit.pending_recount_blocks
        assert last_block == 100


async def test_long_steps_that_take_longer_than_their_blocks_give_way_to_the_recount(monkeypatch):
    monkeypatch.setattr(check_budget, "OVERLOAD_SECONDS", 0.5)
    node = LateLogNode("block")
    node.edit_header = lambda header: header | {"timestamp": hex(1_000 + int(header["number"], 16) // 50)}
    intercept_receipts(node, lambda: asyncio.sleep(0.3))
    async with open_nodes(node) as (client, permits):
        for start in range(1, 101, 20):
            assert await count_logs(client, start, start + 19) == 60
        for _ in range(2):
            await count_logs(client, 81, 100)
        assert permits.list_trust_states("test")[0].audit.pending_recount_blocks[1] >= 99


async def test_partly_served_block_is_exact_or_refused_although_receipts_are_slow(slow_node):
    slow_node.delay_logs(100)
    async with open_nodes(slow_node) as (client, _):
        for number in range(90, 101):
            with contextlib.suppress(MissingLogsError):
                assert await count_logs(client, number, number) == 3


@pytest.mark.parametrize("step_size", [1, 5])
async def test_partly_served_head_is_completed_by_slow_block_receipts(slow_node, step_size):
    slow_node.receipts_refusal = None
    slow_node.edit_header = lambda header: header | {"timestamp": hex(1_000)}
    slow_node.delay_logs(100)
    async with open_nodes(slow_node) as (client, _):
        for last_block in range(100 - 4 * step_size, 101, step_size):
            assert await count_logs(client, last_block - step_size + 1, last_block) == 3 * step_size


@pytest.mark.usefixtures("short_timeouts")
async def test_defective_block_is_fetched_again_although_an_earlier_one_keeps_the_defect(monkeypatch):
    monkeypatch.setattr(head_audit, "MIN_RECOUNT_DELAY", 0.0)
    monkeypatch.setattr(head_audit, "MAX_IDLE_SECONDS", 0.1)
    node = LateLogNode("block")
    truncate_blocks(node, (50, 60))
    async with open_nodes(node) as (client, permits), asyncio.timeout(30):
        [stats] = permits.list_trust_states("test")
        assert [await count_logs(client, number, number) for number in (50, 60)] == [1, 1]
        while stats.audit.pending_recount_blocks:
            await poll_head(client)
        truncate_blocks(node, [50])
        while not stats.audit.suspect_blocks:
            await count_logs(client, 100, 100)
        assert stats.audit.suspect_blocks == (60, 60)


@pytest.mark.xfail(strict=True, reason="It looks like a block whose transactions never get receipts")
@pytest.mark.usefixtures("short_timeouts")
async def test_block_that_is_indexed_long_after_later_ones_is_exact_or_refused():
    node = LateLogNode("block")
    truncate_blocks(node, [50])
    async with open_nodes(node) as (client, _):
        with contextlib.suppress(MissingLogsError):
            assert await count_logs(client, 50, 50) == 3
