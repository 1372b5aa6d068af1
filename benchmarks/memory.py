"""Check that the memory of every process stays level while a chain with fast blocks and reorgs is followed.

    python -m benchmarks.memory --blocks 100000

That starts a simulator and a local cluster. On each machine of a running cluster, pass --data-dir, --api-url
and --simulator-url instead, and an API key in CHAINFILL_API_KEY.

A client polls, looks up, subscribes and runs SQL meanwhile. A process is level if its median private memory
in the last quarter of the run is within 5% or 8 MiB of that in the third. No process may restart, and the
events must match the ground truth at the end.

With --hour-seconds, the hourly garbage collections and sweeps come that often, and so does a burst of blocks
that goes to the workers as after a downtime. It then also prints the store's size and the times
of a lookup and of a restart.
"""

import argparse
import contextlib
import csv
import json
import os
import random
import secrets
import statistics
import tempfile
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import psutil

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.benchmarks import open_benchmark
from chainfill.testbed.http import HttpError, open_response, request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator, SimulatorClient
from chainfill.testbed.verification import split_blocks, verify_ranges
from chainfill.testbed.waiting import wait_until
from tests.promises.deployment import PLANTED_BUGS_DIRECTORY, REPOSITORY_DIRECTORY

SAMPLE_SECONDS = 5
READ_SECONDS = 0.25
READS_PER_QUERY = 40
MAX_GROWTH_SHARE = 0.05
MAX_GROWTH_MIB = 8
MAX_RESIDENT_MIB = 512
BURST_BLOCKS = 1_000


class Sample(NamedTuple):
    block_count: int
    process: str
    pid: int
    resident_mib: float
    private_mib: float
    """Without mapped files, which the kernel can reclaim."""


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--blocks", type=int, default=100_000)
    add("--block-seconds", type=float, default=0.02)
    add("--events-per-block", type=int, default=50)
    add("--mode", choices=["run", "cluster"], default="cluster")
    add("--hour-seconds", type=float)
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--csv", type=Path, default=Path(os.devnull), help="write the samples to this file")
    add("--data-dir", type=Path, help="of this machine's node in a running cluster")
    add("--api-url")
    add("--simulator-url")
    return parser.parse_args()


def read_process_ids(data_directory):
    return {entry["pid"] for entry in json.loads((data_directory / "processes.json").read_text())}


