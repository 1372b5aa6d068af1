"""The head follower. It turns polls of `latest` into commits, with no I/O and no clock.

`handle_observation` is a generator: it yields commands and is sent their results.

Rules:

- Only a different hash at a known height proves a reorg. A lower head proves and confirms nothing.
- A rollback is committed as soon as the ancestor is known, before any log of the new branch is fetched.
- A block is appended only if `LinkVerifier` finds that it follows the tip, and its logs have its hash.
- A block that was read by number is stored, confirmed or finalized only if it is tied to the observed head.
- A poll stores and confirms nothing while `RivalHeads` finds that it may come from a stopped backend.
- A poll confirms nothing while `BranchDisputes` finds that a node shows another branch, which may be right.
- A catch-up confirms its blocks only once they link to the head.
- Finalized blocks that the follower has not reached go to the workers: it raises the base above them.
  Blocks whose logs it has failed to verify, for any reason, never do: the workers' checks are weaker.
- While the workers have a backlog nobody can read the head, so the follower only tracks finality.
"""

import contextlib
from collections.abc import Sequence

from chainfill.coordinator.head.block_search import (
    MAX_RELINK_ROUNDS,
    BlockUnchangedError,
    confirm_ancestors,
    fetch_block_hash,
    fetch_branch_hashes,
    fetch_retained_header,
    find_first_header,
)
from chainfill.coordinator.head.branch_disputes import BranchDisputes
from chainfill.coordinator.head.commands import (
    Commit,
    FetchAncestors,
    FetchHeaders,
    InconsistentEndpointError,
    IndexBlocks,
    Observation,
    Steps,
    fetch_headers,
    require_headers,
)
from chainfill.coordinator.head.descendant_verifier import DescendantVerifier
from chainfill.coordinator.head.endpoint_views import EndpointView
from chainfill.coordinator.head.finality import Finality, FinalityCheck, FinalityResolver
from chainfill.coordinator.head.link_verifier import LinkVerifier, PendingLinkError
from chainfill.coordinator.head.low_heads import LowHeads
from chainfill.coordinator.head.reorg_planner import ReorgPlanner
from chainfill.coordinator.head.rival_heads import RivalHeads
from chainfill.coordinator.scheduling.gaps import Gap, find_gap, list_timelines
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import RETAINED_HASH_COUNT
from chainfill.metastore.manifest import (
    AddCheckpoint,
    AppendBlocks,
    BlockId,
    RecordKind,
    RejectLogs,
    ReportHead,
    SetBase,
    SetEndBlock,
)
from chainfill.metastore.operations import Finalize, Operation
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

INITIAL_BLOCKS_PER_STEP = 16
"""Only a failure makes a step smaller, since each step costs about five calls besides its headers."""
MAX_BLOCKS_PER_STEP = 512
MAX_LIVE_BLOCKS_PER_STEP = 128
MAX_BLOCKS_PER_LOG_STEP = 4_096
MAX_LOGS_PER_STEP = 100_000
MAX_LOG_STEP_GROWTH = 8
"""A range of logs costs the same calls whatever its length, so a catch-up fetches them in longer steps."""
STEP_SECONDS = 1.0
"""A step commits all of its blocks or none, and no reorg is seen during it, so it has to be short."""
CATCH_UP_SPEED = 4
"""However long it takes, a step that is behind covers this many times the blocks mined during the last."""
PENDING_BLOCKS_PER_STEP = 16
"""Keeps the active definition's confirmations fresh while a pending one catches up."""
MAX_FOLLOWER_LAG_BLOCKS = 32
LAG_LIMIT_GROWTH = 4
MAX_LAG_LIMIT = 8_192
"""The chain grows while the follower waits for the workers. So each handover raises the limit for the next,
until the follower has reached the head."""
MAX_BACKFILL_LAG_BLOCKS = 512
"""The base rises in such steps during a backfill: each step costs tasks, and discovery has to reach it."""


class UnverifiedLogsError(RpcError):
    """The follower has had the headers of some blocks, but could not read or verify their logs."""


