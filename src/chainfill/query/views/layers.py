"""A layer: an immutable file with the groups that a block range has touched, sorted by key.

Each has its state after the range's last block, so of several layers only the newest one with a key counts.
The file has pages, which are Arrow IPC messages, then a `Footer`, then the footer's size and checksum.
It is never synced. Each read is checked, and a failure makes the view compute its blocks again.
"""

import math
import os
import secrets
import struct
import weakref
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from itertools import count
from pathlib import Path
from threading import Lock

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from chainfill.query.cursors import Cursor
from chainfill.query.views.messages import KEY_COLUMN, ROW_COLUMN
from chainfill.storage.cache.lru import LruCache

PAGE_ROWS = 1024
CACHE_BYTES = 128 << 20
"""For the pages of all views of a process."""
PAGE_OVERHEAD_BYTES = 8 << 10
MAX_FOOTER_BYTES = 1 << 30
MIN_HASHED_KEYS = 24
"""From this many on, hashing the keys of a page is faster than a binary search for each."""
SUFFIX = ".layer"

_TRAILER = struct.Struct("<QQ")


class DamagedLayerError(Exception):
    """The file has been deleted."""


class PageEntry(msgspec.Struct, array_like=True, gc=False):
    first_key: bytes
    offset: int
    size: int
    checksum: int


class Footer(msgspec.Struct):
    plan_digest: str
    first_block: int
    cursor: Cursor
    """Stands for the events from which the rows were computed: those through its `covered_block`."""
    row_count: int = 0
    pages: list[PageEntry] = []


class _Values(Sequence[bytes]):
    """A column of text or bytes without nulls. An item takes a tenth of the time that pyarrow needs."""

    def __init__(self, array: pa.Array) -> None:
        _, offsets, data = array.buffers()
        self._offsets = memoryview(offsets).cast("B").cast("i")[array.offset : array.offset + len(array) + 1]
        self._data = memoryview(data).cast("B")

    def __len__(self) -> int:
        return len(self._offsets) - 1

    def __getitem__(self, index: int) -> bytes:  # type: ignore[override]
        return self._data[self._offsets[index] : self._offsets[index + 1]].tobytes()


class Page:
    def __init__(self, batch: pa.RecordBatch) -> None:
        self.batch = batch
        self.keys: Sequence[bytes] = _Values(batch[KEY_COLUMN])

    @cached_property
    def rows(self) -> Sequence[bytes]:
        return _Values(self.batch[ROW_COLUMN])

    def select_keys(self, keys: Sequence[bytes]) -> list[int]:
        """Return the indexes of those that it has. `keys` ascend."""
        if len(keys) >= MIN_HASHED_KEYS:
            is_selected = pc.is_in(self.batch[KEY_COLUMN], value_set=pa.array(keys, pa.binary()))
            return list(pc.indices_nonzero(is_selected).to_pylist())
        indexes = (bisect_left(self.keys, key, hi=len(self.keys) - 1) for key in keys)
        return [index for index, key in zip(indexes, keys, strict=True) if self.keys[index] == key]


_page_cache = LruCache[Page](CACHE_BYTES)
_cache_lock = Lock()
_layer_ids = count()


