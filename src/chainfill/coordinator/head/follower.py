"""Turns the choice of `choose_head` into reads and commits. No I/O and no clock.

- A rollback is committed as soon as its ancestor is known, before any log of the new branch is fetched.
- A catch-up appends the blocks below a shortcut. It confirms them only once parent hashes lead to the head,
  and finalizes them once those lead past the head of any backend that may have stopped.
- Finalized blocks that the follower has not reached go to the workers: it raises the base above them.
  Blocks whose logs it has failed to verify, for any reason, never do: the workers' checks are weaker.
- While the workers have a backlog nobody can read the head, so the follower only tracks finality.
"""

import math
from collections.abc import Sequence

from chainfill.coordinator.head.block_tree import BlockTree, get_block_id
from chainfill.coordinator.head.finality import Finality, FinalityResolver
from chainfill.coordinator.head.fork_choice import (
    CONTEST_SECONDS,
    LINK_SECONDS,
    MAX_LAG_SECONDS,
    SETTLE_SECONDS,
    Candidate,
    ForkChoice,
    choose_head,
)
from chainfill.coordinator.head.shown_heads import HeadSource, Poll, ShownHead
from chainfill.coordinator.scheduling.gaps import Gap, find_gap, list_timelines
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import RETAINED_HASH_COUNT
from chainfill.metastore.manifest import BlockId, DisputeBlocks, RecordKind, ReportHead, SetBase
from chainfill.metastore.operations import Finalize, Operation
from chainfill.metastore.preconditions.branch import is_deep_reorg
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.rpc.headers import BlockHeader

MAX_FOLLOWER_LAG_BLOCKS = 32
LAG_LIMIT_GROWTH = 4
MAX_LAG_LIMIT = 8_192
"""The chain grows while the follower waits for the workers. So each handover raises the limit for the next,
until the follower has reached the head."""
MAX_BACKFILL_LAG_BLOCKS = 512
"""The base rises in such steps during a backfill: each step costs tasks, and discovery has to reach it."""
MIN_DENSE_BLOCK_ROWS = 100
MAX_DENSE_BACKLOG_ROWS = 4_000_000
DENSE_BACKLOG_SECONDS = 30.0
"""Of the endpoint's rate, at `CALLS_PER_BLOCK`. See journal/dense-chains.md."""
CALLS_PER_BLOCK = 2.5
MIN_PROOF_BLOCKS = 64
HOLD_SECONDS = 3.0
"""A conflict leaves the last confirmation alone until it has about expired. Most conflicts end sooner."""
RETAINED_HEAD_COUNT = 3
MAX_IDLE_HEAD_COUNT = 32
CHOICE_SECONDS = 0.1


def get_end_block(*definitions: ChainDefinition) -> int:
    return max(MAX_BLOCK if item.end_block is None else item.end_block for item in definitions)


