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

METADATA_RECORD = 1
ENTRY_RECORD = 2
STATE_RECORD = 3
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


class _Record(NamedTuple):
    record_type: int
    fields: dict[int, int]


def read_log_position(data_directory: Path) -> LogPosition:
    entry = snapshot = EMPTY_POSITION
    for record_type, fields in _read_last_records(data_directory):
        if record_type == ENTRY_RECORD:
            entry = LogPosition(fields.get(2, 0), fields.get(3, 0))
        elif record_type == SNAPSHOT_RECORD:
            snapshot = LogPosition(fields.get(2, 0), fields.get(1, 0))
    return max(entry, snapshot)


def read_committed_position(data_directory: Path) -> LogPosition:
    """Return the position of a recent committed entry, which need not be the last, or `EMPTY_POSITION`."""
    terms, commit_index = {}, 0
    for record_type, fields in _read_last_records(data_directory):
        if record_type == ENTRY_RECORD:
            terms[fields.get(3, 0)] = fields.get(2, 0)
        elif record_type == STATE_RECORD:
            commit_index = fields.get(3, 0)
    return LogPosition(terms[commit_index], commit_index) if commit_index in terms else EMPTY_POSITION


def read_member_id(data_directory: Path) -> int | None:
    """Return None if the log has no such record among its last ones."""
    records = _read_last_records(data_directory)
    return next((fields.get(1) for record_type, fields in records if record_type == METADATA_RECORD), None)


def _read_last_records(data_directory: Path) -> Iterator[_Record]:
    frames: list[_Frame] = []
    entry_count = 0
    for path in sorted((data_directory / "member" / "wal").glob("*.wal"), reverse=True):
        for offset, size, record_type in reversed(list(_scan_frames(path))):
            frames.append(_Frame(path, offset, size))
            if entry_count == VERIFIED_ENTRY_COUNT:
                return _decode_records(frames[::-1])
            entry_count += record_type == ENTRY_RECORD
    return _decode_records(frames[::-1])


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


def _decode_records(frames: list[_Frame]) -> Iterator[_Record]:
    """Stop at the first record that is not intact. The first frame only seeds the checksum."""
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
        yield _Record(numbers.get(1, 0), _decode_message(data)[0])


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
