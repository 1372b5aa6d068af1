"""Moves the store towards the followed head. Reads of logs overlap, and are committed in order."""

import asyncio
import contextlib
import time
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from itertools import takewhile
from typing import NamedTuple

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.head.block_search import ChangedBlockError, confirm_ancestors
from chainfill.coordinator.head.endpoint_reader import EndpointReader
from chainfill.coordinator.head.finality import Finality
from chainfill.coordinator.head.follower import HeadFollower, get_end_block
from chainfill.coordinator.head.fork_choice import Candidate
from chainfill.coordinator.head.indexer import BlockIndexer, BlockLogs, StaleDecisionError
from chainfill.coordinator.head.linker import MAX_LINKED_BLOCKS, Linker
from chainfill.coordinator.head.poll_schedule import ROUND_TRIPS_PER_POLL
from chainfill.coordinator.head.read_planner import Read, ReadPlanner
from chainfill.coordinator.head.shown_heads import ShownHead
from chainfill.coordinator.head.transitions import (
    check_majority,
    prepare_base,
    prepare_end_block,
    prepare_reorg,
)
from chainfill.coordinator.record_prefixes import add_reorg_prefixes
from chainfill.metastore.manifest import AppendBlocks, BlockId, RejectLogs, ReportHead
from chainfill.metastore.operations import Operation
from chainfill.metastore.preconditions.branch import is_deep_reorg
from chainfill.metastore.replica import ChainReplica
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import RpcError
from chainfill.runtime.tasks import discard_task
from chainfill.storage import BlobStore, ObjectStoreError

PENDING_WAIT_SECONDS = 0.5
"""A pending definition becomes active only at the watermark of the active one, which waits for its read."""
SHARED_ROW_SECONDS = 10.0
"""Between two searches of the stored rows, while a rollback waits for `accept-reorg`."""


class UnverifiedLogsError(RpcError):
    """The follower has had the headers of some blocks, but could not read or verify their logs."""


class _RunningRead(NamedTuple):
    read: Read
    task: asyncio.Task[BlockLogs]