class HeadFollower:
    def __init__(self, state: ChainState, endpoint_labels: Sequence[str], now: float) -> None:
        self.tree = BlockTree()
        self.choice = ForkChoice()
        self.finality = FinalityResolver(state, len(endpoint_labels))
        self.sources = [HeadSource(label, index) for index, label in enumerate(endpoint_labels)]
        """By endpoint index. The subscriptions follow."""
        self.has_changed = True
        """Set after a change of the heads or of the tree."""
        self.is_following = False
        self.is_base_disputed = False
        """The workers get no calls until the base rises above the head of a backend that is on a fork."""
        self.is_stuck = False
        """The header after the tip is never served. The workers need none, and get it once it is final."""
        self._state = state
        self._now, self._sequence = now, -1
        """Both as of `choice`."""
        self._first_missing: tuple[int, dict[str, int]] = -1, {}
        """A sequence number, and by version the results of `find_first_missing` for it."""
        self._indexable: tuple[int, list[ChainDefinition]] = -1, []
        self._lag_limit = MAX_FOLLOWER_LAG_BLOCKS
        self._confirming_poll = Poll(-math.inf, -1)
        self._discard_time = -math.inf
        self._is_dispute_inherited = state.first_disputed_block < MAX_BLOCK
        silent_labels = state.head_report.silent_endpoints if state.head_report else ()
        for source in self.sources:
            source.is_silent = source.label in silent_labels
            if (tip := state.tip) is not None:
                header = BlockHeader(tip.number, tip.hash, b"", 0)
                source.heads[tip.hash] = ShownHead(header, source, now, now, is_assumed=True)

    def record_head(
        self, source: HeadSource, header: BlockHeader, request_time: float, now: float
    ) -> ShownHead:
        if not self.is_following:
            self.tree.add_link(header)
            # A chain that has reached its `end_block` appends nothing, which would discard old links.
            if len(source.heads) >= MAX_IDLE_HEAD_COUNT and header.hash not in source.heads:
                self.tree.discard_link(source.heads.pop(next(iter(source.heads))).header)
        else:
            self.tree.add_headers([header])
        self.has_changed = True
        return source.record_head(header, request_time, now, self._is_ancestor)

    def _is_ancestor(self, header: BlockHeader, head: BlockHeader) -> bool:
        """Return True also if links are missing. `choose_head` tests that again, once they are known."""
        if header.number >= head.number or self._state.tip is None:
            return header.number < head.number
        branch = self.tree.trace_branch(get_block_id(head), self._state.header_chain)
        return branch.get_hash(header.number, self._state.header_chain) in (None, header.hash)

    def update_choice(self, now: float) -> ForkChoice:
        """Call before any decision. Without a change, a recent choice stands."""
        state = self._state
        is_current = self._sequence == state.sequence and now - self._now < CHOICE_SECONDS
        if state.tip is None or (is_current and not self.has_changed):
            return self.choice
        self._now, self._sequence, self.has_changed = now, state.sequence, False
        choice = self.choice = choose_head(self.tree, state, self.sources, now)
        for head in choice.gone_heads:
            head.is_gone, head.gone_time = True, now
        for head, branch in choice.forks:
            if branch.ancestor is not None and branch.ancestor.number < max(0, state.lowest_ancestor):
                self.tree.mark_fork(get_block_id(head.header), branch.ancestor, is_final=True)
        final_forks = {item.head for item in choice.forks if self._is_finalized_fork(item)}
        for source in self.sources:
            # The tag and the head of a gateway may come from different backends.
            source.has_finalized_fork = source.last_head in final_forks and not source.is_gateway(now)
            max_time = now - CONTEST_SECONDS * source.is_gateway(now)
            stored = [head for head, branch in choice.line if head.source is source and branch.is_stored]
            low = [head for head, branch in choice.unlinked if head.source is source and not branch.missing]
            for head in stored[RETAINED_HEAD_COUNT:] + low:
                if head.last_time < max_time and head is not source.last_head:
                    del source.heads[head.header.hash]
        # Most polls of a gateway may reach a backend that lags, and those confirm nothing.
        if self.is_following and choice.lead and now - choice.lead.head.last_time > SETTLE_SECONDS:
            source = choice.lead.head.source
            if source.is_gateway(now) and source.last_head is not choice.lead.head:
                choice.request_samples(source, choice.lead.head.last_time)
        return choice

    def _is_finalized_fork(self, item: Candidate) -> bool:
        (head, branch), depth = item, self._state.definitions[-1].finality_depth
        finalized_block = min(head.finalized_block, branch.number) if depth is None else branch.number - depth
        return branch.find_fork(self.choice.line[0].branch) < finalized_block

    def record_rollback(self, ancestor: BlockId, removed: list[BlockId], target: Candidate) -> None:
        self.has_changed = True
        self.tree.record_rollback(ancestor, removed, target.branch)
        self._confirming_poll = Poll(-math.inf, -1)

    def discard_unstored_blocks(self, now: float) -> None:
        """Forget the headers and links of the heads that are to be followed, as a failover would.

        The shown heads and the links of their rivals stay, since those only refuse.
        """
        choice, finalized_block = self.update_choice(now), self._state.finalized_block or 0
        rivals = {head for head, _ in choice.forks}
        # An unlinked head below finality would hold back no confirmation.
        items = [
            item
            for item in (*choice.line, *choice.unlinked)
            if item.head not in rivals and item.branch.number > finalized_block and not item.branch.is_stored
        ]
        for branch in {id(branch.hashes): branch for _, branch in items}.values():
            self.tree.discard_branch(branch)
        for head, _ in items:
            self.tree.add_link(head.header)
        if items:
            self.finality.request_check(forgets_tags=True)
            self._discard_time, self.has_changed = now, True

    def record_handover(self, head: BlockHeader, is_first: bool) -> None:
        """No parent hash leads to the new base, which a read beside `head` has confirmed."""
        state = self._state
        for item, branch in self.choice.line:
            if not branch.is_stored and item.header.hash != head.hash:
                item.source.heads.pop(item.header.hash, None)
            elif item.header.hash == head.hash:
                item.confirmed_base = state.tip
        if head.number > state.blocks[-1].number and not self.is_following:
            self.tree.add_shortcut(BlockId(head.number - 1, head.parent_hash), state.blocks[-1])
        self.tree.discard_blocks(state.header_chain, state.blocks[-1].number)
        self.finality.is_due, self.has_changed = False, True
        if is_first and any(source.factories for item in state.definitions for source in item.sources):
            self._lag_limit = MAX_BACKFILL_LAG_BLOCKS  # The base may trail by this much when discovery ends.
        elif self.is_following:
            self._lag_limit = min(LAG_LIMIT_GROWTH * self._lag_limit, MAX_LAG_LIMIT)

    def record_append(self, block_count: int) -> None:
        state, line = self._state, self.choice.line
        definitions = self.list_indexable_definitions()
        last_block = min(map(self.find_first_missing, definitions), default=0) - 1
        self.tree.discard_blocks(state.header_chain, min(last_block, state.blocks[-1].number))
        # The chain has grown during a long step, so only a short one shows that the head is reached.
        if line and line[0].branch.number - state.blocks[-1].number + block_count <= MAX_FOLLOWER_LAG_BLOCKS:
            self._lag_limit = MAX_FOLLOWER_LAG_BLOCKS

    def can_index(self, definition: ChainDefinition) -> bool:
        """Blocks above the base can be filtered only when all children through the base are known."""
        base_block = self._state.backfill_end_block
        if base_block is None or get_end_block(definition) <= base_block:
            return False
        return self._state.coverage.get_frontier(definition, -1) >= base_block

    def list_indexable_definitions(self) -> list[ChainDefinition]:
        state = self._state
        if self._indexable[0] != state.sequence:
            self._indexable = state.sequence, list(filter(self.can_index, state.definitions))
        return self._indexable[1]

    def find_first_missing(self, definition: ChainDefinition) -> int:
        state = self._state
        if self._first_missing[0] != state.sequence:
            self._first_missing = state.sequence, {}
        if definition.version not in (numbers := self._first_missing[1]):
            timelines = list_timelines(definition, RecordKind, [state.coverage])
            first_block = (state.backfill_end_block or 0) + 1
            numbers[definition.version] = min(item.find_unclaimed(first_block) for item in timelines)
        return numbers[definition.version]

    def find_gap(self, definition: ChainDefinition, first_block: int, last_block: int) -> Gap:
        timelines = list_timelines(definition, RecordKind, [self._state.coverage])
        return find_gap([timeline._replace(start_block=0) for timeline in timelines], first_block, last_block)

    def get_hash(self, number: int) -> bytes | None:
        """Return the hash on the followed branch, which may continue the stored one."""
        line = self.choice.line
        return self._state.header_chain.get_hash(number) or (
            line[0].branch.hashes.get(number) if line else None
        )

    def get_appendable_block(self, is_checked: bool) -> int:
        """Return the last block that may be read or, if its chain id `is_checked`, appended."""
        choice, tip_block = self.choice, self._state.blocks[-1].number
        if not choice.may_append or not self._is_past_lagging_backend(choice.line[0]):
            return tip_block
        items = (item for item in choice.line if not is_checked or _is_checked(item))
        return max(
            tip_block, min(choice.line[0].branch.linked_block, next((i.branch.number for i in items), 0))
        )

    def needs_chain_id(self, item: Candidate) -> bool:
        """A fork with another chain id may continue the stored branch, so no earlier check counts."""
        (head, branch), tip_block = item, self._state.blocks[-1].number
        is_conflict = branch.missing is not None and branch.missing.number <= tip_block
        if is_conflict or (branch.ancestor and branch.ancestor_block < tip_block):
            return not branch.is_stored and head.source.identified_time < head.first_time
        if branch.number <= tip_block or _is_checked(item):
            return False
        if any(other.is_subscription and head.header.hash in other.heads for other in self.sources):
            return False
        # In a catch-up, one checked head covers the blocks below the shortcut that the later ones share.
        gaps = {other.branch.gap for other in self.choice.line if _is_checked(other)} - {None}
        is_covered = branch.gap in gaps or (bool(gaps) and branch.ancestor is None)
        return not is_covered if self.is_following else self.finality.is_due

    def plan_links(self, head: ShownHead, lookahead_count: int) -> tuple[int, bool] | None:
        """Return the block through which links from the tip are needed, and whether it is to be appended.

        Return None until a check of finality shows which blocks need no header.
        """
        state, number = self._state, head.header.number
        tip_block, last_block = state.blocks[-1].number, min(number, get_end_block(*state.definitions))
        is_appending = self.is_following and last_block > tip_block
        if is_appending and number - tip_block <= self._get_lag_limit():
            return last_block, True
        if is_appending and self.finality.is_requested:
            return None
        finality = self._resolve_finality(head)
        if finality is not None and finality.backfill_end_block > tip_block:
            is_finalizing = not is_appending and (state.finalized_block or 0) < tip_block
            if is_finalizing or self._is_far_behind(finality):
                return self._get_proof_block(number, finality), False
        if not is_appending:
            return tip_block, False
        lagging_block = self._find_lagging_block(tip_block + RETAINED_HASH_COUNT)
        return min(last_block, max(tip_block + lookahead_count, lagging_block + 1)), True

    def get_final_block(self) -> int:
        finality = self._resolve_finality(self.choice.line[0].head) if self.choice.line else None
        return min(finality.backfill_end_block if finality else 0, get_end_block(*self._state.definitions))

    def is_handover_due(self) -> bool:
        choice, tip_block = self.choice, self._state.blocks[-1].number
        if not choice.line or choice.line[0].branch.number - tip_block <= self._get_handover_limit():
            return False
        finality = self._resolve_finality(choice.line[0].head)
        return self.finality.is_requested or (finality is not None and self._is_far_behind(finality))

    def plan_handover(self) -> tuple[Candidate, Finality] | None:
        """Return a head with which the finalized blocks above the tip can go to the workers now."""
        is_due = self.is_handover_due() and not self.finality.is_requested
        for item in sorted(self.choice.line, key=_is_absent) if is_due else ():
            finality = self._resolve_safe_finality(item, self._state.blocks[-1].number)
            if finality is not None and self._is_far_behind(finality):
                return item, finality
        return None

    def get_rollback_target(self) -> Candidate:
        """Return the followed head, as shown by an endpoint that answers if there is one."""
        line = self.choice.line
        return min((item for item in line if item.branch.number == line[0].branch.number), key=_is_absent)

    def decide_dispute(self) -> list[Operation]:
        state, choice, now = self._state, self.choice, self._now
        if choice.first_disputed_block < state.first_disputed_block:
            return [DisputeBlocks(choice.first_disputed_block)]
        self._is_dispute_inherited &= state.first_disputed_block < MAX_BLOCK
        if state.first_disputed_block == MAX_BLOCK or choice.first_disputed_block < MAX_BLOCK:
            return []
        if now - self._discard_time < CONTEST_SECONDS:
            return []
        finalized_block = state.finalized_block or 0
        heads = [
            h for h, branch in choice.line if branch.ancestor_block >= finalized_block and not h.is_assumed
        ]
        if not heads or any(
            branch.missing
            and branch.ancestor is None
            and (branch.missing.number <= state.blocks[-1].number or now - head.first_time > LINK_SECONDS)
            for head, branch in choice.unlinked
        ):
            return []
        # The node that caused the dispute of an earlier term is unknown, and polls may have missed it.
        ready_time = min(head.source.ready_time for head in heads)
        has_grown = heads[0].first_time > ready_time + MAX_LAG_SECONDS
        is_early = now - ready_time < CONTEST_SECONDS or not all(item.last_head for item in self.sources)
        if self._is_dispute_inherited and is_early and not has_grown:
            return []
        return [DisputeBlocks(MAX_BLOCK)]

    def decide_report(self, new_hashes: dict[int, bytes]) -> list[Operation]:
        """Return the news about the head and finality, for an entry that appends `new_hashes`."""
        state, choice, lead, poll = self._state, self.choice, self.choice.lead, self.choice.poll
        if lead is None or poll is None or self._is_holding() or not self._is_past_lagging_backend(lead):
            return []
        tip_block = state.blocks[-1].number
        hidden = (branch.linked_block for _, branch in choice.line if branch.gap)
        number = min(tip_block + len(new_hashes), lead.branch.linked_block, choice.last_shared_block, *hidden)
        if number > tip_block and lead.branch.hashes.get(number) != new_hashes[number]:
            number = tip_block
        silent_labels = tuple(source.label for source in self.sources if source.is_silent)
        # A gateway that splits batches can send the read for a shortcut to a backend on a fork.
        is_linked = not self._is_catching_up(lead) or number >= get_end_block(*state.definitions)
        confirmed_block = number if is_linked else min(number, state.finalized_block or 0)
        report = ReportHead(lead.branch.number, confirmed_block, poll.after_sequence, silent_labels)
        operations: list[Operation] = [] if report == state.confirmation else [report]
        if choice.last_shared_block == MAX_BLOCK:
            self._confirming_poll = poll
        item = next(
            (i for i in choice.line if _is_checked(i) and i.head.last_time < choice.barrier_time), None
        )
        item = item if self.finality.is_due else None
        finality = item and self._resolve_safe_finality(item, tip_block + len(new_hashes))
        if item is None or finality is None or self._is_far_behind(finality, len(new_hashes)):
            return operations and operations + self._advance_base(state.finalized_block or 0, new_hashes)
        self.finality.is_due = False
        finalized = self.decide_finalize(item.head.header, finality, new_hashes)
        last_block = state.finalized_block or 0
        if finalized or finality.finalized is None or finality.finalized.number < finality.backfill_end_block:
            last_block = min(finality.backfill_end_block, tip_block + len(new_hashes))
        return operations + finalized + self._advance_base(last_block, new_hashes)

    def decide_finalize(
        self, head: BlockHeader, finality: Finality, hashes: dict[int, bytes]
    ) -> list[Operation]:
        """`hashes` are those that the same log entry adds."""
        state = self._state
        if finality.finalized is None:
            return []
        number, block_hash, mode = finality.finalized
        if block_hash and (hashes.get(number) or state.get_block_hash(number)) not in (None, block_hash):
            return []
        last_block = max(
            min(number, max(hashes) if hashes else state.blocks[-1].number), state.finalized_block or 0
        )
        if last_block == state.finalized_block and mode <= state.finality_mode:
            return []
        return [Finalize(last_block, mode, head.number, block_hash if number == last_block else None)]

    def _advance_base(self, last_block: int, new_hashes: dict[int, bytes]) -> list[Operation]:
        state = self._state
        if last_block <= (state.backfill_end_block or 0):
            return []
        covered = min(map(self.find_first_missing, state.definitions)) - 1
        lag_limit = MAX_BACKFILL_LAG_BLOCKS if state.pending_definition else self._get_lag_limit()
        if last_block - covered <= lag_limit:
            last_block = min(last_block, covered)
        last_block = min(last_block, self._get_max_base_block())
        if last_block <= (state.backfill_end_block or 0):
            return []
        return [
            SetBase(
                BlockId(last_block, new_hashes.get(last_block) or state.get_block_hash(last_block) or b"")
            )
        ]

    def _is_holding(self) -> bool:
        is_fresh = self._now - self._confirming_poll.start_time < HOLD_SECONDS
        return is_fresh and self.choice.last_shared_block < MAX_BLOCK

    def _is_catching_up(self, item: Candidate) -> bool:
        """Tell whether blocks are to be appended that only a shortcut ties to `item`."""
        is_complete = self._state.blocks[-1].number >= get_end_block(*self._state.definitions)
        return item.branch.gap is not None and self.is_following and not is_complete

    def _is_past_lagging_backend(self, item: Candidate) -> bool:
        max_block = self._state.blocks[-1].number + RETAINED_HASH_COUNT
        return (
            not self._is_catching_up(item) or self._find_lagging_block(max_block) < item.branch.linked_block
        )

    def _find_lagging_block(self, max_block: int) -> int:
        return max(source.find_lagging_block(max_block, self._now) for source in self.sources)

    def _resolve_finality(self, head: ShownHead) -> Finality | None:
        indexes = {item.head.source.endpoint_index for item in self.choice.line} | {
            head.source.endpoint_index
        }
        return self.finality.resolve_finality(indexes, head.header.number)

    def _resolve_safe_finality(self, item: Candidate, tip_block: int) -> Finality | None:
        """Return the finality of `item`, unless it may be on another branch than that through `tip_block`."""
        choice, (head, branch) = self.choice, item
        is_usable = choice.lead is not None and head.last_time < choice.barrier_time and _is_checked(item)
        if not is_usable or branch.linked_block < tip_block:
            return None
        finality = self._resolve_finality(head)
        max_block = min(choice.last_final_block, self._state.first_disputed_block - 1, branch.number)
        if finality is None or finality.backfill_end_block > max_block:
            return None
        is_tip_final = (
            finality.backfill_end_block <= tip_block or (self._state.finalized_block or 0) >= tip_block
        )
        if not (is_far_behind := self._is_far_behind(finality)) and is_tip_final:
            return finality
        # A check that has ended after the poll may show the finality of a branch that has replaced this one.
        is_ordered = is_far_behind or finality.time <= head.last_time
        is_linked = self.is_stuck or branch.linked_block >= self._get_proof_block(branch.number, finality)
        return finality if is_ordered and is_linked else None

    def _get_proof_block(self, head_block: int, finality: Finality) -> int:
        """Return the block from which parent hashes must lead to the tip before that is finalized.

        It is the finalized block, or lies above the highest head of a backend that has stopped on a fork: its
        reorg replaced the tip, and at most `RETAINED_HASH_COUNT` finalized blocks.
        """
        tip_block, finalized = self._state.blocks[-1].number, finality.finalized
        if is_deep_reorg(self._state, tip_block - 1):
            return min(head_block, tip_block + 1)
        last_block = tip_block + head_block - finality.backfill_end_block + RETAINED_HASH_COUNT
        if finalized is not None and finalized.hash is not None and finalized.number > tip_block:
            last_block = min(last_block, max(finalized.number, tip_block + MIN_PROOF_BLOCKS))
        return min(head_block, last_block)

    def _get_lag_limit(self) -> int:
        """Beside a pending config, the workers may first wait a minute for the admission of its sources."""
        is_changing = self._state.definition is not None and self._state.pending_definition is not None
        return 0 if self.is_stuck else max(self._lag_limit, MAX_BACKFILL_LAG_BLOCKS * is_changing)

    def _get_handover_limit(self) -> int:
        if self.is_following:
            return max(self._get_lag_limit(), 0 if self.is_stuck else self._count_dense_blocks())
        return 0 if self.is_base_disputed else MAX_BACKFILL_LAG_BLOCKS

    def _count_dense_blocks(self) -> int:
        """Return the backlog of a dense chain that the follower reads sooner than the workers would start."""
        tip_block, rate = self._state.blocks[-1].number, max(source.rate for source in self.sources)
        records = self._state.get_records(RecordKind.EVENTS, tip_block, tip_block)
        density = max(
            (item.row_count / (item.last_block + 1 - item.first_block) for item in records), default=0
        )
        if density < MIN_DENSE_BLOCK_ROWS:
            return 0
        return int(min(MAX_DENSE_BACKLOG_ROWS / density, DENSE_BACKLOG_SECONDS * rate / CALLS_PER_BLOCK))

    def _is_far_behind(self, finality: Finality, new_block_count: int = 0) -> bool:
        """Whether the blocks through `finality.backfill_end_block` go to the workers."""
        state = self._state
        last_block = min(finality.backfill_end_block, get_end_block(*state.definitions))
        is_far = last_block > state.blocks[-1].number + new_block_count + self._get_handover_limit()
        return is_far and self._get_max_base_block() == MAX_BLOCK

    def _get_max_base_block(self) -> int:
        """The base stays below the blocks that the follower has yet to index, if workers may get them wrong.

        Those are blocks with rejected logs, and those that a stopped backend may have on another branch.
        """
        state = self._state
        lagging_block = self._find_lagging_block(state.blocks[-1].number + RETAINED_HASH_COUNT)
        last_block = max(state.header_chain.last_rejected_block, lagging_block)
        blocks = [
            number
            for definition in state.definitions
            if last_block > 0 and (definition is state.definition or self.can_index(definition))
            if (number := self.find_first_missing(definition)) <= min(last_block, get_end_block(definition))
        ]
        return min(blocks) - 1 if blocks else MAX_BLOCK


def _is_absent(item: Candidate) -> bool:
    return item.head.source.is_silent or item.head.source.is_overdue


def _is_checked(item: Candidate) -> bool:
    return item.branch.is_stored or item.head.first_time <= item.head.source.identified_time
