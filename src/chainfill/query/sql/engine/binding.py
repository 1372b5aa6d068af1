"""Turns a query's text into its exact form, and puts its tables into the database."""

import hashlib
import re
from contextlib import suppress
from typing import NamedTuple

import duckdb
import msgspec

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.catalog import TABLE_LIST_QUERY, Catalog
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.exactness import is_mix_with_decimal, make_exact, may_bind_when_exact
from chainfill.query.sql.engine.parameters import bind_parameters
from chainfill.query.sql.engine.results import PreparedQuery
from chainfill.query.sql.engine.shapes import MAX_CACHED_LENGTH, Shape, find_shape, make_room
from chainfill.query.sql.engine.statement import (
    check_no_settings,
    find_references,
    is_table_list,
    parse_statement,
)
from chainfill.query.sql.engine.syntax import Node, Parser, Statement, find_nodes
from chainfill.query.sql.messages import References


class _CachedForm(NamedTuple):
    references: References
    schema_digest: bytes
    query: PreparedQuery | None
    """None if the exact form depends on the values of the slots."""
    inlined_text: str | None
    """An equal query that needs no views, which take as long to create and drop as it takes to run."""


class BoundQuery(NamedTuple):
    catalog: Catalog
    query: PreparedQuery
    unsplit_query: PreparedQuery
    """Equals `query`, and can run at once."""
    needs_views: bool = False
    """`query` can run only after `Catalog.create_tables`."""


_forms: dict[str, _CachedForm] = {}
"""By the key of the shape."""


def bind_statement(
    database: Database, query: str, api: ApiClient
) -> tuple[Statement, Catalog, PreparedQuery]:
    """Raises `InvalidRequestError` or `duckdb.Error`. The query's tables stay in `database`."""
    tree = parse_statement(database.parser, query)
    catalog = Catalog(database, api, find_references(tree))
    catalog.create_placeholders()
    statement, prepared = _bind_tree(database, catalog, query, tree)
    catalog.replace_placeholders(statement.text)
    return statement, catalog, prepared


def bind_query(database: Database, query: str, api: ApiClient, parameters: bytes | None) -> BoundQuery:
    """`bind_statement`, which is skipped if this process has bound the query's shape to the same schemas."""
    parser = database.parser
    if parameters is not None and bind_parameters(parser, tree := parse_statement(parser, query), parameters):
        query = parser.format_query(tree)
    shape = find_shape(parser, query)
    if (form := _forms.get(shape.key)) is None:
        bind_parameters(parser, tree := parse_statement(parser, query), None)
        references = find_references(parser.parse_query(shape.text) if shape.values else tree)
    else:
        references = form.references
    texts = set(map(shape.insert_values, references.texts))
    catalog = Catalog(database, api, msgspec.structs.replace(references, texts=texts))
    digest = hashlib.sha256(msgspec.msgpack.encode([item.table for item in catalog.datasets])).digest()
    if form is not None and form.schema_digest == digest and form.query is not None:
        prepared = form.query._replace(
            connection=database.connection, text=shape.insert_values(form.query.text)
        )
        catalog.register_datasets()
        if form.inlined_text is not None:
            inlined = prepared._replace(text=shape.insert_values(form.inlined_text))
            return BoundQuery(catalog, prepared, inlined, needs_views=True)
        catalog.create_tables(prepared.text)
        return BoundQuery(catalog, prepared, prepared)
    catalog.create_placeholders()
    if form is None or form.schema_digest != digest:
        exact = _bind_shape(database, catalog, shape)
        form = _CachedForm(references, digest, exact, exact and _inline_tables(database, catalog, exact))
    if form.query is None:
        prepared = _bind_tree(database, catalog, query, parse_statement(parser, query))[1]
    else:
        prepared = form.query._replace(text=shape.insert_values(form.query.text))
    if len(query) <= MAX_CACHED_LENGTH:
        make_room(_forms)
        _forms[shape.key] = form
    catalog.replace_placeholders(prepared.text)
    return BoundQuery(catalog, prepared, prepared)


def _inline_tables(database: Database, catalog: Catalog, query: PreparedQuery) -> str | None:
    parser = database.parser
    # This fails for a column that is qualified by its chain.
    with suppress(InvalidRequestError, duckdb.Error):
        if (
            catalog.reads_rows
            and catalog.inline_tables(tree := parser.parse_query(query.text))
            and database.connection.sql(text := parser.format_query(tree)).types == query.types
        ):
            return text
    return None


def _bind_shape(database: Database, catalog: Catalog, shape: Shape) -> PreparedQuery | None:
    """An error is left to the query itself, so that its message has no sentinel."""
    with suppress(*(InvalidRequestError, duckdb.Error) if shape.values else ()):
        prepared = _bind_tree(database, catalog, shape.text, parse_statement(database.parser, shape.text))[1]
        if shape.has_all_sentinels(prepared.text) and all(
            shape.insert_values(name) == name for name in prepared.names
        ):
            return prepared
    return None


def _bind_tree(
    database: Database, catalog: Catalog, query: str, tree: Node
) -> tuple[Statement, PreparedQuery]:
    statement = Statement(parser := database.parser, query, tree)
    check_no_settings(tree, catalog)
    if is_table_list(tree):
        statement = Statement(parser, TABLE_LIST_QUERY, parser.parse_query(TABLE_LIST_QUERY))
    elif catalog.qualify_ambiguous_tables(tree):
        statement.mark_edited()
    return statement, _bind_exact_query(database, statement, catalog)


def _bind_exact_query(database: Database, statement: Statement, catalog: Catalog) -> PreparedQuery:
    parser, connection, relation = database.parser, database.connection, None
    try:
        relation = connection.sql(statement.text)
    except duckdb.BinderException as error:
        if not may_bind_when_exact(error):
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
