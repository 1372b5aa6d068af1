"""Backfill a fresh simulated chain on this machine, verify the result and print the figures.

The clock starts when the indexer's command is launched on an empty data directory. It stops when a
lookup by transaction hash over the whole history, with `to_block=latest`, returns the right events.
CPU time, memory and calls are read at that moment; the digest is verified afterwards.

    python benchmarks/backfill.py --profile full --scale 0.01 --mode cluster --cores 0-7
"""

import argparse
import dataclasses
import json
import secrets
import signal
import sys
import tempfile
import time
from collections import Counter
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from itertools import pairwise
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.resources import ResourceMonitor
from chainfill.testbed.simulator import Simulator, add_chain_setting, enable_timestamp_rules
from chainfill.testbed.timeline import ChainTimeline, follow_backfill
from chainfill.testbed.verification import verify_blocks
from chainfill.testbed.waiting import WaitTimeoutError
from chainfill.testbed.warm_up import compile_kernels

MEBIBYTE = 1 << 20
NODE_KILL_PROGRESS = 0.4
REORG_PROGRESS = 0.7
REORG_DEPTH = 64


def parse_cores(text):
    bounds = [part.split("-") for part in text.split(",")]
    return [core for bound in bounds for core in range(int(bound[0]), int(bound[-1]) + 1)]


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--mode", choices=["run", "cluster"], default="cluster")
    add("--profile", default="demo", help="simulator profiles, separated by commas")
    add("--scale", type=float, default=1)
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    add("--executable", type=Path, help="the `chainfill` command to time; default: that of this checkout")
    add("--workers", type=int, help="default: the indexer's")
    add("--cores", type=parse_cores, default=[], help="pin the indexer, for example 0-7")
    add("--simulator-cores", type=parse_cores, default=[], help="pin the simulator, for example 8-11")
    add("--simulator-nodes", type=int, default=4, help="simulator processes")
    add("--set", action="append", default=[], metavar="KEY=JSON", help="simulator setting")
    add("--endpoint", action="append", default=[], metavar="PROFILES", help="simulator endpoint")
    add("--tls", action="store_true", help="the provider sends gzip in chunks over TLS, as hosted ones do")
    add("--timestamp-rules", action="store_true", help="set timestamp_rules = true in the config")
    add("--assurance", choices=["fetched", "rechecked", "proven"], help="set required_assurance")
    add("--floor-seconds", type=float, help="set the rate limit at which the floor takes this long")
    add("--faults", action="store_true", help="kill one node at 40%% of the events, and reorganize at 70%%")
    add("--kill-node", default="node0", help="the node that --faults kills")
    add("--no-warmup", action="store_true", help="skip the untimed backfill that compiles the kernels")
    add("--verification-processes", type=int, default=6)
    add("--timeout", type=float, default=3600, help="seconds")
    add("--max-worker-mib", type=float, default=float("inf"), help="fail above this peak resident size")
    add("--directory", type=Path, help="keep data and logs in this new directory")
    add("--timeline", type=float, metavar="SECONDS", help="print busy cores and progress at this interval")
    add("--json", type=Path, help="also write the figures and the progress samples to this file")
    return parser.parse_args(arguments)


class FaultSchedule:
    """Injects each fault once, when the share of committed events reaches its threshold."""

    def __init__(self, indexer, simulator, timeline, node):
        self._timeline = timeline
        self._expected_event_count = simulator.chain.get("truth")["event_count"]
        self.pending_faults = [
            (NODE_KILL_PROGRESS, lambda: self._kill_node(indexer, node)),
            (REORG_PROGRESS, lambda: simulator.chain.run_action("reorg", depth=REORG_DEPTH)),
        ]

    @staticmethod
    def _kill_node(indexer, node):
        if not indexer.signal_processes(node=node):
            raise ChainfillError(f"--kill-node: no running process belongs to {node}")

    def inject_due_faults(self):
        progress = self._timeline.event_count / self._expected_event_count
        while self.pending_faults and self.pending_faults[0][0] <= progress:
            self.pending_faults.pop(0)[1]()


