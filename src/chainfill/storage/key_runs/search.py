"""Finds, verifies and decodes the rows of one key in several runs, in one kernel call.

Positions are negated in a descending search, so that they always rise.
"""

import struct
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch, columns
from chainfill.model.logs.buffers import ColumnBuffer
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import (
    WORD_SIZE,
    copy_bytes,
    fill_bytes,
    get_address,
    load64,
    store8,
    store32,
    store64,
)
from chainfill.storage.format.decoder import MAX_INTEGER, RowPosition
from chainfill.storage.format.encodings import read_varint
from chainfill.storage.format.file_reads import READ_FLAGS_SHIFT, read_range
from chainfill.storage.format.index_keys import ADDRESS_SIZE, contains_key, hash_value
from chainfill.storage.format.layout import AFTER_LAST, TOPIC0, scratch
from chainfill.storage.format.words import unpack_word
from chainfill.storage.key_runs import layout
from chainfill.storage.key_runs.layout import BOUND_SIZE, INDEX_BLOCK_PAGES, PAGE_SIZE

MAX_RESULT_ROWS = 1024
_DATA_BYTES_PER_ROW = 256

EXTENT = struct.Struct("7q")
"""Inclusive blocks, and the run that has their rows. With no pages, none has."""
_FIRST_BLOCK, _LAST_BLOCK, _RUN_ID, _PAGE_COUNT, _ROOT, _DESCRIPTOR, _CONTENT = range(0, EXTENT.size, 8)
"""`_ROOT` is an address, and so is `_CONTENT` of a run in memory."""
_EXTENT_SIZE = EXTENT.size

# The kernel's arguments, which also hold its results. The keys of the first topic follow them.
_STATE = struct.Struct("=2qQ12q")
(
    _KEY,
    _COLUMN_MASK,
    _SOURCE_MASK,
    _SIGN,
    _AFTER_BLOCK,
    _AFTER_TRANSACTION,
    _AFTER_LOG,
    _RANGE_START,
    _RANGE_END,
    _MAX_ROW_COUNT,
    _DATA_CAPACITY,
    _READ_FLAGS,
    _TOPIC_KEY_COUNT,
    _ROW_COUNT,
    _GAP_END,
    _TOPIC_KEYS,
) = range(0, _STATE.size + 8, 8)

_FINISHED, _FULL, _GAP, _UNREADABLE = range(4)


class KeyQuery(Struct, array_like=True, gc=False):
    key: int
    column_mask: int
    """One of these columns has the key."""
    topic_keys: bytes
    """Unless empty, the sorted uint32 index keys of which the first topic has one."""
    source_mask: int
    first_block: int
    last_block: int
    descending: bool
    after: RowPosition | None
    max_row_count: int


class KeyResult(NamedTuple):
    logs: LogBatch
    """In the search's order, with the stored source bits. Keys collide, so it may have other rows too."""
    is_full: bool
    """`logs` is complete only through its last row."""
    gap: tuple[int, int] | None
    """The search has ended before these inclusive blocks, whose rows the runs lack."""
    unreadable_run_id: int | None = None
    """The cause of `gap`, if that is a failed read."""


@subroutine
def _search_bounds(bounds: int, count: int, target: tuple[int, int]) -> int:
    """Return the index of the first bound that is at least `target`, or the last index."""
    low, high = 0, count - 1
    while low < high:
        middle = low + high >> 1
        if (load64(bounds + BOUND_SIZE * middle), load64(bounds + BOUND_SIZE * middle + 8)) < target:
            low = middle + 1
        else:
            high = middle
    return low


@subroutine
def _read_bytes(extent: int, state: int, buffer: int, size: int, offset: int) -> int:
    """Return their address, or 0."""
    if load64(extent + _CONTENT):
        return load64(extent + _CONTENT) + offset
    descriptor = load64(extent + _DESCRIPTOR) | load64(state + _READ_FLAGS)
    return buffer if read_range(descriptor, buffer, size, offset) else 0


@subroutine
def _read_page(extent: int, state: int, buffer: int, number: int) -> int:
    page = _read_bytes(extent, state, buffer, PAGE_SIZE, number * PAGE_SIZE)
    return (
        0 if page == buffer and not layout.is_page_intact(page, load64(extent + _RUN_ID) + number) else page
    )


