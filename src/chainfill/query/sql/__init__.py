"""SQL over pinned snapshots, on DuckDB in a process of its own."""
