"""Checks upgrades from the real earlier commits, which it takes from git. Exits with 1 on a failure."""

import argparse
import multiprocessing
import secrets
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.upgrade.commits import install_commit
from tests.upgrade.rolling import Variant, check_rolling_upgrade
from tests.upgrade.stores import check_store

LAST_RELEASE = "899a58e6"
STORE_COMMITS = ("182fc0e", "f1caf36", "311ec84", "4f4c0ca", LAST_RELEASE)
"""One for each earlier stored format, and the last release."""
CASES = {
    "rolling": (check_rolling_upgrade, LAST_RELEASE, Variant()),
    "rolling-early-takeover": (check_rolling_upgrade, LAST_RELEASE, Variant(has_early_takeover=True)),
    "backfill": (check_rolling_upgrade, LAST_RELEASE, Variant(is_backfilling=True)),
    "backfill-early-takeover": (
        check_rolling_upgrade,
        LAST_RELEASE,
        Variant(has_early_takeover=True, is_backfilling=True),
    ),
    **{
        f"store-{commit}-{mode}": (check_store, commit, mode)
        for mode in ("cluster", "run")
        for commit in STORE_COMMITS
    },
}


def run_case(name, directory, seed):
    """Return whether it passed, and its report."""
    check_upgrade, commit, variant = CASES[name]
    start_time = time.monotonic()
    (directory / name).mkdir(parents=True)
    try:
        has_passed, report = True, check_upgrade(directory / name, install_commit(commit), seed, variant)
    except Exception:
        has_passed, report = False, traceback.format_exc()
    seconds = time.monotonic() - start_time
    return has_passed, f"{'PASSED' if has_passed else 'FAILED'} {name} in {seconds:.0f} s\n{report}\n"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the data, logs and records")
    parser.add_argument("--only", nargs="+", choices=CASES, default=list(CASES), metavar="CASE")
    parser.add_argument("--jobs", type=int, default=1, help="cases at a time; each takes about 3 cores")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    options = parser.parse_args()
    print(f"seed {options.seed}, cases {' '.join(options.only)}", flush=True)
    for name in options.only:
        install_commit(CASES[name][1])
    failure_count = 0
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("fork")) as executor:
        directory = options.directory.resolve()
        for run in as_completed(
            executor.submit(run_case, name, directory, options.seed) for name in options.only
        ):
            has_passed, report = run.result()
            failure_count += not has_passed
            print(report, flush=True)
    print(f"{failure_count} of {len(options.only)} cases failed")
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
