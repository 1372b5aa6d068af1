"""Decides what to do about an endpoint whose blocks differ from the stored ones. No I/O and no clock.

Another network behind the same URL looks like a reorg below finality. So such a reorg needs more evidence,
and until it has that, the endpoint has a `rejection_reason` and no influence on the others.

An endpoint, or one backend behind it, may also have stopped on an abandoned branch. So there is no rollback

- to a head that the stored branch has outgrown since it was abandoned or first seen,
- to an abandoned head, to one that is not above the tip or is outdated, or to one that has not grown and
  continues an abandoned branch or forks below finality, while any backend still has the tip,
- below finality to a head below the tip, until its branch has grown,
- to a head below the finalized block, while any backend still has that block,
- for one of several endpoints, until it has advanced or left the tip in this term, or all have left the
  stored branch, or
- for an endpoint that has never shown the tip while another one has it, until its branch has overtaken that.

While a rollback waits for such evidence, the tip is contested, and no poll confirms it.
"""

import contextlib
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from chainfill.coordinator.head.block_search import (
    fetch_block_hash,
    fetch_branch_hashes,
    find_ancestor,
    is_ancestor_refuted,
    link_ancestor,
)
from chainfill.coordinator.head.branch_disputes import MAX_LAG_SECONDS, BranchDisputes
from chainfill.coordinator.head.commands import (
    CheckChainId,
    Commit,
    InconsistentEndpointError,
    Observation,
    ProbeBlock,
    ReadAcceptedHash,
    StartChainIdCheck,
    Steps,
    fetch_headers,
)
from chainfill.coordinator.head.deep_conflicts import DeepConflicts
from chainfill.coordinator.head.endpoint_views import EndpointView
from chainfill.coordinator.head.rival_heads import CONTEST_SECONDS, RivalHeads
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import REORG_REASON, BlockId
from chainfill.metastore.operations import Reorg
from chainfill.metastore.preconditions.branch import WRONG_NETWORK_ADVICE, check_reorg, is_deep_reorg
from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH, MAX_BLOCK
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

CONFLICT_SECONDS = 1.5
"""How long an endpoint must show a branch that was abandoned, or a change below finality."""
SEARCH_INTERVAL_SECONDS = 15.0
"""How long the ancestor of a rejected reorg is reused."""
MAX_CONFLICTING_HEADS = 256


class _Search(NamedTuple):
    conflict: BlockId
    ancestor: BlockId | None
    time: float


class _ForkPoint(NamedTuple):
    head_hash: bytes
    ancestor: BlockId | None
    time: float
    """Of the first search of this fork."""


@dataclass
class _ConflictingHead:
    head: BlockHeader
    tip_hash: bytes
    """Of the stored tip when `head` was first seen."""
    has_grown: bool
    """`head` descends from an earlier head that conflicted with the same tip."""
    first_time: float
    finalized_block: int
    """Both as of the first poll with `head`."""
    poll_time: float = 0.0
    label: str = ""
    """Of the endpoint whose poll has last shown `head`."""
    has_recurred: bool = False
    """Its endpoint has shown it again after the tip."""
    is_deep: bool = False
    has_found_tip: bool = False
    """A probe has found a backend with the tip."""
    delayed_view: EndpointView | None = None
    """Of the endpoint that shows `head`, if it may only be late in getting to the tip."""

    @property
    def is_superseded(self) -> bool:
        return self.delayed_view is not None and self.tip_hash in self.delayed_view.seen_hashes


