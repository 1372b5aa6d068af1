"""Logs and receipts both trail the headers, and no bloom shows it. Only the transaction lists do."""

import asyncio

import pytest

from chainfill.ingest.blocks.block_query import MissingLogsError
from chainfill.rpc.endpoints.audit_findings import AuditReport, HistoryReport, ReferenceLog
from tests.ingest.faulty_node import fetch_logs, get_block, get_index, open_nodes
from tests.ingest.test_catch_up import AUDITED_BLOCK, HEAD_BLOCK
from tests.ingest.test_trailing_index import (
    EVENT_BLOCK,
    INDEXED_BLOCK,
    TrailingNode,
    assert_exact_catch_up,
    catch_up_when_awaited,
)
from tests.rpc.fake_provider import ADDRESS, EVENT, format_hash, list_batch_keys
from tests.rpc.test_head_receipts import LateLogNode, count_logs


def add_transaction(node, is_last, has_receipt):
    """Add one without logs to each block that has transactions."""

    def format_transaction_hash(number):
        return format_hash(number << 32 | 0xFFFFFF)

    def edit_header(header):
        hashes, added = header["transactions"], [format_transaction_hash(int(header["number"], 16))]
        return edit_other_fields(
            header | {"transactions": hashes and (hashes + added if is_last else added + hashes)}
        )

    def get_result(method, parameter=None, option=None):
        result = get_original_result(method, parameter, option)
        if method == "eth_getBlockReceipts":
            receipts = [{"transactionHash": format_transaction_hash(int(parameter, 16)), "logs": []}]
            logs = [log for receipt in result for log in receipt["logs"]]
            return receipts * has_receipt + [
                {"transactionHash": log["transactionHash"], "logs": [log]} for log in logs
            ]
        is_absent = method == "eth_getTransactionReceipt" and parameter.endswith("ffffff") and not has_receipt
        return None if is_absent else result

    edit_other_fields, node.edit_header = node.edit_header, edit_header
    get_original_result, node._get_result = node._get_result, get_result


@pytest.mark.parametrize("trait", ["no_blooms", "late_blooms", "exact_blooms"])
async def test_catch_up_awaits_blocks_that_have_only_their_first_receipt(trait, monkeypatch):
    catch_up_when_awaited(node := TrailingNode(trait, "late_receipts"), monkeypatch)
    add_transaction(node, is_last=False, has_receipt=True)
    await assert_exact_catch_up(node)


@pytest.mark.parametrize("blooms", ["no_blooms", "exact_blooms"])
@pytest.mark.parametrize("receipts", ["block_receipts", "no_block_receipts"])
async def test_catch_up_awaits_an_index_that_ends_inside_the_last_block(blooms, receipts, monkeypatch):
    catch_up_when_awaited(node := TrailingNode(blooms, receipts), monkeypatch)
    node.blocks.append(EVENT_BLOCK)
    node.other_blocks = list(range(3, INDEXED_BLOCK, 7))
    node.omits = lambda log, _: get_block(log) > node.indexed_block and get_index(log) == len(node.blocks) - 1
    await assert_exact_catch_up(node)


@pytest.mark.parametrize("blooms", ["no_blooms", "exact_blooms"])
@pytest.mark.parametrize("receipts", ["block_receipts", "no_block_receipts"])
async def test_quiet_chain_whose_blocks_all_lack_a_receipt_is_not_awaited(blooms, receipts):
    node = TrailingNode(blooms, receipts)
    node.other_blocks = list(range(3, AUDITED_BLOCK, 7))
    add_transaction(node, is_last=True, has_receipt=False)
    async with open_nodes(node) as (client, _), asyncio.timeout(25):
        assert list_batch_keys(await fetch_logs(client, 0, HEAD_BLOCK)) == node.list_keys(0, HEAD_BLOCK)


@pytest.mark.parametrize("is_quiet", [False, True])
@pytest.mark.parametrize(("receipts", "answer"), [("block", None), ("block", []), ("transaction", None)])
async def test_first_head_block_without_a_bloom_is_refused_while_its_receipts_trail(
    receipts, answer, is_quiet
):
    def get_trailing_result(method, *parameters):
        result = get_result(method, *parameters)
        return answer if method == "eth_getBlockReceipts" and int(parameters[0], 16) == 100 else result

    node = LateLogNode(receipts)
    node.edit_header = lambda header: header | {"logsBloom": "0x" + "00" * 256}
    node.omits = lambda log, _: get_block(log) == 100
    get_result, node._get_result = node._get_result, get_trailing_result
    async with open_nodes(node) as (client, _):
        if is_quiet:
            node.blocks = [10] * 3 + [100] * 3
            known_log = ReferenceLog(10, ADDRESS, EVENT.topic0, (10).to_bytes(32))
            client.report(audit=AuditReport(history=HistoryReport(highest_reference_log=known_log)))
        with pytest.raises(MissingLogsError):
            await count_logs(client, 100, 100)
        node.delay_logs(None)
        node._get_result = get_result
        assert await count_logs(client, 100, 100) == 3
