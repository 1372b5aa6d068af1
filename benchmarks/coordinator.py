"""Load real coordinators and etcd with the metadata of 20 billion events, from SIMULATED workers.

The workers first fill most of the store at once, and then take a permit for each call at a fixed pace while
the leader's CPU time is measured. The leader is then paused to time a failover. After the backfill, API
processes are started, and the recheck is measured.

    python -m benchmarks.coordinator --workers 1000 --storage-nodes 150 --calls-per-second 5000
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import re
import socket
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from statistics import median

import psutil
import uvloop

from benchmarks.simulated_cluster import (
    BLOCK_COUNT,
    CHAIN_KEY,
    EVENT_COUNT,
    EVENTS_PER_CALL,
    TASKS_PER_WORKER,
    run_storage_nodes,
    run_workers,
)
from chainfill.api.server import run_api
from chainfill.coordinator.scheduling.task_sizer import TASK_CALLS
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.coordinators import read_table
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.storage_nodes import list_storage_nodes
from chainfill.query.views.config import load_config
from chainfill.query.warm_up import warm_up
from chainfill.settings import ProcessSettings
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.waiting import wait_until

TIMEOUT_SECONDS = 800
RAMP_SECONDS = 15
RECONNECTION_SECONDS = 20
"""A process that simulates over a hundred workers can't fill the store during their TLS handshakes."""
WORKER_PROCESS_COUNT = 8
STORAGE_PROCESS_COUNT = 3
WORKERS_PER_NODE = 7
METADATA_NODES = ("m0", "m1", "m2")
API_START_COUNT = 3
HEAD_BLOCK_COUNT = 40
ENVIRONMENT = {"CHAINFILL_SECRET": "a-secret-of-the-coordinator-benchmark"}


def run_coroutine(function, *arguments):
    uvloop.run(function(*arguments))


def start_process(start_method, function, *arguments):
    context = multiprocessing.get_context(start_method)
    process = context.Process(target=run_coroutine, args=(function, *arguments), daemon=True)
    process.start()
    return process


def describe_memory(process):
    peak_kib = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]
    memory = process.memory_full_info()
    return f"{memory.rss >> 20} MiB resident, {int(peak_kib) >> 10} at the peak, {memory.uss >> 20} private"


def print_row(name, value):
    print(f"{name + ':':<26}{value}", flush=True)


