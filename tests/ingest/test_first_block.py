"""A chain's first block is told from the lowest block of a pruned node, also if some calls fail."""

import asyncio

import pytest

from chainfill.ingest.audit.first_header import FirstHeader, find_first_header
from chainfill.ingest.audit.history import audit_history
from chainfill.ingest.audit.reader import AuditReader
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import (
    HEAD_BLOCK,
    FaultyNode,
    StalledError,
    open_nodes,
    refuse,
    run_backfill,
)
from tests.rpc.fake_provider import ADDRESS, format_hash, list_batch_keys

FIRST_BLOCK = 12_000


def create_node(first_block, parent_hash, answer="null"):
    """`answer` is for a header below `first_block`: "null", "error", or "next" for that of `first_block`."""

    def edit_header(header):
        number = int(header["number"], 16)
        if number >= first_block:
            return header | ({"parentHash": parent_hash} if number == first_block else {})
        if answer == "error":
            refuse("pruned history unavailable")
        return node._format_header(first_block, False) if answer == "next" else None

    def list_logs(logs, start, _):
        return edit_header({"number": hex(start)}) if start < first_block and answer == "error" else logs

    node = FaultyNode(7, 3, first_block=first_block)
    node.edit_header, node.corrupt = edit_header, list_logs
    return node


async def run_audit(client):
    endpoint = client.select_endpoint(0, 0)
    await endpoint.get_tagged_header("latest")  # Its permit has the earlier findings.
    return await audit_history(endpoint, range(HEAD_BLOCK), [ADDRESS], UNFILTERED)


@pytest.mark.parametrize("answer", ["null", "error", "next"])
@pytest.mark.parametrize(
    ("first_block", "parent_hash"), [(1, "0x"), (1, None), (FIRST_BLOCK, "0x"), (FIRST_BLOCK, "0x0")]
)
async def test_chain_whose_first_block_has_an_empty_parent_hash_is_indexed(first_block, parent_hash, answer):
    node = create_node(first_block, parent_hash, answer)
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits)) == node.list_keys(0, HEAD_BLOCK)


@pytest.mark.parametrize("answer", ["null", "error", "next"])
async def test_pruned_node_is_not_cured_by_a_further_audit(answer):
    node = create_node(FIRST_BLOCK, format_hash(FIRST_BLOCK - 1), answer)
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match="no header for block"):
            await run_backfill(client, permits)
        history = (await run_audit(client)).history
    assert not history.is_cured and history.history_start >= FIRST_BLOCK and history.first_block == 0


async def test_null_parent_hash_of_a_pruned_node_does_not_start_the_chain():
    async with open_nodes(create_node(FIRST_BLOCK, None)) as (client, _):
        with pytest.raises(RpcError, match=f"header of block {FIRST_BLOCK} is invalid"):
            await run_audit(client)


@pytest.mark.parametrize("answer", ["null", "error"])
async def test_first_block_that_was_taken_for_pruning_is_recognized_by_the_next_audit(answer):
    node = create_node(FIRST_BLOCK, format_hash(0), answer)
    edit_header = node.edit_header
    # A zero parent hash marks the first block only if the next header has another one.
    node.edit_header = lambda header: edit_header(header | {"parentHash": format_hash(0)})
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError, match=f"no header for block {FIRST_BLOCK - 1}"):
            await run_backfill(client, permits)
        node.edit_header = edit_header
        report = await run_audit(client)
    assert report.omission is None
    assert (report.history.history_start, report.history.first_block) == (0, FIRST_BLOCK)


async def test_lagging_backend_does_not_raise_the_first_block_of_the_chain():
    """It answers while the search is at block 15,000, which then seems to have no header."""

    def get_result(method, parameter=None, option=None):
        nonlocal is_lagging
        if parameter != "latest":
            is_lagging = parameter == hex(lagging_block) and next(lagging_calls, False)
        return FaultyNode._get_result(node, method, parameter, option)

    lagging_block, lagging_calls, is_lagging = HEAD_BLOCK // 2, iter([True, True]), False
    node = create_node(FIRST_BLOCK, format_hash(0))
    node._get_result, node.draw_head = get_result, lambda: FIRST_BLOCK + 5 if is_lagging else HEAD_BLOCK
    async with open_nodes(node) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        first_header = await find_first_header(reader, range(HEAD_BLOCK))
    assert next(lagging_calls, None) is None
    assert first_header == FirstHeader(FIRST_BLOCK, starts_chain=True)


def create_gateway(first_block):
    """It refuses the older blocks by number, and serves every header by hash."""

    def get_result(method, parameter=None, option=None):
        reference = parameter.get("fromBlock", "") if isinstance(parameter, dict) else parameter or ""
        if reference.startswith("0x") and len(reference) < 66 and int(reference, 16) < first_block:
            refuse("pruned history unavailable")
        return FaultyNode._get_result(node, method, parameter, option)

    node = FaultyNode(7)
    node._get_result = get_result
    return node


async def test_headers_that_are_served_only_by_hash_are_not_walked():
    async with open_nodes(node := create_gateway(FIRST_BLOCK)) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        first_header = await asyncio.wait_for(find_first_header(reader, range(HEAD_BLOCK)), timeout=60)
    assert not first_header.starts_chain and FIRST_BLOCK - 100 < first_header.number <= FIRST_BLOCK
    assert node.call_count < 1_000


async def test_node_that_keeps_only_recent_blocks_passes_its_next_audit():
    """The window that measures the density reaches below its history, which is no further omission."""
    async with open_nodes(create_gateway(HEAD_BLOCK - 150)) as (client, _):
        for _ in range(4):
            report = await run_audit(client)
            client.report(0, audit=report)
    assert report.omission is None and HEAD_BLOCK - 150 <= report.history.history_start < HEAD_BLOCK


async def test_node_without_old_headers_is_cured_after_an_empty_response_at_random():
    node = FaultyNode(7)
    node.edit_header = lambda header: header if int(header["number"], 16) >= FIRST_BLOCK else None
    node.corrupt = lambda logs, first_block, _: logs if first_block >= FIRST_BLOCK else []
    async with open_nodes(node) as (client, _):
        client.report(0, audit=(report := await run_audit(client)))
        assert report.history.history_start == FIRST_BLOCK
        node.corrupt = lambda logs, *_: logs
        report = await run_audit(client)
    assert report.history.is_cured and report.history.history_start == 0 and report.omission is None


@pytest.mark.parametrize(
    "onset_offset",
    [
        -100,
        200,
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="A pruned node gives the same answers"
            ),
        ),
    ],
)
async def test_log_of_block_1_shows_that_a_node_without_old_headers_has_its_old_logs(onset_offset):
    node = FaultyNode(7, first_block=FIRST_BLOCK + onset_offset)
    node.blocks.insert(0, 1)
    node.edit_header = lambda header: header if int(header["number"], 16) >= FIRST_BLOCK else None
    async with open_nodes(node) as (client, _):
        assert (await run_audit(client)).omission is None


async def test_log_of_block_1_does_not_hide_pruning_of_all_later_logs():
    node = FaultyNode(7)
    node.blocks.insert(0, 1)
    node.omits = lambda log, _: 1 < int(log["blockNumber"], 16) < FIRST_BLOCK
    node.edit_header = lambda header: header if int(header["number"], 16) >= FIRST_BLOCK else None
    async with open_nodes(node) as (client, _):
        assert (await run_audit(client)).omission is not None
