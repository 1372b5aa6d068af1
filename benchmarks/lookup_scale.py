"""CPU time of the scans behind the API, as the numbers of segments and of holders grow.

    python benchmarks/lookup_scale.py [--segments 1000 100000] [--holders 12 150] [--seed N]

The segments are small, and all have the same number of events. The server has no segment and no cache. Its
holders are real lookup services behind TLS, in one other process, which share one directory of segments and
one index of all shards. The index of a single holder's shards is built from their slices too, and timed.
Each kind of lookup is timed before and after the indexes exist, and every answer is checked.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import resource
import secrets
import shutil
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import uvloop
from lookups import build_snapshot, open_source

from chainfill.metastore.manifest import ManifestEntry, RecordKind, RowCount
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.model.logs import LogBatch
from chainfill.query.filters import build_event_filter
from chainfill.query.holders import lookup_client
from chainfill.query.holders.directory import HolderDirectory
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.holders.shard_placement import ALL_INDEX_SHARDS, list_shard_holders
from chainfill.query.positions import ScanRange
from chainfill.query.scan.scanner import Scanner
from chainfill.query.shard_index.builder import IndexBuilder, NodeIndexes
from chainfill.query.warm_up import warm_up
from chainfill.runtime.heap import Heap
from chainfill.settings import DirectoryLocation, ProcessSettings
from chainfill.storage import BlobStore, SegmentWriter
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.reader import SegmentReader
from chainfill.storage_node.lookup_service import RUN_REFRESH_SECONDS, LookupService
from chainfill.supervisor.certificates import write_certificates
from chainfill.supervisor.plans import CommonOptions, plan_embedded

SEGMENT_ROWS = 16
PAGE_ROWS = 20
COPY_COUNT = 3


def create_settings(directory, name):
    (plan,) = plan_embedded(CommonOptions(directory, 8080, 1, 1, "127.0.0.1", None)).nodes
    write_certificates(plan)
    location = DirectoryLocation(directory / f"{name}-objects")
    return ProcessSettings(
        name, name, plan.stores.metadata, location, 1, directory / name, directory, plan.tls
    )


def open_blobs(settings, cache_bytes):
    return BlobStore(open_object_store(settings.objects), settings.cache_directory, cache_bytes)


async def write_segments(settings, source, count):
    """Return the records and all of their logs."""
    blobs, records, parts = open_blobs(settings, 0), [], []
    fingerprints = tuple(entry.fingerprint for entry in source.definition.sources)
    for logs in source.iterate_batches(0, source.last_block):
        start = 0
        while start + SEGMENT_ROWS <= len(logs):
            last_block = int(logs.block_number[start + SEGMENT_ROWS - 1])
            stop = int(logs.block_number.searchsorted(last_block, "right"))
            parts.append(logs.slice(start, stop))
            (writer := SegmentWriter()).append(parts[-1])
            key, first_block = (
                f"chain/{len(records) // 1000}/{last_block}",
                records[-1].last_block + 1 if records else 0,
            )
            blob, counts = (
                await blobs.put_segment(key, writer.finish()),
                (RowCount(last_block, 1, stop - start),),
            )
            records.append(
                ManifestEntry(
                    key, RecordKind.EVENTS, first_block, last_block, b"", fingerprints, blob, None, counts
                )
            )
            if len(records) == count:
                return records, LogBatch.concatenate(parts)
            start = stop
    raise ValueError(f"the chain has fewer than {count} segments")


def serve_holders(settings, count, connection):
    async def serve():
        objects = open_object_store(settings.objects)
        services = [LookupService(settings, objects) for _ in range(count)]
        async with contextlib.AsyncExitStack() as stack:
            connection.send([await stack.enter_async_context(service.serve()) for service in services])
            await asyncio.to_thread(connection.recv)

    warm_up()
    Heap()
    uvloop.run(serve())


class Benchmark:
    def __init__(self, snapshot, logs, scanner, holder_process_id):
        self._snapshot, self._logs, self._scanner = snapshot, logs, scanner
        self._holder_clock = ~holder_process_id << 3 | 2
        self._random = Random()
        self._addresses = logs.address.view("V20")[:, 0]
        self._hashes = logs.transaction_hash.view("V32")[:, 0]

    def read_cpu_seconds(self):
        return np.array([time.process_time(), time.clock_gettime(self._holder_clock)])

    def _draw_query(self, kind):
        """Return the filter's options, the range, and the rows of the whole answer."""
        row, last_block = self._random.randrange(len(self._logs)), self._snapshot.watermark
        if kind in ("hash", "absent hash"):
            value = self._hashes[row] if kind == "hash" else np.void(self._random.randbytes(32))
            options = {"transaction_hashes": [f"0x{value.tobytes().hex()}"]}
            return options, ScanRange(0, last_block), np.flatnonzero(self._hashes == value)
        rows = np.flatnonzero(self._addresses == self._addresses[row])
        options = {"addresses": [f"0x{self._addresses[row].tobytes().hex()}"]}
        if kind == "latest of a pool":
            return options, ScanRange(0, last_block, True), rows[::-1]
        first_block = int(self._logs.block_number[row])
        return options, ScanRange(first_block, last_block), rows[self._logs.block_number[rows] >= first_block]

    async def time_lookups(self, label, count):
        for kind in ("absent hash", "hash", "latest of a pool", "history of a pool"):
            queries, pages = [self._draw_query(kind) for _ in range(count)], []
            before = self.read_cpu_seconds()
            for options, scan_range, _ in queries:
                event_filter = build_event_filter(self._snapshot.definition, **options)
                pages.append(
                    await self._scanner.read_page(self._snapshot, event_filter, scan_range, PAGE_ROWS)
                )
            server_ms, holder_ms = 1000 * (self.read_cpu_seconds() - before) / count
            short_count = 0
            for (logs, resume), (*_, rows) in zip(pages, queries, strict=True):
                short_count += len(logs) < PAGE_ROWS and resume is not None
                assert logs == self._logs.take(rows if resume is None else rows[: len(logs)])
            if label:
                print(
                    f"  {label}, {kind}: server {server_ms:.2f} ms, holders {holder_ms:.2f} ms"
                    + (f", {short_count} of {count} pages cut by the budget" if short_count else "")
                )


