"""The grammar of ABI types, and the sizes that follow from it."""

import re
from collections.abc import Sequence

from msgspec.structs import replace

from chainfill.model.abi.errors import AbiError
from chainfill.model.abi.model import Parameter

WORD_SIZE = 32
MAX_TYPE_DEPTH = 32
"""Limit on nested tuples and array dimensions. The decoder's stack has this size."""
MAX_HEAD_SIZE = 1 << 24
"""Limit in bytes on a fixed-size type. The gas limit keeps real logs far below it."""

_TYPE_PATTERN = re.compile(r"([a-z]+)([1-9][0-9]{0,2})?((?:\[(?:[1-9][0-9]{0,8})?\])*)")
_FIXED_POINT_PATTERN = re.compile(r"(u?fixed)(?:([1-9][0-9]{0,2})x([1-9][0-9]?))?(?=\[|$)")
_ALIASES = {"uint": "uint256", "int": "int256", "byte": "bytes1"}


def normalize_type(text: str) -> str:
    """Return the canonical spelling of a type, in which a tuple is `tuple`."""
    if fixed_point := _FIXED_POINT_PATTERN.match(text):
        bits, decimals = int(fixed_point[2] or 128), int(fixed_point[3] or 18)
        match = _TYPE_PATTERN.fullmatch(f"int{bits}{text[fixed_point.end() :]}")
        if match and bits % 8 == 0 and bits <= 256 and decimals <= 80:
            return f"{fixed_point[1]}{bits}x{decimals}{match[3]}"
    elif match := _TYPE_PATTERN.fullmatch(text):
        base, size, dimensions = match[1], int(match[2] or 0), match[3]
        if not size and base in (*_ALIASES, "address", "bool", "bytes", "string", "function", "tuple"):
            return _ALIASES.get(base, base) + dimensions
        if (base in ("uint", "int") and size % 8 == 0 and size <= 256) or (base == "bytes" and size <= 32):
            return text
    raise AbiError(
        f"{text!r} is not an ABI type. Write a contract type as address, an enum as uint8 "
        "and a struct as the tuple of its fields, such as (address token, uint256 amount), "
        'or list its declaration too: "struct Item { address token; uint256 amount; }"'
    )


def format_type(parameter: Parameter) -> str:
    """Return the type as it appears in a canonical signature, with tuples spelled out."""
    if not parameter.components:
        return parameter.type
    return f"({','.join(map(format_type, parameter.components))}){parameter.type.removeprefix('tuple')}"


def get_base_type(parameter: Parameter) -> str:
    """Return the type without array dimensions."""
    return parameter.type.partition("[")[0]


def split_array(parameter: Parameter) -> tuple[Parameter, int | None] | None:
    """Return the element and the fixed length of an array, or None for any other type."""
    element_type, bracket, length = parameter.type.rpartition("[")
    if not bracket:
        return None
    return replace(parameter, type=element_type), int(length[:-1]) if length != "]" else None


def get_integer_format(type_name: str) -> tuple[bool, int, int] | None:
    """Return (signed, bits, decimals) of an integer or fixed-point type, or None for any other type."""
    match = re.fullmatch(r"(u?)(?:int|fixed)([0-9]+)(?:x([0-9]+))?", type_name)
    return (not match[1], int(match[2]), int(match[3] or 0)) if match else None


def is_dynamic(parameter: Parameter) -> bool:
    return (
        "[]" in parameter.type
        or get_base_type(parameter) in ("bytes", "string")
        or any(map(is_dynamic, parameter.components))
    )


def is_hashed(parameter: Parameter) -> bool:
    """Tell whether logs hold only the Keccak-256 hash of the value."""
    return parameter.indexed and (is_dynamic(parameter) or "[" in parameter.type or parameter.type == "tuple")


def get_head_size(parameter: Parameter) -> int:
    """Return the bytes that the value, or the offset to it, takes in the enclosing tuple or array."""
    if is_dynamic(parameter):
        return WORD_SIZE
    if array := split_array(parameter):
        return get_head_size(array[0]) * (array[1] or 0)
    return sum(map(get_head_size, parameter.components)) or WORD_SIZE


def get_value_slice(parameter: Parameter) -> slice:
    """Return the bytes of a word that decide its value. The decoder ignores the others."""
    if is_hashed(parameter):
        return slice(0, WORD_SIZE)
    base = get_base_type(parameter)
    if base == "address":
        return slice(12, WORD_SIZE)
    if base == "function":
        return slice(0, 24)
    if base.startswith("bytes") and base != "bytes":
        return slice(0, int(base[5:]))
    return slice(0, WORD_SIZE)


def get_depth(parameters: Sequence[Parameter]) -> int:
    """Return the deepest nesting of tuples and arrays."""
    return max(
        (item.type.count("[") + bool(item.components) + get_depth(item.components) for item in parameters),
        default=0,
    )
