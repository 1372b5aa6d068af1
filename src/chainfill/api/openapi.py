"""The OpenAPI description, generated from the parameter table and the response models."""

import functools
from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec
from aiohttp import web

from chainfill.api import models
from chainfill.api.middleware import OPEN_ROUTES
from chainfill.api.parameters import (
    CALL_PARAMETERS,
    CHANGE_PARAMETERS,
    CHILD_PARAMETERS,
    EVENT_PARAMETERS,
    PARAMETERS,
    STREAM_PARAMETERS,
    VIEW_PARAMETERS,
)
from chainfill.api.responses import create_json_response
from chainfill.api.routes.sql import SqlRequest, SqlResponse
from chainfill.query.export.formats import CONTENT_TYPES
from chainfill.table_feed import ChainUpdate
from chainfill.view_feed import ViewUpdate, ViewUpdateRequest

Json = dict[str, Any]

MODELS = (
    models.ChainList,
    models.SourceList,
    models.ChainActivity,
    models.ClusterStatus,
    models.Overview,
    models.EventPage,
    models.ChildPage,
    models.ViewList,
    models.ViewPage,
    ViewUpdateRequest,
    ViewUpdate,
    models.ErrorBody,
    ChainUpdate,
    SqlRequest,
    SqlResponse,
)
ERROR_RESPONSES = {
    "400": "`invalid_request`: a bad or unknown parameter, source or event.",
    "401": "`unauthorized`: the API key is missing, unknown or revoked.",
    "404": "`unknown_chain` or `unknown_view`.",
    "409": "`reorg`: events that the cursor has covered have changed. Carries `ancestor_block` and `reason`.",
    "429": "`rate_limited`: the key is over its quota.",
    "503": "`incomplete_range`, `stale_head` or `unavailable`. Retry after `Retry-After` seconds.",
}
ARGUMENT_FILTERS = {
    "name": "arguments",
    "in": "query",
    "description": "`args.NAME=VALUE` filters on an argument. `args.NAME.gte` and `.lte` compare integers.",
    "style": "form",
    "explode": True,
    "schema": {"type": "object", "additionalProperties": True},
}
GROUP_FILTERS = ARGUMENT_FILTERS | {
    "name": "groups",
    "description": "`NAME=VALUE` filters on a grouping column. Repeat for OR.",
}

routes = web.RouteTableDef()


def _describe_json(schema: str | Json) -> Json:
    reference = {"$ref": f"#/components/schemas/{schema}"} if isinstance(schema, str) else schema
    return {"application/json": {"schema": reference}}


def _describe_text(*content_types: str) -> Json:
    return {content_type: {} for content_type in content_types}


def _describe_parameters(names: Sequence[str]) -> list[Json]:
    return [
        {"name": name, "in": "query", "description": item.description, "schema": item.schema}
        for name, item in PARAMETERS.items()
        if name in names
    ]


def _describe_filters(names: Sequence[str]) -> list[Json]:
    return [*_describe_parameters(names), ARGUMENT_FILTERS]


def _describe_errors() -> Json:
    return {status: {"$ref": f"#/components/responses/{status}"} for status in ERROR_RESPONSES}


def _describe_path(
    path: str,
    name: str,
    summary: str,
    content: Json,
    parameters: Sequence[Json] = (),
    body: Json | None = None,
) -> tuple[str, Json]:
    path_parameters = [
        {"name": item, "in": "path", "required": True, "schema": {"type": "string"}}
        for item in ("chain", "view", "name")
        if f"{{{item}}}" in path
    ]
    operation: Json = {
        "operationId": name,
        "summary": summary,
        "parameters": [*path_parameters, *parameters],
        "responses": {
            "200": {"description": "Success.", "content": content},
            **_describe_errors(),
        },
    }
    if path in OPEN_ROUTES:
        operation["security"] = []
    if body is not None:
        operation["requestBody"] = {"required": True, "content": _describe_json(body)}
    return path, {"get" if body is None else "post": operation}


