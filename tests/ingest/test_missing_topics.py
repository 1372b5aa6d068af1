"""A query with a topic condition returns a log without topics, which may be a stray one or a damaged one."""

import asyncio

import pytest

from chainfill.ingest.blocks.block_logs import fetch_whole_block
from chainfill.rpc.errors import OversizedBlockError
from chainfill.rpc.headers import parse_header
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from tests.ingest.fake_backfill import count_fetch_calls
from tests.ingest.faulty_node import (
    OWN_ADDRESS,
    FaultyNode,
    compute_bloom,
    fetch_logs,
    get_block,
    get_index,
    run_backfill,
)
from tests.rpc.fake_provider import ADDRESS, EVENT, format_hash, list_batch_keys, open_client

AFFECTED_BLOCK = 505
LAST_BLOCK = 1_000


@pytest.mark.slow
@pytest.mark.parametrize("is_stray", [False, True])
@pytest.mark.parametrize("topics", [None, []])
async def test_block_with_a_log_without_topics_is_read_from_receipts(topics, is_stray):
    def remove_topics(logs, *_):
        changes = {"topics": topics} | ({"logIndex": "0xffff"} if is_stray else {})
        kept = [log for log in logs if is_stray or get_block(log) not in affected_blocks]
        return sorted(
            kept + [log | changes for log in logs if get_block(log) in affected_blocks], key=get_block
        )

    node = FaultyNode(10, 10)
    affected_blocks = node.blocks[500::1_000]
    node.corrupt = node.corrupt_block = remove_topics
    async with open_client(node) as (client, permits), asyncio.timeout(25):
        assert list_batch_keys(await run_backfill(client, permits)) == node.list_keys(0, node.head_block)


def create_node_without_block_receipts(matching_log_count):
    """`AFFECTED_BLOCK` has `matching_log_count` logs of the declared contract."""
    node = FaultyNode(10, head_block=LAST_BLOCK)
    node.blocks = sorted([*range(1, LAST_BLOCK, 10), *[AFFECTED_BLOCK] * matching_log_count])
    node.receipts_refusal = "method not found"
    return node


async def test_log_without_topics_beside_an_intact_one_is_read_from_transaction_receipts():
    node = create_node_without_block_receipts(matching_log_count=2)
    damaged_index = node.blocks.index(AFFECTED_BLOCK)
    node.corrupt = node.corrupt_block = lambda logs, *_: [
        log | {"topics": None} if get_index(log) == damaged_index else log for log in logs
    ]
    async with open_client(node) as (client, _), asyncio.timeout(25):
        assert list_batch_keys(await fetch_logs(client, 0, LAST_BLOCK)) == node.list_keys(0, LAST_BLOCK)


@pytest.mark.parametrize("matching_log_count", [0, 1])
async def test_stray_log_without_topics_needs_no_receipts(matching_log_count):
    node = create_node_without_block_receipts(matching_log_count)
    node.has_transaction_receipts = False
    stray_log = node._list_true_logs(1, 1)[0] | {
        "blockNumber": hex(AFFECTED_BLOCK),
        "blockHash": format_hash(AFFECTED_BLOCK),
        "transactionHash": format_hash(AFFECTED_BLOCK << 32 | 0xFFFF),
        "transactionIndex": "0xffff",
        "logIndex": "0xffff",
        "topics": [],
    }
    node.corrupt = node.corrupt_block = lambda logs, *_: [*logs, stray_log]
    node.edit_header = lambda header: (
        header
        | {
            "logsBloom": f"0x{int(header['logsBloom'], 16) | compute_bloom(OWN_ADDRESS):0512x}",
            "transactions": [*header["transactions"], stray_log["transactionHash"]],
        }
    )
    header = parse_header(node._format_header(AFFECTED_BLOCK, False), AFFECTED_BLOCK)
    log_filter = LogFilter((EVENT.topic0,), pack_addresses([ADDRESS]))
    async with open_client(node) as (client, _), asyncio.timeout(25):
        logs = await fetch_whole_block(client.select_endpoint(0, priority=0), header, log_filter)
    assert list_batch_keys(logs) == node.list_keys(AFFECTED_BLOCK, AFFECTED_BLOCK)


def add_stray_logs(node, blocks):
    """Each of `blocks` gets a `LOG0` of the declared contract, which passes every topic condition."""

    def list_true_logs(first_block, last_block, parameters=None):
        logs = list_original_logs(first_block, last_block, parameters)
        for number in blocks if OWN_ADDRESS in (parameters or {}).get("address", [OWN_ADDRESS]) else ():
            if first_block <= number <= last_block:
                position = dict.fromkeys(["transactionIndex", "logIndex"], "0xffff")
                hashes = {
                    "blockHash": format_hash(number),
                    "transactionHash": format_hash(number << 32 | 0xFFFF),
                }
                logs.append(template | position | hashes | {"blockNumber": hex(number), "topics": []})
        return sorted(logs, key=get_block)

    list_original_logs, node._list_true_logs = node._list_true_logs, list_true_logs
    [template] = list_original_logs(1, 1)


