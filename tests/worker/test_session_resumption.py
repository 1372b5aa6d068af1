"""A worker that returns from a pause makes no call before the leader has checked its tasks."""

import asyncio
from typing import NamedTuple
from unittest.mock import AsyncMock, Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.protocol import WORKER_DECODER, AcquirePermit, Channel, GrantPermit, Hello, LeaderHeartbeat
from chainfill.rpc.endpoints.permits import EndpointLimits, Permit, PermitRequest
from chainfill.worker import coordinator_client
from chainfill.worker.coordinator_client import LeaderLink

HELLO = Hello("worker", "node", [], {})


class Session(NamedTuple):
    channel: Channel
    """The leader's end."""
    run_task: asyncio.Task
    acquire_task: asyncio.Task
    """Started before the session."""


@pytest.fixture
async def session(monkeypatch):
    async def accept_worker(request):
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        channels.put_nowait(Channel(socket, WORKER_DECODER))
        await asyncio.wait([run_task])
        return socket

    monkeypatch.setattr(coordinator_client, "WATCH_SECONDS", 3_600)
    monkeypatch.setattr(coordinator_client, "SILENCE_INTERVALS", 100)
    channels, link = asyncio.Queue(), LeaderLink(Mock(), Mock(), lambda: [HELLO], Mock(), AsyncMock())
    acquire_task = asyncio.create_task(link.acquire(PermitRequest("test", 0)))
    async with RawTestServer(accept_worker) as server, aiohttp.ClientSession() as client:
        leader = Mock(tls_url=f"http://{server.host}:{server.port}")
        run_task = asyncio.create_task(link._run_session(client, leader))
        channel = await channels.get()
        yield Session(channel, run_task, acquire_task)
        run_task.cancel()
        acquire_task.cancel()
        channel.close()
        await asyncio.wait([run_task, acquire_task])


def build_grant():
    return GrantPermit(0, Permit(1, 0, 1, EndpointLimits()))


async def test_open_permit_request_is_repeated_after_the_first_frame_of_the_leader(session):
    assert await session.channel.receive() == [HELLO]

    session.channel.send(LeaderHeartbeat({}, 1))

    assert [type(message) for message in await session.channel.receive()] == [AcquirePermit]
    session.channel.send(build_grant())
    assert (await session.acquire_task).endpoint_index == 0


async def test_permit_that_is_read_after_a_pause_ends_the_session_unused(session, monkeypatch):
    await session.channel.receive()
    monkeypatch.setattr(coordinator_client, "SILENCE_INTERVALS", 0)

    session.channel.send(build_grant())

    await asyncio.wait([session.run_task, session.acquire_task], return_when=asyncio.FIRST_COMPLETED)
    assert session.run_task.done() and not session.acquire_task.done()
