"""A layer: an immutable file with the groups that a block range has touched, sorted by key.

Each has its state after the range's last block, so of several layers only the newest one with a key counts.
The file has pages, which are Arrow IPC messages, then a `Footer`, then the footer's size and checksum.
It is never synced. A checksum that fails makes the view compute those blocks again.
"""

import math
import mmap
import secrets
import struct
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from chainfill.query.cursors import Cursor
from chainfill.query.views.messages import KEY_COLUMN, ROW_COLUMN

PAGE_ROWS = 4096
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
    def __init__(self, batch: pa.RecordBatch, is_whole_layer: bool) -> None:
        self.batch = batch
        self.rows = _Values(batch[ROW_COLUMN])
        # Most layers are small, and each read searches all of them.
        keys = batch[KEY_COLUMN]
        self.keys: Sequence[bytes] = keys.to_pylist() if is_whole_layer else _Values(keys)

    def select_keys(self, keys: Sequence[bytes]) -> list[int]:
        """Return the indexes of those that it has. `keys` ascend."""
        if len(keys) >= MIN_HASHED_KEYS:
            is_selected = pc.is_in(self.batch[KEY_COLUMN], value_set=pa.array(keys, pa.binary()))
            return list(pc.indices_nonzero(is_selected).to_pylist())
        indexes = (bisect_left(self.keys, key, hi=len(self.keys) - 1) for key in keys)
        return [index for index, key in zip(indexes, keys, strict=True) if self.keys[index] == key]


class Layer:
    """Thread-safe. It stays readable after its file is deleted."""

    def __init__(self, path: Path, schema: pa.Schema) -> None:
        """Raises `OSError` or `DamagedLayerError`."""
        self.path = path
        self.schema = schema
        self.is_damaged = False
        self.touch_time = -math.inf
        """When this process last set the time of the file."""
        try:
            with path.open("rb") as file:
                self._content = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
            size, checksum = _TRAILER.unpack(self._content[-_TRAILER.size :])
            content = self._read_bytes(len(self._content) - _TRAILER.size - size, size, checksum)
            self.footer = msgspec.msgpack.decode(content, type=Footer)
        except (ValueError, struct.error, msgspec.DecodeError):
            raise self._discard_file() from None
        self.first_block, self.last_block = self.footer.first_block, self.footer.cursor.covered_block
        self.row_count = self.footer.row_count
        self._pages: dict[int, Page] = {}

    @cached_property
    def first_keys(self) -> list[bytes]:
        """Of its pages."""
        return [entry.first_key for entry in self.footer.pages]

    def get_page(self, index: int) -> Page:
        """Raises `DamagedLayerError`."""
        if (page := self._pages.get(index)) is None:
            entry = self.footer.pages[index]
            content = pa.py_buffer(self._read_bytes(entry.offset, entry.size, entry.checksum))
            batch = pa.ipc.read_record_batch(content, self.schema)
            page = self._pages[index] = Page(batch, is_whole_layer=len(self.first_keys) == 1)
        return page

    def find_pages(self, start_key: bytes, stop_key: bytes) -> range:
        """Return the indexes of those that can have a key from `start_key` on and below `stop_key`."""
        first_keys = self.first_keys
        return range(max(bisect_right(first_keys, start_key) - 1, 0), bisect_left(first_keys, stop_key))

    def _read_bytes(self, offset: int, size: int, checksum: int) -> memoryview:
        content = self._content[offset : offset + size]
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
        self._footer = footer
        self._pending: list[pa.RecordBatch] = []

    def append_rows(self, batch: pa.RecordBatch) -> None:
        """Its keys ascend, and are above all earlier ones."""
        self._footer.row_count += len(batch)
        while len(batch):
            free_rows = PAGE_ROWS - sum(map(len, self._pending))
            self._pending.append(batch[:free_rows])
            if len(batch) >= free_rows:
                self._write_page()
            batch = batch[free_rows:]

    def finish_file(self) -> None:
        if self._pending:
            self._write_page()
        content = msgspec.msgpack.encode(self._footer)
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
        self._footer.pages.append(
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
