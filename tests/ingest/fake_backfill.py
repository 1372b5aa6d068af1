"""Runs the range fetcher against a `FakeProvider`, and corrupts its responses."""

import asyncio
from contextlib import aclosing

from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.matching import Matcher
from tests.rpc.fake_provider import DEFINITION, list_batch_keys, open_client

HEAD_BLOCK = 60_000
TASK_BLOCKS = 12_000


def count_fetch_calls(provider, permits):
    """Return the provider's calls without those of admission."""
    return provider.call_count - permits.describe_endpoints("test")[0].audit_call_count


async def fetch_keys(client, first_block, last_block, definition=DEFINITION, hint=None):
    fetcher = RangeFetcher(client, Matcher(definition, {}), 1, 0, first_block, last_block, HEAD_BLOCK, hint)
    async with aclosing(aiter(fetcher)) as ranges:
        return [key async for fetched in ranges for key in list_batch_keys(fetched.logs)]


async def check_backfill(provider):
    """Return the calls of the range proof."""
    async with open_client(provider) as (client, permits):
        starts = range(0, HEAD_BLOCK, TASK_BLOCKS)
        parts = await asyncio.gather(
            *(fetch_keys(client, start, start + TASK_BLOCKS - 1) for start in starts)
        )
    assert [key for part in parts for key in part] == provider.list_keys(0, HEAD_BLOCK - 1)
    return count_fetch_calls(provider, permits)


def corrupt(fault, logs, generator, cap=137):
    match fault:
        case "prefix":
            return logs[:cap]
        case "suffix":
            return logs[-cap:]
        case "shuffled subset":
            return generator.sample(logs, min(len(logs), cap))
        case "cap on one backend":
            return logs[: min(cap, 100)] if generator.random() < 0.5 else logs
        case "random prefix":
            return logs[: generator.randrange(len(logs) + 1)] if generator.random() < 0.3 else logs
        case "empty":
            return [] if generator.random() < 0.4 else logs
