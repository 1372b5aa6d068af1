"""Writes and reads the pages of a derived timeline. Raises `ObjectStoreError`.

A blob is a Parquet file whose rows are sorted by `block_number`, and then an optional Bloom filter.
"""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.metastore.derived import DerivedTimeline
from chainfill.metastore.manifest import Blob, DerivedPage, InlineBlob
from chainfill.storage.blob_store import BlobStore, gather_or_cancel
from chainfill.storage.cache.lru import LruCache
from chainfill.storage.format.layout import Part, compute_checksum

ROW_CACHE_BYTES = 128 << 20
FILTER_CACHE_BYTES = 128 << 20
MAX_INLINE_BYTES = 8 << 10
MAX_SYNCHRONOUS_ROWS = 2048
"""A thread would cost more than the work on so few rows."""
INDEXED_COLUMN = "from"
"""A page with this column of addresses has a filter of its values."""
CHECKSUM_FIELD = pa.field("input_checksum", pa.uint32())
"""Of the hashes for which the row was fetched, so that it is copied only for the same. Null in format 4."""
ADDRESS_SIZE = 20
KEYS_PER_FILTER_WORD = 4
BITS_PER_KEY = 6
"""All lie in one word, which gives 0.4% of false positives."""
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class FilterKeys(NamedTuple):
    hashes: NDArray[np.uint64]
    masks: NDArray[np.uint64]


def hash_addresses(addresses: NDArray[np.uint8]) -> FilterKeys:
    hashes = np.zeros(len(addresses), np.uint64)
    for column in (*np.ascontiguousarray(addresses).view("<u4").T, 0):
        hashes = (hashes ^ hashes >> np.uint64(29) ^ column) * _MULTIPLIER
    bits = (hashes ^ hashes >> np.uint64(32)) * _MULTIPLIER
    shifts = bits[:, None] >> np.arange(58, 58 - 6 * BITS_PER_KEY, -6).astype(np.uint64) & np.uint64(63)
    return FilterKeys(hashes >> np.uint64(32), np.bitwise_or.reduce(np.uint64(1) << shifts, axis=1))


def get_bytes(column: pa.Array) -> NDArray[np.uint8]:
    """Return a fixed-size binary column as a matrix. The bytes of a null are undefined."""
    size = column.type.byte_width
    data = np.frombuffer(column.buffers()[1] or b"", np.uint8, len(column) * size, column.offset * size)
    return data.reshape(len(column), size)


