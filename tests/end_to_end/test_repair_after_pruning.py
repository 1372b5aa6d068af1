"""A `repair` on a provider that has pruned blocks since the backfill."""

import asyncio

from chainfill.metastore.manifest import RecordKind
from tests.end_to_end.test_prune import TOKEN, format_source
from tests.end_to_end.test_repair import run_repair
from tests.end_to_end.test_storage_faults import HEAD_BLOCK, prune_history, start_chain
from tests.end_to_end.test_store_fixture import read_log
from tests.harness.configs import disable_block_check
from tests.harness.scripted_chain import build_log


def test_repair_needs_only_the_blocks_of_its_range(testbed):
    chain = start_chain(testbed, TOKEN)
    config = disable_block_check(chain.format_config("main")) + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    saved_count = indexer.wait_for_watermark(HEAD_BLOCK)["event_count"]
    state = asyncio.run(read_log(testbed.directory))[1]
    [record] = state.get_records(RecordKind.EVENTS, 1_005, 1_005)
    assert record.first_block < 1_000 and record.last_block > 1_010
    chain.add_log(1_005, build_log(TOKEN, "Note(bytes)", types=["bytes"], values=[b"omitted"]))
    prune_history(chain, 1_000)

    result = run_repair(indexer, "main", 1_005, 1_005)

    assert result.returncode == 0, result.stderr
    assert indexer.wait_for_watermark(HEAD_BLOCK)["event_count"] == saved_count + 1


def test_repair_of_pruned_blocks_is_abandoned(testbed):
    chain = start_chain(testbed, TOKEN)
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    saved_count = indexer.wait_for_watermark(HEAD_BLOCK)["event_count"]
    prune_history(chain, 1_000)

    result = run_repair(indexer, "main", 500, 1_005)

    assert result.returncode == 1
    status = indexer.wait_for_status(lambda status: status["state"] == "live", "the end of the stall")
    assert (status["watermark"], status["event_count"]) == (HEAD_BLOCK, saved_count)
