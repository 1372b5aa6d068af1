"""Unfiltered windows share the faults of a scan, so its first range cannot vouch for it if that is poor."""

import random

import pytest

from chainfill.ingest.admission.ranges import RangeAdmission, ServedQuery, ServedRange
from chainfill.ingest.admission.witnesses import Query
from chainfill.rpc.endpoints.findings import AdmissionReport, HistoryReport
from chainfill.rpc.log_filter import LogFilter
from tests.ingest.faulty_node import FaultyNode, get_block, get_index, get_range
from tests.rpc.fake_provider import EVENT, open_client

pytestmark = pytest.mark.slow

LAST_BLOCK = 300
SCAN = LogFilter((EVENT.topic0,), None)


def is_scan(parameters):
    return bool(get_range(parameters)) and not parameters.get("address")


def draw_share(number, seed):
    return random.Random(f"{number} {seed}").random()


async def check_first_block(node):
    """Return the workaround after a scan of blocks 0 to 299, of which only block 0 is proven."""
    async with open_client(node) as (client, permits):
        [state] = permits.list_trust_states("test")
        history = HistoryReport(0, LAST_BLOCK, log_density=100, median_log_density=100)
        client.report(0, AdmissionReport(history=history))
        client.limits[0] = permits.describe_endpoints("test")[0].limits
        [result] = await client.select_endpoint(0, 0).call([SCAN.build_range_call(0, 0)])
        queries = [ServedQuery(0, Query(SCAN, range(LAST_BLOCK)), False)]
        await RangeAdmission(client, SCAN, 0).check_range(ServedRange(range(1), result.logs, queries, False))
        return state.admission.current.workaround


@pytest.mark.parametrize("seed", range(3))
async def test_scan_that_omits_logs_is_not_admitted_on_a_range_without_logs(seed):
    random.seed(seed)
    node = FaultyNode(0.5, seed=seed, head_block=LAST_BLOCK)
    node.omits = lambda log, query: is_scan(query) and draw_share(get_index(log), seed) < 0.3
    assert (await check_first_block(node)).requires_address


@pytest.mark.parametrize("seed", range(3))
async def test_scan_that_omits_blocks_is_not_admitted_on_a_range_of_one_block(seed):
    random.seed(seed)
    node = FaultyNode(0.2, 0.02, seed=seed, head_block=LAST_BLOCK)
    node.blocks = [0, 0, *node.blocks]
    node.omits = lambda log, query: is_scan(query) and get_block(log) % 32 == 31
    assert (await check_first_block(node)).requires_address
