"""Follows many chains on three nodes, and measures the start, each block's delay, the CPU and a failover.

    python -m benchmarks.many_chains [--chain-count 50] [--fault kill|slow-cpu|slow-etcd|apply]

Half of the chains have 0.25 s blocks and half 2 s blocks, with 20 events each. A block's delay runs from the
time at which the simulator shows it until a stream delivers it. Each chain's digest is checked at the end.
"""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import re
import secrets
import signal
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Literal

import aiohttp
import numpy as np
import psutil
import typer
import uvloop

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.simulator import SimulatorClient
from chainfill.testbed.verification import verify_ranges
from chainfill.testbed.waiting import wait_until

BLOCK_COUNT = 2000
CHAIN_SETTINGS = [
    f"block_count={BLOCK_COUNT}",
    "event_count=10000",
    "child_count=100",
    "live_events_per_block=20",
]
NODE_COUNT = 3
SETTLE_SECONDS = 5
STEADY_READS_PER_SECOND = 20
FAULT_READ_INTERVAL_SECONDS = 0.25
"""For each chain."""
LIVE_TIMEOUT_SECONDS = 120


def serve_chains(block_times, profile, seed, port, genesis_time, config_path):
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from msgspec.structs import replace

    from chainfill.simulator.cluster import run_cluster
    from chainfill.simulator.profiles import resolve_profiles

    chains = []
    for index, (name, block_time) in enumerate(block_times.items()):
        assignments = [f"chain.{item}" for item in (*CHAIN_SETTINGS, f"block_time={block_time}")]
        (chain,) = resolve_profiles(profile, 1, assignments)
        chains.append(replace(chain, name=name, chain_id=500_000 + index))
    run_cluster(chains, seed, "127.0.0.1", port, 3, genesis_time, config_path, None)


class Cluster:
    def __init__(self, stack, directory, config_path, command, arguments):
        ports = PortRange()
        stack.callback(ports.release)
        self.directories = [directory / f"node{index}" for index in range(NODE_COUNT)]
        self.urls = [f"http://127.0.0.1:{ports.first_port + index}" for index in range(NODE_COUNT)]
        self.command, self.nodes = command, []
        peers = ",".join(f"node{index}=127.0.0.1:{ports.first_port + index}" for index in range(NODE_COUNT))
        for path in self.directories:
            options = ["--name", path.name, "--data-dir", path, "--peers", peers, "--workers", "1"]
            node = BackgroundProcess(
                [*command, "node", config_path, *options, "--api-processes", "1", *arguments],
                path.with_suffix(".log"),
                {"CHAINFILL_SECRET": "a secret of the benchmark's cluster"},
            )
            stack.callback(node.kill)
            self.nodes.append(node)

    def list_processes(self, index, role=None):
        entries = json.loads((self.directories[index] / "processes.json").read_text())
        return [
            (item["role"], psutil.Process(item["pid"])) for item in entries if role in (None, item["role"])
        ]

    def read_cpu_seconds(self):
        seconds = Counter()
        for index, node in enumerate(self.nodes):
            roles = {process.pid: role for role, process in self.list_processes(index)}
            for process in node.list_processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    seconds[roles.get(process.pid, "other")] += sum(process.cpu_times()[:2])
        return seconds

    def find_raft_leader(self):
        def get_last_election(index):
            lines = (self.directories[index] / "logs" / "etcd.log").read_text().splitlines()
            return max((json.loads(line)["ts"] for line in lines if "became leader at" in line), default="")

        return max(range(NODE_COUNT), key=get_last_election)


