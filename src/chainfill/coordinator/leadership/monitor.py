"""Measures this coordinator's load and results for its heartbeats, and applies its shares of accounts."""

import asyncio
import logging
import math
import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from chainfill.coordinator.chain_cache import ChainCache
from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.head.poll_schedule import PollPace
from chainfill.coordinator.leadership.account_shares import list_divided_accounts
from chainfill.coordinator.leadership.election import ClusterView, Election
from chainfill.coordinator.leadership.handover import HandoverPolicy, HeadFreshness
from chainfill.coordinator.leadership.probes import Prober
from chainfill.coordinator.term import Term
from chainfill.metastore.coordinators import MemberStatus
from chainfill.model.config.model import ChainConfig
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from chainfill.rpc.endpoints.reachability import LEADER_PROCESS
from chainfill.runtime.thread_clock import read_runnable_seconds

logger = logging.getLogger(__name__)

INTERVAL_SECONDS = 0.25
SMOOTHING_SECONDS = 4.0
EVENTS_PER_COMMIT = 2000
WORKER_CALLS_PER_COMMIT = 20
"""Either takes a leader about as long as a commit at the head. Only proportions matter."""
MAX_SUCCESSOR_LOAD = 0.7
"""A busier peer would only hand the chain on. If all are overloaded, each move makes that worse."""
DEMAND_HEADROOM = 1.5
MIN_DEMAND = 0.02
MIN_LENT_RATE = 1.0


@dataclass
class _ChainMeter:
    leader: ChainLeader
    freshness: HeadFreshness
    work: float
    work_rate: float = 0.0


def _count_work(leader: ChainLeader) -> float:
    event_count, call_count = leader.progress.saved_events.total, leader.scheduler.call_count
    return leader.state.sequence + event_count / EVENTS_PER_COMMIT + call_count / WORKER_CALLS_PER_COMMIT


