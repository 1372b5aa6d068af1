"""Writes a key run from listed entries."""

import secrets
from collections.abc import Sequence
from typing import IO

import msgspec
import numpy as np

from chainfill.model.config.model import MAX_BLOCK
from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import (
    WORD_SIZE,
    compare_words,
    copy_bytes,
    fill_bytes,
    get_address,
    load8,
    load16,
    load64,
    multiply_wrapping,
    prefetch,
    shift_right,
    store8,
    store16,
    store64,
)
from chainfill.storage.format.encodings import read_varint, write_varint
from chainfill.storage.format.file_reads import hash_range
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.format.words import REFERENCE, get_packed_size
from chainfill.storage.key_runs import layout
from chainfill.storage.key_runs.entries import BLOCK, COLUMNS, KEY, ROW_ADDRESS, Bytes, Entries, Integers
from chainfill.storage.key_runs.layout import PAGE_SIZE, RunInfo, RunSource, RunTrailer

OUTPUT_PAGES = 512
"""More than the entries of one key can fill."""
_ORDER_BITS = 31
_ORDER_MASK = (1 << _ORDER_BITS) - 1
_PREFETCH_DISTANCE = 8
_WORD_TABLE_BITS = 10

# The writer's state is the page that is being filled, and then these.
_USED_SIZE = PAGE_SIZE + layout.MAX_ROW_SIZE + 2 * WORD_SIZE
_LAST_KEY = _USED_SIZE + 8
_LAST_BLOCK = _LAST_KEY + 8
_WORD_TABLE = _LAST_BLOCK + 8
"""By the hash of a word, its uint16 offset in the page."""
_SLOTS = _WORD_TABLE + (2 << _WORD_TABLE_BITS)
_STATE_SIZE = _SLOTS + PAGE_SIZE


@subroutine
def _copy_row(page: int, output: int, source: int) -> int:
    """Append the row at `source`, with references to the words that the page has. Return its end."""
    stop, shape = source, 0
    for _ in range(6):
        shape, stop = read_varint(stop)
    output, source = copy_bytes(output, source, stop - source), stop
    for _ in range(layout.count_words(shape)):
        word, source = layout.resolve_word(source)
        size = get_packed_size(load8(word))
        if size > 8:
            product = multiply_wrapping(load64(word + size - 8), 0x2545F4914F6CDD1D)
            table_entry = page + _WORD_TABLE + 2 * shift_right(product, 64 - _WORD_TABLE_BITS)
            known = page + load16(table_entry)
            is_comparable = known > page and load8(known) == load8(word)
            if is_comparable and not compare_words(known + 1, word + 1) & (1 << size - 1) - 1:
                output = store16(store8(output, REFERENCE), output - known)
                continue
            store16(table_entry, output - page)
        copy_bytes(store8(output, load8(word)), word + 1, WORD_SIZE)
        output += size
    return output


@subroutine
def _finish_page(page: int, output: int) -> int:
    """Copy the page to `output`, and start the next one. Return the end of the copy."""
    used_size, slots_size = load64(page + _USED_SIZE), 8 * load64(page + layout.ENTRY_COUNT)
    fill_bytes(copy_bytes(output, page, used_size), 0, PAGE_SIZE - used_size)
    copy_bytes(output + PAGE_SIZE - slots_size, page + _SLOTS, slots_size)
    store64(output + layout.PAGE_CHECKSUM, hash_range(output + 8, PAGE_SIZE - 8))
    store64(page + layout.PAGE_ID, load64(page + layout.PAGE_ID) + 1)
    copy_bytes(page + layout.PREVIOUS_KEY, page + _LAST_KEY, layout.BOUND_SIZE)
    store64(page + layout.ENTRY_COUNT, 0)
    store64(page + _USED_SIZE, layout.PAGE_HEADER_SIZE)
    fill_bytes(page + _WORD_TABLE, 0, _SLOTS - _WORD_TABLE)
    return output + PAGE_SIZE


@subroutine
def _append_entry(page: int, output: int, key: int, column_mask: int, block: int, row: int) -> int:
    """Return `output`, advanced if a page was finished."""
    while True:
        start, count = page + load64(page + _USED_SIZE), load64(page + layout.ENTRY_COUNT)
        stop = _copy_row(page, start, row) if column_mask else write_varint(start, block)
        if stop - page + 8 * (count + 1) <= PAGE_SIZE:
            break
        output = _finish_page(page, output)
    store64(page + _SLOTS + 8 * count, key << 32 | column_mask << 16 | start - page)
    store64(page + layout.ENTRY_COUNT, count + 1)
    store64(store64(store64(page + _USED_SIZE, stop - page), key), block)
    return output


