"""The history audit of an endpoint that requires an address, with more contracts than its windows list."""

import msgspec
import pytest

from chainfill.ingest.audit.declared_contracts import find_pruned_contract
from chainfill.ingest.audit.first_header import has_declared_onset
from chainfill.ingest.audit.history import audit_history
from chainfill.ingest.audit.reader import AuditReader
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, build_head_filter, pack_addresses
from tests.ingest.faulty_node import OWN_ADDRESS, FaultyNode, compute_bloom, get_block, open_nodes, refuse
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


@pytest.mark.parametrize(
    ("address_count", "is_pruned"),
    [
        pytest.param(
            3_000,
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="A repeated chance match looks like pruning"
            ),
        ),
        (300, True),
    ],
)
async def test_match_in_every_bloom_is_pruning_only_if_it_is_unlikely(address_count, is_pruned):
    def get_result(method, parameter=None, option=None):
        return None if "Receipt" in method else FaultyNode._get_result(node, method, parameter, option)

    addresses = [index.to_bytes(20) for index in range(address_count)]
    bloom = compute_bloom(f"0x{addresses[0].hex()}") | 2**50 - 1
    node = FaultyNode(1, head_block=900)
    node._get_result, node.edit_header = get_result, lambda header: header | {"logsBloom": f"0x{bloom:0512x}"}
    node.blocks = list(range(1, 901))
    async with open_nodes(node) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        assert (await find_pruned_contract(reader, set(addresses), range(1, 129)) is not None) == is_pruned


async def test_result_cap_in_the_window_of_a_sparser_contract_is_no_onset():
    node = FaultyNode(10, head_block=60_000)
    node.blocks = sorted([*range(29_995, 30_200)] * 7)
    node.corrupt = lambda logs, *_: (
        refuse("query returned more than 100 results") if len(logs) > 100 else logs
    )
    async with open_nodes(node) as (client, _):
        reader, sparse_filter = (
            AuditReader(client.select_endpoint(0, 0), UNFILTERED),
            LogFilter(None, pack_addresses([bytes(20)])),
        )
        assert not await has_declared_onset(
            reader, sparse_filter, range(30_000), range(30_000, 60_000), 30_000
        )
