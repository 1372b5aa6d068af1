"""Searches the shard indexes for the keys of a scan: on this machine if it has them, or on their holders."""

import asyncio
import operator
from collections import defaultdict
from collections.abc import Callable, Sequence

import xxhash

from chainfill.metastore.snapshot import PartitionKey
from chainfill.query.holders.directory import Holder, HolderDirectory
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.segments.catalog import SegmentList
from chainfill.query.shard_index.local_indexes import LocalIndexes
from chainfill.storage import BlobStore
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.shard_index.search import IndexQuery, IndexResult, encode_pieces

MAX_QUERY_KEYS = 64
"""A key takes a few microseconds for each run, so a query is about a time slice."""
MAX_ACCEPTED_GAP = 7
"""If an index lacks more of the next segments, another one is asked."""


def compute_partition_id(key: PartitionKey) -> int:
    return xxhash.xxh3_64_intdigest("\n".join([str(key[0].value), *key[1]]).encode())


def _combine_bitmaps(combine: Callable[[int, int], int], left: bytes, right: bytes) -> bytes:
    return combine(int.from_bytes(left), int.from_bytes(right)).to_bytes(len(left))


def _unite_results(results: Sequence[IndexResult]) -> IndexResult:
    """They are for different keys of one clause."""
    start = max(result.start for result in results)
    stop = max(start, min(result.stop for result in results))
    bitmaps: dict[int, bytes] = {}
    for result in results:
        for position, bitmap in result.bitmaps.items():
            if start <= position < stop:
                bitmaps[position] = _combine_bitmaps(operator.or_, bitmaps.get(position, bitmap), bitmap)
    return IndexResult(start, stop, dict(sorted(bitmaps.items())))


def _intersect_results(results: Sequence[IndexResult]) -> IndexResult:
    """Return the one that covers the most segments, without the row groups that another clause excludes.

    Its last candidate stays, so that each search adds to the cost by which a page is limited.
    """
    best = max(results, key=lambda result: result.stop - result.start)
    for position in list(best.bitmaps)[:-1]:
        bitmap = best.bitmaps[position]
        for other in results:
            if other is not best and other.start <= position < other.stop:
                bitmap = _combine_bitmaps(operator.and_, bitmap, other.bitmaps.get(position, b""))
        if 1 in bitmap:
            best.bitmaps[position] = bitmap
        else:
            del best.bitmaps[position]
    return best


class IndexLookups:
    def __init__(self, blobs: BlobStore, client: LookupClient, directory: HolderDirectory | None) -> None:
        self.local_indexes = LocalIndexes(blobs)
        self._client = client
        self._directory = directory
        self._request_count = 0

    def get_holders(self, shard: int) -> tuple[Holder, ...]:
        return self._directory.get_shard_holders(shard) if self._directory else ()

    async def search_holders(
        self, chain_key: str, query: IndexQuery, best: IndexResult, segment_count: int
    ) -> IndexResult:
        """Improve on `best`. A shard's holders take turns, so that a failover finds it in the page cache."""
        self._request_count += 1
        holders = list(self.get_holders(query.shards[0]))
        turn = self._request_count % max(1, len(holders))
        holders = holders[turn:] + holders[:turn]
        while holders and best.start > min(MAX_ACCEPTED_GAP, segment_count - 1):
            result = await self._client.search_index(holders, chain_key, query)
            best = result if result is not None and result.start < best.start else best
            if best.start <= MAX_ACCEPTED_GAP:
                break
            holders = [holder for holder in holders if not holder.is_failing]
        return best


class PartitionSearcher:
    def __init__(self, lookups: IndexLookups, chain_key: str, partition_id: int) -> None:
        self._lookups = lookups
        self._chain_key = chain_key
        self._partition_id = partition_id

    async def search(
        self,
        segments: SegmentList,
        indexes: range,
        descending: bool,
        clauses: Sequence[Clause],
        min_group_count: int,
    ) -> IndexResult:
        """Search `segments` at the ascending, non-empty `indexes`. The result's `stop` is positive."""
        pieces = encode_pieces(segments.first_blocks, segments.digest_sums, indexes, descending)
        results = []
        for clause in clauses:
            queries = [
                IndexQuery(self._partition_id, keys, pieces, descending, min_group_count)
                for keys in self._divide_keys(clause.keys.tobytes())
            ]
            results.append(await self._search_keys(queries, len(indexes)))
        return results[0] if len(results) == 1 else _intersect_results(results)

    def _divide_keys(self, keys: bytes) -> list[bytes]:
        """The keys of each part have the same holders."""
        if len(keys) <= 4 * MAX_QUERY_KEYS and keys[3] == keys[-1]:
            return [keys]
        groups: defaultdict[frozenset[Holder], bytearray] = defaultdict(bytearray)
        for offset in range(0, len(keys), 4):
            groups[frozenset(self._lookups.get_holders(keys[offset + 3]))] += keys[offset : offset + 4]
        size = 4 * MAX_QUERY_KEYS
        return [
            bytes(part[start : start + size])
            for part in groups.values()
            for start in range(0, len(part), size)
        ]

    async def _search_keys(self, queries: Sequence[IndexQuery], segment_count: int) -> IndexResult:
        lookups = self._lookups
        results: list[IndexResult] = []
        for query in queries:
            if results:
                await asyncio.sleep(0)
            result = await lookups.local_indexes.search(self._chain_key, query)
            results.append(result or IndexResult(segment_count, segment_count, {}))
        if segment_count == 1:
            # A request would cost as much as the probe of the segment's own index that it may save.
            return _unite_results(results)
        searches = [
            lookups.search_holders(self._chain_key, query, result, segment_count)
            for query, result in zip(queries, results, strict=True)
        ]
        return await searches[0] if len(searches) == 1 else _unite_results(await gather_or_cancel(searches))
