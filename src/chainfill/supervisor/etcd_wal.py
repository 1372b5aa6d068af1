"""Reads how far an etcd member's Raft log reaches, whether or not the member runs.

etcd answers no client without a quorum, so the write-ahead log is the only source. A file is a sequence
of frames: 8 little-endian bytes (the record's size, and its padding in the top byte), a protobuf record
{1: type, 2: running CRC-32C, 3: data}, and the padding.
"""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

ENTRY_RECORD = 2
SNAPSHOT_RECORD = 5
VERIFIED_ENTRY_COUNT = 256
"""Only the last, unsynced write can be torn, and it holds far fewer entries."""


class LogPosition(NamedTuple):
    """Ordered as Raft orders logs: by the term of the last entry, then by its index."""

    term: int
    entry_index: int


EMPTY_POSITION = LogPosition(0, 0)


class _Frame(NamedTuple):
    path: Path
    offset: int
    size: int


def read_log_position(data_directory: Path) -> LogPosition:
    frames: list[_Frame] = []
    entry_count = 0
    for path in sorted((data_directory / "member" / "wal").glob("*.wal"), reverse=True):
        for offset, size, record_type in reversed(list(_scan_frames(path))):
            frames.append(_Frame(path, offset, size))
            if entry_count == VERIFIED_ENTRY_COUNT:
                return _find_last_position(frames[::-1])
            entry_count += record_type == ENTRY_RECORD
    return _find_last_position(frames[::-1])


def _scan_frames(path: Path) -> Iterator[tuple[int, int, int]]:
    """Yield the offset, size and type of each record. The preallocated rest of the file is zero."""
    with path.open("rb") as file:
        file_size = os.fstat(file.fileno()).st_size
        offset = 0
        while len(header := file.read(10)) == 10:
            size = int.from_bytes(header[:7], "little")
            if size == 0 or offset + 8 + size > file_size:
                return
            yield offset + 8, size, header[9]
            offset += 8 + size + (header[7] & 7)
            file.seek(offset)


def _find_last_position(frames: list[_Frame]) -> LogPosition:
    """Return the position after the last intact record. The first frame only seeds the checksum."""
    entry = snapshot = EMPTY_POSITION
    checksum = None
    for frame in frames:
        with frame.path.open("rb") as file:
            file.seek(frame.offset)
            content = file.read(frame.size)
        try:
            numbers, data = _decode_message(content)
        except IndexError:
            break
        if checksum is not None and google_crc32c.extend(checksum, data) != numbers.get(2, 0):
            break
        checksum = numbers.get(2, 0)
        if numbers.get(1) == ENTRY_RECORD:
            fields, _ = _decode_message(data)
            entry = LogPosition(fields.get(2, 0), fields.get(3, 0))
        elif numbers.get(1) == SNAPSHOT_RECORD:
            fields, _ = _decode_message(data)
            snapshot = LogPosition(fields.get(2, 0), fields.get(1, 0))
    return max(entry, snapshot)


def _decode_message(content: bytes) -> tuple[dict[int, int], bytes]:
    """Return the integer fields of a protobuf message by number, and its one length-delimited field."""
    numbers, data, offset = {}, b"", 0
    while offset < len(content):
        tag, offset = _decode_varint(content, offset)
        value, offset = _decode_varint(content, offset)
        if tag & 7 == 2:
            data, offset = content[offset : offset + value], offset + value
        else:
            numbers[tag >> 3] = value
    return numbers, data


def _decode_varint(content: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while content[offset] & 0x80:
        value |= (content[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | content[offset] << shift, offset + 1
