"""Sends a query and its snapshots to an engine process, and enforces the limits on time and memory."""

import asyncio
import contextlib
import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace

import msgspec
import psutil

from chainfill.model.config.model import ApiConfig
from chainfill.query.bulk.frames import read_frame, write_frame
from chainfill.query.bulk.launcher import BulkLauncher
from chainfill.query.bulk.sockets import Role
from chainfill.query.bulk.tasks import narrow_snapshot
from chainfill.query.errors import InvalidRequestError, UnavailableError
from chainfill.query.sql import messages

START_TIMEOUT_SECONDS = 120.0
"""The first start on a machine compiles kernels."""
MEMORY_POLL_SECONDS = 0.05
MEMORY_OVERHEAD_MIB = 1536
"""For libraries and scan buffers, which DuckDB's own limit does not count."""
RECORDS_PER_MESSAGE = 256
"""Encoding this many records holds up the event loop for well under a millisecond."""

_reply_decoder = msgspec.msgpack.Decoder(messages.Reply)


async def call_engine(
    launcher: BulkLauncher, config: ApiConfig, requests: Iterable[messages.Request]
) -> messages.Reply:
    """Cancelling this closes the connection, which ends the query's process."""
    try:
        connection = await asyncio.to_thread(launcher.connect, Role.ENGINE)
        reader, writer = await asyncio.open_unix_connection(sock=connection, limit=1 << 20)
        with contextlib.closing(writer):
            async with asyncio.timeout(START_TIMEOUT_SECONDS):
                process = psutil.Process(int(await read_frame(reader)))
                for payload in map(msgspec.msgpack.encode, requests):
                    await write_frame(writer, payload)
                    await asyncio.sleep(0)
            reply: messages.Reply = _reply_decoder.decode(await _wait_for_reply(reader, process, config))
            return reply
    except (OSError, EOFError, psutil.Error) as error:
        raise UnavailableError("The SQL process stopped. The server's log may have the cause.") from error


def list_query_messages(query: str, chains: Sequence[messages.ChainInput]) -> Iterator[messages.Request]:
    inputs = []
    for chain in chains:
        snapshot = narrow_snapshot(chain.snapshot, 0, chain.last_block or 0)
        for key, records in snapshot.partitions.items():
            for start in range(0, len(records), RECORDS_PER_MESSAGE):
                chunk = records[start : start + RECORDS_PER_MESSAGE]
                yield messages.PartitionRecords(snapshot.definition.name, key, chunk)
        inputs.append(msgspec.structs.replace(chain, snapshot=replace(snapshot, partitions={})))
    yield messages.QueryRequest(query, inputs)


async def _wait_for_reply(reader: asyncio.StreamReader, process: psutil.Process, config: ApiConfig) -> bytes:
    deadline = time.monotonic() + config.sql_timeout_seconds
    reply = asyncio.create_task(read_frame(reader))
    try:
        while not (await asyncio.wait([reply], timeout=MEMORY_POLL_SECONDS))[0]:
            if message := _find_exceeded_limit(process, config, deadline):
                process.kill()
                raise InvalidRequestError(message)
        return reply.result()
    finally:
        reply.cancel()


def _find_exceeded_limit(process: psutil.Process, config: ApiConfig, deadline: float) -> str | None:
    if time.monotonic() > deadline:
        return (
            f"The query exceeded its time limit, api.sql_timeout_seconds = {config.sql_timeout_seconds:g}. "
            "Filter on address, block_number or block_timestamp."
        )
    memory = process.memory_info()
    # Mapped libraries are resident too, but the kernel can reclaim them.
    if (memory.rss - memory.shared) >> 20 > config.sql_memory_mib + MEMORY_OVERHEAD_MIB:
        return messages.MEMORY_LIMIT_MESSAGE
    return None
