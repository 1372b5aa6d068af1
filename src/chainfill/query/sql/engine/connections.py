"""Opens DuckDB."""

import duckdb


def open_connection(thread_count: int) -> duckdb.DuckDBPyConnection:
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
