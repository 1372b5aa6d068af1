"""Reads the blocks again that the follower has saved without a proof, also before they are finalized.

Every endpoint gets one range query for many blocks. Only a block whose stored rows differ from a response is
read from its receipts, and marked as wrong if that confirms the difference. The workers then settle it.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from itertools import groupby

import numpy as np

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.head.recheck_schedule import RecheckSchedule
from chainfill.ingest.blocks.system_logs import check_system_logs
from chainfill.ingest.head.plain_queries import query_range
from chainfill.ingest.head.reader import HeadLogs
from chainfill.metastore.assurance import WRONG_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import MarkWrongBlocks, RecordKind, SetAssurance
from chainfill.metastore.operations import Assure
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import build_head_filter
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_content import read_block_rows
from chainfill.verification.comparison import BlockDifferences, find_differing_blocks

logger = logging.getLogger(__name__)

TICK_SECONDS = 0.25
ROUND_SECONDS = 5.0
"""Between two rounds, unless the watermark waits for them."""
QUERY_TIMEOUT = 30.0
OTHER_ENDPOINT_SECONDS = 2.0
"""Once an endpoint has answered, the others get this long."""
MAX_BLOCKS_PER_READ = 32

FetchStoredLogs = Callable[[ChainDefinition, int, int], Awaitable[HeadLogs]]
_FAILURES = (RpcError, ObjectStoreError, MissingObjectError, CorruptObjectError)


class HeadRechecker:
    def __init__(
        self,
        state: ChainState,
        committer: Committer,
        client: ChainClient,
        blobs: BlobStore,
        children: ChildIndex,
        fetch_stored_logs: FetchStoredLogs,
    ) -> None:
        self.schedule = RecheckSchedule()
        self._state = state
        self._committer = committer
        self._client = client
        self._blobs = blobs
        self._children = children
        self._fetch_stored_logs = fetch_stored_logs

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._track_saved_blocks())
            while True:
                levels = [definition.required_level for definition in self._state.definitions]
                is_urgent = max(levels, default=AssuranceLevel.FETCHED) > AssuranceLevel.FETCHED
                has_succeeded = await self._run_round(is_urgent)
                await asyncio.sleep(TICK_SECONDS if is_urgent and has_succeeded else ROUND_SECONDS)

    async def _track_saved_blocks(self) -> None:
        epoch = self._state.branch_epoch
        while True:
            state, now = self._state, time.monotonic()
            if (ancestor := state.get_ancestor(epoch)) is not None:
                self.schedule.record_saved_block(ancestor, now)
            epoch = state.branch_epoch
            ranges = [blocks for item in state.definitions for blocks in state.list_due_head_ranges(item)]
            if ranges:
                self.schedule.record_saved_block(max(last for _, last in ranges), now)
            await asyncio.sleep(TICK_SECONDS)

    async def _run_round(self, is_urgent: bool) -> bool:
        """Return whether all blocks have passed."""
        state, schedule, has_succeeded = self._state, self.schedule, True
        for definition in state.definitions:
            due_ranges = state.list_due_head_ranges(definition)
            for blocks in schedule.list_windows(due_ranges, is_urgent, time.monotonic()):
                needs_proof = definition.required_level is AssuranceLevel.PROVEN
                has_succeeded &= await self._recheck_blocks(definition, blocks, needs_proof)
                if is_urgent and not needs_proof:
                    schedule.watch_blocks(blocks, False, time.monotonic())
        for item in schedule.list_watched_blocks(time.monotonic()):
            is_complete = True
            for definition in state.definitions:
                is_complete &= await self._recheck_blocks(definition, item.blocks, item.needs_receipts)
            schedule.finish_watch(item, is_complete, time.monotonic())
        return has_succeeded

    async def _recheck_blocks(self, definition: ChainDefinition, blocks: range, needs_receipts: bool) -> bool:
        """Raise the level of those that pass. Return whether all have, with complete receipts if needed."""
        state, sequence = self._state, self._state.sequence
        blocks = range(blocks.start, min(blocks.stop, state.blocks[-1].number + 1))
        passed, level, is_complete = BlockSet(), AssuranceLevel.PROVEN, True
        try:
            await self._children.synchronize(state.build_child_snapshot(definition))
            if not blocks or self._children.coverage.get_frontier(definition, -1) < blocks[-1]:
                return not blocks
            suspects: Iterable[int] = blocks
            if not needs_receipts:
                suspects, level = await self._find_suspects(definition, blocks), AssuranceLevel.RECHECKED
                passed.add(blocks[0], blocks[-1])
                for number in suspects:
                    passed.remove(number, number)
            marked = state.assurance.collect_blocks(WRONG_MARK, definition.sources)
            for run in _split_runs(number for number in suspects if marked.list_gaps(number, number)):
                fetched = await self._fetch_stored_logs(definition, run[0], run[-1])
                level, is_complete = min(level, fetched.level), is_complete and not fetched.defective_blocks
                if not await self._mark_wrong_blocks(definition, run, fetched, sequence):
                    passed.add(run[0], run[-1])
        except _FAILURES as error:
            logger.debug("The recheck of blocks %d to %d has failed: %s", blocks[0], blocks[-1], error)
        await self._raise_level(definition, passed, max(level, AssuranceLevel.RECHECKED), sequence)
        return is_complete and not passed.list_gaps(blocks[0], blocks[-1])

    async def _find_suspects(self, definition: ChainDefinition, blocks: range) -> list[int]:
        """Return the blocks for which an endpoint's range query differs from the stored rows."""
        indexes = range(len(self._client.chain.endpoints))
        tasks = [asyncio.create_task(self._query_endpoint(definition, blocks, index)) for index in indexes]
        try:
            for task in asyncio.as_completed(tasks):
                if await task is not None:
                    break
            await asyncio.wait(tasks, timeout=OTHER_ENDPOINT_SECONDS)
        finally:
            responses = {index: task.result() for index, task in enumerate(tasks) if not task.cancel()}
        if all(logs is None for logs in responses.values()):
            return list(blocks)
        suspects: set[int] = set()
        for index, logs in responses.items():
            if logs is not None:
                lacking, extra = await self._compare_rows(definition, blocks, logs)
                suspects.update(lacking, extra)
                for number in lacking[:1]:
                    log_filter = build_head_filter(definition.sources)
                    await check_system_logs(self._client.get_head_client(index), number, log_filter)
        return sorted(suspects)

    async def _query_endpoint(
        self, definition: ChainDefinition, blocks: range, endpoint_index: int
    ) -> LogBatch | None:
        """Return None unless the endpoint has the stored branch through `blocks`, and answers."""
        client = self._client.get_head_client(endpoint_index)
        with contextlib.suppress(RpcError, TimeoutError), InvalidLogScope(definition.sources, {}).activate():
            async with asyncio.timeout(QUERY_TIMEOUT):
                [header] = await client.get_headers([blocks[-1]])
                if header is not None and self._state.get_block_hash(header.number) in (None, header.hash):
                    return await query_range(client, blocks, build_head_filter(definition.sources))
        return None

    async def _mark_wrong_blocks(
        self, definition: ChainDefinition, blocks: range, fetched: HeadLogs, sequence: int
    ) -> bool:
        """Mark the blocks that `fetched` refutes. Return whether there are any."""
        lacking, extra = await self._compare_rows(definition, blocks, fetched.logs)
        # Without a proof, a shown log beats an omission.
        wrong = sorted({*extra, *(() if fetched.needs_recheck else lacking)})
        wrong = [number for number in wrong if self.schedule.take_mark(number)]
        mark = MarkWrongBlocks(tuple(source.fingerprint for source in definition.sources), tuple(wrong))
        if wrong:
            has_changed = partial(self._state.assurance.has_changed_since, sequence, blocks[0], blocks[-1])
            await self._committer.commit(lambda: [] if has_changed() else [mark])
        return bool(wrong)

    async def _compare_rows(
        self, definition: ChainDefinition, blocks: range, logs: LogBatch
    ) -> BlockDifferences:
        matcher, differences = self._children.create_matcher(definition), BlockDifferences([], [])
        fingerprints = [source.fingerprint for source in definition.sources]
        expected = []  # The matcher is valid only until the next `await`.
        for record in self._state.get_records(RecordKind.EVENTS, blocks[0], blocks[-1]):
            if source_mask := _build_mask(fingerprints, record.sources):
                record_logs = logs.slice_blocks(record.first_block, record.last_block)
                expected.append((record, record_logs.select(matcher.match(record_logs, source_mask))))
        for record, fetched in expected:
            rows = await read_block_rows(self._blobs, record, blocks)
            stored = rows.select(rows.source_mask & np.uint64(_build_mask(record.sources, fingerprints)))
            lacking, extra = find_differing_blocks(stored, fetched)
            differences.lacking_blocks.extend(lacking)
            differences.extra_blocks.extend(extra)
        return differences

    async def _raise_level(
        self, definition: ChainDefinition, passed: BlockSet, level: AssuranceLevel, sequence: int
    ) -> None:
        fingerprints = tuple(source.fingerprint for source in definition.sources)
        for blocks in passed:
            await self._committer.commit_operation(
                Assure(SetAssurance(fingerprints, *blocks, level), sequence)
            )


def _build_mask(keys: Sequence[str | None], selected: Sequence[str | None]) -> int:
    return sum(1 << index for index, key in enumerate(keys) if key and key in selected)


def _split_runs(numbers: Iterable[int]) -> list[range]:
    """Return the ascending `numbers` as short runs of consecutive blocks."""
    groups = groupby(enumerate(numbers), lambda pair: (pair[1] - pair[0], pair[1] // MAX_BLOCKS_PER_READ))
    runs = ([number for _, number in pairs] for _, pairs in groups)
    return [range(run[0], run[-1] + 1) for run in runs]
