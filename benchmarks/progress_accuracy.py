"""Follow backfills until they are live, and compare each second's status with what happened.

    python -m benchmarks.progress_accuracy --rates 10 --seeds 1 2 3 --set provider.max_results=1000

All runs start at once. Under a low rate limit, each needs a small share of a core.
"""

import argparse
import itertools
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator

SKIPPED_SHARE = 0.2
SKIPPED_END_SECONDS = 3
"""The readings of the last seconds would only measure the polling interval."""
MAX_FACTOR = 2
TIMEOUT_SECONDS = 3600


def read_statuses(api):
    """Return the seconds since the start with each status, through the first that is live."""
    readings, start_time = [], time.monotonic()
    while not readings or readings[-1][1]["state"] != "live":
        time.sleep(1)
        if (seconds := time.monotonic() - start_time) > TIMEOUT_SECONDS:
            raise TimeoutError(f"the chain is not live after {TIMEOUT_SECONDS} s")
        readings += [(seconds, status)] if (status := api.get_status()) else []
    return readings


def measure_accuracy(readings):
    total = readings[-1][0]
    counted = [item for item in readings if SKIPPED_SHARE * total < item[0] < total - SKIPPED_END_SECONDS]
    ratios = [(status["estimated_seconds_left"] or 0) / (total - seconds) for seconds, status in counted]
    fractions = [status["saved_fraction"] for _, status in readings]
    event_count = readings[-1][1]["saved_event_count"]
    fetching = [status for _, status in counted if status["saved_event_count"] < 0.99 * event_count]
    return {
        "seconds": total,
        "share of ETAs within 2x": statistics.mean(1 / MAX_FACTOR <= item <= MAX_FACTOR for item in ratios),
        "median ETA / truth": statistics.median(ratios),
        "fraction off by": max(abs(item["saved_fraction"] - seconds / total) for seconds, item in counted),
        "fraction fell by": max(first - second for first, second in itertools.pairwise([0, *fractions, 1])),
        "share of rates at 0": sum(not item["events_per_second"] for item in fetching) / (len(fetching) or 1),
        "stalled readings": sum(status["state"] == "stalled" for _, status in readings),
    }


def run_backfill(options, rate, seed):
    settings = {key: json.loads(value) for key, _, value in (item.partition("=") for item in options.set)}
    settings |= {"provider.requests_per_second": rate} if rate else {}
    with (
        tempfile.TemporaryDirectory(prefix="chainfill-benchmark-") as name,
        Simulator(Path(name), options.profile, settings, seed=seed, scale=options.scale) as simulator,
        Indexer(simulator.config_path, Path(name), worker_count=2).start() as indexer,
    ):
        figures = measure_accuracy(read_statuses(indexer.api))
    print(f"rate {rate:g}, seed {seed}:", ", ".join(f"{key} {value:.2f}" for key, value in figures.items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--profile", default="demo")
    parser.add_argument("--scale", type=float, default=0.3)
    parser.add_argument("--rates", type=float, nargs="+", default=[10], help="calls a second, 0 for no limit")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", action="append", default=[], help="a setting of the simulator")
    options = parser.parse_args()
    runs = list(itertools.product(options.rates, options.seeds))
    with ThreadPoolExecutor(len(runs)) as executor:
        list(executor.map(lambda run: run_backfill(options, *run), runs))


if __name__ == "__main__":
    main()
