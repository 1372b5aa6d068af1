"""One chain's schema in PostgreSQL: its event tables, and its rows in the sink's own tables.

Rows are deleted and columns altered in place. `TRUNCATE` and a new table would look empty to a reader with
an older snapshot, and a new table would lose the user's indexes, views and grants.
"""

import contextlib
import copy
import hashlib
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from typing import Any, NamedTuple, Self, cast

import msgspec
import psycopg
from psycopg.sql import SQL, Composed, Identifier
from psycopg.types.json import Jsonb

from chainfill.sinks.planner import NO_WATERMARK, Backlog
from chainfill.sinks.postgres.errors import ConcurrentWriteError, detect_blocked_table
from chainfill.table_feed import ChainUpdate, ChangedBlocks, TableColumn, TableUpdate

Connection = psycopg.Connection[tuple[Any, ...]]

MAX_IDENTIFIER_BYTES = 63
SYSTEM_COLUMNS = frozenset({"tableoid", "xmin", "xmax", "cmin", "cmax", "ctid"})
_POSITION_COLUMNS = "block_number, transaction_index, log_index"
MAX_UNREACHED_UPDATES = 1024
SETUP_LOCK_ID = int.from_bytes(b"chainfil")
_TRANSACTION_SETTINGS = """
SET LOCAL TimeZone = 'UTC';
SET LOCAL DateStyle = 'ISO';
SET LOCAL statement_timeout = 0;
SET LOCAL tcp_keepalives_idle = 4;
SET LOCAL tcp_keepalives_interval = 2;
SELECT set_config('tcp_user_timeout', '20000', true)
    WHERE current_setting('tcp_user_timeout', true) IS NOT NULL
"""
"""The server's keepalives release the locks of a sink whose machine has lost power.

PostgreSQL 11 has no `tcp_user_timeout`, which does the same while data is unacknowledged.
"""
_ROW_LOCK_TIMEOUT = "SET LOCAL lock_timeout = 500"
_TABLE_LOCK_TIMEOUT = "SET LOCAL lock_timeout = 2000"
"""In milliseconds. Autovacuum yields its lock on a table only after `deadlock_timeout`, by default 1 s."""
_SETUP_STATEMENTS = """
CREATE TABLE chainfill.cursors (
    chain text PRIMARY KEY,
    finalized_block bigint,
    config_version text,
    cursor text,
    fencing_token bigint NOT NULL DEFAULT 0,
    updated_at timestamptz
);
CREATE TABLE chainfill.tables (
    chain text REFERENCES chainfill.cursors ON DELETE CASCADE,
    table_name text,
    watermark bigint,
    columns jsonb NOT NULL,
    PRIMARY KEY (chain, table_name)
);
CREATE VIEW chainfill.chains AS
SELECT chain, nullif(min(coalesce(watermark, -1)), -1) AS watermark,
    finalized_block, config_version, updated_at
FROM chainfill.cursors LEFT JOIN chainfill.tables USING (chain)
GROUP BY cursors.chain
"""
_BACKLOG_SETUP_STATEMENT = """
CREATE TABLE chainfill.backlogs (
    chain text REFERENCES chainfill.cursors ON DELETE CASCADE,
    table_name text,
    relation regclass,
    columns jsonb NOT NULL,
    last_block bigint NOT NULL,
    changed_blocks jsonb NOT NULL,
    PRIMARY KEY (chain, table_name)
)
"""
"""A table with a backlog but no row in `chainfill.tables` is *retired*: it is yet to be dropped."""


class StoredTable(NamedTuple):
    watermark: int
    columns: list[TableColumn]
    """Empty if the table is yet to be created."""


class StoredBacklog(NamedTuple):
    backlog: Backlog
    columns: list[TableColumn]


def convert_name(name: str) -> str:
    """Return the PostgreSQL name. It is in lower case, so that a query can spell it without quotes."""
    lower_name = name.lower()
    if len(encoded := lower_name.encode()) > MAX_IDENTIFIER_BYTES:
        suffix = f"_{hashlib.sha256(encoded).hexdigest()[:8]}"
        return encoded[: MAX_IDENTIFIER_BYTES - len(suffix)].decode(errors="ignore") + suffix
    return f"{lower_name}_argument" if lower_name in SYSTEM_COLUMNS else lower_name


