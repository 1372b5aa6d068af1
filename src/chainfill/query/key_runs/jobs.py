"""Decides which shards a node holds, and which runs it builds, merges and deletes. No I/O and no clock."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence

import xxhash

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.query.key_runs.extents import Extent
from chainfill.storage.key_runs.layout import SHARD_COUNT, RunInfo

HOLDERS_PER_SHARD = 2
"""With one, the lookups of a failed node would overload the segments' holders."""
MIN_CHAIN_ROWS = 250_000
"""A smaller chain gets no runs. Its lookups read few segments."""
NEW_RUN_ROWS = 1 << 19
"""Building needs about 500 bytes of memory for each."""
NEW_RUN_OBJECT_BYTES = 128 << 20
MAX_MERGED_RUNS = 64
BUSY_MERGE_GROWTH = 12.0
IDLE_MERGE_GROWTH = 1.5
"""The inputs of a merge together are this many times as large as the largest. Each run costs a lookup two
reads, but while records are waiting, few large merges are cheaper."""
MIN_LIVE_SHARE = 0.5
"""A run is rewritten once fewer of its sources are still in use."""
MIN_SHARD_SHARE = 1 / 16
WINDOW_ROWS = 1 << 25
"""A holder reads every segment of its runs. One that keeps under `MIN_SHARD_SHARE` of the keys covers only
this many of the newest rows, which spreads the lookups of the newest segments over all nodes."""


def assign_shards(nodes: Iterable[StorageNode], name: str) -> bytes:
    """Return a byte per shard, which is 1 if the node `name` holds it.

    This is rendezvous hashing by name, so a new node takes shards from all others and moves no further ones.
    """
    nodes = [node for node in nodes if node.lookup_port and not node.is_draining]
    shards = bytearray(SHARD_COUNT)
    for shard in range(SHARD_COUNT):
        ranked = sorted(nodes, key=lambda node: xxhash.xxh3_64_intdigest(node.name.encode(), shard))
        domain_counts: Counter[str] = Counter()
        ranks = []
        for index, node in enumerate(ranked):
            ranks.append((domain_counts[node.failure_domain], index, node.name))
            domain_counts[node.failure_domain] += 1
        shards[shard] = any(holder == name for *_, holder in sorted(ranks)[:HOLDERS_PER_SHARD])
    return bytes(shards)


def has_shards(run: RunInfo, shards: bytes) -> bool:
    return not int.from_bytes(shards) & ~int.from_bytes(run.shards)


def select_covered_records(records: Sequence[ManifestEntry], shards: bytes) -> Sequence[ManifestEntry]:
    """Return those records of a partition for which a holder of `shards` should have runs."""
    if shards.count(1) >= MIN_SHARD_SHARE * SHARD_COUNT:
        return records
    start, row_count = len(records), 0
    while start and row_count < WINDOW_ROWS:
        start -= 1
        row_count += records[start].row_count
    return records[start:]


def choose_new_run(
    extents: Sequence[Extent], shards: bytes, min_block: int, skipped_checksums: Collection[int]
) -> list[ManifestEntry]:
    """Return the newest adjacent records from `min_block` on that are in no run, and that fill one."""
    max_row_count = NEW_RUN_ROWS * max(1, SHARD_COUNT // (2 * max(1, shards.count(1))))
    for extent in reversed(extents):
        chosen: list[ManifestEntry] = []
        row_count = size = 0
        for record in reversed(extent.records) if extent.run is None else ():
            blob = record.logs
            if isinstance(blob, ObjectBlob) and record.last_block >= min_block:
                if blob.checksum in skipped_checksums:
                    continue
                row_count, size = row_count + record.row_count, size + blob.size
                if chosen and (row_count > max_row_count or size > NEW_RUN_OBJECT_BYTES):
                    break
                chosen.append(record)
        if chosen:
            return chosen[::-1]
    return []


def choose_merge(extents: Sequence[Extent], max_size: float, is_busy: bool) -> list[Extent]:
    """Return the extents of the largest group of neighbouring runs that is worth merging."""
    runs = list({extent.run.id: extent.run for extent in extents if extent.run}.values())
    live_counts: Counter[int] = Counter()
    for extent in extents:
        live_counts[extent.run.id if extent.run else -1] += len(extent.records)
    growth = BUSY_MERGE_GROWTH if is_busy else IDLE_MERGE_GROWTH
    chosen = [run for run in runs if live_counts[run.id] < MIN_LIVE_SHARE * len(run.sources)][:1]
    for start in range(len(runs)):
        size = largest_size = 0
        for stop, run in enumerate(runs[start : start + MAX_MERGED_RUNS], start + 1):
            size, largest_size = size + run.size, max(largest_size, run.size)
            if size > max_size:
                break
            if size >= growth * largest_size and stop - start > len(chosen):
                chosen = runs[start:stop]
    run_ids = {run.id for run in chosen}
    return [extent for extent in extents if extent.run and extent.run.id in run_ids]


def list_needed_runs(
    runs: Collection[RunInfo], shards: bytes, extents: Iterable[Extent]
) -> dict[int, RunInfo]:
    """Return those of `extents` by id, and the runs with other shards that still have a missing record."""
    needed = {}
    missing_checksums = set()
    for extent in extents:
        if extent.run:
            needed[extent.run.id] = extent.run
        else:
            missing_checksums |= {
                item.logs.checksum for item in extent.records if isinstance(item.logs, ObjectBlob)
            }
    for run in runs:
        if not has_shards(run, shards) and any(item.checksum in missing_checksums for item in run.sources):
            needed[run.id] = run
    return needed
