"""Encodes the rows of a query."""

from collections.abc import Sequence
from typing import Any

import duckdb
import msgspec
from duckdb.sqltypes import VARCHAR, DuckDBPyType

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.messages import MAX_RESULT_BYTES

_JSON_TYPES = frozenset(
    {"boolean", "varchar", "float", "double", "tinyint", "smallint", "integer", "bigint"}
    | {"utinyint", "usmallint", "uinteger"}
)
_FETCH_ROWS = 2048


def fetch_json_rows(database: Database, query: str, types: Sequence[DuckDBPyType]) -> bytes:
    connection, max_rows = database.connection, database.limits.max_rows
    casts = [f"#{index + 1}::{_get_json_type(connection, type_)}" for index, type_ in enumerate(types)]
    connection.execute(f"SELECT {', '.join(casts)} FROM query($1) LIMIT {max_rows + 1}", [query])
    parts = []
    row_count = byte_count = 0
    while rows := connection.fetchmany(_FETCH_ROWS):
        parts.append(msgspec.json.encode(rows)[1:-1])
        row_count, byte_count = row_count + len(rows), byte_count + len(parts[-1])
        if row_count > max_rows or byte_count > MAX_RESULT_BYTES:
            limit = f"{max_rows:,} rows" if row_count > max_rows else f"{MAX_RESULT_BYTES >> 20} MiB"
            raise InvalidRequestError(
                f"The result has more than {limit}. Aggregate, add a LIMIT, or use chainfill export."
            )
    return b"[" + b",".join(parts) + b"]"


def _get_json_type(connection: duckdb.DuckDBPyConnection, type_: DuckDBPyType) -> DuckDBPyType:
    """Return `type_` with text in place of each type that a JSON value can't hold exactly."""
    children: Any = type_.children if type_.id in ("list", "array", "struct") else None
    if type_.id in ("list", "array"):
        return connection.list_type(_get_json_type(connection, children[0][1]))
    if type_.id == "struct" and all(name for name, _ in children):
        return connection.struct_type({name: _get_json_type(connection, child) for name, child in children})
    return type_ if type_.id in _JSON_TYPES else VARCHAR
