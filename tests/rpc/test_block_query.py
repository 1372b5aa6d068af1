"""An endpoint that ignores `blockHash` filters must stay recognized through transient failures."""

import asyncio

import pytest

from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import build_head_filter
from tests.rpc.fake_provider import DEFINITION, FakeProvider, RefusalError, list_batch_keys, open_client

LOG_FILTER = build_head_filter(DEFINITION.sources)


class HashIgnoringProvider(FakeProvider):
    """Answers a `blockHash` filter for the latest block, which has no log."""

    def __init__(self, blocks, errors=()):
        super().__init__(blocks, head_block=100)
        self.receipts_refusal = "method not found"
        self.errors = list(errors)

    def _get_result(self, method, parameter=None, option=None):
        if method == "eth_getTransactionReceipt":
            return None
        if method == "eth_getLogs" and self.errors:
            raise RefusalError(self.errors.pop())
        if method == "eth_getLogs" and "blockHash" in parameter:
            return []
        return super()._get_result(method, parameter, option)


async def fetch_keys(client, headers):
    """Retry once after an error, as the follower's next poll does."""
    try:
        return list_batch_keys(await client.get_block_logs(headers, LOG_FILTER, 0))
    except RpcError:
        return list_batch_keys(await client.get_block_logs(headers, LOG_FILTER, 0))


@pytest.mark.parametrize("errors", [["backend failed"], ["rate limit exceeded"] * 4])
async def test_transient_failure_of_the_probe_is_no_proof_of_support(errors):
    provider = HashIgnoringProvider([50], errors)
    async with open_client(provider) as (client, _):
        assert await fetch_keys(client, await client.get_headers([50], 0)) == provider.list_keys(50, 50)


async def test_failure_of_one_poll_does_not_switch_an_overlapping_poll_to_hash_filters():
    provider = HashIgnoringProvider([40, 53, 60])
    provider.corrupt = lambda logs, _, last_block: [] if last_block in (55, 60) else logs
    handle_request, has_failed = provider.handle_request, asyncio.Event()

    async def delay_range_query(request):
        if f'"fromBlock":"{hex(50)}"' in await request.text():
            await has_failed.wait()
        return await handle_request(request)

    provider.handle_request = delay_range_query
    async with open_client(provider) as (client, _):
        first, *headers, last = await client.get_headers([40, *range(50, 56), 60], 0)
        assert await fetch_keys(client, [first]) == provider.list_keys(40, 40)
        overlapping_poll = asyncio.create_task(fetch_keys(client, headers))
        with pytest.raises(RpcError):  # A lagging backend has neither logs nor receipts of block 60.
            await client.get_block_logs([last], LOG_FILTER, 0)
        has_failed.set()
        assert await overlapping_poll == provider.list_keys(50, 55)
