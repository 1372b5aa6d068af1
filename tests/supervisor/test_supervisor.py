"""`chainfill run` and `chainfill cluster` as process supervisors."""

import json
import os
import shutil
import signal
import subprocess
from collections import Counter

import psutil
import pytest

from chainfill.testbed.processes import CHAINFILL_COMMAND, is_running
from chainfill.testbed.waiting import wait_until
from tests.harness.configs import disable_block_check, edit_config
from tests.harness.ground_truth import assert_matches_ground_truth

pytestmark = pytest.mark.xdist_group("supervisor")


@pytest.fixture(scope="module")
def simulator(module_testbed):
    return module_testbed.start_simulator("small", scale=0.1)


def run_command(*arguments):
    return subprocess.run([*CHAINFILL_COMMAND, *map(str, arguments)], capture_output=True, text=True)


def list_pids(indexer):
    return {entry["pid"] for entry in indexer.list_processes()}


def wait_for_replacement(indexer, old_pids):
    wait_until(lambda: len(list_pids(indexer) - old_pids) == len(old_pids), "a new process for each role")


def test_cluster_restarts_every_role_and_resumes_on_another_port(testbed, simulator):
    indexer = testbed.start_indexer(simulator.config_path, "cluster", worker_count=4)
    indexer.wait_for_head()
    wait_until(lambda: len(indexer.list_processes("lookup")) == 3, "the last processes")
    entries = indexer.list_processes()
    single_roles = ("metadata", "storage", "coordinator", "worker", "api", "index", "lookup", "task")
    expected = Counter((role, f"node{index}") for role in single_roles for index in range(3))
    assert Counter((entry["role"], entry["node"]) for entry in entries) == expected + Counter(
        [("worker", "node0")]
    )
    assert all(os.path.isdir(entry["data_directory"]) for entry in entries if entry["role"] != "coordinator")
    addresses = {
        connection.laddr
        for process in [psutil.Process(indexer.process.pid), *map(psutil.Process, list_pids(indexer))]
        for connection in process.net_connections()
        if connection.status == psutil.CONN_LISTEN
    }
    assert {address.ip for address in addresses} == {"127.0.0.1"}
    assert all(indexer.port <= address.port < indexer.port + 200 for address in addresses)

    wait_for_replacement(indexer, set(indexer.signal_processes()))
    assert_matches_ground_truth(indexer, simulator.chain)
    processes = indexer.process.list_processes()
    os.kill(indexer.process.pid, signal.SIGINT)
    assert indexer.process.wait(30) == 0
    assert not any(map(is_running, processes))
    assert indexer.list_processes() == []
    assert "Traceback" not in indexer.process.read_log()

    # The empty disk makes the cold start use the members' stored peer addresses.
    shutil.rmtree(indexer.data_directory / "node0" / "metadata")
    moved = testbed.start_indexer(simulator.config_path, "cluster")
    assert (moved.data_directory, moved.port != indexer.port) == (indexer.data_directory, True)
    assert_matches_ground_truth(moved, simulator.chain)


@pytest.mark.parametrize("mode", ["run", "cluster"])
def test_no_child_outlives_a_killed_supervisor(testbed, simulator, mode):
    indexer = testbed.start_indexer(simulator.config_path, mode)
    processes = indexer.process.list_processes()
    indexer.signal_processes(signal_number=signal.SIGSTOP)
    os.kill(indexer.process.pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, processes)), "the exit of all children")
    indexer.process.wait(10)
    indexer.start().wait_for_head()


def test_killed_fork_server_is_replaced_with_the_same_config(testbed, simulator):
    config_path = testbed.write_config(simulator.config_path.read_text())
    indexer = testbed.start_indexer(config_path)
    config_path.write_text("an edit in progress")
    old_pids = list_pids(indexer)
    psutil.Process(min(old_pids)).parent().kill()
    wait_for_replacement(indexer, old_pids)
    config_path.write_text(simulator.config_path.read_text())
    assert_matches_ground_truth(indexer, simulator.chain)


def test_resumed_store_is_served_during_a_provider_outage(testbed):
    simulator = testbed.start_simulator("small", scale=0.1)
    indexer = testbed.start_indexer(simulator.config_path)
    last_block = indexer.wait_for_head()["finalized_block"]
    expected_events = indexer.api.list_events(to_block=last_block)
    indexer.stop()
    simulator.chain.post("provider", outage="silent")
    assert expected_events
    assert indexer.start().api.list_events(to_block=last_block) == expected_events


