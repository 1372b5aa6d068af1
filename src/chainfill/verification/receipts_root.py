"""Computes the `receiptsRoot` and the blooms of receipts.

RLP is written backwards, since a prefix depends on the size of what follows it: each `_prepend` function
takes the start of what has been written, and returns the new start. Every node of this trie is longer
than a hash, so none is embedded in its parent.
"""

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import MAX_TOPIC_COUNT, columns
from chainfill.rpc.parser import receipts as fields
from chainfill.rpc.parser.receipts import Receipts
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import (
    Address,
    copy_bytes,
    count_leading_zeros,
    get_address,
    load8,
    load64,
    store8,
)
from chainfill.verification.keccak import JOB_SIZE, SCRATCH_SIZE, run_jobs, store_job

EMPTY_ROOT = bytes.fromhex("56e81f171bcc55a6ff8345e692c0f86e5b48e01b996cadc001622fb5e363b421")
ARBITRUM_CLASSIC_TYPE = 0x78
CELO_DYNAMIC_FEE_TYPE = 0x7B
MAX_RECEIPT_COUNT = 1 << 24
"""The key of a receipt, the RLP of its index, then has at most `_KEY_NIBBLES`."""

_KEY_NIBBLES = 8
_STRING, _LIST = 0x80, 0xC0
_MAX_RECEIPT_SIZE = 400
_MAX_LOG_SIZE = 21 + 33 * MAX_TOPIC_COUNT + 3 * 9
"""Both are upper bounds for the encoding, without the logs and without the data."""
_LONG_RECEIPT_SIZE = 4096
_KEY, _SHARED_NIBBLES, _BRANCH_DEPTH, _HASH = range(4)
"""A subtree's first key, the prefix that it shares with the next subtree, and its top node."""
_NODE_LENGTH = _HASH + 4


def compute_receipts_root(receipts: Receipts) -> bytes:
    """The table decides the encoding: a receipt without `STATUS` has its `STATE_ROOT` instead, and one with
    `DEPOSIT_VERSION` has the fields of an OP deposit. Raises `ValueError` if it does not fit the logs.
    """
    table, logs = receipts.table, receipts.logs
    if not (count := len(table)):
        return EMPTY_ROOT
    size = count * (_MAX_RECEIPT_SIZE + JOB_SIZE) + len(logs) * _MAX_LOG_SIZE + logs.data_size
    nodes = np.empty((count, _NODE_LENGTH), np.int64)
    if not _hash_trie(table, logs.descriptor, nodes, np.empty(SCRATCH_SIZE + size, np.uint8)):
        raise ValueError(f"a table of {count} receipts does not fit its {len(logs)} logs")
    return nodes[0, _HASH:].tobytes()


def compute_blooms(receipts: Receipts) -> NDArray[np.int64]:
    """Return the bloom of each receipt's logs, as the table has it. Raises `ValueError` like the above."""
    table, logs = receipts.table, receipts.logs
    blooms = np.zeros((len(table), 32), np.int64)
    work = np.empty(SCRATCH_SIZE + len(logs) * (1 + MAX_TOPIC_COUNT) * (JOB_SIZE + 32), np.uint8)
    if not _set_bloom_bits(table, logs.descriptor, blooms, work):
        raise ValueError(f"a table of {len(table)} receipts does not fit its {len(logs)} logs")
    return blooms


@inline_subroutine
def locate_value(logs: Address, column: int, size: int, row: int) -> Address:
    """`logs` is the address of a descriptor, and `size` that of a value in `column`."""
    return load64(logs + 8 * column) + size * (load64(logs + 8 * columns.FIRST_ROW) + row)


@subroutine
def is_well_formed(table: NDArray[np.int64], logs: Address) -> bool:
    """Check all that the unchecked memory accesses of a kernel rely on."""
    if table.shape[1] != fields.ROW_LENGTH or len(table) > MAX_RECEIPT_COUNT:
        return False
    log_count = remaining_count = load64(logs + 8 * columns.ROW_COUNT)
    for row in range(len(table)):
        if not 0 <= table[row, fields.LOG_COUNT] <= remaining_count:
            return False
        remaining_count -= table[row, fields.LOG_COUNT]
    for row in range(log_count):
        offset = locate_value(logs, columns.DATA_OFFSETS, 8, row)
        topic_count = load8(locate_value(logs, columns.TOPIC_COUNT, 1, row))
        if topic_count > MAX_TOPIC_COUNT or not 0 <= load64(offset) <= load64(offset + 8):
            return False
    return remaining_count == 0


@inline_subroutine
def _prepend_byte(start: Address, value: int) -> Address:
    store8(start - 1, value)
    return start - 1


@inline_subroutine
def _prepend_digits(start: Address, value: int) -> Address:
    while value > 0:
        start = _prepend_byte(start, value)
        value >>= 8
    return start


@subroutine
def _prepend_prefix(start: Address, end: Address, kind: int) -> Address:
    """Turn the bytes from `start` to `end` into a `_STRING` or a `_LIST`."""
    size = end - start
    if kind == _STRING and size == 1 and load8(start) < _STRING:
        return start
    if size < 56:
        return _prepend_byte(start, kind + size)
    digits = _prepend_digits(start, size)
    return _prepend_byte(digits, kind + 55 + start - digits)


