"""Load a real coordinator and etcd with SIMULATED workers and the metadata of 20 billion events.

The workers speak the real protocol, but fetch nothing: their records name event objects that are empty files.
The child lists are real objects. They first fill most of the store at once, and then take a permit for each
call at a fixed pace while the leader's CPU time is measured. Last, the leader is paused to time a failover.

    python benchmarks/coordinator.py --workers 1000 --calls-per-second 2000
"""

import argparse
import asyncio
import math
import multiprocessing
import signal
import tempfile
import time
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.coordinators import read_table
from chainfill.metastore.manifest import ManifestEntry, ObjectBlob, RecordKind, RowCount
from chainfill.metastore.object_keys import build_object_key
from chainfill.metastore.operations import FetchContext
from chainfill.metastore.replica import ChainReplica
from chainfill.model.matching import Children
from chainfill.protocol import (
    AssignTask,
    ChainUpdate,
    CommitRequest,
    Heartbeat,
    Hello,
    JoinChain,
    LoadedChildren,
    TaskFinished,
    TaskStatus,
)
from chainfill.rpc.endpoints.findings import AdmissionReport, HistoryReport
from chainfill.rpc.endpoints.permits import ExchangeReport, PermitRequest, ProbeReport, QueryShape
from chainfill.runtime.tls import ClusterTls
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.record_builder import create_id, list_fingerprints
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.waiting import wait_until
from chainfill.worker.coordinator_client import LeaderLink
from chainfill.worker.tasks.sinks import SEGMENT_AGE_SECONDS

BLOCK_COUNT = 200_000_000
EVENTS_PER_BLOCK = 168
CHILD_COUNT = 2_000_000
BLOCKS_PER_CALL = 56
BLOCKS_PER_RECORD = 1_600
FILLED_BLOCK_COUNT = 120_000_000
CALLS_PER_TASK = 48
RAMP_SECONDS = 15
TASKS_PER_WORKER = 3
PROCESS_COUNT = 8
ETCD_THREADS = {"GOMAXPROCS": "4"}
"""As under `chainfill node`."""
CHAIN_KEY = "sim-424242"
READER_ROLES = ("api", "index")


