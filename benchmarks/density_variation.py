"""Compare how the density of simulated chains and of recorded series varies.

A series is cut into consecutive responses of `--results` logs. The ratio of the lengths of two adjacent ones,
the longer over the shorter, is the error of a planner that expects the density to stay the same.

    python benchmarks/density_variation.py pool.csv.gz
"""

import argparse
import secrets
from pathlib import Path

import numpy as np

from chainfill.simulator.chain import Chain
from chainfill.simulator.density import read_density_series
from chainfill.simulator.generator import BLOCK
from chainfill.simulator.profiles import resolve_profiles
from chainfill.simulator.timeline import Segment
from chainfill.simulator.truth import Scope

SIZES = ["chain.block_count=1000000", "chain.event_count=1700000", "chain.child_count=3000"]


def list_event_blocks(profile, seed):
    (settings,) = resolve_profiles(profile, assignments=SIZES)
    scope = Scope(Chain(seed, settings).get_view((Segment(0, 0),)), 0, settings.chain.block_count)
    return np.concatenate([rows[:, BLOCK] for rows in scope.iterate_events()])


def print_variation(name, event_blocks, result_count):
    lengths = np.maximum(np.diff(event_blocks[::result_count]), 1)
    ratios = np.exp(np.abs(np.diff(np.log(lengths))))
    figures = "".join(f"{value:>8.2f}" for value in np.percentile(ratios, [50, 90, 99, 100]))
    print(f"{name:<36}{len(lengths):>10}{figures}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("files", nargs="*", type=Path, help="CSV files of block_number,count")
    parser.add_argument("--results", type=int, default=1_000)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**30), help="default: a fresh one")
    options = parser.parse_args()
    print(f"{'series':<36} responses     p50     p90     p99     max")
    for profile in ("default", "bursty"):
        print_variation(
            f"{profile}, seed {options.seed}", list_event_blocks(profile, options.seed), options.results
        )
    for path in options.files:
        counts = read_density_series(str(path))
        print_variation(path.name, np.arange(len(counts)).repeat(counts), options.results)


if __name__ == "__main__":
    main()
