"""Runs: files that merge the index keys of many segments, so that one read finds a key in all of them.

A run numbers the row groups of its segments from 0 and has at most 65,536. The high 16 bits of a key
select a bucket. A bucket is an unordered list of uint32 entries: the key's low 16 bits, then the number
of a row group that has the key. Without an order, building is one counting pass and merging is a copy.

File layout: the entries, a directory with the start and the checksum of each bucket, the MessagePack
list of segments, and that list's size and XXH3-64. Every read is verified, because a damaged run
would otherwise hide events.
"""

import os
import struct
import weakref
from collections.abc import Mapping, Sequence
from itertools import accumulate
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import get_address, prefetch
from chainfill.storage.format.file_reads import read_range
from chainfill.storage.format.layout import compute_checksum, scratch
from chainfill.storage.index.segment_index import GROUP_BITS, GROUP_MASK, Postings, SegmentIndex

RUN_SUFFIX = ".run1"
"""Holds the version of this layout and of the keys, so that a release ignores the runs of another."""
BUCKET_COUNT = 1 << 16
MAX_ROW_GROUPS = 1 << 16
MAX_ENTRIES = 1 << 31
BUCKETS_PER_COPY = 256

_PREFETCH_DISTANCE = 16
DIRECTORY_SIZE = 8 * (BUCKET_COUNT + 1)
_TRAILER = struct.Struct("<QQ")


class CorruptRunError(Exception):
    """The run must be dropped. Its segments still have their own indexes."""


class RunSegment(NamedTuple):
    checksum: int
    """Of the whole object, which identifies it."""
    row_group_count: int


@subroutine
def _sum_entries(entries: NDArray[np.uint32]) -> int:
    """An order-independent sum, which the compiler vectorizes."""
    total = np.uint32(len(entries))
    for index in range(len(entries)):
        mixed = np.uint32(entries[index] * np.uint32(0x85EBCA6B))
        total = np.uint32(total + np.uint32((mixed ^ mixed >> np.uint32(15)) * np.uint32(0xC2B2AE35)))
    return np.int64(total)  # type: ignore[return-value]


@subroutine
def _compute_bucket_checksum(entries: NDArray[np.uint32], bucket: int) -> int:
    """It is not 0 for zeroed bytes."""
    return (bucket + 1) * 0x9E3779B1 + _sum_entries(entries) & 0xFFFFFFFF


@kernel
def _probe_run(
    descriptor: int,
    directory_offset: int,
    renumbering: NDArray[np.int32],
    keys: NDArray[np.uint32],
    row_group_bitmap: bytearray,
    buffer: NDArray[np.uint32],
) -> int:
    """Return the number of entries with the keys, or -1 if the run is corrupt."""
    match_count = 0
    for key in keys:
        bucket = np.int64(key) >> 16
        if not read_range(descriptor, get_address(buffer), 12, directory_offset + 8 * int(bucket)):
            return -1
        start, checksum, stop = np.int64(buffer[0]), np.int64(buffer[1]), np.int64(buffer[2])
        checksum -= _compute_bucket_checksum(buffer[:0], int(bucket))
        for offset in range(start, stop, len(buffer)):
            entries = buffer[: min(len(buffer), int(stop) - offset)]
            if not read_range(descriptor, get_address(buffer), 4 * len(entries), 4 * offset):
                return -1
            checksum -= _sum_entries(entries)
            for index in range(len(entries)):
                group = np.uint32(entries[index] - np.uint32(key << 16))
                if group < len(renumbering) and renumbering[group] >= 0:
                    row_group_bitmap[renumbering[group]] = 1
                    match_count += 1
        if checksum & 0xFFFFFFFF:
            return -1
    return match_count


@kernel
def _count_postings(postings: Postings, counts: NDArray[np.uint32]) -> None:
    for posting in postings:
        counts[posting >> GROUP_BITS + 16] += 1


@kernel
def _distribute_postings(
    postings: Postings, first_group: int, cursors: NDArray[np.uint32], entries: NDArray[np.uint32]
) -> None:
    for posting in postings:
        key = posting >> GROUP_BITS
        prefetch(get_address(entries) + 4 * cursors[min((key >> 16) + _PREFETCH_DISTANCE, BUCKET_COUNT)])
        entries[cursors[key >> 16]] = key << 16 | first_group + (posting & GROUP_MASK)
        cursors[key >> 16] += 1


