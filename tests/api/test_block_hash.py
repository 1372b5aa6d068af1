"""`blockHash` for the blocks that a backfill has saved."""

import pytest

from tests.api.scripted_leader import get_block_hash
from tests.api.test_rpc import SWAP_FILTER, get_logs
from tests.model.logs.builders import format_hex


@pytest.mark.parametrize("number", [90, 10])
async def test_hash_of_a_recent_finalized_block_is_answered(server, number):
    by_number = await get_logs(server, **{**SWAP_FILTER, "fromBlock": hex(number), "toBlock": hex(number)})
    fields = {**SWAP_FILTER, "fromBlock": None}
    by_hash = await get_logs(server, **fields, blockHash=format_hex(get_block_hash(number, 0)))
    assert by_hash.get("result") == by_number["result"]


@pytest.mark.slow
async def test_hash_of_another_branch_is_refused(server):
    fields = {**SWAP_FILTER, "fromBlock": None}
    assert "error" in await get_logs(server, **fields, blockHash=format_hex(get_block_hash(90, 1)))
