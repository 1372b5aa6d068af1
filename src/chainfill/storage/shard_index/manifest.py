"""The file that lists the runs of a shard index, and where they have the row groups of each segment.

File: the XXH3-64 of the rest, and the MessagePack `IndexManifest`.
"""

from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.shard_index.runs import Integers, RunInfo

MANIFEST_NAME = "manifest1"
"""Holds the version of the layouts and of the keys, so that a release ignores the files of another."""

FIRST_BLOCK, DIGEST, RUN_ID, FIRST_GROUP, GROUP_COUNT = range(5)
"""The columns of a table of segments. The digest identifies the object together with its first block."""
COLUMN_COUNT = 5


class IndexManifest(Struct, frozen=True, array_like=True):
    shards: bytes
    """A byte per shard, which is 1 if the runs have its keys."""
    runs: list[RunInfo]
    partitions: dict[int, bytes]
    """By partition id, the table of its indexed segments in block order."""

    def get_segments(self, partition_id: int) -> Integers:
        return np.frombuffer(self.partitions[partition_id], np.int64).reshape(-1, COLUMN_COUNT)


def compute_segment_digest(checksum: int, first_block: int) -> int:
    return (checksum ^ first_block * 0x9E3779B97F4A7C15) % (1 << 64) - (1 << 63)


def sum_digests(digests: Integers) -> Integers:
    """Element i is the wrapping sum of the first i digests."""
    return np.concatenate([np.zeros(1, np.int64), digests.cumsum()])


def read_manifest(directory: Path) -> IndexManifest | None:
    """Return None if it is missing or damaged."""
    try:
        content = (directory / MANIFEST_NAME).read_bytes()
    except OSError:
        return None
    if content[:8] != compute_checksum(body := memoryview(content)[8:]).to_bytes(8, "little"):
        return None
    return msgspec.msgpack.decode(body, type=IndexManifest)


def write_manifest(directory: Path, manifest: IndexManifest) -> None:
    body, path = msgspec.msgpack.encode(manifest), directory / f"{MANIFEST_NAME}.tmp"
    path.write_bytes(compute_checksum(body).to_bytes(8, "little") + body)
    path.replace(directory / MANIFEST_NAME)
