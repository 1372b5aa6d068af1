"""SQL functions for the operations on BIGNUM that DuckDB has only for DOUBLE."""

from collections.abc import Callable

import duckdb


def _divide_toward_zero(dividend: int, divisor: int) -> int:
    """Round toward zero, as SQL and Solidity do."""
    quotient = abs(dividend) // abs(divisor)
    return quotient if (dividend < 0) == (divisor < 0) else -quotient


def define_exact_functions(connection: duckdb.DuckDBPyConnection) -> None:
    connection.execute("CREATE MACRO bignum_abs(a) AS CASE WHEN a < 0 THEN -a ELSE a END")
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
            return str(operation(int(left), int(right)))
        except (ValueError, ZeroDivisionError) as error:
            raise ValueError(f"{name}({left[:80]}, {right[:80]}): {error}") from None

    connection.create_function(f"{name}_text", apply_operation)
    # The casts to BIGNUM subject the arguments to the checks of the plan.
    call = f"{name}_text(a::BIGNUM::VARCHAR, b::BIGNUM::VARCHAR)"
    connection.execute(f"CREATE MACRO {name}(a, b) AS {call}::BIGNUM")
