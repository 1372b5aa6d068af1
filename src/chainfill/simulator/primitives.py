"""Building blocks of the Numba kernels: hashing, and unchecked access to memory by address.

Numba invalidates a cached kernel only when the kernel's own file changes. After an edit here,
delete `__pycache__` in this package.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])

BYTE = ir.IntType(8)
WORD = ir.IntType(64)


def kernel(function: FunctionT) -> FunctionT:
    return cast(FunctionT, numba.njit(cache=True, nogil=True, error_model="numpy")(function))


def inline_kernel(function: FunctionT) -> FunctionT:
    """A kernel that the inner loops of other kernels call."""
    return cast(FunctionT, numba.njit(cache=True, error_model="numpy", forceinline=True)(function))


def define_intrinsic(function: Callable[..., Any]) -> Callable[..., int]:
    return cast(Callable[..., int], intrinsic(prefer_literal=True)(function))


@inline_kernel
def derive_key(key: int, counter: int) -> int:
    """SplitMix64's output number `counter` for the state `key`, as a signed integer."""
    value = np.uint64(key) + np.uint64(counter) * np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.int64(value ^ (value >> np.uint64(31)))  # type: ignore[return-value]


def _store(builder: Any, address: Any, value: Any) -> None:
    builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=1)


def _load(builder: Any, address: Any, value_type: Any) -> Any:
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


@define_intrinsic
def store_word(typing_context: Any, address: Any, value: Any) -> Any:
    """Store `value` as 8 big-endian bytes; return the address after them."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        _store(builder, arguments[0], builder.bswap(arguments[1]))
        return builder.add(arguments[0], WORD(8))

    return types.int64(types.int64, types.int64), generate


@define_intrinsic
def store_byte(typing_context: Any, address: Any, value: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        _store(builder, arguments[0], builder.trunc(arguments[1], BYTE))
        return builder.add(arguments[0], WORD(1))

    return types.int64(types.int64, types.int64), generate


@define_intrinsic
def store_text(typing_context: Any, address: Any, text: Any) -> Any:
    """Store the string literal `text`; return the address after it."""
    if not isinstance(text, types.StringLiteral):
        return None
    encoded = bytearray(text.literal_value.encode())

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        _store(builder, arguments[0], ir.VectorType(BYTE, len(encoded))([BYTE(byte) for byte in encoded]))
        return builder.add(arguments[0], WORD(len(encoded)))

    return types.int64(types.int64, text), generate


@define_intrinsic
def store_hex(typing_context: Any, address: Any, source: Any, size: Any) -> Any:
    """Store the `size` (a literal) bytes at `source` as hex digits, with vector instructions."""
    if not isinstance(size, types.IntegerLiteral):
        return None
    byte_count = size.literal_value

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pairs = ir.VectorType(ir.IntType(16), byte_count)
        digits = ir.VectorType(BYTE, 2 * byte_count)

        def repeat(vector_type: Any, value: int) -> Any:
            return vector_type([vector_type.element(value)] * vector_type.count)

        wide = builder.zext(_load(builder, arguments[1], ir.VectorType(BYTE, byte_count)), pairs)
        high = builder.lshr(wide, repeat(pairs, 4))
        low = builder.shl(builder.and_(wide, repeat(pairs, 15)), repeat(pairs, 8))
        nibbles = builder.bitcast(builder.or_(high, low), digits)
        is_letter = builder.icmp_unsigned(">", nibbles, repeat(digits, 9))
        offsets = builder.select(is_letter, repeat(digits, ord("a") - 10), repeat(digits, ord("0")))
        _store(builder, arguments[0], builder.add(nibbles, offsets))
        return builder.add(arguments[0], WORD(2 * byte_count))

    return types.int64(types.int64, types.int64, size), generate


@define_intrinsic
def load_little_endian_word(typing_context: Any, address: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _load(builder, arguments[0], WORD)

    return types.int64(types.int64), generate


@define_intrinsic
def load_byte(typing_context: Any, address: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.zext(_load(builder, arguments[0], BYTE), WORD)

    return types.int64(types.int64), generate


@define_intrinsic
def add_atomically(typing_context: Any, address: Any, value: Any) -> Any:
    """Add `value` to the 32-bit counter at `address`, which other processes also update."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        counter = ir.IntType(32)
        pointer = builder.inttoptr(arguments[0], counter.as_pointer())
        builder.atomic_rmw("add", pointer, builder.trunc(arguments[1], counter), "monotonic")
        return arguments[0]

    return types.int64(types.int64, types.int64), generate


@define_intrinsic
def get_bit_length(typing_context: Any, value: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.sub(WORD(64), builder.ctlz(arguments[0], ir.IntType(1)(0)))

    return types.int64(types.int64), generate


@define_intrinsic
def get_address(typing_context: Any, array: Any) -> Any:
    """The address of a contiguous array's data. The caller must keep the array alive."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(context.make_array(array)(context, builder, arguments[0]).data, WORD)

    return types.int64(array), generate
