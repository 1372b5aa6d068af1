"""One URL whose requests mostly reach a faulty backend, so that any query may pass by chance."""

import asyncio
import random
from itertools import count

import pytest

from chainfill.ingest.audit import index_lag
from chainfill.ingest.audit.diagnosis import _Diagnosis, diagnose_omission
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.sources.get_logs.filter_stream import FilterStream
from chainfill.rpc.endpoints.audit_findings import Workaround
from chainfill.rpc.log_filter import build_head_filter
from tests.ingest.faulty_node import FaultyNode, fetch_logs, get_block, open_nodes
from tests.ingest.test_catch_up import HEAD_BLOCK, index_history
from tests.ingest.test_trailing_index import EVENT_BLOCK, INDEXED_BLOCK, TrailingNode
from tests.rpc.fake_provider import DEFINITION, list_batch_keys

QUERY = Query(build_head_filter(DEFINITION.sources), range(1_000, 1_040))
OMITTED_BLOCK = 1_020
MAX_RANGE = 8


async def diagnose_backends(fault, healthy_index, is_proven=False, awaits_index=False):
    """Request `healthy_index` reaches the healthy backend, and so does each 30th after it."""

    def select_backend(logs, first_block, last_block):
        nonlocal request_index
        request_index += 1
        is_healthy = request_index >= healthy_index and (request_index - healthy_index) % 30 == 0
        return logs if is_healthy else fault(logs, range(first_block, last_block + 1))

    node, request_index = FaultyNode(0.2, head_block=2_000), -1
    async with open_nodes(node) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), QUERY.log_filter)
        logs = (await reader.send_query(QUERY)).logs
        node.corrupt = select_backend
        missing = logs.slice_blocks(OMITTED_BLOCK, OMITTED_BLOCK)
        return await diagnose_omission(reader, QUERY, missing, missing, is_proven, awaits_index)


@pytest.mark.parametrize("is_proven", [False, True])
@pytest.mark.parametrize("trial_index", [0, 4, 8, 12])
async def test_variant_that_reaches_the_healthy_backend_is_no_workaround(trial_index, is_proven):
    def omit_unindexed_logs(logs, blocks):
        return [log for log in logs if get_block(log) < QUERY.blocks.start]

    assert await diagnose_backends(omit_unindexed_logs, CONFIRMATION_COUNT + trial_index, is_proven) is None


async def test_range_fault_is_found_although_half_of_all_responses_are_empty():
    def omit_logs(logs, blocks):
        return logs if len(blocks) <= MAX_RANGE and generator.random() < 0.5 else []

    generator = random.Random(1)
    omission = await diagnose_backends(omit_logs, healthy_index=10**9)
    assert 1 <= omission.workaround.max_range <= MAX_RANGE


async def test_fault_of_most_backends_is_found():
    def omit_inner_logs(logs, blocks):
        return [log for log in logs if len(blocks) <= MAX_RANGE or get_block(log) != OMITTED_BLOCK]

    omission = await diagnose_backends(omit_inner_logs, CONFIRMATION_COUNT + 5, is_proven=True)
    assert 1 <= omission.workaround.max_range <= MAX_RANGE


async def test_omission_that_outlasts_the_wait_for_the_index_is_a_fault(monkeypatch):
    monkeypatch.setattr(index_lag, "MAX_LAG_SECONDS", 0.5)
    omission = await diagnose_backends(lambda logs, blocks: [], healthy_index=10**9, awaits_index=True)
    assert omission.workaround.reads_blocks


async def test_rare_responses_of_the_healthy_backend_do_not_end_the_wait_for_the_index(monkeypatch):
    """No variant passes. The index catches up a second after the diagnosis has tried them all."""

    def select_backend(logs, first_block, last_block):
        # The first lets the index check pass, and the second refutes the stream's empty responses.
        if is_awaited and first_block < EVENT_BLOCK < last_block and next(request_indexes) in (0, 3):
            return logs
        return [log for log in logs if get_block(log) <= indexed_block]

    async def wait_for_index(*arguments):
        nonlocal is_awaited
        is_awaited = True
        return await original_wait(*arguments)

    def catch_up():
        nonlocal indexed_block
        indexed_block = HEAD_BLOCK

    async def read_block(*arguments):
        asyncio.get_running_loop().call_later(1, catch_up)
        return await original_read(*arguments)

    original_wait, original_read = FilterStream._wait_for_index, _Diagnosis._read_block
    monkeypatch.setattr(FilterStream, "_wait_for_index", wait_for_index)
    monkeypatch.setattr(_Diagnosis, "_read_block", read_block)
    node, indexed_block, is_awaited, request_indexes = TrailingNode(), INDEXED_BLOCK, False, count()
    async with open_nodes(node) as (client, permits), asyncio.timeout(50):
        await index_history(node, client, permits)
        await client.get_header("latest", 0)
        node.corrupt = select_backend
        logs = await fetch_logs(client, INDEXED_BLOCK + 1, HEAD_BLOCK)
        [state] = permits.list_trust_states("test")
    assert list_batch_keys(logs) == node.list_keys(INDEXED_BLOCK + 1, HEAD_BLOCK)
    assert (state.audit.findings.workaround, state.audit.suspect_blocks) == (Workaround(), None)
