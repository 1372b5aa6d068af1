"""Starts the node processes of a simulated cluster behind one port."""

import asyncio
import ctypes
import multiprocessing
import os
import signal
import socket
import ssl
import sys
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
import uvloop
from aiohttp import web

from chainfill.simulator.blocks import describe_block, get_block_receipts
from chainfill.simulator.chain import Chain
from chainfill.simulator.columns import compute_columns
from chainfill.simulator.control import build_control_routes, format_cluster_config
from chainfill.simulator.filters import FilterParameters
from chainfill.simulator.floor import compute_floor
from chainfill.simulator.log_queries import get_logs
from chainfill.simulator.new_heads import serve_websocket
from chainfill.simulator.portal_rendering import KERNEL_HEADER_FIELDS, LOG_FIELDS, render_lines
from chainfill.simulator.portal_server import PortalExchange, PortalRefusalError
from chainfill.simulator.receipts_root import ReceiptColumns, compute_root
from chainfill.simulator.rendering import render_logs
from chainfill.simulator.rpc_server import Exchange
from chainfill.simulator.runtime import ChainRuntime
from chainfill.simulator.settings import ProviderSettings, SimulatedChainSettings, SimulatorError
from chainfill.simulator.shared_state import RateLimiter, SharedChainState, allocate_shared_array
from chainfill.simulator.truth import Scope, compute_truth

MAX_REQUEST_BYTES = 64 << 20
LISTEN_BACKLOG = 4096
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3


def _retain_freed_memory() -> None:
    """Make glibc reuse response buffers: faulting in fresh pages costs more than filling them."""
    if sys.platform == "linux":
        libc = ctypes.CDLL(None)
        libc.mallopt(M_MMAP_THRESHOLD, 32 << 20)
        libc.mallopt(M_TRIM_THRESHOLD, 256 << 20)


def _open_listeners(host: str, port: int, count: int) -> list[socket.socket]:
    """One socket per node, over which the kernel spreads the connections."""
    try:
        # Without SO_REUSEPORT first, so that the port of another simulator is refused, not shared.
        with socket.create_server((host, port)) as probe:
            address = probe.getsockname()
        listeners = [
            socket.create_server(address, backlog=LISTEN_BACKLOG, reuse_port=True) for _ in range(count)
        ]
    except OSError as error:
        raise SimulatorError(f"Cannot listen on {host}:{port}: {error.strerror}") from None
    if sys.platform == "linux":
        for listener in listeners:
            # Where BBR is the default, its pacing adds about a quarter to the cost of sending.
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    return listeners


def _create_runtimes(
    chains: Sequence[Chain], settings: Sequence[SimulatedChainSettings], node_count: int, genesis_time: float
) -> dict[str, ChainRuntime]:
    accounts = [RateLimiter() for _ in settings[0].providers]
    runtimes = {}
    for chain, chain_settings in zip(chains, settings, strict=True):
        limiters = [
            account if provider.shared_account else RateLimiter()
            for account, provider in zip(accounts, chain_settings.providers, strict=True)
        ]
        shared = SharedChainState(chain_settings, node_count, limiters)
        runtimes[chain.name] = ChainRuntime(chain, shared, genesis_time)
    return runtimes


def _load_kernels(chain: Chain, has_portal: bool) -> None:
    """Compile or load every kernel once, before the fork, on state that is then discarded."""
    settings = SimulatedChainSettings(chain.name, chain.chain_id, chain.settings, (ProviderSettings(),))
    backend = _create_runtimes([chain], [settings], 1, time.time())[chain.name].select_backend(0)
    asyncio.run(get_logs(backend, FilterParameters("0x0", "0x0", address=chain.format_address(0))))
    render_logs(chain.seed, chain.schedule, backend.view.generate_block(0), backend.provider.timestamp_form)
    if has_portal:
        render_lines(backend, backend.view.generate_block(0), (), KERNEL_HEADER_FIELDS, LOG_FIELDS)
    for full in (False, True):
        describe_block(backend, (backend.view, 1), full)
    logs = compute_columns(chain.seed, backend.view.generate_block(0))
    compute_root(ReceiptColumns(logs, np.zeros(1, np.int64), np.zeros(2, np.int64), -1))
    get_block_receipts(backend, "latest")
    compute_truth(Scope(backend.view, 0, 0))
    compute_floor(Scope(backend.view, 0, 0), backend.provider)


