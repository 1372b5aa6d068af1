"""`chainfill run` on one event loop: the supervisor's coordinator, worker and API processes are tasks."""

import asyncio
import contextlib
import dataclasses
import os
import sqlite3
from unittest import mock

from chainfill.api import server
from chainfill.cli.repair import _repair_range
from chainfill.cli.run import run_embedded
from chainfill.coordinator import service
from chainfill.coordinator.election_thread import ElectionThread
from chainfill.coordinator.maintenance.verification import planner
from chainfill.metastore.connect import create_metadata_store, open_metadata_store
from chainfill.model.config import load_config
from chainfill.query import warm_up as query_warm_up
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.failures import Failure
from chainfill.rpc.transport.http import RpcTransport, TransportError
from chainfill.runtime.files import clear_directory, create_directory
from chainfill.supervisor import supervisor
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.supervisor.topology import Role
from chainfill.worker import warm_up as worker_warm_up
from chainfill.worker.service import run_worker

ENTRY_POINTS = {Role.COORDINATOR: service.run_coordinator, Role.WORKER: run_worker, Role.API: server.run_api}


class _TaskProcess:
    pid = 0

    def __init__(self, coroutine):
        self._task = asyncio.create_task(coroutine)

    async def wait(self):
        """A crash ends the deployment instead of restarting the process."""
        await asyncio.wait([self._task])
        return 0 if self._task.cancelled() else self._task.result()

    def send_signal(self, _signal_number):
        if not self._task.cancelling():
            self._task.cancel()


class _TaskLauncher:
    """Replaces `ForkClient`."""

    def __init__(self, options):
        self.config = load_config(options.config_path)

    async def connect(self):
        pass

    close = connect

    async def start_process(self, role, settings):
        create_directory(settings.cache_directory)
        clear_directory(settings.scratch_directory)
        run_role = ENTRY_POINTS.get(role, lambda *_: asyncio.Event().wait())
        return _TaskProcess(run_role(settings, self.config))


@contextlib.asynccontextmanager
async def _start_election(location):
    async with create_metadata_store(location) as store:
        yield ElectionThread(asyncio.get_running_loop(), store)


def _connect_without_sync(*arguments, connect=sqlite3.connect, **options):
    connection = connect(*arguments, **options)
    connection.execute("PRAGMA synchronous = OFF")
    connection.set_authorizer(
        lambda _, name, *__: sqlite3.SQLITE_IGNORE if name == "synchronous" else sqlite3.SQLITE_OK
    )
    return connection


def prepare_process(recheck_delay):
    """Load the kernels, and replace what needs another process, a thread or a disk's latency."""
    for step in worker_warm_up.WARM_UP_STEPS + query_warm_up.WARM_UP_STEPS:
        step()
    supervisor.ForkClient = _TaskLauncher
    service.start_election_thread = _start_election
    mock.patch.object(planner, "START_DELAY_SECONDS", recheck_delay).start()
    server.warm_up = lambda: None
    sqlite3.connect = _connect_without_sync
    os.fsync = os.fdatasync = lambda _: None


def patch_worker_transport(outage, get_seconds):
    """Return a context in which workers have the `WorkerOutage`, by the clock `get_seconds`."""

    class FailingTransport(RpcTransport):
        async def post(self, endpoint, body, timeout, *arguments, **options):
            is_active = 0 <= get_seconds() - outage.start_seconds < outage.seconds
            if not is_active or len(body) < outage.min_request_bytes:
                return await super().post(endpoint, body, timeout, *arguments, **options)
            if not outage.is_hanging:
                raise TransportError(Failure(Outcome.UNAVAILABLE, "connection failed: no route to host"))
            await asyncio.sleep(timeout)
            raise TransportError(Failure(Outcome.TIMEOUT, "the request timed out"))

    return mock.patch("chainfill.worker.service.RpcTransport", FailingTransport)


async def run_deployment(config_path, data_directory, port, worker_count=1):
    """Run until cancelled."""
    data_directory.mkdir(exist_ok=True)
    with mock.patch.object(supervisor, "run_supervisor") as run_supervisor:
        run_embedded(
            config_path=config_path,
            data_directory=data_directory,
            port=port,
            worker_count=worker_count,
            api_process_count=1,
            cache_gib=0.1,
        )
    options, plan_deployment = run_supervisor.call_args.args
    options = dataclasses.replace(options, show_progress=lambda *_: asyncio.sleep(0))
    await supervisor._run_deployment(options, plan_deployment)


async def run_repair(data_directory, last_block, chain_name="test"):
    """`chainfill repair` from block 0. Raises `ChainfillError` where the command exits with 1."""
    location = read_store_locations(data_directory).metadata
    async with await open_metadata_store(location, must_exist=True) as store:
        await _repair_range(store, chain_name, 0, last_block)
