"""A reader process, which runs one task at a time."""

import asyncio
import socket
import ssl
import time
from contextlib import suppress
from typing import Any

import pyarrow as pa
import uvloop

from chainfill.query.bulk.dispatcher import WorkerChannel
from chainfill.query.bulk.task_connection import TaskConnection, TaskReply
from chainfill.query.bulk.tasks import HolderTask
from chainfill.query.scan.scanner import Scanner
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import ProcessSettings
from chainfill.storage import BlobStore, ObjectStore

INDEX_REFRESH_SECONDS = 1.0
TRANSFER_TIMEOUT_SECONDS = 30.0
"""A paused client holds a reader no longer than this."""


async def _run_task(connection: TaskConnection, scanner: Scanner) -> None:
    async with asyncio.timeout(TRANSFER_TIMEOUT_SECONDS):
        task: HolderTask[Any] = await connection.receive_message()
    start_time, result, error = time.process_time(), None, None
    try:
        result = await task.run(scanner)
    except (ChainfillError, pa.ArrowException) as raised:
        error = raised
    connection.send_message(TaskReply(result, error, time.process_time() - start_time))


async def answer_connection(client: socket.socket, scanner: Scanner, tls: ssl.SSLContext | None) -> None:
    """The client closes the connection when it has the reply, or earlier to cancel the task."""
    with suppress(EOFError, ConnectionError, ssl.SSLError, TimeoutError):
        async with asyncio.timeout(TRANSFER_TIMEOUT_SECONDS):
            transport, connection = await asyncio.get_running_loop().connect_accepted_socket(
                TaskConnection, client, ssl=tls
            )
        task = asyncio.create_task(_run_task(connection, scanner))
        try:
            await asyncio.wait([task, connection.closed], return_when=asyncio.FIRST_COMPLETED)
            if task.done():
                task.result()
                await asyncio.wait([connection.closed], timeout=TRANSFER_TIMEOUT_SECONDS)
        finally:
            transport.abort()
            task.cancel()
            await asyncio.wait([task])


async def _answer_requests(
    settings: ProcessSettings, channel: WorkerChannel, tls: ssl.SSLContext | None
) -> None:
    objects = ObjectStore.open(settings.objects)
    scanner = Scanner(BlobStore(objects, settings.cache_directory, settings.cache_bytes, serves_scans=True))
    next_refresh_time = 0.0
    while True:
        # The event loop keeps running between requests, for the downloads that fill the cache.
        client = await asyncio.to_thread(channel.receive_connection)
        if time.monotonic() > next_refresh_time:
            scanner.refresh_indexes()
            next_refresh_time = time.monotonic() + INDEX_REFRESH_SECONDS
        await answer_connection(client, scanner, tls)
        channel.report_idle()


def serve_partitions(
    settings: ProcessSettings, channel: WorkerChannel, tls: ssl.SSLContext | None = None
) -> None:
    uvloop.run(_answer_requests(settings, channel, tls))
