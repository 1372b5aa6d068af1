"""Encodes one row group: its Parquet column chunks, its directory and its index keys.

Pages are not compressed, so a reader decodes only the rows that it selects.
"""

import threading
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.model.logs import columns as batch_columns
from chainfill.model.logs.gather import get_column_address
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import (
    WORD_SIZE,
    compare_words,
    copy_bytes,
    fill_bytes,
    get_address,
    get_bit_length,
    load8,
    load16,
    load32,
    load64,
    multiply_wrapping,
    shift_right,
    store8,
    store16,
    store32,
    store64,
)
from chainfill.storage.format import layout, parquet
from chainfill.storage.format.dictionary import DictionaryBuilder, find_references
from chainfill.storage.format.encodings import pack_bits, read_deltas, write_deltas, write_varint
from chainfill.storage.format.file_reads import hash_range
from chainfill.storage.format.index_keys import ADDRESS_SIZE, hash_value, may_hold_address
from chainfill.storage.format.layout import DIRECTORY_ENTRY_SIZE, SCRATCH_SLOT_SIZE
from chainfill.storage.format.layout import ROW_GROUP_FIELDS as FIELDS
from chainfill.storage.format.row_groups import write_chunk_checksums
from chainfill.storage.format.words import PARTIAL_WORD, REFERENCE, REFERENCE_SIZE, pack_word

_UNSORTED = -1
_DICTIONARY_FULL = -2
_SLOT_BITS = (8 * layout.ROW_GROUP_ROWS - 1).bit_length()
_HASH_TABLE_LENGTH = 1 << _SLOT_BITS
_MULTIPLIERS = (0x2545F4914F6CDD1D, 0x5851F42D4C957F2D, 0x369DEA0F31A53F85, 0x27BB2EE687B0B0FD)
_MAX_ROW_BYTES = 320
_MAX_OVERHEAD_BYTES = 8192

# The regions of a kernel's output buffer.
_ENTRY_SIZE = layout.ROW_GROUP_ENTRY.size
_PAGES = 128
_KEYS = _PAGES + 24 * (layout.COLUMN_COUNT + 1)
_GROUP = _KEYS + 4 * (layout.MAX_KEYS_PER_ROW * layout.MAX_ROW_GROUP_ROWS + 64)


@subroutine
def _store_offset(group: int, entry: int, field: int, address: int) -> None:
    store32(entry + field, address - group)


@subroutine
def _write_bitmap(group: int, entry: int, output: int, rows: int, count: int, row_count: int) -> int:
    """Write definition levels in which the `count` rows listed at `rows` are not null."""
    size = row_count + 7 >> 3
    bitmap = write_varint(output + 4, size << 1 | 1)
    stop = fill_bytes(bitmap, 0, size)
    store32(output, stop - output - 4)
    _store_offset(group, entry, layout.BITMAP_OFFSET, bitmap)
    for index in range(count):
        row = load64(rows + 8 * index)
        store8(bitmap + (row >> 3), load8(bitmap + (row >> 3)) | 1 << (row & 7))
    return stop


@inline_subroutine
def _are_equal(left: int, right: int, size: int) -> bool:
    if size == WORD_SIZE:
        return compare_words(left, right) == 0
    middle, last = min(8, size - 8), size - 8
    difference = load64(left) ^ load64(right) | load64(left + middle) ^ load64(right + middle)
    return difference | load64(left + last) ^ load64(right + last) == 0


@inline_subroutine
def _choose_slot(value: int, size: int) -> int:
    """The products are independent of each other, so the CPU computes them at the same time."""
    product = 0
    for index in range(size + 7 >> 3):
        product ^= multiply_wrapping(load64(value + min(8 * index, size - 8)), _MULTIPLIERS[index])
    return shift_right(
        multiply_wrapping(product ^ shift_right(product, 32), _MULTIPLIERS[0]), 64 - _SLOT_BITS
    )


