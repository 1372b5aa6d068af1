"""Builds events from Solidity signatures, and validates every event whatever its origin."""

import re
from collections import deque
from collections.abc import Iterable, Mapping, Sequence

from eth_hash.auto import keccak
from msgspec.structs import replace

from chainfill.model.abi.errors import AbiError
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.types import (
    MAX_HEAD_SIZE,
    MAX_TYPE_DEPTH,
    format_type,
    get_base_type,
    get_depth,
    get_head_size,
    normalize_type,
)

_IDENTIFIER = re.compile(r"[A-Za-z_$][A-Za-z0-9_$]*")
_COMMENT = re.compile(r"//[^\n]*|/\*.*?\*/", re.DOTALL)
_TOKEN = re.compile(r"[A-Za-z0-9_$.]+|\S")
_DEPTH_MESSAGE = f"tuples and arrays are nested more than {MAX_TYPE_DEPTH} deep"
_STRUCT = re.compile(r"\s*struct\s+([A-Za-z_$][A-Za-z0-9_$]*)\s*(?=\{)")
MAX_PARAMETER_COUNT = 10_000
"""With the fields of structs, whose number can double at each level."""

Structs = Mapping[str, str | None]
"""The fields of each struct as text, with their braces. None if two declarations differ."""


def build_event(name: str, parameters: Sequence[Parameter], anonymous: bool = False) -> Event:
    """Validate a declaration, normalize its types and name its unnamed parameters."""
    if not _IDENTIFIER.fullmatch(name):
        raise AbiError(f"{name!r} is not a valid event name")
    if get_depth(parameters) > MAX_TYPE_DEPTH:
        raise AbiError(_DEPTH_MESSAGE)
    normalized = _normalize_parameters(parameters)
    signature = f"{name}({','.join(map(format_type, normalized))})"
    event = Event(name, signature, keccak(signature.encode()), normalized, anonymous)
    if event.topic_count > 4:
        raise AbiError(f"at most {4 if anonymous else 3} parameters can be indexed")
    return event


def _normalize_parameters(parameters: Sequence[Parameter]) -> tuple[Parameter, ...]:
    declared_names = {parameter.name for parameter in parameters}
    normalized: dict[str, Parameter] = {}
    for position, parameter in enumerate(parameters):
        name = parameter.name
        if not name:
            name = f"arg{position}"
            while name in declared_names:
                name += "_"
        if not _IDENTIFIER.fullmatch(name):
            raise AbiError(f"{name!r} is not a valid parameter name")
        if name in normalized:
            raise AbiError(f"two parameters are named {name!r}")
        if any(component.indexed for component in parameter.components):
            raise AbiError(f"a component of the tuple {name!r} is indexed; only parameters can be")
        parameter = replace(
            parameter,
            name=name,
            type=normalize_type(parameter.type),
            components=_normalize_parameters(parameter.components),
        )
        if (get_base_type(parameter) == "tuple") != bool(parameter.components):
            raise AbiError(f"parameter {name!r} must have components if and only if it is a tuple")
        element = replace(parameter, type=parameter.type.replace("[]", ""))
        if get_head_size(element) > MAX_HEAD_SIZE:
            raise AbiError(f"parameter {name!r} takes more than {MAX_HEAD_SIZE} bytes")
        normalized[name] = parameter
    return tuple(normalized.values())


def format_event(event: Event) -> str:
    """Return a declaration that `parse_signature` turns into the same event."""
    return f"event {event.name}{_format_parameters(event.parameters)}{' anonymous' * event.anonymous}"


def _format_parameters(parameters: Sequence[Parameter]) -> str:
    declarations = []
    for parameter in parameters:
        type_text = parameter.type
        if parameter.components:
            type_text = _format_parameters(parameter.components) + type_text.removeprefix("tuple")
        declarations.append(f"{type_text}{' indexed' * parameter.indexed} {parameter.name}")
    return f"({', '.join(declarations)})"


def remove_comments(text: str) -> str:
    return _COMMENT.sub(" ", text)


def is_struct_declaration(text: str) -> bool:
    return _STRUCT.match(remove_comments(text)) is not None


