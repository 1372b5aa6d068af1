"""Checksums of the small files that the API processes of a node share."""

import xxhash

CHECKSUM_BYTES = 8


def append_checksum(content: bytes) -> bytes:
    return content + xxhash.xxh3_64_digest(content)


def strip_checksum(data: bytes) -> bytes | None:
    """Return the content, or None if `data` is damaged."""
    content = data[:-CHECKSUM_BYTES]
    return content if xxhash.xxh3_64_digest(content) == data[-CHECKSUM_BYTES:] else None
