"""Wrong, missing or scattered stored data is replaced without a wrong answer in between."""

import asyncio
import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import IncompleteRead

import pytest

from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.repair_requests import list_repair_requests
from chainfill.metastore.replica import ChainReplica
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.http import HttpError
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.verification import GroundTruthMismatchError
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.harness.ground_truth import UNDETECTABLE_OMISSION, assert_matches_ground_truth
from tests.harness.scripted_chain import RpcError, build_address, build_log

FACTORY, CHILD, LATE_CHILD = map(build_address, range(3))
CONTRACT_SOURCE = f'[sources.Contract]\nevents = ["Ping()"]\nchains.main = {{ addresses = ["{CHILD}"] }}\n'
CONFIG = """
[chains.main]
chain_id = 424242
rpc_urls = ["{url}"]

[sources.Factory]
events = ["Created(address indexed child)"]
chains.main = {{ addresses = ["{factory}"] }}

[sources.Child]
events = ["Ping()"]
factories = [{{ source = "Factory", event = "Created", parameter = "child" }}]
"""


def run_repair(indexer, chain_name, first_block, last_block):
    command = [*CHAINFILL_COMMAND, "repair", chain_name, "--data-dir", indexer.data_directory]
    command += [f"--from-block={first_block}", f"--to-block={last_block}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=180)


def read_state(indexer):
    async def read_replica():
        async with await open_metadata_store(read_store_locations(indexer.data_directory).metadata) as store:
            replica = ChainReplica(store, "sim-424242")
            await replica.synchronize()
            return replica.state

    return asyncio.run(read_replica())


def test_repair_restores_logs_that_a_provider_dropped(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0})
    chain = simulator.chain
    chain.post("provider", log_faults=[UNDETECTABLE_OMISSION])
    indexer = testbed.start_indexer(simulator.config_path)
    watermark = indexer.wait_for_paused_head(chain)["watermark"]
    with pytest.raises(GroundTruthMismatchError):
        assert_matches_ground_truth(indexer, chain)

    chain.post("provider", log_faults=[])
    result = run_repair(indexer, "sim", 0, watermark)

    assert result.returncode == 0, result.stderr
    assert_matches_ground_truth(indexer, chain)


def test_repair_fetches_the_later_events_of_a_child_that_it_finds(testbed):
    chain = testbed.start_scripted_chain(head_block=500, finality_depth=10)
    chain.add_log(20, build_log(FACTORY, "Created(address)", [CHILD]))
    for block_number, address in (30, CHILD), (300, LATE_CHILD), (495, LATE_CHILD):
        chain.add_log(block_number, build_log(address, "Ping()"))
    indexer = testbed.start_indexer(testbed.write_config(CONFIG.format(url=chain.url, factory=FACTORY)))
    indexer.wait_for_head()
    assert [event["block_number"] for event in indexer.api.list_events(timeout=10)] == [20, 30]

    chain.add_log(100, build_log(FACTORY, "Created(address)", [LATE_CHILD]))
    result = run_repair(indexer, "main", 100, 100)

    assert result.returncode == 0, result.stderr
    status = indexer.wait_for_status(lambda status: status["child_count"] == 2, "the second child")
    assert [event["block_number"] for event in indexer.api.list_events(timeout=10)] == [20, 30, 100, 300, 495]
    assert LATE_CHILD in str(status["last_error"])


@pytest.mark.parametrize(
    ("chain_name", "last_block", "message"), [("mis", 5, "Unknown chain"), ("sim", 99, "watermark")]
)
def test_repair_refuses_what_is_not_stored(testbed, chain_name, last_block, message):
    simulator = testbed.start_simulator("tiny", {"chain.block_time": 0})
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()
    result = run_repair(indexer, chain_name, 0, last_block)
    assert (result.returncode, message in result.stderr) == (1, True)


def test_lost_objects_are_fetched_again(testbed):
    simulator = testbed.start_simulator("small,nested", {"chain.block_time": 0.5, "chain.child_count": 3000})
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()
    assert indexer.stop() == 0
    paths = [path for path in (indexer.data_directory / "objects").rglob("*.*") if path.is_file()]
    assert {path.suffix for path in paths} == {".parquet", ".children"}
    for path in [*paths, *(path for path in (indexer.data_directory / "cache").rglob("*") if path.is_file())]:
        path.unlink()
    simulator.chain.run_action("mine", blocks=100)
    indexer.start()

    def compare_with_ground_truth():
        try:
            return assert_matches_ground_truth(indexer, simulator.chain)
        except (HttpError, OSError, EOFError, IncompleteRead):
            return None

    wait_until(compare_with_ground_truth, "all reads to succeed", timeout=240)


