"""Checks, plans and runs SQL with DuckDB. Nothing here has credentials, files or a network."""
