"""Puts the values of a request into its query's syntax tree, as constants.

So they follow the rules of constants, use the indexes, and are never parsed as SQL.
"""

import json
from typing import Any

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.syntax import Node, Parser, find_nodes, replace_node, walk_nodes

MAX_INSERTED_LENGTH = 1_000_000
"""Characters of JSON, with a value counted once for each use."""


class _Number(str):
    """Its JSON text, since a `float` would round it."""


def bind_parameters(parser: Parser, tree: Node, parameters: bytes | None) -> bool:
    """`parameters` is a JSON array or object. Return whether `tree` has changed."""
    values = json.loads(parameters or "{}", parse_int=_Number, parse_float=_Number)
    if not isinstance(values, dict):
        values = {str(number): value for number, value in enumerate(values, 1)}
    if len(values_by_name := {name.lower(): value for name, value in values.items()}) < len(values):
        raise InvalidRequestError("parameters has two names that differ only in letter case.")
    _number_anonymous_parameters(tree)
    uses = [(node, node["identifier"].lower()) for node in find_nodes(tree, "PARAMETER")]
    used_names = {name for _, name in uses}
    if missing_names := used_names - values_by_name.keys():
        raise InvalidRequestError(f"parameters has no value for ${min(missing_names)}.")
    if unused_names := values_by_name.keys() - used_names:
        raise InvalidRequestError(f"parameters has a value for ${min(unused_names)}, which the query lacks.")
    if not uses:
        return False
    lengths = {name: len(json.dumps(value, ensure_ascii=False)) for name, value in values_by_name.items()}
    if sum(lengths[name] for _, name in uses) > MAX_INSERTED_LENGTH:
        raise InvalidRequestError(f"The parameters insert more than {MAX_INSERTED_LENGTH:,} characters.")
    _check_no_keys(tree)
    for node, name in uses:
        replace_node(node, _create_constant(parser, name, values_by_name[name]))
    return True


def _number_anonymous_parameters(tree: Node) -> None:
    """Give each `?` its number in the order of the text. DuckDB's parser visits WINDOW and others earlier."""
    nodes = [node for node in find_nodes(tree, "PARAMETER") if node["query_location_length"] == len("?")]
    locations = sorted({node["query_location"] for node in nodes})
    identifiers = dict(zip(locations, sorted({node["identifier"] for node in nodes}, key=int), strict=True))
    for node in nodes:
        node["identifier"] = identifiers[node["query_location"]]


def _check_no_keys(tree: Node) -> None:
    """An integer constant there would be the position of a column."""
    for node in walk_nodes(tree):
        keys = [order["expression"] for order in node.get("orders", ())]
        for key in (*keys, *node.get("group_expressions", ()), *node.get("distinct_on_targets", ())):
            if key["class"] == "PARAMETER":
                raise InvalidRequestError(
                    f"${key['identifier']} is a value, so it cannot name a column to order or group by."
                )


def _create_constant(parser: Parser, name: str, value: Any) -> Node:
    if isinstance(value, dict):
        raise InvalidRequestError(f"${name} must be a string, a number, a boolean, null or an array of them.")
    if isinstance(value, list):
        arguments = [{"name": "", "expression": _create_constant(parser, name, item)} for item in value]
        return parser.parse_expression("[]") | {"arguments": arguments}
    if not isinstance(value, str):
        return parser.parse_expression(json.dumps(value))
    if "\0" in value:  # DuckDB would end the text there when it prints the tree.
        raise InvalidRequestError(f"${name} has the character U+0000. Write it as chr(0) in the query.")
    kind = "STRING"
    if isinstance(value, _Number):
        kind = "INTEGER" if value.lstrip("-").isdigit() else "NUMERIC"
    return parser.parse_expression("''") | {"literal": {"kind": kind, "text": str(value)}}
