"""CPU time per lookup, over all processes that serve it, on one node or with separate holders.

    python benchmarks/lookup_cost.py [--holders 12] [--faults] [--scale 0.02] [--seed N]

It backfills a fresh simulated chain and waits until the indexes are built. Each kind of lookup then gets
keys that were drawn afresh, by activity (Zipf) and uniformly, with a warm page cache and with an evicted
one. The chain keeps growing. A sample of the timed answers is compared with the simulator. The idle rate
of the processes is subtracted, and workers are not counted, since they recheck the history meanwhile.

It measures the release of the interpreter that runs it, so it also runs with that of an older checkout.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import re
import secrets
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import numpy as np
import psutil
import uvloop
from open_loop import send_requests
from serving_lookups import check_samples, collect_keys

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.benchmarks import run_seeded_benchmark
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.simulator import Simulator, SimulatorClient
from chainfill.testbed.waiting import wait_until

KINDS = tuple(f"{kind}/{law}" for kind in ("pool", "wallet", "hash", "poll") for law in ("zipf", "uniform"))
FAULT_KINDS = KINDS[:4]
FLOOR_KIND = "healthz"
"""What HTTP and the middleware cost alone."""
PAGE_ROWS = 50
POLLED_BLOCKS = 10
SAMPLES_PER_KIND = 10
IDLE_SECONDS = 2.0
MAX_IDLE_INDEX_CORES = 0.03
"""For each index process."""
FAULT_LOAD_SHARE = 0.7
FAULT_SECONDS = 10
BACKFILL_BLOCK_SHARE = 0.4
"""Lookups beside the backfill start once the watermark has passed this share of the blocks."""

_CONTENT_LENGTH = re.compile(rb"Content-Length: (\d+)")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--holders", type=int, default=0, help="storage nodes beside one API node; 0 is `chainfill run`")
    add("--scale", type=float, default=0.02, help="of the full chain; 0.02 is 40 million events")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--workers", type=int, default=8)
    add("--cache-gib", type=float, help="of each node of a cluster; a small one holds few key-ordered copies")
    add("--kinds", nargs="*", choices=KINDS, default=KINDS)
    add("--seconds", type=float, default=2, help="of each measurement")
    add("--connections", type=int, default=16)
    add("--windows", type=int, default=400, help="block ranges that the keys are drawn from")
    add("--no-cold", action="store_true", help="omit the measurements with an evicted page cache")
    add("--faults", action="store_true", help="pause, then kill a holder at 70%% of the peak rate")
    add("--backfill-rate", type=float, help="first send this many lookups a second beside the backfill")
    add("--directory", type=Path, help="keep the store here, and reuse it with the same --seed")
    add("--hold", action="store_true", help="start the deployment and wait, for --attach or a profiler")
    add("--attach", action="store_true", help="measure the deployment that --hold runs in --directory")
    options = parser.parse_args()
    if options.faults and not options.holders:
        parser.error("--faults needs --holders")
    return options


def start_node(stack, directory, name, arguments, cores=()):
    command = [*CHAINFILL_COMMAND, *map(str, arguments), "--data-dir", directory / "nodes" / name]
    stack.callback(BackgroundProcess(command, directory / f"{name}.log", cores=cores).kill)


def start_cluster(options, stack, directory, config_path, port):
    """Each holder has one core, and so one lookup process."""
    secret_path = directory / "secret"
    if not secret_path.exists():
        secret_path.touch(0o600)
        secret_path.write_text(secrets.token_hex(32))
    holders = {f"holder{index}": port + 2 + index for index in range(options.holders)}
    common = ["node", config_path, "--secret-file", secret_path, "--peers", f"leader=127.0.0.1:{port + 1}"]
    common += ["--storage-peers", ",".join(f"{name}=127.0.0.1:{port}" for name, port in holders.items())]
    common += ["--cache-gib", options.cache_gib] if options.cache_gib else []

    def start(name, node_port, *arguments, cores=()):
        start_node(stack, directory, name, [*common, "--name", name, "--port", node_port, *arguments], cores)

    start("api", port, "--roles", "api", "--api-processes", 1)
    start("leader", port + 1, "--roles", "metadata,coordinator,worker", "--workers", options.workers)
    cores = sorted(os.sched_getaffinity(0))
    for index, (name, holder_port) in enumerate(holders.items()):
        start(name, holder_port, "--roles", "storage", "--zone", name, cores=[cores[index % len(cores)]])


def start_deployment(options, stack, directory):
    """Return the URLs of the API and of the simulator."""
    state_path, ports = directory / "state.json", PortRange()
    stack.callback(ports.release)
    if not state_path.exists():
        state_path.write_text(json.dumps([ports.first_port, time.time()]))
    port, genesis_time = json.loads(state_path.read_text())
    simulator = Simulator(
        directory,
        "full",
        {"chain.child_count": 180_000},
        seed=options.seed,
        scale=options.scale,
        node_count=2,
        arguments=["--genesis-time", str(genesis_time)],
    )
    stack.enter_context(simulator)
    if options.holders:
        start_cluster(options, stack, directory, simulator.config_path, port)
    else:
        arguments = ["run", simulator.config_path, "--port", port, "--workers", options.workers]
        start_node(stack, directory, "run", [*arguments, "--api-processes", 1])
    return f"http://127.0.0.1:{port}", simulator.url


class Deployment:
    def __init__(self, directory, api_url):
        self.directory = directory
        self.api_url = api_url

    def list_processes(self):
        """Yield the node, the role and the process, for all but the workers."""
        for path in self.directory.glob("nodes/*/processes.json"):
            for entry in json.loads(path.read_text()):
                if entry["pid"] and entry["role"] != "worker":
                    with contextlib.suppress(psutil.NoSuchProcess):
                        yield path.parent.name, entry["role"], psutil.Process(entry["pid"])

    def read_cpu_seconds(self):
        """By role."""
        seconds = Counter()
        for _, role, process in self.list_processes():
            with contextlib.suppress(OSError):
                # The CPU clock of another process, which is exact where /proc counts ticks of 10 ms.
                seconds[role] += time.clock_gettime(~process.pid << 3 | 2)
        return seconds

    def measure_idle_cores(self):
        before = self.read_cpu_seconds()
        time.sleep(IDLE_SECONDS)
        return {
            role: (value - before[role]) / IDLE_SECONDS for role, value in self.read_cpu_seconds().items()
        }

    def wait_for_indexes(self):
        """Return the CPU seconds that the index processes have used."""
        limit = MAX_IDLE_INDEX_CORES * sum(role == "index" for _, role, _ in self.list_processes())
        idle_count = 0
        while idle_count < 3:
            idle_count = idle_count + 1 if self.measure_idle_cores()["index"] < limit else 0
        return self.read_cpu_seconds()["index"]

    def list_files(self, pattern="nodes/*"):
        for root in self.directory.glob(pattern):
            for parent, _, names in os.walk(root):
                yield from filter(Path.is_file, (Path(parent, name) for name in names))

    def measure_bytes(self, pattern):
        size = 0
        for path in self.list_files(pattern):
            with contextlib.suppress(OSError):
                size += path.stat().st_blocks * 512
        return size

    def advise_files(self, advice):
        """Evict the stored files from the page cache, or read them into it."""
        for path in self.list_files():
            with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
                if advice == os.POSIX_FADV_DONTNEED:
                    os.fdatasync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, advice)
                else:
                    while file.read(8 << 20):
                        pass

    def signal_node(self, name, signal_number):
        """Signal the node's supervisor too, so that it restarts nothing."""
        processes = [process for node, _, process in self.list_processes() if node == name]
        supervisor = next(item for item in processes[0].parents() if "--roles" in item.cmdline())
        for process in (supervisor, *supervisor.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)


