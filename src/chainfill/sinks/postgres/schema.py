"""One chain's schema in PostgreSQL: its event tables, and its rows in the sink's own tables.

Rows are deleted and columns altered in place. `TRUNCATE` and a new table would look empty to a reader with
an older snapshot, and a new table would lose the user's indexes, views and grants.
"""

import contextlib
import copy
import hashlib
from collections.abc import Iterable, Iterator, Mapping
from datetime import datetime
from typing import Any, NamedTuple, Self, cast

import msgspec
import psycopg
from psycopg.sql import SQL, Composed, Identifier
from psycopg.types.json import Jsonb

from chainfill.sinks.planner import NO_WATERMARK
from chainfill.table_feed import ChainUpdate, TableColumn, TableUpdate

Connection = psycopg.Connection[tuple[Any, ...]]

MAX_IDENTIFIER_BYTES = 63
SYSTEM_COLUMNS = frozenset({"tableoid", "xmin", "xmax", "cmin", "cmax", "ctid"})
_POSITION_COLUMNS = "block_number, transaction_index, log_index"
_SETUP_LOCK_ID = int.from_bytes(b"chainfil")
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


class ConcurrentWriteError(Exception):
    """The stored state is not the cached one: another sink has written, or a standby has taken over."""


class StoredTable(NamedTuple):
    watermark: int
    columns: list[TableColumn]


def convert_name(name: str) -> str:
    """Return the PostgreSQL name. It is in lower case, so that a query can spell it without quotes."""
    lower_name = name.lower()
    if len(encoded := lower_name.encode()) > MAX_IDENTIFIER_BYTES:
        suffix = f"_{hashlib.sha256(encoded).hexdigest()[:8]}"
        return encoded[: MAX_IDENTIFIER_BYTES - len(suffix)].decode(errors="ignore") + suffix
    return f"{lower_name}_argument" if lower_name in SYSTEM_COLUMNS else lower_name


def _convert_columns(columns: list[TableColumn]) -> list[TableColumn]:
    """Apply `convert_name`. A name that thus becomes another column's gets trailing underscores."""
    names, converted = {column.name.lower() for column in columns}, []
    for column in columns:
        name = convert_name(column.name)
        while column.name.lower() in SYSTEM_COLUMNS and name in names:
            name += "_"
        converted.append(TableColumn(name, column.type))
    return converted


@contextlib.contextmanager
def _begin_transaction(connection: Connection) -> Iterator[None]:
    with connection.transaction():
        connection.execute(_TRANSACTION_SETTINGS)
        yield


def _create_schema(connection: Connection, name: str) -> None:
    """`IF NOT EXISTS` needs the privilege to create schemas even if this one exists."""
    if not connection.execute("SELECT 1 FROM pg_namespace WHERE nspname = %s", [name]).fetchone():
        connection.execute(SQL("CREATE SCHEMA {}").format(Identifier(name)))


def extend_primary_key(connection: Connection, error: psycopg.errors.UniqueViolation) -> bool:
    """Add `address` to the key if two logs have one position. Return False for any other violation."""
    schema, table, name = error.diag.schema_name, error.diag.table_name, error.diag.constraint_name
    query = (
        "SELECT 1 FROM pg_constraint, chainfill.tables"
        " WHERE (chain, table_name, conname::text) = (%s, %s, %s)"
        " AND conrelid = to_regclass(format('%%I.%%I', chain, table_name))"
        " AND pg_get_constraintdef(oid) = %s"
    )
    with _begin_transaction(connection):
        values = [schema, table, name, f"PRIMARY KEY ({_POSITION_COLUMNS})"]
        if not (schema and table and name and connection.execute(query, values).fetchone()):
            return False
        statement = SQL("ALTER TABLE {0} DROP CONSTRAINT {1}, ADD CONSTRAINT {1} PRIMARY KEY ({2}, address)")
        connection.execute(
            statement.format(Identifier(schema, table), Identifier(name), SQL(_POSITION_COLUMNS))
        )
    return True


def _define_column(column: TableColumn) -> Composed:
    return SQL("{} {}").format(Identifier(column.name), SQL(column.type))


