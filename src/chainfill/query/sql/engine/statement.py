"""Which statements are allowed, and which tables a statement names."""

import duckdb

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.catalog import Catalog
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    create_subquery,
    find_common_table,
    find_nodes,
    walk_scopes,
)
from chainfill.query.sql.messages import References

TABLE_FUNCTIONS = frozenset({"generate_series", "range", "unnest", "json_each", "json_tree"})
"""The others read files, change settings, or take memory addresses."""
_SETTING_READERS = frozenset({"current_setting", "pg_settings", "json_serialize_plan"})
"""The functions and views that show a setting, and with it the server's paths. A plan has folded values."""
_MODIFIER_RANKS = {"DISTINCT_MODIFIER": 0, "ORDER_MODIFIER": 1}
"""Their order within one SELECT, before LIMIT."""


def parse_statement(parser: Parser, query: str) -> Node:
    """Return the syntax tree of `query`. Raises `InvalidRequestError` if it is not allowed."""
    if "\0" in query:  # DuckDB would end the text there when it prints the tree.
        raise InvalidRequestError("query has the character U+0000. Write it as chr(0).")
    if parser.list_statement_types(query) != [duckdb.StatementType.SELECT]:
        raise InvalidRequestError("query must be exactly one SELECT, DESCRIBE, SHOW or SUMMARIZE statement.")
    tree = parser.parse_query(query)
    for node in find_nodes(tree, "TABLE_FUNCTION"):
        if (name := node["function"]["function_name"]) not in TABLE_FUNCTIONS:
            raise InvalidRequestError(
                f"The table function {name} is not available. "
                f"The table functions are {', '.join(sorted(TABLE_FUNCTIONS))}."
            )
    for node in find_nodes(tree, "SELECT_NODE", "SET_OPERATION_NODE"):
        _nest_repeated_modifiers(parser, node)
    return tree


def _nest_repeated_modifiers(parser: Parser, query: Node) -> None:
    """DuckDB prints `(SELECT ... LIMIT 9) ORDER BY a` without its parentheses, and then cannot parse it."""
    ranks = [_MODIFIER_RANKS.get(modifier["type"], len(_MODIFIER_RANKS)) for modifier in query["modifiers"]]
    if index := next(
        (index for index in range(len(ranks) - 1, 0, -1) if ranks[index] <= ranks[index - 1]), 0
    ):
        inner: Node = query | {"modifiers": query["modifiers"][:index], "cte_map": {"map": []}}
        _nest_repeated_modifiers(parser, inner)
        outer = {"from_table": create_subquery(inner, "", []), "modifiers": query["modifiers"][index:]}
        outer["cte_map"] = query["cte_map"]
        query.clear()
        query.update(parser.parse_select("FROM t"), **outer)


def check_no_settings(tree: Node, catalog: Catalog) -> None:
    """Raises `InvalidRequestError`. SHOW gives the value of a setting if no table has its name."""
    for node in find_nodes(tree, "FUNCTION", "BASE_TABLE", "SHOW_REF"):
        name = node.get("function_name") or node["table_name"]
        if name.lower() in _SETTING_READERS:
            raise InvalidRequestError(f"{name} is not available, since a query has no access to settings.")
        if node.get("show_type") == "SHOW" and node["query"] is None and not catalog.find_datasets(node):
            raise InvalidRequestError(f"{name} is not an event table, and a query has no access to settings.")


def is_table_list(tree: Node) -> bool:
    """Tell whether the statement is SHOW TABLES or SHOW ALL TABLES."""
    table = tree["statements"][0]["node"].get("from_table", {})
    name = table.get("table_name", "").lower()
    return table.get("show_type") == "SHOW_SPECIAL" and name in ('"tables"', "__show_tables_expanded")


def find_references(tree: Node) -> References:
    tables = [
        node
        for node, scope in walk_scopes(tree, {})
        if node.get("type") == "BASE_TABLE" and not find_common_table(node, scope)
    ]
    descriptions = find_nodes(tree, "SHOW_REF")
    columns = {node["column_names"][-1].lower() for node in find_nodes(tree, "COLUMN_REF")}
    described_ids = {
        id(table)
        for node in descriptions
        if node["show_type"] != "SUMMARY"
        for table in find_nodes(node, "BASE_TABLE")
    }
    names = {(table["schema_name"].lower(), table["table_name"].lower()) for table in tables}
    reads_rows = any(id(table) not in described_ids for table in tables)
    literals = [node["literal"] for node in find_nodes(tree, "CONSTANT")]
    return References(
        tables=names,
        reads_rows=reads_rows,
        reads_catalog=any(node["query"] is None for node in descriptions)
        or any(schema == "information_schema" for schema, _ in names),
        may_exclude_chains=reads_rows and "chain" in columns,
        texts={literal["text"] for literal in literals if literal["kind"] == "STRING"},
    )
