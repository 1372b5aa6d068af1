"""Measure lookups, streams, SQL and exports while the head is live, and check the answers.

It backfills a fresh simulated chain first, and a second chain keeps backfilling during the measurements.
With --api-url and --simulator-url it measures a running deployment instead.

    python benchmarks/serving.py --scale 0.1 --mode cluster --api-processes 5 --rate 5000 --faults
"""

import argparse
import math
import multiprocessing
import random
import re
import secrets
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
from exports import measure_file_exports, measure_http_exports
from serving_lookups import check_samples, collect_keys, format_latencies, generate_lookups, print_lookups
from serving_requests import measure_requests
from serving_streams import CLIENTS, POLL_SECONDS, Selection, run_subscribers
from sql import repeat_top_pools_query
from sql_queries import measure_queries

from chainfill.runtime.errors import ChainfillError
from chainfill.storage.cache.disk import measure_directory
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.benchmarks import run_seeded_benchmark
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator, SimulatorClient
from chainfill.testbed.waiting import wait_until

PARTS = ("lookups", "requests", "streams", "exports", "sql", "files")
REPEAT_COUNT = 3
REQUEST_REPEAT_COUNT = 5
TARGET_SECONDS = 0.05
MAX_CHECKED_SAMPLES = 300
BLOCK_SECONDS = 2.0
CONNECT_SECONDS = 8.0
CONNECT_SECONDS_PER_SUBSCRIBER = 0.001
LIGHT_CLIENT_RATE = 50
STEADY_CACHE_GROWTH_BYTES = 20e6


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--parts", nargs="*", choices=PARTS, default=PARTS)
    add("--mode", choices=["run", "cluster"], default="cluster")
    add("--scale", type=float, default=0.1, help="of the full chain; 0.1 is 200 million events")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--workers", type=int, default=4)
    add("--api-processes", type=int, default=5, help="per node")
    add("--cache-gib", type=float, help="default: the indexer's")
    add("--rate", type=float, nargs="+", default=[5000], help="lookups a second, one measurement each")
    add("--seconds", type=float, default=30, help="of each measurement")
    add("--warmup-seconds", type=float, default=10, help="of lookups as the backfill ends")
    add("--faults", action="store_true", help="repeat the lookups, killing an API server and a storage node")
    add("--overload-rate", type=float, help="also run a light client beside a heavy one at this rate")
    add("--websocket", action="store_true", help="announce blocks, so that no delay includes a poll interval")
    add("--subscribers", type=int, default=4000)
    add("--subscriber-kinds", nargs="+", choices=CLIENTS, default=["stream"], help="one measurement each")
    add("--unfiltered-share", type=float, default=0.05, help="of the streams")
    add("--export-events", type=int, default=5_000_000, help="over HTTP")
    add("--file-events", type=int, default=20_000_000, help="for `chainfill export`")
    add("--client-processes", type=int, default=4)
    add("--api-url", action="append", help="a running API server (repeatable)")
    add("--simulator-url", help="its simulator")
    options = parser.parse_args()
    if bool(options.api_url) != bool(options.simulator_url):
        parser.error("--api-url and --simulator-url go together")
    if options.faults and (options.api_url or options.mode != "cluster"):
        parser.error("--faults needs --mode cluster and no --api-url")
    return options


def start_deployment(options, directory, stack):
    """Return the started indexer and the main chain's simulator."""
    main = stack.enter_context(
        Simulator(directory, "full", seed=options.seed, scale=options.scale, node_count=4)
    )
    (directory / "second").mkdir()
    settings = {"provider.requests_per_second": 10, "provider.max_results": 2000}
    second = stack.enter_context(Simulator(directory / "second", "full", settings, seed=options.seed + 1))
    second_text = second.config_path.read_text().replace("chains.sim", "chains.second")
    second_text = re.sub(r'(\[sources\.|source = ")', r"\1Second", second_text)
    main_text = main.config_path.read_text()
    if options.websocket:
        main_text = re.sub(r'"http(://[^"]+)"', r'{ url = "http\1", websocket_url = "ws\1" }', main_text)
    main.config_path.write_text(f"{main_text}\n{second_text}")
    arguments = [f"--api-processes={options.api_processes}"]
    arguments += [f"--cache-gib={options.cache_gib}"] if options.cache_gib else []
    indexer = Indexer(main.config_path, directory, options.mode, options.workers, arguments=arguments)
    stack.enter_context(indexer).start()
    return indexer, main.chain


