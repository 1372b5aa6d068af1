"""Refuses the values of a PIVOT that can match no row, since DuckDB compares them as text."""

import re

import duckdb

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    copy_tree,
    find_nodes,
    list_arguments,
    replace_node,
)
from chainfill.query.sql.identifiers import quote_string

_CHECKED_COLUMN = (
    "struct_extract({{'true': $1}}, (cast_to_type({0}, [$1])::VARCHAR[] IS NOT DISTINCT FROM {0})::VARCHAR)"
)
"""Binds only if each string of the list {0} is the text of a value of the type of $1."""


def list_pivots(tree: object, is_unpivot: bool = False) -> list[Node]:
    """With `is_unpivot`, return the clauses of UNPIVOT instead of those of PIVOT."""
    pivots = [pivot for node in find_nodes(tree, "PIVOT") for pivot in node["pivots"]]
    return [pivot for pivot in pivots if bool(pivot["unpivot_names"]) == is_unpivot]


def convert_hex_identifiers(parser: Parser, tree: Node) -> bool:
    """Write values such as "0xAb" as constants, whose case is adjusted. Return whether there are any."""
    has_changed = False
    for pivot in list_pivots(tree):
        for entry in pivot["entries"]:
            values = ", ".join(format_entry_values(parser, entry, len(pivot["pivot_expressions"])))
            if (entry["values"] or find_nodes(entry, "COLUMN_REF")) and re.search(r"'0x\w*[A-F]", values):
                entry |= {"values": [], "star_expr": parser.parse_expression(f"({values})")}
                has_changed = True
    return has_changed


def check_pivot_values(parser: Parser, tree: Node) -> None:
    """Raise `InvalidRequestError` if the text of a value changes with a cast to its column's type."""
    if not list_pivots(tree):
        return
    for pivot in reversed(list_pivots(tree := copy_tree(tree))):
        columns = pivot["pivot_expressions"]
        rows = [format_entry_values(parser, entry, len(columns)) for entry in pivot["entries"]]
        for column, *values in zip(columns, *rows, strict=False):
            texts = ", ".join(f"({value})::VARCHAR" for value in values)
            template = _CHECKED_COLUMN.format(f"[{texts}]")
            replace_node(column, parser.parse_expression(template, column))
    try:
        parser.check_binding(parser.format_query(tree))
    except duckdb.Error:
        raise InvalidRequestError(
            "PIVOT compares its values as text, and one is not the text of any value of its column's type. "
            "Cast each value to that type, as in '2024-03-02'::TIMESTAMP."
        ) from None


def format_entry_values(parser: Parser, entry: Node, column_count: int) -> list[str]:
    """Return the entry's SQL expression for each column. An identifier stands for a string."""
    if (expression := entry["star_expr"]) is None:
        return ["NULL" if item["is_null"] else quote_string(str(item["value"])) for item in entry["values"]]
    is_row = expression.get("function_name") == "row" and len(expression["arguments"]) == column_count
    return [
        quote_string(node["column_names"][-1]) if "column_names" in node else parser.format_expression(node)
        for node in (list_arguments(expression) if is_row else [expression | {"alias": ""}])
    ]