class Observer:
    def __init__(self, http, cluster, block_times, genesis_time):
        self.http, self.cluster, self.block_times, self.genesis_time = (
            http,
            cluster,
            block_times,
            genesis_time,
        )

    async def get_json(self, url, **parameters):
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self.http.get(url, params=parameters, timeout=aiohttp.ClientTimeout(5)) as response:
                return await response.json() if response.status == 200 else None
        return None

    async def read_latest(self, url, name):
        from_block = BLOCK_COUNT + int((time.time() - self.genesis_time) / self.block_times[name]) - 200
        parameters = {"from_block": from_block, "to_block": "latest", "limit": 1, "timeout": 0}
        return await self.get_json(f"{url}/v1/chains/{name}/events", **parameters) is not None

    async def wait_until_live(self):
        pending = set(self.block_times)
        async with asyncio.timeout(LIVE_TIMEOUT_SECONDS):
            while pending:
                await asyncio.sleep(0.5)
                reply = await self.get_json(f"{self.cluster.urls[0]}/v1/chains") or {"chains": []}
                pending -= {item["chain"] for item in reply["chains"] if item["state"] == "live"}

    async def record_delays(self, url, name, delays):
        block_time = self.block_times[name]
        last_block = BLOCK_COUNT + int((time.time() - self.genesis_time) / block_time) + 2
        parameters = {"from_block": last_block - 1}
        async with self.http.get(f"{url}/v1/chains/{name}/stream", params=parameters) as response:
            response.raise_for_status()
            async for line in response.content:
                if line.startswith(b"data: "):
                    numbers = {event["block_number"] for event in json.loads(line[6:]).get("events", ())}
                    for number in sorted(number for number in numbers if number > last_block):
                        delay = time.time() - self.genesis_time - (number - BLOCK_COUNT) * block_time
                        delays[block_time].append(delay)
                        last_block = number

    async def measure_steady_state(self, seconds):
        delays, reads = defaultdict(list), []
        targets = list(zip(itertools.cycle(self.cluster.urls), self.block_times))
        async with asyncio.TaskGroup() as group:
            streams = [group.create_task(self.record_delays(*target, delays)) for target in targets]
            await asyncio.sleep(1)
            start_time, start_cpu = time.monotonic(), self.cluster.read_cpu_seconds()
            for target in itertools.islice(itertools.cycle(targets), int(seconds * STEADY_READS_PER_SECOND)):
                reads.append(group.create_task(self.read_latest(*target)))
                await asyncio.sleep(start_time + len(reads) / STEADY_READS_PER_SECOND - time.monotonic())
            cpu, elapsed = self.cluster.read_cpu_seconds() - start_cpu, time.monotonic() - start_time
            for stream in streams:
                stream.cancel()
        for label, values in {**delays, "all": list(itertools.chain(*delays.values()))}.items():
            p50, p99, worst = np.percentile(values, [50, 99, 100])
            print(f"delay ({label}): p50 {p50:.3f} s, p99 {p99:.3f} s, max {worst:.2f} s ({len(values)})")
        print(f"latest refused: {sum(not read.result() for read in reads)} of {len(reads)}")
        roles = ", ".join(f"{role} {value / elapsed:.2f}" for role, value in cpu.most_common())
        print(f"cores: {cpu.total() / elapsed:.2f} ({roles})")

    async def measure_fault(self, kind, seconds, config_path):
        async def watch_chain(url, name):
            answer_time = start_time
            while time.monotonic() < start_time + seconds:
                is_answered, now = await self.read_latest(url, name), time.monotonic()
                gaps[name] = max(gaps[name], now - answer_time - FAULT_READ_INTERVAL_SECONDS)
                answer_time = now if is_answered else answer_time
                last_refusals[name] = last_refusals[name] if is_answered else now - start_time
                await asyncio.sleep(FAULT_READ_INTERVAL_SECONDS)

        before = await self.get_json(f"{self.cluster.urls[0]}/v1/cluster")
        raft_index = self.cluster.find_raft_leader()
        index = (
            raft_index if kind in ("slow-etcd", "kill-raft") else int(before["leader"].removeprefix("node"))
        )
        urls = [url for other, url in enumerate(self.cluster.urls) if other != index]
        gaps, last_refusals, start_time = Counter(), Counter(), time.monotonic()
        async with asyncio.TaskGroup() as group:
            fault = group.create_task(inject_fault(self.cluster, kind, index, config_path))
            await asyncio.gather(*map(watch_chain, itertools.cycle(urls), self.block_times))
            fault.cancel()
        after = await self.get_json(f"{urls[0]}/v1/cluster")
        leaders = before.get("chain_leaders") or {key: {"node": before["leader"]} for key in self.block_times}
        print(f"{kind} on node{index}; the Raft leader was node{raft_index}")
        for label, is_own in ("its chains", True), ("the other chains", False):
            if names := [name for name in leaders if (leaders[name]["node"] == f"node{index}") == is_own]:
                gap, end = max(gaps[name] for name in names), max(last_refusals[name] for name in names)
                print(
                    f"{label} ({len(names)}): longest gap of latest {gap:.1f} s, last refusal at {end:.1f} s"
                )
        print(f"elections: {after['term'] - before['term']}")
        return urls


