"""Index a chain with many children, and measure what could grow with them.

After the backfill it times `/children`, reorgs that remove a child, failovers and restarts. The events'
digest, the number of children and every timed answer are compared with the simulator's.

    python benchmarks/children.py --children 2000000
"""

import argparse
import contextlib
import os
import random
import re
import secrets
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.resources import ResourceMonitor
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import verify_blocks
from chainfill.testbed.warm_up import compile_kernels

REORG_DEPTH = 4
REORG_COUNT = 20
REQUEST_COUNT = 200


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--children", type=int, default=2_000_000)
    add("--mode", choices=["run", "cluster"], default="run")
    add("--workers", type=int, default=3)
    add("--kills", type=int, default=3, help="of the leader, and of the API processes")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--set", action="append", default=[], metavar="KEY=JSON", help="simulator setting")
    add("--executable", type=Path, help="the `chainfill` command to time; default: that of this checkout")
    add("--directory", type=Path, help="keep data and logs in this new directory")
    add("--timeout", type=float, default=3600, help="seconds")
    return parser.parse_args()


def read_shared_mib(pid):
    """The process's proportional share of the machine's shared memory."""
    return int(re.search(r"Pss_Shmem:\s*(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1]) >> 10


def read_private_mib(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


@contextlib.contextmanager
def sample_private_memory(indexer):
    """Yield the peak MiB of one process by role, sampled every 20 ms."""
    peaks, stopped = Counter(), threading.Event()

    def sample_processes():
        while not stopped.wait(0.02):
            for entry in indexer.list_processes():
                with contextlib.suppress(OSError, TypeError):
                    peaks[entry["role"]] = max(peaks[entry["role"]], read_private_mib(entry["pid"]))

    thread = threading.Thread(target=sample_processes)
    thread.start()
    try:
        yield peaks
    finally:
        stopped.set()
        thread.join()


def print_row(name, value):
    print(f"{name + ':':<28}{value}", flush=True)


def format_latencies(seconds):
    return f"median {1000 * statistics.median(seconds):.1f} ms, maximum {1000 * max(seconds):.1f} ms"


def check_equal(subject, actual, expected):
    if actual != expected:
        raise ChainfillError(f"{subject} is {actual!r}, expected {expected!r}")


def list_creations(children):
    return [(child["address"], child["source"], child["creation_block"]) for child in children]


def measure_requests(indexer, chain, block_count):
    seconds = {"address": [], "page": []}
    for _ in range(REQUEST_COUNT):
        first_block = random.randrange(block_count - 1000)
        blocks = {"from_block": first_block, "to_block": first_block + 1000}
        if expected := list_creations(chain.list_children(**blocks))[:100]:
            for name, parameters, count in ("address", {"address": expected[0][0]}, 1), ("page", blocks, 100):
                start_time = time.perf_counter()
                page = indexer.api.get("children", limit=100, **parameters)
                seconds[name].append(time.perf_counter() - start_time)
                check_equal(f"/children for {parameters}", list_creations(page["children"]), expected[:count])
    print_row("/children?address", format_latencies(seconds["address"]))
    print_row("/children, 100 of a range", format_latencies(seconds["page"]))


def measure_reorgs(indexer, chain, count_children):
    seconds = []
    for _ in range(REORG_COUNT):
        chain.run_action("mine", blocks=REORG_DEPTH + 1)
        wait_for_head(indexer, chain, count_children())
        start_time = time.perf_counter()
        removed = chain.run_action("reorg", depth=REORG_DEPTH)["reorg"]["removed_children"]
        seconds.append(wait_for_head(indexer, chain, count_children()) - start_time)
        check_equal("the reorg's removal of a child", bool(removed), True)
        check_equal("a removed child", indexer.api.get("children", address=removed[0])["children"], [])
    print_row("reorg", format_latencies(seconds))


def wait_for_head(indexer, chain, child_count, node_index=0):
    """Return the time at which the node has the simulator's head and `child_count` children."""
    expected, client = (chain.get_status()["head_hash"], child_count), indexer.get_clients()[node_index]
    deadline = time.perf_counter() + 300
    while (
        (status := client.get_status() or {}).get("watermark_hash"),
        status.get("child_count"),
    ) != expected:
        if time.perf_counter() > deadline:
            raise ChainfillError(f"expected the head and child_count {expected}, but the status is {status}")
        time.sleep(0.005)
    return time.perf_counter()


def measure_restarts(indexer, chain, count_children, kill_count):
    """Each time is from the kill until a new block and all children are served."""

    def list_leaders():
        name = re.findall(r"(\S+): Node \S+ leads term", indexer.log_path.read_text())[-1]
        return [entry for entry in indexer.list_processes("coordinator") if entry["name"] == name]

    targets = {
        "leader killed": list_leaders,
        "API processes killed": lambda: indexer.list_processes("api"),
    }
    for name, list_targets in targets.items():
        seconds = []
        for _ in range(kill_count):
            time.sleep(12)  # The standby has loaded its children, and the supervisor's backoff has ended.
            start_time = time.perf_counter()
            for entry in list_targets():
                os.kill(entry["pid"], signal.SIGKILL)
            chain.run_action("mine", blocks=2)
            seconds.append(wait_for_head(indexer, chain, count_children()) - start_time)
        print_row(name, ", ".join(f"{value:.2f} s" for value in seconds))
    indexer.stop()
    start_time = time.perf_counter()
    indexer.start(wait=False)
    chain.run_action("mine", blocks=2)
    print_row("all restarted", f"{wait_for_head(indexer, chain, count_children()) - start_time:.2f} s")


def run_benchmark(options, directory):
    block_count = max(options.children // 4, 20_000)
    settings = {
        "chain.block_count": block_count,
        "chain.child_count": options.children,
        "chain.event_count": max(int(2.6 * options.children), 200_000),
        "chain.density_ratio": 10,
        "chain.live_creation_interval": 2,
        "chain.block_time": 0,
    }
    arguments = [f"--set={setting}" for setting in options.set]
    with (
        Simulator(
            directory, "small", settings, seed=options.seed, node_count=options.workers, arguments=arguments
        ) as simulator,
        Indexer(
            simulator.config_path,
            directory,
            options.mode,
            options.workers,
            executable=options.executable,
        ) as indexer,
    ):
        chain, old_block = simulator.chain, block_count - 1000
        old_count = chain.get("truth", to_block=old_block)["child_count"]

        def count_children():
            return old_count + chain.get("truth", from_block=old_block + 1)["child_count"]

        start_time = time.perf_counter()
        indexer.start()
        with sample_private_memory(indexer) as peaks:
            with ResourceMonitor(indexer) as monitor:
                indexer.wait_for_watermark(block_count, options.timeout)
                seconds = wait_for_head(indexer, chain, count_children()) - start_time
            print_row("backfill", f"{seconds:.1f} s, {count_children()} children")
            usages = monitor.get_usage().items()
            print_row("CPU s", ", ".join(f"{role} {usage.cpu_seconds:.1f}" for role, usage in usages))
            for node_index in range(len(indexer.api_urls)):
                wait_for_head(indexer, chain, count_children(), node_index)
            shared_mib = sum(read_shared_mib(entry["pid"]) for entry in indexer.list_processes())
            print_row("shared MiB, machine", shared_mib)
            print_row("peak private MiB", dict(peaks))
            measure_requests(indexer, chain, block_count)
            measure_reorgs(indexer, chain, count_children)
            measure_restarts(indexer, chain, count_children, options.kills)
        print_row("the same, after restarts", dict(peaks))
        last_block = indexer.wait_for_paused_head(chain)["watermark"]
        event_count = verify_blocks(indexer.get_clients(), chain, last_block, options.workers)
        print_row("digest", f"exact: {event_count} events")


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"mode {options.mode}, {options.children} children, seed {options.seed}", flush=True)
    with tempfile.TemporaryDirectory(prefix="chainfill-benchmark-") as temporary_directory:
        directory = options.directory or Path(temporary_directory) / "timed"
        directory.mkdir(parents=True)
        try:
            compile_kernels(options.mode, options.executable)
            run_benchmark(options, directory)
        except ChainfillError as error:
            sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
