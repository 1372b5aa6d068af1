"""Objects that are missing for a while and return unchanged cost no saved row, and leave no stall."""

import contextlib
import os
import shutil
import subprocess
import time

import pytest

from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_prune import ORACLE, TOKEN, format_source, run_prune
from tests.harness.configs import disable_block_check
from tests.harness.scripted_chain import RpcError, build_address, build_log

HEAD_BLOCK = 3_000
FACTORY, LATE_CHILD = build_address("factory"), build_address("late child")
FACTORY_SOURCES = f"""
[sources.Factory]
events = ["Created(address indexed child)"]
chains.main = {{ addresses = ["{FACTORY}"] }}

[sources.Child]
events = ["Note(bytes value)"]
factories = [{{ source = "Factory", event = "Created", parameter = "child" }}]
"""


def start_chain(testbed, *addresses):
    """Its logs are too large to be stored inline."""
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for number in range(10, HEAD_BLOCK - 10, 10):
        for address in addresses:
            chain.add_log(
                number, build_log(address, "Note(bytes)", types=["bytes"], values=[os.urandom(4_000)])
            )
    return chain


def prune_history(chain, first_block):
    def get_recent_logs(log_filter):
        if int(log_filter.get("fromBlock", hex(first_block)), 16) < first_block:
            raise RpcError("history has been pruned for this block")
        return get_logs(log_filter)

    get_logs, chain._eth_getlogs = chain._eth_getlogs, get_recent_logs


def intercept_log_requests(chain, block_number, callback, requires_address=False):
    """Call `callback` before each response that has the logs of a range with `block_number`."""

    def answer_request(request):
        for log_filter in request["params"] if request["method"] == "eth_getLogs" else ():
            if (log_filter.get("address") or not requires_address) and (
                int(log_filter.get("fromBlock", "0x0"), 16)
                <= block_number
                <= int(log_filter.get("toBlock", "0x0"), 16)
            ):
                callback()
        return answer(request)

    answer, chain.answer = chain.answer, answer_request


@contextlib.contextmanager
def hide_objects(indexer):
    directory = indexer.data_directory / "objects"
    hidden = directory.rename(directory.with_name("hidden"))
    yield
    shutil.copytree(hidden, directory, dirs_exist_ok=True)


def wait_for_log(indexer, text):
    wait_until(lambda: text in indexer.process.read_log(), f"{text!r} in the log")


def report_damage(indexer, **parameters):
    def is_repairing():
        indexer.api.get_if_available("events", timeout=0, **parameters)
        return "Repairing main" in indexer.process.read_log()

    wait_until(is_repairing, "the start of a repair", interval=0.5)


def test_deep_reorg_waits_for_the_segment_that_it_cuts(testbed):
    chain = start_chain(testbed, TOKEN)
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(disable_block_check(config)))
    indexer.wait_for_watermark(HEAD_BLOCK)
    expected = indexer.api.list_events(to_block=2_000, timeout=10)

    with hide_objects(indexer):
        chain.reorganize(HEAD_BLOCK - 50)
        indexer.wait_for_status(
            lambda status: (
                indexer.api.count_rollbacks() or "waits for object" in (status["stall_reason"] or "")
            ),
            "a rollback or its delay",
        )
        # The repair that this requests finds no endpoint on the stored branch, which is not the cause.
        report_damage(indexer, to_block=2_000)
        end_time = time.monotonic() + 25
        while time.monotonic() < end_time:
            assert "waits for object" in indexer.api.get_status()["stall_reason"]
            time.sleep(0.5)
        assert indexer.api.count_rollbacks() == 0

    indexer.wait_for_status(lambda _: indexer.api.count_rollbacks(), "the rollback")
    assert indexer.api.list_events(to_block=2_000, timeout=0) == expected


def test_segment_that_returns_ends_its_repair_and_its_stall(testbed):
    chain = start_chain(testbed, TOKEN)
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    prune_history(chain, 2_900)

    with hide_objects(indexer):
        report_damage(indexer, to_block=2_000)
        indexer.wait_for_status(lambda status: status["stall_reason"], "a stall")

    indexer.wait_for_status(lambda status: status["state"] == "live", "the end of the stall", 60)
    assert len(indexer.api.list_events(to_block=2_000, timeout=0)) == 200