class ReorgPlanner:
    def __init__(
        self, state: ChainState, views: list[EndpointView], rivals: RivalHeads, disputes: BranchDisputes
    ) -> None:
        self.deep_conflicts = DeepConflicts(state, views, disputes)
        self._disputes = disputes
        self._state = state
        self._rivals = rivals
        self._views = views
        self._first_tip = -1 if state.tip is None else state.tip.number
        """The tip's number at the start of this term."""
        self._rejected_searches: dict[int, _Search] = {}
        """By endpoint."""
        self._stale_checks: dict[int, tuple[bytes, float]] = {}
        """By endpoint, the hash of the last head in `check_stale_fork`, and when to retry a failed check."""
        self._fork_points: dict[int, _ForkPoint] = {}
        """By endpoint, as of its last search."""
        self._linked_ancestors: dict[int, BlockId | None] = {}
        """By endpoint, the last ancestor to which parent hashes have linked its fork."""
        self._probed_hashes: dict[int, bytes] = {}
        """By endpoint, of the last head beside which no probe has found the finalized block."""
        self._conflicting_heads: dict[bytes, _ConflictingHead] = {}
        """By hash, the most recently seen one last."""
        self._reversible_hashes: set[bytes] = set()
        self._reversible_through = -1
        """The blocks of the last rollback may return until a confirmed tip passes the head that caused it."""

    def is_abandoned(self, head: BlockHeader) -> bool:
        return head.hash in self._state.header_chain.abandoned_hashes

    def get_contest_reason(self, now: float, new_headers: Sequence[BlockHeader] = ()) -> str | None:
        """Return why no poll may confirm the tip and the `new_headers` above it, if they are contested."""
        hashes = {header.number: header.hash for header in new_headers}
        heads = [(view.label, view.head) for view in self._views if self._is_contesting(view, hashes, now)]
        heads += [
            (entry.label, entry.head)
            for entry in self._conflicting_heads.values()
            if entry.tip_hash == self._state.blocks[-1].hash
            and not (entry.is_deep or entry.is_superseded)
            and now - entry.poll_time < CONTEST_SECONDS
        ]
        reasons = (f"{label} is on another branch at block {head.number}" for label, head in heads if head)
        return next(reasons, None)

    def get_contest(self, head: BlockHeader) -> bool | None:
        """Tell whether `head` may be the result of a reorg, or return None if it has shown no conflict."""
        entry = self._conflicting_heads.get(head.hash)
        return None if entry is None else not (entry.is_deep or entry.is_superseded)

    def is_new_block_replaced(self, view: EndpointView, block: BlockId) -> Steps[bool]:
        """Tell whether an endpoint that is not behind, but fails to serve its logs, has another `block`."""
        for index, other in enumerate(self._views):
            head = other.head
            if other.is_suspended and head and head.number >= block.number and not other.has_stopped(view):
                with contextlib.suppress(RpcError):
                    [header] = yield from fetch_headers([block.number], index)
                    if header.hash != block.hash:
                        return True
        return False

    def _is_contesting(self, view: EndpointView, new_hashes: dict[int, bytes], now: float) -> bool:
        """Tell whether the endpoint's present head may be the result of a reorg that the others have missed.

        Until an endpoint has shown a later block in this term, nothing shows which of them has stopped.
        """
        state, head = self._state, view.head
        if head is None or view.rejection_reason or now - view.last_head_time >= CONTEST_SECONDS:
            return False
        expected_hash = new_hashes.get(head.number) or state.get_block_hash(head.number)
        has_conflict = view.conflict_time is not None if expected_hash is None else expected_hash != head.hash
        if not has_conflict or is_deep_reorg(state, head.number - 1):
            return False
        has_left_tip = state.blocks[-1].hash in view.seen_hashes
        return has_left_tip or not any(other.has_later_block(view, self._first_tip) for other in self._views)

    def resolve_conflict(self, observation: Observation, conflict: BlockId) -> Steps[bool]:
        """Return whether a reorg was committed. `conflict` is the endpoint's block at a stored height."""
        state, view = self._state, self._views[observation.endpoint_index]
        head, tip, now = observation.head, state.blocks[-1], observation.monotonic_time
        assert head is not None and view.conflict_time is not None
        is_persistent = now - view.conflict_time >= CONFLICT_SECONDS
        # A lagging backend still shows the abandoned branch for a while.
        if self.is_abandoned(head) and not (is_persistent and self._is_reversible(head)):
            yield from self.record_conflict(observation, conflict)
            return False
        entry = yield from self._record_conflicting_head(view.label, head, now)
        if entry.tip_hash != tip.hash and head.number < tip.number:
            if entry.is_deep:
                self.deep_conflicts.renew_conflict(observation.endpoint_index, now)
            return False
        yield StartChainIdCheck()
        ancestor = yield from self._find_ancestor(observation, conflict, entry.has_grown)
        if ancestor is None or is_deep_reorg(state, ancestor.number):
            entry.is_deep = True
            view.rejection_reason = view.rejection_reason or "it is on another branch"
            ancestor = yield from self._dispute_linked_fork(observation, conflict, ancestor, entry.has_grown)
            reorg = (yield from self._plan_deep_reorg(observation, ancestor)) if is_persistent else None
            if reorg is None:
                return False
        else:
            yield CheckChainId()
            reorg = Reorg(ancestor, REORG_REASON, observation.unix_time)
        if not reorg.is_accepted and (
            objection := (yield from self._find_objection(observation, entry, reorg.ancestor))
        ):
            view.rejection_reason = objection if entry.is_deep else None
            return False
        # If replaced blocks were appended again above a wrong ancestor, that growth would end their dispute.
        if reorg.ancestor.number >= state.first_disputed_block and (
            yield from is_ancestor_refuted(state, reorg.ancestor, conflict, {head.hash: head})
        ):
            self._rejected_searches.pop(observation.endpoint_index, None)
            raise InconsistentEndpointError(f"block {reorg.ancestor.number} is not the same on every backend")
        abandoned_hashes = {block.hash for block in state.blocks if block.number > reorg.ancestor.number}
        yield Commit([reorg])
        self._reversible_hashes, self._reversible_through = abandoned_hashes, head.number
        self._conflicting_heads = {
            block_hash: other
            for block_hash, other in self._conflicting_heads.items()
            if other.tip_hash != tip.hash and other is not entry
        }
        self._rejected_searches.clear()
        self._linked_ancestors.clear()
        self._disputes.record_rollback(observation, reorg.ancestor.number, abandoned_hashes, entry.has_grown)
        if entry.is_deep:
            self.deep_conflicts.clear_conflicts()
            self._stale_checks.clear()
        view.rejection_reason = None
        if not view.has_advanced and tip.hash in view.seen_hashes:
            view.advance_time = now  # An endpoint that stays on the old tip is now stale.
        for other in self._views:
            other.conflict_time = None
        return True

    def _find_ancestor(
        self, observation: Observation, conflict: BlockId, has_grown: bool
    ) -> Steps[BlockId | None]:
        state, head, now = self._state, observation.head, observation.monotonic_time
        assert head is not None
        search = self._rejected_searches.pop(observation.endpoint_index, None)
        if search is None or search.conflict != conflict or now - search.time > SEARCH_INTERVAL_SECONDS:
            search = _Search(conflict, (yield from find_ancestor(state, head, conflict, has_grown)), now)
        if search.ancestor is None or is_deep_reorg(state, search.ancestor.number):
            self._rejected_searches[observation.endpoint_index] = search
        last, first_time = self._fork_points.get(observation.endpoint_index), now
        if last and (last.ancestor == search.ancestor or last.head_hash in (head.hash, head.parent_hash)):
            first_time = last.time
        self._fork_points[observation.endpoint_index] = _ForkPoint(head.hash, search.ancestor, first_time)
        return search.ancestor

    def _dispute_linked_fork(
        self, observation: Observation, conflict: BlockId, ancestor: BlockId | None, has_grown: bool
    ) -> Steps[BlockId | None]:
        """Dispute the blocks above `ancestor` at once. Return it, or a lower one if it fails to link."""
        index, now = observation.endpoint_index, observation.monotonic_time
        yield from self._record_deep_conflict(observation, ancestor, has_grown)
        if self._state.first_disputed_block == MAX_BLOCK or self._linked_ancestors.get(index) == ancestor:
            return ancestor
        linked = self._linked_ancestors[index] = yield from link_ancestor(self._state, ancestor, conflict)
        if linked != ancestor:
            self._rejected_searches[index] = _Search(conflict, linked, now)
            yield from self._record_deep_conflict(observation, linked, has_grown)
        return linked

    def _record_deep_conflict(
        self, observation: Observation, ancestor: BlockId | None, has_grown: bool
    ) -> Steps[None]:
        """Dispute the blocks above `ancestor`, unless finality has only passed the fork of a late node."""
        index, head, now = observation.endpoint_index, observation.head, observation.monotonic_time
        assert head is not None
        self.deep_conflicts.renew_conflict(index, now)
        is_outgrown, tip = self._is_outgrown(head, ancestor), self._state.blocks[-1]
        if self.is_abandoned(head) or (is_outgrown and not self.deep_conflicts.is_unresolved(index, now)):
            return
        has_left_tip = tip.hash in self._views[index].seen_hashes
        if head.number > (self._state.finalized_block or 0):
            self._disputes.record_deep_fork(index, now)
        elif self._is_unwitnessed_reorg(observation):
            if self._is_fork_overruled(index, -math.inf):
                return
        elif self._disputes.histories[index].is_gateway(now) or not (
            (has_grown and has_left_tip) or (yield from self._has_lost_finalized_block(observation))
        ):
            return
        yield CheckChainId()
        yield from self.deep_conflicts.dispute_blocks(observation, ancestor)

    def _is_outgrown(self, head: BlockHeader, ancestor: BlockId | None) -> bool:
        """A lagging node moves the tip too, so a fork that began below finality needs later growth."""
        entry = self._conflicting_heads.get(head.hash)
        if entry is None or entry.tip_hash == self._state.blocks[-1].hash:
            return False
        was_deep = ancestor is None or ancestor.number < entry.finalized_block
        return not was_deep or self._disputes.growth_time > entry.first_time + MAX_LAG_SECONDS

    def _has_left_branch(self, observation: Observation) -> bool:
        view, now = self._views[observation.endpoint_index], observation.monotonic_time
        assert view.conflict_time is not None
        # An earlier leader saw some endpoint on the stored branch, so at least one has left it.
        has_left = view.has_agreed or self._is_conflict_unanimous()
        return has_left and now - view.conflict_time >= CONFLICT_SECONDS

    def _is_conflict_unanimous(self) -> bool:
        return all(view.conflict_time is not None for view in self._views)

    def _is_unwitnessed_reorg(self, observation: Observation) -> bool:
        """Where polls cannot show that a node left the stored branch, a later timestamp suggests it."""
        index, head, now = observation.endpoint_index, observation.head, observation.monotonic_time
        assert head is not None
        is_unordered = self._disputes.histories[index].is_gateway(now) or not self._views[index].has_agreed
        return is_unordered and self._disputes.is_newer_than_higher_block(head)

    def _is_fork_overruled(self, endpoint_index: int, conflict_time: float) -> bool:
        """Tell whether the stored branch grew over `MAX_LAG_SECONDS` after the endpoint moved to its fork."""
        search_time = self._fork_points[endpoint_index].time
        has_grown = self._disputes.growth_time > max(conflict_time, search_time) + MAX_LAG_SECONDS
        return has_grown and not self.deep_conflicts.is_outpacing(endpoint_index)

    def _has_lost_finalized_block(self, observation: Observation) -> Steps[bool]:
        """Tell a node that has left the stored branch from the first answers of a backend far behind."""
        index, head = observation.endpoint_index, observation.head
        conflict_time = self._views[index].conflict_time
        assert head is not None and conflict_time is not None
        if not self._has_left_branch(observation) or self._is_fork_overruled(index, conflict_time):
            return False
        number = self._state.finalized_block or 0
        if self._probed_hashes.get(index) != head.hash and (block_hash := self._state.get_block_hash(number)):
            if (yield ProbeBlock(BlockId(number, block_hash), is_thorough=True)):
                self._disputes.histories[index].gateway_time = observation.monotonic_time
                return False
            self._probed_hashes[index] = head.hash
        return True

    def check_stale_fork(self, observation: Observation, conflict: BlockId) -> Steps[None]:
        """Find out once for each head whether an endpoint that may cause no rollback forks below finality."""
        state, index, head = self._state, observation.endpoint_index, observation.head
        assert head is not None
        now = observation.monotonic_time
        checked_hash, retry_time = self._stale_checks.get(index, (b"", now))
        is_known = (checked_hash == head.hash and now < retry_time) or self.is_abandoned(head)
        is_unfinalized = conflict.number > (state.finalized_block or 0)
        if not is_known and (
            is_unfinalized or self._has_left_branch(observation) or self._is_unwitnessed_reorg(observation)
        ):
            self._stale_checks[index] = head.hash, now + SEARCH_INTERVAL_SECONDS
            ancestor = yield from self._find_ancestor(observation, conflict, has_grown=False)
            if ancestor is None or is_deep_reorg(state, ancestor.number):
                yield StartChainIdCheck()
                yield from self._dispute_linked_fork(observation, conflict, ancestor, has_grown=False)
            self._stale_checks[index] = head.hash, math.inf

    def record_conflict(self, observation: Observation, conflict: BlockId) -> Steps[None]:
        """Contest the tip for an endpoint that may cause no rollback, but may have seen a reorg first."""
        view, head = self._views[observation.endpoint_index], observation.head
        assert head is not None and view.conflict_time is not None
        has_seen_tip, now = self._state.blocks[-1].hash in view.seen_hashes, observation.monotonic_time
        if view.rejection_reason or is_deep_reorg(self._state, conflict.number - 1):
            return
        if self.is_abandoned(head):
            may_be_reorg = has_seen_tip and now - view.conflict_time >= CONFLICT_SECONDS
        else:
            # A fork on which a node has stopped is older than the tip, and a shorter reorg is newer.
            heads = [other.head for other in self._views if other.head and other.conflict_time is None]
            may_be_reorg = view.has_advanced or any(
                head.timestamp > other.timestamp for other in heads if other.number > head.number
            )
        if may_be_reorg:
            entry = yield from self._record_conflicting_head(view.label, head, now)
            if not has_seen_tip:
                entry.delayed_view = view

    def _is_reversible(self, head: BlockHeader) -> bool:
        """Tell whether the stored branch has not outgrown the abandoned `head`."""
        tip_number = self._state.blocks[-1].number
        is_recent = tip_number <= self._reversible_through or self._state.confirmation is None
        return (is_recent and head.hash in self._reversible_hashes) or head.number >= tip_number

    def _record_conflicting_head(self, label: str, head: BlockHeader, now: float) -> Steps[_ConflictingHead]:
        entries, tip = self._conflicting_heads, self._state.blocks[-1]
        if (entry := entries.pop(head.hash, None)) is None:
            last = next(reversed(entries.values()), None)
            has_grown = (
                last is not None
                and last.tip_hash == tip.hash
                and last.head.number < head.number
                and (
                    head.parent_hash == last.head.hash
                    or (yield from fetch_block_hash(last.head.number)) == last.head.hash
                )
            )
            entry = _ConflictingHead(head, tip.hash, has_grown, now, self._state.finalized_block or 0)
        elif entry.is_superseded:
            entry.delayed_view, entry.has_recurred = None, True
        entries[head.hash], entry.poll_time, entry.label = entry, now, label
        if len(entries) > MAX_CONFLICTING_HEADS:
            del entries[next(iter(entries))]
        return entry

    def _find_objection(
        self, observation: Observation, entry: _ConflictingHead, ancestor: BlockId
    ) -> Steps[str | None]:
        """Return why the head of `entry` may be that of a node that has stopped on an abandoned branch."""
        view, head, tip = self._views[observation.endpoint_index], entry.head, self._state.blocks[-1]
        needs_growth = entry.is_deep and head.number < tip.number
        is_moving = view.has_advanced or (tip.hash in view.seen_hashes and not entry.is_deep)
        if not (is_moving or self._is_conflict_unanimous()) or (needs_growth and not entry.has_grown):
            return f"it is on another branch, which has shown no block after {head.number}"
        for other in () if tip.hash in view.seen_hashes else self._views:
            if other.conflict_time is None and other.head is not None and other.head.number >= tip.number:
                is_later = head.number > other.head.number and head.timestamp >= other.head.timestamp
                is_ahead = is_later or other.has_stopped(view)
                if not (entry.has_grown and is_ahead):
                    entry.delayed_view = view
                    return f"it is on another branch, but {other.label} has the stored block {tip.number}"
        is_return = self.is_abandoned(head) or (
            not entry.has_grown and (yield from self._continues_abandoned_branch(observation, ancestor))
        )
        if is_return:
            self._rivals.record_abandoned_ancestor(observation.endpoint_index, head)
        is_doubtful = is_return or entry.has_found_tip
        is_doubtful |= self._rivals.is_outdated(observation.endpoint_index, head)
        is_suspect = is_doubtful or head.number <= tip.number or entry.has_recurred
        is_suspect |= entry.is_deep and not entry.has_grown
        # With a stored head, the conflict is below a broken link, about which the tip says nothing.
        is_suspect &= head.hash != self._state.get_block_hash(head.number)
        if is_suspect and (yield ProbeBlock(tip, is_doubtful)):
            entry.has_found_tip = True
            self._disputes.histories[observation.endpoint_index].gateway_time = observation.monotonic_time
            return f"it is on another branch, but one of its backends has the stored block {tip.number}"
        # An ordinary reorg may have replaced the tip on the healthy backends.
        number = self._state.finalized_block or 0
        block_hash = self._state.get_block_hash(number) if head.number < number < tip.number else None
        if block_hash and (yield ProbeBlock(BlockId(number, block_hash), True)):
            return f"it is on another branch, but one of its backends has the stored block {number}"
        return None

    def _continues_abandoned_branch(self, observation: Observation, ancestor: BlockId) -> Steps[bool]:
        head = observation.head
        assert head is not None
        abandoned_hashes, number = self._state.header_chain.abandoned_hashes, ancestor.number + 1
        if not abandoned_hashes or head.number <= number + 1:
            return head.number > number and head.parent_hash in abandoned_hashes
        block_hash = (yield from fetch_branch_hashes([number])).get(number, b"")
        if block_hash in abandoned_hashes:
            self._disputes.record_abandoned_ancestor(observation.endpoint_index, head, block_hash)
        return block_hash in abandoned_hashes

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
        stored_ancestor = ancestor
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
            elif not reorg.disagreeing_endpoints:
                yield from self.deep_conflicts.dispute_blocks(observation, stored_ancestor, is_unopposed=True)
            return None
        # The search may have reached a backend on a third branch, which leaves the stored one further down.
        number = min(max(state.finalized_block or 0, state.backfill_end_block), observation.head.number)
        if (number, state.get_block_hash(number)) in (yield from fetch_branch_hashes([number])).items():
            del self._rejected_searches[observation.endpoint_index]
            raise InconsistentEndpointError(f"block {number} is not the same on every backend")
        if ancestor.number >= (state.finalized_block or 0):
            return reorg
        reason = (
            f"a reorg replaced finalized block {state.finalized_block}; "
            f"the blocks from {ancestor.number + 1} on are fetched again"
        )
        return replace(reorg, reason=reason)
