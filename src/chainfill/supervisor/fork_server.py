"""The process from which coordinators, workers and API servers are forked.

It imports the heavy modules and loads or compiles the Numba kernels once. Its children share that memory
and start in milliseconds. It must stay single-threaded, or they could inherit a held lock.
"""

import asyncio
import contextlib
import gc
import logging
import multiprocessing
import os
import pickle
import signal
import sys
from collections.abc import Callable, Coroutine
from importlib import import_module
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from typing import Any

import uvloop

from chainfill.model.config.endpoints import build_log_redactions
from chainfill.model.config.model import Config
from chainfill.query.views.config import load_config
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.files import clear_directory, create_directory, raise_open_file_limit
from chainfill.runtime.parent_exit import exit_with_parent
from chainfill.settings import ProcessSettings
from chainfill.supervisor.fork_protocol import (
    ConfigAccepted,
    ConfigRejected,
    Initialize,
    ProcessExited,
    ProcessNotStarted,
    ProcessStarted,
    StartProcess,
)
from chainfill.supervisor.log_format import configure_logging
from chainfill.supervisor.topology import ProcessRole, Role, ScanRole

logger = logging.getLogger("chainfill.supervisor.fork_server")

EntryPoint = Callable[[ProcessSettings, Config], Coroutine[Any, Any, None]]

OPTIONAL_CHECK_TIMEOUT_SECONDS = 1.0


class _ForkServer:
    def __init__(self, connection: Connection, options: Initialize, config: Config) -> None:
        self._connection = connection
        self._options = options
        self._config = config
        self._children: dict[int, BaseProcess] = {}
        self._entry_points: dict[ProcessRole, EntryPoint] = {}

    def serve(self) -> None:
        """Handle requests and report exits until the supervisor closes the connection."""
        if self._options.uses_etcd:
            # Each child would otherwise import them, which takes 0.1 s.
            import_module("chainfill.metastore.backends.etcd.store")
            import_module("chainfill.storage.object_store.replicated.store")
        # These load while the stores start. The API loads on request, so that indexing starts sooner.
        for role in self._options.roles & {Role.COORDINATOR, Role.WORKER}:
            self._load_role(role)
        try:
            while True:
                # A grandchild can hold a sentinel open, so the timeout bounds the delay of a report.
                wait([self._connection, *(child.sentinel for child in self._children.values())], timeout=1.0)
                for pid, child in list(self._children.items()):
                    if child.exitcode is not None:
                        self._connection.send(ProcessExited(pid, child.exitcode))
                        self._children.pop(pid).close()
                while self._connection.poll():
                    self._connection.send(self._start_child(self._connection.recv()))
        except (EOFError, ConnectionError):
            for child in self._children.values():
                child.kill()

    def _load_role(self, role: ProcessRole) -> None:
        # Deferred: a config error is reported without importing Numba.
        from chainfill.supervisor.kernel_loading import load_kernels

        self._entry_points[role] = _import_entry_point(role)
        load_kernels(role, self._options.roles)
        gc.freeze()

    def _start_child(self, request: StartProcess) -> ProcessStarted | ProcessNotStarted:
        if request.role not in self._entry_points:
            self._load_role(request.role)
        child = multiprocessing.get_context("fork").Process(
            target=self._run_child, args=(request, os.getpid())
        )
        try:
            child.start()
        except OSError as error:
            return ProcessNotStarted(request.settings.name, str(error))
        assert child.pid is not None
        self._children[child.pid] = child
        return ProcessStarted(request.settings.name, child.pid)

    def _run_child(self, request: StartProcess, parent_pid: int) -> None:
        exit_with_parent(parent_pid)
        self._connection.close()
        gc.enable()
        settings = request.settings
        os.nice(settings.niceness)
        _configure_logging(self._options, settings.name, self._config)
        try:
            create_directory(settings.cache_directory)
            clear_directory(settings.scratch_directory)
            uvloop.run(_run_until_terminated(self._entry_points[request.role](settings, self._config)))
        except (ChainfillError, OSError) as error:
            logger.error("%s", error)
            sys.exit(1)
        except Exception:
            logger.exception("Unexpected error")
            sys.exit(1)


async def _run_until_terminated(service: Coroutine[Any, Any, None]) -> None:
    task = asyncio.create_task(service)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task


def _configure_logging(options: Initialize, process_name: str, config: Config) -> None:
    configure_logging(options.is_json_log, process_name, build_log_redactions(config))


async def _check_endpoints(config: Config, is_required: bool, is_resumed: bool) -> None:
    """Raise on an outage if `is_required`, and on a wrong chain id unless there is stored data to serve."""
    from chainfill.rpc.errors import ChainIdMismatchError
    from chainfill.rpc.preflight import check_endpoints

    try:
        await asyncio.wait_for(
            check_endpoints(config), None if is_required else OPTIONAL_CHECK_TIMEOUT_SECONDS
        )
    except TimeoutError:
        logger.warning("Starting before all RPC endpoints have answered")
    except ChainfillError as error:
        if is_required or (isinstance(error, ChainIdMismatchError) and not is_resumed):
            raise
        logger.warning("%s", error)


def _import_entry_point(role: ProcessRole) -> EntryPoint:
    if role == Role.API:
        from chainfill.api.server import run_api

        return run_api
    if role == Role.STORAGE:
        from chainfill.storage_node.service import run_storage_node

        return run_storage_node
    if role == ScanRole.INDEX:
        from chainfill.query.index_service import run_index_service

        return run_index_service
    if role == ScanRole.LOOKUP:
        from chainfill.storage_node.lookup_service import run_lookup_service

        return run_lookup_service
    if role == ScanRole.TASK:
        from chainfill.storage_node.task_service import run_task_service

        return run_task_service
    if role == Role.WORKER:
        from chainfill.worker.service import run_worker

        return run_worker
    from chainfill.coordinator.service import run_coordinator

    return run_coordinator


def main(descriptor: int) -> None:
    # Imports create many objects and little garbage, and collections would touch pages that children share.
    gc.disable()
    connection = Connection(descriptor)
    if not connection.poll():
        import_module("chainfill.runtime.jit")  # The supervisor is still importing its own modules.
    try:
        options, environment = connection.recv()
    except EOFError:
        return  # The command line was invalid.
    os.environ.update(environment)
    raise_open_file_limit()
    try:
        if options.pickled_config is not None:
            config = pickle.loads(options.pickled_config)
        else:
            config = load_config(options.config_path)
        _configure_logging(options, "supervisor", config)
        if options.pickled_config is None and not options.roles.isdisjoint({Role.COORDINATOR, Role.WORKER}):
            asyncio.run(_check_endpoints(config, options.requires_endpoint, options.is_resumed))
    except ChainfillError as error:
        connection.send(ConfigRejected(str(error)))
        return
    connection.send(ConfigAccepted(pickle.dumps(config)))
    _ForkServer(connection, options, config).serve()


if __name__ == "__main__":
    main(int(sys.argv[1]))
    # Tearing down the imported modules would take longer than the rest of the shutdown.
    os._exit(0)
