"""A header's `receiptsRoot`: the Merkle Patricia trie of its type 2 receipts, keyed by their RLP index."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.blooms import compute_blooms
from chainfill.simulator.columns import LogColumns
from chainfill.simulator.keccak import compute_keccak
from chainfill.simulator.primitives import kernel

STRING, LIST = 0x80, 0xC0
RECEIPT_TYPE = 2
MAX_RECEIPT_BYTES = 300
MAX_LOG_BYTES = 200
"""Without a receipt's logs, and without a log's data."""
GAS_PER_TRANSACTION = 120_000
MAX_KEY_NIBBLES = 8
MAX_BRANCH_BYTES = 600


class ReceiptColumns(NamedTuple):
    logs: LogColumns
    transactions: NDArray[np.int64]
    """Their indexes, which also determine the cumulative gas."""
    offsets: NDArray[np.int64]
    """The first row in `logs` of each, and the end."""
    reverted_transaction: int
    """-1 if there is none."""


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
def _store_receipt(
    output: NDArray[np.uint8], end: int, receipts: ReceiptColumns, bloom: NDArray[np.uint8], index: int
) -> int:
    position, transaction = end, receipts.transactions[index]
    for row in range(receipts.offsets[index + 1] - 1, receipts.offsets[index] - 1, -1):
        position = _store_log(output, position, receipts.logs, row)
    position = _store_string(output, _store_prefix(output, position, LIST, end - position), bloom)
    position = _store_integer(output, position, GAS_PER_TRANSACTION * (transaction + 1))
    position = _store_integer(output, position, int(transaction != receipts.reverted_transaction))
    position = _store_prefix(output, position, LIST, end - position) - 1
    output[position] = RECEIPT_TYPE
    return position


@kernel
def _store_path(output: NDArray[np.uint8], end: int, nibbles: NDArray[np.uint8], is_leaf: bool) -> int:
    position, is_odd = end, len(nibbles) % 2
    for index in range(len(nibbles) - 2, -1, -2):
        position -= 1
        output[position] = 16 * nibbles[index] + nibbles[index + 1]
    position -= 1
    output[position] = 16 * (2 * is_leaf + is_odd) + (nibbles[0] if is_odd else 0)
    return position if len(nibbles) < 2 else _store_prefix(output, position, STRING, end - position)


@kernel
def _list_keys(count: int) -> tuple[NDArray[np.int64], NDArray[np.uint8], NDArray[np.int64]]:
    """Return the indexes in the order of their RLP, its nibbles, and their numbers."""
    indexes = np.arange(count)
    indexes[: min(count, STRING)] = np.roll(indexes[: min(count, STRING)], -1)
    keys, lengths = np.zeros((count, MAX_KEY_NIBBLES), np.uint8), np.empty(count, np.int64)
    encoded = np.empty(MAX_KEY_NIBBLES // 2, np.uint8)
    for row in range(count):
        key = encoded[_store_integer(encoded, len(encoded), indexes[row]) :]
        lengths[row] = 2 * len(key)
        for offset in range(len(key)):
            keys[row, 2 * offset], keys[row, 2 * offset + 1] = key[offset] // 16, key[offset] % 16
    return indexes, keys, lengths


@kernel
def _list_nodes(keys: NDArray[np.uint8]) -> NDArray[np.int64]:
    """Return each node's first key, end of keys, depth, first child and end of children, parents first."""
    nodes, count, index = np.zeros((3 * len(keys), 5), np.int64), 1, 0
    nodes[0, 1] = len(keys)
    while index < count:
        first, stop, depth, _, _ = nodes[index]
        nodes[index, 3], shared_depth = count, depth
        while stop - first > 1 and keys[first, shared_depth] == keys[stop - 1, shared_depth]:
            shared_depth += 1
        for row in range(first, stop if stop - first > 1 else first):
            if row == first or keys[row, depth] != keys[row - 1, depth]:
                nodes[count, 0], nodes[count, 2] = row, max(shared_depth, depth + 1)
                count += 1
            nodes[count - 1, 1] = row + 1
        nodes[index, 4] = count
        index += 1
    return nodes[:count]


@kernel
def _hash_trie(receipts: ReceiptColumns, blooms: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """A receipt exceeds 32 bytes, so no node is inlined."""
    indexes, keys, lengths = _list_keys(len(blooms))
    nodes, logs = _list_nodes(keys), receipts.logs
    end = MAX_BRANCH_BYTES + MAX_RECEIPT_BYTES + MAX_LOG_BYTES * len(logs.address) + len(logs.data)
    output, hashes = np.empty(end, np.uint8), np.empty((len(nodes), 32), np.uint8)
    for node in range(len(nodes) - 1, -1, -1):
        first, _, depth, first_child, stop_child = nodes[node]
        if first_child == stop_child:
            position = _store_receipt(output, end, receipts, blooms[indexes[first]], indexes[first])
            position = _store_prefix(output, position, STRING, end - position)
            position = _store_path(output, position, keys[first, depth : lengths[first]], True)
        elif first_child + 1 == stop_child:
            position = _store_string(output, end, hashes[first_child])
            position = _store_path(output, position, keys[first, depth : nodes[first_child, 2]], False)
        else:
            position, child = end, stop_child - 1
            for nibble in range(16, -1, -1):
                is_child = child >= first_child and keys[nodes[child, 0], depth] == nibble
                position = _store_string(output, position, hashes[max(child, 0), : 32 * is_child])
                child -= is_child
        hashes[node] = compute_keccak(output[_store_prefix(output, position, LIST, end - position) :])
    return hashes[0]  # type: ignore[no-any-return]


def compute_root(receipts: ReceiptColumns) -> bytes:
    if not len(receipts.transactions):
        return compute_keccak(np.array([STRING], np.uint8)).tobytes()
    return _hash_trie(receipts, compute_blooms(receipts.logs, receipts.offsets)).tobytes()
