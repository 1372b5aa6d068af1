"""Turns the `[sources]` tables into declarations: events, addresses and factory rules, still by name."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from chainfill.model.abi.arguments import ArgumentPath, find_argument, get_parameter
from chainfill.model.abi.declarations import Abi, remove_duplicates
from chainfill.model.abi.errors import AbiError
from chainfill.model.abi.files import read_abi
from chainfill.model.abi.model import Event
from chainfill.model.abi.signatures import collect_structs, format_event, is_struct_declaration
from chainfill.model.abi.types import format_type, get_base_type, is_hashed
from chainfill.model.config.addresses import parse_address
from chainfill.model.config.argument_filters import add_argument_filters
from chainfill.model.config.derived import TRANSACTION_FIELDS, TransactionField
from chainfill.model.config.errors import ConfigError, describe_choices
from chainfill.model.config.schema import DeploymentTable, FactoryTable, SourceTable, convert_table


@dataclass(frozen=True)
class Deployment:
    addresses: tuple[bytes, ...] = ()
    matches_any_address: bool = False
    start_block: int | None = None
    end_block: int | None = None


@dataclass(frozen=True)
class DeclaredFactory:
    parent: str
    event: Event
    path: ArgumentPath


@dataclass
class DeclaredSource:
    events: tuple[Event, ...]
    abi: Abi
    deployments: dict[str, Deployment]
    """By chain name."""
    factories: list[DeclaredFactory] = field(default_factory=list)
    transaction_fields: tuple[TransactionField, ...] = ()


def declare_sources(
    values: Mapping[str, object], chain_names: Sequence[str], base_directory: Path
) -> dict[str, DeclaredSource]:
    """Validate each source and its references. `base_directory` is where relative `abi` paths start."""
    tables = {name: convert_table(value, SourceTable, f"sources.{name}") for name, value in values.items()}
    sources = {
        name: _declare_source(table, f"sources.{name}", chain_names, base_directory)
        for name, table in tables.items()
    }
    _declare_factories(tables, sources)
    for name, source in sources.items():
        for factory in source.factories:
            _check_other_layouts(factory, sources[factory.parent].events, f"sources.{name}.factories")
    filtered = {
        name: add_argument_filters(tables[name].filter, source.events, source.abi, f"sources.{name}.filter")
        for name, source in sources.items()
    }
    for name, source in sources.items():
        source.events = tuple(filtered[name].values())
        source.factories = [
            replace(item, event=filtered[item.parent][item.event]) for item in source.factories
        ]
    return sources


def _declare_source(
    table: SourceTable, key: str, chain_names: Sequence[str], base_directory: Path
) -> DeclaredSource:
    try:
        abi = Abi() if table.abi is None else read_abi(base_directory / Path(table.abi))
        events = abi.select_all_events() if table.events is None else ()
    except AbiError as error:
        raise ConfigError(f"{key}.abi: {error}") from None
    if table.abi is not None and not (abi.events or abi.invalid_entries):
        raise ConfigError(f"{key}.abi: {table.abi} declares no events")
    if table.events is not None:
        texts = [table.events] if isinstance(table.events, str) else table.events
        abi = replace(abi, structs={**abi.structs, **collect_structs(texts)})
        events = remove_duplicates(
            event
            for index, text in enumerate(texts)
            if not is_struct_declaration(text)
            for event in select_events(text, abi, abi.events, f"{key}.events[{index}]")
        )
    if not events:
        raise ConfigError(f"{key}: needs `events`, `abi` or both")
    if not table.chains and not table.factories:
        raise ConfigError(f"{key}: needs `chains.NAME = {{ addresses = [...] }}` or `factories`")
    deployments = {}
    for chain, value in table.chains.items():
        chain_key = f"{key}.chains.{chain}"
        if chain not in chain_names:
            raise ConfigError(f"{chain_key}: unknown chain; {describe_choices(chain, chain_names)}")
        deployments[chain] = _declare_deployment(convert_table(value, DeploymentTable, chain_key), chain_key)
        anonymous_names = [event.name for event in events if event.anonymous]
        if anonymous_names and deployments[chain].matches_any_address:
            raise ConfigError(
                f'{chain_key}.addresses: "*" can\'t match the anonymous event {anonymous_names[0]}, which '
                "only its address identifies; list the addresses, or list `events` without it"
            )
    for name in table.transaction_fields:
        if name not in TRANSACTION_FIELDS:
            choices = describe_choices(name, TRANSACTION_FIELDS)
            raise ConfigError(f"{key}.transaction_fields: unknown field {name[:80]!r}; {choices}")
    fields = tuple(name for name in TRANSACTION_FIELDS if name in table.transaction_fields)
    return DeclaredSource(events, abi, deployments, transaction_fields=fields)


def _declare_deployment(table: DeploymentTable, key: str) -> Deployment:
    texts = [table.addresses] if isinstance(table.addresses, str) else table.addresses
    if [text.strip() for text in texts] == ["*"]:
        return Deployment((), True, table.start_block, table.end_block)
    addresses = {parse_address(text, f"{key}.addresses[{index}]") for index, text in enumerate(texts)}
    return Deployment(tuple(sorted(addresses)), False, table.start_block, table.end_block)


def select_events(text: str, abi: Abi, known_events: Sequence[Event], key: str) -> list[Event]:
    """Resolve a signature, or a name that stands for all its overloads in `known_events`."""
    try:
        if selected := abi.select_events(text, known_events):
            return selected
    except AbiError as error:
        raise ConfigError(f"{key}: {error}") from None
    name = text.strip()
    if not (known_events or abi.invalid_entries):
        raise ConfigError(f"{key}: the event name {name!r} needs `abi`; else write the full signature")
    names = [*(event.name for event in known_events), *filter(None, dict(abi.invalid_entries))]
    raise ConfigError(f"{key}: unknown event {name!r}; {describe_choices(name, names)}")


def _declare_factories(tables: Mapping[str, SourceTable], sources: Mapping[str, DeclaredSource]) -> None:
    """Each rule adds events to its parent, so all are selected first: their order must not matter."""
    rules = []
    for name, table in tables.items():
        for index, value in enumerate(table.factories):
            key = f"sources.{name}.factories[{index}]"
            rule = convert_table(value, FactoryTable, key)
            if rule.source not in sources:
                choices = describe_choices(rule.source, sources)
                raise ConfigError(f"{key}.source: unknown source {rule.source!r}; {choices}")
            rules.append((name, key, rule))
    signature_events: dict[str, list[Event]] = {name: [] for name in sources}
    for _, key, rule in rules:
        if "(" in rule.event:
            events = signature_events[rule.source]
            events += _select_creation_events(rule, key, sources[rule.source], events)
    selections = [
        _select_creation_events(rule, key, sources[rule.source], signature_events[rule.source])
        for _, key, rule in rules
    ]
    for (name, key, rule), events in zip(rules, selections, strict=True):
        sources[name].factories += _declare_factory(rule, key, sources[rule.source], events)


def _select_creation_events(
    table: FactoryTable, key: str, parent: DeclaredSource, signature_events: Sequence[Event]
) -> list[Event]:
    """`signature_events` are the events of `parent` that any rule gives by their signature."""
    known_events = (*remove_duplicates(parent.events + parent.abi.events), *dict.fromkeys(signature_events))
    events = select_events(table.event, parent.abi, known_events, f"{key}.event")
    if "(" not in table.event and any(event in parent.events for event in events):
        # The overloads that the parent lists take precedence over the rest of its ABI.
        return [event for event in events if event in parent.events or event in signature_events]
    return events


def _declare_factory(
    table: FactoryTable, key: str, parent: DeclaredSource, events: Sequence[Event]
) -> list[DeclaredFactory]:
    name = str(table.parameter).strip()
    paths = {event: path for event in events if (path := find_argument(event, name)) is not None}
    if not paths:
        choices = describe_choices(name, list_address_arguments(events))
        raise ConfigError(f"{key}.parameter: {events[0].name} has no parameter {name!r}; {choices}")
    # Creation events are stored too, so the parent indexes them even if it does not list them.
    parent.events = remove_duplicates((*parent.events, *paths))
    parent_events = {event.layout: event for event in parent.events}
    for event, path in paths.items():
        _check_creation_event(event, path, key)
    creations = dict.fromkeys((parent_events[event.layout], path) for event, path in paths.items())
    return [DeclaredFactory(table.source, event, path) for event, path in creations]


def _check_creation_event(event: Event, path: ArgumentPath, key: str) -> None:
    parameter = get_parameter(event, path)
    if event.anonymous:
        raise ConfigError(f"{key}.event: the anonymous event {event.name} can't be a creation event")
    if is_hashed(parameter):
        raise ConfigError(
            f"{key}.parameter: {parameter.name!r} is an indexed {format_type(parameter)}, "
            "so logs hold only its hash"
        )
    if get_base_type(parameter) != "address":
        raise ConfigError(
            f"{key}.parameter: expected address or address[], but {parameter.name!r} has type "
            f"{format_type(parameter)} in {format_event(event)}"
        )


def _check_other_layouts(factory: DeclaredFactory, events: Iterable[Event], key: str) -> None:
    """A log does not tell which of its arguments are indexed, so the child must have one position in all."""
    event, count = factory.event, factory.path[0] + 1
    for other in events:
        has_same_topics = (other.topic0, other.topic_count) == (event.topic0, event.topic_count)
        if has_same_topics and not other.anonymous and other.layout[1][:count] != event.layout[1][:count]:
            raise ConfigError(
                f"{key}: the logs of {format_event(event)} and {format_event(other)} look alike, but have "
                "the child in different positions; list only the right one in the parent's `events`, "
                "or give each its own source with its addresses or blocks"
            )


def list_address_arguments(events: Iterable[Event]) -> list[str]:
    """Return the dotted names of the arguments that can announce a child."""
    names = []
    pending = [(parameter.name, parameter) for event in events for parameter in event.parameters]
    for name, parameter in pending:
        if not is_hashed(parameter):
            pending += [(f"{name}.{component.name}", component) for component in parameter.components]
            if get_base_type(parameter) == "address":
                names.append(name)
    return names