def convert_column_names(names: Sequence[str], reserved_name: str = "") -> list[str]:
    """Apply `convert_name`. A name that thus becomes another column's gets trailing underscores."""
    used_names, converted = {reserved_name, *map(str.lower, names)}, []
    for name in names:
        converted_name = convert_name(name)
        while name.lower() in {*SYSTEM_COLUMNS, reserved_name} and converted_name in used_names:
            converted_name += "_"
        converted.append(converted_name)
    return converted


def _convert_columns(columns: list[TableColumn]) -> list[TableColumn]:
    names = convert_column_names([column.name for column in columns])
    return [TableColumn(name, column.type) for name, column in zip(names, columns, strict=True)]


@contextlib.contextmanager
def begin_transaction(connection: Connection) -> Iterator[None]:
    with connection.transaction():
        connection.execute(_TRANSACTION_SETTINGS)
        yield


def _create_schema(connection: Connection, name: str) -> None:
    """`IF NOT EXISTS` needs the privilege to create schemas even if this one exists."""
    if not connection.execute("SELECT 1 FROM pg_namespace WHERE nspname = %s", [name]).fetchone():
        connection.execute(SQL("CREATE SCHEMA {}").format(Identifier(name)))


def list_stored_views(connection: Connection, chain: str) -> dict[str, int | None]:
    """Return the watermarks by view name."""
    if connection.execute("SELECT to_regclass('chainfill.views')").fetchall() == [(None,)]:
        return {}
    query = "SELECT view_name, watermark FROM chainfill.views WHERE chain = %s"
    return dict(connection.execute(query, [convert_name(chain)]).fetchall())


def extend_primary_key(connection: Connection, error: psycopg.errors.UniqueViolation) -> bool:
    """Add `address` to the key if two logs have one position. Return False for any other violation."""
    schema, table, name = error.diag.schema_name, error.diag.table_name, error.diag.constraint_name
    query = (
        "SELECT 1 FROM pg_constraint, chainfill.tables"
        " WHERE (chain, table_name, conname::text) = (%s, %s, %s)"
        " AND conrelid = to_regclass(format('%%I.%%I', chain, table_name))"
        " AND pg_get_constraintdef(oid) = %s"
    )
    with begin_transaction(connection):
        values = [schema, table, name, f"PRIMARY KEY ({_POSITION_COLUMNS})"]
        if not (schema and table and name and connection.execute(query, values).fetchone()):
            return False
        statement = SQL("ALTER TABLE {0} DROP CONSTRAINT {1}, ADD CONSTRAINT {1} PRIMARY KEY ({2}, address)")
        connection.execute(_TABLE_LOCK_TIMEOUT)
        with detect_blocked_table(table):
            connection.execute(
                statement.format(Identifier(schema, table), Identifier(name), SQL(_POSITION_COLUMNS))
            )
    return True


def _define_column(column: TableColumn) -> Composed:
    return SQL("{} {}").format(Identifier(column.name), SQL(column.type))


