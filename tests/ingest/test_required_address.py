"""The history audit of an endpoint that requires an address, with more contracts than its windows list."""

import msgspec
import pytest

from chainfill.ingest.audit.history import audit_history
from chainfill.rpc.log_filter import build_head_filter
from tests.ingest.faulty_node import OWN_ADDRESS, FaultyNode, get_block, open_nodes, refuse
from tests.rpc.fake_provider import ADDRESS, DEFINITION, SOURCE

PRUNED_STOP = 500


@pytest.mark.parametrize("is_pruned", [False, True])
@pytest.mark.parametrize("has_old_headers", [False, True])
async def test_pruning_of_a_contract_outside_the_windows_is_found(has_old_headers, is_pruned):
    def get_result(method, parameter=None, option=None):
        if method == "eth_getLogs" and "address" not in parameter:
            refuse("Please specify an address in your request")
        if method == "eth_getBlockReceipts" and int(parameter, 16) % 2**32 < PRUNED_STOP:
            return None
        return FaultyNode._get_result(node, method, parameter, option)

    node = FaultyNode(10, head_block=900)
    node.blocks, node.other_blocks = list(range(2, 901, 2)), list(range(1, 901))
    kept_addresses = sorted(
        {bytes.fromhex(log["address"][2:]) for log in node._list_true_logs(1, 100)} - {ADDRESS}
    )
    node._get_result = get_result
    node.omits = lambda log, _: is_pruned and log["address"] == OWN_ADDRESS and get_block(log) < PRUNED_STOP
    if not has_old_headers:
        node.edit_header = lambda header: header if int(header["number"], 16) >= PRUNED_STOP else None
    sources = (msgspec.structs.replace(SOURCE, addresses=(ADDRESS, *kept_addresses)),)
    async with open_nodes(node, definition=msgspec.structs.replace(DEFINITION, sources=sources)) as (
        client,
        _,
    ):
        report = await audit_history(
            client.select_endpoint(0, 0), range(901), kept_addresses, build_head_filter(sources)
        )
    assert (report.omission is not None) == is_pruned