async def inject_fault(cluster, kind, index, config_path):
    """Run until cancelled."""
    if kind in ("kill", "kill-raft"):
        # Like a lost machine, stopped processes close no connection.
        for process in cluster.nodes[index].list_processes():
            process.suspend()
    elif kind == "apply":
        changed_path = config_path.with_name("changed.toml")
        changed_path.write_text(
            config_path.read_text().replace("chain_id =", "finality_depth = 70\nchain_id =", 1)
        )
        command = [*cluster.command, "apply", changed_path, "--data-dir", cluster.directories[index]]
        await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True)
    elif kind == "slow-cpu":
        processes = [process for _, process in cluster.list_processes(index, "coordinator")]
        try:
            for signal_number, seconds in itertools.cycle([(signal.SIGSTOP, 0.45), (signal.SIGCONT, 0.05)]):
                for process in processes:
                    process.send_signal(signal_number)
                await asyncio.sleep(seconds)
        finally:
            for process in processes:
                process.resume()
    elif kind == "slow-etcd":
        ((_, process),) = cluster.list_processes(index, "metadata")
        options = [
            "-fqq",
            "-o",
            os.devnull,
            "-e",
            "trace=fdatasync",
            "-e",
            "inject=fdatasync:delay_enter=260000",
        ]
        tracer = await asyncio.create_subprocess_exec("strace", *options, "-p", str(process.pid))
        try:
            await tracer.wait()
        finally:
            tracer.terminate()


def verify_chain(simulator, urls):
    status = simulator.get_status()
    clients = [ApiClient(url, simulator.chain) for url in urls]
    for client in clients:
        wait_until(
            lambda client=client: (client.get_status() or {}).get("watermark_hash") == status["head_hash"],
            f"the head of chain {simulator.chain}",
            LIVE_TIMEOUT_SECONDS,
        )
    return verify_ranges(clients, [simulator], [(0, status["head_block"])])


def run_benchmark(
    chain_count: int = 50,
    seconds: float = 30,
    fault: Literal["none", "kill", "kill-raft", "slow-cpu", "slow-etcd", "apply"] = "kill",
    fault_seconds: float = 15,
    profile: str = "small,realistic-latency",
    websocket: bool = False,
    seed: int | None = None,
    executable: Path | None = None,
    node_options: str = "",
    directory: Path | None = None,
) -> None:
    """--executable is the `chainfill` command of another installation. `slow-etcd` needs strace."""

    async def measure_cluster():
        connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=None)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout, read_bufsize=1 << 24) as http:
            observer = Observer(http, cluster, block_times, genesis_time)
            await observer.wait_until_live()
            print(
                f"seed {seed}: {chain_count} chains are live after {time.time() - start_time:.1f} s",
                flush=True,
            )
            await asyncio.sleep(SETTLE_SECONDS)
            await observer.measure_steady_state(seconds)
            if fault == "none":
                return cluster.urls
            return await observer.measure_fault(fault, fault_seconds, config_path)

    seed = secrets.randbelow(1 << 31) if seed is None else seed
    block_times = {f"chain{index}": 2 if index % 2 else 0.25 for index in range(chain_count)}
    with contextlib.ExitStack() as stack:
        directory = directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory.mkdir(exist_ok=True)
        ports, config_path, genesis_time = PortRange(), directory / "chainfill.toml", time.time()
        stack.callback(ports.release)
        arguments = (block_times, profile, seed, ports.first_port, genesis_time, config_path)
        simulator = multiprocessing.get_context("spawn").Process(target=serve_chains, args=arguments)
        simulator.start()
        stack.callback(simulator.terminate)
        chains = [SimulatorClient(f"http://127.0.0.1:{ports.first_port}", name) for name in block_times]
        wait_until(lambda: config_path.exists() and chains[0].get_status(), "the simulator", 300)
        if websocket:
            endpoint = r'{ url = "http\1", websocket_url = "ws\1" }'
            config_path.write_text(re.sub(r'"http([^"]+)"', endpoint, config_path.read_text()))
        start_time, command = time.time(), [executable] if executable else CHAINFILL_COMMAND
        cluster = Cluster(stack, directory, config_path, command, node_options.split())
        urls = uvloop.run(measure_cluster())
        for chain in chains:
            chain.run_action("pause")
        print(f"exact digests of {sum(verify_chain(chain, urls) for chain in chains)} events")


if __name__ == "__main__":
    typer.run(run_benchmark)
