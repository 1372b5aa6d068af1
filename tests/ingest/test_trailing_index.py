"""Log indexes that trail the finalized headers, where the usual evidence of that is unavailable."""

import asyncio

import pytest

from chainfill.ingest.audit import index_lag
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.sources.get_logs import filter_stream
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_filter import build_head_filter
from tests.ingest.faulty_node import FaultyNode, fetch_logs, get_block, get_range, open_nodes, refuse
from tests.ingest.test_catch_up import AUDITED_BLOCK, HEAD_BLOCK, index_history
from tests.rpc.fake_provider import DEFINITION, list_batch_keys

INDEXED_BLOCK, EVENT_BLOCK = 1_600, 1_657


class TrailingNode(FaultyNode):
    """Other contracts are busy, and the last event is in `EVENT_BLOCK`, before eight other transactions."""

    def __init__(self, *traits):
        super().__init__(100, head_block=HEAD_BLOCK)
        self.traits, self.indexed_block = traits, HEAD_BLOCK
        self.blocks = [*(number for number in self.blocks if number < INDEXED_BLOCK), EVENT_BLOCK]
        self.other_blocks = sorted([*range(3, HEAD_BLOCK, 7), *[EVENT_BLOCK] * 8])
        self.receipts_refusal = "method not found" if "no_block_receipts" in traits else None
        self.edit_header, self.omits = self._edit_header, self._is_omitted

    def _is_omitted(self, log, query):
        is_late = get_block(log) > self.indexed_block
        if is_late and query is None and "refused_receipts" in self.traits:
            refuse("block not found")
        return is_late and (query is not None or "late_receipts" in self.traits)

    def _edit_header(self, header):
        number = int(header["number"], 16)
        is_late = number > self.indexed_block
        if is_late and number == EVENT_BLOCK and "refused_header" in self.traits:
            refuse("internal error")
        if "no_blooms" in self.traits or (is_late and "late_blooms" in self.traits):
            return header | {"logsBloom": "0x" + "00" * 256}
        is_saturated = number == EVENT_BLOCK and "saturated_bloom" in self.traits
        return header | ({"logsBloom": "0x" + "ff" * 256} if is_saturated else {})

    def _get_result(self, method, parameter=None, option=None):
        if method == "eth_getLogs" and "address" not in parameter and "requires_address" in self.traits:
            refuse("Please specify an address in your request")
        return super()._get_result(method, parameter, option)


def catch_up_when_awaited(node, monkeypatch):
    async def wait_for_index(*arguments):
        node.indexed_block = HEAD_BLOCK
        return await original(*arguments)

    original = filter_stream.FilterStream._wait_for_index
    monkeypatch.setattr(filter_stream.FilterStream, "_wait_for_index", wait_for_index)


async def assert_exact_catch_up(node, indexed_block=INDEXED_BLOCK, first_block=AUDITED_BLOCK + 1):
    async with open_nodes(node) as (client, permits), asyncio.timeout(120):
        await index_history(node, client, permits)
        await client.get_header("latest", 0)
        node.indexed_block = indexed_block
        logs = await fetch_logs(client, first_block, HEAD_BLOCK)
    assert list_batch_keys(logs) == node.list_keys(first_block, HEAD_BLOCK)


@pytest.mark.parametrize(
    "traits",
    [
        "requires_address",
        "requires_address+late_receipts",
        "late_blooms",
        "late_blooms+late_receipts",
        "saturated_bloom",
        "no_block_receipts",
        "refused_header",
        "no_blooms+refused_receipts",
    ],
)
async def test_trailing_index_is_awaited(traits, monkeypatch):
    catch_up_when_awaited(node := TrailingNode(*traits.split("+")), monkeypatch)
    await assert_exact_catch_up(node)


async def test_search_has_no_limit_while_the_index_lacks_logs_of_other_contracts(monkeypatch):
    node, head_block = TrailingNode(), 10_000
    node.other_blocks = list(range(3, head_block, 50))
    catch_up_when_awaited(node, monkeypatch)
    async with open_nodes(node) as (client, permits), asyncio.timeout(120):
        await index_history(node, client, permits)
        node.head_block, node.indexed_block = head_block, INDEXED_BLOCK
        logs = await fetch_logs(client, INDEXED_BLOCK, head_block)
    assert list_batch_keys(logs) == node.list_keys(INDEXED_BLOCK, head_block)


async def test_old_task_of_a_first_start_awaits_the_index(monkeypatch):
    monkeypatch.setattr(index_lag, "MAX_RECENT_BLOCKS", 128)
    catch_up_when_awaited(node := TrailingNode("no_blooms", "late_receipts"), monkeypatch)
    node.indexed_block = INDEXED_BLOCK
    async with open_nodes(node) as (client, _), asyncio.timeout(120):
        assert list_batch_keys(await fetch_logs(client, 0, 1_700)) == node.list_keys(0, 1_700)


