"""Checksums of stored values, which neither etcd nor SQLite has.

A protected value is a marker, the XXH3-64 of its key and payload, and the payload. Formats 1 and 2 have
plain values, which are read unchecked.
"""

import xxhash

from chainfill.metastore.store import MetadataUnavailableError

CHECKED_RECORD_PREFIXES = ("log/", "config/current")
"""The modules that own these keys add and verify the checksums."""
CHECKED_ITEM_PREFIXES = (
    "api_keys/records/",
    "config/files/",
    "config/starts/",
    "endpoints",
    "prunes/",
    "repair_failures/",
    "repairs/",
)
"""The store adds and verifies these checksums, so the keys must not be watched.

The remaining items are statistics, are only compared for equality, or are rewritten by their process.
"""
PLAIN_FORMAT_VERSIONS = (b"1", b"2")
"""A store with such a version admits releases that cannot read a checksum."""
_MARKER = b"\xc1CFSUM01"
"""Its first byte starts neither MessagePack nor JSON."""
_HEADER_BYTES = len(_MARKER) + 8


class DamagedMetadataError(MetadataUnavailableError):
    def __init__(self, key: str) -> None:
        super().__init__(f"The metadata item {key} is damaged or missing")


def _compute_checksum(key: str, payload: bytes | memoryview) -> bytes:
    return xxhash.xxh3_64_digest(payload, seed=xxhash.xxh3_64_intdigest(key.encode()))


def add_checksum(key: str, payload: bytes) -> bytes:
    return _MARKER + _compute_checksum(key, payload) + payload


def is_damaged(key: str, value: bytes) -> bool:
    """A right checksum without the marker means that the marker is damaged."""
    checksum = _compute_checksum(key, memoryview(value)[_HEADER_BYTES:])
    return value.startswith(_MARKER) != (value[len(_MARKER) : _HEADER_BYTES] == checksum)


def remove_checksum(key: str, value: bytes) -> bytes:
    """Return the payload, or raise `DamagedMetadataError`."""
    if is_damaged(key, value):
        raise DamagedMetadataError(key)
    return value[_HEADER_BYTES:] if value.startswith(_MARKER) else value
