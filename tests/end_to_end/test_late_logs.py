"""A provider whose `eth_getLogs` has only the first transaction of a new block."""

import time

import pytest

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer
from tests.harness.scripted_chain import build_address, build_log

CONTRACT = build_address("contract")
LATE_BLOCK = 101


@pytest.fixture
def chain(testbed):
    chain = testbed.start_scripted_chain(head_block=LATE_BLOCK - 1, finality_depth=20)
    for block_number in [*range(1, LATE_BLOCK + 1)] * 3:
        chain.add_log(block_number, build_log(CONTRACT, "Ping()"))
    get_logs = chain._eth_getlogs
    chain._eth_getlogs = lambda log_filter: [
        log
        for log in get_logs(log_filter)
        if log["blockNumber"] != hex(LATE_BLOCK) or log["logIndex"] == "0x0"
    ]
    return chain


def index_late_block(testbed, chain, head_block=LATE_BLOCK):
    config = chain.format_config("main")
    config += f'[sources.Contract]\nevents = ["Ping()"]\nchains.main = {{ addresses = ["{CONTRACT}"] }}\n'
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(LATE_BLOCK - 1)
    chain.head_block = head_block
    indexer.wait_for_watermark(LATE_BLOCK)
    return indexer


def count_late_events(indexer):
    return len(indexer.api.list_events(from_block=LATE_BLOCK, to_block=LATE_BLOCK, timeout=20))


def test_first_answer_has_the_logs_of_the_receipts(testbed, chain):
    assert count_late_events(index_late_block(testbed, chain)) == 3


@pytest.mark.parametrize("head_block", [LATE_BLOCK, LATE_BLOCK + 1])
def test_block_without_receipts_is_repaired_although_a_crash_precedes_its_recheck(testbed, chain, head_block):
    """Without a later log, `LATE_BLOCK` is refused for `DEFECT_SECONDS` before it is saved."""
    chain._eth_getblockreceipts = None
    chain.add_log(LATE_BLOCK + 1, build_log(CONTRACT, "Ping()"))
    indexer = index_late_block(testbed, chain, head_block)
    indexer.kill()
    del chain._eth_getlogs
    indexer.start()
    wait_until(lambda: count_late_events(indexer) == 3, "the repair of the block", 60)


@pytest.mark.parametrize("has_receipts", [True, False])
def test_late_block_is_complete_although_an_apply_precedes_its_recheck(testbed, chain, has_receipts):
    if not has_receipts:
        chain._eth_getblockreceipts = None
    chain.add_log(LATE_BLOCK + 1, build_log(CONTRACT, "Ping()"))
    indexer = index_late_block(testbed, chain, LATE_BLOCK + 1)
    assert count_late_events(indexer) == 3 or not has_receipts
    config = indexer.config_path.read_text().replace("rpc_urls", "chunk_size = 40000\nrpc_urls")
    apply_config(testbed, indexer, config, "--wait")
    del chain._eth_getlogs
    wait_until(lambda: count_late_events(indexer) == 3, "the repair of the block", 60)


def test_status_says_why_new_blocks_are_not_proven(testbed, chain):
    indexer = index_late_block(testbed, chain)
    indexer.wait_for_status(
        lambda status: "receiptsRoot" in (status["assurance_warning"] or ""), "a warning", 20
    )


def test_stall_reason_names_an_endpoint_that_keeps_trailing(testbed):
    """The watermark advances with it, but `latest` is refused."""
    prompt, trailing = chains = [IrregularChain(head_block=100, log_interval=1) for _ in range(2)]
    indexer = start_irregular_indexer(testbed, {"main": chains})
    assert_follows_chain(indexer, "main", prompt)

    def is_named():
        for chain, lag in (prompt, 0), (trailing, 6):
            chain.mine_through(max(chain.head_block, 100 + int(time.monotonic() - start_time) - lag))
        status = indexer.api.get_status()
        label = trailing.url.removeprefix("http://")
        return status["watermark"] > 101 and f"{label} has not served it yet" in (
            status["stall_reason"] or ""
        )

    start_time = time.monotonic()
    wait_until(is_named, "the trailing endpoint in stall_reason", 60)
