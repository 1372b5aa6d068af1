"""`verify` compares only responses of its file's config version."""

import asyncio

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.cli.verify_steps import StoredChain
from chainfill.metastore.manifest import ActivateDefinition
from chainfill.runtime.errors import ChainfillError
from tests.api.scripted_leader import TOKEN_BIT, TOKEN_SOURCE_TEXT, build_config


@pytest.fixture(params=["direct", "proxy without headers"])
async def api_url(request, server):
    async def forward_body(proxy_request):
        async with aiohttp.request("GET", server.url + proxy_request.path_qs) as response:
            return web.Response(status=response.status, body=await response.read())

    async with RawTestServer(forward_body) as proxy:
        yield server.url if request.param == "direct" else f"http://127.0.0.1:{proxy.port}"


@pytest.mark.parametrize(("method", "arguments"), [("read_logs", (0, 50)), ("read_children", (50,))])
async def test_verify_refuses_a_response_of_another_config(server, api_url, leader, method, arguments):
    stored = await asyncio.to_thread(StoredChain, api_url, None, leader.definition)
    assert len(await asyncio.to_thread(getattr(stored, method), *arguments))

    await leader.propose_config(build_config(TOKEN_SOURCE_TEXT))
    await leader.save_blocks(0, 110, TOKEN_BIT)
    await leader.commit(ActivateDefinition())
    await server.wait_for_status(config_version=leader.definition.version)

    with pytest.raises(ChainfillError, match=f"serves config version {leader.definition.version}"):
        await asyncio.to_thread(getattr(stored, method), *arguments)
