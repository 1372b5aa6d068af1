"""Keeps the tables of one chain's views in step with the API, in a thread of its own.

Rules:

- After each transaction, a table has exactly the view's rows at its watermark.
- A view gets unfinalized blocks only of the branch of the event tables, and leaves an abandoned branch before
  they get the new one. So a reader never sees two branches.
"""

import logging
import math
import threading
import time
from collections.abc import Iterator, Sequence
from typing import NoReturn

import psycopg

from chainfill.api_requests import ApiRequestError
from chainfill.sinks.feed_client import FeedClient
from chainfill.sinks.postgres.connection import detect_lost_connection, open_connection
from chainfill.sinks.postgres.errors import AbandonedRowsError, describe_error
from chainfill.sinks.postgres.schema import Connection
from chainfill.sinks.postgres.view_tables import StoredView, ViewTable, create_view_catalog, list_stored_views
from chainfill.table_feed import ChainUpdate
from chainfill.view_feed import MAX_REQUESTED_KEYS, ViewUpdate, ViewUpdateRequest

logger = logging.getLogger(__name__)

RETRY_SECONDS = 1.0
LOG_INTERVAL_SECONDS = 60.0
MAX_LOCKED_BLOCKS = 1000
"""A view that lacks more finalized blocks loads those first, while the event tables can follow a reorg."""
MAX_REQUESTED_KEY_BYTES = 512 << 10
_EMPTY_VIEW = StoredView(None, -1, None)


class _OtherBranchError(Exception):
    """The server has left the state of the event tables, whose next update follows."""


class _ReloadError(Exception):
    """The view has to be loaded whole."""


class _ViewCopy:
    """One transaction's work on a table."""

    def __init__(
        self,
        client: FeedClient,
        table: ViewTable,
        stored: StoredView,
        finalized_block: int,
        branch_epoch: int | None = None,
    ) -> None:
        """With `branch_epoch`, rows of any other raise `_OtherBranchError`."""
        self._client = client
        self._table = table
        self._stored = stored
        self._finalized_block = finalized_block
        self._branch_epoch = branch_epoch

    def copy_changes(self, to_block: int, may_reload: bool) -> None:
        """Bring the table to `to_block`, or to its last block that has not changed, if that is higher."""
        stored = self._stored
        void_keys: list[bytes] = []
        try:
            if stored.watermark is None:
                raise _ReloadError
            update = self._resume_copy(to_block, stored.watermark, void_keys)
        except _ReloadError:
            if not may_reload:
                raise
            update, stored, void_keys = self._fetch_update(None, to_block), _EMPTY_VIEW, []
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
        update = self._client.fetch_view_update(self._table.name, ViewUpdateRequest(to_block, cursor, keys))
        if self._branch_epoch not in (None, update.branch_epoch):
            raise _OtherBranchError
        return update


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
        self._update: ChainUpdate | None = None
        self._has_update = threading.Event()
        self._branch_lock = threading.Lock()
        """Held by each transaction that writes unfinalized blocks."""
        self._thread: threading.Thread | None = None
        self._log_times: dict[str, float] = {}

    def follow_update(self, connection: Connection, update: ChainUpdate) -> None:
        """The event tables have no row of another branch than that of `update`."""
        is_first_update, self._update = self._update is None, update
        self._has_update.set()
        if self._thread is None and (
            update.views or (is_first_update and list_stored_views(connection, self._client.chain))
        ):
            self._thread = threading.Thread(target=self._run, daemon=True)
            self._thread.start()

    def leave_branch(self, connection: Connection, reorg_block: int) -> None:
        """Bring every view below `reorg_block`."""
        with self._branch_lock:
            for name, watermark in list_stored_views(connection, self._client.chain).items():
                if watermark is None or watermark < reorg_block:
                    continue
                table = ViewTable(connection, self._client.chain, name)
                try:
                    with table.open_transaction() as stored:
                        self._roll_back_view(table, stored)
                except psycopg.Error as error:
                    raise AbandonedRowsError(
                        f"all tables wait for view {name}, since a reorg has abandoned its blocks "
                        f"from {reorg_block:,} on: {error}"
                    ) from error

    def _run(self) -> NoReturn:
        """No failure of a view ends the sink, since the event tables do not depend on it."""
        while True:
            try:
                with open_connection(self._dsn) as connection, detect_lost_connection(connection):
                    create_view_catalog(connection)
                    self._follow_views(connection)
            except Exception as error:
                self._log_failure("the views", error)
            time.sleep(RETRY_SECONDS)

    def _follow_views(self, connection: Connection) -> NoReturn:
        applied_cursors: dict[str, str] = {}
        retry_times: dict[str, float] = {}
        while True:
            self._has_update.wait(RETRY_SECONDS)
            self._has_update.clear()
            update = self._update
            assert update is not None
            for name in dict.fromkeys([*list_stored_views(connection, self._client.chain), *update.views]):
                if applied_cursors.get(name) == update.cursor or time.monotonic() < retry_times.get(name, 0):
                    continue
                try:
                    self._apply_update(ViewTable(connection, self._client.chain, name), update)
                    applied_cursors[name] = update.cursor
                except (_OtherBranchError, _ReloadError):
                    pass
                except (ApiRequestError, psycopg.Error) as error:
                    if connection.closed:
                        raise
                    self._log_failure(f"view {name}", error)
                    retry_times[name] = time.monotonic() + RETRY_SECONDS

    def _apply_update(self, table: ViewTable, update: ChainUpdate) -> None:
        if table.name not in update.views:
            with table.open_transaction():
                table.drop_table()
            return
        if (to_block := update.to_block) is None:
            return
        finalized_block = min(to_block, -1 if update.finalized_block is None else update.finalized_block)
        try:
            with self._branch_lock, table.open_transaction() as stored:
                is_near = (
                    stored.watermark is not None and finalized_block <= stored.watermark + MAX_LOCKED_BLOCKS
                )
                if is_near or finalized_block < 0:
                    copy = _ViewCopy(self._client, table, stored, finalized_block, update.branch_epoch)
                    copy.copy_changes(to_block, may_reload=finalized_block < 0)
                    return
        except _ReloadError:
            pass
        with table.open_transaction() as stored:
            _ViewCopy(self._client, table, stored, finalized_block).copy_changes(
                finalized_block, may_reload=True
            )
        with self._branch_lock, table.open_transaction() as stored:
            copy = _ViewCopy(self._client, table, stored, finalized_block, update.branch_epoch)
            copy.copy_changes(to_block, may_reload=False)

    def _roll_back_view(self, table: ViewTable, stored: StoredView) -> None:
        """A view that can't be read at the common ancestor is emptied, and loaded again later."""
        try:
            _ViewCopy(self._client, table, stored, stored.finalized_block).copy_changes(-1, may_reload=False)
        except (_ReloadError, ApiRequestError) as error:
            if isinstance(error, ApiRequestError) and error.code not in ("invalid_request", "unknown_view"):
                raise
            table.delete_all_groups()
            table.save_position(_EMPTY_VIEW)

    def _log_failure(self, subject: str, error: Exception) -> None:
        if time.monotonic() >= self._log_times.get(subject, -math.inf) + LOG_INTERVAL_SECONDS:
            self._log_times[subject] = time.monotonic()
            logger.warning(
                "%s: cannot update %s: %s (retrying)", self._client.chain, subject, describe_error(error)
            )
