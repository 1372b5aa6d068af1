"""The transactions that bring one chain's tables to the state of one update.

Rules:

- After each transaction, every table has exactly its rows through its watermark, as they were at the saved
  cursor. So a change is applied to all tables at once, and a reader never sees two branches.
- An isolated table is the exception. Its correction is saved as a backlog, which lowers its watermark. The
  rows above that are void, but a reorg never leaves one of them on the abandoned branch.
- A changed range that can't be read yet is a backlog too, so that the rows above it need no reload.
"""

import contextlib
import math
import time
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from operator import attrgetter

import psycopg
from msgspec.structs import replace

from chainfill.api_requests import ApiRequestError
from chainfill.sinks.backoff import TableBackoff
from chainfill.sinks.feed_client import FeedClient
from chainfill.sinks.planner import (
    ALL_BLOCKS,
    MAX_SHARED_BLOCKS,
    NO_WATERMARK,
    Load,
    is_awaiting_blocks,
    plan_backlog_step,
    plan_correction,
)
from chainfill.sinks.postgres.errors import AbandonedRowsError, BlockedTableError
from chainfill.sinks.postgres.schema import ChainSchema, convert_name
from chainfill.table_feed import ChainUpdate, TableUpdate

MAX_COPY_TIMEOUT_SECONDS = 3600.0
_TABLE_ERROR_CODES = ("unavailable", None)
"""A lost object of one table gives these, before and within a response. If they recur, it is isolated."""


@dataclass(slots=True)
class WriteHistory:
    """What outlasts a connection. It only selects transactions, so a restart may lose it."""

    backoff: TableBackoff = field(default_factory=TableBackoff)
    min_timeout_ms: int = 0
    """Raises `tcp_user_timeout` after a failed COPY, until the tables are current."""
    last_row_blocks: dict[str, int] = field(default_factory=dict)
    """By table, a block above which it has no row. A table that is locked exclusively can't be asked."""


def list_isolated_tables(schema: ChainSchema, history: WriteHistory) -> set[str]:
    return history.backoff.list_isolated_tables() | schema.list_backlog_tables()


