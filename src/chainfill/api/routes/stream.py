"""Server-sent events, from any past block into the live head."""

import asyncio
import contextlib
import functools
import hashlib
from collections.abc import Hashable

import msgspec
from aiohttp import web

from chainfill.api.broadcast import get_history_version, get_last_block
from chainfill.api.context import CONTEXT, OPEN_REQUEST, Chain
from chainfill.api.follower import Follower, Renderer, create_cursor
from chainfill.api.live_feed import RenderedEvents, SharedRead
from chainfill.api.parameters import STREAM_PARAMETERS, Query
from chainfill.api.responses import (
    LARGE_RESPONSE_BYTES,
    abort_connection,
    drain_connection,
    join_json_array,
    send_chunk,
    write_chunk,
)
from chainfill.metastore.change_feed import find_deepest_change
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.columns import render_events
from chainfill.query.cursor_checks import get_covered_scope, list_incomplete_blocks
from chainfill.query.cursors import Cursor, decode_cursor, encode_cursor
from chainfill.query.errors import InvalidRequestError, QueryError
from chainfill.query.filters import EventFilter, InvalidFilterError
from chainfill.query.positions import ScanRange, get_block_end
from chainfill.query.selection import Selection
from chainfill.query.snapshots import ChainReader, PinnedRange, RangeRequest
from chainfill.runtime.fairness.accounts import start_next_message

STREAM_HEADERS = {"Content-Type": "text/event-stream", "X-Accel-Buffering": "no"}

routes = web.RouteTableDef()

_get_shared_block_end = functools.lru_cache(maxsize=16)(get_block_end)
"""A new tuple in the cursor of each stream would lengthen the garbage collector's pauses."""


def _create_first_cursor(
    reader: ChainReader, selection: Selection[EventFilter], query: Query, range_request: RangeRequest
) -> Cursor:
    snapshot = reader.select_snapshot(selection, None)
    if "from_block" in query or "from_time" in query:
        start_block = range_request.first_block
    else:
        start_block = reader.resolve_to_block(snapshot, range_request) + 1
    return create_cursor(snapshot, selection, query.digest, range_request.first_block, start_block)


