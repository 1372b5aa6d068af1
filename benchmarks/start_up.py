"""Seconds from launching the indexer on an empty data directory to its first status and first commit.

The first start has an empty kernel cache, as after an installation. The others use the cache that it fills.

    python benchmarks/start_up.py --mode run --cores 0-7 --simulator-cores 8-11
"""

import argparse
import secrets
import signal
import statistics
import tempfile
import time
from pathlib import Path

from backfill import parse_cores

from chainfill.testbed.indexer import START_TIMEOUT_SECONDS, Indexer
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.waiting import wait_until

POLL_INTERVAL_SECONDS = 0.02


def measure_start(options, simulator, directory, kernel_cache_directory):
    """Return the seconds to the first status, and to the first one that counts a saved event."""
    environment = {"NUMBA_CACHE_DIR": str(kernel_cache_directory)}
    with Indexer(
        simulator.config_path, directory, options.mode, environment=environment, cores=options.cores
    ) as indexer:
        client = indexer.api

        def measure_wait(is_reached, description):
            def poll_status():
                indexer.process.check_running()
                return (status := client.get_status()) and is_reached(status)

            wait_until(poll_status, description, START_TIMEOUT_SECONDS, POLL_INTERVAL_SECONDS)
            return time.monotonic() - start_time

        start_time = time.monotonic()
        indexer.start(wait=False)
        status_seconds = measure_wait(bool, "the first status")
        return status_seconds, measure_wait(lambda status: status["saved_event_count"], "the first commit")


def format_spread(samples):
    return f"{statistics.median(samples):.2f} s ({min(samples):.2f}-{max(samples):.2f})"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--mode", choices=["run", "cluster"], default="run")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--later-starts", type=int, default=10, help="starts with a filled kernel cache")
    add("--cores", type=parse_cores, default=[], help="pin the indexer, for example 0-7")
    add("--simulator-cores", type=parse_cores, default=[], help="pin the simulator, for example 8-11")
    add("--set", action="append", default=[], metavar="KEY=JSON", help="simulator setting")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory(prefix="chainfill-benchmark-") as directory,
        Simulator(
            Path(directory),
            "full",
            seed=options.seed,
            scale=0.02,
            node_count=4,
            cores=options.simulator_cores,
            arguments=[f"--set={setting}" for setting in options.set],
        ) as simulator,
    ):
        first_start, *later_starts = [
            measure_start(options, simulator, Path(directory, f"start{index}"), Path(directory, "kernels"))
            for index in range(1 + options.later_starts)
        ]
    print(f"mode {options.mode}, seed {options.seed}")
    print("first start: status {:.2f} s, commit {:.2f} s".format(*first_start))
    if later_starts:
        print(
            "later starts: status {}, commit {}".format(*map(format_spread, zip(*later_starts, strict=True)))
        )
        print("their commits:", *(f"{commit_seconds:.2f}" for _, commit_seconds in later_starts))


if __name__ == "__main__":
    main()
