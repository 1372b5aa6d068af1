"""Finds the expressions of constants whose value is a string that has a time with a UTC offset."""

import re
from contextlib import suppress

import duckdb

from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    copy_tree,
    find_nodes,
    list_arguments,
    replace_node,
)

_OFFSET_TIME = re.compile(
    r"\d[-/\\ ]\d++(?: \(BC\))?[\sT]+\d[\d:.]*+\s*+(?!(?:Z|UTC|[-+]00(?::?00)?)(?![\w:+-]))[-+A-Za-z]"
)
_NESTED_VALUE = re.compile(r"""\s*["\[{(]""")
_OPERATION_CLASSES = (
    "FUNCTION",
    "CAST",
    "OPERATOR",
    "CASE",
    "COMPARISON",
    "CONJUNCTION",
    "BETWEEN",
    "COLLATE",
)
_TEXT_VALUE = "CASE WHEN regexp_matches(typeof($1), 'VARCHAR|JSON|VARIANT|ENUM') THEN $1::VARCHAR END"


def find_offset_strings(parser: Parser, tree: Node) -> list[Node]:
    """Return those expressions of `tree`, except the constants that are a whole time."""
    found = [
        constant
        for constant in find_nodes(tree, "CONSTANT")
        if _NESTED_VALUE.match(text := constant["literal"]["text"]) and _has_offset_time(text)
    ]
    operations, expanded_operations = list_constant_operations(tree)
    texts = _evaluate_texts(parser, expanded_operations) if operations else []
    return found + [node for node, text in zip(operations, texts, strict=True) if _has_offset_time(text)]


def list_constant_operations(tree: Node) -> tuple[list[Node], list[Node]]:
    """Return the operations on constants in `tree`, and a copy of each with its aliases expanded."""
    operations: list[Node] = []
    expanded_operations: list[Node] = []
    for query in find_nodes(tree, "SELECT_NODE", "SET_OPERATION_NODE"):
        aliases: dict[str, Node] = {}
        for expression in _list_operands([query.get("select_list"), query | {"select_list": []}]):
            start_index = len(operations)
            is_constant = _collect_constant_operations(expression, aliases, operations)
            expanded_operations += (_expand_aliases(node, aliases) for node in operations[start_index:])
            if is_constant and expression["alias"]:
                aliases[expression["alias"].lower()] = _expand_aliases(expression, aliases)
    return operations, expanded_operations


def _has_offset_time(text: str) -> bool:
    unescaped = re.sub(r"\\u([0-9a-fA-F]{4})", lambda match: chr(int(match[1], 16)), text)  # As in JSON.
    return _OFFSET_TIME.search(unescaped) is not None


def _list_operands(tree: object) -> list[Node]:
    """Return the expressions of `tree` that are within neither another one nor a subquery."""
    if isinstance(tree, dict):
        if tree.get("type") == "TABLE_FUNCTION":  # As an expression, `range` is a list of all its rows.
            return _list_operands(list_arguments(tree["function"]))
        values = [value for key, value in tree.items() if key not in ("subquery", "cte_map", "children")]
        return [tree] if "class" in tree else _list_operands(values)
    return [node for item in tree for node in _list_operands(item)] if isinstance(tree, list) else []


def _collect_constant_operations(expression: Node, aliases: dict[str, Node], operations: list[Node]) -> bool:
    """Append those within `expression` to `operations`, and return whether it is constant itself."""
    if expression["class"] in ("CONSTANT", "TYPE"):
        return True
    if expression["class"] == "COLUMN_REF":
        return ".".join(expression["column_names"]).lower() in aliases
    operands = _list_operands([*expression.values()])
    are_constant = [_collect_constant_operations(operand, aliases, operations) for operand in operands]
    is_scalar = expression["class"] in _OPERATION_CLASSES and expression.get("function_name") != "unnest"
    if is_constant := is_scalar and all(are_constant):
        operations.append(expression)
    return is_constant


def _expand_aliases(expression: Node, aliases: dict[str, Node]) -> Node:
    expanded = copy_tree(expression)
    for column in find_nodes(expanded, "COLUMN_REF"):
        replace_node(column, aliases[".".join(column["column_names"]).lower()])
    for call in find_nodes(expanded, "FUNCTION"):
        if receiver := aliases.get(call["schema"].lower()):  # As in `name.upper()`.
            call["arguments"] = [{"name": "", "expression": receiver}, *call["arguments"]]
            call |= {"schema": "", "qualified_name": {"path": [call["function_name"]]}}
    return expanded


def _evaluate_texts(parser: Parser, expressions: list[Node]) -> list[str]:
    """Return the value of each expression as text, or "" if it has no string or cannot be evaluated."""
    select_list = [parser.parse_expression(_TEXT_VALUE, expression) for expression in expressions]
    select = parser.parse_select("SELECT 1") | {"select_list": select_list}
    with suppress(duckdb.Error):
        if rows := parser.fetch_rows(parser.format_select(select)):
            return [text or "" for text in rows[0]]
    if (middle := len(expressions) // 2) == 0:
        return [""]
    return _evaluate_texts(parser, expressions[:middle]) + _evaluate_texts(parser, expressions[middle:])