@pytest.mark.parametrize("first_block", [INDEXED_BLOCK + 1, EVENT_BLOCK - 5])
async def test_block_without_a_bloom_is_read_from_receipts_after_the_timeout(monkeypatch, first_block):
    monkeypatch.setattr(index_lag, "MAX_LAG_SECONDS", 0.5)
    await assert_exact_catch_up(TrailingNode("no_blooms"), first_block=first_block)


@pytest.mark.parametrize("is_event_unindexed", [True, False])
async def test_backend_that_trails_the_one_that_was_checked_confirms_no_gap(is_event_unindexed):
    """Only unfiltered queries show the last log, until a check of that log has failed."""

    def is_omitted(log, query):
        is_late = query is not None and get_block(log) > INDEXED_BLOCK and not failed_checks
        if is_late and "address" not in query:
            return is_event_unindexed and get_block(log) == EVENT_BLOCK
        if is_late and len(get_range(query)) <= 3 and get_block(log) > EVENT_BLOCK:
            failed_checks.append(query)
        if query is None and get_block(log) == EVENT_BLOCK:
            refuse("block not found")
        return is_late

    node, failed_checks = TrailingNode(), []
    node.other_blocks, node.omits = [*range(3, AUDITED_BLOCK, 7), HEAD_BLOCK - 5], is_omitted
    node.blocks = [*(number for number in node.blocks if number < AUDITED_BLOCK), EVENT_BLOCK]
    await assert_exact_catch_up(node, HEAD_BLOCK, INDEXED_BLOCK)


async def test_index_that_advances_during_the_search_is_awaited_above_its_new_log(monkeypatch):
    async def advance_index(search, number):
        if number == INDEXED_BLOCK + 20:
            node.indexed_block = max(node.indexed_block, INDEXED_BLOCK + 30)
        return await find_later_log(search, number)

    node, find_later_log = TrailingNode("late_receipts"), index_lag._IndexSearch.find_later_log
    node.other_blocks = list(range(3, AUDITED_BLOCK, 7))
    node.blocks[-1:] = [INDEXED_BLOCK + offset for offset in (20, 25, 40)]
    monkeypatch.setattr(index_lag._IndexSearch, "find_later_log", advance_index)
    catch_up_when_awaited(node, monkeypatch)
    await assert_exact_catch_up(node, first_block=INDEXED_BLOCK + 1)


@pytest.mark.parametrize("header_answer", ["null", "error"])
@pytest.mark.parametrize("indexed_block", [INDEXED_BLOCK, HEAD_BLOCK])
async def test_absent_header_is_awaited_only_until_a_later_log(header_answer, indexed_block, monkeypatch):
    def edit_header(header):
        if int(header["number"], 16) != EVENT_BLOCK + 1:
            return header
        return None if header_answer == "null" else refuse("internal error")

    node, last_block = TrailingNode(), EVENT_BLOCK + 2
    node.other_blocks, node.edit_header = [*range(3, INDEXED_BLOCK, 7), HEAD_BLOCK - 5], edit_header
    catch_up_when_awaited(node, monkeypatch)
    async with open_nodes(node) as (client, permits), asyncio.timeout(20):
        await index_history(node, client, permits)
        await client.get_header("latest", 0)
        node.indexed_block = indexed_block
        logs = await fetch_logs(client, AUDITED_BLOCK + 1, last_block)
    assert list_batch_keys(logs) == node.list_keys(AUDITED_BLOCK + 1, last_block)


async def test_log_that_a_block_without_a_header_has_gained_is_missing():
    node = TrailingNode()
    node.edit_header = lambda header: None if int(header["number"], 16) == EVENT_BLOCK else header
    async with open_nodes(node) as (client, _):
        await client.get_header("latest", 0)
        query = Query(build_head_filter(DEFINITION.sources), range(EVENT_BLOCK - 1, EVENT_BLOCK + 2))
        node.other_blocks = [HEAD_BLOCK - 5]
        found = await index_lag.find_unindexed_block(client.select_endpoint(0, 0), query, LogBatch.empty())
    assert found.number == EVENT_BLOCK


async def test_later_receipt_of_another_backend_clears_no_block():
    """The first response with the receipts of a later block is the only one of a sound backend."""

    def is_omitted(log, query):
        if get_block(log) > EVENT_BLOCK and query is None and not sound_responses:
            sound_responses.append(log)
            return False
        return get_block(log) > INDEXED_BLOCK

    node, sound_responses = TrailingNode(), []
    node.other_blocks, node.omits = [*range(3, INDEXED_BLOCK, 7), HEAD_BLOCK - 5], is_omitted
    async with open_nodes(node) as (client, _):
        await client.get_header("latest", 0)
        query = Query(build_head_filter(DEFINITION.sources), range(INDEXED_BLOCK, EVENT_BLOCK + 5))
        found = await index_lag.check_log_index(client.select_endpoint(0, 0), query, True)
    assert sound_responses
    assert found == index_lag.UnindexedBlock(EVENT_BLOCK)
