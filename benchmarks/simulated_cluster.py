"""The workers and storage nodes of benchmarks/coordinator.py, many to a process.

A worker speaks the real protocol, but fetches nothing: its records name event objects that are empty files.
The child lists are real objects, and the storage nodes are real.
"""

import asyncio
import contextlib
import os
import random
from dataclasses import replace

import numpy as np
from msgspec import structs

from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.manifest import ManifestEntry, ObjectBlob, RecordKind, RowCount
from chainfill.metastore.object_keys import build_object_key
from chainfill.metastore.operations import FetchContext
from chainfill.metastore.storage_nodes import MAX_MEMBERSHIP_AGE_SECONDS, list_storage_nodes
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.model.matching import Children
from chainfill.protocol import (
    AssignTask,
    AssignVerification,
    CancelTask,
    ChainUpdate,
    CommitRequest,
    Heartbeat,
    Hello,
    JoinChain,
    LoadedChildren,
    SplitTask,
    TaskFinished,
    TaskStatus,
    VerificationMethod,
    VerificationReport,
)
from chainfill.rpc.endpoints.findings import AdmissionReport, HistoryReport
from chainfill.rpc.endpoints.permits import (
    CallPurpose,
    ExchangeReport,
    PermitRequest,
    ProbeReport,
    QueryShape,
)
from chainfill.rpc.endpoints.scoped_permits import ScopedPermitSource
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store.replicated.placement import build_copysets
from chainfill.storage.record_builder import create_id, list_fingerprints
from chainfill.storage_node.service import run_storage_node
from chainfill.worker.coordinator_client import LeaderLink
from chainfill.worker.tasks.sinks import UPLOAD_BYTES
from chainfill.worker.tasks.verification.runner import BACKGROUND_REPORT_SECONDS

CHAIN_KEY = "sim-424242"
BLOCK_COUNT = 700_000_000
EVENT_COUNT = 20_000_000_000
CHILD_COUNT = 2_000_000
SOURCE_COUNT = 6
EVENTS_PER_CALL = 9_500
BLOCKS_PER_CALL = BLOCK_COUNT * EVENTS_PER_CALL // EVENT_COUNT
CALLS_PER_RECORD = 26
BLOCKS_PER_CHILD_RECORD = BLOCK_COUNT // 250
MAX_SEGMENT_BYTES = 20_000_000
MAX_KEPT_RECORDS = 4
"""Of a task that is split."""
TASKS_PER_WORKER = 3
ZONE_COUNT = 3


