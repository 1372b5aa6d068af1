"""The tables of one chain's views in PostgreSQL, and their rows in the sink's own tables."""

import hashlib
import json
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple
from uuid import UUID

import msgspec
import psycopg
from psycopg.sql import SQL, Identifier
from psycopg.types.json import Jsonb

from chainfill.sinks.postgres.schema import (
    SETUP_LOCK_ID,
    Connection,
    begin_transaction,
    convert_column_names,
    convert_name,
)
from chainfill.view_feed import ViewColumn, ViewGroup

_SETUP_STATEMENTS = """
CREATE TABLE chainfill.views (
    chain text REFERENCES chainfill.cursors ON DELETE CASCADE,
    table_name text,
    view_name text NOT NULL,
    watermark bigint,
    finalized_block bigint NOT NULL DEFAULT -1,
    cursor text,
    columns jsonb NOT NULL DEFAULT '[]',
    PRIMARY KEY (chain, table_name)
);
CREATE TABLE chainfill.unfinalized_groups (
    chain text,
    table_name text,
    group_id uuid,
    key bytea NOT NULL,
    block_number bigint NOT NULL,
    PRIMARY KEY (chain, table_name, group_id),
    FOREIGN KEY (chain, table_name) REFERENCES chainfill.views ON DELETE CASCADE
);
CREATE INDEX ON chainfill.unfinalized_groups (chain, table_name, block_number)
"""
_TYPES = {
    r".*\]|STRUCT\(.*": "jsonb",
    "BOOLEAN": "boolean",
    "U?(TINYINT|SMALLINT|INTEGER)|BIGINT": "bigint",
    r"UBIGINT|U?HUGEINT|BIGNUM|DECIMAL\(.*": "numeric",
    "FLOAT|DOUBLE": "double precision",
    "DATE": "date",
    "TIMESTAMP.*": "timestamptz",
    ".*": "text",
}
ID_COLUMN = "_chainfill_group_id"
MAX_BC_YEAR, MAX_YEAR = 4713, 5_874_897


class StoredView(NamedTuple):
    watermark: int | None
    finalized_block: int
    """`chainfill.unfinalized_groups` has every group that a later block has touched."""
    cursor: str | None


EMPTY_VIEW = StoredView(None, -1, None)


def _convert_type(sql_type: str) -> str:
    return next(name for pattern, name in _TYPES.items() if re.fullmatch(pattern, sql_type, re.DOTALL))


def _convert_time(text: str) -> str:
    """DuckDB has more years than PostgreSQL, and writes those before year 1 in another form."""
    year = int(text.partition("-")[0]) if text[0].isdigit() else 0
    if " (BC)" in text:
        return f"{text.replace(' (BC)', '')} BC" if year <= MAX_BC_YEAR else "-infinity"
    return text if year <= MAX_YEAR else "infinity"


def _convert_value(value: Any, column_type: str) -> Any:
    """PostgreSQL can't store U+0000."""
    if value is not None and column_type in ("date", "timestamptz"):
        return _convert_time(value)
    if isinstance(value, list | dict):
        return re.sub(r"(\\\\)|\\u0000", lambda match: match[1] or "\ufffd", json.dumps(value))
    return value.replace("\0", "\ufffd") if isinstance(value, str) else value


def _get_group_id(key: bytes) -> UUID:
    """A key can be too long for an index."""
    return UUID(bytes=hashlib.sha256(key).digest()[:16])


def create_view_catalog(connection: Connection) -> None:
    with begin_transaction(connection):
        connection.execute("SELECT pg_advisory_xact_lock(%s)", [SETUP_LOCK_ID])
        if connection.execute("SELECT to_regclass('chainfill.views')").fetchall() == [(None,)]:
            connection.execute(_SETUP_STATEMENTS)


