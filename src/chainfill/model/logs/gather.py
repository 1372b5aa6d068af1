"""Kernels that order, compare and copy rows. `sources` is the descriptors of several batches, joined.

A location is a batch's index in the high half of an int64, and a row in the low half.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs.columns import (
    BLOCK_HASH,
    BLOCK_NUMBER,
    BLOCK_TIMESTAMP,
    DATA,
    DATA_OFFSETS,
    DESCRIPTOR_SIZE,
    FIRST_ROW,
    LOG_INDEX,
    ROW_COUNT,
    ROW_SIZES,
    SOURCE_MASK,
    STRIDES,
    TOPIC_LINKS,
    TOPICS,
    TRANSACTION_INDEX,
)
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import (
    compare_words,
    copy_bytes,
    fill_bytes,
    get_address,
    load8,
    load32,
    load64,
    prefetch,
    store32,
    store64,
)

_STRIDES = np.array(STRIDES)
_PREFETCH_BYTES = 1024
_ENTRY_SIZE = 24
"""A block number, a position in the block and a location."""
_TOPICS_SIZE = STRIDES[TOPICS]
TOPIC_SLOT_COUNT = 512
_ROW_MASK = 0xFFFFFFFF


@inline_subroutine
def get_column_address(descriptor: int, column: int) -> int:
    """Return the address of the batch's first row, or for `DATA` the address that its offsets refer to."""
    return load64(descriptor + 8 * column) + int(_STRIDES[column]) * load64(descriptor + 8 * FIRST_ROW)


@inline_subroutine
def get_row_count(descriptor: int) -> int:
    return load64(descriptor + 8 * ROW_COUNT)


@inline_subroutine
def link_topics(addresses: int, start: int, stop: int, slots: int) -> None:
    """Write the topic links of the rows `[start:stop]`. `slots` has room for `TOPIC_SLOT_COUNT` uint32s."""
    topics, links = load64(addresses + 8 * TOPICS), load64(addresses + 8 * TOPIC_LINKS)
    fill_bytes(slots, 0, 4 * TOPIC_SLOT_COUNT)
    for row in range(start, stop):
        topic = topics + _TOPICS_SIZE * row
        slot = slots + 4 * (load32(topic) & TOPIC_SLOT_COUNT - 1)
        if compare_words(topics + _TOPICS_SIZE * load32(slot), topic):
            store32(slot, row)
        store32(links + 4 * row, row - load32(slot))


@inline_subroutine
def get_topic_columns(descriptor: int) -> tuple[int, int]:
    """Return the addresses of the first row's topics and of its topic link, which may be 0."""
    links = load64(descriptor + 8 * TOPIC_LINKS)
    return get_column_address(descriptor, TOPICS), links + 4 * load64(descriptor + 8 * FIRST_ROW) * (
        links != 0
    )


@inline_subroutine
def locate_first_topic(topic_columns: tuple[int, int], row: int) -> int:
    """Return the address of a word that equals the first topic of `row`."""
    topics, links = topic_columns
    if links:
        return topics + _TOPICS_SIZE * (row - load32(links + 4 * row))
    prefetch(topics + _TOPICS_SIZE * row + 3 * _PREFETCH_BYTES)
    return topics + _TOPICS_SIZE * row


@inline_subroutine
def _locate_value(sources: int, location: int, column: int) -> int:
    descriptor = sources + DESCRIPTOR_SIZE * (location >> 32)
    return get_column_address(descriptor, column) + int(_STRIDES[column]) * (location & _ROW_MASK)


@inline_subroutine
def _locate_data(sources: int, location: int) -> tuple[int, int]:
    """Return the address and the size of a row's data."""
    offsets = _locate_value(sources, location, DATA_OFFSETS)
    return _locate_value(sources, location, DATA) + load64(offsets), load64(offsets + 8) - load64(offsets)


