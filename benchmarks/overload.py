"""Offer five times the peak of each kind of read, beside the lookups of light keys.

    python benchmarks/overload.py --scale 0.002 --kinds statuses views

Targets: refusals have a p99 under 1 s, no request lacks a response after 10 s, the light keys' p99 at most
doubles, and all recovers within 5 s. A sample of their answers is compared with the ground truth.
"""

import argparse
import json
import multiprocessing
import os
import random
import secrets
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

import numpy as np
from admission import (
    MIN_ANSWERED_SHARE,
    OVERLOAD_FACTOR,
    START_SECONDS,
    draw_tokens,
    print_responses,
    send_lookups_by_token,
)
from api_keys import DEVELOPERS, derive_token, store_keys
from open_loop import Responses, encode_request, send_requests
from serving_lookups import KINDS, LookupGenerator, check_samples, collect_keys

from chainfill.cli.store_access import run_on_store
from chainfill.testbed.benchmarks import run_seeded_benchmark
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator, SimulatorClient

FIRST_RATES = {
    "lookups": 1000,
    "statuses": 500,
    "views": 2000,
    "logs": 500,
    "old_views": 4,
    "pages": 15,
    "sql": 10,
}
VIEW_SQL = "SELECT address AS pool, count(*) AS swap_count FROM V3Pool_Swap GROUP BY ALL"
SWAP_TOPIC = "0xc42079f94a6350d7e6235f29174924f928cc2ac818eb64fed8004e115fbcca67"
DRAWN_REQUEST_COUNT = 20_000
RAMP_SECONDS = 5
ONSET_SECONDS = 2
RECOVERY_SECONDS = 6
LIGHT_KEYS = DEVELOPERS[-50:]
"""Each makes one lookup a second."""
SAMPLE_COUNT = 20


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--kinds", nargs="+", default=list(FIRST_RATES), help="KIND, or KIND=PEAK to skip the search for it")
    add("--key-counts", nargs="+", type=int, default=[1, 100], help="that share the overload")
    add("--mode", choices=["run", "cluster"], default="run")
    add("--scale", type=float, default=0.002, help="of the full chain; 0.01 is 20 million events")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--seconds", type=float, default=15, help="of each overload")
    add("--client-processes", type=int, default=2, help="each sends up to 20,000 requests a second")
    add("--client-cores", type=int, default=2, help="the last ones of this process. The rest run the indexer")
    return parser.parse_args()


