"""Measure maintained views: the first build, its memory, the delay and cost of a block, and reads by key.

python benchmarks/views.py [--scale 0.04] [--seed N] [--cores 16] [--only REGEX]

Each view is applied alone to an indexed chain. Its totals must equal the simulator's ground truth, and the
rows of timed responses must equal the view's SQL at their `to_block`.
"""

import argparse
import contextlib
import json
import os
import random
import re
import secrets
import statistics
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from urllib.parse import urlencode

import numpy as np
import psutil
from open_loop import encode_request, send_requests
from process_cpu import CpuMeter

from chainfill.testbed.http import request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.simulator import Simulator

SWAPS = """(
    SELECT address, block_number, log_index, block_timestamp, abs(amount0) AS amount FROM V3Pool_Swap
    UNION ALL
    SELECT address, block_number, log_index, block_timestamp, amount0In + amount0Out FROM V2Pair_Swap)"""
TOTALS = "count(*) AS swap_count, sum(amount) AS volume"
VIEWS = {
    "pools": f"SELECT address AS pool, {TOTALS} FROM {SWAPS} GROUP BY ALL",
    "candles": f"""
        SELECT address AS pool, date_trunc('day', block_timestamp) AS period, {TOTALS},
            first(amount ORDER BY block_number, log_index) AS open, max(amount) AS high, min(amount) AS low,
            last(amount ORDER BY block_number, log_index) AS close
        FROM {SWAPS} GROUP BY ALL""",
    "large": f"SELECT address AS pool, block_number // 32 AS period, {TOTALS} FROM {SWAPS} GROUP BY ALL",
}
TIMEOUT_SECONDS = 300
API_PROCESS_COUNT = 4
CLIENT_COUNT = 2
BLOCK_COUNT = 30
SETTLING_SECONDS = 5
MAX_SETTLING_SECONDS = 150


class MemoryMeter:
    """The peak of the node's memory that is not page cache, above that at the start."""

    def __init__(self, pid):
        self._root, self._has_ended = psutil.Process(pid), threading.Event()
        self._thread = threading.Thread(target=self._poll_processes)
        self._start_bytes = self._peak_bytes = self._peak_process_bytes = 0

    def __enter__(self):
        self._start_bytes = sum(self._list_sizes())
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._has_ended.set()
        self._thread.join()

    def __str__(self):
        added_mib, largest_mib = (self._peak_bytes - self._start_bytes) >> 20, self._peak_process_bytes >> 20
        return f"memory +{added_mib:,} MiB, largest process {largest_mib:,} MiB"

    def _list_sizes(self):
        for process in self._root.children(recursive=True):
            with contextlib.suppress(psutil.Error):
                memory = process.memory_info()
                yield memory.rss - memory.shared

    def _poll_processes(self):
        while not self._has_ended.wait(0.1):
            sizes = list(self._list_sizes())
            self._peak_bytes = max(self._peak_bytes, sum(sizes))
            self._peak_process_bytes = max(self._peak_process_bytes, *sizes)


