"""A receipt completes a log that lacks its block hash. `eth_getLogs` has that log too, but malformed."""

import pytest

from tests.ingest.faulty_node import OWN_ADDRESS, FaultyNode, get_index, open_nodes, run_backfill
from tests.rpc.fake_provider import format_hash, list_batch_keys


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
