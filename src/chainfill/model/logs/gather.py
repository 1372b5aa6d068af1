"""Kernels that order rows and copy them between batches.

They reach the columns through a table of addresses, so one call serves any number of batches.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs.batch import ROW_COLUMNS, ROW_SIZES
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import copy_bytes, get_address, load8, load32, load64, prefetch, store64

TABLE_WIDTH = len(ROW_SIZES) + 3
"""The addresses of the row columns, of `data_offsets` and of `data`, then the row count."""
_DATA_OFFSETS, _DATA, _ROW_COUNT = range(len(ROW_SIZES), TABLE_WIDTH)
_BLOCK_NUMBER, _TIMESTAMP, _TRANSACTION_INDEX, _LOG_INDEX, _FIRST_CONTENT_COLUMN, _SOURCE_MASK = map(
    list(ROW_COLUMNS).index,
    ("block_number", "block_timestamp", "transaction_index", "log_index", "block_hash", "source_mask"),
)
_PREFETCH_BYTES = 1024
_ENTRY_SIZE = 24


@kernel
def describe_columns(table: NDArray[np.int64], index: int, columns: tuple[Any, ...]) -> bool:
    """Fill `table[index]` from the contiguous `columns`. Returns whether their sizes agree."""
    row_count = len(columns[0])
    table[index, _ROW_COUNT] = row_count
    return (
        _describe_column(table, index, 0, columns[0], row_count * ROW_SIZES[0])
        & _describe_column(table, index, 1, columns[1], row_count * ROW_SIZES[1])
        & _describe_column(table, index, 2, columns[2], row_count * ROW_SIZES[2])
        & _describe_column(table, index, 3, columns[3], row_count * ROW_SIZES[3])
        & _describe_column(table, index, 4, columns[4], row_count * ROW_SIZES[4])
        & _describe_column(table, index, 5, columns[5], row_count * ROW_SIZES[5])
        & _describe_column(table, index, 6, columns[6], row_count * ROW_SIZES[6])
        & _describe_column(table, index, 7, columns[7], row_count * ROW_SIZES[7])
        & _describe_column(table, index, 8, columns[8], row_count * ROW_SIZES[8])
        & _describe_column(table, index, 9, columns[9], row_count * ROW_SIZES[9])
        & _describe_column(table, index, _DATA_OFFSETS, columns[_DATA_OFFSETS], 8 * (row_count + 1))
        & _describe_column(table, index, _DATA, columns[_DATA], columns[_DATA_OFFSETS][-1])
    )


@inline_subroutine
def _describe_column(table: NDArray[np.int64], index: int, column: int, array: Any, size: int) -> bool:
    table[index, column] = get_address(array)
    return bool(array.nbytes == size)


@kernel
def locate_rows(
    table: NDArray[np.int64],
    starts: NDArray[np.int64],
    indexes: NDArray[np.int64],
    locations: NDArray[np.int32],
    data_offsets: NDArray[np.int64],
) -> bool:
    """Resolve `indexes` into (batch, row), and compute their `data_offsets`. False if one is out of range.

    Batch i has the indexes from `starts[i]` to `starts[i + 1]`.
    """
    batch_count = len(starts) - 1
    data_offsets[0] = data_size = 0
    for position in range(len(indexes)):
        index = indexes[position]
        if index < 0:
            index += starts[batch_count]
        if not 0 <= index < starts[batch_count]:
            return False
        batch = _find_batch(starts, index)
        row = index - starts[batch]
        locations[position, 0], locations[position, 1] = batch, row
        offsets = table[batch, _DATA_OFFSETS] + 8 * row
        data_size += load64(offsets + 8) - load64(offsets)
        data_offsets[position + 1] = data_size
    return True


@kernel
def copy_rows(table: NDArray[np.int64], locations: NDArray[np.int32]) -> None:
    """Copy the rows at `locations` into the last batch of `table`, whose `data_offsets` are set."""
    # A constant size turns each copy into a few moves.
    _copy_column(table, locations, 0, ROW_SIZES[0])
    _copy_column(table, locations, 1, ROW_SIZES[1])
    _copy_column(table, locations, 2, ROW_SIZES[2])
    _copy_column(table, locations, 3, ROW_SIZES[3])
    _copy_column(table, locations, 4, ROW_SIZES[4])
    _copy_column(table, locations, 5, ROW_SIZES[5])
    _copy_column(table, locations, 6, ROW_SIZES[6])
    _copy_column(table, locations, 7, ROW_SIZES[7])
    _copy_column(table, locations, 8, ROW_SIZES[8])
    _copy_column(table, locations, 9, ROW_SIZES[9])
    target = table[-1, _DATA]
    for position in range(len(locations)):
        batch = locations[position, 0]
        offsets = table[batch, _DATA_OFFSETS] + 8 * locations[position, 1]
        source = table[batch, _DATA] + load64(offsets)
        prefetch(source + _PREFETCH_BYTES)
        target = copy_bytes(target, source, load64(offsets + 8) - load64(offsets))


@inline_subroutine
def _copy_column(table: NDArray[np.int64], locations: NDArray[np.int32], column: int, size: int) -> None:
    target = table[-1, column]
    for position in range(len(locations)):
        source = table[np.uint32(locations[position, 0]), column] + size * locations[position, 1]
        if size > 8:
            prefetch(source + _PREFETCH_BYTES)
        target = copy_bytes(target, source, size)


@kernel
def is_strictly_sorted(
    block_number: NDArray[np.int64], transaction_index: NDArray[np.uint32], log_index: NDArray[np.uint32]
) -> bool:
    is_sorted = True
    for row in range(len(block_number) - 1):
        is_sorted &= (block_number[row] < block_number[row + 1]) | (
            (block_number[row] == block_number[row + 1])
            & (
                (transaction_index[row] < transaction_index[row + 1])
                | (transaction_index[row] == transaction_index[row + 1])
                & (log_index[row] < log_index[row + 1])
            )
        )
    return is_sorted


@kernel
def sort_rows(
    table: NDArray[np.int64], entries: NDArray[np.int64], runs: NDArray[np.int64], drops_unmatched: bool
) -> tuple[int, int]:
    """Sort the rows of all batches stably, by merging the runs that are in order already.

    `entries` has the shape (2, rows, 3), and `runs` the length rows + 2. Returns the half of `entries` that
    holds the sorted (block number, position in the block, index), and their count.
    """
    count = run_count = first_index = 0
    for batch in range(len(table)):
        for row in range(table[batch, _ROW_COUNT]):
            entries[0, count, 0] = load64(table[batch, _BLOCK_NUMBER] + 8 * row)
            # The offset keeps the position within an int64.
            transaction_index = load32(table[batch, _TRANSACTION_INDEX] + 4 * row) - (1 << 31)
            entries[0, count, 1] = transaction_index << 32 | load32(table[batch, _LOG_INDEX] + 4 * row)
            entries[0, count, 2] = first_index + row
            entry = get_address(entries) + _ENTRY_SIZE * count
            is_kept = (not drops_unmatched) | (load64(table[batch, _SOURCE_MASK] + 8 * row) != 0)
            if is_kept & (count == 0 or _is_before(entry, entry - _ENTRY_SIZE)):
                runs[run_count] = count
                run_count += 1
            count += is_kept
        first_index += table[batch, _ROW_COUNT]
    half = 0
    while run_count > 1:
        runs[run_count] = runs[run_count + 1] = count
        source, target = get_address(entries[half]), get_address(entries[1 - half])
        for run in range(0, run_count, 2):
            left, right = source + _ENTRY_SIZE * runs[run], source + _ENTRY_SIZE * runs[run + 1]
            left_end, right_end = right, source + _ENTRY_SIZE * runs[run + 2]
            while left < left_end and right < right_end:
                is_right = _is_before(right, left)
                target = copy_bytes(target, left + is_right * (right - left), _ENTRY_SIZE)
                left += _ENTRY_SIZE * (1 - is_right)
                right += _ENTRY_SIZE * is_right
            target = copy_bytes(copy_bytes(target, left, left_end - left), right, right_end - right)
            runs[run >> 1] = runs[run]
        run_count, half = run_count + 1 >> 1, 1 - half
    return half, count


@inline_subroutine
def _is_before(entry: int, other: int) -> bool:
    is_same_block = load64(entry) == load64(other)
    return (load64(entry) < load64(other)) | is_same_block & (load64(entry + 8) < load64(other + 8))


@kernel
def drop_copies(entries: NDArray[np.int64], order: NDArray[np.int64], copies: NDArray[np.int64]) -> int:
    """Write the index of the first of `entries` with each key to `order`, and return how many there are.

    Each other entry gets a row of `copies`: its index, and the position in `order` of the first.
    """
    count = 0
    for row in range(len(entries)):
        if row and (entries[row, 1] == entries[row - 1, 1]) & (entries[row, 0] == entries[row - 1, 0]):
            copies[row - count, 0], copies[row - count, 1] = entries[row, 2], count - 1
        else:
            order[count] = entries[row, 2]
            count += 1
    return count


@kernel
def merge_copies(
    table: NDArray[np.int64], starts: NDArray[np.int64], copies: NDArray[np.int64]
) -> tuple[int, int]:
    """Add the masks and timestamps of `copies` to the last batch of `table`.

    Returns the first (row of that batch, column) in which a copy differs, or (-1, -1).
    """
    for position in range(len(copies)):
        batch = _find_batch(starts, copies[position, 0])
        row, target_row = copies[position, 0] - starts[batch], copies[position, 1]
        for column in range(_FIRST_CONTENT_COLUMN, _SOURCE_MASK):
            size = ROW_SIZES[column]
            if _is_different(table[batch, column] + size * row, table[-1, column] + size * target_row, size):
                return target_row, column
        offsets, target = table[batch, _DATA_OFFSETS] + 8 * row, table[-1, _DATA_OFFSETS] + 8 * target_row
        size = load64(offsets + 8) - load64(offsets)
        if size != load64(target + 8) - load64(target) or _is_different(
            table[batch, _DATA] + load64(offsets), table[-1, _DATA] + load64(target), size
        ):
            return target_row, _DATA
        target = table[-1, _TIMESTAMP] + 8 * target_row
        store64(target, max(load64(target), load64(table[batch, _TIMESTAMP] + 8 * row)))
        target = table[-1, _SOURCE_MASK] + 8 * target_row
        store64(target, load64(target) | load64(table[batch, _SOURCE_MASK] + 8 * row))
    return -1, -1


@subroutine
def _is_different(left: int, right: int, size: int) -> bool:
    difference = 0
    for offset in range(size):
        difference |= load8(left + offset) ^ load8(right + offset)
    return difference != 0


@inline_subroutine
def _find_batch(starts: NDArray[np.int64], index: int) -> int:
    batch, width = 0, len(starts) - 1
    while width > 1:
        half = width >> 1
        batch += half * (starts[batch + half] <= index)
        width -= half
    return batch