@kernel
def _write_checksums(entries: NDArray[np.uint32], directory: NDArray[np.uint32]) -> None:
    for bucket in range(BUCKET_COUNT):
        bucket_entries = entries[directory[bucket, 0] : directory[bucket + 1, 0]]
        directory[bucket, 1] = _compute_bucket_checksum(bucket_entries, bucket)


@kernel
def _merge_buckets(
    inputs: NDArray[np.uint32],
    input_starts: NDArray[np.int64],
    input_directories: NDArray[np.uint32],
    renumbering: NDArray[np.int32],
    first_bucket: int,
    output: NDArray[np.uint32],
    directory: NDArray[np.uint32],
) -> int:
    """Merge `BUCKETS_PER_COPY` buckets. Returns the entry count, or -1 minus a corrupt run's index."""
    count = 0
    for bucket in range(first_bucket, first_bucket + BUCKETS_PER_COPY):
        bucket_start = count
        for run in range(len(input_starts)):
            shift = input_starts[run] - input_directories[run, first_bucket, 0]
            start, stop = input_directories[run, bucket, 0], input_directories[run, bucket + 1, 0]
            entries = inputs[shift + start : shift + stop]
            if _compute_bucket_checksum(entries, bucket) != input_directories[run, bucket, 1]:
                return -1 - int(run)
            groups = renumbering[run]
            for index in range(len(entries)):
                group = groups[entries[index] & 0xFFFF]
                output[np.uint64(count)] = entries[index] & 0xFFFF0000 | group
                count += group >= 0
        directory[bucket, 1] = _compute_bucket_checksum(output[bucket_start:count], bucket)
        directory[bucket + 1, 0] = directory[bucket, 0] + count - bucket_start
    return int(count)


class Run:
    """An open run. It stays readable after its file was deleted."""

    def __init__(self, path: Path) -> None:
        """Raises `CorruptRunError`, or `OSError` if the file cannot be opened."""
        self.path = path
        self.is_corrupt = False
        self.was_probed = False
        self._descriptor = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        self.size: int = os.fstat(self._descriptor).st_size
        manifest_size, checksum = _TRAILER.unpack(self._read(self.size - _TRAILER.size, _TRAILER.size))
        manifest = self._read(self.size - _TRAILER.size - manifest_size, manifest_size)
        self._directory_offset: int = self.size - _TRAILER.size - manifest_size - DIRECTORY_SIZE
        if compute_checksum(manifest) != checksum:
            raise self._mark_corrupt()
        self.segments = msgspec.msgpack.decode(manifest, type=list[RunSegment])
        *self.first_groups, self.row_group_count = accumulate(
            (segment.row_group_count for segment in self.segments), initial=0
        )

    @property
    def entry_count(self) -> int:
        return self._directory_offset // 4

    def _read_entries(self, start: int, stop: int) -> NDArray[np.uint32]:
        return np.frombuffer(self._read(4 * start, 4 * (stop - start)), np.uint32)

    def _read_directory(self) -> NDArray[np.uint32]:
        directory = np.frombuffer(self._read(self._directory_offset, DIRECTORY_SIZE), np.uint32).reshape(
            -1, 2
        )
        if (directory[1:, 0] < directory[:-1, 0]).any():
            raise self._mark_corrupt()
        return directory

    def _read(self, offset: int, size: int) -> bytes:
        if not 0 <= offset <= offset + size <= self.size:
            raise self._mark_corrupt()
        try:
            data = os.pread(self._descriptor, size, offset)
        except OSError as error:
            raise self._mark_corrupt() from error
        if len(data) < size:
            raise self._mark_corrupt()
        return data

    def _mark_corrupt(self) -> CorruptRunError:
        self.is_corrupt = True
        return CorruptRunError(f"index run {self.path} is damaged")


class RunLocation(NamedTuple):
    """Where the row groups of one segment are."""

    run: Run
    first_group: int
    row_group_count: int


