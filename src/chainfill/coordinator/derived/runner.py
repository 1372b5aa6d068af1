"""Fills one timeline: new blocks and those that queries wait for first, the history after the backfill."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from chainfill.coordinator.derived.checksum_backfill import backfill_checksums, pace_scan
from chainfill.coordinator.derived.page_store import PageStore
from chainfill.coordinator.derived.planning import (
    StepSizer,
    find_history_end,
    list_untried_ranges,
    select_decisive_failures,
)
from chainfill.coordinator.timestamps.fetcher import BACKGROUND_PRIORITY, URGENT_PRIORITY_BEHIND_BACKFILL
from chainfill.ingest.derived import (
    FetchRequest,
    PrefixCommitter,
    RowFetcher,
    RowOrigin,
    fill_missing_checksums,
)
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.derived import (
    DerivedTimeline,
    TimelineSpec,
    find_changed_blocks,
    get_timeline,
    get_transaction_spec,
    list_origins,
    list_timeline_specs,
)
from chainfill.metastore.derived_retention import compute_shared_source_mask
from chainfill.metastore.manifest import Change, DerivedPage
from chainfill.metastore.operations import AppendDerivedRows
from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.store import MetadataStore
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.query.errors import QueryError
from chainfill.query.filters import build_event_filter
from chainfill.query.positions import ScanRange
from chainfill.query.scan.scanner import Scanner
from chainfill.rpc.errors import RpcError
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.derived_pages import CHECKSUM_FIELD, DerivedReader, remove_checksums

logger = logging.getLogger(__name__)

Ranges = Sequence[tuple[int, int]]

RECENT_BLOCK_COUNT = 16
"""Below the watermark. Every endpoint has their state, so a timeline goes on there after a failure."""
HISTORY_STEP_COUNT = 3
"""They overlap, so that the slowest call of one does not leave the rate unused."""
MAX_STEP_RANGE_COUNT = 256
MAX_TIMELINE_RANGE_COUNT = 8192
"""Beyond it, a request also gets the blocks between those that it names, which bounds the metadata."""
REQUEST_SECONDS = 3.0
"""How long a request starts further steps. A query that still waits has repeated it by then."""
MAX_STEP_SECONDS = 15.0
"""Then a step ends with its next prefix, and the rest gets a new priority."""
MERGE_INTERVAL_SECONDS = 2.0
FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.05, 10.0


@dataclass(frozen=True)
class RunnerContext:
    """What the runners of one chain share."""

    state: ChainState
    blobs: BlobStore
    scanner: Scanner
    reader: DerivedReader
    commit_rows: Callable[[AppendDerivedRows], Awaitable[bool]]
    wait_for_commit: Callable[[], Awaitable[None]]
    has_backlog: Callable[[], bool]
    report_damage: Callable[[str], Awaitable[object]]
    store: MetadataStore
    chain_key: str


class _Step(NamedTuple):
    snapshot: Snapshot
    fetch_epoch: int
    ranges: Ranges
    logs: LogBatch


class RefetchResult(NamedTuple):
    last_block: int
    """Of the step."""
    first_log_block: int
    last_log_block: int
    """Both are the step's first block if it has read no log."""
    error: str | None


class _StepEndedError(Exception):
    """The rest of the step is left to another."""