@inline_subroutine
def _prepend_string(start: Address, source: Address, size: int) -> Address:
    copy_bytes(start - size, source, size)
    return _prepend_prefix(start - size, start, _STRING)


@subroutine
def _prepend_integer(start: Address, value: int) -> Address:
    return _prepend_prefix(_prepend_digits(start, value), start, _STRING)


@subroutine
def _prepend_path(start: Address, key: int, first_nibble: int, end_nibble: int, is_leaf: bool) -> Address:
    """Write those nibbles of `key` in hex-prefix form."""
    count = end_nibble - first_nibble
    path = key >> 4 * (_KEY_NIBBLES - end_nibble) & (1 << 4 * count) - 1
    size = count // 2 + 1
    path |= (2 * is_leaf + count % 2) << 8 * size - 4
    for index in range(size):
        store8(start - 1 - index, path >> 8 * index)
    return _prepend_prefix(start - size, start, _STRING)


@inline_subroutine
def _prepend_log(end: Address, logs: Address, row: int) -> Address:
    offset = locate_value(logs, columns.DATA_OFFSETS, 8, row)
    data = load64(logs + 8 * columns.DATA) + load64(offset)
    start = topics_end = _prepend_string(end, data, load64(offset + 8) - load64(offset))
    topics = locate_value(logs, columns.TOPICS, 32 * MAX_TOPIC_COUNT, row)
    for index in range(load8(locate_value(logs, columns.TOPIC_COUNT, 1, row)) - 1, -1, -1):
        start = _prepend_string(start, topics + 32 * index, 32)
    start = _prepend_prefix(start, topics_end, _LIST)
    start = _prepend_string(start, locate_value(logs, columns.ADDRESS, 20, row), 20)
    return _prepend_prefix(start, end, _LIST)


@inline_subroutine
def _prepend_receipt(end: Address, receipt: Address, logs: Address, first_log: int) -> Address:
    start, receipt_type = end, load64(receipt + 8 * fields.TYPE)
    if load64(receipt + 8 * fields.DEPOSIT_VERSION) >= 0:
        start = _prepend_integer(start, load64(receipt + 8 * fields.DEPOSIT_VERSION))
        start = _prepend_integer(start, load64(receipt + 8 * fields.DEPOSIT_NONCE))
    elif receipt_type == CELO_DYNAMIC_FEE_TYPE and load64(receipt + 8 * fields.BASE_FEE) >= 0:
        start = _prepend_integer(start, load64(receipt + 8 * fields.BASE_FEE))
    logs_end = start
    for index in range(load64(receipt + 8 * fields.LOG_COUNT) - 1, -1, -1):
        start = _prepend_log(start, logs, first_log + index)
    start = _prepend_prefix(start, logs_end, _LIST)
    start = _prepend_string(start, receipt + 8 * fields.BLOOM, 256)
    start = _prepend_integer(start, load64(receipt + 8 * fields.CUMULATIVE_GAS))
    if receipt_type == ARBITRUM_CLASSIC_TYPE:  # It has no type prefix, and a zero byte as its state root.
        return _prepend_prefix(_prepend_byte(start, 0), end, _LIST)
    if load64(receipt + 8 * fields.STATUS) >= 0:
        start = _prepend_integer(start, load64(receipt + 8 * fields.STATUS))
    else:
        start = _prepend_string(start, receipt + 8 * fields.STATE_ROOT, 32)
    start = _prepend_prefix(start, end, _LIST)
    return _prepend_byte(start, receipt_type) if receipt_type > 0 else start


@inline_subroutine
def _locate_leaf(index: int, count: int) -> int:
    """The key of index 0 is 0x80, which sorts after those of 1 to 127."""
    return min(count, 0x80) - 1 if index == 0 else index - (index < 0x80)


@inline_subroutine
def _encode_key(index: int) -> tuple[int, int]:
    """Return the RLP of `index`, padded with zeros to `_KEY_NIBBLES`, and the nibbles without padding."""
    size = (71 - count_leading_zeros(index)) // 8
    key, nibble_count = (_STRING + size) << 8 * size | index, 2 + 2 * size
    if 0 < index < _STRING:
        key, nibble_count = index, 2
    return key << 4 * (_KEY_NIBBLES - nibble_count), nibble_count


@inline_subroutine
def _get_depth(nodes: NDArray[np.int64], index: int) -> int:
    """Return the nibbles that lead to the subtree at `index`."""
    return 1 + int(max(nodes[index, _SHARED_NIBBLES], nodes[index - 1, _SHARED_NIBBLES] if index else -1))


@inline_subroutine
def _locate_hash(nodes: NDArray[np.int64], index: int) -> Address:
    return get_address(nodes) + 8 * (_NODE_LENGTH * index + _HASH)


