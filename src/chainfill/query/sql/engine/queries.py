"""Runs one query, from its text to its result."""

from contextlib import suppress

import duckdb

from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.catalog import TABLE_LIST_QUERY, Catalog
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.distribution.planner import distribute_query
from chainfill.query.sql.engine.exactness import make_exact
from chainfill.query.sql.engine.results import PreparedQuery, encode_file, fetch_json_rows
from chainfill.query.sql.engine.statement import (
    check_no_settings,
    find_references,
    is_table_list,
    parse_statement,
)
from chainfill.query.sql.engine.syntax import Statement
from chainfill.query.sql.messages import Column, QueryRequest, Result


def prepare_query(database: Database, query: str, api: ApiClient) -> PreparedQuery:
    """Raises `InvalidRequestError` or `duckdb.Error`. The query's tables stay in `database`."""
    parser, connection = database.parser, database.connection
    statement = Statement(parser, query, tree := parse_statement(parser, query))
    references = find_references(tree)
    catalog = Catalog(database, api, references)
    check_no_settings(tree, catalog)
    if is_table_list(tree):
        statement = Statement(parser, TABLE_LIST_QUERY, parser.parse_query(TABLE_LIST_QUERY))
    elif catalog.qualify_ambiguous_tables(tree):
        statement.mark_edited()
    catalog.create_placeholders()
    relation = connection.sql(statement.text)
    names = relation.columns
    if make_exact(parser, statement, catalog.text_fields):
        relation = connection.sql(statement.text)
    prepared = PreparedQuery(connection, statement.text, names, relation.types)
    catalog.replace_placeholders(statement.text)
    if (
        catalog.datasets
        and references.reads_rows
        and distribute_query(database, catalog, api, statement.tree)
    ):
        statement.mark_edited()
        # This fails for a column that is qualified by its chain.
        with suppress(duckdb.Error):
            if connection.sql(statement.text).types == prepared.types:
                return prepared._replace(text=statement.text)
    return prepared


def run_query(database: Database, request: QueryRequest, api: ApiClient) -> Result:
    query = prepare_query(database, request.query, api)
    columns = [Column(name, str(type_)) for name, type_ in zip(query.names, query.types, strict=True)]
    if request.file_format is None:
        return Result(columns, fetch_json_rows(query, database.limits.max_rows))
    # Other programs do not know DuckDB's extension types.
    database.connection.execute("SET arrow_lossless_conversion = false")
    database.cleanups.callback(database.connection.execute, "SET arrow_lossless_conversion = true")
    for content in encode_file(query, request.file_format):
        api.send_output(content)
    return Result(columns, b"[]")
