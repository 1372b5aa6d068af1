"""Random SQL over integers and decimals, each expression with a function that computes it in fractions.

The constants of a comparison equal the value of some row, or differ from it only in the last digit.
"""

import json
import math
import operator
from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction
from typing import NamedTuple

from chainfill.query.sql.engine.number_constants import count_decimal_places

COMPARISONS = {
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
FACTORS = ["0.997", "1e-6", "0.5", "-2.5", "3", "1e18"]
DIVISORS = ["1e18", "8", "1000000", "-0.04"]
INTEGER_TYPES = {
    2**15: ["SMALLINT", "INT2", "SHORT", "INT16"],
    2**31: ["INTEGER", "INT", "INT4", "SIGNED", "INTEGRAL", "INT32"],
    2**63: ["BIGINT", "INT8", "OID", "LONG", "INT64"],
    2**127: ["HUGEINT", "INT128"],
    math.inf: ["BIGNUM", "VARINT"],
}
"""By the bound of their values."""


class Expression(NamedTuple):
    text: str
    evaluate: Callable


def round_half_away(value):
    return math.trunc(value + Fraction(1 if value > 0 else -1, 2))


def format_number(value):
    scale = count_decimal_places(value)
    return f"{Decimal(f'{int(value * 10**scale)}e-{scale}'):f}"


class Grammar:
    """`operands` are the wide integers that an expression can read from one of `rows`."""

    def __init__(self, random, operands, rows, parameters):
        """`parameters` collects the JSON of each `$n`. With None, all constants are literals."""
        self.random, self.operands, self.rows, self.parameters = random, operands, rows, parameters

    def add_parameter(self, content):
        self.parameters.append(content)
        return f"${len(self.parameters)}"

    def format_constant(self, text, allows_string=False):
        kinds = ["literal", "number", "string"][: 1 if self.parameters is None else 2 + allows_string]
        if (kind := self.random.choice(kinds)) == "literal":
            return f"({text})"
        return self.add_parameter(text if kind == "number" else json.dumps(text))

    def generate_number(self, depth):
        random = self.random
        if depth == 0:
            return random.choice(self.operands)
        text, evaluate = self.generate_number(depth - 1)
        match random.choice(["*", "*", "/", "/", "+", "-", "abs"]):
            case "*":
                factor = random.choice(FACTORS)
                text = f"({text} * {self.format_constant(factor)})"
                return Expression(text, lambda row: evaluate(row) * Fraction(factor))
            case "/":
                divisor = random.choice(DIVISORS)
                text = f"({text} / {self.format_constant(divisor, allows_string=True)})"
                return Expression(text, lambda row: evaluate(row) / Fraction(divisor))
            case "abs":
                return Expression(f"abs({text})", lambda row: abs(evaluate(row)))
            case symbol:
                other, sign = self.generate_number(depth - 1), int(f"{symbol}1")
                text = f"({text} {symbol} {other.text})"
                return Expression(text, lambda row: evaluate(row) + sign * other.evaluate(row))

    def generate_bound(self, number, is_integer=False):
        value = Fraction(number.evaluate(self.random.choice(self.rows)))
        if is_integer:
            return Fraction(max(-(10**37), min(round(value), 10**37)))
        return value + Fraction(self.random.choice([-1, 0, 0, 1]), 10 ** count_decimal_places(value))

    def generate_integer(self):
        text, evaluate = self.generate_number(self.random.randint(1, 2))
        if self.random.random() < 0.3:
            return Expression(f"({text} // 0.3)", lambda row: math.trunc(evaluate(row) / Fraction("0.3")))
        magnitude = max(abs(evaluate(row)) for row in self.rows) + 1
        names = next(names for bound, names in INTEGER_TYPES.items() if magnitude < bound)
        return Expression(f"{text}::{self.random.choice(names)}", lambda row: round_half_away(evaluate(row)))

    def generate_condition(self, allows_subquery=True):
        random = self.random
        if random.random() < 0.2:
            left, right = (self.generate_condition(allows_subquery) for _ in "12")
            keyword, combine = random.choice([("AND", operator.and_), ("OR", operator.or_)])
            text = f"({left.text} {keyword} {right.text})"
            return Expression(text, lambda row: combine(left.evaluate(row), right.evaluate(row)))
        text, evaluate = number = self.generate_number(random.randint(1, 2))
        symbol, compare = random.choice(list(COMPARISONS.items()))
        kinds = ["plain", "between", "in", "list", "tuple", "case"] + ["array", "subquery"] * allows_subquery
        kind = random.choice(kinds)
        # Beside an integer, a string with a fraction is refused.
        is_string = self.parameters is not None and random.random() < 0.5
        is_integer = kind == "subquery" or (is_string and not any(map(text.__contains__, "/.")))
        low, high = bounds = sorted(self.generate_bound(number, is_integer) for _ in "12")
        texts = list(map(format_number, bounds))

        def format_bound(index):
            return self.format_constant(texts[index], allows_string=is_string)

        def format_list():
            content = json.dumps(texts) if is_string else f"[{', '.join(texts)}]"
            return content if self.parameters is None else self.add_parameter(content)

        match kind:
            case "plain":
                text, check = f"{text} {symbol} {format_bound(0)}", lambda value: compare(value, low)
            case "between":
                text = f"{text} BETWEEN {format_bound(0)} AND {format_bound(1)}"
                check = lambda value: low <= value <= high  # noqa: E731
            case "in":
                text, check = f"{text} IN ({format_bound(0)}, {format_bound(1)})", bounds.__contains__
            case "list":
                text, check = f"{text} IN {format_list()}", bounds.__contains__
            case "case":
                text, check = f"CASE {text} WHEN ({texts[0]}) THEN true ELSE false END", low.__eq__
            case "tuple":
                text = f"({text}, 1) {symbol} ({format_bound(0)}, 2)"
                check = lambda value: compare((value, 1), (low, 2))  # noqa: E731
            case _:
                keyword, combine = random.choice([("ANY", any), ("ALL", all)])
                values = (
                    format_list() if kind == "array" else " UNION ".join(f"SELECT {item}" for item in texts)
                )
                text = f"{text} {symbol} {keyword}({values})"
                check = lambda value: combine(compare(value, bound) for bound in bounds)  # noqa: E731
        return Expression(f"({text})", lambda row: check(Fraction(evaluate(row))))
