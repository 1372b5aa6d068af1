"""Latency of the scans behind the API, on one core and without HTTP.

    python benchmarks/lookups.py DIRECTORY [--events 100000000] [--seed N]

Writes the first events of the simulator's `full` chain into DIRECTORY, unless they are there, merges
their indexes and times each kind of lookup. Keys are drawn from random rows, which favours busy pools
and wallets, and uniformly from the distinct values. Whole histories are checked against the simulator.
"""

import argparse
import asyncio
import secrets
import shutil
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import lru_cache, partial
from itertools import pairwise
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import numpy as np
from simulated_logs import SimulatedLogs

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import AddRecord, BlockId, ManifestEntry, RecordKind, RowCount, SetBase
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.query.filters import build_event_filter
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.holders.shard_placement import ALL_INDEX_SHARDS
from chainfill.query.positions import ScanRange
from chainfill.query.scan.scanner import Scanner
from chainfill.query.shard_index.builder import IndexBuilder, NodeIndexes
from chainfill.query.warm_up import warm_up
from chainfill.settings import DirectoryLocation, ObjectStoreLocation
from chainfill.storage import BlobStore, SegmentWriter
from chainfill.storage.object_store.factory import open_object_store

SEGMENT_ROWS = 250_000
BLOCKS_PER_TASK = 50_000
CACHE_BYTES = 64 << 30
PAGE_SIZE = 100
CHECKED_KEY_COUNT = 16

Query = tuple[dict[str, Any], ScanRange]


@lru_cache
def open_source(seed: int) -> SimulatedLogs:
    return SimulatedLogs(seed, "full")


async def write_blocks(location: ObjectStoreLocation, seed: int, first_block: int) -> list[ManifestEntry]:
    source = open_source(seed)
    blobs = BlobStore(open_object_store(location), Path(), 0)
    fingerprints = tuple(entry.fingerprint for entry in source.definition.sources)
    last_block = first_block + BLOCKS_PER_TASK - 1
    records: list[ManifestEntry] = []
    writer = SegmentWriter()

    async def add_record(record_last_block: int) -> None:
        start = records[-1].last_block + 1 if records else first_block
        key = f"{source.definition.key}/0/{start}.parquet"
        blob = await blobs.put_segment(key, writer.finish()) if writer.row_count else None
        counts = (RowCount(record_last_block, 1, writer.row_count),)
        records.append(
            ManifestEntry(
                key, RecordKind.EVENTS, start, record_last_block, b"", fingerprints, blob, None, counts
            )
        )

    for logs in source.iterate_batches(first_block, last_block):
        if writer.row_count >= SEGMENT_ROWS:
            await add_record(int(logs.block_number[0]) - 1)
            writer = SegmentWriter()
        writer.append(logs)
    await add_record(last_block)
    return records


def run_write_task(location: ObjectStoreLocation, seed: int, first_block: int) -> list[ManifestEntry]:
    return asyncio.run(write_blocks(location, seed, first_block))


def write_store(
    location: ObjectStoreLocation, seed: int, event_count: int, process_count: int
) -> list[ManifestEntry]:
    records: list[ManifestEntry] = []
    with ProcessPoolExecutor(process_count) as executor:
        while sum(record.row_count for record in records) < event_count:
            start = records[-1].last_block + 1 if records else 0
            starts = range(start, start + process_count * BLOCKS_PER_TASK, BLOCKS_PER_TASK)
            for task_records in executor.map(partial(run_write_task, location, seed), starts):
                records += task_records
    return records


def build_snapshot(source: SimulatedLogs, records: Sequence[ManifestEntry]) -> Snapshot:
    state = ChainState()
    last_block = records[-1].last_block
    discovery = ManifestEntry("discovery", RecordKind.CHILDREN, 0, last_block, b"", records[0].sources)
    state.apply(1, [SetBase(BlockId(last_block, b"")), AddRecord(discovery), *map(AddRecord, records)])
    return state.get_snapshot(source.definition)


def sample_logs(source: SimulatedLogs, records: Sequence[ManifestEntry], random: Random) -> LogBatch:
    sampled = random.choices(records, [record.row_count for record in records], k=40)
    blocks = [
        (random.randint(record.first_block, record.last_block), record.last_block) for record in sampled
    ]
    batches = (next(source.iterate_batches(*bounds), LogBatch.empty()) for bounds in blocks)
    return LogBatch.concatenate(list(batches))