class ChainSchema:
    """Caches the stored state, so it must be discarded after a failed transaction.

    A statement on one table raises `BlockedTableError` if its failure concerns only that table.
    """

    def __init__(self, connection: Connection, chain: str) -> None:
        self._connection = connection
        self._chain = convert_name(chain)
        self._update_times: deque[tuple[int, datetime]] = deque(maxlen=MAX_UNREACHED_UPDATES)
        """The `to_block` and the time of the updates that some table trails, as one of calls always may."""
        with begin_transaction(connection):
            connection.execute("SELECT pg_advisory_xact_lock(%s)", [SETUP_LOCK_ID])
            _create_schema(connection, "chainfill")
            _create_schema(connection, self._chain)
            if connection.execute("SELECT to_regclass('chainfill.chains')").fetchone() == (None,):
                connection.execute(_SETUP_STATEMENTS)
            if connection.execute("SELECT to_regclass('chainfill.backlogs')").fetchone() == (None,):
                connection.execute(_BACKLOG_SETUP_STATEMENT)
        with begin_transaction(connection):
            [(cursor, fencing_token)] = connection.execute(
                "INSERT INTO chainfill.cursors VALUES (%s) ON CONFLICT (chain)"
                " DO UPDATE SET fencing_token = cursors.fencing_token + 1 RETURNING cursor, fencing_token",
                [self._chain],
            )
            # A table that the user has dropped is created and loaded again.
            connection.execute(
                "DELETE FROM chainfill.tables WHERE chain = %s AND columns <> '[]'"
                " AND to_regclass(format('%%I.%%I', chain, table_name)) IS NULL",
                [self._chain],
            )
            query = (
                "SELECT table_name, coalesce(watermark, %s), columns FROM chainfill.tables WHERE chain = %s"
            )
            self._tables = {
                name: StoredTable(watermark, msgspec.convert(columns, list[TableColumn]))
                for name, watermark, columns in connection.execute(query, [NO_WATERMARK, self._chain])
            }
            query = (
                "SELECT table_name, last_block, changed_blocks, columns FROM chainfill.backlogs"
                " WHERE chain = %s"
            )
            self._backlogs = {
                name: StoredBacklog(
                    Backlog(last_block, msgspec.convert(changes, tuple[ChangedBlocks, ...])),
                    msgspec.convert(columns, list[TableColumn]),
                )
                for name, last_block, changes, columns in connection.execute(query, [self._chain])
            }
            self.forget_dropped_tables()
        self.cursor: str | None = cursor
        self.fencing_token: int = fencing_token

    def use_connection(self, connection: Connection) -> Self:
        """Return a schema for another thread, which shares the cache and must load other tables."""
        schema = copy.copy(self)
        schema._connection = connection
        return schema

    def list_tables(self) -> set[str]:
        """Return the PostgreSQL names, those of retired tables too."""
        return self._tables.keys() | self._backlogs.keys()

    def list_backlog_tables(self) -> set[str]:
        return set(self._backlogs)

    def has_columns(self, table: TableUpdate) -> bool:
        stored = self._tables.get(convert_name(table.name))
        return stored is not None and stored.columns == table.columns

    def get_watermarks(self, tables: Iterable[TableUpdate]) -> dict[str, int]:
        """Return the watermarks of those of `tables` that are stored with their columns."""
        stored_tables = filter(self.has_columns, tables)
        return {table.name: self._tables[convert_name(table.name)].watermark for table in stored_tables}

    def get_backlog(self, name: str) -> Backlog:
        """That of a current table is empty."""
        if name in self._backlogs:
            return self._backlogs[name].backlog
        return Backlog(self._tables[name].watermark) if name in self._tables else Backlog()

    @contextlib.contextmanager
    def open_transaction(self, tables: Iterable[TableUpdate]) -> Iterator[None]:
        """Write only if the database has the cached state of `tables`, so no step is repeated or skipped."""
        with begin_transaction(self._connection):
            query = "SELECT fencing_token, cursor FROM chainfill.cursors WHERE chain = %s FOR SHARE"
            if self._connection.execute(query, [self._chain]).fetchone() != (self.fencing_token, self.cursor):
                raise ConcurrentWriteError(f"another sink is writing to schema {self._chain}")
            query = (
                "SELECT table_name, coalesce(watermark, %s), last_block FROM chainfill.tables"
                " LEFT JOIN chainfill.backlogs USING (chain, table_name) WHERE chain = %s"
            )
            rows = self._connection.execute(query, [NO_WATERMARK, self._chain])
            positions = {name: (watermark, last_block) for name, watermark, last_block in rows}
            for name in self._tables.keys() & {convert_name(table.name) for table in tables}:
                last_block = self._backlogs[name].backlog.last_block if name in self._backlogs else None
                if positions.get(name) != (self._tables[name].watermark, last_block):
                    raise ConcurrentWriteError(f"the watermark of {self._chain}.{name} has changed")
            self._connection.execute(_ROW_LOCK_TIMEOUT)
            yield

    def define_table(self, table: TableUpdate) -> None:
        """Create or alter `table`, which then has no watermark. Its rows stay."""
        if self.has_columns(table):
            return
        name = convert_name(table.name)
        with self._lock_table(name):
            if name in self._tables and self._tables[name].columns:
                self._alter_table(table, self._tables[name].columns)
            else:
                self._create_table(table)
        self._save_columns(name, table.columns)

    def list_table(self, name: str) -> None:
        """Give a new or retired table a row without a watermark, so that the chain does not seem current."""
        if name not in self._tables:
            self._save_columns(name, self._get_columns(name))

    def drop_table(self, name: str) -> None:
        if self._get_columns(name):
            with self._lock_table(name):
                self._connection.execute(SQL("DROP TABLE {}").format(self._identify(name)))
        self._unlist_table(name)
        self._delete_backlog(name)

    def retire_table(self, name: str, backlog: Backlog) -> None:
        """Take a table out of the copy, since it cannot be dropped yet."""
        self._write_backlog(name, backlog)
        self._unlist_table(name)

    def forget_dropped_tables(self) -> None:
        """Forget each retired table that the user has dropped, since one of theirs may get its name."""
        if names := list(self._backlogs.keys() - self._tables.keys()):
            statement = (
                "DELETE FROM chainfill.backlogs WHERE chain = %s AND table_name = ANY (%s)"
                " AND (relation = to_regclass(format('%%I.%%I', chain, table_name))) IS NOT TRUE"
                " RETURNING table_name"
            )
            for (name,) in self._connection.execute(statement, [self._chain, names]):
                del self._backlogs[name]

    def save_backlog(self, name: str, backlog: Backlog, is_defined: bool = True) -> None:
        """Save the watermark too. Unless `is_defined`, the table is yet to be created or altered."""
        if backlog.changed_blocks or not is_defined:
            self._write_backlog(name, backlog)
        else:
            self._delete_backlog(name)
        self.save_watermarks({name: backlog.watermark})

    def has_rows(self, name: str, first_block: int) -> bool:
        query = SQL("SELECT FROM {} WHERE block_number >= {} ORDER BY block_number LIMIT 1")
        with detect_blocked_table(name):
            return self._connection.execute(query.format(self._identify(name), first_block)).rowcount > 0

    def delete_rows(self, name: str, first_block: int, last_block: int) -> None:
        if first_block <= last_block:
            statement = SQL("DELETE FROM {} WHERE block_number BETWEEN {} AND {}")
            with detect_blocked_table(convert_name(name)):
                self._connection.execute(statement.format(self._identify(name), first_block, last_block))

    def copy_rows(self, table: TableUpdate, rows: memoryview) -> None:
        columns = SQL(", ").join(Identifier(column.name) for column in _convert_columns(table.columns))
        statement = SQL("COPY {} ({}) FROM STDIN (FORMAT csv, ENCODING 'UTF8')")
        with (
            detect_blocked_table(convert_name(table.name)),
            self._connection.cursor().copy(statement.format(self._identify(table.name), columns)) as copy,
        ):
            copy.write(rows)

    def save_watermarks(self, watermarks: Mapping[str, int]) -> None:
        changed = {convert_name(name): watermark for name, watermark in watermarks.items()}
        changed = {name: value for name, value in changed.items() if value != self._tables[name].watermark}
        if changed:
            self._connection.execute(
                "UPDATE chainfill.tables SET watermark = nullif(new.watermark, %s)"
                " FROM unnest(%s::text[], %s::bigint[]) AS new(name, watermark)"
                " WHERE chain = %s AND table_name = new.name",
                [NO_WATERMARK, list(changed), list(changed.values()), self._chain],
            )
        self._tables |= {
            name: self._tables[name]._replace(watermark=value) for name, value in changed.items()
        }

    def read_time(self) -> datetime:
        [(time,)] = self._connection.execute("SELECT now()", binary=True)  # Text depends on DateStyle.
        return cast(datetime, time)

    def save_cursor(self, update: ChainUpdate) -> None:
        """Its lock on the cursor keeps views from committing, so that their branch can be checked."""
        self._connection.execute(
            "UPDATE chainfill.cursors SET finalized_block = %s, config_version = %s, cursor = %s"
            " WHERE chain = %s",
            [update.finalized_block, update.config_version, update.cursor, self._chain],
        )
        if (reorg_block := update.reorg_block) is not None:
            for name, watermark in list_stored_views(self._connection, self._chain).items():
                if watermark is not None and watermark >= reorg_block:
                    raise ConcurrentWriteError(f"view {name} has just received blocks of the previous branch")
        self.cursor = update.cursor

    def save_update_time(self, update: ChainUpdate, time: datetime) -> None:
        """Save the time of the last update whose `to_block` every table has reached.

        `updated_at` stays while the chain is not current, or a table has unconfirmed blocks.
        """
        times, confirmed_block = (
            self._update_times,
            NO_WATERMARK if update.to_block is None else update.to_block,
        )
        if not update.is_current or any(table.changed_blocks for table in update.tables):
            times.clear()
        watermarks = [table.watermark for table in self._tables.values()] or [confirmed_block]
        if not update.is_current or max(watermarks) > confirmed_block:
            return
        times.append((confirmed_block, time))
        reached_times = [times.popleft()[1] for _ in range(len(times)) if times[0][0] <= min(watermarks)]
        if reached_times:
            self._connection.execute(
                "UPDATE chainfill.cursors SET updated_at = %s WHERE chain = %s AND fencing_token = %s",
                [reached_times[-1], self._chain, self.fencing_token],
            )

    def _identify(self, name: str) -> Identifier:
        return Identifier(self._chain, convert_name(name))

    @contextlib.contextmanager
    def _lock_table(self, name: str) -> Iterator[None]:
        """For statements that lock out the table's readers."""
        self._connection.execute(_TABLE_LOCK_TIMEOUT)
        with detect_blocked_table(name):
            yield
        self._connection.execute(_ROW_LOCK_TIMEOUT)

    def _get_columns(self, name: str) -> list[TableColumn]:
        stored = self._tables.get(name) or self._backlogs.get(name)
        return stored.columns if stored else []

    def _save_columns(self, name: str, columns: list[TableColumn]) -> None:
        self._connection.execute(
            "INSERT INTO chainfill.tables VALUES (%s, %s, NULL, %s) ON CONFLICT (chain, table_name)"
            " DO UPDATE SET watermark = NULL, columns = excluded.columns",
            [self._chain, name, Jsonb(msgspec.to_builtins(columns))],
        )
        self._tables[name] = StoredTable(NO_WATERMARK, columns)

    def _unlist_table(self, name: str) -> None:
        if self._tables.pop(name, None) is not None:
            statement = "DELETE FROM chainfill.tables WHERE chain = %s AND table_name = %s"
            self._connection.execute(statement, [self._chain, name])

    def _write_backlog(self, name: str, backlog: Backlog) -> None:
        if (stored := StoredBacklog(backlog, self._get_columns(name))) != self._backlogs.get(name):
            self._delete_backlog(name)
            relation = self._identify(name).as_string(self._connection) if stored.columns else None
            columns, changes = map(Jsonb, msgspec.to_builtins([stored.columns, backlog.changed_blocks]))
            self._connection.execute(
                "INSERT INTO chainfill.backlogs VALUES (%s, %s, to_regclass(%s), %s, %s, %s)",
                [self._chain, name, relation, columns, backlog.last_block, changes],
            )
            self._backlogs[name] = stored

    def _delete_backlog(self, name: str) -> None:
        if self._backlogs.pop(name, None) is not None:
            statement = "DELETE FROM chainfill.backlogs WHERE chain = %s AND table_name = %s"
            self._connection.execute(statement, [self._chain, name])

    def _create_table(self, table: TableUpdate) -> None:
        statement = SQL("CREATE TABLE {0} ({1}, PRIMARY KEY ({2}))")
        if table.is_call:
            # The key would include the arguments, which `apply` may add or remove.
            statement = SQL(
                "CREATE TABLE {0} ({1}); CREATE INDEX ON {0} (block_number); CREATE INDEX ON {0} (address);"
                " ALTER TABLE {0} REPLICA IDENTITY FULL"
            )
        columns = SQL(", ").join(map(_define_column, _convert_columns(table.columns)))
        self._connection.execute(
            statement.format(self._identify(table.name), columns, SQL(_POSITION_COLUMNS))
        )

    def _alter_table(self, table: TableUpdate, stored_columns: list[TableColumn]) -> None:
        identifier = self._identify(table.name)
        stored, expected = map(_convert_columns, (stored_columns, table.columns))
        if [item.type for item in stored] == [item.type for item in expected]:
            kept_names = {item.name for item in stored} & {item.name for item in expected}
            for index, column in enumerate(expected):
                if kept_names.isdisjoint(names := (stored[index].name, column.name)):
                    statement = SQL("ALTER TABLE {} RENAME COLUMN {} TO {}")
                    self._connection.execute(statement.format(identifier, *map(Identifier, names)))
                    stored[index] = column
        removed = (Identifier(item.name) for item in stored if item not in expected)
        added = (_define_column(item) for item in expected if item not in stored)
        for action in *map(SQL("DROP COLUMN {}").format, removed), *map(SQL("ADD COLUMN {}").format, added):
            self._connection.execute(SQL("ALTER TABLE {} {}").format(identifier, action))
