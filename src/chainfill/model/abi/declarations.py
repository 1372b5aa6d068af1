"""The entries of an ABI, and the events that a config selects from them.

An entry that is not a valid event is an error only once it is selected.
"""

import json
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec

from chainfill.model.abi.errors import AbiError
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.signatures import (
    Structs,
    build_event,
    collect_structs,
    parse_signature,
    remove_comments,
)

_OTHER_DECLARATION = re.compile(
    r"\s*((function|constructor|error|fallback|receive|struct|enum|modifier|type|using|pragma|import)\b|$)"
    r"|(?!\s*event\b).*\)\s*(view|pure|payable|nonpayable|external|public|returns)\b"
)
"""Any other text counts as an event, so that a misspelled one is an error."""
_NAME_BEFORE_PARAMETERS = re.compile(r"([A-Za-z0-9_$]+)\s*(\(|$)")
_LEADING_INDEXED = re.compile(r"[(,]\s*indexed\b")
_EVENT_KEYS = frozenset({"type", "name", "inputs", "anonymous", "signature"})


class _Input(msgspec.Struct):
    type: str
    name: str | None = None
    indexed: bool | None = None
    components: "list[_Input] | None" = None

    def to_parameter(self, is_component: bool = False) -> Parameter:
        components = tuple(component.to_parameter(True) for component in self.components or ())
        return Parameter(self.name or "", self.type, bool(self.indexed) and not is_component, components)


class _EventEntry(msgspec.Struct):
    name: str
    inputs: list[_Input] | None = None
    anonymous: bool | None = None


class InvalidEntry(NamedTuple):
    name: str | None
    message: str


@dataclass(frozen=True)
class Abi:
    events: tuple[Event, ...] = ()
    """The valid ones, in file order."""
    invalid_entries: tuple[InvalidEntry, ...] = ()
    structs: Structs = field(default_factory=dict)

    def select_all_events(self) -> tuple[Event, ...]:
        for entry in self.invalid_entries:
            raise AbiError(f"{entry.message}. To ignore it, list the other events in `events`")
        return self.events

    def select_events(self, text: str, known_events: Sequence[Event]) -> list[Event]:
        """Resolve a signature, or a name that stands for all its overloads in `known_events`, if any."""
        if "(" not in text:
            self._check_name(text.strip())
            return [event for event in known_events if event.name == text.strip()]
        parsed = parse_signature(text, self.structs)
        if any(item.name != f"arg{index}" for index, item in enumerate(parsed.parameters)):
            return [parsed]
        if _LEADING_INDEXED.search(text):  # A subgraph manifest takes the parameters' names from the ABI.
            selected = [event for event in known_events if event.layout == parsed.layout]
        elif any(item.indexed for item in parsed.parameters):
            return [parsed]
        else:  # A canonical signature, such as Transfer(address,address,uint256), omits `indexed`.
            selected = [event for event in known_events if event.signature == parsed.signature]
        if not selected:
            self._check_name(parsed.name)
        return selected or [parsed]

    def _check_name(self, name: str) -> None:
        for entry in self.invalid_entries:
            if entry.name == name:
                raise AbiError(entry.message)


def remove_duplicates(events: Iterable[Event]) -> tuple[Event, ...]:
    """Keep the first of the events that differ only in parameter names."""
    unique: dict[object, Event] = {}
    for event in events:
        unique.setdefault(event.layout, event)
    return tuple(unique.values())


def parse_entries(entries: Sequence[Any], location: str) -> Abi:
    """`location` starts the message of each invalid entry."""
    structs = collect_structs(entry for entry in entries if isinstance(entry, str))
    events, invalid_entries = [], []
    for index, entry in enumerate(entries):
        try:
            if isinstance(entry, dict) and _is_event_object(entry):
                events.append(_parse_event_object(entry))
            elif isinstance(entry, str) and not _OTHER_DECLARATION.match(remove_comments(entry)):
                events.append(parse_signature(entry, structs))  # The human-readable ABI of ethers and viem.
        except (AbiError, msgspec.ValidationError, RecursionError) as error:
            name = _find_entry_name(entry)
            label = f"entry {index}" if name is None else f"entry {index} (event {name[:100]!r})"
            invalid_entries.append(InvalidEntry(name, f"{location}: {label}: {error}"))
    return Abi(remove_duplicates(events), tuple(invalid_entries), structs)


def unite_contracts(contracts: Mapping[str, Abi], path: str) -> Abi:
    """Return the events of all `contracts`. A name that two of them declare differently is invalid."""
    declarations: dict[str, tuple[str, set[Event]]] = {}
    conflicts: dict[str, InvalidEntry] = {}
    for contract, abi in contracts.items():
        overloads: dict[str, set[Event]] = {}
        for event in abi.events:
            overloads.setdefault(event.name, set()).add(event)
        for name, events in overloads.items():
            first_contract, first_events = declarations.setdefault(name, (contract, events))
            if events != first_events:
                message = (
                    f"{path}: {first_contract} and {contract} declare the event {name} differently; "
                    f"append the contract to the file's name, as in #{contract}"
                )
                conflicts.setdefault(name, InvalidEntry(name, message))
    united = (event for abi in contracts.values() for event in abi.events if event.name not in conflicts)
    invalid_entries = (entry for abi in contracts.values() for entry in abi.invalid_entries)
    return Abi(remove_duplicates(united), (*invalid_entries, *conflicts.values()))


def _is_event_object(entry: dict[str, Any]) -> bool:
    """True for a misspelled type too."""
    entry_type = entry.get("type")
    return isinstance(entry_type, str) and entry_type.strip().lower().startswith("ev")


def _parse_event_object(entry: dict[str, Any]) -> Event:
    if entry["type"] != "event":
        raise AbiError(f"unknown entry type {json.dumps(entry['type'])[:50]}")
    declared = msgspec.convert(entry, _EventEntry)
    if declared.inputs is None and (unknown_keys := sorted(entry.keys() - _EVENT_KEYS)):
        raise AbiError(f"expected the key `inputs`, found {unknown_keys[0][:50]!r}")
    parameters = [item.to_parameter() for item in declared.inputs or ()]
    return build_event(declared.name, parameters, bool(declared.anonymous))


def _find_entry_name(entry: str | dict[str, Any]) -> str | None:
    if isinstance(entry, dict):
        return entry["name"].strip() if isinstance(entry.get("name"), str) else None
    match = _NAME_BEFORE_PARAMETERS.search(remove_comments(entry).strip()[:1000])
    return match[1] if match else None
