"""Send mixed lookups of 4,000 keys to a running cluster, from any number of machines, and check a sample.

    python benchmarks/lookup_load.py send FILE --api URL... --simulator URL --rate N [--start-time UNIX]
    python benchmarks/lookup_load.py report FILE...

Each `send` draws its pools, wallets and hashes afresh from the whole history, runs an open loop, and saves
every outcome in FILE. `report` joins the files of one measurement. benchmarks/api_keys.py creates the keys.
"""

import argparse
import itertools
import math
import os
import pickle
import random
import secrets
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from api_keys import DEVELOPERS, derive_token
from serving_lookups import check_samples, collect_keys, generate_lookups, print_lookups

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.benchmarks import raise_file_limit
from chainfill.testbed.simulator import SimulatorClient

WORST_WINDOW_SECONDS = 10
SETUP_SECONDS = 3


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("command", choices=["send", "report"])
    add("files", nargs="+", type=Path, metavar="FILE")
    add("--api", nargs="+", metavar="URL")
    add("--simulator", metavar="URL")
    add("--rate", type=float, default=1000, help="lookups a second from this machine")
    add("--seconds", type=float, default=30)
    add("--start-time", type=float, default=time.time() + 15, help="leave time to draw the keys")
    add("--processes", type=int, default=os.cpu_count(), help="each sends up to 2,000 lookups a second")
    add("--windows", type=int, default=2000, help="the most block ranges that a process draws keys from")
    add("--checks", type=int, default=200, help="answers that are compared with the ground truth")
    add("--interval", type=float, nargs=2, default=[0, math.inf], help="report: these seconds of the run")
    return parser.parse_args()


def run_client(options):
    chain = SimulatorClient(options.simulator)
    keys = collect_keys(chain, random.Random(), options.windows, options.start_time - SETUP_SECONDS)
    tokens = list(map(derive_token, DEVELOPERS))
    if (delay := time.time() - options.start_time) > 0:
        raise ChainfillError(f"the keys were drawn {delay:.1f} s after --start-time")
    urls = [f"{url}/v1/chains/{chain.chain}" for url in options.api]
    schedule = options.rate / options.processes, options.seconds, options.start_time
    return generate_lookups(urls, keys, secrets.randbits(64), *schedule, tokens=tokens)


def send_lookups(options):
    raise_file_limit()
    with ProcessPoolExecutor(options.processes) as executor:
        outputs = executor.map(run_client, [options] * options.processes)
        results, samples = (list(itertools.chain(*lists)) for lists in zip(*outputs, strict=True))
        checked_count = check_samples(executor, SimulatorClient(options.simulator), samples, options.checks)
    options.files[0].write_bytes(pickle.dumps((results, checked_count)))


def print_report(paths, start, stop):
    result_lists, checked_counts = zip(*(pickle.loads(path.read_bytes()) for path in paths), strict=True)
    results = [item for item in itertools.chain(*result_lists) if start <= item.start_seconds < stop]
    print_lookups(results)
    seconds, latencies = np.array(
        [((item.start_seconds - start) // 1, 1000 * item.latency) for item in results]
    ).T

    def list_p99s(length):
        starts = range(max(1, int(seconds.max()) + 2 - length))
        return [round(np.percentile(latencies[(seconds >= s) & (seconds < s + length)], 99)) for s in starts]

    print(f"  p99 by second: {list_p99s(1)}")
    print(f"  p99 in the worst {WORST_WINDOW_SECONDS} s: {max(list_p99s(WORST_WINDOW_SECONDS))} ms")
    print(f"  {sum(checked_counts)} sampled answers match the ground truth")


def main():
    options = parse_options()
    try:
        if options.command == "send":
            send_lookups(options)
        print_report(options.files, *options.interval)
    except ChainfillError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
