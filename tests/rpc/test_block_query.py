"""Head blocks from backends that ignore `blockHash` filters or answer `[]`."""

import asyncio

import msgspec
import pytest

from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import build_head_filter
from tests.harness.head_reader import fetch_head_logs
from tests.rpc.fake_provider import DEFINITION, FakeProvider, RefusalError, list_batch_keys, open_client

LOG_FILTER = build_head_filter(DEFINITION.sources)


class HashIgnoringProvider(FakeProvider):
    """Answers a `blockHash` filter for the latest block, which has no log."""

    def __init__(self, blocks, errors=()):
        super().__init__(blocks, head_block=100)
        self.receipts_refusal = "method not found"
        self.errors = list(errors)

    def _get_result(self, method, parameter=None, option=None):
        if method == "eth_getTransactionReceipt" and int(parameter, 16) == 60:
            return None
        if method == "eth_getLogs" and self.errors:
            raise RefusalError(self.errors.pop())
        if method == "eth_getLogs" and "blockHash" in parameter:
            return []
        return super()._get_result(method, parameter, option)


async def fetch_keys(client, headers):
    """Retry once after an error, as the follower's next poll does."""
    try:
        return list_batch_keys(await fetch_head_logs(client, headers, LOG_FILTER, 0))
    except RpcError:
        return list_batch_keys(await fetch_head_logs(client, headers, LOG_FILTER, 0))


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
            await fetch_head_logs(client, [last], LOG_FILTER, 0)
        has_failed.set()
        assert await overlapping_poll == provider.list_keys(50, 55)


@pytest.mark.slow
@pytest.mark.parametrize("share", [0.4, 1])
@pytest.mark.parametrize(
    "evidence", ["bloom", "block receipts", "transaction receipts", "transactions", "none"]
)
async def test_backends_that_start_to_ignore_block_hashes_lose_no_log(evidence, share):
    provider = FakeProvider(range(1, 170), head_block=200)
    if evidence != "block receipts":
        provider.receipts_refusal = "method not found"
    provider.has_transaction_receipts = evidence == "transaction receipts"
    async with open_client(provider) as (client, _):
        for header in await client.get_headers(range(1, 170), 0):
            if header.number == 150:
                provider.corrupt_block = lambda logs: [] if provider.random.random() < share else logs
            if evidence != "bloom":
                header = msgspec.structs.replace(header, logs_bloom=None, has_transactions=evidence != "none")
            assert await fetch_keys(client, [header]) == provider.list_keys(header.number, header.number)


async def test_block_whose_logs_are_not_indexed_yet_is_read_from_its_receipts():
    provider = FakeProvider(range(1, 151), head_block=200)
    async with open_client(provider) as (client, _):
        *headers, last = await client.get_headers(range(1, 151), 0)
        for header in headers:
            await fetch_keys(client, [header])
        provider.corrupt = provider.corrupt_block = lambda *_: []
        assert await fetch_keys(client, [last]) == provider.list_keys(150, 150)


@pytest.mark.slow
async def test_endpoint_that_answers_null_for_all_receipts_serves_a_block_without_logs():
    provider = FakeProvider([], head_block=100)
    get_result, format_header = provider._get_result, provider._format_header
    provider._get_result = lambda method, *parameters: (
        None if "Receipt" in method else get_result(method, *parameters)
    )
    provider._format_header = lambda *arguments: format_header(*arguments) | {"transactions": ["0x01"]}
    async with open_client(provider) as (client, _):
        assert await fetch_keys(client, await client.get_headers([50], 0)) == []
