"""One suite for both object stores, then the failover between S3 gateways."""

import asyncio
import socket
import time
from dataclasses import replace
from random import Random

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.storage import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.object_store import s3 as s3_store
from chainfill.storage.object_store.factory import open_object_store

pytestmark = pytest.mark.slow


async def test_put_then_get(objects, prefix):
    data = Random(1).randbytes(5_000_000)
    await objects.put(f"{prefix}/1/a", b"replaced")
    await objects.put(f"{prefix}/1/a", data)
    assert await objects.get(f"{prefix}/1/a") == data
    for start, stop in [
        (0, 1),
        (4_000_000, 4_500_000),
        (7, 7),
        (4_999_990, 6_000_000),
        (5_000_000, 5_000_009),
    ]:
        assert await objects.get_range(f"{prefix}/1/a", start, stop) == data[start:stop]


async def test_missing_object_carries_its_key(objects, prefix):
    for read in (objects.get(f"{prefix}/a"), objects.get_range(f"{prefix}/a", 0, 10)):
        with pytest.raises(MissingObjectError) as raised:
            await read
        assert raised.value.key == f"{prefix}/a"


async def test_list_and_delete(objects, prefix):
    assert await objects.list_keys(f"{prefix}/chain/") == []
    keys = [f"{prefix}/chain/1/a", f"{prefix}/chain/1/b", f"{prefix}/chain/2/c"]
    for key in [*keys, f"{prefix}/chain-2/1/d"]:
        await objects.put(key, b"x")
    assert await objects.list_keys(f"{prefix}/chain/") == keys
    await objects.delete([keys[0], f"{prefix}/absent", keys[2]])
    await objects.delete([f"{prefix}/absent"])
    await objects.delete([])
    assert await objects.list_keys(f"{prefix}/chain") == [keys[1]]


@pytest.fixture
def refusing_endpoint():
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{bound.getsockname()[1]}"


@pytest.fixture
def silent_endpoint():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


async def test_failover_passes_dead_and_silent_gateways(
    garage, prefix, refusing_endpoint, silent_endpoint, monkeypatch
):
    monkeypatch.setattr(s3_store, "get_replica_timeout", lambda gateway_count: 0)
    monkeypatch.setattr(s3_store, "WRITE_TIMEOUT_MARGIN", 0.1)
    location = replace(garage, endpoints=(silent_endpoint, refusing_endpoint, *garage.endpoints))
    objects = open_object_store(location)
    for attempt in range(2):
        with pytest.raises(ObjectStoreError):
            await objects.put(f"{prefix}{attempt}", b"value")
    await objects.put(prefix, b"value")
    assert await open_object_store(location).get_range(prefix, 1, 3) == b"al"
    # A key that two gateways were asked to write could be lost after its write was acknowledged.
    for attempt in range(2):
        with pytest.raises(MissingObjectError):
            await open_object_store(garage).get(f"{prefix}{attempt}")


async def test_object_is_missing_only_if_two_gateways_agree(garage, prefix, refusing_endpoint):
    with pytest.raises(MissingObjectError):
        await open_object_store(replace(garage, endpoints=(refusing_endpoint, *garage.endpoints * 2))).get(
            prefix
        )
    with pytest.raises(ObjectStoreError) as raised:
        await open_object_store(replace(garage, endpoints=(refusing_endpoint,) * 2 + garage.endpoints)).get(
            prefix
        )
    assert not isinstance(raised.value, MissingObjectError)


@pytest.mark.parametrize("fields", [{"bucket": "other"}, {"secret_access_key": "9" * 64}])
async def test_wrong_bucket_or_secret_is_not_a_missing_object(garage, prefix, fields):
    location = replace(garage, **fields)
    with pytest.raises(ObjectStoreError) as raised:
        await open_object_store(location).get(prefix)
    assert not isinstance(raised.value, MissingObjectError)
    assert location.secret_access_key not in str(raised.value)


