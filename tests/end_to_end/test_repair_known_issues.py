"""What `repair` cannot do yet."""

import asyncio

from chainfill.metastore.manifest import RecordKind
from tests.end_to_end.test_operator_commands import start_command
from tests.end_to_end.test_prune import TOKEN, format_source
from tests.end_to_end.test_storage_faults import HEAD_BLOCK, intercept_log_requests, start_chain
from tests.end_to_end.test_store_fixture import read_log
from tests.harness.configs import disable_block_check
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.harness.scripted_chain import RpcError


@mark_known_issue("A repair replaces whole segments, so it also needs their blocks below its range")
def test_repair_needs_only_the_blocks_of_its_range(testbed):
    def refuse_request():
        raise RpcError("pruned history unavailable")

    chain = start_chain(testbed, TOKEN)
    config = disable_block_check(chain.format_config("main")) + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    [record] = asyncio.run(read_log(testbed.directory))[1].get_records(RecordKind.EVENTS, 1_005, 1_005)
    assert record.first_block < 1_005
    intercept_log_requests(chain, record.first_block, refuse_request)

    repair = start_command(testbed, indexer, "repair", "main", "--from-block=1005", "--to-block=1005")
    indexer.wait_for_status(
        lambda status: status["stall_reason"] or repair.poll() is not None,
        "the end or the stall of the repair",
    )

    check_expected(repair.poll() == 0, "the repair is stalled")
