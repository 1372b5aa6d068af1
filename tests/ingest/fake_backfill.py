"""Runs the range fetcher against a `FakeProvider`, and corrupts its responses."""

import asyncio
from contextlib import aclosing

from chainfill.ingest.audit import hidden_blocks
from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.model.matching import Matcher
from tests.rpc.fake_provider import DEFINITION, list_batch_keys, open_client

HEAD_BLOCK = 60_000
TASK_BLOCKS = 12_000
BLOOM_SAMPLE_CALLS = 256
"""The headers that the history audit samples where log indexes cannot show an omission."""


class BloomSampleCounter:
    """Counts the calls of the bloom sample, up to `BLOOM_SAMPLE_CALLS`. A range cap makes it smaller."""

    def __init__(self, monkeypatch):
        self.call_count = 0
        self._sample_blooms = hidden_blocks.sample_blooms
        monkeypatch.setattr(hidden_blocks, "sample_blooms", self._count_calls)

    async def _count_calls(self, reader, *arguments):
        start_count = reader.client.call_count
        headers = await self._sample_blooms(reader, *arguments)
        self.call_count = min(self.call_count + reader.client.call_count - start_count, BLOOM_SAMPLE_CALLS)
        return headers


def count_last_log_calls(max_range=None):
    """Return the cost of the audit's search for a log in a history that ends with 2,048 empty blocks."""
    return 2_048 + (2_048 // max_range if max_range else 0)


async def fetch_keys(client, first_block, last_block, definition=DEFINITION, hint=None):
    fetcher = RangeFetcher(client, Matcher(definition, {}), 1, 0, first_block, last_block, HEAD_BLOCK, hint)
    async with aclosing(aiter(fetcher)) as ranges:
        return [key async for fetched in ranges for key in list_batch_keys(fetched.logs)]


async def check_backfill(provider):
    async with open_client(provider) as (client, _):
        starts = range(0, HEAD_BLOCK, TASK_BLOCKS)
        parts = await asyncio.gather(
            *(fetch_keys(client, start, start + TASK_BLOCKS - 1) for start in starts)
        )
    assert [key for part in parts for key in part] == provider.list_keys(0, HEAD_BLOCK - 1)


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