@subroutine
def _find_distinct_values(source: int, size: int, rows: int, count: int, work: int) -> int:
    """Count the distinct values of the listed rows.

    Leaves each row's code in the first slot of `work`, and the values as words from the fifth.
    """
    # A constant size unrolls the hash and the comparison.
    if size == WORD_SIZE:
        return _assign_codes(source, MAX_TOPIC_COUNT * WORD_SIZE, WORD_SIZE, rows, count, work)
    if size == ADDRESS_SIZE:
        return _assign_codes(source, ADDRESS_SIZE, ADDRESS_SIZE, rows, count, work)
    return _assign_codes(source, 8, 8, rows, count, work)


@inline_subroutine
def _assign_codes(source: int, stride: int, size: int, rows: int, count: int, work: int) -> int:
    codes, entries, table = work, work + SCRATCH_SLOT_SIZE, work + 2 * SCRATCH_SLOT_SIZE
    # A slot has the index of the first row with its value. Going backward, the first row writes last. The
    # forward pass then branches only on a collision, not on whether a value is new, which is random.
    fill_bytes(table, 0xFF, 2 * _HASH_TABLE_LENGTH if count else 0)
    for index in range(count):
        store64(codes + 8 * index, _choose_slot(source + stride * load64(rows + 8 * index), size))
    for index in range(count - 1, -1, -1):
        store16(table + 2 * load64(codes + 8 * index), index)
    length = 0
    for index in range(count):
        value, slot = source + stride * load64(rows + 8 * index), load64(codes + 8 * index)
        first = load16(table + 2 * slot)
        while not _are_equal(source + stride * load64(rows + 8 * first), value, size):
            slot = slot + 1 & _HASH_TABLE_LENGTH - 1
            if load16(table + 2 * slot) == 0xFFFF:
                store16(table + 2 * slot, index)
            first = load16(table + 2 * slot)
        store64(entries + 8 * length, value)
        store64(codes + 8 * index, length << 16 | first)
        length += first == index
    for index in range(count - 1, -1, -1):
        store64(codes + 8 * index, load64(codes + 8 * load16(codes + 8 * index)) >> 16)
    for code in range(length):
        word, value = work + 4 * SCRATCH_SLOT_SIZE + WORD_SIZE * code, load64(entries + 8 * code)
        fill_bytes(word, 0, WORD_SIZE)
        if size == WORD_SIZE:
            copy_bytes(word, value, WORD_SIZE)
        elif size == ADDRESS_SIZE:
            copy_bytes(word + WORD_SIZE - ADDRESS_SIZE, value, ADDRESS_SIZE)
        else:
            store64(word, load64(value))
    return length


@subroutine
def _write_codes(group: int, entry: int, output: int, codes: int, count: int, dictionary_length: int) -> int:
    """Write dictionary codes as one bit-packed run."""
    bit_width = get_bit_length(max(dictionary_length - 1, 1))
    output = store8(output, bit_width)
    if count:
        output = write_varint(output, count + 7 >> 3 << 1 | 1)
    _store_offset(group, entry, layout.VALUES_OFFSET, output)
    fill_bytes(codes + 8 * count, 0, 64)
    return pack_bits(output, codes, count + 7 & -8, bit_width)


@subroutine
def _write_masks(output: int, words: int, count: int, keys: int, work: int) -> tuple[int, int]:
    """Write the distinct source masks, and a key for each bit that they have."""
    union = 0
    for index in range(count):
        union |= load64(words + WORD_SIZE * index)
        output = store64(output, load64(words + WORD_SIZE * index))
    fill_bytes(work, 0, ADDRESS_SIZE)
    for bit in range(get_bit_length(union)):
        if union >> bit & 1:
            store8(work + ADDRESS_SIZE - 1, bit)
            keys = store32(keys, hash_value(layout.SOURCE_MASK, work))
    return output, keys


