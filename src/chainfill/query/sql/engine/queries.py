"""Runs one query, from its text to its result."""

from contextlib import suppress

import duckdb

from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.binding import BoundQuery, bind_query
from chainfill.query.sql.engine.catalog import Catalog
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.distribution.planner import distribute_query
from chainfill.query.sql.engine.results import PreparedQuery, encode_file, fetch_json_rows
from chainfill.query.sql.messages import Column, QueryRequest, Result


def _split_query(database: Database, bound: BoundQuery, api: ApiClient) -> PreparedQuery:
    """Move what can run on the storage nodes into fragments."""
    parser, catalog, query = database.parser, bound.catalog, bound.query
    if bound.needs_views:
        catalog.create_tables(query.text)
    if catalog.reads_rows and distribute_query(
        database, catalog, api, tree := parser.parse_query(query.text)
    ):
        # This fails for a column that is qualified by its chain.
        with suppress(duckdb.Error):
            if database.connection.sql(text := parser.format_query(tree)).types == query.types:
                return query._replace(text=text)
    return query


def _fetch_directly(catalog: Catalog, api: ApiClient, query: PreparedQuery, max_rows: int) -> bytes | None:
    """Run the query without fragments. Return None as soon as one of its scans has many rows."""
    if not (catalog.reads_rows and all(dataset.table.is_event_table for dataset in catalog.datasets)):
        return None
    api.prefers_direct_scans = True
    try:
        rows = fetch_json_rows(query, max_rows)
    except duckdb.Error:
        if not api.has_refused_scan:
            raise
    finally:
        api.prefers_direct_scans = False
    return None if api.has_refused_scan else rows


def run_query(database: Database, request: QueryRequest, api: ApiClient) -> Result:
    """Raises `InvalidRequestError` or `duckdb.Error`."""
    bound = bind_query(database, request.query, api, request.parameters)
    query = bound.query
    columns = [Column(name, str(type_)) for name, type_ in zip(query.names, query.types, strict=True)]
    if request.file_format is None:
        max_rows = database.limits.max_rows
        rows = _fetch_directly(bound.catalog, api, bound.unsplit_query, max_rows)
        return Result(columns, rows or fetch_json_rows(_split_query(database, bound, api), max_rows))
    query = _split_query(database, bound, api)
    # Other programs do not know DuckDB's extension types.
    database.connection.execute("SET arrow_lossless_conversion = false")
    database.cleanups.callback(database.connection.execute, "SET arrow_lossless_conversion = true")
    for content in encode_file(query._replace(wide_integers=request.wide_integers), request.file_format):
        api.send_output(content)
    return Result(columns, b"[]")