class BlockAppender:
    def __init__(
        self,
        replica: ChainReplica,
        committer: Committer,
        blobs: BlobStore,
        follower: HeadFollower,
        linker: Linker,
        indexer: BlockIndexer,
        readers: Sequence[EndpointReader],
        on_read: Callable[[], None],
    ) -> None:
        self.planner = ReadPlanner(follower)
        self._replica, self._state, self._committer, self._blobs = replica, replica.state, committer, blobs
        self._follower, self._linker, self._indexer, self._readers = follower, linker, indexer, readers
        self._on_read = on_read
        self._reads: dict[str, deque[_RunningRead]] = defaultdict(deque)
        """By version of their definition, in block order."""
        self._shared_row: tuple[object, float, BlockId | None] | None = None
        """The inputs of the last search, when it expires, and its result."""

    def close(self) -> None:
        for version in self._reads:
            self._discard_reads(version, 0)

    def start_reads(self, now: float) -> None:
        follower = self._follower
        definitions = follower.list_indexable_definitions() if follower.is_following else []
        for version in self._reads.keys() - {definition.version for definition in definitions}:
            self._discard_reads(version, 0)
        for definition in definitions:
            reads, first_block = self._reads[definition.version], follower.find_first_missing(definition)
            while reads and reads[0].read.blocks[-1].number < first_block:
                discard_task(reads.popleft().task)
            kept = takewhile(lambda item: not self._is_abandoned(item.read), reads)
            is_adjacent = bool(reads) and reads[0].read.blocks[0].number <= first_block
            self._discard_reads(definition.version, len(list(kept)) * is_adjacent)
            # The running reads end before a handover, since one that fails prevents it.
            while not follower.is_handover_due():
                next_block = reads[-1].read.blocks[-1].number + 1 if reads else first_block
                if not (
                    read := self.planner.plan_read(definition, next_block, next_block - first_block, now)
                ):
                    break
                reads.append(_RunningRead(read, asyncio.create_task(self._read_logs(definition, read))))
                reads[-1].task.add_done_callback(lambda _: self._on_read())

    def _is_abandoned(self, read: Read) -> bool:
        """While the followed head is not linked, its lower blocks are unknown and may be the same."""
        follower, last = self._follower, read.blocks[-1]
        is_unknown = follower.get_hash(last.number) is None and bool(follower.choice.unlinked)
        return not is_unknown and follower.get_hash(last.number) != last.hash

    def _discard_reads(self, version: str, kept_count: int) -> None:
        while len(reads := self._reads[version]) > kept_count:
            discard_task(reads.pop().task)

    async def _read_logs(self, definition: ChainDefinition, read: Read) -> BlockLogs:
        headers = await self._linker.fetch_block_headers(read)
        start_time = time.monotonic()
        try:
            logs = await self._indexer.fetch_logs(definition, headers, read.endpoint_index)
        except RpcError as error:
            raise UnverifiedLogsError(str(error)) from error
        seconds = (
            time.monotonic() - start_time - ROUND_TRIPS_PER_POLL * self._readers[read.endpoint_index].latency
        )
        self.planner.record_success(read, len(logs.logs), seconds)
        return logs

    async def run_step(self) -> bool:
        """Commit what is due, and return whether there was anything. Raises `RpcError`."""
        follower, state = self._follower, self._state
        if state.tip is None:
            return await self._start_chain()
        choice = follower.update_choice(time.monotonic())
        if choice.may_roll_back:
            return await self._roll_back(follower.get_rollback_target())
        has_committed = False
        for definition in follower.list_indexable_definitions() if follower.is_following else ():
            reads = self._reads[definition.version]
            if has_committed and reads and reads[-1].read.blocks[-1].number >= state.blocks[-1].number:
                await asyncio.wait([reads[0].task], timeout=PENDING_WAIT_SECONDS)
            follower.update_choice(time.monotonic())
            with contextlib.suppress(StaleDecisionError):
                has_committed |= await self._append_blocks(definition)
        if not (has_committed or any(self._reads.values())) and (plan := follower.plan_handover()):
            return await self._raise_base(plan[0].head, plan[1])
        end_block, lead = state.definitions[0].end_block, choice.lead
        if has_committed or lead is None or end_block is None or end_block > state.blocks[-1].number:
            return has_committed
        if state.get_watermark_hash(end_block):
            return False
        reader, epoch = self._readers[lead.head.source.endpoint_index], state.branch_epoch
        operation = await prepare_end_block(reader, lead.head.header, end_block)
        return await self._committer.commit(lambda: [operation] * (state.branch_epoch == epoch))

    async def _append_blocks(self, definition: ChainDefinition) -> bool:
        follower, state, reads = self._follower, self._state, self._reads[definition.version]
        first_block, epoch = follower.find_first_missing(definition), state.branch_epoch
        last_block = min(follower.get_appendable_block(is_checked=True), get_end_block(definition))
        done = list(takewhile(lambda item: item.task.done(), reads))
        if done and (error := done[0].task.exception()):
            await self._reject_reads(definition, error)
        operations: list[Operation] = []
        if first_block <= last_block:
            done = list(
                takewhile(lambda item: not item.task.exception() and not self._is_abandoned(item.read), done)
            )
            if not done or not done[0].read.blocks[0].number <= first_block <= done[0].read.blocks[-1].number:
                return False
            gap = follower.find_gap(definition, first_block, min(last_block, done[-1].read.blocks[-1].number))
            last_block, parts = gap.last_block, [item.task.result() for item in done]
            last_hash = next(b.hash for item in done for b in item.read.blocks if b.number == last_block)
            logs = BlockLogs(
                LogBatch.concatenate([part.logs.slice_blocks(first_block, last_block) for part in parts]),
                [scope for part in parts for scope in part.scopes],
                [read for part in parts for read in part.reads],
            )
            try:
                operations = await self._indexer.build_operations(definition, gap, last_hash, logs)
            except RpcError as error:
                await self._reject_reads(definition, UnverifiedLogsError(str(error)))
            except ObjectStoreError as error:
                # The logs are verified, so the next attempt reuses them, or the workers get their blocks.
                if follower.is_handover_due():
                    self._discard_reads(definition.version, 0)
                raise RpcError(f"the object store failed: {error}") from error
        elif last_block <= state.blocks[-1].number:
            return False
        else:
            last_hash = follower.get_hash(last_block) or b""  # No source needs these blocks.

        def decide_operations() -> list[Operation]:
            follower.update_choice(time.monotonic())
            is_current = state.branch_epoch == epoch and follower.get_hash(last_block) == last_hash
            if not is_current or follower.get_appendable_block(is_checked=True) < last_block:
                return []
            return self._decide_append(last_block, operations)

        if not await self._committer.commit(decide_operations):
            self._discard_reads(definition.version, 0)
            return False
        follower.record_append(last_block + 1 - first_block)
        self._indexer.rechecker.record_saved_blocks()
        return True

    async def _reject_reads(self, definition: ChainDefinition, error: BaseException) -> None:
        """Raises `error`."""
        if reads := self._reads[definition.version]:
            rejection = RejectLogs(reads[-1].read.blocks[-1].number)
            self.planner.record_failure(reads[0].read, time.monotonic())
            if isinstance(error, UnverifiedLogsError):
                await self._committer.commit(lambda: self._decide_rejection(rejection))
            self._discard_reads(definition.version, 0)
        raise error

    def _decide_rejection(self, rejection: RejectLogs) -> list[Operation]:
        """Finality goes on without the logs, since a finalized block may need less evidence."""
        follower, state = self._follower, self._state
        follower.update_choice(time.monotonic())
        operations: list[Operation] = [rejection] * (
            rejection.last_block > state.header_chain.last_rejected_block
        )
        last_block = min(follower.get_appendable_block(is_checked=True), follower.get_final_block())
        if last_block > state.blocks[-1].number and not operations:
            return self._decide_append(last_block, [])
        return operations

    def _decide_append(self, last_block: int, records: list[Operation]) -> list[Operation]:
        numbers = range(self._state.blocks[-1].number + 1, last_block + 1)
        hashes = {number: self._follower.get_hash(number) or b"" for number in numbers}
        appended = [AppendBlocks(tuple(hashes.values()))] if hashes else []
        return [*appended, *records, *self._follower.decide_report(hashes)]

    async def _roll_back(self, target: Candidate) -> bool:
        follower, state, reader = (
            self._follower,
            self._state,
            self._readers[target.head.source.endpoint_index],
        )
        is_deep, blocks = is_deep_reorg(state, target.branch.ancestor_block), list(state.blocks)
        accepted_hash = await self._replica.read_accepted_hash() if is_deep else None
        shared_row = await self._find_shared_row(reader, target)
        reorg = await prepare_reorg(reader, state, target, shared_row, accepted_hash, time.time())
        reorg = await add_reorg_prefixes(state, self._blobs, reorg)

        def decide_operations() -> list[Operation]:
            choice = follower.update_choice(time.monotonic())
            return [reorg] * (
                choice.may_roll_back and choice.line[0].branch.ancestor == target.branch.ancestor
            )

        if not await self._committer.commit(decide_operations):
            return False
        removed = [block for block in blocks if block.number > reorg.ancestor.number]
        follower.record_rollback(reorg.ancestor, removed, target)
        self._linker.links.record_rollback()
        self._indexer.reader.forget_heads()
        if is_deep or target.branch.number - reorg.ancestor.number > MAX_LINKED_BLOCKS:
            follower.finality.request_check(forgets_tags=True)
        return True

    async def _find_shared_row(self, reader: EndpointReader, target: Candidate) -> BlockId | None:
        """Below the run of stored hashes, the nearest one may lie a whole segment below the fork."""
        state, branch = self._state, target.branch
        blocks = range(branch.ancestor_block + 1, min(state.blocks[0].number, branch.number + 1))
        key, now = (blocks, state.branch_epoch, reader), time.monotonic()
        if self._shared_row is None or self._shared_row[0] != key or now > self._shared_row[1]:
            row = await reader.find_last_shared_row(blocks, target.head.header)
            self._shared_row = key, time.monotonic() + SHARED_ROW_SECONDS, row
        elif (row := self._shared_row[2]) is not None:
            await confirm_ancestors(reader, [row], target.head.header)
        return row

    async def _start_chain(self) -> bool:
        follower, error = self._follower, None
        heads = [head for source in follower.sources if (head := source.last_head) and head.last_poll]
        if any(source.is_awaited for source in follower.sources):
            return False  # The others may serve another history, which an empty store could never leave.
        for head in sorted(heads, key=lambda head: (head.source.is_silent, -head.header.number)):
            if head.first_time > head.source.identified_time:
                return False
            try:
                await check_majority(self._readers, head, heads)
                return await self._start_on_head(head, heads)
            except RpcError as failure:
                error = failure
        if error is not None:
            raise error
        return False

    async def _start_on_head(self, head: ShownHead, heads: list[ShownHead]) -> bool:
        """Without a finalized block of its own endpoint, that of another counts if it is an ancestor."""
        resolve_finality, number = self._follower.finality.resolve_finality, head.header.number
        own = resolve_finality([head.source.endpoint_index], number)
        for other in heads if own is None or own.finalized is None else ():
            if (finality := resolve_finality([other.source.endpoint_index], number)) and finality.finalized:
                with contextlib.suppress(ChangedBlockError):
                    return await self._raise_base(head, finality)
        return own is not None and await self._raise_base(head, own)

    async def _raise_base(self, head: ShownHead, finality: Finality) -> bool:
        follower, state, source = self._follower, self._state, head.source
        tip, epoch = state.tip, state.branch_epoch
        try:
            base, operations = await prepare_base(
                self._readers[source.endpoint_index], state, head.header, finality
            )
        except RpcError:
            source.link_failure_time = min(source.link_failure_time, time.monotonic())
            raise
        operations += follower.decide_finalize(head.header, finality, {base.number: base.hash})
        if head.last_poll is not None:
            operations.append(ReportHead(head.header.number, None, head.last_poll.after_sequence))

        def decide_operations() -> list[Operation]:
            choice = follower.update_choice(time.monotonic())
            is_undisputed = tip is None or (choice.may_append and choice.last_final_block >= base.number)
            return operations * (is_undisputed and (state.tip, state.branch_epoch) == (tip, epoch))

        if has_committed := await self._committer.commit(decide_operations):
            follower.record_handover(head.header, tip is None)
        return has_committed
