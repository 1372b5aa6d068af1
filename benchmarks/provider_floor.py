"""Measure backfills against the provider's floor, one row of chains and caps at a time.

Each run is that of backfill.py, with the indexer's default number of workers and an exact digest. All rows
get the same fresh seeds, so the `timestamps` rows have the same logs. The rate limit is set so that the floor
takes `--floor-seconds`. The start-up adds a few seconds to each run, so with a low value compare the calls.
The `targets` rows have floors of over 8,000 calls. Several executables are timed alternately.

    python benchmarks/provider_floor.py --runs 3 --executable .venv/bin/chainfill ../old/.venv/bin/chainfill
    python benchmarks/provider_floor.py --rows steps range-cap-2000 --floor-seconds 20
"""

import argparse
import json
import secrets
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

from backfill import parse_options as parse_backfill_options
from backfill import run_benchmark

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.warm_up import compile_kernels

MIN_FLOOR_CALLS, MIN_TARGET_FLOOR_CALLS = 1_500, 8_000


def define_row(profile, *arguments, provider=None, **chain):
    sections = {"chain": chain, "provider": provider or {}}
    settings = [
        f"--set={section}.{name}={json.dumps(value)}"
        for section, fields in sections.items()
        for name, value in fields.items()
    ]
    return [f"--profile={profile}", *arguments, *settings]


def define_bursty_row(modifiers, block_count, event_count, child_count, provider, **chain):
    sizes = {"block_count": block_count, "event_count": event_count, "child_count": child_count}
    return define_row(f"bursty,realistic-latency,{modifiers}", provider=provider, **sizes, **chain)


def define_timestamp_row(modifiers, **chain):
    return define_bursty_row(modifiers, 400_000, 1_700_000, 3_000, {"max_results": 1_000}, **chain)


def define_timestamp_rule_row(modifier, chain_id):
    return [*define_timestamp_row(f"{modifier},timestamps-absent", chain_id=chain_id), "--timestamp-rules"]


BURSTY_ROWS = {
    "steps": define_bursty_row("default", 1_000_000, 1_700_000, 3_000, {"max_results": 1_000}),
    "false-positives": define_bursty_row(
        "default", 1_000_000, 1_200_000, 180_000, {"max_results": 500}, decoy_share=0.895
    ),
    "range-cap-2000": define_bursty_row(
        "default",
        3_200_000,
        1_000_000,
        3_000,
        {"max_block_range": 2_000},
        empty_epoch_share=0.17,
        empty_epoch_level=0.002,
    ),
    "range-cap-10-active": define_bursty_row(
        "active-background", 16_000, 30_000, 300, {"max_block_range": 10}, burst_count=100, burst_blocks=10
    ),
    "range-cap-10-quiet": define_bursty_row(
        "no-background", 16_000, 30_000, 300, {"max_block_range": 10}, burst_count=100, burst_blocks=10
    ),
    "rare-events-active": define_bursty_row(
        "active-background", 10_000_000, 5_900, 20, {"max_block_range": 1_000}, live_events_per_block=0.1
    ),
    "rare-events-quiet": define_bursty_row(
        "no-background", 10_000_000, 5_900, 20, {"max_block_range": 1_000}, live_events_per_block=0.1
    ),
    "timestamps-in-logs": define_timestamp_row("irregular-timestamps"),
    "timestamps-fixed": define_timestamp_rule_row("fixed-timestamps", chain_id=8453),
    "timestamps-slots": define_timestamp_rule_row("slot-timestamps", chain_id=1),
    "timestamps-irregular": define_timestamp_row("irregular-timestamps,timestamps-zero"),
}
SPARSE_EPOCHS = {"empty_epoch_share": 0.17, "empty_epoch_level": 0.002}
TARGET_ROWS = {
    "blocks-2000": define_bursty_row(
        "default", 16_400_000, 5_000_000, 3_000, {"max_block_range": 2_000}, **SPARSE_EPOCHS
    ),
    "results-1000": define_bursty_row("default", 5_000_000, 8_400_000, 3_000, {"max_results": 1_000}),
    "results-10000": define_bursty_row("default", 20_000_000, 82_000_000, 3_000, {"max_results": 10_000}),
    "children-180000": define_bursty_row(
        "default", 3_400_000, 4_100_000, 180_000, {"max_results": 500}, decoy_share=0.895
    ),
    "blocks-10-quiet": define_bursty_row(
        "no-background", 82_000, 150_000, 300, {"max_block_range": 10}, burst_count=500, burst_blocks=10
    ),
}
"""Long enough that the fixed calls are a small share."""
SMOOTH_ROWS = {
    "dense": define_row("full", "--scale=0.02"),
    "dense-long": define_row("full", "--scale=0.04"),
    "node-killed": define_row("full", "--scale=0.02", "--mode=cluster", "--faults"),
    "smooth-range-cap": define_row("range-cap"),
    "smooth-false-positives": define_row("decoys", "--scale=5"),
    "many-children": define_row("full", "--scale=0.02", child_count=180_000),
    "infura": define_row("full,infura", "--scale=0.02"),
    "two-endpoints": define_row("full", "--scale=0.02", "--endpoint=default", "--endpoint=default"),
    "sparse": define_row("sparse", "--scale=4", event_count=15_500_000),
    "slow-provider": define_row("full", "--scale=0.02", provider={"latency_ms": 400}),
}
ROWS = TARGET_ROWS | BURSTY_ROWS | SMOOTH_ROWS
ROW_GROUPS = {"targets": TARGET_ROWS, "bursty": BURSTY_ROWS, "smooth": SMOOTH_ROWS}