class SimulatedWorker:
    def __init__(self, name, store, tls_context, blobs, directories, call_seconds, call_counts):
        """`directories` are those of the storage nodes' copies, by disk id."""
        self.directories = directories
        self.name, self.blobs, self.call_seconds, self.call_counts = name, blobs, call_seconds, call_counts
        self.link = LeaderLink(store, tls_context, Hello(name, "simulated"), self)
        self.definition = self.namespace = None
        self.tasks, self.frontiers = {}, {}

    async def prepare_joins(self, _chain_keys):
        pass

    def build_join(self, offer):
        tasks = [task for task, _ in self.tasks.values()]
        return JoinChain(offer.chain, offer.run_id, tasks, LoadedChildren(0, self.frontiers)), []

    def leave_chain(self, _chain_key):
        pass

    def build_heartbeat(self):
        return Heartbeat(TASKS_PER_WORKER, None)

    def handle_message(self, message):
        if isinstance(message, ChainUpdate):
            self.definition = self.definition or message.definitions[0]
            self.namespace = message.object_namespace
            for record in message.child_records[-1:]:
                self.frontiers.update((source, record.last_block) for source in record.sources if source)
        elif isinstance(message, AssignTask):
            self.tasks[message.task.id] = (message.task, asyncio.create_task(self.run_task(message.task)))

    async def send_heartbeats(self):
        while True:
            self.link.send_heartbeats()
            await asyncio.sleep(0.5)

    async def run_task(self, task):
        step = BLOCKS_PER_RECORD if task.event_mask else BLOCKS_PER_RECORD * 100
        if task.event_mask and task.first_block > FILLED_BLOCK_COUNT:
            step = min(step, BLOCKS_PER_CALL * math.ceil(SEGMENT_AGE_SECONDS / self.call_seconds))
            # The leader sized the task by the filling. Its statuses give the rest back.
            last_block = min(task.last_block, task.first_block + CALLS_PER_TASK * BLOCKS_PER_CALL - 1)
            task = msgspec.structs.replace(task, last_block=last_block)
            self.tasks[task.id] = (task, asyncio.current_task())
            self.link.send(TaskStatus(task.id, task.first_block, last_block))
        for first_block in range(task.first_block, task.last_block + 1, step):
            last_block = min(first_block + step - 1, task.last_block)
            if task.event_mask and task.first_block > FILLED_BLOCK_COUNT:
                for block_number in range(first_block, last_block, BLOCKS_PER_CALL):
                    await self.make_call(task, block_number)
            elif task.event_mask:
                self.link.send_later(
                    TaskStatus(task.id, last_block, task.last_block, 1, 0, 48 / (20 * step), 1, b"")
                )
            record = await self.build_record(task, first_block, last_block)
            await self.link.request_commit(
                CommitRequest(
                    task.chain,
                    task.id,
                    FetchContext(task.definition_version, task.branch_epoch, last_block),
                    record,
                )
            )
        del self.tasks[task.id]
        self.link.send(TaskFinished(task.id))

    async def make_call(self, task, block_number):
        query = QueryShape(block_number, block_number + BLOCKS_PER_CALL, 0)
        request = PermitRequest("sim", block_number, last_block=query.last_block)
        while (permit := await self.link.acquire(request)).probe_from_block is not None:
            history, epoch = HistoryReport(admitted_through=0), permit.limits.admission.epoch
            self.link.report(
                ProbeReport("sim", 0, observations=(AdmissionReport(history=history, epoch=epoch),))
            )
        await asyncio.sleep(self.call_seconds * np.random.uniform(0.5, 1.5))
        self.link.report(
            ExchangeReport("sim", 0, permit.permit_id, call_count=1, latency=0.1, query=query, log_count=9500)
        )
        self.link.send_later(
            TaskStatus(task.id, block_number, task.last_block, 1, 0, 1 / BLOCKS_PER_CALL, 1, b"")
        )
        self.call_counts[0] += 1

    async def build_record(self, task, first_block, last_block):
        record_id, block_count = create_id(), last_block - first_block + 1
        mask, children = task.event_mask or task.child_mask, None
        if not task.event_mask:
            count = round(block_count * CHILD_COUNT / BLOCK_COUNT)
            addresses = np.random.default_rng().integers(0, 256, (count, 20), np.uint8)
            data = Children(addresses, np.full(count, first_block), np.ones(count, np.uint8)).to_bytes()
            children = await self.blobs.put_bytes(
                build_object_key(self.namespace, 0, record_id, "children"), data
            )
        key = build_object_key(self.namespace, 0, record_id, "parquet")
        for directory in self.directories.values():
            (directory / key).parent.mkdir(parents=True, exist_ok=True)
            (directory / key).touch()
        row_count = block_count * EVENTS_PER_BLOCK // 6
        return ManifestEntry(
            record_id,
            RecordKind.EVENTS if task.event_mask else RecordKind.CHILDREN,
            first_block,
            last_block,
            bytes(32),
            list_fingerprints(self.definition, mask),
            ObjectBlob(key, 14_000_000, 1 << 63, 9_000, 1 << 63, disk_ids=tuple(self.directories)),
            children,
            tuple(RowCount(last_block, 1 << index, row_count) for index in range(6)),
            first_timestamp=1_700_000_000,
            last_timestamp=1_700_000_000,
        )