def format_values(column: Any) -> list[str]:
    return ["0x" + row.tobytes().hex() for row in column]


def define_queries(
    source: SimulatedLogs, sample: LogBatch, last_block: int, random: Random
) -> dict[str, Callable[[], Query]]:
    swap = next(
        event for entry in source.definition.sources for event in entry.events if event.name == "Swap"
    )
    is_swap = (sample.topics[:, 0] == np.frombuffer(swap.topic0, np.uint8)).all(axis=1)
    pools, hashes = format_values(sample.address), format_values(sample.transaction_hash)
    wallets = format_values(sample.topics[is_swap, 2, 12:])
    distinct_pools, distinct_wallets = sorted(set(pools)), sorted(set(wallets))
    latest = ScanRange(0, last_block, descending=True)

    def draw_history() -> ScanRange:
        return ScanRange(random.randrange(last_block), last_block)

    return {
        "latest events": lambda: ({}, latest),
        "page anywhere in history": lambda: ({}, draw_history()),
        "transaction hash": lambda: ({"transaction_hashes": [random.choice(hashes)]}, latest),
        "missing transaction hash": lambda: (
            {"transaction_hashes": ["0x" + random.randbytes(32).hex()]},
            latest,
        ),
        "pool by activity, latest": lambda: ({"addresses": [random.choice(pools)]}, latest),
        "pool by activity, history": lambda: ({"addresses": [random.choice(pools)]}, draw_history()),
        "uniform pool, latest": lambda: ({"addresses": [random.choice(distinct_pools)]}, latest),
        "uniform pool and event": lambda: (
            {"addresses": [random.choice(distinct_pools)], "events": ["Swap"]},
            latest,
        ),
        "polling a pool": lambda: (
            {"addresses": [random.choice(pools)]},
            ScanRange(last_block - 5, last_block),
        ),
        "wallet by activity": lambda: ({"arguments": {"to": [random.choice(wallets)]}}, latest),
        "uniform wallet": lambda: ({"arguments": {"to": [random.choice(distinct_wallets)]}}, latest),
        "wallet, not indexed in the ABI": lambda: ({"arguments": {"user": [random.choice(wallets)]}}, latest),
        "rare event": lambda: ({"events": ["PoolCreated"]}, draw_history()),
    }


async def time_queries(
    scanner: Scanner, snapshot: Snapshot, name: str, draw_query: Callable[[], Query], count: int
) -> None:
    durations, row_count, short_page_count = [], 0, 0
    start_cpu = time.process_time()
    for _ in range(count):
        options, scan_range = draw_query()
        start = time.perf_counter()
        event_filter = build_event_filter(snapshot.definition, **options)
        logs, resume = await scanner.read_page(snapshot, event_filter, scan_range, PAGE_SIZE)
        durations.append(1000 * (time.perf_counter() - start))
        short_page_count += len(logs) < PAGE_SIZE and resume is not None
        row_count += len(logs)
    cpu_ms = 1000 * (time.process_time() - start_cpu) / count
    p50, p99 = np.percentile(durations, [50, 99])
    print(
        f"{name:32} p50 {p50:6.2f} ms  p99 {p99:6.2f} ms  CPU {cpu_ms:5.2f} ms  {row_count / count:5.1f} rows"
        + (f"  {short_page_count} pages cut by the scan budget" if short_page_count else "")
    )


def find_expected_rows(seed: int, addresses: Sequence[bytes], first_block: int, stop_block: int) -> LogBatch:
    batches = open_source(seed).iterate_batches(first_block, stop_block - 1)
    values = np.array(addresses, "S20")
    return LogBatch.concatenate(
        [logs.take(np.isin(logs.address.view("S20")[:, 0], values)) for logs in batches]
    )


