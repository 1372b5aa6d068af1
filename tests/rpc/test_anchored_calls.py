"""Calls whose answers count only beside a known header."""

import time

import msgspec
import pytest

from chainfill.rpc.anchored_calls import Anchor
from tests.rpc.fake_provider import open_client
from tests.scenarios.chain import Chain, ChainData
from tests.scenarios.provider import Provider, Timeline


@pytest.mark.parametrize("has_anchor", [False, True])
async def test_permit_for_one_call_does_not_skip_the_anchor(has_anchor):
    provider = Provider(ChainData(Chain(100), True, 1, time.time()), Timeline(100), [], 1)
    async with open_client(provider) as (client, permits):
        base, head = await client.get_headers([50, 100], 0)
        acquire_permit = permits.acquire

        async def acquire_one_call(request):
            return await acquire_permit(msgspec.structs.replace(request, call_count=1))

        permits.acquire = acquire_one_call
        hashes = await client.fetch_anchored_hashes(
            [50], Anchor(100, head.hash if has_anchor else base.hash), 0
        )
    assert hashes == ({50: base.hash} if has_anchor else None)
