"""Runs one query, from its text to its result."""

import re
from contextlib import suppress

import duckdb

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.catalog import TABLE_LIST_QUERY, Catalog
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.distribution.planner import distribute_query
from chainfill.query.sql.engine.exactness import is_mix_with_decimal, make_exact
from chainfill.query.sql.engine.parameters import bind_parameters
from chainfill.query.sql.engine.results import PreparedQuery, encode_file, fetch_json_rows
from chainfill.query.sql.engine.statement import (
    check_no_settings,
    find_references,
    is_table_list,
    parse_statement,
)
from chainfill.query.sql.engine.syntax import Node, Parser, Statement, find_nodes
from chainfill.query.sql.messages import Column, QueryRequest, Result


def bind_statement(
    database: Database, query: str, api: ApiClient, parameters: bytes | None = None
) -> tuple[Statement, Catalog, PreparedQuery]:
    """Raises `InvalidRequestError` or `duckdb.Error`. The query's tables stay in `database`."""
    parser = database.parser
    if bind_parameters(parser, tree := parse_statement(parser, query), parameters):
        tree = parse_statement(parser, query := parser.format_query(tree))
    statement = Statement(parser, query, tree)
    catalog = Catalog(database, api, find_references(tree))
    check_no_settings(tree, catalog)
    if is_table_list(tree):
        statement = Statement(parser, TABLE_LIST_QUERY, parser.parse_query(TABLE_LIST_QUERY))
    elif catalog.qualify_ambiguous_tables(tree):
        statement.mark_edited()
    catalog.create_placeholders()
    prepared = _bind_exact_query(database, statement, catalog)
    catalog.replace_placeholders(statement.text)
    return statement, catalog, prepared


def prepare_query(
    database: Database, query: str, api: ApiClient, parameters: bytes | None = None
) -> PreparedQuery:
    """`bind_statement`, and then move what can run on the storage nodes into fragments."""
    statement, catalog, prepared = bind_statement(database, query, api, parameters)
    if (
        catalog.datasets
        and find_references(statement.tree).reads_rows
        and distribute_query(database, catalog, api, statement.tree)
    ):
        statement.mark_edited()
        # This fails for a column that is qualified by its chain.
        with suppress(duckdb.Error):
            if database.connection.sql(statement.text).types == prepared.types:
                return prepared._replace(text=statement.text)
    return prepared


def _bind_exact_query(database: Database, statement: Statement, catalog: Catalog) -> PreparedQuery:
    parser, connection, relation = database.parser, database.connection, None
    try:
        relation = connection.sql(statement.text)
    except duckdb.BinderException as error:
        if not is_mix_with_decimal(error):
            raise
        _name_columns(parser, statement.tree)
    names = None if relation is None else relation.columns
    try:
        if make_exact(parser, statement, catalog.text_fields) or relation is None:
            relation = connection.sql(statement.text)
    except (InvalidRequestError, duckdb.BinderException) as error:
        if is_mix_with_decimal(error):
            cause = re.split(r"\. |\n| - ", str(error))[0]
            raise InvalidRequestError(
                f"{cause}. No type holds both exactly. Write the DECIMAL as an integer, "
                "or the BIGNUM as a::DECIMAL(38, 2), or to round it as a::DOUBLE."
            ) from None
        raise
    return PreparedQuery(connection, statement.text, names or relation.columns, relation.types)


def _name_columns(parser: Parser, tree: Node) -> None:
    """Give each computed column the name that DuckDB derives from its expression, so that edits keep it."""
    for select in find_nodes(tree, "SELECT_NODE"):
        for item in select["select_list"]:
            if not (
                item["alias"]
                or item["class"] in ("COLUMN_REF", "POSITIONAL_REFERENCE")
                or find_nodes(item, "STAR")
            ):
                item["alias"] = parser.format_expression(item)


def run_query(database: Database, request: QueryRequest, api: ApiClient) -> Result:
    query = prepare_query(database, request.query, api, request.parameters)
    columns = [Column(name, str(type_)) for name, type_ in zip(query.names, query.types, strict=True)]
    if request.file_format is None:
        return Result(columns, fetch_json_rows(query, database.limits.max_rows))
    # Other programs do not know DuckDB's extension types.
    database.connection.execute("SET arrow_lossless_conversion = false")
    database.cleanups.callback(database.connection.execute, "SET arrow_lossless_conversion = true")
    for content in encode_file(query._replace(wide_integers=request.wide_integers), request.file_format):
        api.send_output(content)
    return Result(columns, b"[]")
