"""A reader process, and both sides of its protocol: a pickled task, a pickled outcome, then the bytes."""

import asyncio
import itertools
import pickle
import socket
import struct
import time
from contextlib import aclosing, suppress

import pyarrow as pa

from chainfill.metastore.snapshot import Snapshot
from chainfill.query.bulk.dispatcher import WorkerChannel
from chainfill.query.bulk.frames import receive_frame, send_frame
from chainfill.query.bulk.tasks import Partition, ScanTask
from chainfill.query.errors import MissingTimestampsError
from chainfill.query.positions import Position, get_position
from chainfill.query.scan.scanner import Scanner
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import ProcessSettings
from chainfill.storage import BlobStore, ObjectStore

INDEX_REFRESH_SECONDS = 1.0
MAX_DOWNLOADS = 4
"""With hundreds of reads in flight from all readers together, Garage's own RPCs time out."""
MAX_OVERSIZE_FACTOR = 2
"""A partition ends early at this multiple of the encoder's `partition_bytes`."""
REPLY_TIMEOUT_SECONDS = 300
TRANSFER_TIMEOUT_SECONDS = 30.0
"""A paused client holds a reader no longer than this."""


class PartitionReader:
    def __init__(self, blobs: BlobStore) -> None:
        self._scanner = Scanner(blobs)
        self._next_refresh_times: dict[str, float] = {}

    async def read_partition(self, task: ScanTask) -> Partition:
        self._refresh_index(task.snapshot)
        encoder = task.encoder
        batches = []
        byte_count = 0
        positions: tuple[Position, Position] | None = None
        is_complete = False
        try:
            async with aclosing(
                self._scanner.scan(task.snapshot, task.event_filter, task.scan_range)
            ) as scan:
                async for logs in scan:
                    batches.append(encoder.convert_logs(logs, task.finalized_block))
                    byte_count += batches[-1].nbytes
                    first_position = positions[0] if positions else get_position(logs, 0)
                    positions = first_position, get_position(logs, len(logs) - 1)
                    if byte_count >= MAX_OVERSIZE_FACTOR * encoder.partition_bytes:
                        break
                else:
                    is_complete = True
        except MissingTimestampsError:
            if positions is None:
                raise
        remainder = None
        if positions is not None and not is_complete:
            remainder = task.scan_range._replace(after=positions[1]).narrow_blocks()
        return Partition(encoder.serialize_batches(batches), positions, byte_count, remainder)

    def _refresh_index(self, snapshot: Snapshot) -> None:
        if time.monotonic() > self._next_refresh_times.get(snapshot.definition.key, 0):
            self._scanner.get_index(snapshot).refresh()
            self._next_refresh_times[snapshot.definition.key] = time.monotonic() + INDEX_REFRESH_SECONDS


def request_partition(connection: socket.socket, task: ScanTask) -> Partition:
    # `settimeout` would make the socket non-blocking, and a frame would take many system calls.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", REPLY_TIMEOUT_SECONDS, 0))
    send_frame(connection, pickle.dumps(task))
    outcome = pickle.loads(receive_frame(connection))
    if isinstance(outcome, Exception):
        raise outcome
    sizes, *fields = outcome
    content = receive_frame(connection)
    bounds = itertools.pairwise(itertools.accumulate(sizes, initial=0))
    return Partition([content[start:stop] for start, stop in bounds], *fields)


async def _answer_request(connection: socket.socket, reader: PartitionReader) -> None:
    connection.settimeout(TRANSFER_TIMEOUT_SECONDS)
    task = pickle.loads(receive_frame(connection))
    try:
        buffers, *fields = await reader.read_partition(task)
    except (ChainfillError, pa.ArrowException) as error:
        send_frame(connection, pickle.dumps(error))
    else:
        send_frame(connection, pickle.dumps((list(map(len, buffers)), *fields)))
        send_frame(connection, *buffers)


async def _answer_requests(settings: ProcessSettings, channel: WorkerChannel) -> None:
    objects = ObjectStore.open(settings.objects)
    reader = PartitionReader(
        BlobStore(objects, settings.cache_directory, settings.cache_bytes, MAX_DOWNLOADS, serves_scans=True)
    )
    while True:
        # The event loop keeps running between requests, for the downloads that fill the cache.
        connection = await asyncio.to_thread(channel.receive_connection)
        with connection, suppress(EOFError, ConnectionError, TimeoutError):
            await _answer_request(connection, reader)
        channel.report_idle()


def serve_partitions(settings: ProcessSettings, channel: WorkerChannel) -> None:
    asyncio.run(_answer_requests(settings, channel))
