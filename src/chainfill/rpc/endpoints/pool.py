"""Grants permits for the endpoints of all chains. No I/O and no clock.

Waiting requests are queued by the set of endpoints that may serve them, so that one that only a busy
endpoint can serve does not block the others. Head requests go first, chains that share an account take
turns, and within a chain the lowest block goes first, the active config's before a pending config's.
"""

import copy
import heapq
import itertools
import math
import secrets
import zlib
from collections.abc import Iterable, Mapping
from operator import itemgetter
from typing import NamedTuple

import msgspec

from chainfill.model.chain_profile import ChainProfile
from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH, MAX_BLOCK, ChainConfig, Endpoint
from chainfill.rpc.endpoints.admission_state import PERMITS_PER_SAMPLE
from chainfill.rpc.endpoints.chain_endpoints import (
    ChainEndpoints,
    QueueKey,
    SavedEndpoint,
    create_chain_endpoints,
)
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats, SavedOmissionStats
from chainfill.rpc.endpoints.permits import (
    HEAD_PRIORITY,
    STALL_SECONDS,
    CallPurpose,
    CallReport,
    EndpointStatus,
    ExchangeReport,
    Outcome,
    Permit,
    PermitRequest,
    ProbeReport,
    lowers_trust,
)
from chainfill.rpc.endpoints.rate_limiter import Grant, RateLimiter
from chainfill.rpc.endpoints.state import HISTORY_PROBE_INTERVAL, EndpointState

REMOVED_KEY_PREFIX = "removed "
"""Marks the saved state of an endpoint that is no longer configured."""
REQUEUE_INTERVAL = 0.5
PERMIT_LIFETIME = 150.0
PROBE_TIMEOUT = 5.0
MAX_ADMISSION_PAUSE_SECONDS = 15.0
MAX_SILENT_ADMISSION_SECONDS = 20.0
HEAD_PROBE_INTERVAL = 30.0
URGENT_HEAD_PROBE_INTERVAL = 1.0
STALL_MEMORY_SECONDS = 30.0
STALE_HEAD_BLOCKS = 64
PACING_MEMORY_SECONDS = 0.4
MIN_SPARE_SHARE = 0.12
MAX_CONSECUTIVE_DERIVED_GRANTS = 7
"""The derived data of new blocks may need more than the whole rate, and would starve all other work."""
_DERIVED_PURPOSES = CallPurpose.CALLS, CallPurpose.TRANSACTIONS
MAX_DEFERRAL_COUNT = 3
"""The active config may need more than the whole rate, and the pending one may be the remedy."""
DEFERRED_RANK = MAX_BLOCK // 4
"""Above every block number, and below the priorities of the work that waits for any backfill."""
PREFETCH_SECONDS = 0.01
"""The permits prefetched with one take at most this much of the rate, so the slow start keeps its pace."""


class _Lease(NamedTuple):
    state: EndpointState
    grant: Grant
    weight: float
    """Of each permit."""
    purpose: CallPurpose
    permit_count: int = 1
    """Those that have not been reported yet."""


def _has_chain_prefix(saved_key: str, prefix: str) -> bool:
    return saved_key.removeprefix(REMOVED_KEY_PREFIX).startswith(prefix)


def _get_rank(chain: ChainEndpoints, request: PermitRequest) -> float:
    """The lowest one goes first."""
    if request.purpose in (CallPurpose.RECHECK, CallPurpose.REPAIR) and not request.is_background:
        # The watermark waits for it. Only the derived data of new blocks go first, and they end with it.
        return min(request.priority, request.priority / MAX_BLOCK)
    # Discovery stays twice as far into the history, so that its frontier cuts no data task short.
    return (chain.start_block + request.priority) // 2 if request.is_discovery else request.priority


def _rank_queues(chains: Iterable[ChainEndpoints]) -> list[tuple[ChainEndpoints, QueueKey]]:
    """Return the queues that have a request, the most urgent first."""
    ranks = []
    for chain in chains:
        # The chain's other work then takes the turn of its derived data.
        is_yielding = chain.derived_grant_count >= MAX_CONSECUTIVE_DERIVED_GRANTS
        for key, queue in chain.queues.items():
            while queue and queue[0][1] not in chain.requests:
                heapq.heappop(queue)
            if queue:
                turn = not key.is_head, key.is_background and not is_yielding, chain.grant_time
                is_deferred = key.is_for_pending_config and chain.deferral_counts[key] < MAX_DEFERRAL_COUNT
                rank = max(queue[0][0], DEFERRED_RANK * is_deferred), queue[0][0]
                order = is_yielding and key.is_new_derived_data, key.is_background, rank
                ranks.append(((*turn, *order), chain, key))
    return [(chain, key) for _, chain, key in sorted(ranks, key=itemgetter(0))]


