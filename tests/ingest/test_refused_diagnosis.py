"""The diagnosis of a query that pruned backends answer, and that the others refuse for its log count."""

import itertools

from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import FaultyNode, get_block, open_nodes, refuse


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
