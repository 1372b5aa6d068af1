"""Measure how near the `receipts` source comes to an endpoint's rate limit, and check its event count."""

import asyncio
import tempfile
import time
from contextlib import aclosing, closing
from pathlib import Path

from chainfill.ingest.sources.receipts.source import ReceiptsSource
from chainfill.model.config import load_config
from chainfill.model.matching import ChildSet, Matcher
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.testbed.simulator import Simulator
from chainfill.worker.warm_up import WARM_UP_STEPS

CASES = ((500, 50, 2_000), (2_000, 50, 8_000), (2_000, 200, 8_000), (None, 0, 20_000))
"""The rate limit, the latency in milliseconds, and the blocks to read."""


async def read_chain(chain, last_block):
    """Return the number of events, and of calls."""
    definition, event_count = chain.definition, 0
    matcher = Matcher(definition, {source.fingerprint: ChildSet() for source in definition.sources})
    mask = sum(1 << index for index, source in enumerate(definition.sources) if not source.factories)
    async with RpcTransport() as transport:
        with closing(LocalPermitSource({definition.name: chain})) as permits:
            source = ReceiptsSource(ChainClient(chain, transport, permits), matcher, mask, 0, 0, last_block)
            async with aclosing(aiter(source)) as ranges:
                async for fetched in ranges:
                    event_count += len(fetched.logs)
            return event_count, sum(item.call_count for item in permits.describe_endpoints(definition.name))


def measure_case(rate, latency, block_count):
    settings = {
        "chain.block_count": block_count + 500,
        "chain.event_count": 5 * block_count,
        "chain.block_time": 0,
    }
    settings |= {"provider.latency_ms": latency} | ({"provider.requests_per_second": rate} if rate else {})
    with (
        tempfile.TemporaryDirectory() as directory,
        Simulator(Path(directory), "small", settings) as simulator,
    ):
        [chain] = load_config(simulator.config_path).chains.values()
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        event_count, call_count = asyncio.run(read_chain(chain, block_count - 1))
        seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
        addresses = {
            f"0x{address.hex()}" for source in chain.definition.sources for address in source.addresses
        }
        events = simulator.chain.list_events(from_block=0, to_block=block_count - 1)
        assert event_count == sum(event["address"].lower() in addresses for event in events)
    print(
        f"limit {rate}, latency {latency} ms: {call_count / seconds:,.0f} calls/s, "
        f"{call_count / block_count:.2f} calls and {1e6 * cpu_seconds / block_count:,.0f} µs of CPU a block"
    )


if __name__ == "__main__":
    for step in WARM_UP_STEPS:
        step()
    for case in CASES:
        measure_case(*case)
