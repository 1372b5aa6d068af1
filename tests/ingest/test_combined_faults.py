"""Pairs of provider faults that have stalled a backfill. See journal/bug-campaign-stalls.md."""

import asyncio
import contextlib
import itertools
from collections import Counter

import msgspec
import pytest

from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.first_header import has_declared_onset
from chainfill.ingest.audit.reader import AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.rpc.endpoints.audit_findings import Workaround
from chainfill.rpc.log_filter import UNFILTERED, build_head_filter
from tests.ingest.faulty_node import (
    OWN_ADDRESS,
    FaultyNode,
    StalledError,
    build_definition,
    fetch_logs,
    get_block,
    get_range,
    open_nodes,
    refuse,
    run_backfill,
)
from tests.ingest.test_catch_up import AUDITED_BLOCK, HEAD_BLOCK, index_history
from tests.rpc.fake_provider import DEFINITION, list_batch_keys


async def test_gap_among_pruned_headers_is_checked_by_a_log_that_a_lagging_backend_lacks():
    node = FaultyNode(10, head_block=10_000)
    node.blocks = [number for number in node.blocks if number not in range(1_000, 2_500)]
    node.max_range = 500
    async with open_nodes(node) as (client, _), asyncio.timeout(20):
        await fetch_logs(client, 0, 500)
        node.edit_header = lambda header: (
            header if int(header["number"], 16) >= 5_000 else refuse("pruned history unavailable")
        )
        client.report(head_block=8_000)
        assert list_batch_keys(await fetch_logs(client, 501, 3_000)) == node.list_keys(501, 3_000)


async def test_fault_of_the_filter_is_not_awaited_like_a_trailing_index():
    node = FaultyNode(20, head_block=HEAD_BLOCK)
    definition = build_definition(address_count=3)
    async with open_nodes(node, definition=definition) as (client, permits), asyncio.timeout(20):
        await index_history(node, client, permits)
        node.omits = lambda _, query: query is not None and len(query.get("address", ())) != 1
        logs = await fetch_logs(client, AUDITED_BLOCK + 1, HEAD_BLOCK)
    assert list_batch_keys(logs) == node.list_keys(AUDITED_BLOCK + 1, HEAD_BLOCK)


async def test_shard_boundary_is_recognized_although_other_responses_are_empty_at_first():
    def empty_first_responses(method, parameter=None, option=None):
        blocks = get_range(parameter) if method == "eth_getLogs" else None
        if blocks and boundary + 1 not in blocks:
            request_counts[blocks] += 1
            if request_counts[blocks] <= 2:
                return []
        return get_result(method, parameter, option)

    node, boundary, request_counts = FaultyNode(1, head_block=HEAD_BLOCK), 1_000, Counter()
    node.blocks = list(range(1, HEAD_BLOCK))
    query = Query(build_head_filter(DEFINITION.sources), range(boundary - 20, boundary + 20))
    async with open_nodes(node) as (client, _), asyncio.timeout(20):
        logs = await fetch_logs(client, 0, HEAD_BLOCK)
        node.omits = lambda log, sent: boundary - 1 in get_range(sent) and get_block(log) >= boundary
        get_result, node._get_result = node._get_result, empty_first_responses
        reader = AuditReader(client.select_endpoint(0, 0), query.log_filter)
        missing = logs.slice_blocks(boundary + 1, boundary + 1)
        omission = await diagnose_omission(reader, query, query.select_logs(logs), missing, is_proven=True)
    assert omission.workaround == Workaround(boundaries=(boundary,))


@pytest.mark.parametrize(
    "is_pruned",
    [
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=StalledError, reason="A node may keep that log and prune others"
            ),
        ),
        True,
    ],
)
async def test_log_below_the_start_block_shows_that_a_node_without_old_headers_is_not_pruned(is_pruned):
    """The pruned node still returns the logs of each range's first block."""
    node = FaultyNode(10, first_block=6_000, head_block=10_000)
    node.blocks[:0] = [*range(1, 2_000), 4_500]
    node.max_range = 500
    node.edit_header = lambda header: header if int(header["number"], 16) >= 6_000 else None
    node.omits = lambda log, query: (
        is_pruned and get_block(log) in get_range(query)[1:] and get_block(log) < 6_000
    )
    async with open_nodes(node, definition=build_definition(start_block=3_000)) as (client, permits):
        with pytest.raises(StalledError) if is_pruned else contextlib.nullcontext():
            logs = await asyncio.wait_for(run_backfill(client, permits, node.head_block), 25)
            assert list_batch_keys(logs) == node.list_keys(3_000, node.head_block)