@subroutine
def _write_references(
    output: int, column: int, words: int, count: int, keys: int, dictionary: int, work: int
) -> tuple[int, int]:
    """Write the reference and the key of each word. The returned `output` is 0 if `dictionary` is full."""
    references = work + 2 * WORD_SIZE
    if not find_references(dictionary, words, count, references, work):
        return 0, keys
    for index in range(count):
        output = store32(output, load32(references + 4 * index)) - 4 + REFERENCE_SIZE
        keys = store32(keys, hash_value(column, words + WORD_SIZE * (index + 1) - ADDRESS_SIZE))
    return output, keys


@subroutine
def _write_data(
    output: int, offsets: int, data: int, row_count: int, keys: int, dictionary: int, packed: int, work: int
) -> tuple[int, int]:
    """Write DELTA_LENGTH_BYTE_ARRAY, like `_write_references`. `packed` is working memory for the values."""
    lengths, work = work, work + SCRATCH_SLOT_SIZE
    stop, data_stop = packed, data + load64(offsets + 8 * row_count)
    for row in range(row_count):
        start = stop
        source, source_stop = data + load64(offsets + 8 * row), data + load64(offsets + 8 * row + 8)
        indexed_stop = source + WORD_SIZE * layout.INDEXED_DATA_WORDS
        while source + WORD_SIZE <= source_stop:
            if may_hold_address(source) and source < indexed_stop:
                stop = store8(stop, REFERENCE)
                stop, keys = _write_references(stop, layout.PACKED_DATA, source, 1, keys, dictionary, work)
                if stop == 0:
                    return 0, keys
            elif source + 2 * WORD_SIZE <= data_stop:
                stop = pack_word(stop, source)
            else:
                stop = pack_word(stop, copy_bytes(work, source, WORD_SIZE) - WORD_SIZE)
            source += WORD_SIZE
        if source < source_stop:
            stop = copy_bytes(
                store8(stop, PARTIAL_WORD | source_stop - source - 1), source, source_stop - source
            )
        store64(lengths + 8 * row, stop - start)
    return copy_bytes(write_deltas(output, lengths, row_count), packed, stop - packed), keys


@subroutine
def _list_run_starts(columns: int, row_count: int, block_rows: int, transaction_rows: int) -> tuple[int, int]:
    """List the first rows of blocks and of transactions, and return their numbers: -1 if unsorted."""
    numbers = load64(columns + 8 * layout.BLOCK_NUMBER)
    timestamps = load64(columns + 8 * layout.BLOCK_TIMESTAMP)
    block_hashes = load64(columns + 8 * layout.BLOCK_HASH)
    transactions = load64(columns + 8 * layout.TRANSACTION_INDEX)
    hashes = load64(columns + 8 * layout.TRANSACTION_HASH)
    log_indexes = load64(columns + 8 * layout.LOG_INDEX)
    store64(block_rows, 0)
    store64(transaction_rows, 0)
    block_count = transaction_count = 1
    is_sorted = True
    # Without branches: where a run ends is unpredictable.
    for row in range(1, row_count):
        block_step = load64(numbers + 8 * row) - load64(numbers + 8 * row - 8)
        transaction_step = load32(transactions + 4 * row) - load32(transactions + 4 * row - 4)
        log_step = load32(log_indexes + 4 * row) - load32(log_indexes + 4 * row - 4)
        ascends_in_block = (transaction_step > 0) | (transaction_step == 0) & (log_step > 0)
        is_sorted &= (block_step > 0) | (block_step == 0) & ascends_in_block
        change = block_step | load64(timestamps + 8 * row) ^ load64(timestamps + 8 * row - 8)
        change |= compare_words(block_hashes + 32 * row, block_hashes + 32 * row - 32)
        store64(block_rows + 8 * block_count, row)
        block_count += change != 0
        change |= transaction_step | compare_words(hashes + 32 * row, hashes + 32 * row - 32)
        store64(transaction_rows + 8 * transaction_count, row)
        transaction_count += change != 0
    return block_count if is_sorted else -1, transaction_count


@subroutine
def _list_topic_rows(topic_counts: int, row_count: int, position: int, rows: int) -> int:
    """List the rows that have a topic at `position`; all rows if it is negative."""
    count = 0
    for row in range(row_count):
        store64(rows + 8 * count, row)
        count += load8(topic_counts + row) > position
    return count


