"""Memory access and vector operations for the log parser, as Numba intrinsics.

They emit generic LLVM vector code, which becomes SSE2, AVX2, AVX-512 or NEON for the CPU at hand. Each
one checks its own bounds, and gives a neutral result for an offset that is negative or too near the
end. The CPU must be little-endian.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from chainfill.runtime.memory import emit_prefetch

VECTOR_SIZE = 32

Span = tuple[int, int]
"""The address and size of an array's bytes. It is passed in two registers, where an array takes seven."""

_INT8, _INT16, _INT64 = ir.IntType(8), ir.IntType(16), ir.IntType(64)


class _Emitter:
    """Emits the body of one intrinsic. A failed bounds check leaves it with the result 0."""

    def __init__(self, builder: Any, result_type: Any) -> None:
        self.builder = builder
        self._result = cgutils.alloca_once(builder, result_type, zfill=True)
        self._end = builder.append_basic_block("end")

    def get_pointer(self, span: Any, offset: Any, value_type: Any, size: int) -> Any:
        """Check that `size` bytes at `offset` are inside `span`, and return their address."""
        builder = self.builder
        start, byte_count = cgutils.unpack_tuple(builder, span)
        # One unsigned comparison also rejects negative offsets; its limit is loop-invariant.
        limit = builder.sub(byte_count, _INT64(size - 1))
        limit = builder.select(builder.icmp_signed(">", limit, _INT64(0)), limit, _INT64(0))
        inside = builder.append_basic_block("inside")
        builder.cbranch(builder.icmp_unsigned("<", offset, limit), inside, self._end).set_weights([999, 1])
        builder.position_at_end(inside)
        address = builder.gep(builder.inttoptr(start, _INT8.as_pointer()), [offset])
        return builder.bitcast(address, value_type.as_pointer())

    def load_vector(self, span: Any, offset: Any, size: int) -> Any:
        return self.builder.load(self.get_pointer(span, offset, ir.VectorType(_INT8, size), size), align=1)

    def store_vector(self, span: Any, offset: Any, vector: Any) -> None:
        self.builder.store(vector, self.get_pointer(span, offset, vector.type, vector.type.count), align=1)

    def compare(self, vector: Any, operator: str, value: int) -> Any:
        return self.builder.icmp_unsigned(operator, vector, _broadcast_value(vector, value))

    def count_leading_true(self, flags: Any) -> Any:
        builder = self.builder
        bits = builder.not_(builder.bitcast(flags, ir.IntType(flags.type.count)))
        return builder.zext(builder.cttz(bits, cgutils.false_bit), _INT64)

    def decode_hex_digits(self, characters: Any) -> tuple[Any, Any]:
        """Return the bytes that pairs of `characters` encode, and a flag per character: is it a digit?"""
        builder = self.builder
        digits = builder.sub(characters, _broadcast_value(characters, ord("0")))
        lower_case = builder.or_(characters, _broadcast_value(characters, 0x20))
        letters = builder.sub(lower_case, _broadcast_value(characters, ord("a")))
        is_letter = self.compare(letters, "<", 6)
        nibbles = builder.select(is_letter, builder.add(letters, _broadcast_value(letters, 10)), digits)
        nibbles = builder.and_(nibbles, _broadcast_value(nibbles, 0x0F))
        byte_count = characters.type.count // 2
        pairs = builder.bitcast(nibbles, ir.VectorType(_INT16, byte_count))
        pairs = builder.or_(
            builder.shl(pairs, _broadcast_value(pairs, 4)), builder.lshr(pairs, _broadcast_value(pairs, 8))
        )
        is_digit = builder.or_(self.compare(digits, "<", 10), is_letter)
        return builder.trunc(pairs, ir.VectorType(_INT8, byte_count)), is_digit

    def are_all_true(self, flags: Any) -> Any:
        bits = self.builder.bitcast(flags, ir.IntType(flags.type.count))
        return self.builder.icmp_signed("==", bits, bits.type(-1))

    def finish(self, result: Any) -> Any:
        self.builder.store(result, self._result)
        self.builder.branch(self._end)
        self.builder.position_at_end(self._end)
        return self.builder.load(self._result)


