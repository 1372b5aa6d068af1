"""New blocks of an endpoint that has no receipts, or whose receipts have begun to fail."""

import asyncio

import pytest

from chainfill.ingest.blocks.block_query import MissingLogsError
from chainfill.ingest.head import head_receipts
from tests.ingest.faulty_node import open_nodes, refuse
from tests.rpc.test_head_receipts import LateLogNode, count_logs


@pytest.fixture(autouse=True)
def short_wait(monkeypatch):
    monkeypatch.setattr(head_receipts, "LATER_LOG_TIMEOUT", 0.1)


def replace_receipts(node, get_receipts):
    get_result = node._get_result
    node._get_result = lambda method, *parameters: (
        get_receipts() if "Receipt" in method else get_result(method, *parameters)
    )


def append_transaction_without_logs(node):
    node.edit_header = lambda header: header | {"transactions": [*header["transactions"], "0x00"]}


async def test_partly_served_head_is_refused_without_receipts():
    node = LateLogNode(None)
    node.delay_logs(100)
    async with open_nodes(node) as (client, _):
        with pytest.raises(MissingLogsError, match="later log"):
            await count_logs(client, 98, 100)
        node.delay_logs(None)
        assert await count_logs(client, 98, 100) == 9


async def test_last_transaction_without_logs_delays_a_block_until_a_later_log(monkeypatch):
    monkeypatch.setattr(head_receipts, "LATER_LOG_TIMEOUT", 30.0)
    node = LateLogNode(None)
    node.head_block = 99
    append_transaction_without_logs(node)
    async with open_nodes(node) as (client, _):
        task = asyncio.create_task(count_logs(client, 99, 99))
        assert not (await asyncio.wait([task], timeout=1))[0]
        node.head_block = 100
        assert await task == 3


@pytest.mark.xfail(strict=True, raises=MissingLogsError, reason="It looks like a partly indexed block")
async def test_last_transaction_without_logs_delays_no_block_if_receipts_are_always_empty():
    node = LateLogNode(None)
    append_transaction_without_logs(node)
    get_result = node._get_result
    node._get_result = lambda method, *parameters: (
        [] if method == "eth_getBlockReceipts" else get_result(method, *parameters)
    )
    async with open_nodes(node) as (client, _):
        assert await count_logs(client, 100, 100) == 3


async def test_last_block_of_a_quiet_chain_is_delayed_only_until_the_timeout(monkeypatch):
    node = LateLogNode(None)
    append_transaction_without_logs(node)
    async with open_nodes(node) as (client, permits):
        with pytest.raises(MissingLogsError):
            await count_logs(client, 100, 100)
        monkeypatch.setattr(head_receipts, "EVIDENCE_TIMEOUT", 0.0)
        assert await count_logs(client, 100, 100) == 3
        assert permits.list_trust_states("test")[0].audit.pending_recount_blocks == (100, 100)


@pytest.mark.xfail(strict=True, reason="It looks like a block whose last transactions have no logs")
async def test_partly_served_block_is_exact_or_refused_although_later_ones_are_indexed():
    node = LateLogNode(None)
    node.delay_logs(50)
    async with open_nodes(node) as (client, _):
        [result] = await asyncio.gather(count_logs(client, 50, 50), return_exceptions=True)
    assert result == 3 or isinstance(result, MissingLogsError)


@pytest.mark.parametrize(
    "get_receipts", [lambda: None, lambda: refuse("internal error")], ids=["null", "error"]
)
async def test_outage_of_receipts_delays_only_blocks_whose_end_is_not_indexed(get_receipts):
    node = LateLogNode("block")
    node.delay_logs(100)
    async with open_nodes(node) as (client, _):
        await count_logs(client, 90, 90)
        replace_receipts(node, get_receipts)
        assert await count_logs(client, 91, 99) == 27
        with pytest.raises(MissingLogsError):
            await count_logs(client, 100, 100)
