"""Unaligned little-endian memory access for kernels, by integer address (`array.ctypes.data`).

Nothing here checks bounds. The caller keeps the arrays alive by receiving them as arguments, and
decodes only bytes whose checksum was verified. Addresses also avoid the reference counting that
Numba performs when it passes an array to a function.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

Function = TypeVar("Function", bound=Callable[..., Any])

WORD_SIZE = 32

_INT64 = ir.IntType(64)
_BYTE = ir.IntType(8)
_WORD = ir.VectorType(_BYTE, WORD_SIZE)


def subroutine(function: Function) -> Function:
    """Make `function` callable from kernels. Unlike a kernel, it is not compiled per constant argument."""
    return cast(Function, register_jitable(error_model="numpy")(function))


def _define_intrinsic(arity: int, generate: Callable[..., Any]) -> Callable[..., int]:
    """Return a function of `arity` int64 values whose LLVM code is `generate(builder, *values)`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return generate(builder, *arguments)

    typing = types.int64(*[types.int64] * arity), generate_code
    # Numba reads the arity from the function's signature.
    declarations = [lambda _, a: typing, lambda _, a, b: typing, lambda _, a, b, c: typing]
    return cast(Callable[..., int], intrinsic(declarations[arity - 1]))


def _load(builder: Any, address: Any, value_type: Any) -> Any:
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def _define_load(bit_count: int) -> Callable[..., int]:
    return _define_intrinsic(
        1, lambda builder, address: builder.zext(_load(builder, address, ir.IntType(bit_count)), _INT64)
    )


def _define_store(bit_count: int) -> Callable[..., int]:
    def generate(builder: Any, address: Any, value: Any) -> Any:
        value_type = ir.IntType(bit_count)
        pointer = builder.inttoptr(address, value_type.as_pointer())
        builder.store(builder.trunc(value, value_type), pointer, align=1)
        return builder.add(address, _INT64(bit_count // 8))

    return _define_intrinsic(2, generate)


def _generate_copy(builder: Any, target: Any, source: Any, size: Any) -> Any:
    pointers = [builder.inttoptr(address, _BYTE.as_pointer()) for address in (target, source)]
    cgutils.raw_memcpy(builder, *pointers, size, 1)
    return builder.add(target, size)


def _generate_fill(builder: Any, target: Any, byte: Any, size: Any) -> Any:
    cgutils.memset(builder, builder.inttoptr(target, _BYTE.as_pointer()), size, builder.trunc(byte, _BYTE))
    return builder.add(target, size)


def _generate_prefetch(builder: Any, address: Any) -> Any:
    pointer, int32 = builder.inttoptr(address, _BYTE.as_pointer()), ir.IntType(32)
    function_type = ir.FunctionType(ir.VoidType(), [pointer.type, int32, int32, int32])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    builder.call(function, [pointer, int32(0), int32(3), int32(1)])
    return address


def _generate_difference_mask(builder: Any, left: Any, right: Any) -> Any:
    return builder.zext(builder.bitcast(builder.icmp_unsigned("!=", left, right), ir.IntType(32)), _INT64)


def _define_byte_search(byte: int) -> Callable[..., int]:
    return _define_intrinsic(
        1,
        lambda builder, address: _generate_difference_mask(
            builder, _load(builder, address, _WORD), ir.Constant(_WORD, [byte] * WORD_SIZE)
        ),
    )


load8, load16, load32, load64 = map(_define_load, (8, 16, 32, 64))
"""(address) -> value, zero-extended."""
store8, store16, store32, store64 = map(_define_store, (8, 16, 32, 64))
"""(address, value) -> the address after it."""
copy_bytes = _define_intrinsic(3, _generate_copy)
"""(target, source, size) -> target + size."""
fill_bytes = _define_intrinsic(3, _generate_fill)
"""(target, byte, size) -> target + size."""
prefetch = _define_intrinsic(1, _generate_prefetch)
find_nonzero_bytes = _define_byte_search(0)
"""(address) -> a mask in which bit i is set if byte i of the 32-byte word is not 0x00."""
find_non_ff_bytes = _define_byte_search(-1)
compare_words = _define_intrinsic(
    2,
    lambda builder, left, right: _generate_difference_mask(
        builder, _load(builder, left, _WORD), _load(builder, right, _WORD)
    ),
)
"""(address, address) -> 0 if the two 32-byte words are equal."""
get_address = _define_intrinsic(1, lambda builder, value: value)
"""(array.ctypes.data) -> the same as an int64. Numba would add an unsigned and a signed value as floats."""
shift_right = _define_intrinsic(2, lambda builder, value, count: builder.lshr(value, count))
"""A logical shift."""
multiply_wrapping = _define_intrinsic(2, lambda builder, left, right: builder.mul(left, right))
count_set_bits = _define_intrinsic(1, lambda builder, value: builder.ctpop(value))
count_trailing_zeros = _define_intrinsic(1, lambda builder, value: builder.cttz(value, ir.IntType(1)(0)))
get_bit_length = _define_intrinsic(
    1, lambda builder, value: builder.sub(_INT64(64), builder.ctlz(value, ir.IntType(1)(0)))
)
