"""The search for the cause of an omission."""

import asyncio
import itertools

import pytest

from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.reader import AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import FaultyNode, get_block, get_range, open_nodes, run_backfill
from tests.rpc.fake_provider import format_hash, list_batch_keys


class OtherLogHashNode(FaultyNode):
    """As on XDC, no log has the hash of its header."""

    def _list_true_logs(self, first_block, last_block, parameters=None):
        logs = super()._list_true_logs(first_block, last_block, parameters)
        return [log | {"blockHash": format_hash(1 << 200 | get_block(log))} for log in logs]


FAULTS = {
    "none": lambda log, query: False,
    "address": lambda log, query: "address" in (query or {}) and get_block(log) % 2,
    "range": lambda log, query: bool(get_range(query)) and get_block(log) % 2,
}


@pytest.mark.parametrize("fault", FAULTS)
async def test_omission_is_worked_around_if_no_log_has_the_hash_of_its_header(fault):
    node = OtherLogHashNode(0.5, 0.5, head_block=600)
    node.omits = FAULTS[fault]
    async with open_nodes(node) as (client, permits), asyncio.timeout(25):
        await run_backfill(client, permits, node.head_block)
        node.blocks, node.head_block = [*node.blocks, *range(601, 701)], 700
        logs = await run_backfill(client, permits, node.head_block)
    assert list_batch_keys(logs) == node.list_keys(0, node.head_block)


async def diagnose_block(node, blocks, block_number, is_proven=False):
    async with open_nodes(node) as (client, _):
        await client.get_header("latest", 0)
        reader, query = AuditReader(client.select_endpoint(0, 0), UNFILTERED), Query(UNFILTERED, blocks)
        missing = (await reader.send_query(Query(UNFILTERED, range(block_number, block_number + 1)))).logs
        await reader.send_query(query)
        return await diagnose_omission(reader, query, missing, missing, is_proven)


@pytest.mark.parametrize("is_pruned", [(True, False), (False, True)])
async def test_pruned_backend_beside_a_capped_one_is_no_fault_of_the_range(is_pruned):
    node, backends = FaultyNode(1, head_block=2_000), itertools.cycle(is_pruned)
    node.blocks = sorted([*range(1, 2_001)] * 2)
    node.corrupt = lambda logs, *_: logs[: 2 if next(backends) else 100]
    assert await diagnose_block(node, range(1_000, 1_500), 1_300) is None


async def test_fault_of_a_filter_is_diagnosed_without_the_header_of_the_omitted_log():
    node = FaultyNode(1, head_block=2_000)
    node.edit_header = lambda header: header if int(header["number"], 16) >= 1_900 else None
    node.omits = lambda log, query: "address" not in query and len(get_range(query)) > 1
    omission = await diagnose_block(node, range(1, 1_500), node.blocks[1_000])
    assert omission.workaround.requires_address


async def test_fault_of_a_range_is_diagnosed_without_repeating_its_large_response():
    node, log_counts = FaultyNode(100, 1, head_block=10_000), []
    node.other_blocks = sorted(set(node.other_blocks) - set(node.blocks))
    node.omits = lambda log, query: get_block(log) >= 6_000 and 5_999 in get_range(query)
    node.corrupt = lambda logs, *_: log_counts.append(len(logs)) or logs
    omission = await diagnose_block(node, range(1, 10_000), node.blocks[-10], is_proven=True)
    assert omission.workaround.boundaries or omission.workaround.max_range
    assert sum(log_counts) < 5 * max(log_counts)
