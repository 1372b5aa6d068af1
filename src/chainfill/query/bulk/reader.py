"""A reader process, which runs one task at a time."""

import asyncio
import socket
import ssl
import time
from contextlib import suppress

import pyarrow as pa
import uvloop

from chainfill.query.holders.directory import HolderDirectory
from chainfill.query.readers.dispatcher import WorkerChannel
from chainfill.query.readers.task_connection import TaskConnection, TaskReply, TaskRequest
from chainfill.query.scan.scanner import Scanner
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.fairness.accounts import Account, current_account
from chainfill.settings import ProcessSettings
from chainfill.storage import BlobStore, ObjectStore
from chainfill.storage.object_store.factory import open_object_store

INDEX_REFRESH_SECONDS = 1.0
TRANSFER_TIMEOUT_SECONDS = 30.0
"""A paused client holds a reader no longer than this."""


class TaskRunner:
    def __init__(self, settings: ProcessSettings, objects: ObjectStore, tls: ssl.SSLContext | None) -> None:
        self._tls = tls
        self._holders = HolderDirectory(settings, objects)
        blobs = BlobStore(objects, settings.cache_directory, settings.cache_bytes, serves_scans=True)
        self.scanner = Scanner(blobs, self._holders)
        self._next_refresh_time = 0.0

    async def answer_connection(self, client: socket.socket) -> None:
        """The client closes the connection when it has the reply, or earlier to cancel the task."""
        with suppress(EOFError, ConnectionError, ssl.SSLError, TimeoutError):
            connection = TaskConnection()
            async with asyncio.timeout(TRANSFER_TIMEOUT_SECONDS):
                # With TLS, uvloop returns its own protocol here instead of `connection`.
                await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: connection, client, ssl=self._tls
                )
            task = asyncio.create_task(self._run_task(connection))
            try:
                await asyncio.wait([task, connection.closed], return_when=asyncio.FIRST_COMPLETED)
                if task.done():
                    task.result()
                    await asyncio.wait([connection.closed], timeout=TRANSFER_TIMEOUT_SECONDS)
            finally:
                connection.transport.abort()
                task.cancel()
                await asyncio.wait([task])

    async def _run_task(self, connection: TaskConnection) -> None:
        async with asyncio.timeout(TRANSFER_TIMEOUT_SECONDS):
            request: TaskRequest = await connection.receive_message()
        start_time, result, error = time.process_time(), None, None
        current_account.set(account := Account.from_ticket(request.ticket))
        self._holders.set_nodes(request.nodes)
        self._holders.get_disk_ids = lambda blob: request.disk_ids.get(blob.key, blob.disk_ids)
        if time.monotonic() > self._next_refresh_time:
            self.scanner.refresh_indexes()
            self._next_refresh_time = time.monotonic() + INDEX_REFRESH_SECONDS
        try:
            result = await request.task.run(self.scanner)
        except (ChainfillError, pa.ArrowException) as raised:
            error = raised
        account.charge(time.process_time() - start_time)
        connection.send_message(TaskReply(result, error, account.cpu_seconds))


async def _answer_requests(
    settings: ProcessSettings, channel: WorkerChannel, tls: ssl.SSLContext | None
) -> None:
    runner = TaskRunner(settings, open_object_store(settings.objects), tls)
    while True:
        # The event loop keeps running between requests, for the downloads that fill the cache.
        await runner.answer_connection(await asyncio.to_thread(channel.receive_connection))
        channel.report_idle()


def serve_partitions(
    settings: ProcessSettings, channel: WorkerChannel, tls: ssl.SSLContext | None = None
) -> None:
    channel.exit_with_dispatcher()
    uvloop.run(_answer_requests(settings, channel, tls))