def _build_application(
    runtimes: Mapping[str, ChainRuntime], control_routes: list[web.RouteDef]
) -> web.Application:
    endpoints = {
        (name, str(index)): (runtime, index)
        for name, runtime in runtimes.items()
        for index in range(len(runtime.shared.limiters))
    }
    default_chain = next(iter(runtimes))

    async def handle_rpc(request: web.Request) -> web.StreamResponse:
        key = (request.match_info.get("chain", default_chain), request.match_info.get("endpoint", "0"))
        if key not in endpoints:
            raise web.HTTPNotFound(text=f"No endpoint {key[1]} on chain {key[0]}")
        if request.method == "GET":
            return await serve_websocket(request, *endpoints[key])
        body = await request.read()
        return await Exchange(*endpoints[key]).respond(request, body)

    async def handle_portal(request: web.Request) -> web.StreamResponse:
        endpoint = endpoints.get((request.match_info["chain"], request.match_info["endpoint"]))
        if endpoint is None or not endpoint[0].get_provider(endpoint[1]).is_portal:
            return PortalRefusalError(404, "unknown_dataset", "unknown dataset").response
        return await PortalExchange(*endpoint).respond(request)

    application = web.Application(client_max_size=MAX_REQUEST_BYTES)
    application.add_routes(control_routes)
    application.router.add_route("*", "/portal/{endpoint}/datasets/{chain}/{resource}", handle_portal)
    for path in ("/", "/rpc/{chain}/{endpoint}", "/rpc/{chain}/{endpoint}/{suffix:.*}", "/v2/{key}"):
        application.router.add_post(path, handle_rpc)
        application.router.add_get(path, handle_rpc, allow_head=False)
    return application


async def _serve_node(
    application: web.Application, sites: list[tuple[socket.socket, ssl.SSLContext | None]], parent_pipe: int
) -> None:
    runner = web.AppRunner(application, access_log=None, handler_cancellation=True)
    await runner.setup()
    for listener, tls_context in sites:
        await web.SockSite(runner, listener, backlog=LISTEN_BACKLOG, ssl_context=tls_context).start()
    parent_exited = asyncio.Event()
    asyncio.get_running_loop().add_reader(parent_pipe, parent_exited.set)
    await parent_exited.wait()
    os._exit(0)  # A node has nothing to save, and a stalled request or a thread would delay the exit.


def _load_certificate(path: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        context.load_cert_chain(path)
    except OSError as error:
        raise SimulatorError(f"Cannot load a certificate and its key from {path}: {error.strerror}") from None
    return context


def _format_url(scheme: str, host: str, listener: socket.socket) -> str:
    return f"{scheme}://{'127.0.0.1' if host == '0.0.0.0' else host}:{listener.getsockname()[1]}"


def run_cluster(
    settings: Sequence[SimulatedChainSettings],
    seed: int,
    host: str,
    port: int,
    node_count: int,
    genesis_time: float | None,
    config_path: Path | None,
    certificate_path: Path | None,
) -> None:
    """Serve until SIGINT or SIGTERM."""
    _retain_freed_memory()
    listeners = _open_listeners(host, port, node_count)
    tls_context = None if certificate_path is None else _load_certificate(certificate_path)
    tls_listeners = _open_listeners(host, 0, node_count) if tls_context else []
    chains = [Chain(seed, chain_settings) for chain_settings in settings]
    _load_kernels(chains[0], any(provider.is_portal for provider in settings[0].providers))
    runtimes = _create_runtimes(
        chains, settings, node_count, time.time() if genesis_time is None else genesis_time
    )
    url = _format_url("http", host, listeners[0])
    rpc_url = _format_url("https", host, tls_listeners[0]) if tls_listeners else url
    if config_path is not None:
        try:
            config_path.write_text(format_cluster_config(rpc_url, runtimes), encoding="utf-8")
        except OSError as error:
            raise SimulatorError(f"Cannot write the config to {config_path}: {error.strerror}") from None
    node_pids = allocate_shared_array((node_count,), np.int64)
    application = _build_application(runtimes, build_control_routes(seed, runtimes, node_pids))
    pipe_reader, pipe_writer = os.pipe()

    def run_node(node_index: int) -> None:
        os.close(pipe_writer)  # The parent holds the only writer, so its exit closes the pipe.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        groups = ((listeners, None), (tls_listeners, tls_context))
        sites = [(group.pop(node_index), site_context) for group, site_context in groups if group]
        for other_listener in listeners + tls_listeners:
            other_listener.close()
        for runtime in runtimes.values():
            runtime.bind_to_node(node_index)
        uvloop.run(_serve_node(application, sites, pipe_reader))

    context = multiprocessing.get_context("fork")
    nodes = [context.Process(target=run_node, args=(index,)) for index in range(node_count)]
    try:
        for index, node in enumerate(nodes):
            node.start()
            node_pids[index] = node.pid
        for listener in listeners + tls_listeners:
            listener.close()  # The kernel then sends no connection to a node that has died.
        for stop_signal in STOP_SIGNALS:
            signal.signal(stop_signal, signal.default_int_handler)
        print(f"Simulator ready at {url}", flush=True)
        for node in nodes:
            node.join()
        raise SimulatorError("Every node process has exited")
    except KeyboardInterrupt:
        pass
    finally:
        for child in multiprocessing.active_children():
            child.kill()
            child.join()