class LoadTimeline:
    """Shows when which role is busy, beside the progress of the first chain."""

    def __init__(self, interval, monitor, timeline):
        self._interval, self._monitor, self._timeline = interval, monitor, timeline
        self._start_time = time.monotonic()
        self._samples = [Counter()]

    def record_due_sample(self):
        seconds = time.monotonic() - self._start_time
        if seconds >= len(self._samples) * self._interval:
            self._monitor.sample()
            counters, status = self._timeline.simulator.get("counters"), self._timeline.status or {}
            sample = Counter({role: usage.cpu_seconds for role, usage in self._monitor.get_usage().items()})
            sample.update(
                seconds=seconds,
                simulator=counters["cpu_seconds"],
                calls=counters["calls"],
                served=counters["logs_served"] / 1e6,
                saved=self._timeline.event_count / 1e6,
                frontier=100 * (status.get("discovery_frontier") or 0) / self._timeline.initial_head_block,
            )
            self._samples.append(sample)

    def format_rows(self):
        """Roles have their busy cores, calls and million logs are per second, and the others are totals."""
        rates = [*self._monitor.get_usage(), "simulator", "calls", "served"]
        totals = ["saved", "frontier"]
        rows = [" ".join(f"{name[:6]:>6}" for name in ["s", *rates, *totals])]
        for earlier, later in pairwise(self._samples):
            seconds = later["seconds"] - earlier["seconds"]
            values = [later["seconds"], *((later[name] - earlier[name]) / seconds for name in rates)]
            rows.append(" ".join(f"{value:6.1f}" for value in [*values, *map(later.__getitem__, totals)]))
        return rows


def measure_stored_bytes(indexer):
    """The size of one replica of the objects. Garage's own metadata is not included."""
    storage_nodes = indexer.list_processes("storage")
    directories = [
        Path(node["data_directory"]) / name for node in storage_nodes for name in ("data", "segments")
    ]
    return max(
        sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
        for directory in directories or [indexer.data_directory / "objects"]
    )


def compute_floor(chain, last_block):
    """The fewest calls, and the seconds that they take on all endpoints together (None without a limit)."""
    endpoint_count = len(chain.get_status()["rpc_urls"])
    floors = [chain.get("floor", to_block=last_block, endpoint=index) for index in range(endpoint_count)]
    is_limited = all(floor["seconds"] for floor in floors)
    seconds = 1 / sum(1 / floor["seconds"] for floor in floors) if is_limited else None
    return min(floor["calls"] for floor in floors), seconds


def set_rate_limit(timeline, floor_seconds):
    chain = timeline.simulator
    rate = compute_floor(chain, timeline.initial_head_block)[0] / floor_seconds
    chain.post("provider", requests_per_second=rate / len(chain.get_status()["rpc_urls"]))


def verify_chain(indexer, timeline, process_count, timeout):
    """Return the number of events through the block that was the watermark at the finish."""
    chain = timeline.simulator
    last_block = min(timeline.status["watermark"], indexer.wait_for_paused_head(chain)["watermark"])
    # Timestamps may follow the events. Format 1 reports no frontier, since there they never do.
    indexer.wait_for_status(
        lambda status: (status.get("timestamp_frontier", last_block) or 0) >= last_block,
        f"timestamp_frontier {last_block}",
        timeout,
        chain.chain,
    )
    return verify_blocks(timeline.clients, chain, last_block, process_count)


def sum_calls_by_method(counters):
    return sum((Counter(counter["calls_by_method"]) for counter in counters), Counter())


def describe_progress(timeline):
    chain = timeline.simulator
    return (
        f"{timeline.event_count} of {chain.get('truth')['event_count']} events are saved, after the calls "
        f"{chain.get('counters')['calls_by_method']}; the floor is {chain.get('floor')['calls']} calls"
    )


