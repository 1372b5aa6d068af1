"""Follows a dense chain beside a quiet one, and then lets its provider fail for a while.

    python -m benchmarks.dense_chain --events-per-second 100000
    python -m benchmarks.dense_chain --events-per-second 30000 --outage-seconds 30

It prints each chain's calls, delays and refusals, each role's cores and peak memory, and how long `latest` is
refused after the outage. Both chains are compared with their digests. See journal/dense-chains.md.
"""

import contextlib
import secrets
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomlkit
import typer

from benchmarks.head_cost import sample_head
from benchmarks.head_freshness import time_read
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.resources import ResourceMonitor, RoleUsage
from chainfill.testbed.simulator import Simulator, SimulatorClient
from chainfill.testbed.verification import verify_blocks

WARM_UP_SECONDS = 5
RECOVERY_TIMEOUT = 120
SHARED_SETTINGS = {
    "chain.block_count": 300,
    "chain.event_count": 1_000,
    "chain.child_count": 20,
    "chain.reorg_interval": 0,
    "chain.script": [{"action": "pause", "time": 0}],
    "provider.requests_per_second": None,
    "provider.real_blooms": True,
}


def merge_configs(dense: Simulator, quiet: Simulator) -> None:
    """Add the quiet chain to the dense one's file, under the name `quiet`."""
    config, other = (tomlkit.parse(item.config_path.read_text()).unwrap() for item in (dense, quiet))
    config["chains"]["quiet"] = other["chains"]["sim"]
    for name, source in other["sources"].items():
        if "chains" in source:
            config["sources"][name]["chains"]["quiet"] = source["chains"]["sim"]
    dense.config_path.write_text(tomlkit.dumps(config))


@contextlib.contextmanager
def report_usage(indexer: Indexer):
    with ResourceMonitor(indexer) as monitor:
        monitor.sample()
        start_time, before = time.monotonic(), monitor.get_usage()
        yield
    seconds, parts = time.monotonic() - start_time, []
    for role, usage in monitor.get_usage().items():
        cpu_seconds = usage.cpu_seconds - before.get(role, RoleUsage()).cpu_seconds
        parts.append(f"{role} {cpu_seconds / seconds:.2f} cores, {usage.peak_process_bytes >> 20} MiB")
    print("; ".join(parts), flush=True)


def time_recovery(indexer: Indexer, chain: SimulatorClient, outage_seconds: float) -> float:
    """Return the seconds from the end of the outage to an answer of `latest` that covers it."""
    chain.post("provider", outage="reset")
    time.sleep(outage_seconds)
    chain.post("provider", outage="none")
    start_time, head_block = time.monotonic(), chain.get_status()["head_block"]
    while (indexer.api.get_status() or {}).get("watermark", 0) < head_block or not time_read(indexer.api):
        assert time.monotonic() < start_time + RECOVERY_TIMEOUT, "`latest` has not returned"
        time.sleep(0.05)
    return time.monotonic() - start_time


def run_benchmark(
    events_per_second: int = 100_000,
    events_per_block: int = 1_000,
    seconds: float = 30,
    outage_seconds: float = 0,
    finality_seconds: float = 20,
    latency_ms: float = 30,
    chain_id: int = 424_242,
    cluster: bool = False,
    executable: Path | None = None,
    seed: int = secrets.randbelow(2**31),
) -> None:
    block_time = events_per_block / events_per_second
    settings = SHARED_SETTINGS | {"provider.latency_ms": latency_ms}
    dense_settings = settings | {
        "chain.chain_id": chain_id,
        "chain.block_time": block_time,
        "chain.live_events_per_block": events_per_block,
        "chain.finality_depth": round(finality_seconds / block_time),
    }
    quiet_settings = settings | {"chain.chain_id": 424_243, "chain.block_time": 0.5}
    mode = "cluster" if cluster else "run"
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory() as quiet_directory,
        Simulator(Path(directory), "small", dense_settings, seed=seed, node_count=4) as dense,
        Simulator(Path(quiet_directory), "small", quiet_settings, seed=seed) as quiet,
        Indexer(dense.config_path, Path(directory), mode, 3, executable=executable) as indexer,
        ThreadPoolExecutor() as executor,
    ):
        merge_configs(dense, quiet)
        chains = {"sim": dense.chain, "quiet": quiet.chain}
        indexer.start()
        for name, chain in chains.items():
            indexer.wait_for_watermark(chain.get_status()["head_block"], chain=name)
            chain.run_action("resume")
        time.sleep(WARM_UP_SECONDS)
        first_status = indexer.api.get_status()
        with report_usage(indexer):
            results = {
                name: executor.submit(sample_head, indexer.get_clients(name)[0], chain, seconds)
                for name, chain in chains.items()
            }
            for name, result in results.items():
                print(f"{name}: {result.result()}", flush=True)
        status = indexer.api.get_status()
        rate = (status["event_count"] - first_status["event_count"]) / seconds
        print(f"{rate:,.0f} events/s; assurance_warning: {status['assurance_warning']}", flush=True)
        if outage_seconds:
            with report_usage(indexer):
                print(f"`latest` returns after {time_recovery(indexer, dense.chain, outage_seconds):.1f} s")
        for chain in chains.values():
            chain.run_action("pause")
        for name, chain in chains.items():
            head_block = indexer.wait_for_watermark(chain.get_status()["head_block"], chain=name)["watermark"]
            event_count = verify_blocks(indexer.get_clients(name), chain, head_block, 4)
            print(f"{name}, seed {seed}: {event_count:,} events exact", flush=True)


if __name__ == "__main__":
    typer.run(run_benchmark)
