"""Measure a key's latency beside abusive keys, and goodput under overload with 4,000 keys.

    python benchmarks/admission.py --scale 0.01 --api-processes 1

That backfills a fresh simulated chain first. With --api-url and --simulator-url it measures a running
deployment, whose keys benchmarks/api_keys.py has created. The lookups are the mix of benchmarks/serving.py,
and a sample of the answers of each measurement is compared with the ground truth.
"""

import argparse
import itertools
import multiprocessing
import os
import random
import secrets
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

import abusive_keys
import numpy as np
from api_keys import DEVELOPERS, derive_token, store_keys
from open_loop import encode_request, send_requests
from serving_lookups import KINDS, LookupGenerator, check_samples, collect_keys

from chainfill.cli.store_access import run_on_store
from chainfill.testbed.benchmarks import run_seeded_benchmark
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator, SimulatorClient

PARTS = ("isolation", "overload")
START_SECONDS = 4
"""For the client processes to draw their requests, and for the abusive keys to get going."""
MAX_DRAWN_LOOKUPS = 50_000
SAMPLE_COUNT = 60
SQL_RATE = 5
RAMP_FACTOR = 1.4
MIN_ANSWERED_SHARE = 0.85
OVERLOAD_FACTOR = 5


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--parts", nargs="*", choices=PARTS, default=PARTS)
    add("--abuse", nargs="+", default=["scans,joins,downloads"], help="the keys of each measurement")
    add("--mode", choices=["run", "cluster"], default="cluster")
    add("--scale", type=float, default=0.01, help="of the full chain; 0.01 is 20 million events")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--api-processes", type=int, default=1, help="per node")
    add("--observer-rate", type=float, default=100, help="lookups a second of the key that is timed")
    add("--first-rate", type=float, default=500, help="lookups a second, from which the peak is searched")
    add("--seconds", type=float, default=20, help="of each measurement")
    add("--repeats", type=int, default=3)
    add("--client-processes", type=int, default=2, help="each sends up to 20,000 requests a second")
    add("--api-url", action="append", help="a running API server (repeatable)")
    add("--simulator-url", help="its simulator")
    return parser.parse_args()


def draw_tokens(names, count):
    """The API keys `names` are Zipf-distributed."""
    weights = [1 / rank for rank in range(1, len(names) + 1)]
    return random.choices(list(map(derive_token, names)), weights, k=count)


def send_lookups(urls, chain_name, keys, names, rate, seconds, start_time, sample_count):
    tokens = draw_tokens(names, min(int(1.2 * rate * seconds) + 1, MAX_DRAWN_LOOKUPS))
    return send_lookups_by_token(urls, chain_name, keys, tokens, rate, seconds, start_time, sample_count)


def send_lookups_by_token(urls, chain_name, keys, tokens, rate, seconds, start_time, sample_count):
    """Draw one lookup for each of `tokens`. Return the responses, and arguments for `check_sample`."""
    mix = LookupGenerator([], keys, secrets.randbits(64))
    queries = [mix.draw_query(kind) for kind in random.choices(KINDS, k=len(tokens))]
    requests = [
        encode_request(f"/v1/chains/{chain_name}/events?{urlencode(parameters)}", token)
        for (parameters, _), token in zip(queries, tokens, strict=True)
    ]
    responses = send_requests(urls, requests, rate, seconds, start_time, sample_count)
    return responses, [(*queries[index], body) for index, body in responses.bodies.items()]


def print_responses(title, results, seconds):
    """Return the answers a second."""
    latencies = np.concatenate([responses.latencies for responses in results]) * 1000
    statuses = np.concatenate([responses.statuses for responses in results])
    texts = []
    for status, count in sorted(Counter(statuses.tolist()).items()):
        p50, p99 = np.percentile(latencies[statuses == status], [50, 99])
        texts.append(f"{status or 'failed'}: {count / seconds:7.1f}/s, p50 {p50:6.1f}, p99 {p99:6.1f} ms")
    print(f"  {title:<28}{'   '.join(texts)}")
    end_seconds = np.concatenate([responses.start_seconds for responses in results]) + latencies / 1000
    return np.count_nonzero((statuses == 200) & (end_seconds <= seconds)) / seconds


