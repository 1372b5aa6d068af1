"""Runs the range fetcher against a `FakeProvider`, and corrupts its responses."""

import asyncio
import math
from contextlib import aclosing

from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.matching import Matcher
from tests.rpc.fake_provider import DEFINITION, list_batch_keys, open_client

HEAD_BLOCK = 60_000
TASK_BLOCKS = 12_000
MAX_ADMISSION_CALLS = 2 * 2_048 + 256
"""The headers at both ends of the blocks above the last log, and all samples."""


def count_fetch_calls(provider, permits, max_admission_calls=MAX_ADMISSION_CALLS):
    """Return the provider's calls without those of admission, which have their own limit."""
    admission_call_count = permits.describe_endpoints("test")[0].audit_call_count
    assert admission_call_count <= max_admission_calls, f"admission made {admission_call_count} calls"
    return provider.call_count - admission_call_count


async def fetch_keys(client, first_block, last_block, definition=DEFINITION, hint=None):
    fetcher = RangeFetcher(client, Matcher(definition, {}), 1, 0, first_block, last_block, HEAD_BLOCK, hint)
    async with aclosing(aiter(fetcher)) as ranges:
        return [key async for fetched in ranges for key in list_batch_keys(fetched.logs)]


async def check_backfill(provider, max_admission_calls=math.inf):
    """Return the calls of the range proof."""
    async with open_client(provider) as (client, permits):
        starts = range(0, HEAD_BLOCK, TASK_BLOCKS)
        parts = await asyncio.gather(
            *(fetch_keys(client, start, start + TASK_BLOCKS - 1) for start in starts)
        )
    assert [key for part in parts for key in part] == provider.list_keys(0, HEAD_BLOCK - 1)
    return count_fetch_calls(provider, permits, max_admission_calls)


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
