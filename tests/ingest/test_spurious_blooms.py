"""Blooms with extra bits, in blocks that also have a successful transaction without logs."""

import pytest

from chainfill.ingest.audit.reader import AuditReader
from chainfill.rpc.log_filter import UNFILTERED
from tests.ingest.faulty_node import OWN_ADDRESS, FaultyNode, compute_bloom, get_block, open_nodes
from tests.rpc.fake_provider import format_hash

HEAD_BLOCK = 2_000
OLD_BLOCKS = range(1, 1_000)


class SpuriousBloomNode(FaultyNode):
    """A block has three transactions with a log each. In every fourth block the second has none."""

    def __init__(self, spurious_blocks, skips_index):
        super().__init__(HEAD_BLOCK, head_block=HEAD_BLOCK)
        self.blocks, self.other_blocks = [], sorted(3 * list(range(1, HEAD_BLOCK + 1)))
        self.skips_index = skips_index

        def edit_header(header):
            number, bloom = int(header["number"], 16), int(header["logsBloom"], 16)
            if number in spurious_blocks and number % 2 == 0:
                bloom |= compute_bloom(OWN_ADDRESS)
            hashes = [format_hash(number << 32 | index) for index in range(3)]
            return header | {"logsBloom": f"0x{bloom:0512x}", "transactions": hashes}

        self.edit_header = edit_header

    def _list_true_logs(self, first_block, last_block, parameters=None):
        logs = []
        for row, log in enumerate(super()._list_true_logs(first_block, last_block)):
            number, index = get_block(log), row % 3
            log["transactionHash"], log["transactionIndex"] = format_hash(number << 32 | index), hex(index)
            log["logIndex"] = hex(index if number % 4 or self.skips_index else index // 2)
            if number % 4 or index != 1:
                logs.append(log)
        return logs

    def _get_result(self, method, parameter=None, option=None):
        if method == "eth_getTransactionReceipt":
            return {"transactionHash": parameter, "status": "0x1", "logs": []}
        return super()._get_result(method, parameter, option)


@pytest.mark.parametrize(
    ("spurious_blocks", "skips_index", "is_pruned"),
    [
        pytest.param(
            range(HEAD_BLOCK),
            False,
            False,
            marks=pytest.mark.xfail(
                strict=True, reason="It looks like a node that omits single logs and renumbers"
            ),
        ),
        (range(HEAD_BLOCK), True, True),
        (OLD_BLOCKS, False, True),
    ],
)
async def test_extra_bits_are_no_pruning_if_complete_recent_blocks_have_them(
    spurious_blocks, skips_index, is_pruned
):
    async with open_nodes(SpuriousBloomNode(spurious_blocks, skips_index)) as (client, _):
        reader = AuditReader(client.select_endpoint(0, 0), UNFILTERED)
        await reader.client.get_tagged_header("latest")
        omission = await reader.search_region(500, OLD_BLOCKS)
    assert (omission is not None) == is_pruned
