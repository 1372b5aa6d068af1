import asyncio
import dataclasses
import logging

import aiohttp
import pytest
from aiohttp.test_utils import make_mocked_request

from chainfill.api import shared_memory
from chainfill.api.auth import keys
from chainfill.api.auth.access import AccessControl, QuotaTable
from chainfill.api.responses import RateLimitedError, UnauthorizedError
from chainfill.model.config.model import ApiConfig
from chainfill.settings import ProcessSettings
from tests.api.deployment import LOCAL_API_KEY
from tests.api.scripted_leader import build_config
from tests.harness.waiting import wait_until_async


def build_headers(token):
    return {"Authorization": f"Bearer {token}"}


async def wait_for_response(server, expected_status, token):
    async def has_status():
        async with server.request("", headers=build_headers(token)) as response:
            return response.status == expected_status

    await wait_until_async(has_status, timeout=30)


async def test_first_key_makes_keys_mandatory_and_revoking_ends_streams(deployment, server):
    token = await keys.create_key(deployment.store, "alice", 1000, max_streams=1)
    await wait_for_response(server, 200, token)
    for path in ("events", "stream", "/v1/chains", "/v1/cluster", "/metrics"):
        assert (await server.get_error(path, 401))["code"] == "unauthorized"
    await server.get_error("events", 401, headers=build_headers(token + "x"))
    await server.get("events", headers=build_headers(LOCAL_API_KEY))
    await server.get("/readyz")
    assert all(token.encode() not in value for _, value in await deployment.store.get_prefix("api_keys"))

    subscriber = await server.subscribe(headers=build_headers(token))
    await server.get_error("stream", 429, headers=build_headers(token))
    await keys.revoke_key(deployment.store, "alice")
    await wait_for_response(server, 401, token)
    with pytest.raises(aiohttp.ClientError):
        await subscriber.response.read()
    await server.get_error("events", 401)


async def test_stream_takes_a_key_in_its_url_and_never_logs_it(deployment, server, leader, caplog):
    caplog.set_level(logging.DEBUG)
    token, other_token = [await keys.create_key(deployment.store, name, 1000, max_streams=9) for name in "ab"]
    await wait_for_response(server, 200, other_token)

    message = await (await server.subscribe(access_token=token, from_block=110)).read_until("events")
    await leader.mine_blocks(1)
    headers = {"Last-Event-ID": message.id}
    resumed = await server.subscribe(access_token=other_token, from_block=110, headers=headers)
    assert (await resumed.read_until("events")).data["events"] == leader.list_events(111)

    await server.get_error("stream", 401, access_token=token + "x")
    await server.get_error("events", 401, access_token=token)
    reader, writer = await asyncio.open_connection("127.0.0.1", int(server.url.rpartition(":")[2]))
    writer.write(f"GET /v1/chains/test/stream?access_token={token} HTTP/bad\r\n\r\n".encode())
    assert b" 400 " in await reader.readline()
    writer.close()
    assert token not in caplog.text


async def test_key_names_are_unique_also_under_concurrency(deployment):
    names = ["a", "a", "b", "c"]
    results = await asyncio.gather(
        *(keys.create_key(deployment.store, name, 1, 1) for name in names), return_exceptions=True
    )
    assert sum(isinstance(result, keys.ApiKeyError) for result in results) == 1
    stored = await keys.list_keys(deployment.store)
    assert (sorted(key.name for key in stored), [key.id for key in stored]) == (["a", "b", "c"], [1, 2, 3])
    with pytest.raises(keys.ApiKeyError, match="'d'"):
        await keys.revoke_key(deployment.store, "d")


async def test_quota_is_per_key_and_shared_by_the_processes_of_a_node(deployment):
    slow_token = await keys.create_key(deployment.store, "slow", 0.01, 1)
    fast_token = await keys.create_key(deployment.store, "fast", 1000, 1)
    first_server, second_server = await deployment.start_server(), await deployment.start_server()
    await first_server.get("", headers=build_headers(slow_token))
    async with second_server.request("", headers=build_headers(slow_token)) as response:
        assert (response.status, (await response.json())["error"]["code"]) == (429, "rate_limited")
        assert 1 < int(response.headers["Retry-After"]) <= 100
    await second_server.get("", headers=build_headers(fast_token))