def _is_last_resort(chain: ChainEndpoints, state: EndpointState) -> bool:
    """Admission waits for an endpoint that returns no log at all, since its log index may only trail."""
    has_no_log = (
        state.has_history_probe
        and state.trust.lowest_reference_log is None
        and any(other.trust.lowest_reference_log for other in chain.endpoints)
    )
    return state.admission.is_last_resort or state.trust.is_in_outage or has_no_log


def _describe_missing_history(state: EndpointState) -> str:
    finding = state.history_finding
    assert finding is not None
    if finding.log is not None:
        return (
            f"{finding.reason}, and no other query has that log. Add another endpoint to rpc_urls. If the log"
            " is false, run `chainfill repair` for its block, which needs receipts or history_start_block"
        )
    return (
        f"its log history starts at about block {finding.history_start}: {finding.reason}. Add an archive"
        " endpoint to rpc_urls, raise start_block, or set its history_start_block if it has all logs"
    )


class EndpointPool:
    def __init__(self, chains: Mapping[str, ChainConfig]) -> None:
        limiters: dict[str, RateLimiter] = {}
        self._chains = {
            name: create_chain_endpoints(name, config, limiters) for name, config in chains.items()
        }
        self._removed_endpoints: dict[str, SavedEndpoint] = {}
        """By saved key. The store still has the blocks that they have served."""
        self._leases: dict[int, _Lease] = {}
        """By ticket, in the order of their grants."""
        self._requeue_time = -math.inf
        # A random start keeps reports about a former leader's permits from matching ours.
        self._tickets = itertools.count(1 + secrets.randbits(48))

    def add_chain(self, config: ChainConfig, saved_state: bytes | None, now: float) -> None:
        """`saved_state` may have other chains too. An account keeps the limiter that its chains are using."""
        name, prefix = config.definition.name, f"{config.definition.key} "
        chain = create_chain_endpoints(name, config, {})
        decoded = msgspec.msgpack.decode(saved_state, type=dict[str, SavedEndpoint]) if saved_state else {}
        saved = {key: item for key, item in decoded.items() if _has_chain_prefix(key, prefix)}
        chain.import_state(saved, now)
        for state in chain.endpoints:
            state.limiter = self.find_account_limiter(state.endpoint) or state.limiter
        self._chains[name] = chain
        self._import_removed_endpoints(saved)

    def remove_chain(self, chain_name: str) -> None:
        """Its requests must have been cancelled."""
        prefix = f"{self._chains.pop(chain_name).config.definition.key} "
        self._removed_endpoints = {
            key: item for key, item in self._removed_endpoints.items() if not _has_chain_prefix(key, prefix)
        }

    def find_account_limiter(self, endpoint: Endpoint) -> RateLimiter | None:
        """Return the limiter of an endpoint with the same account and configured rate."""
        limiters = (
            state.limiter
            for chain in self._chains.values()
            for state in chain.endpoints
            if state.endpoint.account == endpoint.account
            and state.endpoint.max_requests_per_second == endpoint.max_requests_per_second
        )
        return next(limiters, None) if endpoint.account else None

    def list_limiters(self, chain_name: str) -> list[RateLimiter]:
        return [state.limiter for state in self._chains[chain_name].endpoints]

    def enqueue(self, request: PermitRequest, now: float) -> int:
        """Return the ticket, which becomes the `permit_id`."""
        chain, ticket = self._chains[request.chain], next(self._tickets)
        chain.requests[ticket] = (request, now)
        chain.backfill_count += request.priority != HEAD_PRIORITY and not request.is_background
        self._push(chain, ticket, request, now)
        return ticket

    def cancel(self, chain_name: str, ticket: int) -> None:
        """Withdraw a request that has not been granted."""
        self._remove(self._chains[chain_name], ticket)

    def dispatch(self, now: float) -> tuple[list[Permit], float]:
        """Return the permits that are due, and the time of the next dispatch (infinite when idle)."""
        if now >= self._requeue_time:
            self._requeue(now)
        chains = [chain for chain in self._chains.values() if chain.requests]
        permits = [permit for chain in chains for permit in self._start_probes(chain, now)]
        permits += (permit for chain in chains for permit in self._refuse_paused_requests(chain, now))
        permits += (permit for chain in chains for permit in self._refuse_failing_admissions(chain))
        while True:
            next_time = self._requeue_time if chains else math.inf
            # A batch needs several free slots of a window at once, which later requests must leave to it.
            reserved_limiters: set[RateLimiter] = set()
            for chain, key in _rank_queues(chains):
                ready_time, endpoint_index = self._choose_endpoint(chain, key, reserved_limiters, now)
                if ready_time <= now:
                    permits.append(self._grant(chain, key, endpoint_index, now))
                    break
                next_time, state = min(next_time, ready_time), chain.endpoints[endpoint_index]
                if ready_time < math.inf and state.get_ready_time(key.is_head, key.is_pinned) <= now:
                    reserved_limiters.add(state.limiter)
            else:
                return permits, next_time

    def record_report(self, report: CallReport, now: float) -> None:
        chain = self._chains.get(report.chain)
        if chain is None or not 0 <= report.endpoint_index < len(chain.endpoints):
            return
        state = chain.endpoints[report.endpoint_index]
        was_healthy, history_start, had_limit = state.is_healthy, state.history_start, state.limiter.has_limit
        if isinstance(report, ExchangeReport):
            self._record_exchange(chain, state, report, now)
        else:
            for observation in report.observations:
                chain.record_observation(state, observation, now)
        if isinstance(report, ProbeReport):
            self._finish_probe(chain, state, report, now)
        if has_health_changed := state.is_healthy != was_healthy:
            self._requeue_time = now
        has_new_limit = state.history_start > history_start or state.limiter.has_limit > had_limit
        if has_health_changed or has_new_limit or lowers_trust(report):
            chain.limits_epoch += 1

    def _record_exchange(
        self, chain: ChainEndpoints, state: EndpointState, report: ExchangeReport, now: float
    ) -> None:
        state.record_responses(report, now)
        chain.log_timeouts.record_report(report, state.endpoint.label, now)
        if (lease := self._leases.get(report.permit_id)) is not None and lease.state is state:
            permit_count = min(report.permit_count, lease.permit_count)
            if permit_count < lease.permit_count:
                self._leases[report.permit_id] = lease._replace(
                    permit_count=lease.permit_count - permit_count
                )
            else:
                del self._leases[report.permit_id]
            state.in_flight_count -= permit_count
            for method, call_count in report.method_counts.items():
                state.call_counts[method, lease.purpose] += call_count
            used_weight = report.call_count * state.get_mean_rate_weight(report)
            state.limiter.adjust(used_weight - permit_count * lease.weight)
            state.record_exchange(report, lease.grant, now)
            state.update_pause(now)
        else:
            # Its permit is of an earlier term, and so may precede an omission that has just been found.
            for blocks in report.served_ranges:
                state.trust.admission.record_query(blocks, state.trust.admission.extra_sample_count > 0)

    def set_endpoint_excluded(self, chain_name: str, endpoint_index: int, reason: str | None) -> None:
        state = self._chains[chain_name].endpoints[endpoint_index]
        if state.exclusion_reason != reason:
            state.exclusion_reason = reason
            self._chains[chain_name].limits_epoch += 1
            self._requeue_time = -math.inf

    def set_mismatch(self, chain_name: str, endpoint_index: int, mismatch: str | None) -> None:
        self._chains[chain_name].endpoints[endpoint_index].mismatch = mismatch

    def list_mismatches(self, chain_name: str) -> list[str | None]:
        return [state.mismatch for state in self._chains[chain_name].endpoints]

    def copy_findings(self, chain_name: str, endpoint_index: int) -> SavedOmissionStats:
        return copy.deepcopy(self._chains[chain_name].endpoints[endpoint_index].trust.export_state())

    def restore_findings(self, chain_name: str, endpoint_index: int, saved: SavedOmissionStats) -> None:
        state = self._chains[chain_name].endpoints[endpoint_index]
        state.trust, state.has_history_probe = EndpointOmissionStats(), False
        state.trust.import_state(copy.deepcopy(saved))
        self._chains[chain_name].limits_epoch += 1

    def enable_fast_start(self, chain_name: str) -> None:
        for state in self._chains[chain_name].endpoints:
            state.limiter.enable_fast_start()

    def get_waiting_count(self, chain_name: str) -> int:
        return self._chains[chain_name].backfill_count

    def get_limits_epoch(self, chain_name: str) -> int:
        return self._chains[chain_name].limits_epoch

    def is_backfill_paced(self, chain_name: str, now: float) -> bool:
        return now < self._chains[chain_name].paced_time + PACING_MEMORY_SECONDS

    def has_rate_limit(self, chain_name: str) -> bool:
        return all(state.limiter.has_limit for state in self._get_usable_endpoints(chain_name))

    def has_spare_rate(self, chain_name: str, now: float) -> bool:
        limiters = (state.limiter for state in self._get_usable_endpoints(chain_name))
        return any(
            not limiter.has_limit or limiter.get_idle_share(now) > MIN_SPARE_SHARE for limiter in limiters
        )

    def get_idle_rate(self, chain_name: str, now: float) -> float:
        limiters = {state.limiter for state in self._get_usable_endpoints(chain_name)}
        return sum(limiter.rate * limiter.get_idle_share(now) for limiter in limiters)

    def get_range_cap(self, chain_name: str) -> int | None:
        caps = [state.caps.get_range_cap() for state in self._get_usable_endpoints(chain_name)]
        return None if None in caps else max(cap or 0 for cap in caps)

    def allows_topic_scans(self, chain_name: str) -> bool:
        """Where one endpoint requires addresses, another has to be eligible for every block."""
        chain, states = self._chains[chain_name], self._get_usable_endpoints(chain_name)
        scanning = [state for state in states if not state.requires_address]
        return len(scanning) == len(states) or any(
            self._serves_all_blocks(chain, state) for state in scanning
        )

    def get_profile(self, chain_name: str) -> ChainProfile | None:
        return self._chains[chain_name].get_profile()

    def list_endpoints_with_range(
        self, chain_name: str, first_block: int, last_block: int, includes_unhealthy: bool = False
    ) -> list[int]:
        """Return the endpoints that are not known to lack any of these blocks.

        One that omits logs from every query is left out if there is another. With a `last_block` of -1, one
        that trails the others is not.
        """
        chain = self._chains[chain_name]
        request = PermitRequest(chain_name, first_block, last_block=last_block, is_log_query=True)
        states = {
            index: state
            for index, state in enumerate(chain.endpoints)
            if (state.is_healthy or includes_unhealthy) and not self._get_ineligibility(chain, state, request)
        }
        return [index for index, state in states.items() if not state.admission.is_last_resort] or list(
            states
        )

    def list_trust_states(self, chain_name: str) -> list[EndpointOmissionStats]:
        return [state.trust for state in self._chains[chain_name].endpoints]

    def get_failed_grant_time(self, chain_name: str, endpoint_index: int) -> float:
        return self._chains[chain_name].endpoints[endpoint_index].failed_grant_time

    def describe_endpoints(self, chain_name: str) -> list[EndpointStatus]:
        return [state.describe() for state in self._chains[chain_name].endpoints]

    def get_stall_reason(self, chain_name: str, now: float) -> str | None:
        chain = self._chains[chain_name]
        chain.stalls = {
            block: stall for block, stall in chain.stalls.items() if now - stall[1] < STALL_MEMORY_SECONDS
        }
        for key, queue in chain.queues.items():
            if key.is_pinned or key.is_background or not queue or queue[0][1] not in chain.requests:
                continue
            request, arrival_time = chain.requests[queue[0][1]]
            causes = [self._get_unavailability(chain, state, request) for state in chain.endpoints]
            if request.is_log_query and now - arrival_time > MAX_SILENT_ADMISSION_SECONDS:
                for index, state in enumerate(chain.endpoints):
                    if not (causes[index] or state.is_admitted(request.priority)):
                        causes[index] = "its history is still being examined"
            # A request arrives anew after each probe that it runs.
            is_lasting = now - arrival_time > STALL_SECONDS or all(
                now - state.last_success_time > STALL_SECONDS
                or request.priority < state.history_start
                or state.mismatch
                for state in chain.endpoints
            )
            if all(causes) and is_lasting:
                labels = (state.endpoint.label for state in chain.endpoints)
                details = "; ".join(f"{label}: {cause}" for label, cause in zip(labels, causes, strict=True))
                # The priority of headers may be above their blocks.
                last_block = request.last_block or request.priority
                blocks = f"{min(request.priority, last_block)}-{last_block}"
                remedy = "" if "rpc_urls" in details else ". If this lasts, add another endpoint to rpc_urls"
                return f"no endpoint can serve blocks {blocks} ({details}){remedy}"
        return chain.stalls[min(chain.stalls)][0] if chain.stalls else None

    def describe_log_timeouts(self, chain_name: str, now: float) -> str | None:
        """Return a stall reason that holds only while the chain needs logs."""
        return self._chains[chain_name].log_timeouts.get_stall_reason(now)

    def export_state(self, chain_name: str | None = None) -> bytes:
        """The default is the state of all chains."""
        chains = self._chains.values() if chain_name is None else [self._chains[chain_name]]
        prefix = "" if chain_name is None else f"{self._chains[chain_name].config.definition.key} "
        return msgspec.msgpack.encode(
            {
                chain.get_saved_key(state): SavedEndpoint(
                    state.caps.values,
                    state.limiter.estimated_limit,
                    state.trust.export_state(),
                    state.limiter.rate,
                    state.mismatch,
                    {chain.config.definition.chain_id: state.profile} if state.profile else {},
                )
                for chain in chains
                for state in chain.endpoints
            }
            | {key: item for key, item in self._removed_endpoints.items() if _has_chain_prefix(key, prefix)}
        )

    def import_state(self, data: bytes, now: float) -> None:
        saved_endpoints = msgspec.msgpack.decode(data, type=dict[str, SavedEndpoint])
        for chain in self._chains.values():
            chain.import_state(saved_endpoints, now)
        self._import_removed_endpoints(saved_endpoints)

    def _import_removed_endpoints(self, saved_endpoints: Mapping[str, SavedEndpoint]) -> None:
        """Keep a removed endpoint's state until a new one of its chain and host takes over its blocks."""
        chains = self._chains.values()
        states = {chain.get_saved_key(state): state for chain in chains for state in chain.endpoints}
        for saved_key in sorted(saved_endpoints.keys() - states.keys()):
            key, saved = saved_key.removeprefix(REMOVED_KEY_PREFIX), saved_endpoints[saved_key]
            successors = [
                state
                for other, state in states.items()
                if other not in saved_endpoints and other.partition("#")[0] == key.partition("#")[0]
            ]
            if not successors:
                self._removed_endpoints[REMOVED_KEY_PREFIX + key] = saved
            elif key != saved_key:  # `ChainEndpoints.import_state` has handled a direct replacement.
                for state in successors:
                    state.trust.inherit_blocks(saved.trust)

    def _get_usable_endpoints(self, chain_name: str) -> list[EndpointState]:
        endpoints = self._chains[chain_name].endpoints
        return [state for state in endpoints if state.is_healthy and not state.exclusion_reason] or endpoints

    def _remove(self, chain: ChainEndpoints, ticket: int) -> PermitRequest:
        request, _ = chain.requests.pop(ticket)
        chain.backfill_count -= request.priority != HEAD_PRIORITY and not request.is_background
        return request

    def _push(self, chain: ChainEndpoints, ticket: int, request: PermitRequest, now: float) -> None:
        if request.endpoint_index is None:
            mask = self._select_endpoints(chain, request, now)
        else:
            mask = 1 << request.endpoint_index
        key = QueueKey(
            mask,
            request.priority == HEAD_PRIORITY,
            request.endpoint_index is not None,
            request.is_log_query,
            request.is_background or (request.priority == MAX_BLOCK and request.purpose in _DERIVED_PURPOSES),
            request.priority == 0 and request.purpose in _DERIVED_PURPOSES,
            request.is_for_pending_config,
        )
        heapq.heappush(chain.queues.setdefault(key, []), (_get_rank(chain, request), ticket))

    def _requeue(self, now: float) -> None:
        """Select the endpoints of each request anew, and drop the leases whose report is lost."""
        self._requeue_time = now + REQUEUE_INTERVAL
        for chain in self._chains.values():
            for state in chain.endpoints:
                state.update_pause(now)
            chain.queues = {}
            for ticket, (request, _) in chain.requests.items():
                self._push(chain, ticket, request, now)
        expired = itertools.takewhile(
            lambda key: now - self._leases[key].grant.time > PERMIT_LIFETIME, self._leases
        )
        for ticket in list(expired):
            lease = self._leases.pop(ticket)
            lease.state.in_flight_count -= lease.permit_count

    def _select_endpoints(self, chain: ChainEndpoints, request: PermitRequest, now: float) -> int:
        eligible = healthy = unsuitable = 0
        for index, state in enumerate(chain.endpoints):
            is_allowed = not request.allowed_endpoints or request.allowed_endpoints >> index & 1
            if is_allowed and self._get_ineligibility(chain, state, request) is None:
                eligible |= 1 << index
                is_overdue = request.is_log_query and state.is_admission_overdue(request.priority, now)
                healthy |= (state.is_healthy and not is_overdue) << index
                unsuitable |= (request.priority < state.history_start) << index
                unsuitable |= (request.is_topic_scan and state.requires_address) << index
                unsuitable |= (request.is_log_query and _is_last_resort(chain, state)) << index
        if not eligible and request.is_log_query and request.priority < request.last_block:
            # One endpoint may have only the first of the blocks, and another only the rest.
            return self._select_endpoints(
                chain, msgspec.structs.replace(request, last_block=request.priority), now
            )
        for avoided in (unsuitable, request.avoided_endpoints):
            if eligible & healthy & ~avoided:
                eligible &= ~avoided
        return eligible

    def _get_ineligibility(
        self, chain: ChainEndpoints, state: EndpointState, request: PermitRequest
    ) -> str | None:
        if reason := state.exclusion_reason or state.wrong_chain_reason:
            return reason
        if request.is_log_query and request.priority < state.history_start:
            return _describe_missing_history(state)
        if request.last_block > self._get_safe_block(chain, state):
            return (
                f"its head {state.trust.head_block} trails that of another endpoint, {chain.get_best_head()}"
            )
        return None

    def _get_safe_block(self, chain: ChainEndpoints, state: EndpointState) -> int:
        """Return the last block that the endpoint may serve. If it trails others, it may be on a fork."""
        head = state.trust.head_block
        if head is None or not state.has_alternative or head >= (best_head := chain.get_best_head()):
            return MAX_BLOCK
        depth = chain.config.definition.finality_depth or DEFAULT_FINALITY_DEPTH
        finalized_block = state.trust.finalized_block
        is_stale = head < best_head - STALE_HEAD_BLOCKS
        safe_block = head - depth if finalized_block is None else finalized_block
        if is_stale:
            safe_block = min(safe_block, head - 4 * depth)
        return max(-1, safe_block)

    def _get_unavailability(
        self, chain: ChainEndpoints, state: EndpointState, request: PermitRequest
    ) -> str | None:
        return self._get_ineligibility(chain, state, request) or (
            None if state.is_healthy else state.last_error
        )

    def _choose_endpoint(
        self, chain: ChainEndpoints, key: QueueKey, reserved_limiters: set[RateLimiter], now: float
    ) -> tuple[float, int]:
        """Return the earliest time at which an endpoint is ready, and the least busy one at that time."""
        best, (request, _) = (math.inf, 0, 0), chain.requests[chain.queues[key][0][1]]
        for index, state in enumerate(chain.endpoints):
            is_probed = (
                state.is_admitted(request.priority) if key.is_log_query else state.probe_time > -math.inf
            )
            is_usable = (key.is_pinned or is_probed) and state.limiter not in reserved_limiters
            if key.endpoint_mask >> index & 1 and is_usable:
                window_time = state.limiter.window.get_ready_time(state.limit_call_count(request))
                ready_time = max(now, window_time, state.get_ready_time(key.is_head, key.is_pinned))
                best = min(best, (ready_time, state.in_flight_count, index))
        return best[0], best[2]

    def _grant(self, chain: ChainEndpoints, key: QueueKey, endpoint_index: int, now: float) -> Permit:
        _, ticket = heapq.heappop(chain.queues[key])
        request = self._remove(chain, ticket)
        state = chain.endpoints[endpoint_index]
        call_count, call_weight = state.limit_call_count(request), state.get_rate_weight(request.method)
        prefetch_count, prefetch_id = self._count_prefetched_permits(chain, state, request), 0
        grant = state.grant(call_count + prefetch_count, key.is_head, key.is_pinned, now, call_weight)
        state.in_flight_count += prefetch_count
        if not key.is_pinned:
            state.trust.admission.record_prefetched_permits(prefetch_count)
        purpose = request.get_purpose()
        if prefetch_count:
            prefetch_id = next(self._tickets)
            self._leases[prefetch_id] = _Lease(state, grant, call_weight, purpose, prefetch_count)
        self._leases[ticket] = _Lease(state, grant, call_count * call_weight, purpose)
        if key.is_log_query and not key.is_background:
            chain.log_timeouts.record_grant(ticket, state.endpoint.label, now)
        if not key.is_head:
            chain.grant_time = now
            chain.record_deferrals(key, endpoint_index)
            chain.derived_grant_count = (chain.derived_grant_count + 1) * key.is_new_derived_data
            if grant.was_paced and not key.is_background:
                chain.paced_time = state.limiter.get_ready_time(is_head=False)
            if key.is_pinned and state.probe_id:
                state.next_probe_time = now + PROBE_TIMEOUT
        query_caps = None if key.is_pinned else state.caps.draw_query_caps()
        limits = state.get_limits(query_caps)
        if key.is_log_query and request.last_block > (safe_block := self._get_safe_block(chain, state)):
            limits = msgspec.structs.replace(limits, max_block=max(safe_block, request.priority))
        return Permit(
            ticket,
            endpoint_index,
            call_count,
            limits,
            is_sampled=key.is_log_query
            and state.trust.admission.grant_sample(request.last_block, state.trust.head_block or 0),
            prefetch_count=prefetch_count,
            prefetch_id=prefetch_id,
            is_count_binding=state.limiter.window.has_limit,
            purpose=purpose,
        )

    def _count_prefetched_permits(
        self, chain: ChainEndpoints, state: EndpointState, request: PermitRequest
    ) -> int:
        """Under a rate limit there are none, since each call has to wait for those of lower blocks."""
        if not request.prefetch_count or state.limiter.has_limit or not state.is_healthy:
            return 0
        # Any request may take one, and none of them is sampled. One for a given endpoint never is.
        if request.endpoint_index is None and (
            not state.is_admitted(chain.start_block)
            or state.trust.admission.extra_sample_count
            or not self._serves_all_blocks(chain, state)
        ):
            return 0
        return min(request.prefetch_count, int(state.limiter.rate * PREFETCH_SECONDS), PERMITS_PER_SAMPLE)

    def _serves_all_blocks(self, chain: ChainEndpoints, state: EndpointState) -> bool:
        request = PermitRequest("", chain.start_block, last_block=chain.get_best_head(), is_log_query=True)
        return self._get_ineligibility(chain, state, request) is None

    def _refuse_paused_requests(self, chain: ChainEndpoints, now: float) -> list[Permit]:
        """Answer the requests that name a paused endpoint, so that their callers can turn to another."""
        if not any(state.is_paused for state in chain.endpoints) or not any(
            state.is_healthy and not state.exclusion_reason for state in chain.endpoints
        ):
            return []
        permits = []
        for ticket, (request, _) in list(chain.requests.items()):
            if (
                request.endpoint_index is not None
                and (state := chain.endpoints[request.endpoint_index]).is_paused
            ):
                pause_seconds = state.limiter.get_pause_seconds(now)
                if request.is_admission and self._must_admission_wait(chain, pause_seconds):
                    continue
                self._remove(chain, ticket)
                limits = state.get_limits()
                permits.append(Permit(ticket, request.endpoint_index, 1, limits, pause_seconds=pause_seconds))
        return permits

    def _refuse_failing_admissions(self, chain: ChainEndpoints) -> list[Permit]:
        """End the tests of a failing endpoint's responses, so that another endpoint serves their blocks.

        Each of their calls may take a timeout. A probe holds up no task, and lets the endpoint recover.
        """
        permits = []
        for index, state in enumerate(chain.endpoints):
            if state.is_healthy or state.is_paused or state.probe_id or not self._has_replacement(chain):
                continue
            for key, queue in chain.queues.items():
                for _, ticket in queue if key.is_pinned and key.endpoint_mask == 1 << index else ():
                    if ticket in chain.requests and chain.requests[ticket][0].is_admission:
                        self._remove(chain, ticket)
                        permits.append(
                            Permit(ticket, index, 1, state.get_limits(), pause_seconds=REQUEUE_INTERVAL)
                        )
        return permits

    def _must_admission_wait(self, chain: ChainEndpoints, pause_seconds: float) -> bool:
        """An admission may need more calls than fit between two pauses, and would then never end."""
        return pause_seconds <= MAX_ADMISSION_PAUSE_SECONDS or not self._has_replacement(chain)

    def _has_replacement(self, chain: ChainEndpoints) -> bool:
        return any(
            state.is_healthy and state.is_admitted(MAX_BLOCK) and self._serves_all_blocks(chain, state)
            for state in chain.endpoints
        )

    def _start_probes(self, chain: ChainEndpoints, now: float) -> list[Permit]:
        """Answer waiting backfill requests with the probes that are due. Their callers then ask again."""
        permits = []
        queues = {key: queue for key, queue in chain.queues.items() if queue}
        is_blocked = any(not key.endpoint_mask for key in queues)
        heads = (chain.requests.get(queue[0][1]) for key, queue in queues.items() if key.is_log_query)
        log_blocks = [entry[0].priority for entry in heads if entry is not None]
        for index, state in enumerate(chain.endpoints):
            if now < state.next_probe_time or state.wrong_chain_reason or state.is_paused:
                continue
            age = now - state.probe_time
            needed_block = min(log_blocks, default=MAX_BLOCK)
            due_findings = state.list_due_findings(is_blocked, now)
            checks_history = (
                bool(due_findings)
                or not state.is_admitted(max(needed_block, state.history_start))
                or (age > HISTORY_PROBE_INTERVAL and state.needs_history_probe)
            )
            head_age = min(age, now - state.trust.head_time)
            checks_head = state.has_alternative and head_age > self._get_head_probe_interval(chain, state)
            if not (checks_history or checks_head):
                continue
            # Only a caller that asks for logs can examine the history.
            waiting = (
                ticket
                for ticket, (request, _) in chain.requests.items()
                if request.is_log_query
                or (request.endpoint_index is None and (checks_head or age == math.inf))
            )
            if (ticket := next(waiting, None)) is None:
                continue
            if self._remove(chain, ticket).is_log_query and checks_history:
                state.renew_findings(due_findings, now)
                state.admission_start_time = min(state.admission_start_time, now)
            addresses = chain.list_addresses()
            has_wildcard = any(source.matches_any_address for source in chain.config.definition.sources)
            state.trust.admission.set_sources_checksum(
                zlib.crc32(b"".join(sorted(set(addresses))), has_wildcard)
            )
            state.probe_id, state.next_probe_time = ticket, now + PROBE_TIMEOUT
            permits.append(
                Permit(
                    ticket,
                    index,
                    0,
                    state.get_limits(),
                    self._choose_probe_start(chain, state, needed_block),
                    not checks_history,
                    due_findings,
                    purpose=CallPurpose.ADMISSION,
                )
            )
        return permits

    @staticmethod
    def _choose_probe_start(chain: ChainEndpoints, state: EndpointState, needed_block: int) -> int:
        """Tasks start in any order, so a second probe for a lower one covers all that may follow."""
        is_extension = needed_block < (state.admission.admitted_from or 0) and state.has_history_probe
        has_served = any(other.trust.admission.served_blocks for other in chain.endpoints)
        return (
            needed_block
            if has_served and not is_extension and needed_block < MAX_BLOCK
            else min(chain.start_block, needed_block)
        )

    @staticmethod
    def _get_head_probe_interval(chain: ChainEndpoints, state: EndpointState) -> float:
        """While no healthy endpoint can serve a request, a trailing one that has caught up could."""
        healthy_mask = sum(other.is_healthy << index for index, other in enumerate(chain.endpoints))
        is_needed = any(
            queue and not (key.is_pinned or key.is_background or key.endpoint_mask & healthy_mask)
            for key, queue in chain.queues.items()
        )
        is_trailing = (state.trust.head_block or 0) < chain.get_best_head()
        return (
            URGENT_HEAD_PROBE_INTERVAL
            if is_needed and is_trailing and state.is_healthy
            else HEAD_PROBE_INTERVAL
        )

    def _finish_probe(
        self, chain: ChainEndpoints, state: EndpointState, report: ProbeReport, now: float
    ) -> None:
        state.probe_id = 0
        state.next_probe_time = now + (0 if report.outcome is Outcome.CANCELLED else state.get_backoff())
        if report.outcome is Outcome.SUCCESS:
            state.probe_time = now
        elif report.error:
            state.record_probe_failure(report.error)
        self._requeue_time = now
