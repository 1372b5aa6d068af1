"""A locked-down DuckDB database."""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import cached_property
from pathlib import Path

import duckdb

from chainfill.query.sql.engine.connections import open_connection
from chainfill.query.sql.engine.exact_functions import define_exact_functions
from chainfill.query.sql.engine.exactness import build_conversion_macros
from chainfill.query.sql.engine.markers import MARKER_MACROS
from chainfill.query.sql.engine.syntax import Parser
from chainfill.query.sql.identifiers import quote_identifier, quote_string
from chainfill.query.sql.messages import Limits

MAX_SPILL_SHARE = 0.1
"""Of the free space of the disk, which may also hold segments."""
CATALOG = "memory"
UNION_SCHEMA = "all chains"
"""Unqualified table names resolve here. No chain can have this name."""


class Database:
    def __init__(self, limits: Limits, thread_count: int, spill_directory: Path | None = None) -> None:
        self.limits = limits
        self._root = self.connection = open_connection(thread_count)
        self.parser = Parser(self.connection)
        self.cleanups = ExitStack()
        """They run at the end of the session, and remove the tables of its query."""
        define_exact_functions(self.connection)
        if spill_directory is not None:
            max_spill_bytes = int(shutil.disk_usage(spill_directory).free * MAX_SPILL_SHARE)
            self.connection.execute(f"SET temp_directory = {quote_string(str(spill_directory))}")
            self.connection.execute(f"SET max_temp_directory_size = '{max_spill_bytes}B'")
        macros = MARKER_MACROS | build_conversion_macros()
        for statement in (
            *(f"CREATE MACRO {name}(value, condition := true) AS {body}" for name, body in macros.items()),
            f"CREATE SCHEMA {quote_identifier(UNION_SCHEMA)}",
            "SET GLOBAL TimeZone = 'UTC'",
            "SET arrow_lossless_conversion = true",
            f"SET memory_limit = '{limits.memory_mib}MiB'",
            "SET enable_external_access = false",
            "SET allowed_configs = ['arrow_lossless_conversion']",
            "SET lock_configuration = true",
        ):
            self.connection.execute(statement)

    @contextmanager
    def open_session(self) -> Iterator[None]:
        """Give one query a connection of its own. A new database would take longer than a small query."""
        with self._root.cursor() as self.connection, self.cleanups:
            self.parser = Parser(self.connection)
            self.connection.execute(f"SET search_path = '{quote_identifier(UNION_SCHEMA)},main'")
            yield

    @cached_property
    def _monitor(self) -> duckdb.DuckDBPyConnection:
        return self.connection.cursor()

    def measure_memory(self) -> int:
        """Return the bytes that DuckDB uses. A query may be running."""
        return int(
            self._monitor.execute("SELECT sum(memory_usage_bytes) FROM duckdb_memory()").fetchall()[0][0]
        )

    def close(self) -> None:
        self._root.close()
