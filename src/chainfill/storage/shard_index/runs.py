"""Runs: files with the sorted postings of many segments.

A run numbers the row groups of its segments from 0, in block order. An *entry* is a key followed by such a
number, in as many bits as the run needs for it.

File: the pages, and then the first entry of each page as an int64. A page has its checksum, the run's id plus
its number, its entry count, and each entry's distance from the previous one as a varint. Every read is
verified, because a damaged run would otherwise hide events.
"""

import os
import secrets
import weakref
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import fill_bytes, get_address, load64, store64
from chainfill.storage.format.encodings import read_varint, write_varint
from chainfill.storage.format.file_reads import hash_range, read_range
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.format.segment_index import GROUP_BITS, GROUP_MASK, SegmentIndex

RUN_SUFFIX = ".run"
PAGE_SIZE = 2048
MAX_PAGE_ENTRIES = PAGE_SIZE
MAX_ROW_GROUPS = 1 << 22
MERGE_STEP_PAGES = 512
"""A merge holds the entries of about this many pages in memory."""
OUTPUT_PAGES = 512

_PAGE_ID, _ENTRY_COUNT, _HEADER_SIZE = 8, 16, 24
_MAX_VARINT_SIZE = 8
_KEY_STOP = 1 << 32

Integers = NDArray[np.int64]


class DamagedRunError(Exception):
    """The run must be deleted. Its segments still have their own indexes."""

    def __init__(self, path: Path) -> None:
        super().__init__(f"index run {path} is damaged")
        self.path = path


class RunInfo(Struct, frozen=True, array_like=True):
    id: int
    """Random."""
    group_count: int
    page_count: int
    bounds_checksum: int

    @property
    def group_bits(self) -> int:
        return self.group_count.bit_length()

    @property
    def size(self) -> int:
        return self.page_count * (PAGE_SIZE + 8)


def get_run_path(directory: Path, run_id: int) -> Path:
    return directory / f"{run_id:016x}{RUN_SUFFIX}"


@subroutine
def read_page(
    descriptor: int, run_id: int, bounds: int, number: int, stop_entry: int, page: int, entries: int
) -> int:
    """Store the page's entries below `stop_entry` at the address `entries`. Return their count, or -1.

    `bounds` is the address of the pages' first entries, and `page` that of a buffer.
    """
    if not read_range(descriptor, page, PAGE_SIZE, number * PAGE_SIZE):
        return -1
    if load64(page + _PAGE_ID) != run_id + number or load64(page) != hash_range(page + 8, PAGE_SIZE - 8):
        return -1
    entry, source, count = load64(bounds + 8 * number), page + _HEADER_SIZE, load64(page + _ENTRY_COUNT)
    for index in range(count):
        distance, source = read_varint(source)
        entry += distance
        if entry >= stop_entry:
            return index
        store64(entries + 8 * index, entry)
    return count


@subroutine
def count_below(values: int, count: int, limit: int) -> int:
    """Count those of the `count` ascending int64s at the address `values` that are below `limit`."""
    start = 0
    while count > 0:
        half = count >> 1
        is_below = load64(values + 8 * (start + half)) < limit
        start += (count - half) if is_below else 0
        count = half
    return start


@kernel
def _write_pages(
    entries: Integers, page_id: int, pages: NDArray[np.uint8], bounds: Integers
) -> tuple[int, int]:
    """Fill at most `len(bounds)` pages. Return their count, and that of their entries."""
    page_count = index = 0
    while index < len(entries) and page_count < len(bounds):
        page, start, previous = get_address(pages) + page_count * PAGE_SIZE, index, entries[index]
        bounds[page_count], output = previous, page + _HEADER_SIZE
        while index < len(entries) and output + _MAX_VARINT_SIZE <= page + PAGE_SIZE:
            output = write_varint(output, entries[index] - previous)
            previous = entries[index]
            index += 1
        fill_bytes(output, 0, page + PAGE_SIZE - output)
        store64(store64(page + _PAGE_ID, page_id + page_count), index - start)
        store64(page, hash_range(page + 8, PAGE_SIZE - 8))
        page_count += 1
    return page_count, index


@kernel
def _convert_postings(postings: Integers, first_group: int, group_bits: int, entries: Integers) -> None:
    for index in range(len(postings)):
        posting = postings[index]
        entries[index] = posting >> GROUP_BITS << group_bits | first_group + (posting & GROUP_MASK)


