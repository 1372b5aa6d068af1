"""A hidden result cap that is applied before the logs are sorted by block drops logs of inner blocks."""

import asyncio

import numpy as np
import pytest

from chainfill.ingest.head.receipt_pace import ReceiptPace
from chainfill.ingest.sources.get_logs.cap_check import MIN_SERVED_HINT_COUNT, CapCheck, HintHistory
from chainfill.ingest.sources.get_logs.range_response import RangeQuery, RangeResponse
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.failures import Failure
from chainfill.rpc.log_filter import build_head_filter
from tests.harness.head_reader import fetch_head_logs
from tests.ingest.faulty_node import FaultyNode, fetch_logs, get_block, get_index, refuse
from tests.rpc.fake_provider import DEFINITION, list_batch_keys, open_client

LAST_BLOCK = 4_000
OVERSIZED_BLOCK = 3_100
PARTITION_COUNT = 7


async def check_backfill(node):
    async with open_client(node) as (client, _), asyncio.timeout(60):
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


@pytest.mark.slow
@pytest.mark.parametrize(("result_cap", "capped_share"), [(199, 1), (333, 1), (500, 1), (500, 0.5)])
async def test_cap_that_drops_inner_logs_loses_no_event(result_cap, capped_share):
    await check_backfill(create_capped_node(result_cap, capped_share))


@pytest.mark.slow
@pytest.mark.parametrize("logs_per_block", [25, 50, 333])
@pytest.mark.parametrize("block_count", [1, 2, 6])
async def test_complete_responses_with_suspect_counts_need_no_receipts(logs_per_block, block_count):
    node = FaultyNode(20, head_block=LAST_BLOCK)
    node.blocks = sorted([*node.blocks, *list(range(2_300, 2_300 + block_count)) * logs_per_block])
    node.receipts_refusal, node.has_transaction_receipts = "method not found", False
    await check_backfill(node)


@pytest.mark.slow
@pytest.mark.parametrize("result_cap", [199, 500])
async def test_cap_that_drops_only_inner_logs_loses_no_event(result_cap):
    node = FaultyNode(0.5, head_block=LAST_BLOCK)
    node.corrupt = lambda logs, *_: drop_inner_logs(logs, result_cap)
    await check_backfill(node)