class ViewTable:
    """Its methods run within `open_transaction`."""

    def __init__(self, connection: Connection, chain: str, name: str) -> None:
        self.name = name
        self._connection = connection
        self._key = {"chain": convert_name(chain), "table_name": convert_name(name)}
        self._identifier = Identifier(*self._key.values())
        self._columns: list[tuple[str, str]] = []

    def _execute(self, statement: str, **values: object) -> Any:
        statement = statement.replace("{is_this_view}", "chain = %(chain)s AND table_name = %(table_name)s")
        return self._connection.execute(statement, self._key | values)

    @contextmanager
    def open_transaction(self) -> Iterator[StoredView]:
        """It locks the view's row, so a second sink is safe. A dropped table is loaded again."""
        with begin_transaction(self._connection):
            self._connection.execute("SET LOCAL lock_timeout = 2000")
            [(*fields, columns, table)] = self._execute(
                "INSERT INTO chainfill.views VALUES (%(chain)s, %(table_name)s, %(name)s)"
                " ON CONFLICT (chain, table_name) DO UPDATE SET view_name = excluded.view_name"
                " RETURNING watermark, finalized_block, cursor, columns,"
                " to_regclass(format('%%I.%%I', chain, table_name))",
                name=self.name,
            )
            self._columns = list(map(tuple, columns)) if table else []
            yield StoredView(*fields) if self._columns else EMPTY_VIEW

    def read_chain_cursor(self, lock_clause: str = "") -> str | None:
        """Return the cursor of the event tables."""
        query = f"SELECT cursor FROM chainfill.cursors WHERE chain = %(chain)s {lock_clause}"
        cursor: str | None = (self._execute(query).fetchone() or [None])[0]
        return cursor

    def lock_chain_cursor(self, is_accepted: Callable[[str | None], bool]) -> bool:
        """If the cursor of the event tables `is_accepted`, keep it until the commit and return True."""
        with self._connection.transaction():
            if is_accepted(self.read_chain_cursor("FOR SHARE")):
                return True
            raise psycopg.Rollback  # To the savepoint, which releases the lock.
        return False

    def save_position(self, view: StoredView) -> None:
        self._execute(
            "UPDATE chainfill.views SET watermark = %(watermark)s, finalized_block = %(finalized_block)s,"
            " cursor = %(cursor)s, columns = %(columns)s WHERE {is_this_view}",
            columns=Jsonb(self._columns),
            **view._asdict(),
        )
        self._execute(
            "DELETE FROM chainfill.unfinalized_groups WHERE {is_this_view} AND block_number <= %(block)s",
            block=view.finalized_block,
        )

    def define_columns(self, view_columns: Sequence[ViewColumn]) -> None:
        """Columns are altered in place, which keeps the user's indexes and grants."""
        names = convert_column_names([column.name for column in view_columns], ID_COLUMN)
        columns = list(zip(names, (_convert_type(column.type) for column in view_columns), strict=True))
        if not self._columns:
            statement = SQL("CREATE TABLE {} ({} uuid PRIMARY KEY)")
            self._connection.execute(statement.format(self._identifier, Identifier(ID_COLUMN)))
        actions = [
            SQL("DROP {}").format(Identifier(item[0])) for item in self._columns if item not in columns
        ]
        actions += [
            SQL("ADD {} {}").format(Identifier(name), SQL(type_))
            for name, type_ in columns
            if (name, type_) not in self._columns
        ]
        for action in actions:
            self._connection.execute(SQL("ALTER TABLE {} {}").format(self._identifier, action))
        self._columns = columns

    def write_groups(self, groups: Sequence[ViewGroup], finalized_block: int) -> None:
        if not groups:
            return
        ids, types = [_get_group_id(group.key) for group in groups], [item[1] for item in self._columns]
        self._delete_groups(ids)
        names = SQL(", ").join(map(Identifier, [ID_COLUMN, *(name for name, _ in self._columns)]))
        with self._connection.cursor().copy(
            SQL("COPY {} ({}) FROM STDIN").format(self._identifier, names)
        ) as copy:
            for group_id, group in zip(ids, groups, strict=True):
                if (row := msgspec.json.decode(group.row)) is not None:
                    copy.write_row([group_id, *map(_convert_value, row.values(), types)])
        if indexes := [index for index, group in enumerate(groups) if group.block_number > finalized_block]:
            self._execute(
                "INSERT INTO chainfill.unfinalized_groups SELECT %(chain)s, %(table_name)s, *"
                " FROM unnest(%(ids)s::uuid[], %(keys)s::bytea[], %(blocks)s::bigint[])"
                " ON CONFLICT (chain, table_name, group_id)"
                " DO UPDATE SET block_number = excluded.block_number",
                ids=[ids[index] for index in indexes],
                keys=[groups[index].key for index in indexes],
                blocks=[groups[index].block_number for index in indexes],
            )

    def delete_groups_above(self, block_number: int) -> list[bytes]:
        """Delete those that a later block may have touched, and return their keys."""
        rows = self._execute(
            "DELETE FROM chainfill.unfinalized_groups WHERE {is_this_view} AND block_number > %(block)s"
            " RETURNING group_id, key",
            block=block_number,
        ).fetchall()
        self._delete_groups([group_id for group_id, _ in rows])
        return [key for _, key in rows]

    def delete_all_groups(self) -> None:
        self._execute("DELETE FROM chainfill.unfinalized_groups WHERE {is_this_view}")
        if self._columns:
            self._connection.execute(SQL("DELETE FROM {}").format(self._identifier))

    def clear_view(self) -> None:
        self.delete_all_groups()
        self.save_position(EMPTY_VIEW)

    def drop_table(self) -> None:
        self._execute("DELETE FROM chainfill.views WHERE {is_this_view}")
        if self._columns:
            self._connection.execute(SQL("DROP TABLE {}").format(self._identifier))

    def _delete_groups(self, ids: Sequence[UUID]) -> None:
        statement = SQL("DELETE FROM {} WHERE {} = ANY (%s::uuid[])")
        self._connection.execute(statement.format(self._identifier, Identifier(ID_COLUMN)), [ids])