async def run_workers(data_directory, names, call_seconds, call_counts):
    locations = read_store_locations(data_directory)
    tls_context = ClusterTls(next(data_directory.glob("**/runtime"))).create_client_context()
    blobs = BlobStore(open_object_store(locations.objects), data_directory / "benchmark-cache", 1 << 28)
    nodes = await blobs.objects.membership.read_nodes("")
    directories = {node.disk_id: data_directory / node.name / "storage" / "segments" for node in nodes}
    async with asyncio.TaskGroup() as group:
        for name in names:
            store = await open_metadata_store(locations.metadata)
            worker = SimulatedWorker(name, store, tls_context, blobs, directories, call_seconds, call_counts)
            group.create_task(worker.link.run())
            group.create_task(worker.send_heartbeats())
            await asyncio.sleep(0.02)


def run_worker_process(*arguments):
    uvloop.run(run_workers(*arguments))


async def measure_leader(indexer, counters, seconds):
    async with await open_metadata_store(read_store_locations(indexer.data_directory).metadata) as store:
        replica = ChainReplica(store, CHAIN_KEY)

        def count_calls():
            return sum(counter[0] for counter in counters)

        while count_calls() < 10_000:
            await asyncio.sleep(1)
        await asyncio.sleep(RAMP_SECONDS)
        leader = (await read_table(store)).chains[CHAIN_KEY]
        process = psutil.Process(indexer.list_processes("coordinator", leader.node)[0]["pid"])
        start_time, start_cpu, start_calls = time.monotonic(), sum(process.cpu_times()[:2]), count_calls()
        await asyncio.sleep(seconds)
        elapsed = time.monotonic() - start_time
        print(f"calls per second:    {(count_calls() - start_calls) / elapsed:.0f}")
        print(f"leader CPU:          {(sum(process.cpu_times()[:2]) - start_cpu) / elapsed:.2f} cores")
        print(f"leader memory:       {process.memory_info().rss >> 20} MiB")
        print(f"leader term:         {(await read_table(store)).term}")

        start_time = time.monotonic()
        await replica.synchronize()
        print(f"cold load of state:  {time.monotonic() - start_time:.1f} s")
        state = replica.state
        event_count = state.get_snapshot(state.definition).saved_event_count
        print(f"records:             {len(state.records)} for {event_count / 1e9:.1f} billion events")
        sizes = [path.stat().st_size for path in indexer.data_directory.rglob("snap/db")]
        print(f"etcd database:       {max(sizes) >> 20} MiB")

        process.suspend()
        start_time = time.monotonic()
        await asyncio.sleep(0.5)
        await replica.synchronize()
        record_count = len(replica.state.records)
        while len(replica.state.records) == record_count:
            await replica.log.wait_for_entries(replica.state.sequence, 0.1)
            await replica.synchronize()
        print(f"failover to commit:  {time.monotonic() - start_time:.1f} s")
        process.resume()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--calls-per-second", type=float, default=2000, help="of all workers together")
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    call_seconds = options.workers * TASKS_PER_WORKER / options.calls_per_second
    settings = {"chain.block_count": BLOCK_COUNT, "chain.event_count": 1000, "chain.block_time": 0}
    context = multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as directory,
        Simulator(Path(directory), "small", settings) as simulator,
        Indexer(
            simulator.config_path, Path(directory), "cluster", worker_count=0, environment=ETCD_THREADS
        ).start() as indexer,
    ):
        # They would find the event objects damaged and ask for their repair.
        for role in READER_ROLES:
            wait_until(partial(indexer.list_processes, role), f"the {role} processes")
            indexer.signal_processes(role, signal_number=signal.SIGSTOP)
        counters = [context.RawArray("q", 1) for _ in range(PROCESS_COUNT)]
        names = [f"worker{index}" for index in range(options.workers)]
        for index, counter in enumerate(counters):
            arguments = (indexer.data_directory, names[index::PROCESS_COUNT], call_seconds, counter)
            context.Process(target=run_worker_process, args=arguments, daemon=True).start()
        try:
            asyncio.run(asyncio.wait_for(measure_leader(indexer, counters, options.seconds), 400))
        finally:
            for child in multiprocessing.active_children():
                child.kill()
            for role in READER_ROLES:
                indexer.signal_processes(role)


if __name__ == "__main__":
    main()
