"""Checks the description against the running server."""

import json
from types import SimpleNamespace

import jsonschema
from openapi_spec_validator import validate

from chainfill.api.server import create_application
from tests.api.deployment import LOCAL_API_KEY

UNDESCRIBED_PATHS = {"/", "/dashboard/{name}"}
EXAMPLES = {
    "access_token": LOCAL_API_KEY,
    "from_block": 1,
    "from_time": 1,
    "to_time": "2030-01-01",
    "source": "Pool",
    "event": "Swap",
    "address": "0x" + "aa" * 20,
    "parent": "0x" + "fa" * 20,
    "transaction_hash": "0x" + "00" * 32,
}
ANCHOR = {"branch_epoch": 0, "anchor_block": 100}


def check_response(description, response_object, body):
    """Objects may have only the described members."""
    if "$ref" in response_object:
        response_object = description["components"]["responses"][response_object["$ref"].rpartition("/")[2]]
    schemas = description["components"]["schemas"]
    strict_schemas = {name: {**schema, "additionalProperties": False} for name, schema in schemas.items()}
    schema = response_object["content"]["application/json"]["schema"]
    jsonschema.validate(body, {**schema, "components": {"schemas": strict_schemas}})


async def test_description_is_valid_and_has_every_route(server):
    description = await server.get("/openapi.json")
    validate(description)
    served = {
        (route.resource.canonical, route.method.lower())
        for route in create_application(SimpleNamespace()).router.routes()
        if route.method != "HEAD" and route.resource.canonical not in UNDESCRIBED_PATHS
    }
    assert {(path, method) for path, item in description["paths"].items() for method in item} == served


async def check_get_routes(server, description, is_selected):
    for path, item in description["paths"].items():
        if "200" not in item.get("get", {}).get("responses", ()) or not is_selected(path):
            continue
        responses = item["get"]["responses"]
        cases = [{}] + [
            {parameter["name"]: parameter["schema"].get("default") or EXAMPLES[parameter["name"]]}
            for parameter in item["get"]["parameters"]
            if parameter["in"] == "query"
            and parameter["name"] not in ("cursor", "arguments", "groups", "transaction.from", *ANCHOR)
        ]
        cases += [ANCHOR] * path.endswith("/events")
        for parameters in cases:
            async with server.request(path.format(chain="test", view="trades"), **parameters) as response:
                assert response.status == 200, (path, parameters)
                assert response.content_type in responses["200"]["content"]
                if response.content_type == "application/json":
                    check_response(description, responses["200"], json.loads(await response.read()))


async def test_described_parameters_are_accepted_and_responses_match(server, leader):
    await leader.reorganize(108, length=2)
    description = await server.get("/openapi.json")
    # test_views.py and test_postgres_calls.py request the others, on chains that have such tables.
    # So does test_transaction_fields.py with `transaction.from`.
    await check_get_routes(server, description, lambda path: "{view}" not in path and "{name}" not in path)

    responses = description["paths"]["/v1/chains/{chain}/events"]["get"]["responses"]
    cursor = (await server.get("events", from_block=110))["poll_cursor"]
    await leader.reorganize(108, length=2)
    await server.wait_for_status(branch_epoch=2)
    for status, parameters in {400: {"limit": 0}, 409: {"cursor": cursor}, 503: {"to_block": 999}}.items():
        body = await server.get("events", status, timeout=0, **parameters)
        check_response(description, responses[str(status)], body)
