"""Times the calls that a new block takes, for the chains that some coordinator cannot keep fresh."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Mapping

from chainfill.coordinator.leadership.handover import PROBE_COUNT
from chainfill.model.config.model import ChainConfig
from chainfill.rpc.calls import Call
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import build_header_call

PROBE_INTERVAL_SECONDS = 0.4
PROBE_TIMEOUT_SECONDS = 1.2
MAX_PROBE_COUNT = 8
"""For one request of a leader."""


async def _time_endpoint(chain: ChainConfig, transport: RpcTransport, index: int) -> float:
    """The pool is a new one, so that neither a queue nor a finding of the leader delays or excuses a call.

    The receipts only give the probe the size of a block, so an endpoint may lack them.
    """
    with contextlib.closing(LocalPermitSource({chain.definition.name: chain})) as permits:
        client, seconds = EndpointClient(chain, transport, permits, index), 0.0
        with contextlib.suppress(RpcError, TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                (header,) = await client.call([build_header_call("latest")], lambda _: True)
                if header.failure is None:
                    seconds = client.latency
                    await client.call([Call("eth_getBlockReceipts", ("latest",))], lambda _: True)
                    return seconds + client.latency
        return PROBE_TIMEOUT_SECONDS if seconds else math.inf


class Prober:
    def __init__(
        self, transport: RpcTransport, group: asyncio.TaskGroup, get_write_seconds: Callable[[], float]
    ) -> None:
        self.probe_seconds: dict[str, tuple[float, ...]] = {}
        """By chain key, of the last `PROBE_COUNT` probes."""
        self._transport = transport
        self._group = group
        self._get_write_seconds = get_write_seconds
        self._tasks: dict[str, asyncio.Task[None]] = {}

    def set_chains(self, chains: Mapping[str, ChainConfig]) -> None:
        """Probe exactly `chains`, which is by chain key."""
        for key in self._tasks.keys() - chains.keys():
            self._tasks.pop(key).cancel()
            self.probe_seconds.pop(key, None)
        for key in chains.keys() - self._tasks.keys():
            self._tasks[key] = self._group.create_task(self._probe_chain(chains[key]))

    async def _probe_chain(self, chain: ChainConfig) -> None:
        key = chain.definition.key
        for _ in range(MAX_PROBE_COUNT):
            start_time, indexes = time.monotonic(), range(len(chain.endpoints))
            durations = await asyncio.gather(*(_time_endpoint(chain, self._transport, i) for i in indexes))
            seconds = min(durations, default=math.inf) + self._get_write_seconds()
            self.probe_seconds[key] = (*self.probe_seconds.get(key, ()), seconds)[-PROBE_COUNT:]
            await asyncio.sleep(start_time + PROBE_INTERVAL_SECONDS - time.monotonic())