class ViewBenchmark:
    def __init__(self, name, indexer, chain, options):
        self._name, self._indexer, self._chain, self._options = name, indexer, chain, options
        self._api, self._random = indexer.api, random.Random(options.seed)
        self._pools = {}

    def run_sql(self, query, to_block):
        body = {"query": query, "to_block": to_block, "timeout": TIMEOUT_SECONDS}
        result = request_json(f"{self._api.url}/v1/sql", body=body, timeout=TIMEOUT_SECONDS)
        names = [column["name"] for column in result["columns"]]
        return [dict(zip(names, row, strict=True)) for row in result["rows"]]

    def read_view(self, **parameters):
        url = f"{self._api.chain_url}/views/{self._name}"
        return request_json(url, parameters | {"timeout": TIMEOUT_SECONDS}, timeout=TIMEOUT_SECONDS)

    def check_totals(self, to_block):
        url = f"{self._chain.url}/control/{self._chain.chain}/swaps"
        totals = request_json(url, {"to_block": to_block}, timeout=TIMEOUT_SECONDS)["totals"]
        columns = "sum(swap_count)::BIGINT AS count, sum(volume) AS volume"
        query = f"SELECT pool, {columns} FROM {self._name} GROUP BY pool"
        start_time = time.monotonic()
        rows = {row["pool"]: (row["count"], row["volume"]) for row in self.run_sql(query, to_block)}
        self._pools = {item["address"]: (item["count"], item["volume"]) for item in totals}
        assert rows == self._pools
        return time.monotonic() - start_time

    def check_pages(self, pages):
        """Each has the pool, and the response to a read of its last group."""
        by_block, sql = defaultdict(list), VIEWS[self._name]
        for pool, page in pages:
            by_block[page["to_block"]].append((pool, page["rows"]))
        for to_block, items in by_block.items():
            pools = ", ".join(f"'{pool}'" for pool, _ in items)
            order = "ORDER BY period DESC" * ("period" in sql)
            last_group = f"row_number() OVER (PARTITION BY pool {order}) = 1"
            rows = self.run_sql(f"FROM ({sql}) WHERE pool IN ({pools}) QUALIFY {last_group}", to_block)
            expected = {row["pool"]: [row] for row in rows}
            assert all(rows == expected[pool] for pool, rows in items), to_block

    def measure_build(self, config_path):
        to_block = self._indexer.wait_for_paused_head(self._chain)["watermark"]
        command = [*CHAINFILL_COMMAND, "apply", config_path, "--data-dir", self._indexer.data_directory]
        with (
            MemoryMeter(self._indexer.process.pid) as memory,
            subprocess.Popen(command, stdout=subprocess.DEVNULL),
        ):
            self._indexer.wait_for_status(
                lambda status: [view["name"] for view in status["views"]] == [self._name], "the view"
            )
            start_time = time.monotonic()
            assert self.read_view(to_block=to_block)["rows"]
            seconds = time.monotonic() - start_time
        (row,) = self.run_sql(f"SELECT count(*) AS count FROM {self._name}", to_block)
        paths = self._indexer.data_directory.rglob(f"{self._name}-*/*.layer")
        size_mib, scan_seconds = sum(path.stat().st_size for path in paths) >> 20, self.check_totals(to_block)
        print(f"{self._name}: {row['count']:,} groups built in {seconds:.1f} s, {size_mib:,} MiB; {memory}")
        print(f"  SQL over all groups: {scan_seconds:.2f} s", flush=True)

    def measure_blocks(self):
        """Both requests wait for the block before it exists."""

        def read_events(number):
            self._api.get("events", from_block=number, to_block=number, limit=1, timeout=TIMEOUT_SECONDS)
            return time.monotonic()

        def read_view(number):
            page = self.read_view(pool=busiest_pool, order="desc", limit=1, to_block=number)
            return time.monotonic(), page

        def mine_blocks():
            for number in range(first_block, first_block + BLOCK_COUNT):
                events, view = executor.submit(read_events, number), executor.submit(read_view, number)
                time.sleep(0.2)
                self._chain.run_action("mine", blocks=1)
                delays.append(1000 * (view.result()[0] - events.result()))
                pages.append((busiest_pool, view.result()[1]))

        busiest_pool, delays, pages = max(self._pools, key=self._pools.get), [], []
        first_block = self._indexer.wait_for_paused_head(self._chain)["watermark"] + 1
        with ThreadPoolExecutor(2) as executor, CpuMeter(self._indexer.process.pid) as meter:
            _, cpu_seconds, _ = meter.measure(mine_blocks)
        self.check_pages(pages[::10])
        print(
            f"  a block, after its events: median {statistics.median(delays):.0f} ms, highest "
            f"{max(delays):.0f} ms; the node's CPU time {1000 * cpu_seconds / BLOCK_COUNT:.0f} ms",
            flush=True,
        )

    def measure_reads(self, client_cores, is_uniform):
        """Otherwise pools are drawn by their number of swaps. Blocks arrive meanwhile."""
        options, weights = self._options, [1 if is_uniform else count for count, _ in self._pools.values()]
        pools = self._random.choices(list(self._pools), weights, k=100_000)
        path = f"/v1/chains/{self._api.chain}/views/{self._name}"
        requests = [
            encode_request(f"{path}?{urlencode({'pool': pool, 'order': 'desc', 'limit': 1})}", "")
            for pool in pools
        ]
        requests = [
            request.replace(b"Host: api\r\nAuthorization: Bearer ", b"Host: localhost")
            for request in requests
        ]
        self._chain.run_action("resume")
        with ProcessPoolExecutor(
            CLIENT_COUNT, get_context("fork"), os.sched_setaffinity, (0, client_cores)
        ) as executor:
            for rate in options.rates:
                arguments = rate / CLIENT_COUNT, options.seconds, time.time() + 1, 50
                start_seconds = measure_api_cpu(self._indexer)
                futures = [
                    executor.submit(send_requests, [self._api.url], requests[index::CLIENT_COUNT], *arguments)
                    for index in range(CLIENT_COUNT)
                ]
                results = [future.result() for future in futures]
                cpu_seconds = measure_api_cpu(self._indexer) - start_seconds
                statuses = np.concatenate([result.statuses for result in results])
                latencies = np.concatenate([result.latencies for result in results])
                median, high = 1000 * np.percentile(latencies, [50, 99])
                self.check_pages(
                    (pools[client + CLIENT_COUNT * index], json.loads(body))
                    for client, result in enumerate(results)
                    for index, body in result.bodies.items()
                )
                print(
                    f"  {rate:,} reads/s, {'uniform' if is_uniform else 'skewed'}: "
                    f"p50 {median:.1f} ms, p99 {high:.1f} ms, "
                    f"{np.count_nonzero(statuses != 200)} failed, {1e6 * cpu_seconds / len(statuses):.0f} us",
                    flush=True,
                )


