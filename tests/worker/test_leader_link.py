"""A worker's messages about a chain go to that chain's newest leader, and only once it has joined it."""

import asyncio
import contextlib
from functools import partial
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.ingest.sources.portal.messages import PortalContradiction
from chainfill.metastore import coordinators
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.coordinators import TABLE_KEY, LeaderTable
from chainfill.protocol import (
    WORKER_DECODER,
    AcceptJoin,
    AcquirePermit,
    Channel,
    CoordinatorState,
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
from chainfill.worker import coordinator_client, coordinator_connection, unsaved_findings
from chainfill.worker.coordinator_client import LeaderLink
from chainfill.worker.service import Worker
from tests.harness.waiting import wait_until_async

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

    async def receive_heartbeat(self):
        while not (
            heartbeats := [item for item in await self.channel.receive() if isinstance(item, Heartbeat)]
        ):
            pass
        return heartbeats[-1]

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


async def test_all_coordinators_learn_of_the_chains_with_open_work(cluster):
    link, first, second = cluster
    for name in "xyz":
        first.channel.send(await first.offer_chain(name, 1))
    permit = asyncio.create_task(link.acquire(PermitRequest("x", 0)))
    await first.receive_message()
    link.report(ObservationReport("y", 0, (Omission(),)))

    link.send_heartbeats()

    assert (await second.receive_heartbeat()).held_chains == {"x-1", "y-1"}
    permit.cancel()


@pytest.mark.parametrize("can_save", [False, True])
async def test_findings_are_kept_while_the_leader_cannot_save(cluster, monkeypatch, can_save):
    link, first, _ = cluster
    for module in coordinator_client, unsaved_findings:
        monkeypatch.setattr(module, "SAVE_SECONDS", 0.1)
    first.channel.send(await first.offer_chain("x", 1))
    link.report(ObservationReport("x", 0, (Omission(),)))

    for _ in range(round(2.5 * coordinator_client.WATCH_SECONDS / 0.1)):
        first.channel.send(LeaderHeartbeat({}, 1, state=CoordinatorState(1, can_save=can_save)))
        await asyncio.sleep(0.1)

    assert bool(link.unsaved_findings["x"]) != can_save


@pytest.mark.parametrize(("revision", "is_read"), [(1, False), (2, True), (0, True)])
async def test_table_is_read_only_if_the_remaining_coordinator_has_another(
    cluster, monkeypatch, revision, is_read
):
    _, first, _silent = cluster
    monkeypatch.setattr(coordinator_client, "get_leader_idle_seconds", lambda _: 0.01)
    first.channel.send(LeaderHeartbeat({}, 1, state=CoordinatorState(revision)))
    await first.receive_heartbeat()
    monkeypatch.setattr(coordinators, "read_table", read_table := AsyncMock(return_value=LeaderTable()))

    for _ in range(25):
        first.channel.send(LeaderHeartbeat({}, 1, state=CoordinatorState(revision)))
        await asyncio.sleep(0.1)

    assert read_table.called == is_read


@pytest.mark.parametrize(("digest", "read_count"), [(b"own", 0), (b"other", 1)])
async def test_config_is_read_for_an_offer_only_if_its_leader_has_another(cluster, digest, read_count):
    async def refresh_config():
        worker._active.digest = digest

    link, first, _ = cluster
    worker = Mock(_chains={}, _cancelled_tasks=set())
    worker._active = Mock(
        digest=b"own", config=Mock(chains={}), refresh=AsyncMock(side_effect=refresh_config)
    )
    link._handler.prepare_joins = partial(Worker.prepare_joins, worker)
    first.channel.send(LeaderHeartbeat({}, 1, state=CoordinatorState(1, digest)))

    for name in "xyz":
        await first.offer_chain(name, 1)

    assert worker._active.refresh.call_count == read_count


async def test_connections_to_a_new_coordinator_are_spread_by_the_count_of_workers(cluster, monkeypatch):
    link, first, _ = cluster
    first.channel.send(LeaderHeartbeat({}, 1000, state=CoordinatorState(1)))
    await first.receive_heartbeat()
    delay_ranges = []
    monkeypatch.setattr(
        coordinator_connection, "random", Mock(uniform=lambda *bounds: delay_ranges.append(bounds) or 3_600)
    )

    table = LeaderTable(2, urls={**link._table.urls, "c": link._table.urls["a"]})
    await link._store.transact({}, {TABLE_KEY: msgspec.msgpack.encode(table)})

    await wait_until_async(lambda: delay_ranges, "the delay of the connection", 30)
    assert delay_ranges == [(0, 1000 / coordinator_connection.MAX_CONNECTIONS_PER_SECOND)]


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
