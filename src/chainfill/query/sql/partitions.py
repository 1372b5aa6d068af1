"""Reads partitions of a table in forked processes.

A scan makes many short kernel calls. On threads, the hand-overs of the GIL between those calls make
it slower than on one thread (journal/sql.md).
"""

import asyncio
import os
import pickle
import socket
import traceback
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import aclosing, suppress
from queue import SimpleQueue
from threading import Event
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from chainfill.errors import ChainfillError
from chainfill.metadata.chain_state import Snapshot
from chainfill.query.positions import ScanRange, get_position
from chainfill.query.scan import Scanner
from chainfill.query.sql.messages import FRAME_HEADER
from chainfill.query.sql.pushdown import Lookup
from chainfill.query.sql.tables import EventTable, TableDecoder
from chainfill.segments import BlobStore, ObjectStore
from chainfill.settings import ProcessSettings

MAX_PARTITION_BYTES = 16 << 20
"""A reader hands over its rows at this size, and the rest of its range is divided again."""


class PartitionTask(NamedTuple):
    query_number: int
    table: EventTable
    snapshot: Snapshot
    """Needs only the records in the lookup's range."""
    lookup: Lookup
    decoded_columns: list[str]
    predicate: pc.Expression | None
    columns: list[str]


class Partition(NamedTuple):
    batches: list[pa.RecordBatch]
    remainder: ScanRange | None


class PartitionReader:
    def __init__(self, settings: ProcessSettings) -> None:
        objects = ObjectStore.open(settings.objects)
        self._scanner = Scanner(BlobStore(objects, settings.cache_directory, settings.cache_bytes))
        self._query_numbers: dict[str, int] = {}

    async def read_partition(self, task: PartitionTask) -> Partition:
        snapshot, lookup = task.snapshot, task.lookup
        if self._query_numbers.get(task.table.chain) != task.query_number:
            self._query_numbers[task.table.chain] = task.query_number
            self._scanner.get_index(snapshot).refresh()
        decoder = TableDecoder(task.table, task.decoded_columns, use_bignum=True)
        finalized_block = -1 if snapshot.finalized_block is None else snapshot.finalized_block
        batches = []
        byte_count = 0
        async with aclosing(self._scanner.scan(snapshot, lookup.event_filter, lookup.scan_range)) as scan:
            async for logs in scan:
                batch = decoder.build_batch(logs, finalized_block)
                if task.predicate is not None and len(batch):
                    batch = batch.filter(task.predicate)
                if len(batch):
                    batches.append(batch.select(task.columns))
                    byte_count += batches[-1].get_total_buffer_size()
                if byte_count >= MAX_PARTITION_BYTES:
                    remainder = lookup.scan_range._replace(after=get_position(logs, len(logs) - 1))
                    return Partition(batches, remainder.narrow_blocks())
        return Partition(batches, None)


class ReaderPool:
    """Create it before any thread starts. The processes exit when this one does."""

    def __init__(self, settings: ProcessSettings, count: int, private_descriptors: list[int]) -> None:
        """The processes close `private_descriptors`, so that they don't keep those pipes open."""
        self.count = count
        self._idle: SimpleQueue[socket.socket] = SimpleQueue()
        descriptors = list(private_descriptors)
        for _ in range(count):
            parent_end, child_end = socket.socketpair()
            descriptors.append(parent_end.fileno())
            if os.fork() == 0:
                for descriptor in descriptors:
                    os.close(descriptor)
                _run_reader_process(settings, child_end)
            child_end.close()
            self._idle.put(parent_end)
        # Each thread waits in one system call per partition, so these do not contend for the GIL.
        self._executor = ThreadPoolExecutor(count, "partition")

    def submit(self, task: PartitionTask, has_ended: Event) -> Future[Partition]:
        return self._executor.submit(self._exchange, task, has_ended)

    def _exchange(self, task: PartitionTask, has_ended: Event) -> Partition:
        if has_ended.is_set():
            raise InterruptedError("the query has ended")
        connection = self._idle.get()
        try:
            _send_frame(connection, pickle.dumps(task))
            outcome = pickle.loads(_receive_frame(connection))
            stream = _receive_frame(connection)
        except (EOFError, OSError):
            # The API process reports the failure, and starts a whole new pool for the next query.
            os._exit(1)
        self._idle.put(connection)
        if isinstance(outcome, Exception):
            raise outcome
        return Partition(list(pa.ipc.open_stream(stream)) if stream.size else [], outcome)


def _run_reader_process(settings: ProcessSettings, connection: socket.socket) -> None:
    try:
        with suppress(EOFError, ConnectionError), asyncio.Runner() as runner:
            reader = PartitionReader(settings)
            while True:
                task = pickle.loads(_receive_frame(connection))
                outcome: ScanRange | Exception | None
                try:
                    batches, outcome = runner.get_loop().run_until_complete(reader.read_partition(task))
                except (ChainfillError, pa.ArrowException) as error:
                    batches, outcome = [], error
                _send_frame(connection, pickle.dumps(outcome))
                _send_batches(connection, batches)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _send_batches(connection: socket.socket, batches: list[pa.RecordBatch]) -> None:
    messages = [batches[0].schema.serialize(), *(batch.serialize() for batch in batches)] if batches else []
    _send_frame(connection, *messages)


def _send_frame(connection: socket.socket, *parts: bytes | pa.Buffer) -> None:
    for part in (FRAME_HEADER.pack(sum(map(len, parts))), *parts):
        connection.sendall(part)


def _receive_frame(connection: socket.socket) -> pa.Buffer:
    return _receive_exactly(connection, *FRAME_HEADER.unpack(_receive_exactly(connection, FRAME_HEADER.size)))


def _receive_exactly(connection: socket.socket, size: int) -> pa.Buffer:
    buffer = pa.allocate_buffer(size)
    view = memoryview(buffer)
    while view:
        if not (received_count := connection.recv_into(view, 0, socket.MSG_WAITALL)):
            raise EOFError
        view = view[received_count:]
    return buffer
