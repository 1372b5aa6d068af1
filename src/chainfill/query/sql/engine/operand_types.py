"""Finds the bound type of each operand of a query's arithmetic.

The plan's locations do not identify an expression: `a * b` in `a * b * c` has none, nor has the body of a
lambda, and an alias has that of its reference. So a copy of the query is bound, with labeled operands.
"""

import json
import re
from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from chainfill.query.sql.engine.comparisons import list_comparisons
from chainfill.query.sql.engine.constant_doubles import ConstantDoubles
from chainfill.query.sql.engine.markers import add_markers
from chainfill.query.sql.engine.plan_checks import INTEGER_TYPES, get_type, list_texts
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.syntax import (
    Node,
    Parser,
    build_expression_key,
    copy_tree,
    find_nodes,
    replace_node,
    walk_nodes,
)

_LABEL = re.compile(r"operand (\d+)")


class NumberType(NamedTuple):
    is_wide: bool
    """Whether it is BIGNUM."""
    scale: int | None = None
    """Of a DECIMAL, or of the constants of a DOUBLE."""
    is_double: bool = False
    """Whether it is a DOUBLE that has only constants as values. See `constant_doubles`."""


def bind_operand_types(
    parser: Parser, tree: Node, list_operands: Callable[[Node], list[Node]]
) -> dict[int, NumberType]:
    """Return by `id` the types of the exact numbers among what `list_operands` gives for any node.

    Constants are left out. Raises `InvalidRequestError` if the labeled query does not bind.
    """
    labeled_tree = copy_tree(tree)
    originals = dict(zip(map(id, walk_nodes(labeled_tree)), map(id, walk_nodes(tree)), strict=True))
    nodes = [(node, operands) for node in walk_nodes(labeled_tree) if (operands := list_operands(node))]
    keys = _build_shared_keys(labeled_tree, [node for node, _ in nodes])
    comparison_ids = {id(node) for node, _ in nodes if list_comparisons(node)}
    label_indexes: dict[object, int] = {}
    labels: dict[int, int] = {}
    for node, operands in nodes:
        for position, operand in enumerate(operands):
            key = keys.get(id(node), id(node)), position
            labels[originals[id(operand)]] = label_indexes.setdefault(key, len(label_indexes))
    for node, operands in reversed(nodes):
        for operand in (item for item in operands if item["class"] != "CONSTANT"):
            label = parser.parse_expression("''")
            label["literal"]["text"] = f"operand {labels[originals[id(operand)]]}"
            replace_node(operand, parser.parse_expression("_labeled($1, $2)", operand, label))
        # DuckDB would refuse to compare a BIGNUM with a DECIMAL.
        for operand in operands if id(node) in comparison_ids else ():
            replace_node(operand, parser.parse_expression("$1 IS NULL", operand))
    add_markers(parser, labeled_tree, marks_times=False)
    plan = parser.bind_query(text := parser.format_query(labeled_tree))
    types = _read_label_types(plan, ConstantDoubles(parser.parse_query(text), plan, PlanLineage(plan)))
    return {node_id: types[label] for node_id, label in labels.items() if label in types}


def _build_shared_keys(tree: Node, nodes: list[Node]) -> dict[int, object]:
    """GROUP BY and DISTINCT need their expressions repeated, so there equal ones get equal labels."""
    keys: dict[int, object] = {}
    node_ids = set(map(id, nodes))
    for select in find_nodes(tree, "SELECT_NODE"):
        if (
            select["group_sets"]
            or select["aggregate_handling"] != "STANDARD_HANDLING"
            or _is_distinct(select)
        ):
            clauses = [select[name] for name in ("select_list", "group_expressions", "having", "qualify")]
            for node in walk_nodes([clauses, select["modifiers"]]):
                if id(node) in node_ids:
                    keys[id(node)] = id(select), json.dumps(build_expression_key(node))
    return keys


def _is_distinct(select: Node) -> bool:
    return any(modifier["type"] == "DISTINCT_MODIFIER" for modifier in select["modifiers"])


def _read_label_types(plan: Node, constants: ConstantDoubles) -> dict[int, NumberType]:
    """A label has several types if it is on `COLUMNS(*)`. Integers then count as the widest."""
    found: defaultdict[int, set[NumberType | None]] = defaultdict(set)
    for node in find_nodes(plan, "CASE_EXPR"):
        condition = node["case_checks"][0]["when_expr"]
        if condition["type"] == "OPERATOR_CAST" and condition["children"][0]["type"] == "VALUE_CONSTANT":
            for match in filter(None, map(_LABEL.fullmatch, list_texts(condition))):
                found[int(match[1])].add(_find_number_type(node, constants))
    types = {}
    for label, alternatives in found.items():
        numbers = [item for item in alternatives if item is not None]
        if len(numbers) == len(alternatives) and len({(item.scale, item.is_double) for item in numbers}) == 1:
            types[label] = max(numbers)
    return types


def _find_number_type(expression: Node, constants: ConstantDoubles) -> NumberType | None:
    if (type_ := get_type(expression))["id"] == "DOUBLE":
        scale = constants.find_scale(expression)
        return None if scale is None else NumberType(False, scale, is_double=True)
    if type_["id"] == "DECIMAL":
        return NumberType(False, type_["type_info"]["scale"])
    is_integer = type_["id"] in (*INTEGER_TYPES, "BIGNUM", "NULL")
    return NumberType(type_["id"] == "BIGNUM") if is_integer else None
