"""The endpoints of one chain with its waiting requests, and what a new leader takes over about them."""

import copy
import itertools
import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from chainfill.model.chain_profile import ChainProfile, merge_profiles
from chainfill.model.config.model import ChainConfig
from chainfill.rpc.endpoints.findings import AdmissionReport
from chainfill.rpc.endpoints.limits import CapValues
from chainfill.rpc.endpoints.log_timeouts import LogTimeouts
from chainfill.rpc.endpoints.observations import MixedNumbering, Observation, ObservedProfile, Stall
from chainfill.rpc.endpoints.omission_stats import SavedOmissionStats
from chainfill.rpc.endpoints.permits import (
    PermitRequest,
)
from chainfill.rpc.endpoints.rate_limiter import RateLimiter
from chainfill.rpc.endpoints.state import EndpointState


class QueueKey(NamedTuple):
    endpoint_mask: int
    is_head: bool
    is_pinned: bool
    is_log_query: bool
    is_background: bool
    is_new_derived_data: bool = False
    is_for_pending_config: bool = False


class SavedEndpoint(msgspec.Struct):
    caps: CapValues
    estimated_limit: float | None
    trust: SavedOmissionStats = msgspec.field(default_factory=SavedOmissionStats)
    rate: float = 0.0
    mismatch: str | None = None
    profiles: dict[int, ChainProfile] = {}
    """By chain id."""

    def restore_findings_and_rate(self, state: EndpointState) -> None:
        state.trust.import_state(self.trust)
        state.mismatch = self.mismatch
        state.limiter.restore(self.estimated_limit, self.rate)


