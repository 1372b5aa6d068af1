"""The simulator and `chainfill run` on one event loop in virtual time, behind the testbed's interfaces.

The loop runs only while the caller sleeps or waits for an HTTP response. Call `prepare_process` once, and
use a forked process for each run.
"""

import asyncio
import http.client
import io
import json
import logging
import socket
import time
from types import SimpleNamespace

import numpy as np
from aiohttp import web

from chainfill.simulator import cluster, rpc_server
from chainfill.simulator.chain import Chain
from chainfill.simulator.control import build_control_routes, format_cluster_config
from chainfill.simulator.log_queries import RenderedLogs
from chainfill.simulator.profiles import resolve_profiles
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import SimulatorClient
from tests.scenarios import deployment
from tests.scenarios.virtual_time import create_loop

LATENCY_MS = 5
"""Without it, any number of calls would take no time."""

logger = logging.getLogger("calls")


def run_loop(awaitable):
    return asyncio.get_event_loop().run_until_complete(awaitable)


class _LoopReader(io.RawIOBase):
    def __init__(self, connection):
        self._connection = connection.dup()
        self._connection.setblocking(False)

    def readable(self):
        return True

    def readinto(self, buffer):
        return run_loop(asyncio.get_event_loop().sock_recv_into(self._connection, buffer))

    def close(self):
        self._connection.close()
        super().close()


class _LoopResponse(http.client.HTTPResponse):
    def __init__(self, connection, **options):
        file = io.BufferedReader(_LoopReader(connection))
        super().__init__(SimpleNamespace(makefile=lambda _: file), **options)


def _describe_call(call):
    first = (call.params or [None])[0]
    if call.method != "eth_getLogs":
        return f"{call.method} {int(first, 16) if str(first)[:2] == '0x' and len(first) < 20 else first}"
    addresses, topics = first.get("address") or [], (first.get("topics") or [None])[0] or []
    counts = [1 if isinstance(values, str) else len(values) for values in (addresses, topics)]
    blocks = first.get("blockHash") or f"{int(first['fromBlock'], 16)}-{int(first['toBlock'], 16)}"
    return f"eth_getLogs {blocks} with {counts[0]} addresses and {counts[1]} topics"


async def _dispatch_logged_call(backend, call, dispatch_call=rpc_server._dispatch_call):
    outcome = "cancelled"
    try:
        result = await dispatch_call(backend, call)
        outcome = "null" if result is None else "ok"
        if isinstance(result, RenderedLogs) and call.method == "eth_getLogs":
            numbers = [int(str(log["blockNumber"]), 0) for log in json.loads(bytes(result.result)) or ()]
            outcome = f"{len(numbers)} logs in {numbers[:2]}..{numbers[-1:]}"
        return result
    except rpc_server.RefusalError as refusal:
        outcome = refusal.reason
        raise
    finally:
        logger.info("%d %s: %s", backend.endpoint_index, _describe_call(call), outcome)


def prepare_process(logs_calls):
    deployment.prepare_process(recheck_delay=deployment.planner.START_DELAY_SECONDS)
    cluster._load_kernels(Chain(1, resolve_profiles("small", 1, (), ())[0]), has_portal=True)
    http.client.HTTPConnection.response_class = _LoopResponse
    if logs_calls:
        rpc_server._dispatch_call = _dispatch_logged_call


class VirtualSimulator:
    def __init__(self, directory, profile, settings, *, seed, scale=1, arguments=()):
        asyncio.set_event_loop(create_loop())
        time.sleep = lambda seconds: run_loop(asyncio.sleep(seconds))
        logging.basicConfig(
            filename=directory / "indexer.log",
            format="%(created).3f %(name)s: %(message)s",
            level=logging.INFO,
        )
        settings = {"provider.latency_ms": LATENCY_MS} | settings
        assignments = [f"{key}={json.dumps(value)}" for key, value in settings.items()]
        chains = resolve_profiles(profile, scale, assignments, [item.partition("=")[2] for item in arguments])
        runtimes = cluster._create_runtimes([Chain(seed, item) for item in chains], chains, 1, time.time())
        routes = build_control_routes(seed, runtimes, np.zeros(1, np.int64))
        runner = web.AppRunner(
            cluster._build_application(runtimes, routes), access_log=None, handler_cancellation=True
        )
        listener = socket.create_server(("127.0.0.1", 0))
        run_loop(runner.setup())
        run_loop(web.SockSite(runner, listener, backlog=cluster.LISTEN_BACKLOG).start())
        self.chain = SimulatorClient(f"http://127.0.0.1:{listener.getsockname()[1]}")
        self.config_path = directory / "chainfill.toml"
        self.config_path.write_text(format_cluster_config(self.chain.url, runtimes))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass


class VirtualIndexer(Indexer):
    """A failover restarts all roles."""

    _task = None

    @property
    def process(self):
        return self

    def check_running(self):
        if self._task.done():
            self._task.result()

    def start(self, wait=True):
        coroutine = deployment.run_deployment(self.config_path, self.data_directory, self.port)
        self._task = asyncio.get_event_loop().create_task(coroutine)
        if wait:
            self.wait_for_status(bool, "the first status")

    def kill(self):
        self._task.cancel()
        run_loop(asyncio.wait([self._task]))

    def signal_processes(self, _role):
        self.kill()
        self.start()