def collect_structs(texts: Iterable[str]) -> Structs:
    """Return the structs among `texts`. One is parsed only if an event uses it."""
    structs: dict[str, str | None] = {}
    for text in map(remove_comments, texts):
        if match := _STRUCT.match(text):
            fields = " ".join(_TOKEN.findall(text, match.end()))
            structs[match[1]] = fields if structs.get(match[1], fields) == fields else None
    return structs


def parse_signature(text: str, structs: Structs | None = None) -> Event:
    """Parse an event declaration as Solidity or a subgraph manifest writes it.

    `event` and the semicolon are optional.
    """
    tokens = deque(_TOKEN.findall(remove_comments(text)))
    _accept_token(tokens, "event")
    name = _take_token(tokens, "an event name")
    parameters = _ParameterParser(structs or {}).parse_list(tokens, 0)
    anonymous = _accept_token(tokens, "anonymous")
    _accept_token(tokens, ";")
    if tokens:
        raise AbiError(f"expected the end of the signature, found {tokens[0]!r}")
    return build_event(name, parameters, anonymous)


class _ParameterParser:
    def __init__(self, structs: Structs) -> None:
        self._structs = structs
        self._parameter_count = 0

    def parse_list(self, tokens: deque[str], depth: int) -> tuple[Parameter, ...]:
        _expect_token(tokens, "(")
        parameters: list[Parameter] = []
        while not _accept_token(tokens, ")"):
            if parameters:
                _expect_token(tokens, ",", "',' or ')'")
            parameters.append(self._parse_parameter(tokens, depth))
        return tuple(parameters)

    def _parse_struct(self, name: str, depth: int) -> tuple[Parameter, ...]:
        if (text := self._structs[name]) is None:
            raise AbiError(f"the struct {name} is declared twice, with different fields")
        tokens, fields = deque(text.split()[1:]), []
        while not _accept_token(tokens, "}"):
            fields.append(self._parse_parameter(tokens, depth))
            if not tokens or tokens[0] != "}":
                _expect_token(tokens, ";", f"';' in the struct {name}")
        return tuple(fields)

    def _parse_parameter(self, tokens: deque[str], depth: int) -> Parameter:
        self._parameter_count += 1
        if depth > MAX_TYPE_DEPTH:
            raise AbiError(_DEPTH_MESSAGE)
        if self._parameter_count > MAX_PARAMETER_COUNT:
            raise AbiError(f"the event has more than {MAX_PARAMETER_COUNT:,} parameters and fields")
        components: tuple[Parameter, ...] = ()
        indexed = _accept_token(tokens, "indexed")
        if _accept_token(tokens, "tuple") or (tokens and tokens[0] == "("):
            type_text, components = "tuple", self.parse_list(tokens, depth + 1)
        elif (type_text := _take_token(tokens, "a type")) == "address":
            _accept_token(tokens, "payable")
        elif (struct_name := type_text.rpartition(".")[2]) in self._structs:
            type_text, components = "tuple", self._parse_struct(struct_name, depth + 1)
        while _accept_token(tokens, "["):
            length = tokens.popleft() if tokens and tokens[0] != "]" else ""
            _expect_token(tokens, "]")
            type_text += f"[{length}]"
        indexed |= _accept_token(tokens, "indexed")
        name = tokens.popleft() if tokens and _IDENTIFIER.fullmatch(tokens[0]) else ""
        return Parameter(name, type_text, indexed, components)


def _accept_token(tokens: deque[str], token: str) -> bool:
    if found := bool(tokens) and tokens[0] == token:
        tokens.popleft()
    return found


def _expect_token(tokens: deque[str], token: str, description: str | None = None) -> None:
    if not _accept_token(tokens, token):
        found = repr(tokens[0]) if tokens else "the end of the signature"
        raise AbiError(f"expected {description or repr(token)}, found {found}")


def _take_token(tokens: deque[str], description: str) -> str:
    if not tokens or not _IDENTIFIER.match(tokens[0]):
        _expect_token(tokens, "", description)
    return tokens.popleft()
