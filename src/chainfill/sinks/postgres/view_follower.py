"""Keeps the tables of one chain's views in step with the API, each in a thread of its own.

Rules:

- After each transaction, a table has exactly the view's rows at its watermark.
- A view and the event tables never have two branches, whichever sink writes them. The row of the chain's
  cursor orders their commits. A view commits only blocks of that cursor's branch, and a cursor of a new
  branch is saved only while no view has an abandoned block.
- Only a table that can't be written holds back the event tables. A view that can't be read is emptied.
- Rows that a repair has made void do not wait for a long load, whether of their own view or of another.
"""

import logging
import math
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import NoReturn

import psycopg

from chainfill.api_requests import ApiRequestError
from chainfill.sinks.feed_client import FeedClient
from chainfill.sinks.postgres.connection import detect_lost_connection, open_connection
from chainfill.sinks.postgres.errors import AbandonedRowsError, ConcurrentWriteError, describe_error
from chainfill.sinks.postgres.schema import Connection, list_stored_views
from chainfill.sinks.postgres.view_tables import EMPTY_VIEW, StoredView, ViewTable, create_view_catalog
from chainfill.table_feed import ChainUpdate
from chainfill.view_feed import MAX_REQUESTED_KEYS, ViewUpdate, ViewUpdateRequest

logger = logging.getLogger(__name__)

RETRY_SECONDS = 1.0
LOG_INTERVAL_SECONDS = 60.0
MAX_APPENDED_BLOCKS = 1000
"""A view that lacks more finalized blocks loads those first, since a reorg would void a long transaction."""
MAX_REQUESTED_KEY_BYTES = 512 << 10
ROLLBACK_TIMEOUT_SECONDS = 3.0
"""For all views together. Abandoned events must be gone after 5 seconds."""
ROLLBACK_RETRY_SECONDS = 0.25
"""Also the timeout of each request after `ROLLBACK_TIMEOUT_SECONDS`."""
RETAINED_EPOCHS = 16


class _OtherBranchError(Exception):
    """The server has left the branch of the event tables, whose next update follows."""


class _ReloadError(Exception):
    """The view has to be loaded whole."""


class _MissingPageError(Exception):
    """The transaction has to start again once the response to `request` is there."""

    def __init__(self, request: ViewUpdateRequest) -> None:
        self.request = request


class _ViewCopy:
    """One transaction's work on a table."""

    def __init__(
        self,
        client: FeedClient,
        table: ViewTable,
        stored: StoredView,
        finalized_block: int,
        fetch_page: Callable[[str, ViewUpdateRequest], ViewUpdate] | None = None,
    ) -> None:
        """`fetch_page` replaces `client.fetch_view_update`."""
        self._fetch_page = fetch_page or client.fetch_view_update
        self._table = table
        self._stored = stored
        self._finalized_block = finalized_block

    def copy_changes(self, to_block: int, may_reload: bool) -> ViewUpdate:
        """Bring the table to `to_block`, or to its last block that has not changed, if that is higher.

        Return the last page.
        """
        stored = self._stored
        void_keys: list[bytes] = []
        try:
            if stored.watermark is None:
                raise _ReloadError
            update = self._resume_copy(to_block, stored.watermark, void_keys)
        except _ReloadError:
            if not may_reload:
                raise
            update, stored, void_keys = self._fetch_update(None, to_block), EMPTY_VIEW, []
            self._table.delete_all_groups()
            self._table.define_columns(update.columns)
        finalized_block = max(stored.finalized_block, min(self._finalized_block, update.to_block))
        self._table.write_groups(update.groups, finalized_block)
        while update.next_cursor is not None:
            update = self._fetch_update(update.next_cursor, update.to_block)
            self._table.write_groups(update.groups, finalized_block)
        for keys in _split_keys(void_keys):
            groups = self._fetch_update(update.poll_cursor, update.to_block, keys).groups
            self._table.write_groups(groups, finalized_block)
        self._table.save_position(StoredView(update.to_block, finalized_block, update.poll_cursor))
        return update

    def _resume_copy(self, to_block: int, watermark: int, void_keys: list[bytes]) -> ViewUpdate:
        """Return the first page. Groups that a rollback deletes are added to `void_keys`."""
        cursor = self._stored.cursor
        while True:  # A `resume_cursor` is refused too if the view's SQL has changed with its events.
            try:
                return self._fetch_update(cursor, max(to_block, watermark))
            except ApiRequestError as error:
                if error.code != "reorg":
                    raise
                watermark, cursor = error.details["ancestor_block"], error.details["resume_cursor"]
            if cursor is None or watermark < max(self._stored.finalized_block, 0):
                raise _ReloadError
            void_keys += self._table.delete_groups_above(watermark)
            if any(len(key) > MAX_REQUESTED_KEY_BYTES for key in void_keys):
                raise _ReloadError

    def _fetch_update(self, cursor: str | None, to_block: int, keys: list[bytes] | None = None) -> ViewUpdate:
        return self._fetch_page(self._table.name, ViewUpdateRequest(to_block, cursor, keys))


