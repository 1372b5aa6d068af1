"""Reads the blocks again that the follower has saved without a proof, also before they are finalized.

Every endpoint gets one range query for many blocks. Only a block whose stored rows differ from a response is
read from its receipts, and marked as wrong unless that refutes the difference. The workers then settle it.
`recheck_queries` says for which endpoints a block waits.

A block for which the watermark waits is read at once, and stays due. Every due block is read `DELAY_SECONDS`
after it was saved, when a node has had time to index it.
"""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import partial
from itertools import filterfalse, groupby, product
from typing import NamedTuple

import numpy as np

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.head.recheck_queries import RecheckQueries
from chainfill.coordinator.head.recheck_schedule import RecheckSchedule
from chainfill.coordinator.head.recheck_settlement import fetch_settled_logs
from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.ingest.blocks.system_logs import check_system_logs
from chainfill.ingest.head.reader import HeadLogs
from chainfill.ingest.head.running_time import get_running_time
from chainfill.metastore.assurance import LEVEL_MARKS, WRONG_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import BlockId, MarkWrongBlocks, RecordKind, SetAssurance
from chainfill.metastore.operations import Assure
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import build_head_filter
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_content import read_block_rows
from chainfill.verification.comparison import compare_hashes, find_renumbered_blocks, hash_logs
from chainfill.verification.numbering import has_own_numbering

logger = logging.getLogger(__name__)

TICK_SECONDS = 0.25
ROUND_SECONDS = 5.0
"""Between two rounds for which the watermark does not wait."""
MAX_RETRY_SECONDS = 2.0
STALL_SECONDS = 3.0
"""A block that has waited this long for its second read is a stall."""
CAUSE_SECONDS = 30.0
"""Its cause is reported for this long, unless all blocks pass, since single rounds succeed in between."""
MAX_BLOCKS_PER_READ = 32
MAX_RECHECKED_ROWS = 30_000
"""The stored rows and each endpoint's response are in memory together."""

FetchStoredLogs = Callable[[ChainDefinition, int, int], Awaitable[HeadLogs]]
_FAILURES = (RpcError, ObjectStoreError, MissingObjectError, CorruptObjectError)


class _Differences(NamedTuple):
    lacking_blocks: list[int]
    extra_blocks: list[int]
    renumbered_blocks: list[int]


class _Occasion(Enum):
    URGENT = auto()
    DELAYED = auto()
    WATCHED = auto()


@dataclass
class _Recheck:
    definition: ChainDefinition
    blocks: range
    occasion: _Occasion
    sequence: int
    """Of the log entry as of which the stored rows are read."""
    passed: BlockSet = field(default_factory=BlockSet)
    wrong_blocks: set[int] = field(default_factory=set)
    lacking_blocks: set[int] = field(default_factory=set)
    """A range query has lacked some of their stored rows."""
    renumbered_blocks: set[int] = field(default_factory=set)
    """A range query has had their rows at other indexes, which no root covers."""
    answered_indexes: list[int] = field(default_factory=list)
    is_proven: bool = True
    has_defect: bool = False
    lacks_endpoint: bool = False
    """An awaited endpoint has not answered, so no block passes."""
    has_failed_queries: bool = False
    """No range query was answered, so each awaited endpoint has to serve the blocks one by one."""
    cause: str | None = None
    """Why some blocks have not passed."""


