"""One API process. Several may share a port."""

import asyncio
import contextlib
import gc
import resource

from aiohttp import web

from chainfill.api import (
    dashboard_routes,
    event_routes,
    metrics_routes,
    openapi,
    rpc_routes,
    status_routes,
    stream_routes,
)
from chainfill.api.context import CONTEXT, Context
from chainfill.api.middleware import add_common_headers, handle_request
from chainfill.api.request_metrics import PUBLISH_INTERVAL_SECONDS
from chainfill.config.model import Config
from chainfill.errors import ChainfillError
from chainfill.logs import LogBatch
from chainfill.metadata.connect import open_metadata_store
from chainfill.segments import BlobStore, ObjectStore
from chainfill.settings import ProcessSettings

MAX_REQUEST_LINE_BYTES = 64 << 10
"""Room for 1,000 `address` parameters."""
MAX_BODY_BYTES = 1 << 20
MAX_OPEN_FILES = 65_536
LISTEN_BACKLOG = 4096


def create_application(context: Context) -> web.Application:
    application = web.Application(middlewares=[handle_request], client_max_size=MAX_BODY_BYTES)
    application[CONTEXT] = context
    application.on_response_prepare.append(add_common_headers)
    application.add_routes(event_routes.routes)
    application.add_routes(status_routes.routes)
    application.add_routes(stream_routes.routes)
    application.add_routes(rpc_routes.routes)
    application.add_routes(metrics_routes.routes)
    application.add_routes(openapi.routes)
    application.add_routes(dashboard_routes.routes)
    return application


def _raise_open_file_limit() -> None:
    """Each subscriber holds a socket, and the usual soft limit is 1,024."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (max(soft_limit, min(hard_limit, MAX_OPEN_FILES)), hard_limit)
        )


def _load_kernels(context: Context) -> None:
    """Compile or load the kernels before the first request, which would otherwise block the event loop."""
    for chain in context.chains.values():
        chain.get_renderer(chain.reader.configured_definition).render_json(LogBatch.empty(), -1, b",")
    # Full collections would walk Numba's many long-lived objects and add to the slowest responses.
    gc.freeze()


async def _publish_metrics(context: Context) -> None:
    while True:
        waiting_count = context.lookup_queue.waiting_count + context.bulk_queue.waiting_count
        await context.metrics.publish(context.access.stream_count, waiting_count)
        await asyncio.sleep(PUBLISH_INTERVAL_SECONDS)


async def _listen(runner: web.AppRunner, settings: ProcessSettings) -> None:
    try:
        await web.TCPSite(
            runner, settings.bind_host, settings.port, reuse_port=True, backlog=LISTEN_BACKLOG
        ).start()
    except OSError as error:
        raise ChainfillError(
            f"The API cannot listen on {settings.bind_host}:{settings.port}: {error}"
        ) from None


async def run_api(settings: ProcessSettings, config: Config) -> None:
    """Serve until cancelled."""
    _raise_open_file_limit()
    async with contextlib.AsyncExitStack() as stack:
        store = await open_metadata_store(settings.metadata)
        stack.push_async_callback(store.close)
        objects = ObjectStore.open(settings.objects)
        stack.push_async_callback(objects.close)
        context = Context(
            settings, config, store, BlobStore(objects, settings.cache_directory, settings.cache_bytes)
        )
        _load_kernels(context)
        await context.access.refresh_keys(store)
        await asyncio.gather(*(chain.reader.replica.synchronize() for chain in context.chains.values()))
        runner = web.AppRunner(
            create_application(context),
            access_log=None,
            handler_cancellation=True,
            shutdown_timeout=0.2,
            max_line_size=MAX_REQUEST_LINE_BYTES,
        )
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await _listen(runner, settings)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(context.access.run(store))
            tasks.create_task(_publish_metrics(context))
            for chain in context.chains.values():
                tasks.create_task(chain.reader.run())
                tasks.create_task(chain.feed.run())
                tasks.create_task(context.scanner.maintain_index(chain.reader.get_active_snapshot))
