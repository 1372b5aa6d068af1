"""Addresses the arguments of an event by path, and parses the values that filters compare them with."""

import re
from collections.abc import Sequence
from functools import lru_cache
from typing import Literal

from eth_hash.auto import keccak

from chainfill.model.abi.errors import ArgumentError
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.types import WORD_SIZE, get_base_type, get_integer_format, get_value_slice, is_hashed

Operator = Literal["eq", "gte", "lte"]
ArgumentPath = tuple[int, ...]
"""A parameter position, then tuple component positions. Arrays on the way stand for all their elements."""

_HEX = re.compile(r"0[xX]((?:[0-9a-fA-F]{2})*)")
_DECIMAL = re.compile(r"([+-]?[0-9]{1,100})(?:\.([0-9]{1,80}))?")
_HEX_INTEGER = re.compile(r"0[xX][0-9a-fA-F]{1,64}")


@lru_cache(maxsize=1024)
def find_argument(event: Event, name: str) -> ArgumentPath | None:
    """Resolve a name, a position or a dotted path of either. Return None if there is no such argument."""
    path = []
    parameters = event.parameters
    for part in name.split("."):
        position = next((i for i, item in enumerate(parameters) if part in (item.name, str(i))), None)
        if position is None:
            return None
        path.append(position)
        parameters = () if is_hashed(parameters[position]) else parameters[position].components
    return tuple(path)


def get_parameter(event: Event, path: ArgumentPath) -> Parameter:
    parameter = event.parameters[path[0]]
    for position in path[1:]:
        parameter = parameter.components[position]
    return parameter


@lru_cache(maxsize=1024)
def get_topic_index(event: Event, position: int) -> int | None:
    """Return which topic holds the parameter at `position`, or None if it is not indexed."""
    if not event.parameters[position].indexed:
        return None
    return sum(parameter.indexed for parameter in event.parameters[:position]) + (not event.anonymous)


@lru_cache(maxsize=1024)
def encode_topic(parameter: Parameter, text: str) -> bytes:
    """Return the topic of an indexed parameter whose value the API renders as `text`.

    An indexed `string` or `bytes` is rendered as its hash. It accepts that hash, or the value itself.
    """
    if is_hashed(parameter):
        if len(text) == 2 + 2 * WORD_SIZE and _HEX.fullmatch(text):
            return bytes.fromhex(text[2:])
        if parameter.type not in ("string", "bytes"):
            raise _build_error(parameter, text, "its 32-byte hash in hex")
        return keccak(_encode_element(parameter, text))
    return _encode_element(parameter, text)


def encode_operands(parameter: Parameter, operator: Operator, texts: Sequence[str]) -> list[bytes]:
    """Encode filter values as a log holds them: one word each, or the content of a string or bytes."""
    return list(_encode_operands(parameter, operator, tuple(texts)))


@lru_cache(maxsize=64)
def _encode_operands(parameter: Parameter, operator: Operator, texts: tuple[str, ...]) -> list[bytes]:
    if operator != "eq" and (is_hashed(parameter) or not get_integer_format(get_base_type(parameter))):
        raise ArgumentError(
            f"{operator} compares integers, but argument {parameter.name!r} has type "
            f"{parameter.type}{' indexed' * is_hashed(parameter)}"
        )
    if operator != "eq" and (integer_format := get_integer_format(get_base_type(parameter))):
        return [_encode_number(parameter, text, *integer_format, operator) for text in texts]
    encode = encode_topic if parameter.indexed else _encode_element
    return [encode(parameter, text) for text in texts]


def check_argument(event: Event, path: ArgumentPath, operator: Operator, texts: Sequence[str]) -> None:
    """Raise `ArgumentError` if `compare_argument` would."""
    encode_operands(get_parameter(event, path), operator, texts)


def _encode_element(parameter: Parameter, text: str) -> bytes:
    base = get_base_type(parameter)
    if base == "tuple":
        example = f"{parameter.name}.{parameter.components[0].name}"
        raise ArgumentError(f"argument {parameter.name!r} is a tuple; name a component, such as {example}")
    if base == "string":
        return text.encode(errors="surrogatepass")
    if base == "bool":
        if text.lower() not in ("true", "false"):
            raise _build_error(parameter, text, "true or false")
        return (text.lower() == "true").to_bytes(WORD_SIZE)
    if integer_format := get_integer_format(base):
        return _encode_number(parameter, text, *integer_format)
    if base == "bytes":
        if not _HEX.fullmatch(text):
            raise _build_error(parameter, text, "0x and an even number of hex digits")
        return bytes.fromhex(text[2:])
    start, stop, _ = get_value_slice(parameter).indices(WORD_SIZE)
    if len(text) != 2 + 2 * (stop - start) or not _HEX.fullmatch(text):
        raise _build_error(parameter, text, f"0x and {2 * (stop - start)} hex digits")
    return bytes(start) + bytes.fromhex(text[2:]) + bytes(WORD_SIZE - stop)


def _encode_number(
    parameter: Parameter, text: str, signed: bool, bits: int, decimals: int, operator: Operator = "eq"
) -> bytes:
    """A bound that every value of the type satisfies becomes the type's own bound."""
    if (match := _DECIMAL.fullmatch(text)) and len(match[2] or "") <= decimals:
        value = int(match[1] + (match[2] or "").ljust(decimals, "0"))
    elif _HEX_INTEGER.fullmatch(text) and not decimals:
        value = int(text, 16)
    else:
        raise _build_error(parameter, text, f"at most {decimals} decimals" if decimals else "an integer")
    minimum = -(1 << (bits - 1)) if signed else 0
    maximum = minimum + (1 << bits) - 1
    value = max(value, minimum) if operator == "gte" else min(value, maximum) if operator == "lte" else value
    if not minimum <= value <= maximum:
        raise _build_error(parameter, text, "a value in the range of that type")
    return value.to_bytes(WORD_SIZE, signed=signed)


def _build_error(parameter: Parameter, text: str, expected: str) -> ArgumentError:
    return ArgumentError(
        f"argument {parameter.name!r} has type {parameter.type}: expected {expected}, found {text[:100]!r}"
    )
