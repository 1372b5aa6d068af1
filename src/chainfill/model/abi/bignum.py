"""Integer tokens as an Arrow array of DuckDB's arbitrary-precision BIGNUM type.

A value is a 3-byte header (a set top bit and the byte count), then the absolute value in as few
big-endian bytes as possible. A negative value has all bits inverted.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.abi.decoder import Bytes, Integers
from chainfill.model.abi.text import read_magnitude
from chainfill.model.abi.types import WORD_SIZE
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import count_leading_zeros, get_address, store64, swap_bytes

BIGNUM = pa.opaque(pa.binary(), "bignum", "DuckDB")
_HEADER_SIZE = 3


def build_bignum_array(words: Bytes, token_indexes: Integers, signed: bool) -> pa.Array:
    values = np.empty(len(token_indexes) * (_HEADER_SIZE + WORD_SIZE) + 8, np.uint8)
    offsets = np.zeros(len(token_indexes) + 1, np.int32)
    _write_bignums(values, offsets, words, token_indexes, signed)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(values[: offsets[-1]])]
    return pa.Array.from_buffers(BIGNUM, len(token_indexes), buffers)


@kernel
def _write_bignums(
    values: Bytes, offsets: NDArray[np.int32], words: Bytes, token_indexes: Integers, signed: bool
) -> None:
    output = get_address(values)
    for index in range(len(token_indexes)):
        number = read_magnitude(get_address(words) + token_indexes[index] * WORD_SIZE, signed)
        sign = number[0]
        first = 1 if number[1] else 2 if number[2] else 3 if number[3] else 4
        zero_count = count_leading_zeros(number[first] | 1) >> 3
        size = 8 * (5 - first) - zero_count
        store64(output, (0x80 | size << 16) ^ sign)
        output += _HEADER_SIZE
        for limb in range(first, 5):
            store64(output, swap_bytes(number[limb] << 8 * zero_count) ^ sign)
            output += 8 - zero_count
            zero_count = 0
        offsets[index + 1] = output - get_address(values)
