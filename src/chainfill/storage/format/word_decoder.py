"""Decodes some columns of the logs of several events in one pass over a local segment.

The events' parameters are one word each. A row group in which a log of one has another shape, or which cannot
be read and verified, is left to `RowDecoder`.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import MAX_TOPIC_COUNT
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import (
    WORD_SIZE,
    get_address,
    load8,
    load32,
    load64,
    load_big_endian,
    prefetch,
    store8,
    store64,
)
from chainfill.storage.format import decoder, layout, page_reader, row_groups, words
from chainfill.storage.format.column_access import (
    get_bit,
    get_code_width,
    get_field,
    get_value_index,
    index_bitmap,
    locate_data,
)
from chainfill.storage.format.column_decoder import read_plain_column
from chainfill.storage.format.decoder import ENTRY_SIZE, FOOTER_HEADER_SIZE, find_row_chunks, trim_rows
from chainfill.storage.format.encodings import unpack_value
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.format.layout import AFTER_LAST, MAX_ROW_GROUP_ROWS, SCRATCH_SLOT_SIZE, Footer
from chainfill.storage.format.layout import ROW_GROUP_FIELDS as FIELDS
from chainfill.storage.format.selection import ALL_SOURCES, encode_clauses, select_rows, select_sources

BATCH_ROWS = 16_384
SKIPPED, PENDING, REJECTED = range(3)
"""The states of a row group. One that has been decoded becomes `SKIPPED`."""

# A program has a slot for each stored column, where slot `PACKED_DATA + i` is word i of the data.
# These are the offsets of a slot's fields.
_OUTPUT, _IS_CHECKED, _IS_SIGNED, _PADDING = 0, 8, 16, 24
_ACTIONS = 64
"""A byte for each header of a packed word."""
_SLOT_SIZE = _ACTIONS + 256
_UNPACK, _CHECK = 1, 2
# The slot of the source masks, which are never output, has these fields instead.
_HEADER = layout.SOURCE_MASK * _SLOT_SIZE
_ROW_COUNT, _SOURCE_MASK, _CLAUSES, _CLAUSES_STOP, _STATES, _TOPIC_COUNT, _WORD_COUNT, _TOPIC0 = range(
    _HEADER + 8, _HEADER + 72, 8
)
_INTEGER_COLUMNS = (layout.BLOCK_NUMBER, layout.BLOCK_TIMESTAMP, layout.TRANSACTION_INDEX, layout.LOG_INDEX)
_PACKED_SIZES = np.array([words.get_packed_size(header) for header in range(256)], np.uint8)


class Padding(NamedTuple):
    """The bits of a word that must be zero, or equal to its sign."""

    mask: bytes
    is_signed: bool


class LogShape(NamedTuple):
    topic_count: int
    word_count: int
    paddings: Mapping[int, Padding]
    """By slot."""


class WordOutput:
    """Collects the rows of one event."""

    def __init__(
        self, topic0: bytes, shape: LogShape | None, slots: Collection[int], clauses: Sequence[Clause]
    ) -> None:
        """Without a `shape`, any log with `topic0` is a row, and `slots` has no topic and no word."""
        slot_count = layout.PACKED_DATA + (shape.word_count if shape else 0)
        self._program = np.zeros(slot_count * _SLOT_SIZE, np.uint8)
        self._fields = self._program.view(np.int64)
        other_clauses = [clause for clause in clauses if clause.column_mask != 1 << layout.TOPIC0]
        self._clauses = np.frombuffer(encode_clauses(other_clauses), np.uint8)
        self._set_field(_CLAUSES, self._clauses.ctypes.data)
        self._set_field(_CLAUSES_STOP, self._clauses.ctypes.data + len(self._clauses))
        self._set_field(_TOPIC_COUNT, shape.topic_count if shape else 0)
        self._set_field(_WORD_COUNT, shape.word_count if shape else 0)
        self._program[_TOPIC0 : _TOPIC0 + WORD_SIZE] = list(topic0)
        self._buffers: dict[int, NDArray[np.uint8]] = {}
        for slot in slots:
            size = 8 if slot in _INTEGER_COLUMNS else WORD_SIZE
            self._buffers[slot] = np.empty((BATCH_ROWS + MAX_ROW_GROUP_ROWS + 2, size), np.uint8)
            self._set_field(slot * _SLOT_SIZE + _OUTPUT, self._buffers[slot].ctypes.data)
        for slot in range(layout.TOPIC0, slot_count):
            self._describe_word(slot, shape.paddings.get(slot) if shape else None)
        self.states = np.zeros(0, np.uint8)
        """Of the row groups of the current segment."""

    @property
    def row_count(self) -> int:
        return int(self._fields[_ROW_COUNT // 8])

    @property
    def address(self) -> int:
        return int(self._program.ctypes.data)

    def start_segment(self, row_group_bitmap: bytes, source_mask: int) -> None:
        self.states = np.frombuffer(bytearray(row_group_bitmap), np.uint8)
        self._set_field(_STATES, self.states.ctypes.data)
        self._fields.view(np.uint64)[_SOURCE_MASK // 8] = source_mask

    def take_columns(self) -> dict[int, NDArray[np.uint8]]:
        """Return an int64 or a word for each row, by slot. The next decoding overwrites them."""
        columns = {slot: buffer[: self.row_count] for slot, buffer in self._buffers.items()}
        self._set_field(_ROW_COUNT, 0)
        return columns

    def _set_field(self, offset: int, value: int) -> None:
        self._fields[offset // 8] = value

    def _describe_word(self, slot: int, padding: Padding | None) -> None:
        fields = self._program[slot * _SLOT_SIZE : (slot + 1) * _SLOT_SIZE]
        fields[_ACTIONS:] = _UNPACK * (slot in self._buffers)
        fields[_ACTIONS + words.PARTIAL_WORD : _ACTIONS + words.REFERENCE] = _UNPACK
        if padding is not None:
            fields[_IS_CHECKED], fields[_IS_SIGNED] = True, padding.is_signed
            fields[_PADDING : _PADDING + WORD_SIZE] = list(padding.mask)
            value_bits = (~int.from_bytes(padding.mask) % 2**256).bit_length()
            may_be_dirty = _count_header_bits(padding.is_signed) > value_bits
            fields[_ACTIONS:][may_be_dirty] = _UNPACK | _CHECK


def _count_header_bits(is_signed: bool) -> NDArray[np.int64]:
    """Return for each header the most bits in which its word can differ from zero, or from its sign."""
    headers = np.arange(256)
    is_extended = (headers >> 5 == words.LEADING_ZEROS >> 5) | (
        headers >> 5 == words.LEADING_FF >> 5
    ) & is_signed
    long_bits = np.where(is_extended, 8 * (headers & 31) + 8, 257)
    return np.where(headers < words.LEADING_ZEROS, (headers & -8) + 3, long_bits)


def decode_words(
    footer: Footer,
    descriptor: int,
    dictionary_index: int,
    dictionary: bytes,
    blocks: tuple[int, int],
    outputs: Sequence[WordOutput],
) -> int | None:
    """Decode the pending row groups within the inclusive `blocks`, until an output has `BATCH_ROWS`.

    Return the index of the dictionary with which to go on, or None at the end. `dictionary` may be empty.
    """
    assert all(len(output.states) == footer.row_group_count for output in outputs)
    next_index = _decode_words(
        footer.data,
        footer.row_group_count,
        (descriptor, dictionary_index, footer.locate_dictionary(dictionary_index)),
        dictionary,
        blocks,
        BATCH_ROWS,
        np.array([output.address for output in outputs], np.int64),
        decoder.thread_workspace.buffer,
    )
    return None if next_index < 0 else int(next_index)


def warm_up_word_decoder() -> None:
    _decode_words(b"", 0, (-1, 0, 0), b"", (0, 0), 0, np.zeros(0, np.int64), decoder.thread_workspace.buffer)


@inline_subroutine
def _is_dirty(slot: int, word: int) -> bool:
    sign = load_big_endian(word) >> 63 if load64(slot + _IS_SIGNED) else 0
    dirty_bits = 0
    for offset in range(0, WORD_SIZE, 8):
        dirty_bits |= (load64(word + offset) ^ sign) & load64(slot + _PADDING + offset)
    return dirty_bits != 0


@subroutine
def _find_topic_code(group: int, directory: int, topic0: int, pages: int, word: int) -> int:
    """Return -1 if no log of the row group has `topic0`."""
    references = group + get_field(directory, layout.TOPIC0, layout.DICTIONARY_OFFSET)
    for code in range(get_field(directory, layout.TOPIC0, layout.DICTIONARY_LENGTH)):
        page_reader.read_word(word, references + words.REFERENCE_SIZE * code, pages)
        difference = 0
        for offset in range(0, WORD_SIZE, 8):
            difference |= load64(word + offset) ^ load64(topic0 + offset)
        if not difference:
            return code
    return -1


@subroutine
def _select_event_rows(group: int, directory: int, program: int, pages: int, rows: int, work: int) -> int:
    """List the rows that have the program's topic, clauses and sources, and return their number."""
    code = _find_topic_code(group, directory, program + _TOPIC0, pages, work)
    if code < 0:
        return 0
    clauses, clauses_stop = load64(program + _CLAUSES), load64(program + _CLAUSES_STOP)
    count = select_rows(group, directory, clauses, clauses_stop, ALL_SOURCES, pages, rows, work)
    codes = group + get_field(directory, layout.TOPIC0, layout.VALUES_OFFSET)
    bitmap_offset = get_field(directory, layout.TOPIC0, layout.BITMAP_OFFSET)
    bitmap, row_count = group + bitmap_offset, load32(directory + layout.ROW_COUNT_FIELD)
    bit_width, has_nulls, selected_count = get_code_width(directory, layout.TOPIC0), False, 0
    if bitmap_offset:
        index_bitmap(bitmap, row_count, work)
        has_nulls = get_value_index(bitmap, work, row_count - 1) < row_count - 1
    for position in range(count):
        index = row = load64(rows + 8 * position)
        if has_nulls:
            if not get_bit(bitmap, row):
                continue
            index = get_value_index(bitmap, work, row)
        store64(rows + 8 * selected_count, row)
        selected_count += unpack_value(codes, index, bit_width) == code
    return select_sources(group, directory, load64(program + _SOURCE_MASK), rows, selected_count)