class TableWriter:
    def __init__(
        self, schema: ChainSchema, client: FeedClient, update: ChainUpdate, history: WriteHistory
    ) -> None:
        self._schema = schema
        self._client = client
        self._update = update
        self._history = history
        self._tables = {convert_name(table.name): table for table in update.tables}
        for name in schema.list_tables():
            history.last_row_blocks.setdefault(name, schema.get_backlog(name).last_block)

    def needs_correction(self) -> bool:
        """False if the update only adds blocks, so that the first `load_rows` can save its cursor."""
        names = self._schema.list_tables() | self._tables.keys()
        return bool(list_isolated_tables(self._schema, self._history)) or any(map(self._is_outdated, names))

    def correct_tables(self, long_range_seconds: float) -> None:
        """Apply the update's changes and save its cursor, in one transaction."""
        schema, update = self._schema, self._update
        isolated_names = list_isolated_tables(schema, self._history) | {
            name
            for name, table in self._tables.items()
            if schema.has_columns(table)
            and is_awaiting_blocks(update, schema.get_backlog(name).add_changes(table.changed_blocks))
        }
        names = (schema.list_tables() | self._tables.keys()) - isolated_names
        outdated_names = set(filter(self._is_outdated, names))
        with self._measure_transaction(outdated_names, None), schema.open_transaction(update.tables):
            schema.forget_dropped_tables()
            for name in sorted(isolated_names & (schema.list_tables() | self._tables.keys())):
                self._defer_correction(name)
            for name in sorted(outdated_names - self._tables.keys()):
                schema.drop_table(name)
            tables = [table for name, table in self._tables.items() if name in outdated_names]
            self._correct_rows(tables, long_range_seconds)
            schema.save_cursor(update)

    def load_rows(self, load: Load, deadline: float) -> None:
        """Append the first blocks of `load`, as far as `deadline` and the tables' limit allow."""
        names = [convert_name(table.name) for table in load.tables]
        seconds, block_count = self._history.backoff.get_limit(names)
        load = load._replace(last_block=min(load.last_block, load.first_block + block_count - 1))
        with self._measure_transaction(names, load.block_count), self._schema.open_transaction(load.tables):
            watermark = self._copy_rows(load, min(deadline, time.monotonic() + seconds))
            self._schema.save_watermarks(dict.fromkeys(names, watermark))
            if self._schema.cursor != self._update.cursor:
                self._schema.save_cursor(self._update)

    def reduce_backlog(self, name: str, deadline: float) -> bool:
        """Do as much of a table's deferred correction as fits into one transaction.

        Return False if the rest has to wait for a later update.
        """
        schema = self._schema
        if (table := self._tables.get(name)) is None:
            with self._measure_transaction([name], None), schema.open_transaction([]):
                schema.forget_dropped_tables()
                if name in schema.list_tables():
                    schema.drop_table(name)
            return True
        seconds, block_count = self._history.backoff.get_limit([name])
        backlog = schema.get_backlog(name)
        if schema.has_columns(table) and is_awaiting_blocks(self._update, backlog):
            with self._measure_transaction([name], None), schema.open_transaction([table]):
                for change in backlog.changed_blocks:
                    last_block = backlog.last_block if change.last_block is None else change.last_block
                    schema.delete_rows(name, change.first_block, last_block)
            return False
        load, is_replacement = plan_backlog_step(self._update, table, backlog, block_count)
        with self._measure_transaction([name], load.block_count), schema.open_transaction([table]):
            schema.define_table(table)
            schema.delete_rows(name, load.first_block, load.last_block)
            if is_replacement:
                last_block = self._copy_rows(load, min(deadline, time.monotonic() + seconds))
                schema.save_backlog(name, backlog.advance_first_range(last_block))
            else:
                schema.save_backlog(name, backlog.truncate(load.first_block - 1))
        return True

    def _is_outdated(self, name: str) -> bool:
        if (table := self._tables.get(name)) is None or not self._schema.has_columns(table):
            return True
        return bool(self._schema.get_backlog(name).add_changes(table.changed_blocks).changed_blocks)

    def _defer_correction(self, name: str) -> None:
        schema, reorg_block, table = self._schema, self._update.reorg_block, self._tables.get(name)
        backlog = schema.get_backlog(name)
        last_row_block = min(backlog.last_block, self._history.last_row_blocks.get(name, NO_WATERMARK))
        if reorg_block is not None and reorg_block <= last_row_block:
            try:
                if schema.has_rows(name, reorg_block):
                    schema.delete_rows(name, reorg_block, backlog.last_block)
            except BlockedTableError as error:
                raise AbandonedRowsError(
                    f"all tables wait for table {name}, since a reorg has abandoned its blocks "
                    f"from {reorg_block:,} on: {error}"
                ) from error
            backlog = backlog.truncate(reorg_block - 1)
        if table is None:
            schema.retire_table(name, backlog.add_changes([ALL_BLOCKS]))
        else:
            schema.list_table(name)
            changes = table.changed_blocks if schema.has_columns(table) else [ALL_BLOCKS]
            schema.save_backlog(name, backlog.add_changes(changes), is_defined=schema.has_columns(table))

    def _correct_rows(self, tables: list[TableUpdate], long_range_seconds: float) -> None:
        schema = self._schema
        for table in tables:
            if not schema.has_columns(table):
                name = convert_name(table.name)
                schema.delete_rows(name, 0, schema.get_backlog(name).last_block)
                schema.define_table(table)
        stored_watermarks = schema.get_watermarks(tables)
        watermarks, replacements = plan_correction(replace(self._update, tables=tables), stored_watermarks)
        for name, watermark in watermarks.items():
            schema.delete_rows(name, watermark + 1, stored_watermarks[name])
        for load in sorted(replacements, key=attrgetter("first_block")):
            if not (tables := [table for table in load.tables if load.last_block < watermarks[table.name]]):
                continue
            for table in tables:
                schema.delete_rows(table.name, load.first_block, load.last_block)
            is_long = load.block_count > MAX_SHARED_BLOCKS
            deadline = time.monotonic() + long_range_seconds if is_long else math.inf
            last_block = self._copy_rows(load._replace(tables=tables), deadline)
            # The rest of a long range must not hold up the other tables, so it is loaded like new blocks.
            for table in tables if last_block < load.last_block else ():
                schema.delete_rows(table.name, last_block + 1, watermarks[table.name])
                watermarks[table.name] = last_block
        schema.save_watermarks(watermarks)

    def _copy_rows(self, load: Load, deadline: float) -> int:
        """Copy `load`, or its first blocks if `deadline` passes. Return the last complete block."""
        with contextlib.closing(self._client.stream_rows(self._update, *load)) as batches:
            for rows, last_block in batches:
                for table in load.tables:
                    if table.name in rows:
                        self._copy_batch(table, rows[table.name], last_block)
                if time.monotonic() > deadline and last_block > load.first_block:
                    for table in load.tables:
                        self._schema.delete_rows(table.name, last_block, last_block)
                    return last_block - 1
        return load.last_block

    def _copy_batch(self, table: TableUpdate, rows: memoryview, last_block: int) -> None:
        """`tcp_user_timeout` also expires while a busy server reads no data, so the retry gets more time."""
        history, name, start_time = self._history, convert_name(table.name), time.monotonic()
        try:
            self._schema.copy_rows(table, rows)
        except psycopg.OperationalError:
            timeout = min(2 * (time.monotonic() - start_time), MAX_COPY_TIMEOUT_SECONDS)
            history.min_timeout_ms = max(history.min_timeout_ms, int(1000 * timeout))
            raise
        history.last_row_blocks[name] = max(history.last_row_blocks.get(name, NO_WATERMARK), last_block)

    @contextlib.contextmanager
    def _measure_transaction(self, names: Collection[str], block_count: int | None) -> Iterator[None]:
        backoff, start_time = self._history.backoff, time.monotonic()
        try:
            yield
        except (psycopg.Error, ValueError):  # See `detect_lost_connection` for the second.
            backoff.record_interruption(names, time.monotonic() - start_time, block_count, time.monotonic())
            raise
        except ApiRequestError as error:
            if error.code in _TABLE_ERROR_CODES:
                backoff.record_interruption(names, 0, None, time.monotonic())
            raise
        backoff.record_commit(names, time.monotonic() - start_time)
