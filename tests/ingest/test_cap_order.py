"""A hidden result cap that is applied before the logs are sorted by block drops logs of inner blocks."""

import asyncio

import numpy as np
import pytest

from chainfill.ingest.sources.get_logs.cap_check import CapCheck
from chainfill.ingest.sources.get_logs.range_response import RangeQuery, RangeResponse
from chainfill.rpc.check_budget import CheckBudget
from chainfill.rpc.log_filter import build_head_filter
from tests.ingest.faulty_node import FaultyNode, fetch_logs, get_index, open_nodes
from tests.rpc.fake_provider import DEFINITION, list_batch_keys

LAST_BLOCK = 4_000
OVERSIZED_BLOCK = 3_100
PARTITION_COUNT = 7


async def check_backfill(node):
    async with open_nodes(node) as (client, _), asyncio.timeout(60):
        assert list_batch_keys(await fetch_logs(client, 0, LAST_BLOCK)) == node.list_keys(0, LAST_BLOCK)


def truncate_by_partition(logs, result_cap):
    by_partition = sorted(logs, key=lambda log: get_index(log) % PARTITION_COUNT)
    return sorted(by_partition[:result_cap], key=get_index)


def drop_inner_logs(logs, result_cap):
    return logs[: result_cap - 30] + logs[result_cap - 30 :][-30:]


def create_capped_node(result_cap, capped_share):
    node = FaultyNode(20, head_block=LAST_BLOCK)
    node.blocks = sorted(
        [*node.blocks, *list(range(2_300, 2_340)) * 30, *[OVERSIZED_BLOCK] * (result_cap + 40)]
    )

    def apply_cap(logs, *_):
        if node.random.random() >= capped_share:
            return logs
        return truncate_by_partition(logs, result_cap)

    node.corrupt = node.corrupt_block = apply_cap
    return node


@pytest.mark.parametrize(("result_cap", "capped_share"), [(199, 1), (333, 1), (500, 1), (500, 0.5)])
async def test_cap_that_drops_inner_logs_loses_no_event(result_cap, capped_share):
    await check_backfill(create_capped_node(result_cap, capped_share))


@pytest.mark.parametrize("logs_per_block", [25, 50, 333])
@pytest.mark.parametrize("block_count", [1, 2, 6])
async def test_complete_responses_with_suspect_counts_need_no_receipts(logs_per_block, block_count):
    node = FaultyNode(20, head_block=LAST_BLOCK)
    node.blocks = sorted([*node.blocks, *list(range(2_300, 2_300 + block_count)) * logs_per_block])
    node.receipts_refusal, node.has_transaction_receipts = "method not found", False
    await check_backfill(node)


@pytest.mark.xfail(
    reason="the cap is neither round nor the largest count", raises=AssertionError, strict=False
)
async def test_cap_below_an_earlier_response_loses_no_event():
    node = FaultyNode(20, head_block=LAST_BLOCK)
    async with open_nodes(node) as (client, _), asyncio.timeout(60):
        await fetch_logs(client, 0, LAST_BLOCK)
        node.corrupt = lambda logs, *_: truncate_by_partition(logs, 77)
        assert list_batch_keys(await fetch_logs(client, 0, 3_500)) == node.list_keys(0, 3_500)


@pytest.mark.parametrize("result_cap", [199, 500])
async def test_cap_that_drops_only_inner_logs_loses_no_event(result_cap):
    node = FaultyNode(0.5, head_block=LAST_BLOCK)
    node.corrupt = lambda logs, *_: drop_inner_logs(logs, result_cap)
    await check_backfill(node)


@pytest.mark.parametrize(
    ("suspect_count", "logs_per_block"),
    [
        (1_024, 50),
        pytest.param(
            1_500, 500, marks=pytest.mark.xfail(strict=True, reason="It equals a constant log rate")
        ),
    ],
)
def test_caps_of_two_backends_do_not_corroborate_each_other(suspect_count, logs_per_block):
    def build_response(query, log_count):
        return RangeResponse(query, np.arange(log_count) // logs_per_block, log_count, True, False)

    check = CapCheck()
    assert check.record_suspect(build_response(RangeQuery(0, 20), suspect_count), 0)
    assert not check.is_corroborated(build_response(check.take_query(), 1_000), 1_000)


@pytest.mark.parametrize("result_cap", [77, 100])
async def test_head_range_loses_no_inner_log_while_receipts_are_suspended(result_cap, monkeypatch):
    monkeypatch.setattr(CheckBudget, "is_suspended", True)
    node = FaultyNode(0.1, head_block=40)
    node.corrupt = lambda logs, *_: drop_inner_logs(logs, result_cap)
    async with open_nodes(node) as (client, _), asyncio.timeout(60):
        headers = await client.get_headers(range(20, 32), 0)
        logs = await client.get_block_logs(headers, build_head_filter(DEFINITION.sources), 0)
    assert list_batch_keys(logs) == node.list_keys(20, 31)


@pytest.mark.parametrize(("logs_per_block", "max_range", "max_calls_per_range"), [(1, 100, 2), (50, 20, 3)])
async def test_constant_log_rate_costs_less_than_three_calls_per_range(
    logs_per_block, max_range, max_calls_per_range
):
    range_count = 80
    last_block = range_count * max_range
    node = FaultyNode(20, head_block=last_block)
    node.blocks, node.max_range = sorted([*range(1, last_block + 1)] * logs_per_block), max_range
    log_counts = []

    def record_response(logs, *_):
        log_counts.append(len(logs))
        return logs

    node.corrupt = record_response
    async with open_nodes(node) as (client, _), asyncio.timeout(120):
        await fetch_logs(client, 0, last_block)
    assert len(log_counts) < max_calls_per_range * range_count
