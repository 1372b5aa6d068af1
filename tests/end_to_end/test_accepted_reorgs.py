"""`accept-reorg` is always possible, and discards only the blocks that the reorg has replaced."""

import re

from tests.end_to_end.test_operator_commands import start_command
from tests.end_to_end.test_prune import TOKEN, format_source
from tests.end_to_end.test_storage_faults import HEAD_BLOCK, start_chain, wait_for_log

ANCESTOR_BLOCK = 1_500


def start_indexer(testbed, chain):
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    return indexer


def accept_reorg(testbed, indexer):
    """Return the stall reason that has named the command."""
    status = indexer.wait_for_status(
        lambda status: "accept-reorg" in (status["stall_reason"] or ""), "a stall"
    )
    command = start_command(
        testbed, indexer, *re.search("`chainfill (accept-reorg .*?)`", status["stall_reason"])[1].split()
    )
    assert command.wait(60) == 0, command.stdout.read()
    return status["stall_reason"]


def test_events_below_the_fork_are_kept_although_the_provider_no_longer_has_them(testbed):
    chain = start_chain(testbed, TOKEN)
    indexer = start_indexer(testbed, chain)
    expected = indexer.api.list_events(to_block=ANCESTOR_BLOCK)
    for number in range(ANCESTOR_BLOCK + 1):
        chain.remove_logs(number)
    chain.reorganize(ANCESTOR_BLOCK)
    chain.head_block += 1

    assert f"above block {ANCESTOR_BLOCK}" in accept_reorg(testbed, indexer)

    indexer.wait_for_watermark(HEAD_BLOCK + 1)
    assert indexer.api.list_events(to_block=ANCESTOR_BLOCK) == expected


def test_pending_repair_does_not_hide_the_hash_of_the_new_branch(testbed):
    chain = start_chain(testbed, TOKEN)
    indexer = start_indexer(testbed, chain)
    answer = chain.answer
    chain.answer = lambda request: {
        "id": request["id"],
        "error": {"code": -32603, "message": "internal error"},
    }
    start_command(testbed, indexer, "repair", "main", "--from-block", "2995", "--to-block", str(HEAD_BLOCK))
    wait_for_log(indexer, "cannot repair")
    chain.reorganize(ANCESTOR_BLOCK)
    chain.head_block += 1
    chain.answer = answer

    accept_reorg(testbed, indexer)

    indexer.wait_for_watermark(HEAD_BLOCK + 1)
