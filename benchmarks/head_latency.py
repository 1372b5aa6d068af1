"""Measures the time from the provider showing a block or a reorg to readers seeing it, and the polling cost.

    python -m benchmarks.head_latency [--backfill]

A sample runs from the request that changes the simulated chain until the streams of all three API servers
have delivered the new head's events, which must equal the ground truth.
"""

import asyncio
import itertools
import json
import random
import re
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import aiohttp
import numpy as np
import typer

from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator, SimulatorClient

IDLE_SECONDS = 20
SAMPLE_TIMEOUT_SECONDS = 60
HEAD_CHAIN_SETTINGS = {"chain.block_time": 0, "chain.live_events_per_block": 50, "chain.finality_depth": 128}
OTHER_CHAIN_SETTINGS = {"chain.block_count": 4_000_000, "chain.event_count": 200_000_000}


class StreamReader:
    def __init__(self) -> None:
        self.events: list[dict] = []
        self.changed = asyncio.Event()

    async def follow_stream(self, http: aiohttp.ClientSession, url: str, from_block: int) -> None:
        parameters = {"from_block": from_block}
        async with http.get(
            f"{url}/v1/chains/sim/stream", params=parameters, read_bufsize=1 << 26
        ) as response:
            response.raise_for_status()
            async for line in response.content:
                message = json.loads(line[6:]) if line.startswith(b"data: ") else {}
                if "ancestor_block" in message:
                    ancestor = message["ancestor_block"]
                    self.events = [event for event in self.events if event["block_number"] <= ancestor]
                self.events += message.get("events", [])
                self.changed.set()

    async def wait_for_event(self, expected: dict) -> float:
        while not self.events or not expected.items() <= self.events[-1].items():
            self.changed.clear()
            await self.changed.wait()
        return time.monotonic()


async def measure_latencies(chain: SimulatorClient, api_urls: list[str], reorg_count: int, seed: int) -> dict:
    generator, latencies = random.Random(seed), {"block": [], "reorg": []}
    readers = [StreamReader() for _ in api_urls]
    from_block = chain.get_status()["head_block"] - 16
    timeout = aiohttp.ClientTimeout(total=None)
    async with aiohttp.ClientSession(timeout=timeout) as http, asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(reader.follow_stream(http, url, from_block))
            for reader, url in zip(readers, api_urls, strict=True)
        ]
        for kind in itertools.cycle(latencies):
            await asyncio.sleep(generator.uniform(0.1, 0.7))
            depth = round(8 ** generator.random())
            fields = {"depth": depth, "length": depth + generator.getrandbits(1)} if kind == "reorg" else {}
            start = time.monotonic()
            head_block = chain.run_action("reorg" if fields else "mine", **fields)["head_block"]
            # A stream sends nothing for an empty block.
            for last_event in chain.list_events(from_block=head_block)[-1:]:
                async with asyncio.timeout(SAMPLE_TIMEOUT_SECONDS):
                    times = await asyncio.gather(*(reader.wait_for_event(last_event) for reader in readers))
                latencies[kind].append(max(times) - start)
            if len(latencies["reorg"]) == reorg_count:
                break
        for task in tasks:
            task.cancel()
    expected_events = chain.list_events(from_block=from_block)
    for reader in readers:
        pairs = zip(expected_events, reader.events, strict=True)
        assert all(expected.items() <= event.items() for expected, event in pairs), (
            "a stream differs from the truth"
        )
    return latencies


def add_second_chain(config_path: Path, other_config_path: Path) -> None:
    """Both simulators name their chain and sources alike, so those of the second are renamed."""
    text = other_config_path.read_text().replace("chains.sim", "chains.other")
    text = re.sub(r'(\[sources\.|source = ")', r"\1Other", text)
    config_path.write_text(f"{config_path.read_text()}\n{text}")


def run_benchmark(
    seed: int = 1, reorg_count: int = 200, latency_ms: float = 30, backfill: bool = False
) -> None:
    """--backfill adds a second chain that backfills throughout, at 60 calls of up to 10,000 logs a second."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        settings = HEAD_CHAIN_SETTINGS | {"provider.latency_ms": latency_ms}
        simulator = stack.enter_context(Simulator(directory / "head", "small", settings, seed=seed))
        if backfill:
            other_settings = OTHER_CHAIN_SETTINGS | {"provider.requests_per_second": 60}
            other = stack.enter_context(
                Simulator(directory / "other", "small", other_settings, seed=seed + 1)
            )
            add_second_chain(simulator.config_path, other.config_path)
        indexer = stack.enter_context(Indexer(simulator.config_path, directory, "cluster", 3)).start()
        indexer.wait_for_head()
        chain = simulator.chain
        chain.post("counters/reset")
        time.sleep(IDLE_SECONDS)
        print(f"without new blocks: {chain.get('counters')['calls'] / IDLE_SECONDS:.2f} calls/s")
        chain.post("counters/reset")
        start = time.monotonic()
        latencies = asyncio.run(measure_latencies(chain, indexer.api_urls, reorg_count, seed))
        print(f"calls in {time.monotonic() - start:.0f} s: {chain.get('counters')['calls_by_method']}")
        for kind, values in latencies.items():
            median, p99, worst = np.percentile(values, [50, 99, 100])
            print(f"{len(values)} of {kind}: median {median:.3f} s, p99 {p99:.3f} s, worst {worst:.3f} s")
        if backfill:
            status = indexer.get_clients("other")[0].get_status()
            assert status and status["state"] == "backfilling", (
                f"the second chain is not backfilling: {status}"
            )
            print(f"second chain: {status['saved_event_count']:,} events saved")


if __name__ == "__main__":
    typer.run(run_benchmark)