def configure_tls(directory):
    """Return the simulator's arguments and the indexer's environment."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name = x509.Name.from_rfc4514_string("CN=simulator")
    certificate = (
        x509.CertificateBuilder(
            name, name, key.public_key(), 1, now - timedelta(days=1), now + timedelta(days=1)
        )
        .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]), critical=False)
        .sign(key, hashes.SHA256())
        .public_bytes(serialization.Encoding.PEM)
    )
    key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    (directory / "authority.pem").write_bytes(certificate)
    (directory / "server.pem").write_bytes(key.private_bytes(*key_format) + certificate)
    arguments = [f"--tls-certificate={directory / 'server.pem'}"]
    arguments += ["--set=provider.forces_gzip=true", "--set=provider.chunk_bytes=16384"]
    return arguments, {"SSL_CERT_FILE": str(directory / "authority.pem")}


def configure_chains(config_path, options):
    if options.timestamp_rules:
        enable_timestamp_rules(config_path)
    if options.assurance:
        add_chain_setting(config_path, "required_assurance", options.assurance)
    return config_path


def run_benchmark(options, directory):
    arguments, environment = configure_tls(directory) if options.tls else ([], {})
    arguments += [f"--set={setting}" for setting in options.set]
    arguments += [f"--endpoint={endpoint}" for endpoint in options.endpoint]
    with (
        Simulator(
            directory,
            options.profile,
            seed=options.seed,
            scale=options.scale,
            node_count=options.simulator_nodes,
            cores=options.simulator_cores,
            arguments=arguments,
        ) as simulator,
        Indexer(
            configure_chains(simulator.config_path, options),
            directory,
            options.mode,
            options.workers,
            cores=options.cores,
            environment=environment,
            executable=options.executable,
        ) as indexer,
    ):
        timelines = [ChainTimeline(indexer.get_clients(chain.chain), chain) for chain in simulator.chains]
        faults = (
            FaultSchedule(indexer, simulator, timelines[0], options.kill_node) if options.faults else None
        )
        for timeline in timelines:
            if options.floor_seconds:
                set_rate_limit(timeline, options.floor_seconds)
            timeline.simulator.post("counters/reset")

        def check_indexer():
            indexer.process.check_running()
            if faults:
                faults.inject_due_faults()
            if options.timeline:
                load.record_due_sample()

        start_time = time.time()
        indexer.start(wait=False)
        with ResourceMonitor(indexer) as monitor:
            load = LoadTimeline(options.timeline, monitor, timelines[0])
            try:
                wall_seconds = follow_backfill(timelines, start_time, options.timeout, check_indexer)
            except WaitTimeoutError:
                raise WaitTimeoutError(
                    f"timeout of {options.timeout:g} s: {describe_progress(timelines[0])}"
                ) from None
        counters = [chain.get("counters") for chain in simulator.chains]
        activities = [timeline.clients[0].get_if_available("activity") or {} for timeline in timelines]
        floors = [compute_floor(timeline.simulator, timeline.initial_head_block) for timeline in timelines]
        for chain in simulator.chains:
            chain.post("provider", requests_per_second=None)

        verification_start = time.time()
        event_count = sum(
            verify_chain(indexer, timeline, options.verification_processes, options.timeout)
            for timeline in timelines
        )
        verification_seconds = time.time() - verification_start
        floor_seconds = [seconds for _, seconds in floors if seconds]
        return {
            "options": {key: value for key, value in vars(options).items() if not isinstance(value, Path)},
            "event_count": event_count,
            "child_count": sum(timeline.status["child_count"] or 0 for timeline in timelines),
            "wall_seconds": wall_seconds,
            "first_commit_seconds": min(timeline.get_first_commit_seconds() for timeline in timelines),
            "tail_seconds": max(timelines, key=lambda timeline: timeline.finish_seconds).get_tail_seconds(),
            "verification_seconds": verification_seconds,
            "roles": {role: dataclasses.asdict(usage) for role, usage in monitor.get_usage().items()},
            "peak_total_bytes": monitor.peak_total_bytes,
            "stored_bytes": measure_stored_bytes(indexer),
            "calls": sum(counter["calls"] for counter in counters),
            "refused_calls": sum(counter["refused_calls"] for counter in counters),
            "calls_by_method": sum_calls_by_method(counters),
            "calls_by_purpose": sum(
                (Counter(item.get("calls_by_purpose")) for item in activities), Counter()
            ),
            "calls_by_method_until_verified": sum_calls_by_method(
                chain.get("counters") for chain in simulator.chains
            ),
            "logs_served": sum(counter["logs_served"] for counter in counters),
            "simulator_cpu_seconds": sum(counter["cpu_seconds"] for counter in counters),
            "floor_calls": sum(calls for calls, _ in floors),
            "floor_seconds": max(floor_seconds, default=None),
            "timeline": load.format_rows() if options.timeline else [],
            "samples": {
                timeline.simulator.chain: [dataclasses.astuple(sample) for sample in timeline.samples]
                for timeline in timelines
            },
        }


def print_report(result):
    event_count, wall_seconds = result["event_count"], result["wall_seconds"]
    cpu_seconds = sum(usage["cpu_seconds"] for usage in result["roles"].values())
    print(f"\n{'role':<12}{'processes':>10}{'CPU s':>9}{'events/CPU s':>14}{'peak MiB, one process':>23}")
    for role, usage in result["roles"].items():
        rate = event_count / max(usage["cpu_seconds"], 0.01)
        print(
            f"{role:<12}{usage['process_count']:>10}{usage['cpu_seconds']:>9.1f}{rate:>14.0f}"
            f"{usage['peak_process_bytes'] / MEBIBYTE:>23.0f}"
        )
    methods = ", ".join(f"{method} {count}" for method, count in result["calls_by_method"].most_common())
    floor_seconds = result["floor_seconds"]
    rows = {
        "digest": f"exact: {event_count} events, {result['child_count']} children "
        f"(verified in {result['verification_seconds']:.1f} s)",
        "wall time": f"{wall_seconds:.2f} s",
        "events per second": f"{event_count / wall_seconds:.0f}",
        "events per CPU-second": f"{event_count / cpu_seconds:.0f} ({cpu_seconds:.1f} CPU s, all processes)",
        "time over floor": f"{wall_seconds / floor_seconds:.3f} (floor {floor_seconds:.1f} s)"
        if floor_seconds
        else "no floor: the provider has no rate limit",
        "calls over floor": f"{result['calls'] / result['floor_calls']:.3f} ({result['calls']} calls, "
        f"{result['refused_calls']} refused, floor {result['floor_calls']})",
        "calls by method": methods,
        "logs served per event": f"{result['logs_served'] / event_count:.3f}",
        "first commit": f"{result['first_commit_seconds']:.2f} s",
        "last 1% of events": f"{result['tail_seconds']:.2f} s ({result['tail_seconds'] / wall_seconds:.1%})",
        "peak memory": f"{result['peak_total_bytes'] / MEBIBYTE:.0f} MiB (sum of resident sets)",
        "bytes per event": f"{result['stored_bytes'] / event_count:.1f} (one replica, indexes included)",
        "simulator": f"{result['simulator_cpu_seconds']:.1f} CPU s, not counted above",
    }
    print("", *(f"{name + ':':<23}{value}" for name, value in rows.items()), *result["timeline"], sep="\n")


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(
        f"mode {options.mode}, profile {options.profile}, scale {options.scale}, seed {options.seed}",
        flush=True,
    )
    with tempfile.TemporaryDirectory(prefix="chainfill-benchmark-") as temporary_directory:
        directory = options.directory or Path(temporary_directory) / "timed"
        directory.mkdir(parents=True)
        try:
            if not options.no_warmup:
                compile_kernels(options.mode, options.executable)
            result = run_benchmark(options, directory)
        except ChainfillError as error:
            sys.exit(f"error: {error}")
    print_report(result)
    if options.json:
        options.json.write_text(json.dumps(result))
    if result["roles"].get("worker", {}).get("peak_process_bytes", 0) > options.max_worker_mib * MEBIBYTE:
        sys.exit(f"error: a worker exceeded --max-worker-mib={options.max_worker_mib:g}")


if __name__ == "__main__":
    main()