@subroutine
def _hash_leaves(
    table: NDArray[np.int64], logs: Address, nodes: NDArray[np.int64], work: Address, end: Address
) -> None:
    count = len(table)
    for index in range(count):
        nodes[_locate_leaf(index, count), _KEY] = _encode_key(index)[0]
    for index in range(count - 1):
        difference = nodes[index, _KEY] ^ nodes[index + 1, _KEY]
        nodes[index, _SHARED_NIBBLES] = count_leading_zeros(difference) // 4 - (16 - _KEY_NIBBLES)
    nodes[count - 1, _SHARED_NIBBLES] = -1
    jobs = long_job = work + SCRATCH_SIZE
    short_job = jobs_end = jobs + JOB_SIZE * count
    first_log = 0
    for index in range(count):
        start = _prepend_receipt(end, get_address(table) + 8 * fields.ROW_LENGTH * index, logs, first_log)
        first_log += table[index, fields.LOG_COUNT]
        leaf = _locate_leaf(index, count)
        key, nibble_count = _encode_key(index)
        start = _prepend_path(
            _prepend_prefix(start, end, _STRING), key, _get_depth(nodes, leaf), nibble_count, True
        )
        start = _prepend_prefix(start, end, _LIST)
        if end - start >= _LONG_RECEIPT_SIZE:
            long_job = store_job(long_job, start, end, _locate_hash(nodes, leaf))
        else:
            short_job -= JOB_SIZE
            store_job(short_job, start, end, _locate_hash(nodes, leaf))
        end = start
    run_jobs(jobs, jobs_end, work)


@subroutine
def _hash_branches(nodes: NDArray[np.int64], count: int, depth: int, work: Address, end: Address) -> int:
    """Replace each run of the first `count` subtrees that share `depth` nibbles. Return the new count."""
    job = jobs = work + SCRATCH_SIZE
    first = new_count = 0
    while first < count:
        last = first
        while nodes[last, _SHARED_NIBBLES] == depth:
            last += 1
        if last > first:
            start, child = _prepend_byte(end, _STRING), last
            for nibble in range(15, -1, -1):
                if child >= first and nodes[child, _KEY] >> 4 * (_KEY_NIBBLES - 1 - depth) & 15 == nibble:
                    start = _prepend_string(start, _locate_hash(nodes, child), 32)
                    child -= 1
                else:
                    start = _prepend_byte(start, _STRING)
            start = _prepend_prefix(start, end, _LIST)
            job, end = store_job(job, start, end, _locate_hash(nodes, new_count)), start
        for column in range(_NODE_LENGTH):
            nodes[new_count, column] = nodes[last, column]
        nodes[new_count, _BRANCH_DEPTH] = depth if last > first else -1
        first, new_count = last + 1, new_count + 1
    run_jobs(jobs, job, work)
    job = jobs
    for index in range(new_count):
        if nodes[index, _BRANCH_DEPTH] > _get_depth(nodes, index):  # An extension leads to the branch.
            start = _prepend_string(end, _locate_hash(nodes, index), 32)
            start = _prepend_path(start, nodes[index, _KEY], _get_depth(nodes, index), depth, False)
            start = _prepend_prefix(start, end, _LIST)
            job, end = store_job(job, start, end, _locate_hash(nodes, index)), start
    run_jobs(jobs, job, work)
    return new_count


@kernel
def _hash_trie(
    table: NDArray[np.int64], logs: bytes, nodes: NDArray[np.int64], work: NDArray[np.uint8]
) -> bool:
    if not is_well_formed(table, get_address(logs)):
        return False
    end = get_address(work) + len(work)
    _hash_leaves(table, get_address(logs), nodes, get_address(work), end)
    count = len(table)
    for depth in range(_KEY_NIBBLES - 1, -1, -1):
        count = _hash_branches(nodes, count, depth, get_address(work), end)
    return True


@kernel
def _set_bloom_bits(
    table: NDArray[np.int64], descriptor: bytes, blooms: NDArray[np.int64], work: NDArray[np.uint8]
) -> bool:
    logs = get_address(descriptor)
    if not is_well_formed(table, logs):
        return False
    job = jobs = get_address(work) + SCRATCH_SIZE
    digest = digests_end = get_address(work) + len(work)
    for row in range(load64(logs + 8 * columns.ROW_COUNT)):
        value, size = locate_value(logs, columns.ADDRESS, 20, row), 20
        for index in range(1 + load8(locate_value(logs, columns.TOPIC_COUNT, 1, row))):
            digest -= 32
            job = store_job(job, value, value + size, digest)
            value, size = locate_value(logs, columns.TOPICS, 32 * MAX_TOPIC_COUNT, row) + 32 * index, 32
    run_jobs(jobs, job, get_address(work))
    digest, row = digests_end, 0
    for receipt in range(len(table)):
        for _ in range(table[receipt, fields.LOG_COUNT]):
            for _ in range(1 + load8(locate_value(logs, columns.TOPIC_COUNT, 1, row))):
                digest -= 32
                for offset in range(0, 6, 2):
                    bit = (load8(digest + offset) << 8 | load8(digest + offset + 1)) & 2047
                    byte = get_address(blooms) + 256 * receipt + 255 - bit // 8
                    store8(byte, load8(byte) | 1 << bit % 8)
            row += 1
    return True