@kernel
def describe_arrays(addresses: NDArray[np.int64], arrays: tuple[Any, ...]) -> bool:
    """Fill `addresses` from the contiguous `arrays`. Returns whether their sizes agree."""
    row_count = len(arrays[0])
    addresses[DATA] = get_address(arrays[DATA])
    return (
        _describe_array(addresses, 0, arrays[0], row_count)
        & _describe_array(addresses, 1, arrays[1], row_count)
        & _describe_array(addresses, 2, arrays[2], row_count)
        & _describe_array(addresses, 3, arrays[3], row_count)
        & _describe_array(addresses, 4, arrays[4], row_count)
        & _describe_array(addresses, 5, arrays[5], row_count)
        & _describe_array(addresses, 6, arrays[6], row_count)
        & _describe_array(addresses, 7, arrays[7], row_count)
        & _describe_array(addresses, 8, arrays[8], row_count)
        & _describe_array(addresses, 9, arrays[9], row_count)
        & _describe_array(addresses, DATA_OFFSETS, arrays[DATA_OFFSETS], row_count + 1)
    ) and bool(arrays[DATA].nbytes >= arrays[DATA_OFFSETS][-1])


@inline_subroutine
def _describe_array(addresses: NDArray[np.int64], column: int, array: Any, length: int) -> bool:
    addresses[column] = get_address(array)
    return bool(array.nbytes == length * _STRIDES[column])


@kernel
def concatenate_rows(sources: bytes, target: bytes) -> None:
    """`target` is the addresses of a `ColumnBuffer`."""
    output, row = get_address(target), 0
    for descriptor in range(get_address(sources), get_address(sources) + len(sources), DESCRIPTOR_SIZE):
        count = get_row_count(descriptor)
        for column in range(DATA_OFFSETS):
            size = _STRIDES[column]
            source = get_column_address(descriptor, column)
            copy_bytes(load64(output + 8 * column) + size * row, source, size * count)
        offsets = get_column_address(descriptor, DATA_OFFSETS)
        target_offsets = load64(output + 8 * DATA_OFFSETS) + 8 * row
        start, target_start = load64(offsets), load64(target_offsets)
        for offset in range(8, 8 * count + 8, 8):
            store64(target_offsets + offset, load64(offsets + offset) - start + target_start)
        source, size = get_column_address(descriptor, DATA) + start, load64(offsets + 8 * count) - start
        copy_bytes(load64(output + 8 * DATA) + target_start, source, size)
        row += count
    if load64(output + 8 * TOPIC_LINKS):
        fill_bytes(load64(output + 8 * TOPIC_LINKS), 0, 4 * row)


@kernel
def are_rows_equal(sources: bytes) -> bool:
    """`sources` has two batches of the same length."""
    left, right = get_address(sources), get_address(sources) + DESCRIPTOR_SIZE
    for column in range(DATA_OFFSETS):
        size = _STRIDES[column] * get_row_count(left)
        if _is_different(get_column_address(left, column), get_column_address(right, column), size):
            return False
    is_equal = True
    for row in range(get_row_count(left)):
        is_equal &= not _has_other_data(left, row, right, row)
    return is_equal


@kernel
def locate_rows(source: bytes, indexes: NDArray[np.int64]) -> int:
    """Make negative `indexes` positive. Returns the size of the rows' data, or -1 if one is out of range."""
    row_count, data_size = get_row_count(get_address(source)), 0
    for position in range(len(indexes)):
        row = indexes[position] + row_count * (indexes[position] < 0)
        if not 0 <= row < row_count:
            return -1
        indexes[position] = row
        data_size += _locate_data(get_address(source), row)[1]
    return data_size


@kernel
def sum_data_sizes(sources: bytes, locations: NDArray[np.int64]) -> int:
    data_size = 0
    for location in locations:
        data_size += _locate_data(get_address(sources), location)[1]
    return data_size


@kernel
def copy_column(sources: bytes, locations: NDArray[np.int64], column: int, target: int) -> None:
    table, rows, size = get_address(sources), get_address(locations), _STRIDES[column]
    if size == 8:
        _copy_values(table, rows, len(locations), target, column, 8)
    elif size == 32:
        _copy_values(table, rows, len(locations), target, column, 32)
    else:
        _copy_values(table, rows, len(locations), target, column, size)


