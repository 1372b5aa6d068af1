"""Event filters: their validation, and the index clauses that narrow a scan."""

import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from chainfill.model import abi
from chainfill.model.abi.arguments import ArgumentPath, Operator
from chainfill.model.abi.model import Event
from chainfill.model.abi.selection import ArgumentTest as ArgumentTest
from chainfill.model.abi.selection import EventMatcher
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.runtime.errors import ChainfillError
from chainfill.storage.format import layout
from chainfill.storage.format.index_keys import Clause, is_indexed_in_data

ColumnValue = tuple[int, bytes]

ALL_SOURCES = (1 << 64) - 1
_HEX_VALUE = re.compile("0[xX][0-9a-fA-F]*")


class InvalidFilterError(ChainfillError):
    """A filter names something unknown, or has a malformed value."""


class ValueSet:
    """Byte strings of one size."""

    def __init__(self, values: Iterable[bytes], size: int) -> None:
        self.values = sorted(set(values))
        self.data = b"".join(self.values)
        self._size = size

    def contains(self, column: NDArray[np.uint8]) -> NDArray[np.bool_]:
        array = np.array(self.values, f"S{self._size}")
        rows = column.view(array.dtype)[:, 0]
        is_member: NDArray[np.bool_] = array.take(array.searchsorted(rows), mode="clip") == rows
        return is_member


class EventTest(NamedTuple):
    """One event that a filter accepts, with a test for each argument of the filter."""

    event: Event
    arguments: tuple[ArgumentTest, ...]

    def filter_rows(self, logs: LogBatch, rows: NDArray[np.int64]) -> NDArray[np.int64]:
        for test in self.arguments:
            if len(rows):
                rows = rows[abi.compare_argument(logs, rows, self.event, *test)]
        return rows


@dataclass(frozen=True)
class EventFilter:
    """A conjunction of tests. It is bound to the source order of `definition`."""

    definition: ChainDefinition
    source_mask: int = ALL_SOURCES
    event_tests: Mapping[int, Mapping[int, EventTest]] | None = None
    """By the index of the source, then of the event in it. None accepts every event."""
    addresses: ValueSet | None = None
    transaction_hashes: ValueSet | None = None
    topics: tuple[ValueSet | None, ...] = ()
    from_time: int | None = None
    to_time: int | None = None
    clauses: tuple[Clause, ...] = ()
    """Every matching row satisfies each of them. The most selective comes first."""
    needs_timestamps: bool = True
    """If false, a row that was stored without a timestamp keeps its 0. Not for time bounds."""
    skipped_columns: int = 0
    """A bit for each stored column that neither the tests nor the reader of the rows use."""

    @property
    def has_time_bounds(self) -> bool:
        return self.from_time is not None or self.to_time is not None

    def get_event_matcher(self) -> EventMatcher:
        """For `event_tests`. It is built on first use, and is not pickled."""
        if "_matcher" not in self.__dict__:
            accepted = [
                (source_index, event_index, test.arguments)
                for source_index, tests in (self.event_tests or {}).items()
                for event_index, test in tests.items()
            ]
            groups = tuple([source.events for source in self.definition.sources])
            self.__dict__["_matcher"] = EventMatcher(groups, accepted)
        matcher: EventMatcher = self.__dict__["_matcher"]
        return matcher

    def __getstate__(self) -> dict[str, object]:
        return {name: value for name, value in self.__dict__.items() if name != "_matcher"}


def remove_addresses(definition: ChainDefinition) -> ChainDefinition:
    """Return the definition without its address lists, which a scan in another process does not need."""
    sources = tuple(msgspec.structs.replace(item, addresses=()) for item in definition.sources)
    divided = definition.divided and remove_addresses(definition.divided)
    return msgspec.structs.replace(definition, sources=sources, divided=divided)


def parse_hex_values(name: str, texts: Sequence[str], size: int) -> ValueSet | None:
    for text in texts:
        if len(text) != 2 + 2 * size or not _HEX_VALUE.fullmatch(text):
            raise InvalidFilterError(f"{name} must be 0x and {2 * size} hex digits, not {text[:80]!r}")
    return ValueSet((bytes.fromhex(text[2:]) for text in texts), size) if texts else None


