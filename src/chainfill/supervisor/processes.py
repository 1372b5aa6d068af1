"""Keeps child processes running, and lists them in `processes.json`."""

import asyncio
import contextlib
import logging
import os
import signal
import subprocess
import time
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

import msgspec

from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.files import create_directory, write_file
from chainfill.runtime.parent_exit import exit_with_parent
from chainfill.supervisor.topology import ProcessRole

logger = logging.getLogger(__name__)

MIN_RESTART_DELAY_SECONDS = 0.1
MAX_RESTART_DELAY_SECONDS = 2.0
STABLE_LIFETIME_SECONDS = 10.0
STOP_TIMEOUT_SECONDS = 3.0
KILL_TIMEOUT_SECONDS = 2.0
"""No exit is reported while the fork server is paused, or the process is blocked on a hung disk."""
MAX_LOG_BYTES = 16 << 20


class Process(Protocol):
    @property
    def pid(self) -> int: ...

    async def wait(self) -> int: ...

    def send_signal(self, signal: int, /) -> None: ...


@dataclass(frozen=True)
class ProcessSpec:
    name: str
    role: ProcessRole
    node: str
    data_directory: Path | None
    start: Callable[[], Awaitable[Process]]
    monitor: Callable[[], Coroutine[Any, Any, None]] | None = None
    """Runs beside each process, and is cancelled when that exits."""
    log_path: Path | None = None
    stop_timeout_seconds: float = STOP_TIMEOUT_SECONDS
    wait_until_obsolete: Callable[[], Awaitable[None]] | None = None
    """When it returns, the process is stopped for good."""
    start_delay_seconds: float = 0.0
    """Before the first start only."""


class ProcessRegistry:
    def __init__(self, directory: Path) -> None:
        self._path = directory / "processes.json"
        self._entries: dict[str, dict[str, object]] = {}
        self._retry: asyncio.TimerHandle | None = None
        self._write()

    def add(self, spec: ProcessSpec, pid: int) -> None:
        directory = spec.data_directory and str(spec.data_directory)
        self._entries[spec.name] = {
            "name": spec.name,
            "role": spec.role,
            "node": spec.node,
            "pid": pid,
            "data_directory": directory,
        }
        self._write()

    def remove(self, spec: ProcessSpec) -> None:
        del self._entries[spec.name]
        self._write()

    def _write(self) -> None:
        if self._retry is not None:
            self._retry.cancel()
        content = msgspec.json.encode([entry for _, entry in sorted(self._entries.items())])
        try:
            write_file(self._path, msgspec.json.format(content), is_durable=False)
            self._retry = None
        except OSError as error:
            if self._retry is None:
                logger.error("Cannot write %s: %s", self._path, error)
            self._retry = asyncio.get_running_loop().call_later(1.0, self._write)


def get_server_environment(additions: Mapping[str, str]) -> dict[str, str]:
    """Omit the inherited settings of etcd and Garage, which would override the generated ones."""
    inherited = {key: value for key, value in os.environ.items() if not key.startswith(("ETCD_", "GARAGE_"))}
    return {**inherited, "no_proxy": "*", "NO_PROXY": "*", **additions}


async def start_server(
    command: Sequence[str | Path], environment: Mapping[str, str], log_path: Path, directory: Path
) -> Process:
    """Start etcd or Garage in the working directory `directory`, with its output appended to `log_path`."""
    create_directory(log_path.parent)
    parent_pid = os.getpid()
    with log_path.open("ab") as log_file:
        return await asyncio.create_subprocess_exec(
            *command,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            cwd=directory,
            env=get_server_environment(environment),
            # Ctrl-C must not reach the stores before the indexer has stopped.
            process_group=0,
            preexec_fn=lambda: exit_with_parent(parent_pid),
        )


def rotate_log(path: Path) -> None:
    """Empty a server's log once it is large, and keep its end in a second file."""
    with contextlib.suppress(OSError):
        if path.stat().st_size > MAX_LOG_BYTES:
            tail = _read_tail(path, MAX_LOG_BYTES)
            os.truncate(path, 0)
            path.with_suffix(".previous.log").write_bytes(tail)


async def supervise_process(spec: ProcessSpec, registry: ProcessRegistry) -> None:
    """Run the process and restart it whenever it exits. On cancellation, stop it."""
    delay = MIN_RESTART_DELAY_SECONDS
    while True:
        try:
            process = await spec.start()
        except (OSError, ChainfillError) as error:
            logger.error("Cannot start %s: %s", spec.name, error)
            await asyncio.sleep(MAX_RESTART_DELAY_SECONDS)
            continue
        start_time = time.monotonic()
        registry.add(spec, process.pid)
        try:
            async with asyncio.TaskGroup() as group:
                monitors = [group.create_task(spec.monitor())] if spec.monitor else []
                exit_code = await process.wait()
                for monitor in monitors:
                    monitor.cancel()
        finally:
            await stop_process(process, spec.stop_timeout_seconds)
            registry.remove(spec)
        is_crash_loop = (
            exit_code != -signal.SIGKILL and time.monotonic() - start_time < STABLE_LIFETIME_SECONDS
        )
        delay = min(delay * 2, MAX_RESTART_DELAY_SECONDS) if is_crash_loop else MIN_RESTART_DELAY_SECONDS
        logger.warning("%s %s; restarting it", spec.name, _describe_exit(exit_code, spec.log_path))
        await asyncio.sleep(delay)


async def stop_process(process: Process, timeout: float) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.send_signal(signal.SIGTERM)
        process.send_signal(signal.SIGCONT)
    try:
        # In Python 3.11, `wait_for` loses a cancellation if the process has just exited.
        async with asyncio.timeout(timeout):
            await process.wait()
    except TimeoutError:
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(signal.SIGKILL)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(KILL_TIMEOUT_SECONDS):
                await process.wait()


def _describe_exit(exit_code: int, log_path: Path | None) -> str:
    if exit_code < 0:
        return f"was killed by signal {-exit_code}"
    description = f"exited with code {exit_code}"
    if log_path is not None:
        with contextlib.suppress(OSError):
            last_line = _read_tail(log_path, 1000).decode(errors="replace").strip().rpartition("\n")[2]
            description += f" ({log_path} ends with: {last_line})"
    return description


def _read_tail(path: Path, byte_count: int) -> bytes:
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - byte_count, 0))
        return file.read()
