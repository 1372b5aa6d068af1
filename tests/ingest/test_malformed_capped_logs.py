"""A hidden cap also counts the malformed logs that the parser leaves out."""

from unittest.mock import Mock

from chainfill.ingest.admission.reader import WitnessReader
from chainfill.ingest.admission.witnesses import Query
from chainfill.ingest.sources.get_logs.batch import read_response
from chainfill.ingest.sources.get_logs.range_response import RangeQuery
from chainfill.rpc.endpoints.permits import EndpointLimits, ExchangeReport
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import OWN_ADDRESS, FaultyNode
from tests.rpc.fake_provider import open_client

BLOCKS = range(1, 41)


def damage_other_logs(logs, *_):
    return [log if log["address"] == OWN_ADDRESS else log | {"data": "0x1"} for log in logs]


async def test_response_with_a_round_count_that_includes_malformed_logs_is_suspect():
    node = FaultyNode(0.4, 1, head_block=200)
    node.corrupt = lambda logs, *_: damage_other_logs(logs[:100])
    async with open_client(node) as (client, _):
        result = await WitnessReader(client.select_endpoint(0, 0), UNFILTERED).send_query(
            Query(UNFILTERED, BLOCKS)
        )
    limits = EndpointLimits(max_log_count=5_000)
    response, logs = read_response(
        Mock(report=ExchangeReport("test", 0), limits=limits),
        UNFILTERED,
        RangeQuery(BLOCKS[0], BLOCKS[-1]),
        result,
        200,
    )
    assert len(logs) < 100 and response.is_arbitrary_subset(limits)


async def test_malformed_log_excuses_no_omission_of_another_contract():
    node = FaultyNode(1, 0.2, head_block=200)
    async with open_client(node) as (client, _):
        reader, query = WitnessReader(client.select_endpoint(0, 0), UNFILTERED), Query(UNFILTERED, BLOCKS)
        witnesses = (await reader.send_query(query)).logs
        node.corrupt = lambda logs, *_: damage_other_logs(
            log for log in logs if log["address"] != OWN_ADDRESS
        )
        missing = reader.find_missing_logs(witnesses, (await reader.send_query(query)).logs)
    assert len(missing) == sum(number in BLOCKS for number in node.blocks) > 0