@kernel
def copy_rows(sources: bytes, locations: NDArray[np.int64], target: bytes) -> None:
    """`target` is the addresses of a `ColumnBuffer`."""
    table, rows, count, output = (
        get_address(sources),
        get_address(locations),
        len(locations),
        get_address(target),
    )
    # A constant size turns each copy into a few moves.
    _copy_column(table, rows, count, output, 0, ROW_SIZES[0])
    _copy_column(table, rows, count, output, 1, ROW_SIZES[1])
    _copy_column(table, rows, count, output, 2, ROW_SIZES[2])
    _copy_column(table, rows, count, output, 3, ROW_SIZES[3])
    _copy_column(table, rows, count, output, 4, ROW_SIZES[4])
    _copy_column(table, rows, count, output, 5, ROW_SIZES[5])
    _copy_column(table, rows, count, output, 6, ROW_SIZES[6])
    _copy_column(table, rows, count, output, 7, ROW_SIZES[7])
    _copy_column(table, rows, count, output, 8, ROW_SIZES[8])
    _copy_column(table, rows, count, output, 9, ROW_SIZES[9])
    data, offsets, offset = load64(output + 8 * DATA), load64(output + 8 * DATA_OFFSETS) + 8, 0
    for position in range(count):
        source, size = _locate_data(table, load64(rows + 8 * position))
        prefetch(source + _PREFETCH_BYTES)
        offset = copy_bytes(data + offset, source, size) - data
        offsets = store64(offsets, offset)


@inline_subroutine
def _copy_column(sources: int, locations: int, count: int, output: int, column: int, size: int) -> None:
    _copy_values(sources, locations, count, load64(output + 8 * column), column, size)


@inline_subroutine
def _copy_values(sources: int, locations: int, count: int, target: int, column: int, size: int) -> None:
    for position in range(count):
        source = _locate_value(sources, load64(locations + 8 * position), column)
        for offset in range(_PREFETCH_BYTES, _PREFETCH_BYTES + size - 8, 64):
            prefetch(source + offset)
        target = copy_bytes(target, source, size)


@inline_subroutine
def _get_position(transaction_indexes: int, log_indexes: int, row: int) -> int:
    """The offset keeps the order of the unsigned indexes within an int64."""
    return load32(transaction_indexes + 4 * row) - (1 << 31) << 32 | load32(log_indexes + 4 * row)


@kernel
def is_strictly_sorted(source: bytes, requires_mask: bool) -> bool:
    """With `requires_mask`, no row may have a `source_mask` of 0 either."""
    descriptor = get_address(source)
    blocks, masks = get_column_address(descriptor, BLOCK_NUMBER), get_column_address(descriptor, SOURCE_MASK)
    transaction_indexes = get_column_address(descriptor, TRANSACTION_INDEX)
    log_indexes = get_column_address(descriptor, LOG_INDEX)
    for row in range(get_row_count(descriptor) * requires_mask):
        if not load64(masks + 8 * row):
            return False
    is_sorted = True
    for row in range(get_row_count(descriptor) - 1):
        block, next_block = load64(blocks + 8 * row), load64(blocks + 8 * row + 8)
        position = _get_position(transaction_indexes, log_indexes, row)
        is_before = position < _get_position(transaction_indexes, log_indexes, row + 1)
        is_sorted &= (block < next_block) | (block == next_block) & is_before
    return is_sorted