class _Subscription:
    def __init__(
        self,
        request: web.Request,
        chain: Chain,
        query: Query,
        selection: Selection[EventFilter],
        cursor: Cursor,
        finalized_only: bool,
    ) -> None:
        self.response = web.StreamResponse(headers=STREAM_HEADERS)
        self._request = request
        self._chain = chain
        self._selection = selection
        self._filter_key = hashlib.sha256(query.filter_key.encode()).digest()
        renderer = Renderer(("events", self._filter_key), self._render_events, has_transaction_fields=True)
        self._follower = Follower(
            request.app[CONTEXT], chain, selection, cursor, renderer, request[OPEN_REQUEST].get_spare_bytes
        )
        self._finalized_only = finalized_only
        self._finalized_block = -1
        self._heartbeat_count = chain.feed.heartbeat_count - 1
        self._is_stale = False
        self._rollback_count = 0
        self._broadcast_version: Hashable | None = None
        """The history version in which a broadcast may move the cursor."""
        self._messages: list[bytes] = []
        self._encoded_cursor: Cursor | None = None
        self._event_id = b""

    def _add_message(self, name: bytes, **fields: object) -> None:
        self._add_encoded_message(name, msgspec.json.encode(fields))

    def _add_encoded_message(self, name: bytes, data: bytes) -> None:
        if (cursor := self._follower.cursor) is not self._encoded_cursor:
            self._encoded_cursor, self._event_id = cursor, encode_cursor(cursor).encode()
        self._messages += b"event: %b\nid: %b\ndata: " % (name, self._event_id), data, b"\n\n"

    def _follow_changes(self, snapshot: Snapshot) -> None:
        follower, state = self._follower, self._chain.reader.replica.state
        cursor, change = follower.cursor, follower.find_change(snapshot)
        if incomplete_blocks := list_incomplete_blocks(state):
            scope = get_covered_scope(state, cursor, self._selection, snapshot.definition)
            change = find_deepest_change([*filter(None, [change]), *incomplete_blocks], scope)
        follower.move_cursor(
            cursor.position if change is None else get_block_end(change.ancestor_block), snapshot
        )
        if change is not None:
            # A client that resumes from the id of the rollback must still get the `config` message.
            moved = follower.cursor
            follower.cursor = msgspec.structs.replace(
                moved, config_version=cursor.config_version, source_digest=cursor.source_digest
            )
            self._rollback_count += 1
            self._finalized_block = min(self._finalized_block, change.ancestor_block)
            self._add_message(b"rollback", ancestor_block=change.ancestor_block, reason=change.reason)
            follower.cursor = moved
        if cursor.config_version != snapshot.definition.version:
            self._add_message(
                b"config", config_version=snapshot.definition.version, to_block=self._follower.complete_block
            )

    def _render_events(self, pinned: PinnedRange, logs: LogBatch) -> bytes | memoryview:
        renderer = self._chain.get_renderer(pinned.snapshot.definition)
        if logs and logs.transactions is not None:
            return render_events(renderer, logs, pinned.finalized_block, b",")
        return renderer.render_json(logs, pinned.finalized_block, b",") if len(logs) else b""

    async def _advance(self, snapshot: Snapshot) -> bool:
        """Add the next events to the messages. Return False if there is nothing to read yet."""
        last_block = get_last_block(self._chain.reader, snapshot, self._finalized_only)
        if last_block is None or last_block < self._follower.next_block:
            return False
        rollback_count = self._rollback_count
        events, position = await self._follower.read_next_page(snapshot, last_block)
        if rollback_count != self._rollback_count:
            return True  # `send_notices` has moved the cursor, so these events do not follow it.
        self._request[OPEN_REQUEST].hold_response(len(events))
        self._follower.move_cursor(position, snapshot)
        if events:
            self._add_encoded_message(b"events", self._encode_events(snapshot, events))
        return True

    def _encode_events(self, snapshot: Snapshot, events: bytes | memoryview) -> bytes:
        return msgspec.json.encode(
            {
                "events": join_json_array(events),
                "to_block": self._follower.complete_block,
                "finalized_block": snapshot.finalized_block,
            }
        )

    def _update_staleness(self, snapshot: Snapshot) -> None:
        feed, cursor, was_stale = self._chain.feed, self._follower.cursor, self._is_stale
        has_blocks = cursor.covered_block >= max(cursor.first_block, cursor.first_covered_block)
        self._is_stale = feed.is_block_stale(cursor.covered_block) if has_blocks else feed.is_stale
        if self._is_stale and not was_stale:
            self._add_message(b"stale", finalized_block=snapshot.finalized_block)

    def _add_status_messages(self, snapshot: Snapshot) -> None:
        feed = self._chain.feed
        if snapshot.finalized_block is not None:
            finalized_block = min(snapshot.finalized_block, self._follower.complete_block)
            if finalized_block > self._finalized_block:
                self._finalized_block = finalized_block
                self._add_message(b"finalized", finalized_block=finalized_block)
        self._update_staleness(snapshot)
        if feed.heartbeat_count != self._heartbeat_count:
            self._heartbeat_count = feed.heartbeat_count
            self._add_message(
                b"heartbeat",
                to_block=self._follower.complete_block,
                watermark=snapshot.watermark,
                stale=self._is_stale,
            )

    async def _flush_messages(self) -> None:
        if self._messages:
            data, self._messages = b"".join(self._messages), []
            await send_chunk(self._request, data)
            self._request[OPEN_REQUEST].hold_response(0)

    def skip_blocks(self, snapshot: Snapshot, last_block: int) -> None:
        if self._broadcast_version is not None and self._follower.cursor.covered_block <= last_block:
            self._follower.move_cursor(_get_shared_block_end(last_block), snapshot)

    def send_events(self, snapshot: Snapshot, scan_range: ScanRange, shared: SharedRead) -> bool:
        if self._broadcast_version is None:
            return False
        if self._follower.cursor.covered_block >= scan_range.last_block:
            return True
        events, resume, _ = self._follower.render_shared_read(snapshot, scan_range, shared)
        if resume is not None or len(events) > LARGE_RESPONSE_BYTES:
            return False
        if not events:
            return True
        self._follower.move_cursor(_get_shared_block_end(scan_range.last_block), snapshot)
        key = "message", self._filter_key, snapshot.finalized_block
        if (message := shared.rendered.get(key)) is None:
            shared.cache_events(
                key, message := RenderedEvents(self._encode_events(snapshot, events), None, False)
            )
        self._add_encoded_message(b"events", message.content)
        return self.send_status(snapshot)

    def send_status(self, snapshot: Snapshot) -> bool:
        self._add_status_messages(snapshot)
        return self._write_messages() and self._broadcast_version is not None

    def _write_messages(self) -> bool:
        """Return whether the kernel has taken all that was written."""
        messages, self._messages = self._messages, []
        if (transport := self._request.transport) is None or transport.is_closing():
            return False
        if messages:
            write_chunk(self._request, b"".join(messages))
        return not transport.get_write_buffer_size()

    def send_notices(self, has_changed: bool) -> None:
        """The `Listener` of this stream. It also sends the heartbeat if the previous one was missed."""
        is_late = self._chain.feed.heartbeat_count > self._heartbeat_count + 1
        if not has_changed and not (is_late and self._write_messages()):
            return
        reader = self._chain.reader
        if self._broadcast_version != get_history_version(reader):
            self._broadcast_version = None
        if self._broadcast_version is None:
            snapshot = reader.find_loaded_snapshot(self._selection, self._follower.cursor)
        else:
            snapshot = reader.get_active_snapshot()
        if snapshot is not None:
            if self._broadcast_version is None:
                self._follow_changes(snapshot)
            (self._add_status_messages if is_late else self._update_staleness)(snapshot)
        elif is_late and not self._is_stale:
            self._is_stale = True  # Whether the events still hold is unknown until `run` has checked them.
            self._add_message(b"stale", finalized_block=reader.replica.state.finalized_block)
        self._write_messages()

    async def _follow_broadcast(self, snapshot: Snapshot) -> bool:
        """Return False if the cursor cannot join, and otherwise when the broadcast releases it."""
        cursor = self._follower.cursor
        # The start of a stream may lie above the head, and a cursor without an entry is checked at each step.
        is_at_block_end = cursor.position == get_block_end(self._follower.next_block - 1)
        if not is_at_block_end or cursor.entry is None:
            return False
        event_filter = self._selection.get_filter(snapshot.definition)
        self._broadcast_version = get_history_version(self._chain.reader)
        has_joined = await self._chain.broadcaster.serve_subscriber(
            self, self._filter_key, event_filter, cursor.covered_block, self._finalized_only
        )
        self._broadcast_version = None
        if has_joined:
            start_next_message()
            await drain_connection(self._request)
        return has_joined

    async def run(self) -> None:
        reader = self._chain.reader
        while not self._chain.feed.is_closed:
            version = self._chain.feed.version
            # Without it, a rollback after a config change is only deeper than needed.
            with contextlib.suppress(QueryError):
                await reader.load_config_changes(self._follower.cursor, self._selection)
            snapshot = reader.select_snapshot(self._selection, self._follower.cursor)
            self._follow_changes(snapshot)
            history_version = get_history_version(reader)
            if self._messages:
                await self._flush_messages()
                continue
            has_advanced = False
            # The cursor stays where it is, and the next update tries again.
            with contextlib.suppress(QueryError):
                has_advanced = await self._advance(snapshot)
            if snapshot.feed_position.epoch == reader.replica.state.feed.epoch:
                self._add_status_messages(snapshot)
            await self._flush_messages()
            if not has_advanced:
                start_next_message()
                is_cursor_valid = history_version is not None and history_version == get_history_version(
                    reader
                )
                if not (is_cursor_valid and await self._follow_broadcast(snapshot)):
                    await self._chain.feed.wait_for_update(version)
            elif self._follower.complete_block < (snapshot.finalized_block or 0):
                await asyncio.sleep(0)  # Reading history need not suspend, so it would keep the event loop.


