"""Times the calls that a new block takes, for the chains that some coordinator cannot keep fresh.

The chain's leader deducts all these calls, its peers' too, from the rate of its own.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable, Mapping, Sequence

from chainfill.metastore.coordinators import ProbeRequest
from chainfill.model.config.model import ChainConfig
from chainfill.rpc.calls import PADDED_LATEST_TAG, Call
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.call_window import WINDOW_SECONDS, CallWindow
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import build_header_call

PROBE_CALLS = (build_header_call("latest"), Call("eth_getBlockReceipts", (PADDED_LATEST_TAG,)))
"""The receipts only give the probe the size of a block, so an endpoint may lack them."""
PROBE_TIMEOUT_SECONDS = 1.2
MAX_PROBE_COUNT = 20
"""For one `ProbeRequest`."""
MAX_PROBE_RATE = 8
"""Calls a second, of one member to one endpoint."""
MAX_PEER_COUNT = 2
MAX_RESERVED_SHARE = 0.5
"""Of an endpoint's rate. The leader and one peer always get one call a second each."""
REPORT_SECONDS = 1.5
"""A request reaches the peers, and their results the leader, within this time."""


def get_probe_interval(request: ProbeRequest) -> float:
    return len(PROBE_CALLS) * WINDOW_SECONDS / request.call_rate


def get_request_seconds(request: ProbeRequest) -> float:
    """Return the time from the publication of `request` to its last result."""
    return MAX_PROBE_COUNT * get_probe_interval(request) + PROBE_TIMEOUT_SECONDS + REPORT_SECONDS


class ProbeRequester:
    """The leader's part. It publishes a request only while the limiters have that many calls reserved."""

    def __init__(self, own_name: str) -> None:
        self.request: ProbeRequest | None = None
        self.is_published = False
        self._own_name = own_name
        self._limiters: Sequence[RateLimiter] = ()
        self._release_time = -math.inf

    def start_request(
        self, chain_key: str, limiters: Sequence[RateLimiter], peer_names: Sequence[str], now: float
    ) -> None:
        """Do nothing while the calls of the previous request are reserved."""
        if self.request is not None or now < self._release_time:
            return
        rates = (item.rate / limiters.count(item) for item in limiters if item.has_limit)
        rate = MAX_RESERVED_SHARE * min(rates, default=math.inf)
        peer_count = MAX_PEER_COUNT if rate >= (1 + MAX_PEER_COUNT) * MAX_PROBE_RATE else 1
        names = (self._own_name, *random.sample(peer_names, min(peer_count, len(peer_names))))
        call_rate = max(1, math.floor(min(rate / len(names), MAX_PROBE_RATE)))
        self.request = ProbeRequest(random.getrandbits(63), chain_key, names, call_rate)
        self._reserve_calls(limiters, call_rate * len(names))

    def end_request(self, lease_seconds: float, now: float) -> None:
        """A peer learns of the end, or stops for lack of a lease, within `lease_seconds`."""
        self._release_time = now + self.is_published * (lease_seconds + REPORT_SECONDS + WINDOW_SECONDS)
        self.request, self.is_published = None, False

    def update_reservations(self, now: float) -> None:
        if self.request is not None:
            self.is_published |= all(item.window.get_ready_time(0) <= now for item in self._limiters)
        elif now >= self._release_time:
            self._reserve_calls((), 0)

    def _reserve_calls(self, limiters: Sequence[RateLimiter], call_count: int) -> None:
        for limiter in self._limiters:
            limiter.window.reserved_count = 0
        self._limiters = limiters
        for limiter in limiters:
            limiter.window.reserved_count += call_count


async def _time_endpoint(
    chain: ChainConfig, transport: RpcTransport, index: int, window: CallWindow
) -> float:
    """The pool is a new one, so that neither a queue nor a finding of the leader delays or excuses a call."""
    seconds = 0.0
    for call in PROBE_CALLS:
        while (delay := window.get_ready_time(1) - time.monotonic()) > 0:
            await asyncio.sleep(delay)
        window.add_calls(1, time.monotonic())
        with contextlib.closing(LocalPermitSource({chain.definition.name: chain})) as permits:
            client = EndpointClient(chain, transport, permits, index)
            client.may_hedge = False
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_SECONDS - seconds):
                    (result,) = await client.call([call], lambda _: True)
            except (RpcError, TimeoutError):
                return math.inf if call is PROBE_CALLS[0] else PROBE_TIMEOUT_SECONDS
        if call is PROBE_CALLS[0] and result.failure is not None:
            return math.inf
        seconds += client.latency
    return seconds


class Prober:
    def __init__(
        self, transport: RpcTransport, group: asyncio.TaskGroup, get_write_seconds: Callable[[], float]
    ) -> None:
        self.results: dict[int, tuple[float, ...]] = {}
        """By request id, in the order of the probes' starts. By their ends, the fast ones would lead."""
        self._transport = transport
        self._group = group
        self._get_write_seconds = get_write_seconds
        self._tasks: dict[ProbeRequest, asyncio.Task[None]] = {}

    def set_requests(self, requests: Mapping[ProbeRequest, ChainConfig]) -> None:
        """Serve exactly `requests`."""
        for request in self._tasks.keys() - requests.keys():
            self._tasks.pop(request).cancel()
            self.results.pop(request.request_id, None)
        for request in requests.keys() - self._tasks.keys():
            self._tasks[request] = self._group.create_task(self._probe_chain(request, requests[request]))

    async def _probe_chain(self, request: ProbeRequest, chain: ChainConfig) -> None:
        windows = [CallWindow(request.call_rate) for _ in chain.endpoints]

        async def run_probe(index: int) -> float:
            await asyncio.sleep(index * get_probe_interval(request))
            timings = (_time_endpoint(chain, self._transport, *item) for item in enumerate(windows))
            return min(await asyncio.gather(*timings), default=math.inf) + self._get_write_seconds()

        async with asyncio.TaskGroup() as group:
            for probe in [group.create_task(run_probe(index)) for index in range(MAX_PROBE_COUNT)]:
                seconds = await probe
                self.results[request.request_id] = (*self.results.get(request.request_id, ()), seconds)
