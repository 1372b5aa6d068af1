"""Head blocks that each exceed a hidden cap, so that only their receipts show all logs."""

from collections import Counter

import pytest

from chainfill.rpc.log_filter import build_head_filter
from tests.harness.head_reader import fetch_head_logs
from tests.ingest.faulty_node import FaultyNode, open_nodes
from tests.rpc.fake_provider import DEFINITION, list_batch_keys

HIDDEN_CAP = 100
BLOCKS = range(1, 17)


class RepeatedReceiptsError(AssertionError):
    """The receipts of a block were requested more than once in one read."""


class CappedNode(FaultyNode):
    def __init__(self):
        super().__init__(1 / (1.5 * HIDDEN_CAP), head_block=BLOCKS[-1])
        self.corrupt = self.corrupt_block = lambda logs, *blocks: logs[:HIDDEN_CAP]
        self.receipt_call_counts = Counter()

    def _get_result(self, method, parameter=None, option=None):
        if method == "eth_getBlockReceipts":
            self.receipt_call_counts[parameter] += 1
            logs = self._list_logs(int(parameter, 16), int(parameter, 16))
            return [{"transactionHash": log["transactionHash"], "logs": [log]} for log in logs]
        return super()._get_result(method, parameter, option)


@pytest.mark.xfail(
    reason="The read of a cut block and its check each request the receipts, which can overload a provider",
    raises=RepeatedReceiptsError,
    strict=True,
)
async def test_receipts_of_a_capped_block_are_requested_once():
    async with open_nodes(node := CappedNode()) as (client, _):
        headers = await client.get_headers(BLOCKS, 0)
        logs = await fetch_head_logs(client, headers, build_head_filter(DEFINITION.sources), 0)
    assert list_batch_keys(logs) == node.list_keys(BLOCKS[0], BLOCKS[-1])
    if max(node.receipt_call_counts.values()) > 1:
        raise RepeatedReceiptsError(f"{node.receipt_call_counts.total()} calls for {len(BLOCKS)} blocks")
