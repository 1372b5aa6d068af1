"""Runs rows of the table, each in a fork of this process, and prints their outcomes."""

import argparse
import dataclasses
import gc
import json
import logging
import multiprocessing.connection
import random
import re
import resource
import secrets
import sys
import tempfile
import traceback
from pathlib import Path

import numpy as np

from tests.scenarios.virtual_time import install_clock, run_in_virtual_time

MAX_CPU_SECONDS = 300
UNEXPECTED_EXIT_CODE = 3
FETCHED_SUFFIX = "/fetched"


def seed_generators(seed):
    random.seed(seed)
    generator = random.Random(seed)
    secrets.token_bytes, secrets.randbits = generator.randbytes, generator.getrandbits
    secrets.randbelow = generator.randrange
    np.random.default_rng = lambda own_seed=seed, create=np.random.default_rng: create(own_seed)


def run_case(case, options):
    from tests.scenarios.driver import Result, ScenarioRun
    from tests.scenarios.scenario import Outcome
    from tests.scenarios.table import CASES

    resource.setrlimit(resource.RLIMIT_CPU, (MAX_CPU_SECONDS, MAX_CPU_SECONDS))
    seed_generators(options.seed)
    scenario, variant = CASES[case.removesuffix(FETCHED_SUFFIX)]
    scenario = scenario.select_fetched_level() if case.endswith(FETCHED_SUFFIX) else scenario
    if options.filter and not scenario.chain.filter_value_count:
        chain = dataclasses.replace(
            scenario.chain, filter_value_count=options.filter, excluded=scenario.chain.own
        )
        scenario = dataclasses.replace(scenario, chain=chain)
    with tempfile.TemporaryDirectory() as directory:
        try:
            run = ScenarioRun(scenario, variant, Path(directory), options.seed, options.hold)
            result = run_in_virtual_time(run.run())
        except Exception:
            result = Result(Outcome.CRASHED, traceback.format_exc())
    return dataclasses.asdict(result) | {
        "case": case,
        "is_expected": result.outcome in scenario.get_expected(variant),
        "cpu_seconds": sum(resource.getrusage(resource.RUSAGE_SELF)[:2]),
    }


def print_result(case, options):
    result = run_case(case, options)
    line = (
        f"{'ok  ' if result['is_expected'] else 'FAIL'} {case}: {result['outcome']} "
        f"({result['call_count']} calls, {result['seconds']:.0f} s, {result['cpu_seconds']:.1f} s of CPU) "
        f"{result['details']}"
    )
    sys.stdout.write(f"{json.dumps(result) if options.json else line}\n")
    sys.stdout.flush()
    sys.exit(0 if result["is_expected"] else UNEXPECTED_EXIT_CODE)


def run_cases(cases, options):
    """Return whether all outcomes are expected."""
    processes, exit_codes = {}, []
    for case in cases:
        process = multiprocessing.get_context("fork").Process(target=print_result, args=(case, options))
        process.start()
        processes[process.sentinel] = case, process
        exit_codes += wait_for_processes(processes, options.jobs - 1)
    return not any([*exit_codes, *wait_for_processes(processes, 0)])


def wait_for_processes(processes, max_count):
    """Yield exit codes until at most `max_count` processes run."""
    while len(processes) > max_count:
        for sentinel in multiprocessing.connection.wait(list(processes)):
            case, process = processes.pop(sentinel)
            process.join()
            yield process.exitcode
            if process.exitcode not in (0, UNEXPECTED_EXIT_CODE):
                details = f"the process has exited with {process.exitcode}"
                result = {"case": case, "is_expected": False, "outcome": "crashed", "details": details}
                print(json.dumps(result), flush=True)


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.scenarios", description=__doc__)
    parser.add_argument(
        "pattern", nargs="?", default="", help="a regular expression, or - for names on stdin"
    )
    parser.add_argument("--jobs", "-j", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="of the chain, the faults and the indexer")
    parser.add_argument("--hold", type=float, default=0, help="virtual seconds that each outcome must last")
    parser.add_argument("--recheck-delay", type=float, default=3, help="replaces the indexer's 45 seconds")
    parser.add_argument(
        "--filter", type=int, default=0, help="gives each source a filter with this many values"
    )
    parser.add_argument("--fetched", action="store_true", help='set required_assurance = "fetched"')
    parser.add_argument("--log", action="store_true", help="write the indexer's log to stderr")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    install_clock()
    from tests.scenarios import driver  # noqa: F401
    from tests.scenarios.deployment import prepare_process
    from tests.scenarios.table import CASES

    prepare_process(options.recheck_delay)
    gc.freeze()
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s", datefmt="%M:%S")
    logging.getLogger().setLevel(logging.INFO if options.log else logging.CRITICAL)
    if options.pattern == "-":
        cases = map(str.strip, sys.stdin)
    else:
        cases = [
            case + FETCHED_SUFFIX * options.fetched for case in CASES if re.search(options.pattern, case)
        ]
    sys.exit(0 if run_cases(cases, options) else 1)


if __name__ == "__main__":
    main()
