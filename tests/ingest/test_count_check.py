"""The repetition of a response whose blocks have more logs than the endpoint returns at once."""

import numpy as np
import pytest

from chainfill.ingest.sources.get_logs.count_check import CountCheck, UnconfirmedResponseError
from chainfill.ingest.sources.get_logs.count_ledger import AcceptedResponse
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from tests.ingest.faulty_node import FaultyNode
from tests.rpc.fake_provider import ADDRESS, open_client

BLOCKS = range(1, 201)
HIDDEN_CAP = 77


async def confirm_cut_response(select_known_blocks):
    node = FaultyNode(1, head_block=300)
    node.corrupt = lambda logs, *_: logs[-HIDDEN_CAP:]
    log_blocks = np.array(sorted(number for number in node.blocks if number in BLOCKS))
    response = AcceptedResponse(0, LogFilter(None, pack_addresses([ADDRESS])), BLOCKS, 78, 78, np.inf)
    async with open_client(node) as (client, _):
        await client.select_endpoint(0, 0).get_tagged_header("latest")
        client.limits[0] = client.select_endpoint(0, 0).limits
        check = CountCheck(client)
        check.ledger.add_range([response], BLOCKS, select_known_blocks(log_blocks))
        await check.confirm_blocks(BLOCKS[-1])


async def test_repetition_that_is_cut_is_repeated_in_halves():
    await confirm_cut_response(lambda log_blocks: log_blocks)


async def test_half_of_a_cut_repetition_shows_an_omitted_log():
    with pytest.raises(UnconfirmedResponseError, match="has lacked a log"):
        await confirm_cut_response(lambda log_blocks: np.delete(log_blocks, 20))
