"""`chainfill apply` changes the config of a running deployment and fetches only what is missing."""

import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest

from chainfill.ingest.admission.reader import WINDOW_LOG_COUNT
from chainfill.testbed.http import HttpError
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.timeline import strip_finalized_label
from chainfill.testbed.waiting import wait_until
from tests.harness.configs import disable_block_check, edit_config, set_fetched_level
from tests.harness.ground_truth import assert_matches_ground_truth
from tests.harness.scripted_chain import RpcError, build_address, build_log

OLD_SOURCES = ["V2Factory", "V2Pair", "V3Factory", "V3Pool"]


def remove_tables(config, *names):
    tables = re.split(r"(?m)^(?=\[)", config)
    return "".join(table for table in tables if not table.startswith(tuple(f"[{name}]" for name in names)))


def apply_config(testbed, indexer, config, *arguments):
    path = testbed.directory / "applied.toml"
    path.write_text(config)
    command = [*CHAINFILL_COMMAND, "apply", path, "--data-dir", indexer.data_directory, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=180)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_adding_a_factory_keeps_other_sources_through_a_crash_and_a_reorg(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0.5})
    chain, full_config = simulator.chain, set_fetched_level(simulator.config_path.read_text())
    path = testbed.directory / "first.toml"
    path.write_text(remove_tables(full_config, "sources.LendingProvider", "sources.LendingPool"))
    indexer = testbed.start_cluster(path)
    finalized_block = indexer.wait_for_head()["finalized_block"]
    for node_index in range(len(indexer.api_urls)):  # One that compiles a kernel listens seconds later.
        indexer.wait_for_status(bool, f"the first status of node {node_index}", node_index=node_index)
    block_range = {"from_block": finalized_block - 200, "to_block": finalized_block}
    expected_events = chain.list_events(source=OLD_SOURCES, **block_range)
    is_finished = threading.Event()

    def query_old_sources(client):
        answer_count = 0
        while not is_finished.wait(0.05):
            events = client.list_events(source=OLD_SOURCES, **block_range)
            assert list(map(strip_finalized_label, events)) == expected_events
            assert client.get("events", source="V2Pair", to_block="watermark", order="desc", timeout=10)[
                "events"
            ]
            answer_count += 1
        return answer_count

    chain.post("counters/reset")
    chain.post(
        "provider", stalls=[{"first_block": 9_000, "last_block": 9_000, "seconds": 3600, "target": "events"}]
    )
    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(query_old_sources, client) for client in indexer.get_clients()]
        try:
            assert "is backfilling" in apply_config(testbed, indexer, full_config)
            wait_until(
                lambda: chain.get("counters")["stalled_requests"], "the new source's fetch", timeout=60
            )
            indexer.wait_for_status(lambda status: status["pending_config_version"], "the pending config")
            with pytest.raises(HttpError, match="incomplete_range"):
                indexer.api.get("events", source="LendingPool", to_block=finalized_block, timeout=0)
            indexer.signal_processes("coordinator")
            indexer.signal_processes("worker")
            chain.run_action("reorg", depth=10)
            indexer.wait_for_status(lambda _: indexer.api.count_rollbacks() > 0, "the rollback")
            chain.post("provider", stalls=[])
            indexer.wait_for_head()
        finally:
            is_finished.set()
        assert all(reader.result() > 0 for reader in readers)

    assert_matches_ground_truth(indexer, chain)
    # The counts below take thousands of requests, during which the recheck would start and read every source.
    assert indexer.stop() == 0
    # The crash repeats part of the new source. Either old pool source would exceed the bound by itself.
    counts = chain.get("truth", to_block=finalized_block)["source_counts"]
    served_count = chain.get("served", to_block=finalized_block)["events_served"]
    assert counts["LendingPool"] <= served_count < min(counts["V2Pair"], counts["V3Pool"])
    # The simulator counts by block, so no log may be served from a block without an event of the new sources.
    new_events = chain.list_events(source=["LendingProvider", "LendingPool"], to_block=finalized_block)
    bounds = [*sorted({event["block_number"] for event in new_events}), finalized_block + 1]
    gaps = [{"from_block": low + 1, "to_block": high - 1} for low, high in pairwise(bounds) if high > low + 1]
    stored_count = sum(chain.get("truth", **gap)["event_count"] for gap in gaps)
    # Admission reads all logs of a few windows, however long the chain is.
    assert (
        sum(chain.get("served", **gap)["events_served"] for gap in gaps)
        < 8 * WINDOW_LOG_COUNT
        < stored_count / 4
    )


