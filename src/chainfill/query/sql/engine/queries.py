"""Runs one query, from its text to its result."""

from chainfill.query.sql.engine import catalog
from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.database import Database
from chainfill.query.sql.engine.datasets import TableDataset
from chainfill.query.sql.engine.exactness import make_exact
from chainfill.query.sql.engine.hex_literals import lower_hex_literals
from chainfill.query.sql.engine.results import fetch_json_rows
from chainfill.query.sql.engine.statement import find_references, is_table_list, parse_statement
from chainfill.query.sql.messages import Column, QueryRequest, Result


def run_query(database: Database, request: QueryRequest, api: ApiClient) -> Result:
    """Raises `InvalidRequestError` or `duckdb.Error`. The query's tables stay in `database`."""
    query, parser = request.query, database.parser
    tree = parse_statement(parser, query)
    tables = api.describe_tables(references := find_references(tree))
    datasets = [TableDataset(table, f"_chainfill_table_{index}", api) for index, table in enumerate(tables)]
    string_names = {name.lower() for table in tables for name in table.string_names}
    if is_table_list(tree):
        query = catalog.TABLE_LIST_QUERY
    elif lower_hex_literals(tree, string_names) | catalog.qualify_ambiguous_tables(tree, datasets):
        query = parser.format_query(tree)
    catalog.create_placeholders(database, datasets, references)
    names = database.connection.sql(query).columns
    query = make_exact(parser, query)
    catalog.replace_placeholders(database, datasets)
    types = database.connection.sql(query).types
    columns = [Column(name, str(type_)) for name, type_ in zip(names, types, strict=True)]
    return Result(columns, fetch_json_rows(database, query, types))
