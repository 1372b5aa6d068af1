"""The state of an endpoint's admission, and its cost. The faults that it finds are in tests/scenarios."""

import asyncio
import random
from collections import Counter

import msgspec
import pytest

from chainfill.ingest.admission.gap_search import LONG_HISTORY_HEADER_COUNT
from chainfill.ingest.admission.ranges import RangeAdmission, ServedQuery, ServedRange
from chainfill.ingest.admission.witnesses import Query
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints import state as endpoint_state
from chainfill.rpc.endpoints.check_budget import CLAIM_SECONDS, INITIAL_CREDIT, CheckBudget
from chainfill.rpc.endpoints.findings import (
    AdmissionReport,
    CheckAllowance,
    Contradiction,
    HistoryReport,
    ReferenceLog,
    Workaround,
)
from chainfill.rpc.endpoints.observations import ObservedContradiction
from chainfill.rpc.endpoints.permits import CallPurpose, ExchangeReport
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from tests.ingest.faulty_node import (
    FaultyNode,
    build_definition,
    fetch_logs,
    get_block,
    get_range,
    refuse,
    run_backfill,
)
from tests.rpc.fake_provider import ADDRESS, EVENT, list_batch_keys, open_client
from tests.rpc.test_endpoint_pool import Driver, build_chain

LAST_BLOCK = 3_000


@pytest.fixture(autouse=True)
def seed_samples():
    random.seed(1)


def build_log(node, block):
    return ReferenceLog(block, ADDRESS, EVENT.topic0, block.to_bytes(32), node.blocks.count(block))


def describe_endpoint(permits, index=0):
    return permits.describe_endpoints("test")[index]


@pytest.mark.parametrize("max_range", [None, 50])
async def test_honest_endpoint_of_a_busy_chain_is_admitted_with_at_most_60_calls(max_range):
    node = FaultyNode(2, 0.5, head_block=LAST_BLOCK)
    node.max_range, node.receipts_refusal, node.has_transaction_receipts = max_range, "not allowed", False
    async with open_client(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, LAST_BLOCK)) == node.list_keys(
            0, LAST_BLOCK
        )
        assert 10 < describe_endpoint(permits).audit_call_count <= 60


@pytest.mark.slow
@pytest.mark.parametrize("task_count", [1, 12])
async def test_checks_of_an_honest_bursty_chain_cost_only_the_probe_and_its_gaps(task_count):
    """Each burst ends in a gap that looks like a hole, and every task starts with the same new shape."""
    last_block, generator = 239_999, random.Random(1)
    node = FaultyNode(1, 3, head_block=last_block + 100)
    bursts = (range(start, start + 2_000) for start in range(0, last_block, 10_000))
    node.blocks = sorted(number for blocks in bursts for number in generator.sample(blocks, 250))
    size = (last_block + 1) // task_count
    async with open_client(node, definition=build_definition(address_count=3)) as (client, permits):
        parts = await asyncio.gather(
            *(fetch_logs(client, start, start + size - 1) for start in range(0, last_block, size))
        )
        assert list_batch_keys(LogBatch.concatenate(parts)) == node.list_keys(0, last_block)
        weights = Counter()
        for entry in describe_endpoint(permits).calls:
            weights[entry.purpose is CallPurpose.ADMISSION] += entry.weight
    print(weights)
    # How many gaps end a range, and how many samples are drawn, depends on the order of the responses.
    probe_weight, gap_weight = 200 + LONG_HISTORY_HEADER_COUNT, 56
    assert weights[True] <= probe_weight + 24 * gap_weight + INITIAL_CREDIT + 0.01 * weights[False]


def test_samples_end_with_the_credit_and_fetches_renew_it():
    budget = CheckBudget()
    budget.record_report(AdmissionReport(check_weight=200), 0.0)
    assert budget.get_allowance() == CheckAllowance(allows_samples=True)
    budget.record_report(AdmissionReport(check_weight=200), 0.0)
    assert budget.get_allowance() == CheckAllowance(allows_samples=False)
    budget.record_fetch(100 * 400)
    assert budget.get_allowance() == CheckAllowance(allows_samples=True)


