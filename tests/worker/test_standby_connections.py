"""A worker's connection to a standby exists before the failover."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.coordinators import register_coordinator
from chainfill.metastore.election import acquire_leadership
from chainfill.protocol import WORKER_PATH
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
