"""The diagnosis of a query that pruned backends answer, and that the others refuse for its log count."""

import asyncio
import itertools
import random

import pytest

from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import FaultyNode, get_block, open_nodes, refuse, run_backfill
from tests.rpc.fake_provider import list_batch_keys


@pytest.mark.xfail(reason="It looks like a silent range limit", raises=AssertionError, strict=True)
async def test_result_cap_beside_a_pruned_backend_is_not_diagnosed_as_a_range_limit():
    node, pruned_flags = FaultyNode(0.5, head_block=2_000), itertools.cycle([True, True, False])

    def select_response(logs, first_block, last_block):
        if next(pruned_flags):
            return [log for log in logs if get_block(log) == first_block]
        return refuse("query returned more than 500 results") if len(logs) > 500 else logs

    async with open_nodes(node) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        _, reference = await reader.read_window(UNFILTERED, range(1_000, 1_010))
        node.corrupt, node.call_count = select_response, 0
        query = Query(UNFILTERED, range(500, 1_500))
        assert await diagnose_omission(reader, query, reference, reference, is_proven=False) is None
    assert node.call_count <= 2 * CONFIRMATION_COUNT


async def test_silent_range_limit_beside_a_backend_with_a_result_cap_loses_no_log():
    node, generator = FaultyNode(10, head_block=100_000), random.Random(1)
    node.blocks = [block for block in node.blocks if block % 50_000 < 500 or block > 99_500]

    def select_response(logs, first_block, last_block):
        if generator.random() < 0.85:
            return [] if last_block - first_block >= 500 else logs
        return refuse("query returned more than 100 results") if len(logs) > 100 else logs

    node.corrupt = select_response
    async with open_nodes(node) as (client, permits), asyncio.timeout(120):
        logs = await run_backfill(client, permits, node.head_block)
    assert list_batch_keys(logs) == node.list_keys(0, node.head_block)
