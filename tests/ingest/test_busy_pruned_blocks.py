"""The history audit of blocks that have no receipts, and enough logs to pass for a capped response."""

import pytest

from chainfill.ingest.audit.history import audit_history
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import OWN_ADDRESS, FaultyNode, get_block, open_nodes, refuse
from tests.ingest.test_first_block import run_audit
from tests.rpc.fake_provider import ADDRESS

PRUNED_STOP = 500


def build_node(is_pruned, log_count, max_results=None):
    def get_result(method, parameter=None, option=None):
        if method == "eth_getBlockReceipts" and int(parameter, 16) % 2**32 < PRUNED_STOP:
            return None
        result = FaultyNode._get_result(node, method, parameter, option)
        if method == "eth_getLogs" and max_results is not None and len(result) > max_results:
            refuse(f"query returned more than {max_results} results")
        return result

    node = FaultyNode(10, head_block=900)
    node.blocks, node.other_blocks = list(range(1, 901)), sorted([*range(1, 901)] * log_count)
    node._get_result = get_result
    node.omits = lambda log, _: is_pruned and log["address"] == OWN_ADDRESS and get_block(log) < PRUNED_STOP
    return node


@pytest.mark.parametrize(
    ("is_pruned", "log_count"),
    [
        (False, 17),
        (True, 17),
        pytest.param(
            True,
            301,
            marks=pytest.mark.xfail(
                strict=False, raises=AssertionError, reason="No sampled block has an exact bloom"
            ),
        ),
    ],
)
async def test_pruned_contract_is_found_in_blocks_with_many_other_logs(is_pruned, log_count):
    async with open_nodes(build_node(is_pruned, log_count)) as (client, _):
        assert ((await run_audit(client)).omission is not None) == is_pruned


@pytest.mark.parametrize("is_pruned", [False, True])
async def test_pruned_contract_is_found_if_a_result_cap_shrinks_windows_to_one_block(is_pruned):
    async with open_nodes(build_node(is_pruned, 301, max_results=1_000)) as (client, _):
        endpoint = client.select_endpoint(0, 0)
        await endpoint.get_tagged_header("latest")
        report = await audit_history(endpoint, range(1, 901), [ADDRESS], UNFILTERED)
    assert (report.omission is not None) == is_pruned
