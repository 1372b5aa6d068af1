"""SQL functions for the operations on BIGNUM that DuckDB has only for DOUBLE."""

import re
from collections.abc import Callable
from fractions import Fraction

import duckdb

_ROUND_NUMBER = re.compile(r"-?\d(\.\d{1,8})?e\+\d+|-?\d{1,15}\.0+")
"""The text of a DOUBLE such as 1e30, whose few digits show that it was not rounded."""


def _parse_integer(text: str) -> int:
    return int(Fraction(text) if _ROUND_NUMBER.fullmatch(text) else text)


def _divide_toward_zero(dividend: int, divisor: int) -> int:
    """Round toward zero, as SQL and Solidity do."""
    quotient = abs(dividend) // abs(divisor)
    return quotient if (dividend < 0) == (divisor < 0) else -quotient


def define_exact_functions(connection: duckdb.DuckDBPyConnection) -> None:
    connection.execute("CREATE MACRO bignum_abs(a) AS CASE WHEN a < 0 THEN -a ELSE a END")
    connection.execute("CREATE MACRO _bignum() AS random()::BIGNUM")
    operations: dict[str, Callable[[int, int], int]] = {
        "multiply": lambda a, b: a * b,
        "divide": _divide_toward_zero,
        "remainder": lambda a, b: a - b * _divide_toward_zero(a, b),
    }
    for name, operation in operations.items():
        _define_operation(connection, f"bignum_{name}", operation)


def _define_operation(
    connection: duckdb.DuckDBPyConnection, name: str, operation: Callable[[int, int], int]
) -> None:
    def apply_operation(left: str, right: str) -> str:
        try:
            return str(operation(_parse_integer(left), _parse_integer(right)))
        except (ValueError, ZeroDivisionError) as error:
            raise ValueError(f"{name}({left[:80]}, {right[:80]}): {error}") from None

    connection.create_function(f"{name}_text", apply_operation)
    connection.execute(f"CREATE MACRO {name}(a, b) AS {name}_text(a::VARCHAR, b::VARCHAR)::BIGNUM")