@kernel
def _read_renumbered_entries(
    descriptor: int,
    run_id: int,
    bounds: Integers,
    pages: tuple[int, int],
    keys: tuple[int, int],
    group_bits: tuple[int, int],
    renumbering: NDArray[np.int32],
    buffer: Integers,
    output: Integers,
) -> int:
    """`group_bits` is that of the input and that of the output. Return the entry count, or -1."""
    count, entries = 0, get_address(buffer)
    page, stop_entry = entries + 8 * MAX_PAGE_ENTRIES, keys[1] << group_bits[0]
    for number in range(pages[0], pages[1]):
        entry_count = read_page(descriptor, run_id, get_address(bounds), number, stop_entry, page, entries)
        if entry_count < 0:
            return -1
        for index in range(entry_count):
            key, group = buffer[index] >> group_bits[0], renumbering[buffer[index] & (1 << group_bits[0]) - 1]
            output[count] = key << group_bits[1] | group
            count += group >= 0 and key >= keys[0]
    return count


class Run:
    """An open run. It stays readable after its file was deleted."""

    def __init__(self, directory: Path, info: RunInfo) -> None:
        """Raises `DamagedRunError`, or `OSError` if the file cannot be opened."""
        self.info = info
        self.path = get_run_path(directory, info.id)
        self.descriptor = os.open(self.path, os.O_RDONLY)
        weakref.finalize(self, os.close, self.descriptor)
        data = b""
        with suppress(OSError):
            data = os.pread(self.descriptor, 8 * info.page_count, info.page_count * PAGE_SIZE)
        if compute_checksum(data) != info.bounds_checksum:
            raise DamagedRunError(self.path)
        self.bounds = np.frombuffer(bytearray(data), np.int64)
        """The first entry of each page."""

    def read_entries(self, keys: range, renumbering: NDArray[np.int32], group_bits: int) -> Integers:
        """Return the entries with `keys`, except those of row groups that `renumbering` maps to -1."""
        bits = self.info.group_bits
        start, stop = self.bounds.searchsorted([keys.start << bits, keys.stop << bits]).tolist()
        pages = max(0, start - 1), stop
        output = np.empty((pages[1] - pages[0]) * MAX_PAGE_ENTRIES, np.int64)
        count = _read_renumbered_entries(
            self.descriptor,
            self.info.id,
            self.bounds,
            pages,
            (keys.start, keys.stop),
            (bits, group_bits),
            renumbering,
            np.empty(MAX_PAGE_ENTRIES + PAGE_SIZE // 8, np.int64),
            output,
        )
        if count < 0:
            raise DamagedRunError(self.path)
        return output[:count]


def _write_run(directory: Path, group_count: int, parts: Iterable[Integers]) -> RunInfo:
    """Each of `parts` has entries in any order, whose keys are above those of the previous parts.

    The file is not synced, since every read is verified.
    """
    run_id, bounds = secrets.randbits(62), bytearray()
    pages, page_bounds = np.empty(OUTPUT_PAGES * PAGE_SIZE, np.uint8), np.empty(OUTPUT_PAGES, np.int64)
    path = get_run_path(directory, run_id)
    try:
        with path.open("wb") as file:
            for entries in parts:
                entries.sort()
                start = 0
                while start < len(entries):
                    page_id = run_id + len(bounds) // 8
                    page_count, entry_count = _write_pages(entries[start:], page_id, pages, page_bounds)
                    file.write(pages[: page_count * PAGE_SIZE].data)
                    bounds += page_bounds[:page_count].tobytes()
                    start += entry_count
            file.write(bounds)
    except BaseException:
        path.unlink(missing_ok=True)
        raise
    return RunInfo(run_id, group_count, len(bounds) // 8, compute_checksum(bytes(bounds)))


def write_new_run(directory: Path, indexes: Sequence[SegmentIndex]) -> RunInfo:
    """`indexes` is in block order. Raises `OSError`."""
    group_count = sum(index.row_group_count for index in indexes)
    entries, count, first_group = np.empty(sum(index.key_count for index in indexes), np.int64), 0, 0
    for index in indexes:
        _convert_postings(index.decode_postings(), first_group, group_count.bit_length(), entries[count:])
        count, first_group = count + index.key_count, first_group + index.row_group_count
    return _write_run(directory, group_count, [entries])


def write_merged_run(
    directory: Path, inputs: Sequence[tuple[Run, NDArray[np.int32]]], group_count: int
) -> RunInfo:
    """Each input has the new number of each of its row groups, or -1. Raises `DamagedRunError`, `OSError`."""

    def read_parts() -> Iterator[Integers]:
        page_keys = np.sort(np.concatenate([run.bounds >> run.info.group_bits for run, _ in inputs]))
        for keys in pairwise(sorted({0, *page_keys[MERGE_STEP_PAGES::MERGE_STEP_PAGES].tolist(), _KEY_STOP})):
            yield np.concatenate(
                [run.read_entries(range(*keys), numbers, group_count.bit_length()) for run, numbers in inputs]
            )

    return _write_run(directory, group_count, read_parts())