@subroutine
def _write_values(output: int, source: int, size: int, rows: int, count: int, work: int) -> int:
    """Write the listed rows of a column without a dictionary: hashes as they are, integers as deltas."""
    if size == WORD_SIZE:
        for index in range(count):
            output = copy_bytes(output, source + WORD_SIZE * load64(rows + 8 * index), WORD_SIZE)
        return output
    for index in range(count):
        value = source + size * load64(rows + 8 * index)
        store64(work + 8 * index, load64(value) if size == 8 else load32(value))
    return write_deltas(output, work, count)


_VALUE_SIZES = np.array([8, 8, 32, 4, 32, 4, 8, 20, 32, 32, 32, 32, 0])
_STORED_ORDER = np.array(
    sorted(range(layout.COLUMN_COUNT), key=lambda column: column != layout.TRANSACTION_HASH)
)
_ENCODINGS = np.array([column.encoding for column in parquet.COLUMNS])
_IS_OPTIONAL = np.array([column.is_optional for column in parquet.COLUMNS])


@subroutine
def _write_columns(
    columns: int, row_count: int, slots: int, group: int, packed: int, pages: int, keys: int, dictionary: int
) -> tuple[int, int]:
    """`columns` holds the address of each column's input, then of the data and of the topic counts."""
    directory, block_rows = slots + 256, slots + SCRATCH_SLOT_SIZE
    transaction_rows, other_rows = slots + 2 * SCRATCH_SLOT_SIZE, slots + 3 * SCRATCH_SLOT_SIZE
    work = slots + 4 * SCRATCH_SLOT_SIZE
    data, topic_counts = (
        load64(columns + 8 * layout.COLUMN_COUNT),
        load64(columns + 8 * layout.COLUMN_COUNT + 8),
    )
    block_count, transaction_count = _list_run_starts(columns, row_count, block_rows, transaction_rows)
    if block_count < 0:
        return _UNSORTED, keys
    fill_bytes(directory, 0, layout.DIRECTORY_SIZE)
    output = core = core_stop = group
    for column in _STORED_ORDER:
        entry = directory + DIRECTORY_ENTRY_SIZE * column
        source, size, encoding = load64(columns + 8 * column), _VALUE_SIZES[column], _ENCODINGS[column]
        if column <= layout.BLOCK_HASH:
            rows, count = block_rows, block_count
        elif column <= layout.TRANSACTION_HASH:
            rows, count = transaction_rows, transaction_count
        elif column == layout.LOG_INDEX or layout.TOPIC0 <= column < layout.PACKED_DATA:
            rows = other_rows
            count = _list_topic_rows(topic_counts, row_count, column - layout.TOPIC0, rows)
        store64(pages + 24 * column, output - group)

        length = 0
        if encoding == parquet.RLE_DICTIONARY:
            values, words = output + parquet.DICTIONARY_PAGE_HEADER_SIZE, work + 4 * SCRATCH_SLOT_SIZE
            length = _find_distinct_values(source, size, rows, count, work)
            temporary = work + SCRATCH_SLOT_SIZE
            if column == layout.SOURCE_MASK:
                stop, keys = _write_masks(values, words, length, keys, temporary)
            else:
                stop, keys = _write_references(values, column, words, length, keys, dictionary, temporary)
            if stop == 0:
                return _DICTIONARY_FULL, keys
            parquet.write_page_header(output, stop, length, parquet.PLAIN, True)
            _store_offset(group, entry, layout.DICTIONARY_OFFSET, values)
            store32(entry + layout.DICTIONARY_LENGTH, length)
            output = stop
        store64(pages + 24 * column + 8, output - group)

        values = output + parquet.DATA_PAGE_HEADER_SIZE
        if _IS_OPTIONAL[column]:
            values = _write_bitmap(group, entry, values, rows, count, row_count)
        _store_offset(group, entry, layout.VALUES_OFFSET, values)
        if encoding == parquet.RLE_DICTIONARY:
            stop = _write_codes(group, entry, values, work, count, length)
        elif column == layout.PACKED_DATA:
            stop, keys = _write_data(values, source, data, row_count, keys, dictionary, packed, work)
            if stop == 0:
                return _DICTIONARY_FULL, keys
            _, core_stop = read_deltas(values, work, 0)
            store32(directory + layout.DATA_SIZE_FIELD, load64(source + 8 * row_count) - load64(source))
        else:
            stop = _write_values(values, source, size, rows, count, work)
        parquet.write_page_header(output, stop, row_count, encoding, False)
        store64(pages + 24 * column + 16, stop - group)
        output = stop
        if column == layout.TRANSACTION_HASH:
            for value in range(values, stop, WORD_SIZE):
                keys = store32(keys, hash_value(column, value + WORD_SIZE - ADDRESS_SIZE))
            core, output = stop, stop + layout.DIRECTORY_SIZE
    # The hashes' own bitmap is outside the core, and equals that of the transaction indexes.
    bitmap_fields = directory + layout.BITMAP_OFFSET
    bitmap_offset = load32(bitmap_fields + DIRECTORY_ENTRY_SIZE * layout.TRANSACTION_INDEX)
    store32(bitmap_fields + DIRECTORY_ENTRY_SIZE * layout.TRANSACTION_HASH, bitmap_offset)
    store32(directory + layout.ROW_COUNT_FIELD, row_count)
    write_chunk_checksums(directory + layout.HASH_CHECKSUMS_FIELD, group, core - group)
    write_chunk_checksums(directory + layout.DATA_CHECKSUMS_FIELD, core_stop, output - core_stop)
    copy_bytes(core, directory, layout.DIRECTORY_SIZE)
    store64(store64(pages + 24 * layout.COLUMN_COUNT, core - group), core_stop - group)
    return output - group, keys


