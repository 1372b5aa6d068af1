"""A worker's messages about a chain go to that chain's newest leader, and only once it has joined it."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.ingest.sources.portal.messages import PortalContradiction
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.coordinators import TABLE_KEY, LeaderTable
from chainfill.protocol import (
    WORKER_DECODER,
    AcceptJoin,
    AcquirePermit,
    Channel,
    GrantPermit,
    Heartbeat,
    Hello,
    JoinChain,
    LeadChain,
    LeaderHeartbeat,
    RejectPortal,
    ReportCall,
)
from chainfill.rpc.endpoints.observations import Omission
from chainfill.rpc.endpoints.permits import (
    EndpointLimits,
    ObservationReport,
    Permit,
    PermitRequest,
)
from chainfill.settings import SqliteLocation
from chainfill.worker import coordinator_connection
from chainfill.worker.coordinator_client import LeaderLink

HELLO = Hello("worker", "node")


class Coordinator:
    """The coordinator's end of one session."""

    def __init__(self, channel):
        self.channel, self._messages = channel, []

    async def receive_message(self):
        while not self._messages:
            self._messages = [
                item for item in await self.channel.receive() if not isinstance(item, Heartbeat)
            ]
        return self._messages.pop(0)

    async def offer_chain(self, name, term):
        self.channel.send(LeadChain(f"{name}-1", name, term, 0, ()))
        join = await self.receive_message()
        assert isinstance(join, JoinChain)
        return AcceptJoin(join.chain, join.join_id)

    async def grant_permit(self, expected_chain, endpoint_index):
        request = await self.receive_message()
        assert (type(request), request.request.chain) == (AcquirePermit, expected_chain)
        self.channel.send(GrantPermit(request.request_id, Permit(1, endpoint_index, 1, EndpointLimits())))


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """Yields the link, and its sessions with two coordinators, neither of which leads yet."""

    async def accept_worker(request):
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        with contextlib.closing(Channel(socket, WORKER_DECODER)) as channel:
            sessions.put_nowait(Coordinator(channel))
            await asyncio.wait([run_task])
        return socket

    monkeypatch.setattr(coordinator_connection, "WATCH_SECONDS", 3_600)
    monkeypatch.setattr(coordinator_connection, "SILENCE_INTERVALS", 100)
    handler = Mock(
        prepare_joins=AsyncMock(),
        build_join=lambda offer: (JoinChain(offer.chain, offer.run_id), []),
        build_heartbeat=lambda: Heartbeat(1, None),
    )
    sessions = asyncio.Queue()
    async with (
        create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store,
        RawTestServer(accept_worker) as server,
    ):
        table = LeaderTable(1, urls=dict.fromkeys("ab", f"http://{server.host}:{server.port}"))
        await store.transact({}, {TABLE_KEY: msgspec.msgpack.encode(table)})
        link = LeaderLink(store, False, HELLO, handler)
        run_task = asyncio.create_task(link.run())
        coordinators = [await sessions.get(), await sessions.get()]
        assert [await item.receive_message() for item in coordinators] == [HELLO, HELLO]
        yield link, *coordinators
        run_task.cancel()
        await asyncio.wait([run_task])


async def test_each_chain_has_its_own_leader(cluster):
    link, first, second = cluster
    permits = asyncio.gather(*(link.acquire(PermitRequest(name, 0)) for name in ("x", "y")))
    first.channel.send(await first.offer_chain("x", 1))
    second.channel.send(await second.offer_chain("y", 1))

    await first.grant_permit("x", 1)
    await second.grant_permit("y", 2)

    assert [permit.endpoint_index for permit in await permits] == [1, 2]


async def test_open_request_follows_the_highest_term_once_its_join_is_accepted(cluster):
    link, first, second = cluster
    first.channel.send(await first.offer_chain("x", 1))
    permit = asyncio.create_task(link.acquire(PermitRequest("x", 0)))
    request = await first.receive_message()

    acceptance = await second.offer_chain("x", 2)
    first.channel.send(GrantPermit(request.request_id, Permit(1, 1, 1, EndpointLimits())))
    first.channel.send(LeadChain("x-1", "x", 1, 1, ()))
    await first.offer_chain("y", 1)  # The worker has read the deposed leader's messages.
    link.report(report := ObservationReport("x", 0, (Omission(),)))
    assert await second.receive_message() == ReportCall(report)
    second.channel.send(acceptance)
    await second.grant_permit("x", 2)

    assert (await permit).endpoint_index == 2


async def test_omission_that_is_found_without_a_leader_reaches_the_next_one(cluster):
    link, first, _ = cluster
    link.report(report := ObservationReport("x", 0, (Omission(),)))
    await first.offer_chain("x", 1)
    assert await first.receive_message() == ReportCall(report)


async def test_contradiction_of_a_portal_reaches_the_next_leader_too(cluster):
    link, first, second = cluster
    first.channel.send(await first.offer_chain("x", 1))
    link.reject_portal("x", message := RejectPortal("x-1", PortalContradiction(5, "it omits a log")))
    assert await first.receive_message() == message
    await second.offer_chain("x", 2)
    assert await second.receive_message() == message


async def test_permit_that_is_read_after_a_pause_ends_the_session_unused(cluster, monkeypatch):
    link, first, _ = cluster
    permit = asyncio.create_task(link.acquire(PermitRequest("x", 0)))
    first.channel.send(await first.offer_chain("x", 1))
    request = await first.receive_message()
    monkeypatch.setattr(coordinator_connection, "SILENCE_INTERVALS", 0)

    first.channel.send(LeaderHeartbeat({}, 1))
    first.channel.send(GrantPermit(request.request_id, Permit(1, 0, 1, EndpointLimits())))

    with pytest.raises(ConnectionError):
        await first.receive_message()
    assert not permit.done()
    permit.cancel()
