"""A header's `receiptsRoot`: the Merkle Patricia trie of its type 2 receipts, keyed by their RLP index."""

from collections.abc import Sequence
from itertools import groupby, pairwise
from os.path import commonprefix

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.blooms import compute_bloom
from chainfill.simulator.columns import LogColumns
from chainfill.simulator.keccak import hash_bytes
from chainfill.simulator.primitives import kernel

STRING, LIST = 0x80, 0xC0
RECEIPT_TYPE = 2
MAX_RECEIPT_BYTES = 300
MAX_LOG_BYTES = 200
"""Without a receipt's logs, and without a log's data."""


@kernel
def _store_prefix(output: NDArray[np.uint8], position: int, kind: int, size: int) -> int:
    """Store the RLP prefix of `size` bytes so that it ends at `position`, and return its start."""
    end = position
    while size > 55 and size >> 8 * (end - position):
        output[position - 1] = size >> 8 * (end - position) & 0xFF
        position -= 1
    output[position - 1] = kind + (size if size <= 55 else 55 + end - position)
    return position - 1


@kernel
def _store_string(output: NDArray[np.uint8], position: int, value: NDArray[np.uint8]) -> int:
    """No simulated `value` is a single byte, which RLP would store without a prefix."""
    output[position - len(value) : position] = value
    return _store_prefix(output, position - len(value), STRING, len(value))


@kernel
def _store_integer(output: NDArray[np.uint8], position: int, value: int) -> int:
    end = position
    while value >> 8 * (end - position):
        output[position - 1] = value >> 8 * (end - position) & 0xFF
        position -= 1
    return position if 0 < value < STRING else _store_prefix(output, position, STRING, end - position)


@kernel
def _store_log(output: NDArray[np.uint8], end: int, logs: LogColumns, row: int) -> int:
    data = logs.data[logs.data_offsets[row] : logs.data_offsets[row + 1]]
    position = topics_end = _store_string(output, end, data)
    for topic in range(np.int64(logs.topic_count[row]) - 1, -1, -1):
        position = _store_string(output, position, logs.topics[row, topic])
    position = _store_prefix(output, position, LIST, topics_end - position)
    position = _store_string(output, position, logs.address[row])
    return _store_prefix(output, position, LIST, end - position)


@kernel
def _encode_receipts(
    logs: LogColumns, receipts: NDArray[np.int64]
) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """Return the encodings and their offsets. They are written backwards, so each size is known."""
    size = MAX_RECEIPT_BYTES * len(receipts) + MAX_LOG_BYTES * len(logs.address) + len(logs.data)
    output, offsets = np.empty(size, np.uint8), np.full(len(receipts) + 1, size, np.int64)
    for index in range(len(receipts) - 1, -1, -1):
        status, cumulative_gas, start, stop = receipts[index]
        position = end = offsets[index + 1]
        for row in range(stop - 1, start - 1, -1):
            position = _store_log(output, position, logs, row)
        position = _store_prefix(output, position, LIST, end - position)
        position = _store_string(output, position, compute_bloom(logs, start, stop))
        position = _store_integer(output, _store_integer(output, position, cumulative_gas), status)
        offsets[index] = _store_prefix(output, position, LIST, end - position) - 1
        output[offsets[index]] = RECEIPT_TYPE
    return output, offsets


def _pack_integer(value: int) -> bytes:
    return value.to_bytes((value.bit_length() + 7) // 8)


def _encode_item(payload: bytes, kind: int = STRING) -> bytes:
    if kind == STRING and len(payload) == 1 and payload[0] < STRING:
        return payload
    if len(payload) <= 55:
        return bytes([kind + len(payload)]) + payload
    size = _pack_integer(len(payload))
    return bytes([kind + 55 + len(size)]) + size + payload


def _encode_path(nibbles: str, is_leaf: bool) -> bytes:
    is_odd = len(nibbles) % 2
    return _encode_item(bytes.fromhex(f"{2 * is_leaf + is_odd}{'' if is_odd else 0}{nibbles}"))


def _hash_node(items: Sequence[tuple[str, bytes]], depth: int) -> bytes:
    """`items` are sorted by their hex keys. A receipt exceeds 32 bytes, so no node is inlined."""
    if len(items) == 1:
        fields = [_encode_path(items[0][0][depth:], True), _encode_item(items[0][1])]
    elif shared := commonprefix([items[0][0][depth:], items[-1][0][depth:]]):  # noqa: RUF071
        fields = [_encode_path(shared, False), _encode_item(_hash_node(items, depth + len(shared)))]
    else:
        fields = [_encode_item(b"")] * 17
        for nibble, group in groupby(items, lambda item: item[0][depth]):
            fields[int(nibble, 16)] = _encode_item(_hash_node(list(group), depth + 1))
    return hash_bytes(_encode_item(b"".join(fields), LIST))


def compute_root(logs: LogColumns, receipts: Sequence[tuple[int, int, int, int]]) -> bytes:
    """A receipt is its status, its cumulative gas, and the start and the stop of its rows in `logs`."""
    output, offsets = _encode_receipts(logs, np.array(receipts, np.int64).reshape(-1, 4))
    items = sorted(
        (_encode_item(_pack_integer(index)).hex(), output[start:stop].tobytes())
        for index, (start, stop) in enumerate(pairwise(offsets.tolist()))
    )
    return _hash_node(items, 0) if items else hash_bytes(_encode_item(b""))
