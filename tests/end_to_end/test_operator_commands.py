"""A command exits with 0 only when its work is done, and ends when it cannot be done."""

import asyncio
import signal
import subprocess
import threading
import time

import msgspec
import pytest

from chainfill.coordinator.maintenance.scrubbing import ScrubPosition
from chainfill.metastore.connect import open_metadata_store
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_prune import ORACLE, TOKEN, format_source, measure_objects, run_prune
from tests.end_to_end.test_storage_faults import HEAD_BLOCK, intercept_log_requests, start_chain, wait_for_log
from tests.harness.configs import disable_block_check
from tests.harness.scripted_chain import build_log


def start_command(testbed, indexer, *arguments):
    command = [*CHAINFILL_COMMAND, *arguments, "--data-dir", indexer.data_directory]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    testbed.call_on_exit(process.kill)
    return process


def start_two_chains(testbed, chain):
    """Return the indexer, its config, and the config without the chain `main`."""
    other = testbed.start_scripted_chain(head_block=50, chain_id=7)
    short_config = other.format_config("other") + format_source("Other", TOKEN, "other")
    config = chain.format_config("main") + format_source("Token", TOKEN, "main") + short_config
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    return indexer, config, short_config


def test_repair_of_a_removed_chain_fails_and_goes_on_when_the_chain_returns(testbed):
    chain = start_chain(testbed, TOKEN)
    indexer, config, short_config = start_two_chains(testbed, chain)
    chain.add_log(1_005, build_log(TOKEN, "Note(bytes)", types=["bytes"], values=[b"omitted"]))
    is_released = threading.Event()
    testbed.call_on_exit(is_released.set)
    intercept_log_requests(chain, 1_005, is_released.wait)
    repair = start_command(testbed, indexer, "repair", "main", "--from-block=1005", "--to-block=1005")
    wait_for_log(indexer, "Repairing blocks 1005")

    apply_config(testbed, indexer, short_config)
    assert (repair.wait(60), "removed chain" in repair.stdout.read()) == (1, True)

    is_released.set()
    apply_config(testbed, indexer, config, "--wait")
    wait_until(
        lambda: (indexer.api.get_if_available("events", from_block=1_005, to_block=1_005) or {}).get(
            "events"
        ),
        "the repaired event",
    )


def test_repair_ends_although_no_leader_lasts_for_a_whole_fetch(testbed):
    chain = start_chain(testbed, TOKEN)
    # The block check could add the log in place of the repair.
    config = disable_block_check(chain.format_config("main")) + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    saved_count = indexer.wait_for_watermark(HEAD_BLOCK)["saved_event_count"]
    chain.add_log(1_005, build_log(TOKEN, "Note(bytes)", types=["bytes"], values=[b"omitted"]))
    kill_counts = []

    def kill_leader():
        if indexer.api.get_status()["saved_event_count"] == saved_count:
            time.sleep(2.5)  # The leader saves its progress once a second.
            kill_counts.append(len(indexer.signal_processes("coordinator", signal_number=signal.SIGKILL)))

    # Each new leader's probe may read the block too, but without an address.
    intercept_log_requests(chain, 1_005, kill_leader, requires_address=True)
    repair = start_command(testbed, indexer, "repair", "main", "--from-block=1005", "--to-block=1005")

    assert repair.wait(120) == 0, repair.stdout.read()
    assert sum(kill_counts) >= 2
    assert len(indexer.api.list_events(from_block=1_005, to_block=1_005, timeout=10)) == 1


def test_apply_waits_for_the_present_head_of_a_chain_that_returns(testbed):
    chain = start_chain(testbed, TOKEN)
    indexer, config, short_config = start_two_chains(testbed, chain)
    apply_config(testbed, indexer, short_config)
    wait_until(lambda: indexer.api.get_status() is None, "the removal of the chain")
    time.sleep(2)
    chain.head_block += 20_000
    indexer.signal_processes("coordinator", signal_number=signal.SIGSTOP)

    command = start_command(testbed, indexer, "apply", testbed.write_config(config), "--wait")
    assert "chain added" in command.stdout.readline()
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(4)
    indexer.signal_processes("coordinator", signal_number=signal.SIGCONT)
    assert command.wait(120) == 0

    status = indexer.wait_for_status(lambda status: status["watermark"], "a status")
    assert status["watermark"] >= chain.head_block - 1_000