def draw_queries(kind, keys, head_block, count):
    """Return the parameters of each query, and a block near which its answer should have events."""
    if kind == FLOOR_KIND:
        return [(None, None)] * count
    name, law = kind.split("/")
    candidates = {"wallet": keys.wallets, "hash": keys.transactions}.get(name, keys.pool_events)
    if law == "uniform":
        candidates = keys.cold_pools if name in ("pool", "poll") else list(dict(candidates).items())
    parameter = {"wallet": "args.to", "hash": "transaction_hash"}.get(name, "address")
    others = {"hash": {}, "poll": {"from_block": head_block - POLLED_BLOCKS + 1}}.get(
        name, {"order": "desc", "limit": PAGE_ROWS}
    )
    return [({parameter: key, **others}, block) for key, block in random.choices(candidates, k=count)]


def encode_request(parameters):
    target = "/healthz" if parameters is None else f"/v1/chains/sim/events?{urlencode(parameters)}"
    return f"GET {target} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode()


async def run_closed_loop(url, queries, connection_count, seconds):
    """Return the latencies, the count of each status, and a sample of the answers."""
    latencies, statuses, samples = [], Counter(), []
    address, remaining = urlsplit(url), iter([(encode_request(item[0]), item) for item in queries])
    deadline = time.monotonic() + seconds

    async def send_queries():
        reader, writer = await asyncio.open_connection(address.hostname, address.port, limit=1 << 20)
        for request, query in remaining:
            start_time = time.monotonic()
            writer.write(request)
            head = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(_CONTENT_LENGTH.search(head)[1]))
            latencies.append(time.monotonic() - start_time)
            statuses[status := int(head[9:12])] += 1
            if status == 200 and query[0] and len(latencies) % 50 == 1:
                samples.append((*query, body))
            if start_time > deadline:
                break
        writer.close()

    await asyncio.gather(*(send_queries() for _ in range(connection_count)))
    return latencies, statuses, samples


