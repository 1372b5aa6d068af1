"""The supervisor's end of the fork server."""

import asyncio
import contextlib
import dataclasses
import logging
import os
import pickle
import signal
import subprocess
import sys
from multiprocessing.connection import Connection
from typing import TYPE_CHECKING, Any

from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.settings import ProcessSettings
from chainfill.supervisor.fork_launcher import launch_fork_server
from chainfill.supervisor.fork_protocol import (
    ConfigAccepted,
    ConfigRejected,
    Initialize,
    ProcessExited,
    ProcessNotStarted,
    ProcessStarted,
    StartProcess,
)
from chainfill.supervisor.processes import stop_process
from chainfill.supervisor.topology import ProcessRole

if TYPE_CHECKING:
    from chainfill.model.config.model import Config

logger = logging.getLogger(__name__)

START_ATTEMPT_COUNT = 3


class ForkServerExitedError(ChainfillError):
    def __init__(self) -> None:
        super().__init__("The fork server exited")


class ForkedProcess:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.exit_code: asyncio.Future[int] = asyncio.get_running_loop().create_future()

    async def wait(self) -> int:
        return await asyncio.shield(self.exit_code)

    def send_signal(self, signal_number: int, /) -> None:
        if not self.exit_code.done():
            os.kill(self.pid, signal_number)


class _ServerProcess:
    def __init__(self, process: subprocess.Popen[bytes]) -> None:
        self.pid = process.pid
        self.send_signal = process.send_signal
        self._process = process

    async def wait(self) -> int:
        return await asyncio.to_thread(self._process.wait)


class ForkClient:
    """Starts the fork server, and a new one if it dies."""

    def __init__(self, options: Initialize) -> None:
        self._options = options
        self._lock = asyncio.Lock()
        self._server: _ServerProcess | None = None
        self._connection: Connection | None = None
        self._relay: asyncio.Task[None] | None = None
        self._initialization: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._requests: dict[str, asyncio.Future[ForkedProcess]] = {}
        self._processes: dict[int, ForkedProcess] = {}

    @property
    def config(self) -> "Config":
        """The node's config file, as the fork server has loaded it in `connect`."""
        assert self._options.pickled_config is not None
        config: Config = pickle.loads(self._options.pickled_config)
        return config

    async def connect(self) -> Connection:
        """Return once the fork server has accepted the config. Raises `ChainfillError` if it has not."""
        for _ in range(START_ATTEMPT_COUNT - 1):
            with contextlib.suppress(ForkServerExitedError):
                return await self._connect_once()
        return await self._connect_once()

    async def _connect_once(self) -> Connection:
        async with self._lock:
            if self._connection is None:
                await self._start_server()
                await self._initialization
            if self._connection is None:
                raise ForkServerExitedError
            return self._connection

    async def start_process(self, role: ProcessRole, settings: ProcessSettings) -> ForkedProcess:
        connection = await self.connect()
        connection.send(StartProcess(role, settings))
        self._requests[settings.name] = asyncio.get_running_loop().create_future()
        return await self._requests[settings.name]

    async def close(self) -> None:
        self._disconnect()
        if self._server is not None:
            await stop_process(self._server, timeout=1.0)
        if self._relay is not None:
            self._relay.cancel()

    async def _start_server(self) -> None:
        loop = asyncio.get_running_loop()
        if self._server is not None:
            await stop_process(self._server, timeout=1.0)
        process, socket = launch_fork_server()
        self._server = _ServerProcess(process)
        if process.stderr is not None:
            reader = asyncio.StreamReader(limit=1 << 24)
            await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), process.stderr)
            self._relay = spawn_task(_relay_lines(reader), FaultBoundary("The log of the fork server"))
        self._connection = connection = Connection(socket.detach())
        self._initialization = loop.create_future()
        loop.add_reader(connection.fileno(), self._receive_message, connection)
        with contextlib.suppress(OSError):  # The reader notices a server that has exited.
            connection.send((self._options, dict(os.environ)))

    def _receive_message(self, connection: Connection) -> None:
        try:
            message = connection.recv()
        except (EOFError, OSError):
            self._disconnect()
            return
        match message:
            case ConfigAccepted(pickled_config):
                self._options = dataclasses.replace(self._options, pickled_config=pickled_config)
                if not self._initialization.done():
                    self._initialization.set_result(None)
            case ConfigRejected(text):
                self._disconnect(ChainfillError(text))
            case ProcessStarted(name, pid):
                self._processes[pid] = ForkedProcess(pid)
                if not (request := self._requests.pop(name)).done():
                    request.set_result(self._processes[pid])
            case ProcessNotStarted(name, text):
                if not (request := self._requests.pop(name)).done():
                    request.set_exception(ChainfillError(text))
            case ProcessExited(pid, exit_code):
                self._processes.pop(pid).exit_code.set_result(exit_code)

    def _disconnect(self, error: ChainfillError | None = None) -> None:
        if self._connection is None:
            return
        asyncio.get_running_loop().remove_reader(self._connection.fileno())
        self._connection.close()
        self._connection = None
        futures: list[asyncio.Future[Any]] = [self._initialization, *self._requests.values()]
        for future in futures:
            if not future.done():
                future.set_exception(error or ForkServerExitedError())
        for process in self._processes.values():
            with contextlib.suppress(ProcessLookupError):
                process.send_signal(signal.SIGKILL)
            process.exit_code.set_result(-signal.SIGKILL)
        self._requests.clear()
        self._processes.clear()


async def _relay_lines(stream: asyncio.StreamReader) -> None:
    async for line in stream:
        sys.stderr.write(line.decode(errors="replace"))