@subroutine
def _find_entry(extent: int, state: int, buffer: int, target: tuple[int, int]) -> tuple[int, int]:
    """Return the page, or 0, and the index in it of the first entry that is at least `target`."""
    page_count = load64(extent + _PAGE_COUNT)
    root_count = (page_count + INDEX_BLOCK_PAGES - 1) // INDEX_BLOCK_PAGES
    first_page = INDEX_BLOCK_PAGES * _search_bounds(load64(extent + _ROOT), root_count, target)
    count = min(INDEX_BLOCK_PAGES, page_count - first_page)
    offset = page_count * PAGE_SIZE + first_page * BOUND_SIZE
    bounds = _read_bytes(extent, state, buffer, count * BOUND_SIZE, offset)
    page = (
        _read_page(extent, state, buffer, first_page + _search_bounds(bounds, count, target)) if bounds else 0
    )
    if not page or (load64(page + layout.PREVIOUS_KEY), load64(page + layout.PREVIOUS_BLOCK)) >= target:
        return 0, 0
    low, high = 0, load64(page + layout.ENTRY_COUNT)
    while low < high:
        middle = low + high >> 1
        if layout.get_bound(page, middle) < target:
            low = middle + 1
        else:
            high = middle
    return page if low < load64(page + layout.ENTRY_COUNT) else 0, low


@inline_subroutine
def _locate_output(output: int, column: int, size: int, row: int) -> int:
    return load64(output + 8 * column) + size * row


@subroutine
def _copy_word(target: int, source: int, start: int, size: int, word: int) -> int:
    """Copy a part of the word at `source` to `target`, and return the address of the next word."""
    packed, source = layout.resolve_word(source)
    unpack_word(word, packed)
    if size == WORD_SIZE:
        copy_bytes(target, word, WORD_SIZE)
    else:
        copy_bytes(target, word + start, size)
    return source


@subroutine
def _add_row(source: int, state: int, output: int, word: int) -> bool:
    """Decode the row at `source` if the query selects it. Return False if there is no room for it."""
    block, source = read_varint(source)
    transaction_index, source = read_varint(source)
    log_index, source = read_varint(source)
    source_mask, source = read_varint(source)
    timestamp, source = read_varint(source)
    shape, source = read_varint(source)
    sign, row = load64(state + _SIGN), load64(state + _ROW_COUNT)
    after = load64(state + _AFTER_BLOCK), load64(state + _AFTER_TRANSACTION), load64(state + _AFTER_LOG)
    is_new = (sign * block, sign * transaction_index, sign * log_index) > after
    if not is_new or not source_mask & load64(state + _SOURCE_MASK):
        return True
    if load64(state + _TOPIC_KEY_COUNT) and shape & 7:
        topic = source
        for _ in range(3):
            topic = layout.resolve_word(topic)[1]
        unpack_word(word, layout.resolve_word(topic)[0])
        key = hash_value(TOPIC0, word + WORD_SIZE - ADDRESS_SIZE)
        if not contains_key(state + _TOPIC_KEYS, load64(state + _TOPIC_KEY_COUNT), key):
            return True
    offsets, data_size = _locate_output(output, columns.DATA_OFFSETS, 8, row), shape >> 3
    if load64(offsets) + data_size > load64(state + _DATA_CAPACITY):
        return False
    store64(_locate_output(output, columns.BLOCK_NUMBER, 8, row), block)
    store64(_locate_output(output, columns.BLOCK_TIMESTAMP, 8, row), timestamp)
    store32(_locate_output(output, columns.TRANSACTION_INDEX, 4, row), transaction_index)
    store32(_locate_output(output, columns.LOG_INDEX, 4, row), log_index)
    store64(_locate_output(output, columns.SOURCE_MASK, 8, row), source_mask)
    store8(_locate_output(output, columns.TOPIC_COUNT, 1, row), shape & 7)
    for column in (columns.BLOCK_HASH, columns.TRANSACTION_HASH):
        source = _copy_word(_locate_output(output, column, WORD_SIZE, row), source, 0, WORD_SIZE, word)
    address = _locate_output(output, columns.ADDRESS, ADDRESS_SIZE, row)
    source = _copy_word(address, source, WORD_SIZE - ADDRESS_SIZE, ADDRESS_SIZE, word)
    topics = _locate_output(output, columns.TOPICS, MAX_TOPIC_COUNT * WORD_SIZE, row)
    fill_bytes(topics, 0, MAX_TOPIC_COUNT * WORD_SIZE)
    for index in range(shape & 7):
        source = _copy_word(topics + WORD_SIZE * index, source, 0, WORD_SIZE, word)
    data = load64(output + 8 * columns.DATA) + load64(offsets)
    for start in range(0, data_size, WORD_SIZE):
        source = _copy_word(data + start, source, 0, min(WORD_SIZE, data_size - start), word)
    store64(offsets + 8, load64(offsets) + data_size)
    store64(state + _ROW_COUNT, row + 1)
    return row + 1 < load64(state + _MAX_ROW_COUNT)