def test_removed_source_keeps_its_rows_in_a_segment_that_returns(testbed):
    chain = start_chain(testbed, TOKEN, ORACLE)
    config = chain.format_config("main") + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config + format_source("Oracle", ORACLE, "main")))
    indexer.wait_for_watermark(HEAD_BLOCK)
    apply_config(testbed, indexer, config, "--wait")
    listing = run_prune(indexer).partition(",")[0]

    with hide_objects(indexer):
        report_damage(indexer, to_block=2_000)
        wait_until(lambda: indexer.api.get_if_available("events", to_block=2_000), "the replacement")
        # Its request is served after the one for the object.
        command = [*CHAINFILL_COMMAND, "repair", "main", "--data-dir", indexer.data_directory]
        subprocess.run([*command, f"--from-block={HEAD_BLOCK}", f"--to-block={HEAD_BLOCK}"], check=True)

    assert run_prune(indexer).partition(",")[0] == listing == "main: 298 events"


def test_omitted_child_discards_no_row_below_its_creation(testbed):
    chain = start_chain(testbed, TOKEN)
    chain.add_log(1, build_log(FACTORY, "Created(address)", [TOKEN]))
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + FACTORY_SOURCES))
    indexer.wait_for_watermark(HEAD_BLOCK)
    chain.add_log(2_505, build_log(FACTORY, "Created(address)", [LATE_CHILD]))
    command = [*CHAINFILL_COMMAND, "repair", "main", "--data-dir", indexer.data_directory]

    with hide_objects(indexer):
        repair = subprocess.Popen([*command, "--from-block=2505", "--to-block=2505"])
        testbed.call_on_exit(repair.kill)
        wait_for_log(indexer, "Cannot discard the blocks from 2505 on")

    assert repair.wait(120) == 0
    assert indexer.api.get_status()["last_error"].endswith("fetched again from block 2505")


def start_with_timestamp_pages(testbed):
    simulator = testbed.start_simulator("small,timestamps-absent", {"chain.block_time": 0})
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()
    indexer.wait_for_status(
        lambda status: status["timestamp_frontier"] == status["watermark"], "all timestamps"
    )
    return simulator, indexer


def test_repair_waits_for_the_timestamps_that_it_has_to_check(testbed):
    _, indexer = start_with_timestamp_pages(testbed)
    indexer.stop()
    paths = list((indexer.data_directory / "objects").rglob("*.timestamps"))
    for path in paths:
        path.rename(testbed.directory / path.name)
        path.mkdir()  # A read of it fails, as in an outage.
    indexer.start()
    command = [*CHAINFILL_COMMAND, "repair", "sim", "--data-dir", indexer.data_directory]
    repair = subprocess.Popen([*command, "--from-block=100", "--to-block=200"])
    testbed.call_on_exit(repair.kill)

    wait_until(
        lambda: indexer.process.read_log().count("Cannot update the timestamps") >= 4, "repeated reads"
    )
    assert repair.poll() is None
    for path in paths:
        path.rmdir()
        (testbed.directory / path.name).rename(path)
    assert repair.wait(120) == 0


def test_timestamp_page_that_returns_needs_no_provider(testbed):
    simulator, indexer = start_with_timestamp_pages(testbed)
    expected = indexer.api.list_events(to_block=1_000, timeout=10)
    simulator.close()
    indexer.stop()
    paths = list((indexer.data_directory / "objects").rglob("*.timestamps"))
    for path in paths:
        path.rename(testbed.directory / path.name)
    indexer.start()

    def is_repairing():
        indexer.api.get_if_available("events", to_block=1_000, timeout=0)
        return ".timestamps of chain" in indexer.process.read_log()

    wait_until(is_repairing, "the start of a repair", interval=0.5)
    for path in paths:
        (testbed.directory / path.name).rename(path)
    assert indexer.api.list_events(to_block=1_000, timeout=0) == expected


@pytest.mark.parametrize("is_finalized", [True, False])
def test_lost_children_are_fetched_again_from_a_slow_provider(testbed, is_finalized):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    config_path = testbed.write_config(chain.format_config("main") + FACTORY_SOURCES)
    if not is_finalized:
        indexer = testbed.start_indexer(config_path)
        indexer.wait_for_watermark(100)
    for index in range(10_000):
        chain.add_log(101, build_log(FACTORY, "Created(address)", [build_address(index)]))
    chain.head_block = 200 if is_finalized else 101
    if is_finalized:
        indexer = testbed.start_indexer(config_path)
    indexer.wait_for_watermark(chain.head_block)
    indexer.stop()
    (path,) = (indexer.data_directory / "objects").rglob("*.children")
    path.unlink()

    intercept_log_requests(chain, 150, lambda: time.sleep(2))
    chain.head_block += 1
    chain.add_log(chain.head_block, build_log(build_address(0), "Note(bytes)", types=["bytes"], values=[b""]))
    indexer.start().wait_for_watermark(chain.head_block)
    assert len(indexer.api.list_events(from_block=chain.head_block, timeout=10)) == 1
