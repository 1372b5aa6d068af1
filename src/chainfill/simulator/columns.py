"""The fields of logs, computed from the generator's rows.

Addresses and hashes look random, but their last bytes are an identifier under a mask that the
first bytes determine. A node therefore resolves any of them without a table.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import EVENT_SIZES, EVENT_TOPICS, EVENT_VALUES, Value
from chainfill.simulator.generator import (
    BLOCK,
    BRANCH,
    CHILD,
    CONTRACT,
    EVENT,
    FIRST_CHILD,
    FIRST_TOKEN,
    KEY,
    LOG_INDEX,
    TOKEN_COUNT,
    TRANSACTION,
    Rows,
    derive_block_key,
    draw_rank,
)
from chainfill.simulator.primitives import derive_key, get_address, inline_kernel, kernel, store_word
from chainfill.simulator.timestamps import DEFAULT_SCHEDULE, Schedule, compute_timestamp_in_kernel

Word = tuple[int, int, int, int]
"""32 bytes as signed big-endian integers, the most significant first."""

BLOCK_SLOT = 0xFFFF
"""The transaction index that stands for the block itself in `compute_hash`."""

FIRST_ROUTER = 1 << 24
ROUTER_COUNT = 63
FIRST_WALLET = 1 << 25
WALLET_COUNT = (1 << 22) - 1
LOW_28_BITS = 0xFFFFFFF
LOW_32_BITS = 0xFFFFFFFF

CHUNK_ROWS = 64
"""Kernels that consume columns compute them for this many logs at a time, within the L1 cache."""
CHUNK_DATA_BYTES = CHUNK_ROWS * 32 * int(EVENT_SIZES[:, 1].max())


class LogColumns(NamedTuple):
    block_number: NDArray[np.int64]
    block_timestamp: NDArray[np.int64]
    transaction_index: NDArray[np.uint32]
    log_index: NDArray[np.uint32]
    block_hash: NDArray[np.uint8]
    transaction_hash: NDArray[np.uint8]
    address: NDArray[np.uint8]
    topic_count: NDArray[np.uint8]
    topics: NDArray[np.uint8]
    data_offsets: NDArray[np.int64]
    data: NDArray[np.uint8]


@inline_kernel
def compute_hash(seed: int, branch: int, block: int, transaction: int) -> Word:
    key = derive_key(derive_block_key(seed, branch, block), -1 - transaction)
    identifier = (branch << 44) | ((block & LOW_28_BITS) << 16) | transaction
    return key, derive_key(key, 1), derive_key(key, 2) ^ (block >> 28), derive_key(key, 3) ^ identifier


@inline_kernel
def compute_address(seed: int, account: int) -> Word:
    key = derive_key(~seed, account)
    return 0, derive_key(key, 1) & LOW_32_BITS, key, derive_key(key, 2) ^ account


@inline_kernel
def compute_sender(transaction_key: int) -> int:
    """The account that sent the transaction whose hash starts with `transaction_key`."""
    return FIRST_WALLET + draw_rank(transaction_key, WALLET_COUNT)


@inline_kernel
def compute_router(transaction_key: int) -> int:
    return FIRST_ROUTER + draw_rank(transaction_key >> 32, ROUTER_COUNT)


@kernel
def identify_addresses(seed: int, words: NDArray[np.int64]) -> NDArray[np.int64]:
    """The account of each row of `words`, or -1 for an address that is not of this chain."""
    accounts = np.empty(len(words), np.int64)
    for index in range(len(words)):
        account = words[index, 3] ^ derive_key(words[index, 2], 2)
        _, prefix, key, _ = compute_address(seed, account)
        accounts[index] = account if prefix == words[index, 1] and key == words[index, 2] else -1
    return accounts


def pack_word(word: Word) -> bytes:
    return b"".join(part.to_bytes(8, signed=True) for part in word)


def identify_hash(seed: int, value: bytes) -> tuple[int, int, int] | None:
    """The (branch, block, transaction) for which `compute_hash` gives `value`, if there is one."""
    key = int.from_bytes(value[:8], signed=True)
    high_bits = (int.from_bytes(value[16:24], signed=True) ^ derive_key(key, 2)) & 0xFF
    identifier = int.from_bytes(value[24:], signed=True) ^ derive_key(key, 3)
    position = (identifier >> 44, high_bits << 28 | (identifier >> 16) & LOW_28_BITS, identifier & 0xFFFF)
    return position if pack_word(compute_hash(seed, *position)) == value else None


@inline_kernel
def _compute_amount(value: int, key: int, slot: int, pool_key: int) -> Word:
    """Has the magnitude that is typical of its pool, and is random in all lower bits."""
    low = derive_key(key, slot + 1)
    spare = derive_key(low, 1)
    bit_count = 36 + ((pool_key >> (5 * slot)) & 31) + (spare & 15) + 32 * (value == Value.PRICE)
    bit_count *= value != Value.AMOUNT_IF_BUY + (key & 1)
    high = (spare >> 4) & ~(-1 << max(bit_count - 64, 0))
    low &= ~((-1 << min(bit_count, 63)) << (bit_count > 63))
    sign = -((value == Value.SIGNED_AMOUNT) & (key ^ slot) & 1)
    return sign, sign, high ^ sign, low ^ sign


@inline_kernel
def _compute_value(seed: int, value: int, key: int, slot: int, child: int, transaction_key: int) -> Word:
    if Value.AMOUNT <= value <= Value.PRICE:
        return _compute_amount(value, key, slot, derive_key(child, 1))
    random = derive_key(key, slot + 1)
    if value <= Value.CHILD:
        if value == Value.WALLET:
            account = compute_sender(transaction_key)
        elif value == Value.ROUTER:
            account = compute_router(transaction_key)
        elif value == Value.TOKEN:
            account = FIRST_TOKEN + draw_rank(random, TOKEN_COUNT)
        else:
            account = child
        return compute_address(seed, account)
    if value == Value.HASH:
        return random, derive_key(random, 1), derive_key(random, 2), derive_key(random, 3)
    if value == Value.TICK:
        number = (derive_key(child, 9) & 0x7FFFF) - 0x40000 + (random & 0xFFF)
    elif value == Value.FEE:
        number = (100, 500, 3000, 10000)[key & 3] // (1 if slot < 3 else 50)
    elif value == Value.FLAG:
        number = random & 1
    else:
        number = child - FIRST_CHILD + 1
    return number >> 63, number >> 63, number >> 63, number


@inline_kernel
def store_words(address: int, word: Word) -> int:
    return store_word(store_word(store_word(store_word(address, word[0]), word[1]), word[2]), word[3])


@kernel
def fill_columns(seed: int, schedule: Schedule, rows: Rows, columns: LogColumns) -> None:
    block_hashes, transaction_hashes = get_address(columns.block_hash), get_address(columns.transaction_hash)
    addresses, topics = get_address(columns.address), get_address(columns.topics)
    data_start = data = get_address(columns.data)
    block = branch = timestamp = -1
    block_hash = (block, block, block, block)
    for index in range(len(rows)):
        if rows[index, BLOCK] != block or rows[index, BRANCH] != branch:
            block, branch = rows[index, BLOCK], rows[index, BRANCH]
            block_hash = compute_hash(seed, branch, block, BLOCK_SLOT)
            timestamp = compute_timestamp_in_kernel(schedule, branch, block)
        event, key, child = np.uint64(rows[index, EVENT]), rows[index, KEY], rows[index, CHILD]
        indexed_count = EVENT_SIZES[event, 0]
        columns.block_number[index] = block
        columns.block_timestamp[index] = timestamp
        columns.transaction_index[index] = rows[index, TRANSACTION]
        columns.log_index[index] = rows[index, LOG_INDEX]
        columns.topic_count[index] = 1 + indexed_count
        columns.data_offsets[index] = data - data_start
        block_hashes = store_words(block_hashes, block_hash)
        transaction_hash = compute_hash(seed, branch, block, rows[index, TRANSACTION])
        transaction_hashes = store_words(transaction_hashes, transaction_hash)
        address = compute_address(seed, rows[index, CONTRACT])
        store_word(addresses, address[1] << 32)
        addresses = store_word(store_word(addresses + 4, address[2]), address[3])
        for part in range(16):
            store_word(topics + 8 * part, EVENT_TOPICS[event, part] if part < 4 else 0)
        for slot in range(indexed_count + EVENT_SIZES[event, 1]):
            word = _compute_value(seed, EVENT_VALUES[event, slot], key, slot, child, transaction_hash[0])
            store_words(topics + 32 * (slot + 1) if slot < indexed_count else data, word)
            data += 32 * (slot >= indexed_count)
        topics += 128
    columns.data_offsets[len(rows)] = data - data_start


@kernel
def count_data_bytes(rows: Rows) -> int:
    word_count = 0
    for index in range(len(rows)):
        word_count += EVENT_SIZES[rows[index, EVENT], 1]
    return 32 * word_count


@kernel
def allocate_columns(row_count: int, data_size: int) -> LogColumns:
    return LogColumns(
        block_number=np.empty(row_count, np.int64),
        block_timestamp=np.empty(row_count, np.int64),
        transaction_index=np.empty(row_count, np.uint32),
        log_index=np.empty(row_count, np.uint32),
        block_hash=np.empty((row_count, 32), np.uint8),
        transaction_hash=np.empty((row_count, 32), np.uint8),
        address=np.empty((row_count, 20), np.uint8),
        topic_count=np.empty(row_count, np.uint8),
        topics=np.empty((row_count, 4, 32), np.uint8),
        data_offsets=np.empty(row_count + 1, np.int64),
        data=np.empty(data_size, np.uint8),
    )


def compute_columns(seed: int, rows: Rows, schedule: Schedule = DEFAULT_SCHEDULE) -> LogColumns:
    columns = allocate_columns(len(rows), count_data_bytes(rows))
    fill_columns(seed, schedule, rows, columns)
    return columns
