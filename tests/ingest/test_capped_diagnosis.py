"""A hidden result cap must not pass for a fault of a range's start or width."""

from chainfill.ingest.audit.comparison import Sample
from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.query_checks import QueryChecks
from chainfill.ingest.audit.reader import AuditReader, unite_logs
from chainfill.ingest.audit.sampling import Query
from chainfill.rpc.endpoints.audit_findings import Workaround
from chainfill.rpc.log_filter import UNFILTERED
from chainfill.rpc.reference_logs import build_reference_log
from tests.ingest.faulty_node import FaultyNode, get_block, get_range, open_nodes

HIDDEN_CAP = 100
BOUNDARY = 2_000


def build_capped_node():
    node = FaultyNode(1, head_block=6_000)
    node.corrupt = lambda logs, first_block, last_block: logs[:HIDDEN_CAP]
    return node


async def read_logs(reader, blocks):
    return (await reader.send_query(Query(UNFILTERED, blocks))).logs


async def test_cap_of_a_window_is_no_omission_between_its_logs():
    async with open_nodes(build_capped_node()) as (client, _):
        reader, blocks = AuditReader(client.select_endpoint(0, 0), UNFILTERED), range(1_000, 5_000)
        # `read_sample` adds a narrow window from the gap after a cut.
        logs = unite_logs(await read_logs(reader, blocks), await read_logs(reader, blocks[-10:]))
        for _ in range(3):
            assert await QueryChecks(reader, UNFILTERED).check_width(Sample(blocks, logs, []), 0) is None


async def test_shard_boundary_is_found_although_trials_are_capped():
    node = build_capped_node()
    node.omits = lambda log, query: (
        get_range(query).start in range(1, BOUNDARY) and get_block(log) >= BOUNDARY
    )
    async with open_nodes(node) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        highest = await read_logs(reader, range(5_990, 6_000))
        reader.client.report(head_block=6_000, highest_reference_log=build_reference_log(highest, 0))
        missing = await read_logs(reader, range(3_400, 3_410))
        query = Query(UNFILTERED, range(BOUNDARY - 10, 3_500))
        omission = await diagnose_omission(reader, query, missing, missing, is_proven=True)
    assert omission.workaround == Workaround(boundaries=(BOUNDARY,))


async def diagnose_range_from_below_boundary(node):
    """The two blocks of the range below `BOUNDARY` have no log."""
    node.blocks = [block for block in node.blocks if block not in range(BOUNDARY - 2, BOUNDARY)]
    async with open_nodes(node) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        highest = await read_logs(reader, range(5_990, 6_000))
        reader.client.report(head_block=6_000, highest_reference_log=build_reference_log(highest, 0))
        missing = await read_logs(reader, range(2_400, 2_410))
        query = Query(UNFILTERED, range(BOUNDARY - 2, 2_500))
        return await diagnose_omission(reader, query, missing, missing, is_proven=True)


async def test_shard_boundary_just_above_the_start_of_a_range_is_no_pruning():
    node = FaultyNode(1, head_block=6_000)
    node.omits = lambda log, query: (
        get_range(query).start in range(1, BOUNDARY) and get_block(log) >= BOUNDARY
    )
    omission = await diagnose_range_from_below_boundary(node)
    assert omission.workaround == Workaround(boundaries=(BOUNDARY,))


async def test_pruned_node_that_adds_the_first_block_of_a_range_has_no_shard_boundary():
    node = FaultyNode(0.1, head_block=6_000)
    node.omits = lambda log, query: (
        (start := get_range(query).start) in range(1, BOUNDARY) and get_block(log) != start
    )
    omission = await diagnose_range_from_below_boundary(node)
    assert omission.workaround is None and omission.block_number == BOUNDARY - 1
