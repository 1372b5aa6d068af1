"""Measures this coordinator's load and results for its heartbeats, and applies its shares of accounts."""

import asyncio
import logging
import math
import time
from collections.abc import Mapping
from dataclasses import dataclass
from statistics import median

from chainfill.coordinator.chain_cache import ChainCache
from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.head.poll_schedule import PollPace
from chainfill.coordinator.leadership.account_shares import list_divided_accounts
from chainfill.coordinator.leadership.election import ClusterView, Election
from chainfill.coordinator.leadership.handover import HandoverPolicy, HeadFreshness
from chainfill.coordinator.leadership.probes import Prober, ProbeRequester, get_request_seconds
from chainfill.coordinator.leadership.storage_check import StorageChecker
from chainfill.coordinator.leadership.succession import Succession
from chainfill.coordinator.term import Term
from chainfill.metastore.coordinators import MemberStatus
from chainfill.model.config.model import ChainConfig
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from chainfill.rpc.endpoints.reachability import LEADER_PROCESS
from chainfill.runtime.thread_clock import read_runnable_seconds
from chainfill.storage import ObjectStore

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
        objects: ObjectStore,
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
        self._requester = ProbeRequester(own_name)
        self._storage = StorageChecker(objects)
        self._storage_successors: tuple[str, ...] = ()
        self._succession = Succession(own_name, time.monotonic())
        self._applied_revision = 0
        self._meters: dict[str, _ChainMeter] = {}
        self._cpu_share = 0.0
        self._usage: dict[str, tuple[float, float]] = {}
        """By account, the calls granted so far, and the smoothed share of its rate in use."""

    def set_view(self, view: ClusterView) -> None:
        previous, self._view = self._view, view
        self._succession.observe_view(view, time.monotonic())
        if (view.account_shares, len(view.members)) != (previous.account_shares, len(previous.members)):
            self.apply_account_shares()

    def start_term(self, term: Term, is_handover: bool) -> None:
        self._policy.start_term(term.chain_key, is_handover, time.monotonic())

    def end_term(self, term: Term) -> None:
        self._succession.record_term_end(term.chain_key, time.monotonic())

    def _get_share(self, account: str) -> float:
        return 1.0 if len(self._view.members) == 1 else self._view.account_shares.get(account, 0.0)

    async def wait_for_rates(self, chain: ChainConfig) -> None:
        """Return once a new term may use the configured rates, or this member's shares of them."""
        has_limit = any(endpoint.max_requests_per_second for endpoint in chain.endpoints)
        while has_limit and not (
            self._succession.allows_start(chain.definition.key, time.monotonic())
            and all(map(self._get_share, list_divided_accounts(chain)))
        ):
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
            group.create_task(self._storage.run(lambda: len(self._view.members) > 1))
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
                members = () if now >= self._view.lease_end_time else self._view.members
                peers = {item.name: item.status for item in members if item.name != self._own_name}
                self._compare_with_peers(prober, peers, loads, now)
                self._update_probes(prober, peers, now)
                election.status = MemberStatus(
                    self._cache.has_loaded(self.chains),
                    self._policy.is_impaired(now) or self._storage.streak < -1,
                    loads,
                    self._requester.request if self._requester.is_published else None,
                    dict(prober.results),
                    self._policy.handovers | self._decide_storage_handovers(peers),
                    self._measure_demands(seconds, weight),
                    frozenset(key for key in self._terms if self._is_catching_up(key, now)),
                    self._storage.streak,
                    self._update_applied_revision(),
                )

    def _update_applied_revision(self) -> int:
        table = self._view.table
        if all(
            (assignment := table.chains.get(key)) is not None and assignment.term == term.leadership.term
            for key, term in self._terms.items()
        ):
            self._applied_revision = table.revision
        return self._applied_revision

    def _decide_storage_handovers(self, peers: Mapping[str, MemberStatus]) -> dict[str, tuple[str, ...]]:
        successors = self._storage.find_successors({key: item.storage_streak for key, item in peers.items()})
        if successors and not self._storage_successors:
            logger.warning(
                "Handing over all chains: this node cannot use the object store, and %s can", successors[0]
            )
        self._storage_successors = successors
        return dict.fromkeys(self._terms, successors) if successors else {}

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
            reserved_rate = limiter.window.reserved_count if limiter else 0
            current_share = (max(0.0, total - previous_total) / seconds + reserved_rate) / rate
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

    def _compare_with_peers(
        self, prober: Prober, peers: Mapping[str, MemberStatus], loads: Mapping[str, float], now: float
    ) -> None:
        names = _list_possible_successors(peers, self._storage.streak)
        stale = {key: loads[key] for key, item in self._meters.items() if self._is_stale(item, now) and names}
        policy, key, previous = self._policy, self._policy.probed_chain, self._policy.handovers
        request_id = self._requester.request.request_id if self._requester.request else -1
        own_seconds = prober.results.get(request_id, ())
        peer_seconds = {name: peers[name].probe_results.get(request_id, ()) for name in names}
        policy.update_policy(stale, own_seconds, peer_seconds, self._cpu_share, now)
        if policy.handovers and not previous:
            peer = policy.handovers[key][0]
            logger.warning(
                "Handing over %s: a block of chain %s takes this node %.2f s, and %s %.2f s",
                ", ".join(policy.handovers), key, median(own_seconds), peer, median(peer_seconds[peer]),
            )  # fmt: skip

    def _update_probes(self, prober: Prober, peers: Mapping[str, MemberStatus], now: float) -> None:
        requester, key = self._requester, self._policy.probed_chain
        if requester.request is not None and requester.request.chain_key != key:
            requester.end_request(max((item.lease_seconds for item in self._view.members), default=0.0), now)
        if key and not requester.is_published:
            limiters = self._permits.list_limiters(self._meters[key].leader.name)
            requester.start_request(
                key, limiters, _list_possible_successors(peers, self._storage.streak), now
            )
            seconds = get_request_seconds(requester.request) if requester.request else math.inf
            self._policy.set_comparison_deadline(now + seconds)
        requester.update_reservations(now)
        requests = [status.probe_request for status in peers.values()]
        prober.set_requests(
            {
                request: self.chains[request.chain_key]
                for request in [*requests, requester.request if requester.is_published else None]
                if request and self._own_name in request.member_names and request.chain_key in self.chains
            }
        )


def _list_possible_successors(peers: Mapping[str, MemberStatus], own_storage_streak: int) -> list[str]:
    return [
        name
        for name, status in peers.items()
        if sum(status.chain_loads.values()) < MAX_SUCCESSOR_LOAD
        and not status.storage_streak < 0 < own_storage_streak
    ]
