"""The shard indexes in this machine's cache, as the processes that search them see them."""

import logging
import os
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from chainfill.storage import BlobStore
from chainfill.storage.cache.readahead import Readahead
from chainfill.storage.shard_index.manifest import MANIFEST_NAME, read_manifest
from chainfill.storage.shard_index.runs import DamagedRunError, Run
from chainfill.storage.shard_index.search import IndexQuery, IndexResult, PartitionIndex

logger = logging.getLogger(__name__)


def get_indexes_root(blobs: BlobStore) -> Path:
    return blobs.cache.index_directory / "shards"


def get_chain_directory(blobs: BlobStore, chain_key: str) -> Path:
    """It has a directory for each node that shares the cache, and for each set of shards of that node."""
    return get_indexes_root(blobs) / quote(chain_key, safe="")


def delete_damaged_run(error: DamagedRunError) -> None:
    logger.warning("%s and will be rebuilt", error)
    with suppress(OSError):
        error.path.unlink()


class ShardIndex:
    """One directory. One process writes it, and any number read it."""

    def __init__(self, directory: Path) -> None:
        self.shards = b""
        self.runs: dict[int, Run] = {}
        self.partitions: dict[int, PartitionIndex] = {}
        self.was_searched = False
        self._directory = directory
        self._version: tuple[int, int, int] | None = None

    @property
    def segment_count(self) -> int:
        return sum(partition.segment_count for partition in self.partitions.values())

    def refresh(self) -> None:
        """The writer deletes a run after it has replaced the manifest, so a second load has no such run."""
        for _ in range(2):
            if (version := self._get_version()) != self._version:
                self._version = version
                self._load_manifest()

    def drop_run(self, error: DamagedRunError) -> None:
        delete_damaged_run(error)
        self.runs = {run_id: run for run_id, run in self.runs.items() if run.path != error.path}
        self._load_manifest()

    def _get_version(self) -> tuple[int, int, int] | None:
        with suppress(OSError):
            status = os.stat(self._directory / MANIFEST_NAME)
            return status.st_ino, status.st_mtime_ns, status.st_size
        return None

    def _load_manifest(self) -> None:
        if (manifest := read_manifest(self._directory)) is None:
            self.runs, self.partitions = {}, {}
            return
        runs = {}
        for info in manifest.runs:
            try:
                runs[info.id] = self.runs.get(info.id) or Run(self._directory, info)
            except DamagedRunError as error:
                delete_damaged_run(error)
            except OSError:
                continue
        self.shards, self.runs = manifest.shards, runs
        self.partitions = {
            key: PartitionIndex(manifest.get_segments(key), runs) for key in manifest.partitions
        }


class LocalIndexes:
    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._indexes: dict[str, dict[str, ShardIndex]] = {}
        """By chain key and directory name. Those with the most segments come first."""
        self._readahead = Readahead()

    def close(self) -> None:
        self._readahead.close()

    def refresh(self) -> None:
        """Follow the writers. The disk space of a deleted run is free only after this."""
        for chain_key in self._indexes:
            self._refresh_chain(chain_key)

    def search_cached_pages(self, chain_key: str, query: IndexQuery) -> IndexResult | None:
        """`search` without its handling of a failed read, for which this raises `DamagedRunError`."""
        if (index := self._find_index(chain_key, query)) is None:
            return None
        return index.partitions[query.partition_id].search(query, self._blobs.read_flags)

    async def search(self, chain_key: str, query: IndexQuery) -> IndexResult | None:
        """Return None if no index has the partition and the keys, or if it was found damaged."""
        if (index := self._find_index(chain_key, query)) is None:
            return None
        partition = index.partitions[query.partition_id]
        try:
            if not self._blobs.read_flags:
                return partition.search(query)
            with suppress(DamagedRunError):
                return partition.search(query, self._blobs.read_flags)
            return await self._blobs.wait_for_disk(lambda: partition.search(query))
        except DamagedRunError as error:
            index.drop_run(error)
            return None

    def _find_index(self, chain_key: str, query: IndexQuery) -> ShardIndex | None:
        if chain_key not in self._indexes:
            self._refresh_chain(chain_key)
        for index in self._indexes[chain_key].values():
            if query.partition_id in index.partitions and all(map(index.shards.__getitem__, query.shards)):
                index.was_searched = True
                return index
        return None

    def _refresh_chain(self, chain_key: str) -> None:
        directory, known = get_chain_directory(self._blobs, chain_key), self._indexes.get(chain_key, {})
        names = []
        with suppress(OSError):
            names = os.listdir(directory)
        indexes = {name: known.get(name) or ShardIndex(directory / name) for name in names}
        for index in indexes.values():
            index.refresh()
            for run in index.runs.values() if index.was_searched else ():
                self._readahead.record_read(str(run.path))
            index.was_searched = False
        self._indexes[chain_key] = dict(sorted(indexes.items(), key=lambda item: -item[1].segment_count))