def test_claim_passes_to_another_task_once_it_is_released_or_old():
    budget, claims = CheckBudget(), []
    for now, fields in [
        (0, {"claim": 1}),
        (1, {"claim": 2}),
        (2, {"released_claim": 2}),
        (1 + CLAIM_SECONDS, {"claim": 3}),
        (2 + CLAIM_SECONDS, {"released_claim": 3, "claim": 4}),
    ]:
        budget.record_report(AdmissionReport(**fields), now)
        claims.append(budget.get_allowance().claim)
    assert claims == [1, 1, 1, 3, 4]


async def test_next_leader_reads_no_saved_block_but_that_of_its_lowest_known_log():
    node, numbers = FaultyNode(7, 3, head_block=LAST_BLOCK), set()
    async with open_client(node) as (client, permits):
        await fetch_logs(client, 0, 1_999)
        saved_state, lowest_log = (
            permits.export_state(),
            describe_endpoint(permits).limits.lowest_reference_log,
        )
    node.omits = lambda log, _: get_block(log) < 1_500
    node.edit_header = lambda header: numbers.add(int(header["number"], 16)) or header
    node.corrupt = lambda logs, first_block, last_block: numbers.update((first_block, last_block)) or logs
    async with open_client(node) as (client, permits):
        permits.import_state(saved_state)
        assert list_batch_keys(await fetch_logs(client, 2_000, LAST_BLOCK)) == node.list_keys(
            2_000, LAST_BLOCK
        )
        assert permits.list_trust_states("test")[0].list_suspect_ranges() == []
    assert {
        number for number in numbers if abs(number - lowest_log.block_number) > 1 and number < 2_000
    } == set()


@pytest.mark.slow
async def test_workaround_expires_only_once_its_fault_has_ended(monkeypatch):
    monkeypatch.setattr(endpoint_state, "FINDING_LIFETIME", 0.05)
    node = FaultyNode(7, 3, head_block=LAST_BLOCK)
    node.omits = lambda log, query: len(get_range(query)) > 200
    async with open_client(node) as (client, permits), asyncio.timeout(60):
        for _ in range(2):
            assert list_batch_keys(await run_backfill(client, permits, 999)) == node.list_keys(0, 999)
            assert 100 < describe_endpoint(permits).limits.admission.workaround.max_range <= 200
            await asyncio.sleep(0.1)
        node.omits = lambda log, query: False
        while describe_endpoint(permits).limits.admission.workaround != Workaround():
            await fetch_logs(client, 0, 99)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
async def test_omissions_of_wide_queries_are_found_below_a_far_denser_head(seed):
    node = FaultyNode(15, 15, seed, head_block=LAST_BLOCK)
    node.other_blocks = sorted([*node.other_blocks, *200 * [*range(LAST_BLOCK - 63, LAST_BLOCK + 1)]])
    node.omits = lambda log, query: len(get_range(query)) > 256 and get_block(log) % 10 in (3, 5, 7)
    async with open_client(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, 1_999)) == node.list_keys(0, 1_999)


async def test_shape_whose_tests_are_refused_is_admitted_only_once_one_is_answered():
    node = FaultyNode(7, 3, head_block=LAST_BLOCK)
    log_filter = LogFilter((EVENT.topic0,), pack_addresses({ADDRESS}))
    query = Query(log_filter, range(1_000, 1_500))
    served = ServedRange(query.blocks, LogBatch.empty(), [ServedQuery(0, query, True)], False)
    async with open_client(node) as (client, permits):
        await fetch_logs(client, 0, 9)
        for is_refused in True, False:
            node.omits = lambda _, __, is_refused=is_refused: is_refused and refuse("internal error")
            logs = LogBatch.empty() if is_refused else await fetch_logs(client, 1_000, 1_499)
            assert await RangeAdmission(client, log_filter, 0).check_range(served._replace(logs=logs))
            assert describe_endpoint(permits).limits.admission.covers(query.shape) != is_refused


