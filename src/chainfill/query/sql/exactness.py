"""Keeps arithmetic on 256-bit integers exact.

DuckDB adds, subtracts, compares and sums BIGNUM values exactly. For other integer operations it
converts them to DOUBLE without notice. The bound plan shows those conversions: `abs` and constants such
as 1e18 are then rewritten, and the rest is refused in favour of the exact functions defined here.
"""

import re
from collections.abc import Callable, Iterator
from fractions import Fraction
from typing import Any

import duckdb

from chainfill.query.refusals import InvalidRequestError

MAX_REWRITES = 200

_EXACT_FUNCTIONS = {
    **dict.fromkeys(["*", "multiply"], "bignum_multiply(a, b)"),
    **dict.fromkeys(["//", "divide"], "bignum_divide(a, b)"),
    **dict.fromkeys(["%", "mod"], "bignum_remainder(a, b)"),
    **dict.fromkeys(["@", "abs"], "bignum_abs(a)"),
    **dict.fromkeys(["round", "floor", "ceil", "ceiling", "trunc"], "the value itself"),
}
_INTEGER_TYPE = re.compile(r"BIGNUM|INTEGER_LITERAL|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER")
_BIGNUM_CONSTANT = re.compile(
    rb"(?i)\d{39,}(?![\w.])|\d+\s*::\s*bignum\b|cast\s*\(\s*-?\d+\s+as\s+bignum\s*\)"
)
_EXPONENT_CONSTANT = re.compile(rb"-?\d{1,80}(\.\d{1,80})?[eE]\+?\d{1,2}")
_WRITTEN_CAST = re.compile(rb"(?is)(::|(try_)?cast\b).*\b(double|precision|float8)\W*")


def _divide(dividend: int, divisor: int) -> int:
    """Round toward zero, as SQL and Solidity do."""
    quotient = abs(dividend) // abs(divisor)
    return quotient if (dividend < 0) == (divisor < 0) else -quotient


def define_exact_functions(connection: duckdb.DuckDBPyConnection) -> None:
    connection.execute("CREATE MACRO bignum_abs(a) AS CASE WHEN a < 0 THEN -a ELSE a END")
    connection.execute("CREATE MACRO _bignum() AS random()::BIGNUM")
    operations: dict[str, Callable[[int, int], int]] = {
        "multiply": lambda a, b: a * b,
        "divide": _divide,
        "remainder": lambda a, b: a - b * _divide(a, b),
    }
    for name, operation in operations.items():
        _define_operation(connection, f"bignum_{name}", operation)


def _define_operation(
    connection: duckdb.DuckDBPyConnection, name: str, operation: Callable[[int, int], int]
) -> None:
    def apply(left: str, right: str) -> str:
        try:
            return str(operation(int(left), int(right)))
        except (ValueError, ZeroDivisionError) as error:
            raise ValueError(f"{name}({left[:80]}, {right[:80]}): {error}") from None

    connection.create_function(f"{name}_text", apply)
    connection.execute(f"CREATE MACRO {name}(a, b) AS {name}_text(a::VARCHAR, b::VARCHAR)::BIGNUM")


def walk_nodes(tree: Any) -> Iterator[dict[str, Any]]:
    """Yield every object of a JSON document."""
    pending = [tree]
    while pending:
        node = pending.pop()
        if isinstance(node, dict):
            yield node
            pending += node.values()
        elif isinstance(node, list):
            pending += node


def make_exact(query: str, get_plan: Callable[[str], Any]) -> str:
    """Return `query` with exact `abs` calls and comparisons, or refuse it if it would round an integer."""
    for _ in range(MAX_REWRITES):
        text = query.encode()
        for node in walk_nodes(get_plan(_hide_constants(query))):
            if operands := _find_rounding_operands(node, text):
                is_comparison = _is_comparison(node)
                query = (_fix_comparison(operands, text) if is_comparison else _fix_call(node, text)).decode()
                break
        else:
            return query
    raise InvalidRequestError("The query would round BIGNUM values. Use bignum_abs and integer constants.")


def _fix_call(call: dict[str, Any], text: bytes) -> bytes:
    name, source = call["qname"]["path"][-1], _get_source(call, text)
    if name != "abs" or not source.lower().startswith(b"abs"):
        raise InvalidRequestError(
            f"{source.decode(errors='replace')[:200] or name} would round a BIGNUM to a DOUBLE. "
            f"For the exact result use {_EXACT_FUNCTIONS[name]}. To round, write a::DOUBLE."
        )
    # An expression in GROUP BY must stay equal to its copy in the select list.
    return re.sub(rb"(?<![\w.])" + re.escape(source), lambda match: b"bignum_" + match[0], text)


def _fix_comparison(operands: list[dict[str, Any]], text: bytes) -> bytes:
    """Spell a constant such as 1e18 as an integer. The operands of a comparison all have one type."""
    for operand in operands:
        source = _get_source(operand, text)
        if _EXPONENT_CONSTANT.fullmatch(source) and (value := Fraction(source.decode())).denominator == 1:
            start, integer = operand["query_location"], b"%d" % value.numerator
            text = text[:start] + integer + text[start + len(source) :]
            # As in `_fix_call`, for a copy in the select list.
            return re.sub(rb"([<>=]\s*)" + re.escape(source) + rb"(?![\w'])", rb"\g<1>" + integer, text)
    raise InvalidRequestError(
        "A comparison would round a BIGNUM to a DOUBLE. Compare it with an integer, or write a::DOUBLE."
    )


def _hide_constants(query: str) -> str:
    """Replace BIGNUM constants, which DuckDB fails to serialize, and keep all positions."""
    text = bytearray(query.encode())
    for position, _ in duckdb.tokenize(query):
        if match := _BIGNUM_CONSTANT.match(text, position):
            text[position : match.end()] = b"_bignum()".ljust(match.end() - position)
    return text.decode()


def _get_source(node: dict[str, Any], text: bytes) -> bytes:
    start = node.get("query_location", len(text))
    return text[start : start + node.get("query_location_length", 0)]


def _find_rounding_operands(node: dict[str, Any], text: bytes) -> list[dict[str, Any]]:
    """Return the operands of an integer operation or a comparison that turns a BIGNUM into a DOUBLE."""
    is_comparison = _is_comparison(node)
    is_call = node.get("type") == "BOUND_FUNCTION" and node["qname"]["path"][-1] in _EXACT_FUNCTIONS
    if not is_comparison and not is_call:
        return []
    converted = node.get("children") or [
        node[key] for key in ("input", "lower", "upper", "left", "right") if key in node
    ]
    operands = [
        item["children"][0]
        if item["type"] == "OPERATOR_CAST" and not _WRITTEN_CAST.fullmatch(_get_source(item, text))
        else item
        for item in converted
    ]
    types = list(map(_get_type, operands))
    if ("BIGNUM", "DOUBLE") not in zip(types, map(_get_type, converted), strict=True):
        return []
    return operands if is_comparison or all(map(_INTEGER_TYPE.fullmatch, types)) else []


def _is_comparison(node: dict[str, Any]) -> bool:
    """A join condition has `comparison` where an expression has `type`."""
    return str(node.get("comparison") or node.get("type")).startswith("COMPARE_")


def _get_type(expression: dict[str, Any]) -> str:
    return str((expression.get("return_type") or expression.get("value", {}).get("type", {})).get("id"))
