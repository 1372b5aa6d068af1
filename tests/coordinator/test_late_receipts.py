"""The real `HeadFallback` in virtual time: a prompt endpoint without receipts beside a late one with them."""

import asyncio
from types import SimpleNamespace

import pytest

from chainfill.ingest.head import fallback
from chainfill.ingest.head.reads import HeadLogs, HeadRequest
from tests.coordinator.head_harness import VirtualLoop

pytestmark = pytest.mark.usefixtures("virtual_time")

BLOCK_SECONDS = 2


class EndpointPair:
    """Endpoint 1 has its receipts, and with `has_late_headers` its headers, `delay` after endpoint 0."""

    def __init__(self, has_late_headers):
        self.loop, self.has_late_headers = VirtualLoop(), has_late_headers
        self.delay, self.is_altered, self.block_times = 0, False, {}
        self.clients = [
            SimpleNamespace(latency=0.01, limits=SimpleNamespace(lowest_head=0), get_headers=self.get_headers)
            for _ in range(2)
        ]
        self.fallback = fallback.HeadFallback(self.clients, self.read_logs)

    def get_remaining_delay(self, number):
        return max(0, self.block_times[number] + self.delay - self.loop.seconds)

    async def get_headers(self, numbers):
        await asyncio.sleep(0.01)
        is_missing = self.has_late_headers and self.get_remaining_delay(numbers[0])
        return [None if is_missing else SimpleNamespace(hash=numbers[0])]

    async def read_logs(self, request, index):
        lacks_receipts = index == 0 or request.skips_receipts
        await asyncio.sleep(0.01 + (not lacks_receipts) * self.get_remaining_delay(request.headers[0].number))
        logs = "altered" if self.is_altered and index == 0 else "true"
        return HeadLogs(
            logs,
            needed_receipts=True,
            lacks_receipts=lacks_receipts,
            has_skipped_receipts=request.skips_receipts,
        )

    def read_block(self, delay):
        """Return the result and the seconds until it arrived."""
        self.delay, number = delay, len(self.block_times) + 1
        self.loop.run_for(BLOCK_SECONDS)
        self.block_times[number] = self.loop.seconds
        self.clients[1].limits.lowest_head = number - 1 - self.has_late_headers * int(delay / BLOCK_SECONDS)
        request = HeadRequest([SimpleNamespace(number=number, hash=number)], None)
        result = self.loop.run_until_complete(self.fallback.fetch_logs(request, 0))
        return result, self.loop.seconds - self.block_times[number]


@pytest.fixture(params=[False, True], ids=["late_receipts", "late_headers"])
def pair(request, monkeypatch):
    pair = EndpointPair(request.param)
    monkeypatch.setattr(fallback, "contains_logs", str.__eq__)
    return pair


@pytest.mark.parametrize("delay", [4, 8, 25])
def test_log_that_is_altered_beside_a_persistently_late_endpoint_is_not_returned(pair, delay):
    for _ in range(20):
        pair.read_block(delay)
    pair.is_altered = True
    assert pair.read_block(delay)[0].logs == "true"


@pytest.mark.parametrize("delay", [4, 8, 25])
@pytest.mark.parametrize("pair", [False], indirect=True)
def test_persistently_late_receipts_delay_few_blocks(pair, delay):
    waits = [pair.read_block(delay)[1] for _ in range(300)][10:]
    assert max(waits) < 3
    assert sum(seconds > 0.1 for seconds in waits) < 0.1 * len(waits)


@pytest.mark.parametrize("delay", [4, 8, 25])
@pytest.mark.parametrize("pair", [True], indirect=True)
def test_persistently_late_headers_delay_a_block_only_until_they_arrive(pair, delay):
    waits = [pair.read_block(delay)[1] for _ in range(30)]
    assert max(waits) < delay + fallback.SHORT_DELAY_SECONDS + 0.1


def test_occasionally_late_endpoint_is_always_awaited(pair):
    assert not any(pair.read_block(delay)[0].lacks_receipts for delay in [8, 0, 0, 0, 0] * 30)


def test_late_endpoint_that_has_refuted_logs_is_always_awaited(pair):
    for index in range(50):
        pair.is_altered = index in (2, 49)
        assert pair.read_block(8)[0].logs == "true"


def test_endpoint_that_is_prompt_again_is_awaited_again(pair):
    for delay in [8] * 20 + [0.5] * 70:
        pair.read_block(delay)
    pair.is_altered = True
    assert pair.read_block(8)[0].logs == "true"
