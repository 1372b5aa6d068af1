"""Finds the row groups that have some keys, in the segments of one partition.

The caller and the index may know different segments. So a query describes its segments as a few *pieces*,
each with the sum of its digests, and the index answers only for pieces of which it has exactly the segments.
A *position* counts the query's segments from 0, in the scan's order.
"""

from collections.abc import Mapping

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from chainfill.model.logs.buffers import get_buffer_address
from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import copy_bytes, get_address, load32, load64, store64
from chainfill.storage.format.file_reads import READ_FLAGS_SHIFT
from chainfill.storage.format.segment_index import GROUP_BITS, GROUP_MASK
from chainfill.storage.shard_index.manifest import (
    DIGEST,
    FIRST_BLOCK,
    FIRST_GROUP,
    GROUP_COUNT,
    RUN_ID,
    sum_digests,
)
from chainfill.storage.shard_index.runs import (
    MAX_PAGE_ENTRIES,
    PAGE_SIZE,
    DamagedRunError,
    Integers,
    Run,
    count_below,
    read_page,
)

MAX_PIECES = 64
_PIECE_SIZE = 24
"""Three int64s: the first block of its lowest segment, its segment count, and the sum of their digests."""

# The int64s that describe a run to the kernel. `_ROWS` is the address of three arrays of `_ROW_COUNT` int64s:
# for each of the partition's segments in the run, its row in the table, its first row group and its end.
_DESCRIPTOR, _RUN_ID, _GROUP_BITS, _BOUNDS, _PAGE_COUNT, _ROWS, _ROW_COUNT = range(7)
_BUFFER_LENGTH = MAX_PAGE_ENTRIES + PAGE_SIZE // 8


class IndexQuery(Struct, frozen=True, array_like=True):
    partition_id: int
    keys: bytes
    """uint32s, which are alternatives."""
    pieces: bytes
    """From `encode_pieces`."""
    descending: bool
    min_group_count: int
    """The search ends with the segment in which it has found this many row groups."""

    @property
    def shards(self) -> bytes:
        """That of each key, which is its high byte."""
        return self.keys[3::4]


class IndexResult(Struct, array_like=True):
    """Of the segments from position `start` up to `stop`. The index lacks some of those before `start`."""

    start: int
    stop: int
    bitmaps: dict[int, bytes]
    """By ascending position, a byte per row group. Segments without any of the keys are left out."""