def draw_request(kind, chain_name, keys, pools, mix):
    """Return the target and the body."""
    path, pool = f"/v1/chains/{chain_name}", random.choice(pools)
    block = random.randrange(keys.last_block // 2, keys.last_block)
    match kind:
        case "lookups":
            return f"{path}/events?{urlencode(mix.draw_query(random.choice(KINDS))[0])}", None
        case "statuses":
            return random.choice([path, "/v1/chains"]), None
        case "views":
            return f"{path}/views/pools?pool={pool}", None
        case "old_views":
            return f"{path}/views/pools?pool={pool}&to_block={block}", None
        case "pages":
            return f"{path}/events?limit=10000&from_block={block // 2}", None
        case "logs":
            blocks = {"fromBlock": hex(keys.last_block - 100), "toBlock": hex(keys.last_block)}
            parameters = [{"address": pool, "topics": [SWAP_TOPIC], **blocks}]
            return f"{path}/rpc", {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": parameters}
    return "/v1/sql", {"query": f"SELECT count(*), sum(amount0) FROM V3Pool_Swap WHERE address = '{pool}'"}


def send_load(urls, kind, chain_name, keys, pools, key_count, rate, seconds, start_time):
    mix, requests = LookupGenerator([], keys, secrets.randbits(64)), []
    for token in draw_tokens(DEVELOPERS[:key_count], min(int(2 * rate * seconds), DRAWN_REQUEST_COUNT)):
        target, body = draw_request(kind, chain_name, keys, pools, mix)
        requests.append(encode_request(target, token, json.dumps(body).encode() if body else b""))
    return send_requests(urls, requests, rate, seconds, start_time, 1)._replace(bodies={})


def send_light_lookups(urls, chain_name, keys, seconds, start_time):
    rate = len(LIGHT_KEYS)
    tokens = random.choices(list(map(derive_token, LIGHT_KEYS)), k=int(2 * rate * seconds))
    return send_lookups_by_token(urls, chain_name, keys, tokens, rate, seconds, start_time, SAMPLE_COUNT)


def select_responses(responses, start_seconds, end_seconds):
    mask = (responses.start_seconds >= start_seconds) & (responses.start_seconds < end_seconds)
    return Responses(*(values[mask] for values in responses[:3]), {})


class Benchmark:
    def __init__(self, options, executor, indexer, simulator_url):
        self._options, self._executor, self._urls = options, executor, indexer.api_urls
        self._chain = SimulatorClient(simulator_url)
        self._keys = collect_keys(self._chain, random.Random(options.seed))
        self._pools = [row["pool"] for row in indexer.api.get("views/pools", limit=1000, timeout=300)["rows"]]
        self.checked_count = 0

    def _start_load(self, kind, key_count, rate, seconds, start_time):
        count = self._options.client_processes
        arguments = self._urls, kind, self._chain.chain, self._keys, self._pools, key_count, rate / count
        return [self._executor.submit(send_load, *arguments, seconds, start_time) for _ in range(count)]

    def find_peak(self, kind):
        rate, peak = FIRST_RATES[kind] / 2, None
        while peak is None or peak > MIN_ANSWERED_SHARE * rate:
            rate *= 2
            load = self._start_load(kind, len(DEVELOPERS), rate, RAMP_SECONDS, time.time() + START_SECONDS)
            goodput = print_responses(f"{rate:g} a second", [item.result() for item in load], RAMP_SECONDS)
            peak = max(peak or 0, goodput)
        return peak

    def measure_overload(self, kind, key_count, peak):
        """The light keys run before, during and after it."""
        seconds, start_time = self._options.seconds, time.time() + START_SECONDS
        end_seconds = RECOVERY_SECONDS + seconds
        arguments = self._urls, self._chain.chain, self._keys, end_seconds + RECOVERY_SECONDS, start_time
        observer = self._executor.submit(send_light_lookups, *arguments)
        load = self._start_load(
            kind, key_count, OVERLOAD_FACTOR * peak, seconds, start_time + RECOVERY_SECONDS
        )
        print_responses(f"{key_count} keys", [item.result() for item in load], seconds)
        responses, samples = observer.result()
        before = select_responses(responses, 0, RECOVERY_SECONDS)
        print_responses("  light keys, before", [before], RECOVERY_SECONDS)
        for title, start, stop in (
            (f"first {ONSET_SECONDS} s", RECOVERY_SECONDS, RECOVERY_SECONDS + ONSET_SECONDS),
            ("then", RECOVERY_SECONDS + ONSET_SECONDS, end_seconds),
        ):
            print_responses(
                f"  light keys, {title}", [select_responses(responses, start, stop)], stop - start
            )
        after = select_responses(responses, end_seconds, np.inf)
        is_affected = (after.statuses != 200) | (after.latencies > 2 * before.latencies.max())
        last_seconds = (after.start_seconds + after.latencies)[is_affected].max(initial=end_seconds)
        print(f"    recovered after {last_seconds - end_seconds:.1f} s", flush=True)
        self.checked_count += check_samples(self._executor, self._chain, samples, len(samples))


def run_benchmark(options, stack):
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: -options.client_cores])
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-benchmark-")))
    simulator = stack.enter_context(Simulator(directory, "full", seed=options.seed, scale=options.scale))
    with simulator.config_path.open("a") as config_file:
        config_file.write(f'\n[views.pools]\nsql = "{VIEW_SQL}"\n')
    indexer = Indexer(simulator.config_path, directory, options.mode, 3, arguments=["--api-processes=1"])
    stack.enter_context(indexer).start().wait_for_head(timeout=7200)
    os.sched_setaffinity(0, cores[-options.client_cores :])
    executor = ProcessPoolExecutor(options.client_processes + 1, multiprocessing.get_context("spawn"))
    os.environ["CHAINFILL_SECRET"] = secrets.token_hex(32)
    benchmark = Benchmark(options, stack.enter_context(executor), indexer, simulator.url)
    run_on_store(indexer.data_directory, store_keys)
    for kind, _, peak in (text.partition("=") for text in options.kinds):
        print(kind)
        peak = float(peak or benchmark.find_peak(kind))
        print(f"  At {OVERLOAD_FACTOR} times the peak of {peak:.0f} a second:")
        for key_count in options.key_counts:
            benchmark.measure_overload(kind, key_count, peak)
    print(f"{benchmark.checked_count} sampled answers match the ground truth")


if __name__ == "__main__":
    run_seeded_benchmark(run_benchmark, parse_options())