async def check_histories(
    scanner: Scanner, snapshot: Snapshot, seed: int, addresses: Sequence[bytes], process_count: int
) -> None:
    assert snapshot.watermark is not None
    bounds = np.linspace(0, snapshot.watermark + 1, 8 * process_count + 1, dtype=int).tolist()
    with ProcessPoolExecutor(process_count) as executor:
        futures = [executor.submit(find_expected_rows, seed, addresses, *pair) for pair in pairwise(bounds)]
        expected = LogBatch.concatenate([future.result() for future in futures])
    event_filter = build_event_filter(
        snapshot.definition, addresses=["0x" + value.hex() for value in addresses]
    )
    batches = [logs async for logs in scanner.scan(snapshot, event_filter, ScanRange(0, snapshot.watermark))]
    assert LogBatch.concatenate(batches) == expected
    print(f"The {len(expected)} events of {len(addresses)} pools equal the simulator's")


async def measure_scan(scanner: Scanner, snapshot: Snapshot, last_block: int) -> None:
    start, row_count = time.process_time(), 0
    async for logs in scanner.scan(
        snapshot, build_event_filter(snapshot.definition), ScanRange(0, last_block, True)
    ):
        row_count += len(logs)
        if row_count > 10_000_000:
            break
    print(f"Full scan: {row_count / (time.process_time() - start) / 1e6:.1f} million rows per CPU-second")


async def measure_merge(scanner: Scanner, snapshot: Snapshot) -> None:
    start, start_cpu = time.perf_counter(), time.process_time()
    node = NodeIndexes(LookupClient(scanner.reader, None), "node", ALL_INDEX_SHARDS)
    builder = IndexBuilder(node, snapshot.definition.key, ALL_INDEX_SHARDS, lambda: snapshot)
    while await builder.add_segments() or await builder.merge_runs(is_idle=True):
        pass
    scanner.refresh_indexes()
    print(
        f"Shard index: {len(builder.runs)} runs in {time.perf_counter() - start:.1f} s, per event "
        f"{(time.process_time() - start_cpu) / snapshot.saved_event_count * 1e9:.0f} ns of CPU "
        f"and {sum(run.size for run in builder.runs.values()) / snapshot.saved_event_count:.1f} bytes"
    )


async def measure_store(
    location: ObjectStoreLocation, seed: int, records: Sequence[ManifestEntry], arguments: argparse.Namespace
) -> None:
    source, random = open_source(seed), Random()
    snapshot, last_block = build_snapshot(source, records), records[-1].last_block
    size = sum(blob.size for record in records for blob in record.blobs)
    print(
        f"seed {seed}: {snapshot.saved_event_count} events in {len(records)} segments, "
        f"{size / snapshot.saved_event_count:.1f} bytes per event"
    )
    cache_directory = arguments.directory / "cache"
    shutil.rmtree(cache_directory, ignore_errors=True)
    scanner = Scanner(BlobStore(open_object_store(location), cache_directory, CACHE_BYTES))
    sample = sample_logs(source, records, random)
    queries = define_queries(source, sample, last_block, random)
    await time_queries(
        scanner, snapshot, "missing hash, before merging", queries["missing transaction hash"], 3
    )
    await measure_merge(scanner, snapshot)
    for name, draw_query in queries.items():
        await time_queries(scanner, snapshot, name, draw_query, arguments.lookups)
    await measure_scan(scanner, snapshot, last_block)
    addresses = random.sample(np.unique(sample.address.view("V20")).tolist(), CHECKED_KEY_COUNT)
    await check_histories(scanner, snapshot, seed, addresses, arguments.processes)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--events", type=int, default=100_000_000)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1 << 30))
    parser.add_argument("--lookups", type=int, default=500, help="of each kind")
    parser.add_argument("--processes", type=int, default=8, help="that write the store and check results")
    arguments = parser.parse_args()
    warm_up()
    location = DirectoryLocation(arguments.directory / "objects")
    manifest_path = arguments.directory / "records.msgpack"
    if not manifest_path.exists():
        records = write_store(location, arguments.seed, arguments.events, arguments.processes)
        manifest_path.write_bytes(msgspec.msgpack.encode((arguments.seed, records)))
    seed, records = msgspec.msgpack.decode(manifest_path.read_bytes(), type=tuple[int, list[ManifestEntry]])
    asyncio.run(measure_store(location, seed, records, arguments))


if __name__ == "__main__":
    main()
