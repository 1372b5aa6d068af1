"""After a reorg, an endpoint that trails still shows the old branch, like one that has stopped there."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from chainfill.coordinator.head import recheck_queries
from chainfill.coordinator.head.recheck_queries import RecheckQueries
from chainfill.coordinator.head.recheck_schedule import MAX_WAIT_SECONDS
from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import AppendBlocks, BlockId, ProposeDefinition, SetBase
from chainfill.rpc.headers import BlockHeader
from tests.coordinator.model import DEFINITION

TIP_BLOCK, FORK_BLOCK = 30, 21
BOTH_ANSWERED, SECOND_AWAITED = ({0, 1}, set()), (set(), {1})


class Node:
    def __init__(self, fork_block=math.inf):
        self.fork_block, self.head_block = fork_block, TIP_BLOCK - 1

    def get_hash(self, number):
        return f"{'old' if number >= self.fork_block else 'stored'}{number}".encode()

    async def get_headers(self, numbers, **_):
        return [BlockHeader(item, self.get_hash(item), self.get_hash(item - 1), 1) for item in numbers]

    async def get_tagged_header(self, _tag):
        return (await self.get_headers([self.head_block]))[0]


@pytest.fixture
def second_node():
    return Node(FORK_BLOCK)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0.0)
    monkeypatch.setattr(recheck_queries, "get_running_time", lambda: clock.seconds)
    return clock


@pytest.fixture
def state():
    return ChainState()


@pytest.fixture
def query_block(monkeypatch, second_node, state):
    """Return a function of a block number, which gives the answered and the missing endpoint indexes."""

    async def query_range(*_):
        return "logs"

    nodes = [Node(), second_node]
    hashes = tuple(map(nodes[0].get_hash, range(11, TIP_BLOCK + 1)))
    base = SetBase(BlockId(10, nodes[0].get_hash(10)))
    state.apply(1, [ProposeDefinition(DEFINITION), base, AppendBlocks(hashes)])
    client = SimpleNamespace(chain=SimpleNamespace(endpoints=nodes), get_head_client=nodes.__getitem__)
    queries = RecheckQueries(state, client, [HeadSource("first", 0), HeadSource("second", 1)])
    monkeypatch.setattr(recheck_queries, "query_range", query_range)

    def query_block(number, deadline=math.inf, run_query=asyncio.run):
        query = queries.query_due_blocks(DEFINITION, range(number, number + 1), deadline, is_urgent=True)
        responses = run_query(query)
        return set(responses.logs), responses.missing_indexes

    return query_block


def test_endpoint_on_the_stored_branch_answers_the_second_read(query_block, second_node):
    second_node.fork_block = math.inf
    assert query_block(FORK_BLOCK) == BOTH_ANSWERED


def test_trailing_endpoint_is_awaited_after_a_reorg(query_block):
    assert query_block(FORK_BLOCK) == SECOND_AWAITED


def test_second_read_awaits_an_endpoint_whose_query_spans_a_blocked_event_loop(
    query_block, second_node, virtual_loop, monkeypatch
):
    async def query_range(client, *_):
        await asyncio.sleep(0.1)
        if client is second_node:
            virtual_loop.seconds += 40
            await asyncio.sleep(1)
        return "logs"

    second_node.fork_block = math.inf
    monkeypatch.setattr(recheck_queries, "query_range", query_range)
    deadline = virtual_loop.seconds + MAX_WAIT_SECONDS
    assert query_block(FORK_BLOCK, deadline, virtual_loop.run_until_complete) == BOTH_ANSWERED


@pytest.mark.parametrize(("added_count", "expected"), [(0, ({0}, set())), (1, SECOND_AWAITED)])
def test_endpoint_on_the_old_branch_is_awaited_after_10_seconds_only_if_its_head_moves(
    query_block, second_node, state, clock, added_count, expected
):
    second_node.head_block = FORK_BLOCK + 1
    assert query_block(FORK_BLOCK) == SECOND_AWAITED

    clock.seconds += 10
    second_node.head_block += added_count
    state.apply(2, [AppendBlocks(tuple(map(Node().get_hash, range(TIP_BLOCK + 1, TIP_BLOCK + 4))))])

    assert query_block(FORK_BLOCK) == expected
