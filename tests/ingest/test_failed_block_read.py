"""A block that no range can prove is read by its hash again after a failure."""

import asyncio

import pytest

from chainfill.ingest.sources.get_logs import filter_stream
from chainfill.rpc.endpoints.observations import Truncation
from tests.ingest.fake_backfill import HEAD_BLOCK, fetch_keys
from tests.rpc.fake_provider import FakeProvider, open_client

LARGE_BLOCK = 50
HIDDEN_CAP = 15


@pytest.mark.slow
async def test_block_over_a_hidden_cap_is_read_after_a_failed_read(monkeypatch):
    async def fail_once(client, numbers, *arguments):
        read_blocks.append(numbers[0])
        if read_blocks.count(LARGE_BLOCK) == 1 and numbers[0] == LARGE_BLOCK:
            raise client.build_error("HTTP 502")
        return await read_whole_blocks(client, numbers, *arguments)

    read_whole_blocks, read_blocks = filter_stream.read_whole_blocks, []
    monkeypatch.setattr(filter_stream, "read_whole_blocks", fail_once)
    provider = FakeProvider([*range(100), *[LARGE_BLOCK] * 80], HEAD_BLOCK)
    async with open_client(provider) as (client, _), asyncio.timeout(60):
        # Admission that meets the cap may choose a workaround, which reads the block by another route.
        await fetch_keys(client, 0, LARGE_BLOCK - 1)
        provider.corrupt = lambda logs, *_: logs[:HIDDEN_CAP]
        client.report(0, Truncation(HIDDEN_CAP))
        assert await fetch_keys(client, 0, 99) == provider.list_keys(0, 99)
    assert read_blocks.count(LARGE_BLOCK) >= 2
