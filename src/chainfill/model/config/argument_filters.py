"""Turns a source's `filter` table into conditions on its events' topics."""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from chainfill.model.abi.arguments import encode_topic, find_argument, get_topic_index
from chainfill.model.abi.declarations import Abi
from chainfill.model.abi.errors import AbiError, ArgumentError
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.signatures import format_event
from chainfill.model.config.addresses import parse_address
from chainfill.model.config.errors import ConfigError, describe_choices

MAX_FILTER_VALUES = 1_000
"""For one parameter. It is the most that geth and erigon accept at one position of `topics`."""


def add_argument_filters(
    table: Mapping[str, Any], events: Sequence[Event], abi: Abi, key: str
) -> dict[Event, Event]:
    """Return each of a source's `events` with its `argument_filter`. `key` is the dotted key of `table`."""
    if table and (anonymous := next((event for event in events if event.anonymous), None)):
        raise ConfigError(
            f"{key}: the anonymous event {anonymous.name} would match the logs that the filter excludes; "
            "give it its own source"
        )
    conditions: dict[bytes, dict[int, tuple[bytes, ...]]] = {}
    for text, parameters in table.items():
        event_key = f"{key}.{text}"
        topics = _select_topics(text, events, abi, event_key)
        if not isinstance(parameters, dict) or not parameters:
            raise ConfigError(f'{event_key}: expected parameters and values, such as `to = ["0x..."]`')
        for topic in topics:
            layouts = [event for event in events if event.topic0 == topic]
            for name, values in parameters.items():
                position, parameter = _find_parameter(layouts, name, f"{event_key}.{name}")
                if position in conditions.setdefault(topic, {}):
                    raise ConfigError(f"{event_key}.{name}: {parameter.name!r} is filtered twice")
                conditions[topic][position] = _encode_values(parameter, values, f"{event_key}.{name}")
    filters = {
        topic: tuple(lists.get(position, ()) for position in range(1, max(lists) + 1))
        for topic, lists in conditions.items()
    }
    return {event: replace(event, argument_filter=filters.get(event.topic0, ())) for event in events}


def _select_topics(text: str, events: Sequence[Event], abi: Abi, key: str) -> set[bytes]:
    try:
        selected = abi.select_events(text, events)
    except AbiError as error:
        raise ConfigError(f"{key}: {error}") from None
    if topics := {event.topic0 for event in selected} & {event.topic0 for event in events}:
        return topics
    choices = describe_choices(text, [event.name for event in events])
    raise ConfigError(f"{key}: the source has no such event; {choices}")


def _find_parameter(layouts: Sequence[Event], name: str, key: str) -> tuple[int, Parameter]:
    """Return the topic's position and the parameter. A provider can't tell `layouts` apart."""
    found = {}
    for event in layouts:
        if (path := find_argument(event, name)) is None:
            choices = describe_choices(name, [item.name for item in event.parameters if item.indexed])
            raise ConfigError(f"{key}: {format_event(event)} has no such parameter; {choices}")
        if (position := get_topic_index(event, path[0])) is None:
            raise ConfigError(
                f"{key}: only an indexed parameter can be filtered, and this one is not indexed in "
                f"{format_event(event)}; filter it in the query instead"
            )
        found[position, path] = event.parameters[path[0]]
    if len(found) > 1:
        raise ConfigError(
            f"{key}: the declarations of {layouts[0].signature} have it in different topics; "
            "give each its own source"
        )
    [((position, _), parameter)] = found.items()
    return position, parameter


def _encode_values(parameter: Parameter, values: object, key: str) -> tuple[bytes, ...]:
    items = values if isinstance(values, list) else [values]
    if not 1 <= len(items) <= MAX_FILTER_VALUES:
        raise ConfigError(
            f"{key}: expected 1 to {MAX_FILTER_VALUES:,} values, found {len(items):,}"
            + "; divide them among several sources" * bool(items)
        )
    topics = set()
    for index, item in enumerate(items):
        if not isinstance(item, str | int):
            raise ConfigError(f"{key}[{index}]: expected a string, an integer or a boolean")
        text = str(item)
        if parameter.type == "address":
            text = "0x" + parse_address(text, f"{key}[{index}]").hex()
        elif parameter.type == "string" and not isinstance(item, str):
            raise ConfigError(f"{key}[{index}]: {parameter.name!r} has type string, so quote the value")
        try:
            topics.add(encode_topic(parameter, text))
        except ArgumentError as error:
            raise ConfigError(f"{key}[{index}]: {error}") from None
    return tuple(sorted(topics))