def _broadcast_value(vector: Any, value: int) -> Any:
    return ir.Constant(vector.type, [value] * vector.type.count)


def _define_intrinsic(
    result_type: Any, argument_types: list[Any], emit: Callable[..., Any]
) -> tuple[Any, Any]:
    """Return the signature and code generator of an intrinsic whose integer arguments are all int64."""

    def generate(context: Any, builder: Any, signature: Any, arguments: list[Any]) -> Any:
        emitter = _Emitter(builder, context.get_value_type(result_type))
        return emitter.finish(emit(emitter, *arguments))

    kinds = [types.int64 if isinstance(kind, types.Integer) else kind for kind in argument_types]
    return result_type(*kinds), generate


def _type_get_span(_: Any, array: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: list[Any]) -> Any:
        fields = context.make_array(array)(context, builder, arguments[0])
        return cgutils.pack_array(builder, [builder.ptrtoint(fields.data, _INT64), fields.nitems])

    is_byte_array = array.layout == "C" and array.dtype == types.uint8
    return (types.UniTuple(types.int64, 2)(array), generate) if is_byte_array else None


def _type_prefetch_byte(_: Any, text: Any, offset: Any) -> Any:
    def emit(emitter: _Emitter, text: Any, offset: Any) -> Any:
        emit_prefetch(emitter.builder, emitter.builder.add(emitter.builder.extract_value(text, 0), offset))
        return cgutils.true_bit

    return _define_intrinsic(types.boolean, [text, offset], emit)


def _type_store_byte(_: Any, output: Any, offset: Any, value: Any) -> Any:
    def emit(emitter: _Emitter, output: Any, offset: Any, value: Any) -> Any:
        emitter.builder.store(
            emitter.builder.trunc(value, _INT8), emitter.get_pointer(output, offset, _INT8, 1)
        )
        return cgutils.true_bit

    return _define_intrinsic(types.boolean, [output, offset, value], emit)


def _type_load_byte(_: Any, text: Any, offset: Any) -> Any:
    def emit(emitter: _Emitter, text: Any, offset: Any) -> Any:
        return emitter.builder.zext(emitter.builder.load(emitter.get_pointer(text, offset, _INT8, 1)), _INT64)

    return _define_intrinsic(types.int64, [text, offset], emit)


def _type_load_word(_: Any, text: Any, offset: Any) -> Any:
    def emit(emitter: _Emitter, text: Any, offset: Any) -> Any:
        return emitter.builder.load(emitter.get_pointer(text, offset, _INT64, 8), align=1)

    return _define_intrinsic(types.int64, [text, offset], emit)


def _type_count_equal_bytes(_: Any, text: Any, left: Any, right: Any) -> Any:
    def emit(emitter: _Emitter, text: Any, left: Any, right: Any) -> Any:
        vectors = [emitter.load_vector(text, offset, VECTOR_SIZE) for offset in (left, right)]
        return emitter.count_leading_true(emitter.builder.icmp_unsigned("==", *vectors))

    return _define_intrinsic(types.int64, [text, left, right], emit)


def _type_count_plain_bytes(_: Any, text: Any, offset: Any) -> Any:
    def emit(emitter: _Emitter, text: Any, offset: Any) -> Any:
        vector = emitter.load_vector(text, offset, VECTOR_SIZE)
        is_plain = emitter.compare(vector, ">=", ord(" "))
        for character in b'"\\':
            is_plain = emitter.builder.and_(is_plain, emitter.compare(vector, "!=", character))
        return emitter.count_leading_true(is_plain)

    return _define_intrinsic(types.int64, [text, offset], emit)


