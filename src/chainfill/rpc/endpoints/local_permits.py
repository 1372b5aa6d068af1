"""Drives an `EndpointPool` on the event loop."""

import asyncio
import math
import time
from collections.abc import Callable, Mapping

import msgspec

from chainfill.model.chain_profile import ChainProfile
from chainfill.model.config.model import ChainConfig, Endpoint
from chainfill.rpc.endpoints.observations import ReportedHead
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats, SavedOmissionStats
from chainfill.rpc.endpoints.permits import (
    CallReport,
    EndpointStatus,
    ExchangeReport,
    Outcome,
    Permit,
    PermitRequest,
    build_release_report,
)
from chainfill.rpc.endpoints.pool import EndpointPool
from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from chainfill.rpc.endpoints.reachability import LEADER_PROCESS, Reachability

MIN_TIMER_DELAY = 0.002
"""uvloop's clock has a resolution of 1 ms, so a shorter timer would spin."""


class LocalPermitSource:
    """The `PermitSource` of the process that owns the pool."""

    def __init__(self, chains: Mapping[str, ChainConfig]) -> None:
        self._pool = EndpointPool(chains)
        self.reachability = {name: Reachability() for name in chains}
        self.head_listeners: dict[str, Callable[[int, ReportedHead], None]] = {}
        """By chain. Each gets the endpoint index and a `ReportedHead`."""
        self._loop = asyncio.get_running_loop()
        self._callbacks: dict[int, Callable[[Permit], None]] = {}
        """By ticket."""
        self._dispatch_handle: asyncio.Handle | None = None
        self._is_dispatch_imminent = False
        self._is_closed = False
        self._lease_end_time = math.inf
        self._suspended_seconds = 0.0

    @property
    def is_suspended(self) -> bool:
        """Whether another leader may be using the endpoints' rates."""
        return time.monotonic() >= self._lease_end_time

    def renew_lease(self, end_time: float) -> None:
        """After `end_time`, a monotonic time, all requests wait for a renewal."""
        now = time.monotonic()
        self._suspended_seconds += max(0.0, now - self._lease_end_time)
        self._lease_end_time = max(end_time, now)
        self._request_dispatch()

    def read_lease_clock(self) -> float:
        """Return seconds that do not advance during a suspension, in which no worker gets an answer."""
        return min(time.monotonic(), self._lease_end_time) - self._suspended_seconds

    def add_chain(self, config: ChainConfig, saved_state: bytes | None) -> None:
        self._pool.add_chain(config, saved_state, self._loop.time())
        self.reachability[config.definition.name] = Reachability()

    def remove_chain(self, chain: str) -> None:
        """Its requests must have been cancelled."""
        self._pool.remove_chain(chain)
        del self.reachability[chain]
        self.head_listeners.pop(chain, None)

    def find_account_limiter(self, endpoint: Endpoint) -> RateLimiter | None:
        return self._pool.find_account_limiter(endpoint)

    def list_limiters(self, chain: str) -> list[RateLimiter]:
        """Return the limiter of each endpoint. Those of one account share theirs."""
        return self._pool.list_limiters(chain)

    async def acquire(self, request: PermitRequest) -> Permit:
        while pause_seconds := self.get_node_pause_seconds(request.chain, LEADER_PROCESS):
            await asyncio.sleep(max(pause_seconds, MIN_TIMER_DELAY))
        granted: asyncio.Queue[Permit] = asyncio.Queue()
        ticket = self.enqueue(request, granted.put_nowait)
        try:
            return await granted.get()
        except asyncio.CancelledError:
            if granted.empty():
                self.cancel(request.chain, ticket)
            else:
                self.report(build_release_report(request.chain, granted.get_nowait()))
            raise

    def enqueue(self, request: PermitRequest, callback: Callable[[Permit], None]) -> int:
        """Return a ticket. `callback` gets the permit in a later iteration of the event loop."""
        ticket = self._pool.enqueue(request, self._loop.time())
        self._callbacks[ticket] = callback
        self._request_dispatch()
        return ticket

    def cancel(self, chain: str, ticket: int) -> None:
        """Withdraw a request whose callback has not run."""
        del self._callbacks[ticket]
        self._pool.cancel(chain, ticket)

    def report(self, report: CallReport, node: str = LEADER_PROCESS) -> None:
        if not isinstance(report, ExchangeReport):
            for observation in report.observations:
                if isinstance(observation, ReportedHead) and report.chain in self.head_listeners:
                    self.head_listeners[report.chain](report.endpoint_index, observation)
        elif (reachability := self.reachability.get(report.chain)) is not None:
            reachability.record_report(node, report, self._loop.time())
            if report.refused_count and reachability.has_own_limit(node):
                report = msgspec.structs.replace(
                    report, outcome=Outcome.CANCELLED, failed_count=0, refused_count=0, latency=0.0
                )
        self._pool.record_report(report, self._loop.time())
        self._request_dispatch()

    def set_endpoint_excluded(self, chain: str, endpoint_index: int, reason: str | None) -> None:
        """Keep the backfill off an endpoint, or with `reason` None allow it again."""
        self._pool.set_endpoint_excluded(chain, endpoint_index, reason)
        self._request_dispatch()

    def set_mismatch(self, chain: str, endpoint_index: int, mismatch: str | None) -> None:
        self._pool.set_mismatch(chain, endpoint_index, mismatch)

    def list_mismatches(self, chain: str) -> list[str | None]:
        return self._pool.list_mismatches(chain)

    def copy_findings(self, chain: str, endpoint_index: int) -> SavedOmissionStats:
        return self._pool.copy_findings(chain, endpoint_index)

    def restore_findings(self, chain: str, endpoint_index: int, saved: SavedOmissionStats) -> None:
        """Forget what an endpoint's responses have shown about its logs since `copy_findings`."""
        self._pool.restore_findings(chain, endpoint_index, saved)

    def list_suspect_nodes(self, chain: str) -> list[str]:
        """Return the nodes whose calls have been failing for a while."""
        return self.reachability[chain].list_suspect_nodes(self._loop.time())

    def get_response_age(self, chain: str, node: str) -> float:
        """Return the seconds since any endpoint has answered a large request of `node`."""
        return self._loop.time() - self.reachability[chain].response_times.get(node, -math.inf)

    def get_failure_age(self, chain: str, endpoint_index: int) -> float:
        """Return the seconds since the start of the endpoint's latest failed request."""
        return self._loop.time() - self._pool.get_failed_grant_time(chain, endpoint_index)

    def get_node_pause_seconds(self, chain: str, node: str) -> float:
        """Return how long the requests of `node` must wait before they are enqueued."""
        return self.reachability[chain].get_pause_seconds(node, self._loop.time())

    def enable_fast_start(self, chain: str) -> None:
        """Let the rates of the chain's endpoints grow faster until their first refusal."""
        self._pool.enable_fast_start(chain)

    def get_waiting_count(self, chain: str) -> int:
        """Count the backfill requests that wait for a permit."""
        return self._pool.get_waiting_count(chain)

    def get_limits_epoch(self, chain: str) -> int:
        """Return a number that rises whenever earlier permits may allow or trust more than later ones."""
        return self._pool.get_limits_epoch(chain)

    def is_backfill_paced(self, chain: str) -> bool:
        """Whether the backfill uses the whole rate, so that any other call delays it."""
        return self._pool.is_backfill_paced(chain, self._loop.time())

    def has_rate_limit(self, chain: str) -> bool:
        """Whether every healthy endpoint has a configured or a learned rate limit."""
        return self._pool.has_rate_limit(chain)

    def has_spare_rate(self, chain: str) -> bool:
        """Whether more concurrent requests would get more calls through."""
        return self._pool.has_spare_rate(chain, self._loop.time())

    def get_idle_rate(self, chain: str) -> float:
        """Return the calls per second that have recently gone unused."""
        return self._pool.get_idle_rate(chain, self._loop.time())

    def get_range_cap(self, chain: str) -> int | None:
        """Return the widest block range that a healthy endpoint accepts, or None if no cap is known."""
        return self._pool.get_range_cap(chain)

    def allows_topic_scans(self, chain: str) -> bool:
        return self._pool.allows_topic_scans(chain)

    def describe_log_timeouts(self, chain: str) -> str | None:
        return self._pool.describe_log_timeouts(chain, self._loop.time())

    def get_stall_reason(self, chain: str) -> str | None:
        return self._pool.get_stall_reason(chain, self._loop.time())

    def get_profile(self, chain: str) -> ChainProfile | None:
        return self._pool.get_profile(chain)

    def list_endpoints_with_range(
        self, chain: str, first_block: int, last_block: int, includes_unhealthy: bool = False
    ) -> list[int]:
        return self._pool.list_endpoints_with_range(chain, first_block, last_block, includes_unhealthy)

    def list_trust_states(self, chain: str) -> list[EndpointOmissionStats]:
        return self._pool.list_trust_states(chain)

    def describe_endpoints(self, chain: str) -> list[EndpointStatus]:
        return self._pool.describe_endpoints(chain)

    def export_state(self, chain: str | None = None) -> bytes:
        return self._pool.export_state(chain)

    def import_state(self, data: bytes) -> None:
        self._pool.import_state(data, self._loop.time())

    def close(self) -> None:
        """Stop granting permits. Callers that still wait must be cancelled by their owners."""
        self._is_closed = True
        if self._dispatch_handle is not None:
            self._dispatch_handle.cancel()

    def _request_dispatch(self) -> None:
        """Dispatch once for all the requests and reports of this loop iteration."""
        if self._callbacks and not self._is_dispatch_imminent and not self._is_closed:
            if self._dispatch_handle is not None:
                self._dispatch_handle.cancel()
            self._dispatch_handle = self._loop.call_soon(self._dispatch)
            self._is_dispatch_imminent = True

    def _dispatch(self) -> None:
        self._is_dispatch_imminent = False
        if self.is_suspended:
            return
        now = self._loop.time()
        permits, next_time = self._pool.dispatch(now)
        for permit in permits:
            self._callbacks.pop(permit.permit_id)(permit)
        if next_time < math.inf:
            self._dispatch_handle = self._loop.call_later(
                max(next_time - now, MIN_TIMER_DELAY), self._dispatch
            )