def find_sources(definition: ChainDefinition, names: Sequence[str]) -> list[int]:
    """Return the indexes of the named sources, or of all sources if `names` is empty."""
    if not names:
        return list(range(len(definition.sources)))
    known_names = [source.name for source in definition.sources]
    for name in names:
        if name not in known_names:
            raise InvalidFilterError(
                f"unknown source {name[:80]!r}; chain {definition.name} has {', '.join(known_names)}"
            )
    return [index for index, name in enumerate(known_names) if name in names]


def _list_accepted_texts(
    paths: Mapping[Event, ArgumentPath], operator: Operator, texts: Sequence[str]
) -> dict[Event, list[str]]:
    """Return the texts that each event can satisfy. Raises `ArgumentError` for a text that none can."""
    accepted: dict[Event, list[str]] = {}
    for text in texts:
        error_count = 0
        for event, path in paths.items():
            try:
                abi.check_argument(event, path, operator, (text,))
                accepted.setdefault(event, []).append(text)
            except abi.ArgumentError:
                error_count += 1
                # An integer can satisfy a fractional bound, so its event must not be skipped.
                if error_count == len(paths) or (operator != "eq" and "." in text):
                    raise
    return accepted


def _parse_argument_key(key: str) -> tuple[str, Operator]:
    name, _, suffix = key.rpartition(".")
    return (
        (name, "gte")
        if name and suffix == "gte"
        else (name, "lte")
        if name and suffix == "lte"
        else (key, "eq")
    )


def build_event_tests(
    events: Iterable[Event], arguments: Mapping[str, Sequence[str]]
) -> dict[Event, EventTest]:
    """Return a test for each event that has all `arguments`, with types that can satisfy them."""
    tests = {event: EventTest(event, ()) for event in events}
    # Each argument is validated against all events, so that the order of `arguments` does not matter.
    selected_events = list(tests)
    for key, texts in arguments.items():
        name, operator = _parse_argument_key(key)
        paths = {
            event: path for event in selected_events if (path := abi.find_argument(event, name)) is not None
        }
        if not paths:
            raise InvalidFilterError(
                f"args.{key[:80]}: no selected event has an argument named {name[:80]!r}"
            )
        try:
            accepted = _list_accepted_texts(paths, operator, texts)
        except abi.ArgumentError as error:
            raise InvalidFilterError(f"args.{key[:80]}: {error}") from None
        tests = {
            event: EventTest(
                event, (*tests[event].arguments, ArgumentTest(paths[event], operator, tuple(values)))
            )
            for event, values in accepted.items()
            if event in tests
        }
        if not tests:
            raise InvalidFilterError(
                f"args.{key[:80]}: no selected event can satisfy it and the other args filters"
            )
    return tests


@lru_cache(maxsize=1024)
def _find_indexed_column(event: Event, position: int) -> int | None:
    """Return the column whose index keys include the values of the parameter at `position`."""
    parameter = event.parameters[position]
    if (topic_index := abi.get_topic_index(event, position)) is not None:
        # The key of a short bytesN would cover its padding, which the comparison ignores.
        if re.fullmatch(r"bytes\d+|function", parameter.type) and parameter.type != "bytes32":
            return None
        return layout.TOPIC0 + topic_index
    preceding = [other.type for other in event.parameters[:position] if not other.indexed]
    may_be_wide = any(re.search(r"^tuple$|\d\]$", type_name) for type_name in preceding)
    if parameter.type != "address" or may_be_wide or len(preceding) >= layout.INDEXED_DATA_WORDS:
        return None
    return layout.PACKED_DATA


def list_argument_values(event: Event, test: ArgumentTest) -> list[ColumnValue] | None:
    """Return indexed values of which every row that passes `test` has one, or None if there are none."""
    position = test.path[0]
    if (
        test.operator != "eq"
        or len(test.path) > 1
        or (column := _find_indexed_column(event, position)) is None
    ):
        return None
    words = [abi.encode_topic(event.parameters[position], text) for text in test.texts]
    if column == layout.PACKED_DATA and not all(map(is_indexed_in_data, words)):
        return None
    return [(column, word) for word in words]


def build_clause(alternatives: Iterable[tuple[Event, list[ColumnValue] | None]]) -> list[Clause]:
    """Return a clause for rows of any of the events, by their values or else by topic0, if one exists."""
    values: set[ColumnValue] = set()
    for event, event_values in alternatives:
        if event_values is None and event.anonymous:
            return []
        values.update(event_values or [(layout.TOPIC0, event.topic0)])
    return [Clause.from_values(values)]


