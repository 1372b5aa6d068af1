"""Backfill chains whose floor is 10 minutes of JSON-RPC calls at 25 a second, with a simulated portal.

Each run is that of backfill.py, with an exact digest. The portal has the profile `public-portal`.

    python benchmarks/portal.py --rows range-cap result-cap --runs 3
"""

import argparse
import secrets
import sys
import tempfile
from itertools import product
from pathlib import Path

from backfill import parse_options as parse_backfill_options
from backfill import run_benchmark
from provider_floor import define_bursty_row

from chainfill.testbed.warm_up import compile_kernels

CALLS_PER_SECOND = 25
MIN_FLOOR_SECONDS = 600


def define_portal_row(block_count, event_count, child_count, provider, **chain):
    provider |= {"requests_per_second": CALLS_PER_SECOND}
    return define_bursty_row("public-portal", block_count, event_count, child_count, provider, **chain)


ROWS = {
    "range-cap": define_portal_row(30_000_000, 10_000_000, 3_000, {"max_block_range": 2_000}),
    "free-tier": define_portal_row(151_000, 5_000_000, 3_000, {"max_block_range": 10}),
    "result-cap": define_portal_row(8_000_000, 15_500_000, 3_000, {"max_results": 1_000}),
    "many-children": define_portal_row(8_000_000, 15_500_000, 180_000, {"max_results": 1_000}),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--runs", type=int, default=1, help="seeds for each row")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**30), help="of the first run")
    options, other_arguments = parser.parse_known_args()
    compile_kernels("run")
    for row, seed in product(options.rows, range(options.seed, options.seed + options.runs)):
        arguments = ["--mode=run", *ROWS[row], f"--seed={seed}", "--timeout=900", *other_arguments]
        backfill_options = parse_backfill_options(arguments)
        with tempfile.TemporaryDirectory(prefix="chainfill-portal-") as directory:
            result = run_benchmark(backfill_options, backfill_options.directory or Path(directory))
        if result["floor_seconds"] < MIN_FLOOR_SECONDS:
            sys.exit(f"{row}: the floor is {result['floor_seconds']:.0f} s, expected {MIN_FLOOR_SECONDS} s")
        cpu_seconds = sum(usage["cpu_seconds"] for usage in result["roles"].values())
        print(
            f"{row}, seed {seed}: live after {result['wall_seconds']:.1f} s, floor"
            f" {result['floor_seconds']:.0f} s; {result['event_count']:,} events, exact;"
            f" {result['calls']} JSON-RPC calls {dict(result['calls_by_method'])}; {cpu_seconds:.0f} CPU s;"
            f" a worker's peak {result['roles']['worker']['peak_process_bytes'] >> 20} MiB",
            flush=True,
        )


if __name__ == "__main__":
    main()
