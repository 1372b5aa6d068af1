"""Converts the decimal text of integers above 64 bits to a numeric Arrow type."""

import numpy as np
import pyarrow as pa

from chainfill.model.abi.bignum import BIGNUM
from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.messages import DECIMAL_DIGITS, OVERFLOW_ADVICE, WideIntegers

_TYPES = {"decimal": pa.decimal128(DECIMAL_DIGITS, 0), "double": pa.float64()}


def convert_wide_integers(batch: pa.RecordBatch, sql_schema: pa.Schema, form: WideIntegers) -> pa.RecordBatch:
    """Convert the values that are BIGNUM in `sql_schema`. Raises `InvalidRequestError` on overflow."""
    columns = [
        _convert_array(column, field.type, _TYPES[form], field.name)
        for column, field in zip(batch.columns, sql_schema, strict=True)
    ]
    return pa.RecordBatch.from_arrays(columns, batch.schema.names)


def _convert_array(array: pa.Array, sql_type: pa.DataType, target: pa.DataType, column_name: str) -> pa.Array:
    import pyarrow.compute as pc  # Not in API processes.

    if pa.types.is_struct(sql_type):
        fields = [
            _convert_array(values, field.type, target, column_name)
            for values, field in zip(array.flatten(), sql_type, strict=True)
        ]
        return pa.StructArray.from_arrays(fields, array.type.names, mask=array.is_null())
    if pa.types.is_large_list(sql_type):
        values = _convert_array(array.flatten(), sql_type.value_type, target, column_name)
        offsets = np.concatenate([[0], np.cumsum(array.value_lengths().fill_null(0))])
        return pa.LargeListArray.from_arrays(offsets, values, mask=array.is_null())
    if sql_type != BIGNUM:
        return array
    if pa.types.is_decimal(target):
        digit_counts = pc.binary_length(pc.ascii_ltrim(array, "-"))
        if len(wide_values := array.filter(pc.greater(digit_counts, DECIMAL_DIGITS))):
            raise InvalidRequestError(f"{column_name} has the value {wide_values[0]}. {OVERFLOW_ADVICE}")
    return array.cast(target)
