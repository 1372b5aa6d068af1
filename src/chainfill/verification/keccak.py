"""Keccak-256 of many messages at once, one in each lane of a vector. See journal/proving-blocks.md.

The permutation is generic LLVM vector code, which becomes SSE2, AVX2, AVX-512 or NEON.
"""

from collections.abc import Callable
from functools import reduce
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from chainfill.runtime.jit import inline_subroutine, subroutine
from chainfill.runtime.memory import Address, copy_bytes, fill_bytes, load8, load64, store8, store64

LANE_COUNT = 4
RATE = 136
"""The bytes that one permutation absorbs."""
JOB_SIZE = 24
"""A job is the address of a message, its size, and the address for its digest."""

_STATE_WORD_COUNT = 25
_VECTOR_SIZE = 8 * LANE_COUNT
_LANE_JOBS = _STATE_WORD_COUNT * _VECTOR_SIZE
_LANE_BLOCKS = _LANE_JOBS + LANE_COUNT * JOB_SIZE
SCRATCH_SIZE = _LANE_BLOCKS + LANE_COUNT * RATE
"""The state, then each lane's unfinished job, then each lane's padded last block."""

_INT32, _INT64 = ir.IntType(32), ir.IntType(64)
_VECTOR = ir.VectorType(_INT64, LANE_COUNT)


def _list_round_constants() -> list[int]:
    """FIPS 202, algorithms 5 and 6."""
    bits = [1, 0, 0, 0, 0, 0, 0, 0]
    while len(bits) < 7 * 24:
        bits.append(bits[-8] ^ bits[-4] ^ bits[-3] ^ bits[-2])
    return [sum(bits[7 * index + bit] << (1 << bit) - 1 for bit in range(7)) for index in range(24)]


def _list_word_moves() -> list[tuple[int, int, int]]:
    """Return the steps rho and pi as (source word, rotation, target word)."""
    moves, column, row, rotation = [(0, 0, 0)], 1, 0, 0
    for step in range(1, _STATE_WORD_COUNT):
        source, rotation = column + 5 * row, (rotation + step) % 64
        column, row = row, (2 * column + 3 * row) % 5
        moves.append((source, rotation, column + 5 * row))
    return moves


def _emit_round(builder: Any, words: list[Any], constant: Any) -> list[Any]:
    function_type = ir.FunctionType(_VECTOR, [_VECTOR] * 3)
    funnel_shift = cgutils.get_or_insert_function(
        builder.module, function_type, f"llvm.fshl.v{LANE_COUNT}i64"
    )

    def rotate_left(word: Any, bit_count: int) -> Any:
        return builder.call(funnel_shift, [word, word, _VECTOR([bit_count] * LANE_COUNT)])

    columns = [reduce(builder.xor, words[column::5]) for column in range(5)]
    effects = [builder.xor(columns[column - 1], rotate_left(columns[column - 4], 1)) for column in range(5)]
    moved = {
        target: rotate_left(builder.xor(words[source], effects[source % 5]), rotation)
        for source, rotation, target in _list_word_moves()
    }
    result = []
    for index in range(_STATE_WORD_COUNT):
        first, second = (moved[index - index % 5 + (index + step) % 5] for step in (1, 2))
        result.append(builder.xor(moved[index], builder.and_(builder.not_(first), second)))
    return [builder.xor(result[0], constant), *result[1:]]


def _type_absorb_blocks(_: Any, scratch: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        def get_pointer(address: Any, offset: int, value_type: Any) -> Any:
            return builder.inttoptr(builder.add(address, _INT64(offset)), value_type.as_pointer())

        def load_word(address: Any, offset: int) -> Any:
            return builder.load(get_pointer(address, offset, _INT64), align=1)

        def build_vector(values: list[Any]) -> Any:
            vector = _VECTOR(None)
            for lane, value in enumerate(values):
                vector = builder.insert_element(vector, value, _INT32(lane))
            return vector

        [scratch] = arguments
        blocks = [load_word(scratch, _LANE_JOBS + JOB_SIZE * lane) for lane in range(LANE_COUNT)]
        pointers = [get_pointer(scratch, _VECTOR_SIZE * index, _VECTOR) for index in range(_STATE_WORD_COUNT)]
        words = [builder.load(pointer, align=1) for pointer in pointers]
        for index in range(RATE // 8):
            message_words = build_vector([load_word(block, 8 * index) for block in blocks])
            words[index] = builder.xor(words[index], message_words)
        registers = [cgutils.alloca_once_value(builder, word) for word in words]
        constants = _list_round_constants()
        table = context.insert_unique_const(
            builder.module, "keccak_constants", ir.ArrayType(_INT64, len(constants))(constants)
        )
        with cgutils.for_range(builder, _INT64(len(constants))) as loop:
            constant = build_vector([builder.load(builder.gep(table, [_INT32(0), loop.index]))] * LANE_COUNT)
            words = _emit_round(builder, [builder.load(register) for register in registers], constant)
            for word, register in zip(words, registers, strict=True):
                builder.store(word, register)
        for register, pointer in zip(registers, pointers, strict=True):
            builder.store(builder.load(register), pointer, align=1)
        return context.get_dummy_value()

    return types.none(types.int64), generate


_absorb_blocks: Callable[[Address], None] = intrinsic(_type_absorb_blocks)
"""(scratch): add the `RATE` bytes at the start of each lane's job to its state, and permute."""


@inline_subroutine
def store_job(job: Address, start: Address, end: Address, digest: Address) -> Address:
    """Return the address of the next job."""
    return store64(store64(store64(job, start), end - start), digest)


@subroutine
def run_jobs(job: Address, jobs_end: Address, scratch: Address) -> None:
    """A lane takes the next job as soon as its own ends, so long messages should come first."""
    for lane in range(LANE_COUNT):
        idle_block = scratch + _LANE_BLOCKS + RATE * lane
        store_job(scratch + _LANE_JOBS + JOB_SIZE * lane, idle_block, idle_block - 1, 0)
    while True:
        is_running = False
        for lane in range(LANE_COUNT):
            lane_job = scratch + _LANE_JOBS + JOB_SIZE * lane
            if load64(lane_job + 8) < 0 and job < jobs_end:
                copy_bytes(lane_job, job, JOB_SIZE)
                job += JOB_SIZE
                for index in range(_STATE_WORD_COUNT):
                    store64(scratch + _VECTOR_SIZE * index + 8 * lane, 0)
            size = load64(lane_job + 8)
            is_running |= size >= 0
            if 0 <= size < RATE:
                block = scratch + _LANE_BLOCKS + RATE * lane
                fill_bytes(block, 0, RATE)
                store8(copy_bytes(block, load64(lane_job), size), 0x01)
                store8(block + RATE - 1, load8(block + RATE - 1) | 0x80)
                store64(lane_job, block)
        if not is_running:
            return
        _absorb_blocks(scratch)
        for lane in range(LANE_COUNT):
            lane_job = scratch + _LANE_JOBS + JOB_SIZE * lane
            size = load64(lane_job + 8)
            store64(lane_job + 8, size - RATE)
            if size >= RATE:
                store64(lane_job, load64(lane_job) + RATE)
            elif size >= 0:
                for index in range(4):
                    word = load64(scratch + _VECTOR_SIZE * index + 8 * lane)
                    store64(load64(lane_job + 16) + 8 * index, word)