async def build_index(client, name, shards, snapshot):
    builder = IndexBuilder(
        NodeIndexes(client, name, shards), snapshot.definition.key, shards, lambda: snapshot
    )
    while await builder.add_segments() or await builder.merge_runs(is_idle=True):
        pass
    assert len(builder.segments) == len(snapshot.get_records(RecordKind.EVENTS))
    client.close()


async def measure_cluster(directory, source, records, logs, holder_count, lookup_count):
    holder_settings, settings = create_settings(directory, "holder"), create_settings(directory, "server")
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    process = context.Process(
        target=serve_holders, args=(holder_settings, holder_count, child_connection), daemon=True
    )
    process.start()
    nodes = [
        StorageNode(
            f"holder{index}",
            "127.0.0.1:0",
            index,
            f"zone{index % COPY_COUNT}",
            lookup_port=port,
            core_count=1,
        )
        for index, port in enumerate(connection.recv())
    ]
    random, replace_fields = Random(), msgspec.structs.replace
    records = [
        replace_fields(
            item,
            logs=replace_fields(item.logs, disk_ids=tuple(random.sample(range(holder_count), COPY_COUNT))),
        )
        for item in records
    ]
    snapshot, blobs = build_snapshot(source, records), open_blobs(settings, 0)
    blobs.objects.get_local_path = lambda key: None
    holders = HolderDirectory(settings, blobs.objects)
    holders.set_nodes(nodes)
    scanner = Scanner(blobs, holders)
    benchmark = Benchmark(snapshot, logs.slice_blocks(0, records[-1].last_block), scanner, process.pid)
    print(f"{len(records)} segments, {holder_count} holders")
    await benchmark.time_lookups("", 1)
    await benchmark.time_lookups("no index", 2)

    shards, before = (
        bytes("holder0" in names for names in list_shard_holders(nodes)),
        benchmark.read_cpu_seconds(),
    )
    builder_blobs = BlobStore(blobs.objects, directory / "builder", 1 << 40)
    await build_index(LookupClient(SegmentReader(builder_blobs), holders), "holder0", shards, snapshot)
    builder_us, holder_us = 1e6 * (benchmark.read_cpu_seconds() - before) / len(records)
    print(
        f"  building {shards.count(1)} shards: builder {builder_us:.0f}, holders {holder_us:.0f} us a segment"
    )
    reader = SegmentReader(open_blobs(holder_settings, 1 << 40))
    await build_index(LookupClient(reader, None), "all", ALL_INDEX_SHARDS, snapshot)
    await asyncio.sleep(2 * RUN_REFRESH_SECONDS)
    await benchmark.time_lookups("", lookup_count)
    await benchmark.time_lookups("indexed", lookup_count)

    start_time, event_filter = (
        time.process_time(),
        build_event_filter(snapshot.definition, addresses=["0x" + "11" * 20]),
    )
    for count in range(1, 11):
        partitions = {key: items[:-count] or items for key, items in snapshot.partitions.items()}
        await scanner.read_page(
            replace(snapshot, partitions=partitions), event_filter, ScanRange(0, snapshot.watermark), 1
        )
    print(f"  first lookup after a commit: server {100 * (time.process_time() - start_time):.2f} ms")
    scanner.close()
    connection.send(None)
    process.join()
    for name in ("holder", "builder"):
        shutil.rmtree(directory / name)


async def run_benchmark(options, directory):
    source = open_source(options.seed)
    records, logs = await write_segments(create_settings(directory, "holder"), source, max(options.segments))
    print(f"seed {options.seed}: {len(logs) / len(records):.0f} events a segment")
    Heap()
    for segment_count in options.segments:
        for holder_count in options.holders:
            await measure_cluster(
                directory, source, records[:segment_count], logs, holder_count, options.lookups
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--segments", type=int, nargs="+", default=[1000, 100_000])
    parser.add_argument("--holders", type=int, nargs="+", default=[12, 150])
    parser.add_argument("--lookups", type=int, default=200, help="of each kind")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1 << 30), help="default: a fresh one")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    lookup_client.MIN_HEDGE_SECONDS = 60  # The holders take turns on one core.
    warm_up()
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(options, Path(directory)))


if __name__ == "__main__":
    main()
