"""A block that is read in parts keeps its order, although `eth_getLogs` and receipts differ in `logIndex`."""

import pytest

from chainfill.ingest.blocks.block_logs import fetch_whole_block
from chainfill.ingest.sources.get_logs.block_reads import read_whole_blocks
from chainfill.ingest.sources.get_logs.numbering import Numbering
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from chainfill.rpc.validation import sort_logs
from tests.rpc.fake_provider import FakeProvider, RefusalError, open_client

BLOCK = 50
LOG_COUNT = 8
LOG_OFFSET = 1_000
MAX_RESULTS = 4
ADDRESSES = [number.to_bytes(20) for number in (1, 2, 3, 4)]
"""They emit 1, 4, 2 and 1 of the block's logs."""


class OffsetProvider(FakeProvider):
    """`eth_getLogs` adds `LOG_OFFSET` to each `logIndex`, and answers `[]` if `is_empty(parameter)`."""

    def __init__(self, is_empty):
        super().__init__([], head_block=100, other_blocks=[BLOCK] * LOG_COUNT)
        self._is_empty = is_empty

    def _get_result(self, method, parameter=None, option=None):
        result = super()._get_result(method, parameter, option)
        if method != "eth_getLogs":
            return result
        if self._is_empty(parameter):
            return []
        if len(result) > MAX_RESULTS:
            raise RefusalError(f"query returned more than {MAX_RESULTS} results")
        return [log | {"logIndex": hex(int(log["logIndex"], 16) + LOG_OFFSET)} for log in result]


def is_upper_half(parameter):
    return parameter.get("address") == [f"0x{address.hex()}" for address in ADDRESSES[2:]]


@pytest.mark.parametrize(
    ("is_empty", "expected_offset"),
    [
        pytest.param(lambda parameter: "blockHash" in parameter, LOG_OFFSET, id="oversized part"),
        pytest.param(is_upper_half, 0, id="part only in receipts"),
    ],
)
async def test_parts_of_a_split_filter_have_one_numbering(is_empty, expected_offset):
    async with open_client(OffsetProvider(is_empty)) as (client, _):
        [header] = await client.get_headers([BLOCK], 0)
        log_filter = LogFilter(None, pack_addresses(ADDRESSES))
        logs = await fetch_whole_block(client.select_endpoint(0, priority=0), header, log_filter)
    assert logs.log_index.tolist() == list(range(expected_offset, expected_offset + LOG_COUNT))


@pytest.mark.parametrize("receipts_refusal", [None, "method not found"])
async def test_filters_of_a_plan_have_one_numbering(receipts_refusal):
    provider, numbering, parts = OffsetProvider(is_upper_half), Numbering(2), []
    provider.receipts_refusal = receipts_refusal
    async with open_client(provider) as (client, _):
        endpoint_client = client.select_endpoint(0, priority=0)
        for addresses in ADDRESSES[:1], ADDRESSES[2:]:
            log_filter = LogFilter(None, pack_addresses(addresses))
            _, logs = await read_whole_blocks(
                endpoint_client, range(BLOCK, BLOCK + 1), log_filter, numbering, LogBatch.empty()
            )
            parts.append(logs)
    assert sort_logs(*numbering.align_logs(parts, BLOCK)).log_index.tolist() == [0, 2, 4, 6]