class Layer:
    """Thread-safe. It stays readable after its file is deleted."""

    def __init__(self, path: Path, schema: pa.Schema) -> None:
        """Raises `OSError` or `DamagedLayerError`."""
        self.path = path
        self.schema = schema
        self.is_damaged = False
        self.touch_time = -math.inf
        """When this process last set the time of the file."""
        self._descriptor = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        end = os.fstat(self._descriptor).st_size - _TRAILER.size
        if end < 0:
            raise self._discard_file()
        size, checksum = _TRAILER.unpack(os.pread(self._descriptor, _TRAILER.size, end))
        if size > min(end, MAX_FOOTER_BYTES):
            raise self._discard_file()
        try:
            self.footer = msgspec.msgpack.decode(self._read_bytes(end - size, size, checksum), type=Footer)
        except msgspec.DecodeError:
            raise self._discard_file() from None
        self.first_block, self.last_block = self.footer.first_block, self.footer.cursor.covered_block
        self.row_count = self.footer.row_count
        self._id = next(_layer_ids)
        self._all_keys: list[bytes] | None = None
        """Of a single page. Most layers are that small, and each read searches all of them."""

    @cached_property
    def first_keys(self) -> list[bytes]:
        """Of its pages."""
        return [entry.first_key for entry in self.footer.pages]

    def read_page(self, index: int) -> Page:
        """Raises `DamagedLayerError`. A scan uses this, so that it does not evict the pages of lookups."""
        entry = self.footer.pages[index]
        content = pa.py_buffer(self._read_bytes(entry.offset, entry.size, entry.checksum))
        return Page(pa.ipc.read_record_batch(content, self.schema))

    def get_page(self, index: int) -> Page:
        """`read_page` through the cache."""
        with _cache_lock:
            page = _page_cache.get((self._id, index))
        if page is None:
            page = self.read_page(index)
            if len(self.first_keys) == 1:
                page.keys = self._all_keys = page.batch[KEY_COLUMN].to_pylist()
            with _cache_lock:
                _page_cache.put((self._id, index), page, self.footer.pages[index].size + PAGE_OVERHEAD_BYTES)
        return page

    def find_pages(self, start_key: bytes, stop_key: bytes) -> range:
        """Return the indexes of those that can have a key from `start_key` on and below `stop_key`."""
        if (keys := self._all_keys) is not None:
            index = bisect_left(keys, start_key)
            return range(index < len(keys) and keys[index] < stop_key)
        first_keys = self.first_keys
        return range(max(bisect_right(first_keys, start_key) - 1, 0), bisect_left(first_keys, stop_key))

    def _read_bytes(self, offset: int, size: int, checksum: int) -> bytes:
        try:
            content = os.pread(self._descriptor, size, offset)
        except OSError:
            raise self._discard_file() from None
        if xxhash.xxh3_64_intdigest(content) != checksum:
            raise self._discard_file()
        return content

    def _discard_file(self) -> DamagedLayerError:
        self.is_damaged = True
        self.path.unlink(missing_ok=True)
        return DamagedLayerError(f"{self.path} does not match its checksum")


class LayerWriter:
    """Its methods raise `OSError`."""

    def __init__(self, directory: Path, footer: Footer) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        name = f"{footer.first_block}-{footer.cursor.covered_block}-{secrets.token_hex(6)}"
        self.path = directory / f"{name}{SUFFIX}"
        self._temporary_path = directory / f"{name}.tmp"
        self._file = self._temporary_path.open("wb")
        self.footer = footer
        self._pending: list[pa.RecordBatch] = []

    def append_rows(self, batch: pa.RecordBatch) -> None:
        """Its keys ascend, and are above all earlier ones."""
        self.footer.row_count += len(batch)
        while len(batch):
            free_rows = PAGE_ROWS - sum(map(len, self._pending))
            self._pending.append(batch[:free_rows])
            if len(batch) >= free_rows:
                self._write_page()
            batch = batch[free_rows:]

    def finish_file(self) -> None:
        if self._pending:
            self._write_page()
        content = msgspec.msgpack.encode(self.footer)
        self._file.write(content + _TRAILER.pack(len(content), xxhash.xxh3_64_intdigest(content)))
        self._file.close()
        self._temporary_path.rename(self.path)

    def discard_file(self) -> None:
        """Does nothing after `finish_file`."""
        self._temporary_path.unlink(missing_ok=True)
        self._file.close()

    def _write_page(self) -> None:
        batch, self._pending = pa.concat_batches(self._pending), []
        content = batch.serialize()
        checksum = xxhash.xxh3_64_intdigest(content)
        self.footer.pages.append(
            PageEntry(batch[KEY_COLUMN][0].as_py(), self._file.tell(), len(content), checksum)
        )
        self._file.write(content)


@contextmanager
def write_layer(directory: Path, footer: Footer) -> Iterator[LayerWriter]:
    """The file appears when the block ends without an error."""
    writer = LayerWriter(directory, footer)
    try:
        yield writer
        writer.finish_file()
    finally:
        writer.discard_file()
