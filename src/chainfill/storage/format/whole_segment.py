"""Decodes a segment that is in memory."""

from collections.abc import Iterator, Sequence

from chainfill.model.logs import LogBatch
from chainfill.storage.format.decoder import (
    FINISHED,
    MAX_INTEGER,
    NEEDS_NEXT_DICTIONARY,
    RowDecoder,
    SegmentBytes,
)
from chainfill.storage.format.layout import Footer, Part, RowGroup

BATCH_ROWS = 16_384
BATCH_DATA_BYTES = 8 << 20


def slice_parts(content: bytes, parts: Sequence[Part | RowGroup]) -> list[bytes]:
    return [content[part.offset : part.offset + part.size] for part in parts]


def decode_segment(
    key: str, content: bytes, footer_size: int, decoder: RowDecoder | None = None
) -> Iterator[LogBatch]:
    """Yield the rows that `decoder` selects, by default all, from a whole segment that has been verified."""
    footer = Footer(key, content[-footer_size:])
    decoder = decoder or RowDecoder()
    source, marks = SegmentBytes(-1, content, 0, -1, b""), b"\1" * footer.row_group_count
    status = None
    while status != FINISHED:
        decoder.start_batch(BATCH_ROWS, BATCH_DATA_BYTES)
        while status != FINISHED and not decoder.is_full:
            status, index, _ = decoder.add_rows(footer, source, marks, (0, MAX_INTEGER), len(marks))
            if status == NEEDS_NEXT_DICTIONARY:
                dictionary_index = footer.get_row_group(index).dictionary_index
                (dictionary,) = slice_parts(content, [footer.get_dictionary(dictionary_index)])
                source = SegmentBytes(-1, content, 0, dictionary_index, dictionary)
        yield decoder.take_batch()
