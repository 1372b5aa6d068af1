"""The audit of a URL whose backends differ, so that only some responses to a query omit its logs."""

import itertools

import pytest

from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.ranges import ServedQuery, ServedRange, audit_range
from chainfill.ingest.audit.reader import AuditReader
from chainfill.ingest.audit.sampling import GapTracker, Query
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import AuditReport, Workaround
from chainfill.rpc.log_filter import build_head_filter
from tests.ingest.faulty_node import (
    FaultyNode,
    build_definition,
    fetch_logs,
    get_block,
    get_range,
    open_nodes,
    refuse,
)
from tests.rpc.fake_provider import DEFINITION

MAX_RANGE = 500
MAX_ADDRESSES = 3
LOG_FILTER = build_head_filter(DEFINITION.sources)
WIDE_QUERY = Query(LOG_FILTER, range(2_000, 8_000))
SEARCHED_BLOCKS = {
    "empty": lambda blocks: blocks if len(blocks) <= MAX_RANGE else (),
    "prefix": lambda blocks: blocks[:MAX_RANGE],
    "suffix": lambda blocks: blocks[-MAX_RANGE:],
}


def create_node():
    node = FaultyNode(10, head_block=10_000)
    node.blocks = [*range(1, 20), *range(5_000, 5_150), *range(9_980, 10_001)]
    return node


def add_faulty_backend(node, select_blocks, faulty_flags, has_result_cap=False):
    """The calls for which the cycle `faulty_flags` is true search only `select_blocks(blocks)`."""
    flags = itertools.cycle(faulty_flags)

    def select_response(logs, first_block, last_block):
        if next(flags):
            blocks = select_blocks(range(first_block, last_block + 1))
            return [log for log in logs if get_block(log) in blocks]
        return refuse("query returned more than 100 results") if has_result_cap and len(logs) > 100 else logs

    node.corrupt = select_response


async def audit_empty_range(client, query):
    queries, gaps = [ServedQuery(0, query, is_sampled=False)], GapTracker(query.blocks.start)
    return await audit_range(client, ServedRange(*query, LogBatch.empty(), queries, gaps))


async def diagnose_wide_query(select_blocks, faulty_flags, has_result_cap=False):
    node = create_node()
    async with open_nodes(node) as (client, _):
        await fetch_logs(client, 0, 10)  # The history audit finds the lowest and the highest log.
        reader = AuditReader(client.select_endpoint(0, priority=0), LOG_FILTER)
        reference = (await reader.send_query(Query(LOG_FILTER, range(5_000, 5_001)))).logs
        add_faulty_backend(node, select_blocks, faulty_flags, has_result_cap)
        omission = await diagnose_omission(reader, WIDE_QUERY, reference, reference, is_proven=False)
    return omission and omission.workaround


@pytest.mark.parametrize("has_result_cap", [False, True])
@pytest.mark.parametrize("faulty_flags", [(1, 0, 0, 1, 1, 0), (1, 1, 1, 1, 0)])
@pytest.mark.parametrize("fault", SEARCHED_BLOCKS)
async def test_range_limit_of_one_backend_is_diagnosed(fault, faulty_flags, has_result_cap):
    workaround = await diagnose_wide_query(SEARCHED_BLOCKS[fault], faulty_flags, has_result_cap)
    assert workaround == Workaround(max_range=MAX_RANGE)


async def test_backend_that_omits_the_logs_of_all_ranges_gets_no_workaround():
    assert await diagnose_wide_query(lambda _: (), (1, 0)) is None


@pytest.mark.parametrize("has_result_cap", [False, True])
async def test_first_responses_of_a_sound_backend_do_not_pass_a_shape(has_result_cap):
    node = create_node()
    async with open_nodes(node) as (client, permits):
        await fetch_logs(client, 0, 10)
        add_faulty_backend(node, SEARCHED_BLOCKS["empty"], (0,) * 4 + (1, 1, 0) * 20, has_result_cap)
        assert not await audit_empty_range(client, WIDE_QUERY)
        assert permits.list_trust_states("test")[0].audit.findings.workaround.max_range == MAX_RANGE


async def test_range_without_a_known_log_fails_although_its_shape_has_passed():
    query = Query(LOG_FILTER, range(8_000))
    async with open_nodes(create_node()) as (client, _):
        client.report(0, audit=AuditReport(shape=query.shape))
        await fetch_logs(client, 0, 10)
        assert client.limits[0].audit.covers(query.shape)
        assert not await audit_empty_range(client, query)


def add_address_limit(node, is_faulty):
    """Of the calls with over `MAX_ADDRESSES`, those for which `is_faulty(blocks)` is true get `[]`."""

    def get_result(method, parameter=None, option=None):
        is_affected = method == "eth_getLogs" and len(parameter.get("address", ())) > MAX_ADDRESSES
        if is_affected and is_faulty(get_range(parameter)):
            return []
        return FaultyNode._get_result(node, method, parameter, option)

    node._get_result = get_result


@pytest.mark.parametrize(
    "sound_count",
    [
        12,
        pytest.param(
            100,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="No audit query reaches the faulty backend"
            ),
        ),
    ],
)
async def test_address_limit_of_one_backend_is_found_in_a_range_without_gaps(sound_count):
    node, definition = create_node(), build_definition(address_count=8)
    query = Query(build_head_filter(definition.sources), range(5_000, 5_100))
    flags = itertools.chain([0] * sound_count, itertools.cycle([1, 1, 0]))
    async with open_nodes(node) as (client, permits):
        await fetch_logs(client, 0, 10)
        logs = (await AuditReader(client.select_endpoint(0, priority=0), LOG_FILTER).send_query(query)).logs
        add_address_limit(node, lambda _: next(flags))
        assert not await audit_range(
            client, ServedRange(*query, logs, [ServedQuery(0, query, False)], GapTracker(5_000))
        )
        workaround = permits.list_trust_states("test")[0].audit.findings.workaround
    assert workaround == Workaround(max_addresses=MAX_ADDRESSES)


async def test_chance_passes_of_a_narrow_range_do_not_turn_an_address_limit_into_a_range_limit():
    node, definition = create_node(), build_definition(address_count=8)
    query = WIDE_QUERY._replace(log_filter=build_head_filter(definition.sources))
    flags, narrow_flags = itertools.cycle([1, 1, 0]), itertools.chain([0] * 40, itertools.cycle([1, 1, 0]))
    async with open_nodes(node) as (client, _):
        await fetch_logs(client, 0, 10)
        reader = AuditReader(client.select_endpoint(0, priority=0), LOG_FILTER)
        reference = (await reader.send_query(Query(LOG_FILTER, range(5_000, 5_001)))).logs
        add_address_limit(node, lambda blocks: next(narrow_flags if len(blocks) <= 3 else flags))
        omission = await diagnose_omission(reader, query, reference, reference, is_proven=False)
    assert omission.workaround == Workaround(max_addresses=MAX_ADDRESSES)