def _describe_paths() -> Json:
    chain = "/v1/chains/{chain}"
    any_object = _describe_json({"type": "object"})
    rpc_message = {"type": ["object", "array"], "items": {"type": "object"}}
    last_event_id = {"name": "Last-Event-ID", "in": "header", "schema": {"type": "string"}}
    exports = _describe_text(*CONTENT_TYPES.values())
    sql_request = {"$ref": "#/components/schemas/SqlRequest"}
    paths = [
        _describe_path("/v1/chains", "listChains", "The status of each chain", _describe_json("ChainList")),
        _describe_path(chain, "getChain", "The status of one chain", _describe_json("ChainStatus")),
        _describe_path(
            f"{chain}/sources",
            "listSources",
            "Sources with their events and progress",
            _describe_json("SourceList"),
        ),
        _describe_path(
            f"{chain}/activity",
            "getActivity",
            "Saved and in-flight ranges, rollbacks and endpoints",
            _describe_json("ChainActivity"),
        ),
        _describe_path(
            f"{chain}/events",
            "listEvents",
            "Events in a complete block range",
            _describe_json("EventPage") | exports,
            _describe_filters(EVENT_PARAMETERS),
        ),
        _describe_path(
            f"{chain}/children",
            "listChildren",
            "Contracts that the factories created",
            _describe_json("ChildPage"),
            _describe_filters(CHILD_PARAMETERS),
        ),
        _describe_path(
            f"{chain}/calls/{{name}}",
            "copyCallRows",
            "The rows of a calls table, as format=copy has those of events",
            _describe_text(CONTENT_TYPES["copy"]),
            _describe_parameters(CALL_PARAMETERS),
        ),
        _describe_path(f"{chain}/views", "listViews", "Views with their columns", _describe_json("ViewList")),
        _describe_path(
            f"{chain}/views/{{view}}",
            "listViewRows",
            "Rows of a view at a block, sorted by its grouping columns",
            _describe_json("ViewPage"),
            [*_describe_parameters(VIEW_PARAMETERS), GROUP_FILTERS],
        ),
        _describe_path(
            f"{chain}/views/{{view}}/changes",
            "getViewChanges",
            "The groups of a view that have changed since a cursor",
            _describe_json("ViewUpdate"),
            body={"$ref": "#/components/schemas/ViewUpdateRequest"},
        ),
        _describe_path(
            f"{chain}/stream",
            "streamEvents",
            "Server-sent messages: events, rollback, finalized, stale, config and heartbeat",
            _describe_text("text/event-stream"),
            [*_describe_filters(STREAM_PARAMETERS), last_event_id],
        ),
        _describe_path(
            f"{chain}/changes",
            "getChanges",
            "The tables, with the blocks that have changed since a cursor",
            _describe_json("ChainUpdate"),
            _describe_parameters(CHANGE_PARAMETERS),
        ),
        _describe_path(
            f"{chain}/rpc",
            "callRpc",
            "JSON-RPC: eth_getLogs, log filters, eth_blockNumber and eth_chainId",
            _describe_json(rpc_message),
            _describe_parameters(["access_token"]),
            body=rpc_message,
        ),
        _describe_path(
            "/v1/sql",
            "runSql",
            "A read-only SQL query",
            _describe_json("SqlResponse") | exports,
            body=sql_request,
        ),
        _describe_path(
            "/v1/cluster", "getCluster", "Leader, workers and replicas", _describe_json("ClusterStatus")
        ),
        _describe_path(
            "/v1/overview",
            "getOverview",
            "All statuses and activities, and the cluster",
            _describe_json("Overview"),
        ),
        _describe_path("/metrics", "getMetrics", "Prometheus metrics", _describe_text("text/plain")),
        _describe_path("/healthz", "getHealth", "Liveness probe", any_object),
        _describe_path("/readyz", "getReadiness", "Readiness probe", any_object),
        _describe_path("/openapi.json", "getOpenApi", "This description", any_object),
    ]
    operations = dict(paths)
    rpc = operations[f"{chain}/rpc"]
    rpc["get"] = {
        "operationId": "openRpcSocket",
        "summary": "JSON-RPC over WebSocket, also eth_subscribe for logs",
        "parameters": rpc["post"]["parameters"],
        "responses": {"101": {"description": "The connection is a WebSocket."}, **_describe_errors()},
    }
    return operations


@functools.cache
def build_description() -> Json:
    _, schemas = msgspec.json.schema_components(MODELS, ref_template="#/components/schemas/{name}")
    return {
        "openapi": "3.1.0",
        "info": {"title": "chainfill", "version": version("chainfill")},
        "security": [{"apiKey": []}, {}],
        "paths": _describe_paths(),
        "components": {
            "schemas": schemas,
            "securitySchemes": {"apiKey": {"type": "http", "scheme": "bearer"}},
            "responses": {
                status: {"description": description, "content": _describe_json("ErrorBody")}
                for status, description in ERROR_RESPONSES.items()
            },
        },
    }


@routes.get("/openapi.json")
async def get_description(request: web.Request) -> web.Response:
    return create_json_response(build_description())