class Measurement:
    def __init__(self, options, directory, store):
        self._options, self._directory, self._store = options, directory, store
        self._replica = ChainReplica(store, CHAIN_KEY)
        context = multiprocessing.get_context("spawn")
        self._call_seconds = context.RawValue("d")
        self._call_counts = [context.RawValue("q") for _ in range(WORKER_PROCESS_COUNT)]

    async def start_nodes(self, settings):
        indexes = range(self._options.storage_nodes)
        for index in range(STORAGE_PROCESS_COUNT):
            arguments = settings, indexes[index::STORAGE_PROCESS_COUNT], self._options.log_readers
            start_process("spawn", run_storage_nodes, *arguments)
        while len(await list_storage_nodes(self._store)) < len(indexes):
            await asyncio.sleep(0.5)
        names = [f"w{index // WORKERS_PER_NODE}/worker{index}" for index in range(self._options.workers)]
        for index, count in enumerate(self._call_counts):
            arguments = settings, names[index::WORKER_PROCESS_COUNT], self._call_seconds, count
            start_process("spawn", run_workers, *arguments)

    async def measure_backfill(self):
        options = self._options
        paced_seconds = RAMP_SECONDS + options.seconds + RECONNECTION_SECONDS
        paced_event_count = options.calls_per_second * EVENTS_PER_CALL * paced_seconds
        paced_event_count += 2 * options.workers * TASKS_PER_WORKER * TASK_CALLS * EVENTS_PER_CALL
        await self._wait_for_state(lambda: self._count_events() >= EVENT_COUNT - paced_event_count)
        self._pace_calls()
        await asyncio.sleep(RAMP_SECONDS)
        await self._measure_load("backfill")
        if options.failover:
            await self._measure_failover()
            await asyncio.sleep(RECONNECTION_SECONDS)
        self._call_seconds.value = 0
        await self._wait_for_state(lambda: self._get_watermark() >= self._replica.state.backfill_end_block)
        self._pace_calls()
        record_count = len(self._replica.state.records)
        print_row("records", f"{record_count} for {self._count_events() / 1e9:.1f} billion events")
        sizes = [path.stat().st_size for path in self._directory.glob("m*/metadata/**/snap/db")]
        print_row("etcd database", f"{max(sizes) >> 20} MiB")

    async def measure_recheck(self):
        call_count = self._count_calls()
        await self._wait_for_state(lambda: self._count_calls() > call_count)
        await asyncio.sleep(RAMP_SECONDS)
        await self._measure_load("recheck")

    def _pace_calls(self):
        self._call_seconds.value = self._options.workers * TASKS_PER_WORKER / self._options.calls_per_second

    def _count_calls(self):
        return sum(count.value for count in self._call_counts)

    def _count_events(self):
        state = self._replica.state
        return state.get_snapshot(state.definition).saved_event_count if state.definition else 0

    def _get_watermark(self):
        return self._replica.state.get_watermark(self._replica.state.definition) or 0

    async def _wait_for_state(self, predicate):
        while not predicate():
            await asyncio.sleep(0.5)
            await self._replica.synchronize()

    def _list_processes(self, role, nodes=METADATA_NODES):
        entries = (json.loads((self._directory / node / "processes.json").read_text()) for node in nodes)
        return [psutil.Process(item["pid"]) for items in entries for item in items if item["role"] == role]

    async def _find_leader(self):
        assignment = (await read_table(self._store)).chains[CHAIN_KEY]
        return self._list_processes("coordinator", [assignment.node])[0], assignment.term

    async def _measure_load(self, phase):
        def read_counters():
            seconds = [sum(sum(item.cpu_times()[:2]) for item in group) for group in groups]
            return [self._count_calls(), *seconds]

        leader, term = await self._find_leader()
        standby = next(item for item in self._list_processes("coordinator") if item != leader)
        groups = [[leader], [standby], self._list_processes("metadata")]
        print_row(phase, f"measuring process {leader.pid} in term {term}")
        start_time, before = time.monotonic(), read_counters()
        await asyncio.sleep(self._options.seconds)
        seconds = time.monotonic() - start_time
        rates = [(end - start) / seconds for start, end in zip(before, read_counters(), strict=True)]
        print_row("  calls a second", f"{rates[0]:.0f}")
        print_row("  leader", f"{rates[1]:.2f} cores, {describe_memory(leader)}")
        print_row("  standby", f"{rates[2]:.2f} cores, {describe_memory(standby)}")
        print_row("  etcd", f"{rates[3]:.2f} cores for its three members")

    async def _measure_failover(self):
        await self._replica.synchronize()
        leader, _ = await self._find_leader()
        leader.suspend()
        start_time = time.monotonic()
        try:
            await asyncio.sleep(0.5)
            await self._replica.synchronize()
            record_count = len(self._replica.state.records)
            while len(self._replica.state.records) == record_count:
                await self._replica.log.wait_for_entries(self._replica.state.sequence, 0.1)
                await self._replica.synchronize()
            print_row("failover to a commit", f"{time.monotonic() - start_time:.1f} s")
        finally:
            leader.resume()


async def serve_api(settings, config_path):
    await run_api(settings, load_config(config_path))


