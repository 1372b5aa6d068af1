"""Blocks and receipts that exceed a limit on responses, of the provider or of the transport."""

import json
from dataclasses import replace

import msgspec
import pytest

from chainfill.ingest.blocks.block_query import fetch_transaction_logs
from chainfill.ingest.blocks.transaction_receipts import ReceiptCollector
from chainfill.model.assurance import AssuranceLevel
from chainfill.rpc.calls import CallResult
from chainfill.rpc.parser import irregular
from chainfill.rpc.parser.receipts import convert_receipts
from tests.harness.head_reader import read_head_blocks
from tests.ingest.test_new_blocks import LOG_FILTER, open_chain
from tests.scenarios.chain import Chain, ChainData
from tests.scenarios.faults import NO_BLOCK_RECEIPTS, NO_RECEIPTS, Error, Fault, Reply, ReplyError, Route

LAST_BLOCK, LOG_COUNT = 100, 60
CHAIN = Chain(LAST_BLOCK, own=[*range(1, LAST_BLOCK), *[LAST_BLOCK] * LOG_COUNT], other=())

pytestmark = pytest.mark.usefixtures("disable_hedging")


class RefuseForeignReceipts(Fault):
    """A response with a receipt of an undeclared contract exceeds the provider's limit."""

    def edit_receipt(self, receipt, call):
        if any(log["address"].endswith("d0") for log in receipt["logs"]):
            raise ReplyError(Error("response too large"))
        return receipt


@pytest.mark.parametrize("faults", [[], [NO_BLOCK_RECEIPTS]], ids=["block_receipts", "single_receipts"])
async def test_receipt_above_the_usual_response_limit_proves_its_block(faults):
    async with open_chain(replace(CHAIN, has_shared_transactions=True), *faults) as (provider, read_blocks):
        await read_blocks(LAST_BLOCK - 1)
        provider.client.transport._max_response_bytes = 10_000
        read = await read_blocks(LAST_BLOCK)
    assert (len(read.logs), read.level) == (LOG_COUNT, AssuranceLevel.PROVEN)


@pytest.mark.parametrize("event_count", [0, 2])
async def test_receipt_that_the_provider_cannot_serve_delays_no_block(event_count):
    chain = replace(CHAIN, own=[*range(1, LAST_BLOCK), *[LAST_BLOCK] * event_count], other=[LAST_BLOCK])
    unfiltered_cap = Reply(Error("response too large"), Route.LOGS, lambda call: not call.addresses)
    async with open_chain(chain, RefuseForeignReceipts(), unfiltered_cap) as (provider, read_blocks):
        await read_blocks(LAST_BLOCK - 1)
        [header] = await provider.client.get_headers([LAST_BLOCK], 0)
        header = msgspec.structs.replace(header, logs_bloom=None)
        read = await read_head_blocks(provider.client, [header], LOG_FILTER)
    assert (len(read.logs), read.level) == (event_count, AssuranceLevel.FETCHED)
    assert "response too large" in read.unproven_reason


@pytest.mark.parametrize("faults", [[], [NO_RECEIPTS]], ids=["receipts", "no_receipts"])
async def test_limit_on_the_logs_of_a_read_refuses_no_single_block(faults):
    async with open_chain(CHAIN, *faults) as (_, read_blocks):
        read = await read_blocks(LAST_BLOCK, max_log_count=LOG_COUNT // 2)
    assert len(read.logs) == LOG_COUNT


async def test_single_receipts_are_decoded_without_a_python_call_for_each_log(monkeypatch):
    """Such calls held the event loop for longer than a lease."""
    converted_logs, convert_log = [], irregular._convert_log
    monkeypatch.setattr(irregular, "_convert_log", lambda log: converted_logs.append(log) or convert_log(log))
    async with open_chain(CHAIN, NO_BLOCK_RECEIPTS) as (provider, read_blocks):
        read = await read_blocks(LAST_BLOCK)
        [header] = await provider.client.get_headers([LAST_BLOCK], 0)
        logs = await fetch_transaction_logs(provider.client.get_head_client(0), header)
    assert (len(read.logs), len(logs), read.level) == (LOG_COUNT, LOG_COUNT, AssuranceLevel.PROVEN)
    assert not converted_logs


async def test_collector_orders_receipts_that_arrive_in_any_order():
    data = ChainData(CHAIN, True, 1, 0)
    values = data.format_receipts(LAST_BLOCK, data.list_transaction_logs(LAST_BLOCK), range(6))
    values = json.loads(json.dumps(values))
    values[2]["status"], values[4]["logs"] = True, []
    collector = ReceiptCollector()
    await collector.add_results([1, 3], [CallResult()] * 2)
    for indexes in [0, 5], [2, 4], [1]:
        texts = (msgspec.Raw(json.dumps(values[index]).encode()) for index in indexes)
        await collector.add_results(indexes, list(map(CallResult, texts)))
    receipts, expected = await collector.take_receipts(), convert_receipts(values[:3] + values[4:])
    assert (receipts.table.tolist(), receipts.logs) == (expected.table.tolist(), expected.logs)
    assert list(collector.failures) == [3]
