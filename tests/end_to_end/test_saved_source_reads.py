"""Other sources' backfills read a saved source's logs only in checks of the provider, which are bounded."""

import pytest

from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_discovery_repair import (
    CHILD,
    CHILD_SOURCES,
    HEAD_BLOCK,
    OTHER_CHILD,
    ROOT_SOURCES,
    TOKEN,
    add_creation,
    is_witness_query,
    start_chain,
)
from tests.harness.configs import FETCHED_LEVEL
from tests.harness.scripted_chain import build_log

PROBE_BLOCK_COUNT = 3
"""A probe for lag or pruning asks for one known log, with the blocks beside it."""
MAX_WITNESS_LOG_COUNT = 3_500
"""Admission's tests of the new shapes. They read a fixed number of responses."""
[TRANSFER_TOPIC], [PING_TOPIC] = (build_log(CHILD, name)["topics"] for name in ("Transfer()", "Ping()"))


@pytest.mark.parametrize("is_child_late", [False, True])
def test_added_sources_never_repeat_the_query_of_a_saved_one(testbed, is_child_late):
    chain = start_chain(testbed)
    if not is_child_late:
        add_creation(chain)
    config = chain.format_config("main") + FETCHED_LEVEL + ROOT_SOURCES
    indexer = testbed.start_indexer(testbed.write_config(config[: config.index("[sources.Factory]")]))
    indexer.wait_for_watermark(HEAD_BLOCK)
    get_logs, saved_source_ranges, added_source_filters = chain._eth_getlogs, [], []
    witness_logs = []

    def get_and_record_logs(log_filter):
        if is_witness_query(log_filter):
            witness_logs.extend(logs := get_logs(log_filter))
            return logs
        if PING_TOPIC in str(log_filter) and not get_logs({"fromBlock": hex(101), "toBlock": hex(101)}):
            add_creation(chain)
        logs = get_logs(log_filter)
        if TOKEN in str(log_filter) and TRANSFER_TOPIC in str(log_filter):
            first_block, last_block = (int(log_filter[key], 16) for key in ("fromBlock", "toBlock"))
            saved_source_ranges.append(range(first_block, last_block + 1))
        elif log_filter.get("topics"):
            added_source_filters.append(log_filter)
        return logs

    chain._eth_getlogs = get_and_record_logs
    apply_config(testbed, indexer, config + CHILD_SOURCES, "--wait")

    assert (OTHER_CHILD in (indexer.api.get_status()["last_error"] or "")) == is_child_late
    assert [blocks for blocks in saved_source_ranges if len(blocks) > PROBE_BLOCK_COUNT] == []
    assert len(witness_logs) <= MAX_WITNESS_LOG_COUNT
    # A response gets at most one probe below it and one above.
    assert len(saved_source_ranges) <= 2 * len(added_source_filters)
