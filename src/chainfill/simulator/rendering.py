"""Renders the long JSON arrays: logs, with geth's key order, receipts, and a block's transaction hashes."""

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.columns import (
    BLOCK_SLOT,
    CHUNK_DATA_BYTES,
    CHUNK_ROWS,
    LogColumns,
    allocate_columns,
    compute_address,
    compute_hash,
    compute_router,
    compute_sender,
    count_data_bytes,
    fill_columns,
    store_words,
)
from chainfill.simulator.generator import BRANCH, Rows
from chainfill.simulator.primitives import (
    get_address,
    get_bit_length,
    inline_kernel,
    kernel,
    store_byte,
    store_hex,
    store_text,
)
from chainfill.simulator.receipts_root import GAS_PER_TRANSACTION, ReceiptColumns
from chainfill.simulator.timeline import ORPHAN_BRANCH
from chainfill.simulator.timestamps import Schedule

TIMESTAMP_FORMS = ("hex", "number", "zero", "absent")
MAX_BYTES_WITHOUT_DATA = 720
MAX_BYTES_WITHOUT_LOGS = 1_100


@inline_kernel
def _store_quantity(position: int, value: int) -> int:
    for shift in range((get_bit_length(value | 1) - 1) & ~3, -4, -4):
        digit = (value >> shift) & 15
        position = store_byte(position, digit + (87 if digit > 9 else 48))
    return position


@inline_kernel
def _store_timestamp(position: int, timestamp: int, form: int) -> int:
    if form == 0:
        position = _store_quantity(store_text(position, ',"blockTimestamp":"0x'), timestamp)
        return store_text(position, '"')
    if form == 1:
        position = store_text(position, ',"blockTimestamp":')
        for offset in range(9, -1, -1):  # Every simulated timestamp has 10 digits.
            store_byte(position + offset, 48 + timestamp % 10)
            timestamp //= 10
        return position + 10
    if form == 2:
        return store_text(position, ',"blockTimestamp":"0x0"')
    return position


@kernel
def _store_logs(position: int, logs: LogColumns, start: int, removed: NDArray[np.bool_], form: int) -> int:
    """Store `len(removed)` logs from row `start` on, each followed by a comma."""
    block_hashes, transaction_hashes = get_address(logs.block_hash), get_address(logs.transaction_hash)
    addresses, topics, data = get_address(logs.address), get_address(logs.topics), get_address(logs.data)
    for index in range(start, start + len(removed)):
        position = store_hex(store_text(position, '{"address":"0x'), addresses + 20 * index, 20)
        position = store_hex(store_text(position, '","topics":["0x'), topics + 128 * index, 32)
        for topic in range(1, logs.topic_count[index]):
            position = store_hex(store_text(position, '","0x'), topics + 128 * index + 32 * topic, 32)
        position = store_text(position, '"],"data":"0x')
        for offset in range(logs.data_offsets[index], logs.data_offsets[index + 1], 32):
            position = store_hex(position, data + offset, 32)
        position = _store_quantity(store_text(position, '","blockNumber":"0x'), logs.block_number[index])
        position = store_text(position, '","transactionHash":"0x')
        position = store_hex(position, transaction_hashes + 32 * index, 32)
        position = store_text(position, '","transactionIndex":"0x')
        position = _store_quantity(position, np.int64(logs.transaction_index[index]))  # type: ignore[arg-type]
        position = store_hex(store_text(position, '","blockHash":"0x'), block_hashes + 32 * index, 32)
        position = _store_timestamp(store_text(position, '"'), logs.block_timestamp[index], form)
        position = store_text(position, ',"logIndex":"0x')
        position = _store_quantity(position, np.int64(logs.log_index[index]))  # type: ignore[arg-type]
        if removed[index - start]:
            position = store_text(position, '","removed":true},')
        else:
            position = store_text(position, '","removed":false},')
    return position


@kernel
def _render_array(
    seed: int,
    schedule: Schedule,
    rows: Rows,
    removed: NDArray[np.bool_],
    form: int,
    output: NDArray[np.uint8],
) -> int:
    logs = allocate_columns(CHUNK_ROWS, CHUNK_DATA_BYTES)
    position = store_text(get_address(output), "[")
    for start in range(0, len(rows), CHUNK_ROWS):
        fill_columns(seed, schedule, rows[start : start + CHUNK_ROWS], logs)
        position = _store_logs(position, logs, 0, removed[start : start + CHUNK_ROWS], form)
    return store_text(position - (len(rows) > 0), "]") - get_address(output)


