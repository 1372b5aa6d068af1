"""Reads DuckDB's JSON form of queries and plans, and edits query text at its byte positions."""

import re
from collections.abc import Callable, Collection, Iterator
from typing import Any

import duckdb

Node = dict[str, Any]

_HEX_LITERAL = re.compile(rb"'0[xX]([0-9a-fA-F]{40}|[0-9a-fA-F]{64})'")
_CALL_CLASSES = frozenset({"COMPARISON", "OPERATOR", "FUNCTION"})


def walk_nodes(tree: Any) -> Iterator[Node]:
    """Yield every object of a JSON document."""
    pending = [tree]
    while pending:
        node = pending.pop()
        if isinstance(node, dict):
            yield node
            pending += node.values()
        elif isinstance(node, list):
            pending += node


def get_source(node: Node, query: str) -> str:
    start = node.get("query_location", 0)
    return query.encode()[start : start + node.get("query_location_length", 0)].decode(errors="replace")


def replace_tokens(
    query: str, pattern: re.Pattern[bytes], convert: Callable[[re.Match[bytes]], bytes]
) -> str:
    """Replace the matches that start at a token, and so none inside a string or a comment."""
    text, parts, stop = query.encode(), [], 0
    for position, _ in duckdb.tokenize(query):
        if position >= stop and (match := pattern.match(text, position)):
            parts += [text[stop:position], convert(match)]
            stop = match.end()
    return b"".join([*parts, text[stop:]]).decode()


def remove_semicolons(query: str) -> str:
    return replace_tokens(query, re.compile(b";"), lambda _: b" ")


def lower_hex_literals(query: str, tree: Any, string_names: Collection[str]) -> str:
    """Tables hold lower-case hex, and users paste checksummed addresses.

    A `string` argument can hold an address in any case. So a constant stays as it is in a comparison or a
    call that has one of the lower-case `string_names`, or an alias of one.
    """

    def is_string_column(node: Node) -> bool:
        return node.get("class") == "COLUMN_REF" and node["column_names"][-1].lower() in string_names

    string_names = {
        *string_names,
        *(node["alias"].lower() for node in walk_nodes(tree) if is_string_column(node)),
    }
    kept_positions = set()
    for node in walk_nodes(tree):
        operands = _list_operand_nodes(node)
        if any(map(is_string_column, operands)):
            kept_positions |= {operand.get("query_location") for operand in operands}
    return replace_tokens(
        query, _HEX_LITERAL, lambda match: match[0] if match.start() in kept_positions else match[0].lower()
    )


def _list_operand_nodes(node: Node) -> list[Node]:
    """Return the operands of a comparison or a call, and those of the lists and subscripts among them."""
    if node.get("class") not in _CALL_CLASSES:
        return []
    operands = [node["left"], node["right"]] if "left" in node else node.get("children", [])
    operands = operands or [argument["expression"] for argument in node.get("arguments", ())]
    containers = [
        item
        for item in operands
        if item["type"] == "ARRAY_EXTRACT" or item.get("function_name") == "list_value"
    ]
    return [*operands, *(nested for item in containers for nested in _list_operand_nodes(item))]
