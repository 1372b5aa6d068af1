"""A cursor that follows a chain. Streams, log filters and log subscriptions all read through it.

Each step takes a new snapshot, rolls the cursor back if its events have changed, and otherwise reads what
follows it. History and the live head are the same loop, so there is no handover at which an event could be
lost or repeated.
"""

from collections.abc import Callable, Hashable
from typing import Generic, NamedTuple

import msgspec

from chainfill.api.context import Chain, Context
from chainfill.api.live_feed import MAX_SHARED_BLOCKS, ContentT, RenderedEvents, SharedRead
from chainfill.metastore.manifest import Change
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.query.cursor_checks import find_cursor_change
from chainfill.query.cursors import Cursor
from chainfill.query.filters import EventFilter
from chainfill.query.positions import (
    AFTER_LAST,
    Position,
    ScanRange,
    get_block_end,
    get_position,
    round_to_position,
)
from chainfill.query.scan.data_limits import split_by_data_size
from chainfill.query.selection import Selection
from chainfill.query.snapshots import PinnedRange
from chainfill.query.transactions import scans

HISTORY_PAGE_ROWS = 1000
FIRST_PAGE_ROWS = 16
PAGE_GROWTH_FACTOR = 4
"""Pages grow from a small one, since the size of the logs is unknown before they are read."""
MAX_MESSAGE_DATA_BYTES = 512 << 10
"""Of the logs of one message, unless it has a single one. It stays in memory until the client reads it."""


class Renderer(NamedTuple, Generic[ContentT]):
    key: Hashable
    """Followers with equal keys have equal filters and formats, and share their output."""
    render: Callable[[PinnedRange, LogBatch], ContentT]
    has_transaction_fields: bool = False


def create_cursor(
    snapshot: Snapshot,
    selection: Selection[EventFilter],
    query_digest: int,
    first_block: int,
    start_block: int,
) -> Cursor:
    """Return a cursor before `start_block`. A reorg can move it back as far as `first_block`."""
    pinned = PinnedRange(snapshot, ScanRange(first_block, start_block - 1), selection)
    cursor = pinned.create_cursor(query_digest, get_block_end(start_block - 1), follows_chain=True)
    return msgspec.structs.replace(cursor, first_covered_block=start_block)


class Follower(Generic[ContentT]):
    def __init__(
        self,
        context: Context,
        chain: Chain,
        selection: Selection[EventFilter],
        cursor: Cursor,
        renderer: Renderer[ContentT],
        get_spare_bytes: Callable[[], int],
    ) -> None:
        """A message stays below `get_spare_bytes`, so that it need not wait for other clients' reads."""
        self._get_spare_bytes = get_spare_bytes
        self.cursor = cursor
        self._context = context
        self._chain = chain
        self._selection = selection
        self._renderer = renderer
        self._page_rows = FIRST_PAGE_ROWS
        self._has_large_logs = False
        """Until the cursor has caught up. Each of its pages would repeat a whole shared read."""

    @property
    def complete_block(self) -> int:
        """The block through which the client has every event."""
        block_number, transaction_index, _, _ = self.cursor.after
        return block_number if transaction_index == AFTER_LAST else block_number - 1

    @property
    def next_block(self) -> int:
        return max(self.complete_block + 1, self.cursor.first_block)

    def find_change(self, snapshot: Snapshot) -> Change | None:
        """Return the change that the cursor has to go back to. `snapshot` must be current."""
        state = self._chain.reader.replica.state
        change = find_cursor_change(state, self.cursor, self._selection, snapshot.definition)
        self._selection.config_changes.clear()
        return change

    def move_cursor(self, position: Position, snapshot: Snapshot) -> None:
        self.cursor = self.cursor.move(position, snapshot, self._selection)

    def _render_events(
        self, pinned: PinnedRange, logs: LogBatch, resume: Position | None
    ) -> RenderedEvents[ContentT]:
        prefix = next(split_by_data_size(logs, MAX_MESSAGE_DATA_BYTES, descending=False))
        content, max_bytes = self._renderer.render(pinned, prefix), self._get_max_content_bytes()
        while len(content) > max_bytes:
            count = round_to_position(prefix, max(1, len(prefix) * max_bytes // len(content)))
            if not 0 < count < len(prefix):
                break
            content = self._renderer.render(pinned, prefix := prefix.slice(0, count))
        if is_truncated := len(prefix) < len(logs):
            resume = get_position(prefix, len(prefix) - 1)
        return RenderedEvents(content, resume, is_truncated)

    def _get_max_content_bytes(self) -> int:
        return self._get_spare_bytes() * 7 // 8  # The rest is for the separators and the envelope.

    def render_shared_read(
        self, snapshot: Snapshot, scan_range: ScanRange, shared: SharedRead
    ) -> RenderedEvents[ContentT]:
        key = (self._renderer.key, snapshot.finalized_block)
        events = shared.rendered.get(key)
        if events is None or len(events.content) > self._get_max_content_bytes():
            logs = scans.filter_joined_logs(shared.logs, self._selection.get_filter(snapshot.definition))
            events = self._render_events(
                PinnedRange(snapshot, scan_range, self._selection), logs, shared.resume
            )
            shared.cache_events(key, events)
        return events

    async def _read_events(self, pinned: PinnedRange) -> RenderedEvents[ContentT]:
        snapshot, scan_range = pinned.snapshot, pinned.scan_range
        event_filter = self._selection.get_filter(snapshot.definition)
        is_joined = self._renderer.has_transaction_fields and scans.needs_transactions(event_filter)
        if scan_range.last_block - scan_range.first_block < MAX_SHARED_BLOCKS and not self._has_large_logs:
            shared = await self._chain.feed.read_shared(snapshot, scan_range, is_joined)
            return self.render_shared_read(snapshot, scan_range, shared)
        async with self._context.admission.admit_lookup() as slot, self._chain.reader.guard_reads():
            page = await scans.read_page(
                self._context.scanner,
                snapshot,
                event_filter,
                scan_range,
                self._page_rows,
                allows_short_page=True,
                admit_large_page=slot.acquire,
            )
            if is_joined:
                page = await scans.join_page(self._context.scanner, snapshot, page, allows_short_page=True)
            logs, resume = page
            fitting_rows = (
                len(logs) * MAX_MESSAGE_DATA_BYTES // logs.data_size if logs.data_size else HISTORY_PAGE_ROWS
            )
            self._page_rows = max(
                1, min(fitting_rows, PAGE_GROWTH_FACTOR * self._page_rows, HISTORY_PAGE_ROWS)
            )
            return self._render_events(pinned, logs, resume)

    async def read_next_page(self, snapshot: Snapshot, last_block: int) -> tuple[ContentT, Position]:
        """Return events from `next_block` on that may be sent now, and the position to move to."""
        first_block = self.next_block
        after = self.cursor.position if self.cursor.covered_block == first_block else None
        pinned = PinnedRange(snapshot, ScanRange(first_block, last_block, after=after), self._selection)
        content, resume, is_truncated = await self._read_events(pinned)
        self._has_large_logs = is_truncated or (self._has_large_logs and resume is not None)
        position = resume or get_block_end(last_block)
        self._chain.reader.check_block(pinned, position.block_number)
        return content, position
