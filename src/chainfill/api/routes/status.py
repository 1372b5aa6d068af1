"""Status, sources, cluster health and probes."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from aiohttp import web

from chainfill.api import models
from chainfill.api.context import CONTEXT, Chain, Context
from chainfill.api.parameters import check_no_parameters
from chainfill.api.responses import create_json_response
from chainfill.api.status import describe_activity, describe_chain, describe_sources, report_current_state
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.query.errors import UnavailableError
from chainfill.runtime.fairness.accounts import create_charged_task

Result = TypeVar("Result")

routes = web.RouteTableDef()


def _describe_chains(
    context: Context, describe: Callable[[Context, Chain], Coroutine[Any, Any, Result]]
) -> Awaitable[list[Result]]:
    return asyncio.gather(
        *(create_charged_task(describe(context, chain)) for chain in context.chains.values())
    )


@routes.get("/v1/chains")
async def list_chains(request: web.Request) -> web.Response:
    check_no_parameters(request)
    context = request.app[CONTEXT]
    statuses = await _describe_chains(context, describe_chain)
    return create_json_response(models.ChainList(statuses))


@routes.get("/v1/chains/{chain}")
async def get_chain_status(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    check_no_parameters(request)
    chain = context.get_chain(request)
    return create_json_response(await describe_chain(context, chain))


@routes.get("/v1/chains/{chain}/sources")
async def list_sources(request: web.Request) -> web.Response:
    chain = request.app[CONTEXT].get_chain(request)
    check_no_parameters(request)
    async with report_current_state(chain):
        return create_json_response(describe_sources(chain))


@routes.get("/v1/chains/{chain}/activity")
async def get_activity(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    check_no_parameters(request)
    chain = context.get_chain(request)
    async with report_current_state(chain):
        return create_json_response(await describe_activity(context, chain))


async def describe_cluster(context: Context) -> models.ClusterStatus:
    settings = context.settings
    catalogs = {
        chain.reader.replica.chain_key: chain.reader.replica.state.objects
        for chain in context.chains.values()
    }
    health = await context.replica_probe.probe_replicas(catalogs)
    progress = await context.progress.get_progress()
    if progress is None:
        return models.ClusterStatus(settings.node, None, None, {}, *health)
    return models.ClusterStatus(
        settings.node,
        progress.leader,
        progress.term,
        progress.worker_counts,
        *health,
        progress.lost_worker_nodes,
        {
            item.name: models.ChainLeader(item.node, item.term)
            for item in progress.terms.values()
            if item.name
        },
    )


@routes.get("/v1/cluster")
async def get_cluster_status(request: web.Request) -> web.Response:
    check_no_parameters(request)
    return create_json_response(await describe_cluster(request.app[CONTEXT]))


@routes.get("/v1/overview")
async def get_overview(request: web.Request) -> web.Response:
    """All that the dashboard refreshes, so that it takes one request of a key's quota."""
    check_no_parameters(request)
    context = request.app[CONTEXT]
    parts = await asyncio.gather(
        _describe_chains(context, describe_chain),
        _describe_chains(context, describe_activity),
        create_charged_task(describe_cluster(context)),
    )
    return create_json_response(models.Overview(*parts))


@routes.get("/healthz")
async def get_health(request: web.Request) -> web.Response:
    return create_json_response({"status": "ok"})


@routes.get("/readyz")
async def get_readiness(request: web.Request) -> web.Response:
    """Ready means that this server is as good as any other, which is also so during a backfill."""
    for chain in request.app[CONTEXT].chains.values():
        if chain.reader.replica.get_read_age() > MAX_REPORT_AGE_SECONDS:
            raise UnavailableError("The metadata store cannot be reached.")
        if not chain.reader.is_ready:
            raise UnavailableError("The leader has not loaded this server's config yet.")
    return create_json_response({"status": "ok"})