def test_unfinalized_records_leave_the_metadata_store_and_can_still_be_rolled_back(testbed):
    settings = {"chain.block_time": 0, "chain.finality_depth": 5_000, "chain.live_events_per_block": 100}
    simulator = testbed.start_simulator("small", settings)
    chain = simulator.chain
    indexer = testbed.start_indexer(simulator.config_path)
    first_head = indexer.wait_for_paused_head(chain)["watermark"]
    chain.run_action("mine", blocks=2_000)
    indexer.wait_for_paused_head(chain, timeout=240)

    def find_merged_record():
        records = read_state(indexer).records.values()
        merged = (
            record for record in records if record.has_block_counts and isinstance(record.logs, ObjectBlob)
        )
        return next((record for record in merged if record.last_block > first_head + 20), None)

    record = wait_until(find_merged_record, "an unfinalized record in the object store", timeout=60)
    wait_until(lambda: read_state(indexer).inline_bytes < 10 << 20, "the inline bytes to fall", timeout=60)
    chain.run_action("reorg", depth=chain.get_status()["head_block"] - record.last_block + 10)
    assert_matches_ground_truth(indexer, chain, timeout=240)


@pytest.mark.parametrize("stall_seconds", [0, 2])
def test_first_omission_of_an_endpoint_repairs_the_ranges_with_two_confirmations(testbed, stall_seconds):
    chain = testbed.start_scripted_chain(head_block=20_000, finality_depth=10)
    logs = [chain.add_log(number, build_log(CHILD, "Ping()")) for number in (1, 15_050, 19_990)]
    omitted_logs, get_logs = [logs[1]], chain._eth_getlogs

    def get_capped_logs(log_filter):
        if (
            "toBlock" in log_filter
            and int(log_filter["toBlock"], 16) - int(log_filter["fromBlock"], 16) >= 100
        ):
            raise RpcError("block range exceeds limit of 100")
        return [log for log in get_logs(log_filter) if log not in omitted_logs]

    chain._eth_getlogs = get_capped_logs
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + CONTRACT_SOURCE))
    indexer.wait_for_watermark(20_000)
    assert len(indexer.api.list_events(to_block=19_990, timeout=10)) == 2

    omitted_logs[:] = logs  # The next task's checks fail.
    chain.head_block += 10_000
    indexer.wait_for_status(lambda status: status["stall_reason"], "a stall")
    time.sleep(stall_seconds)
    omitted_logs.clear()

    wait_until(lambda: len(indexer.api.list_events(to_block=19_990, timeout=10)) == 3, "the omitted event")


def test_head_blocks_at_a_new_hidden_cap_are_complete_without_a_repair(testbed):
    chain = testbed.start_scripted_chain(head_block=200, finality_depth=10)
    for block_number in [*range(1, 190), *[201] * 60, *[202] * 45]:
        chain.add_log(block_number, build_log(CHILD, "Ping()"))
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + CONTRACT_SOURCE))
    indexer.wait_for_watermark(200)
    get_logs = chain._eth_getlogs
    chain._eth_getlogs = lambda log_filter: get_logs(log_filter)[:37]

    for head_block in 201, 202:
        chain.head_block = head_block
        indexer.wait_for_watermark(head_block)

    assert len(indexer.api.list_events(from_block=201, to_block=202, timeout=10)) == 105
    time.sleep(2)
    assert "Repairing blocks" not in indexer.process.read_log()


def test_blocks_that_are_known_to_lack_logs_are_refused_until_their_repair_ends(testbed):
    chain = testbed.start_scripted_chain(head_block=200, finality_depth=10)
    for block_number in [*range(1, 190), *[201] * 10]:
        chain.add_log(block_number, build_log(CHILD, "Ping()"))
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + CONTRACT_SOURCE))
    indexer.wait_for_watermark(200)
    chain.finality_depth, chain.head_block = 30, 220
    first_status = indexer.wait_for_watermark(220)
    # The node indexes these late. Only the audit's query gets them.
    for _ in range(95):
        chain.add_log(201, build_log(CHILD, "Ping()"))
    answer, reply_counter = chain.answer, itertools.count()

    def refuse_cut_block(request):
        reply = answer(request)
        is_refused = f'"blockNumber": "{hex(201)}"' in json.dumps(reply) and next(reply_counter)
        return (
            {"id": request["id"], "error": {"code": -32603, "message": "internal error"}}
            if is_refused
            else reply
        )

    chain.answer, chain.head_block = refuse_cut_block, 221
    status = indexer.wait_for_status(lambda status: status["watermark"] == 200, "a lower watermark")
    assert status["branch_epoch"] > first_status["branch_epoch"]
    indexer.kill()
    indexer.start()
    with pytest.raises(HttpError, match="incomplete_range"):
        indexer.api.list_events(to_block=201, timeout=3)
    assert len(indexer.api.list_events(to_block="finalized")) == 189

    chain.answer = answer
    assert len(indexer.api.list_events(from_block=201, to_block=202, timeout=55)) == 105


