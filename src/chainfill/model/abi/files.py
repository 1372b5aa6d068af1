"""Reads the events of ABI files: bare arrays, compiler artifacts and Etherscan replies."""

import json
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from chainfill.model.abi.errors import AbiError
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.signatures import build_event, parse_signature

MAX_ABI_FILE_SIZE = 64 << 20

_WRAPPER_KEYS = ("abi", "ABI", "result", "output")
"""Where the array is in an artifact, an Etherscan source record, an API reply and solc metadata."""
_OTHER_ENTRY_TYPE = re.compile(r"\s*(function|constructor|error|fallback|receive|struct)\b")
"""Only these entries are skipped, so that a misspelled event is an error."""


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
    inputs: list[_Input]
    anonymous: bool | None = None


def load_abi(path: Path) -> tuple[Event, ...]:
    """Return the events of an ABI file in file order. Raises `AbiError`."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_ABI_FILE_SIZE + 1)
        if len(content) > MAX_ABI_FILE_SIZE:
            raise AbiError(f"the file is larger than {MAX_ABI_FILE_SIZE >> 20} MiB")
        return remove_duplicates(_parse_entries(_find_entries(json.loads(content))))
    except OSError as error:
        raise AbiError(f"can't read the ABI file {path}: {error.strerror}") from None
    except RecursionError:
        raise AbiError(f"{path}: the JSON is nested too deeply") from None
    except ValueError as error:
        raise AbiError(f"{path} is not valid JSON: {error}") from None
    except AbiError as error:
        raise AbiError(f"{path}: {error}") from None


def remove_duplicates(events: Iterable[Event]) -> tuple[Event, ...]:
    """Keep the first of the events that differ only in parameter names."""
    unique: dict[object, Event] = {}
    for event in events:
        unique.setdefault(event.layout, event)
    return tuple(unique.values())


def _find_entries(document: Any) -> list[Any]:
    if isinstance(document, str):
        if not document.lstrip().startswith("["):
            raise AbiError(f"found the message {document[:200]!r} in place of an ABI")
        return _find_entries(json.loads(document))
    if isinstance(document, list):
        is_source_record = bool(document) and isinstance(document[0], dict) and "ABI" in document[0]
        return _find_entries(document[0]) if is_source_record else document
    if isinstance(document, dict):
        if document.get("type") == "event":
            return [document]
        for key in _WRAPPER_KEYS:
            if key in document:
                return _find_entries(document[key])
    raise AbiError("expected an ABI array, a Hardhat or Foundry artifact, or an Etherscan reply")


def _parse_entries(entries: list[Any]) -> Iterable[Event]:
    for index, entry in enumerate(entries):
        try:
            if isinstance(entry, str):
                # The human-readable ABI of ethers and viem.
                if not _OTHER_ENTRY_TYPE.match(entry):
                    yield parse_signature(entry)
            elif not isinstance(entry, dict):
                raise AbiError(f"expected an object, found {json.dumps(entry)[:50]}")
            elif entry.get("type") == "event":
                declared = msgspec.convert(entry, _EventEntry)
                parameters = [item.to_parameter() for item in declared.inputs]
                yield build_event(declared.name, parameters, bool(declared.anonymous))
            elif not _OTHER_ENTRY_TYPE.match(str(entry.get("type", "function"))):
                raise AbiError(f"unknown entry type {json.dumps(entry['type'])[:50]}")
        except (AbiError, msgspec.ValidationError) as error:
            name = f" (event {entry['name']!r})" if isinstance(entry, dict) and "name" in entry else ""
            raise AbiError(f"entry {index}{name}: {error}") from None
