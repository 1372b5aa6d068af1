"""A connection to a confined process, whose memory it limits and whose CPU time it charges to the client."""

import asyncio
import os
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

import psutil

from chainfill.query.errors import InvalidRequestError, UnavailableError
from chainfill.query.readers.frames import Buffer, read_frame, write_frame
from chainfill.query.sql.messages import MEMORY_LIMIT_MESSAGE, Limits
from chainfill.query.sql.sandbox.launcher import SANDBOX_MODULE
from chainfill.runtime.fairness.accounts import charge_cpu

START_TIMEOUT_SECONDS = 120.0
POLL_INTERVAL_SECONDS = 0.05
MEMORY_OVERHEAD_MIB = 1536
"""For libraries and scan buffers, which DuckDB's own limit does not count."""
MAX_FRAME_BYTES = 1 << 30
MAX_NICENESS = 19
SEND_BUFFER_BYTES = 1 << 20
"""A batch fits, so that sending it takes no switch between the two processes."""


class SandboxConnection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, pid: int) -> None:
        self._reader = reader
        self._writer = writer
        self._process = psutil.Process(pid)
        if SANDBOX_MODULE not in self._process.cmdline():
            raise ConnectionError(f"pid {pid} is not a confined process")
        self._start_cpu_seconds = self._charged_cpu_seconds = sum(self._process.cpu_times()[:2])
        self._checked_cpu_seconds = self._start_cpu_seconds
        self.has_exceeded_memory = False

    async def send_frame(self, *parts: Buffer) -> None:
        await write_frame(self._writer, *parts)

    async def receive_frame(self) -> bytes:
        return await read_frame(self._reader, MAX_FRAME_BYTES)

    def charge_cpu_time(self) -> None:
        cpu_seconds = sum(self._process.cpu_times()[:2])
        charge_cpu(cpu_seconds - self._charged_cpu_seconds)
        self._charged_cpu_seconds = cpu_seconds

    def has_worked(self) -> bool:
        """Tell whether the process has used CPU time since the last call, or waits for a core or a disk."""
        with suppress(psutil.Error):
            previous_seconds, self._checked_cpu_seconds = (
                self._checked_cpu_seconds,
                sum(self._process.cpu_times()[:2]),
            )
            return self._checked_cpu_seconds > previous_seconds or any(
                psutil.Process(thread.id).status() in (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP)
                for thread in self._process.threads()
            )
        return True  # A thread has just ended. If the process has, its connection is closed.

    async def monitor_process(self, limits: Limits, priority_cpu_seconds: float) -> None:
        with suppress(psutil.Error):
            while not self.has_exceeded_memory:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                self.charge_cpu_time()
                if self._charged_cpu_seconds - self._start_cpu_seconds > priority_cpu_seconds:
                    self._lower_priority()
                    priority_cpu_seconds = float("inf")
                memory = self._process.memory_info()
                # Mapped libraries are resident too, but the kernel can reclaim them.
                memory_mib = (memory.rss - memory.shared) >> 20
                self.has_exceeded_memory = memory_mib > limits.memory_mib + MEMORY_OVERHEAD_MIB
            self._process.kill()

    def _lower_priority(self) -> None:
        for thread in self._process.threads():
            with suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, thread.id, MAX_NICENESS)
                # A niceness alone lets the thread finish its time slice when another process wakes.
                os.sched_setscheduler(thread.id, os.SCHED_IDLE, os.sched_param(0))


@asynccontextmanager
async def connect_sandbox(
    connect: Callable[[], socket.socket],
    limits: Limits,
    priority_cpu_seconds: float = float("inf"),
    *,
    requires_confinement: bool,
) -> AsyncIterator[SandboxConnection]:
    """Leaving early ends the process. It gets the lowest priority once it has used `priority_cpu_seconds`."""
    connection = None
    try:
        client = await asyncio.to_thread(connect)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
        reader, writer = await asyncio.open_unix_connection(sock=client, limit=1 << 20)
        try:
            async with asyncio.timeout(START_TIMEOUT_SECONDS):
                pid, is_confined = map(int, (await read_frame(reader, 16)).split())
            if requires_confinement and not is_confined:
                raise UnavailableError(
                    "SQL is disabled, because the server cannot confine it. "
                    "Its operator must install libseccomp and restart the node."
                )
            connection = SandboxConnection(reader, writer, pid)
            monitor = asyncio.create_task(connection.monitor_process(limits, priority_cpu_seconds))
            try:
                yield connection
            finally:
                monitor.cancel()
                with suppress(psutil.Error):
                    connection.charge_cpu_time()
        finally:
            writer.transport.abort()
    except (OSError, EOFError, psutil.Error) as error:
        if connection is not None and connection.has_exceeded_memory:
            raise InvalidRequestError(MEMORY_LIMIT_MESSAGE) from None
        raise UnavailableError("The SQL process stopped. The server's log may have the cause.") from error