class HeadFollower:
    def __init__(self, state: ChainState, endpoint_labels: Sequence[str]) -> None:
        self.views = [EndpointView(label) for label in endpoint_labels]
        self.is_behind = False
        """More blocks can be fetched at once, with no wait for the next poll."""
        self.is_base_disputed = False
        """The workers get no calls until the base rises above the head of a backend that is on a fork."""
        self.finality = FinalityResolver(state, len(self.views))
        self.disputes = BranchDisputes(state, len(self.views))
        self._state = state
        self._step_size = INITIAL_BLOCKS_PER_STEP
        self._log_step_size = MAX_LIVE_BLOCKS_PER_STEP
        self._lag_limit = MAX_FOLLOWER_LAG_BLOCKS
        self._is_link_pending = False
        self._deferred_headers: list[BlockHeader] = []
        """Of appended blocks whose logs are not fetched yet."""
        self._links = LinkVerifier(state)
        self._rivals = RivalHeads(state)
        self._low_heads = LowHeads(state, self.views, self.disputes)
        self._descendants = DescendantVerifier(state, self._links, self._rivals)
        self._reorgs = ReorgPlanner(state, self.views, self._rivals, self.disputes)

    @property
    def is_verifying_tip(self) -> bool:
        """The next step reads headers above the tip, and appends none."""
        return self._descendants.pending_finality is not None

    def can_index(self, definition: ChainDefinition) -> bool:
        """Blocks above the base can be filtered only when all children through the base are known."""
        backfill_end_block = self._state.backfill_end_block
        if backfill_end_block is None or (
            definition.end_block is not None and definition.end_block <= backfill_end_block
        ):
            return False
        return self._state.coverage.get_frontier(definition, -1) >= backfill_end_block

    def get_contest_reason(self, now: float) -> str | None:
        return self._reorgs.get_contest_reason(now)

    def list_current_definitions(self, head_block: int) -> list[ChainDefinition]:
        """Return the definitions that are indexed through the tip, and need the blocks up to `head_block`."""
        return [
            definition
            for definition in filter(self.can_index, self._state.definitions)
            if self._state.blocks[-1].number < self._find_first_missing(definition)
            and head_block <= _get_end_block(definition)
        ]

    def is_far_behind(self, finalized_block: int, is_following: bool = True) -> bool:
        """Whether the blocks through `finalized_block` go to the workers."""
        last_block = min(finalized_block, self._get_end_block())
        backfill_lag_limit = 0 if self.is_base_disputed else MAX_BACKFILL_LAG_BLOCKS
        lag_limit = self._get_lag_limit() if is_following else backfill_lag_limit
        is_far = last_block > self._state.blocks[-1].number + lag_limit
        return is_far and self._get_max_base_block() == MAX_BLOCK

    def list_new_blocks(self, head_block: int) -> range:
        """Return the blocks that the next step appends, if they continue the stored branch."""
        first_block = self._state.blocks[-1].number + 1
        return range(first_block, min(head_block, self._get_end_block()) + 1)[: self._step_size]

    def record_log_fetch(self, block_count: int, log_count: int, seconds: float) -> None:
        growth = min(
            MAX_LOG_STEP_GROWTH, MAX_LOGS_PER_STEP / max(1, log_count), STEP_SECONDS / max(1e-3, seconds)
        )
        self._log_step_size = min(MAX_BLOCKS_PER_LOG_STEP, int(block_count * growth))

    def record_step(self, seconds: float, has_failed: bool) -> None:
        has_failed &= not self._is_link_pending  # No smaller step would shorten that wait.
        if self.is_verifying_tip and not has_failed:
            return
        if has_failed:
            self._log_step_size = 0
        if has_failed or seconds > 2 * STEP_SECONDS:
            self._step_size = max(1 if has_failed else INITIAL_BLOCKS_PER_STEP, self._step_size // 2)
        elif seconds < STEP_SECONDS and (self.is_behind or self._step_size < INITIAL_BLOCKS_PER_STEP):
            self._step_size = min(MAX_BLOCKS_PER_STEP, 2 * self._step_size)
        elif not self.is_behind:
            self._step_size = min(self._step_size, MAX_LIVE_BLOCKS_PER_STEP)

    def record_suspended_head(self, endpoint_index: int, head: BlockHeader, now: float) -> None:
        """Record a head on the stored branch whose blocks are left to another endpoint."""
        self.views[endpoint_index].observe(head, self._is_outdated(head), now)
        self.views[endpoint_index].is_suspended = True

    def record_other_chain_id(self, endpoint_index: int, now: float) -> None:
        self.views[endpoint_index].head = None
        self.disputes.histories[endpoint_index].entries.clear()
        self._reorgs.deep_conflicts.record_other_chain_id(endpoint_index, now)

    def shows_new_branch(self, head: BlockHeader) -> bool:
        tip = self._state.tip
        is_conflict = self._state.get_block_hash(head.number) not in (None, head.hash)
        if tip is not None and head.number == tip.number + 1 and not self._links.has_broken_links:
            is_conflict = head.parent_hash != tip.hash
        return is_conflict and not self._reorgs.is_abandoned(head)

    def record_superseded_head(self, endpoint_index: int, head: BlockHeader, now: float) -> None:
        """Record the head of a poll that gets no step, since it may be a rival of later polls."""
        self._rivals.record_heads(endpoint_index, [head], now)

    def handle_observation(self, observation: Observation, is_following: bool) -> Steps[None]:
        self._is_link_pending = False
        self._reorgs.deep_conflicts.is_following = is_following
        try:
            yield from self._follow_head(observation, is_following)
        except PendingLinkError:
            self._is_link_pending = True
            raise

    def _follow_head(self, observation: Observation, is_following: bool) -> Steps[None]:
        state, head = self._state, observation.head
        view = self.views[observation.endpoint_index]
        view.is_suspended, view.rival_head, view.dispute_reason = False, None, None
        heads = filter(None, (*observation.sampled_heads, head))
        self._rivals.record_heads(observation.endpoint_index, heads, observation.monotonic_time)
        if self.is_behind and not self.is_verifying_tip and head is not None and view.head is not None:
            min_step_size = CATCH_UP_SPEED * (head.number - view.head.number)
            self._step_size = max(self._step_size, min(min_step_size, MAX_BLOCKS_PER_STEP))
        view.observe(head, head is not None and self._is_outdated(head), observation.monotonic_time)
        self.is_behind = False
        if head is None or observation.branch_epoch != state.branch_epoch:
            return
        if not all(other.has_been_polled for other in self.views):
            self.is_behind = state.tip is None
            return
        is_stale = any(view.is_stale_relative_to(other) for other in self.views)
        finality = None
        if observation.finality is not None:
            self.finality.record_check(observation.endpoint_index, observation.finality)
            if not is_stale:
                check = yield from self._complete_check(observation.finality, head)
                finality = self.finality.resolve_finality(check, head.number)
        report = ReportHead(head.number, None, observation.after_sequence)
        if (tip := state.tip) is None:
            if finality is not None and (yield from self._reorgs.check_first_endpoint(observation)):
                yield Commit([*(yield from self._extend_backfill(head, finality)), report])
                if any(source.factories for item in state.definitions for source in item.sources):
                    # The base may trail by this much when discovery ends.
                    self._lag_limit = MAX_BACKFILL_LAG_BLOCKS
            return

        finality = finality or self._descendants.pending_finality
        if finality is not None and finality.backfill_end_block > head.number:
            finality = None
        is_far_behind = finality is not None and self.is_far_behind(finality.backfill_end_block, is_following)
        headers: list[BlockHeader] = []
        needs_headers = is_following and not (is_far_behind or is_stale)
        is_rejected = view.rejection_reason is not None
        if needs_headers and not is_rejected:
            headers = yield from self._fetch_new_headers(observation)
        if not (yield from self._check_branch(observation, headers, is_stale)):
            return
        if is_stale or head.number < tip.number:
            return
        if needs_headers and is_rejected:
            # A stopped backend may have served the tip, so only these show that the stored branch has grown.
            headers = yield from self._fetch_new_headers(observation)

        is_contested = self._reorgs.get_contest_reason(observation.monotonic_time, headers) is not None
        rival = yield from self._rivals.find_rival(observation, headers, self._reorgs.get_contest)
        view.rival_head = rival.head if rival else None
        if (rival and not rival.allows_append) or (is_contested and head.number == tip.number):
            yield Commit([report])
            return

        yield from self._save_end_block_hash()
        if is_far_behind:
            assert finality is not None
            if not (yield from self._verify_descendants(observation, finality, report)):
                return
            yield Commit([*(yield from self._extend_backfill(head, finality)), report])
            if is_following:
                self._raise_lag_limit()
            return
        yield from self._links.verify_links(
            tip, headers, observation.endpoint_index, observation.monotonic_time
        )
        last = BlockId(headers[-1].number, headers[-1].hash) if headers else tip
        if headers and (yield from self._reorgs.is_new_block_replaced(view, last)):
            yield Commit([report])
            return
        is_linked = last.hash in (head.hash, head.parent_hash)
        if last.number > (state.finalized_block or 0) and not is_linked:
            if finality is not None and finality.backfill_end_block > last.number:
                if headers:
                    finality = None  # Later steps link these blocks to the finalized one.
                elif not (yield from self._verify_descendants(observation, finality, report)):
                    return
            yield from confirm_ancestors([last])
        # A gateway may split batches, so only the later steps of a catch-up show its branch.
        awaits_link = (
            bool(headers) and not is_linked and last.number < min(head.number, self._get_end_block())
        )
        if not awaits_link:
            self.disputes.record_linked_head(head, observation.monotonic_time)
            yield from self._reorgs.deep_conflicts.resolve_dispute(observation)
        if dispute := (
            yield from self.disputes.find_dispute(observation, headers, self._links.has_broken_links)
        ):
            label = self.views[dispute.endpoint_index].label
            view.dispute_reason = f"{label} is on another branch at block {dispute.head.number}"
        # New blocks end a contest, unless their endpoint has had them since its first poll.
        if (view.has_advanced or not is_contested) and not (awaits_link or rival or dispute):
            report = ReportHead(head.number, last.number, observation.after_sequence)
        if is_following:
            yield from self._extend(head, report, headers, finality)
        else:
            yield Commit([*self._advance_finality(head, finality, [], self._get_max_base_block()), report])

    def _complete_check(self, check: FinalityCheck, head: BlockHeader) -> Steps[FinalityCheck]:
        """Replace a failed check by another endpoint's finalized block, if it is an ancestor of `head`."""
        tags = [] if check.header else self.finality.list_new_tags(head.number)
        with contextlib.suppress(RpcError):
            hashes = (yield from fetch_branch_hashes([tag.number for tag in tags])) if tags else {}
            return next((FinalityCheck(tag) for tag in tags if hashes.get(tag.number) == tag.hash), check)
        return check

    def _verify_descendants(
        self, observation: Observation, finality: Finality, report: ReportHead
    ) -> Steps[bool]:
        """Return whether the tip may be finalized. If not, the next poll goes on with the verification."""
        if (yield from self._descendants.verify_step(observation, finality, self._step_size == 1)):
            return True
        yield Commit([report])
        self.is_behind = True
        return False

    def _check_branch(
        self, observation: Observation, headers: list[BlockHeader], is_stale: bool
    ) -> Steps[bool]:
        """Tell whether the endpoint is on the stored branch. If it is not, a reorg may be committed."""
        state, head, view = self._state, observation.head, self.views[observation.endpoint_index]
        assert head is not None
        height = min(head.number, state.blocks[-1].number)
        stored_hash = state.get_block_hash(height) or b""
        if not (stored_hash or (yield from self._low_heads.is_on_other_branch(observation))):
            return False
        child = headers[0] if headers else head
        # The search for an ancestor reads the tip by number anyway, so a new conflict can skip that here.
        trusts_parent_hash = not (is_stale or self._links.has_broken_links) and view.conflict_time is None
        if head.number == height:
            block_hash = head.hash
        elif child.number == height + 1 and (child.parent_hash == stored_hash or trusts_parent_hash):
            block_hash = child.parent_hash
        elif header := (yield from fetch_retained_header(height)):
            block_hash = header.hash
        elif (yield from fetch_block_hash(height)) == stored_hash:
            block_hash = stored_hash
        else:
            raise InconsistentEndpointError(f"block {height} is not available")
        conflict: BlockId | None = BlockId(height, block_hash)
        if block_hash == stored_hash:
            conflict = yield from self._links.find_conflict(head.number)
        if conflict is not None:
            if view.conflict_time is None:
                view.conflict_time = observation.monotonic_time
            if is_stale or not stored_hash:  # Only a stored hash proves a reorg.
                yield from self._reorgs.record_conflict(observation, conflict)
                yield from self._reorgs.check_stale_fork(observation, conflict)
                return False
            try:
                self.is_behind = yield from self._reorgs.resolve_conflict(observation, conflict)
                return False
            except BlockUnchangedError:
                if not trusts_parent_hash or child.number != height + 1:
                    raise
        view.conflict_time = view.rejection_reason = None
        if height >= (state.finalized_block or 0):
            view.agreement_time = observation.monotonic_time
            yield from self._reorgs.deep_conflicts.resolve_dispute(observation)
        return True

    def _get_lag_limit(self) -> int:
        """A block whose header fails in every step goes to the workers, who need none, once it is final."""
        return self._lag_limit if self._step_size > 1 else 0

    def _raise_lag_limit(self) -> None:
        self._lag_limit = min(LAG_LIMIT_GROWTH * self._lag_limit, MAX_LAG_LIMIT)

    def _get_max_base_block(self) -> int:
        """The base stays below the blocks that the follower has yet to index, if workers may get them wrong.

        Those are blocks with rejected logs, and those that a stopped backend may have on another branch.
        """
        state = self._state
        stopped_block = self._rivals.get_stopped_block(state.blocks[-1].number + RETAINED_HASH_COUNT)
        last_block = max(state.header_chain.last_rejected_block, stopped_block)
        blocks = [
            number
            for definition in state.definitions
            if definition is state.definition or self.can_index(definition)
            if (number := self._find_first_missing(definition)) <= min(last_block, _get_end_block(definition))
        ]
        return min(blocks) - 1 if blocks else MAX_BLOCK

    def _save_end_block_hash(self) -> Steps[None]:
        """A lowered `end_block` may have no stored hash. After a failure the next poll retries."""
        state = self._state
        end_block = state.definitions[0].end_block
        if end_block is None or end_block > state.blocks[-1].number or state.get_watermark_hash(end_block):
            return
        with contextlib.suppress(RpcError):
            (header,) = yield from fetch_headers([end_block])
            yield from confirm_ancestors([BlockId(end_block, header.hash)])
            yield Commit([SetEndBlock(BlockId(end_block, header.hash))])

    def _is_outdated(self, head: BlockHeader) -> bool:
        tip = self._state.tip
        if (
            tip is not None
            and head.number < tip.number
            and self._state.get_block_hash(head.number) in (None, head.hash)
        ):
            return True
        return self._reorgs.is_abandoned(head)

    def _extend_backfill(self, head: BlockHeader, finality: Finality) -> Steps[list[Operation]]:
        """Hand the blocks through `finality.backfill_end_block` to the workers, and start a new run there."""
        tip, finalized = self._state.tip, finality.finalized
        number = min(finality.backfill_end_block, self._get_end_block())
        operations: list[Operation] = []
        blocks = [] if tip is None else [tip]
        if header := (yield from fetch_retained_header(number)):
            base = BlockId(number, header.hash)
            if checkpoint := (yield from fetch_retained_header(max(0, number - RETAINED_HASH_COUNT))):
                blocks.append(BlockId(checkpoint.number, checkpoint.hash))
                operations.append(AddCheckpoint(blocks[-1]))
        elif tip is None and not (finalized and finalized.hash and finalized.number == number):
            first = yield from find_first_header(number, head)
            base = BlockId(first.number - 1, first.parent_hash)
        else:
            raise InconsistentEndpointError(f"block {number} is not available")
        # No parent hash links the new run to the old one, so the branch must be the same afterwards.
        is_changed = finalized and finalized.number == base.number and finalized.hash not in (None, base.hash)
        if is_changed or (tip is not None and (yield from fetch_block_hash(tip.number)) != tip.hash):
            raise InconsistentEndpointError(f"block {base.number} changed during the poll")
        yield from confirm_ancestors([*blocks, base])
        operations.append(SetBase(base, header is None or header.is_skipped))
        return operations + self._finalize_blocks(head, finality, {base.number: base.hash})

    def _fetch_new_headers(self, observation: Observation) -> Steps[list[BlockHeader]]:
        head = observation.head
        assert head is not None
        blocks = self.list_new_blocks(head.number)
        numbers = range(blocks.start, min(blocks.stop, head.number))
        found = (yield FetchAncestors(numbers)) if numbers else []
        headers = require_headers(
            numbers, (yield from self._rivals.relink_headers(observation, numbers, found))
        )
        headers = [*headers, head] if head.number in blocks else headers
        self.disputes.record_headers(headers)
        return headers

    def _extend(
        self, head: BlockHeader, report: ReportHead, headers: list[BlockHeader], finality: Finality | None
    ) -> Steps[None]:
        state = self._state
        tip_number = state.blocks[-1].number + len(headers)
        operations: list[Operation] = (
            [AppendBlocks(tuple(header.hash for header in headers))] if headers else []
        )
        operations.append(report)
        failure = None
        work = self._find_gap(tip_number)
        has_more_headers = tip_number < min(head.number, self._get_end_block())
        if work is not None and has_more_headers and self._can_defer(work[1], tip_number, finality):
            self._deferred_headers += headers
        elif work is not None:
            try:
                operations += yield from self._index_gap(*work, headers)
            except RpcError as error:
                failure = error
        max_base_block = self._get_max_base_block()
        if isinstance(failure, UnverifiedLogsError) and work is not None:
            operations.append(RejectLogs(tip_number))
            max_base_block = min(max_base_block, work[1].first_block - 1)
        yield Commit(operations + self._advance_finality(head, finality, headers, max_base_block))
        if failure is not None:
            raise failure
        if work is not None and work[0] is state.definition:
            # On a fast chain every poll has new blocks, which would starve the pending definition.
            work = self._find_gap(tip_number, len(headers))
            if work is not None and work[0] is state.pending_definition:
                try:
                    yield Commit((yield from self._index_gap(*work, [])))
                except UnverifiedLogsError:
                    yield Commit([RejectLogs(tip_number)])
                    raise
        self.is_behind = has_more_headers or self._find_gap(tip_number) is not None
        # The chain has grown during a long step, so only a short one shows that the head is reached.
        block_count = 0 if work is None else work[1].last_block + 1 - work[1].first_block
        if not self.is_behind and max(block_count, len(headers)) <= MAX_FOLLOWER_LAG_BLOCKS:
            self._lag_limit = MAX_FOLLOWER_LAG_BLOCKS

    def _can_defer(self, gap: Gap, tip_number: int, finality: Finality | None) -> bool:
        """Whether the logs of `gap` can wait for those of the next headers."""
        finalized_block = finality.backfill_end_block if finality else self._state.finalized_block or 0
        return finalized_block < gap.first_block and tip_number + 1 - gap.first_block < self._log_step_size

    def _find_gap(self, tip_number: int, new_block_count: int = 0) -> tuple[ChainDefinition, Gap] | None:
        state = self._state
        assert state.backfill_end_block is not None
        for definition in filter(self.can_index, state.definitions):
            timelines = list_timelines(definition, RecordKind, [state.coverage])
            first_block = self._find_first_missing(definition)
            step_size = max(self._step_size, self._log_step_size)
            if definition is state.pending_definition:
                step_size = min(step_size, PENDING_BLOCKS_PER_STEP) + new_block_count
            last_block = min(tip_number, first_block + step_size - 1, _get_end_block(definition))
            if first_block <= last_block:
                timelines = [timeline._replace(start_block=0) for timeline in timelines]
                return definition, find_gap(timelines, first_block, last_block)
        return None

    def _find_first_missing(self, definition: ChainDefinition) -> int:
        state = self._state
        assert state.backfill_end_block is not None
        timelines = list_timelines(definition, RecordKind, [state.coverage])
        return min(timeline.find_unclaimed(state.backfill_end_block + 1) for timeline in timelines)

    def _index_gap(
        self, definition: ChainDefinition, gap: Gap, new_headers: list[BlockHeader]
    ) -> Steps[list[Operation]]:
        state = self._state
        numbers = range(gap.first_block, gap.last_block + 1)
        known = {
            header.number: header
            for header in self._deferred_headers
            if header.hash == state.get_block_hash(header.number)
        } | {header.number: header for header in new_headers}
        self._deferred_headers = [header for header in known.values() if header.number > gap.last_block]
        known |= yield from self._fetch_stored_headers([number for number in numbers if number not in known])
        headers = [known[number] for number in numbers]
        try:
            operations: list[Operation] = yield IndexBlocks(definition, gap, headers)
        except RpcError as error:
            raise UnverifiedLogsError(str(error)) from error
        return operations

    def _fetch_stored_headers(self, numbers: list[int]) -> Steps[dict[int, BlockHeader]]:
        """Ask again for those that a stopped backend has answered for another branch, or with null."""
        headers: dict[int, BlockHeader] = {}
        has_stopped_backend = self._rivals.get_stopped_block(MAX_BLOCK) >= min(numbers, default=0)
        for _ in range(MAX_RELINK_ROUNDS if has_stopped_backend else 1):
            found: list[BlockHeader | None] = (yield FetchHeaders(numbers)) if numbers else []
            for header in filter(None, found) if has_stopped_backend else require_headers(numbers, found):
                if header.hash == self._state.get_block_hash(header.number):
                    headers[header.number] = header
            if not (numbers := [number for number in numbers if number not in headers]):
                return headers
        raise InconsistentEndpointError(f"blocks from {numbers[0]} changed during the poll")

    def _finalize_blocks(
        self, head: BlockHeader, finality: Finality, new_hashes: dict[int, bytes]
    ) -> list[Operation]:
        """`new_hashes` are those that the same log entry adds."""
        state = self._state
        if finality.finalized is None:
            return []
        number, block_hash, mode = finality.finalized
        if block_hash and (new_hashes.get(number) or state.get_block_hash(number)) not in (None, block_hash):
            return []
        tip_number = max(new_hashes) if new_hashes else state.blocks[-1].number
        finalized_block = max(min(number, tip_number), state.finalized_block or 0)
        if finalized_block == state.finalized_block and mode <= state.finality_mode:
            return []
        return [
            Finalize(finalized_block, mode, head.number, block_hash if number == finalized_block else None)
        ]

    def _advance_finality(
        self,
        head: BlockHeader,
        finality: Finality | None,
        new_headers: list[BlockHeader],
        max_base_block: int,
    ) -> list[Operation]:
        state = self._state
        assert state.backfill_end_block is not None
        new_hashes = {header.number: header.hash for header in new_headers}
        operations: list[Operation] = []
        last_block = state.finalized_block or 0
        if finality is not None:
            operations = self._finalize_blocks(head, finality, new_hashes)
            is_stuck = finality.finalized is None or finality.finalized.number < finality.backfill_end_block
            if operations or is_stuck:
                last_block = min(finality.backfill_end_block, state.blocks[-1].number + len(new_headers))
        covered = min(self._find_first_missing(definition) for definition in state.definitions) - 1
        lag_limit = MAX_BACKFILL_LAG_BLOCKS if state.pending_definition else self._get_lag_limit()
        if last_block - covered <= lag_limit:
            last_block = min(last_block, covered)
        last_block = min(last_block, max_base_block)
        if last_block > state.backfill_end_block:
            block_hash = new_hashes.get(last_block) or state.get_block_hash(last_block)
            assert block_hash is not None
            operations.append(SetBase(BlockId(last_block, block_hash)))
        return operations

    def _get_end_block(self) -> int:
        return max(map(_get_end_block, self._state.definitions))


def _get_end_block(definition: ChainDefinition) -> int:
    return MAX_BLOCK if definition.end_block is None else definition.end_block