@routes.get("/v1/chains/{chain}/stream", allow_head=False)
async def stream_events(request: web.Request) -> web.StreamResponse:
    context = request.app[CONTEXT]
    chain = context.get_chain(request)
    await chain.wait_for_reported_state()
    query = Query(request, STREAM_PARAMETERS)
    selection, range_request = query.select_events(), query.get_range_request()
    if isinstance(range_request.to_block, int):
        raise InvalidRequestError("A stream has no end: to_block must be latest, watermark or finalized.")
    last_event_id = request.headers.get("Last-Event-ID")
    last_cursor = decode_cursor(last_event_id, query.digest, "Last-Event-ID") if last_event_id else None

    def find_cursor() -> Cursor:
        if last_cursor is None:
            return _create_first_cursor(chain.reader, selection, query, range_request)
        chain.reader.select_snapshot(selection, last_cursor)
        return last_cursor

    if last_cursor is not None:
        await chain.reader.load_config_changes(last_cursor, selection)
    cursor = await chain.reader.wait_until_accepted(find_cursor, range_request.deadline)
    finalized_only = range_request.to_block == "finalized"
    subscription = _Subscription(request, chain, query, selection, cursor, finalized_only)
    try:
        # A config change can remove what the filter names. Reconnecting then gets the message.
        with contextlib.suppress(TimeoutError, ConnectionError, InvalidFilterError):
            await subscription.response.prepare(request)
            with chain.notifier.add_listener(subscription.send_notices):
                await subscription.run()
    finally:
        abort_connection(request)
    return subscription.response
