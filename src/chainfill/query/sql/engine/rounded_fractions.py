"""Finds the arithmetic with a fraction that a bound plan rounds where it must be exact. No I/O.

`arithmetic` rewrites the forms of syntax that it knows. This check needs no such list: a consumer is any
expression that derives a boolean or an exact number from the DOUBLE, whatever its syntax or macro.
"""

from enum import IntEnum
from fractions import Fraction

from chainfill.query.sql.engine.builtin_names import list_type_ids
from chainfill.query.sql.engine.number_constants import count_decimal_places, evaluate_constant, parse_number
from chainfill.query.sql.engine.plan_checks import (
    INTEGER_TYPES,
    PlanFindings,
    get_function_name,
    get_type,
    has_no_value,
    list_constants,
    list_final_sources,
    list_leaf_types,
    list_operands,
)
from chainfill.query.sql.engine.plan_lineage import PlanLineage
from chainfill.query.sql.engine.syntax import Node, find_nodes, get_location, walk_nodes

_ARITHMETIC = frozenset(
    {
        "+",
        "-",
        "*",
        "/",
        "add",
        "subtract",
        "multiply",
        "abs",
        "@",
        "floor",
        "ceil",
        "ceiling",
        "round",
        "trunc",
    }
)
_CONSTRUCTORS = frozenset({"list_value", "array_value", "row", "struct_pack"})
_INTEGER_DIVISIONS = frozenset({"//", "%", "divide", "mod"})
_EXACT_TYPES = INTEGER_TYPES | {"BIGNUM", "DECIMAL", "BOOLEAN"}
_FLOATING_POINT_TYPES = frozenset({"DOUBLE", "FLOAT"})
_FLOATING_POINT_CONSUMERS = frozenset(
    {"BOUND_AGGREGATE", "BOUND_WINDOW", "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL"}
    | {"isfinite", "isinf", "isnan", "sign", "signbit", "hash"}
)
"""By class, type or name, those that take the DOUBLE by definition."""
_MESSAGE = (
    "The query would round arithmetic on a BIGNUM to a DOUBLE before it compares, divides or casts the "
    "result. It is exact directly within a comparison, // or a cast, beside integers, decimals and "
    "constants. To round, write a::DOUBLE."
)


class _Precision(IntEnum):
    """That of an arithmetic operation is the highest of its operands."""

    EXACT = 0
    ROUNDED = 1
    """It has an exact form that involves a BIGNUM, and the plan computes it as a DOUBLE."""
    FLOATING_POINT = 2
    """The query has asked for a DOUBLE, or reads one from a column or an alias."""


def check_fractions(tree: Node, plan: Node, lineage: PlanLineage, findings: PlanFindings) -> None:
    """Add to `findings`. The locations of `tree` must be those of `plan`."""
    if not findings.rounds_integers:
        return
    classifier = _Classifier(tree)
    for node in filter(_needs_exact_operands, walk_nodes(plan)):
        if _Precision.ROUNDED in map(classifier.get_precision, operands := list_operands(node)):
            findings.integer_constants += list_constants(operands)
            if not any(classifier.is_floating_point(operand, lineage) for operand in operands):
                findings.errors.append(_MESSAGE)


def _needs_exact_operands(node: Node) -> bool:
    if "expression_class" not in node:
        return "comparison" in node  # The condition of a join.
    if (name := get_function_name(node)) in _INTEGER_DIVISIONS:
        return True
    types = set(list_leaf_types(get_type(node)))
    return (
        _FLOATING_POINT_CONSUMERS.isdisjoint([node["expression_class"], node["type"], name])
        and _FLOATING_POINT_TYPES.isdisjoint(types)
        and not _EXACT_TYPES.isdisjoint(types)
    )