class TimelineRunner:
    def __init__(self, context: RunnerContext, spec: TimelineSpec, fetcher: RowFetcher) -> None:
        self.spec = spec
        self._context = context
        self._state = context.state
        self._fetcher = fetcher
        self._sizer = StepSizer(commits_prefixes=spec.call is not None)
        self._claimed_blocks = BlockSet()
        """Of the running steps."""
        self._claim_lock = asyncio.Lock()
        self._rewrite_lock = asyncio.Lock()
        """A merge must not commit rows that it has read before they got their checksums."""
        self._request_deadline = 0.0
        self._failures: dict[int, str] = {}
        """By the first block of the failed step."""
        self._pages = PageStore(context.state, spec, context.blobs, context.reader)
        self._head_start = 0
        """It rises above a new block that fails, whose state may be gone. Later ones must not wait for it."""
        self._awaited_block: tuple[int | None, float] = None, 0.0
        """With the time since which it is the first missing one."""

    def get_stall_reason(self) -> str | None:
        failures = self._list_failures()
        return f"{self.spec.label}: {failures[min(failures)]}" if failures else None

    def _list_failures(self) -> dict[int, str]:
        if self._failures:
            saved = BlockSet(self._get_timeline().ranges)
            self._failures = {
                key: text for key, text in self._failures.items() if not saved.overlaps(key, key)
            }
        return self._failures

    def measure_wait_seconds(self, now: float) -> float:
        """Return for how long the frontier has waited for one block, other than behind the backfill."""
        gaps = self._get_timeline().list_gaps(self.spec.start_block, self._get_watermark() or -1)
        awaited_block = gaps[0][0] if gaps and not self._context.has_backlog() else None
        if awaited_block is None or awaited_block != self._awaited_block[0]:
            self._awaited_block = awaited_block, now
        return now - self._awaited_block[1]

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._merge_pages())
            store, key = self._context.store, f"derived_checksums/{self._context.chain_key}/{self.spec.key}"
            tasks.create_task(backfill_checksums(store, key, self._get_timeline, self._add_checksums))
            if self.spec.identity.is_ordered:
                tasks.create_task(self._repeat_steps(self._choose_ordered_blocks))
            else:
                tasks.create_task(self._repeat_steps(self._choose_head_blocks))
                tasks.create_task(self._repeat_steps(self._choose_skipped_blocks))
                tasks.create_task(self._repeat_steps(self._choose_history_blocks))
                for _ in range(HISTORY_STEP_COUNT - 1):
                    tasks.create_task(self._repeat_steps(self._choose_untried_blocks))

    async def serve_request(self, blocks: Sequence[int]) -> None:
        """For a call, `blocks` are the ends of a range."""
        deadline = self._request_deadline = time.monotonic() + REQUEST_SECONDS
        requested = BlockSet(
            [(blocks[0], blocks[-1])] if self.spec.call else zip(blocks, blocks, strict=True)
        )
        while not self.spec.identity.is_ordered and time.monotonic() < deadline:
            async with self._guard_step(min(blocks)):
                async with self._claim_lock:
                    step = await self._plan_requested_step(requested)
                    if step is None:
                        return
                    self._claim_blocks(step.ranges)
                await self._run_step(step, self._get_urgent_priority())
                continue
            return

    async def refetch_step(self, blocks: tuple[int, int], is_damaged: bool) -> RefetchResult | None:
        """Replace the rows of a prefix of `blocks`. Consumers are told if they may differ.

        Return None after a wait for the watermark, or for the earlier rows of an ordered timeline.
        """
        awaits_rows = self._lacks_earlier_rows(blocks[0]) and self.get_stall_reason() is None
        if (watermark := self._get_watermark()) is None or watermark < blocks[0] or awaits_rows:
            await self._context.wait_for_commit()
            return None
        result = RefetchResult(blocks[1], blocks[0], blocks[0], None)
        async with self._guard_step(blocks[0]) as errors:
            if (step := await self._read_step([(blocks[0], min(blocks[1], watermark))])) is not None:
                numbers = step.logs.block_number if step.logs else np.array(blocks[:1])
                result = RefetchResult(step.ranges[0][1], int(numbers[0]), int(numbers[-1]), None)
            if step is None or not await self._replace_rows(step, is_damaged):
                errors.append("the logs have changed, or the rows of earlier blocks are missing")
        return result._replace(error=next(iter(errors), None))

    def _get_timeline(self) -> DerivedTimeline:
        return get_timeline(self._state.derived, self.spec)

    def _lacks_earlier_rows(self, first_block: int) -> bool:
        """The keys of such a gap would look new, even if it is filled before the step's commit."""
        is_ordered = self.spec.identity.is_ordered
        return is_ordered and bool(self._get_timeline().list_gaps(self.spec.start_block, first_block - 1))

    def _find_definition(self) -> ChainDefinition | None:
        for definition in self._state.query_definitions:
            if any(spec.key == self.spec.key for spec in list_timeline_specs(definition)):
                return definition
        return None

    def _get_watermark(self) -> int | None:
        return (
            None if (definition := self._find_definition()) is None else self._state.get_watermark(definition)
        )

    def _get_urgent_priority(self) -> int:
        return URGENT_PRIORITY_BEHIND_BACKFILL if self._context.has_backlog() else 1

    def _list_open_blocks(self, ranges: Ranges) -> list[tuple[int, int]]:
        """Return the parts of `ranges` that are indexed, and neither in the timeline nor claimed."""
        if (watermark := self._get_watermark()) is None:
            return []
        busy = BlockSet([(0, self.spec.start_block - 1), *self._get_timeline().ranges, *self._claimed_blocks])
        return [
            gap
            for first, last in ranges
            if first <= watermark
            for gap in busy.list_gaps(first, min(last, watermark))
        ]

    def _get_history_end(self) -> int:
        state = self._state
        head_block = state.head_report.head_block if state.head_report else 0
        ranges, watermark = self._get_timeline().ranges, self._get_watermark() or 0
        return find_history_end(ranges, state.backfill_end_block or 0, watermark, head_block)

    def _choose_head_blocks(self) -> tuple[Ranges, int]:
        self._head_start = min(self._head_start, (self._get_watermark() or 0) + 1)
        return self._list_open_blocks([(max(self._get_history_end() + 1, self._head_start), MAX_BLOCK)]), 0

    def _choose_skipped_blocks(self) -> tuple[Ranges, int]:
        first_block, last_block = self._get_history_end() + 1, self._head_start - 1
        return self._list_open_blocks([(first_block, last_block)]) if first_block <= last_block else [], 0

    def _choose_history_blocks(self) -> tuple[Ranges, int]:
        """Despite their priority, waiting calls would make the backfill treat the rate as exhausted."""
        if self._context.has_backlog():
            return [], BACKGROUND_PRIORITY
        return self._list_open_blocks([(0, self._get_history_end())]), BACKGROUND_PRIORITY

    def _choose_untried_blocks(self) -> tuple[Ranges, int]:
        """Like `_choose_history_blocks`, but a range that fails holds up no other."""
        history_end = min(self._get_history_end(), self._get_watermark() or 0)
        if min(self._list_failures(), default=MAX_BLOCK) > history_end or self._context.has_backlog():
            return self._choose_history_blocks()
        gaps = self._get_timeline().list_gaps(self.spec.start_block, history_end)
        choices = (self._list_open_blocks([blocks]) for blocks in list_untried_ranges(gaps, self._failures))
        return next(filter(None, choices), []), BACKGROUND_PRIORITY

    def _choose_ordered_blocks(self) -> tuple[Ranges, int]:
        watermark = self._get_watermark()
        gaps = self._get_timeline().list_gaps(self.spec.start_block, -1 if watermark is None else watermark)[
            :1
        ]
        if gaps and gaps[0][0] > self._get_history_end():
            return gaps, 0
        if time.monotonic() < self._request_deadline:
            return gaps, self._get_urgent_priority()
        return [] if self._context.has_backlog() else gaps, BACKGROUND_PRIORITY

    async def _repeat_steps(self, choose_blocks: Callable[[], tuple[Ranges, int]]) -> None:
        failure_count = 0
        while True:
            while not (ranges := choose_blocks()[0]):
                await self._context.wait_for_commit()
            failure_count += 1
            async with self._guard_step(ranges[0][0]):
                async with self._claim_lock:
                    ranges, priority = choose_blocks()
                    if step := await self._read_step(ranges):
                        self._claim_blocks(step.ranges)
                if step is None or await self._run_step(step, priority):
                    failure_count = 0
                    if step is not None and priority:
                        self._forget_later_failures(step)
            await wait_before_retry(failure_count)

    def _forget_later_failures(self, step: _Step) -> None:
        """The frontier advances, so they hold up nothing, and their cause may have ended."""
        blocks = range(step.ranges[-1][1] + 1, self._get_history_end() + 1)
        if not self._get_timeline().list_gaps(self.spec.start_block, step.ranges[0][0] - 1):
            self._failures = {key: text for key, text in self._failures.items() if key not in blocks}

    async def _plan_requested_step(self, requested: BlockSet) -> _Step | None:
        """One range replaces the single blocks if it has at most twice as many blocks with logs."""
        if not (ranges := self._list_open_blocks(list(requested))):
            return None
        step = await self._read_step(self._list_open_blocks([(ranges[0][0], ranges[-1][1])]))
        if step is not None and len(self._get_timeline().ranges) < MAX_TIMELINE_RANGE_COUNT:
            blocks = np.unique(step.logs.block_number).tolist()
            if 2 * sum(requested.overlaps(block, block) for block in blocks) < len(blocks):
                return await self._read_step(ranges)
        return step

    async def _read_step(self, ranges: Ranges) -> _Step | None:
        """Return the logs of as many whole blocks of `ranges` as fit in one step."""
        if not ranges or (definition := self._find_definition()) is None:
            return None
        snapshot, fetch_epoch = self._state.get_snapshot(definition), self._state.fetch_epoch
        if snapshot.watermark is None or ranges[-1][1] > snapshot.watermark:
            return None
        if self._lacks_earlier_rows(ranges[0][0]):
            return None
        spec = next(item for item in list_timeline_specs(definition) if item.key == self.spec.key)
        logs, ranges, limit = LogBatch.empty(), ranges[:MAX_STEP_RANGE_COUNT], self._sizer.log_count
        for blocks in ranges:
            scan = self._scan_logs(snapshot, spec, *blocks)
            async with contextlib.aclosing(scan):
                async for batch in scan:
                    logs = LogBatch.concatenate([logs, batch])
                    if (
                        len(logs) > limit
                        and (end := logs.block_number.item(limit - 1)) < logs.block_number[-1]
                    ):
                        kept = [(first, min(last, end)) for first, last in ranges if first <= end]
                        return _Step(snapshot, fetch_epoch, kept, logs.slice_blocks(0, end))
        return _Step(snapshot, fetch_epoch, ranges, logs)

    def _scan_logs(
        self, snapshot: Snapshot, spec: TimelineSpec, first_block: int, last_block: int
    ) -> AsyncGenerator[LogBatch]:
        """`spec` is one of the snapshot's definition."""
        events = [spec.call.event.signature] if spec.call else []
        event_filter = build_event_filter(snapshot.definition, sources=spec.source_names, events=events)
        scan_range = ScanRange(first_block, min(last_block, snapshot.watermark or 0), False, None)
        return self._context.scanner.scan(snapshot, replace(event_filter, needs_timestamps=False), scan_range)

    def _claim_blocks(self, ranges: Ranges) -> None:
        for blocks in ranges:
            self._claimed_blocks.add(*blocks)

    async def _run_step(self, step: _Step, priority: int) -> bool:
        """Return whether it was committed. Its blocks are claimed."""
        remaining, deadline = BlockSet(step.ranges), time.monotonic() + MAX_STEP_SECONDS

        async def commit_prefix(last_block: int, rows: pa.Table) -> None:
            if ranges := [(first, min(last, last_block)) for first, last in remaining if first <= last_block]:
                if not await self._commit_rows(step._replace(ranges=ranges), rows):
                    raise _StepEndedError
                if time.monotonic() > deadline:
                    self._sizer.record_timeout(len(step.logs.slice_blocks(0, last_block)))
                    raise _StepEndedError
                remaining.remove(0, last_block)

        try:
            async with self._cancel_at_change(step):
                rows = await self._fetch_rows(step, priority, may_reuse=True, commit_prefix=commit_prefix)
            return await self._commit_rows(step._replace(ranges=list(remaining)), rows)
        except _StepEndedError:
            return time.monotonic() > deadline
        finally:
            for blocks in step.ranges:
                self._claimed_blocks.remove(*blocks)

    @contextlib.asynccontextmanager
    async def _cancel_at_change(self, step: _Step) -> AsyncIterator[None]:
        """Raise `_StepEndedError` once its logs change. Its requests would only fail slowly."""

        def is_changed(change: Change) -> bool:
            blocks = find_changed_blocks(self.spec.identity, change)
            return blocks is not None and blocks[0] <= step.ranges[-1][1] and blocks[1] >= step.ranges[0][0]

        async def watch_changes() -> None:
            while not any(map(is_changed, self._state.feed.list_changes(step.snapshot.feed_position))):
                await self._context.wait_for_commit()
            timeout.reschedule(0)

        try:
            async with asyncio.timeout(None) as timeout:
                watcher = asyncio.create_task(watch_changes())
                try:
                    yield
                finally:
                    watcher.cancel()
        except TimeoutError:
            if timeout.expired():
                raise _StepEndedError from None
            raise

    async def _fetch_rows(
        self, step: _Step, priority: int, may_reuse: bool, commit_prefix: PrefixCommitter | None = None
    ) -> pa.Table | None:
        if not step.logs:
            return None
        timeline, start_time = get_timeline(step.snapshot.derived, self.spec), time.monotonic()
        origins = self._list_origins(step) if may_reuse else None
        if self.spec.identity.is_ordered:  # The page that the step replaces may be damaged.
            timeline = timeline.slice_blocks(0, step.ranges[0][0] - 1)
        recent_block = min(
            self._state.backfill_end_block or 0, (step.snapshot.watermark or 0) - RECENT_BLOCK_COUNT
        )
        is_at_head = priority == 0 and step.ranges[0][0] > recent_block
        try:
            rows = await self._fetcher.fetch_rows(
                FetchRequest(step.logs, priority, timeline, origins, self.spec, commit_prefix, is_at_head)
            )
        except RpcError:
            self._sizer.record_failure(len(step.logs))
            raise
        self._sizer.record_success(len(step.logs), time.monotonic() - start_time)
        return rows

    def _list_origins(self, step: _Step) -> list[RowOrigin]:
        blocks = step.ranges[0][0], step.ranges[-1][1]
        return [
            RowOrigin(
                item,
                compute_shared_source_mask(self._state, step.snapshot.definition, self.spec, item),
                self._find_log_scan(item, *blocks),
            )
            for item in list_origins(step.snapshot.derived, self.spec)
            if item.get_pages(*blocks)
        ]

    def _find_log_scan(
        self, origin: DerivedTimeline, first_block: int, last_block: int
    ) -> Callable[[int, int], AsyncGenerator[LogBatch]] | None:
        """See `RowOrigin.scan_logs`. None for a timeline that is retired, or has just changed."""
        state = self._state
        for definition in (*state.query_definitions, *state.previous_definitions.values()):
            if (
                (spec := get_transaction_spec(definition)) is not None
                and spec.identity == origin.identity
                and get_timeline(state.derived, spec).get_pages(first_block, last_block)
                == origin.get_pages(first_block, last_block)
                and (watermark := state.get_watermark(definition)) is not None
                and watermark >= first_block
            ):
                return partial(self._scan_logs, state.get_snapshot(definition), spec)
        return None

    async def _commit_rows(self, step: _Step, rows: pa.Table | None, are_changed: bool = False) -> bool:
        pages = await self._pages.write_rows(step.ranges, rows)
        try:
            return await self._context.commit_rows(
                AppendDerivedRows(
                    self.spec, pages, step.snapshot.feed_position, step.fetch_epoch, are_changed
                )
            )
        finally:
            self._pages.merges.record_pages(step.ranges[0][0])

    async def _replace_rows(self, step: _Step, is_damaged: bool) -> bool:
        rows = await self._fetch_rows(step, self._get_urgent_priority(), may_reuse=is_damaged)
        if is_damaged:
            return await self._commit_rows(step, rows, are_changed=self.spec.is_volatile)
        return await self._has_rows(step, rows) or await self._commit_rows(step, rows, are_changed=True)

    async def _has_rows(self, step: _Step, rows: pa.Table | None) -> bool:
        """Tell whether the timeline has exactly `rows` in the blocks of `step`."""
        if (timeline := self._get_timeline()).list_gaps(*step.ranges[0]):
            return False
        try:
            stored = list(filter(None, await self._context.reader.read_rows(timeline, *step.ranges[0])))
        except (MissingObjectError, CorruptObjectError):
            return False
        if rows and stored:
            return bool(remove_checksums(rows).equals(pa.concat_tables(stored)))
        return not (rows or stored)

    async def _merge_pages(self) -> None:
        while True:
            async with self._rewrite_lock:
                has_progressed = await self._merge_next_pages()
            if not has_progressed:
                await asyncio.sleep(MERGE_INTERVAL_SECONDS)

    async def _merge_next_pages(self) -> bool:
        """Return whether the next search is due at once."""
        definition, pages = self._find_definition(), self._pages.merges.choose_pages(self._get_timeline())
        if definition is None or not pages:
            return False
        snapshot, blocks = self._state.get_snapshot(definition), (pages[0].first_block, pages[-1].last_block)
        step = _Step(snapshot, self._state.fetch_epoch, [blocks], LogBatch.empty())
        async with self._guard_step(blocks[0]):
            if (tables := await self._pages.read_merged_pages(pages)) is None:
                return True
            if await self._commit_rows(step, pa.concat_tables(tables) if tables else None):
                self._pages.record_merge(pages)
                return True
        return False

    async def _add_checksums(self, page: DerivedPage) -> bool:
        """Return whether the rows of `page` have them now."""
        if (definition := self._find_definition()) is None:
            return False
        snapshot, blocks = self._state.get_snapshot(definition), (page.first_block, page.last_block)
        step = _Step(snapshot, self._state.fetch_epoch, [blocks], LogBatch.empty())
        async with self._guard_step(page.first_block):
            rows = await self._context.reader.read_page(page, includes_checksums=True)
            if not rows[CHECKSUM_FIELD.name].null_count:
                return True
            if (snapshot.watermark or 0) < page.last_block or self._context.has_backlog():
                return False
            spec = next(item for item in list_timeline_specs(definition) if item.key == self.spec.key)
            scan = pace_scan(self._scan_logs(snapshot, spec, *blocks))
            rows = await fill_missing_checksums(rows, scan, is_call=spec.call is not None)
            async with self._rewrite_lock:
                return self._get_timeline().get_pages(*blocks) == (page,) and await self._commit_rows(
                    step, rows
                )
        return False

    @contextlib.asynccontextmanager
    async def _guard_step(self, first_block: int) -> AsyncIterator[list[str]]:
        """End the block at a failure, which stalls only this timeline. The yielded list gets its message."""
        errors: list[str] = []
        is_stored = not self._get_timeline().list_gaps(first_block, first_block)
        history_end = self._get_history_end()
        try:
            yield errors
        except (RpcError, ObjectStoreError, QueryError) as error:
            errors.append(str(error))
            if not is_stored:  # The step may have committed a prefix.
                first_block = self._get_timeline().list_gaps(first_block, MAX_BLOCK)[0][0]
                if not self._failures:
                    logger.warning(
                        "Cannot fetch %s from block %d on: %s", self.spec.label, first_block, error
                    )
                self._failures[first_block] = str(error)
                if first_block >= max(self._head_start, history_end + 1):
                    self._head_start = max(first_block, (self._get_watermark() or 0) - RECENT_BLOCK_COUNT) + 1
                gaps = self._get_timeline().list_gaps(0, MAX_BLOCK)
                kept_blocks = select_decisive_failures(gaps, self._list_failures())
                self._failures = {block: self._failures[block] for block in kept_blocks}
            if isinstance(error, MissingObjectError | CorruptObjectError):
                await self._context.report_damage(error.key)


async def wait_before_retry(failure_count: int) -> None:
    await asyncio.sleep(
        failure_count and min(FIRST_RETRY_SECONDS * 2 ** min(failure_count, 16), MAX_RETRY_SECONDS)
    )
