"""The head follower. It turns polls of `latest` into commits, with no I/O and no clock.

`handle_observation` is a generator: it yields commands and is sent their results.

Rules:

- Only a different hash at a known height proves a reorg. A lower head proves and confirms nothing.
- A rollback is committed as soon as the ancestor is known, before any log of the new branch is fetched.
- A block is appended only if its parent hash is the tip's hash, and its logs are requested by hash.
- Finalized blocks that the follower has not reached go to the workers: it raises the base above them.
- While the workers have a backlog nobody can read the head, so the follower only tracks finality.
"""

import contextlib
from collections import deque
from collections.abc import Generator, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from chainfill.coordinator.head.endpoint_views import EndpointView
from chainfill.coordinator.head.finality import FinalityCheck, FinalityResolver, FinalizedBlock
from chainfill.coordinator.scheduling.gaps import Gap, find_gap, list_timelines
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    REORG_REASON,
    AppendBlocks,
    BlockId,
    ManifestEntry,
    RecordKind,
    ReportHead,
    SetEndBlock,
)
from chainfill.metastore.operations import Append, FetchContext, Finalize, Operation, Reorg
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.rpc.client import BlockHeader
from chainfill.rpc.errors import RpcError

INITIAL_BLOCKS_PER_STEP = 16
"""Only a failure makes a step smaller, since each step costs about five calls besides its headers."""
MAX_BLOCKS_PER_STEP = 512
STEP_SECONDS = 1.0
"""A step commits all of its blocks or none, and no reorg is seen during it, so it has to be short."""
CATCH_UP_SPEED = 4
"""However long it takes, a step that is behind covers this many times the blocks mined during the last."""
PENDING_BLOCKS_PER_STEP = 16
"""Keeps the active definition's confirmations fresh while a pending one catches up."""
MAX_FOLLOWER_LAG_BLOCKS = 32
MAX_BACKFILL_LAG_BLOCKS = 512
"""The base rises in such steps during a backfill: each step costs tasks, and discovery has to reach it."""
CONFLICT_SECONDS = 1.5
"""How long an endpoint must insist on a branch that was abandoned, or on a change below finality."""
SEARCH_FANOUT = 8

Result = TypeVar("Result")


@dataclass(frozen=True)
class Observation:
    endpoint_index: int
    head: BlockHeader | None
    """None when the poll failed."""
    after_sequence: int
    branch_epoch: int
    """Both as committed when the poll started."""
    monotonic_time: float
    unix_time: float
    finality: FinalityCheck | None
    """None when no check was due."""


@dataclass(frozen=True)
class FetchHeaders:
    """Result: a header or None for each block."""

    blocks: Sequence[int]


@dataclass(frozen=True)
class IndexBlocks:
    """Result: the records of the gap."""

    definition: ChainDefinition
    gap: Gap
    headers: list[BlockHeader]


@dataclass(frozen=True)
class Commit:
    """Refused if the branch epoch has changed since the observation."""

    operations: list[Operation]


Command = FetchHeaders | IndexBlocks | Commit
Steps = Generator[Command, Any, Result]


class InconsistentEndpointError(RpcError):
    """The answers of one poll come from different branches or backends. The next poll starts over."""