def are_caps_corroborated(result_caps, logs_per_block):
    check, query = CapCheck(HintHistory()), RangeQuery(0, 20)
    for log_count in result_caps:
        response = RangeResponse(query, np.arange(log_count) // logs_per_block, log_count, True, False)
        if check.is_corroborated(response, log_count, EndpointLimits()):
            return True
        assert check.record_suspect(response, 0)
        query = check.take_query()
    return False


@pytest.mark.parametrize(("suspect_count", "logs_per_block"), [(1_024, 50), (1_500, 500), (1_050, 50)])
def test_caps_of_two_backends_do_not_corroborate_each_other(suspect_count, logs_per_block):
    assert not are_caps_corroborated([suspect_count, 1_000], logs_per_block)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It equals a constant log rate")
def test_caps_of_three_backends_do_not_corroborate_each_other():
    assert not are_caps_corroborated([1_000, 950, 900], logs_per_block=50)


@pytest.mark.parametrize(
    ("last_block", "log_count", "truncation_count", "is_whole"),
    [(99, 500, None, True), (100, 500, None, False), (99, 400, None, False), (99, 500, 500, False)],
)
def test_only_a_response_that_fills_the_stated_cap_within_its_hint_needs_no_repetition(
    last_block, log_count, truncation_count, is_whole
):
    check = CapCheck(HintHistory())
    refusal = Failure(Outcome.TOO_MANY_RESULTS, "too many", stated_limit=500, suggested_range=(0, 99))
    for _ in range(MIN_SERVED_HINT_COUNT + 1):
        check.record_failure(RangeQuery(0, 150), refusal)
    response = RangeResponse(RangeQuery(0, last_block), np.arange(log_count) // 6, log_count, True, False)
    limits = EndpointLimits(truncation_count=truncation_count)
    assert check.is_corroborated(response, log_count, limits) == is_whole


@pytest.mark.parametrize("refused_ends", [[150], [150, 99, *[150] * 20]], ids=["first", "refused_before"])
def test_hint_that_may_be_an_estimate_corroborates_nothing(refused_ends):
    check = CapCheck(HintHistory())
    for last_block in refused_ends:
        hint = 0, min(99, last_block - 1)
        refusal = Failure(Outcome.TOO_MANY_RESULTS, "too many", stated_limit=500, suggested_range=hint)
        check.record_failure(RangeQuery(0, last_block), refusal)
    response = RangeResponse(RangeQuery(0, 99), np.arange(500) // 6, 500, True, False)
    assert not check.is_corroborated(response, 500, EndpointLimits())


async def test_two_caps_lose_no_inner_log_of_a_head_range(monkeypatch):
    def apply_cap(logs, first_block, last_block):
        result_cap = 1_200 if last_block - first_block >= 11 else 1_000
        by_address = sorted(logs, key=lambda log: get_index(log) == rare_index)
        return sorted(by_address[:result_cap], key=get_index)

    monkeypatch.setattr(ReceiptPace, "is_suspended", lambda *_: True)
    node = FaultyNode(20, head_block=40)
    node.blocks = sorted([*list(range(20, 32)) * 100, 25])
    node.corrupt, rare_index = apply_cap, node.blocks.index(26) - 1
    async with open_client(node) as (client, _), asyncio.timeout(60):
        headers = await client.get_headers(range(20, 32), 0)
        logs = await fetch_head_logs(client, headers, build_head_filter(DEFINITION.sources), 0)
    assert list_batch_keys(logs) == node.list_keys(20, 31)


@pytest.mark.slow
async def test_range_queries_resume_after_slow_queries_at_a_constant_log_rate():
    def refuse_wide_ranges(logs, first_block, last_block):
        if first_block <= 100 <= last_block and last_block > first_block + 1:
            refuse("query timeout exceeded")
        return logs

    def record_read(logs):
        read_blocks.update(map(get_block, logs))
        return logs

    node, read_blocks = FaultyNode(20, head_block=600), set()
    node.blocks, node.max_range = sorted([*range(1, 601)] * 50), 50
    node.corrupt, node.corrupt_block = refuse_wide_ranges, record_read
    async with open_client(node) as (client, _), asyncio.timeout(60):
        assert list_batch_keys(await fetch_logs(client, 0, 600)) == node.list_keys(0, 600)
    assert len(read_blocks) < 100


def create_node_with_round_block(round_block, other_blocks, max_range):
    node = FaultyNode(20, head_block=440)
    node.blocks, node.max_range = sorted([*other_blocks, *[round_block] * 50]), max_range
    node.receipts_refusal, node.has_transaction_receipts = "method not found", False
    return node


@pytest.mark.slow
@pytest.mark.parametrize(
    ("round_block", "max_range"),
    [
        (10, None),
        (115, 10),
        pytest.param(
            110,
            10,
            marks=pytest.mark.xfail(strict=True, raises=TimeoutError, reason="No response can have 51 logs"),
        ),
    ],
)
async def test_block_with_a_round_count_and_no_earlier_log_needs_no_receipts(round_block, max_range):
    node = create_node_with_round_block(round_block, range(20, 441, 20), max_range)
    async with open_client(node) as (client, _), asyncio.timeout(20):
        assert list_batch_keys(await fetch_logs(client, 0, 400)) == node.list_keys(0, 400)


async def test_block_that_cannot_be_proven_whole_has_a_stall_reason(monkeypatch):
    def record_report(client, stall):
        if "has no receipts" in (stall.reason or ""):
            has_reason.set()
        report(client, stall)

    has_reason, report = asyncio.Event(), ChainClient.report_stall
    monkeypatch.setattr("chainfill.rpc.stall_tracker.STALL_SECONDS", 0.5)
    monkeypatch.setattr(ChainClient, "report_stall", record_report)
    node = create_node_with_round_block(110, range(20, 441, 20), 10)
    async with open_client(node) as (client, _), asyncio.timeout(20), asyncio.TaskGroup() as tasks:
        task = tasks.create_task(fetch_logs(client, 0, 400))
        await has_reason.wait()
        task.cancel()


@pytest.mark.parametrize("result_cap", [77, 100])
async def test_head_range_loses_no_inner_log_while_receipts_are_suspended(result_cap, monkeypatch):
    monkeypatch.setattr(ReceiptPace, "is_suspended", lambda *_: True)
    node = FaultyNode(0.1, head_block=40)
    node.corrupt = lambda logs, *_: drop_inner_logs(logs, result_cap)
    async with open_client(node) as (client, _), asyncio.timeout(60):
        headers = await client.get_headers(range(20, 32), 0)
        logs = await fetch_head_logs(client, headers, build_head_filter(DEFINITION.sources), 0)
    assert list_batch_keys(logs) == node.list_keys(20, 31)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("logs_per_block", "max_range", "max_calls_per_range"), [(1, 100, 2), (50, 20, 4.25)]
)
async def test_constant_log_rate_costs_a_bounded_call_count_per_range(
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
    async with open_client(node) as (client, _), asyncio.timeout(120):
        await fetch_logs(client, 0, last_block)
    assert len(log_counts) < max_calls_per_range * range_count


def test_hints_that_one_filter_has_drawn_count_for_the_others_of_its_task():
    hints = HintHistory()
    first, second = CapCheck(hints), CapCheck(hints)
    refusal = Failure(Outcome.TOO_MANY_RESULTS, "too many", stated_limit=500, suggested_range=(0, 99))
    for check in *[first] * (MIN_SERVED_HINT_COUNT + 1), second:
        check.record_failure(RangeQuery(0, 150), refusal)
    response = RangeResponse(RangeQuery(0, 99), np.arange(500) // 6, 500, True, False)
    assert second.is_corroborated(response, 500, EndpointLimits())
    first.record_failure(RangeQuery(0, 99), refusal)
    assert not second.is_corroborated(response, 500, EndpointLimits())


def test_width_with_a_recurring_round_count_is_avoided_only_while_the_log_rate_is_constant():
    check = CapCheck(HintHistory())
    for first_block in 0, 100:
        blocks = first_block + np.arange(50) // 5
        check.record_suspect(
            RangeResponse(RangeQuery(first_block, first_block + 9), blocks, 50, True, False), 0
        )
        check.take_query()
        check.record_usable_response()
    check.record_log_rate(5)
    assert check.adjust_block_count(10) == 9
    check.record_log_rate(4)
    assert check.adjust_block_count(10) == 10