async def test_silent_store_times_out(garage, silent_endpoint, monkeypatch):
    monkeypatch.setattr(s3_store, "OPERATION_TIMEOUT", 0.2)
    with pytest.raises(ObjectStoreError, match="no S3 gateway answered"):
        await open_object_store(replace(garage, endpoints=(silent_endpoint,))).get_range("a", 0, 1)


async def test_object_whose_blocks_are_damaged_is_corrupt(garage, garage_directory, prefix, monkeypatch):
    monkeypatch.setattr(s3_store, "INTERRUPTED_READ_DELAYS", (0, 0))
    data = prefix.encode() * 10_000
    await open_object_store(garage).put(prefix, data)
    (path,) = (path for path in (garage_directory / "data").glob("*/*/*") if path.read_bytes() == data)
    path.write_bytes(b"x" + data[1:])
    objects = open_object_store(replace(garage, endpoints=garage.endpoints * 3))
    for read in (objects.get(prefix), objects.get_range(prefix, 5, 50)):
        with pytest.raises(CorruptObjectError) as raised:
            await read
        assert raised.value.key == prefix


async def test_next_request_reaches_the_gateways_that_were_not_tried(garage, prefix, refusing_endpoint):
    endpoints = (refusing_endpoint,) * s3_store.MAX_ATTEMPTS + garage.endpoints
    objects = open_object_store(replace(garage, endpoints=endpoints))
    await open_object_store(garage).put(prefix, b"value")
    with pytest.raises(ObjectStoreError):
        await objects.get(prefix)
    assert await objects.get(prefix) == b"value"


async def test_read_is_repeated_after_the_gateways_timed_out_internally(garage, monkeypatch):
    async def answer_request(request):
        if (status := next(statuses, 200)) != 200:
            await asyncio.sleep(0.1)
        return web.Response(status=status, body=b"value", headers=headers)

    statuses = iter([503] * s3_store.MAX_ATTEMPTS)
    headers = {"ETag": '"1"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
    monkeypatch.setattr(s3_store, "get_replica_timeout", lambda gateway_count: 0.05)
    async with RawTestServer(answer_request) as server:
        location = replace(garage, endpoints=(str(server.make_url("")),) * s3_store.MAX_ATTEMPTS)
        assert await open_object_store(location).get("key") == b"value"


@pytest.mark.parametrize("gateway_count", [1, 3])
@pytest.mark.parametrize("outage_seconds", [0.6, 600])
async def test_cut_body_followed_by_an_outage_is_not_corruption(garage, gateway_count, outage_seconds):
    async def answer_request(request):
        request_times.append(time.monotonic())
        if len(request_times) <= gateway_count:
            response = web.StreamResponse(headers={**headers, "Content-Length": str(len(data))})
            await response.prepare(request)
            await response.write(data[:1000])
            request.transport.close()
            return response
        if time.monotonic() - request_times[0] < outage_seconds:
            return web.Response(status=503)
        return web.Response(body=data, headers=headers)

    request_times, data = [], Random(2).randbytes(100_000)
    headers = {"ETag": '"1"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
    async with RawTestServer(answer_request) as server:
        objects = open_object_store(replace(garage, endpoints=(str(server.make_url("")),) * gateway_count))
        (result,) = await asyncio.gather(objects.get("key"), return_exceptions=True)
    assert result == data if outage_seconds < 1 else type(result) is ObjectStoreError


async def test_deletion_needs_no_bulk_request(garage):
    async def answer_like_google_cloud_storage(request):
        if request.method != "DELETE":
            return web.Response(status=400, text="<Error><Code>NotImplemented</Code></Error>")
        if (key := request.path.rpartition("/")[2]) not in stored_keys:
            return web.Response(status=404, text="<Error><Code>NoSuchKey</Code></Error>")
        stored_keys.remove(key)
        return web.Response(status=204)

    stored_keys = {str(index) for index in range(150)}
    async with RawTestServer(answer_like_google_cloud_storage) as server:
        objects = open_object_store(replace(garage, endpoints=(str(server.make_url("")),)))
        await objects.delete(["absent", *(str(index) for index in range(149))])
    assert stored_keys == {"149"}