@kernel
def sort_rows(
    sources: bytes, drops_unmatched: bool, work: NDArray[np.int64], index: NDArray[np.int64]
) -> tuple[int, int]:
    """Sort the rows stably, and return the number of distinct keys and that of the other rows.

    `index` has the shape (3, rows + 1), and gets the location, the block number and the data offset of the
    first row of each key. `work` has the shape (7, rows + 1), and starts with each other row's location and
    the index of its key.
    """
    table, entries = get_address(sources), get_address(work[1])
    copies = runs = get_address(work)
    locations, blocks, offsets = get_address(index[0]), get_address(index[1]), get_address(index[2])
    count, run_count = _list_entries(table, len(sources) // DESCRIPTOR_SIZE, drops_unmatched, entries, runs)
    entries = _merge_runs(entries, get_address(work[4]), count, runs, run_count)
    key_count = data_size = block = position = 0
    for entry in range(entries, entries + _ENTRY_SIZE * count, _ENTRY_SIZE):
        is_copy = (key_count > 0) & (load64(entry) == block) & (load64(entry + 8) == position)
        block, position, location = load64(entry), load64(entry + 8), load64(entry + 16)
        if is_copy:
            copies = store64(store64(copies, location), key_count - 1)  # It stays below the next entry.
        else:
            store64(locations + 8 * key_count, location)
            store64(blocks + 8 * key_count, block)
            store64(offsets + 8 * key_count, data_size)
            key_count += 1
            data_size += _locate_data(table, location)[1]
    store64(offsets + 8 * key_count, data_size)
    return key_count, count - key_count


@subroutine
def _list_entries(
    sources: int, batch_count: int, drops_unmatched: bool, entries: int, runs: int
) -> tuple[int, int]:
    """Return the number of entries, and that of the ascending runs whose starts are written to `runs`."""
    count = run_count = 0
    for batch in range(batch_count):
        descriptor = sources + DESCRIPTOR_SIZE * batch
        blocks = get_column_address(descriptor, BLOCK_NUMBER)
        transaction_indexes = get_column_address(descriptor, TRANSACTION_INDEX)
        log_indexes = get_column_address(descriptor, LOG_INDEX)
        masks = get_column_address(descriptor, SOURCE_MASK)
        for row in range(get_row_count(descriptor)):
            entry = entries + _ENTRY_SIZE * count
            store64(entry, load64(blocks + 8 * row))
            store64(entry + 8, _get_position(transaction_indexes, log_indexes, row))
            store64(entry + 16, batch << 32 | row)
            is_kept = (not drops_unmatched) | (load64(masks + 8 * row) != 0)
            if is_kept & (count == 0 or _is_before(entry, entry - _ENTRY_SIZE)):
                store64(runs + 8 * run_count, count)
                run_count += 1
            count += is_kept
    return count, run_count


@subroutine
def _merge_runs(source: int, other: int, count: int, runs: int, run_count: int) -> int:
    """Merge pairs of runs between `source` and `other`, and return the one that has the result."""
    while run_count > 1:
        store64(runs + 8 * run_count, count)
        target = other
        for run in range(0, run_count, 2):
            left = source + _ENTRY_SIZE * load64(runs + 8 * run)
            right = left_end = source + _ENTRY_SIZE * load64(runs + 8 * run + 8)
            right_end = source + _ENTRY_SIZE * load64(runs + 8 * min(run + 2, run_count))
            while left < left_end and right < right_end:
                is_right = _is_before(right, left)
                target = copy_bytes(target, left + is_right * (right - left), _ENTRY_SIZE)
                left += _ENTRY_SIZE * (1 - is_right)
                right += _ENTRY_SIZE * is_right
            target = copy_bytes(copy_bytes(target, left, left_end - left), right, right_end - right)
            store64(runs + 4 * run, load64(runs + 8 * run))
        run_count, source, other = run_count + 1 >> 1, other, source
    return source


@inline_subroutine
def _is_before(entry: int, other: int) -> bool:
    is_same_block = load64(entry) == load64(other)
    return (load64(entry) < load64(other)) | is_same_block & (load64(entry + 8) < load64(other + 8))


@kernel
def merge_copies(sources: bytes, work: NDArray[np.int64], count: int, merged: bytes) -> tuple[int, int]:
    """Add the masks and timestamps of the `count` other rows of `sort_rows` to the batch `merged`.

    Returns the first (row of `merged`, column) in which a copy differs, or (-1, -1).
    """
    table, descriptor, copies = get_address(sources), get_address(merged), get_address(work)
    for copy in range(copies, copies + 16 * count, 16):
        location, row = load64(copy), load64(copy + 8)
        for column in range(BLOCK_HASH, SOURCE_MASK):
            value = _locate_value(table, location, column)
            if _is_different(value, _locate_value(descriptor, row, column), _STRIDES[column]):
                return row, column
        if _has_other_data(table, location, descriptor, row):
            return row, DATA
        target = _locate_value(descriptor, row, BLOCK_TIMESTAMP)
        store64(target, max(load64(target), load64(_locate_value(table, location, BLOCK_TIMESTAMP))))
        target = _locate_value(descriptor, row, SOURCE_MASK)
        store64(target, load64(target) | load64(_locate_value(table, location, SOURCE_MASK)))
    return -1, -1


@subroutine
def _has_other_data(sources: int, location: int, other_sources: int, other_location: int) -> bool:
    data, size = _locate_data(sources, location)
    other_data, other_size = _locate_data(other_sources, other_location)
    return size != other_size or _is_different(data, other_data, size)


@subroutine
def _is_different(left: int, right: int, size: int) -> bool:
    difference = 0
    for offset in range(0, size - 7, 8):
        difference |= load64(left + offset) ^ load64(right + offset)
    for offset in range(size & -8, size):
        difference |= load8(left + offset) ^ load8(right + offset)
    return difference != 0
