"""Reads the logs of the blocks that the follower selects, and turns them into records."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.head.inline_budget import InlineBudget
from chainfill.coordinator.head.rechecker import HeadRechecker
from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.coordinator.head.stored_blocks import StoredBlockReader, build_request
from chainfill.coordinator.scheduling.gaps import Gap
from chainfill.ingest.head.reader import HeadLogs, HeadReader
from chainfill.ingest.head.running_time import get_running_time
from chainfill.metastore.chain_state import count_blob_bytes
from chainfill.metastore.coverage import split_by_depth
from chainfill.metastore.manifest import BlockId, ManifestEntry, RecordKind, SetAssurance
from chainfill.metastore.operations import Append, Assure, FetchContext, Operation
from chainfill.metastore.replica import ChainReplica
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children
from chainfill.rpc.client import BlockHeader, ChainClient
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.runtime.offloading import run_kernels
from chainfill.runtime.tasks import run_concurrently
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_builder import RecordBuilder, list_fingerprints

ENCODING_BYTES_PER_ROW = 1_000
"""A row is copied, summarized and compressed."""


class RecordPlan(NamedTuple):
    builder: RecordBuilder
    logs: LogBatch
    row_masks: NDArray[np.uint64]
    children: Children | None
    last_block: BlockId

    async def save(self, blobs: BlobStore, namespace: str, generation: int) -> ManifestEntry:
        await run_kernels(ENCODING_BYTES_PER_ROW * int(np.count_nonzero(self.row_masks)), self._encode_rows)
        return await self.builder.save(blobs, namespace, generation)

    def _encode_rows(self) -> None:
        rows, block = self.logs.select(self.row_masks), self.last_block
        self.builder.append(rows, block.number, block.hash, self.children)
        self.builder.finish()


class BlockLogs(NamedTuple):
    logs: LogBatch
    scopes: list[InvalidLogScope]
    reads: Sequence[HeadLogs] = ()
    """They may also have neighboring blocks."""


class StaleDecisionError(Exception):
    """A rollback or a reset of children was committed meanwhile."""


class BlockIndexer:
    def __init__(
        self,
        replica: ChainReplica,
        committer: Committer,
        client: ChainClient,
        children: ChildIndex,
        blobs: BlobStore,
        sources: Sequence[HeadSource],
    ) -> None:
        self._replica = replica
        self._state = replica.state
        self._children = children
        self._blobs = blobs
        self.reader = HeadReader(client)
        self.stored_blocks = StoredBlockReader(self._state, client, self.reader)
        self.rechecker = HeadRechecker(
            self._state, committer, client, blobs, children, self.stored_blocks.fetch_logs, sources
        )
        self._inline_budget = InlineBudget()
        self._unproven_reason: str | None = None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self.rechecker.run())
            while True:  # Children are loaded during the backfill, so that the first head block doesn't wait.
                await asyncio.sleep(1)
                with contextlib.suppress(ObjectStoreError):
                    await self._load_children()

    def get_assurance_warning(self) -> str | None:
        """Explain why the newest blocks were served without a proof, if they were."""
        if (reason := self._unproven_reason) is None:
            return None
        warning = f"new blocks are saved at the level `fetched`, and rechecked soon: {reason}"
        return "; ".join(filter(None, (warning, self.rechecker.get_warning())))

    async def fetch_logs(
        self, definition: ChainDefinition, headers: Sequence[BlockHeader], endpoint_index: int
    ) -> BlockLogs:
        """Read consecutive blocks. Reads overlap, and may be cancelled. Raises `RpcError`."""
        scope = InvalidLogScope(definition.sources, {})
        with scope.activate():
            request = build_request(self._state, definition, headers)
            fetch_logs = partial(self.reader.fetch_logs, request, endpoint_index)
            read = await self.rechecker.early_queries.run_first_read(definition, headers, fetch_logs)
        return BlockLogs(read.logs, [scope], [read])

    async def build_operations(
        self, definition: ChainDefinition, gap: Gap, last_block_hash: bytes, logs: BlockLogs
    ) -> list[Operation]:
        """Save the records of `gap`. One call runs at a time, in block order.

        Raises `RpcError` for rejected logs, and `ObjectStoreError`.
        """
        state = self._state
        context = FetchContext(definition.version, state.branch_epoch, gap.last_block)
        await self._load_children()
        if self._children.coverage.get_frontier(definition, -1) < gap.first_block - 1:
            raise StaleDecisionError
        max_bytes = self._inline_budget.get_max_blob_bytes(state.inline_bytes, time.monotonic())
        plans = plan_head_records(self._children, definition, gap, logs, last_block_hash, max_bytes)
        location = self._blobs, state.objects.namespace, state.object_generation
        records = await run_concurrently([plan.save(*location) for plan in plans])
        self._inline_budget.record_bytes(sum(map(count_blob_bytes, records)), time.monotonic())
        for number in (number for read in logs.reads for number in read.defective_blocks):
            self.rechecker.schedule.watch_blocks(range(number, number + 1), True, get_running_time())
        blocks, needs_sample = (
            range(gap.first_block, gap.last_block + 1),
            any(read.needs_sample for read in logs.reads),
        )
        self.rechecker.schedule.sample_blocks(blocks, len(logs.logs), needs_sample, get_running_time())
        self._unproven_reason = next(filter(None, (read.unproven_reason for read in logs.reads)), None)
        level = min(AssuranceLevel.FETCHED if read.needs_peer_read else read.level for read in logs.reads)
        operations: list[Operation] = [Append(item, context, is_head=True, level=level) for item in records]
        if level > AssuranceLevel.FETCHED and any(read.needs_recheck for read in logs.reads):
            for record in records:
                sources, bounds = tuple(filter(None, record.sources)), (record.first_block, record.last_block)
                due = SetAssurance(sources, *bounds, AssuranceLevel.FETCHED, (record.kind,))
                operations.append(Assure(due, state.sequence))
        return operations

    async def _load_children(self) -> None:
        try:
            for definition in self._state.definitions:
                await self._children.synchronize(self._state.build_child_snapshot(definition))
        except (MissingObjectError, CorruptObjectError) as error:
            await self._replica.report_corrupt_object(error.key)
            raise


def plan_head_records(
    index: ChildIndex,
    definition: ChainDefinition,
    gap: Gap,
    fetched: BlockLogs,
    last_block_hash: bytes,
    max_inline_bytes: int,
) -> list[RecordPlan]:
    """`index` must hold all children below the gap, and is left without the new ones."""
    logs, matcher = fetched.logs, index.create_matcher(definition)
    child_sources = list_fingerprints(definition, gap.child_mask)
    depth_masks = split_by_depth(definition, gap.child_mask)
    plans = []

    def add_plan(
        kind: RecordKind, source_mask: int, rows: NDArray[np.uint64], children: Children | None
    ) -> None:
        sources = list_fingerprints(definition, source_mask)
        # All records share one log entry, and those of children have two blobs at each depth.
        share = 1 if kind is RecordKind.EVENTS else 2 * len(depth_masks)
        builder = RecordBuilder(
            kind, sources, gap.first_block, max_inline_bytes // share, has_block_counts=True
        )
        plans.append(RecordPlan(builder, logs, rows, children, BlockId(gap.last_block, last_block_hash)))

    try:
        # Parents come before their children, so one pass per depth reaches the fixpoint. Each depth has its
        # own record, because a repair of a record needs the children of the depth before it.
        for depth_mask in depth_masks:
            row_masks, children = matcher.find_children(logs, depth_mask)
            index.add_children(child_sources, children, gap.last_block)
            add_plan(RecordKind.CHILDREN, depth_mask, row_masks, children)
        for scope in fetched.scopes:
            scope.check_children(matcher.child_sets)
        if gap.event_mask:
            add_plan(RecordKind.EVENTS, gap.event_mask, matcher.match(logs, gap.event_mask), None)
    finally:
        # The commit may be refused, so the index learns these children from the committed record.
        index.truncate(gap.first_block - 1)
    return plans
