"""Unaligned little-endian memory access for kernels, by integer address.

Nothing here checks bounds. The caller keeps the arrays alive by receiving them as arguments. An address
is passed in one register, where an array takes seven and a reference count. The log parser, which
follows offsets in untrusted text, has checked counterparts in `rpc.parser.vectors`.
"""

from collections.abc import Callable
from typing import Any, cast

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

Address = int

WORD_SIZE = 32

_INT64 = ir.IntType(64)
_BYTE = ir.IntType(8)
_WORD = ir.VectorType(_BYTE, WORD_SIZE)


def _define_intrinsic(arity: int, generate: Callable[..., Any]) -> Callable[..., int]:
    """Return a function of `arity` int64 values whose LLVM code is `generate(builder, *values)`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return generate(builder, *arguments)

    typing = types.int64(*[types.int64] * arity), generate_code
    # Numba reads the arity from the function's signature.
    declarations = [lambda _, a: typing, lambda _, a, b: typing, lambda _, a, b, c: typing]
    return cast(Callable[..., int], intrinsic(declarations[arity - 1]))


def _emit_load(builder: Any, address: Any, value_type: Any) -> Any:
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def _define_load(bit_count: int) -> Callable[..., int]:
    return _define_intrinsic(
        1, lambda builder, address: builder.zext(_emit_load(builder, address, ir.IntType(bit_count)), _INT64)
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


def _generate_folded_product(builder: Any, left: Any, right: Any) -> Any:
    wide = ir.IntType(128)
    product = builder.mul(builder.zext(left, wide), builder.zext(right, wide))
    return builder.xor(builder.trunc(product, _INT64), builder.trunc(builder.lshr(product, wide(64)), _INT64))


def _generate_difference_mask(builder: Any, left: Any, right: Any) -> Any:
    return builder.zext(builder.bitcast(builder.icmp_unsigned("!=", left, right), ir.IntType(32)), _INT64)


def _define_byte_search(byte: int) -> Callable[..., int]:
    return _define_intrinsic(
        1,
        lambda builder, address: _generate_difference_mask(
            builder, _emit_load(builder, address, _WORD), ir.Constant(_WORD, [byte] * WORD_SIZE)
        ),
    )


def _generate_hex(builder: Any, target: Any, source: Any) -> Any:
    def repeat(value: int, count: int) -> Any:
        return ir.Constant(ir.VectorType(_BYTE, count), [value] * count)

    octets = _emit_load(builder, source, ir.VectorType(_BYTE, 16))
    high, low = builder.lshr(octets, repeat(4, 16)), builder.and_(octets, repeat(15, 16))
    order = [index // 2 + index % 2 * 16 for index in range(32)]
    nibbles = builder.shuffle_vector(high, low, ir.Constant(ir.VectorType(ir.IntType(32), 32), order))
    is_letter = builder.icmp_signed(">", nibbles, repeat(9, 32))
    bases = builder.select(is_letter, repeat(ord("a") - 10, 32), repeat(ord("0"), 32))
    builder.store(builder.add(nibbles, bases), builder.inttoptr(target, _WORD.as_pointer()), align=1)
    return builder.add(target, _INT64(WORD_SIZE))


def _type_get_address(_: Any, array: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(context.make_array(array)(context, builder, arguments[0]).data, _INT64)

    return (types.int64(array), generate) if array.layout == "C" else None


def _type_view_array(_: Any, address: Any, length: Any, dtype: Any) -> Any:
    array_type = types.Array(dtype.dtype, 1, "C")

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array, size = context.make_array(array_type)(context, builder), _INT64(dtype.dtype.bitwidth // 8)
        data = builder.inttoptr(arguments[0], array.data.type)
        context.populate_array(
            array, data=data, shape=[arguments[1]], strides=[size], itemsize=size, meminfo=None
        )
        return array._getvalue()

    return array_type(types.int64, types.int64, dtype), generate


def emit_prefetch(builder: Any, address: Any) -> Any:
    function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    options = map(cgutils.int32_t, (0, 3, 1))  # For reading, into all cache levels, as data.
    builder.call(function, [builder.inttoptr(address, cgutils.voidptr_t), *options])
    return address


load8, load16, load32, load64 = map(_define_load, (8, 16, 32, 64))
"""(address) -> value, zero-extended."""
store8, store16, store32, store64 = map(_define_store, (8, 16, 32, 64))
"""(address, value) -> the address after it."""
copy_bytes = _define_intrinsic(3, _generate_copy)
"""(target, source, size) -> target + size."""
fill_bytes = _define_intrinsic(3, _generate_fill)
"""(target, byte, size) -> target + size."""
prefetch = _define_intrinsic(1, emit_prefetch)
find_nonzero_bytes = _define_byte_search(0)
"""(address) -> a mask in which bit i is set if byte i of the 32-byte word is not 0x00."""
find_non_ff_bytes = _define_byte_search(-1)
compare_words = _define_intrinsic(
    2,
    lambda builder, left, right: _generate_difference_mask(
        builder, _emit_load(builder, left, _WORD), _emit_load(builder, right, _WORD)
    ),
)
"""(address, address) -> 0 if the two 32-byte words are equal."""
get_address: Callable[[Any], Address] = intrinsic(_type_get_address)
"""(contiguous array) -> the address of its first element."""
view_array: Callable[[Address, int, Any], Any] = intrinsic(_type_view_array)
"""(address, length, dtype) -> a one-dimensional array over that memory."""
encode_16_bytes = _define_intrinsic(2, _generate_hex)
"""(target, source) -> the address after the 32 hex digits that it writes."""
load_big_endian = _define_intrinsic(
    1, lambda builder, address: builder.bswap(_emit_load(builder, address, _INT64))
)
swap_bytes = _define_intrinsic(1, lambda builder, value: builder.bswap(value))
count_leading_zeros = _define_intrinsic(1, lambda builder, value: builder.ctlz(value, cgutils.false_bit))
shift_right = _define_intrinsic(2, lambda builder, value, count: builder.lshr(value, count))
"""A logical shift."""
multiply_wrapping = _define_intrinsic(2, lambda builder, left, right: builder.mul(left, right))
multiply_folding = _define_intrinsic(2, _generate_folded_product)
"""The XOR of the two halves of the 128-bit product."""
add_wrapping = _define_intrinsic(2, lambda builder, left, right: builder.add(left, right))
count_set_bits = _define_intrinsic(1, lambda builder, value: builder.ctpop(value))
count_trailing_zeros = _define_intrinsic(1, lambda builder, value: builder.cttz(value, ir.IntType(1)(0)))
get_bit_length = _define_intrinsic(
    1, lambda builder, value: builder.sub(_INT64(64), builder.ctlz(value, ir.IntType(1)(0)))
)


allocate_pair = _define_intrinsic(
    2,
    lambda builder, *values: builder.ptrtoint(
        cgutils.alloca_once_value(builder, cgutils.pack_array(builder, values)), _INT64
    ),
)
"""(first, second) -> the address of the two int64s on the caller's stack, such as a `struct iovec`."""
