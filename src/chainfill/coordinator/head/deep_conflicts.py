"""Makes readers refuse finalized blocks that a reorg may have replaced. No I/O and no clock.

Such a reorg beside a stopped node gives the same answers as a node with another history beside a healthy one,
until the stored branch grows. See journal/bug-stopped-node-outlasts-deep-reorg.md.
"""

import contextlib
import math
from dataclasses import dataclass

from chainfill.coordinator.head.branch_disputes import MAX_LAG_SECONDS, BranchDisputes
from chainfill.coordinator.head.commands import Commit, Observation, ProbeBlock, Steps, fetch_headers
from chainfill.coordinator.head.endpoint_views import EndpointView
from chainfill.coordinator.head.head_history import GATEWAY_EVIDENCE_SECONDS
from chainfill.coordinator.head.poll_schedule import CONFIRMATION_POLL_SECONDS, MAX_LIVE_POLL_SECONDS
from chainfill.coordinator.head.rival_heads import CONTEST_SECONDS
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, DisputeBlocks
from chainfill.metastore.preconditions.branch import has_declared_finality
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.errors import RpcError


@dataclass
class _DeepConflict:
    min_growth_time: float
    """A block of the stored branch after this time ends the dispute."""
    last_time: float
    head: BlockId
    ancestor: BlockId | None
    """Both as of the last search."""
    has_other_genesis: bool | None = None


