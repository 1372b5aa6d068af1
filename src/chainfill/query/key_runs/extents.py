"""Which run has the rows of which records. No I/O."""

import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path
from urllib.parse import quote

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob
from chainfill.storage import BlobStore
from chainfill.storage.key_runs.layout import RunInfo

NAMED_EXTENT = struct.Struct("<3q")
"""An extent in a request: its blocks and the id of its run, or `NO_RUN`."""
NO_RUN = -1


@dataclass(slots=True)
class Extent:
    """In these blocks, the rows of `run` are exactly those of `records`."""

    run: RunInfo | None
    """None if no run has them."""
    first_block: int
    last_block: int
    records: list[ManifestEntry]


def get_runs_root(blobs: BlobStore) -> Path:
    """The nodes of a local cluster share it."""
    return blobs.cache.index_directory / "keys"


def get_runs_path(blobs: BlobStore, node: str, chain_key: str) -> Path:
    return get_runs_root(blobs) / quote(node, safe="") / quote(chain_key, safe="")


def list_extents(records: Iterable[ManifestEntry], runs: Iterable[RunInfo]) -> list[Extent]:
    """Divide the `records` of a partition that have rows among `runs`, of which the newest is preferred.

    A run counts only for a record that names the same object, so no change of the chain can outdate it.
    """
    locations = {
        source[:2]: (run, index)
        for run in sorted(runs, key=attrgetter("generation"))
        for index, source in enumerate(run.sources)
    }
    extents: list[Extent] = []
    next_location: tuple[RunInfo | None, int] | None = None
    for record in records:
        if record.logs is None:
            continue
        run, index, is_clipped = None, 0, False
        if isinstance(record.logs, ObjectBlob):
            run, index = locations.get((record.logs.checksum, record.first_block), (None, 0))
        if run is not None:
            is_clipped = record.last_block < run.sources[index].last_block
            if record.last_block > run.sources[index].last_block:
                run, index = None, 0
        if next_location is not None and next_location[0] is run and next_location[1] == index:
            extents[-1].last_block = record.last_block
            extents[-1].records.append(record)
        else:
            extents.append(Extent(run, record.first_block, record.last_block, [record]))
        next_location = None if is_clipped else (run, 0 if run is None else index + 1)
    return extents


def encode_extents(extents: Sequence[Extent]) -> bytes:
    return b"".join(
        NAMED_EXTENT.pack(item.first_block, item.last_block, item.run.id if item.run else NO_RUN)
        for item in extents
    )
