"""Backfill one simulated chain with chainfill, cryo, Envio and Ponder, verify each and print the figures.

Each indexer, with its database, is pinned to the same cores, and the simulator gets all others. After the
installation, everything runs in a network namespace that has only loopback.
See docs/comparison.md.

    python benchmarks/peers                     # all four
    python benchmarks/peers chainfill           # installs nothing
    python benchmarks/peers fetched cryo        # chainfill with one read, as the peers have
    python benchmarks/peers cryo envio=0.1      # Envio on a tenth of the chain
"""

import argparse
import os
import secrets
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from installation import install_peer
from runners import RUNNERS, Run
from workload import CHAINS, Workload

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.waiting import WaitTimeoutError

DEFAULT_ENTRIES = [("chainfill", 1), ("cryo", 1), ("envio", 1), ("ponder", 0.01)]
WARMUP_FRACTION = 0.01
COLUMN_WIDTHS = {
    "indexer": 9,
    "events": 10,
    "wall s": 7,
    "events/s": 9,
    "CPU s": 7,
    "events/CPU s": 12,
    "peak MiB": 8,
    "B/event": 7,
    "calls": 7,
    "refused": 7,
    "simulator load": 14,
    "result": 6,
}


def parse_entry(text):
    name, _, fraction = text.partition("=")
    if name not in RUNNERS:
        raise argparse.ArgumentTypeError(f"unknown indexer {name!r}; expected one of {', '.join(RUNNERS)}")
    return name, float(fraction or 1)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("entries", nargs="*", type=parse_entry, default=DEFAULT_ENTRIES, metavar="INDEXER[=FRACTION]")
    add("--chain", choices=CHAINS, default="smooth")
    add("--seed", type=int, default=secrets.randbelow(2**31), help="of the first round; default: a fresh one")
    add("--runs", type=int, default=3, help="the indexers take turns")
    add("--core-count", type=int, default=8, help="cores of each indexer")
    add("--timeout", type=float, default=3600, help="seconds for one run")
    add("--no-install", action="store_true", help="use the peers that an earlier run installed")
    add("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if len(os.sched_getaffinity(0)) <= options.core_count:
        parser.error(f"--core-count {options.core_count} leaves no core for the simulator")
    return options


def print_row(values):
    print(
        *(f"{value:>{width}}" for value, width in zip(values, COLUMN_WIDTHS.values(), strict=True)),
        flush=True,
    )


def run_indexer(name, workload, cores, timeout):
    """Return the result of one run on a fresh simulator, which inherits this process's cores.

    After the timeout, print its progress and return None.
    """
    with (
        tempfile.TemporaryDirectory(prefix="chainfill-peers-") as directory,
        Simulator(
            Path(directory),
            workload.profile,
            seed=workload.seed,
            scale=workload.scale,
            node_count=len(os.sched_getaffinity(0)),
            arguments=[f"--set={setting}" for setting in workload.settings],
        ) as simulator,
    ):
        try:
            return RUNNERS[name](Run(workload, simulator, Path(directory), cores, timeout))
        except (WaitTimeoutError, subprocess.TimeoutExpired):
            counters, served = simulator.chain.get("counters"), simulator.chain.get("served")
            share = (served["events_served"] - served["events_served_again"]) / workload.event_count
            print(
                f"{name:>9} has received {share:.0%} of the events after {timeout:g} s,"
                f" with {counters['calls_by_method']}, {counters['refused_calls']} refused",
                flush=True,
            )
            return None


def print_result(name, event_count, result):
    usage, counters = result.usage, result.counters
    simulator_load = counters["cpu_seconds"] / usage.wall_seconds / len(os.sched_getaffinity(0))
    print_row(
        [
            name,
            event_count,
            f"{usage.wall_seconds:.2f}",
            round(event_count / usage.wall_seconds),
            f"{usage.cpu_seconds:.1f}",
            round(event_count / usage.cpu_seconds),
            usage.peak_bytes >> 20,
            f"{result.stored_bytes / event_count:.1f}",
            counters["calls"],
            counters["refused_calls"],
            f"{simulator_load:.1%}",
            result.verdict,
        ]
    )


def compare_indexers(options):
    available_cores = sorted(os.sched_getaffinity(0))
    cores, simulator_cores = available_cores[: options.core_count], available_cores[options.core_count :]
    os.sched_setaffinity(0, simulator_cores)
    print(
        f"seed {options.seed}, {len(cores)} indexer cores, {len(simulator_cores)} simulator cores", flush=True
    )
    if {"chainfill", "fetched"} & dict(options.entries).keys():
        # Untimed, like the peers' installation: the first start on a machine compiles the kernels.
        run_indexer("chainfill", Workload("smooth", options.seed, WARMUP_FRACTION), cores, options.timeout)
    print_row(COLUMN_WIDTHS)
    verdicts = set()
    for seed in range(options.seed, options.seed + options.runs):
        workloads = {fraction: Workload(options.chain, seed, fraction) for _, fraction in options.entries}
        for name, fraction in options.entries:
            if (result := run_indexer(name, workloads[fraction], cores, options.timeout)) is None:
                continue
            print_result(name, workloads[fraction].event_count, result)
            verdicts.add(result.verdict)
    if verdicts - {"exact"}:
        raise ChainfillError("a result differs from the ground truth")


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if options.isolated:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            compare_indexers(options)
            return
        for name in () if options.no_install else dict(options.entries):
            install_peer(name)
    except (ChainfillError, subprocess.SubprocessError) as error:
        sys.exit(f"error: {error}")
    # Envio's metrics server listens on every interface, and no peer can send telemetry from in here.
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--isolated"])


if __name__ == "__main__":
    main()