class Benchmark:
    def __init__(self, options, executor):
        self._options, self._executor = options, executor
        self._chain = SimulatorClient(options.simulator_url)
        self._keys = collect_keys(self._chain, random.Random(options.seed))
        self.checked_count = 0

    def _start_lookups(self, names, rate, start_time, process_count=1):
        arguments = (self._options.api_url, self._chain.chain, self._keys, names, rate / process_count)
        arguments += (self._options.seconds, start_time, SAMPLE_COUNT // process_count + 1)
        return [self._executor.submit(send_lookups, *arguments) for _ in range(process_count)]

    def _finish_lookups(self, title, futures):
        results, samples = zip(*(future.result() for future in futures), strict=True)
        samples = list(itertools.chain(*samples))
        self.checked_count += check_samples(self._executor, self._chain, samples, len(samples))
        return print_responses(title, results, self._options.seconds)

    def measure_observer(self, abusive_kinds):
        options, start_time = self._options, time.time() + START_SECONDS
        urls, seconds = options.api_url, options.seconds
        abuse = self._executor.submit(
            abusive_keys.run_abusive_keys, urls, start_time + seconds, abusive_kinds, self._chain.chain
        )
        lookups = self._start_lookups(["observer"], options.observer_rate, start_time)
        request = encode_request("/v1/sql", derive_token(DEVELOPERS[-1]), b'{"query": "SELECT 1"}')
        queries = self._executor.submit(send_requests, urls, [request], SQL_RATE, seconds, start_time, 1)
        print(f"Beside {abuse.result() or 'no other key'}")
        print_responses("SELECT 1", [queries.result()], seconds)
        self._finish_lookups("lookups", lookups)

    def measure_goodput(self, rate):
        options, start_time = self._options, time.time() + START_SECONDS
        lookups = self._start_lookups(DEVELOPERS, rate, start_time, options.client_processes)
        return self._finish_lookups(f"{rate:.0f} a second", lookups)

    def measure_overload(self):
        print("Lookups of 4,000 keys")
        goodputs, rate = {}, self._options.first_rate
        while not goodputs or goodputs[max(goodputs)] > MIN_ANSWERED_SHARE * max(goodputs):
            goodputs[rate] = self.measure_goodput(rate)
            rate *= RAMP_FACTOR
        peak_rate = max(goodputs, key=goodputs.get)
        for index in range(self._options.repeats):
            peak = self.measure_goodput(peak_rate) if index else goodputs[peak_rate]
            goodput = self.measure_goodput(OVERLOAD_FACTOR * peak)
            print(f"At {OVERLOAD_FACTOR} times the peak goodput of {peak:.0f}: {goodput / peak:.0%} of it")


def start_deployment(options, stack):
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-benchmark-")))
    simulator = Simulator(directory, "full", seed=options.seed, scale=options.scale, node_count=2)
    arguments = [f"--api-processes={options.api_processes}"]
    indexer = Indexer(
        stack.enter_context(simulator).config_path, directory, options.mode, 3, arguments=arguments
    )
    stack.enter_context(indexer).start().wait_for_head(timeout=7200)
    os.environ["CHAINFILL_SECRET"] = secrets.token_hex(32)
    run_on_store(indexer.data_directory, store_keys)
    options.api_url, options.simulator_url = indexer.api_urls, simulator.url


def run_benchmark(options, stack):
    if not options.api_url:
        start_deployment(options, stack)
    executor = ProcessPoolExecutor(max(options.client_processes, 3), multiprocessing.get_context("spawn"))
    benchmark = Benchmark(options, stack.enter_context(executor))
    if "isolation" in options.parts:
        for kinds in [[], *(text.split(",") for text in options.abuse)] * options.repeats:
            benchmark.measure_observer(kinds)
    if "overload" in options.parts:
        benchmark.measure_overload()
    print(f"{benchmark.checked_count} sampled answers match the ground truth")


if __name__ == "__main__":
    run_seeded_benchmark(run_benchmark, parse_options())
