"""Decides what to do about an endpoint whose blocks differ from the stored ones. No I/O and no clock.

Another network behind the same URL looks like a reorg below finality. So such a reorg needs more evidence,
and until it has that, the endpoint has a `rejection_reason` and no influence on the others.
"""

import contextlib
from collections import deque
from dataclasses import replace
from typing import NamedTuple

from chainfill.coordinator.head.block_search import find_ancestor
from chainfill.coordinator.head.commands import (
    CheckChainId,
    Commit,
    Observation,
    ReadAcceptedHash,
    StartChainIdCheck,
    Steps,
    fetch_headers,
)
from chainfill.coordinator.head.endpoint_views import EndpointView
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import REORG_REASON, BlockId
from chainfill.metastore.operations import Reorg
from chainfill.metastore.preconditions.branch import WRONG_NETWORK_ADVICE, check_reorg, is_deep_reorg
from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH
from chainfill.rpc.errors import RpcError

CONFLICT_SECONDS = 1.5
"""How long an endpoint must show a branch that was abandoned, or a change below finality."""
SEARCH_INTERVAL_SECONDS = 15.0
"""How long the ancestor of a rejected reorg is reused."""


class _Search(NamedTuple):
    conflict: BlockId
    ancestor: BlockId | None
    time: float


class ReorgPlanner:
    def __init__(self, state: ChainState, views: list[EndpointView]) -> None:
        self.abandoned_hashes: deque[bytes] = deque(maxlen=2048)
        self._state = state
        self._views = views
        self._rejected_searches: dict[int, _Search] = {}
        """By endpoint."""

    def resolve_conflict(self, observation: Observation, conflict: BlockId) -> Steps[bool]:
        """Return whether a reorg was committed. `conflict` is the endpoint's block at a stored height."""
        state, view = self._state, self._views[observation.endpoint_index]
        assert observation.head is not None and view.conflict_time is not None
        is_persistent = observation.monotonic_time - view.conflict_time >= CONFLICT_SECONDS
        # A lagging backend still shows the abandoned branch for a while, at a lower height.
        is_lagging = (
            conflict.hash in self.abandoned_hashes and observation.head.number < state.blocks[-1].number
        )
        if is_lagging and not is_persistent:
            return False
        yield StartChainIdCheck()
        search, now = (
            self._rejected_searches.pop(observation.endpoint_index, None),
            observation.monotonic_time,
        )
        if search is None or search.conflict != conflict or now - search.time > SEARCH_INTERVAL_SECONDS:
            search = _Search(
                conflict, (yield from find_ancestor(state, observation.head, conflict.number)), now
            )
        ancestor = search.ancestor
        if ancestor is None or is_deep_reorg(state, ancestor.number):
            self._rejected_searches[observation.endpoint_index] = search
            view.rejection_reason = view.rejection_reason or "it is on another branch"
            reorg = (yield from self._plan_deep_reorg(observation, ancestor)) if is_persistent else None
            if reorg is None:
                return False
        else:
            yield CheckChainId()
            reorg = Reorg(ancestor, REORG_REASON, observation.unix_time)
        self.abandoned_hashes.extend(
            block.hash
            for block in state.blocks
            if block.number > reorg.ancestor.number and block.hash != reorg.ancestor.hash
        )
        yield Commit([reorg])
        self._rejected_searches.clear()
        view.rejection_reason = None
        for other in self._views:
            other.conflict_time = None
        return True

    def check_first_endpoint(self, observation: Observation) -> Steps[bool]:
        """Tell whether an empty store may start on this endpoint's history: most endpoints must share it."""
        assert observation.head is not None
        view = self._views[observation.endpoint_index]
        agreeing_count, conflicts = 1, []
        for index, other in enumerate(self._views):
            if other is not view and other.head is not None and not other.has_stopped(view):
                number = max(0, min(observation.head.number, other.head.number) - DEFAULT_FINALITY_DEPTH)
                with contextlib.suppress(RpcError):
                    [header] = yield from fetch_headers([number])
                    [other_header] = yield from fetch_headers([number], index)
                    agreeing_count += header.hash == other_header.hash
                    if header.hash != other_header.hash:
                        conflicts.append(f"its block {number} differs from that of {other.label}")
        view.rejection_reason = None
        if len(conflicts) >= agreeing_count:
            view.rejection_reason = f"{', and '.join(conflicts)}. {WRONG_NETWORK_ADVICE}"
        return view.rejection_reason is None

    def _plan_deep_reorg(self, observation: Observation, ancestor: BlockId | None) -> Steps[Reorg | None]:
        state, view = self._state, self._views[observation.endpoint_index]
        assert observation.head is not None and state.backfill_end_block is not None
        yield CheckChainId()
        [header] = yield from fetch_headers([min(state.backfill_end_block, observation.head.number)])
        is_accepted = header.hash == (yield ReadAcceptedHash())
        if ancestor is None:
            ancestor = BlockId(0, (yield from fetch_headers([0]))[0].hash if is_accepted else b"")
        now = observation.monotonic_time
        reorg = Reorg(
            ancestor,
            REORG_REASON,
            observation.unix_time,
            is_chain_id_checked=True,
            disagreeing_endpoints=tuple(other.label for other in self._views if other.contradicts(view, now)),
            branch_hash=header.hash,
            is_accepted=is_accepted,
        )
        if rejection := check_reorg(state, reorg):
            view.rejection_reason = rejection.reason
            if not rejection.stalls_chain:
                del self._rejected_searches[observation.endpoint_index]
            return None
        if ancestor.number >= (state.finalized_block or 0):
            return reorg
        reason = (
            f"a reorg replaced finalized block {state.finalized_block}; "
            f"the blocks from {ancestor.number + 1} on are fetched again"
        )
        return replace(reorg, reason=reason)
