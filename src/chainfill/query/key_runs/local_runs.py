"""The key runs in this node's cache, as the processes that search them see them."""

from chainfill.query.key_runs.extents import NAMED_EXTENT, get_runs_path
from chainfill.storage import BlobStore
from chainfill.storage.cache.readahead import Readahead
from chainfill.storage.key_runs.runs import KeyRun, RunDirectory
from chainfill.storage.key_runs.search import KeyQuery, KeyResult, encode_gap, search_runs

MAX_RESOLVED_TABLES = 256


class LocalRuns:
    def __init__(self, blobs: BlobStore, node: str | None) -> None:
        """Without `node`, there are none."""
        self._blobs = blobs
        self._node = node
        self._directories: dict[str, RunDirectory] = {}
        self._tables: dict[tuple[str, bytes], tuple[bytes, list[KeyRun]]] = {}
        """Named extents as `search_runs` takes them, with the runs that have to stay open for that."""
        self._searched_chains: set[str] = set()
        self._readahead = Readahead()

    def close(self) -> None:
        self._readahead.close()

    def get_runs(self, chain_key: str) -> dict[int, KeyRun]:
        """The result is another object after each change."""
        if (directory := self._directories.get(chain_key)) is None:
            directory = RunDirectory(get_runs_path(self._blobs, self._node or "", chain_key))
            self._directories[chain_key] = directory
            if self._node is not None:
                directory.refresh()
        return directory.runs

    def refresh(self) -> None:
        """Follow the writer. The disk space of a deleted run is free only after this."""
        for chain_key, directory in self._directories.items() if self._node is not None else ():
            runs = directory.runs
            directory.refresh()
            if directory.runs is not runs:
                self._tables.clear()
            if chain_key in self._searched_chains:
                for run in directory.runs.values():
                    self._readahead.record_read(str(run.path))
        self._searched_chains.clear()

    def search_cached_pages(
        self, chain_key: str, extents: bytes, query: KeyQuery, tail: bytes = b""
    ) -> KeyResult:
        """`search` without its handling of a failed read."""
        table, _ = self._tables.get((chain_key, extents)) or self._resolve_extents(chain_key, extents)
        self._searched_chains.add(chain_key)
        return search_runs(table + tail, query, self._blobs.read_flags)

    async def search(self, chain_key: str, extents: bytes, query: KeyQuery, tail: bytes = b"") -> KeyResult:
        """`extents` is from `encode_extents`, and `tail` continues it. A missing or damaged run is a gap."""
        result = self.search_cached_pages(chain_key, extents, query, tail)
        if result.unreadable_run_id is None:
            return result
        table, runs = self._tables[chain_key, extents]
        if self._blobs.read_flags:
            # The thread refers to `runs`, so they stay open even if this request is cancelled.
            result, _ = await self._blobs.wait_for_disk(lambda: (search_runs(table + tail, query), runs))
        for run in runs:
            if run.info.id == result.unreadable_run_id:
                self._directories[chain_key].delete_damaged_run(run.path)
                self._tables.clear()
        return result

    def _resolve_extents(self, chain_key: str, extents: bytes) -> tuple[bytes, list[KeyRun]]:
        runs, used_runs, parts = self.get_runs(chain_key), {}, []
        for first_block, last_block, run_id in NAMED_EXTENT.iter_unpack(extents):
            if run_id in runs:
                used_runs[run_id] = runs[run_id]
                parts.append(runs[run_id].encode_extent(first_block, last_block))
            else:
                parts.append(encode_gap(first_block, last_block))
        if len(self._tables) >= MAX_RESOLVED_TABLES:
            self._tables.clear()
        table = self._tables[chain_key, extents] = b"".join(parts), list(used_runs.values())
        return table
