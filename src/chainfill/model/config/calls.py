"""Turns the `[calls]` tables into the `CallDefinition`s of each chain."""

import re
from collections import Counter
from collections.abc import Mapping, Sequence
from hashlib import sha256
from typing import cast, get_args

import msgspec

from chainfill.model.abi.arguments import ArgumentPath, find_argument, get_parameter
from chainfill.model.abi.errors import AbiError
from chainfill.model.abi.functions import parse_function
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.signatures import format_event
from chainfill.model.abi.types import format_type, get_base_type, get_integer_format, is_dynamic, is_hashed
from chainfill.model.config.addresses import parse_address
from chainfill.model.config.derived import EMITTER, CallDefinition, CallTiming
from chainfill.model.config.errors import ConfigError, describe_choices
from chainfill.model.config.fingerprints import add_version
from chainfill.model.config.model import ChainDefinition, Source
from chainfill.model.config.schema import convert_table
from chainfill.model.config.sources import DeclaredSource, list_address_arguments, select_events

MAX_CALLS = 64
EMITTER_NAME = "address"


class CallTable(msgspec.Struct):
    source: str
    event: str
    function: str
    contracts: list[str | int] | str = EMITTER_NAME
    arguments: list[str | int] | str = []
    at: str = "first_event"


def declare_calls(
    values: Mapping[str, object], sources: Mapping[str, DeclaredSource]
) -> list[CallDefinition]:
    """Validate each call. The definitions have no fingerprint, which depends on the chain."""
    if len(values) > MAX_CALLS:
        raise ConfigError(f"calls: has {len(values)} tables, and the limit is {MAX_CALLS}")
    # Event tables with a repeated name get a numeric suffix.
    name_counts = Counter(
        re.sub(r"\W", "_", f"{name}_{event.name}").lower()
        for name, source in sources.items()
        for event in source.events
    )
    name_counts.update(["events", "children"])
    for name in values:
        if not re.fullmatch(r"[A-Za-z][A-Za-z0-9_]{0,47}", name):
            raise ConfigError(
                f"calls: {name!r} must be 1 to 48 ASCII letters, digits or '_', with a letter first"
            )
        if name_counts[name.lower()] or name_counts[re.sub(r"_\d+$", "", name.lower())] > 1:
            raise ConfigError(f"calls.{name}: another table has that name, and SQL ignores letter case")
        name_counts[name.lower()] = 1
    return [
        _declare_call(name, convert_table(value, CallTable, f"calls.{name}"), sources)
        for name, value in values.items()
    ]


def add_calls(definition: ChainDefinition, calls: Sequence[CallDefinition]) -> ChainDefinition:
    """Return it with those of `calls` whose source is on its chain."""
    by_name = {source.name: source for source in definition.sources}
    placed = tuple(
        msgspec.structs.replace(call, fingerprint=_compute_fingerprint(call, by_name[call.source_name]))
        for call in calls
        if call.source_name in by_name
    )
    return (
        add_version(msgspec.structs.replace(definition, version="", calls=placed)) if placed else definition
    )


def _compute_fingerprint(call: CallDefinition, source: Source) -> str:
    """The outputs are stored undecoded, so a change of their declaration repeats no call."""
    # These decide which logs are the event.
    layouts = [
        event.layout
        for event in source.events
        if event.anonymous or call.event.anonymous or event.topic0 == call.event.topic0
    ]
    contracts = sorted(map(repr, call.contracts))
    values = source.fingerprint, layouts, call.event.layout, contracts, call.argument_paths, call.timing
    return sha256(msgspec.json.encode(["call", call.function.inputs.signature, *values])).hexdigest()[:16]


