"""Finds what an index can use of the predicate that DuckDB pushes into a scan.

pyarrow shows the structure of an expression only as text. Whatever is not recognized in it is left
out, which widens the lookup, and the scan applies the whole predicate to the rows in any case.
"""

import re
from contextlib import suppress
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.compute as pc

from chainfill.query.sql.identifiers import quote_identifier, quote_string
from chainfill.query.sql.messages import Conditions

BLOCK_ORDERED_TYPES = {"block_number": pa.int64(), "block_timestamp": pa.timestamp("us")}

_TOKEN = re.compile(r'"(?:[^"\\]|\\.)*"|[()]| and | or ', re.DOTALL)
_COMPARISON = re.compile(r"\(([\w$]+) (==|>=|<=|>|<) ([\w\" :.-]+)\)")
_MEMBERSHIP = re.compile(
    r"if_else\(is_valid\(([\w$]+)\), is_in\(\1, \{value_set=\w+:\[((?:\s*\"\w+\",?)+)\s*\], "
    r"null_matching_behavior=MATCH\}\), null\[bool\]\)"
)
_WORD_LITERAL = re.compile(r'"(\w+)"')


def find_conditions(schema: pa.Schema, predicate: pc.Expression | None) -> Conditions:
    types = dict(zip(schema.names, schema.types, strict=True))
    conditions = Conditions()
    lower_bounds, upper_bounds = conditions.lower_bounds, conditions.upper_bounds
    for conjunct in _split_operands(str(predicate), " and "):
        if alternatives := _parse_alternatives(conjunct):
            if types.get(alternatives[0]) in (pa.string(), pa.large_string()):
                conditions.values[alternatives[0]] = alternatives[1]
        elif (match := _COMPARISON.fullmatch(conjunct)) and (bound := _parse_bound(match, types)) is not None:
            # A strict bound is treated as inclusive.
            if match[2] in ("==", ">=", ">"):
                lower_bounds[match[1]] = max(bound, lower_bounds.get(match[1], bound))
            if match[2] in ("==", "<=", "<"):
                upper_bounds[match[1]] = min(bound, upper_bounds.get(match[1], bound))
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
            conjuncts.append(f"{column} {operator} {value}")
    return " AND ".join(conjuncts) or "true"


def _split_operands(expression: str, operator: str) -> list[str]:
    """Flatten nested `(left operator right)`."""
    operands, pending = [], [expression]
    while pending:
        text = pending.pop()
        depth = 0
        for token in _TOKEN.finditer(text if text.startswith("(") else ""):
            depth += (token[0] == "(") - (token[0] == ")")
            if depth == 1 and token[0] == operator:
                pending += [text[token.end() : -1], text[1 : token.start()]]
                break
        else:
            operands.append(text)
    return operands


def _parse_alternatives(expression: str) -> tuple[str, list[str]] | None:
    """Recognize that one column equals one of some hex strings or names."""
    if match := _MEMBERSHIP.fullmatch(expression):
        return match[1], _WORD_LITERAL.findall(match[2])
    columns, values = set(), []
    for operand in _split_operands(expression, " or "):
        match = _COMPARISON.fullmatch(operand)
        if not (match and match[2] == "==" and (literal := _WORD_LITERAL.fullmatch(match[3]))):
            return None
        columns.add(match[1])
        values.append(literal[1])
    return (columns.pop(), values) if len(columns) == 1 else None


def _parse_bound(comparison: re.Match[str], types: dict[str, pa.DataType]) -> int | None:
    column, _, text = comparison.groups()
    if column in BLOCK_ORDERED_TYPES and types.get(column) == BLOCK_ORDERED_TYPES[column]:
        with suppress(ValueError):
            is_time = column == "block_timestamp"
            return int(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp() if is_time else text)
    return None