_INPUT_COLUMNS = np.array(
    [
        batch_columns.COLUMN_NAMES.index(name)
        for name in (
            *(column.name for column in parquet.COLUMNS[: layout.TOPIC0]),
            *["topics"] * MAX_TOPIC_COUNT,
            *("data_offsets", "data", "topic_count"),
        )
    ]
)


@subroutine
def _write_footer_entry(entry: int, columns: int, row_count: int, group: int, size: int, core: int) -> None:
    """Write all fields but the offset and the dictionary's index. `core` holds the core's start and stop."""
    last_row, timestamps = row_count - 1, load64(columns + 8 * layout.BLOCK_TIMESTAMP)
    lowest = highest = load64(timestamps)
    for row in range(row_count):
        lowest, highest = (
            min(lowest, load64(timestamps + 8 * row)),
            max(highest, load64(timestamps + 8 * row)),
        )
    blocks, log_indexes = load64(columns + 8 * layout.BLOCK_NUMBER), load64(columns + 8 * layout.LOG_INDEX)
    transactions = load64(columns + 8 * layout.TRANSACTION_INDEX)
    store32(entry + FIELDS.size, size)
    store64(entry + FIELDS.checksum, hash_range(group, size))
    store64(entry + FIELDS.first_block, load64(blocks))
    store64(entry + FIELDS.last_block, load64(blocks + 8 * last_row))
    store64(entry + FIELDS.first_timestamp, lowest)
    store64(entry + FIELDS.last_timestamp, highest if lowest else 0)
    store32(entry + FIELDS.first_transaction_index, load32(transactions))
    store32(entry + FIELDS.first_log_index, load32(log_indexes))
    store32(entry + FIELDS.last_transaction_index, load32(transactions + 4 * last_row))
    store32(entry + FIELDS.last_log_index, load32(log_indexes + 4 * last_row))
    store32(entry + FIELDS.core_start, load64(core))
    store32(entry + FIELDS.core_stop, load64(core + 8))
    store64(entry + FIELDS.core_checksum, hash_range(group + load64(core), load64(core + 8) - load64(core)))


