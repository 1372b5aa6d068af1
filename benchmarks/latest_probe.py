"""Read `latest` of every chain in turn from a running cluster, and print the refusals of each interval.

python benchmarks/latest_probe.py API_URL... --simulator URL --start-time UNIX [--rate 50] [--seconds 600]
"""

import asyncio
import random
import time
from collections import Counter, defaultdict

import aiohttp
import typer
import uvloop

from chainfill.testbed.simulator import list_simulated_chains

INTERVAL_SECONDS = 5
TIMEOUT_SECONDS = 5


async def read_latest(session, url, chain):
    parameters = {"to_block": "latest", "order": "desc", "limit": 1, "timeout": 0}
    try:
        async with session.get(f"{url}/v1/chains/{chain}/events", params=parameters) as response:
            body = await response.json()
            return "ok" if response.ok else body["error"]["code"]
    except (aiohttp.ClientError, TimeoutError) as error:
        return type(error).__name__


async def send_reads(api_urls, chains, start_time, rate, seconds):
    outcomes = defaultdict(Counter)

    async def record_read(chain):
        outcome = await read_latest(session, random.choice(api_urls), chain)
        outcomes[int((time.time() - start_time) // INTERVAL_SECONDS)][outcome] += 1
        if len(outcomes) > 1:
            index = min(outcomes)
            print(f"{index * INTERVAL_SECONDS} s: {dict(outcomes.pop(index))}", flush=True)

    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(TIMEOUT_SECONDS)
    async with (
        aiohttp.ClientSession(connector=connector, timeout=timeout) as session,
        asyncio.TaskGroup() as group,
    ):
        first_time = time.monotonic()
        for index in range(int(rate * seconds)):
            await asyncio.sleep(first_time + index / rate - time.monotonic())
            group.create_task(record_read(chains[index % len(chains)]))


def probe_chains(
    api_urls: list[str],
    simulator: str = "http://127.0.0.1:8545",
    start_time: float = time.time(),
    rate: float = 50,
    seconds: float = 600,
) -> None:
    chains = [client.chain for client in list_simulated_chains(simulator)]
    uvloop.run(send_reads(api_urls, chains, start_time, rate, seconds))


if __name__ == "__main__":
    typer.run(probe_chains)
