"""Keeps arithmetic on 256-bit integers exact.

DuckDB adds, subtracts, compares and sums BIGNUM values exactly. For other integer operations it
converts them to DOUBLE without notice. The bound plan shows those conversions: `abs` is then replaced
by an exact macro, and the others are refused in favour of the exact functions defined here.
"""

import re
from collections.abc import Callable, Iterator
from typing import Any

import duckdb

from chainfill.query.refusals import InvalidRequestError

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
    """Return `query` with exact `abs` calls, or refuse it if an integer operation would round."""
    while True:
        text = query.encode()
        nodes = walk_nodes(get_plan(_hide_constants(query)))
        if not (call := next((node for node in nodes if _is_rounded(node, text)), None)):
            return query
        name, source = call["qname"]["path"][-1], _get_source(call, text)
        if name != "abs" or not source.lower().startswith(b"abs"):
            raise InvalidRequestError(
                f"{source.decode(errors='replace')[:200] or name} would round a BIGNUM to a DOUBLE. "
                f"For the exact result use {_EXACT_FUNCTIONS[name]}. To round, write a::DOUBLE."
            )
        # An expression in GROUP BY must stay equal to its copy in the select list.
        text = re.sub(rb"(?<![\w.])" + re.escape(source), lambda match: b"bignum_" + match[0], text)
        if text.decode() == query:
            raise InvalidRequestError("abs would round a BIGNUM to a DOUBLE. Use bignum_abs(a).")
        query = text.decode()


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


def _is_rounded(node: dict[str, Any], text: bytes) -> bool:
    """Tell whether a call has only integer operands, and a BIGNUM among them was converted implicitly."""
    if node.get("type") != "BOUND_FUNCTION" or node["qname"]["path"][-1] not in _EXACT_FUNCTIONS:
        return False
    if node["return_type"]["id"] != "DOUBLE":
        return False
    types = []
    for operand in node["children"]:
        if operand["type"] == "OPERATOR_CAST" and not _WRITTEN_CAST.fullmatch(_get_source(operand, text)):
            operand = operand["children"][0]
        types.append((operand.get("return_type") or operand["value"]["type"])["id"])
    return "BIGNUM" in types and all(map(_INTEGER_TYPE.fullmatch, types))
