"""Turns the predicate that DuckDB pushes into a scan into an index lookup.

pyarrow shows the structure of an expression only as text. Whatever is not recognized in it is left
out, which widens the lookup, and the scan applies the whole predicate to the rows in any case.
"""

import re
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from typing import NamedTuple

from chainfill.model.config.model import ChainDefinition
from chainfill.query.filters import EventFilter, InvalidFilterError, build_event_filter
from chainfill.query.positions import ScanRange
from chainfill.query.sql.tables import EventTable

_TOKEN = re.compile(r'"(?:[^"\\]|\\.)*"|[()]| and | or ', re.DOTALL)
_COMPARISON = re.compile(r"\(([\w$]+) (==|>=|<=|>|<) ([\w\" :.-]+)\)")
_MEMBERSHIP = re.compile(
    r"if_else\(is_valid\(([\w$]+)\), is_in\(\1, \{value_set=\w+:\[((?:\s*\"0x\w+\",?)+)\s*\], "
    r"null_matching_behavior=MATCH\}\), null\[bool\]\)"
)
_HEX_LITERAL = re.compile(r'"(0x[0-9a-f]+)"')


class Lookup(NamedTuple):
    event_filter: EventFilter
    scan_range: ScanRange


def plan_lookup(table: EventTable, definition: ChainDefinition, last_block: int, predicate: str) -> Lookup:
    """Return a lookup that finds at least the rows of `table` that satisfy `predicate`."""
    values: dict[str, list[str]] = {}
    lower_bounds: dict[str, int] = {}
    upper_bounds = {"block_number": last_block}
    for conjunct in _split_operands(predicate, " and "):
        if alternatives := _parse_alternatives(conjunct):
            values[alternatives[0]] = alternatives[1]
        elif (match := _COMPARISON.fullmatch(conjunct)) and (bound := _parse_bound(match)) is not None:
            # A strict bound is treated as inclusive.
            if match[2] in ("==", ">=", ">"):
                lower_bounds[match[1]] = max(bound, lower_bounds.get(match[1], bound))
            if match[2] in ("==", "<=", "<"):
                upper_bounds[match[1]] = min(bound, upper_bounds.get(match[1], bound))
    arguments = {
        table.argument_names[column]: values[column]
        for column in table.list_columns("address", "bytes32")
        if column in values
    }
    event_filter = build_event_filter(definition, sources=[table.source])
    # An invalid value matches no row, which the scan finds out as well.
    with suppress(InvalidFilterError):
        event_filter = build_event_filter(
            definition,
            sources=[table.source],
            events=[table.event.signature],
            addresses=values.get("address", ()),
            transaction_hashes=values.get("transaction_hash", ()),
            arguments=arguments,
            from_time=lower_bounds.get("block_timestamp"),
            to_time=upper_bounds.get("block_timestamp"),
        )
    # The table's decoder selects the event, so the scan need not decode every row a second time.
    event_filter = replace(event_filter, event_tests=None)
    first_block = max(lower_bounds.get("block_number", 0), 0)
    return Lookup(event_filter, ScanRange(first_block, upper_bounds["block_number"]))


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
    """Recognize that one column equals one of some hex strings."""
    if match := _MEMBERSHIP.fullmatch(expression):
        return match[1], _HEX_LITERAL.findall(match[2])
    columns, values = set(), []
    for operand in _split_operands(expression, " or "):
        match = _COMPARISON.fullmatch(operand)
        if not (match and match[2] == "==" and (literal := _HEX_LITERAL.fullmatch(match[3]))):
            return None
        columns.add(match[1])
        values.append(literal[1])
    return (columns.pop(), values) if len(columns) == 1 else None


def _parse_bound(comparison: re.Match[str]) -> int | None:
    with suppress(ValueError):
        if comparison[1] == "block_number":
            return int(comparison[3])
        if comparison[1] == "block_timestamp":
            return int(datetime.fromisoformat(comparison[3]).replace(tzinfo=UTC).timestamp())
    return None