class LeaderMonitor:
    def __init__(
        self,
        own_name: str,
        terms: Mapping[str, Term],
        cache: ChainCache,
        permits: LocalPermitSource,
        transport: RpcTransport,
    ) -> None:
        """`terms` is a live view, by chain key."""
        self.chains: Mapping[str, ChainConfig] = {}
        """All configured ones, by chain key."""
        self.poll_pace = PollPace()
        self._own_name = own_name
        self._terms = terms
        self._cache = cache
        self._permits = permits
        self._transport = transport
        self._view = ClusterView()
        self._policy = HandoverPolicy()
        self._meters: dict[str, _ChainMeter] = {}
        self._cpu_share = 0.0
        self._usage: dict[str, tuple[float, float]] = {}
        """By account, the calls granted so far, and the smoothed share of its rate in use."""

    def set_view(self, view: ClusterView) -> None:
        previous, self._view = self._view, view
        if (view.account_shares, len(view.members)) != (previous.account_shares, len(previous.members)):
            self.apply_account_shares()

    def start_term(self, term: Term, is_handover: bool) -> None:
        self._policy.start_term(term.chain_key, is_handover, time.monotonic())

    def _get_share(self, account: str) -> float:
        return 1.0 if len(self._view.members) == 1 else self._view.account_shares.get(account, 0.0)

    async def wait_for_shares(self, accounts: Collection[str]) -> None:
        while not all(map(self._get_share, accounts)):
            await asyncio.sleep(INTERVAL_SECONDS / 5)

    def apply_account_shares(self) -> None:
        for account, (rate, limiter) in self._find_limiters().items():
            if limiter is not None:
                limiter.set_lent_rate(max(MIN_LENT_RATE, rate * self._get_share(account)))

    def _find_limiters(self) -> dict[str, tuple[float, RateLimiter | None]]:
        """Return the configured rate of each divided account of the own chains, and its limiter."""
        endpoints = {
            endpoint.account: endpoint
            for term in self._terms.values()
            if term.chain is not None and (accounts := list_divided_accounts(term.chain))
            for endpoint in term.chain.endpoints
            if endpoint.account is not None and endpoint.account in accounts
        }
        return {
            account: (endpoint.max_requests_per_second or 0.0, self._permits.find_account_limiter(endpoint))
            for account, endpoint in endpoints.items()
        }

    async def run(self, election: Election) -> None:
        """Keep `election.status` current until cancelled."""
        async with asyncio.TaskGroup() as group:
            prober = Prober(self._transport, group, lambda: self._view.heartbeat_seconds)
            wall_time, cpu_time = time.monotonic(), read_runnable_seconds()
            while True:
                await asyncio.sleep(INTERVAL_SECONDS)
                now, cpu_now = time.monotonic(), read_runnable_seconds()
                seconds = now - wall_time
                weight = 1 - math.exp(-seconds / SMOOTHING_SECONDS)
                cpu_share = (cpu_now - cpu_time) / seconds
                self._cpu_share += weight * (cpu_share - self._cpu_share)
                self.poll_pace.record_load(cpu_share, len(self._meters), seconds)
                wall_time, cpu_time = now, cpu_now
                loads = self._measure_loads(seconds, weight, now)
                self._compare_with_peers(prober, loads, now)
                election.status = MemberStatus(
                    self._cache.has_loaded(self.chains),
                    self._policy.is_impaired(now),
                    loads,
                    self._policy.probed_chain,
                    dict(prober.probe_seconds),
                    dict(self._policy.handovers),
                    self._measure_demands(seconds, weight),
                    frozenset(key for key in self._terms if self._is_catching_up(key, now)),
                )

    def _measure_loads(self, seconds: float, weight: float, now: float) -> dict[str, float]:
        """Divide this process's share of a core among its chains, by their work."""
        meters = {}
        for key, term in self._terms.items():
            if (leader := term.leader) is not None:
                work, meter = _count_work(leader), self._meters.get(key)
                if meter is None or meter.leader is not leader:
                    meter = _ChainMeter(leader, HeadFreshness(now), work)
                meter.work_rate += weight * ((work - meter.work) / seconds - meter.work_rate)
                meter.work, meters[key] = work, meter
        self._meters = meters
        total_rate = sum(meter.work_rate for meter in meters.values()) or 1.0
        return {key: round(self._cpu_share * item.work_rate / total_rate, 3) for key, item in meters.items()}

    def _measure_demands(self, seconds: float, weight: float) -> dict[str, float]:
        previous, self._usage = self._usage, {}
        for account, (rate, limiter) in self._find_limiters().items():
            total = limiter.granted_weight if limiter else 0.0
            previous_total, share = previous.get(account, (total, 0.0))
            current_share = max(0.0, total - previous_total) / seconds / rate
            self._usage[account] = total, max(current_share, share + weight * (current_share - share))
        return {
            key: round(DEMAND_HEADROOM * share + MIN_DEMAND, 3) for key, (_, share) in self._usage.items()
        }

    def _is_catching_up(self, chain_key: str, now: float) -> bool:
        meter = self._meters.get(chain_key)
        return meter is None or meter.freshness.is_catching_up(now) or meter.leader.has_backlog()

    def _is_stale(self, meter: _ChainMeter, now: float) -> bool:
        """A chain that waits for its own rate limit is left out, since probes would only add calls."""
        leader, permits = meter.leader, self._permits
        state = leader.state
        watermark = state.get_watermark(state.query_definition) if state.query_definition else None

        def is_at_head() -> bool:
            """The watermark stays below the base while it waits for the workers' recheck."""
            return leader.is_at_head() and (watermark or 0) >= (state.backfill_end_block or 0)

        is_stale = meter.freshness.observe_chain(
            state.sequence, state.head_report, watermark, is_at_head, now
        )
        if permits.reachability[leader.name].is_cut_off(LEADER_PROCESS):
            return True
        return is_stale and permits.has_spare_rate(leader.name)

    def _compare_with_peers(self, prober: Prober, loads: Mapping[str, float], now: float) -> None:
        members = () if self._view.is_outdated(now) else self._view.members
        peers = {item.name: item.status for item in members if item.name != self._own_name}
        stale = {key: loads[key] for key, item in self._meters.items() if self._is_stale(item, now) and peers}
        policy, key, previous = self._policy, self._policy.probed_chain, self._policy.handovers
        own_seconds = prober.probe_seconds.get(key, ())
        peer_seconds = {
            name: status.probe_seconds.get(key, ())
            for name, status in peers.items()
            if sum(status.chain_loads.values()) < MAX_SUCCESSOR_LOAD
        }
        policy.update_policy(stale, own_seconds, peer_seconds, self._cpu_share, now)
        if policy.handovers and not previous:
            peer = policy.handovers[key][0]
            logger.warning(
                "Handing over %s: a block of chain %s takes this node %.2f s, and %s %.2f s",
                ", ".join(policy.handovers), key, own_seconds[-1], peer, peer_seconds[peer][-1],
            )  # fmt: skip
        keys = {policy.probed_chain, *(status.probed_chain for status in peers.values())}
        prober.set_chains({key: self.chains[key] for key in keys if key in self.chains})
