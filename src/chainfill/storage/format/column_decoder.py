"""Subroutines that decode the listed rows of one column. `rows` ascends or descends, and is not empty."""

from chainfill.model.logs import MAX_TOPIC_COUNT
from chainfill.runtime.jit import subroutine
from chainfill.runtime.memory import (
    WORD_SIZE,
    copy_bytes,
    load8,
    load32,
    load64,
    prefetch,
    store8,
    store32,
    store64,
)
from chainfill.storage.format import layout
from chainfill.storage.format.column_access import (
    get_bit,
    get_code_width,
    get_field,
    get_value_index,
    index_bitmap,
)
from chainfill.storage.format.encodings import read_deltas, unpack_value
from chainfill.storage.format.index_keys import ADDRESS_SIZE
from chainfill.storage.format.layout import SCRATCH_SLOT_SIZE
from chainfill.storage.format.page_reader import has_all_pages, locate_word, read_word
from chainfill.storage.format.words import REFERENCE, REFERENCE_SIZE, get_packed_size, unpack_word


@subroutine
def read_plain_column(
    group: int, directory: int, column: int, rows: int, count: int, output: int, size: int, work: int
) -> None:
    """Decode a column without a dictionary, in which a null repeats the previous value."""
    ranks, integers = work, work + SCRATCH_SLOT_SIZE
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    values = group + get_field(directory, column, layout.VALUES_OFFSET)
    last_index = max(load64(rows), load64(rows + 8 * count - 8))
    if bitmap_offset:
        index_bitmap(group + bitmap_offset, last_index + 1, ranks)
        last_index = get_value_index(group + bitmap_offset, ranks, last_index)
    if size != WORD_SIZE:
        read_deltas(values, integers, last_index + 1)
    for position in range(count):
        index = load64(rows + 8 * position)
        if bitmap_offset:
            index = get_value_index(group + bitmap_offset, ranks, index)
        if size == WORD_SIZE:
            output = copy_bytes(output, values + WORD_SIZE * index, WORD_SIZE)
        elif size == 8:
            output = store64(output, load64(integers + 8 * index))
        else:
            output = store32(output, load64(integers + 8 * index))


@subroutine
def read_masks(group: int, directory: int, rows: int, count: int, output: int) -> None:
    masks = group + get_field(directory, layout.SOURCE_MASK, layout.DICTIONARY_OFFSET)
    codes = group + get_field(directory, layout.SOURCE_MASK, layout.VALUES_OFFSET)
    bit_width = get_code_width(directory, layout.SOURCE_MASK)
    for position in range(count):
        code = unpack_value(codes, load64(rows + 8 * position), bit_width)
        output = store64(output, load64(masks + 8 * code))


@subroutine
def read_words(
    group: int,
    directory: int,
    column: int,
    rows: int,
    count: int,
    output: int,
    topic_counts: int,
    pages: int,
    work: int,
) -> None:
    """Decode the addresses, or the topics at one position."""
    length = get_field(directory, column, layout.DICTIONARY_LENGTH)
    if length == 0:
        return
    ranks, words = work, work + SCRATCH_SLOT_SIZE
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    bitmap = group + bitmap_offset
    references = group + get_field(directory, column, layout.DICTIONARY_OFFSET)
    codes, bit_width = (
        group + get_field(directory, column, layout.VALUES_OFFSET),
        get_code_width(directory, column),
    )
    if bitmap_offset:
        index_bitmap(bitmap, load32(directory + layout.ROW_COUNT_FIELD), ranks)
    # Many rows share the unpacking of each distinct word, and few rows unpack only their own.
    is_dense = has_all_pages(pages) and 4 * count > 3 * load32(directory + layout.ROW_COUNT_FIELD)
    for code in range(length if has_all_pages(pages) and 8 * count > length else 0):
        prefetch(locate_word(references + REFERENCE_SIZE * code, pages))
    for code in range(length if is_dense else 0):
        read_word(words + WORD_SIZE * code, references + REFERENCE_SIZE * code, pages)
    for position in range(count):
        index = load64(rows + 8 * position)
        if bitmap_offset:
            if not get_bit(bitmap, index):
                continue
            index = get_value_index(bitmap, ranks, index)
        code = unpack_value(codes, index, bit_width)
        word = words + WORD_SIZE * code * is_dense
        if not is_dense:
            read_word(word, references + REFERENCE_SIZE * code, pages)
        if column == layout.ADDRESS:
            copy_bytes(output + ADDRESS_SIZE * position, word + WORD_SIZE - ADDRESS_SIZE, ADDRESS_SIZE)
        else:
            copy_bytes(output + MAX_TOPIC_COUNT * WORD_SIZE * position, word, WORD_SIZE)
            store8(topic_counts + position, column - layout.TOPIC0 + 1)


@subroutine
def count_topics(group: int, directory: int, column: int, rows: int, count: int, topic_counts: int) -> None:
    """`read_words` for a topic whose values are not needed."""
    if get_field(directory, column, layout.DICTIONARY_LENGTH):
        bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
        for position in range(count):
            if not bitmap_offset or get_bit(group + bitmap_offset, load64(rows + 8 * position)):
                store8(topic_counts + position, column - layout.TOPIC0 + 1)


@subroutine
def read_data(bounds: int, rows: int, count: int, offsets: int, data: int, pages: int) -> None:
    """`bounds` is from `locate_data`. `offsets` starts with the size of what `data` already holds."""
    output = data + load64(offsets)
    for position in range(count):
        row = load64(rows + 8 * position)
        source, stop = load64(bounds + 8 * row), load64(bounds + 8 * row + 8)
        while source < stop:
            if load8(source) != REFERENCE:
                output = unpack_word(output, source)
            else:
                read_word(output, source + 1, pages)
                output += WORD_SIZE
            source += get_packed_size(load8(source))
        store64(offsets + 8 * position + 8, output - data)
