"""Finds the rows of one key: those of the newest records in memory, and the others on one holder.

The holders tell which runs they have, and a request names the runs and their blocks. So a holder needs no
metadata, and an outdated listing costs only time.
"""

import asyncio
import contextlib
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import msgspec

from chainfill.metastore.manifest import InlineBlob, ManifestEntry, ObjectBlob
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.query.holders.directory import Holder, HolderDirectory
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.holders.scatter import HolderError
from chainfill.query.key_runs.extents import Extent, encode_extents, list_extents
from chainfill.query.key_runs.local_runs import LocalRuns
from chainfill.query.segments.catalog import find_overlap
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.storage import BlobStore
from chainfill.storage.key_runs.layout import SHARD_SHIFT, RunInfo
from chainfill.storage.key_runs.runs import MemoryRun
from chainfill.storage.key_runs.search import KeyQuery, KeyResult, search_runs

RECORDS_PER_MEMORY_RUN = 16
"""The records after the last such group have a run each."""
MAX_MISSING_SHARE = 0.02
"""A holder whose runs lack this much of the records of another's is asked after it."""
LISTING_TIMEOUT_SECONDS = 2.0
MAX_LISTINGS_PER_TURN = 16

Records = tuple[ManifestEntry, ...]
Listing = Mapping[str, Sequence[RunInfo]]
"""A holder's runs, by chain key."""


class _Coverage(NamedTuple):
    extents: bytes
    record_count: int
    """Of those in a run."""
    first_block: int
    """No run has an earlier one."""


class _Route(NamedTuple):
    """Where the rows of one shard are."""

    local_extents: bytes
    remote_extents: dict[Holder, bytes]
    """Empty if this node should read them. The most complete come first."""
    best_count: int
    """Of the holders that are about as complete as the first."""
    first_remote_block: int


class _Routes:
    """Of the stored `records`, for one version of this node's runs and of the listings."""

    def __init__(
        self,
        records: Records,
        local_runs: Sequence[RunInfo],
        remote_runs: Mapping[Holder, Sequence[RunInfo]],
        known_coverages: Mapping[tuple[int, ...], _Coverage],
    ) -> None:
        self._records = records
        self._local_runs = local_runs
        self._remote_runs = remote_runs
        self._holder_shards = [
            (holder, shards)
            for holder, runs in remote_runs.items()
            for shards in {run.shards for run in runs}
        ]
        self._routes: dict[int, _Route] = {}
        run_ids = {run.id for runs in (local_runs, *remote_runs.values()) for run in runs}
        self.coverages = {ids: item for ids, item in known_coverages.items() if run_ids.issuperset(ids)}
        """By the ids of their runs."""

    def get_route(self, shard: int) -> _Route:
        if shard not in self._routes:
            local = self._get_coverage(self._local_runs, shard)
            remote = [
                (holder, self._get_coverage(self._remote_runs[holder], shard))
                for holder in {holder: None for holder, shards in self._holder_shards if shards[shard]}
            ]
            remote = sorted(
                (item for item in remote if item[1].record_count), key=lambda item: -item[1].record_count
            )
            min_count = remote[0][1].record_count * (1 - MAX_MISSING_SHARE) if remote else 0.0
            if local.record_count and local.record_count >= min_count:
                remote = []
            self._routes[shard] = _Route(
                (self._get_coverage((), shard) if remote else local).extents,
                {holder: coverage.extents for holder, coverage in remote},
                sum(coverage.record_count >= min_count for _, coverage in remote),
                min((coverage.first_block for _, coverage in remote), default=0),
            )
        return self._routes[shard]

    def _get_coverage(self, runs: Sequence[RunInfo], shard: int) -> _Coverage:
        """The records before the first run are one gap, so the time does not grow with their number."""
        runs, records = [run for run in runs if run.shards[shard]], self._records
        if (run_ids := tuple(run.id for run in runs)) not in self.coverages:
            first_block = min((run.sources[0].first_block for run in runs), default=MAX_BLOCK)
            start = find_overlap(records, first_block, MAX_BLOCK).start
            extents = list_extents(records[start:], runs)
            record_count = sum(len(extent.records) for extent in extents if extent.run)
            if start:
                extents.insert(0, Extent(None, records[0].first_block, records[start - 1].last_block, []))
            self.coverages[run_ids] = _Coverage(encode_extents(extents), record_count, first_block)
        return self.coverages[run_ids]


class _Version(NamedTuple):
    """One version of a partition."""

    records: Records
    stored_records: Records
    """Through the last one whose logs are an object."""
    tail: bytes
    """The extents of the others."""
    memory_runs: dict[Records, MemoryRun]


