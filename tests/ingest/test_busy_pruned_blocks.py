"""The history audit of blocks that have no receipts, and enough logs to pass for a capped response."""

import pytest

from tests.ingest.faulty_node import OWN_ADDRESS, FaultyNode, get_block, open_nodes
from tests.ingest.test_first_block import run_audit

PRUNED_STOP = 500


@pytest.mark.parametrize(
    ("is_pruned", "log_count"),
    [
        (False, 17),
        (True, 17),
        pytest.param(
            True,
            301,
            marks=pytest.mark.xfail(
                strict=False, raises=AssertionError, reason="Random windows of one block look capped"
            ),
        ),
    ],
)
async def test_pruned_contract_is_found_in_blocks_with_many_other_logs(is_pruned, log_count):
    def get_result(method, parameter=None, option=None):
        if method == "eth_getBlockReceipts" and int(parameter, 16) % 2**32 < PRUNED_STOP:
            return None
        return FaultyNode._get_result(node, method, parameter, option)

    node = FaultyNode(10, head_block=900)
    node.blocks, node.other_blocks = list(range(1, 901)), sorted([*range(1, 901)] * log_count)
    node._get_result = get_result
    node.omits = lambda log, _: is_pruned and log["address"] == OWN_ADDRESS and get_block(log) < PRUNED_STOP
    async with open_nodes(node) as (client, _):
        assert ((await run_audit(client)).omission is not None) == is_pruned
