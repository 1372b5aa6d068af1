"""A handover drops the hashes of blocks that the head follower has yet to read again."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from chainfill.coordinator.head import recheck_queries
from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.coordinator.head.stored_blocks import StoredBlockReader
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import AppendBlocks, BlockId, ProposeDefinition, SetBase
from chainfill.model.logs import LogBatch
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.calls import CallResult
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from tests.coordinator.model import DEFINITION

BLOCKS = range(11, 16)


def get_hash(network, number):
    return f"{network}{number}".encode()


class Client:
    def __init__(self, *networks):
        self.chain = SimpleNamespace(endpoints=networks)

    async def get_headers(self, numbers, endpoint_index):
        network = self.chain.endpoints[endpoint_index]
        return [
            BlockHeader(item, get_hash(network, item), get_hash(network, item - 1), 1) for item in numbers
        ]

    def get_head_client(self, index):
        async def get_tagged_header(_tag):
            return (await self.get_headers([2_000], index))[0]

        return SimpleNamespace(
            get_headers=lambda numbers, **_: self.get_headers(numbers, index),
            get_tagged_header=get_tagged_header,
        )

    async def fetch_endpoint_logs(self, request, _index):
        return SimpleNamespace(needs_recheck=False, hashes=[header.hash for header in request.headers])


@pytest.fixture(params=[10, 1_000], ids=["with_hashes", "after_handover"])
def state(request):
    state = ChainState()
    hashes = tuple(get_hash("stored", number) for number in range(11, 21))
    base = SetBase(BlockId(10, get_hash("stored", 10)))
    state.apply(1, [ProposeDefinition(DEFINITION), base, AppendBlocks(hashes)])
    state.apply(2, [SetBase(BlockId(request.param, get_hash("stored", request.param)))])
    return state


def read_stored_blocks(state, client):
    return asyncio.run(StoredBlockReader(state, client, client).fetch_logs(DEFINITION, BLOCKS[0], BLOCKS[-1]))


def test_stored_blocks_are_not_read_from_another_network(state):
    expected = [get_hash("stored", number) for number in BLOCKS]
    assert read_stored_blocks(state, Client("other", "stored")).hashes == expected
    with pytest.raises(RpcError, match="no endpoint has blocks 11 to 15"):
        read_stored_blocks(state, Client("other"))


def test_recheck_sends_no_range_query_to_another_network(state, monkeypatch):
    async def query_range(*_):
        return "logs"

    monkeypatch.setattr(recheck_queries, "query_range", query_range)
    sources = [HeadSource("other", 0), HeadSource("stored", 1)]
    queries = recheck_queries.RecheckQueries(state, Client("other", "stored"), sources)
    assert asyncio.run(queries.query_passed_blocks(DEFINITION, BLOCKS)).logs == {1: "logs"}
    assert asyncio.run(queries.query_due_blocks(DEFINITION, BLOCKS, 0, is_urgent=True)).logs == {1: "logs"}


def test_second_read_of_the_only_endpoint_takes_one_request_with_its_anchor(state):
    """A request for the header before it made `latest` unreadable at a latency of 0.9 s."""
    client, source, requests = Client("stored"), HeadSource("stored", 0), []
    anchor = state.blocks[0] if state.blocks[0].number > BLOCKS[-1] else state.blocks[5]
    source.record_head(BlockHeader(state.tip.number, state.tip.hash, b"", 1), 0, 0, None)

    async def send_calls(calls):
        requests.append([call.method for call in calls])
        return [CallResult(logs=LogBatch.empty())] * len(calls)

    client.get_head_client = lambda _: SimpleNamespace(call=send_calls, limits=EndpointLimits())
    queries = recheck_queries.RecheckQueries(state, client, [source])
    with mock.patch.object(
        Anchor, "matches", lambda self, _: (self.number, self.hash) == (anchor.number, anchor.hash)
    ):
        responses = asyncio.run(queries.query_due_blocks(DEFINITION, BLOCKS, 0, is_urgent=True))
    assert (list(responses.logs), requests) == ([0], [["eth_getBlockByNumber", "eth_getLogs"]])