class DeepConflicts:
    def __init__(self, state: ChainState, views: list[EndpointView], disputes: BranchDisputes) -> None:
        self.is_following = True
        """Otherwise the polls of a healthy endpoint are too rare for their absence to show an outage."""
        self._state = state
        self._views = views
        self._disputes = disputes
        self._conflicts: dict[int, _DeepConflict] = {}
        """By endpoint index."""
        self._other_id_times = [-math.inf] * len(views)
        self._is_inherited = state.first_disputed_block < MAX_BLOCK
        """The dispute began in an earlier term, so the node that caused it is unknown."""
        self._first_agreement_time = math.inf

    def record_other_chain_id(self, endpoint_index: int, now: float) -> None:
        """Behind a gateway, the next check of the chain id may reach another backend than the poll."""
        self._other_id_times[endpoint_index] = now
        self._conflicts.pop(endpoint_index, None)

    def is_unresolved(self, endpoint_index: int, now: float) -> bool:
        conflict = self._get_recent_conflict(endpoint_index, now)
        return conflict is not None and not self._is_overruled(conflict)

    def clear_conflicts(self) -> None:
        self._conflicts.clear()
        self._disputes.clear_deep_forks()

    def renew_conflict(self, endpoint_index: int, now: float) -> None:
        """Record a further poll of a fork. A lagging node may have moved the tip and finality above it."""
        if self.is_unresolved(endpoint_index, now):
            self._conflicts[endpoint_index].last_time = now

    def dispute_blocks(
        self, observation: Observation, ancestor: BlockId | None, is_unopposed: bool = False
    ) -> Steps[None]:
        """Dispute the blocks above `ancestor`. With `is_unopposed`, no healthy endpoint has them."""
        state, index, now = self._state, observation.endpoint_index, observation.monotonic_time
        # A URL that serves another network must not outweigh finality, unless that is a guess or absent.
        needs_acceptance = ancestor is None or ancestor.number < state.lowest_ancestor
        if needs_acceptance and has_declared_finality(state):
            return
        if now - self._other_id_times[index] < GATEWAY_EVIDENCE_SECONDS and not is_unopposed:
            return
        conflict = yield from self._record_conflict(observation, ancestor)
        if ancestor is None and conflict.has_other_genesis is None:
            conflict.has_other_genesis = yield from self._compare_genesis(observation)
        if ancestor is None and conflict.has_other_genesis:
            return
        first_block = 1 if ancestor is None else ancestor.number + 1
        if (is_unopposed or not self._is_overruled(conflict)) and first_block < state.first_disputed_block:
            yield Commit([DisputeBlocks(first_block)])

    def _record_conflict(self, observation: Observation, ancestor: BlockId | None) -> Steps[_DeepConflict]:
        """Continue the endpoint's conflict if it still shows the same fork, or start another one."""
        index, now = observation.endpoint_index, observation.monotonic_time
        assert observation.head is not None
        head = BlockId(observation.head.number, observation.head.hash)
        conflict, is_outpacing = self._conflicts.get(index), self.is_outpacing(index)
        if not (is_outpacing and conflict and self._views[index].agreement_time < conflict.last_time):
            conflict = self._get_recent_conflict(index, now)
        if conflict is not None and conflict.ancestor != ancestor:
            # A search that reaches several backends, or fewer stored hashes, finds another ancestor too.
            is_same_fork = yield ProbeBlock(conflict.head, is_thorough=True)
            conflict = conflict if is_same_fork else None
        if conflict is None:
            conflict = self._conflicts[index] = _DeepConflict(now + MAX_LAG_SECONDS, now, head, ancestor)
        elif is_outpacing:
            conflict.min_growth_time = max(conflict.min_growth_time, now)
        conflict.last_time, conflict.head, conflict.ancestor = now, head, ancestor
        return conflict

    def is_outpacing(self, endpoint_index: int) -> bool:
        """Tell whether the endpoint has shown two new heads while the stored branch has shown none."""
        first_time, last_time = self._views[endpoint_index].new_head_times
        poll_time = max(view.agreement_time for view in self._views)
        is_poll_overdue = self.is_following and last_time - poll_time > CONFIRMATION_POLL_SECONDS
        is_idle = self._disputes.growth_time + MAX_LIVE_POLL_SECONDS < first_time
        return is_idle and (first_time < poll_time or is_poll_overdue)

    def resolve_dispute(self, observation: Observation) -> Steps[None]:
        """End a dispute, unless the node that has just shown the finalized block may have stopped."""
        view, now = self._views[observation.endpoint_index], observation.monotonic_time
        self._is_inherited &= self._state.first_disputed_block < MAX_BLOCK
        self._first_agreement_time = min(self._first_agreement_time, now)
        if self._state.first_disputed_block == MAX_BLOCK or self._may_have_unseen_fork(now):
            return
        for index, other in enumerate(self._views):
            if conflict := self._conflicts.get(index):
                if conflict.has_other_genesis:
                    continue
                # Another backend of the same URL may be on the new branch.
                is_shown = other.conflict_time is not None or now - conflict.last_time < CONTEST_SECONDS
                if is_shown and not self._is_overruled(conflict):
                    return
            if other.conflict_time is not None:
                if not (view.has_advanced and view.contradicts(other, now)):
                    return
            elif other.head is not None and not (other.has_agreed or view.has_advanced):
                return
        yield Commit([DisputeBlocks(MAX_BLOCK)])

    def _may_have_unseen_fork(self, now: float) -> bool:
        """Tell whether the polls of this term may have missed the node that caused an inherited dispute."""
        start_time = self._first_agreement_time
        if not self._is_inherited or self._disputes.growth_time > start_time + MAX_LAG_SECONDS:
            return False
        return now - start_time < CONTEST_SECONDS or not all(view.has_agreed for view in self._views)

    def _get_recent_conflict(self, endpoint_index: int, now: float) -> _DeepConflict | None:
        conflict = self._conflicts.get(endpoint_index)
        return conflict if conflict and now - conflict.last_time < GATEWAY_EVIDENCE_SECONDS else None

    def _is_overruled(self, conflict: _DeepConflict) -> bool:
        return self._disputes.growth_time > conflict.min_growth_time

    def _compare_genesis(self, observation: Observation) -> Steps[bool | None]:
        """Tell whether block 0 differs from that of the stored branch, or return None if that is unknown."""
        for index, other in enumerate(self._views):
            if other.has_stored_blocks(observation.monotonic_time):
                with contextlib.suppress(RpcError):
                    headers = (yield from fetch_headers([0])) + (yield from fetch_headers([0], index))
                    if not any(header.is_skipped for header in headers):
                        return headers[0].hash != headers[1].hash
        return None