def sample_processes(data_directory, block_count):
    """Yield the supervisor, the processes that it lists, and their descendants."""
    entries = json.loads((data_directory / "processes.json").read_text())
    names = {entry["pid"]: f"{entry['node']} {entry['role']}" for entry in entries}
    processes = [psutil.Process(pid) for pid in names]
    supervisor = min(processes, key=lambda process: len(process.parents())).parent()
    names[supervisor.pid] = "supervisor"
    for process in (supervisor, *supervisor.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            owners = (f"{names[parent.pid]} child" for parent in process.parents() if parent.pid in names)
            name, memory = names.get(process.pid) or next(owners, "orphan"), process.memory_info()
            sizes = (round(size / 2**20, 1) for size in (memory.rss, memory.rss - memory.shared))
            yield Sample(block_count, name, process.pid, *sizes)


def measure_store(data_directory, api):
    """Return figures by name. Files are counted on all nodes, and the metadata is the largest copy."""
    paths = [path for path in data_directory.rglob("*") if "cache" not in path.parts]
    objects = [path for path in paths if path.suffix in (".parquet", ".children")]
    databases = [path for path in paths if path.name == "db" or path.suffix == ".sqlite"]
    address, times = api.get("events", to_block="finalized", limit=1)["events"][0]["address"], []
    for _ in range(9):
        start_time = time.perf_counter()
        api.get("events", address=address, to_block="finalized", order="desc", limit=20)
        times.append(time.perf_counter() - start_time)
    return {
        "metadata MiB": max(path.stat().st_size for path in databases) / 2**20,
        "object files": len(objects),
        "directories": sum(path.is_dir() for path in paths),
        "lookup ms": 1_000 * statistics.median(times),
    }


def run_compressed_hours(options, api, chain, figures, stop):
    while not stop.wait(options.hour_seconds):
        with contextlib.suppress(HttpError, OSError):
            figures.append(measure_store(options.data_dir, api))
        chain.run_action("mine", blocks=BURST_BLOCKS)


def print_store_table(figures):
    print(f"{'store':<24}{'':>14}   median of {len(figures)} hours, by quarter")
    quarters = [figures[len(figures) * index // 4 : len(figures) * (index + 1) // 4] for index in range(4)]
    for name in figures[0]:
        medians = (statistics.median(item[name] for item in items) for items in quarters if items)
        print(f"{name:<24}{'':>14}   " + " ".join(f"{value:6.1f}" for value in medians))


def time_restart(indexer):
    indexer.stop()
    start_time = time.monotonic()
    indexer.start()
    wait_until(lambda: indexer.api.get_if_available("events", to_block="finalized", limit=1), "a lookup")
    return time.monotonic() - start_time


def send_reads(api, outcomes):
    while True:
        time.sleep(READ_SECONDS)
        try:
            event = random.choice(api.get("events", order="desc", limit=100)["events"])
            api.get("events", address=event["address"], order="desc", limit=20)
            api.get("events", transaction_hash=event["transaction_hash"])
            api.get_status()
            if outcomes.total() % READS_PER_QUERY == 0:
                api.get("children", order="desc", limit=20)
                request_json(f"{api.url}/v1/cluster", headers=api.headers)
                query = f"SELECT count(*) FROM V2Pair_Sync WHERE block_number > {event['block_number'] - 500}"
                request_json(f"{api.url}/v1/sql", body={"query": query}, headers=api.headers)
            outcomes["ok"] += 1
        except (HttpError, OSError) as error:
            outcomes[getattr(error, "code", type(error).__name__)] += 1


def read_stream(api):
    with (
        contextlib.suppress(Exception),
        open_response(f"{api.chain_url}/stream", headers=api.headers) as lines,
    ):
        for _ in lines:
            pass


def collect_samples(options, api):
    wait_until(lambda: (api.get_status() or {}).get("state") == "live", "the end of the backfill", 3600)
    first_block, samples, outcomes = api.get_status()["watermark"], [], Counter()
    threading.Thread(target=send_reads, args=(api, outcomes), daemon=True).start()
    (subscriber := threading.Thread(target=read_stream, args=(api,), daemon=True)).start()
    first_pids = read_process_ids(options.data_dir)
    with options.csv.open("w", buffering=1, newline="") as file:
        writer = csv.writer(file)
        writer.writerow(Sample._fields)
        while not samples or samples[-1].block_count < options.blocks:
            time.sleep(SAMPLE_SECONDS)
            block_count = wait_until(api.get_status, "a status")["watermark"] - first_block
            new_samples = list(sample_processes(options.data_dir, block_count))
            writer.writerows(new_samples)
            samples += new_samples
    print(f"rounds of reads: {dict(outcomes)}; the stream is {'open' if subscriber.is_alive() else 'closed'}")
    if not first_pids <= read_process_ids(options.data_dir):
        raise ChainfillError("a process restarted")
    return samples


def print_table(samples, block_count):
    """Return the names of the processes that are not level or exceed the bound."""
    series, failures = defaultdict(list), []
    for sample in samples:
        series[sample.process, sample.pid].append(sample)
    print(f"{'MiB':<24}{'peak resident':>14}   median private, by quarter")
    for (name, _), items in sorted(series.items()):
        quarters = defaultdict(list)
        for item in items:
            quarters[min(max(4 * item.block_count // block_count, 0), 3)].append(item.private_mib)
        medians = [statistics.median(quarters[index] or [float("nan")]) for index in range(4)]
        peak = max(item.resident_mib for item in items)
        print(f"{name:<24}{peak:>14.0f}   " + " ".join(f"{value:6.1f}" for value in medians))
        is_growing = medians[3] - medians[2] > max(MAX_GROWTH_MIB, MAX_GROWTH_SHARE * medians[2])
        failures += [name] if is_growing or peak > MAX_RESIDENT_MIB else []
    return failures


def run_benchmark(options, stack):
    indexer = None
    if options.data_dir is None:
        print(f"seed {options.seed}")
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-benchmark-")))
        settings = {
            "chain.block_time": options.block_seconds,
            "chain.live_events_per_block": options.events_per_block,
        }
        simulator = stack.enter_context(Simulator(directory, "small,reorgs", settings, seed=options.seed))
        indexer = Indexer(simulator.config_path, directory, options.mode, 3, arguments=["--api-processes=1"])
        if options.hour_seconds:
            names = "COLLECTION_INTERVAL_SECONDS", "SWEEP_INTERVAL_SECONDS"
            indexer.environment |= dict.fromkeys(names, str(options.hour_seconds))
            indexer.environment["PYTHONPATH"] = f"{PLANTED_BUGS_DIRECTORY}{os.pathsep}{REPOSITORY_DIRECTORY}"
        stack.enter_context(indexer).start()
        options.data_dir, options.api_url = indexer.data_directory, indexer.api_urls[0]
        options.simulator_url = simulator.url
    chain = SimulatorClient(options.simulator_url)
    api = ApiClient(options.api_url, chain.chain, os.environ.get("CHAINFILL_API_KEY"))
    figures, stop = [], threading.Event()
    if indexer and options.hour_seconds:
        arguments = options, api, chain, figures, stop
        threading.Thread(target=run_compressed_hours, args=arguments, daemon=True).start()
    failures = print_table(collect_samples(options, api), options.blocks)
    stop.set()
    if figures:
        print_store_table(figures)
        print(f"after a restart, a lookup is answered in {time_restart(indexer):.1f} s")
    last_block = api.get("events", to_block="finalized", limit=1)["to_block"]
    event_count = verify_ranges([api], [chain], split_blocks(0, last_block, 16), 1)
    print(f"{event_count} events match the ground truth, after {chain.get_status()['reorg_count']} reorgs")
    if failures:
        raise ChainfillError(f"not level, or above {MAX_RESIDENT_MIB} MiB: {', '.join(failures)}")


def main():
    with open_benchmark() as stack:
        run_benchmark(parse_options(), stack)


if __name__ == "__main__":
    main()
