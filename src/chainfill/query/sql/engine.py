"""Runs one query in a fresh, locked-down DuckDB database."""

from collections import defaultdict
from collections.abc import Mapping
from typing import Any

import duckdb
import msgspec
import pyarrow
from duckdb.sqltypes import VARCHAR, DuckDBPyType

from chainfill.model.config.model import ApiConfig
from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.exact_functions import define_exact_functions
from chainfill.query.sql.exactness import MARKER_MACROS, make_exact
from chainfill.query.sql.hex_literals import lower_hex_literals
from chainfill.query.sql.messages import MAX_RESULT_BYTES, Column, References, Result
from chainfill.query.sql.scan import TableDataset
from chainfill.query.sql.statement import find_references, is_table_list, parse_statement
from chainfill.query.sql.syntax import Parser
from chainfill.query.sql.tables import EventTable, quote_identifier

_UNION_SCHEMA = quote_identifier("all chains")
"""Unqualified table names resolve here. No chain can have this name."""
_TABLE_LIST = """
    SELECT table_schema AS chain, table_name AS name FROM information_schema.tables
    WHERE table_catalog = 'memory' AND table_schema <> 'all chains' ORDER BY ALL"""
_JSON_TYPES = frozenset(
    {"boolean", "varchar", "float", "double", "tinyint", "smallint", "integer", "bigint"}
    | {"utinyint", "usmallint", "uinteger"}
)
_FETCH_ROWS = 2048


def open_database(thread_count: int) -> duckdb.DuckDBPyConnection:
    """Open a database in memory that neither spills to disk nor loads extensions."""
    connection = duckdb.connect(
        config={
            "threads": thread_count,
            "async_threads": 0,
            "temp_directory": "",
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
            "python_enable_replacements": False,
        }
    )
    return connection.execute("SET enable_progress_bar = false")


class QueryEngine:
    """Create it ahead of the query, since opening a database takes longer than a small query does."""

    def __init__(self, config: ApiConfig, thread_count: int) -> None:
        self.is_used = False
        """A query has run, so the next one needs another engine."""
        self._config = config
        self._connection = open_database(thread_count)
        define_exact_functions(self._connection)
        self._parser = Parser(self._connection)
        for statement in (
            *(f"CREATE MACRO {name}(value) AS {body}" for name, body in MARKER_MACROS.items()),
            f"CREATE SCHEMA {_UNION_SCHEMA}",
            f"SET search_path = '{_UNION_SCHEMA},main'",
            "SET TimeZone = 'UTC'",
            f"SET memory_limit = '{config.sql_memory_mib}MiB'",
            "SET enable_external_access = false",
            "SET lock_configuration = true",
        ):
            self._connection.execute(statement)

    def close(self) -> None:
        self._connection.close()

    def find_references(self, query: str) -> References:
        """Leaves the database unchanged."""
        return find_references(parse_statement(self._parser, query))

    def run_query(self, query: str, datasets: Mapping[EventTable, TableDataset]) -> Result:
        """Raises `InvalidRequestError`, or `duckdb.Error` for whatever fails during execution."""
        self.is_used = True
        string_names = {name.lower() for table in datasets for name in table.list_string_names()}
        tree = parse_statement(self._parser, query)
        if is_table_list(tree):
            query = _TABLE_LIST
        elif lower_hex_literals(tree, string_names):
            query = self._parser.format_query(tree)
        # DuckDB can serialize the plan over ordinary tables only, so empty ones stand in at first.
        self._create_tables(datasets, is_placeholder=True)
        names = self._connection.sql(query).columns
        query = make_exact(self._parser, query)
        self._create_tables(datasets, is_placeholder=False)
        relation = self._connection.sql(query)
        columns = [Column(name, str(type_)) for name, type_ in zip(names, relation.types, strict=True)]
        json_types = [_get_json_type(self._connection, type_) for type_ in relation.types]
        casts = [f"#{index + 1}::{type_}" for index, type_ in enumerate(json_types)]
        return Result(columns, self._fetch_rows(query, casts))

    def _create_tables(self, datasets: Mapping[EventTable, TableDataset], is_placeholder: bool) -> None:
        unions = defaultdict(list)
        statements = []
        for table, dataset in datasets.items():
            schema = quote_identifier(table.chain)
            name = f"memory.{schema}.{quote_identifier(table.name)}"
            registered_name = f"{table.chain}:{table.name}"
            select = f"SELECT * FROM {quote_identifier(registered_name)}"
            if is_placeholder:
                self._connection.register(registered_name, pyarrow.Table.from_batches([], dataset.schema))
                statements += [f"CREATE SCHEMA IF NOT EXISTS {schema}", f"CREATE TABLE {name} AS {select}"]
                unions[table.name.lower()].append((table.name, f"SELECT * FROM {name}"))
            else:
                self._connection.register(registered_name, dataset)
                statements += [f"DROP TABLE {name}", f"CREATE VIEW {name} AS {select}"]
        for members in unions.values():
            union = " UNION ALL BY NAME ".join(select for _, select in members)
            statements.append(f"CREATE VIEW {_UNION_SCHEMA}.{quote_identifier(members[0][0])} AS {union}")
        for statement in statements:
            self._connection.execute(statement)

    def _fetch_rows(self, query: str, casts: list[str]) -> bytes:
        max_rows = self._config.sql_max_rows
        self._connection.execute(f"SELECT {', '.join(casts)} FROM query($1) LIMIT {max_rows + 1}", [query])
        parts = []
        row_count = byte_count = 0
        while rows := self._connection.fetchmany(_FETCH_ROWS):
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
