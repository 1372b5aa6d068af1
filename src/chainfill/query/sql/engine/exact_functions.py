"""SQL functions for the operations on BIGNUM that DuckDB has only for DOUBLE.

They get DuckDB's own encoding, which `model.abi.bignum` describes: its conversion to text is slower than
the whole call.
"""

import operator
from collections.abc import Callable
from decimal import Decimal

import duckdb
import pyarrow as pa
from duckdb.func import PythonUDFType
from duckdb.sqltypes import VARCHAR

MAX_RESULT_BYTES = 1 << 16
"""A recursive query can square a value until one operation takes minutes."""
_HEADER_BYTES = 3
_SIGN_BIT = 1 << 23


def _divide_toward_zero(dividend: int, divisor: int) -> int:
    """Round toward zero, as SQL and Solidity do."""
    return dividend // divisor if (dividend < 0) == (divisor < 0) else -(-dividend // divisor)


def _compute_remainder(dividend: int, divisor: int) -> int:
    return dividend % divisor if (dividend < 0) == (divisor < 0) else dividend % -divisor


def _divide_to_nearest(dividend: int, divisor: int) -> int:
    """Round a half away from zero. `divisor` is positive."""
    return _divide_toward_zero(2 * dividend + (divisor if dividend > 0 else -divisor), 2 * divisor)


_OPERATIONS: dict[str, Callable[[int, int], int]] = {
    "multiply": operator.mul,
    "divide": _divide_toward_zero,
    "remainder": _compute_remainder,
    "floor": operator.floordiv,
    "ceil": lambda dividend, divisor: -(-dividend // divisor),
    "round": _divide_to_nearest,
}
_NATIVE_FORMS = {
    "multiply": ("*", [(94, 32), (32, 94), (63, 63)]),
    "divide": ("//", [(126, 126)]),
    "remainder": ("%", [(126, 126)]),
}
"""The operator, and the bits of two operands with which it cannot overflow a HUGEINT."""


def define_exact_functions(connection: duckdb.DuckDBPyConnection) -> None:
    """A macro `_bignum_fast_NAME` evaluates its arguments several times, and is faster for small values."""
    bignum = connection.sqltype("BIGNUM")
    macros = {"bignum_abs(a)": "CASE WHEN a < 0 THEN -a ELSE a END"}
    for name, operation in _OPERATIONS.items():
        function = _vectorize_operation(operation)
        connection.create_function(f"_exact_{name}", function, [bignum] * 2, bignum, type=PythonUDFType.ARROW)
        # The casts to BIGNUM subject the arguments to the checks of the plan.
        macros[f"{'_' * (name not in _NATIVE_FORMS)}bignum_{name}(a, b)"] = (
            f"_exact_{name}(a::BIGNUM, b::BIGNUM)"
        )
    for name, (symbol, bit_counts) in _NATIVE_FORMS.items():
        is_small = " OR ".join(
            f"b BETWEEN -{1 << b} AND {1 << b} AND a BETWEEN -{1 << a} AND {1 << a}" for a, b in bit_counts
        )
        result = f"(a::HUGEINT {symbol} b::HUGEINT)::BIGNUM"
        macros[f"_bignum_fast_{name}(a, b)"] = (
            f"CASE WHEN {is_small} THEN {result} ELSE bignum_{name}(a, b) END"
        )
    connection.create_function(
        "_exact_text", _format_decimals, [bignum] * 2, VARCHAR, type=PythonUDFType.ARROW
    )
    macros["_bignum_text(a, scale)"] = "_exact_text(a::BIGNUM, scale::BIGNUM)"
    connection.execute("; ".join(f"CREATE MACRO {call} AS {body}" for call, body in macros.items()))


def _vectorize_operation(
    operation: Callable[[int, int], int],
) -> Callable[[pa.ChunkedArray, pa.ChunkedArray], pa.Array]:
    def apply_operation(left: pa.ChunkedArray, right: pa.ChunkedArray) -> pa.Array:
        try:
            results = list(map(operation, _decode_integers(left), _decode_integers(right)))
        except ZeroDivisionError:
            raise ValueError("Division by zero. Write nullif(divisor, 0) to get null.") from None
        return pa.ExtensionArray.from_storage(left.type, pa.array(_encode_integers(results), pa.binary()))

    return apply_operation


def _format_decimals(values: pa.ChunkedArray, scales: pa.ChunkedArray) -> pa.Array:
    """DuckDB cannot cast a number with an exponent and over 38 digits to DECIMAL."""
    pairs = zip(_decode_integers(values), _decode_integers(scales), strict=True)
    return pa.array([f"{Decimal(f'{value}e-{scale}'):f}" for value, scale in pairs], pa.string())


def _decode_integers(values: pa.ChunkedArray) -> list[int]:
    """DuckDB passes no row that has a null."""
    convert = int.from_bytes
    return [
        convert(item[3:]) if item[0] > 127 else convert(item[3:]) + 1 - (1 << 8 * len(item) - 24)
        for chunk in values.chunks
        for item in chunk.storage.to_numpy(zero_copy_only=False).tolist()
    ]


def _encode_integers(values: list[int]) -> list[bytes]:
    sizes = [value.bit_length() + 7 >> 3 or 1 for value in values]
    if max(sizes, default=0) > MAX_RESULT_BYTES:
        raise ValueError(f"A BIGNUM has grown beyond {8 * MAX_RESULT_BYTES:,} bits.")
    headers = {size: (_SIGN_BIT | size) << 8 * size for size in set(sizes)}
    inverted = {size: (1 << 8 * (size + _HEADER_BYTES)) - 1 - header for size, header in headers.items()}
    return [
        (value + (inverted[size] if value < 0 else headers[size])).to_bytes(size + _HEADER_BYTES)
        for value, size in zip(values, sizes, strict=True)
    ]
