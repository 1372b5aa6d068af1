"""The snapshots that every interface reads through.

Rules:

- A range is pinned to one snapshot, and only when it lies at or below that snapshot's watermark.
- A block is sent only if the change feed has no entry for it since it was pinned, and it is finalized or a
  provider confirmed it within the freshness bound. `confirm` checks both, and is the last await
  before the bytes are written.
- A cursor whose earlier pages covered events that have changed since is refused.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field, replace
from itertools import chain
from typing import Any, Literal, NamedTuple, TypeVar

from chainfill.metastore.change_feed import FeedPosition, find_deepest_change
from chainfill.metastore.log_history import EntryId
from chainfill.metastore.manifest import Change, ChangeReason, ReportHead
from chainfill.metastore.refetched_rows import find_log_changes
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS, ChainReplica
from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.metastore.timestamp_requests import TimestampRequest, submit_timestamp_request
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.query.changed_rows import narrow_change
from chainfill.query.cursor_checks import (
    choose_cursor_definition,
    find_anchor_change,
    find_cursor_change,
    find_last_kept_block,
    find_resume_position,
    get_covered_scope,
    is_from_other_log,
    list_data_changes,
    list_incomplete_blocks,
)
from chainfill.query.cursors import Cursor, choose_entry, encode_cursor
from chainfill.query.errors import (
    IncompleteRangeError,
    MissingTimestampsError,
    QueryError,
    ReorgError,
    StaleHeadError,
    UnavailableError,
)
from chainfill.query.filters import InvalidFilterError
from chainfill.query.positions import Position, ScanRange, get_block_end
from chainfill.query.scan.scanner import Scanner
from chainfill.query.selection import FilterT, Selection
from chainfill.storage import CorruptObjectError, MissingObjectError, ObjectStoreError

DEFAULT_TIMEOUT_SECONDS = 2.0
MAX_READ_ATTEMPTS = 3
"""A read that a rollback overtakes starts again on the new branch."""
TIMESTAMP_WAIT_SHARE = 0.7
"""Of its timeout, after which a page ends at the first missing timestamp."""
TIMESTAMP_RETRY_SECONDS = 0.2
TIMESTAMP_REQUEST_INTERVAL_SECONDS = 1.0
LIVE_STALL_SECONDS = 12.0
BACKFILL_STALL_SECONDS = 30.0
"""A chain without a head report for this long is stalled. Reports are rarer during a backfill."""
MAX_LIVE_LAG_BLOCKS = 256
"""A chain that was live a moment ago stays live while it refetches this many blocks after a reorg."""

BlockTag = Literal["latest", "watermark", "finalized"]
IndexingState = Literal["backfilling", "live", "stalled", "complete"]
ResultT = TypeVar("ResultT")


class Anchor(NamedTuple):
    """Requests with the same anchor read the same events through `block_number`, or are refused."""

    branch_epoch: int
    block_number: int


@dataclass(frozen=True)
class RangeRequest:
    first_block: int = 0
    to_block: int | BlockTag = "latest"
    descending: bool = False
    cursor: Cursor | None = None
    timeout: float = DEFAULT_TIMEOUT_SECONDS
    anchor: Anchor | None = None
    start_time: float = field(default_factory=time.monotonic)

    @property
    def deadline(self) -> float:
        return self.start_time + self.timeout

    @property
    def numeric_to_block(self) -> int | None:
        """The end of the range, or None for a tag. It cannot rise between descending pages."""
        if isinstance(self.to_block, str):
            return None
        if self.descending and self.cursor is not None and self.cursor.last_block is not None:
            return min(self.to_block, self.cursor.last_block)
        return self.to_block


@dataclass(frozen=True)
class PinnedRange:
    snapshot: Snapshot
    scan_range: ScanRange
    selection: Selection[Any]
    is_overdue: bool = False
    """The timeout is near, so a page should end before the first timestamp that is still missing."""
    cursor_entry: EntryId | None = None

    @property
    def last_block(self) -> int:
        return self.scan_range.last_block

    @property
    def finalized_block(self) -> int:
        """The highest block whose events are labeled finalized, or -1."""
        return -1 if self.snapshot.finalized_block is None else self.snapshot.finalized_block

    def create_cursor(self, query_digest: int, after: Position, *, follows_chain: bool = False) -> Cursor:
        definition = self.snapshot.definition
        epoch, finalized_block, rewrites, log_id, _ = self.snapshot.feed_position
        return Cursor(
            query_digest=query_digest,
            config_version=definition.version,
            source_digest=self.selection.get_source_digest(definition),
            branch_epoch=epoch,
            covered_block=self.last_block if self.scan_range.descending else after.block_number,
            first_block=self.scan_range.first_block,
            last_block=None if follows_chain else self.last_block,
            after=after,
            first_covered_block=after.block_number if self.scan_range.descending else 0,
            finalized_block=finalized_block,
            rewrites=rewrites,
            log_id=log_id or "",
            entry=choose_entry(self.snapshot, after, self.cursor_entry),
        )


class _ReadGuard:
    """It is a class, since an asynchronous generator would cost each lookup several times as much."""

    def __init__(self, reader: "ChainReader") -> None:
        self._reader = reader

    async def __aenter__(self) -> None:
        pass

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        if error is None:
            return
        if isinstance(error, MissingTimestampsError):
            await self._reader.request_timestamps(error.request)
        elif isinstance(error, MissingObjectError | CorruptObjectError):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1.0):
                    await self._reader.replica.report_corrupt_object(error.key)
            raise UnavailableError(f"{error} Its blocks will be fetched again.") from error
        elif isinstance(error, ObjectStoreError):
            raise UnavailableError("The object store cannot be reached.") from error


class ChainReader:
    """Pins ranges of one chain to snapshots, and waits or refuses when it cannot."""

    def __init__(
        self,
        replica: ChainReplica,
        configured_definition: ChainDefinition,
        scanner: Scanner,
        check_reported_state: Callable[[int | BlockTag], None] = lambda _: None,
    ) -> None:
        """`check_reported_state` may refuse a read. Its argument is the end of the read."""
        self._check_reported_state = check_reported_state
        self.replica = replica
        self.configured_definition = configured_definition
        """From the cluster's config. The leader commits it to the chain's log a moment later."""
        self._scanner = scanner
        self._head_reports: deque[ReportHead] = deque(maxlen=32)
        self._branch_epoch = replica.state.branch_epoch
        self._previous_branch_reports: set[ReportHead] = set()
        self._report_time = time.monotonic()
        self._live_time = self._entry_time = float("-inf")
        self._sequence = replica.state.sequence
        self._was_ready = False
        self._requested_blocks: set[tuple[int, int | None, int | None, str]] = set()
        self._request_expiry_time = 0.0

    @property
    def has_current_config(self) -> bool:
        return self.replica.has_seen(self.configured_definition)

    @property
    def is_ready(self) -> bool:
        """False after a start with a config that the leader has not loaded: the stored one may be wrong."""
        return self._was_ready or self.has_current_config

    def configure(self, definition: ChainDefinition) -> None:
        """Follow a live config change, during which the previous definition keeps answering."""
        self._was_ready, self.configured_definition = self.is_ready, definition

    async def run(self) -> None:
        """Follow the commit log until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.replica.run())
            while True:
                self._observe_state()
                await self.replica.wait_for_change(1.0)

    def _observe_state(self) -> None:
        state = self.replica.state
        if state.sequence != self._sequence:
            self._sequence, self._entry_time = state.sequence, time.monotonic()
        if state.branch_epoch != self._branch_epoch:
            self._branch_epoch, self._previous_branch_reports = state.branch_epoch, set(self._head_reports)
        if state.head_report is not None and state.head_report not in self._head_reports:
            self._head_reports.append(state.head_report)
            self._report_time = time.monotonic()
        if state.definition and self._find_reached_head(state.get_watermark(state.definition)) is not None:
            self._live_time = time.monotonic()

    def get_active_snapshot(self) -> Snapshot | None:
        state = self.replica.state
        return None if state.query_definition is None else state.get_snapshot(state.query_definition)

    def get_indexing_state(self) -> tuple[IndexingState, str | None]:
        """Return the state and the stall reason."""
        self._observe_state()
        state, now = self.replica.state, time.monotonic()
        watermark = state.get_watermark(state.definition) if state.definition else None
        is_settled = self.has_current_config and state.pending_definition is None and watermark is not None
        if state.stall_reason is not None:
            return "stalled", state.stall_reason
        if is_settled and state.definition is not None and watermark == state.definition.end_block:
            return "complete", None
        report = state.head_report
        is_near_head = report is not None and report.head_block - (watermark or 0) <= MAX_LIVE_LAG_BLOCKS
        silent_seconds = now - self._report_time
        was_following = is_near_head and self._report_time - self._live_time <= LIVE_STALL_SECONDS
        if silent_seconds > (LIVE_STALL_SECONDS if was_following else BACKFILL_STALL_SECONDS):
            cause = "the chain has no leader, or the leader's writes to the metadata store are slow or fail"
            if self.replica.get_read_age() > MAX_REPORT_AGE_SECONDS:
                cause = "the metadata store is unreachable"
            elif now - self._entry_time <= LIVE_STALL_SECONDS / 2:
                cause = "the leader is running, but its polls of the providers do not finish"
            return "stalled", f"No head was reported for {silent_seconds:.0f} seconds: {cause}."
        was_live = now - self._live_time <= LIVE_STALL_SECONDS
        return "live" if is_settled and is_near_head and was_live else "backfilling", None

    def select_definition(
        self, selection: Selection[FilterT], prefers_active: bool = False
    ) -> ChainDefinition:
        """Return the definition that answers `selection` now.

        With `prefers_active`, it does not matter if the pending one lacks something that `selection` names.
        """
        state = self.replica.state
        if state.query_definition is not None and self.is_ready:
            prefers_active |= selection.prefers_active_definition
            if prefers_active and selection.is_valid_for(state.query_definition):
                return state.query_definition
            try:
                return selection.choose_definition(state.query_definition, state.pending_query_definition)
            except InvalidFilterError:
                if self.has_current_config:
                    raise
        selection.get_filter(self.configured_definition)
        if self.replica.get_read_age() > MAX_REPORT_AGE_SECONDS:
            raise UnavailableError("The metadata store cannot be reached.")
        raise IncompleteRangeError(
            f"The leader has not loaded config version {self.configured_definition.version} yet.",
            watermark=None,
        )

    def get_confirmed_block(self, snapshot: Snapshot) -> int | None:
        """Return the highest block of a current snapshot that may be sent now."""
        confirmation = self.replica.state.confirmation
        if snapshot.watermark is not None and confirmation and confirmation.confirmed_block is not None:
            block_number = min(snapshot.watermark, confirmation.confirmed_block)
            if self.replica.is_confirmed(block_number):
                return max(block_number, snapshot.finalized_block or 0)
        return snapshot.finalized_block

    def is_latest_block(self, snapshot: Snapshot, block_number: int | None) -> bool:
        """Tell whether `block_number` is `end_block`, or has reached a fresh head."""
        is_end_block = block_number is not None and block_number == snapshot.definition.end_block
        return is_end_block or self._find_reached_head(block_number) is not None

    def is_current_block(self, snapshot: Snapshot, block_number: int | None) -> bool:
        """Like `is_latest_block`, but a head from before the last rollback does not count."""
        self._observe_state()
        if block_number is not None and block_number == snapshot.definition.end_block:
            return True
        report = self._find_reached_head(block_number)
        return report is not None and report not in self._previous_branch_reports

    def _find_reached_head(self, watermark: int | None) -> ReportHead | None:
        """Return the newest fresh head at or below `watermark`.

        The report of a new block precedes its logs. Meanwhile the report before it is still fresh,
        so queries for `latest` do not queue up at every block.
        """
        for report in chain([self.replica.state.head_report], reversed(self._head_reports)):
            if report is None or self.replica.get_report_age(report) >= MAX_REPORT_AGE_SECONDS:
                break
            if watermark is not None and report.head_block <= watermark:
                return report
        return None

    def _resolve_latest(self, snapshot: Snapshot) -> int:
        watermark = snapshot.watermark
        if watermark is not None and self.is_latest_block(snapshot, watermark):
            return watermark  # A status may have shown it, so the query waits until it is confirmed.
        report = self.replica.state.head_report
        if report is not None and watermark is not None and report.head_block <= watermark:
            raise self._create_stale_error("to_block=latest needs a head")
        head_text = "" if report is None else f" of {report.head_block}"
        raise IncompleteRangeError(
            f"to_block=latest is not indexed yet: the watermark is at block {watermark or 0}{head_text}. "
            "Ask for to_block=watermark to read what is complete so far.",
            watermark=watermark,
        )

    def resolve_to_block(self, snapshot: Snapshot, request: RangeRequest) -> int:
        to_block, watermark = request.to_block, snapshot.watermark
        cursor = request.cursor
        if cursor is not None and cursor.last_block is not None:
            if request.numeric_to_block is not None:
                to_block = request.numeric_to_block
            elif cursor.last_block <= find_last_kept_block(self.replica.state, cursor, snapshot.definition):
                to_block = cursor.last_block
            elif (watermark or 0) < cursor.covered_block:
                to_block = cursor.covered_block  # The tag would end the range below the earlier pages.
        self._check_reported_state(to_block)
        if to_block == "latest":
            return self._resolve_latest(snapshot)
        if isinstance(to_block, str):
            block_number = watermark if to_block == "watermark" else snapshot.finalized_block
            if block_number is None:
                raise IncompleteRangeError("No block is indexed yet.", watermark=watermark)
            return block_number
        if watermark is None or to_block > watermark:
            end_block = snapshot.definition.end_block
            is_past_end = end_block is not None and to_block > end_block
            end_text = f" Indexing stops at end_block {end_block}." if is_past_end else ""
            raise IncompleteRangeError(
                f"to_block={to_block} is above the watermark.{end_text} "
                "Ask for to_block=watermark to read what is complete so far.",
                watermark=watermark,
            )
        return to_block

    def _create_stale_error(self, subject: str) -> StaleHeadError:
        snapshot = self.get_active_snapshot()
        message = (
            f"{subject} that a provider confirmed within the last 5 seconds, and there is none. "
            "Retry, or ask for to_block=finalized."
        )
        if (first_block := self.replica.state.first_disputed_block) < MAX_BLOCK:
            message = f"A reorg may have replaced the blocks from {first_block} on. See stall_reason."
        return StaleHeadError(message, finalized_block=snapshot.finalized_block if snapshot else None)

    def check_epoch(self, branch_epoch: int) -> None:
        if branch_epoch > self.replica.state.feed.epoch:
            raise UnavailableError(f"This server has not reached branch epoch {branch_epoch}.")

    def _select_anchored_snapshot(self, selection: Selection[FilterT]) -> Snapshot:
        """An epoch identifies only the active definition, since a pending one may be withdrawn."""
        state, definition = self.replica.state, self.select_definition(selection, prefers_active=True)
        if definition is not state.query_definition:
            raise IncompleteRangeError(
                "A request with anchor_block needs the active config, and its filters need the pending one.",
                watermark=None,
            )
        return state.get_snapshot(definition)

    def _check_anchor(
        self, anchor: Anchor, selection: Selection[FilterT], definition: ChainDefinition
    ) -> None:
        self.check_epoch(anchor.branch_epoch)
        if change := find_anchor_change(self.replica.state, *anchor, selection, definition):
            raise ReorgError(change)

    def check_block(self, pinned: PinnedRange, block_number: int) -> None:
        """Raise unless the rows of `pinned` through `block_number` may be sent now."""
        state, snapshot = self.replica.state, pinned.snapshot
        if (snapshot.feed_position.epoch, snapshot.feed_position.log_id) != (
            state.feed.epoch,
            state.feed.log_id,
        ):
            scope = pinned.selection.get_scope(snapshot.definition)
            scope = scope._replace(first_block=pinned.scan_range.first_block, last_block=block_number)
            changes = [*list_data_changes(state, snapshot.feed_position), *list_incomplete_blocks(state)]
            if change := find_deepest_change(changes, scope):
                raise ReorgError(change)
        if not self.replica.is_confirmed(block_number):
            raise self._create_stale_error(f"Block {block_number} is not finalized. It needs a branch")

    def _select_next_definition(
        self, selection: Selection[FilterT], cursor: Cursor | None
    ) -> ChainDefinition:
        """Until the switch, a cursor may name what only the pending definition lacks."""
        pending = self.replica.state.pending_query_definition
        needs_active = cursor is not None and pending is not None and not selection.is_valid_for(pending)
        return self.select_definition(selection, prefers_active=needs_active)

    def select_snapshot(
        self, selection: Selection[FilterT], cursor: Cursor | None, to_block: int | None = None
    ) -> Snapshot:
        """Return the snapshot from which `selection` is read now, after `cursor`."""
        state, definition = self.replica.state, self._select_next_definition(selection, cursor)
        if cursor is not None and not is_from_other_log(state, cursor, selection):
            self.check_epoch(cursor.branch_epoch)
            definition = choose_cursor_definition(state, cursor, selection, definition, to_block)
        return state.get_snapshot(definition)

    def find_loaded_snapshot(self, selection: Selection[FilterT], cursor: Cursor) -> Snapshot | None:
        """`select_snapshot` for a caller that cannot wait. None if `load_config_changes` has to run first."""
        with contextlib.suppress(QueryError, InvalidFilterError):
            if not is_from_other_log(self.replica.state, cursor, selection):
                snapshot = self.select_snapshot(selection, cursor)
                return snapshot if snapshot.definition.version == cursor.config_version else None
        return None

    async def _synchronize(self) -> None:
        """A cursor or an anchor may come from a server that is further ahead in the log."""
        try:
            await asyncio.wait_for(self.replica.synchronize(), DEFAULT_TIMEOUT_SECONDS)
        except (MetadataUnavailableError, TimeoutError):
            raise UnavailableError("The metadata store cannot be reached.") from None

    async def load_position(self, position: FeedPosition) -> None:
        """Afterwards, `ChainState.lacks_position` is true only if the entry of `position` is lost."""
        if self.replica.state.lacks_position(position):
            await self._synchronize()

    async def is_position_lost(self, position: FeedPosition) -> bool:
        """Tell whether the log has lost the entry of `position`, even if no leader has written since."""
        if self.replica.state.lacks_position(position, is_current=True):
            await self._synchronize()
        return self.replica.state.lacks_position(position, is_current=True)

    async def _refuse_lost_anchor(self, anchor: Anchor) -> None:
        """Lost epochs lie above the log's until the next term, and longer if a clock was behind."""
        feed = self.replica.state.feed
        if (feed.lost_epochs or feed.epoch_gaps) and anchor.branch_epoch > feed.epoch:
            await self._synchronize()
            if anchor.branch_epoch > self.replica.state.feed.epoch:
                raise ReorgError(Change(ChangeReason.RESTORE, -1))

    async def load_config_changes(
        self, cursor: Cursor, selection: Selection[FilterT], to_block: int | None = None
    ) -> None:
        """Fill `selection.config_changes` if `cursor` is about to change its definition."""
        await self.load_position(cursor.feed_position)
        is_ahead = cursor.branch_epoch > self.replica.state.feed.epoch
        if is_ahead or self.replica.state.find_definition(cursor.config_version) is None:
            await self._synchronize()
            selection.lost_epoch = cursor.branch_epoch
        state = self.replica.state
        previous = state.find_definition(cursor.config_version)
        if previous is None or previous is state.query_definition or not self.is_ready:
            return
        definition = choose_cursor_definition(
            state, cursor, selection, self._select_next_definition(selection, cursor), to_block
        )
        scope = get_covered_scope(state, cursor, selection, definition)
        snapshots = [state.get_snapshot(previous), state.get_snapshot(definition)]
        async with self.guard_reads():
            changes = list(filter(scope.is_affected_by, find_log_changes(state, previous, definition)))
            # Nothing replaces a lost segment that only `previous` reads, so the rollback stays as deep.
            with contextlib.suppress(MissingObjectError, CorruptObjectError):
                changes = [
                    await narrow_change(self._scanner, snapshots, selection, scope, item) for item in changes
                ]
        selection.config_changes = {(previous.version, definition.cache_key): changes}

    def _try_pin(self, request: RangeRequest, selection: Selection[FilterT]) -> PinnedRange:
        cursor = request.cursor
        if request.anchor is None or cursor is not None:
            snapshot = self.select_snapshot(selection, cursor, request.numeric_to_block)
        if request.anchor is not None:
            active_snapshot = self._select_anchored_snapshot(selection)
            self._check_anchor(request.anchor, selection, active_snapshot.definition)
            if cursor is None or not selection.prefers_cursor_definition:
                snapshot = active_snapshot
        if cursor and (
            change := find_cursor_change(self.replica.state, cursor, selection, snapshot.definition)
        ):
            resumed = cursor.move(get_block_end(change.ancestor_block), snapshot, selection)
            raise ReorgError(change, None if request.descending else encode_cursor(resumed))
        last_block = self.resolve_to_block(snapshot, request)
        if isinstance(request.to_block, str):
            last_block = min(last_block, selection.max_tagged_block)
        first_block = request.first_block if cursor is None else max(request.first_block, cursor.first_block)
        after = None
        if cursor is not None:
            state = self.replica.state
            after = find_resume_position(state, cursor, selection, snapshot.definition) or cursor.position
        pinned = PinnedRange(
            snapshot,
            ScanRange(first_block, last_block, request.descending, after),
            selection,
            cursor_entry=cursor.entry if cursor else None,
        )
        self.check_block(pinned, last_block)
        return pinned

    async def wait_until_accepted(self, attempt: Callable[[], ResultT], deadline: float) -> ResultT:
        """Call `attempt` after each commit until it raises no temporary error, or `deadline` passes."""
        while True:
            try:
                return attempt()
            except QueryError as error:
                remaining_seconds = deadline - time.monotonic()
                if error.http_status != UnavailableError.http_status or remaining_seconds <= 0:
                    raise
            await self.replica.wait_for_change(remaining_seconds)

    async def pin(self, request: RangeRequest, selection: Selection[FilterT]) -> PinnedRange:
        """Wait until the range is complete and confirmed, and return it with its snapshot."""
        if request.cursor is not None:
            await self.load_config_changes(request.cursor, selection, request.numeric_to_block)
        if request.anchor is not None:
            await self._refuse_lost_anchor(request.anchor)
        return await self.wait_until_accepted(lambda: self._try_pin(request, selection), request.deadline)

    async def confirm(self, pinned: PinnedRange, block_number: int, deadline: float) -> None:
        """Wait until `pinned` may be sent through `block_number`. The caller then sends without awaiting."""
        await self.wait_until_accepted(lambda: self.check_block(pinned, block_number), deadline)

    async def request_timestamps(self, request: TimestampRequest) -> None:
        if time.monotonic() > self._request_expiry_time:
            self._requested_blocks.clear()
            self._request_expiry_time = time.monotonic() + TIMESTAMP_REQUEST_INTERVAL_SECONDS
        # The leader skips the blocks outside a request's time bounds, so those are part of the key.
        keys = {(block, request.from_time, request.to_time, request.timeline_key) for block in request.blocks}
        if not keys <= self._requested_blocks:
            self._requested_blocks |= keys
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TIMESTAMP_REQUEST_INTERVAL_SECONDS):
                    await submit_timestamp_request(self.replica.store, self.replica.chain_key, request)

    async def wait_for_timestamps(self, pinned: PinnedRange, deadline: float) -> bool:
        """Wait briefly for more timestamps or derived rows than `pinned` has. False after `deadline`."""
        if (remaining_seconds := deadline - time.monotonic()) <= 0:
            return False
        snapshot, pinned.selection.max_tagged_block = pinned.snapshot, pinned.last_block
        end_time = time.monotonic() + min(remaining_seconds, TIMESTAMP_RETRY_SECONDS)
        while time.monotonic() < end_time:
            state = self.replica.state
            if state.timestamps is not snapshot.timestamps or state.derived is not snapshot.derived:
                break
            await self.replica.wait_for_change(end_time - time.monotonic())
        return True

    def guard_reads(self) -> "_ReadGuard":
        """Turn object store failures into query errors, and request repairs and missing timestamps."""
        return _ReadGuard(self)

    async def _read_with_timestamps(
        self,
        request: RangeRequest,
        selection: Selection[FilterT],
        read_range: Callable[[PinnedRange], Awaitable[ResultT]],
    ) -> tuple[PinnedRange, ResultT]:
        is_overdue = False
        while True:
            pinned = await self.pin(request, selection)
            try:
                async with self.guard_reads():
                    return pinned, await read_range(
                        replace(pinned, is_overdue=True) if is_overdue else pinned
                    )
            except MissingTimestampsError:
                if not await self.wait_for_timestamps(pinned, request.deadline) and is_overdue:
                    raise
            is_overdue = time.monotonic() >= request.start_time + TIMESTAMP_WAIT_SHARE * request.timeout

    async def read(
        self,
        request: RangeRequest,
        selection: Selection[FilterT],
        read_range: Callable[[PinnedRange], Awaitable[ResultT]],
    ) -> ResultT:
        """Pin the range, read it, and return the result only if it may be sent now."""
        for _ in range(MAX_READ_ATTEMPTS):
            pinned, result = await self._read_with_timestamps(request, selection, read_range)
            try:
                await self.confirm(pinned, pinned.last_block, request.deadline)
                return result
            except ReorgError:
                # A slow read may have used up the timeout, and the new branch needs a moment.
                request = replace(request, start_time=time.monotonic())
        raise StaleHeadError(f"The branch changed during each of {MAX_READ_ATTEMPTS} attempts to read it.")