def _is_repair(outcome: ViewUpdate | ApiRequestError | None) -> bool:
    """Rows of the previous config stay until they are replaced. `prepare_update` handles a reorg."""
    return isinstance(outcome, ApiRequestError) and outcome.details.get("reason") == "repair"


def _split_keys(keys: Sequence[bytes]) -> Iterator[list[bytes]]:
    if len(keys) > MAX_REQUESTED_KEYS or sum(map(len, keys)) > MAX_REQUESTED_KEY_BYTES:
        yield from _split_keys(keys[: len(keys) // 2])
        yield from _split_keys(keys[len(keys) // 2 :])
    elif keys:
        yield list(keys)


class ViewFollower:
    def __init__(self, dsn: str, client: FeedClient) -> None:
        self._dsn = dsn
        self._client = client
        self._update: ChainUpdate
        """Set before any thread starts."""
        self._config_version: str | None = None
        self._update_events: dict[str, threading.Event] = {}
        """By the name of each view that has a thread."""
        self._branch_epochs: dict[str | None, int] = {}
        """By the cursors of the last updates."""
        self._reorg_block: int | None = None
        """While the event tables apply a reorg. A transaction of a view that has this block gives way."""
        self._connection: Connection | None = None
        self._connection_lock = threading.Lock()
        self._load_lock = threading.Lock()
        self._log_times: dict[str, float] = {}

    def prepare_update(self, connection: Connection, cursor: str | None, update: ChainUpdate) -> None:
        """Bring every view below the `reorg_block` of `update`, before the event tables leave `cursor`."""
        epochs = self._branch_epochs | {update.cursor: update.branch_epoch}
        self._branch_epochs = dict(list(epochs.items())[-RETAINED_EPOCHS:])
        self._reorg_block = reorg_block = update.reorg_block
        if reorg_block is None:
            return
        deadline = time.monotonic() + ROLLBACK_TIMEOUT_SECONDS
        for name, watermark in list_stored_views(connection, self._client.chain).items():
            if watermark is None or watermark < reorg_block:
                continue
            table = ViewTable(connection, self._client.chain, name)
            try:
                with table.open_transaction() as stored:
                    if table.read_chain_cursor() != cursor:
                        raise ConcurrentWriteError(f"another sink has moved view {name} to the new branch")
                    self._roll_back_view(table, stored, reorg_block, deadline)
            except psycopg.Error as error:
                raise AbandonedRowsError(
                    f"all tables wait for view {name}, since a reorg has abandoned its blocks "
                    f"from {reorg_block:,} on: {error}"
                ) from error

    def follow_update(self, connection: Connection, update: ChainUpdate) -> None:
        """Call this once the event tables have applied `update`, or as much of it as they can."""
        names = set(update.views)
        if update.config_version != self._config_version:
            names.update(list_stored_views(connection, self._client.chain))
        self._update, self._config_version, self._reorg_block = update, update.config_version, None
        for name in names - self._update_events.keys():
            self._update_events[name] = threading.Event()
            threading.Thread(target=self._follow_view, args=[name], daemon=True).start()
        for event in self._update_events.values():
            event.set()

    def _follow_view(self, name: str) -> NoReturn:
        """No failure of a view ends the sink, since no other table depends on it."""
        has_update, applied_state = self._update_events[name], None
        while True:
            has_update.wait(RETRY_SECONDS)
            has_update.clear()
            update = self._update
            state = (
                update.cursor if name in update.views else update.config_version,
                update.view_blocks.get(name),
            )
            if state == applied_state:
                continue
            try:
                self._apply_update(name, update)
                applied_state = state
            except (_OtherBranchError, _ReloadError):
                pass
            except Exception as error:
                if not (isinstance(error, ApiRequestError) and error.code == "reorg"):
                    self._log_failure(f"cannot update view {name}", f"{describe_error(error)} (retrying)")
                    time.sleep(RETRY_SECONDS)

    @contextmanager
    def _open_table(self, name: str) -> Iterator[tuple[ViewTable, StoredView]]:
        """Open a transaction on the connection that the views share."""
        with self._connection_lock:
            is_new = False
            if self._connection is None or self._connection.closed:
                self._connection, is_new = open_connection(self._dsn), True
            try:
                with detect_lost_connection(self._connection):
                    if is_new:
                        create_view_catalog(self._connection)
                    table = ViewTable(self._connection, self._client.chain, name)
                    with table.open_transaction() as stored:
                        yield table, stored
            except psycopg.Error:
                self._connection.close()  # The server may have become a standby.
                raise

    @contextmanager
    def _open_table_for_load(self, name: str, branch_epoch: int) -> Iterator[tuple[ViewTable, StoredView]]:
        """Open a long transaction, one at a time. The wait ends when the chain leaves `branch_epoch`."""
        while not self._load_lock.acquire(timeout=RETRY_SECONDS):
            if self._update.branch_epoch != branch_epoch:
                raise _OtherBranchError
        with ExitStack() as stack:
            stack.callback(self._load_lock.release)
            try:
                connection = stack.enter_context(open_connection(self._dsn))
            except psycopg.OperationalError:  # The role or the server may have no connection to spare.
                table, stored = stack.enter_context(self._open_table(name))
            else:
                stack.enter_context(detect_lost_connection(connection))
                table = ViewTable(connection, self._client.chain, name)
                stored = stack.enter_context(table.open_transaction())
            yield table, stored

    def _apply_update(self, name: str, update: ChainUpdate) -> None:
        if name not in update.views:
            with self._open_table(name) as (table, _):
                table.drop_table()
            return
        if (to_block := update.view_blocks.get(name, update.to_block)) is None or to_block < 0:
            try:
                self._copy_view(name, -1, -1, may_reload=False)
            except _ReloadError:  # Its rows are void, and the server has no block to replace them from.
                with self._open_table(name) as (table, _):
                    table.clear_view()
            return
        finalized_block = min(to_block, -1 if update.finalized_block is None else update.finalized_block)
        if finalized_block >= 0:
            with suppress(_ReloadError):
                self._copy_view(name, to_block, finalized_block, may_reload=False)
                return
            self._copy_view(name, finalized_block, finalized_block, may_reload=True)
        self._copy_view(name, to_block, finalized_block, may_reload=finalized_block < 0)

    def _copy_view(self, name: str, to_block: int, finalized_block: int, may_reload: bool) -> None:
        """The server may take long to compute a first page, so that is fetched between two transactions."""
        first_pages: dict[tuple[str | None, int], ViewUpdate | ApiRequestError] = {}
        next_cursor, branch_epoch = None, self._update.branch_epoch
        open_table = partial(self._open_table, name)

        def fetch_page(name: str, request: ViewUpdateRequest) -> ViewUpdate:
            nonlocal next_cursor
            reorg_block = self._reorg_block
            if reorg_block is not None and stored.watermark is not None and stored.watermark >= reorg_block:
                raise _OtherBranchError
            if request.keys is not None or (next_cursor is not None and request.cursor == next_cursor):
                page = self._client.fetch_view_update(name, request)
            elif (outcome := first_pages.get((request.cursor, request.to_block))) is None:
                raise _MissingPageError(request)
            elif isinstance(outcome, ApiRequestError):
                raise outcome
            else:
                page = outcome
            next_cursor = page.next_cursor
            return page

        while True:
            try:
                with open_table() as (table, stored):
                    if not may_reload and finalized_block > (stored.watermark or 0) + MAX_APPENDED_BLOCKS:
                        raise _ReloadError
                    copy = _ViewCopy(self._client, table, stored, finalized_block, fetch_page)
                    self._lock_branch(table, copy.copy_changes(to_block, may_reload))
                    return
            except _MissingPageError as missing:
                request = missing.request
            is_void = _is_repair(first_pages.get((stored.cursor, max(to_block, stored.watermark or 0))))
            timeout = ROLLBACK_TIMEOUT_SECONDS if is_void else None
            try:
                page = self._client.fetch_view_update(name, request, timeout)
            except ApiRequestError as error:
                if error.code != "reorg":
                    if is_void:
                        self._clear_view(name, stored)
                    raise
                first_pages[request.cursor, request.to_block] = error
                continue
            first_pages[request.cursor, request.to_block] = page
            if may_reload and page.next_cursor is not None:
                if is_void:
                    self._clear_view(name, stored)
                open_table = partial(self._open_table_for_load, name, branch_epoch)

    def _clear_view(self, name: str, void_view: StoredView) -> None:
        with self._open_table(name) as (table, stored):
            if stored == void_view:
                table.clear_view()

    def _lock_branch(self, table: ViewTable, page: ViewUpdate) -> None:
        """Raise unless the event tables are on the branch of `page`, and keep them there until the commit."""
        checked_cursors, checked_epochs = set[str | None](), {page.branch_epoch}
        while not table.lock_chain_cursor(
            lambda cursor: cursor in checked_cursors or self._branch_epochs.get(cursor) in checked_epochs
        ):
            if (cursor := table.read_chain_cursor()) is None:
                raise _OtherBranchError
            # If the server accepts both cursors, both have its branch as of the first request.
            update = self._client.fetch_update(cursor, waits_for_change=False)
            if update.reorg_block is not None and update.reorg_block <= page.to_block:
                raise _OtherBranchError
            self._client.fetch_view_update(table.name, ViewUpdateRequest(page.to_block, page.poll_cursor, []))
            checked_cursors.add(cursor)
            checked_epochs.add(update.branch_epoch)

    def _roll_back_view(
        self, table: ViewTable, stored: StoredView, reorg_block: int, deadline: float
    ) -> None:
        """A view that can't be read below `reorg_block` by `deadline` is emptied, and loaded again later."""

        def fetch_page(name: str, request: ViewUpdateRequest) -> ViewUpdate:
            while True:
                timeout = max(deadline - time.monotonic(), ROLLBACK_RETRY_SECONDS)
                try:
                    return self._client.fetch_view_update(name, request, timeout)
                except ApiRequestError as error:
                    is_final = error.code in ("reorg", "invalid_request", "unknown_view")
                    if is_final or time.monotonic() + ROLLBACK_RETRY_SECONDS > deadline:
                        raise
                time.sleep(ROLLBACK_RETRY_SECONDS)

        copy = _ViewCopy(self._client, table, stored, stored.finalized_block, fetch_page)
        try:
            if copy.copy_changes(-1, may_reload=False).to_block < reorg_block:
                return
        except _ReloadError:
            pass
        except ApiRequestError as error:
            self._log_failure(f"view {table.name} is empty until it is loaded again", describe_error(error))
        table.clear_view()

    def _log_failure(self, subject: str, cause: str) -> None:
        if time.monotonic() >= self._log_times.get(subject, -math.inf) + LOG_INTERVAL_SECONDS:
            self._log_times[subject] = time.monotonic()
            logger.warning("%s: %s: %s", self._client.chain, subject, cause)