def test_renaming_removing_and_restoring_sources_fetch_nothing(testbed):
    simulator = testbed.start_simulator("small", {"chain.block_time": 0})
    chain, config = simulator.chain, edit_config(simulator.config_path, disable_block_check).read_text()
    indexer = testbed.start_indexer(simulator.config_path)
    status = indexer.wait_for_paused_head(chain)
    chain.post("counters/reset")

    renamed = config.replace("[sources.V2Pair]", "[sources.Pair]").replace("reserve0", "balance0")
    apply_config(testbed, indexer, renamed, "--wait")
    indexer.wait_for_head()
    [event] = indexer.api.get("events", source="Pair", event="Sync", limit=1, timeout=10)["events"]
    assert set(event["args"]) == {"balance0", "reserve1"}

    output = apply_config(testbed, indexer, remove_tables(config, "sources.V2Pair"), "--wait")
    assert output.startswith("sim: source Pair removed.") and output.endswith("is active.\n")
    expected_count = status["event_count"] - chain.get("truth")["source_counts"]["V2Pair"]
    indexer.wait_for_status(lambda status: status["event_count"] == expected_count, "the smaller count")

    # The file is unchanged, so a restart keeps the applied config.
    assert indexer.stop() == 0
    assert indexer.start().wait_for_head()["event_count"] == expected_count

    apply_config(testbed, indexer, config, "--wait")
    indexer.wait_for_status(
        lambda restored: restored["event_count"] == status["event_count"], "the full count"
    )
    assert_matches_ground_truth(indexer, chain)
    assert chain.get("counters")["calls_by_method"].get("eth_getLogs", 0) == 0


def test_adding_a_chain(testbed):
    simulator = testbed.start_simulator("six-chains", {"chain.reorg_interval": 0}, scale=0.02)
    config = simulator.config_path.read_text()
    path = testbed.directory / "first.toml"
    path.write_text(re.sub(r"(?m)^chains\.base = .*$", "", remove_tables(config, "chains.base")))
    indexer = testbed.start_indexer(path)
    indexer.wait_for_head()
    assert indexer.get_clients("base")[0].get_status() is None

    [base] = [chain for chain in simulator.chains if chain.chain == "base"]
    head_block = base.get_status()["head_block"]

    apply_config(testbed, indexer, config, "--wait")

    assert indexer.get_clients("base")[0].get_status()["watermark"] >= head_block
    assert_matches_ground_truth(indexer, base)


@pytest.mark.parametrize("keeps_failing_endpoint", [False, True])
def test_running_tasks_move_to_an_applied_endpoint(testbed, keeps_failing_endpoint):
    failing, working = (testbed.start_scripted_chain(head_block=500, finality_depth=10) for _ in range(2))
    contract = build_address("contract")
    working.add_log(20, build_log(contract, "Ping()"))

    def refuse_logs(_log_filter):
        raise RpcError("monthly capacity limit exceeded")

    failing._eth_getlogs = refuse_logs
    config = failing.format_config("main")
    config += f'[sources.Contract]\nevents = ["Ping()"]\nchains.main = {{ addresses = ["{contract}"] }}\n'
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_status(lambda status: status["stall_reason"], "the stall")

    urls = [failing.url] * keeps_failing_endpoint + [working.url]
    apply_config(testbed, indexer, config.replace(failing.url, '", "'.join(urls)))

    indexer.wait_for_watermark(500, timeout=60)
    assert [event["block_number"] for event in indexer.api.list_events(to_block=490)] == [20]