@dataclass
class ChainEndpoints:
    config: ChainConfig
    endpoints: list[EndpointState]
    start_block: int
    requests: dict[int, tuple[PermitRequest, float]] = field(default_factory=dict)
    """By ticket, with the time of arrival."""
    queues: dict[QueueKey, list[tuple[float, int]]] = field(default_factory=dict)
    """Heaps of (rank, ticket). Cancelled tickets are dropped when they surface."""
    backfill_count: int = 0
    limits_epoch: int = 0
    derived_grant_count: int = 0
    """For the derived data of new blocks, since the last grant for other work than the head."""
    deferral_counts: Counter[QueueKey] = field(default_factory=Counter)
    """For each queue of a pending config, the other grants of its endpoints since its last one."""
    grant_time: float = -math.inf
    paced_time: float = -math.inf
    """The end of the last backfill grant that the rate held back."""
    stalls: dict[int, tuple[str, float]] = field(default_factory=dict)
    """By first block: the reason and when it was reported."""
    log_timeouts: LogTimeouts = field(default_factory=LogTimeouts)

    def list_addresses(self) -> list[bytes]:
        return [address for source in self.config.definition.sources for address in source.addresses]

    def get_profile(self) -> ChainProfile | None:
        """A chain has no endpoints if its `rpc_urls` were lost with the secret."""
        return self.endpoints[0].profile if self.endpoints else None

    def record_observation(self, state: EndpointState, observation: Observation, now: float) -> None:
        state.record_observation(observation, now)
        if isinstance(observation, AdmissionReport) and observation.lacks_timestamps:
            self._record_missing_timestamps(state)
        match observation:
            case ObservedProfile(profile) if not (state.wrong_chain_reason or state.exclusion_reason):
                self.merge_profile(profile)
            case MixedNumbering():
                self._record_mixed_numbering()
            case AdmissionReport() if any(
                state.trust.admission.has_other_numbering(other.trust.admission) for other in self.endpoints
            ):
                self._record_mixed_numbering()
            case Stall(block_number, reason):
                self.stalls.pop(block_number, None)
                if reason is not None:
                    self.stalls[block_number] = (reason, now)

    def _record_missing_timestamps(self, state: EndpointState) -> None:
        for other in self.endpoints:
            if other is not state and not other.has_untimed_peer:
                other.has_untimed_peer = True
                self.limits_epoch += 1

    def _record_mixed_numbering(self) -> None:
        for state in self.endpoints:
            state.trust.has_mixed_numbering = True

    def merge_profile(self, reported: ChainProfile) -> None:
        known = self.get_profile()
        if (merged := merge_profiles(known, reported)) != known:
            self.limits_epoch += 1
            for state in self.endpoints:
                state.profile = merged

    def get_saved_key(self, state: EndpointState) -> str:
        """It is the same on every node, whichever URL that has for the endpoint."""
        return f"{self.config.definition.key} {state.endpoint.stored_label or state.endpoint.label}"

    def import_state(self, saved_endpoints: Mapping[str, SavedEndpoint], now: float) -> None:
        """Only the same URL and headers get an endpoint's trust. A successor on its host gets its faults."""
        keys, prefix = list(map(self.get_saved_key, self.endpoints)), f"{self.config.definition.key} "
        removed_keys = [key for key in saved_endpoints if key.startswith(prefix) and key not in keys]
        for key, entry in saved_endpoints.items():
            if key.startswith(prefix) and (profile := entry.profiles.get(self.config.definition.chain_id)):
                self.merge_profile(profile)
        unclaimed_keys, new_states = list(removed_keys), []
        for key, state in zip(keys, self.endpoints, strict=True):
            if (saved := saved_endpoints.get(key)) is not None:
                state.caps.restore(saved.caps, now)
                saved.restore_findings_and_rate(state)
                continue
            host_key = key.partition("#")[0]
            candidates = [other for other in removed_keys if other.partition("#")[0] == host_key]
            predecessor = next((other for other in candidates if other in unclaimed_keys), None)
            if predecessor is None:
                new_states.append(state)
            else:
                unclaimed_keys.remove(predecessor)
                copy.deepcopy(saved_endpoints[predecessor]).restore_findings_and_rate(state)
                state.trust.admission.revoke_trust()
            for other in candidates:
                if other != predecessor:
                    state.trust.inherit_blocks(saved_endpoints[other].trust)
            # It may have served before, and another endpoint of its host has taken over its blocks since.
            for other in saved_endpoints.keys() & keys:
                blocks = saved_endpoints[other].trust.admission.served_blocks
                if blocks is not None and other.partition("#")[0] == host_key:
                    state.trust.admission.record_query(blocks, is_outdated=False)
        for key, state in itertools.product(unclaimed_keys, new_states or self.endpoints):
            state.trust.inherit_blocks(saved_endpoints[key].trust)

    def record_deferrals(self, granted_key: QueueKey, endpoint_index: int) -> None:
        if granted_key.is_for_pending_config:
            del self.deferral_counts[granted_key]
            return
        for key, queue in self.queues.items():
            if key.is_for_pending_config and queue and key.endpoint_mask >> endpoint_index & 1:
                self.deferral_counts[key] += 1

    def get_best_head(self) -> int:
        states = (
            state for state in self.endpoints if not (state.wrong_chain_reason or state.exclusion_reason)
        )
        return max((state.trust.head_block or 0 for state in states), default=0)


def create_chain_endpoints(
    name: str, config: ChainConfig, limiters: dict[str, RateLimiter]
) -> ChainEndpoints:
    """`limiters` is by account, and gains those that it lacks."""
    states = []
    for endpoint in config.endpoints:
        account = f"account {endpoint.account}" if endpoint.account else f"{name} {endpoint.url}"
        limiter = limiters.setdefault(account, RateLimiter(endpoint.max_requests_per_second))
        limiter.limit_rate(endpoint.max_requests_per_second)
        state = EndpointState(endpoint, limiter)
        state.has_alternative = len(config.endpoints) > 1
        states.append(state)
    return ChainEndpoints(
        config, states, min((source.start_block for source in config.definition.sources), default=0)
    )
