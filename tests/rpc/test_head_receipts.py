"""New blocks of which `eth_getLogs` has only some logs."""

import asyncio

import pytest

from chainfill.ingest.blocks.block_query import MissingLogsError, fetch_transaction_logs
from chainfill.ingest.head import head_audit, head_receipts
from chainfill.rpc.endpoints.audit_findings import AuditReport, HistoryReport, ReferenceLog
from chainfill.rpc.log_filter import UNFILTERED, build_head_filter
from tests.harness.head_reader import fetch_head_logs, poll_head
from tests.ingest.faulty_node import FaultyNode, get_block, get_index, open_nodes, refuse
from tests.rpc.fake_provider import ADDRESS, DEFINITION, EVENT, list_batch_keys

LOG_FILTER = build_head_filter(DEFINITION.sources)


class LateLogNode(FaultyNode):
    """Each block has three transactions with one log each, numbered from 0."""

    def __init__(self, receipts):
        super().__init__(1, head_block=100)
        self.blocks = sorted([*range(101)] * 3)
        self.receipts_refusal = None if receipts == "block" else "method not found"
        self.has_transaction_receipts = receipts is not None

    def _list_true_logs(self, *arguments):
        logs = super()._list_true_logs(*arguments)
        return [
            log | dict.fromkeys(["logIndex", "transactionIndex"], hex(get_index(log) % 3)) for log in logs
        ]

    def delay_logs(self, block_number, indexes=(1, 2)):
        self.omits = lambda log, query: query and get_block(log) == block_number and get_index(log) in indexes


async def count_logs(client, first_block, last_block, log_filter=LOG_FILTER):
    headers = await client.get_headers(range(first_block, last_block + 1), 0)
    return len(set(list_batch_keys(await fetch_head_logs(client, headers, log_filter, 0))))


async def wait_for_suspect_ranges(client, stats):
    while not stats.list_suspect_ranges():
        await poll_head(client)
    return stats.list_suspect_ranges()


@pytest.fixture
def short_recount_delays(monkeypatch):
    monkeypatch.setattr(head_audit, "MIN_RECOUNT_DELAY", 0.0)
    monkeypatch.setattr(head_audit, "MAX_IDLE_SECONDS", 1.0)


@pytest.mark.parametrize("late_indexes", [(0,), (1,), (1, 2)])
@pytest.mark.parametrize("blocks", [(50, 50), (48, 52), (30, 50)])
@pytest.mark.parametrize("receipts", ["block", "transaction"])
async def test_receipts_complete_a_partly_served_block(receipts, blocks, late_indexes):
    node = LateLogNode(receipts)
    node.delay_logs(50, late_indexes)
    async with open_nodes(node) as (client, permits):
        for _ in range(2):  # The second read prefetches the receipts.
            assert await count_logs(client, *blocks) == 3 * (blocks[1] - blocks[0] + 1)
        assert permits.list_trust_states("test")[0].audit.pending_recount_blocks is None


@pytest.mark.parametrize("has_served_receipts", [True, False])
async def test_block_is_refused_while_its_receipts_trail_the_head(has_served_receipts):
    node = LateLogNode("block")
    node.delay_logs(50)
    get_result = node._get_result
    node._get_result = lambda method, *parameters: (
        None if "Receipt" in method and int(parameters[0], 16) >= 50 else get_result(method, *parameters)
    )
    async with open_nodes(node) as (client, _):
        if has_served_receipts:
            await count_logs(client, 49, 49)
        else:
            known_log = ReferenceLog(10, ADDRESS, EVENT.topic0, (10).to_bytes(32))
            client.report(audit=AuditReport(history=HistoryReport(highest_reference_log=known_log)))
        with pytest.raises(MissingLogsError, match="receipts are not available"):
            await count_logs(client, 50, 50)
        node._get_result = get_result
        assert await count_logs(client, 50, 50) == 3


@pytest.mark.parametrize("receipts", ["block", "transaction"])
async def test_first_block_of_a_term_is_refused_while_its_receipts_trail_the_head(receipts):
    def get_trailing_result(method, *parameters):
        result = get_result(method, *parameters)
        is_new = "Receipt" in method and 100 in (int(parameters[0], 16), int(parameters[0], 16) >> 32)
        return None if is_new else result

    node = LateLogNode(receipts)
    node.delay_logs(100)
    get_result, node._get_result = node._get_result, get_trailing_result
    async with open_nodes(node) as (client, _):
        with pytest.raises(MissingLogsError, match="receipts are not available"):
            await count_logs(client, 100, 100)


async def test_block_is_refused_while_its_receipts_lack_transactions_too():
    node = LateLogNode("block")
    async with open_nodes(node) as (client, _):
        await count_logs(client, 49, 49)
        node.omits = lambda log, _: get_block(log) == 50 and get_index(log) > 0
        with pytest.raises(MissingLogsError, match="transactions have no receipt"):
            await count_logs(client, 50, 50)
        node.delay_logs(None)
        assert await count_logs(client, 50, 50) == 3


async def test_block_is_refused_while_its_bloom_shows_more_logs(monkeypatch):
    node = LateLogNode(None)
    node.other_blocks = [50]
    node._list_true_logs = super(LateLogNode, node)._list_true_logs
    node.omits = lambda log, _: get_block(log) == 50 and get_index(log) > 150
    async with open_nodes(node) as (client, permits):
        await count_logs(client, 49, 49)
        with pytest.raises(MissingLogsError, match="bloom"):
            await count_logs(client, 50, 50)
        # Some chains have bits of reverted transactions in their blooms.
        monkeypatch.setattr(head_receipts, "EVIDENCE_TIMEOUT", 0.0)
        assert await count_logs(client, 50, 50) == 1
        assert permits.list_trust_states("test")[0].audit.pending_recount_blocks == (49, 50)


@pytest.mark.usefixtures("short_recount_delays")
@pytest.mark.parametrize("trigger", ["no later block", "other filter", "failed call"])
async def test_unverified_block_is_recounted_or_fetched_again(trigger):
    node = LateLogNode(None)
    node.delay_logs(50)
    async with open_nodes(node) as (client, permits), asyncio.timeout(30):
        assert await count_logs(client, 50, 50) == 1
        node.delay_logs(None)
        if trigger == "other filter":
            await count_logs(client, 51, 51, UNFILTERED)
        elif trigger == "failed call":
            node.corrupt = lambda *_: refuse("internal error")
        assert (50, 50) in await wait_for_suspect_ranges(client, permits.list_trust_states("test")[0])


@pytest.mark.usefixtures("short_recount_delays")
async def test_passed_recount_ends_the_pending_check():
    async with open_nodes(LateLogNode(None)) as (client, permits), asyncio.timeout(30):
        [stats] = permits.list_trust_states("test")
        await count_logs(client, 50, 53)
        assert stats.audit.pending_recount_blocks == (50, 53)
        while stats.audit.pending_recount_blocks:
            await poll_head(client)
        assert stats.list_suspect_ranges() == []


async def test_batch_of_receipts_over_the_response_limit_is_halved():
    node = LateLogNode("transaction")
    node.blocks = [50] * 40
    node._list_true_logs = super(LateLogNode, node)._list_true_logs
    async with open_nodes(node) as (client, _):
        client.transport._max_response_bytes = 5_000
        [header] = await client.get_headers([50], 0)
        logs = await fetch_transaction_logs(client.select_endpoint(0, 50), header)
    assert list_batch_keys(logs) == node.list_keys(50, 50)
