"""Wraps expressions of a syntax tree in calls that keep them visible in its bound plan."""

from chainfill.query.sql.engine.builtin_names import list_type_ids
from chainfill.query.sql.engine.pivots import list_pivots
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    find_literals,
    find_nodes,
    list_arguments,
    replace_node,
    walk_nodes,
)

MARKER_MACROS = {
    # The cast fails, so DuckDB cannot fold it. A volatile function would forbid references to an alias.
    "_unfolded": "CASE WHEN ''::BOOLEAN THEN value END",
    "_text": "value::VARCHAR",
    # The plan shows the arguments of a table function only if one has a subquery, such as `condition`.
    "_lateral": "CASE WHEN condition THEN value END",
    # `condition` is a string that the plan shows beside the type of `value`.
    "_labeled": "CASE WHEN condition::BOOLEAN THEN value END",
}
"""Calls of these exist only while the plan is checked."""

TIMESTAMP_TYPES = frozenset({"datetime", *(f"timestamp{unit}" for unit in ("", "_s", "_ms", "_us", "_ns"))})
ZONED_TYPES = frozenset({"timestamptz", "timestamptz_ns", "timestamp with time zone"})


def may_drop_offset(cast: Node) -> bool:
    """Tell whether a cast of the tree gives a TIMESTAMP, from neither a time constant nor a TIMESTAMPTZ."""
    child, type_names = cast["child"], list_type_names(cast)
    if not type_names & TIMESTAMP_TYPES:
        return False
    if child["class"] == "CONSTANT":
        return not type_names <= TIMESTAMP_TYPES
    return not list_type_names(child) & ZONED_TYPES


def list_type_names(expression: Node) -> set[str]:
    """Return the names within the type of a cast, and none for another expression."""
    return {node["type_name"].lower() for node in find_nodes(expression.get("type_expr"), "TYPE")}


def add_markers(parser: Parser, tree: Node, marks_times: bool, marks_bits: bool = False) -> bool:
    """Wrap expressions in `MARKER_MACROS`, and return whether there are any.

    `_unfolded` keeps DuckDB from folding constants, which would hide a conversion or make a BIGNUM or BIT
    constant, which has no JSON form. `_text` leaves in the plan only the implicit conversions to DOUBLE.
    """
    markers = [
        (constant, "_unfolded")
        for constant in find_literals(tree, "NUMERIC")
        if abs(float(constant["literal"]["text"])) >= 2**53
    ]
    unfolded_types = {"BIGNUM", "BIT"} if marks_bits else {"BIGNUM"}
    pivot_cast_ids = set(map(id, find_nodes([pivot["entries"] for pivot in list_pivots(tree)], "CAST")))
    for node in find_nodes(tree, "CAST", "FUNCTION"):
        type_names = list_type_names(node)
        # A value of PIVOT with a marker does not bind. Its times are converted, and digits are exact.
        if id(node) in pivot_cast_ids and (type_names & TIMESTAMP_TYPES or _is_integer(node["child"])):
            continue
        is_time_cast = type_names & TIMESTAMP_TYPES and (marks_times or may_drop_offset(node))
        if not unfolded_types.isdisjoint(list_type_ids(node)) or is_time_cast:
            markers.append((node["child"], "_unfolded"))
        elif "DOUBLE" in list_type_ids(node):
            markers.append((node["child"], "_text"))
        elif is_bignum_call(node):
            markers += [(argument, "_unfolded") for argument in list_arguments(node)]
    unfolded = [node for node, name in markers if name == "_unfolded"]
    wrap_expressions(parser, markers + list_enclosing_markers(tree, unfolded))
    return bool(markers)


def is_bignum_call(node: Node) -> bool:
    return bool(node.get("function_name", "").lower().startswith(("bignum_", "_bignum_")))


def _is_integer(expression: Node) -> bool:
    return expression["class"] == "CONSTANT" and bool(expression["literal"]["text"].lstrip("-").isdigit())


def list_enclosing_markers(tree: Node, failing_nodes: list[Node]) -> list[tuple[Node, str]]:
    """TRY would fold the error of one of `failing_nodes` to null, and a table function would raise it."""
    if not (failing_ids := set(map(id, failing_nodes))):
        return []
    markers = [(node, "_unfolded") for node in find_nodes(tree, "OPERATOR") if node["type"] == "OPERATOR_TRY"]
    for table in find_nodes(tree, "TABLE_FUNCTION"):
        markers += [(argument, "_lateral") for argument in list_arguments(table["function"])]
    return [(node, name) for node, name in markers if not failing_ids.isdisjoint(map(id, walk_nodes(node)))]


def wrap_expressions(parser: Parser, markers: list[tuple[Node, str]]) -> None:
    for node, name in markers:
        template = "_lateral($1, (SELECT true))" if name == "_lateral" else f"{name}($1)"
        replace_node(node, parser.parse_expression(template, node))


def remove_markers(tree: Node) -> None:
    for call in reversed(find_nodes(tree, "FUNCTION")):
        if call["function_name"] in MARKER_MACROS:
            replace_node(call, list_arguments(call)[0])
