"""Provider faults that neither the range proofs nor the audit notice. A backfill must be exact, or stall.

The block check finds them after the watermark has passed them: see tests/end_to_end/test_block_check.py.
"""

import contextlib

import pytest

from tests.ingest.fake_backfill import fetch_keys
from tests.ingest.faulty_node import (
    HEAD_BLOCK,
    OWN_ADDRESS,
    FaultyNode,
    StalledError,
    get_block,
    open_nodes,
    run_backfill,
)
from tests.ingest.test_sudden_faults import report_clean_answers
from tests.rpc.fake_provider import FakeProvider, list_batch_keys, open_client


class MissingLogsError(AssertionError):
    """A backfill has ended without some logs of the chain."""


def expect_missing_logs(reason):
    """Not strict, since a random sample of the audit may hit the fault."""
    return pytest.mark.xfail(reason=reason, raises=MissingLogsError, strict=False)


def check_keys(keys, expected_keys):
    assert set(keys) <= set(expected_keys)
    if missing_keys := sorted(set(expected_keys) - set(keys)):
        raise MissingLogsError(f"{len(missing_keys)} logs are missing, first in block {missing_keys[0][0]}")


async def check_exact_or_stalled(node):
    async with open_nodes(node) as (client, permits):
        with contextlib.suppress(StalledError):
            logs = await run_backfill(client, permits, node.head_block)
            check_keys(list_batch_keys(logs), node.list_keys(0, node.head_block))


@expect_missing_logs("The audit compares only sampled blocks with their receipts")
async def test_block_that_every_log_query_omits_is_read_from_receipts():
    node = FaultyNode(10, 10)
    omitted_block = node.blocks[len(node.blocks) // 3]
    node.omits = lambda log, query: query is not None and get_block(log) == omitted_block
    await check_exact_or_stalled(node)


@expect_missing_logs("A nonce of 0 is taken as proof that no earlier log exists")
async def test_silent_pruning_below_a_first_transaction_stalls():
    node = FaultyNode(1_000)
    node.has_state_roots, node.blocks = False, [17_004, 20_006]
    node.omits = lambda log, _: get_block(log) < 18_000
    node._format_transaction = lambda log: {
        "hash": log["transactionHash"],
        "from": f"0x{get_block(log):040x}",
        "nonce": "0x0",
    }
    await check_exact_or_stalled(node)


@expect_missing_logs("The search below the first served log ends after 65,536 headers")
async def test_silent_pruning_far_below_the_first_served_log_stalls():
    node = FaultyNode(100_000, head_block=200_000)
    node.has_state_roots, node.blocks = False, [17_004, 120_006]
    node.omits = lambda log, _: get_block(log) < 18_000
    await check_exact_or_stalled(node)


@expect_missing_logs("Headers are searched only for a contract with a log in at least 1 block of 256")
async def test_selective_pruning_of_a_quiet_contract_stalls():
    node = FaultyNode(1_000, 20)
    node.has_state_roots, node.other_blocks = False, sorted(set(node.other_blocks) - set(node.blocks))
    node.omits = lambda log, _: log["address"] == OWN_ADDRESS and get_block(log) < 9_000
    await check_exact_or_stalled(node)


@expect_missing_logs("Only sampled blocks are read by hash")
async def test_system_log_that_is_served_only_by_block_hash_is_indexed():
    node = FaultyNode(10, 10)
    system_block = next(number for number in range(12_345, HEAD_BLOCK, 2) if number not in node.blocks)
    node.blocks = sorted([*node.blocks, system_block])
    node.other_blocks = [number for number in node.other_blocks if number != system_block]
    node.omits = lambda log, query: get_block(log) == system_block and "blockHash" not in (query or {})
    empty_fields = {"logsBloom": "0x" + "00" * 256, "transactions": []}
    node.edit_header = lambda header: header | (empty_fields if header["number"] == hex(system_block) else {})
    await check_exact_or_stalled(node)


@expect_missing_logs("Two agreeing responses prove a sparse range")
async def test_two_empty_responses_for_a_sparse_range_lose_no_log():
    def omit_twice(logs, *_):
        is_affected = any(get_block(log) == omitted_block for log in logs)
        return [] if is_affected and next(faults, False) else logs

    omitted_block, faults = 11_050, iter([True, True])
    provider = FakeProvider([1, omitted_block, 999_950], 1_000_000)
    provider.max_range = 100
    async with open_client(provider) as (client, permits):
        await report_clean_answers(client, permits)
        provider.corrupt = omit_twice
        check_keys(await fetch_keys(client, 1_000, 20_999), provider.list_keys(1_000, 20_999))
