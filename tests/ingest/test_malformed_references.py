"""One route has a log intact, and another has it malformed."""

import asyncio

import pytest
from msgspec.structs import replace

from chainfill.ingest.audit.reader import AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.audit.verdicts import find_missing_logs
from chainfill.model.abi import parse_signature
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import OWN_ADDRESS, FaultyNode, get_index, open_nodes, run_backfill
from tests.rpc.fake_provider import DEFINITION, SOURCE, format_hash, list_batch_keys


class IncompleteLogNode(FaultyNode):
    def _get_result(self, method, parameter=None, option=None):
        result = super()._get_result(method, parameter, option)
        if method == "eth_getBlockReceipts":
            return [receipt | {"blockHash": format_hash(int(parameter, 16))} for receipt in result]
        return result

    def _list_logs(self, first_block, last_block, log_filter=None):
        return [
            log | {"blockHash": None} if log["address"] != OWN_ADDRESS and get_index(log) % 2 else log
            for log in super()._list_logs(first_block, last_block, log_filter)
        ]


@pytest.mark.parametrize("seed", range(3))
async def test_malformed_log_of_another_contract_is_no_omission(seed):
    node = IncompleteLogNode(2, 0.5, seed, head_block=1_500)
    async with open_nodes(node) as (client, permits):
        logs = await run_backfill(client, permits, node.head_block)
        assert permits.list_trust_states("test")[0].audit.findings.omission is None
    assert list_batch_keys(logs) == node.list_keys(0, node.head_block)
    assert node.call_count < 1_000


class NullDataNode(FaultyNode):
    """Its logs of other contracts have data, but on the routes in `null_routes` that is `null`."""

    null_routes = ()

    def _list_logs(self, first_block, last_block, log_filter=None):
        route = "receipts" if log_filter is None else "logs"
        data = None if route in self.null_routes else format_hash(1)
        return [
            log if log["address"] == OWN_ADDRESS else log | {"data": data}
            for log in super()._list_logs(first_block, last_block, log_filter)
        ]


@pytest.mark.parametrize("null_route", ["logs", "receipts"])
async def test_null_data_of_another_contract_is_no_omission(null_route):
    node = NullDataNode(2, 0.5, head_block=1_500)
    node.null_routes = [null_route]
    async with open_nodes(node) as (client, permits), asyncio.timeout(30):
        logs = await run_backfill(client, permits, node.head_block)
        assert permits.list_trust_states("test")[0].audit.findings.omission is None
    assert list_batch_keys(logs) == node.list_keys(0, node.head_block)
    assert node.call_count < 1_000


async def test_null_data_of_a_declared_event_is_an_omission():
    node = NullDataNode(2, 0.5, head_block=100)
    event = parse_signature("Paid(uint256 amount)")
    node.null_routes, node.other_topic = ["logs"], f"0x{event.topic0.hex()}"
    source = replace(SOURCE, events=(event,), addresses=((2).to_bytes(20),))
    async with open_nodes(node, definition=replace(DEFINITION, sources=(source,))) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        served = (await reader.send_query(Query(UNFILTERED, range(101)))).logs
        node.null_routes = []
        reference = (await reader.send_query(Query(UNFILTERED, range(101)))).logs
    missing = reader.drop_malformed_logs(find_missing_logs(reference, served))
    assert set(map(bytes, missing.address)) == set(source.addresses)
