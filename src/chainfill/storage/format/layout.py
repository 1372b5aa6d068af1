"""The constants and the tables of the segment format. docs/storage-format.md describes it."""

import struct
import threading
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from chainfill.storage.errors import ObjectStoreError

SEGMENT_FORMAT_VERSION = 1

AFTER_LAST = 1 << 32
"""Greater than any transaction index or log index."""

ROW_GROUP_ROWS = 2048
"""A lookup reads and verifies the whole core of a row group. journal/segment-format.md compares sizes."""
MAX_ROW_GROUP_ROWS = ROW_GROUP_ROWS * 3 // 2
MAX_ROW_GROUP_DATA_BYTES = 1 << 20
"""Only a row group of one row has more log data."""

# Columns, in the order of the file.
BLOCK_NUMBER = 0
BLOCK_TIMESTAMP = 1
BLOCK_HASH = 2
TRANSACTION_INDEX = 3
TRANSACTION_HASH = 4
LOG_INDEX = 5
SOURCE_MASK = 6
ADDRESS = 7
TOPIC0 = 8
PACKED_DATA = 12
COLUMN_COUNT = 13
"""Without the column of shared dictionaries, which is stored apart from the row groups."""

PAGE_COUNT = 256
"""Of a shared dictionary."""

# A row group is its transaction hashes, its core, and its packed data. A reader needs all of the core, and
# only those chunks of the other two regions that hold its rows.
CHUNK_COUNT = 16
"""Per region, all of one size but the last."""

# The core starts with a directory: four uint32s per column, two totals, and the checksums of the chunks.
DICTIONARY_OFFSET = 0
DICTIONARY_LENGTH = 4
BITMAP_OFFSET = 8
"""Of the definition levels, one bit per row. 0 for a required column."""
VALUES_OFFSET = 12
DIRECTORY_ENTRY_SIZE = 16
ROW_COUNT_FIELD = COLUMN_COUNT * DIRECTORY_ENTRY_SIZE
DATA_SIZE_FIELD = ROW_COUNT_FIELD + 4
HASH_CHECKSUMS_FIELD = DATA_SIZE_FIELD + 4
DATA_CHECKSUMS_FIELD = HASH_CHECKSUMS_FIELD + 8 * CHUNK_COUNT
DIRECTORY_SIZE = DATA_CHECKSUMS_FIELD + 8 * CHUNK_COUNT

INDEXED_DATA_WORDS = 12
"""Addresses are indexed in this many leading words of a log's data."""
MAX_KEYS_PER_ROW = 6 + INDEXED_DATA_WORDS

SCRATCH_SLOT_SIZE = 8 * (MAX_ROW_GROUP_ROWS + 64)
"""Room for one int64 per row, and for the padding that the encodings add."""
SCRATCH_SLOT_COUNT = 20


class _Scratch(threading.local):
    def __init__(self) -> None:
        self.slots: NDArray[np.uint8] = np.zeros(SCRATCH_SLOT_COUNT * SCRATCH_SLOT_SIZE, np.uint8)


scratch = _Scratch()
"""Working memory for one kernel call. Reusing it keeps it in the CPU cache."""


class Part(NamedTuple):
    """A byte range of an object that can be verified alone."""

    offset: int
    size: int
    checksum: int


class RowGroup(NamedTuple):
    """An entry of the footer's table."""

    offset: int
    size: int
    checksum: int
    first_block: int
    last_block: int
    first_timestamp: int
    last_timestamp: int
    """The lowest and the highest one, or both 0 if a row has none."""
    first_transaction_index: int
    first_log_index: int
    last_transaction_index: int
    last_log_index: int
    dictionary_index: int
    core_start: int
    """From the start of the row group, like `core_stop`."""
    core_stop: int
    core_checksum: int

    @property
    def first_position(self) -> tuple[int, int, int]:
        return self.first_block, self.first_transaction_index, self.first_log_index

    @property
    def last_position(self) -> tuple[int, int, int]:
        return self.last_block, self.last_transaction_index, self.last_log_index


ROW_GROUP_ENTRY = struct.Struct("<QIQqqqqIIIIIIIQ")
ROW_GROUP_FIELDS = RowGroup._make(
    struct.calcsize(ROW_GROUP_ENTRY.format[: index + 1]) for index in range(len(RowGroup._fields))
)
"""The offset of each field in an entry."""
FOOTER_HEADER = struct.Struct("<IIIQQQQ")
"""Format version, the counts of row groups, dictionaries and keys, then the part of the index."""
PART_ENTRY = struct.Struct("<QIQ")
PAGE_ENTRY = struct.Struct("<IQ")
"""A page's offset in its dictionary, and its checksum."""
DICTIONARY_ENTRY_SIZE = PART_ENTRY.size + PAGE_ENTRY.size * (PAGE_COUNT + 1)
"""The dictionary's part, its pages, and an entry that ends the last page."""

compute_checksum = xxhash.xxh3_64_intdigest


class Footer:
    """The trailing bytes of a segment: they locate, describe and verify all other parts."""

    __slots__ = ("data", "dictionary_count", "index", "key_count", "row_group_count")

    def __init__(self, key: str, data: bytes) -> None:
        self.data = data
        version, row_group_count, dictionary_count, key_count, *index = FOOTER_HEADER.unpack_from(data)
        if version != SEGMENT_FORMAT_VERSION:
            raise ObjectStoreError(
                key, f"has segment format version {version}, but this release reads {SEGMENT_FORMAT_VERSION}"
            )
        self.row_group_count: int = row_group_count
        self.dictionary_count: int = dictionary_count
        self.key_count: int = key_count
        self.index = Part(*index)

    def get_row_group(self, index: int) -> RowGroup:
        if index >= self.row_group_count:
            raise IndexError(f"row group {index} of {self.row_group_count}")
        offset = FOOTER_HEADER.size + ROW_GROUP_ENTRY.size * index
        return RowGroup._make(ROW_GROUP_ENTRY.unpack_from(self.data, offset))

    def get_dictionary(self, index: int) -> Part:
        return Part._make(PART_ENTRY.unpack_from(self.data, self.locate_dictionary(index)))

    def locate_dictionary(self, index: int) -> int:
        return (
            FOOTER_HEADER.size + ROW_GROUP_ENTRY.size * self.row_group_count + DICTIONARY_ENTRY_SIZE * index
        )