@subroutine
def _count_present_rows(group: int, directory: int, column: int, rows: int, count: int) -> int:
    if column >= layout.TOPIC0 + MAX_TOPIC_COUNT or not get_field(
        directory, column, layout.DICTIONARY_LENGTH
    ):
        return 0
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    present_count = 0 if bitmap_offset else count
    for position in range(count if bitmap_offset else 0):
        present_count += get_bit(group + bitmap_offset, load64(rows + 8 * position))
    return present_count


@subroutine
def _read_dictionary_column(
    group: int,
    directory: int,
    column: int,
    rows: int,
    count: int,
    slot: int,
    start: int,
    pages: int,
    work: int,
) -> bool:
    """Each listed row has a value. Return whether all have clean padding."""
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    references = group + get_field(directory, column, layout.DICTIONARY_OFFSET)
    codes = group + get_field(directory, column, layout.VALUES_OFFSET)
    bit_width, ranks = get_code_width(directory, column), work + 2 * WORD_SIZE
    if bitmap_offset:
        index_bitmap(group + bitmap_offset, load32(directory + layout.ROW_COUNT_FIELD), ranks)
    output, is_checked = load64(slot + _OUTPUT), load64(slot + _IS_CHECKED)
    # The dictionary exceeds the CPU's cache, so all words are requested before the first is read.
    sources = work + SCRATCH_SLOT_SIZE
    for position in range(count):
        index = load64(rows + 8 * position)
        if bitmap_offset:
            index = get_value_index(group + bitmap_offset, ranks, index)
        reference = references + words.REFERENCE_SIZE * unpack_value(codes, index, bit_width)
        source = page_reader.locate_word(reference, pages)
        if not source:
            return False
        prefetch(source)
        store64(sources + 8 * position, source)
    for position in range(count):
        word = output + WORD_SIZE * (start + position) if output else work
        words.unpack_word(word, load64(sources + 8 * position))
        if is_checked and _is_dirty(slot, word):
            return False
    return True


