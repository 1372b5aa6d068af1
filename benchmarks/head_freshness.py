"""Measures how many `to_block=latest` reads are refused or delayed behind a slow provider.

    python -m benchmarks.head_freshness --latency-ms 1000 --block-time 2
        [--no-receipts-root] [--read-timeout 0]

The provider is fast until the indexer is live. Reads start at a fixed rate, whatever the earlier ones do.
"""

import secrets
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import typer

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import verify_ranges

READ_INTERVAL_SECONDS = 0.1
WARMUP_SECONDS = 10
DEFAULT_READ_TIMEOUT = 2.0
NO_ROOT_SETTINGS = {"chain.receipts_root": "zero"}


def time_read(api: ApiClient, timeout: float = DEFAULT_READ_TIMEOUT) -> float | None:
    """Return the seconds until the answer, or None for a refusal."""
    start_time = time.monotonic()
    page = api.get_if_available("events", order="desc", limit=1, to_block="latest", timeout=timeout)
    return None if page is None else time.monotonic() - start_time


def run_benchmark(
    latency_ms: float = 1000,
    block_time: float = 2,
    reorg_interval: float = 0,
    receipts_root: bool = True,
    read_timeout: float = DEFAULT_READ_TIMEOUT,
    seconds: float = 60,
    profile: str = "small",
    seed: int = secrets.randbelow(2**31),
) -> None:
    settings: dict = {"chain.block_time": block_time, "chain.reorg_interval": reorg_interval}
    settings |= {} if receipts_root else NO_ROOT_SETTINGS
    with (
        tempfile.TemporaryDirectory() as directory,
        Simulator(Path(directory), profile, settings, seed=seed) as simulator,
        Indexer(simulator.config_path, Path(directory), "run", 1) as indexer,
        ThreadPoolExecutor(32) as executor,
    ):
        chain = simulator.chain
        indexer.start().wait_for_head()
        chain.post("provider", latency_ms=latency_ms)
        time.sleep(WARMUP_SECONDS)
        chain.post("counters/reset")
        reads = []
        for _ in range(round(seconds / READ_INTERVAL_SECONDS)):
            reads.append(executor.submit(time_read, indexer.api, read_timeout))
            time.sleep(READ_INTERVAL_SECONDS)
        call_rate = chain.get("counters")["calls"] / seconds
        delays = [delay for read in reads if (delay := read.result()) is not None]
        verify_ranges([indexer.api], [chain], [(0, indexer.wait_for_paused_head(chain)["watermark"])], 1)
    median, p99 = np.percentile(delays or [np.nan], [50, 99])
    print(
        f"seed {seed}: {1 - len(delays) / len(reads):.1%} of {len(reads)} reads refused, the others took"
        f" {median:.2f} s (median) and {p99:.2f} s (p99); {call_rate:.1f} calls/s; digest exact"
    )


if __name__ == "__main__":
    typer.run(run_benchmark)
