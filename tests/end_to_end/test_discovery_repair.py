"""A repair corrects the children too, and changes nothing that does not depend on them."""

import threading
import time

import pytest

from chainfill.coordinator.maintenance.repair.tracker import MIN_RETRY_SECONDS
from chainfill.testbed.http import HttpError
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.configs import FETCHED_LEVEL
from tests.harness.scripted_chain import RpcError, build_address, build_log

HEAD_BLOCK = 600
TOKEN, FACTORY, CHILD, OTHER_CHILD, GRANDCHILD = map(build_address, range(5))
TRANSFER_TOPIC = build_log(TOKEN, "Transfer()")["topics"][0]
SOURCE_TOPICS = {
    build_log(TOKEN, signature)["topics"][0]
    for signature in ("Transfer()", "Created(address)", "Ping()", "Spawned(address)", "Pong()")
}
ROOT_SOURCES = f"""
[sources.Token]
events = ["Transfer()"]
chains.main = {{ addresses = ["{TOKEN}"] }}
[sources.Factory]
events = ["Created(address indexed child)"]
chains.main = {{ addresses = ["{FACTORY}"] }}
"""
CHILD_SOURCES = """
[sources.Child]
events = ["Ping()", "Spawned(address indexed child)"]
factories = [{ source = "Factory", event = "Created", parameter = "child" }]
[sources.Grandchild]
events = ["Pong()"]
factories = [{ source = "Child", event = "Spawned", parameter = "child" }]
"""


def start_chain(testbed, finality_depth=10):
    """The creation of `OTHER_CHILD`, in block 101, is left to the test."""
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=finality_depth)
    for number in range(2, HEAD_BLOCK + 1, 2):
        chain.add_log(number, build_log(TOKEN, "Transfer()"))
    chain.add_log(21, build_log(FACTORY, "Created(address)", [CHILD]))
    for number, address in (31, CHILD), (201, OTHER_CHILD), (301, CHILD), (595, OTHER_CHILD):
        chain.add_log(number, build_log(address, "Ping()"))
    chain.add_log(401, build_log(OTHER_CHILD, "Spawned(address)", [GRANDCHILD]))
    chain.add_log(501, build_log(GRANDCHILD, "Pong()"))
    return chain


def add_creation(chain):
    chain.add_log(101, build_log(FACTORY, "Created(address)", [OTHER_CHILD]))


def is_witness_query(log_filter):
    """Admission tests a shape with the topics of served logs: padded with random ones, or as a scan."""
    [topics] = log_filter.get("topics") or [[]]
    topics = {topics} if isinstance(topics, str) else set(topics)
    is_token_scan = TRANSFER_TOPIC in topics and len(topics) <= 2 and not log_filter.get("address")
    return is_token_scan or not topics <= SOURCE_TOPICS


def assert_has_events(indexer, has_other_child):
    expected = [21, 31, 301, *range(2, HEAD_BLOCK + 1, 2)] + [101, 201, 401, 501, 595] * has_other_child
    events = indexer.api.list_events(to_block=HEAD_BLOCK, timeout=10)
    assert [event["block_number"] for event in events] == sorted(expected)
    children = indexer.api.list_children(to_block=HEAD_BLOCK, timeout=10)
    assert [child["address"] for child in children] == [CHILD] + [OTHER_CHILD, GRANDCHILD] * has_other_child
    indexer.wait_for_status(lambda status: status["event_count"] == len(expected), "the event count")


@pytest.mark.parametrize("is_false_child", [False, True], ids=["omitted child", "false child"])
@pytest.mark.parametrize(("is_applied", "finality_depth"), [(True, 10), (False, 10), (False, 550)])
def test_repair_corrects_a_child_with_its_events_and_descendants(
    testbed, is_false_child, is_applied, finality_depth
):
    chain = start_chain(testbed, finality_depth)
    if is_false_child:
        add_creation(chain)
    config = chain.format_config("main") + ROOT_SOURCES
    indexer = testbed.start_indexer(testbed.write_config(config if is_applied else config + CHILD_SOURCES))
    indexer.wait_for_watermark(HEAD_BLOCK)
    if is_applied:
        apply_config(testbed, indexer, config + CHILD_SOURCES, "--wait")
    assert_has_events(indexer, has_other_child=is_false_child)

    chain.remove_logs(101) if is_false_child else add_creation(chain)
    result = run_repair(indexer, "main", 101, 101)

    assert result.returncode == 0, result.stderr
    assert_has_events(indexer, has_other_child=not is_false_child)