def render_logs(seed: int, schedule: Schedule, rows: Rows, timestamp_form: str) -> memoryview:
    """The logs of `ORPHAN_BRANCH` are marked as removed."""
    output = np.empty(2 + MAX_BYTES_WITHOUT_DATA * len(rows) + 2 * count_data_bytes(rows), np.uint8)
    removed = rows[:, BRANCH] == ORPHAN_BRANCH
    return output.data[
        : _render_array(seed, schedule, rows, removed, TIMESTAMP_FORMS.index(timestamp_form), output)
    ]


@kernel
def render_transaction_hashes(seed: int, branch: int, block: int, count: int) -> NDArray[np.uint8]:
    output = np.empty(2 + 69 * count + 32, np.uint8)
    scratch = get_address(output) + len(output) - 32
    position = store_text(get_address(output), "[")
    for index in range(count):
        store_words(scratch, compute_hash(seed, branch, block, index))
        position = store_text(store_hex(store_text(position, '"0x'), scratch, 32), '",')
    return output[: store_text(position - (count > 0), "]") - get_address(output)]


@kernel
def _render_receipts(
    seed: int,
    branch: int,
    block: int,
    receipts: ReceiptColumns,
    blooms: NDArray[np.uint8],
    form: int,
    output: NDArray[np.uint8],
) -> int:
    removed = np.full(len(receipts.logs.address), branch == ORPHAN_BRANCH)
    scratch = get_address(output) + len(output) - 128
    position = store_text(get_address(output), "[")
    for index, transaction in enumerate(receipts.transactions):
        transaction_hash = compute_hash(seed, branch, block, transaction)
        store_words(store_words(scratch, compute_hash(seed, branch, block, BLOCK_SLOT)), transaction_hash)
        store_words(scratch + 64, compute_address(seed, compute_sender(transaction_hash[0])))
        store_words(scratch + 96, compute_address(seed, compute_router(transaction_hash[0])))
        position = store_hex(store_text(position, '{"blockHash":"0x'), scratch, 32)
        position = _store_quantity(store_text(position, '","blockNumber":"0x'), block)
        position = _store_quantity(store_text(position, '","transactionIndex":"0x'), transaction)
        position = store_hex(store_text(position, '","from":"0x'), scratch + 76, 20)
        position = store_hex(store_text(position, '","to":"0x'), scratch + 108, 20)
        position = store_hex(store_text(position, '","type":"0x2","transactionHash":"0x'), scratch + 32, 32)
        position = store_text(position, '","status":"0x')
        position = _store_quantity(position, int(transaction != receipts.reverted_transaction))
        position = store_text(position, '","contractAddress":null,"gasUsed":"0x')
        position = store_text(_store_quantity(position, GAS_PER_TRANSACTION), '","cumulativeGasUsed":"0x')
        position = _store_quantity(position, GAS_PER_TRANSACTION * (transaction + 1))
        position = store_text(position, '","effectiveGasPrice":"0x3b9aca00","logsBloom":"0x')
        for offset in range(0, blooms.shape[1], 32):
            position = store_hex(position, get_address(blooms) + blooms.shape[1] * index + offset, 32)
        start, stop = receipts.offsets[index], receipts.offsets[index + 1]
        position = store_text(position, '","logs":[')
        position = _store_logs(position, receipts.logs, start, removed[start:stop], form)
        position = store_text(position - (stop > start), "]},")
    return store_text(position - (len(blooms) > 0), "]") - get_address(output)


def render_receipts(
    seed: int,
    branch: int,
    block: int,
    receipts: ReceiptColumns,
    blooms: NDArray[np.uint8],
    timestamp_form: str,
) -> memoryview:
    logs, form = receipts.logs, TIMESTAMP_FORMS.index(timestamp_form)
    size = MAX_BYTES_WITHOUT_LOGS * (len(blooms) + 1) + MAX_BYTES_WITHOUT_DATA * len(logs.address)
    output = np.empty(size + 2 * len(logs.data), np.uint8)
    return output.data[: _render_receipts(seed, branch, block, receipts, blooms, form, output)]