class Benchmark:
    def __init__(self, options, deployment, chain, executor):
        self._options, self._deployment, self._chain, self._executor = options, deployment, chain, executor
        self._keys = collect_keys(chain, random.Random(), options.windows)
        self._samples = []

    def _draw_queries(self, kinds, count):
        head_block = self._chain.get_status()["head_block"]
        queries = [item for kind in kinds for item in draw_queries(kind, self._keys, head_block, count)]
        random.shuffle(queries)
        return queries

    def run_lookups(self, kinds, seconds, connection_count):
        queries = self._draw_queries(kinds, int(12_000 * seconds / len(kinds)))
        return uvloop.run(run_closed_loop(self._deployment.api_url, queries, connection_count, seconds))

    def measure_cost(self, label, kinds, idle_cores):
        options, before, start_time = self._options, self._deployment.read_cpu_seconds(), time.monotonic()
        latencies, statuses, samples = self.run_lookups(kinds, options.seconds, options.connections)
        after, seconds = self._deployment.read_cpu_seconds(), time.monotonic() - start_time
        costs = {
            role: 1000 * (after[role] - before[role] - idle_cores[role] * seconds) / len(latencies)
            for role in idle_cores
        }
        self._samples += random.sample(samples, min(len(samples), SAMPLES_PER_KIND))
        p50, p99 = np.percentile(latencies, [50, 99]) * 1000
        print(
            f"{label}: {sum(costs.values()):.3f} ms, API {costs['api']:.3f}, p50 {p50:.1f}, p99 {p99:.0f}"
            + (f", {refused_count} refused" if (refused_count := len(latencies) - statuses[200]) else "")
        )

    def measure_costs(self):
        options, deployment = self._options, self._deployment
        if not options.no_cold:
            deployment.advise_files(os.POSIX_FADV_DONTNEED)
            self.measure_cost("cold mix", options.kinds, deployment.measure_idle_cores())
        deployment.advise_files(os.POSIX_FADV_WILLNEED)
        self.run_lookups(options.kinds, options.seconds, options.connections)
        idle_cores = deployment.measure_idle_cores()
        for kind in (*options.kinds, FLOOR_KIND):
            self.measure_cost(kind, [kind], idle_cores)

    def measure_faults(self):
        """The fault comes after a quarter of the time, and only the requests from then on are counted."""
        deployment, seconds = self._deployment, 2 * self._options.seconds
        rate = FAULT_LOAD_SHARE * self.run_lookups(FAULT_KINDS, seconds, 24)[1][200] / seconds
        names = random.sample(range(self._options.holders), 2)
        faults = [
            ("no fault", 0, signal.SIGCONT),
            ("paused", 0, signal.SIGSTOP),
            ("killed", 1, signal.SIGKILL),
        ]
        for label, index, signal_number in faults:
            queries, start_time = self._draw_queries(FAULT_KINDS, 8000), time.time() + 2
            requests = [encode_request(parameters) for parameters, _ in queries]
            arguments = [deployment.api_url], requests, rate, FAULT_SECONDS, start_time, SAMPLES_PER_KIND
            future = self._executor.submit(send_requests, *arguments)
            time.sleep(start_time + FAULT_SECONDS / 4 - time.time())
            deployment.signal_node(f"holder{names[index]}", signal_number)
            try:
                responses = future.result()
            finally:
                if signal_number == signal.SIGSTOP:
                    deployment.signal_node(f"holder{names[index]}", signal.SIGCONT)
            self._samples += [(*queries[number], body) for number, body in responses.bodies.items()]
            is_counted = responses.start_seconds >= FAULT_SECONDS / 4
            p50, p99 = np.percentile(responses.latencies[is_counted], [50, 99]) * 1000
            refused_count = np.count_nonzero(responses.statuses[is_counted] != 200)
            print(f"{label:<9} {rate:.0f}/s p50 {p50:.1f} p99 {p99:.1f} refused {refused_count}")

    def check_answers(self):
        count = check_samples(self._executor, self._chain, self._samples, len(self._samples))
        print(f"{count} sampled answers match the ground truth")


