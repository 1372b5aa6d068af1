"""Memory access by address for compiled code, as Numba intrinsics. The CPU must be little-endian.

An address is passed in one register, where an array takes seven. Nothing here checks bounds.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

Address = int

_INT8, _INT32, _INT64 = ir.IntType(8), ir.IntType(32), ir.IntType(64)


def _load(builder: Any, address: Any, value_type: Any) -> Any:
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def _store(builder: Any, address: Any, value: Any) -> Any:
    """Return `address`, since every intrinsic here returns an integer."""
    builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=1)
    return address


def _define_unary(emit: Callable[[Any, Any], Any]) -> Callable[[int], int]:
    def type_call(_: Any, value: Any) -> Any:
        return types.int64(types.int64), lambda context, builder, signature, values: emit(builder, *values)

    function: Callable[[int], int] = intrinsic(type_call)
    return function


def _define_binary(emit: Callable[[Any, Any, Any], Any]) -> Callable[[int, int], int]:
    def type_call(_: Any, first: Any, second: Any) -> Any:
        signature = types.int64(types.int64, types.int64)
        return signature, lambda context, builder, signature, values: emit(builder, *values)

    function: Callable[[int, int], int] = intrinsic(type_call)
    return function


def _type_get_address(_: Any, array: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(context.make_array(array)(context, builder, arguments[0]).data, _INT64)

    return (types.int64(array), generate) if array.layout == "C" else None


def _emit_hex(builder: Any, target: Any, source: Any) -> Any:
    def repeat(value: int, count: int) -> Any:
        return ir.Constant(ir.VectorType(_INT8, count), [value] * count)

    octets = _load(builder, source, ir.VectorType(_INT8, 16))
    high, low = builder.lshr(octets, repeat(4, 16)), builder.and_(octets, repeat(15, 16))
    order = [index // 2 + index % 2 * 16 for index in range(32)]
    nibbles = builder.shuffle_vector(high, low, ir.Constant(ir.VectorType(_INT32, 32), order))
    is_letter = builder.icmp_signed(">", nibbles, repeat(9, 32))
    bases = builder.select(is_letter, repeat(ord("a") - 10, 32), repeat(ord("0"), 32))
    return _store(builder, target, builder.add(nibbles, bases))


def _emit_copy(builder: Any, target: Any, source: Any) -> Any:
    return _store(builder, target, _load(builder, source, ir.VectorType(_INT64, 4)))


get_address: Callable[[Any], Address] = intrinsic(_type_get_address)
"""(array): where a contiguous array starts. The kernel's caller must keep the array alive."""

load_byte = _define_unary(lambda builder, address: builder.zext(_load(builder, address, _INT8), _INT64))
load_int64 = _define_unary(lambda builder, address: _load(builder, address, _INT64))
load_big_endian = _define_unary(lambda builder, address: builder.bswap(_load(builder, address, _INT64)))
swap_bytes = _define_unary(lambda builder, value: builder.bswap(value))
count_leading_zeros = _define_unary(lambda builder, value: builder.ctlz(value, cgutils.false_bit))
count_trailing_zeros = _define_unary(lambda builder, value: builder.cttz(value, cgutils.false_bit))
store_byte = _define_binary(
    lambda builder, target, value: _store(builder, target, builder.trunc(value, _INT8))
)
store_int64 = _define_binary(_store)
copy_32_bytes = _define_binary(_emit_copy)
"""(target, source)"""
encode_16_bytes = _define_binary(_emit_hex)
"""(target, source): write 32 hex digits."""