class HeadFollower:
    def __init__(self, state: ChainState, endpoint_count: int) -> None:
        self.views = [EndpointView() for _ in range(endpoint_count)]
        self.is_behind = False
        """More blocks can be fetched at once, with no wait for the next poll."""
        self._state = state
        self._step_size = INITIAL_BLOCKS_PER_STEP
        self._finality = FinalityResolver()
        self._abandoned_hashes: deque[bytes] = deque(maxlen=2048)

    def can_index(self, definition: ChainDefinition) -> bool:
        """Blocks above the base can be filtered only when all children through the base are known."""
        backfill_end_block = self._state.backfill_end_block
        if backfill_end_block is None or (
            definition.end_block is not None and definition.end_block <= backfill_end_block
        ):
            return False
        return self._state.coverage.get_frontier(definition, -1) >= backfill_end_block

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
        lag_limit = MAX_FOLLOWER_LAG_BLOCKS if is_following else MAX_BACKFILL_LAG_BLOCKS
        return last_block > self._state.blocks[-1].number + lag_limit

    def record_step(self, seconds: float, has_failed: bool) -> None:
        if has_failed or seconds > 2 * STEP_SECONDS:
            self._step_size = max(1 if has_failed else INITIAL_BLOCKS_PER_STEP, self._step_size // 2)
        elif seconds < STEP_SECONDS and (self.is_behind or self._step_size < INITIAL_BLOCKS_PER_STEP):
            self._step_size = min(MAX_BLOCKS_PER_STEP, 2 * self._step_size)
        elif not self.is_behind:
            self._step_size = min(self._step_size, 4 * INITIAL_BLOCKS_PER_STEP)

    def handle_observation(self, observation: Observation, is_following: bool) -> Steps[None]:
        state, head = self._state, observation.head
        view = self.views[observation.endpoint_index]
        if self.is_behind and head is not None and view.head is not None:
            min_step_size = CATCH_UP_SPEED * (head.number - view.head.number)
            self._step_size = max(self._step_size, min(min_step_size, MAX_BLOCKS_PER_STEP))
        view.observe(head, head is not None and self._is_outdated(head), observation.monotonic_time)
        self.is_behind = False
        if head is None or observation.branch_epoch != state.branch_epoch:
            return
        if not all(other.has_been_polled for other in self.views):
            self.is_behind = state.tip is None
            return
        is_outranked = any(view.is_stale_relative_to(other) for other in self.views)
        finalized = None
        if observation.finality is not None and not is_outranked:
            depth, now = state.definitions[-1].finality_depth, observation.monotonic_time
            finalized = self._finality.resolve_block(observation.finality, head.number, depth, now)
        report = ReportHead(head.number, None, observation.after_sequence)
        tip = state.tip
        if tip is None:
            if finalized is not None:
                yield Commit([*(yield from self._jump_to_finalized(finalized)), report])
            return

        if finalized is not None and finalized.number > head.number:
            finalized = None  # The head is the older of the two, and may be on an abandoned branch.
        height = min(head.number, tip.number)
        stored_hash = state.get_block_hash(height)
        if stored_hash is None:
            return
        is_far_behind = finalized is not None and self.is_far_behind(finalized.number, is_following)
        headers: list[BlockHeader] = []
        if is_following and not is_far_behind and not is_outranked:
            headers = yield from self._fetch_new_headers(head)
        current_hash = headers[0].parent_hash if headers else (yield from _fetch_hash(head, height))
        if current_hash != stored_hash:
            if view.conflict_time is None:
                view.conflict_time = observation.monotonic_time
            if not is_outranked:
                yield from self._handle_conflict(observation, BlockId(height, current_hash))
            return
        view.conflict_time = None
        if is_outranked or head.number < tip.number:
            return

        yield from self._save_end_block_hash()
        if is_far_behind:
            assert finalized is not None
            jump = yield from self._jump_to_finalized(finalized)
            yield Commit([*jump, report])
        elif is_following:
            yield from self._extend(observation, headers, finalized)
        else:
            yield Commit([*self._advance_finality(finalized, []), report])

    def _save_end_block_hash(self) -> Steps[None]:
        """A lowered `end_block` may have no stored hash. After a failure the next poll retries."""
        state = self._state
        end_block = state.definitions[0].end_block
        if end_block is None or end_block > state.blocks[-1].number or state.get_watermark_hash(end_block):
            return
        with contextlib.suppress(RpcError):
            (header,) = yield from _fetch_headers([end_block])
            yield Commit([SetEndBlock(BlockId(end_block, header.hash))])

    def _is_outdated(self, head: BlockHeader) -> bool:
        tip = self._state.tip
        if (
            tip is not None
            and head.number < tip.number
            and self._state.get_block_hash(head.number) in (None, head.hash)
        ):
            return True
        return head.hash in self._abandoned_hashes

    def _jump_to_finalized(self, finalized: FinalizedBlock) -> Steps[list[Operation]]:
        number, block_hash = finalized
        if block_hash is None or number > self._get_end_block():
            number = min(number, self._get_end_block())
            block_hash = (yield from _fetch_headers([number]))[0].hash
        return [Finalize(number, BlockId(number, block_hash))]

    def _fetch_new_headers(self, head: BlockHeader) -> Steps[list[BlockHeader]]:
        first_block = self._state.blocks[-1].number + 1
        last_block = min(head.number, self._get_end_block(), first_block + self._step_size - 1)
        if last_block < first_block:
            return []
        headers = yield from _fetch_headers(range(first_block, min(last_block + 1, head.number)))
        if last_block == head.number:
            headers.append(head)
        for index in range(1, len(headers)):
            if headers[index].parent_hash != headers[index - 1].hash:
                raise InconsistentEndpointError(f"block {headers[index].number} does not follow its parent")
        return headers

    def _extend(
        self, observation: Observation, headers: list[BlockHeader], finalized: FinalizedBlock | None
    ) -> Steps[None]:
        assert observation.head is not None
        state = self._state
        tip_number = state.blocks[-1].number + len(headers)
        operations: list[Operation] = (
            [AppendBlocks(tuple(header.hash for header in headers))] if headers else []
        )
        operations.append(ReportHead(observation.head.number, tip_number, observation.after_sequence))
        failure = None
        work = self._find_gap(tip_number)
        if work is not None:
            try:
                operations += yield from self._index_gap(*work, headers)
            except RpcError as error:
                failure = error
        yield Commit(operations + self._advance_finality(finalized, headers))
        if failure is not None:
            raise failure
        if work is not None and work[0] is state.definition:
            # On a fast chain every poll has new blocks, which would starve the pending definition.
            work = self._find_gap(tip_number, len(headers))
            if work is not None and work[0] is state.pending_definition:
                yield Commit((yield from self._index_gap(*work, [])))
        has_more_headers = tip_number < min(observation.head.number, self._get_end_block())
        self.is_behind = has_more_headers or self._find_gap(tip_number) is not None

    def _find_gap(self, tip_number: int, new_block_count: int = 0) -> tuple[ChainDefinition, Gap] | None:
        state = self._state
        assert state.backfill_end_block is not None
        for definition in filter(self.can_index, state.definitions):
            timelines = list_timelines(definition, RecordKind, [state.coverage])
            first_block = self._find_first_missing(definition)
            step_size = self._step_size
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
        context = FetchContext(definition.version, state.branch_epoch, gap.last_block)
        stored = yield from _fetch_headers(
            range(gap.first_block, min(gap.last_block, state.blocks[-1].number) + 1)
        )
        if any(header.hash != state.get_block_hash(header.number) for header in stored):
            raise InconsistentEndpointError(f"blocks from {gap.first_block} changed during the poll")
        headers = stored + [
            header for header in new_headers if gap.first_block <= header.number <= gap.last_block
        ]
        records: list[ManifestEntry] = yield IndexBlocks(definition, gap, headers)
        return [Append(record, context, is_head=True) for record in records]

    def _advance_finality(
        self, finalized: FinalizedBlock | None, new_headers: list[BlockHeader]
    ) -> list[Operation]:
        state = self._state
        assert state.backfill_end_block is not None and state.finalized_block is not None
        new_hashes = {header.number: header.hash for header in new_headers}

        def get_hash(number: int) -> bytes | None:
            return new_hashes.get(number) or state.get_block_hash(number)

        finalized_block = state.finalized_block
        if finalized is not None:
            number, block_hash = finalized
            if block_hash is None or get_hash(number) in (None, block_hash):
                finalized_block = max(
                    finalized_block, min(number, state.blocks[-1].number + len(new_headers))
                )
        covered = min(self._find_first_missing(definition) for definition in state.definitions) - 1
        lag_limit = MAX_BACKFILL_LAG_BLOCKS if state.pending_definition else MAX_FOLLOWER_LAG_BLOCKS
        if finalized_block - covered > lag_limit:
            covered = finalized_block
        backfill_end_block = min(finalized_block, covered)
        base_hash = get_hash(backfill_end_block)
        if backfill_end_block > state.backfill_end_block and base_hash is not None:
            return [Finalize(finalized_block, BlockId(backfill_end_block, base_hash))]
        return [Finalize(finalized_block)] if finalized_block > state.finalized_block else []

    def _handle_conflict(self, observation: Observation, conflict: BlockId) -> Steps[None]:
        assert observation.head is not None
        state = self._state
        assert state.finalized_block is not None
        conflict_time = self.views[observation.endpoint_index].conflict_time
        assert conflict_time is not None
        is_persistent = observation.monotonic_time - conflict_time >= CONFLICT_SECONDS
        tip_number = state.blocks[-1].number
        # A lagging backend still shows the abandoned branch for a while, at a lower height.
        if (
            conflict.hash in self._abandoned_hashes
            and observation.head.number < tip_number
            and not is_persistent
        ):
            return
        ancestor = yield from self._find_ancestor(observation.head, conflict.number)
        reason = REORG_REASON
        if ancestor.number < state.finalized_block:
            if not is_persistent:
                return
            reason = (
                f"a reorg replaced finalized block {state.finalized_block}; "
                f"the blocks from {ancestor.number + 1} on are fetched again"
            )
        self._abandoned_hashes.extend(block.hash for block in state.blocks if block.number > ancestor.number)
        yield Commit([Reorg(ancestor, reason, observation.unix_time)])
        for view in self.views:
            view.conflict_time = None
        self.is_behind = True

    def _find_ancestor(self, head: BlockHeader, conflict_block: int) -> Steps[BlockId]:
        state = self._state
        if head.number == conflict_block and state.get_block_hash(head.number - 1) == head.parent_hash:
            return BlockId(head.number - 1, head.parent_hash)
        ancestor = yield from _search_ancestor(
            [block for block in state.blocks if block.number <= conflict_block]
        )
        if ancestor is not None and ancestor.number == conflict_block:
            raise InconsistentEndpointError(f"block {conflict_block} changed during the poll")
        if ancestor is None:
            limit = min(conflict_block, state.blocks[0].number)
            hashes = {
                record.last_block: record.last_block_hash
                for record in state.records.values()
                if record.last_block < limit and record.id not in state.unverified_records
            }
            ancestor = yield from _search_ancestor([BlockId(*entry) for entry in sorted(hashes.items())])
        return ancestor or BlockId(0, (yield from _fetch_headers([0]))[0].hash)

    def _get_end_block(self) -> int:
        return max(map(_get_end_block, self._state.definitions))


def _get_end_block(definition: ChainDefinition) -> int:
    return MAX_BLOCK if definition.end_block is None else definition.end_block


def _fetch_headers(numbers: Sequence[int]) -> Steps[list[BlockHeader]]:
    headers: list[BlockHeader | None] = (yield FetchHeaders(numbers)) if numbers else []
    if None in headers:
        raise InconsistentEndpointError(f"block {numbers[headers.index(None)]} is not available")
    return [header for header in headers if header is not None]


def _fetch_hash(head: BlockHeader, number: int) -> Steps[bytes]:
    if number == head.number:
        return head.hash
    if number == head.number - 1:
        return head.parent_hash
    return (yield from _fetch_headers([number]))[0].hash


def _search_ancestor(candidates: list[BlockId]) -> Steps[BlockId | None]:
    """Return the highest of the ascending `candidates` that the endpoint still has by number."""
    low, high = -1, len(candidates)
    # Most reorgs are shallow, so the first round also yields all headers of the new branch.
    depths = {*range(1, SEARCH_FANOUT), *(2**power for power in range(high.bit_length() + 1))}
    probes = sorted({max(0, high - depth) for depth in depths}) if candidates else []
    while probes:
        headers = yield from _fetch_headers([candidates[index].number for index in probes])
        for index, header in zip(probes, headers, strict=True):
            if header.hash != candidates[index].hash:
                high = index
                break
            low = index
        probes = list(range(low + 1, high, max(1, (high - low) // SEARCH_FANOUT)))
    return candidates[low] if low >= 0 else None
