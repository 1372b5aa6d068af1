"""When the second read of a new block is sent before the first has ended, and when its response counts."""

import asyncio
from types import SimpleNamespace

import pytest

from chainfill.coordinator.head import early_queries
from chainfill.coordinator.head.early_queries import EarlyQueries
from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.ingest.head.reads import HeadLogs
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.logs import LogBatch
from chainfill.rpc import request_timer
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from tests.coordinator.head_harness import VirtualLoop, close_loops

LATENCY = 1.0


class Head:
    """One slow endpoint. The first block, which predicts that a second read is needed, has been read."""

    def __init__(self, loop):
        self.loop, self.hashes, self.query_times = loop, {}, []
        self.source, self.latency, self.error = HeadSource("slow", 0), LATENCY, None
        self.definition = SimpleNamespace(version="v", required_level=AssuranceLevel.RECHECKED)
        state = SimpleNamespace(get_block_hash=self.hashes.get)
        client = SimpleNamespace(
            chain=SimpleNamespace(endpoints=[0]), get_head_latency=lambda _: self.latency
        )
        self.queries = EarlyQueries(state, client, [self.source], lambda _: True, self.query_logs)
        self.read_block()

    async def query_logs(self, *_):
        self.query_times.append(round(self.loop.time() - self.start_time, 2))
        await asyncio.sleep(self.latency)
        if self.error:
            raise self.error
        return LogBatch.empty()

    def read_block(self, request_delays=(0,), unproven_reason="no root", is_shown=True):
        """Run the first read of the next block, with a request after each of `request_delays`."""

        async def fetch_logs():
            for delay in request_delays:
                await asyncio.sleep(delay)
                request_timer.record_request()
            await asyncio.sleep(self.latency)
            return HeadLogs(LogBatch.empty(), unproven_reason)

        self.number, self.start_time = len(self.hashes) + 1, self.loop.time()
        header = BlockHeader(self.number, f"hash{self.number}".encode(), b"", 1)
        if is_shown:
            self.source.record_head(header, self.start_time, self.start_time, None)
        self.loop.run_until_complete(self.queries.run_first_read(self.definition, [header], fetch_logs))
        self.hashes[self.number] = header.hash

    def take_response(self):
        """Return whether an early response has the last block."""
        arguments = self.definition, range(self.number, self.number + 1), 0
        header = self.loop.run_until_complete(self.queries.wait_for_logs(*arguments))
        assert (header is None) == (self.loop.run_until_complete(self.queries.take_logs(*arguments)) is None)
        return header is not None


@pytest.fixture
def head(monkeypatch):
    loop = VirtualLoop()
    for module in early_queries, request_timer:
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=loop.time))
    yield Head(loop)
    close_loops()


def test_query_follows_the_last_request_of_the_first_read_and_counts_once(head):
    head.read_block(request_delays=(0, 0.08))
    assert head.query_times == [0.18]
    assert [head.take_response(), head.take_response()] == [True, False]


def test_response_does_not_count_after_a_later_request_of_the_first_read(head):
    head.read_block(request_delays=(0, LATENCY))
    assert head.query_times == [0.1]
    assert not head.take_response()


def test_queries_end_while_first_reads_take_two_round_trips_and_then_resume(head):
    for _ in range(6):
        head.read_block(request_delays=(0, LATENCY))
    head.read_block()
    assert len(head.query_times) == 3
    head.read_block()
    assert head.take_response()


def test_response_does_not_count_for_another_block_at_its_height(head):
    head.read_block()
    head.hashes[head.number] = b"other"
    assert not head.take_response()


def test_failed_query_is_no_response(head):
    head.error = RpcError("it does not have the anchor")
    head.read_block()
    assert not head.take_response()


def test_endpoint_gets_no_query_for_a_block_that_it_has_not_shown(head):
    head.read_block(is_shown=False)
    assert (head.take_response(), head.query_times) == (False, [])


def test_query_that_a_later_poll_has_started_replaces_that_of_the_round(head):
    head.read_block(is_shown=False)
    head.source.record_head(BlockHeader(head.number, head.hashes[head.number], b"", 1), 0, 0, None)
    head.loop.run_for(LATENCY / 2)
    take_logs = head.queries.take_logs(head.definition, range(head.number, head.number + 1), 0)
    assert head.loop.run_until_complete(take_logs) is not None


def test_proven_blocks_cost_one_query_at_most(head):
    for _ in range(3):
        head.read_block(unproven_reason=None)
    assert (head.take_response(), len(head.query_times)) == (False, 1)


def test_fast_endpoint_gets_no_early_query(head):
    head.latency = 0.2
    head.read_block()
    assert head.query_times == []


def test_queries_leave_most_of_a_low_rate_limit(head):
    head.source.rate = 3
    for _ in range(9):
        head.read_block()
    assert len(head.query_times) == 3