class _Classifier:
    def __init__(self, tree: Node) -> None:
        self._constant_locations = {
            get_location(node) for node in find_nodes(tree, "CONSTANT", "FUNCTION") if evaluate_constant(node)
        }
        # The plan has the expression of an alias in place of its reference, at the location of that.
        self._reference_locations = set(map(get_location, find_nodes(tree, "COLUMN_REF")))
        self._explicit_cast_locations = {
            get_location(cast) for cast in find_nodes(tree, "CAST") if "DOUBLE" in list_type_ids(cast)
        }

    def is_floating_point(self, operand: Node, lineage: PlanLineage) -> bool:
        """A constant such as `1e-7` is meant exactly, also if it arrives through a subquery or a CASE."""
        is_double = self.get_precision(operand) is _Precision.FLOATING_POINT
        return is_double and not self._has_exact_sources([operand], lineage)

    def _has_exact_sources(self, operands: list[Node], lineage: PlanLineage) -> bool:
        """DuckDB compares with the `min` or `max` of a subquery for ANY and ALL."""
        sources = list_final_sources(operands, lineage)
        extremes = [source for source in sources if get_function_name(source) in ("min", "max")]
        sources = [source for source in sources if source not in extremes]
        sources += list_final_sources([source["children"][0] for source in extremes], lineage)
        return all(
            source["type"] != "TABLE_COLUMN"
            and (has_no_value(source) or self.get_precision(source) is _Precision.EXACT)
            for source in sources
        )

    def get_precision(self, expression: Node) -> _Precision:
        if _FLOATING_POINT_TYPES.isdisjoint(list_leaf_types(get_type(expression))):
            return _Precision.EXACT
        expression = _remove_marker(expression)
        location, name = get_location(expression), get_function_name(expression)
        operands = list_operands(expression)
        if expression["type"] == "VALUE_CONSTANT" and location in self._constant_locations:
            return _Precision.EXACT
        if expression["type"] == "OPERATOR_CAST" and location not in self._explicit_cast_locations:
            is_wide = "BIGNUM" in list_leaf_types(get_type(operands[0]))
            return _Precision.ROUNDED if is_wide else self.get_precision(operands[0])
        if location in self._reference_locations:
            return _Precision.FLOATING_POINT
        if name in _CONSTRUCTORS:
            precisions = set(map(self.get_precision, operands))
            return _Precision.ROUNDED if _Precision.ROUNDED in precisions else min(precisions)
        if name in _ARITHMETIC and _has_exact_form(name, expression["children"]):
            return max(map(self.get_precision, operands))
        return _Precision.FLOATING_POINT


def _has_exact_form(name: str, operands: list[Node]) -> bool:
    """A divisor must be a constant with a decimal reciprocal, and the digits of `round` a constant."""
    if name not in ("/", "round", "trunc") or len(operands) < 2:
        return True
    value = _find_constant(operands[1])
    if name != "/" or value is None:
        return value is not None
    return value != 0 and count_decimal_places(1 / value) is not None


def _find_constant(expression: Node) -> Fraction | None:
    """A DECIMAL gives its digits, whose reciprocal is a decimal fraction if that of the value is."""
    while (expression := _remove_marker(expression))["type"] == "OPERATOR_CAST":
        expression = expression["children"][0]
    if expression["type"] != "VALUE_CONSTANT":
        return None
    if isinstance(value := expression["value"].get("value"), dict):  # An integer of 128 bits.
        return Fraction((value["upper"] << 64) + value["lower"])
    constant = parse_number(str(value))
    return constant and constant.value


def _remove_marker(expression: Node) -> Node:
    """Return the value of `_unfolded`, whose condition is a cast of a constant."""
    checks = expression.get("case_checks", ())
    if len(checks) != 1 or (condition := checks[0]["when_expr"])["type"] != "OPERATOR_CAST":
        return expression
    is_marker = condition["children"][0]["type"] == "VALUE_CONSTANT"
    return _remove_marker(checks[0]["then_expr"]) if is_marker else expression