@kernel
def _write_pieces(
    first_blocks: Integers, digest_sums: Integers, start: int, stop: int, descending: bool, output: bytearray
) -> int:
    address, position, count = get_address(output), 0, stop - start
    while position < count:
        size = min(position + 1, (count - position + 1) // 2)
        first = stop - position - size if descending else start + position
        address = store64(store64(address, first_blocks[first]), size)
        address = store64(address, digest_sums[first + size] - digest_sums[first])
        position += size
    return address - get_address(output)


def encode_pieces(first_blocks: Integers, digest_sums: Integers, segments: range, descending: bool) -> bytes:
    """Pieces double in size from both ends, where an index most often differs and a search ends.

    A search that ends at a differing piece is continued from there, and so divides that piece further.
    """
    output = bytearray(MAX_PIECES * _PIECE_SIZE)
    return bytes(
        output[: _write_pieces(first_blocks, digest_sums, segments.start, segments.stop, descending, output)]
    )


@subroutine
def _match_pieces(
    pieces: int, piece_count: int, first_blocks: Integers, digest_sums: Integers, descending: bool
) -> tuple[int, int, int]:
    """Find the first equal pieces that are adjacent in the table. Return their position and their rows."""
    position = start = stop = 0
    for piece in range(pieces, pieces + piece_count * _PIECE_SIZE, _PIECE_SIZE):
        row, size = (
            count_below(get_address(first_blocks), len(first_blocks), load64(piece)),
            load64(piece + 8),
        )
        is_equal = row + size <= len(first_blocks) and (
            digest_sums[row + size] - digest_sums[row] == load64(piece + 16)
        )
        if start == stop and is_equal:
            start, stop = row, row + size
        elif start == stop:
            position += size
        elif is_equal and (row + size == start if descending else row == stop):
            start, stop = min(start, row), max(stop, row + size)
        else:
            break
    return position, start, stop


@subroutine
def _read_postings(
    run: int, flags: int, key: int, start: int, stop: int, sign: int, limit: int, buffer: int, output: int
) -> int:
    """Store the key's postings in the rows from `start` up to `stop`, in the scan's order.

    A posting is a row and a row group, XORed with `sign`, so that postings always ascend. After `limit` of
    them, the first of another segment is the last. Return their count, or -1 if a page cannot be read.
    """
    rows, row_count = load64(run + 8 * _ROWS), load64(run + 8 * _ROW_COUNT)
    first_groups, stop_groups = rows + 8 * row_count, rows + 16 * row_count
    first, last = count_below(rows, row_count, start), count_below(rows, row_count, stop) - 1
    if first > last:
        return 0
    base = key << load64(run + 8 * _GROUP_BITS)
    first_entry, stop_entry = base + load64(first_groups + 8 * first), base + load64(stop_groups + 8 * last)
    bounds, page_count = load64(run + 8 * _BOUNDS), load64(run + 8 * _PAGE_COUNT)
    first_page = max(0, count_below(bounds, page_count, first_entry + 1) - 1)
    stop_page, count = count_below(bounds, page_count, stop_entry), 0
    descriptor, page = load64(run + 8 * _DESCRIPTOR) | flags, buffer + 8 * MAX_PAGE_ENTRIES
    for step in range(stop_page - first_page):
        number = stop_page - 1 - step if sign else first_page + step
        entry_count = read_page(
            descriptor, load64(run + 8 * _RUN_ID), bounds, number, stop_entry, page, buffer
        )
        if entry_count < 0:
            return -1
        skipped_count = count_below(buffer, entry_count, first_entry)
        for offset in range(entry_count - skipped_count):
            group = load64(buffer + 8 * (entry_count - 1 - offset if sign else skipped_count + offset)) - base
            index = count_below(first_groups, row_count, group + 1) - 1
            if group >= load64(stop_groups + 8 * index):
                continue  # Its segment is of another partition, or was removed.
            posting = (
                load64(rows + 8 * index) << GROUP_BITS | group - load64(first_groups + 8 * index)
            ) ^ sign
            store64(output + 8 * count, posting)
            count += 1
            if count > limit and (posting ^ load64(output + 8 * count - 16)) >> GROUP_BITS:
                return count
    return count


@subroutine
def _merge_postings(
    left: int, left_stop: int, right: int, right_stop: int, limit: int, output: int
) -> tuple[int, bool]:
    """Return the count, and whether `limit` has ended the union. Then the next posting follows it."""
    count = 0
    while left < left_stop or right < right_stop:
        is_left = right == right_stop or (left < left_stop and load64(left) <= load64(right))
        posting = load64(left if is_left else right)
        left += 8 * is_left
        right += 8 * (right < right_stop and load64(right) == posting)
        store64(output + 8 * count, posting)
        if count >= limit and (posting ^ load64(output + 8 * count - 8)) >> GROUP_BITS:
            return count, True
        count += 1
    return count, False


@kernel
def _search_runs(
    runs: Integers,
    first_blocks: Integers,
    digest_sums: Integers,
    keys: bytes,
    pieces: bytes,
    descending: bool,
    limit: int,
    flags: int,
    buffer: Integers,
) -> tuple[int, int, int, int]:
    """Return the first position, the searched rows, and the count of the postings that start `buffer`.

    A negative count is -1 minus the index of an unreadable run.
    """
    piece_count, sign = len(pieces) // _PIECE_SIZE, -1 if descending else 0
    position, start, stop = _match_pieces(
        get_address(pieces), piece_count, first_blocks, digest_sums, descending
    )
    size, count = 8 * ((len(buffer) - _BUFFER_LENGTH) // 3), 0
    known = get_address(buffer)
    fresh, merged, page_buffer = known + size, known + 2 * size, known + 3 * size
    for index in range(len(runs)):
        run = get_address(runs) + 8 * runs.shape[1] * index
        for offset in range(0, len(keys), 4):
            key = load32(get_address(keys) + offset)
            fresh_count = _read_postings(run, flags, key, start, stop, sign, limit, page_buffer, fresh)
            if fresh_count < 0:
                return position, start, stop, -1 - index
            if fresh_count:
                count, is_cut = _merge_postings(
                    known, known + 8 * count, fresh, fresh + 8 * fresh_count, limit, merged
                )
                copy_bytes(known, merged, 8 * count)
                if is_cut:
                    row = (load64(merged + 8 * count) ^ sign) >> GROUP_BITS
                    start, stop = (row + 1, stop) if descending else (start, row)
    for index in range(count):
        buffer[index] ^= sign
    return position, start, stop, count


class PartitionIndex:
    def __init__(self, segments: Integers, runs: Mapping[int, Run]) -> None:
        """`segments` is the partition's table. Those whose run is not in `runs` count as missing."""
        segments = segments[np.isin(segments[:, RUN_ID], list(runs))]
        self.segment_count = len(segments)
        self._first_blocks = segments[:, FIRST_BLOCK].copy()
        self._digest_sums = sum_digests(segments[:, DIGEST])
        self._group_counts: NDArray[np.int64] = segments[:, GROUP_COUNT].copy()
        self._max_group_count = int(self._group_counts.max(initial=0))
        self._runs, self._run_rows, descriptions = [], [], []
        """They keep the addresses in `_descriptions` valid."""
        run_ids = segments[:, RUN_ID].copy()
        for run in sorted(runs.values(), key=lambda run: -run.info.page_count):
            if len(rows := np.flatnonzero(run_ids == run.info.id)):
                first_groups, info = segments[rows, FIRST_GROUP], run.info
                table = np.concatenate([rows, first_groups, first_groups + self._group_counts[rows]])
                self._runs.append(run)
                self._run_rows.append(table)
                pages = get_buffer_address(run.bounds) if info.page_count else 0, info.page_count
                descriptions.append(
                    (run.descriptor, info.id, info.group_bits, *pages, get_buffer_address(table), len(rows))
                )
        self._descriptions = np.array(descriptions, np.int64).reshape(-1, _ROW_COUNT + 1)

    def search(self, query: IndexQuery, read_flags: int = 0) -> IndexResult:
        """Raises `DamagedRunError`, with `read_flags` also for a page that is not in the page cache."""
        buffer = np.empty(3 * (query.min_group_count + self._max_group_count + 1) + _BUFFER_LENGTH, np.int64)
        position, start, stop, count = _search_runs(
            self._descriptions,
            self._first_blocks,
            self._digest_sums,
            query.keys,
            query.pieces,
            query.descending,
            query.min_group_count,
            read_flags << READ_FLAGS_SHIFT,
            buffer,
        )
        if count < 0:
            raise DamagedRunError(self._runs[-1 - count].path)
        bitmaps: dict[int, bytearray] = {}
        for posting in buffer[:count].tolist():
            if (bitmap := bitmaps.get(row := posting >> GROUP_BITS)) is None:
                bitmap = bitmaps[row] = bytearray(self._group_counts.item(row))
            bitmap[posting & GROUP_MASK] = 1
        return IndexResult(
            position,
            position + stop - start,
            {
                position + (stop - 1 - row if query.descending else row - start): bytes(bitmap)
                for row, bitmap in bitmaps.items()
            },
        )