class Benchmark:
    def __init__(self, options, indexer, chain, executor):
        self._options = options
        self._indexer = indexer
        self._chain = chain
        self._executor = executor
        self._clients = [ApiClient(url, chain.chain) for url in options.api_url or indexer.api_urls]
        self._chain_urls = [client.chain_url for client in self._clients]
        self._random = random.Random(options.seed)
        self._keys = collect_keys(chain, self._random)
        status = indexer.wait_for_head(timeout=7200) if indexer else self._clients[0].get_status()
        self._live_time = time.time()
        print(f"{status['event_count']} events, {status['child_count']} children, state {status['state']}")

    def wait_for_cache(self):
        """Wait until the cache has stopped growing."""
        sizes = [-math.inf]
        while True:
            sizes.append(
                sum(size for _, size, _ in measure_directory(self._indexer.data_directory / "cache"))
            )
            if sizes[-1] - sizes[-2] < STEADY_CACHE_GROWTH_BYTES:
                break
            time.sleep(2)
        seconds = time.time() - self._live_time
        print(
            f"  the cache is steady at {sizes[-1] / 1e9:.1f} GB, at most {seconds:.0f} s after the backfill"
        )

    def _get_api_cpu_seconds(self):
        entries = self._indexer.list_processes("api") if self._indexer else []
        return np.array([sum(psutil.Process(entry["pid"]).cpu_times()[:2]) for entry in entries])

    def _start_lookups(self, process_count, rate, *arguments):
        return [
            self._executor.submit(
                generate_lookups,
                self._chain_urls,
                self._keys,
                self._random.random(),
                rate / process_count,
                *arguments,
            )
            for _ in range(process_count)
        ]

    def measure_overload(self):
        """The server tells the two clients apart by their loopback addresses."""
        options, start_time = self._options, time.time() + 3
        clients = {
            "Heavy": self._start_lookups(
                options.client_processes, options.overload_rate, options.seconds, start_time
            ),
            "Light": self._start_lookups(1, LIGHT_CLIENT_RATE, options.seconds, start_time, "127.0.0.2"),
        }
        for name, futures in clients.items():
            print(f"\n{name} client, while the heavy one sends {options.overload_rate:g} a second")
            print_lookups([result for future in futures for result in future.result()[0]])

    def measure_lookups(self, title, rate, seconds, with_faults=False):
        start_time, cpu_seconds = time.time() + 3, self._get_api_cpu_seconds()
        futures = self._start_lookups(self._options.client_processes, rate, seconds, start_time)
        time.sleep(start_time + seconds / 3 - time.time())
        if with_faults:
            self._indexer.signal_processes("api", "node2")
            self._indexer.signal_processes("storage", "node1")
        self._chain.run_action("reorg", depth=3)
        results = [result for future in futures for result in future.result()[0]]
        samples = [sample for future in futures for sample in future.result()[1]]
        print(f"\n{title}: {rate:g} a second for {seconds:g} s")
        if with_faults:
            results = [
                item for item in results if item.server_index != 2 and item.start_seconds > seconds / 3
            ]
        elif self._indexer:
            cpu_seconds = self._get_api_cpu_seconds() - cpu_seconds
            print(
                f"  API CPU: {1000 * cpu_seconds.sum() / len(results):.2f} ms a lookup; "
                f"{cpu_seconds.min() / seconds:.2f} to {cpu_seconds.max() / seconds:.2f} cores a process"
            )
        print_lookups(results)
        reorg_times = [reorg["time"] - start_time for reorg in self._chain.list_reorgs()]
        print(f"  reorgs at seconds {[round(value, 1) for value in reorg_times if 0 <= value < seconds]}")
        steady = [r.latency for r in results if not any(0 <= r.start_seconds - t < 1 for t in reorg_times)]
        print(f"  {'no reorg':<12}{len(steady):>8}  {format_latencies(steady)}  (none in the second before)")
        slow_counts = Counter(int(item.start_seconds) for item in results if item.latency > TARGET_SECONDS)
        print(f"  over {1000 * TARGET_SECONDS:g} ms, by second: {dict(sorted(slow_counts.most_common(8)))}")
        checked_count = check_samples(self._executor, self._chain, samples, MAX_CHECKED_SAMPLES)
        print(f"  {checked_count} sampled answers match the ground truth")

    def measure_requests(self):
        measure_requests(self._chain_urls[0], self._chain, self._keys, REQUEST_REPEAT_COUNT)

    def _mine_blocks(self, first_block, block_count):
        """Return the time just before each block exists. The phase varies against the indexer's polls."""
        times = {}
        for block_number in range(first_block, first_block + block_count):
            times[block_number] = time.time()
            self._chain.run_action("mine")
            time.sleep(BLOCK_SECONDS * self._random.uniform(0.9, 1.1))
        return times

    def measure_streams(self, kind):
        options, chain = self._options, self._chain
        head = chain.run_action("pause")
        wait_until(lambda: self._clients[0].get_status()["watermark_hash"] == head["head_hash"], "the head")
        first_block, block_count = head["head_block"] + 1, round(options.seconds / BLOCK_SECONDS)
        recent_events = chain.list_events(from_block=max(0, first_block - 100))
        topics = {
            (source["name"], event["name"]): event["topic0"]
            for source in self._clients[0].get("sources")["sources"]
            for event in source["events"]
        }
        selections = [
            None
            if kind == "stream" and self._random.random() < options.unfiltered_share
            else Selection(event["address"], event["event"], topics[event["source"], event["event"]])
            for event in self._random.choices(recent_events, k=options.subscribers)
        ]
        connect_seconds = CONNECT_SECONDS + CONNECT_SECONDS_PER_SUBSCRIBER * options.subscribers
        end_time = time.time() + connect_seconds + 1.1 * block_count * BLOCK_SECONDS + 2 + POLL_SECONDS
        shares = [selections[index :: options.client_processes] for index in range(options.client_processes)]
        futures = [
            self._executor.submit(run_subscribers, kind, self._chain_urls, share, first_block, end_time)
            for share in shares
        ]
        time.sleep(connect_seconds)
        cpu_seconds = self._get_api_cpu_seconds()
        mining_times = self._mine_blocks(first_block, block_count)
        cpu_seconds = self._get_api_cpu_seconds() - cpu_seconds
        truth = chain.list_events(from_block=first_block)
        latencies, first_receipts = [], {}
        for share, future in zip(shares, futures, strict=True):
            for selection, receipts in zip(share, future.result(), strict=True):
                expected = [
                    (e["block_number"], e["log_index"])
                    for e in truth
                    if selection is None or selection[:2] == (e["address"], e["event"])
                ]
                if [receipt[:2] for receipt in receipts] != expected:
                    raise ChainfillError(f"the subscriber of {selection} received the wrong events")
                for block, receive_time in {
                    block: receive_time for block, _, receive_time in receipts
                }.items():
                    latencies.append(receive_time - mining_times[block])
                    first_receipts[block] = min(latencies[-1], first_receipts.get(block, latencies[-1]))
        chain.run_action("resume")
        print(f"\n{len(selections)} {kind}s, {len(set(selections))} distinct, {block_count} blocks, exact")
        print(f"  block to client        {format_latencies(latencies)} ({len(latencies)} deliveries)")
        print(f"  block to first client  {format_latencies(list(first_receipts.values()))}")
        if self._indexer:
            print(f"  API CPU: {cpu_seconds.sum() / block_count / BLOCK_SECONDS:.2f} cores")