def test_repair_accepts_saved_blocks_above_a_lowered_watermark(testbed):
    chain = testbed.start_scripted_chain(head_block=500, finality_depth=10)
    chain.add_log(20, build_log(FACTORY, "Created(address)", [CHILD]))
    [ping_topic] = chain.add_log(300, build_log(LATE_CHILD, "Ping()"))["topics"]
    indexer = testbed.start_indexer(testbed.write_config(CONFIG.format(url=chain.url, factory=FACTORY)))
    indexer.wait_for_head()
    get_logs, is_released = chain._eth_getlogs, threading.Event()

    def get_logs_after_release(log_filter):
        if ping_topic in str(log_filter) and (indexer.api.get_status()["watermark"] or 0) < 100:
            is_released.wait(60)
        return get_logs(log_filter)

    async def count_requests():
        async with await open_metadata_store(read_store_locations(indexer.data_directory).metadata) as store:
            return sum(request.first_block == 200 for request in await list_repair_requests(store))

    chain._eth_getlogs = get_logs_after_release
    chain.add_log(100, build_log(FACTORY, "Created(address)", [LATE_CHILD]))
    with ThreadPoolExecutor() as executor:
        first = executor.submit(run_repair, indexer, "main", 100, 100)
        indexer.wait_for_status(lambda status: (status["watermark"] or 0) < 100, "the lowered watermark")
        second = executor.submit(run_repair, indexer, "main", 200, 201)
        wait_until(lambda: second.done() or asyncio.run(count_requests()), "the second request")
        is_released.set()

    assert [(item.result().returncode, item.result().stderr) for item in (first, second)] == [(0, "")] * 2
    assert [event["block_number"] for event in indexer.api.list_events(timeout=10)] == [20, 100, 300]


def test_repair_refuses_saved_blocks_above_the_end_block(testbed):
    chain = testbed.start_scripted_chain(head_block=500, finality_depth=10)
    chain.add_log(20, build_log(CHILD, "Ping()"))
    config = chain.format_config("main")
    indexer = testbed.start_indexer(testbed.write_config(config + CONTRACT_SOURCE))
    indexer.wait_for_head()
    apply_config(testbed, indexer, config + "end_block = 30\n" + CONTRACT_SOURCE, "--wait")

    result = run_repair(indexer, "main", 0, 35)

    assert (result.returncode, "watermark" in result.stderr) == (1, True)


def test_repair_fails_if_it_leaves_a_record_above_the_end_block(testbed):
    def format_config(end_block, sources):
        return f"{chain.format_config('main')}end_block = {end_block}\n{sources}"

    chain = testbed.start_scripted_chain(head_block=500, finality_depth=10)
    for number in 20, 60:  # Enough rows for segments, which no compaction joins during the test.
        for _ in range(2000):
            chain.add_log(number, build_log(CHILD, "Ping()"))
    sources = CONTRACT_SOURCE + CONTRACT_SOURCE.replace("Contract", "Other").replace(CHILD, LATE_CHILD)
    indexer = testbed.start_indexer(testbed.write_config(format_config(50, CONTRACT_SOURCE)))
    indexer.wait_for_watermark(50)
    for arguments in (100, CONTRACT_SOURCE), (100, sources), (30, sources):
        apply_config(testbed, indexer, format_config(*arguments), "--wait")
        indexer.wait_for_watermark(arguments[0])
    chain.remove_logs(60)

    result = run_repair(indexer, "main", 0, 100)

    if result.returncode:
        assert "above" in result.stderr
    else:
        apply_config(testbed, indexer, format_config(100, sources), "--wait")
        assert not indexer.api.get("events", from_block=60, to_block=60, limit=1, timeout=20)["events"]