@kernel
def _write_pages(
    fields: Integers,
    order: Integers,
    start: int,
    max_key_rows: int,
    is_last: bool,
    state: Bytes,
    pages: Bytes,
) -> tuple[int, int]:
    """Continue at `order[start]` while `pages` has room. Return the next start and the size written."""
    page, output = get_address(state), get_address(pages)
    output_limit = output + len(pages) - (max_key_rows // 3 + 4) * PAGE_SIZE
    while start < len(order) and output <= output_limit:
        key, stop = order[start] >> _ORDER_BITS, start
        while stop < len(order) and order[stop] >> _ORDER_BITS == key:
            stop += 1
        first = stop
        while first > max(start, stop - max_key_rows) and fields[order[first - 1] & _ORDER_MASK, COLUMNS]:
            first -= 1
        omitted_block = -1
        if first > start:
            omitted_block = fields[order[first - 1] & _ORDER_MASK, BLOCK]
            output = _append_entry(page, output, key, 0, omitted_block, 0)
        for position in range(first, stop):
            later = order[min(position + 2 * _PREFETCH_DISTANCE, len(order) - 1)] & _ORDER_MASK
            prefetch(get_address(fields) + 8 * fields.shape[1] * later)
            row = fields[order[min(position + _PREFETCH_DISTANCE, len(order) - 1)] & _ORDER_MASK, ROW_ADDRESS]
            for offset in range(0, 256, 64):
                prefetch(row + offset)
            index = order[position] & _ORDER_MASK
            block = fields[index, BLOCK]
            if block > omitted_block:
                row = fields[index, ROW_ADDRESS]
                output = _append_entry(page, output, key, fields[index, COLUMNS], block, row)
        start = stop
    if is_last:
        output = _finish_page(page, _append_entry(page, output, layout.MAX_KEY, 0, MAX_BLOCK + 1, 0))
    return start, output - get_address(pages)


class RunWriter:
    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self._id = secrets.randbits(62)
        self._state = np.zeros(_STATE_SIZE, np.uint8)
        self._state[: layout.PAGE_HEADER_SIZE].view(np.int64)[:] = 0, self._id, -1, 0, 0
        self._state[_USED_SIZE:_LAST_KEY].view(np.int64)[:] = layout.PAGE_HEADER_SIZE
        self._pages = np.empty(OUTPUT_PAGES * PAGE_SIZE, np.uint8)
        self._bounds: list[bytes] = []
        """The one before each page."""

    def append_entries(self, parts: Sequence[Entries]) -> None:
        """Each key's entries are in the order of their rows, and all keys follow those of earlier calls."""
        if parts:
            fields = np.concatenate([part.fields for part in parts])
            order, start = np.sort(fields[:, KEY] << _ORDER_BITS | np.arange(len(fields))), 0
            while start < len(order):
                start = self._write_pages(fields, order, start, False)

    def finish(self, generation: int, shards: bytes, sources: Sequence[RunSource]) -> RunTrailer:
        self._write_pages(np.empty((0, 0), np.int64), np.empty(0, np.int64), 0, True)
        self._bounds.append(self._state[_LAST_KEY:_WORD_TABLE].tobytes())
        index = np.frombuffer(b"".join(self._bounds), np.int64).reshape(-1, 2)[1:]
        root = index[layout.INDEX_BLOCK_PAGES - 1 : -1 : layout.INDEX_BLOCK_PAGES].tobytes()
        info = RunInfo(self._id, generation, shards, tuple(sources), len(index))
        trailer = RunTrailer(info, compute_checksum(index.tobytes()), root + index[-1].tobytes())
        encoded = msgspec.msgpack.encode(trailer)
        self._file.write(index.tobytes() + encoded)
        self._file.write(layout.TRAILER_END.pack(len(encoded), compute_checksum(encoded)))
        return trailer

    def _write_pages(self, fields: Integers, order: Integers, start: int, is_last: bool) -> int:
        start, size = _write_pages(
            fields, order, start, layout.MAX_KEY_ROWS, is_last, self._state, self._pages
        )
        pages = self._pages[:size]
        self._bounds.append(
            pages.reshape(-1, PAGE_SIZE)[:, layout.PREVIOUS_KEY : layout.ENTRY_COUNT].tobytes()
        )
        self._file.write(pages.data)
        return start