def run_benchmark(options, stack):
    indexer, chain = (None, SimulatorClient(options.simulator_url))
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-benchmark-")))
    if not options.api_url:
        indexer, chain = start_deployment(options, directory, stack)
    executor = ProcessPoolExecutor(options.client_processes + 1, multiprocessing.get_context("spawn"))
    benchmark = Benchmark(options, indexer, chain, stack.enter_context(executor))
    if "lookups" in options.parts and options.warmup_seconds:
        benchmark.measure_lookups("Cold caches", options.rate[0], options.warmup_seconds)
    if indexer:
        benchmark.wait_for_cache()
    if "lookups" in options.parts:
        for rate in options.rate:
            benchmark.measure_lookups("Mixed lookups", rate, options.seconds)
    if options.overload_rate:
        benchmark.measure_overload()
    if "requests" in options.parts:
        benchmark.measure_requests()
    if "streams" in options.parts:
        for kind in options.subscriber_kinds:
            benchmark.measure_streams(kind)
    url = (options.api_url or indexer.api_urls)[0]
    if "sql" in options.parts:
        measure_queries(url, chain, REPEAT_COUNT)
    if {"sql", "lookups"} <= set(options.parts):
        with repeat_top_pools_query(url):
            benchmark.measure_lookups("Beside SQL", options.rate[0], options.seconds)
    if "exports" in options.parts:
        measure_http_exports(url, chain, options.export_events, REPEAT_COUNT)
    if "files" in options.parts:
        measure_file_exports(url, directory, options.file_events, REPEAT_COUNT)
    if options.faults:
        benchmark.measure_lookups(
            "Survivors, after the kills", options.rate[0], options.seconds, with_faults=True
        )


if __name__ == "__main__":
    run_seeded_benchmark(run_benchmark, parse_options())