def measure_row(row, seed, executable, options):
    arguments = ["--mode=run", *ROWS[row], f"--seed={seed}", f"--floor-seconds={options.floor_seconds}"]
    arguments += [f"--timeout={options.timeout}", *(f"--set={setting}" for setting in options.set)]
    if executable is not None:
        arguments.append(f"--executable={executable}")
    if options.assurance:
        arguments.append(f"--assurance={options.assurance}")
    run = {"row": row, "seed": seed, "executable": str(executable or "")}
    with tempfile.TemporaryDirectory(prefix="chainfill-floor-") as directory:
        try:
            result = run_benchmark(parse_backfill_options(arguments), Path(directory))
        except ChainfillError as error:
            return run | {"error": str(error)}
    min_calls = MIN_TARGET_FLOOR_CALLS if row in TARGET_ROWS else MIN_FLOOR_CALLS
    if result["floor_calls"] < min_calls:
        result["error"] = f"the floor is {result['floor_calls']} calls, expected at least {min_calls}"
    return run | result


def format_result(result):
    prefix = f"{result['row']:<23}{result['seed']:>11}"
    if "error" in result:
        return f"{prefix}  FAILED: {result['error']} {result['executable']}"
    floor_calls, seconds, methods = result["floor_calls"], result["wall_seconds"], result["calls_by_method"]
    counts = ", ".join(f"{method.removeprefix('eth_')} {count}" for method, count in methods.most_common())
    later_count = (result["calls_by_method_until_verified"] - methods)["eth_getBlockByNumber"]
    purposes = ", ".join(
        f"{purpose} {count / floor_calls:.3f}"
        for purpose, count in Counter(result.get("calls_by_purpose")).most_common()
    )
    return (
        f"{prefix}{floor_calls:>7}{seconds:>8.1f}{seconds / result['floor_seconds']:>12.2f}"
        f"{result['calls'] / floor_calls:>13.2f}{methods['eth_getLogs'] / floor_calls:>15.2f}"
        f"  exact   {counts}; {result['refused_calls']} refused; {later_count} headers afterwards"
        f" {result['executable']}\n    calls by purpose, over the floor: {purposes or 'not reported'}"
    )


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add(
        "--rows",
        nargs="+",
        choices=[*ROW_GROUPS, *ROWS],
        default=["targets"],
        metavar="ROW",
        help="rows or groups. "
        + " ".join(f"{name}: {', '.join(rows)}." for name, rows in ROW_GROUPS.items()),
    )
    add("--runs", type=int, default=1, help="seeds for each row")
    add("--seed", type=int, default=secrets.randbelow(2**30), help="of the first run; default: a fresh one")
    add("--jobs", type=int, default=1, help="parallel runs")
    add("--floor-seconds", type=float, default=120)
    add("--assurance", choices=["fetched", "rechecked", "proven"], help="set required_assurance")
    add("--timeout", type=float, default=900, help="seconds for each run")
    add("--set", action="append", default=[], metavar="KEY=JSON", help="simulator setting for every row")
    add(
        "--executable",
        type=Path,
        nargs="+",
        default=[None],
        help="the `chainfill` commands to time; default: that of this checkout",
    )
    add("--json", type=Path, help="also write all figures to this file")
    return parser.parse_args()


def main():
    options = parse_options()
    rows = [row for name in options.rows for row in ROW_GROUPS.get(name, [name])]
    runs = product(rows, range(options.seed, options.seed + options.runs), options.executable)
    for executable in options.executable:
        compile_kernels("cluster" if "node-killed" in rows else "run", executable)
    print(
        f"{'row':<23}{'seed':>11}  floor  time s  time/floor  calls/floor  getLogs/floor  digest  calls",
        flush=True,
    )
    results = []
    with ProcessPoolExecutor(options.jobs) as executor:
        for result in executor.map(partial(measure_row, options=options), *zip(*runs, strict=True)):
            print(format_result(result), flush=True)
            results.append(result)
    if options.json:
        options.json.write_text(json.dumps(results))
    sys.exit(any("error" in result for result in results))


if __name__ == "__main__":
    main()