def measure_beside_backfill(options, deployment, chain, executor):
    client = ApiClient(deployment.api_url, "sim")
    keys = collect_keys(chain, random.Random(), options.windows, block_share=BACKFILL_BLOCK_SHARE)
    queries = [
        ({**parameters, "to_block": "watermark"}, block)
        for kind in KINDS[:6]
        for parameters, block in draw_queries(kind, keys, keys.last_block, 2000)
    ]
    random.shuffle(queries)
    wait_until(
        lambda: ((client.get_status() or {}).get("watermark") or 0) >= keys.last_block, "the keys", 3600
    )
    requests, start_count = [encode_request(item[0]) for item in queries], client.get_status()["event_count"]
    schedule = options.backfill_rate, FAULT_SECONDS, time.time() + 1
    responses = executor.submit(send_requests, [deployment.api_url], requests, *schedule, 40).result()
    status, (p50, p99) = client.get_status(), np.percentile(responses.latencies, [50, 99]) * 1000
    samples = [(*queries[number], body) for number, body in responses.bodies.items()]
    print(
        f"beside the backfill of {status['event_count'] - start_count} events, then {status['state']}: "
        f"p50 {p50:.1f} p99 {p99:.1f} refused {np.count_nonzero(responses.statuses != 200)}, "
        f"{check_samples(executor, chain, samples, len(samples))} sampled answers match"
    )


def wait_for_backfill(deployment):
    client, start_time = ApiClient(deployment.api_url, "sim"), time.monotonic()
    wait_until(lambda: (client.get_status() or {}).get("state") == "live", "the backfill", 3600)
    live_time, event_count = time.monotonic(), client.get_status()["event_count"]
    cpu_seconds = deployment.wait_for_indexes()
    index_bytes, cache_bytes, total_bytes = map(
        deployment.measure_bytes, ("nodes/*/cache/index", "nodes/*/cache", "nodes/*")
    )
    print(
        f"{event_count} events in {live_time - start_time:.0f} s; indexes idle "
        f"{time.monotonic() - live_time:.0f} s later, after {cpu_seconds:.0f} CPU s; bytes per event: "
        f"{(total_bytes - cache_bytes) / event_count:.0f} and {index_bytes / event_count:.0f} of indexes"
    )


def run_benchmark(options, stack):
    directory = options.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
    directory.mkdir(exist_ok=True)
    urls_path = directory / "urls"
    if not options.attach:
        urls_path.write_text(" ".join(start_deployment(options, stack, directory)))
    api_url, simulator_url = urls_path.read_text().split()
    deployment, chain = Deployment(directory, api_url), SimulatorClient(simulator_url)
    executor = stack.enter_context(ProcessPoolExecutor(4, multiprocessing.get_context("spawn")))
    if options.backfill_rate:
        measure_beside_backfill(options, deployment, chain, executor)
    if not options.attach:
        wait_for_backfill(deployment)
    if options.hold:
        signal.pause()
    benchmark = Benchmark(options, deployment, chain, executor)
    if options.kinds:
        benchmark.measure_costs()
    if options.faults:
        benchmark.measure_faults()
    benchmark.check_answers()


if __name__ == "__main__":
    run_seeded_benchmark(run_benchmark, parse_options())
