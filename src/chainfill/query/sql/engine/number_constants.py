"""The exact values of constant expressions, which DuckDB may compute as DOUBLE. No I/O."""

import re
from decimal import Decimal
from fractions import Fraction
from typing import NamedTuple

from chainfill.query.sql.engine.syntax import Node, list_arguments

MAX_DIGITS = 1000
"""Of a constant, before and after its point. Another one is left to DuckDB."""
_MAX_VALUE = 10**MAX_DIGITS
_NUMBER = re.compile(r"[-+]?(\d[\d_]*(\.[\d_]*)?|\.\d[\d_]*)([eE][-+]?\d{1,4})?", re.ASCII)
_POWER_FUNCTIONS = ("**", "^", "pow", "power")


class NumberConstant(NamedTuple):
    value: Fraction
    is_float: bool
    """Whether it has an exponent or a power, and so is a DOUBLE for DuckDB."""
    has_point: bool

    @property
    def is_integer(self) -> bool:
        """`1.5e18` is, and `1.0` is not: that is how a query asks for a fraction."""
        return self.value.denominator == 1 and (self.is_float or not self.has_point)


def count_decimal_places(value: Fraction) -> int | None:
    """Return None if `value` has `MAX_DIGITS` or more, as 1/3 does."""
    if _MAX_VALUE % value.denominator:
        return None
    return next((count for count in range(MAX_DIGITS) if 10**count % value.denominator == 0), None)


def evaluate_constant(node: Node) -> NumberConstant | None:
    """Return None unless `node` has only numbers, `+`, `-`, `*` and whole powers."""
    constant = None
    if node["class"] == "CONSTANT":
        if node["literal"]["kind"] in ("INTEGER", "NUMERIC"):
            return parse_number(node["literal"]["text"])
    elif (name := node.get("function_name", "").lower()) in ("+", "-", "*", *_POWER_FUNCTIONS):
        operands: list[NumberConstant] = []
        for argument in reversed(list_arguments(node)):  # A chain nests on the left, so this ends sooner.
            if (operand := evaluate_constant(argument)) is None:
                return None
            operands.insert(0, operand)
        if (
            not node["schema"]
            and (value := _apply_operator(name, *(item.value for item in operands))) is not None
        ):
            is_float = name in _POWER_FUNCTIONS or any(item.is_float for item in operands)
            constant = NumberConstant(value, is_float, any(item.has_point for item in operands))
    return constant if constant and _has_few_digits(constant.value) else None


def parse_number(text: str) -> NumberConstant | None:
    """Return None unless `text` is a decimal number within `MAX_DIGITS`."""
    if len(text) > 3 * MAX_DIGITS or not _NUMBER.fullmatch(text):
        return None
    value = Fraction(Decimal(text))
    return NumberConstant(value, "e" in text.lower(), "." in text) if _has_few_digits(value) else None


def _has_few_digits(value: Fraction) -> bool:
    return abs(value) < _MAX_VALUE and count_decimal_places(value) is not None


def _apply_operator(name: str, *values: Fraction) -> Fraction | None:
    match name, values:
        case "+", (_,) | (_, _):
            return sum(values, Fraction())
        case "-", (value,):
            return -value
        case "-", (left, right):
            return left - right
        case "*", (left, right):
            return left * right
        case _, (base, exponent) if name in _POWER_FUNCTIONS and base and exponent.denominator == 1:
            bit_count = max(base.numerator.bit_length(), base.denominator.bit_length()) * abs(exponent)
            return base**exponent.numerator if bit_count <= 8 * MAX_DIGITS else None
    return None