def ignore_topic_conditions(node):
    list_logs = node._list_logs
    node._list_logs = lambda first_block, last_block, query=None: list_logs(
        first_block, last_block, query and {key: query[key] for key in query.keys() - {"topics"}}
    )


@pytest.mark.slow
@pytest.mark.parametrize("event_spacing", [4, 400])
@pytest.mark.parametrize(
    ("has_receipts", "ignores_topics"),
    [
        (True, False),
        (False, False),
        pytest.param(
            True,
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each block costs a call"),
        ),
    ],
)
async def test_frequent_stray_logs_without_topics_cost_only_their_headers_and_receipts(
    has_receipts, ignores_topics, event_spacing
):
    node, stray_blocks = FaultyNode(10, head_block=LAST_BLOCK), range(1, LAST_BLOCK, 4)
    node.blocks = list(range(1, LAST_BLOCK, event_spacing))
    node.receipts_refusal = None if has_receipts else "method not found"
    node.has_transaction_receipts = has_receipts
    add_stray_logs(node, stray_blocks)
    if ignores_topics:
        ignore_topic_conditions(node)
    async with open_client(node) as (client, permits), asyncio.timeout(25):
        assert list_batch_keys(await fetch_logs(client, 0, LAST_BLOCK)) == node.list_keys(0, LAST_BLOCK)
    # Without block receipts, the header is read twice, and a receipt is requested for each transaction.
    check_call_count = len(stray_blocks) + len(node.blocks) * (1 if has_receipts else 3)
    assert count_fetch_calls(node, permits) - check_call_count < len(stray_blocks)


@pytest.mark.parametrize("ignores_topics", [False, True])
async def test_damaged_log_is_not_taken_for_a_stray_one(ignores_topics):
    node = create_node_without_block_receipts(matching_log_count=1)
    add_stray_logs(node, [AFFECTED_BLOCK - 1, AFFECTED_BLOCK])
    node.corrupt = node.corrupt_block = lambda logs, *_: [
        log | {"topics": []} if get_block(log) == AFFECTED_BLOCK else log for log in logs
    ]
    if ignores_topics:
        ignore_topic_conditions(node)
    async with open_client(node) as (client, _), asyncio.timeout(25):
        assert list_batch_keys(await fetch_logs(client, 0, LAST_BLOCK)) == node.list_keys(0, LAST_BLOCK)


@pytest.mark.parametrize("intact_log_count", [0, 1])
@pytest.mark.parametrize("receipts_refusal", [None, "method not found"])
async def test_damaged_log_that_passes_every_topic_condition_is_read_from_receipts(
    receipts_refusal, intact_log_count
):
    def list_logs(first_block, last_block, query=None):
        logs = list_intact_logs(first_block, last_block, query)
        if query is None or not first_block <= AFFECTED_BLOCK <= last_block:
            return logs
        return sorted(
            [*(log for log in logs if log != damaged_log), damaged_log | {"topics": []}], key=get_index
        )

    node = create_node_without_block_receipts(1 + intact_log_count)
    damaged_log = node._list_logs(AFFECTED_BLOCK, AFFECTED_BLOCK)[0]
    list_intact_logs, node._list_logs, node.receipts_refusal = node._list_logs, list_logs, receipts_refusal
    async with open_client(node) as (client, _), asyncio.timeout(25):
        assert list_batch_keys(await fetch_logs(client, 0, LAST_BLOCK)) == node.list_keys(0, LAST_BLOCK)


@pytest.mark.xfail(strict=True, raises=OversizedBlockError, reason="A damaged log gives the same responses")
async def test_stray_log_of_a_node_that_ignores_topics_needs_no_receipts():
    node = create_node_without_block_receipts(matching_log_count=1)
    node.has_transaction_receipts = False
    add_stray_logs(node, [AFFECTED_BLOCK])
    ignore_topic_conditions(node)
    header = parse_header(node._format_header(AFFECTED_BLOCK, False), AFFECTED_BLOCK)
    log_filter = LogFilter((EVENT.topic0,), pack_addresses([ADDRESS]))
    async with open_client(node) as (client, _), asyncio.timeout(25):
        logs = await fetch_whole_block(client.select_endpoint(0, priority=0), header, log_filter)
    assert list_batch_keys(logs) == node.list_keys(AFFECTED_BLOCK, AFFECTED_BLOCK)