def measure_api_cpu(indexer):
    return sum(sum(psutil.Process(item["pid"]).cpu_times()[:2]) for item in indexer.list_processes("api"))


def set_api_cores(indexer, cores):
    for item in indexer.list_processes("api"):
        for thread in psutil.Process(item["pid"]).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--scale", type=float, default=0.04, help="of the full chain; 0.04 is 80 million events")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--cores", type=int, default=16, help="of the node; the simulator and the clients get the others")
    add("--rates", type=int, nargs="*", default=[10_000], help="of reads, on 4 of the node's cores")
    add("--seconds", type=float, default=10, help="of each rate")
    add("--repeats", type=int, default=1, help="of all views, which must then be several")
    add("--only", default="", help="a regular expression for the views")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    node_cores, other_cores = cores[: options.cores], cores[options.cores :] or cores
    os.sched_setaffinity(0, other_cores)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-benchmark-")))
        settings = {"chain.child_count": round(1_000_000 * options.scale), "chain.reorg_interval": 0}
        simulator = stack.enter_context(
            Simulator(
                directory,
                "full",
                settings,
                seed=options.seed,
                scale=options.scale,
                node_count=len(other_cores),
            )
        )
        text = simulator.config_path.read_text().replace("chain_id =", "recheck = false\nchain_id =")
        simulator.config_path.write_text(text := f"{text}\n[api]\nsql_timeout_seconds = {TIMEOUT_SECONDS}\n")
        arguments = ["--api-processes", str(API_PROCESS_COUNT)]
        indexer = Indexer(simulator.config_path, directory, cores=node_cores, arguments=arguments)
        status = stack.enter_context(indexer).start().wait_for_head(timeout=3600)
        print(f"{status['event_count']:,} events, {len(node_cores)} cores, seed {options.seed}", flush=True)
        request_json(
            f"{indexer.api.url}/v1/sql",
            body={"query": "SELECT count(*) FROM events"},
            timeout=TIMEOUT_SECONDS,
        )
        # The key-ordered copies are built after the backfill.
        time.sleep(SETTLING_SECONDS)
        deadline = time.monotonic() + MAX_SETTLING_SECONDS
        while (
            time.monotonic() < deadline
            and CpuMeter(indexer.process.pid).measure(lambda: time.sleep(2))[1] > 1
        ):
            pass
        for name in list(filter(re.compile(options.only).search, VIEWS)) * options.repeats:
            sql = f"{VIEWS[name]} -- {secrets.token_hex(4)}"  # No earlier files count.
            (path := directory / "views.toml").write_text(f"{text}[views.{name}]\nsql = {json.dumps(sql)}\n")
            benchmark = ViewBenchmark(name, indexer, simulator.chain, options)
            benchmark.measure_build(path)
            benchmark.measure_blocks()
            set_api_cores(indexer, node_cores[-API_PROCESS_COUNT:])
            for is_uniform in (False, True):
                benchmark.measure_reads(other_cores, is_uniform)
            set_api_cores(indexer, node_cores)
        print("All answers are right.")


if __name__ == "__main__":
    main()