@pytest.mark.parametrize(
    ("kept_spacing", "pruned_stop"),
    [
        (1_000, 6_000),
        (1, 6_000),
        pytest.param(
            1,
            4_500,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="It looks like a later deployment"
            ),
        ),
    ],
)
async def test_kept_contract_does_not_hide_a_pruned_one_below_the_first_header(kept_spacing, pruned_stop):
    node = FaultyNode(10, head_block=10_000)
    node.blocks, node.other_blocks = list(range(2, 10_000, 2)), list(range(777, 10_000, kept_spacing))
    definition = build_definition(start_block=3_000)
    addresses = {bytes.fromhex(log["address"][2:]) for log in node._list_true_logs(2_776, 2_777)}
    source = msgspec.structs.replace(definition.sources[0], addresses=tuple(sorted(addresses)))
    definition = msgspec.structs.replace(definition, sources=(source,))
    node.edit_header = lambda header: header if int(header["number"], 16) >= 6_000 else None
    node.omits = lambda log, _: log["address"] == OWN_ADDRESS and get_block(log) < pruned_stop
    async with open_nodes(node, definition=definition) as (client, permits), asyncio.timeout(25):
        with contextlib.suppress(StalledError):
            logs = await run_backfill(client, permits, node.head_block)
            missing_count = len(set(node.list_keys(3_000, node.head_block)) - set(list_batch_keys(logs)))
            assert missing_count == 0


@pytest.mark.parametrize("first_log_block", [500, 600])
@pytest.mark.parametrize(("logs_per_block", "max_range"), [(30, 1_000), (1, 10)])
async def test_onset_at_the_first_header_is_found_with_narrow_windows(
    logs_per_block, max_range, first_log_block
):
    node = FaultyNode(10, head_block=800)
    node.blocks, node.other_blocks = (
        list(range(first_log_block, 801)),
        sorted([*range(1, 801)] * logs_per_block),
    )
    node.max_range = max_range
    node.edit_header = lambda header: header if int(header["number"], 16) >= 600 else None
    async with open_nodes(node, definition=build_definition(start_block=300)) as (client, permits):
        with pytest.raises(StalledError) if first_log_block == 600 else contextlib.nullcontext():
            logs = await asyncio.wait_for(run_backfill(client, permits, node.head_block), 60)
            assert list_batch_keys(logs) == node.list_keys(300, node.head_block)


@pytest.mark.parametrize("refused_block", [599, 600])
async def test_refused_window_does_not_rule_out_an_onset(refused_block):
    node = FaultyNode(10, head_block=800)
    node.blocks = list(range(1, 801))
    node.omits = lambda _, sent: refused_block in get_range(sent) and refuse("pruned history unavailable")
    async with open_nodes(node) as (client, _), asyncio.timeout(60):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        assert await has_declared_onset(reader, UNFILTERED, range(300, 600), range(600, 801), 100)


@pytest.mark.parametrize("deployment_block", [1, 4_500, 5_990, 6_100])
async def test_deployment_away_from_the_first_header_is_no_pruning(deployment_block):
    node = FaultyNode(10, head_block=10_000)
    node.blocks, node.other_blocks = list(range(deployment_block, 10_000, 2)), list(range(1, 10_000))
    node.edit_header = lambda header: header if int(header["number"], 16) >= 6_000 else None
    async with open_nodes(node, definition=build_definition(start_block=3_000)) as (client, permits):
        logs = await asyncio.wait_for(run_backfill(client, permits, node.head_block), 25)
    assert list_batch_keys(logs) == node.list_keys(3_000, node.head_block)


async def test_pruning_errors_of_some_backends_discard_no_other_confirmations():
    node = FaultyNode(10)
    node.blocks, node.max_range = [8, *range(29_000, 30_000, 10)], 500
    async with open_nodes(node) as (client, _), asyncio.timeout(120):
        await fetch_logs(client, 0, 500)
        client.report(omission_count=1, reference_log_count=1_000)
        node.corrupt = lambda logs, *_: (
            logs if node.random.random() < 0.5 else refuse("pruned history unavailable")
        )
        node.call_count = 0
        assert not await fetch_logs(client, 501, 20_000)
    assert node.call_count < 6_500


async def test_empty_responses_do_not_hide_a_limit_whose_error_reads_like_a_rate_limit():
    def refuse_or_empty(logs, first_block, last_block):
        if last_block - first_block < 300:
            return logs
        return [] if next(is_empty) else refuse("limit exceeded")

    node, is_empty = FaultyNode(10, head_block=5_000), itertools.cycle([True, False])
    async with open_nodes(node) as (client, permits), asyncio.timeout(25):
        client.report(omission_count=1)
        node.corrupt, call = refuse_or_empty, build_head_filter(DEFINITION.sources).build_range_call(1, 2_000)
        while permits.get_range_cap("test") is None:
            await client.select_endpoint(0, 0).call([call])
        assert permits.get_range_cap("test") <= 300


async def test_header_is_read_although_two_requests_reach_a_backend_that_lags_far():
    node = FaultyNode(10, head_block=10_000)
    async with open_nodes(node) as (client, _):
        await client.get_header("latest", 0)
        heads = iter([5_000, 5_000])
        node.draw_head = lambda: next(heads, node.head_block)
        assert await client.get_header(9_000, 0) is not None
