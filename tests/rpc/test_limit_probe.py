"""Limits whose errors have a misleading text or none, in the backfill and at the head."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web

from chainfill.model.abi import parse_signature
from chainfill.rpc import limit_probe
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.errors import RpcError
from chainfill.rpc.failures import Failure
from chainfill.rpc.headers import build_header_call
from chainfill.rpc.log_filter import build_head_filter
from tests.harness.head_reader import fetch_head_logs
from tests.harness.waiting import wait_until_async
from tests.ingest.fake_backfill import HEAD_BLOCK, fetch_keys
from tests.rpc.fake_provider import DEFINITION, SOURCE, FakeProvider, list_batch_keys, open_client, read_calls

WIDE_SOURCE = msgspec.structs.replace(
    SOURCE,
    events=(*SOURCE.events, *(parse_signature(f"Other{index}()") for index in range(11))),
    addresses=(*SOURCE.addresses, *(bytes([200 + index]) * 20 for index in range(29))),
)
WIDE_DEFINITION = msgspec.structs.replace(DEFINITION, sources=(WIDE_SOURCE,))
LIMITS = {"max_range": 300, "max_addresses": 10, "max_topics": 5}
ERRORS = [
    (500, "Internal error"),
    (429, "Too many requests"),
    (200, "declined"),
    (200, "block range is too wide"),
    (200, "too many addresses, the limit is 10"),
    (200, "header not found"),
    (402, "Payment Required"),
]


class LimitedProvider(FakeProvider):
    """Refuses a whole request if `is_refused(query, batch_size)` holds for one of its `eth_getLogs` calls."""

    def __init__(self, is_refused, status, message):
        super().__init__(range(0, HEAD_BLOCK, 3), HEAD_BLOCK)
        self.is_refused = is_refused
        self.status, self.error = status, {"code": -32000, "message": message}

    async def handle_request(self, request):
        calls = await read_calls(request)
        queries = [call["params"][0] for call in calls if call["method"] == "eth_getLogs"]
        if any(self.is_refused(query, len(calls)) for query in queries):
            return web.json_response({"id": None, "error": self.error}, status=self.status)
        return await super().handle_request(request)


def list_blocks(query):
    first_block, last_block = (
        int(query.get(key) or query["blockHash"], 16) for key in ("fromBlock", "toBlock")
    )
    return range(first_block, last_block + 1)


def create_provider(field, status, message):
    def is_refused(query, _):
        sizes = list_blocks(query), query.get("address", []), query.get("topics", [[]])[0]
        return len(dict(zip(LIMITS, sizes, strict=True))[field]) > LIMITS[field]

    return LimitedProvider(is_refused, status, message)


def get_learned_limits(permits):
    limits, defaults = permits.describe_endpoints("test")[0].limits, EndpointLimits()
    fields = (*LIMITS, "max_batch_size", "requires_address")
    return {
        name: getattr(limits, name) for name in fields if getattr(limits, name) != getattr(defaults, name)
    }


async def fetch_head_keys(client, first_block, last_block):
    """Retry as the head follower does."""
    async with asyncio.timeout(60):
        headers = await client.get_headers(range(first_block, last_block + 1), 0)
        while True:
            with contextlib.suppress(RpcError):
                return list_batch_keys(
                    await fetch_head_logs(client, headers, build_head_filter([WIDE_SOURCE]), 0)
                )


@pytest.mark.slow
@pytest.mark.parametrize(("status", "message"), ERRORS)
@pytest.mark.parametrize("field", LIMITS)
async def test_a_backfill_learns_the_limit_and_no_other(field, status, message):
    provider = create_provider(field, status, message)
    async with open_client(provider, definition=WIDE_DEFINITION) as (client, permits):
        assert await fetch_keys(client, 0, 5_999, WIDE_DEFINITION) == provider.list_keys(0, 5_999)
        assert get_learned_limits(permits) == {field: pytest.approx(LIMITS[field], rel=0.2)}
    assert provider.call_count < 1_000


@pytest.mark.parametrize(("status", "message"), ERRORS[:3])
@pytest.mark.parametrize("field", ["max_addresses", "max_topics"])
async def test_the_head_learns_the_limit_without_receipts(field, status, message):
    provider = create_provider(field, status, message)
    provider.receipts_refusal, provider.has_transaction_receipts = "method not found", False
    async with open_client(provider, definition=WIDE_DEFINITION) as (client, permits):
        for blocks in [(300, 300), (300, 302), (303, 305), (306, 340)]:
            assert await fetch_head_keys(client, *blocks) == provider.list_keys(*blocks)
        assert get_learned_limits(permits) == {field: LIMITS[field]}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("status", "message"), [*ERRORS[:3], (200, "method eth_getLogs in batch triggered rate limit")]
)
async def test_batches_stop_where_only_those_with_logs_are_refused(status, message):
    provider = LimitedProvider(lambda _, batch_size: batch_size > 1, status, message)
    provider.blocks = [0, 50_000]
    async with open_client(provider) as (client, permits):
        await client.get_finalized_headers(range(50))
        assert await fetch_keys(client, 0, 5_999) == provider.list_keys(0, 5_999)
        assert get_learned_limits(permits) == {"max_batch_size": 1}


@pytest.mark.slow
@pytest.mark.parametrize(("status", "message"), ERRORS[:3])
async def test_a_block_whose_logs_always_fail_is_read_from_receipts(status, message):
    own_address = f"0x{SOURCE.addresses[0].hex()}"

    def is_refused(query, _):
        return 777 in list_blocks(query) and own_address in query.get("address", [own_address])

    provider = LimitedProvider(is_refused, status, message)
    async with open_client(provider) as (client, permits):
        assert await fetch_keys(client, 0, 5_999) == provider.list_keys(0, 5_999)
        assert get_learned_limits(permits) == {}


@pytest.mark.slow
@pytest.mark.parametrize(("status", "message"), ERRORS[:3])
async def test_an_outage_leaves_the_limits_unchanged(status, message):
    refusals = iter([])
    provider = LimitedProvider(lambda *_: next(refusals, False), status, message)
    async with open_client(provider, definition=WIDE_DEFINITION) as (client, permits):
        await client.get_finalized_header(0)
        refusals = iter([True] * 6)
        assert await fetch_keys(client, 0, 5_999, WIDE_DEFINITION) == provider.list_keys(0, 5_999)
        assert get_learned_limits(permits) == {} and not next(refusals, False)


async def test_no_retest_outlives_the_stop_of_its_probe():
    provider = create_provider("max_topics", *ERRORS[0])
    async with open_client(provider, definition=WIDE_DEFINITION) as (client, _):
        await fetch_keys(client, 0, 999, WIDE_DEFINITION)
        names = "_retest_limit", "_run_search"
        tasks = [task for task in asyncio.all_tasks() if task.get_coro().__name__ in names]
        await client.transport.stop_background_tasks(client.chain.endpoints)
        assert tasks and all(task.done() for task in tasks)


async def test_a_limit_is_withdrawn_once_the_endpoint_lifts_it():
    provider = create_provider("max_topics", *ERRORS[0])
    async with open_client(provider, definition=WIDE_DEFINITION) as (client, permits):
        await fetch_keys(client, 0, 999, WIDE_DEFINITION)
        assert get_learned_limits(permits)
        provider.is_refused = lambda *_: False
        await wait_until_async(lambda: not get_learned_limits(permits), "the withdrawal of the limits")


async def test_limit_of_one_address_that_is_worded_as_a_rate_limit_is_learned():
    provider = LimitedProvider(lambda query, _: len(query.get("address", [])) != 1, 429, "Too many requests")
    source = msgspec.structs.replace(SOURCE, addresses=WIDE_SOURCE.addresses[:3])
    definition = msgspec.structs.replace(DEFINITION, sources=(source,))
    async with open_client(provider, definition=definition) as (client, permits), asyncio.timeout(120):
        assert await fetch_keys(client, 0, 300, definition) == provider.list_keys(0, 300)
        assert get_learned_limits(permits)["max_addresses"] == 1


@pytest.mark.parametrize(
    ("batch_size", "accepted_size", "seconds", "expects_search"),
    [(16, 64, 29, False), (16, 64, 31, True), (16, 8, 0, True), (2, 64, 0, True)],
)
def test_rate_limit_of_a_batch_starts_no_search_soon_after_one_as_large_was_accepted(
    monkeypatch, batch_size, accepted_size, seconds, expects_search
):
    clock, searches = SimpleNamespace(now=0), []
    monkeypatch.setattr(limit_probe, "time", SimpleNamespace(monotonic=lambda: clock.now))
    probe, call = limit_probe.LimitProbe(lambda search: searches.append(search.close())), build_header_call(1)
    probe.record_success(call, accepted_size)
    probe.record_success(call, 1)
    clock.now, failure = seconds, Failure(Outcome.RATE_LIMITED, "Too many requests")

    for _ in range(2):
        probe.record_failure(
            limit_probe.FailedRequest([call] * batch_size, call, failure, seconds, None, None, False)
        )

    assert bool(searches) == expects_search