class ChainSchema:
    """Caches the stored state, so it must be discarded after a failed transaction."""

    def __init__(self, connection: Connection, chain: str) -> None:
        self._connection = connection
        self._chain = convert_name(chain)
        with _begin_transaction(connection):
            connection.execute("SELECT pg_advisory_xact_lock(%s)", [_SETUP_LOCK_ID])
            _create_schema(connection, "chainfill")
            _create_schema(connection, self._chain)
            if connection.execute("SELECT to_regclass('chainfill.chains')").fetchone() == (None,):
                connection.execute(_SETUP_STATEMENTS)
        with _begin_transaction(connection):
            [(cursor, fencing_token)] = connection.execute(
                "INSERT INTO chainfill.cursors VALUES (%s) ON CONFLICT (chain)"
                " DO UPDATE SET fencing_token = cursors.fencing_token + 1 RETURNING cursor, fencing_token",
                [self._chain],
            )
            # A table that the user has dropped is created and loaded again.
            connection.execute(
                "DELETE FROM chainfill.tables"
                " WHERE chain = %s AND to_regclass(format('%%I.%%I', chain, table_name)) IS NULL",
                [self._chain],
            )
            query = (
                "SELECT table_name, coalesce(watermark, %s), columns FROM chainfill.tables WHERE chain = %s"
            )
            self._tables = {
                name: StoredTable(watermark, msgspec.convert(columns, list[TableColumn]))
                for name, watermark, columns in connection.execute(query, [NO_WATERMARK, self._chain])
            }
        self.cursor: str | None = cursor
        self._fencing_token: int = fencing_token

    def use_connection(self, connection: Connection) -> Self:
        """Return a schema for another thread, which shares the cache and must load other tables."""
        schema = copy.copy(self)
        schema._connection = connection
        return schema

    def get_watermarks(self, update: ChainUpdate) -> dict[str, int]:
        """Return the watermarks of the tables that are stored with the columns of `update`."""
        stored = ((table, self._tables.get(convert_name(table.name))) for table in update.tables)
        return {
            table.name: item.watermark for table, item in stored if item and item.columns == table.columns
        }

    @contextlib.contextmanager
    def open_transaction(self, tables: Iterable[TableUpdate]) -> Iterator[None]:
        """Write only if the database has the cached state of `tables`, so no step is repeated or skipped."""
        with _begin_transaction(self._connection):
            query = "SELECT fencing_token, cursor FROM chainfill.cursors WHERE chain = %s FOR SHARE"
            if self._connection.execute(query, [self._chain]).fetchone() != (
                self._fencing_token,
                self.cursor,
            ):
                raise ConcurrentWriteError(f"another sink is writing to schema {self._chain}")
            query = "SELECT table_name, coalesce(watermark, %s) FROM chainfill.tables WHERE chain = %s"
            rows = self._connection.execute(query, [NO_WATERMARK, self._chain])
            watermarks: dict[str, int] = dict(rows.fetchall())
            for name in self._tables.keys() & {convert_name(table.name) for table in tables}:
                if watermarks.get(name) != self._tables[name].watermark:
                    raise ConcurrentWriteError(f"the watermark of {self._chain}.{name} has changed")
            yield

    def define_tables(self, tables: list[TableUpdate]) -> None:
        """Create, alter and drop tables until exactly `tables` exist."""
        expected = {convert_name(table.name): table for table in tables}
        for name in self._tables.keys() - expected.keys():
            self._connection.execute(SQL("DROP TABLE {}").format(Identifier(self._chain, name)))
            statement = "DELETE FROM chainfill.tables WHERE chain = %s AND table_name = %s"
            self._connection.execute(statement, [self._chain, name])
            del self._tables[name]
        for name, table in expected.items():
            if name not in self._tables:
                self._create_table(table)
            elif self._tables[name].columns != table.columns:
                self._alter_table(table, self._tables[name].columns)
            else:
                continue
            self._connection.execute(
                "INSERT INTO chainfill.tables VALUES (%s, %s, NULL, %s) ON CONFLICT (chain, table_name)"
                " DO UPDATE SET watermark = NULL, columns = excluded.columns",
                [self._chain, name, Jsonb(msgspec.to_builtins(table.columns))],
            )
            self._tables[name] = StoredTable(NO_WATERMARK, table.columns)

    def delete_rows(self, table: TableUpdate, first_block: int, last_block: int) -> None:
        statement = SQL("DELETE FROM {} WHERE block_number BETWEEN {} AND {}")
        self._connection.execute(statement.format(self._identify(table), first_block, last_block))

    def copy_rows(self, table: TableUpdate, rows: memoryview) -> None:
        columns = SQL(", ").join(Identifier(column.name) for column in _convert_columns(table.columns))
        statement = SQL("COPY {} ({}) FROM STDIN (FORMAT csv, ENCODING 'UTF8')")
        with self._connection.cursor().copy(statement.format(self._identify(table), columns)) as copy:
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
        self._connection.execute(
            "UPDATE chainfill.cursors SET finalized_block = %s, config_version = %s, cursor = %s"
            " WHERE chain = %s",
            [update.finalized_block, update.config_version, update.cursor, self._chain],
        )
        self.cursor = update.cursor

    def save_update_time(self, update: ChainUpdate, time: datetime) -> None:
        """`updated_at` stays while a table lacks blocks, or has unconfirmed ones above `to_block`."""
        confirmed_block = NO_WATERMARK if update.to_block is None else update.to_block
        if update.is_current and all(table.watermark == confirmed_block for table in self._tables.values()):
            self._connection.execute(
                "UPDATE chainfill.cursors SET updated_at = %s WHERE chain = %s AND fencing_token = %s",
                [time, self._chain, self._fencing_token],
            )

    def _identify(self, table: TableUpdate) -> Identifier:
        return Identifier(self._chain, convert_name(table.name))

    def _create_table(self, table: TableUpdate) -> None:
        statement = SQL("CREATE TABLE {} ({}, PRIMARY KEY ({}))")
        columns = SQL(", ").join(map(_define_column, _convert_columns(table.columns)))
        self._connection.execute(statement.format(self._identify(table), columns, SQL(_POSITION_COLUMNS)))

    def _alter_table(self, table: TableUpdate, stored_columns: list[TableColumn]) -> None:
        self._connection.execute(SQL("DELETE FROM {}").format(self._identify(table)))
        stored, expected = map(_convert_columns, (stored_columns, table.columns))
        if [item.type for item in stored] == [item.type for item in expected]:
            kept_names = {item.name for item in stored} & {item.name for item in expected}
            for index, column in enumerate(expected):
                if kept_names.isdisjoint(names := (stored[index].name, column.name)):
                    statement = SQL("ALTER TABLE {} RENAME COLUMN {} TO {}")
                    self._connection.execute(statement.format(self._identify(table), *map(Identifier, names)))
                    stored[index] = column
        removed = (Identifier(item.name) for item in stored if item not in expected)
        added = (_define_column(item) for item in expected if item not in stored)
        for action in *map(SQL("DROP COLUMN {}").format, removed), *map(SQL("ADD COLUMN {}").format, added):
            self._connection.execute(SQL("ALTER TABLE {} {}").format(self._identify(table), action))
