"""Show where a cluster's time went in a backfill, from the files of machine_recorder.py.

python benchmarks/machine_report.py *.jsonl --start-time UNIX --seconds WALL_SECONDS [--timeline 2]
"""

import argparse
import json
from functools import reduce
from pathlib import Path

import numpy as np

FINISHED_SHARE = 0.995
"""Of a machine's own total. The head adds a little after its last task."""
CPU_STATES = ("user", "system", "softirq", "irq", "nice")


class Machine:
    def __init__(self, path, start_time):
        self.name = path.stem
        self.samples = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        self.times = np.array([sample["time"] - start_time for sample in self.samples])
        self.core_count = round(
            (sum(self.samples[-1]["cpu"].values()) - sum(self.samples[0]["cpu"].values()))
            / np.ptp(self.times)
        )

    def list_keys(self, name):
        return sorted({key for sample in self.samples for key in sample.get(name, ())})

    def get_counter(self, *path):
        """A failed sample repeats the last value."""
        values = [
            reduce(lambda item, key: (item or {}).get(key), path, sample) or 0 for sample in self.samples
        ]
        return np.maximum.accumulate(values)

    def get_growth(self, start, stop, *path):
        first, last = np.interp([start, stop], self.times, self.get_counter(*path))
        return last - first

    def get_busy_seconds(self, start, stop):
        return sum(self.get_growth(start, stop, "cpu", state) for state in CPU_STATES)

    def find_time(self, share, stop, *path):
        """When the counter at `path` had grown by `share` of its growth until `stop`."""
        counter = self.get_counter(*path)
        threshold = np.interp(0, self.times, counter) + share * self.get_growth(0, stop, *path)
        return min(stop, self.times[np.argmax(counter >= threshold)])


def print_phases(machines, observer, stop):
    """Return the time at which each machine had fetched its last logs."""
    names, logs = observer.list_keys("worker_counts"), ("provider", "logs_served")
    fetch_times = [machine.find_time(FINISHED_SHARE, stop, *logs) for machine in machines]
    phases = {
        "workers connected": [observer.find_time(1, stop, "worker_counts", name) for name in names],
        "1% of its logs fetched": [machine.find_time(0.01, stop, *logs) for machine in machines],
        "its last range read": fetch_times,
        "its copies written": [item.find_time(FINISHED_SHARE, stop, "written_bytes") for item in machines],
    }
    print(f"{'seconds until':<26}{'half':>8}{'90%':>8}{'last':>8}")
    for phase, times in phases.items():
        print(f"{phase:<26}" + "".join(f"{value:8.1f}" for value in np.percentile(times, [50, 90, 100])))
    return fetch_times


def sum_cpu_seconds(machines, start, stop):
    def sum_growth(*path):
        return sum(machine.get_growth(start, stop, *path) for machine in machines)

    roles = sorted({role for machine in machines for role in machine.list_keys("role_seconds")})
    seconds = {role: sum_growth("role_seconds", role) for role in roles}
    seconds["simulator"] = sum_growth("provider", "cpu_seconds")
    seconds["other"] = sum(item.get_busy_seconds(start, stop) for item in machines) - sum(seconds.values())
    return seconds | {state: sum_growth("cpu", state) for state in ("steal", "iowait", "idle")}


def sum_worker_seconds(observer, start, stop):
    seconds = {
        name: observer.get_growth(start, stop, "worker_seconds", name)
        for name in observer.list_keys("worker_seconds")
    }
    worker_count = sum(
        observer.get_counter("worker_counts", name)[-1] for name in observer.list_keys("worker_counts")
    )
    return seconds | {"no task": worker_count * (stop - start) - sum(seconds.values())}


def format_shares(seconds):
    return ", ".join(f"{name} {value / sum(seconds.values()):.1%}" for name, value in seconds.items())


