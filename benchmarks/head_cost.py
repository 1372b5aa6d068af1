"""Measures the provider calls that following the head costs, and whether the follower keeps up.

    python -m benchmarks.head_cost slow fast fast-known fast-quiet window
        [--no-real-blooms] [--no-receipts-root]

The calls a second include those of the background verification. A block's delay runs
from the first sample of the provider with it to the first such watermark.
"""

import secrets
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import typer

from benchmarks.head_freshness import NO_ROOT_SETTINGS, time_read
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator, SimulatorClient
from chainfill.testbed.verification import verify_ranges

SAMPLE_SECONDS = 0.02
SAMPLES_PER_READ = 10
SCENARIOS = {
    "slow": {"chain.block_time": 12},
    "slow-quiet": {"chain.block_time": 12},
    "medium": {"chain.block_time": 2},
    "fast": {"chain.block_time": 0.2},
    "fast-quiet": {"chain.block_time": 0.2},
    "window": {"chain.block_time": 0.2, "chain.finality_depth": 6_000},
    "fast-known": {"chain.block_time": 0.2, "chain.chain_id": 56},
}
QUIET_SOURCE = f'[sources.Quiet]\nevents = ["Ping()"]\nchains.sim = {{ addresses = ["0x{"12" * 20}"] }}\n'


def sample_head(api: ApiClient, chain: SimulatorClient, seconds: float) -> str:
    start_time = time.monotonic()
    samples, reads = [], []
    chain.post("counters/reset")
    first_count = api.get("activity")["calls_by_purpose"]["head"]
    with ThreadPoolExecutor(16) as executor:
        while time.monotonic() < start_time + seconds:
            head_block, head_time = chain.get_status()["head_block"], time.monotonic()
            samples.append((head_block, head_time, (api.get_status() or {})["watermark"], time.monotonic()))
            if len(samples) % SAMPLES_PER_READ == 0:
                reads.append(executor.submit(time_read, api))
            time.sleep(SAMPLE_SECONDS)
        counters = chain.get("counters")
    head_call_count = api.get("activity")["calls_by_purpose"]["head"] - first_count
    heads, head_times, watermarks, watermark_times = map(np.array, zip(*samples, strict=True))
    blocks = np.arange(heads[0] + 1, min(heads[-1], watermarks[-1]) + 1)
    delays = watermark_times[watermarks.searchsorted(blocks)] - head_times[heads.searchsorted(blocks)]
    median, p99 = np.percentile(delays if len(delays) else [np.inf], [50, 99])
    rates = {
        method: round(count / seconds, 2) for method, count in counters["calls_by_method"].items() if count
    }
    calls_per_block = head_call_count / max(1, heads[-1] - heads[0])
    return (
        f"{counters['calls'] / seconds:.2f} calls/s {rates}, {calls_per_block:.2f} a block for the head; "
        f"delay {median:.2f} s (median), {p99:.2f} s (p99); "
        f"{sum(read.result() is None for read in reads)} of {len(reads)} reads refused"
    )


def run_scenario(name: str, settings: dict, seconds: float, seed: int) -> str:
    is_quiet = name == "window" or name.endswith("quiet")
    with (
        tempfile.TemporaryDirectory() as directory,
        Simulator(Path(directory), "small", settings, seed=seed) as simulator,
        Indexer(simulator.config_path, Path(directory), "run", 2) as indexer,
    ):
        chain, config_path = simulator.chain, simulator.config_path
        if is_quiet:
            config_path.write_text(config_path.read_text().split("[sources.")[0] + QUIET_SOURCE)
        start_time = time.monotonic()
        indexer.start().wait_for_watermark(chain.get_status()["head_block"], timeout=600)
        if name == "window":
            result = f"{chain.get('counters')['calls_by_method']} in {time.monotonic() - start_time:.0f} s"
        else:
            time.sleep(max(10, 4 * settings["chain.block_time"]))
            result = sample_head(indexer.api, chain, seconds)
        watermark = indexer.wait_for_paused_head(chain)["watermark"]
        if is_quiet:
            assert indexer.api.list_events(to_block=watermark, timeout=10) == []
        else:
            verify_ranges([indexer.api], [chain], [(0, watermark)], 1)
    return result


def run_benchmark(
    scenarios: list[str],
    latency_ms: float = 30,
    real_blooms: bool = True,
    receipts_root: bool = True,
    seconds: float = 60,
    seed: int = secrets.randbelow(2**31),
) -> None:
    """`window` counts all calls from an empty store to the head, those of the backfill too."""
    provider = {"provider.latency_ms": latency_ms, "provider.real_blooms": real_blooms}
    chain = {} if receipts_root else NO_ROOT_SETTINGS
    for name in scenarios:
        result = run_scenario(name, SCENARIOS[name] | provider | chain, seconds, seed)
        print(f"{name}, seed {seed}: {result}; events exact", flush=True)


if __name__ == "__main__":
    typer.run(run_benchmark)
