"""Runs a decoder over a stored segment, and downloads what it does not find on this machine."""

from collections.abc import Awaitable, Callable
from functools import partial

from chainfill.runtime.memory import WORD_SIZE
from chainfill.storage.format.decoder import (
    FINISHED,
    NEEDS_DICTIONARY,
    NEEDS_NEXT_DICTIONARY,
    NEEDS_ROW_GROUP,
    RowDecoder,
    SegmentBytes,
)
from chainfill.storage.format.file_reads import READ_FLAGS_SHIFT
from chainfill.storage.reader import Segment, SegmentReader

PAGE_READS_BEFORE_CACHING = 1024
"""A dictionary is read whole and kept in memory once this many of its pages were read one by one."""


async def read_rows(
    reader: SegmentReader,
    decoder: RowDecoder,
    segment: Segment,
    row_group_bitmap: bytes,
    blocks: tuple[int, int],
    max_group_count: int,
    fetch_row_group: Callable[[int], Awaitable[bytes]],
) -> bool:
    """Call `decoder.add_rows` until it pauses. Returns whether it has finished the segment."""
    footer = segment.footer
    if footer.row_group_count == 0:
        return True
    content, content_offset = segment.content or b"", 0
    dictionary_index, dictionary = 0, reader.get_dictionary(segment, 0)
    stop_group_count = decoder.total_group_count + max_group_count

    def add_rows(source: SegmentBytes, descriptor: int) -> tuple[int, int, int]:
        source, group_count = (
            SegmentBytes(descriptor, *source[1:]),
            stop_group_count - decoder.total_group_count,
        )
        return decoder.add_rows(footer, source, row_group_bitmap, blocks, group_count)

    while True:
        if not dictionary and segment.page_read_count >= PAGE_READS_BEFORE_CACHING:
            dictionary = await reader.read_dictionary(segment, dictionary_index)
        descriptor = -1 if segment.content else reader.blobs.open_local_file(segment.blob)
        source = SegmentBytes(descriptor, content, content_offset, dictionary_index, dictionary)
        flags = reader.blobs.read_flags << READ_FLAGS_SHIFT
        outcome = add_rows(source, descriptor | flags)
        if flags and descriptor >= 0 and outcome[0] in (NEEDS_ROW_GROUP, NEEDS_DICTIONARY):
            outcome = await reader.blobs.read_in_thread(segment.blob, partial(add_rows, source)) or outcome
        status, index, page_count = outcome
        segment.page_read_count += page_count
        if status == NEEDS_ROW_GROUP:
            content = await fetch_row_group(index) + bytes(WORD_SIZE)
            content_offset = footer.get_row_group(index).offset
        elif status == NEEDS_DICTIONARY:
            dictionary = await reader.read_dictionary(segment, dictionary_index)
        elif status == NEEDS_NEXT_DICTIONARY:
            dictionary_index = footer.get_row_group(index).dictionary_index
            dictionary = reader.get_dictionary(segment, dictionary_index)
        else:
            return status == FINISHED
