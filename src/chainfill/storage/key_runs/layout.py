"""The layout of a key run.

An *entry* is a row under one of its keys. Entries are ordered by key, then by position. Of each key a run
keeps the newest `MAX_KEY_ROWS`. If it omits any, the key's first entry is a *marker*, which says that the
rows through the marker's block are not in the run. The last entry of a run is a marker of the highest key.

File: the pages, the index, the MessagePack `RunTrailer`, and that trailer's size and XXH3-64.

A *bound* is a key and a block, as two int64s. The index has the bound of each page's last entry, and the root
that of every `INDEX_BLOCK_PAGES`th page. A search takes the index only as a hint: each page has a checksum,
its run and number, and the bound that precedes it, so it proves that it is the right one.

Page: that header, the rows, and at the end an int64 per entry with its key, its columns and its row's offset.
Row: six varints, then the block hash, the transaction hash, the address, the topics and the data as packed
words. A word that the page already has is `REFERENCE` and the uint16 distance back to it.
"""

import struct
from typing import NamedTuple

from msgspec import Struct

from chainfill.runtime.jit import inline_subroutine
from chainfill.runtime.memory import WORD_SIZE, load8, load16, load32, load64
from chainfill.storage.format.encodings import read_varint
from chainfill.storage.format.file_reads import hash_range
from chainfill.storage.format.words import REFERENCE, get_packed_size

RUN_SUFFIX = ".keys1"
"""Holds the version of this layout and of the keys, so that a release ignores the runs of another."""
MAX_KEY_ROWS = 512
"""It bounds the copies' size by the number of keys. The segments serve older rows of busier keys."""
MAX_ROW_DATA_BYTES = 2048
"""A row with more data is stored as a marker."""
MAX_ROW_SIZE = 64 + (WORD_SIZE + 1) * (7 + MAX_ROW_DATA_BYTES // WORD_SIZE)
MAX_KEY = (1 << 32) - 1
SHARD_SHIFT = 22
SHARD_COUNT = MAX_KEY + 1 >> SHARD_SHIFT
"""Keys are divided among the storage nodes by shard, which is their high bits."""

PAGE_SIZE = 8192
PAGE_BUFFER_SIZE = PAGE_SIZE + 2 * WORD_SIZE
"""Unpacking a word reads past its end."""
BOUND_SIZE = 16
INDEX_BLOCK_PAGES = 256
REFERENCE_SIZE = 3

# The int64s of a page's header.
PAGE_CHECKSUM = 0
PAGE_ID = 8
"""The run's id plus the page's number."""
PREVIOUS_KEY = 16
PREVIOUS_BLOCK = 24
ENTRY_COUNT = 32
PAGE_HEADER_SIZE = 40

TRAILER_END = struct.Struct("<QQ")


class RunSource(NamedTuple):
    """Blocks of a stored object, whose rows a run has under the keys of its shards."""

    checksum: int
    first_block: int
    last_block: int


class RunInfo(Struct, frozen=True, array_like=True):
    id: int
    """Random."""
    generation: int
    """Above that of the runs that were in its directory before."""
    shards: bytes
    """A byte per shard, which is 1 if the run has its keys."""
    sources: tuple[RunSource, ...]
    """Disjoint and ascending. The run has no other rows."""
    page_count: int

    @property
    def size(self) -> int:
        return self.page_count * (PAGE_SIZE + BOUND_SIZE)


class RunTrailer(Struct, array_like=True):
    info: RunInfo
    index_checksum: int
    root: bytes


@inline_subroutine
def is_page_intact(page: int, page_id: int) -> bool:
    return load64(page + PAGE_ID) == page_id and load64(page) == hash_range(page + 8, PAGE_SIZE - 8)


@inline_subroutine
def get_entry(page: int, index: int) -> tuple[int, int, int]:
    """Return the key, a bit for each column that has it or 0 for a marker, and the address of the row."""
    slot = page + PAGE_SIZE - 8 * (load64(page + ENTRY_COUNT) - index)
    return load32(slot + 4), load16(slot + 2), page + load16(slot)


@inline_subroutine
def get_bound(page: int, index: int) -> tuple[int, int]:
    key, _, row = get_entry(page, index)
    return key, read_varint(row)[0]


@inline_subroutine
def count_words(shape: int) -> int:
    """`shape` is a row's sixth varint: eight times the size of its data, plus the number of its topics."""
    return 3 + (shape & 7) + ((shape >> 3) + WORD_SIZE - 1) // WORD_SIZE


@inline_subroutine
def resolve_word(source: int) -> tuple[int, int]:
    """Return the address of the packed word that is or is referenced at `source`, and that of the next."""
    if load8(source) == REFERENCE:
        return source - load16(source + 1), source + REFERENCE_SIZE
    return source, source + get_packed_size(load8(source))