@subroutine
def _read_data_words(program: int, bounds: int, rows: int, count: int, pages: int, work: int) -> bool:
    """Return whether each listed row has exactly the program's words, with clean padding."""
    first_slot = program + layout.PACKED_DATA * _SLOT_SIZE
    slots_stop = first_slot + load64(program + _WORD_COUNT) * _SLOT_SIZE
    offset = WORD_SIZE * load64(program + _ROW_COUNT)
    for position in range(count):
        row = load64(rows + 8 * position)
        source, stop = load64(bounds + 8 * row), load64(bounds + 8 * row + 8)
        slot = first_slot
        while slot < slots_stop:
            if source >= stop:
                return False
            header = load8(source)
            action = load8(slot + _ACTIONS + header)
            if action:
                word = load64(slot + _OUTPUT) + offset if load64(slot + _OUTPUT) else work
                if header < words.PARTIAL_WORD:
                    words.unpack_word(word, source)
                elif header == words.REFERENCE:
                    page_reader.read_word(word, source + 1, pages)
                else:
                    return False
                if action & _CHECK and _is_dirty(slot, word):
                    return False
            source += _PACKED_SIZES[header]
            slot += _SLOT_SIZE
        if source != stop:
            return False
        offset += WORD_SIZE
    return True


@subroutine
def _decode_rows(
    group: int, directory: int, program: int, rows: int, count: int, bounds: int, pages: int, work: int
) -> bool:
    """Append the listed rows to the program's outputs. Return False if one has another shape."""
    start, topic_count = load64(program + _ROW_COUNT), load64(program + _TOPIC_COUNT)
    if topic_count and not (
        _count_present_rows(group, directory, layout.TOPIC0 + topic_count - 1, rows, count) == count
        and _count_present_rows(group, directory, layout.TOPIC0 + topic_count, rows, count) == 0
        and _read_data_words(program, bounds, rows, count, pages, work)
    ):
        return False
    for column in range(layout.PACKED_DATA):
        slot = program + column * _SLOT_SIZE
        output = load64(slot + _OUTPUT)
        if column < layout.SOURCE_MASK and output:
            size = WORD_SIZE if column in (layout.BLOCK_HASH, layout.TRANSACTION_HASH) else 8
            read_plain_column(group, directory, column, rows, count, output + size * start, size, work)
        elif (
            column > layout.SOURCE_MASK
            and (output or load64(slot + _IS_CHECKED))
            and not _read_dictionary_column(group, directory, column, rows, count, slot, start, pages, work)
        ):
            return False
    return True