def _type_decode_hex_number(_: Any, text: Any, offset: Any) -> Any:
    def emit(emitter: _Emitter, text: Any, offset: Any) -> Any:
        builder = emitter.builder
        decoded, is_digit = emitter.decode_hex_digits(emitter.load_vector(text, offset, 16))
        digit_count = emitter.count_leading_true(is_digit)
        shift = builder.and_(builder.mul(digit_count, _INT64(-4)), _INT64(63))
        value = builder.lshr(builder.bswap(builder.bitcast(decoded, _INT64)), shift)
        return cgutils.pack_array(builder, [digit_count, value])

    return _define_intrinsic(types.UniTuple(types.int64, 2), [text, offset], emit)


def _create_hex_decoder(byte_count: int) -> Callable[..., Any]:
    def emit(emitter: _Emitter, text: Any, offset: Any, output: Any, output_offset: Any) -> Any:
        builder = emitter.builder
        is_valid = cgutils.true_bit
        # A size that is no power of two takes two overlapping vectors.
        part_size = 1 << byte_count.bit_length() - 1
        for start in sorted({0, byte_count - part_size}):
            characters = emitter.load_vector(text, builder.add(offset, _INT64(2 * start)), 2 * part_size)
            decoded, is_digit = emitter.decode_hex_digits(characters)
            emitter.store_vector(output, builder.add(output_offset, _INT64(start)), decoded)
            is_valid = builder.and_(is_valid, emitter.are_all_true(is_digit))
        return is_valid

    def type_decode_hex(_: Any, text: Any, offset: Any, output: Any, output_offset: Any) -> Any:
        return _define_intrinsic(types.boolean, [text, offset, output, output_offset], emit)

    return type_decode_hex


def _type_clear_32_bytes(_: Any, output: Any, offset: Any) -> Any:
    def emit(emitter: _Emitter, output: Any, offset: Any) -> Any:
        emitter.store_vector(output, offset, ir.Constant(ir.VectorType(_INT8, 32), None))
        return cgutils.true_bit

    return _define_intrinsic(types.boolean, [output, offset], emit)


get_span: Callable[[Any], Span] = intrinsic(_type_get_span)
"""(array): the span of a contiguous uint8 array, which the kernel's caller must keep alive."""

prefetch_byte: Callable[[Span, int], bool] = intrinsic(_type_prefetch_byte)
"""(text, offset): start loading a cache line. A prefetch cannot fault, so it needs no bounds check."""

store_byte: Callable[[Span, int, int], bool] = intrinsic(_type_store_byte)
"""(output, offset, value): write one byte."""

load_byte: Callable[[Span, int], int] = intrinsic(_type_load_byte)
"""(text, offset): the byte there, or 0, which no JSON text contains."""

load_word: Callable[[Span, int], int] = intrinsic(_type_load_word)
"""(text, offset): the 8 bytes there, or 0."""

count_equal_bytes: Callable[[Span, int, int], int] = intrinsic(_type_count_equal_bytes)
"""(text, left, right): the length of the common prefix at two offsets, at most `VECTOR_SIZE`."""

count_plain_bytes: Callable[[Span, int], int] = intrinsic(_type_count_plain_bytes)
"""(text, offset): how many bytes precede a quote, backslash or control character, at most `VECTOR_SIZE`."""

decode_hex_number: Callable[[Span, int], tuple[int, int]] = intrinsic(_type_decode_hex_number)
"""(text, offset): the number of hex digits there, at most 16, and their value if there are any."""

decode_20_bytes: Callable[[Span, int, Span, int], bool] = intrinsic(_create_hex_decoder(20))
"""(text, offset, output, output_offset): decode 40 hex digits. False leaves the output bytes undefined."""

decode_32_bytes: Callable[[Span, int, Span, int], bool] = intrinsic(_create_hex_decoder(32))
"""Like `decode_20_bytes`, for 64 hex digits."""

clear_32_bytes: Callable[[Span, int], bool] = intrinsic(_type_clear_32_bytes)
"""(output, offset): write 32 zero bytes."""
