"""Open key runs, and the directory that holds those of one chain."""

import glob
import io
import logging
import os
import secrets
import weakref
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.model.logs.buffers import get_buffer_address
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.key_runs import layout
from chainfill.storage.key_runs.entries import Entries, list_log_entries, list_page_entries, select_blocks
from chainfill.storage.key_runs.layout import PAGE_SIZE, RUN_SUFFIX, TRAILER_END, RunSource, RunTrailer
from chainfill.storage.key_runs.search import EXTENT
from chainfill.storage.key_runs.writer import RunWriter

logger = logging.getLogger(__name__)

ALL_SHARDS = b"\1" * layout.SHARD_COUNT
MERGE_STEP_PAGES = 2048
"""A merge holds about this many pages of its inputs in memory."""


class DamagedRunError(Exception):
    def __init__(self, path: Path) -> None:
        super().__init__(f"key run {path} is damaged")
        self.path = path


class MemoryRun:
    """Of logs that are in no segment yet."""

    def __init__(self, batches: Iterable[LogBatch]) -> None:
        """`batches` are sorted and in ascending order."""
        writer = RunWriter(file := io.BytesIO())
        writer.append_entries([list_log_entries(logs, ALL_SHARDS) for logs in batches])
        trailer = writer.finish(0, b"", ())
        self._info, self._root = trailer.info, np.frombuffer(bytearray(trailer.root), np.uint8)
        self._content = np.frombuffer(bytearray(file.getvalue()), np.uint8)

    def encode_extent(self, first_block: int, last_block: int) -> bytes:
        """The result is valid while this object lives."""
        root, content = get_buffer_address(self._root), get_buffer_address(self._content)
        return EXTENT.pack(first_block, last_block, self._info.id, self._info.page_count, root, -1, content)


class KeyRun:
    """It stays readable after its file was deleted."""

    def __init__(self, path: Path) -> None:
        """Raises `DamagedRunError`, or `OSError` if the file cannot be opened."""
        self.path = path
        self._descriptor = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        end = os.fstat(self._descriptor).st_size - TRAILER_END.size
        size, checksum = TRAILER_END.unpack(self._read_bytes(end, TRAILER_END.size))
        trailer = msgspec.msgpack.decode(self._read_bytes(end - size, size, checksum), type=RunTrailer)
        self.info, self._index_checksum = trailer.info, trailer.index_checksum
        self._root = np.frombuffer(bytearray(trailer.root), np.uint8)

    def encode_extent(self, first_block: int, last_block: int) -> bytes:
        """The result is valid while this object lives."""
        info, root = self.info, get_buffer_address(self._root)
        return EXTENT.pack(first_block, last_block, info.id, info.page_count, root, self._descriptor, 0)

    def read_last_keys(self) -> NDArray[np.int64]:
        """Return the key of each page's last entry."""
        count = self.info.page_count
        index = self._read_bytes(count * PAGE_SIZE, count * layout.BOUND_SIZE, self._index_checksum)
        return np.frombuffer(index, np.int64)[::2].copy()

    def read_entries(self, last_keys: NDArray[np.int64], keys: range, shards: bytes) -> Entries:
        first_page, last_page = last_keys.searchsorted([keys.start, keys.stop]).tolist()
        size = (min(last_page + 1, len(last_keys)) - first_page) * PAGE_SIZE
        pages, entries = np.empty(size + layout.PAGE_BUFFER_SIZE - PAGE_SIZE, np.uint8), None
        with suppress(OSError):
            if os.preadv(self._descriptor, [pages[:size].data], first_page * PAGE_SIZE) == size:
                entries = list_page_entries(pages, self.info.id + first_page, keys, shards)
        if entries is None:
            raise DamagedRunError(self.path)
        return entries

    def _read_bytes(self, offset: int, size: int, checksum: int | None = None) -> bytes:
        with suppress(OSError):
            data = os.pread(self._descriptor, size, offset) if offset >= 0 else b""
            if offset >= 0 and len(data) == size and checksum in (None, compute_checksum(data)):
                return data
        raise DamagedRunError(self.path)


class RunPart(NamedTuple):
    run: KeyRun
    first_block: int
    last_block: int


def merge_runs(
    writer: RunWriter, parts: Sequence[RunPart], shards: bytes, is_stopped: Callable[[], bool]
) -> None:
    """Append the entries of the disjoint and ascending `parts`. Raises `DamagedRunError`."""
    last_keys = {run: run.read_last_keys() for run in {part.run for part in parts}}
    inner_bounds = np.sort(np.concatenate(list(last_keys.values())))[MERGE_STEP_PAGES::MERGE_STEP_PAGES]
    for start, stop in pairwise(sorted({0, *inner_bounds.tolist(), layout.MAX_KEY + 1})):
        if is_stopped():
            raise InterruptedError
        entries = {run: run.read_entries(keys, range(start, stop), shards) for run, keys in last_keys.items()}
        writer.append_entries([select_blocks(entries[run], first, last) for run, first, last in parts])


class RunDirectory:
    """One process writes it, and any number read it."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.runs: dict[int, KeyRun] = {}
        """By id. The dictionary is replaced, never changed."""

    def refresh(self) -> None:
        """Open the runs that appeared, and forget those that were deleted."""
        known, runs = {run.path.name: run for run in self.runs.values()}, {}
        for name in glob.iglob(f"*{RUN_SUFFIX}", root_dir=self.path):
            try:
                run = known.get(name) or KeyRun(self.path / name)
            except DamagedRunError as error:
                self.delete_damaged_run(error.path)
            except OSError:
                continue  # The writer has just deleted it.
            else:
                runs[run.info.id] = run
        if runs.keys() != self.runs.keys():
            self.runs = runs

    def delete_damaged_run(self, path: Path) -> None:
        logger.warning("key run %s is damaged and will be rebuilt", path)
        self.runs = {run_id: run for run_id, run in self.runs.items() if run.path != path}
        with suppress(OSError):
            path.unlink()

    def write_run(
        self, append: Callable[[RunWriter], None], shards: bytes, sources: Sequence[RunSource]
    ) -> int:
        """Return the new run's size. It is not synced, since every read is verified. Raises `OSError`."""
        self.path.mkdir(parents=True, exist_ok=True)
        path = self.path / f"{secrets.token_hex(8)}.tmp"
        try:
            with path.open("wb") as file:
                append(writer := RunWriter(file))
                generation = max((run.info.generation for run in self.runs.values()), default=0) + 1
                info = writer.finish(generation, shards, sources).info
            path.replace(path.with_suffix(RUN_SUFFIX))
        finally:
            path.unlink(missing_ok=True)
        return info.size