def test_prune_of_a_removed_chain_passes_an_unfinished_prune_of_its_source(testbed):
    chain, other = (
        start_chain(testbed, TOKEN, ORACLE),
        testbed.start_scripted_chain(head_block=50, chain_id=7),
    )
    short_config = other.format_config("other") + format_source("Other", TOKEN, "other")
    short_config += "[api]\nsql_timeout_seconds = 5\n"
    config = chain.format_config("main") + format_source("Token", TOKEN, "main") + short_config
    indexer = testbed.start_indexer(testbed.write_config(config + format_source("Oracle", ORACLE, "main")))
    indexer.wait_for_watermark(HEAD_BLOCK)
    apply_config(testbed, indexer, config, "--wait")
    indexer.signal_processes("worker", signal_number=signal.SIGSTOP)
    run_prune(indexer, "--yes")
    wait_until(lambda: run_prune(indexer) == "Nothing to prune.\n", "the removal of the source's rows")
    apply_config(testbed, indexer, short_config)

    assert "The space is free" in run_prune(indexer, "--yes", "--wait")
    assert measure_objects(indexer) == 0
    indexer.signal_processes("worker", signal_number=signal.SIGCONT)


def test_complete_chain_reports_a_deep_reorg_but_no_provider_outage(testbed):
    chain = start_chain(testbed, TOKEN)
    config = chain.format_config("main") + "end_block = 2900\n" + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_status(lambda status: status["state"] == "complete", "the end of the backfill")

    answer = chain.answer
    chain.answer = lambda request: {
        "id": request["id"],
        "error": {"code": -32603, "message": "internal error"},
    }
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        assert indexer.api.get_status()["state"] == "complete"
        time.sleep(0.2)
    chain.reorganize(1_000)
    chain.head_block += 1
    chain.answer = answer

    status = indexer.wait_for_status(
        lambda status: "accept-reorg" in (status["stall_reason"] or ""), "a stall"
    )
    assert status["state"] == "stalled"
    command = start_command(
        testbed, indexer, *status["stall_reason"].split("`chainfill ")[-1].split("`")[0].split()
    )
    assert command.wait(60) == 0, command.stdout.read()
    assert indexer.api.get_status()["branch_epoch"] > status["branch_epoch"]


def test_repair_command_of_a_stall_works_above_a_lowered_end_block(testbed):
    chain = start_chain(testbed, TOKEN)
    config = chain.format_config("main") + "{}" + format_source("Token", TOKEN, "main")
    indexer = testbed.start_indexer(testbed.write_config(config.replace("{}", "")))
    indexer.wait_for_watermark(HEAD_BLOCK)
    apply_config(testbed, indexer, config.replace("{}", "end_block = 2005\n"), "--wait")
    chain.remove_logs(2_000)
    for path in (indexer.data_directory / "objects").rglob("*.parquet"):
        path.unlink()

    def get_repair_command(status):
        indexer.api.get_if_available("events", from_block=2_000, to_block=2_000, timeout=0)
        return (status["stall_reason"] or "").partition("`chainfill ")[2].rstrip("`").split()

    arguments = get_repair_command(indexer.wait_for_status(get_repair_command, "a stall with a command"))
    assert int(arguments[-1]) > 2_005
    command = start_command(testbed, indexer, *arguments)
    assert command.wait(60) == 0, command.stdout.read()
    assert indexer.api.list_events(from_block=2_000, to_block=2_000, timeout=10) == []


def test_removed_chain_is_scrubbed(testbed):
    async def schedule_scrub():
        async with await open_metadata_store(read_store_locations(indexer.data_directory).metadata) as store:
            await store.transact({}, {"scrub/main-424242": msgspec.msgpack.encode(ScrubPosition(0))})

    indexer, _, short_config = start_two_chains(testbed, start_chain(testbed, TOKEN))
    apply_config(testbed, indexer, short_config)
    indexer.stop()
    for path in (indexer.data_directory / "objects").rglob("*.parquet"):
        path.write_bytes(b"damaged")
    asyncio.run(schedule_scrub())
    indexer.start(wait=False)
    wait_for_log(indexer, "Scrubbing found damage on chain main-424242")