def test_late_child_keeps_the_rows_of_other_sources(testbed):
    chain = start_chain(testbed)
    config = chain.format_config("main") + FETCHED_LEVEL + ROOT_SOURCES
    indexer = testbed.start_indexer(testbed.write_config(config[: config.index("[sources.Factory]")]))
    indexer.wait_for_watermark(HEAD_BLOCK)
    get_logs, served_blocks = chain._eth_getlogs, set()
    [ping_topic] = build_log(CHILD, "Ping()")["topics"]

    def get_logs_with_late_creation(log_filter):
        if is_witness_query(log_filter):
            return get_logs(log_filter)
        if ping_topic in str(log_filter) and not get_logs({"fromBlock": hex(101), "toBlock": hex(101)}):
            add_creation(chain)
        logs = get_logs(log_filter)
        if log_filter.get("topics"):
            # Distinct blocks, since every check of a gap repeats the same two logs.
            served_blocks.update(log["blockNumber"] for log in logs if log["address"] == TOKEN)
        return logs

    chain._eth_getlogs = get_logs_with_late_creation
    apply_config(testbed, indexer, config + CHILD_SOURCES, "--wait")

    assert_has_events(indexer, has_other_child=True)
    assert OTHER_CHILD in indexer.api.get_status()["last_error"]
    assert len(served_blocks) < 30


def test_repair_of_unfinalized_blocks_does_not_lower_the_watermark(testbed):
    chain = start_chain(testbed, finality_depth=300)
    config = chain.format_config("main") + FETCHED_LEVEL + ROOT_SOURCES
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    watermarks, is_done = set(), threading.Event()

    def record_watermarks():
        while not is_done.wait(0.01):
            watermarks.add(indexer.api.get_status()["watermark"])

    reader = threading.Thread(target=record_watermarks)
    reader.start()
    try:
        apply_config(testbed, indexer, config + CHILD_SOURCES, "--wait")
        for number in 299, 451:
            chain.add_log(number, build_log(CHILD, "Ping()"))
        result = run_repair(indexer, "main", 0, HEAD_BLOCK)
    finally:
        is_done.set()
        reader.join()

    assert result.returncode == 0, result.stderr
    assert watermarks == {HEAD_BLOCK}
    events = indexer.api.list_events(source="Child", timeout=10)
    assert [event["block_number"] for event in events] == [31, 299, 301, 451]


def test_one_fetch_with_other_events_does_not_replace_the_stored_ones(testbed):
    chain = start_chain(testbed)
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + ROOT_SOURCES))
    indexer.wait_for_watermark(HEAD_BLOCK)
    events, get_logs = indexer.api.list_events(timeout=10), chain._eth_getlogs
    false_log, served_times = chain.add_log(301, build_log(TOKEN, "Transfer()")), []

    def get_logs_with_transient_fault(log_filter):
        if false_log in (logs := get_logs(log_filter)):
            served_times.append(time.monotonic())
            if served_times[-1] > served_times[0] + MIN_RETRY_SECONDS / 2:
                logs.remove(false_log)
        return logs

    chain._eth_getlogs = get_logs_with_transient_fault
    assert run_repair(indexer, "main", 301, 301).returncode == 0

    assert served_times
    assert indexer.api.list_events(timeout=10) == events
    assert indexer.api.count_rollbacks() == 0


def test_lost_segment_is_replaced_with_fewer_rows_only_on_command(testbed):
    chain = start_chain(testbed)
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + ROOT_SOURCES))
    indexer.wait_for_watermark(HEAD_BLOCK)
    assert indexer.stop() == 0
    for path in (indexer.data_directory / "objects").rglob("*.parquet"):
        path.unlink()
    for number in range(4, HEAD_BLOCK + 1, 4):
        chain.remove_logs(number)
    indexer.start()

    def read_stall_reason():
        with pytest.raises(HttpError, match="503"):
            indexer.api.get("events", to_block=590, limit=1000)
        return indexer.api.get_status()["stall_reason"]

    assert "were saved; apply a config with a complete endpoint" in wait_until(read_stall_reason, "a stall")
    assert run_repair(indexer, "main", 0, HEAD_BLOCK).returncode == 0
    assert len(indexer.api.list_events(source="Token", timeout=10)) == HEAD_BLOCK // 4
    indexer.wait_for_status(lambda status: status["stall_reason"] is None, "the end of the stall")


def test_repair_fails_with_the_reason_if_the_range_cannot_be_fetched(testbed):
    chain = start_chain(testbed, finality_depth=300)
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + ROOT_SOURCES))
    indexer.wait_for_watermark(HEAD_BLOCK)

    def reject_call(_):
        raise RpcError("the log index is being rebuilt")

    chain._eth_getlogs = chain._eth_getblockreceipts = reject_call
    result = run_repair(indexer, "main", 500, 500)

    assert (result.returncode, "the log index is being rebuilt" in result.stderr) == (1, True), result.stderr
    assert len(indexer.api.list_events(source="Token", timeout=10)) == HEAD_BLOCK // 2