class HeadRechecker:
    def __init__(
        self,
        state: ChainState,
        committer: Committer,
        client: ChainClient,
        blobs: BlobStore,
        children: ChildIndex,
        fetch_stored_logs: FetchStoredLogs,
        sources: Sequence[HeadSource],
    ) -> None:
        self.schedule = RecheckSchedule()
        self._state = state
        self._committer = committer
        self._client = client
        self._blobs = blobs
        self._children = children
        self._fetch_stored_logs = fetch_stored_logs
        self._queries = RecheckQueries(state, client, sources)
        self.early_queries = self._queries.early_queries
        self._has_new_blocks = asyncio.Event()
        self._block_counts, self._renumbered_counts = Counter[int](), Counter[int]()
        """By endpoint index."""
        self._epoch = state.branch_epoch
        self._first_urgent_block, self._progress_time = MAX_BLOCK, get_running_time()
        self._cause: str | None = None
        self._cause_time = -math.inf
        """Why, and when, a block has last failed to pass after `STALL_SECONDS`."""

    async def run(self) -> None:
        with contextlib.closing(self.early_queries):
            async with asyncio.TaskGroup() as group:
                group.create_task(self._recheck_urgent_blocks())
                group.create_task(self._recheck_older_blocks())
                while True:
                    self.record_saved_blocks()
                    await asyncio.sleep(TICK_SECONDS)

    def record_saved_blocks(self) -> None:
        state, now = self._state, get_running_time()
        if (ancestor := state.get_ancestor(self._epoch)) is not None:
            self.schedule.record_saved_block(ancestor, now)
        self._epoch = state.branch_epoch
        due_ends = [last for item in state.definitions for _, last in state.list_due_head_ranges(item)]
        if due_ends:
            self.schedule.record_saved_block(max(due_ends), now)
        urgent = (
            first for item in state.definitions if due_ends for first, _ in self._find_urgent_blocks(item)
        )
        if (first_block := min(urgent, default=MAX_BLOCK)) != self._first_urgent_block:
            self._first_urgent_block, self._progress_time = first_block, now
        if first_block < MAX_BLOCK:
            self._has_new_blocks.set()

    def _find_urgent_blocks(self, definition: ChainDefinition) -> BlockSet:
        """Return the due blocks that lack the required level."""
        if (mark := LEVEL_MARKS.get(definition.required_level)) is None:
            return BlockSet()
        assured, due_ranges = (
            self._state.assurance.get_coverage(mark),
            self._state.list_due_head_ranges(definition),
        )
        keys = product(RecordKind, definition.parts.sources, due_ranges)
        return BlockSet(
            {
                item
                for kind, source, blocks in keys
                for item in assured.list_missing_blocks(kind, source, *blocks)
            }
        )

    def get_stall_reason(self) -> str | None:
        """A wait of `STALL_SECONDS` refuses `latest`, also if the watermark follows a trailing endpoint."""
        state, number, now = self._state, self._first_urgent_block, get_running_time()
        if self._cause is None or state.definition is None or now - self._cause_time > CAUSE_SECONDS:
            return None
        is_blocking = state.get_watermark(state.definition) == number - 1
        if not is_blocking or state.assurance.has_wrong_block(number, number):
            return None
        return f"block {number} has no proof, and waits for its second read: {self._cause}"

    def get_warning(self) -> str | None:
        if len(self._client.chain.endpoints) > 1 and (indexes := self._queries.list_unawaited_indexes()):
            labels = self._format_labels(indexes)
            return f"their second read does not wait for {labels}, which is down, forked or too far behind"
        return None

    def _format_labels(self, indexes: Iterable[int]) -> str:
        return " and ".join(self._client.chain.endpoints[index].label for index in sorted(indexes))

    async def _recheck_urgent_blocks(self) -> None:
        while await self._has_new_blocks.wait():
            self._has_new_blocks.clear()
            if (first_block := self._first_urgent_block) == MAX_BLOCK:
                continue
            causes = [
                await self._recheck_due_blocks(item, self._find_urgent_blocks(item), _Occasion.URGENT)
                for item in self._state.definitions
            ]
            cause, now = next(filter(None, causes), None), get_running_time()
            self.record_saved_blocks()
            if self._first_urgent_block == MAX_BLOCK:
                self._cause = None
            elif cause and self._first_urgent_block <= self.schedule.find_saved_block(now - STALL_SECONDS):
                self._cause, self._cause_time = cause, now
            if cause or self._first_urgent_block == first_block:
                waited_seconds = get_running_time() - self._progress_time
                await asyncio.sleep(min(max(TICK_SECONDS, waited_seconds / 8), MAX_RETRY_SECONDS))

    async def _recheck_older_blocks(self) -> None:
        state = self._state
        while True:
            await asyncio.sleep(ROUND_SECONDS)
            for definition in state.definitions:
                due = BlockSet(state.list_due_head_ranges(definition))
                for first, last in self._find_urgent_blocks(definition):
                    due.remove(first, last)
                await self._recheck_due_blocks(definition, due, _Occasion.DELAYED)
            for item in self.schedule.list_watched_blocks(get_running_time()):
                is_complete = True
                for definition, blocks in product(state.definitions, self._split_window(item.blocks)):
                    recheck = await self._recheck_blocks(
                        definition, blocks, item.needs_receipts, _Occasion.WATCHED
                    )
                    is_complete &= not (recheck.has_defect or recheck.passed.list_gaps(blocks[0], blocks[-1]))
                self.schedule.finish_watch(item, is_complete, get_running_time())

    async def _recheck_due_blocks(
        self, definition: ChainDefinition, due: BlockSet, occasion: _Occasion
    ) -> str | None:
        """Return why the first block that has not passed has not."""
        needs_proof, cause = definition.required_level is AssuranceLevel.PROVEN, None
        for window in self.schedule.list_windows(due, occasion is _Occasion.URGENT, get_running_time()):
            for blocks in self._split_window(window):
                recheck = await self._recheck_blocks(definition, blocks, needs_proof, occasion)
                cause = cause or recheck.cause
        return cause

    def _split_window(self, blocks: range) -> list[range]:
        """Return the stored ones of `blocks`, in parts of about `MAX_RECHECKED_ROWS` rows at most."""
        blocks = range(blocks.start, min(blocks.stop, self._state.blocks[-1].number + 1))
        if len(blocks) > 1 and self._estimate_row_count(blocks) > MAX_RECHECKED_ROWS:
            middle = len(blocks) // 2
            return self._split_window(blocks[:middle]) + self._split_window(blocks[middle:])
        return [blocks] if blocks else []

    async def _recheck_blocks(
        self, definition: ChainDefinition, blocks: range, needs_receipts: bool, occasion: _Occasion
    ) -> _Recheck:
        """Raise the level of those that pass, and mark the wrong ones."""
        state = self._state
        recheck = _Recheck(definition, blocks, occasion, state.sequence)
        try:
            await self._children.synchronize(state.build_child_snapshot(definition))
            if self._children.coverage.get_frontier(definition, -1) >= blocks[-1]:
                await self._read_suspects(
                    recheck, blocks if needs_receipts else await self._find_suspects(recheck)
                )
        except _FAILURES as error:
            recheck.cause = str(error)
            logger.debug("The recheck of blocks %d to %d has failed: %s", blocks[0], blocks[-1], error)
        await self._commit_result(recheck)
        return recheck

    def _estimate_row_count(self, blocks: range) -> float:
        return sum(
            record.row_count
            * (min(record.last_block + 1, blocks.stop) - max(record.first_block, blocks.start))
            / (record.last_block + 1 - record.first_block)
            for record in self._state.get_records(RecordKind.EVENTS, blocks[0], blocks[-1])
        )

    async def _read_suspects(self, recheck: _Recheck, suspects: Iterable[int]) -> None:
        marked = self._state.assurance.collect_blocks(WRONG_MARK, recheck.definition.sources)
        runs = list(_split_runs(number for number in suspects if marked.list_gaps(number, number)))
        results = await asyncio.gather(
            *(self._read_run(recheck, run) for run in runs), return_exceptions=True
        )
        for error in filter(None, results):
            raise error

    async def _read_run(self, recheck: _Recheck, run: range) -> None:
        fetched = await self._fetch_stored_logs(recheck.definition, run[0], run[-1])
        recheck.is_proven &= fetched.level is AssuranceLevel.PROVEN
        recheck.has_defect |= bool(fetched.defective_blocks)
        lacking, extra, _ = await self._compare_rows(recheck.definition, run, fetched.logs)
        # Without a proof, the read may have left out the endpoint that has shown the difference.
        has_proof = fetched.level is AssuranceLevel.PROVEN and not fetched.needs_peer_read
        is_decided = has_proof or len(self._client.chain.endpoints) == 1
        if is_decided:
            recheck.wrong_blocks -= set(run)
        # Without a proof, a shown log beats an omission.
        recheck.wrong_blocks.update(extra, () if fetched.needs_recheck else lacking)
        if not is_decided and len(recheck.answered_indexes) > 1:
            numbers = recheck.lacking_blocks.intersection(run) - recheck.wrong_blocks - set(lacking)
            await self._settle_blocks(recheck, sorted(numbers), fetched.logs)
        if not is_decided and recheck.has_failed_queries:
            deadline = self.schedule.get_deadline(run[0], get_running_time())
            is_urgent = recheck.occasion is _Occasion.URGENT
            if indexes := self._queries.record_answers(fetched.endpoint_indexes, deadline, is_urgent):
                self._record_missing_endpoints(recheck, indexes)
                return
        recheck.passed.add(run[0], run[-1])

    async def _settle_blocks(self, recheck: _Recheck, numbers: list[int], shown: LogBatch) -> None:
        """Raises `RpcError` while the blocks wait for an endpoint."""
        definition = recheck.definition
        fetch_logs = partial(
            fetch_settled_logs, self._client, recheck.answered_indexes, build_head_filter(definition.sources)
        )
        with InvalidLogScope(definition.sources, {}).activate():
            reads = (
                fetch_logs(number, self._state.get_block_hash(number), shown.slice_blocks(number, number))
                for number in numbers
            )
            results = await asyncio.gather(*reads, return_exceptions=True)
        for number, result in zip(numbers, results, strict=True):
            if isinstance(result, BaseException):
                now = get_running_time()
                if not isinstance(result, RpcError) or now < self.schedule.get_deadline(number, now):
                    raise result
                continue
            blocks = range(number, number + 1)
            if result is None or any((await self._compare_rows(definition, blocks, result))[:2]):
                recheck.wrong_blocks.add(number)

    async def _find_suspects(self, recheck: _Recheck) -> Iterable[int]:
        """Return the blocks for which an endpoint's range query differs from the stored rows."""
        definition, blocks, recheck.is_proven = recheck.definition, recheck.blocks, False
        if recheck.occasion is _Occasion.WATCHED:
            query = self._queries.query_passed_blocks(definition, blocks)
        else:
            deadline = self.schedule.get_deadline(blocks[0], get_running_time())
            query = self._queries.query_due_blocks(
                definition, blocks, deadline, recheck.occasion is _Occasion.URGENT
            )
        blocks, responses, missing_indexes = await query
        if missing_indexes:
            self._record_missing_endpoints(recheck, missing_indexes)
        elif not blocks:
            recheck.cause = "no endpoint serves its header. If that lasts, add another endpoint to rpc_urls"
        if not responses:
            recheck.has_failed_queries = recheck.occasion is not _Occasion.WATCHED
            return blocks
        suspects: set[int] = set()
        for index, logs in responses.items():
            lacking, extra, renumbered = await self._compare_rows(definition, blocks, logs)
            suspects.update(lacking, extra)
            recheck.lacking_blocks.update(lacking)
            recheck.answered_indexes.append(index)
            if recheck.occasion is _Occasion.URGENT and len(responses) > 1:
                recheck.renumbered_blocks.update(self._select_renumbered_blocks(index, logs, renumbered))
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

    def _record_missing_endpoints(self, recheck: _Recheck, indexes: set[int]) -> None:
        recheck.lacks_endpoint = True
        labels = self._format_labels(indexes)
        recheck.cause = f"{labels} has not served it yet. If that recurs, remove it from rpc_urls"

    def _select_renumbered_blocks(self, endpoint_index: int, logs: LogBatch, numbers: list[int]) -> list[int]:
        """Return those of `numbers` that a worker has to settle: none for a numbering of its own."""
        self._block_counts[endpoint_index] += len(np.unique(logs.block_number))
        self._renumbered_counts[endpoint_index] += len(numbers)
        counts = self._renumbered_counts[endpoint_index], self._block_counts[endpoint_index]
        return [] if has_own_numbering(*counts) else numbers

    async def _compare_rows(self, definition: ChainDefinition, blocks: range, logs: LogBatch) -> _Differences:
        matcher, differences = self._children.create_matcher(definition), _Differences([], [], [])
        fingerprints = [source.fingerprint for source in definition.sources]
        expected = []  # The matcher is valid only until the next `await`.
        for record in self._state.get_records(RecordKind.EVENTS, blocks[0], blocks[-1]):
            if source_mask := _build_mask(fingerprints, record.sources):
                record_logs = logs.slice_blocks(record.first_block, record.last_block)
                expected.append((record, record_logs.select(matcher.match(record_logs, source_mask))))
        for record, fetched in expected:
            rows = await read_block_rows(self._blobs, record, blocks)
            stored = rows.select(rows.source_mask & np.uint64(_build_mask(record.sources, fingerprints)))
            hashes = hash_logs(stored, includes_position=True), hash_logs(fetched, includes_position=True)
            lacking, extra = compare_hashes(*hashes)
            differences.renumbered_blocks.extend(find_renumbered_blocks(*hashes))
            differences.lacking_blocks.extend(lacking)
            differences.extra_blocks.extend(extra)
        return differences

    async def _commit_result(self, recheck: _Recheck) -> None:
        state, blocks, sequence = self._state, recheck.blocks, recheck.sequence
        fingerprints = tuple(source.fingerprint for source in recheck.definition.sources)
        marked = state.assurance.collect_blocks(WRONG_MARK, recheck.definition.sources)
        numbers = sorted(recheck.wrong_blocks | recheck.renumbered_blocks)
        wrong = [BlockId(number, state.get_block_hash(number) or b"") for number in numbers]
        wrong = list(filterfalse(self.schedule.is_settled, wrong))
        if unmarked := [block for block in wrong if marked.list_gaps(block.number, block.number)]:
            has_changed = partial(state.assurance.has_changed_since, sequence, blocks[0], blocks[-1])
            mark = MarkWrongBlocks(fingerprints, tuple(block.number for block in unmarked))
            if await self._committer.commit(lambda: [] if has_changed() else [mark]):
                for block in unmarked:
                    self.schedule.record_mark(block)
        for block in wrong:
            recheck.passed.remove(block.number, block.number)
        if recheck.lacks_endpoint:
            recheck.passed = BlockSet()
        level = AssuranceLevel.PROVEN if recheck.is_proven else AssuranceLevel.RECHECKED
        # Evidence at the level `FETCHED` makes blocks due.
        levels = [
            level,
            *[AssuranceLevel.FETCHED] * (recheck.occasion is _Occasion.URGENT and not recheck.is_proven),
        ]
        for passed in recheck.passed:
            operations = [Assure(SetAssurance(fingerprints, *passed, item), sequence) for item in levels]
            await self._committer.commit(operations.copy)


def _build_mask(keys: Sequence[str | None], selected: Sequence[str | None]) -> int:
    return sum(1 << index for index, key in enumerate(keys) if key and key in selected)


def _split_runs(numbers: Iterable[int]) -> list[range]:
    """Return the ascending `numbers` as short runs of consecutive blocks."""
    groups = groupby(enumerate(numbers), lambda pair: (pair[1] - pair[0], pair[1] // MAX_BLOCKS_PER_READ))
    runs = ([number for _, number in pairs] for _, pairs in groups)
    return [range(run[0], run[-1] + 1) for run in runs]
