"""Rewrites a view without groups into one whose groups are its single rows, in the order of the chain."""

from collections.abc import Sequence

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    Scope,
    copy_tree,
    extend_scope,
    find_common_table,
    find_nodes,
)
from chainfill.query.sql.identifiers import quote_identifier

ID_COLUMN = "_chainfill_row_id"
_EVENT_ID = "printf('%020d%010d%010d%s', block_number, transaction_index, log_index, address)"
"""Some providers give two logs one position."""


def group_by_event(parser: Parser, root: Node, column_names: Sequence[str]) -> str:
    """Return a query with the columns of `root`, and then `ID_COLUMN` as its only grouping column."""
    _append_id(parser, root := copy_tree(root), {}, "")
    items = ", ".join(f"max(c{index}) AS {quote_identifier(name)}" for index, name in enumerate(column_names))
    aliases = ", ".join(f"c{index}" for index in range(len(column_names)))
    source = f"({parser.format_select(root)}) AS t({aliases})"
    return f"SELECT {items}, {ID_COLUMN} FROM {source} GROUP BY {ID_COLUMN}"


def _append_id(parser: Parser, query: Node, scope: Scope, branch: str) -> None:
    """One event can give a row in each branch of a union, so the id ends with those that it has taken."""
    scope = extend_scope(scope, query)
    for entry in query["cte_map"]["map"]:
        _append_id(parser, entry["value"]["query_node"], scope[entry["key"].lower()].scope, "")
    if query["type"] == "SET_OPERATION_NODE":
        if query["setop_type"] == "UNION_BY_NAME":  # The id would not stay the last column.
            raise InvalidRequestError("a view without groups cannot use BY NAME. List the columns in order.")
        for index, child in enumerate(query["children"]):
            _append_id(parser, child, scope, f" {index:04}{branch}")
        return
    table, expression = query["from_table"], ID_COLUMN
    if table["type"] == "SUBQUERY":
        _append_id(parser, table["subquery"]["node"], scope, "")
    elif table["type"] != "BASE_TABLE" or not find_common_table(table, scope):
        expression = _EVENT_ID
    if expression == ID_COLUMN:
        exclusions = parser.parse_expression(f"* EXCLUDE ({ID_COLUMN})")["exclude_list"]
        for star in find_nodes(query["select_list"], "STAR"):
            if star["expr"] is None:
                star["exclude_list"] += exclusions
    query["select_list"].append(parser.parse_expression(f"{expression} || '{branch}' AS {ID_COLUMN}"))