def _declare_call(name: str, table: CallTable, sources: Mapping[str, DeclaredSource]) -> CallDefinition:
    key = f"calls.{name}"
    if (source := sources.get(table.source)) is None:
        choices = describe_choices(table.source, sources)
        raise ConfigError(f"{key}.source: unknown source {table.source!r}; {choices}")
    if table.at not in (timings := get_args(CallTiming)):
        raise ConfigError(f"{key}.at: invalid value {table.at[:80]!r}; expected one of {', '.join(timings)}")
    if not table.contracts:
        raise ConfigError(f"{key}.contracts: expected at least one; without the key, it is the emitter")
    event = _select_event(table, source, f"{key}.event")
    try:
        function = parse_function(table.function, source.abi.structs)
    except AbiError as error:
        raise ConfigError(f"{key}.function: {error}") from None
    contract_names, argument_names = (
        [items.strip()] if isinstance(items, str) else [str(item).strip() for item in items]
        for items in (table.contracts, table.arguments)
    )
    contracts = dict.fromkeys(
        _find_contract(event, text, f"{key}.contracts[{index}]") for index, text in enumerate(contract_names)
    )
    inputs = function.inputs.parameters
    if len(argument_names) != len(inputs):
        raise ConfigError(
            f"{key}.arguments: {function.inputs.signature} takes {len(inputs)}, found {len(argument_names)}"
        )
    paths = tuple(
        _find_argument(event, text, expected, f"{key}.arguments[{index}]")
        for index, (text, expected) in enumerate(zip(argument_names, inputs, strict=True))
    )
    # An unnamed input takes the name of the event's parameter.
    names = [
        get_parameter(event, path).name if item.name.rstrip("_") == f"arg{index}" and path else item.name
        for index, (item, path) in enumerate(zip(inputs, paths, strict=True))
    ]
    return CallDefinition(
        name,
        "",
        table.source,
        event,
        tuple(contracts),
        paths,
        tuple(names),
        function,
        cast("CallTiming", table.at),
    )


def _select_event(table: CallTable, source: DeclaredSource, key: str) -> Event:
    layouts = {event.layout for event in select_events(table.event, source.abi, source.events, key)}
    events = [event for event in source.events if event.layout in layouts]
    if not events:
        raise ConfigError(f"{key}: source {table.source} does not index it; add it to that source's `events`")
    if len(events) > 1:
        raise ConfigError(
            f"{key}: it has overloads; write one signature, such as {format_event(events[0])!r}"
        )
    return events[0]


def _find_path(event: Event, name: str, choices: Sequence[str], key: str) -> ArgumentPath:
    if (path := find_argument(event, name)) is None and name != EMITTER_NAME:
        text = describe_choices(name, [*choices, EMITTER_NAME])
        raise ConfigError(f"{key}: {event.name} has no parameter {name[:80]!r}; {text}")
    return path or EMITTER


def _find_contract(event: Event, text: str, key: str) -> ArgumentPath | bytes:
    if text[:2].lower() == "0x":
        return parse_address(text, key)
    path = _find_path(event, text, list_address_arguments([event]), key)
    if path and (is_hashed(parameter := get_parameter(event, path)) or get_base_type(parameter) != "address"):
        found = format_type(parameter) + " indexed" * is_hashed(parameter)
        raise ConfigError(f"{key}: expected address or address[], but {text!r} has type {found}")
    return path


def _find_argument(event: Event, name: str, expected: Parameter, key: str) -> ArgumentPath:
    if is_dynamic(expected) or "[" in expected.type or expected.components:
        raise ConfigError(
            f"{key}: the input has type {format_type(expected)}; only an integer, address, bool or bytesN "
            "can be passed"
        )
    path = _find_path(event, name, [item.name for item in event.parameters], key)
    if any("[" in get_parameter(event, path[:depth]).type for depth in range(1, len(path))):
        raise ConfigError(f"{key}: {name!r} lies in an array, so it has no single value")
    parameter = get_parameter(event, path) if path else Parameter(name, "address")
    found = "bytes32" if is_hashed(parameter) else format_type(parameter)
    if not _can_convert(found, expected.type):
        raise ConfigError(f"{key}: the input has type {expected.type}, but {name!r} has type {found}")
    return path


def _can_convert(found: str, expected: str) -> bool:
    """Tell whether each value of type `found` is one of type `expected` with the same encoding."""
    source, target = get_integer_format(found), get_integer_format(expected)
    if source is None or target is None:
        return found == expected
    (is_signed, bits, decimals), (accepts_sign, max_bits, expected_decimals) = source, target
    return (
        decimals == expected_decimals
        and is_signed <= accepts_sign
        and bits - is_signed <= max_bits - accepts_sign
    )
