"""A probe shows a link that loses only full packets."""

import asyncio
import math

import pytest

from chainfill.coordinator.leadership import probes
from chainfill.rpc.endpoints.call_window import CallWindow
from tests.rpc.fake_provider import FakeProvider, open_client

PACKET_BYTES = 1500


@pytest.mark.parametrize("max_bytes", [PACKET_BYTES, math.inf])
async def test_probe_times_out_only_if_large_requests_are_lost(max_bytes, monkeypatch):
    provider, is_lost = FakeProvider([1], 100), asyncio.Event()
    handle_request = provider.handle_request

    async def drop_large_requests(request):
        if len(await request.read()) > max_bytes:
            is_lost.set()
            await asyncio.sleep(2 * probes.PROBE_TIMEOUT_SECONDS)
        return await handle_request(request)

    provider.handle_request = drop_large_requests
    monkeypatch.setattr(probes, "PROBE_TIMEOUT_SECONDS", 30 if max_bytes == math.inf else 3)
    async with open_client(provider) as (client, _):
        seconds = await probes._time_endpoint(client.chain, client.transport, 0, CallWindow(8))

    assert is_lost.is_set() == (max_bytes == PACKET_BYTES)
    assert (seconds >= probes.PROBE_TIMEOUT_SECONDS) == is_lost.is_set()
