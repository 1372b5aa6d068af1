"""Decodes a segment that is in memory."""

from collections.abc import Iterator, Sequence

from chainfill.logs import LogBatch
from chainfill.segments.decoder import RowDecoder
from chainfill.segments.dictionary import DictionaryPages
from chainfill.segments.layout import ROW_GROUP_ROWS, Footer, Part, RowGroup

ROW_GROUPS_PER_BATCH = 8


def slice_parts(content: bytes, parts: Sequence[Part | RowGroup]) -> list[bytes]:
    return [content[part.offset : part.offset + part.size] for part in parts]


def decode_segment(
    key: str, content: bytes, footer_size: int, decoder: RowDecoder | None = None
) -> Iterator[LogBatch]:
    """Yield the rows that `decoder` selects, by default all, from a whole segment that has been verified."""
    footer = Footer(key, content[-footer_size:])
    decoder = decoder or RowDecoder()
    parts = list(map(footer.get_dictionary, range(footer.dictionary_count)))
    dictionaries = list(map(DictionaryPages.from_content, slice_parts(content, parts)))
    indexes = range(footer.row_group_count)[:: -1 if decoder.descending else 1]
    for start in range(0, len(indexes), ROW_GROUPS_PER_BATCH):
        groups = list(map(footer.get_row_group, indexes[start : start + ROW_GROUPS_PER_BATCH]))
        for group, encoded in zip(groups, slice_parts(content, groups), strict=True):
            expected_rows = len(groups) * ROW_GROUP_ROWS - decoder.row_count
            decoder.add_row_group(encoded, dictionaries[group.dictionary_index], max(expected_rows, 0))
        yield decoder.take_batch()
