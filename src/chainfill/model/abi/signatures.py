"""Builds events from Solidity signatures, and validates every event whatever its origin."""

import re
from collections import deque
from collections.abc import Sequence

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


def parse_signature(text: str) -> Event:
    """Parse an event declaration as Solidity writes it. `event` and the semicolon are optional."""
    tokens = deque(_TOKEN.findall(_COMMENT.sub(" ", text)))
    _accept_token(tokens, "event")
    name = _take_token(tokens, "an event name")
    parameters = _parse_parameters(tokens, 0)
    anonymous = _accept_token(tokens, "anonymous")
    _accept_token(tokens, ";")
    if tokens:
        raise AbiError(f"expected the end of the signature, found {tokens[0]!r}")
    return build_event(name, parameters, anonymous)


def _parse_parameters(tokens: deque[str], depth: int) -> tuple[Parameter, ...]:
    if depth > MAX_TYPE_DEPTH:
        raise AbiError(_DEPTH_MESSAGE)
    _expect_token(tokens, "(")
    parameters: list[Parameter] = []
    while not _accept_token(tokens, ")"):
        if parameters:
            _expect_token(tokens, ",", "',' or ')'")
        parameters.append(_parse_parameter(tokens, depth))
    return tuple(parameters)


def _parse_parameter(tokens: deque[str], depth: int) -> Parameter:
    components: tuple[Parameter, ...] = ()
    if _accept_token(tokens, "tuple") or (tokens and tokens[0] == "("):
        type_text, components = "tuple", _parse_parameters(tokens, depth + 1)
    else:
        type_text = _take_token(tokens, "a type")
        if type_text == "address":
            _accept_token(tokens, "payable")
    while _accept_token(tokens, "["):
        length = tokens.popleft() if tokens and tokens[0] != "]" else ""
        _expect_token(tokens, "]")
        type_text += f"[{length}]"
    indexed = _accept_token(tokens, "indexed")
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
