"""`choose_head` decides which branch is followed, and how much of it is confirmed. No I/O and no clock.

Any URL may be a load balancer, and any node may lag or have stopped on an abandoned branch. Neither height
nor growth alone shows which branch is right. So every shown head is a candidate until

1. it is *gone*: enough later responses of its endpoint have lacked it, and for `CONTEST_SECONDS` if a late
   backend may have given all of them,
2. it is *outgrown*: another branch has grown `MAX_LAG_SECONDS` after it, when a lagging node is past it, or
   has a finalized block above it, or
3. it is *left*: a node has gone from it to another branch, on which its holders have never been.

While several branches remain, their common ancestor is confirmed. Blocks are rolled back once no remaining
branch has them. A fork below finality may be another network, so only rules 1 and 2 make it win, and until
then it at most disputes the blocks above it. See journal/fork-choice.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from heapq import nlargest
from itertools import permutations, product
from typing import NamedTuple

from chainfill.coordinator.head.block_search import list_sparse_blocks
from chainfill.coordinator.head.block_tree import BlockTree, Branch, get_block_id
from chainfill.coordinator.head.shown_heads import (
    EVIDENCE_SECONDS,
    LONG_SAMPLE_FACTOR,
    HeadSource,
    Poll,
    Regression,
    ShownHead,
)
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, RecordKind
from chainfill.metastore.preconditions.branch import has_declared_finality, is_deep_reorg
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.headers import BlockHeader

MAX_LAG_SECONDS = 30.0
SETTLE_SECONDS = 1.5
"""The least time for a return to an earlier branch, and for a change below finality."""
CONTEST_SECONDS = 10.0
"""How long a head stays a candidate if samples have missed it before, or if it forks below finality."""
LINK_SECONDS = 5.0
"""How long appends wait for the end of a conflict, or for the ancestors of a head."""
SILENCE_SECONDS = 2.9
"""No endpoint that answers is polled less often."""
ARRIVAL_SECONDS = 0.9
"""Healthy endpoints show a block at slightly different times."""
MAX_OPPONENT_COUNT = 4
"""A branch is compared with this many of the last shown ones. Fewer comparisons only prolong a conflict."""


class Candidate(NamedTuple):
    head: ShownHead
    branch: Branch


@dataclass
class ForkChoice:
    line: list[Candidate] = field(default_factory=list)
    """The heads on the followed branch, the highest first."""
    may_append: bool = False
    is_leaving: bool = False
    """The followed branch contradicts the stored one."""
    may_roll_back: bool = False
    lead: Candidate | None = None
    poll: Poll | None = None
    """The head that is reported, and the poll that dates the confirmation of its ancestors."""
    awaited_sources: list[HeadSource] = field(default_factory=list)
    """A newer poll than `poll` counts once these have answered again."""
    barrier_time: float = math.inf
    """From then on a reorg may have been shown, so later responses confirm and finalize nothing."""
    last_shared_block: int = MAX_BLOCK
    """No higher block may be confirmed."""
    last_final_block: int = MAX_BLOCK
    first_disputed_block: int = MAX_BLOCK
    reason: str | None = None
    forks: list[Candidate] = field(default_factory=list)
    """The heads that contradict the followed branch."""
    unlinked: list[Candidate] = field(default_factory=list)
    """The heads whose ancestors are unknown, or not proven yet."""
    gone_heads: list[ShownHead] = field(default_factory=list)
    absence_times: dict[HeadSource, float] = field(default_factory=dict)
    """By endpoint that needs further requests, since when its responses have lacked a candidate."""

    def request_samples(self, source: HeadSource, absence_time: float) -> None:
        if source.count_responses(absence_time) < LONG_SAMPLE_FACTOR * source.sample_count:
            self.absence_times[source] = min(absence_time, self.absence_times.get(source, math.inf))


class _Side:
    """The heads on the branch of `leaf` above `fork_block`, the gone ones included."""

    def __init__(self, leaf: Candidate, fork_block: int, forks: Sequence[tuple[ShownHead, int]]) -> None:
        """`forks` is from `_list_forks`."""
        self.leaf, self.number, self.fork_block = leaf, leaf.branch.number, fork_block
        self.heads = [head for head, number in forks if number > fork_block]
        self.tops = [head for head, number in forks if number == self.number]
        """Those of `leaf` and of its descendants."""
        self.first_time = min((head.first_time for head in self.heads), default=math.inf)
        self.top_time = min((head.first_time for head in self.tops), default=math.inf)
        self.has_grown = any(head.first_time < self.top_time and not head.is_assumed for head in self.heads)
        # The first samples of several backends are no growth.
        is_new = self.has_grown and all(head.first_time > head.source.ready_time for head in self.tops)
        self.growth_time = self.top_time if is_new else -math.inf
        self.arrival_time = max([self.first_time, *(head.return_time for head in self.tops)])

    def get_first_time(self, source: HeadSource) -> float:
        return min((head.first_time for head in self.heads if head.source is source), default=math.inf)

    def get_last_time(self, source: HeadSource | None = None) -> float:
        heads = (head for head in self.heads if source in (None, head.source) and not head.is_assumed)
        return max((head.last_time for head in heads), default=-math.inf)


def _list_forks(leaf: Candidate, candidates: Sequence[Candidate]) -> list[tuple[ShownHead, int]]:
    return [(head, branch.find_fork(leaf.branch)) for head, branch in candidates]


def choose_head(tree: BlockTree, state: ChainState, sources: Sequence[HeadSource], now: float) -> ForkChoice:
    return _Chooser(tree, state, sources, now).choose()


def is_newer_than_higher_block(state: ChainState, heads: Sequence[ShownHead], header: BlockHeader) -> bool:
    """Compare `header` with the newest rows and the stored ones of `heads`. Timestamps rarely decrease."""
    records = state.get_records(RecordKind.EVENTS, (state.backfill_end_block or 0) + 1)
    timestamps = [
        max((item.last_timestamp for item in records if item.first_block > header.number), default=0)
    ]
    timestamps += [
        other.timestamp
        for other in (head.header for head in heads)
        if other.number > header.number and other.hash == state.header_chain.get_hash(other.number)
    ]
    return any(0 < timestamp < header.timestamp for timestamp in timestamps)


class _Chooser:
    def __init__(self, tree: BlockTree, state: ChainState, sources: Sequence[HeadSource], now: float) -> None:
        self._tree, self._state, self._sources, self._now = tree, state, sources, now
        self._tip_block = state.blocks[-1].number
        self._choice = ForkChoice()
        self._heads = [head for source in sources for head in source.heads.values()]
        self._traced = self._trace_heads([head for head in self._heads if not head.is_gone])
        self._live = [item for item in self._traced if item.branch.ancestor is not None]
        self._unlinked = [head for head, branch in self._traced if branch.missing and branch.ancestor is None]
        self._history: list[Candidate] | None = None
        self._forks: dict[ShownHead, list[tuple[ShownHead, int]]] = {}
        self._sides: dict[tuple[ShownHead, int], _Side] = {}
        self._conflict_time = math.inf

    def _trace_heads(self, heads: list[ShownHead]) -> list[Candidate]:
        """Return them in descending order. Ancestors share the hashes of their descendant."""
        candidates, last = [], None
        for head in sorted(heads, key=lambda head: head.header.number, reverse=True):
            block = get_block_id(head.header)
            if last and block.number <= last.linked_block and last.hashes.get(block.number) == block.hash:
                branch = last._replace(number=block.number, linked_block=block.number, gap=None)
            else:
                branch = last = self._tree.trace_branch(block, self._state.header_chain)
            candidates.append(Candidate(head, branch))
        return candidates

    def _build_side(self, leaf: Candidate, fork_block: int) -> _Side:
        if self._history is None:
            gone = self._trace_heads([head for head in self._heads if head.is_gone])
            self._history = [item for item in (*self._traced, *gone) if item.branch.ancestor is not None]
        if (key := (leaf.head, fork_block)) not in self._sides:
            if leaf.head not in self._forks:
                self._forks[leaf.head] = _list_forks(leaf, self._history)
            self._sides[key] = _Side(leaf, fork_block, self._forks[leaf.head])
        return self._sides[key]

    def _build_sides(self, leaf: Candidate, other: Candidate) -> tuple[_Side, _Side]:
        fork_block = leaf.branch.find_fork(other.branch)
        return self._build_side(leaf, fork_block), self._build_side(other, fork_block)

    def _list_leaves(self) -> list[Candidate]:
        leaves: list[Candidate] = []
        for item in self._live:
            if not any(_is_ancestor(item, leaf) for leaf in leaves):
                leaves.append(item)
        return leaves

    def _is_deep(self, item: Candidate) -> bool:
        return not item.branch.is_stored and is_deep_reorg(self._state, item.branch.ancestor_block)

    def _is_live(self, head: ShownHead) -> bool:
        return not head.is_gone and head not in self._choice.gone_heads

    def choose(self) -> ForkChoice:
        choice = self._choice
        choice.gone_heads += [head for head, branch in self._live if self._has_fallen(head, branch)]
        for pair in _list_pairs(leaves := self._list_leaves()):
            choice.gone_heads += self._list_gone_heads(*self._build_sides(*pair))
        if choice.gone_heads:
            self._live = [item for item in self._live if self._is_live(item.head)]
            leaves = self._list_leaves()
        if leaves := self._judge_deep_forks(leaves):
            pairs = _list_pairs(leaves)
            beaten = [leaf.head for leaf, other in pairs if self._is_beaten(leaf, other)]
            leaves = [leaf for leaf in leaves if leaf.head not in beaten] or leaves
            target = max(leaves, key=lambda leaf: (leaf.branch.ancestor_block, -leaf.head.first_time))
            for item in self._live:
                (choice.line if _is_ancestor(item, target) else choice.forks).append(item)
            for rival in leaves:
                if rival is not target:
                    self._record_conflict(target, rival)
        self._dispute_withdrawn_blocks()
        choice.barrier_time = self._find_barrier_time()
        choice.unlinked = [
            item
            for item in self._traced
            if (item.branch.missing or item.branch.ancestor is None) and self._is_live(item.head)
        ]
        if choice.line:
            self._decide_actions(choice.line[0], choice.barrier_time)
        return choice

    def _has_fallen(self, head: ShownHead, branch: Branch) -> bool:
        """Tell whether the endpoint has withdrawn a head above the tip, whose blocks nobody would serve."""
        last = head.source.last_head
        is_above = branch.ancestor_block == self._tip_block < branch.number
        if not (is_above and last and last.header.number < branch.number):
            return False
        if self._now - head.last_time < SILENCE_SECONDS or self._may_have_descendant(head):
            return False
        self._choice.request_samples(head.source, head.last_time)
        return self._has_vanished(head.source, head.last_time, is_doubtful=True)

    def _may_have_descendant(self, head: ShownHead) -> bool:
        """Tell whether a later head of its source is not linked yet, and so may descend from `head`."""
        later = (other for other in self._unlinked if other.first_time > head.first_time)
        numbers = (other.header.number for other in later if other.source is head.source)
        return any(head.source.is_subscription or number > head.header.number for number in numbers)

    def _has_vanished(self, source: HeadSource, since: float, is_doubtful: bool) -> bool:
        """Tell whether the responses from `since` on would have shown a backend that is still there."""
        if source.is_subscription:
            return source.count_responses(since) > 0
        factor = LONG_SAMPLE_FACTOR if is_doubtful or source.is_gateway(self._now) else 1
        is_settled = not is_doubtful or self._now - since >= SETTLE_SECONDS
        return is_settled and source.count_responses(since) >= factor * source.sample_count

    def _list_gone_heads(self, side: _Side, other: _Side) -> list[ShownHead]:
        abandoned = self._state.header_chain.abandoned_hashes
        is_return = not other.leaf.branch.is_stored and not set(abandoned).isdisjoint(
            other.leaf.branch.hashes.values()
        )
        gone = []
        for source in self._sources:
            heads = [head for head in side.heads if head.source is source and not head.is_gone]
            if not heads or source.last_head in heads:
                continue
            last_time = max(head.last_time for head in heads)
            # A head that reappears shows that samples miss a backend, unless that was still below it.
            is_late = any(item.head.source is source for item in self._list_late_heads(side, other))
            return_time = max(head.return_time for head in heads)
            has_backends = self._has_backends(source, side, other)
            hold_time = last_time if has_backends else return_time
            hold_time = -math.inf if is_late or return_time < other.first_time else hold_time
            is_unpolled = side.first_time > other.first_time and all(head.is_reported for head in heads)
            # A gateway may stay with a late backend for seconds, which replays the abandoned blocks.
            is_replay = is_return and (
                has_backends or any(i.header.number > other.number for i in other.tops)
            )
            is_replay = is_replay or self._may_replay(source, side, other, has_backends)
            is_held = is_unpolled or (is_replay and not self._is_mined_before(side, other))
            hold_time = last_time if is_held or self._is_deep(side.leaf) else hold_time
            # A head that is not linked yet may descend from these.
            if any(head.source is source and head.last_time > last_time for head in self._unlinked):
                continue
            is_doubtful = is_return or is_replay
            is_doubtful |= other.get_first_time(source) < side.get_first_time(source)
            if source.last_head is None and all(head.is_assumed for head in heads):
                gone += heads if other.growth_time > -math.inf else []
            elif self._now - hold_time >= CONTEST_SECONDS:
                gone += heads * self._has_vanished(source, max(last_time, other.arrival_time), is_doubtful)
        return gone

    def _may_replay(self, source: HeadSource, side: _Side, other: _Side, has_backends: bool) -> bool:
        """Tell whether `source` has a backend that may be on `other` because it has not reached `side`."""
        if side.leaf.branch.ancestor_block <= side.fork_block:
            return has_backends or other.get_first_time(source) < side.get_first_time(source)
        regressions = source.list_regressions(self._now)
        is_below = any(item.header.number <= side.fork_block < item.previous.number for item in regressions)
        return has_backends and (is_below or side.get_last_time(source) > other.get_first_time(source))

    def _has_backends(self, source: HeadSource, *sides: _Side) -> bool:
        """One node also goes back: in a shorter reorg, in a single return, and while it unwinds."""
        regressions = source.list_regressions(self._now)
        switch_count = sum(
            item.is_recurrence or any(self._has_block(side, item.previous) for side in sides)
            for item in regressions
            if not self._is_recession(item, sides)
        )
        if switch_count > 1 or self._now - source.resume_time < EVIDENCE_SECONDS:
            return True
        return any(
            head.source is source and head.last_time > item.time and head.header.number > item.header.number
            for item, side in product(regressions, sides)
            if item.is_recession and self._has_block(side, item.previous)
            for head in side.heads
        )

    def _is_recession(self, item: Regression, sides: Sequence[_Side]) -> bool:
        """A head that was not linked at that time may since have turned out to lack the lower one."""
        stored, header = self._state.header_chain, item.header
        return item.is_recession and not any(
            side.leaf.branch.get_hash(header.number, stored) not in (None, header.hash)
            for side in sides
            if self._has_block(side, item.previous)
        )

    def _has_block(self, side: _Side, header: BlockHeader) -> bool:
        return side.leaf.branch.get_hash(header.number, self._state.header_chain) == header.hash

    def _is_mined_before(self, side: _Side, other: _Side) -> bool:
        """Timestamps that are equal at one height may follow from the block numbers, and prove nothing."""
        header, block_hash = side.leaf.head.header, other.leaf.branch.hashes.get(side.number, b"")
        sibling = self._tree.get_header(BlockId(side.number, block_hash))
        if sibling is None or sibling.timestamp == header.timestamp or not side.leaf.branch.is_stored:
            return False
        return side.number < other.number and 0 < header.timestamp < other.leaf.head.header.timestamp

    def _is_beaten(self, leaf: Candidate, other: Candidate) -> bool:
        side, other_side = self._build_sides(leaf, other)
        for rule in self._is_outgrown, self._is_left:
            if (result := rule(side, other_side)) != rule(other_side, side):
                return result
        return False

    def _is_outgrown(self, side: _Side, other: _Side) -> bool:
        if any(side.number < head.source.finalized_block <= other.number for head in other.heads):
            return True
        # A node that has gone back to a head, and has stayed there, may have seen a reorg first.
        returns = [
            head.return_time for head in side.tops if other.get_last_time(head.source) < head.return_time
        ]
        return other.growth_time > max([side.top_time, *returns]) + MAX_LAG_SECONDS

    def _is_left(self, side: _Side, other: _Side) -> bool:
        holders = {head.source for head in side.heads if self._is_live(head)}
        witnesses = {head.source for head in side.tops if not head.is_assumed} - holders
        return any(source.last_head in other.heads for source in witnesses) and not any(
            head.source in holders for head in other.heads
        )

    def _list_late_heads(self, side: _Side, other: _Side) -> list[Candidate]:
        """Return the ancestors of `side` that were shown after `other` had appeared."""
        items = (item for item in self._live if item.head.last_time > other.first_time)
        return [item for item in items if item.branch.number < side.number and _is_ancestor(item, side.leaf)]

    def _record_conflict(self, target: Candidate, rival: Candidate) -> None:
        choice, (side, other) = self._choice, self._build_sides(target, rival)
        fork_block = target.branch.find_fork(rival.branch)
        if any(branch.missing or branch.is_searched for branch in (target.branch, rival.branch)):
            # The search for the ancestor reads by number, which a lagging backend may have answered.
            fork_block = min(fork_block, self._state.finalized_block or 0)
        choice.last_shared_block = min(choice.last_shared_block, fork_block)
        if side.growth_time <= other.first_time + MAX_LAG_SECONDS:
            choice.last_final_block = min(choice.last_final_block, fork_block)
        choice.reason = _describe_fork(rival)
        self._conflict_time = min(self._conflict_time, max(side.first_time, other.first_time))
        self._request_samples(side, other)

    def _request_samples(self, *sides: _Side) -> None:
        for (side, other), source in product(permutations(sides, 2), self._sources):
            times = [head.last_time for head in side.heads if head.source is source and self._is_live(head)]
            if times and source.last_head and source.last_head not in side.heads:
                self._choice.request_samples(source, max(*times, other.arrival_time))

    def _judge_deep_forks(self, leaves: list[Candidate]) -> list[Candidate]:
        """Dispute the blocks above the forks below finality. Return the leaves that may be followed."""
        choice, opponents, winners = self._choice, [leaf for leaf in leaves if not self._is_deep(leaf)], []
        for leaf in filter(self._is_deep, leaves):
            fork = self._build_side(leaf, leaf.branch.ancestor_block)
            sides = [self._build_side(item, leaf.branch.ancestor_block) for item in opponents]
            times = (max(side.top_time, fork.first_time) for side in sides)
            if not sides or fork.growth_time > max(times) + MAX_LAG_SECONDS:
                # Another network must not take the place of an idle chain.
                winners += [leaf] * (not sides or not self._needs_acceptance(leaf))
            is_overruled = any(self._is_overruled(fork, side) for side in sides)
            if not is_overruled:
                self._request_samples(fork, *sides)
            if not is_overruled and self._may_dispute(fork, sides):
                first_block = max(1, self._find_certain_ancestor(leaf) + 1)
                choice.first_disputed_block = min(choice.first_disputed_block, first_block)
                choice.reason = _describe_fork(leaf)
        return winners or opponents

    def _dispute_withdrawn_blocks(self) -> None:
        """All endpoints have fallen below finality, as in a reorg whose new blocks have no stored hash."""
        state, choice = self._state, self._choice
        finalized_block = state.finalized_block or 0
        polled = [source for source in self._sources if not source.is_subscription]
        heads = [item.last_head for item in polled if item.last_head and not item.is_silent]
        if not heads or self._has_slow_source():
            return
        highest = max(heads, key=lambda head: head.header.number)
        if not state.lowest_ancestor <= (number := highest.header.number) < finalized_block:
            return
        # Beside an endpoint that is down, one that has only stopped contradicts nothing.
        shown = (head for head in highest.source.heads.values() if not head.is_assumed)
        if len(heads) < len(polled) and all(head.header.number <= number for head in shown):
            return
        branches = dict(self._traced)
        for head in heads:
            source = head.source
            times = (
                head.last_time for head in source.heads.values() if head.header.number >= finalized_block
            )
            if self._now - (since := max(times, default=source.ready_time)) < SETTLE_SECONDS:
                return
            # A head that is known to be on a fork, or has yet to be compared, may be of another network.
            branch = branches.get(head)
            is_compared = branch and not (branch.ancestor or branch.missing) and source.compared_time > since
            if not (is_compared or (branch and branch.is_stored)):
                return
            if not self._has_vanished(source, since, is_doubtful=True):
                choice.request_samples(source, since)
                return
        if state.header_chain.get_hash(number) is None:
            known = (block.number for block in list_sparse_blocks(state) if block.number <= number)
            number = max([0, state.lowest_ancestor, *known])
        choice.first_disputed_block = min(choice.first_disputed_block, number + 1)
        fall = f"the head of {highest.source.label} has fallen to block {highest.header.number}"
        choice.reason = choice.reason or f"{fall}, below the finalized block {finalized_block}"

    def _needs_acceptance(self, leaf: Candidate) -> bool:
        return leaf.branch.ancestor_block < max(0, self._state.lowest_ancestor)

    def _find_certain_ancestor(self, leaf: Candidate) -> int:
        """A stopped backend may have answered a search by number, and no parent hash may correct that."""
        branch, source = leaf.branch, leaf.head.source
        is_unlinked = branch.is_searched or (
            branch.missing is not None and source.link_failure_time < math.inf
        )
        is_doubtful = is_unlinked and source.is_gateway(self._now)
        return min(branch.ancestor_block, self._state.lowest_ancestor if is_doubtful else MAX_BLOCK)

    def _is_overruled(self, fork: _Side, side: _Side) -> bool:
        """The stored branch has grown beside `fork` for long, and still does."""
        first_times = {head.header.hash: head.first_time for head in reversed(fork.heads)}
        first_time, last_time = sorted([-math.inf, *first_times.values()])[-2:]
        is_polled = not last_time - SILENCE_SECONDS <= side.get_last_time() <= first_time
        is_outpaced = is_polled and first_time > side.top_time + ARRIVAL_SECONDS
        # One block suffices once the stored branch is shown without a further block for long enough.
        is_outpaced |= side.top_time < last_time < side.get_last_time() - SILENCE_SECONDS
        return side.growth_time > fork.first_time + MAX_LAG_SECONDS and not is_outpaced

    def _may_dispute(self, fork: _Side, sides: list[_Side]) -> bool:
        state, head, source = self._state, fork.leaf.head, fork.leaf.head.source
        # A URL that serves another network must not outweigh finality, unless that is a guess or absent.
        if self._needs_acceptance(fork.leaf) and has_declared_finality(state):
            return False
        if head.header.hash in state.header_chain.abandoned_hashes or not _is_identified(fork):
            return False
        if sides and (source.has_other_genesis or self._now - source.other_id_time < EVIDENCE_SECONDS):
            return False
        if (
            fork.number > (state.finalized_block or 0)
            or state.first_disputed_block <= fork.leaf.branch.ancestor_block + 1
        ):
            return True
        # A URL that also shows the stored branch may have a backend that has stopped on a fork long ago.
        stored = [item for side in sides for item in side.heads]
        stored += [item for item in self._unlinked if item.confirmed_base == state.tip]
        has_stored_branch = any(item.source is source and self._is_live(item) for item in stored)
        return not has_stored_branch or is_newer_than_higher_block(state, self._heads, head.header)

    def _has_slow_source(self) -> bool:
        """Tell whether a first poll is due. Its endpoint may be the only one that shows a reorg."""
        return any(source.is_awaited for source in self._sources)

    def _find_barrier_time(self) -> float:
        """Return since when an unlinked head is known, or a first response is due."""
        choice, now, barrier_time = self._choice, self._now, math.inf
        unlinked = self._unlinked
        growth_time = -math.inf
        if choice.line and any(now - head.first_time > ARRIVAL_SECONDS for head in unlinked):
            growth_time = _Side(choice.line[0], -1, _list_forks(choice.line[0], choice.line)).growth_time
        if self._has_slow_source():
            barrier_time = min((head.first_time for head in self._heads), default=now)
        forked = {item.head.source for item in choice.forks if self._is_deep(item)}
        for head in unlinked:
            source, number, last = head.source, head.header.number, head.source.last_head
            is_highest = last is None or last.header.number < number
            is_unpolled = head.is_reported and last is not None and last.first_time < head.first_time
            hold_time = head.last_time if is_unpolled or source.is_gateway(now) else head.return_time
            is_absent = last is not head and now - hold_time >= CONTEST_SECONDS
            is_absent = is_absent and not self._may_have_descendant(head)
            if is_absent and self._has_vanished(source, head.last_time, is_highest):
                choice.gone_heads.append(head)
                continue
            is_outgrown = growth_time > min(head.first_time, source.link_failure_time) + MAX_LAG_SECONDS
            if is_outgrown or source in forked or number <= (self._state.finalized_block or 0):
                continue
            barrier_time = min(barrier_time, head.first_time)
            # An earlier head of its branch may have shown the reorg, so no earlier poll counts either.
            if source.is_gateway(now) and self._has_conflict(head):
                choice.last_shared_block = min(choice.last_shared_block, self._state.finalized_block or 0)
            # Behind a gateway, the reads of its ancestors often reach a backend that lags.
            is_overdue = now - head.first_time > (
                CONTEST_SECONDS if source.is_gateway(now) else ARRIVAL_SECONDS
            )
            if is_overdue and last is not None and last not in unlinked:
                choice.request_samples(source, head.last_time)
            # The samples that a reorg needs overlap with the reads of its headers.
            is_early = source.count_responses(head.first_time) < source.sample_count
            if is_early and self._has_conflict(head):
                choice.request_samples(source, head.first_time)
        return barrier_time

    def _has_conflict(self, head: ShownHead) -> bool:
        """Tell whether the links of an unlinked `head` end beside a block of the followed branch."""
        missing = next(branch.missing for item, branch in self._traced if item is head)
        hashes = self._choice.line[0].branch.hashes if self._choice.line else {}
        if missing is None or self._tree.has_broken_links:
            return False
        return missing.number <= self._tip_block or hashes.get(missing.number, missing.hash) != missing.hash

    def _decide_actions(self, target: Candidate, barrier_time: float) -> None:
        choice = self._choice
        ready_time = max(source.ready_time for source in self._sources)
        heads = [
            item
            for item in choice.line
            if item.head.last_poll is not None
            and max(item.head.last_time, ready_time) < barrier_time
            and not item.head.source.is_sampling
        ]
        if target.branch.ancestor_block < self._tip_block:
            choice.is_leaving = not target.branch.is_stored
            choice.may_roll_back = choice.is_leaving and self._may_roll_back(target)
            return
        heads = [item for item in heads if item.branch.number >= self._tip_block]
        # Appends wait a little for a conflict or an unlinked head, which may make them useless.
        is_blocked = not (heads and heads[0].branch.number == target.branch.number)
        is_blocked = is_blocked and barrier_time <= max(target.head.first_time, ready_time)
        doubt_time = min(self._conflict_time, barrier_time if is_blocked else math.inf)
        choice.may_append = not 0 <= self._now - doubt_time < LINK_SECONDS
        # A higher head gives way to one that advances, if its endpoint is silent or fails to serve its logs.
        newest_time = max((item.head.first_time for item in heads), default=-math.inf)
        heads = [
            item
            for item in heads
            if newest_time < item.head.last_time + SILENCE_SECONDS
            and not any(
                other.head.first_time > item.head.source.log_failure_time
                and other.head.source.log_failure_time == math.inf
                for other in heads
            )
        ]
        if heads:
            choice.lead = max(heads, key=lambda item: (item.branch.number, item.head.last_poll))
            choice.poll = self._select_poll(choice.lead.head, barrier_time)

    def _select_poll(self, lead: ShownHead, barrier_time: float) -> Poll | None:
        """Return the newest poll that precedes any reorg which another endpoint has had no chance to show.

        The endpoint of `lead` may have stopped, so its confirmation is no newer than the others' last answer.
        """
        assert lead.last_poll is not None
        max_time, polls = lead.last_poll.start_time, [lead.last_poll]
        for source in self._sources:
            is_absent = source.is_subscription or source.is_silent or source.is_overdue
            if source.endpoint_index != lead.source.endpoint_index and not is_absent:
                times = (
                    time for first_time, time in source.answer_times.items() if first_time < barrier_time
                )
                if (end_time := max(times, default=-math.inf) + ARRIVAL_SECONDS) < lead.last_poll.start_time:
                    max_time = min(max_time, end_time)
                    self._choice.awaited_sources.append(source)
            polls += source.polls
        return max((poll for poll in polls if poll.start_time <= max_time), default=None)

    def _may_roll_back(self, target: Candidate) -> bool:
        state, now, (head, branch) = self._state, self._now, target
        side = self._build_side(target, branch.ancestor_block)
        self._choice.reason = _describe_fork(target)
        is_waiting = self._has_slow_source() or (head.source.is_sampling and side.growth_time == -math.inf)
        if is_waiting or not _is_identified(side):
            return False
        if self._is_deep(target):
            has_stored_hash = state.get_block_hash(min(branch.number, self._tip_block)) is not None
            if branch.missing or not has_stored_hash or now - side.first_time < SETTLE_SECONDS:
                return False
            if self._needs_acceptance(target):
                return True  # The precondition decides, and names the command.
        if branch.number >= self._tip_block:
            return True
        # All requests may reach a backend that has stopped on a branch that the stored one has outgrown.
        stored = [item for item in self._history or () if item.branch.ancestor_block > branch.ancestor_block]
        leaf = max(stored, key=lambda item: item.branch.number, default=None)
        other = leaf and _Side(leaf, branch.ancestor_block, _list_forks(leaf, stored))
        if other and other.has_grown and other.top_time > side.top_time:
            return False
        if head.header.hash in state.header_chain.abandoned_hashes:
            return any(item.return_time > -math.inf for item in side.tops)
        return side.growth_time > -math.inf or not self._is_deep(target)


def _list_pairs(leaves: Sequence[Candidate]) -> list[tuple[Candidate, Candidate]]:
    """Pair each leaf with the highest one, and with those that were shown last."""
    opponents = {leaf.head: leaf for leaf in leaves[:1]}
    opponents |= {
        leaf.head: leaf for leaf in nlargest(MAX_OPPONENT_COUNT, leaves, lambda leaf: leaf.head.last_time)
    }
    return [(leaf, other) for leaf, other in product(leaves, opponents.values()) if leaf is not other]


def _is_ancestor(item: Candidate, leaf: Candidate) -> bool:
    return item.branch.find_fork(leaf.branch) == item.branch.number


def _is_identified(side: _Side) -> bool:
    return any(head.first_time <= head.source.identified_time for head in side.heads)


def _describe_fork(leaf: Candidate) -> str:
    return f"{leaf.head.source.label} is on another branch at block {leaf.branch.number}"
