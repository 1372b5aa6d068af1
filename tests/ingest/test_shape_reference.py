"""The audit of a longer topic list whose only reference logs are stored events of another filter."""

import pytest

from chainfill.ingest.audit.comparison import check_query_shape
from chainfill.ingest.audit.reader import AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.rpc.endpoints.audit_findings import AuditReport, FilterShape
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from tests.ingest.faulty_node import FaultyNode, build_definition, get_block, open_nodes

NARROW_COMPARISON = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only two blocks are compared"
)


@pytest.mark.parametrize("omitted_parity", [1, pytest.param(0, marks=NARROW_COMPARISON)])
async def test_topic_list_that_lacks_half_of_the_blocks_fails_its_audit(omitted_parity):
    def omits_log(log, parameters):
        return (
            len((parameters or {}).get("topics", [[]])[0]) >= 5 and get_block(log) // 2 % 2 == omitted_parity
        )

    node = FaultyNode(10, head_block=900)
    node.blocks, node.omits = list(range(1, 901)), omits_log
    definition = build_definition(topic_count=7)
    topics = tuple(event.topic0 for event in definition.sources[0].events[:-1])
    query = Query(LogFilter(topics, None), range(100, 160))
    async with open_nodes(node, definition=definition) as (client, _):
        endpoint = client.select_endpoint(0, 0)
        endpoint.report(audit=AuditReport(shape=FilterShape(0, 1, len(query.blocks))))
        await endpoint.get_tagged_header("latest")  # Its permit has the audited shape.
        reader = AuditReader(endpoint, query.log_filter)
        reference = (await reader.read_window(UNFILTERED, query.blocks)).logs
        assert await check_query_shape(reader, query, query.shape, reference) is not True