class SimulatedWorker:
    def __init__(self, name, store, settings, copysets, call_seconds, call_count):
        """While `call_seconds.value` is 0, tasks make no calls. Both values are in shared memory."""
        self._copysets, self._call_seconds, self._call_count = copysets, call_seconds, call_count
        self._directory = settings.scratch_directory
        hello = Hello(name, name.partition("/")[0])
        self.link = LeaderLink(store, settings.tls.create_client_context(), hello, self)
        self._definition = self._namespace = None
        self._split_ids = set()
        self._commit_slots = asyncio.Semaphore(UPLOAD_BYTES // MAX_SEGMENT_BYTES)
        self._tasks, self._runs, self._frontiers = {}, {}, {}

    async def prepare_joins(self, _chain_keys, _config_digests):
        pass

    def build_join(self, offer):
        tasks, children = list(self._tasks.values()), LoadedChildren(0, self._frontiers)
        return JoinChain(offer.chain, offer.run_id, tasks, children), []

    def leave_chain(self, _chain_key):
        for task_id in self._runs.keys() - self._tasks.keys():
            self._runs.pop(task_id).cancel()

    def build_heartbeat(self):
        return Heartbeat(TASKS_PER_WORKER, None)

    def handle_message(self, message):
        match message:
            case ChainUpdate():
                self._definition = self._definition or message.definitions[0]
                self._namespace = message.object_namespace
                for record in message.child_records[-1:]:
                    self._frontiers.update((source, record.last_block) for source in record.sources if source)
            case AssignTask(task) if not task.is_merge:
                self._tasks[task.id], self._runs[task.id] = task, asyncio.create_task(self._run_task(task))
            case AssignVerification(task):
                self._runs[task.id] = asyncio.create_task(self._run_verification(task))
            case SplitTask(task_id):
                self._split_ids.add(task_id)
            case CancelTask(task_id) if task_id in self._runs:
                self._tasks.pop(task_id, None)
                self._runs.pop(task_id).cancel()

    async def send_heartbeats(self):
        while True:
            self.link.send_heartbeats()
            await asyncio.sleep(0.5)

    def _finish_task(self, task):
        self._tasks.pop(task.id, None)
        del self._runs[task.id]
        self.link.send(TaskFinished(task.id))

    async def _run_task(self, task):
        step = BLOCKS_PER_CALL * CALLS_PER_RECORD if task.event_mask else BLOCKS_PER_CHILD_RECORD
        commits = []
        for first_block in range(task.first_block, task.last_block + 1, step):
            if first_block > task.last_block:
                break
            if task.id in self._split_ids and task.event_mask and task.last_block - first_block >= 2 * step:
                self._split_ids.remove(task.id)
                step_count = min(MAX_KEPT_RECORDS, (task.last_block - first_block) // step // 2)
                task = self._tasks[task.id] = structs.replace(
                    task, last_block=first_block + step_count * step - 1
                )
            last_block = min(first_block + step - 1, task.last_block)
            for number in range(first_block, last_block + 1, BLOCKS_PER_CALL) if task.event_mask else ():
                if self._call_seconds.value:
                    await self._make_call(self.link, PermitRequest("sim", number), number)
                    self._send_status(task, number)
            if task.event_mask:
                self._send_status(task, last_block + 1)
            await self._commit_slots.acquire()
            commits.append(asyncio.create_task(self._commit_record(task, first_block, last_block)))
            commits[-1].add_done_callback(lambda _: self._commit_slots.release())
        await asyncio.gather(*commits)
        self._finish_task(task)

    async def _commit_record(self, task, first_block, last_block):
        context = FetchContext(task.definition_version, task.branch_epoch, last_block)
        record = self._build_record(task, first_block, last_block)
        await self.link.request_commit(CommitRequest(task.chain, task.id, context, record))

    def _send_status(self, task, next_block):
        remaining_calls = (task.last_block + 1 - next_block) / BLOCKS_PER_CALL
        status = TaskStatus(
            task.id,
            next_block,
            task.last_block,
            remaining_calls,
            calls_per_block=1 / BLOCKS_PER_CALL,
            hint=b"",
            row_count=(next_block - task.first_block) * EVENT_COUNT // BLOCK_COUNT,
            scanned_block=next_block - 1,
        )
        (self.link.send_later if status.is_fetching else self.link.send)(status)

    async def _run_verification(self, task):
        is_recheck = task.method is VerificationMethod.RECHECK
        permits = ScopedPermitSource(self.link, CallPurpose.RECHECK, task.is_background)
        step, first_block = BLOCKS_PER_CALL if is_recheck else 1, task.first_block
        loop = asyncio.get_running_loop()
        report_time = loop.time() + BACKGROUND_REPORT_SECONDS
        for number in range(task.first_block, task.last_block + 1, step):
            await self._make_call(permits, PermitRequest("sim", number, 1, task.endpoint_index), number)
            last_block = min(number + step - 1, task.last_block)
            if loop.time() >= report_time or last_block == task.last_block:
                report = VerificationReport(create_id(), task.id, compared_blocks=(first_block, last_block))
                await self.link.send_report(report)
                first_block, report_time = last_block + 1, loop.time() + BACKGROUND_REPORT_SECONDS
        self._finish_task(task)

    async def _make_call(self, permits, request, block_number):
        while (permit := await permits.acquire(request)).probe_from_block is not None:
            history, epoch = HistoryReport(admitted_through=0), permit.limits.admission.epoch
            admission = AdmissionReport(history=history, epoch=epoch)
            permits.report(ProbeReport("sim", 0, observations=(admission,)))
        await asyncio.sleep(self._call_seconds.value * random.uniform(0.5, 1.5))
        query = QueryShape(block_number, block_number + BLOCKS_PER_CALL, 0)
        report = ExchangeReport("sim", 0, permit.permit_id, call_count=1, latency=0.1, query=query)
        report.log_count, report.served_ranges = EVENTS_PER_CALL, ((query.first_block, query.last_block),)
        permits.report(report)
        self._call_count.value += 1

    def _write_copies(self, name, suffix, data=b""):
        """Return the object's key and disk ids."""
        key, holders = build_object_key(self._namespace, 0, name, suffix), random.choice(self._copysets)
        for node in holders:
            write_file(f"{self._directory}/{node.name}/{key}", data)
        return key, tuple(node.disk_id for node in random.sample(holders, len(holders)))

    def _build_record(self, task, first_block, last_block):
        record_id, block_count, children = create_id(), last_block - first_block + 1, None
        if not task.event_mask:
            child_count = block_count * CHILD_COUNT // BLOCK_COUNT
            addresses = np.random.default_rng().integers(0, 256, (child_count, 20), np.uint8)
            data = Children(
                addresses, np.full(child_count, first_block), np.ones(child_count, np.uint8)
            ).to_bytes()
            key, disk_ids = self._write_copies(record_id, "children", data)
            children = ObjectBlob(key, len(data), compute_checksum(data), disk_ids=disk_ids)
        key, disk_ids = self._write_copies(record_id, "parquet")
        row_count = block_count * EVENT_COUNT // BLOCK_COUNT // SOURCE_COUNT
        checksums = [random.getrandbits(64) for _ in range(3)]
        size = random.randrange(MAX_SEGMENT_BYTES // 2, MAX_SEGMENT_BYTES)
        return ManifestEntry(
            record_id,
            RecordKind.EVENTS if task.event_mask else RecordKind.CHILDREN,
            first_block,
            last_block,
            b"",
            list_fingerprints(self._definition, task.event_mask or task.child_mask),
            ObjectBlob(key, size, checksums[0], 9_000, checksums[1], size * 9 // 10, disk_ids),
            children,
            tuple(
                RowCount(last_block, 1 << index, row_count + random.randint(0, row_count // 100))
                for index in range(SOURCE_COUNT)
            ),
            first_timestamp=1_000_000_000 + first_block,
            last_timestamp=1_000_000_000 + last_block,
            content_digest=checksums[2],
            child_digests=(1,) * SOURCE_COUNT if children else (),
        )


def write_file(path, data):
    if not os.path.isdir(directory := os.path.dirname(path)):
        os.makedirs(directory, exist_ok=True)
    with open(path, "wb", buffering=0) as file:
        file.write(data)


async def run_workers(settings, names, call_seconds, call_count):
    async with await open_metadata_store(settings.metadata) as store:
        copysets = build_copysets(tuple(await list_storage_nodes(store)), ZONE_COUNT)
    async with asyncio.TaskGroup() as group:
        for name in names:
            store = await open_metadata_store(settings.metadata)
            worker = SimulatedWorker(name, store, settings, copysets, call_seconds, call_count)
            group.create_task(worker.link.run())
            group.create_task(worker.send_heartbeats())
            group.create_task(read_membership(store))
            await worker.link.has_heartbeat.wait()


async def read_membership(store):
    """Load etcd like a worker that writes segments."""
    while True:
        await asyncio.sleep(MAX_MEMBERSHIP_AGE_SECONDS * random.uniform(1, 2))
        with contextlib.suppress(MetadataUnavailableError):
            await list_storage_nodes(store)


async def read_log(settings):
    """Load etcd like the index process of a storage node, without the memory of its state."""
    log, sequence = CommitLog(await open_metadata_store(settings.metadata), CHAIN_KEY), 0
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            tail = await log.read(sequence)
            sequence = max(sequence, tail.checkpoint_sequence, *(number for number, _ in tail.entries))
        await asyncio.sleep(random.uniform(0.5, 1.5))


async def run_storage_nodes(settings, indexes, log_reader_count):
    async with asyncio.TaskGroup() as group:
        for index in indexes:
            name = f"s{index}"
            location = replace(
                settings.objects,
                local_node=name,
                local_directory=settings.scratch_directory / name,
                zone=f"zone{index % ZONE_COUNT}",
            )
            group.create_task(run_storage_node(replace(settings, node=name, objects=location)))
            if index < log_reader_count:
                group.create_task(read_log(settings))
            await asyncio.sleep(0.02)
