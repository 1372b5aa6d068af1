"""Time writes and reads of the replicated store alone, on a local cluster of three nodes.

    python benchmarks/object_store.py [--gigabytes 1] [--cores 0-3]

CPU time is that of this client and all storage processes. Small reads are compared with what was written.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import os
import random
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop
from backfill import parse_cores

from chainfill.metastore.manifest import ObjectBlob
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store.factory import open_object_store
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.waiting import wait_until

READ_COUNT = 300


async def measure_store(location, processes, total_bytes, writer_count):
    def get_cpu_seconds():
        return time.process_time() + sum(sum(process.cpu_times()[:2]) for process in processes)

    async def write_objects():
        for index in indexes:
            data = contents[index % len(contents)]
            blob = ObjectBlob(f"benchmark/0/{index}.parquet", len(data), compute_checksum(data))
            written.append((await objects.write_blob(blob, data), data))

    contents = [os.urandom(size) for size in range(5_000_000, 25_000_001, 5_000_000)]
    indexes, written = iter(range(int(total_bytes / statistics.mean(map(len, contents))))), []
    async with contextlib.aclosing(open_object_store(location)) as objects:
        start_time, start_cpu = time.monotonic(), get_cpu_seconds()
        await asyncio.gather(*(write_objects() for _ in range(writer_count)))
        gigabytes = sum(blob.size for blob, _ in written) / 1e9
        figures = {
            "write_megabytes_per_second": 1000 * gigabytes / (time.monotonic() - start_time),
            "write_cpu_seconds_per_gigabyte": (get_cpu_seconds() - start_cpu) / gigabytes,
        }
        latencies, start_cpu = [], get_cpu_seconds()
        for blob, data in random.choices(written, k=READ_COUNT):
            start = random.randrange(blob.size - 64_000)
            stop, start_time = start + random.randint(16_000, 64_000), time.monotonic()
            assert await objects.read_blob(blob, start, stop, bool) == data[start:stop]
            latencies.append(1000 * (time.monotonic() - start_time))
        figures["read_cpu_milliseconds"] = 1000 * (get_cpu_seconds() - start_cpu) / READ_COUNT
    percentiles = statistics.quantiles(latencies, n=100)
    return {**figures, "read_p50_milliseconds": percentiles[49], "read_p99_milliseconds": percentiles[98]}


async def measure_whole_reads(location, reader_count):
    """Over TLS, as from other machines. Every fourth read is cancelled, as one that loses to its hedge."""

    async def read_object(index):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None if index % 4 else random.uniform(0, 3)):
                return len(await objects.client.read_copy(node, random.choice(keys), 0, 5_000_000))
        return 0

    async with contextlib.aclosing(
        open_object_store(dataclasses.replace(location, socket_nodes=()))
    ) as objects:
        node = (await objects.membership.read_nodes(""))[0]
        keys = list((await objects.client.get_inventory(node, "benchmark")).keys)
        start_time = time.monotonic()
        sizes = await asyncio.gather(*map(read_object, range(reader_count)))
    return sum(sizes) / 1e6 / (time.monotonic() - start_time)


def read_peak_mebibytes(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gigabytes", type=float, default=1)
    parser.add_argument("--writers", type=int, default=4, help="objects in flight")
    parser.add_argument("--readers", type=int, default=16, help="reads of 5 MB from one node at once")
    parser.add_argument("--cores", type=parse_cores, default=[], help="pin the client and the servers")
    options = parser.parse_args()
    if options.cores:
        os.sched_setaffinity(0, options.cores)
    arguments = ["--stores-only"]
    with (
        tempfile.TemporaryDirectory() as directory,
        Simulator(Path(directory), "tiny") as simulator,
        Indexer(simulator.config_path, Path(directory), "cluster", arguments=arguments) as indexer,
    ):
        indexer.start(wait=False)
        wait_until(lambda: indexer.log_path.read_text().count(" is ready") == 3, "the storage nodes", 300)
        location = read_store_locations(indexer.data_directory).objects
        processes = [psutil.Process(entry["pid"]) for entry in indexer.list_processes("storage")]
        figures = uvloop.run(measure_store(location, processes, 1e9 * options.gigabytes, options.writers))
        figures["read_megabytes_per_second"] = uvloop.run(measure_whole_reads(location, options.readers))
        figures["peak_node_mebibytes"] = max(map(read_peak_mebibytes, processes))
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