def build_argument_clauses(tests: Sequence[EventTest]) -> list[Clause]:
    return [
        clause
        for index in range(len(tests[0].arguments))
        for clause in build_clause(
            (test.event, list_argument_values(test.event, test.arguments[index])) for test in tests
        )
    ]


def build_value_clauses(column: int, values: ValueSet | None) -> list[Clause]:
    return [Clause.from_values((column, value) for value in values.values)] if values else []


@lru_cache(maxsize=256)
def _build_event_clause(events: tuple[Event, ...]) -> list[Clause]:
    return build_clause((event, None) for event in events)


@lru_cache(maxsize=256)
def _select_events(
    groups: tuple[tuple[Event, ...], ...],
    source_indexes: tuple[int, ...],
    names: tuple[str, ...],
    argument_keys: tuple[str, ...],
) -> list[tuple[int, int, Event]]:
    """Leave out the events that have none of the arguments, unless all do."""
    events = [
        (source_index, event_index, event)
        for source_index in source_indexes
        for event_index, event in enumerate(groups[source_index])
    ]
    for name in names:
        if not any(name in (event.name, event.signature) for *_, event in events):
            known_names = ", ".join(sorted({event.name for *_, event in events}))
            raise InvalidFilterError(f"unknown event {name[:80]!r}; the selected sources have {known_names}")
    events = [entry for entry in events if not names or entry[2].name in names or entry[2].signature in names]
    arguments = [_parse_argument_key(key)[0] for key in argument_keys]
    return [
        entry for entry in events if any(abi.find_argument(entry[2], name) for name in arguments)
    ] or events


def build_event_filter(
    definition: ChainDefinition,
    *,
    sources: Sequence[str] = (),
    events: Sequence[str] = (),
    addresses: Sequence[str] = (),
    transaction_hashes: Sequence[str] = (),
    arguments: Mapping[str, Sequence[str]] | None = None,
    topics: Sequence[Sequence[bytes] | None] = (),
    from_time: int | None = None,
    to_time: int | None = None,
) -> EventFilter:
    """Validate a request's filters. The values of one filter are alternatives, and all filters must hold.

    `events` holds names or signatures. A key of `arguments` is a name, optionally with `.gte` or `.lte`.
    `topics` has the form of `eth_getLogs`. Raises `InvalidFilterError`.
    """
    if (from_time is not None or to_time is not None) and not definition.block_timestamps:
        raise InvalidFilterError(
            f"from_time and to_time need block_timestamps, which is false for chain {definition.name}"
        )
    if len(topics) > MAX_TOPIC_COUNT or any(len(topic) != 32 for values in topics for topic in values or ()):
        raise InvalidFilterError(f"topics must have at most {MAX_TOPIC_COUNT} positions of 32-byte values")
    hash_set = parse_hex_values("transaction_hash", transaction_hashes, 32)
    address_set = parse_hex_values("address", addresses, 20)
    topic_sets = tuple(ValueSet(values, 32) if values else None for values in topics)
    clauses = build_value_clauses(layout.TRANSACTION_HASH, hash_set)
    clauses += build_value_clauses(layout.ADDRESS, address_set)
    for position in reversed(range(len(topic_sets))):
        clauses += build_value_clauses(layout.TOPIC0 + position, topic_sets[position])

    source_indexes = find_sources(definition, sources)
    event_tests: dict[int, dict[int, EventTest]] | None = None
    if events or arguments:
        groups = tuple([source.events for source in definition.sources])
        selected = _select_events(groups, tuple(source_indexes), tuple(events), tuple(arguments or ()))
        tests = build_event_tests((event for *_, event in selected), arguments or {})
        event_tests = {}
        for source_index, event_index, event in selected:
            if event in tests:
                event_tests.setdefault(source_index, {})[event_index] = tests[event]
        source_indexes = list(event_tests)
        clauses += build_argument_clauses(list(tests.values()))
        clauses += _build_event_clause(tuple(tests))
    is_restricted = event_tests is not None or len(source_indexes) < len(definition.sources)
    source_mask = sum(1 << index for index in source_indexes) if is_restricted else ALL_SOURCES
    return EventFilter(
        definition,
        source_mask,
        event_tests,
        address_set,
        hash_set,
        topic_sets,
        from_time,
        to_time,
        tuple(clauses),
    )
