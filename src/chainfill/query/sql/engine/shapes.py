"""Reuses the exact form of a query for those that differ only in the keys and bounds of their WHERE clauses.

Such a constant is a slot. The checks see a sentinel of its kind there, which has neither a fraction nor a UTC
offset, as no value of a slot has. A form is reused only if it has each sentinel unchanged, or in lower case.
"""

import re
import secrets
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from chainfill.query.errors import InvalidRequestError
from chainfill.query.sql.engine.syntax import Node, Parser, find_nodes, list_arguments, walk_nodes

MAX_SLOTS = 100
MAX_CACHED_ENTRIES = 256
MAX_CACHED_LENGTH = 20_000

_KINDS = {
    "hex": r"(?<=')0x(?:[0-9a-f]{64}|[0-9a-f]{40})(?=')",
    "mixed_hex": r"(?<=')0x(?:[0-9a-fA-F]{64}|[0-9a-fA-F]{40})(?=')",
    "time": r"(?<=')[0-9]{4}-[0-9]{2}-[0-9]{2}(?: [0-9]{2}:[0-9]{2}:[0-9]{2})?(?=')",
    "integer": r"\b[0-9]{1,9}\b",
}
_CANDIDATE = re.compile("|".join(f"(?P<{name}>{pattern})" for name, pattern in _KINDS.items()))
_HEX_DIGITS = secrets.token_hex(32)
_FIRST_INTEGER = 1_100_000_000 + secrets.randbelow(10**9)
"""No candidate has ten digits, and an INTEGER holds them."""

_slot_indexes: dict[str, frozenset[int]] = {}
"""By the query with a sentinel for every candidate."""


class Shape(NamedTuple):
    text: str
    """The query with a sentinel in each slot."""
    values: dict[str, str]
    """By sentinel."""

    @property
    def key(self) -> str:
        """A query may spell out what is a sentinel in another."""
        return f"{' '.join(sorted(self.values))};{self.text}"

    def has_all_sentinels(self, text: str) -> bool:
        return {match.lower() for match in self._pattern.findall(text)} == set(map(str.lower, self.values))

    def insert_values(self, text: str) -> str:
        values = {key.lower(): value.lower() for key, value in self.values.items()} | self.values
        return self._pattern.sub(lambda match: values[match[0]], text)

    @property
    def _pattern(self) -> re.Pattern[str]:
        sentinels = {form: None for key in self.values for form in (key, key.lower())}
        return re.compile(rf"\b(?:{'|'.join(sentinels) or '(?!)'})\b")


def find_shape(parser: Parser, query: str) -> Shape:
    matches = list(_CANDIDATE.finditer(query)) if len(query) <= MAX_CACHED_LENGTH else []
    if not 0 < len(matches) <= MAX_SLOTS:
        return Shape(query, {})
    # The case that an address gets depends on what its copies are compared with, so they share a sentinel.
    candidates = [match[0] for match in matches]
    sentinels = [
        _create_sentinel(match, candidates.index(match[0]) if match.lastgroup == "mixed_hex" else index)
        for index, match in enumerate(matches)
    ]
    lower_query = query.lower()
    if any(sentinel.lower() in lower_query for sentinel in sentinels):
        return Shape(query, {})
    if (key := _replace_matches(query, matches, sentinels)) not in _slot_indexes:
        make_room(_slot_indexes)
        _slot_indexes[key] = _find_slots(parser, key, sentinels)
    slots = {
        index
        for index in _slot_indexes[key]
        if matches[index].lastgroup != "mixed_hex"
        or query.count(candidates[index]) == candidates.count(candidates[index])
    }
    texts = [sentinels[index] if index in slots else match[0] for index, match in enumerate(matches)]
    return Shape(
        _replace_matches(query, matches, texts), {sentinels[index]: matches[index][0] for index in slots}
    )


def make_room(cache: dict[str, Any]) -> None:
    if len(cache) >= MAX_CACHED_ENTRIES:
        del cache[next(iter(cache))]


def _create_sentinel(match: re.Match[str], index: int) -> str:
    size = len(match[0])
    if match.lastgroup == "integer":
        return str(_FIRST_INTEGER + index)
    if match.lastgroup == "time":
        return f"{2100 + index}-03-04 05:06:07"[:size]
    return f"0x{'a' if match.lastgroup == 'hex' else 'A'}{index:02x}{_HEX_DIGITS}"[:size]


def _replace_matches(query: str, matches: Sequence[re.Match[str]], texts: Sequence[str]) -> str:
    starts = [0, *(match.end() for match in matches)]
    parts = (
        query[start : match.start()] + text
        for start, match, text in zip(starts, matches, texts, strict=False)
    )
    return "".join(parts) + query[starts[-1] :]


def _find_slots(parser: Parser, query: str, sentinels: Sequence[str]) -> frozenset[int]:
    with suppress(InvalidRequestError):
        tree = parser.parse_query(query)
        literals = [
            constant["literal"]
            for node in walk_nodes(tree)
            if node.get("where_clause")
            for constant in _list_compared_constants(node["where_clause"])
        ]
        texts = [item["text"] for item in literals if (item["kind"] == "INTEGER") == item["text"].isdigit()]
        # A value of PIVOT is evaluated, and a description shows the query's text.
        if not find_nodes(tree, "PIVOT", "SHOW_REF"):
            return frozenset(
                index
                for index, sentinel in enumerate(sentinels)
                if texts.count(sentinel) == sentinels.count(sentinel)
            )
    return frozenset()


def _list_compared_constants(predicate: Node) -> Iterator[Node]:
    """Yield those that it compares directly with a column, or with a cast of one."""
    operands = []
    if predicate["class"] == "CONJUNCTION":
        for child in predicate["children"]:
            yield from _list_compared_constants(child)
    elif predicate["class"] == "COMPARISON":
        operands = [predicate["left"], predicate["right"]]
    elif predicate["class"] == "BETWEEN":
        operands = [predicate["input"], predicate["lower"], predicate["upper"]]
    elif predicate["type"] == "COMPARE_IN":
        operands = predicate["children"]
    elif predicate.get("function_name") == "contains" and len(arguments := list_arguments(predicate)) == 2:
        is_list = arguments[0].get("function_name") == "list_value"
        operands = [arguments[1], *list_arguments(arguments[0])] if is_list else []
    others = [
        item["child"] if item["class"] == "CAST" else item for item in operands if item["class"] != "CONSTANT"
    ]
    if [item["class"] for item in others] == ["COLUMN_REF"]:
        yield from (item for item in operands if item["class"] == "CONSTANT")
