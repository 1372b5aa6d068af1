"""Lists the entries of logs, and those of stored pages, for the writer.

A listed entry is a row of an int64 array. Its packed row is in a buffer, which has to outlive it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch, columns
from chainfill.model.logs.gather import get_column_address, get_row_count
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import WORD_SIZE, copy_bytes, fill_bytes, get_address, load8, load32, load64
from chainfill.storage.format.encodings import read_varint, write_varint
from chainfill.storage.format.index_keys import ADDRESS_SIZE, hash_value, may_hold_address
from chainfill.storage.format.layout import ADDRESS, TOPIC0
from chainfill.storage.format.words import pack_word
from chainfill.storage.key_runs import layout

KEY, COLUMNS, BLOCK, ROW_ADDRESS = range(4)
"""The fields of a listed entry. A marker has no columns and no row."""
FIELD_COUNT = 4
_MAX_FIXED_ROW_SIZE = 64 + 8 * (WORD_SIZE + 1)
_MAX_PAGE_ENTRIES = layout.PAGE_SIZE // 9

Bytes = NDArray[np.uint8]
Integers = NDArray[np.int64]


class Entries(NamedTuple):
    fields: Integers
    buffer: Bytes


@inline_subroutine
def _locate_value(logs: int, column: int, size: int, row: int) -> int:
    return get_column_address(logs, column) + size * row


@subroutine
def _pack_padded(output: int, source: int, start: int, size: int, word: int) -> int:
    fill_bytes(word, 0, WORD_SIZE)
    copy_bytes(word + start, source, size)
    return pack_word(output, word)


@subroutine
def _pack_row(output: int, logs: int, row: int, word: int) -> int:
    offsets = _locate_value(logs, columns.DATA_OFFSETS, 8, row)
    data, data_size = load64(logs + 8 * columns.DATA) + load64(offsets), load64(offsets + 8) - load64(offsets)
    topic_count = load8(_locate_value(logs, columns.TOPIC_COUNT, 1, row))
    output = write_varint(output, load64(_locate_value(logs, columns.BLOCK_NUMBER, 8, row)))
    output = write_varint(output, load32(_locate_value(logs, columns.TRANSACTION_INDEX, 4, row)))
    output = write_varint(output, load32(_locate_value(logs, columns.LOG_INDEX, 4, row)))
    output = write_varint(output, load64(_locate_value(logs, columns.SOURCE_MASK, 8, row)))
    output = write_varint(output, load64(_locate_value(logs, columns.BLOCK_TIMESTAMP, 8, row)))
    output = write_varint(output, data_size << 3 | topic_count)
    output = pack_word(output, _locate_value(logs, columns.BLOCK_HASH, WORD_SIZE, row))
    output = pack_word(output, _locate_value(logs, columns.TRANSACTION_HASH, WORD_SIZE, row))
    address = _locate_value(logs, columns.ADDRESS, ADDRESS_SIZE, row)
    output = _pack_padded(output, address, WORD_SIZE - ADDRESS_SIZE, ADDRESS_SIZE, word)
    topics = _locate_value(logs, columns.TOPICS, MAX_TOPIC_COUNT * WORD_SIZE, row)
    for topic in range(topic_count):
        output = pack_word(output, topics + WORD_SIZE * topic)
    for start in range(0, data_size, WORD_SIZE):
        output = _pack_padded(output, data + start, 0, min(WORD_SIZE, data_size - start), word)
    return output


@kernel
def _list_log_entries(descriptor: bytes, shards: bytes, fields: Integers, buffer: Bytes) -> int:
    logs, word = get_address(descriptor), get_address(buffer)
    output, count = word + 2 * WORD_SIZE, 0
    for row in range(get_row_count(logs)):
        topics = _locate_value(logs, columns.TOPICS, MAX_TOPIC_COUNT * WORD_SIZE, row)
        offsets, first = _locate_value(logs, columns.DATA_OFFSETS, 8, row), count
        is_stored = load64(offsets + 8) - load64(offsets) <= layout.MAX_ROW_DATA_BYTES
        # The address takes the place of the first topic, which is no key.
        for topic in range(max(1, load8(_locate_value(logs, columns.TOPIC_COUNT, 1, row)))):
            value, column = _locate_value(logs, columns.ADDRESS, ADDRESS_SIZE, row), ADDRESS
            if topic:
                value, column = topics + WORD_SIZE * (topic + 1) - ADDRESS_SIZE, TOPIC0 + topic
                if not may_hold_address(topics + WORD_SIZE * topic):
                    continue
            key, index = hash_value(0, value), first
            if not shards[key >> layout.SHARD_SHIFT]:
                continue
            while index < count and fields[index, KEY] != key:
                index += 1
            if index == count:
                fields[index, KEY], fields[index, COLUMNS], fields[index, ROW_ADDRESS] = key, 0, output
                fields[index, BLOCK] = load64(_locate_value(logs, columns.BLOCK_NUMBER, 8, row))
                count += 1
            fields[index, COLUMNS] |= np.int64(is_stored) << column
        if count > first and is_stored:
            output = _pack_row(output, logs, row, word)
    return count


def list_log_entries(logs: LogBatch, shards: bytes) -> Entries:
    """Return the entries of the sorted `logs` that have a key of `shards`, in the order of their rows."""
    fields = np.empty((MAX_TOPIC_COUNT * len(logs), FIELD_COUNT), np.int64)
    data_size = min(logs.data_size, len(logs) * layout.MAX_ROW_DATA_BYTES)
    size = len(logs) * _MAX_FIXED_ROW_SIZE + data_size * (WORD_SIZE + 1) // WORD_SIZE + 4 * WORD_SIZE
    buffer = np.empty(size, np.uint8)
    return Entries(fields[: _list_log_entries(logs.descriptor, shards, fields, buffer)], buffer)


@kernel
def _list_page_entries(
    pages: Bytes, first_page_id: int, keys: tuple[int, int], shards: bytes, fields: Integers
) -> int:
    count = 0
    for number in range(len(pages) // layout.PAGE_SIZE):
        page = get_address(pages) + number * layout.PAGE_SIZE
        if not layout.is_page_intact(page, first_page_id + number):
            return -1
        for index in range(load64(page + layout.ENTRY_COUNT)):
            key, column_mask, row = layout.get_entry(page, index)
            if keys[0] <= key < keys[1] and shards[key >> layout.SHARD_SHIFT]:
                fields[count, KEY], fields[count, COLUMNS] = key, column_mask
                fields[count, BLOCK], fields[count, ROW_ADDRESS] = read_varint(row)[0], row
                count += 1
    return count


def list_page_entries(pages: Bytes, first_page_id: int, keys: range, shards: bytes) -> Entries | None:
    """Return the entries with one of `keys` and of `shards`, or None if a page is damaged."""
    fields = np.empty((len(pages) // layout.PAGE_SIZE * _MAX_PAGE_ENTRIES, FIELD_COUNT), np.int64)
    count = _list_page_entries(pages, first_page_id, (keys.start, keys.stop), shards, fields)
    return None if count < 0 else Entries(fields[:count], pages)


def select_blocks(entries: Entries, first_block: int, last_block: int) -> Entries:
    """A later marker is kept too, at `last_block`, since the rows below it are missing."""
    blocks, is_marker = entries.fields[:, BLOCK], entries.fields[:, COLUMNS] == 0
    fields = entries.fields.compress((blocks >= first_block) & ((blocks <= last_block) | is_marker), axis=0)
    np.minimum(fields[:, BLOCK], last_block, out=fields[:, BLOCK])
    return Entries(fields, entries.buffer)