def _build_filter(column: pa.ChunkedArray) -> bytes:
    keys = hash_addresses(get_bytes(column.drop_null().unique()))
    words = np.zeros(len(keys.hashes) // KEYS_PER_FILTER_WORD + 1, np.uint64)
    np.bitwise_or.at(words, keys.hashes % np.uint64(len(words)), keys.masks)
    return words.tobytes()


def encode_rows(rows: pa.Table) -> tuple[bytes, bytes]:
    """Return the Parquet file and the filter."""
    import pyarrow.parquet  # Only in the processes of a chain with derived rows.

    encodings = {field.name: "BYTE_STREAM_SPLIT" for field in rows.schema if pa.types.is_integer(field.type)}
    encodings["block_number"] = "DELTA_BINARY_PACKED"
    sink = pa.BufferOutputStream()
    pyarrow.parquet.write_table(
        rows,
        sink,
        row_group_size=len(rows),
        use_dictionary=[name for name in rows.column_names if name not in encodings],
        column_encoding=encodings,
        dictionary_pagesize_limit=64 << 20,
        write_statistics=False,
        compression="zstd",
        compression_level=6,
    )
    has_filter = INDEXED_COLUMN in rows.column_names
    return sink.getvalue().to_pybytes(), _build_filter(rows[INDEXED_COLUMN]) if has_filter else b""


def decode_rows(data: bytes) -> pa.Table:
    import pyarrow.parquet

    rows = pyarrow.parquet.ParquetFile(pa.BufferReader(data)).read(use_threads=False).combine_chunks()
    if CHECKSUM_FIELD.name in rows.column_names:
        return rows
    return rows.append_column(CHECKSUM_FIELD, pa.nulls(len(rows), CHECKSUM_FIELD.type))


def remove_checksums(rows: pa.Table) -> pa.Table:
    return rows.remove_column(rows.num_columns - 1)


def slice_rows(rows: pa.Table, first_block: int, last_block: int) -> pa.Table:
    start, stop = rows["block_number"].to_numpy().searchsorted([first_block, last_block + 1])
    return rows.slice(start, stop - start)


async def write_pages(
    blobs: BlobStore,
    object_key: str,
    ranges: Sequence[tuple[int, int]],
    rows: pa.Table | None,
    may_inline: bool,
) -> tuple[DerivedPage, ...]:
    """Return a page for each of the ascending `ranges`. They share one blob."""
    if not rows:
        return tuple(DerivedPage(*blocks) for blocks in ranges)
    is_small = len(rows) <= MAX_SYNCHRONOUS_ROWS
    data, index = encode_rows(rows) if is_small else await asyncio.to_thread(encode_rows, rows)
    blob: Blob = InlineBlob(data + index)
    if not may_inline or len(ranges) > 1 or len(data) + len(index) > MAX_INLINE_BYTES:
        blob = await blobs.put_bytes(object_key, data + index)
    bounds = rows["block_number"].to_numpy().searchsorted([(first, last + 1) for first, last in ranges])
    return tuple(
        DerivedPage(*blocks, blob, stop - start, len(index), compute_checksum(index))
        for blocks, (start, stop) in zip(ranges, bounds.tolist(), strict=True)
    )


class DerivedReader:
    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._rows: LruCache[pa.Table] = LruCache(ROW_CACHE_BYTES)
        self._filters: LruCache[NDArray[np.uint64]] = LruCache(FILTER_CACHE_BYTES)

    async def read_page(self, page: DerivedPage, includes_checksums: bool = False) -> pa.Table:
        """`page` has a blob."""
        assert page.blob is not None
        if (rows := self._rows.get(page.blob)) is None:
            data = await self._blobs.read_bytes(page.blob)
            data = data[: len(data) - page.filter_size]
            is_small = len(data) <= ADDRESS_SIZE * MAX_SYNCHRONOUS_ROWS
            rows = decode_rows(data) if is_small else await asyncio.to_thread(decode_rows, data)
            self._rows.put(page.blob, rows, rows.nbytes)
        return slice_rows(
            rows if includes_checksums else remove_checksums(rows), page.first_block, page.last_block
        )

    async def read_rows(self, timeline: DerivedTimeline, first_block: int, last_block: int) -> list[pa.Table]:
        """Return the rows that the timeline has in the range, in block order."""
        pages = [page for page in timeline.get_pages(first_block, last_block) if page.blob is not None]
        tables = [await self.read_page(page) for page in pages]
        return [slice_rows(rows, first_block, last_block) for rows in tables]

    async def read_pages(
        self, pages: Sequence[DerivedPage], includes_checksums: bool = False
    ) -> list[pa.Table]:
        """Read the pages that have a blob concurrently."""
        pages = [page for page in pages if page.blob is not None]
        if missing := {page.blob: page for page in pages if self._rows.get(page.blob) is None}:
            await gather_or_cancel(map(self.read_page, missing.values()))
        return [await self.read_page(page, includes_checksums) for page in pages]

    async def may_contain(self, page: DerivedPage, keys: FilterKeys) -> bool:
        """Return False only if the page's `INDEXED_COLUMN` has none of `keys`."""
        if (blob := page.blob) is None:
            return False
        if (words := self._filters.get(blob)) is None:
            if isinstance(blob, InlineBlob):
                data = blob.data[-page.filter_size :]
            else:
                part = Part(blob.size - page.filter_size, page.filter_size, page.filter_checksum)
                data = await self._blobs.read_part(blob, part)
            words = self._filters.put(blob, np.frombuffer(data, np.uint64), len(data))
        return bool((words[keys.hashes % np.uint64(len(words))] & keys.masks == keys.masks).any())
