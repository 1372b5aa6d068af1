"""Compare the estimates of `chainfill plan` with real backfills of random simulated chains.

    python -m benchmarks.plan_accuracy --runs 20 --jobs 4

Each line has actual/expected, with a * where the actual value is outside of the printed range.
"""

import argparse
import json
import random
import secrets
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from chainfill.testbed.indexer import Indexer
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import verify_ranges


def draw_chain(generator):
    """Return the profile and the settings of a chain whose floor is roughly 500 to 4,000 calls."""
    call_count = round(500 * 8 ** generator.random())
    max_range = generator.choice([None, None, None, 10, 100, 2_000, 10_000])
    max_results = generator.choice([200, 500, 1_000, 2_000] + [10_000] * 3 * bool(max_range))
    event_count = min(call_count * max_results, 2_500_000)
    settings = {
        "chain.block_count": call_count * (max_range or generator.choice([100, 2_000])),
        "chain.event_count": round(event_count * (0.01 ** generator.random() if max_range else 1)),
        "chain.child_count": generator.choice([20, 300, 3_000, 30_000]),
        "chain.decoy_share": generator.choice([0, 0.2, 0.5]),
        "chain.density_ratio": generator.choice([1, 10, 1_000]),
        "chain.finality_depth": generator.choice([16, 64, 300]),
        "provider.max_block_range": max_range,
        "provider.max_results": max_results,
        "provider.dialect": generator.choice(["infura", "geth", "reth", "quicknode", "unknown"]),
    }
    blocks = settings["chain.block_count"]
    settings["chain.event_count"] = min(settings["chain.event_count"], blocks * max_results // 200)
    settings["chain.child_count"] = min(
        settings["chain.child_count"], blocks // 10, settings["chain.event_count"] // 10
    )
    profiles = [
        "small",
        generator.choice(["default", "bursty", "bursty"]),
        generator.choice(["default", "nested"]),
    ]
    return ",".join(profiles), settings


def sum_calls(calls):
    return {bound: sum(item[bound] for item in calls.values()) for bound in ("low", "expected", "high")}


def measure_chain(seed, options):
    profile, settings = draw_chain(random.Random(seed))
    with (
        tempfile.TemporaryDirectory(prefix="chainfill-plan-") as directory,
        Simulator(Path(directory), profile, settings, seed=seed) as simulator,
        Indexer(simulator.config_path, Path(directory), "run", 2) as indexer,
    ):
        chain = simulator.chain
        rate = max(25, chain.get("floor")["calls"] / options.floor_seconds)
        command = [
            *CHAINFILL_COMMAND,
            "plan",
            simulator.config_path,
            "--json",
            f"--seed={seed}",
            f"--rate={rate}",
        ]
        [plan] = json.loads(subprocess.check_output(command))["chains"]
        assert chain.get("counters")["calls"] == plan["sample_call_count"] <= 200
        chain.post("provider", requests_per_second=rate)
        chain.post("counters/reset")
        start_time = time.monotonic()
        indexer.start().wait_for_watermark(plan["head_block"], timeout=900)
        seconds, counters = time.monotonic() - start_time, chain.get("counters")
        chain.post("provider", requests_per_second=None)
        event_count = verify_ranges([indexer.api], [chain], [(0, plan["last_block"])], 1)
        disk_bytes = sum(
            path.stat().st_size for path in (indexer.data_directory / "objects").rglob("*") if path.is_file()
        )
        pairs = {
            "events": (event_count, plan["event_count"]),
            "calls": (counters["calls"] - counters["refused_calls"], sum_calls(plan["backfill_calls"])),
            "seconds": (seconds, plan["backfill_seconds"]),
            "disk": (disk_bytes, plan["disk_bytes"]),
        }
        if options.head_seconds:
            time.sleep(10)
            first_count = indexer.api.get("activity")["calls_by_purpose"]["head"]
            time.sleep(options.head_seconds)
            head_calls = indexer.api.get("activity")["calls_by_purpose"]["head"] - first_count
            head_calls *= 86_400 / options.head_seconds
            pairs["head"] = head_calls, sum_calls(plan["head_calls_per_day"])
        details = {"floor": chain.get("floor")["calls"], "methods": counters["calls_by_method"], "plan": plan}
    return {"seed": seed, "profile": profile, "settings": settings, "pairs": pairs} | details


def is_within(actual, estimate):
    return estimate["low"] - 0.5 <= actual <= estimate["high"] + 0.5


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=8)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**30), help="of the first run")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--floor-seconds", type=float, default=15, help="sets the rate limit")
    parser.add_argument("--head-seconds", type=float, default=0, help="also count the calls at the head")
    parser.add_argument("--json", type=Path, help="also write all figures to this file")
    options, results = parser.parse_args(), []
    with ProcessPoolExecutor(options.jobs) as executor:
        for result in executor.map(
            partial(measure_chain, options=options), range(options.seed, options.seed + options.runs)
        ):
            results.append(result)
            cells = (
                f"{name} {actual / max(item['expected'], 1e-9):5.2f}{' ' if is_within(actual, item) else '*'}"
                for name, (actual, item) in result["pairs"].items()
            )
            print(result["seed"], *cells, result["profile"], *result["settings"].values(), flush=True)
    for name in results[0]["pairs"]:
        pairs = [result["pairs"][name] for result in results]
        ratios = sorted(actual / max(item["expected"], 1e-9) for actual, item in pairs)
        width = statistics.median(item["high"] / max(item["low"], 1) for _, item in pairs)
        print(
            f"{name}: {sum(is_within(*pair) for pair in pairs)} of {len(pairs)} within the range,"
            f" whose ends differ {width:.1f}-fold (median); actual/expected {ratios[0]:.2f} to"
            f" {ratios[-1]:.2f}, median {statistics.median(ratios):.2f}"
        )
    if options.json:
        options.json.write_text(json.dumps(results))


if __name__ == "__main__":
    main()