async def test_processes_share_a_quota_after_the_cache_is_deleted(deployment):
    async def get_status_code(server, token):
        async with server.request("", headers=build_headers(token)) as response:
            return response.status

    tokens = [await keys.create_key(deployment.store, name, 0.001, 1) for name in ("before", "after")]
    old_server, directory = await deployment.start_server(), deployment.directory / "cache/api/node0"
    assert await get_status_code(old_server, tokens[0]) == 200

    directory.rename(deployment.directory / "deleted")
    new_server = await deployment.start_server()
    await asyncio.sleep(2 * shared_memory.CHECK_INTERVAL_SECONDS)  # The servers run in this event loop.

    assert await get_status_code(new_server, tokens[0]) == 429
    assert [await get_status_code(server, tokens[1]) for server in (new_server, old_server)] == [200, 429]


def test_table_is_shared_once_its_file_can_be_created(tmp_path):
    (tmp_path / "cache").touch()
    table = shared_memory.SharedTable(tmp_path / "cache/table", 2)
    table.values[0] = 1.0
    table.remap_file()
    (tmp_path / "cache").unlink()
    other_table = shared_memory.SharedTable(tmp_path / "cache/table", 2)
    other_table.values[1] = 2.0

    table.remap_file()

    assert list(table.values) == list(other_table.values) == [1.0, 2.0]


def test_quota_admits_a_burst_and_then_the_rate(tmp_path):
    table, key = QuotaTable(tmp_path / "quotas"), keys.ApiKey(1, "a", b"", 8, 1, 0)

    def count_admitted(now):
        for count in range(100):
            try:
                table.charge(key, now)
            except RateLimitedError:
                return count
        return None

    # The last time is a clock that was set back.
    assert [count_admitted(now) for now in (1000, 1000, 1001, 1060, 500)] == [16, 0, 8, 16, 16]


@pytest.mark.parametrize("bind_host", ["0.0.0.0", "::", "192.0.2.7", "indexer.example"])
def test_listening_beyond_loopback_needs_keys_unless_public(tmp_path, bind_host):
    settings = ProcessSettings("node0", "api", None, None, 1, tmp_path, tmp_path, None, bind_host=bind_host)
    request = make_mocked_request("GET", "/v1/chains", {"Host": "localhost"})
    with pytest.raises(UnauthorizedError):
        AccessControl(settings, ApiConfig(), tmp_path / "quotas").authenticate(request)
    assert (
        AccessControl(settings, ApiConfig(public=True), tmp_path / "quotas").authenticate(request).key is None
    )


async def get_allowed_origin(server, origin, method="GET"):
    async with server.request("", method, headers={"Origin": origin}) as response:
        return response.headers.get("Access-Control-Allow-Origin")


async def test_keyless_local_api_is_closed_to_other_websites(server):
    assert await get_allowed_origin(server, "http://localhost:5173") == "http://localhost:5173"
    assert await get_allowed_origin(server, "https://app.example") is None
    await server.get_error("", 401, headers={"Host": "rebound.example"})


async def test_cors_follows_keys_and_config(deployment):
    origin = "https://app.example"
    listed = await deployment.start_server(
        dataclasses.replace(build_config(), api=ApiConfig(True, (origin,)))
    )
    assert await get_allowed_origin(listed, origin) == origin
    assert await get_allowed_origin(listed, "https://other.example") is None
    await keys.create_key(deployment.store, "browser", 1, 1)
    keyed = await deployment.start_server()
    assert await get_allowed_origin(keyed, origin) == origin
    async with keyed.request("events", "OPTIONS", headers={"Origin": origin}) as response:
        assert response.status == 204
        assert "Authorization" in response.headers["Access-Control-Allow-Headers"]


async def test_waiting_requests_are_limited_for_each_client(server, leader, monkeypatch):
    monkeypatch.setattr("chainfill.api.auth.access.MAX_OPEN_REQUESTS_PER_CLIENT", 2)
    subscriber = await server.subscribe()

    async def get_status_code():
        async with server.request("events", to_block=111, timeout=300) as response:
            return response.status

    requests = [asyncio.create_task(get_status_code()) for _ in range(3)]
    await asyncio.wait(requests, timeout=30, return_when=asyncio.FIRST_COMPLETED)
    await server.get("events", headers=build_headers(LOCAL_API_KEY))
    await leader.mine_blocks(1)

    assert sorted(await asyncio.gather(*requests)) == [200, 200, 503]
    assert await get_status_code() == 200
    await subscriber.read_until("heartbeat", to_block=111)
