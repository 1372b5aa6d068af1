"""Finds the arithmetic with a fraction that a bound plan rounds where it must be exact. No I/O.

`arithmetic` rewrites the forms of syntax that it knows. This check needs no such list: a consumer is any
expression that derives a boolean or an exact number from the DOUBLE, whatever its syntax or macro.
"""

import re
from enum import IntEnum
from fractions import Fraction

from chainfill.query.sql.engine.builtin_names import list_type_ids
from chainfill.query.sql.engine.constant_doubles import ConstantDoubles
from chainfill.query.sql.engine.number_constants import count_decimal_places, parse_number
from chainfill.query.sql.engine.plan_checks import (
    INTEGER_TYPES,
    PlanFindings,
    get_function_name,
    get_type,
    list_cast_texts,
    list_constants,
    list_leaf_types,
    list_operands,
    list_texts,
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
_LIST_CONSTRUCTORS = frozenset({"list_value", "array_value"})
_STRUCT_CONSTRUCTORS = frozenset({"row", "struct_pack"})
_INTEGER_DIVISIONS = frozenset({"//", "%", "divide", "mod"})
_EXACT_TYPES = INTEGER_TYPES | {"BIGNUM", "DECIMAL", "BOOLEAN"}
_FLOATING_POINT_TYPES = frozenset({"DOUBLE", "FLOAT"})
_FLOATING_POINT_CONSUMERS = frozenset(
    {"BOUND_AGGREGATE", "BOUND_WINDOW", "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL"}
    | {"isfinite", "isinf", "isnan", "sign", "signbit", "hash", "typeof"}
    | {
        "struct_extract",
        "struct_extract_at",
        "list_extract",
        "array_extract",
        "len",
        "length",
        "array_length",
    }
)
"""By class, type or name, those that take the DOUBLE by definition, or do not read it."""
_NON_FINITE_TEXT = re.compile(r"[-+]?(inf|infinity|nan)", re.IGNORECASE)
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
    classifier = _Classifier(tree, ConstantDoubles(tree, plan, lineage))
    for node in filter(_needs_exact_operands, walk_nodes(plan)):
        for operands in _pair_fields(list_operands(node)):
            if _Precision.ROUNDED in map(classifier.get_precision, operands):
                doubles = list(filter(classifier.is_floating_point, operands))
                # A string takes the type of the constants beside it, and an integer type would round it.
                numbers = [operand for operand in doubles if not list_cast_texts(operand)]
                findings.integer_constants += filter(_is_narrow_double, list_constants(numbers))
                if not doubles:
                    findings.errors.append(_MESSAGE)


def _is_narrow_double(constant: Node) -> bool:
    """A wider one would become a BIGNUM, which cannot share a CASE with a fraction."""
    return isinstance(value := constant["value"].get("value"), float) and abs(value) < 2**127


def _pair_fields(operands: list[Node]) -> list[list[Node]]:
    """Tuples are compared field by field."""
    rows = [item["children"][0] if item["type"] == "OPERATOR_CAST" else item for item in operands]
    if len(rows) < 2 or any(get_function_name(row) != "row" for row in rows):
        return [operands]
    columns = zip(*(row["children"] for row in rows), strict=False)
    return [pair for fields in columns for pair in _pair_fields(list(fields))]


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
    def __init__(self, tree: Node, constants: ConstantDoubles) -> None:
        self._constants = constants
        # The plan has the expression of an alias in place of its reference, at the location of that.
        self._reference_locations = set(map(get_location, find_nodes(tree, "COLUMN_REF")))
        self._explicit_cast_locations = {
            get_location(cast)
            for cast in find_nodes(tree, "CAST")
            if _FLOATING_POINT_TYPES & list_type_ids(cast)
        }

    def is_floating_point(self, operand: Node) -> bool:
        is_double = self.get_precision(operand) is _Precision.FLOATING_POINT
        return is_double and self._constants.find_scale(operand) is None

    def _is_requested_cast(self, cast: Node) -> bool:
        """An explicit cast behind an alias has the location of the reference, and still has its marker."""
        (operand,) = list_operands(cast)
        has_marker = operand["type"] == "OPERATOR_CAST" and get_type(operand)["id"] == "VARCHAR"
        return (
            get_type(cast)["id"] == "FLOAT"
            or (has_marker and get_location(cast) in self._reference_locations)
            or any(map(_NON_FINITE_TEXT.fullmatch, list_texts(list_constants([operand]))))
        )

    def get_precision(self, expression: Node) -> _Precision:
        if _FLOATING_POINT_TYPES.isdisjoint(list_leaf_types(get_type(expression))):
            return _Precision.EXACT
        expression = _remove_marker(expression)
        location, name = get_location(expression), get_function_name(expression)
        operands = list_operands(expression)
        if expression["type"] == "VALUE_CONSTANT" and location in self._constants.values_by_location:
            return _Precision.EXACT
        if expression["type"] == "OPERATOR_CAST" and location not in self._explicit_cast_locations:
            if self._is_requested_cast(expression):
                return _Precision.FLOATING_POINT
            is_wide = "BIGNUM" in list_leaf_types(get_type(operands[0]))
            return _Precision.ROUNDED if is_wide else self.get_precision(operands[0])
        if location in self._reference_locations:
            return _Precision.FLOATING_POINT
        if name in _LIST_CONSTRUCTORS:
            return max(map(self.get_precision, operands), default=_Precision.EXACT)
        if name in _STRUCT_CONSTRUCTORS:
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
