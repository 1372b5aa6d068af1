"""Finds what an index can use of the predicate that DuckDB pushes into a scan.

Whatever is not recognized is left out, which widens the lookup. The scan applies the whole predicate.
"""

import re
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from chainfill.query.sql.identifiers import quote_identifier, quote_string
from chainfill.query.sql.messages import Conditions

BLOCK_ORDERED_TYPES = {"block_number": pa.int64(), "block_timestamp": pa.timestamp("us")}

_BOUNDED_TYPES = BLOCK_ORDERED_TYPES | {"creation_block": pa.int64()}
_STRING_TYPES = (pa.string(), pa.large_string())
_MAX_FORMATTED_BOUND = 2**43
"""More seconds overflow a TIMESTAMP."""
_METADATA_ENTRY = re.compile(r"^(\w+): '(.*)'$", re.MULTILINE)


class _Call(NamedTuple):
    name: str
    operands: list[Any]
    """A `_Call`, the name of a column, or a `pa.Scalar`."""


def find_conditions(schema: pa.Schema, predicate: pc.Expression | None) -> Conditions:
    types = dict(zip(schema.names, schema.types, strict=True))
    conditions = Conditions()
    lower_bounds, upper_bounds = conditions.lower_bounds, conditions.upper_bounds
    pending = [] if predicate is None else [_parse_expression(predicate)]
    while pending:
        match conjunct := pending.pop():
            case _Call("and_kleene", operands):
                pending += operands
            case _Call(name, [str(column), pa.Scalar(is_valid=True) as value]) if (
                types[column] == value.type == _BOUNDED_TYPES.get(column)
            ):
                bound = value.value // 1_000_000 if column == "block_timestamp" else value.as_py()
                # A strict bound is treated as inclusive.
                if name in ("equal", "greater_equal", "greater"):
                    lower_bounds[column] = max(bound, lower_bounds.get(column, bound))
                if name in ("equal", "less_equal", "less"):
                    upper_bounds[column] = min(bound, upper_bounds.get(column, bound))
            case _ if alternatives := _parse_alternatives(conjunct):
                conditions.values[alternatives[0]] = alternatives[1]
    return conditions


def format_conditions(conditions: Conditions) -> str:
    """Return them as a predicate in SQL."""
    conjuncts = [
        f"{quote_identifier(column)} IN ({', '.join(map(quote_string, values))})"
        for column, values in conditions.values.items()
    ]
    for operator, bounds in ((">=", conditions.lower_bounds), ("<", conditions.upper_bounds)):
        for column, inclusive_bound in bounds.items():
            bound = inclusive_bound + (operator == "<")
            value = f"make_timestamp_ms({1000 * bound})" if column == "block_timestamp" else bound
            if abs(bound) < _MAX_FORMATTED_BOUND:
                conjuncts.append(f"{column} {operator} {value}")
    return " AND ".join(conjuncts) or "true"


def _parse_expression(expression: pc.Expression) -> object:
    """pyarrow shows the tree only in its pickled form: the literals as a row, and the rest as metadata."""
    literals = pa.ipc.open_file(expression.__reduce__()[1][0]).get_batch(0)
    text = literals.schema.to_string(truncate_metadata=False).partition("-- schema metadata --")[2]
    calls = [_Call("", [])]
    entries = iter(_METADATA_ENTRY.findall(text))
    for key, value in entries:
        if key == "call":
            calls[-1].operands.append(call := _Call(value, []))
            calls.append(call)
        elif key == "end":
            calls.pop()
        elif key == "nested_field_ref":
            calls[-1].operands.append(_Call(key, [next(entries) for _ in range(int(value))]))
        else:
            calls[-1].operands.append(value if key == "field_ref" else literals.column(int(value))[0])
    return calls[0].operands[0]


def _parse_alternatives(expression: object) -> tuple[str, list[str]] | None:
    """Recognize that one column equals one of some strings."""
    columns, values, pending = set(), [], [expression]
    while pending:
        match pending.pop():
            case _Call("or_kleene", operands):
                pending += operands[::-1]
            case _Call("if_else", [_, membership, pa.Scalar(is_valid=False)]):
                pending.append(membership)
            case _Call("equal", [str(column), pa.StringScalar() as value]):
                columns.add(column)
                values.append(value.as_py())
            case _Call("is_in", [str(column), options]) if (
                options["value_set"].type.value_type in _STRING_TYPES
            ):
                columns.add(column)
                values += options["value_set"].as_py()
            case _:
                return None
    return (columns.pop(), values) if len(columns) == 1 and values and None not in values else None