@kernel
def _decode_words(
    footer: bytes,
    group_count: int,
    segment: tuple[int, int, int],
    dictionary: bytes,
    blocks: tuple[int, int],
    max_row_count: int,
    programs: NDArray[np.int64],
    workspace: NDArray[np.uint8],
) -> int:
    descriptor, dictionary_index, dictionary_entry = segment
    slots = get_address(workspace)
    bounds, work = slots + SCRATCH_SLOT_SIZE, slots + 2 * SCRATCH_SLOT_SIZE
    group, pages = slots + decoder.GROUP_BUFFER, slots + decoder.PAGES
    content = get_address(dictionary) if len(dictionary) else 0
    page_reader.open_pages(pages, descriptor, get_address(footer) + dictionary_entry, content)
    for index in range(group_count):
        entry = get_address(footer) + FOOTER_HEADER_SIZE + ENTRY_SIZE * index
        first_block, last_block = load64(entry + FIELDS.first_block), load64(entry + FIELDS.last_block)
        is_pending = is_full = False
        for program in programs:
            is_pending |= load8(load64(program + _STATES) + index) == PENDING
            is_full |= load64(program + _ROW_COUNT) >= max_row_count
        if not is_pending or last_block < blocks[0] or first_block > blocks[1]:
            continue
        if is_full or load32(entry + FIELDS.dictionary_index) != dictionary_index:
            return load32(entry + FIELDS.dictionary_index)
        is_readable = load32(entry + FIELDS.size) <= decoder.GROUP_BUFFER_SIZE and row_groups.read_core(
            descriptor, entry, group
        )
        directory, read_hashes, read_data, has_bounds = row_groups.get_directory(group, entry), 0, 0, False
        for program in programs:
            state = load64(program + _STATES) + index
            if load8(state) != PENDING:
                continue
            store8(state, REJECTED)
            if not is_readable:
                continue
            rows, count = slots, _select_event_rows(group, directory, program, pages, slots, work)
            if count and (first_block < blocks[0] or last_block > blocks[1]):
                after, end = (blocks[0], -1, -1), (blocks[1], AFTER_LAST, AFTER_LAST)
                rows, count = trim_rows(group, directory, rows, count, after, end, 1, work)
            needs_hashes = load64(program + layout.TRANSACTION_HASH * _SLOT_SIZE + _OUTPUT) != 0
            needs_data = load64(program + _TOPIC_COUNT) != 0
            if count and (needs_hashes or needs_data):
                if not has_bounds:
                    locate_data(group, directory, load32(directory + layout.ROW_COUNT_FIELD), bounds)
                    has_bounds = True
                hash_chunks, data_chunks = find_row_chunks(group, entry, rows, count, bounds, work)
                hash_chunks, data_chunks = hash_chunks * needs_hashes, data_chunks * needs_data
                is_readable = row_groups.read_hash_chunks(
                    descriptor, entry, group, hash_chunks & ~read_hashes
                ) and row_groups.read_data_chunks(descriptor, entry, group, data_chunks & ~read_data)
                read_hashes, read_data = read_hashes | hash_chunks, read_data | data_chunks
            if (
                is_readable
                and (count == 0 or _decode_rows(group, directory, program, rows, count, bounds, pages, work))
                and not load64(pages + page_reader.HAS_FAILED)
            ):
                store64(program + _ROW_COUNT, load64(program + _ROW_COUNT) + count)
                store8(state, SKIPPED)
    return -1
