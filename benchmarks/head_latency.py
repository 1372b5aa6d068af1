"""Measures the time from the provider showing a block or a reorg to readers seeing it, and the polling cost.

    python -m benchmarks.head_latency [--live-chains 4] [--backfill] [--dead-provider] [--tail-share 0.01]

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
from concurrent.futures import ThreadPoolExecutor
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
LONG_CHAIN_SETTINGS = {
    "chain.block_count": 4_000_000,
    "chain.event_count": 200_000_000,
    "provider.requests_per_second": 60,
}


class StreamReader:
    def __init__(self) -> None:
        self.events: list[dict] = []
        self.changed = asyncio.Event()
        self.arrival_time = 0.0
        """Of the last of `events`."""

    async def follow_stream(self, http: aiohttp.ClientSession, url: str, from_block: int) -> None:
        parameters = {"from_block": from_block}
        async with http.get(f"{url}/stream", params=parameters, read_bufsize=1 << 26) as response:
            response.raise_for_status()
            async for line in response.content:
                message = json.loads(line[6:]) if line.startswith(b"data: ") else {}
                if "ancestor_block" in message:
                    ancestor = message["ancestor_block"]
                    self.events = [event for event in self.events if event["block_number"] <= ancestor]
                if message.get("events"):
                    self.events += message["events"]
                    self.arrival_time = time.monotonic()
                self.changed.set()

    async def wait_for_event(self, expected: dict) -> float:
        while not self.events or not expected.items() <= self.events[-1].items():
            self.changed.clear()
            await self.changed.wait()
        return self.arrival_time


def list_expected_events(chain: SimulatorClient, from_block: int) -> list[dict]:
    """Without `source`, which `rename_chain` changes."""
    events = chain.list_events(from_block=from_block)
    return [{key: value for key, value in event.items() if key != "source"} for event in events]


async def measure_latencies(
    chain: SimulatorClient, chain_urls: list[str], reorg_count: int, seed: str
) -> dict:
    generator, latencies = random.Random(seed), {"block": [], "reorg": []}
    readers = [StreamReader() for _ in chain_urls]
    from_block = chain.get_status()["head_block"] - 16
    timeout = aiohttp.ClientTimeout(total=None)
    async with aiohttp.ClientSession(timeout=timeout) as http, asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(reader.follow_stream(http, url, from_block))
            for reader, url in zip(readers, chain_urls, strict=True)
        ]
        for kind in itertools.cycle(latencies):
            await asyncio.sleep(generator.uniform(0.1, 0.7))
            depth = round(8 ** generator.random())
            fields = {"depth": depth, "length": depth + generator.getrandbits(1)} if kind == "reorg" else {}
            start = time.monotonic()
            head_block = chain.run_action("reorg" if fields else "mine", **fields)["head_block"]
            # A stream sends nothing for an empty block.
            for last_event in (await asyncio.to_thread(list_expected_events, chain, head_block))[-1:]:
                async with asyncio.timeout(SAMPLE_TIMEOUT_SECONDS):
                    times = await asyncio.gather(*(reader.wait_for_event(last_event) for reader in readers))
                latencies[kind].append(max(times) - start)
            if len(latencies["reorg"]) == reorg_count:
                break
        for task in tasks:
            task.cancel()
    expected_events = list_expected_events(chain, from_block)
    for reader in readers:
        pairs = zip(expected_events, reader.events, strict=True)
        assert all(expected.items() <= event.items() for expected, event in pairs), (
            "a stream differs from the truth"
        )
    return latencies


def rename_chain(config_text: str, name: str) -> str:
    """All simulators name their chain and sources alike."""
    text = config_text.replace("chains.sim", f"chains.{name}")
    return re.sub(r'(\[sources\.|source = ")', rf"\1{name.title()}", text)


def list_warnings(indexer: Indexer) -> list[str]:
    """Return the log lines that may explain a slow sample."""
    paths = [indexer.log_path, *indexer.data_directory.glob("*/logs/etcd.log")]
    pattern = re.compile(r'WARNING(?!.*Chain dead)|leads term|slow fdatasync|elected leader|"took":"[\d.]+s"')
    return [line[:250] for path in paths for line in path.read_text().splitlines() if pattern.search(line)]


def run_benchmark(
    seed: int = 1,
    reorg_count: int = 200,
    latency_ms: float = 30,
    tail_share: float = 0,
    live_chains: int = 1,
    backfill: bool = False,
    dead_provider: bool = False,
) -> None:
    """--backfill adds a chain that backfills throughout, at 60 calls of up to 10,000 logs a second.

    --dead-provider adds another, whose provider falls silent in the middle of the backfill.

    --tail-share is the share of the live chains' requests that take 0.5 to 1.5 s longer.
    """
    live_names = [f"live{index}" for index in range(live_chains)]
    latency = {
        "provider.latency_ms": latency_ms,
        "provider.tail_latency_ms": 1000,
        "provider.tail_share": tail_share,
    }
    settings = dict.fromkeys(live_names, HEAD_CHAIN_SETTINGS | latency)
    expected_states = {"backfill": "backfilling"} if backfill else {}
    expected_states |= {"dead": "stalled"} if dead_provider else {}
    settings |= dict.fromkeys(expected_states, LONG_CHAIN_SETTINGS)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        simulators = {
            name: stack.enter_context(Simulator(directory / name, "small", settings[name], seed=seed + index))
            for index, name in enumerate(settings)
        }
        config_path = directory / "chainfill.toml"
        texts = (rename_chain(entry.config_path.read_text(), name) for name, entry in simulators.items())
        config_path.write_text("\n".join(texts))
        indexer = stack.enter_context(Indexer(config_path, directory, "cluster", 3)).start()
        chains = [simulators[name].chain for name in live_names]
        for name in live_names:
            indexer.wait_for_head(chain=name)
        if dead_provider:
            simulators["dead"].chain.post("provider", outage="silent")
        chains[0].post("counters/reset")
        time.sleep(IDLE_SECONDS)
        print(f"without new blocks: {chains[0].get('counters')['calls'] / IDLE_SECONDS:.2f} calls/s a chain")
        chains[0].post("counters/reset")
        start = time.monotonic()

        def measure_chain(name: str, chain: SimulatorClient) -> dict:
            urls = [f"{url}/v1/chains/{name}" for url in indexer.api_urls]
            return asyncio.run(measure_latencies(chain, urls, reorg_count, f"{seed} {name}"))

        with ThreadPoolExecutor(live_chains) as executor:
            results = list(executor.map(measure_chain, live_names, chains))
        print(f"calls in {time.monotonic() - start:.0f} s: {chains[0].get('counters')['calls_by_method']}")
        for name, latencies in zip(live_names, results, strict=True):
            for kind, values in latencies.items():
                median, p99, worst = np.percentile(values, [50, 99, 100])
                figures = f"median {median:.3f} s, p99 {p99:.3f} s, worst {worst:.3f} s"
                print(f"{name}, {len(values)} of {kind}: {figures}")
        for name, expected_state in expected_states.items():
            status = indexer.get_clients(name)[0].get_status()
            assert status and status["state"] == expected_state, f"{name} is not {expected_state}: {status}"
            print(f"{name}: {expected_state}, {status['saved_event_count']:,} events saved")
        print(*list_warnings(indexer), sep="\n")


if __name__ == "__main__":
    typer.run(run_benchmark)