@kernel
def _encode_rows(
    logs: bytes,
    row_count: int,
    file_offset: int,
    dictionary_index: int,
    packed_offset: int,
    slots: NDArray[np.uint8],
    buffer: memoryview,
    dictionary: NDArray[np.uint32],
) -> tuple[int, int]:
    """Return the size of the row group, or a negative status, and the end of the keys in `buffer`."""
    columns, output = get_address(slots), get_address(buffer)
    for column in range(len(_INPUT_COLUMNS)):
        offset = WORD_SIZE * (column - layout.TOPIC0) * (layout.TOPIC0 <= column < layout.PACKED_DATA)
        store64(columns + 8 * column, get_column_address(get_address(logs), _INPUT_COLUMNS[column]) + offset)
    group, pages, packed = output + _GROUP, output + _PAGES, output + packed_offset
    size, keys_stop = _write_columns(
        columns, row_count, columns, group, packed, pages, output + _KEYS, get_address(dictionary)
    )
    if size >= 0:
        store64(output + FIELDS.offset, file_offset)
        store32(output + FIELDS.dictionary_index, dictionary_index)
        _write_footer_entry(output, columns, row_count, group, size, pages + 24 * layout.COLUMN_COUNT)
        for page in range(pages, pages + 24 * layout.COLUMN_COUNT, 8):
            store64(page, load64(page) + file_offset)
    return size, keys_stop - output


def _get_buffer_bounds(row_count: int, data_size: int) -> tuple[int, int]:
    """Return the start and the end of the working memory for packed data, which follows the row group."""
    packed_size = data_size + data_size // WORD_SIZE + row_count + 2 * WORD_SIZE
    start = _GROUP + packed_size + _MAX_ROW_BYTES * row_count + _MAX_OVERHEAD_BYTES
    return start, start + packed_size


class _OutputBuffer(threading.local):
    """Reusing it keeps it in the CPU cache."""

    view = memoryview(b"")


_output_buffer = _OutputBuffer()
_MAX_REUSED_BYTES = _get_buffer_bounds(layout.MAX_ROW_GROUP_ROWS, layout.MAX_ROW_GROUP_DATA_BYTES)[1]


class EncodedRowGroup(NamedTuple):
    data: bytes
    footer_entry: bytes
    page_offsets: bytes
    """Three int64s for each column: the file offsets of its first page, its data page and its end."""
    keys: NDArray[np.uint32]


def encode_row_group(
    logs: LogBatch, file_offset: int, dictionary: DictionaryBuilder, dictionary_index: int
) -> EncodedRowGroup | None:
    """Return None if `dictionary` cannot take the values of `logs`.

    Raises ValueError unless the rows are sorted and unique.
    """
    if not 0 < (row_count := len(logs)) <= layout.MAX_ROW_GROUP_ROWS:
        raise ValueError(f"{row_count} rows do not form a row group")
    packed_offset, buffer_size = _get_buffer_bounds(row_count, logs.data_size)
    if len(buffer := _output_buffer.view) < buffer_size:
        buffer = np.empty(max(buffer_size, _MAX_REUSED_BYTES), np.uint8).data
        if len(buffer) == _MAX_REUSED_BYTES:
            _output_buffer.view = buffer
    arguments = logs.descriptor, row_count, file_offset, dictionary_index, packed_offset
    size = _DICTIONARY_FULL
    while size == _DICTIONARY_FULL:
        size, keys_stop = _encode_rows(*arguments, layout.scratch.slots, buffer, dictionary.state)
        if size == _DICTIONARY_FULL and not dictionary.grow():
            return None
    if size == _UNSORTED:
        raise ValueError("logs must be sorted by block, transaction index and log index, without duplicates")
    return EncodedRowGroup(
        buffer[_GROUP : _GROUP + size].tobytes(),
        buffer[:_ENTRY_SIZE].tobytes(),
        buffer[_PAGES : _PAGES + 24 * layout.COLUMN_COUNT].tobytes(),
        np.frombuffer(bytearray(buffer[_KEYS:keys_stop]), np.uint32),
    )