class RunProber:
    """Finds keys in the row groups of some segments of one run, which it numbers from 0."""

    def __init__(self, locations: Sequence[RunLocation]) -> None:
        self._run = locations[0].run
        self._renumbering = np.full(self._run.row_group_count, -1, np.int32)
        number = 0
        for _, first_group, count in locations:
            self._renumbering[first_group:][:count] = np.arange(number, number + count)
            number += count

    def mark_row_groups(self, keys: NDArray[np.uint32], row_group_bitmap: bytearray) -> int:
        """Set the byte of each row group that has a key, and count the matches. Raises `CorruptRunError`."""
        run, buffer = self._run, scratch.slots.view(np.uint32)
        run.was_probed = True
        count = _probe_run(
            run._descriptor, run._directory_offset, self._renumbering, keys, row_group_bitmap, buffer
        )
        if count < 0:
            raise run._mark_corrupt()
        return count


def _write_trailer(file: IO[bytes], directory: NDArray[np.uint32], segments: Sequence[RunSegment]) -> None:
    manifest = msgspec.msgpack.encode(segments)
    file.write(directory.data)
    file.write(manifest + _TRAILER.pack(len(manifest), compute_checksum(manifest)))


def write_run(file: IO[bytes], indexes: Mapping[int, SegmentIndex]) -> None:
    """Write a run of the indexes, which are given by the checksums of their segments."""
    segments = [RunSegment(checksum, index.row_group_count) for checksum, index in indexes.items()]
    *first_groups, group_count = accumulate((segment.row_group_count for segment in segments), initial=0)
    if group_count > MAX_ROW_GROUPS:
        raise ValueError(f"{group_count} row groups exceed the limit of {MAX_ROW_GROUPS}")
    # Decoding each index twice is quicker than writing all keys to memory and reading them twice.
    counts = np.zeros(BUCKET_COUNT, np.uint32)
    for index in indexes.values():
        _count_postings(index.decode_postings(), counts)
    directory = np.zeros((BUCKET_COUNT + 1, 2), np.uint32)
    directory[1:, 0] = counts.cumsum()
    cursors, entries = directory[:, 0].copy(), np.empty(directory[-1, 0], np.uint32)
    for index, first_group in zip(indexes.values(), first_groups, strict=True):
        _distribute_postings(index.decode_postings(), first_group, cursors, entries)
    _write_checksums(entries, directory)
    file.write(entries.data)
    _write_trailer(file, directory, segments)


def write_merged_run(file: IO[bytes], runs: Sequence[Run], checksums: Sequence[int]) -> None:
    """Write a run of those segments of `runs` that are in `checksums`, in that order."""
    locations = {
        segment.checksum: (index, first_group, segment)
        for index, run in enumerate(runs)
        for segment, first_group in zip(run.segments, run.first_groups, strict=True)
    }
    renumbering = np.full((len(runs), MAX_ROW_GROUPS), -1, np.int32)
    segments = []
    group_count = 0
    for checksum in checksums:
        if checksum in locations:
            index, first_group, segment = locations.pop(checksum)
            numbers = np.arange(group_count, group_count + segment.row_group_count)
            renumbering[index, first_group : first_group + len(numbers)] = numbers
            segments.append(segment)
            group_count += len(numbers)
    if group_count > MAX_ROW_GROUPS:
        raise ValueError(f"{group_count} row groups exceed the limit of {MAX_ROW_GROUPS}")

    directories = np.stack([run._read_directory() for run in runs])
    directory = np.zeros((BUCKET_COUNT + 1, 2), np.uint32)
    for bucket in range(0, BUCKET_COUNT, BUCKETS_PER_COPY):
        bounds = directories[:, [bucket, bucket + BUCKETS_PER_COPY], 0].tolist()
        parts = [run._read_entries(*run_bounds) for run, run_bounds in zip(runs, bounds, strict=True)]
        starts = np.cumsum([0, *map(len, parts[:-1])])
        inputs = np.concatenate(parts)
        output = np.empty(len(inputs) + 1, np.uint32)
        count = _merge_buckets(inputs, starts, directories, renumbering, bucket, output, directory)
        if count < 0:
            raise runs[-1 - count]._mark_corrupt()
        file.write(output[:count].data)
    _write_trailer(file, directory, segments)