def measure_api_starts(settings, config_path, chain):
    """Each is forked from a process with loaded kernels, as under the supervisor, and has an empty cache."""
    warm_up()
    client = ApiClient(f"http://127.0.0.1:{settings.port}", "sim")
    for index in range(API_START_COUNT):
        own_settings = replace(settings, cache_directory=settings.cache_directory / f"api{index}")
        start_time, process = time.monotonic(), start_process("fork", serve_api, own_settings, config_path)
        wait_until(
            lambda: client.get_if_available("sources") if is_listening(settings.port) else None, "the API"
        )
        start_seconds = time.monotonic() - start_time
        wait_until(lambda: (client.get_status() or {}).get("child_count"), "the children")
        seconds, memory = time.monotonic() - start_time, describe_memory(psutil.Process(process.pid))
        print_row(
            "API process", f"answers after {start_seconds:.2f} s, counts after {seconds:.2f} s; {memory}"
        )
        if index == API_START_COUNT - 1:
            measure_api_at_head(psutil.Process(process.pid), client, chain)
        process.kill()
        process.join()


def measure_api_at_head(process, client, chain):
    start_cpu, latencies = sum(process.cpu_times()[:2]), []
    for _ in range(HEAD_BLOCK_COUNT):
        chain.run_action("mine", blocks=1)
        time.sleep(0.25)
        start_time, status = time.monotonic(), client.get_status()
        latencies.append(time.monotonic() - start_time)
    cpu_ms = 1000 * (sum(process.cpu_times()[:2]) - start_cpu) / HEAD_BLOCK_COUNT
    summary = (
        f"{cpu_ms:.1f} CPU ms for a new block and a status, which takes {1000 * median(latencies):.1f} ms"
    )
    print_row(f"  while {status['state']}", summary)


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


async def run_measurements(options, directory, settings, api_port, simulator):
    async with await open_metadata_store(settings.metadata) as store:
        measurement = Measurement(options, directory, store)
        await measurement.start_nodes(settings)
        await measurement.measure_backfill()
        process = multiprocessing.get_context("spawn").Process(
            target=measure_api_starts,
            args=(replace(settings, port=api_port), simulator.config_path, simulator.chain),
        )
        process.start()
        await asyncio.to_thread(process.join)
        await measurement.measure_recheck()


def start_coordinators(stack, directory, config_path, first_port):
    """Return the settings of the simulated nodes' processes."""
    peers = ",".join(f"{name}=127.0.0.1:{first_port + index}" for index, name in enumerate(METADATA_NODES))
    storage_peers = ",".join(f"s{index}=127.0.0.1:{first_port + 10 + index}" for index in range(3))
    for name in METADATA_NODES:
        command = [*CHAINFILL_COMMAND, "node", config_path, "--name", name, "--data-dir", directory / name]
        command += ["--peers", peers, "--storage-peers", storage_peers, "--roles", "metadata,coordinator"]
        node = BackgroundProcess(command, directory / f"{name}.log", ENVIRONMENT)
        stack.callback(node.kill)
    wait_until(
        lambda: any("leads term" in path.read_text() for path in directory.glob("m*.log")), "a leader", 300
    )
    stores = read_store_locations(directory / METADATA_NODES[0])
    return ProcessSettings(
        "api",
        "api/api0",
        stores.metadata,
        stores.objects,
        stores.replication_factor,
        directory / "cache",
        directory / "disks",
        stores.objects.tls,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--storage-nodes", type=int, default=150)
    parser.add_argument("--log-readers", type=int, default=150, help="storage nodes that follow the log")
    parser.add_argument("--calls-per-second", type=float, default=5000, help="of all workers together")
    parser.add_argument("--no-failover", dest="failover", action="store_false", help="for under 8 cores")
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    settings = {"chain.block_count": BLOCK_COUNT, "chain.event_count": 1000, "chain.block_time": 0}
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        simulator = stack.enter_context(Simulator(directory, "small", settings))
        ports = PortRange()
        process_settings = start_coordinators(stack, directory, simulator.config_path, ports.first_port)
        measurements = run_measurements(
            options, directory, process_settings, ports.first_port + 15, simulator
        )
        try:
            uvloop.run(asyncio.wait_for(measurements, TIMEOUT_SECONDS))
        finally:
            for child in multiprocessing.active_children():
                child.kill()


if __name__ == "__main__":
    main()