def test_api_processes_share_a_port_and_logs_are_json(testbed, simulator):
    indexer = testbed.start_indexer(
        simulator.config_path, arguments=["--api-processes=2", "--log-format=json"]
    )
    indexer.wait_for_head()

    def list_api_ports():
        processes = [psutil.Process(entry["pid"]) for entry in indexer.list_processes("api")]
        connections = [connection for process in processes for connection in process.net_connections()]
        return [
            connection.laddr.port for connection in connections if connection.status == psutil.CONN_LISTEN
        ]

    wait_until(lambda: list_api_ports() == [indexer.port] * 2, "two listeners")
    assert indexer.stop() == 0
    records = [json.loads(line) for line in indexer.process.read_log().splitlines()]
    assert {"supervisor", "node0/coordinator"} <= {record["process"] for record in records}
    assert all(record.keys() == {"time", "level", "process", "logger", "message"} for record in records)


def test_data_directory_of_another_command_is_refused(testbed, simulator):
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.stop()
    result = run_command("cluster", *indexer.arguments[1:])
    assert result.returncode == 1
    assert "was created with command `chainfill run`, not `chainfill cluster`" in result.stderr


@pytest.mark.parametrize("mode", ["run", "cluster"])
def test_restored_metadata_needs_no_second_backfill(testbed, mode):
    simulator = testbed.start_simulator("small", scale=0.1)
    indexer = testbed.start_indexer(edit_config(simulator.config_path, disable_block_check), mode)
    last_block = indexer.wait_for_head()["finalized_block"]
    arguments = (testbed.directory / "metadata.backup", "--data-dir", indexer.data_directory)
    assert run_command("backup", *arguments).returncode == 0
    assert "not empty" in run_command("restore", *arguments).stderr
    indexer.stop()
    for directory in list(indexer.data_directory.glob("metadata" if mode == "run" else "*/metadata")):
        shutil.rmtree(directory)

    stores = testbed.create_indexer(simulator.config_path, mode, arguments=["--stores-only"])
    if mode == "cluster":
        vote_count = indexer.process.read_log().count("is a voting member")
        stores.start(wait=False)
        wait_until(lambda: stores.process.read_log().count("is a voting member") >= vote_count + 3, "etcd")
    result = run_command("restore", *arguments)
    assert result.returncode == 0, result.stderr
    stores.close()

    simulator.chain.post("counters/reset")
    assert_matches_ground_truth(indexer.start(), simulator.chain)
    assert simulator.chain.get("served", to_block=last_block)["events_served"] == 0


def test_supervisor_stops_while_its_fork_server_is_paused(testbed, simulator):
    indexer = testbed.start_indexer(simulator.config_path)
    processes = indexer.process.list_processes()
    psutil.Process(min(list_pids(indexer))).parent().suspend()
    os.kill(indexer.process.pid, signal.SIGTERM)
    assert indexer.process.wait(30) == 0
    wait_until(lambda: not any(map(is_running, processes)), "the exit of all children")


def test_supervisor_stops_if_its_children_die_with_the_signal(testbed, simulator):
    indexer = testbed.start_indexer(simulator.config_path)
    supervisor = psutil.Process(indexer.process.pid)
    fork_server = psutil.Process(min(list_pids(indexer))).parent()
    supervisor.suspend()
    fork_server.kill()
    wait_until(lambda: not is_running(fork_server), "the exit of the fork server")
    supervisor.terminate()
    supervisor.resume()
    assert indexer.process.wait(30) == 0


def test_fork_server_that_is_killed_during_the_start_is_restarted(testbed, simulator):
    indexer = testbed.create_indexer(simulator.config_path).start(wait=False)
    [fork_server] = wait_until(
        psutil.Process(indexer.process.pid).children, "the fork server", interval=0.001
    )
    fork_server.kill()

    def has_started():
        indexer.process.check_running()
        return "Data directory: " in indexer.process.read_log()

    wait_until(has_started, "the start", 120)


def test_no_paused_sql_process_outlives_the_supervisor(testbed, simulator):
    indexer = testbed.start_indexer(simulator.config_path)
    indexer.wait_for_head()
    result = run_command("sql", "SELECT count(*) FROM sim.events", "--data-dir", indexer.data_directory)
    assert result.returncode == 0, result.stderr
    api_processes = [psutil.Process(entry["pid"]) for entry in indexer.list_processes("api")]
    sql_processes = [child for process in api_processes for child in process.children(recursive=True)]
    assert len(sql_processes) >= 3
    indexer.process.list_processes()  # The harness then kills them after a failure.
    for process in sql_processes:
        process.suspend()
    os.kill(indexer.process.pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, sql_processes)), "the exit of the SQL processes", 20)
