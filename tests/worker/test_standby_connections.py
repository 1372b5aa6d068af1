"""A worker's connection to a standby exists before the failover."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.coordinators import register_coordinator
from chainfill.metastore.election import acquire_leadership
from chainfill.protocol import WORKER_DECODER, WORKER_PATH, Channel, ReportCall
from chainfill.rpc.endpoints.permits import CallReport
from chainfill.supervisor.certificates import write_certificates
from chainfill.supervisor.plans import CommonOptions, plan_embedded
from chainfill.worker import standby_connections
from chainfill.worker.coordinator_client import LeaderLink


async def test_session_with_a_new_leader_reuses_the_connection_to_it_as_a_standby(tmp_path, monkeypatch):
    async def record_request(request):
        requests.put_nowait((request.path, request.transport.get_extra_info("peername")))
        return web.Response(status=404)

    monkeypatch.setattr(standby_connections, "FIRST_DELAY_SECONDS", (0, 0))
    (plan,) = plan_embedded(CommonOptions(tmp_path, 8080, 1, 1, "127.0.0.1", None)).nodes
    write_certificates(plan)
    requests, standby = asyncio.Queue(), RawTestServer(record_request)
    await standby.start_server(ssl=plan.tls.create_server_context())
    url = f"https://127.0.0.1:{standby.port}"
    async with create_metadata_store(plan.stores.metadata) as store, standby, asyncio.timeout(30):
        first_leader = await acquire_leadership(store, "first", "https://127.0.0.1:0")
        await register_coordinator(store, "second", url)
        link = LeaderLink(store, plan.tls.create_client_context(), list, print, lambda: asyncio.sleep(0))
        worker = asyncio.create_task(link.run())
        _, address = await requests.get()
        await first_leader.resign()
        await acquire_leadership(store, "second", url)
        assert await requests.get() == (WORKER_PATH, address)
        worker.cancel()
        await asyncio.wait([worker])


async def test_omission_that_is_found_without_a_leader_reaches_the_next_one(tmp_path):
    async def receive_frame(request):
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        frames.put_nowait(await Channel(socket, WORKER_DECODER).receive())
        return socket

    (plan,) = plan_embedded(CommonOptions(tmp_path, 8080, 1, 1, "127.0.0.1", None)).nodes
    write_certificates(plan)
    frames, leader = asyncio.Queue(), RawTestServer(receive_frame)
    await leader.start_server(ssl=plan.tls.create_server_context())
    async with create_metadata_store(plan.stores.metadata) as store, leader, asyncio.timeout(30):
        link = LeaderLink(store, plan.tls.create_client_context(), list, print, lambda: asyncio.sleep(0))
        link.report(report := CallReport("test", 0, omission_count=1))
        worker = asyncio.create_task(link.run())
        await acquire_leadership(store, "leader", f"https://127.0.0.1:{leader.port}")
        assert await frames.get() == [ReportCall(report)]
        worker.cancel()
        await asyncio.wait([worker])
