"""Tells from two bound plans whether a fragment gives the same rows with narrow columns. No I/O.

An address becomes a UINTEGER, which may only be grouped and passed on. A BIGNUM becomes a HUGEINT, which may
reach only operations that are exact for both or raise an error, after which the rows are read again.
"""

import re
from collections import Counter
from collections.abc import Iterator

from chainfill.query.sql.engine.plan_checks import INTEGER_TYPES, get_function_name, get_type, list_operands
from chainfill.query.sql.engine.syntax import Node, walk_nodes

ID_TYPE = "UINTEGER"
_WIDE_TYPES = frozenset({"BIGNUM", "HUGEINT"})
_SELECTION = r"first|last|any_value|arbitrary|count|BOUND_REF|OPERATOR_(COALESCE|IS_NULL|IS_NOT_NULL)"
_ID_OPERATION = re.compile(_SELECTION)
_INTEGER_OPERATION = re.compile(
    rf"{_SELECTION}|[-+]|add|subtract|least|greatest|sum|min|max|arg_?(min|max)|(min|max)_by|_exact_\w+"
    r"|COMPARE_\w+|CASE_EXPR"
)
_FLOATING_POINT_SUM = re.compile(r"sum|count|(stddev|var|covar)\w*|corr")


def are_ids_equivalent(plain_plan: Node, narrow_plan: Node) -> bool:
    """`narrow_plan` has ids for some addresses, and no other change."""
    if any(node.get("id") == ID_TYPE for node in walk_nodes(plain_plan)):
        return False
    for node in walk_nodes(narrow_plan):
        if "null_order" in node and _get_type_id(node["expression"]) == ID_TYPE:
            return False
        if "expression_class" in node:
            types = [_get_type_id(item) for item in (node, *list_operands(node))]
            is_null = node["type"] == "OPERATOR_CAST" and types[1] == "NULL"
            if ID_TYPE in types and not (is_null or _ID_OPERATION.fullmatch(_get_name(node))):
                return False
    return _count_operations(plain_plan) == _count_operations(narrow_plan, id_type=ID_TYPE)


def are_integers_equivalent(plain_plan: Node, narrow_plan: Node) -> bool:
    """`narrow_plan` has a HUGEINT for some BIGNUM columns, and no other change."""
    expressions = [node for node in walk_nodes(plain_plan) if "expression_class" in node]
    # The two conversions to DOUBLE can differ in the last bit, as two orders of adding do.
    summed_ids = {
        id(term)
        for node in expressions
        if _is_aggregate(node, _FLOATING_POINT_SUM)
        for term in _list_terms(node)
    }
    for node in expressions:
        if node["type"] == "OPERATOR_TRY":  # It would hide an overflow.
            return False
        if "BIGNUM" not in map(_get_type_id, list_operands(node)):
            continue
        if node["type"] == "OPERATOR_CAST":
            is_exact = _get_type_id(node) in (*INTEGER_TYPES, "BIGNUM", "VARCHAR")
            if not (is_exact or (_get_type_id(node) == "DOUBLE" and id(node) in summed_ids)):
                return False
        elif not _INTEGER_OPERATION.fullmatch(_get_name(node)):
            return False
    return _count_operations(plain_plan) == _count_operations(narrow_plan)


def has_wide_sum(plan: Node) -> bool:
    return any(
        _is_aggregate(node, re.compile("sum")) and _get_type_id(node) == "BIGNUM" for node in walk_nodes(plan)
    )


def _is_aggregate(node: Node, names: re.Pattern[str]) -> bool:
    return node.get("expression_class") == "BOUND_AGGREGATE" and bool(names.fullmatch(_get_name(node)))


def _list_terms(call: Node) -> Iterator[Node]:
    for child in call["children"]:
        yield child
        if _get_name(child) in ("+", "-", "*", "/") and _get_type_id(child) == "DOUBLE":
            yield from _list_terms(child)


def _count_operations(plan: Node, id_type: str = "") -> Counter[tuple[str, ...]]:
    """DuckDB chooses other functions and casts where a HUGEINT meets a DECIMAL, a UHUGEINT or a string."""
    names = {"BIGNUM": "HUGEINT", id_type: "VARCHAR"}
    operations: Counter[tuple[str, ...]] = Counter()
    for node in walk_nodes(plan):
        if "expression_class" not in node or node["type"] == "BOUND_REF":
            continue
        types = [_get_type_id(item) for item in (node, *list_operands(node))]
        is_cast = node["type"] == "OPERATOR_CAST"
        if is_cast and types[0] in _WIDE_TYPES and types[1] in (*INTEGER_TYPES, "BIGNUM", "NULL"):
            continue
        if not (is_cast and types[1] == "VARCHAR"):
            types = [names.get(name, name) for name in types]
        operations[_get_name(node), str(node.get("value")), *types] += 1
    return operations


def _get_name(node: Node) -> str:
    return get_function_name(node) or str(node["type"])


def _get_type_id(expression: Node) -> str:
    """Return "" for a lambda, which has no type."""
    return str(get_type(expression)["id"]) if expression.keys() & {"return_type", "value"} else ""
