"""Fills a chain's timestamp timeline: first what queries wait for, then page by page behind the backfill."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable
from itertools import count, pairwise
from operator import attrgetter

import numpy as np

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.timestamps.fetcher import TimestampFetcher
from chainfill.coordinator.timestamps.genesis_check import GenesisCheck
from chainfill.coordinator.timestamps.page_ranges import (
    BlockRange,
    choose_recent_range,
    find_pending_range,
    is_dense,
    is_wide,
    limit_timestamp_count,
)
from chainfill.coordinator.timestamps.rules import choose_search_headers, get_slot_ms
from chainfill.metastore.manifest import Blob, InlineBlob, ManifestEntry, ObjectBlob, TimestampPage
from chainfill.metastore.needed_blocks import find_last_needed_block
from chainfill.metastore.object_keys import build_object_key
from chainfill.metastore.operations import CompactTimestamps, InvalidateTimestamps, list_untimed_records
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.timestamp_requests import TimestampRequest, receive_timestamp_requests
from chainfill.metastore.timestamps import PAGE_BLOCK_COUNT, align_to_cells
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs.block_timestamps import BlockTimestamps, Integers
from chainfill.rpc.client import ChainClient
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.record_builder import create_id
from chainfill.storage.timestamp_reader import TimestampReader, find_ordered_range, list_time_bounds

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.1
RETRY_SECONDS = 1.0
REQUEST_SECONDS = 3.0
"""How long a request is served. A query that still waits has repeated it by then."""
MAX_CONCURRENT_REQUESTS = 64
CONCURRENT_DERIVED_PAGES = 8
"""Under a rule a page takes many round trips and few calls."""
STEP_HEADER_COUNT = 4096
"""Without a rule, the frontier advances after this many headers."""
FIRST_WIDE_PAGE_TIMEOUT_SECONDS = 2.0
"""What has arrived is then saved, so a header that is not served holds the frontier only at its own block.
The timeout doubles each time, until it exceeds what the provider needs for a page."""
MAX_INLINE_PAGE_BYTES = 4 << 10
MAX_REPLACED_ROW_COUNT = 1 << 22
"""A damaged page of several cells is discarded if they have more rows, as after a dense source was added."""
MAX_RECENT_COUNT = 2 * PAGE_BLOCK_COUNT
REPAIR_STEP_HEADER_COUNT = 256
FIRST_HEADER_TIMEOUT_SECONDS = 5.0
"""Then the first header of a damaged page may be pruned, and its later ones are fetched meanwhile."""
LATER_HEADERS_TIMEOUT_SECONDS = 30.0
CONCURRENT_REPAIR_READS = 4


class TimestampDriver:
    def __init__(
        self,
        replica: ChainReplica,
        committer: Committer,
        client: ChainClient,
        blobs: BlobStore,
        call_when_verified: Callable[[Callable[[], None], bool], None],
        has_backlog: Callable[[], bool],
    ) -> None:
        self._replica = replica
        self._state = replica.state
        self._committer = committer
        self._client = client
        self._blobs = blobs
        self._has_backlog = has_backlog
        self._reader = TimestampReader(blobs)
        self._fetcher = TimestampFetcher(
            replica.state, committer, client, self._reader, blobs, call_when_verified
        )
        self._genesis_check = GenesisCheck(replica.state, committer, client)
        self._untimed_blocks: dict[str, Integers] = {}
        """By record id, for the records of the current pages."""
        self._wide_page_timeout = FIRST_WIDE_PAGE_TIMEOUT_SECONDS
        self._read_lock = asyncio.Lock()
        self._replacement_lock = asyncio.Lock()
        self._requested_blocks: set[int] = set()
        self._requests: set[TimestampRequest] = set()
        self._repairs: dict[RepairRequest, asyncio.Task[None]] = {}
        self._replaceable_keys: set[str | None] = set()
        """Of the damaged pages in `_repairs` whose first header an endpoint has served."""
        self._tasks = asyncio.TaskGroup()
        self._is_running = False

    async def run(self, start_derived_request: Callable[[TimestampRequest], None]) -> None:
        """It can run again after an exception."""
        try:
            async with asyncio.TaskGroup() as self._tasks:
                self._is_running = True
                self._tasks.create_task(self._fetcher.run())
                self._tasks.create_task(self._genesis_check.run())
                self._tasks.create_task(self._complete_pages())
                self._tasks.create_task(self._limit_recent_timestamps())
                async for request in receive_timestamp_requests(self._replica.store, self._replica.chain_key):
                    if request.timeline_key:
                        start_derived_request(request)
                    elif request not in self._requests and len(self._requests) < MAX_CONCURRENT_REQUESTS:
                        self._requests.add(request)
                        self._tasks.create_task(self._serve_request(request))
        finally:
            self._is_running = False
            self._requested_blocks.clear()
            self._requests.clear()
            self._repairs.clear()

    def update_repair(self, request: RepairRequest) -> bool:
        """Start the repair of the timestamps if it is new. Return whether it is complete."""
        if request not in self._repairs and self._is_running:
            key = request.object_key
            repair = self._repair_timestamps(request) if key is None else self._replace_page(key)
            self._repairs[request] = self._tasks.create_task(repair)
        task = self._repairs.get(request)
        return task is not None and task.done() and not task.cancelled() and task.exception() is None

    def finish_repair(self, request: RepairRequest) -> None:
        """The repair of an object may be incomplete."""
        self._replaceable_keys.discard(request.object_key)
        if (task := self._repairs.pop(request, None)) is not None:
            task.cancel()

    async def discard_lost_page(self, object_key: str) -> None:
        """Queries then request the timestamps that they need first.

        Has no effect until an endpoint has served the page's first header, since the object may return.
        """
        if object_key not in self._replaceable_keys:
            return
        await self._committer.commit(
            lambda: [
                InvalidateTimestamps(page.first_block, page.last_block)
                for page in self._find_pages(object_key)
            ]
        )

    def _find_pages(self, object_key: str) -> list[TimestampPage]:
        pages = self._state.timestamps.pages
        return [page for page in pages if isinstance(page.blob, ObjectBlob) and page.blob.key == object_key]

    @contextlib.asynccontextmanager
    async def _guard_reads(self) -> AsyncIterator[None]:
        """End the block at an object store failure, and report a damaged object for repair."""
        try:
            yield
        except ObjectStoreError as error:
            logger.warning("Cannot update the timestamps of chain %s: %s", self._replica.chain_key, error)
            if isinstance(error, MissingObjectError | CorruptObjectError):
                await self._replica.report_corrupt_object(error.key)
            await asyncio.sleep(RETRY_SECONDS)

    async def _serve_request(self, request: TimestampRequest) -> None:
        blocks: list[int] = []
        with contextlib.suppress(TimeoutError):
            async with self._guard_reads():
                first_block, last_block = await self._locate_times(request)
                blocks = [
                    block
                    for block in request.blocks
                    if first_block <= block <= last_block and block not in self._requested_blocks
                ]
                self._requested_blocks.update(blocks)
                async with asyncio.timeout(REQUEST_SECONDS):
                    await self._fetcher.resolve_blocks(np.array(blocks, np.int64), is_urgent=True)
        self._requested_blocks.difference_update(blocks)
        self._requests.remove(request)

    async def _locate_times(self, request: TimestampRequest) -> tuple[int, int]:
        """Search the pending blocks for the time bounds of `request`, and return the blocks between them."""
        timeline, known = self._state.timestamps, BlockTimestamps()
        if timeline.can_assume_order(self._client.chain.definition) and (pending := timeline.pending_ranges):
            bounds = list_time_bounds(request.from_time, request.to_time)
            known = known.merge(*[await self._reader.read_neighbors(timeline, bound) for bound in bounds])
            # The rows that a scan reads reveal where it ends, so only its start needs a search.
            is_ascending, is_descending = (
                request.blocks[0] < request.blocks[-1],
                request.blocks[0] > request.blocks[-1],
            )
            bounds = list_time_bounds(
                None if is_descending else request.from_time, None if is_ascending else request.to_time
            )
            for step_index in count():
                probes = (
                    choose_search_headers(known, bound, pending[0][0], pending[-1][1], step_index)
                    for bound in bounds
                    if known.is_ordered
                )
                if not (blocks := sorted(set().union(*probes))):
                    break
                known = known.merge(await self._fetcher.fetch_headers(blocks, is_urgent=True))
        return find_ordered_range(
            known if known.is_ordered else BlockTimestamps(), request.from_time, request.to_time
        )

    async def _wait_for_backfill(self) -> None:
        """Return once the watermark has reached a head that was reported after the workers' backlog ended.

        Despite their low priority, waiting requests would make the backfill treat the rate as exhausted.
        """
        state, head_block = self._state, MAX_BLOCK
        while True:
            definition, report = state.definition, state.head_report
            if definition is None or state.pending_definition or self._has_backlog():
                head_block = MAX_BLOCK
            else:
                head_block = min(head_block, report.head_block if report else MAX_BLOCK)
                if (state.get_watermark(definition) or 0) >= min(
                    head_block, definition.end_block or MAX_BLOCK
                ):
                    return
            await asyncio.sleep(POLL_SECONDS)

    async def _complete_pages(self) -> None:
        while self._client.chain.definition.block_timestamps:
            if self._state.timestamps.pending_ranges:
                await self._wait_for_backfill()
                await self._genesis_check.wait_for_result()
            if not (pending_ranges := self._state.timestamps.pending_ranges):
                self._untimed_blocks.clear()
                await asyncio.sleep(POLL_SECONDS)
                continue
            first_block = align_to_cells(*pending_ranges[0])[0]
            cached = self._untimed_blocks.items()
            self._untimed_blocks = {key: blocks for key, blocks in cached if (blocks >= first_block).any()}
            async with self._guard_reads():
                page_count = CONCURRENT_DERIVED_PAGES if self._fetcher.eras else 1
                await gather_or_cancel(map(self._complete_page, await self._choose_pages(page_count)))
            if self._state.timestamps.pending_ranges[:1] == pending_ranges[:1]:
                await asyncio.sleep(POLL_SECONDS)

    async def _choose_pages(self, count: int) -> list[BlockRange]:
        """Return the ranges of the first pages with pending blocks."""
        ranges: list[BlockRange] = []
        while len(ranges) < count and (
            page_range := find_pending_range(self._state, ranges[-1][1] + 1 if ranges else 0)
        ):
            if is_wide(page_range):
                records = list_untimed_records(self._state, *page_range)
                page_range = limit_timestamp_count(
                    page_range, await self._list_needed_blocks(records, page_range)
                )
            ranges.append(page_range)
        return ranges

    async def _complete_page(self, page_range: BlockRange) -> None:
        records = list_untimed_records(self._state, *page_range)
        blocks = await self._list_needed_blocks(records, page_range)
        step_blocks = blocks
        if not self._fetcher.eras:
            step_blocks = np.setdiff1d(blocks, (await self._fetcher.read_known(blocks)).blocks)[
                :STEP_HEADER_COUNT
            ]
        timeout = self._wide_page_timeout
        try:
            async with asyncio.timeout(timeout if is_wide(page_range) else None):
                await self._fetcher.resolve_blocks(step_blocks, is_urgent=False)
        except TimeoutError:
            self._wide_page_timeout = 2 * timeout
        await self._fetcher.wait_for_commit()
        await self._save_page(page_range, records, blocks)

    async def _list_needed_blocks(self, records: list[ManifestEntry], page_range: BlockRange) -> Integers:
        """Return a superset of the blocks in the range in which a row of `records` has no timestamp."""
        parts, has_slots = [np.empty(0, np.int64)], False
        end_block = min(page_range[1], self._state.backfill_end_block or 0)
        for record in records:
            first_block, last_block = (
                max(page_range[0], record.first_block),
                min(end_block, record.last_block),
            )
            may_derive = first_block <= last_block and is_dense(record)
            if may_derive and not has_slots and any(era.slot_ms for era in self._fetcher.eras):
                header = await self._fetcher.fetch_headers([first_block], is_urgent=False)
                has_slots = get_slot_ms(self._fetcher.eras, int(header.timestamps[0])) > 0
            if may_derive and has_slots:
                parts.append(np.arange(first_block, last_block + 1))
            else:
                blocks = await self._read_untimed_blocks(record)
                parts.append(blocks[(blocks >= first_block) & (blocks <= last_block)])
        return np.unique(np.concatenate(parts))

    async def _read_untimed_blocks(self, record: ManifestEntry) -> Integers:
        assert record.logs is not None
        async with self._read_lock:
            if record.id not in self._untimed_blocks:
                batches = self._blobs.read_logs(record.logs)
                parts = [np.unique(logs.block_number[logs.block_timestamp == 0]) async for logs in batches]
                self._untimed_blocks[record.id] = np.concatenate(parts)
        return self._untimed_blocks[record.id]

    async def _limit_recent_timestamps(self) -> None:
        """Queries scatter timestamps over pages that may not be complete for hours."""
        while True:
            blocks = self._state.timestamps.recent.blocks
            if len(blocks) > MAX_RECENT_COUNT:
                async with self._guard_reads():
                    await self._save_page(choose_recent_range(self._state.timestamps))
            await asyncio.sleep(POLL_SECONDS if len(blocks) > MAX_RECENT_COUNT else RETRY_SECONDS)

    async def _save_page(
        self,
        page_range: BlockRange,
        records: list[ManifestEntry] | None = None,
        needed_blocks: Integers | None = None,
        is_replacement: bool = False,
    ) -> None:
        """The page is complete below the first of `needed_blocks`, those of `records`, that it lacks.

        A replacement is built without the stored page, and saved only if it is complete.
        """
        timeline, (page_start, page_end) = self._state.timestamps, page_range
        outer_start, outer_end = timeline.align_to_pages(*page_range)
        if is_replacement:
            assert needed_blocks is not None
            content = timeline.recent.slice_blocks(*page_range)
            if (outer_start, outer_end) != page_range or not np.isin(needed_blocks, content.blocks).all():
                return
        else:
            content = await self._reader.read_range(timeline, outer_start, outer_end)
        page = await self._write_page(content, page_range)
        sides = [(outer_start, page_start - 1), (page_end + 1, outer_end)] if page else []
        remainders = tuple(filter(None, [await self._write_page(content, blocks) for blocks in sides]))
        completed_range = None
        if needed_blocks is not None:
            first_missing = int(np.setdiff1d(needed_blocks, content.blocks).min(initial=page_end + 1))
            completed_range = (page_start, first_missing - 1) if first_missing > page_start else None
        record_ids = frozenset(record.id for record in records or ())
        operation = CompactTimestamps(timeline, page, completed_range, record_ids, remainders)
        # The cancellation of a replacement must not interrupt a commit.
        await asyncio.shield(self._tasks.create_task(self._committer.commit_operation(operation)))

    async def _write_page(self, content: BlockTimestamps, page_range: BlockRange) -> TimestampPage | None:
        """Return None if `content` has no block in `page_range`."""
        content = content.slice_blocks(*page_range)
        if not len(content.blocks):
            return None
        data = await asyncio.to_thread(content.to_bytes)
        blob: Blob = InlineBlob(data)
        if len(data) > MAX_INLINE_PAGE_BYTES:
            objects = self._state.objects
            key = build_object_key(objects.namespace, objects.generation, create_id(), "timestamps")
            blob = await self._blobs.put_bytes(key, data)
        bounds = int(content.timestamps.min()), int(content.timestamps.max())
        return TimestampPage(*page_range, blob, *bounds, content.is_ordered)

    async def _replace_page(self, object_key: str) -> None:
        """Fetch the timestamps of a damaged page again. It stays in the timeline until all have arrived."""
        while pages := self._find_pages(object_key):
            if object_key not in self._replaceable_keys:
                async with self._guard_reads():
                    if await self._fetch_first_header(pages[0]):
                        self._replaceable_keys.add(object_key)
                continue
            async with self._replacement_lock, self._guard_reads():
                page_range = align_to_cells(pages[0].first_block, pages[0].last_block)
                records = list_untimed_records(self._state, *page_range)
                if _exceeds_replacement(records, page_range):
                    await asyncio.shield(self._tasks.create_task(self.discard_lost_page(object_key)))
                    continue
                blocks = await self._list_needed_blocks(records, page_range)
                missing_blocks = np.setdiff1d(blocks, self._state.timestamps.recent.blocks)
                await self._fetcher.fetch_headers(missing_blocks.tolist(), is_urgent=False)
                await self._fetcher.wait_for_commit()
                await self._save_page(page_range, records, blocks, is_replacement=True)
            await asyncio.sleep(RETRY_SECONDS)

    async def _fetch_first_header(self, page: TimestampPage) -> bool:
        """Return True once an endpoint has served the lowest header that a record needs from `page`.

        Return False if the record with that block is gone, as after a prune.
        """
        page_range = align_to_cells(page.first_block, page.last_block)
        first_block, first_record = MAX_BLOCK, None
        for record in sorted(list_untimed_records(self._state, *page_range), key=attrgetter("first_block")):
            if (
                record.first_block < first_block
                and (number := await self._find_first_untimed_block(record, page_range)) < first_block
            ):
                first_block, first_record = number, record
        if first_record is None:
            return True
        later_fetch = self._tasks.create_task(self._fetch_later_headers(page_range))
        first_fetch = self._tasks.create_task(self._fetch_guarded_header(first_block))
        try:
            while not first_fetch.done() and first_record.id in self._state.records:
                await asyncio.wait([first_fetch], timeout=RETRY_SECONDS)
            return first_fetch.done() and first_fetch.result()
        finally:
            first_fetch.cancel()
            later_fetch.cancel()

    async def _fetch_guarded_header(self, block_number: int) -> bool:
        async with self._guard_reads():
            await self._fetcher.fetch_headers([block_number], is_urgent=False)
            return True
        return False

    async def _find_first_untimed_block(self, record: ManifestEntry, page_range: BlockRange) -> int:
        """Return `MAX_BLOCK` if there is none. Block 0 does not count, since pruning spares it."""
        try:
            blocks = await self._list_needed_blocks([record], page_range)
        except (MissingObjectError, CorruptObjectError):
            if find_last_needed_block(self._state, record) is not None:
                raise
            return max(1, record.first_block, page_range[0])  # No repair replaces it, but it may return.
        return int(blocks[blocks > 0].min(initial=MAX_BLOCK))

    async def _fetch_later_headers(self, page_range: BlockRange) -> None:
        """Fetch them from the top down. Queries read the recent timestamps without the page."""
        await asyncio.sleep(FIRST_HEADER_TIMEOUT_SECONDS)
        while not _exceeds_replacement(records := self._list_needed_records(page_range), page_range):
            async with self._guard_reads():
                needed_blocks = await self._list_needed_blocks(records, page_range)
                blocks = np.setdiff1d(needed_blocks, self._state.timestamps.recent.blocks)[::-1].tolist()
                # A page that is pruned whole then costs one more waiting call.
                bounds = [0, *range(1, len(blocks), REPAIR_STEP_HEADER_COUNT), len(blocks)]
                with contextlib.suppress(TimeoutError):
                    for start, stop in pairwise(bounds):
                        # A batch with a pruned header saves its other ones only when it is cancelled.
                        async with asyncio.timeout(LATER_HEADERS_TIMEOUT_SECONDS):
                            await self._fetcher.fetch_headers(blocks[start:stop], is_urgent=False)
                    return

    def _list_needed_records(self, page_range: BlockRange) -> list[ManifestEntry]:
        """Return those without timestamps that a config needs."""
        records = list_untimed_records(self._state, *page_range)
        return [record for record in records if find_last_needed_block(self._state, record) is not None]

    async def _repair_timestamps(self, request: RepairRequest) -> None:
        """For an operator's repair, compare the stored timestamps of the range with their headers."""
        first_block, last_block = (
            request.first_block,
            min(request.last_block, self._state.backfill_end_block or 0),
        )
        if request.command_id and await self._has_wrong_timestamp(first_block, last_block):
            await self._committer.commit_operation(
                InvalidateTimestamps(first_block, last_block, are_wrong=True)
            )
            await self._fetcher.drop_rule(f"blocks {first_block} to {last_block} had wrong timestamps")

    async def _has_wrong_timestamp(self, first_block: int, last_block: int) -> bool:
        while first_block <= last_block:
            end_block = min(last_block, self._state.timestamps.align_to_pages(first_block, first_block)[1])
            async with self._guard_reads():
                stored = await self._reader.read_range(self._state.timestamps, first_block, end_block)
                for start in range(0, len(stored.blocks), REPAIR_STEP_HEADER_COUNT):
                    blocks = stored.blocks[start : start + REPAIR_STEP_HEADER_COUNT]
                    batches = await gather_or_cancel(
                        self._client.get_finalized_headers(part.tolist())
                        for part in np.array_split(blocks, min(len(blocks), CONCURRENT_REPAIR_READS))
                    )
                    fetched = [header.timestamp for headers in batches for header in headers]
                    if fetched != stored.get_timestamps(blocks).tolist():
                        return True
                first_block = end_block + 1
        return False


def _exceeds_replacement(records: list[ManifestEntry], page_range: BlockRange) -> bool:
    return is_wide(page_range) and sum(record.row_count for record in records) > MAX_REPLACED_ROW_COUNT