@subroutine
def _search_extent(extent: int, first_block: int, last_block: int, state: int, output: int, work: int) -> int:
    key, sign, buffer = load64(state + _KEY), load64(state + _SIGN), work + 2 * WORD_SIZE
    page, index = _find_entry(extent, state, buffer, (key, first_block if sign > 0 else last_block + 1))
    if page and sign < 0:
        # A marker above the blocks precedes all rows of the key, so it is this entry.
        next_key, column_mask, _ = layout.get_entry(page, index)
        if next_key == key and not column_mask:
            return _GAP
        index -= 1
    while page:
        if index < 0 and load64(page + layout.PREVIOUS_KEY) != key:
            return _FINISHED
        if not 0 <= index < load64(page + layout.ENTRY_COUNT):
            number = load64(page + layout.PAGE_ID) - load64(extent + _RUN_ID) + sign
            page = _read_page(extent, state, buffer, number)
            index = load64(page + layout.ENTRY_COUNT) - 1 if page and sign < 0 else 0
            continue
        entry_key, column_mask, row = layout.get_entry(page, index)
        block = read_varint(row)[0]
        if entry_key != key or block < first_block:
            return _FINISHED
        if not column_mask:
            store64(state + _GAP_END, min(block, last_block))
            return _GAP
        if block > last_block:
            return _FINISHED
        if column_mask & load64(state + _COLUMN_MASK) and not _add_row(row, state, output, work):
            return _FULL
        index += sign
    return _UNREADABLE


@kernel
def _search_runs(
    extents: bytes, arguments: bytes, addresses: bytes, workspace: np.ndarray
) -> tuple[int, int, int, int, int]:
    """Return the status, the number of rows, the blocks of a gap, and the id of the last run."""
    work = get_address(workspace)
    state = work + 2 * WORD_SIZE + layout.PAGE_BUFFER_SIZE
    copy_bytes(state, get_address(arguments), len(arguments))
    count = len(extents) // _EXTENT_SIZE
    for step in range(count):
        extent = get_address(extents) + _EXTENT_SIZE * (
            step if load64(state + _SIGN) > 0 else count - 1 - step
        )
        first_block = max(load64(extent + _FIRST_BLOCK), load64(state + _RANGE_START))
        last_block = min(load64(extent + _LAST_BLOCK), load64(state + _RANGE_END))
        if first_block <= last_block:
            store64(state + _GAP_END, last_block)
            status = _GAP
            if load64(extent + _PAGE_COUNT):
                status = _search_extent(extent, first_block, last_block, state, get_address(addresses), work)
            if status != _FINISHED:
                row_count, gap_end = load64(state + _ROW_COUNT), load64(state + _GAP_END)
                return status, row_count, first_block, gap_end, load64(extent + _RUN_ID)
    return _FINISHED, load64(state + _ROW_COUNT), 0, 0, 0


def encode_gap(first_block: int, last_block: int) -> bytes:
    return EXTENT.pack(first_block, last_block, 0, 0, 0, 0, 0)


def search_runs(extents: bytes, query: KeyQuery, read_flags: int = 0) -> KeyResult:
    """`extents` is disjoint `EXTENT`s in ascending order, whose runs are open. Other blocks have no rows."""
    first_block, last_block, sign = query.first_block, query.last_block, -1 if query.descending else 1
    after = -MAX_INTEGER, 0, 0
    if query.after is not None:
        block, transaction_index, log_index = query.after
        after = sign * block, sign * transaction_index, sign * log_index
        # A block that is finished must not be reported as a gap again.
        if query.descending:
            last_block = min(last_block, block - (transaction_index < 0))
        else:
            first_block = max(first_block, block + (transaction_index == AFTER_LAST))
    row_capacity = min(query.max_row_count, MAX_RESULT_ROWS)
    data_capacity = layout.MAX_ROW_DATA_BYTES + _DATA_BYTES_PER_ROW * row_capacity
    topic_keys = query.topic_keys if len(query.topic_keys) <= PAGE_SIZE else b""
    arguments = _STATE.pack(
        query.key,
        query.column_mask,
        query.source_mask,
        sign,
        *after,
        first_block,
        last_block,
        row_capacity,
        data_capacity,
        read_flags << READ_FLAGS_SHIFT,
        len(topic_keys) // 4,
        0,
        0,
    )
    buffer = ColumnBuffer(row_capacity, data_capacity)
    status, row_count, gap_start, gap_end, run_id = _search_runs(
        extents, arguments + topic_keys, buffer.addresses, scratch.slots
    )
    return KeyResult(
        LogBatch.view_rows(buffer, 0, row_count),
        status == _FULL,
        (gap_start, gap_end) if status >= _GAP else None,
        run_id if status == _UNREADABLE else None,
    )
