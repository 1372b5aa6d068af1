"""What a log filter or a log subscription sends next.

A client that appends each log, and deletes those that come again as removed, always holds the chain's logs
in order, through some block. So a change removes all its logs from the first changed block on, newest first.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from chainfill.api.auth.access import OpenRequest
from chainfill.api.context import Chain, Context
from chainfill.api.follower import MAX_MESSAGE_DATA_BYTES, Follower, Renderer, create_cursor
from chainfill.api.jsonrpc.coverage import (
    LateChildError,
    UncoveredFilterError,
    UnknownChildError,
    can_cover,
    check_topics,
)
from chainfill.api.jsonrpc.criteria import Criteria
from chainfill.api.jsonrpc.objects import encode_logs, parse_block_number
from chainfill.api.jsonrpc.replaced_logs import ReplacedLogs, TooManyLogsError, find_replaced_logs
from chainfill.api.jsonrpc_state.errors import FilterNotFoundError
from chainfill.api.jsonrpc_state.sent_logs import (
    LogChunk,
    SentLogs,
    find_last_equal_block,
    get_block_number,
    mark_removed,
)
from chainfill.api.jsonrpc_state.watch_state import WatchState
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import ChangeReason
from chainfill.metastore.refetched_rows import list_replaced_parts
from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.query.cursor_checks import get_covered_scope, is_from_other_log, list_data_changes
from chainfill.query.errors import (
    InvalidRequestError,
    MissingTimestampsError,
    QueryError,
    ReorgError,
    UnavailableError,
)
from chainfill.query.positions import ScanRange, count_rows_through, get_block_end, get_position
from chainfill.query.scan.data_limits import split_by_data_size
from chainfill.query.snapshots import DEFAULT_TIMEOUT_SECONDS, ChainReader, PinnedRange, RangeRequest
from chainfill.storage import CorruptObjectError, MissingObjectError, ObjectStoreError

CREATION_TIMEOUT_SECONDS = 7.0
"""viem gives up after 10 seconds, and `_read_earlier_logs` may take 2."""
MAX_EARLIER_LOG_COUNT = 1000
MAX_EARLIER_BLOCK_COUNT = 1024
UNKNOWN_CHILD_SECONDS = 60.0
"""The new branch of a reorg may create a child again. A watch waits this long for that."""


def _find_head_block(reader: ChainReader, snapshot: Snapshot, tag: str | None) -> int:
    """Return the last known block of `tag`, even if it is stale or not indexed yet.

    After any error of `eth_newFilter`, viem polls by block number for good, and ethers stops.
    """
    state = reader.replica.state
    if tag == "finalized":
        if state.finalized_block is None:
            raise UnavailableError("No block is finalized yet.")
        return state.finalized_block
    try:
        return reader.resolve_to_block(snapshot, RangeRequest())
    except QueryError:
        if state.head_report is None:
            raise
        return max(state.head_report.head_block, snapshot.watermark or 0)


def _is_indexing(reader: ChainReader) -> bool:
    """Tell whether children below the head may still be unknown."""
    return reader.get_indexing_state()[0] not in ("live", "complete")


def _get_end_block(definition: ChainDefinition) -> int:
    return MAX_BLOCK if definition.end_block is None else definition.end_block


def _can_become_covered(reader: ChainReader, criteria: Criteria, error: UncoveredFilterError) -> bool:
    if isinstance(error, LateChildError):
        return error.is_undecided
    pending = reader.replica.state.pending_query_definition
    return isinstance(error, UnknownChildError) or (
        pending is not None and can_cover(pending, criteria.log_filter)
    )


class NewWatch(NamedTuple):
    state: WatchState
    earlier_logs: LogChunk
    """All logs above `dropped_block` and below the start. They count as sent."""
    dropped_block: int


async def _wait_for_head_block(reader: ChainReader, criteria: Criteria, deadline: float) -> int:
    """Return the current head. On a live chain, wait briefly until it is indexed."""
    selection, tag = criteria.create_selection(), criteria.fields.to_block
    head_block = await reader.wait_until_accepted(
        lambda: _find_head_block(reader, reader.select_snapshot(selection, None), tag), deadline
    )
    if not _is_indexing(reader):
        request = RangeRequest(to_block=head_block)
        with contextlib.suppress(QueryError):
            await reader.wait_until_accepted(
                lambda: reader.resolve_to_block(reader.select_snapshot(selection, None), request),
                min(deadline, request.deadline),
            )
    return head_block


async def _read_earlier_logs(
    context: Context, chain: Chain, criteria: Criteria, snapshot: Snapshot, head_block: int
) -> tuple[LogChunk, int]:
    """Return the newest unfinalized logs through `head_block`, and the block above which none is missing."""
    dropped_block = max(snapshot.finalized_block or 0, head_block - MAX_EARLIER_BLOCK_COUNT)
    if dropped_block < head_block <= (snapshot.watermark or 0):
        event_filter = criteria.create_selection().get_filter(snapshot.definition)
        scan_range = ScanRange(dropped_block + 1, head_block, descending=True)
        with contextlib.suppress(QueryError, TimeoutError):
            async with (
                asyncio.timeout(DEFAULT_TIMEOUT_SECONDS),
                context.admission.admit_lookup() as slot,
                chain.reader.guard_reads(),
            ):
                logs, resume = await context.scanner.read_page(
                    snapshot, event_filter, scan_range, MAX_EARLIER_LOG_COUNT, admit_large_page=slot.acquire
                )
                kept = next(split_by_data_size(logs, MAX_MESSAGE_DATA_BYTES, descending=True))
                if len(kept) < len(logs):
                    resume = get_position(logs, len(kept))
                chunk = LogChunk(encode_logs(kept)[::-1])
                return chunk, dropped_block if resume is None else resume.block_number
    return LogChunk(()), head_block


async def create_watch(context: Context, chain: Chain, criteria: Criteria) -> NewWatch:
    """Return a watch before `fromBlock`, or without a number before the next block.

    The client may have the logs below the latter's start from `eth_getLogs`. If a reorg or a repair
    changes them, they are removed before their replacements, as geth does, or the watch ends.
    """
    reader, fields, selection = chain.reader, criteria.fields, criteria.create_selection()
    if fields.block_hash is not None:
        raise InvalidRequestError("blockHash works only with eth_getLogs.")
    deadline = time.monotonic() + CREATION_TIMEOUT_SECONDS
    has_first_block = fields.from_block == "finalized" or parse_block_number(fields.from_block) is not None
    max_head_block = MAX_BLOCK if has_first_block else await _wait_for_head_block(reader, criteria, deadline)

    def create_state() -> tuple[WatchState, Snapshot]:
        snapshot = reader.select_snapshot(selection, None)
        head_block = min(max_head_block, _find_head_block(reader, snapshot, fields.to_block))
        first_block = parse_block_number(fields.from_block)
        if fields.from_block == "finalized":
            first_block = _find_head_block(reader, snapshot, "finalized")
        start_block = head_block + 1 if first_block is None else first_block
        if (to_block := parse_block_number(fields.to_block)) is not None and start_block > to_block:
            raise InvalidRequestError(f"fromBlock ({start_block}) is above toBlock ({to_block}).")
        cursor = create_cursor(snapshot, selection, 0, first_block or 0, start_block)
        cursor = msgspec.structs.replace(cursor, first_covered_block=cursor.first_block)
        return WatchState(cursor, reader.replica.state.sequence, start_block, head_block), snapshot

    state, snapshot = await reader.wait_until_accepted(create_state, deadline)
    if has_first_block:
        return NewWatch(state, LogChunk(()), -1)
    return NewWatch(
        state, *await _read_earlier_logs(context, chain, criteria, snapshot, state.start_block - 1)
    )


async def start_watch(context: Context, chain: Chain, criteria: Criteria) -> NewWatch:
    """Refuse criteria that are not covered, unless a backfill may still cover them."""
    check_topics(criteria.log_filter)
    reader, selection, start_time = chain.reader, criteria.create_selection(), time.monotonic()
    watch = await create_watch(context, chain, criteria)
    while True:
        try:
            async with reader.guard_reads():
                snapshot = reader.select_snapshot(selection, None)
                await criteria.check_coverage(chain, snapshot, watch.state.start_block)
        except UncoveredFilterError as error:
            if not _can_become_covered(reader, criteria, error):
                raise
            if not _is_indexing(reader):
                # The client may have seen the creation on its own node first.
                if (remaining_seconds := start_time + DEFAULT_TIMEOUT_SECONDS - time.monotonic()) <= 0:
                    raise
                await reader.replica.wait_for_change(remaining_seconds)
                continue
        except UnavailableError:
            pass  # Each read checks the coverage again.
        return watch


class LogChanges(NamedTuple):
    added: Sequence[bytes] = ()
    removed: Sequence[bytes] = ()


def _render_logs(_: PinnedRange, logs: LogBatch) -> LogChunk:
    return LogChunk(encode_logs(logs))


class LogWatch:
    """Keeps `state` and `sent_logs` equal to what it has returned, also if a method raises."""

    def __init__(
        self,
        context: Context,
        chain: Chain,
        criteria: Criteria,
        state: WatchState,
        sent_logs: SentLogs,
        request: OpenRequest,
    ) -> None:
        self._context = context
        self._chain = chain
        self._criteria = criteria
        self._state = state
        self._sent_logs = sent_logs
        self._selection = criteria.create_selection()
        renderer = Renderer(("logs", criteria.digest), _render_logs)
        self._follower = Follower(
            context, chain, self._selection, state.cursor, renderer, request.get_spare_bytes
        )
        to_block = parse_block_number(criteria.fields.to_block)
        self._to_block = MAX_BLOCK if to_block is None else to_block
        self._pinned: PinnedRange | None = None
        self.has_more = False
        """After `read_next_logs`, whether another call can return logs before the chain changes."""

    async def _select_snapshot(self) -> Snapshot:
        reader, cursor = self._chain.reader, self._follower.cursor
        if reader.replica.state.sequence < self._state.sequence:
            try:
                await asyncio.wait_for(reader.replica.synchronize(), DEFAULT_TIMEOUT_SECONDS)
            except (MetadataUnavailableError, TimeoutError):
                raise UnavailableError("The metadata store cannot be reached.") from None
        await reader.load_config_changes(cursor, self._selection)
        self._state.sequence = reader.replica.state.sequence
        snapshot = reader.select_snapshot(self._selection, cursor)
        self._ignore_earlier_config_changes(snapshot.definition)
        return snapshot

    def _ignore_earlier_config_changes(self, definition: ChainDefinition) -> None:
        """Logs from before the start hold under any config, unless they were fetched again."""
        state, changes = self._chain.reader.replica.state, self._selection.config_changes
        if not changes or not (previous := state.find_definition(self._follower.cursor.config_version)):
            return
        last_block = self._state.start_block - 1
        scope = self._selection.get_scope(previous, definition)._replace(last_block=last_block)
        if not any(map(scope.is_affected_by, list_replaced_parts(state.copy_origins, previous, definition))):
            for items in changes.values():
                items[:] = [
                    msgspec.structs.replace(item, ancestor_block=max(item.ancestor_block, last_block))
                    for item in items
                    if item.last_block > last_block
                ]

    async def _find_covered_block(self, snapshot: Snapshot, first_block: int) -> int:
        """Return the last covered block from `first_block` on.

        If `first_block` is not covered, return -1 while that may still change, and otherwise end the watch.
        """
        reader, state = self._chain.reader, self._state
        try:
            async with reader.guard_reads():
                covered_block = await self._criteria.check_coverage(self._chain, snapshot, first_block)
        except UncoveredFilterError as error:
            now = time.monotonic()
            state.uncovered_time = None if _is_indexing(reader) else state.uncovered_time or now
            is_overdue = now - (state.uncovered_time or now) > UNKNOWN_CHILD_SECONDS
            if is_overdue or not _can_become_covered(reader, self._criteria, error):
                raise FilterNotFoundError(str(error)) from None
            return -1
        state.uncovered_time = None
        return min(covered_block, _get_end_block(snapshot.definition))

    def _check_end_block(self, snapshot: Snapshot) -> None:
        """End a watch past the chain's `end_block`, once no reorg or pending config can change its logs."""
        pending = self._chain.reader.replica.state.pending_query_definition
        end_block = max(map(_get_end_block, filter(None, (snapshot.definition, pending))))
        if snapshot.finalized_block == end_block < self._follower.next_block <= self._to_block:
            raise FilterNotFoundError(f"The chain is indexed only through its end_block, {end_block}.")

    async def _find_last_unchanged_block(self, snapshot: Snapshot, ancestor_block: int) -> int | None:
        """Compare the sent logs with the stored ones, since a change names a superset of its rows.

        Stored logs above a watermark that has fallen count too. If they change again, so does the feed.
        """
        cursor, state = self._follower.cursor, self._chain.reader.replica.state
        saved_block = state.get_saved_block(snapshot.definition)
        if snapshot is not state.get_snapshot(snapshot.definition):
            saved_block = snapshot.watermark
        last_block = min(cursor.covered_block, saved_block or 0)
        scan_range = ScanRange(ancestor_block + 1, last_block)
        if last_block <= ancestor_block:
            return ancestor_block
        sent, stored = self._sent_logs.list_logs(ancestor_block), list[bytes]()
        scan = self._context.scanner.scan(
            snapshot, self._selection.get_filter(snapshot.definition), scan_range
        )
        async with (
            self._context.admission.admit_lookup(),
            self._chain.reader.guard_reads(),
            contextlib.aclosing(scan),
        ):
            async for logs in scan:
                count = count_rows_through(logs, cursor.position, descending=False)
                stored += encode_logs(logs.slice(0, min(count, len(sent) + 1 - len(stored))))
                if count < len(logs) or len(stored) > len(sent):
                    break
        block_number = find_last_equal_block(sent, stored)
        if last_block < cursor.covered_block:
            return last_block if block_number is None else min(block_number, last_block)
        return block_number

    async def _find_replaced_logs(self, snapshot: Snapshot) -> ReplacedLogs | None:
        """Read the logs that were not kept from the snapshot before a repair. None if that is impossible."""
        cursor, state = self._follower.cursor, self._chain.reader.replica.state
        past, last_block = self._chain.past_snapshots.find_snapshot(cursor), self._sent_logs.dropped_block
        definition = snapshot.definition
        if past is None or past.saved_block < last_block or definition is not past.snapshot.definition:
            return None
        scope = get_covered_scope(state, cursor, self._selection, definition)._replace(last_block=last_block)
        changes = list(filter(scope.is_affected_by, list_data_changes(state, cursor.feed_position)))
        is_known = changes and not is_from_other_log(state, cursor, self._selection)
        if not is_known or any(change.reason is not ChangeReason.REPAIR for change in changes):
            return None
        blocks = BlockSet(
            [(max(item.ancestor_block + 1, scope.first_block), item.last_block) for item in changes]
        )
        saved_block = state.get_saved_block(definition)
        try:
            async with self._context.admission.admit_lookup() as slot:
                await slot.acquire()
                return await find_replaced_logs(
                    self._context.scanner,
                    (past.snapshot, snapshot),
                    self._selection.get_filter(definition),
                    blocks,
                    -1 if saved_block is None else saved_block,
                    last_block,
                )
        except (TooManyLogsError, MissingTimestampsError, MissingObjectError, CorruptObjectError):
            return None
        except ObjectStoreError as error:
            raise UnavailableError("The object store cannot be reached.") from error

    async def _follow_changes(self, snapshot: Snapshot) -> list[bytes]:
        """Return the removed logs."""
        follower, state = self._follower, self._state
        ancestor_block, dropped_block, replaced_logs = None, self._sent_logs.dropped_block, list[bytes]()
        if (change := follower.find_change(snapshot)) is not None:
            ancestor_block = change.ancestor_block
            if ancestor_block < dropped_block:
                if (replaced := await self._find_replaced_logs(snapshot)) is None:
                    raise FilterNotFoundError(
                        f"The logs above block {ancestor_block} have changed ({change.reason.value}), and "
                        f"only those above block {dropped_block} were kept."
                    )
                ancestor_block, replaced_logs = replaced
            may_lose_logs = change.reason is ChangeReason.CONFIG and state.last_log_block > ancestor_block
            if (
                may_lose_logs
                and await self._find_covered_block(snapshot, ancestor_block + 1) < state.last_log_block
            ):
                raise FilterNotFoundError("The config no longer indexes the filter's logs.")
            if change.reason is not ChangeReason.REORG and ancestor_block >= dropped_block:
                # Without the comparison, the rollback is only deeper than needed.
                with contextlib.suppress(QueryError):
                    ancestor_block = await self._find_last_unchanged_block(snapshot, ancestor_block)
        if ancestor_block is None:
            follower.move_cursor(follower.cursor.position, snapshot)
            return []
        removed = self._sent_logs.pop_logs(ancestor_block)
        if ancestor_block < dropped_block:
            removed = [*replaced_logs, *(log for log in removed if get_block_number(log) > dropped_block)]
            self._sent_logs.dropped_block = ancestor_block
        follower.move_cursor(get_block_end(ancestor_block), snapshot)
        state.last_log_block = min(state.last_log_block, ancestor_block)
        return [mark_removed(log) for log in reversed(removed)]

    async def _read_new_logs(self, snapshot: Snapshot, hold_bytes: Callable[[int], None]) -> Sequence[bytes]:
        follower, is_finalized_only = self._follower, self._criteria.fields.to_block == "finalized"
        reader = self._chain.reader
        self._check_end_block(snapshot)
        last_block = snapshot.finalized_block if is_finalized_only else reader.get_confirmed_block(snapshot)
        if last_block is None or (last_block := min(last_block, self._to_block)) < follower.next_block:
            return ()
        first_block = max(follower.next_block, self._state.start_block)
        last_block = min(last_block, await self._find_covered_block(snapshot, first_block))
        if last_block < follower.next_block:
            return ()
        chunk, position = await follower.read_next_page(snapshot, last_block)
        hold_bytes(len(chunk))
        follower.move_cursor(position, snapshot)
        self.has_more = follower.complete_block < last_block
        self._record_logs(chunk)
        return chunk.logs

    def _record_logs(self, chunk: LogChunk) -> None:
        self._sent_logs.append_chunk(chunk)
        self._state.last_log_block = max(self._state.last_log_block, chunk.last_block)
        self._state.history_end_block = None

    async def read_next_logs(self, hold_bytes: Callable[[int], None] = lambda _: None) -> LogChanges:
        """Return added or removed logs that may be sent now.

        `hold_bytes` gets the size of added logs, and may refuse. Removed logs are already in memory.
        """
        snapshot = await self._select_snapshot()
        removed = await self._follow_changes(snapshot)
        self._state.cursor, self.has_more = self._follower.cursor, bool(removed)
        self._pinned = PinnedRange(snapshot, ScanRange(0, MAX_BLOCK), self._selection)
        if removed:
            return LogChanges(removed=removed)
        added = await self._read_new_logs(snapshot, hold_bytes)
        self._state.cursor = self._follower.cursor
        return LogChanges(added=added)

    def check_sent_logs(self) -> None:
        """Raise unless every log that the client will hold is finalized or freshly confirmed."""
        if self._pinned is not None and self._state.last_log_block >= 0:
            self._chain.reader.check_block(self._pinned, self._state.last_log_block)

    def has_changed_logs(self) -> bool:
        """Tell whether `read_next_logs` may have logs to remove."""
        try:
            self.check_sent_logs()
        except QueryError as error:
            return isinstance(error, ReorgError)
        return False

    def skip_history(self, pinned: PinnedRange, logs: LogBatch) -> bool:
        """Take the result of `eth_getFilterLogs`, so that polls do not repeat its logs, and can remove them.

        A watch without a first block may have logs from before its start to remove, which this would skip.
        """
        follower, end_block = self._follower, pinned.last_block
        if self._state.history_end_block is None or follower.cursor.first_block != self._state.start_block:
            return False
        if not pinned.scan_range.first_block <= follower.next_block <= end_block:
            return False
        self._record_logs(LogChunk(encode_logs(logs.slice_blocks(follower.next_block, end_block))))
        follower.move_cursor(get_block_end(end_block), pinned.snapshot)
        self._state.cursor, self._pinned = follower.cursor, pinned
        self._state.sequence = self._chain.reader.replica.state.sequence
        return True
