"""One API process. Several may share a port."""

import asyncio
import contextlib
import gc
import socket

from aiohttp import web
from aiohttp.log import server_logger

from chainfill.api import openapi
from chainfill.api.admission.usage_saver import run_usage_saver
from chainfill.api.auth.lease_holder import LeaseHolder
from chainfill.api.bulk_service import run_bulk_service
from chainfill.api.context import CONTEXT, Chain, Context
from chainfill.api.early_rejection import EarlyRejecter, RejectingProtocol
from chainfill.api.jsonrpc import routes as rpc_routes
from chainfill.api.jsonrpc import websocket as websocket_routes
from chainfill.api.middleware import add_common_headers, handle_request, is_server_error
from chainfill.api.request_metrics import PUBLISH_INTERVAL_SECONDS
from chainfill.api.responses import IDLE_TIMEOUT_SECONDS
from chainfill.api.routes import calls as call_routes
from chainfill.api.routes import changes as change_routes
from chainfill.api.routes import dashboard as dashboard_routes
from chainfill.api.routes import events as event_routes
from chainfill.api.routes import metrics as metrics_routes
from chainfill.api.routes import sql as sql_routes
from chainfill.api.routes import status as status_routes
from chainfill.api.routes import stream as stream_routes
from chainfill.api.routes import views as view_routes
from chainfill.api.status import synchronize_chain
from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.connect import open_metadata_store
from chainfill.model.config.model import Config
from chainfill.query.warm_up import warm_up as warm_up_scans
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.settings import ProcessSettings, SqliteLocation
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store

MAX_REQUEST_LINE_BYTES = 64 << 10
"""Room for 1,000 `address` parameters."""
MAX_BODY_BYTES = 1 << 20
LISTEN_BACKLOG = 4096
ACCEPTS_PER_ITERATION = 32
"""libuv accepts one connection per descriptor and loop iteration. With one descriptor, new clients of an
overloaded server would wait for seconds in the kernel's backlog, ahead of the scheduler."""
MAX_UNSENT_KERNEL_BYTES = 512 << 10
"""Per connection. By default the kernel holds 4 MiB for a slow client, and sends them after a reorg too."""


def create_application(context: Context) -> web.Application:
    application = web.Application(middlewares=[handle_request], client_max_size=MAX_BODY_BYTES)
    application[CONTEXT] = context
    application.on_startup.append(sql_routes.create_service)
    application.cleanup_ctx.append(run_bulk_service)
    application.on_response_prepare.append(add_common_headers)
    application.add_routes(event_routes.routes)
    application.add_routes(view_routes.routes)
    application.add_routes(call_routes.routes)
    application.add_routes(change_routes.routes)
    application.add_routes(status_routes.routes)
    application.add_routes(stream_routes.routes)
    application.add_routes(rpc_routes.routes)
    application.add_routes(websocket_routes.routes)
    application.add_routes(sql_routes.routes)
    application.add_routes(metrics_routes.routes)
    application.add_routes(openapi.routes)
    application.add_routes(dashboard_routes.routes)
    return application


def warm_up() -> None:
    """Compile or load the kernels before the first request, which would otherwise block the event loop."""
    warm_up_scans()
    # Full collections would walk Numba's many long-lived objects and add to the slowest responses.
    gc.freeze()
    # At the default of 700, every queued request survives enough collections to cause a full one.
    gc.set_threshold(10_000)


async def _follow_config(context: Context, active: ActiveConfig, is_loaded: asyncio.Event) -> None:
    """Run the chains of the cluster's config. A chain that a change keeps is not interrupted."""
    running: dict[str, tuple[Chain, asyncio.Task[None]]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            definitions = {chain.definition.key: chain.definition for chain in active.config.chains.values()}
            for key in definitions.keys() - running.keys():
                chain = context.create_chain(definitions[key])
                await synchronize_chain(chain)
                running[key] = chain, tasks.create_task(chain.run())
            for key in running.keys() - definitions.keys():
                running.pop(key)[1].cancel()
            context.chains = {definition.name: running[key][0] for key, definition in definitions.items()}
            for definition in definitions.values():
                context.chains[definition.name].reader.configure(definition)
            is_loaded.set()
            await active.wait_for_change()


async def _publish_metrics(context: Context) -> None:
    while True:
        await context.metrics.publish(context.access.stream_count, context.admission.waiting_count)
        await asyncio.sleep(PUBLISH_INTERVAL_SECONDS)


async def _accept_connections(server: web.Server, context: Context) -> None:
    """Listen until cancelled."""
    host, port = context.settings.bind_host, context.settings.port
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server((host, port), family=family, reuse_port=True)
    except OSError as error:
        raise ChainfillError(f"The API cannot listen on {host}:{port}: {error}") from None
    loop, rejecter = asyncio.get_running_loop(), EarlyRejecter(context)
    with listener, contextlib.ExitStack() as stack:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES)
        for _ in range(ACCEPTS_PER_ITERATION):
            acceptor = await loop.create_server(
                lambda: RejectingProtocol(server(), rejecter), sock=listener.dup(), backlog=LISTEN_BACKLOG
            )
            stack.callback(acceptor.close)
        await loop.create_future()


async def run_api(settings: ProcessSettings, config: Config) -> None:
    """Serve until cancelled."""
    warm_up()
    async with contextlib.AsyncExitStack() as stack:
        store = await open_metadata_store(settings.metadata, must_exist=True)
        stack.push_async_callback(store.close)
        objects = open_object_store(settings.objects)
        stack.push_async_callback(objects.aclose)
        blobs = BlobStore(objects, settings.cache_directory, settings.cache_bytes)
        context = Context(settings, config.api, store, blobs)
        stack.push_async_callback(context.replica_probe.close)
        stack.callback(context.scanner.close)
        active = await ActiveConfig.open(store, settings, config)
        await context.access.refresh_keys(store)
        lease_holder = None
        # No partition separates a process from a local file, so the lease of each read is enough for SQLite.
        if not isinstance(settings.metadata, SqliteLocation):
            lease_holder = LeaseHolder(store, context.access, settings.name)
            stack.push_async_callback(lease_holder.release_lease)
            await lease_holder.renew_lease()
        server_logger.addFilter(is_server_error)
        runner = web.AppRunner(
            create_application(context),
            access_log=None,
            handler_cancellation=True,
            keepalive_timeout=IDLE_TIMEOUT_SECONDS,
            shutdown_timeout=0.2,
            max_line_size=MAX_REQUEST_LINE_BYTES,
        )
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        is_loaded = asyncio.Event()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(_follow_config(context, active, is_loaded))
                tasks.create_task(store.monitor_store_id())
                tasks.create_task(context.access.run(store))
                if lease_holder is not None:
                    tasks.create_task(lease_holder.run())
                tasks.create_task(context.holders.follow_nodes(store))
                tasks.create_task(
                    FaultBoundary("The indexes").run_with_restarts(context.scanner.follow_indexes)
                )
                tasks.create_task(context.filters.run())
                tasks.create_task(context.arrival_clock.run())
                tasks.create_task(_publish_metrics(context))
                tasks.create_task(context.progress.run())
                ledger = context.admission.ledger
                tasks.create_task(ledger.loads.run())
                tasks.create_task(context.access.quotas.arrival_times.run())
                tasks.create_task(run_usage_saver(store, ledger, context.access, context.shared_directory))
                await is_loaded.wait()
                tasks.create_task(context.delete_removed_views())
                assert runner.server is not None
                await _accept_connections(runner.server, context)
        except* ChainfillError as errors:
            raise errors.exceptions[0] from None