def print_usage(label, machines, stop):
    seconds = sum_cpu_seconds(machines, 0, stop)
    print(f"\n{len(machines)} {label}, until {stop:.1f} s, {sum(seconds.values()):.0f} core-seconds:")
    print(" ", format_shares(seconds))
    for name, unit, divisor in [
        ("sent_bytes", "MB/s", 1e6),
        ("written_bytes", "MB/s", 1e6),
        ("disk_seconds", "%", 0.01),
    ]:
        rates = [machine.get_growth(0, stop, name) / stop / divisor for machine in machines]
        print(f"  {name}: median {np.median(rates):.0f} {unit}, highest {max(rates):.0f}")
    peaks = {
        role: max(machine.get_counter("private_bytes", role)[-1] for machine in machines) >> 20
        for role in sorted({role for machine in machines for role in machine.list_keys("private_bytes")})
    }
    print("  highest private MiB of a process:", ", ".join(f"{role} {size}" for role, size in peaks.items()))


def print_last_machines(machines, fetch_times, stop):
    def describe(machine):
        log_count = machine.get_growth(0, stop, "provider", "logs_served")
        worker_seconds = machine.get_growth(0, stop, "role_seconds", "worker")
        busy_share = machine.get_busy_seconds(0, stop) / stop / machine.core_count
        return log_count / 1e6, 1e9 * worker_seconds / max(log_count, 1), 100 * busy_share

    print(f"\n{'last machines':<16}{'fetched s':>10}{'M logs':>10}{'ns a log':>10}{'busy %':>10}")
    rows = [
        [fetch_time, *describe(machine)] for fetch_time, machine in zip(fetch_times, machines, strict=True)
    ]
    last_rows = [(machines[index].name, rows[index]) for index in np.argsort(fetch_times)[-5:]]
    for name, row in [("median", np.median(rows, axis=0)), *last_rows]:
        print(f"{name:<16}" + "".join(f"{value:10.1f}" for value in row))


def print_timeline(machines, others, observer, stop, interval):
    for start in np.arange(0, stop, interval):
        end = start + interval
        log_count = sum(machine.get_growth(start, end, "provider", "logs_served") for machine in machines)
        busy_seconds = sum(machine.get_busy_seconds(start, end) for machine in machines)
        leader_seconds = max(item.get_growth(start, end, "role_seconds", "coordinator") for item in others)
        print(
            f"{end:5.0f} s {log_count / interval / 1e6:5.1f} M logs/s,",
            f"{busy_seconds / interval:4.0f} busy cores, leader {leader_seconds / interval:.2f};",
            format_shares(sum_worker_seconds(observer, start, end)),
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--start-time", type=float, required=True)
    parser.add_argument("--seconds", type=float, required=True, help="the backfill's wall time")
    parser.add_argument("--timeline", type=float, metavar="SECONDS", help="also print each such interval")
    options = parser.parse_args()
    all_machines = [Machine(path, options.start_time) for path in options.files]
    observer = next(machine for machine in all_machines if machine.list_keys("worker_counts"))
    machines = [machine for machine in all_machines if "worker" in machine.list_keys("role_seconds")]
    others = [machine for machine in all_machines if machine not in machines]
    busy_seconds = sum(machine.get_busy_seconds(0, options.seconds) for machine in machines)
    core_count = sum(machine.core_count for machine in machines)
    print(f"limit: {busy_seconds / core_count:.1f} s ({busy_seconds:.0f} core-seconds on {core_count} cores)")
    fetch_times = print_phases(machines, observer, options.seconds)
    stop = np.percentile(fetch_times, 90)
    print_usage("machines with workers", machines, stop)
    print("  the workers' event loops:", format_shares(sum_worker_seconds(observer, 0, stop)))
    if others:
        print_usage("other machines", others, stop)
    print_last_machines(machines, fetch_times, options.seconds)
    if options.timeline:
        print_timeline(machines, others or machines, observer, options.seconds, options.timeline)


if __name__ == "__main__":
    main()
