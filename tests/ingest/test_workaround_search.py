"""The search for a workaround, on an endpoint whose backends differ."""

import itertools
import random

import pytest

from chainfill.ingest.admission.reader import WitnessReader
from chainfill.ingest.admission.witnesses import Query
from chainfill.ingest.admission.workarounds import find_workaround
from chainfill.rpc.endpoints.observations import HighestLog
from chainfill.rpc.log_filter import UNFILTERED
from chainfill.rpc.reference_logs import build_reference_log
from tests.ingest.faulty_node import FaultyNode, get_block, refuse
from tests.rpc.fake_provider import format_hash, open_client

QUERY = Query(UNFILTERED, range(1, 301))
HIDDEN_CAP = 100


async def test_response_of_a_pruned_backend_does_not_refute_a_cap():
    node, generator = FaultyNode(1, head_block=400), random.Random(1)

    def corrupt_logs(logs, *_):
        if generator.random() < 0.5:
            return [log for log in logs if get_block(log) == get_block(logs[0]) < 150]
        return logs[: HIDDEN_CAP // 2] + logs[HIDDEN_CAP // 2 :][-HIDDEN_CAP // 2 :]

    async with open_client(node) as (client, _):
        reader = WitnessReader(client.select_endpoint(0, 0), UNFILTERED)
        await reader.client.get_tagged_header("latest")
        witnesses = (await reader.send_query(QUERY)).logs
        node.corrupt = corrupt_logs
        for number in sorted(set(witnesses.slice_blocks(150, 160).block_number.tolist()))[:3]:
            missing = witnesses.slice_blocks(number, number)
            assert await find_workaround(reader, QUERY, witnesses, missing, is_proven=False) is None


async def test_log_that_a_backend_on_another_branch_lacks_is_no_omission():
    node, generator = FaultyNode(1, head_block=400), random.Random(1)
    number = min(number for number in node.blocks if number > 150)
    header_counter = itertools.count()

    def edit_header(header):
        is_forked = header["number"] == hex(number) and next(header_counter) % 2
        return header | {"hash": format_hash(2**40)} if is_forked else header

    async with open_client(node) as (client, _):
        reader = WitnessReader(client.select_endpoint(0, 0), UNFILTERED)
        await reader.client.get_tagged_header("latest")
        query = Query(UNFILTERED, range(number - 5, number + 6))
        witnesses = (await reader.send_query(query)).logs
        node.edit_header = edit_header
        node.corrupt = lambda logs, *_: (
            [log for log in logs if get_block(log) != number] if generator.random() < 0.5 else logs
        )
        missing = witnesses.slice_blocks(number, number)
        assert await find_workaround(reader, query, witnesses, missing) is None
        assert number in reader.void_blocks


async def test_empty_responses_of_a_lagging_backend_are_no_shard_boundary():
    node, generator = FaultyNode(3, head_block=400), random.Random(1)
    get_result = node._get_result

    def get_lagging_result(method, parameter=None, option=None):
        last_block = parameter.get("toBlock", "0") if isinstance(parameter, dict) else parameter or "0"
        if (
            last_block not in ("latest", "finalized")
            and 200 < int(last_block, 16) <= 400
            and generator.random() < 0.5
        ):
            return [] if method == "eth_getLogs" else None
        return get_result(method, parameter, option)

    async with open_client(node) as (client, _):
        reader = WitnessReader(client.select_endpoint(0, 0), UNFILTERED)
        await reader.client.get_tagged_header("latest")
        witnesses = (await reader.send_query(QUERY)).logs
        node._get_result = get_lagging_result
        assert await find_workaround(reader, QUERY, witnesses, witnesses.slice(10, 11)) is None


@pytest.mark.parametrize(
    ("boundaries", "refuses_control"),
    [((100,), True), ((100, 350), False), ((100, 202), False)],
    ids=["control_is_refused", "control_crosses_another_shard", "next_shard_begins_after_the_log"],
)
async def test_shard_boundary_is_kept_if_a_control_query_fails(boundaries, refuses_control):
    node = FaultyNode(1, head_block=400)
    node.blocks = [200, 390]

    def select_shard_logs(logs, first_block, last_block):
        if refuses_control and first_block < last_block == 390:
            refuse("query returned more than 10000 results")
        return [] if any(first_block < boundary <= last_block for boundary in boundaries) else logs

    async with open_client(node) as (client, _):
        reader = WitnessReader(client.select_endpoint(0, 0), UNFILTERED)
        await reader.client.get_tagged_header("latest")
        logs = (await reader.send_query(Query(UNFILTERED, range(1, 401)))).logs
        reader.client.report(HighestLog(build_reference_log(logs, 1)))
        witnesses = (await reader.send_query(QUERY)).logs
        node.corrupt = select_shard_logs
        finding = await find_workaround(reader, QUERY, witnesses, witnesses)
        assert finding.workaround.clip_range(range(99, 101), 100) == range(100, 101)