class PartitionRuns:
    """Follows the versions of one partition."""

    def __init__(self, lookups: "KeyLookups", chain_key: str) -> None:
        self._lookups = lookups
        self._chain_key = chain_key
        self._version = _Version((), (), b"", {})
        self._routes = _Routes((), (), {}, {})
        self._route_inputs: tuple[object, object, object] = None, None, None
        self._request_count = 0

    async def load_version(self, records: Records) -> _Version:
        previous = self._version
        if previous.records is records:
            return previous
        stop = len(records)
        while stop and not isinstance(records[stop - 1].logs, ObjectBlob):
            stop -= 1
        stored_records = (
            previous.stored_records if previous.stored_records == records[:stop] else records[:stop]
        )
        inline = tuple(record for record in records[stop:] if record.logs is not None)
        grouped_count = len(inline) - len(inline) % RECORDS_PER_MEMORY_RUN
        groups = [
            inline[start : start + RECORDS_PER_MEMORY_RUN]
            for start in range(0, grouped_count, RECORDS_PER_MEMORY_RUN)
        ]
        runs, built_count = {}, 0
        for group in (*groups, *zip(inline[grouped_count:])):
            if (run := previous.memory_runs.get(group)) is None:
                # Concurrent lookups share the work through the previous version.
                run = previous.memory_runs[group] = MemoryRun(map(_decode_inline_logs, group))
                if (built_count := built_count + len(group)) >= RECORDS_PER_MEMORY_RUN:
                    built_count = 0
                    await asyncio.sleep(0)
            runs[group] = run
        tail = b"".join(
            run.encode_extent(group[0].first_block, group[-1].last_block) for group, run in runs.items()
        )
        self._version = _Version(records, stored_records, tail, runs)
        return self._version

    async def search(self, records: Records, query: KeyQuery) -> KeyResult:
        """The result may end early with a gap, for which the caller reads the segments."""
        version = self._version if self._version.records is records else await self.load_version(records)
        route = self._get_routes(version.stored_records).get_route(query.key >> SHARD_SHIFT)
        result = await self._lookups.local_runs.search(
            self._chain_key, route.local_extents, query, version.tail
        )
        if (
            result.gap is None
            or not route.remote_extents
            or result.gap[0] > version.stored_records[-1].last_block
        ):
            return result
        if result.gap[1] < route.first_remote_block:
            return result
        if result.gap[0] < route.first_remote_block and not query.descending:
            return result._replace(gap=(result.gap[0], route.first_remote_block - 1))
        stored = await self._search_holders(route, query, result)
        result = stored._replace(logs=LogBatch.concatenate([result.logs, stored.logs]))
        if query.descending or result.is_full or result.gap is not None:
            return result
        newest = search_runs(version.tail, _reduce_query(query, result, query.first_block, query.last_block))
        return newest._replace(logs=LogBatch.concatenate([result.logs, newest.logs]))

    async def _search_holders(self, route: _Route, query: KeyQuery, result: KeyResult) -> KeyResult:
        """The holders of a shard take turns, so that a failover finds it in the page cache."""
        assert result.gap is not None
        self._request_count += 1
        holders = list(route.remote_extents)
        holders.insert(0, holders.pop(self._request_count % route.best_count))
        query = _reduce_query(query, result, *result.gap)
        return await self._lookups.client.search_runs(holders, self._chain_key, route.remote_extents, query)

    def _get_routes(self, records: Records) -> _Routes:
        local_runs, listings = self._lookups.local_runs.get_runs(self._chain_key), self._lookups.listings
        inputs = self._route_inputs
        if inputs[0] is not records or inputs[1] is not local_runs or inputs[2] is not listings:
            self._route_inputs = records, local_runs, listings
            remote_runs = {holder: listing.get(self._chain_key, ()) for holder, listing in listings.items()}
            known_coverages = self._routes.coverages if inputs[0] is records else {}
            self._routes = _Routes(
                records, [run.info for run in local_runs.values()], remote_runs, known_coverages
            )
        return self._routes


def _decode_inline_logs(record: ManifestEntry) -> LogBatch:
    assert isinstance(record.logs, InlineBlob)
    return LogBatch.from_bytes(record.logs.data).slice_blocks(record.first_block, record.last_block)


def _reduce_query(query: KeyQuery, result: KeyResult, first_block: int, last_block: int) -> KeyQuery:
    row_count = query.max_row_count - len(result.logs)
    return msgspec.structs.replace(
        query, first_block=first_block, last_block=last_block, max_row_count=row_count
    )


class KeyLookups:
    def __init__(
        self, blobs: BlobStore, client: LookupClient, directory: HolderDirectory | None, node: str | None
    ) -> None:
        self.client = client
        self.local_runs = LocalRuns(blobs, node)
        self.listings: dict[Holder, Listing] = {}
        """The dictionary is replaced, never changed."""
        self._directory = directory
        self._boundary = FaultBoundary("A request for a holder's key runs")
        self._listing_requests: dict[Holder, asyncio.Task[None]] = {}

    def close(self) -> None:
        self.local_runs.close()
        for request in self._listing_requests.values():
            request.cancel()

    def request_listings(
        self, chain_keys: Collection[str], turn: int = 0, turn_count: int = 1
    ) -> list[asyncio.Task[None]]:
        """Ask holders for their runs of `chain_keys`, unless the last such request is unanswered.

        Each holder is asked once in `turn_count` consecutive turns, or less often in a large cluster.
        """
        holders = self._directory.list_all_holders() if self._directory and chain_keys else []
        if not self.listings.keys() <= set(holders):
            self.listings = {holder: self.listings[holder] for holder in holders if holder in self.listings}
        turn_count = max(turn_count, -(-len(holders) // MAX_LISTINGS_PER_TURN))
        for holder in holders[turn % turn_count :: turn_count]:
            if holder not in self._listing_requests:
                self._listing_requests[holder] = spawn_task(
                    self._update_listing(holder, chain_keys), self._boundary
                )
        return list(self._listing_requests.values())

    async def _update_listing(self, holder: Holder, chain_keys: Collection[str]) -> None:
        """A holder that does not answer keeps its listing. Hedges and probes route around it."""
        known = self.listings.get(holder, {})
        try:
            with contextlib.suppress(HolderError, TimeoutError):
                async with asyncio.timeout(LISTING_TIMEOUT_SECONDS):
                    listing = await self.client.list_runs(
                        holder, {key: known.get(key, ()) for key in chain_keys}
                    )
                if listing != known:
                    self.listings = {**self.listings, holder: listing}
        finally:
            del self._listing_requests[holder]
