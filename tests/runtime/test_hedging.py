import asyncio

import pytest
from aiohttp import web

from chainfill.rpc import endpoint_client
from chainfill.runtime.hedging import MIN_SAMPLE_COUNT, HedgedAttempts, Hedger
from tests.rpc.fake_provider import FakeProvider, open_client


class StallingProvider(FakeProvider):
    """`handlers` answer the next requests."""

    def __init__(self):
        super().__init__([], head_block=10)
        self.handlers = []

    async def handle_request(self, request):
        response = await self.handlers.pop(0)() if self.handlers else None
        return await super().handle_request(request) if response is None else response


async def poll_head(monkeypatch, *handlers):
    """Return the endpoint's status after a poll whose requests go to `handlers`, with no retry."""
    monkeypatch.setattr(endpoint_client, "FIRST_TIMEOUT", 20)
    monkeypatch.setattr(endpoint_client, "MAX_ATTEMPTS", 1)
    provider = StallingProvider()
    async with open_client(provider) as (client, permits):
        for _ in range(MIN_SAMPLE_COUNT):
            await client.get_header("latest", 0)
        provider.handlers += handlers
        assert (await client.get_header("latest", 0)).number == provider.head_block
        return permits.describe_endpoints("test")[0]


@pytest.mark.parametrize("hanging_count", [1, 3])
async def test_later_request_answers_for_those_that_hang(monkeypatch, hanging_count):
    assert (await poll_head(monkeypatch, *[asyncio.Event().wait] * hanging_count)).error_count == 0


async def test_failure_of_the_second_request_does_not_end_the_first(monkeypatch):
    has_failed = asyncio.Event()

    async def answer_after_failure():
        await has_failed.wait()
        await asyncio.sleep(0.2)

    async def fail_request():
        has_failed.set()
        return web.Response(status=503)

    await poll_head(monkeypatch, answer_after_failure, fail_request)

    assert has_failed.is_set()


@pytest.mark.slow
async def test_hanging_requests_do_not_raise_the_hedge_delay():
    hedger = Hedger()
    async with asyncio.timeout(20):
        for is_hanging in [False] * MIN_SAMPLE_COUNT + [True] * 24:
            request = asyncio.sleep(3_600 * is_hanging)
            await hedger.run_request(request, lambda: asyncio.sleep(0), lambda _: True)


async def test_pruning_error_of_a_hedge_ends_the_wait_for_a_hanging_request(monkeypatch):
    async def refuse_header():
        return web.json_response({"id": 1, "error": {"code": 4444, "message": "pruned history unavailable"}})

    monkeypatch.setattr(endpoint_client, "FIRST_TIMEOUT", 20)
    provider = StallingProvider()
    async with open_client(provider) as (client, _):
        for _ in range(MIN_SAMPLE_COUNT):
            await client.get_header("latest", 0)
        provider.handlers += [asyncio.Event().wait, *[refuse_header] * 100]
        assert await asyncio.wait_for(client.get_header(5, 0), 2) is None


async def test_older_attempt_that_gets_its_response_leaves_the_timer_of_the_newest_one():
    attempts, has_hedge_started, hedge_flags = HedgedAttempts(max_count=3), asyncio.Event(), []

    async def make_attempt(is_hedge):
        hedge_flags.append(is_hedge)
        attempts.set_hedge_delay(0.01)
        if len(hedge_flags) == 1:
            await has_hedge_started.wait()
            attempts.set_hedge_delay(None)
        elif len(hedge_flags) == 2:
            has_hedge_started.set()
            await asyncio.Event().wait()

    async with asyncio.timeout(20):
        await attempts.run_until(lambda: len(hedge_flags) == 3, make_attempt)
    assert hedge_flags == [False, True, True]
