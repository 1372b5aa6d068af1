"""Reads the blocks again that the follower has saved without a proof, also before they are finalized.

Every endpoint gets one range query for many blocks. Only a block whose stored rows differ from a response is
read from its receipts, and marked as wrong unless that refutes the difference. The workers then settle it.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby

import numpy as np

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.head.recheck_schedule import RecheckSchedule
from chainfill.coordinator.head.stored_blocks import fetch_stored_headers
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
MAX_RECHECKED_ROWS = 30_000
"""The stored rows and each endpoint's response are in memory together."""

FetchStoredLogs = Callable[[ChainDefinition, int, int], Awaitable[HeadLogs]]
_FAILURES = (RpcError, ObjectStoreError, MissingObjectError, CorruptObjectError)


@dataclass
class _Recheck:
    definition: ChainDefinition
    blocks: range
    sequence: int
    """Of the log entry as of which the stored rows are read."""
    passed: BlockSet = field(default_factory=BlockSet)
    wrong_blocks: set[int] = field(default_factory=set)
    is_proven: bool = True
    has_defect: bool = False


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
        state = self._state
        blocks = range(blocks.start, min(blocks.stop, state.blocks[-1].number + 1))
        if not blocks:
            return True
        if len(blocks) > 1 and self._estimate_row_count(blocks) > MAX_RECHECKED_ROWS:
            halves = blocks[: len(blocks) // 2], blocks[len(blocks) // 2 :]
            return all([await self._recheck_blocks(definition, half, needs_receipts) for half in halves])
        recheck = _Recheck(definition, blocks, state.sequence)
        try:
            await self._children.synchronize(state.build_child_snapshot(definition))
            if self._children.coverage.get_frontier(definition, -1) >= blocks[-1]:
                await self._read_suspects(
                    recheck, blocks if needs_receipts else await self._find_suspects(recheck)
                )
        except _FAILURES as error:
            logger.debug("The recheck of blocks %d to %d has failed: %s", blocks[0], blocks[-1], error)
        await self._commit_result(recheck)
        return not (recheck.has_defect or recheck.passed.list_gaps(blocks[0], blocks[-1]))

    def _estimate_row_count(self, blocks: range) -> float:
        return sum(
            record.row_count
            * (min(record.last_block + 1, blocks.stop) - max(record.first_block, blocks.start))
            / (record.last_block + 1 - record.first_block)
            for record in self._state.get_records(RecordKind.EVENTS, blocks[0], blocks[-1])
        )

    async def _read_suspects(self, recheck: _Recheck, suspects: Iterable[int]) -> None:
        marked = self._state.assurance.collect_blocks(WRONG_MARK, recheck.definition.sources)
        for run in _split_runs(number for number in suspects if marked.list_gaps(number, number)):
            fetched = await self._fetch_stored_logs(recheck.definition, run[0], run[-1])
            recheck.is_proven &= fetched.level is AssuranceLevel.PROVEN
            recheck.has_defect |= bool(fetched.defective_blocks)
            lacking, extra = await self._compare_rows(recheck.definition, run, fetched.logs)
            recheck.passed.add(run[0], run[-1])
            recheck.wrong_blocks -= set(run)
            # Without a proof, a shown log beats an omission.
            recheck.wrong_blocks.update(extra, () if fetched.needs_recheck else lacking)

    async def _find_suspects(self, recheck: _Recheck) -> Iterable[int]:
        """Return the blocks for which an endpoint's range query differs from the stored rows."""
        definition, blocks, recheck.is_proven = recheck.definition, recheck.blocks, False
        indexes = range(len(self._client.chain.endpoints))
        tasks = [asyncio.create_task(self._query_endpoint(definition, blocks, index)) for index in indexes]
        try:
            for task in asyncio.as_completed(tasks):
                if await task is not None:
                    break
            await asyncio.wait(tasks, timeout=OTHER_ENDPOINT_SECONDS)
        finally:
            results = {index: task.result() for index, task in enumerate(tasks) if not task.cancel()}
        if not (responses := {index: logs for index, logs in results.items() if logs is not None}):
            return blocks
        suspects: set[int] = set()
        for index, logs in responses.items():
            lacking, extra = await self._compare_rows(definition, blocks, logs)
            suspects.update(lacking, extra)
            # These stay wrong if their receipts cannot be read.
            recheck.wrong_blocks.update(
                number
                for number in extra
                if bytes(logs.slice_blocks(number, number).block_hash[0])
                == self._state.get_block_hash(number)
            )
            for number in lacking[:1]:
                log_filter = build_head_filter(definition.sources)
                await check_system_logs(self._client.get_head_client(index), number, log_filter)
        recheck.passed.add(blocks[0], blocks[-1])
        for number in suspects:
            recheck.passed.remove(number, number)
        return sorted(suspects)

    async def _query_endpoint(
        self, definition: ChainDefinition, blocks: range, endpoint_index: int
    ) -> LogBatch | None:
        """Return None unless the endpoint has the stored branch through `blocks`, and answers."""
        client = self._client.get_head_client(endpoint_index)
        with contextlib.suppress(RpcError, TimeoutError), InvalidLogScope(definition.sources, {}).activate():
            async with asyncio.timeout(QUERY_TIMEOUT):
                if await fetch_stored_headers(self._state, client.get_headers, blocks[-1:]):
                    return await query_range(client, blocks, build_head_filter(definition.sources))
        return None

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

    async def _commit_result(self, recheck: _Recheck) -> None:
        state, blocks, sequence = self._state, recheck.blocks, recheck.sequence
        fingerprints = tuple(source.fingerprint for source in recheck.definition.sources)
        marked = state.assurance.collect_blocks(WRONG_MARK, recheck.definition.sources)
        unmarked = (number for number in sorted(recheck.wrong_blocks) if marked.list_gaps(number, number))
        if wrong := tuple(filter(self.schedule.take_mark, unmarked)):
            has_changed = partial(state.assurance.has_changed_since, sequence, blocks[0], blocks[-1])
            await self._committer.commit(
                lambda: [] if has_changed() else [MarkWrongBlocks(fingerprints, wrong)]
            )
        for number in wrong:
            recheck.passed.remove(number, number)
        level = AssuranceLevel.PROVEN if recheck.is_proven else AssuranceLevel.RECHECKED
        for passed in recheck.passed:
            await self._committer.commit_operation(
                Assure(SetAssurance(fingerprints, *passed, level), sequence)
            )


def _build_mask(keys: Sequence[str | None], selected: Sequence[str | None]) -> int:
    return sum(1 << index for index, key in enumerate(keys) if key and key in selected)


def _split_runs(numbers: Iterable[int]) -> list[range]:
    """Return the ascending `numbers` as short runs of consecutive blocks."""
    groups = groupby(enumerate(numbers), lambda pair: (pair[1] - pair[0], pair[1] // MAX_BLOCKS_PER_READ))
    runs = ([number for _, number in pairs] for _, pairs in groups)
    return [range(run[0], run[-1] + 1) for run in runs]
