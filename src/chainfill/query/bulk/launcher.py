"""Connects an API process to its node's bulk service, and starts the service if none is running."""

import fcntl
import pickle
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace

from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import ApiConfig
from chainfill.query.readers.sockets import (
    Role,
    create_listener,
    get_spill_directory,
    open_connection,
    open_socket_directory,
)
from chainfill.query.sql.messages import MAX_CONCURRENT_EXPORTS, MAX_CONCURRENT_QUERIES, Limits
from chainfill.query.sql.sandbox.launcher import Pool, SandboxOptions
from chainfill.query.views.messages import MAX_FILTERED_BUILDS, MAX_RECENT_BUILDS
from chainfill.settings import ProcessSettings, count_usable_cores

MAX_DEFAULT_READERS = 16
MAX_VIEW_ENGINES = 6
"""Two may have a large build, and the others follow the heads."""
LARGE_CHAIN_EVENTS = 500_000
"""A node with such a chain starts the service before its first use. Others save its memory until then."""


def is_large_chain(snapshot: Snapshot) -> bool:
    return snapshot.saved_event_count >= LARGE_CHAIN_EVENTS


def count_readers(config: ApiConfig) -> int:
    return config.sql_threads or min(count_usable_cores(), MAX_DEFAULT_READERS)


def count_reader_processes(reader_count: int) -> int:
    """A long query leaves some free, so that those of a short one share a core and do not wait."""
    return reader_count * 3 // 2 + 2


def get_sql_limits(config: ApiConfig) -> Limits:
    return Limits(
        count_readers(config), config.sql_memory_mib, config.sql_max_rows, config.sql_timeout_seconds
    )


class BulkLauncher:
    """Thread-safe. Its methods block, and raise `OSError`."""

    def __init__(self, settings: ProcessSettings, config: ApiConfig) -> None:
        self._settings = replace(settings, local_api_key=None)
        self._config = config
        self._lock = threading.Lock()
        self._is_closed = False
        self._process: subprocess.Popen[bytes] | None = None
        self._starter = ThreadPoolExecutor(1, thread_name_prefix="bulk-launcher")
        """Linux kills the service when the thread that started it ends, and a caller's may end soon."""

    def connect(self, role: Role) -> socket.socket:
        """While the service starts, the connection waits in the listener's backlog."""
        with suppress(FileNotFoundError, ConnectionRefusedError):
            return open_connection(self._settings, role)
        with open_socket_directory(self._settings) as directory:
            fcntl.flock(directory, fcntl.LOCK_EX)
            with suppress(FileNotFoundError, ConnectionRefusedError):
                return open_connection(self._settings, role)
            with self._lock:
                if not self._is_closed:
                    self._stop_service()
                    self._starter.submit(self._start_service, directory).result()
            return open_connection(self._settings, role)

    def ensure_service(self) -> None:
        self.connect(Role.ENGINE).close()

    def close(self) -> None:
        """Stop the service if this process started it."""
        with self._lock:
            self._is_closed = True
            self._stop_service()

    def _stop_service(self) -> None:
        if self._process is not None:
            with suppress(BrokenPipeError), self._process:
                self._process.kill()

    def _start_service(self, directory: int) -> None:
        with ExitStack() as stack:
            listeners = {
                role: stack.enter_context(create_listener(directory, role)).fileno()
                for role in (Role.READER, Role.ENGINE, Role.EXPORT, Role.VIEW, Role.FRAGMENT)
            }
            # -P keeps the working directory off the module path.
            command = [sys.executable, "-P", "-m", "chainfill.query.bulk"]
            self._process = subprocess.Popen(
                command, stdin=subprocess.PIPE, pass_fds=list(listeners.values())
            )
        assert self._process.stdin is not None
        process_count = self._settings.api_process_count
        sandbox_options = SandboxOptions(
            get_sql_limits(self._config),
            engines=Pool(listeners[Role.ENGINE], MAX_CONCURRENT_QUERIES * process_count),
            exports=Pool(listeners[Role.EXPORT], MAX_CONCURRENT_EXPORTS * process_count),
            views=Pool(
                listeners[Role.VIEW],
                MAX_VIEW_ENGINES + (MAX_FILTERED_BUILDS + MAX_RECENT_BUILDS) * process_count,
            ),
            spill_directory=str(get_spill_directory(self._settings)),
            fragments=Pool(listeners[Role.FRAGMENT], count_reader_processes(count_readers(self._config))),
        )
        pickle.dump(sandbox_options, self._process.stdin)
        pickle.dump((self._settings, self._config, listeners), self._process.stdin)
        self._process.stdin.flush()