async def test_each_endpoint_that_has_served_a_range_is_tested():
    sound, faulty = FaultyNode(7, 3, head_block=LAST_BLOCK), FaultyNode(7, 3, head_block=LAST_BLOCK)
    log_filter = LogFilter((EVENT.topic0,), pack_addresses({ADDRESS}))
    queries = [
        ServedQuery(0, Query(log_filter, range(2_000)), False),
        ServedQuery(1, Query(log_filter, range(2_000, 2_500)), False),
    ]
    async with open_client(sound) as (client, _):
        logs = await fetch_logs(client, 0, 2_499)
    async with open_client(sound, faulty) as (client, permits):
        for index in 0, 1:
            client.report(index, AdmissionReport(history=HistoryReport(0, LAST_BLOCK)))
            client.limits[index] = describe_endpoint(permits, index).limits
        faulty.omits = lambda log, query: len(get_range(query)) > 300 and get_block(log) % 2
        assert not await RangeAdmission(client, log_filter, 0).check_range(
            ServedRange(range(2_500), logs, queries, False)
        )
        assert describe_endpoint(permits, 1).limits.admission.workaround.max_range is not None


async def test_contradicted_endpoint_yields_to_another_and_its_blocks_are_suspect():
    faulty, sound = FaultyNode(7, 3, head_block=LAST_BLOCK), FaultyNode(7, 3, head_block=LAST_BLOCK)
    block = faulty.blocks[100]
    async with open_client(faulty, sound) as (client, permits), asyncio.timeout(60):
        permits.report(ExchangeReport("test", 0, served_ranges=((0, 1_999),)))
        faulty.omits = lambda log, query: query is not None and get_block(log) == block
        contradiction = Contradiction(block, "it omits a log", build_log(faulty, block))
        client.report(0, ObservedContradiction(contradiction))
        state = permits.list_trust_states("test")[0]
        assert state.list_suspect_ranges() == [(0, 1_999)]
        while state.admission.current.contradiction or state.admission.current.admitted_from != 0:
            assert list_batch_keys(await fetch_logs(client, 0, 1_999)) == sound.list_keys(0, 1_999)
        await fetch_logs(client, 0, 1_999)
        assert state.admission.served_blocks is None
        assert permits.list_endpoints_with_range("test", 0, 1_999) == [1]


def test_state_of_format_3_keeps_its_suspect_blocks_and_is_admitted_again():
    driver, log = Driver(build_chain()), [70, ADDRESS, EVENT.topic0, bytes(32), 1]
    saved = msgspec.msgpack.decode(driver.pool.export_state())
    for entry in saved.values():
        workaround = {"max_range": 1, "drops_topics": True, "reads_blocks": True}
        omission = {"block_number": 70, "reason": "it omits a log", "log": log, "workaround": workaround}
        entry["trust"]["audit"] = {
            "findings": {
                "audited_from": 0,
                "shapes": [[1, 1, 9]],
                "workaround": workaround,
                "omission": omission,
            },
            "history_start": 0,
            "credit": 400.0,
            "suspect_blocks": [0, 99],
            "pending_recount_blocks": [200, 205],
            "checked_blocks": {"source": 50},
        }
    successor = Driver(build_chain())
    successor.pool.import_state(msgspec.msgpack.encode(saved), 0.0)
    assert successor.pool.list_trust_states("test")[0].list_suspect_ranges() == [(0, 99), (200, 205)]
    permit = successor.acquire(is_log_query=True)
    admission = permit.limits.admission
    assert permit.probe_from_block == 0 and not permit.checks_head_only
    assert (admission.workaround, admission.contradiction.log) == (
        Workaround(drops_topics=True),
        ReferenceLog(*log),
    )
