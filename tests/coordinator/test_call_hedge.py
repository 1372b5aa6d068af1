"""One late or failing worker holds up no new block's calls."""

import asyncio
import functools
import random
import time
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from chainfill.coordinator.call_delegation import (
    AVOIDANCE_SECONDS,
    MAX_LOCAL_CALLS,
    NEW_BLOCK_PRIORITY,
    CallDelegator,
)
from chainfill.coordinator.call_hedge import FIRST_CHUNK_LENGTH
from chainfill.coordinator.scheduling.chain_workers import ChainWorkers
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.coordinator.scheduling.worker_pool import WorkerPool
from chainfill.ingest.calls.requests import CallRequest
from chainfill.ingest.transactions.responses import Transaction
from chainfill.protocol import CallOutputs, CancelCalls, ExecuteCalls, Hello, LeadChain
from chainfill.rpc.errors import RpcError
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.ingest.test_calls import FACTORY, FIRST, parse_calls

REQUESTS = [CallRequest(number, b"", FIRST, FACTORY) for number in range(2 * MAX_LOCAL_CALLS)]
RUN_LENGTH = 16
HANGING_SECONDS = 1e6


class Cluster:
    """Each node has one worker. `delays` has the seconds before each run of outputs, or an error."""

    def __init__(self, **delays):
        self.delays, self.has_spare_rate, self.executor_names = {"leader": 0.01} | delays, True, []
        client = SimpleNamespace(chain=SimpleNamespace(endpoints=(), definition=SimpleNamespace(name="test")))
        self.delegator = CallDelegator("chain", client, lambda: self.has_spare_rate)
        executor = SimpleNamespace(execute_calls=lambda _, requests, __: self.execute("leader", requests))
        self.delegator._executors.get_executor = lambda _: executor
        self.delegator.workers = workers = ChainWorkers(LeadChain("chain", "chain", 1, 0, ()), WorkerPool())
        self.worker_tasks, self.awaits_permit, self.call_counts = {}, False, Counter()
        for name in sorted(delays.keys() - {"leader"}):
            channel = SimpleNamespace(send=functools.partial(self.handle_message, name))
            workers.pool.add_session(session := WorkerSession(Hello(name, name), channel, None))
            session.permits.is_waiting = lambda *_: self.awaits_permit
            workers.offer_chain(session)
            workers.record_join(session)

    async def execute(self, name, requests):
        if name not in self.executor_names:
            self.executor_names.append(name)
        self.call_counts[name] += len(requests)
        for start in range(0, len(requests), RUN_LENGTH):
            if isinstance(delay := self.delays[name], Exception):
                raise delay
            await asyncio.sleep(delay() if callable(delay) else delay)
            yield [b"%d" % request.block_number for request in requests[start : start + RUN_LENGTH]]

    def handle_message(self, name, message):
        async def run_task():
            try:
                async for outputs in self.execute(name, message.requests):
                    for part in outputs[:5], outputs[5:]:
                        self.delegator.handle_outputs(CallOutputs("chain", message.task_id, part))
            except RpcError as error:
                self.delegator.handle_outputs(CallOutputs("chain", message.task_id, [], str(error)))

        if isinstance(message, ExecuteCalls):
            self.worker_tasks[message.task_id] = asyncio.create_task(run_task())
        elif isinstance(message, CancelCalls) and message.task_id in self.worker_tasks:
            self.worker_tasks[message.task_id].cancel()

    async def time_step(self, priority=NEW_BLOCK_PRIORITY, commit_seconds=0):
        start_time, outputs, self.executor_names = time.monotonic(), [], []
        async for run in self.delegator.execute_calls(parse_calls().calls[0], REQUESTS, priority):
            outputs += run
            await asyncio.sleep(commit_seconds)
        assert outputs == [b"%d" % request.block_number for request in REQUESTS]
        return time.monotonic() - start_time


@pytest.fixture
def run(virtual_loop):
    return virtual_loop.run_until_complete


@pytest.mark.parametrize("delay", [HANGING_SECONDS, 4])
def test_late_worker_delays_one_new_block_by_two_seconds_and_is_avoided(run, delay):
    cluster = Cluster(bad=delay, good=0.01)
    assert run(cluster.time_step()) < 2.1
    assert cluster.executor_names == ["bad", "leader"]
    run(asyncio.sleep(AVOIDANCE_SECONDS - 1))
    assert run(cluster.time_step()) < 0.1
    assert cluster.executor_names == ["good"]
    assert all(task.done() for task in cluster.worker_tasks.values())


def test_leader_makes_the_calls_of_new_blocks_beside_its_only_worker_that_hangs(run):
    cluster = Cluster(bad=HANGING_SECONDS)
    assert max(run(cluster.time_step()) for _ in range(20)) < 2.1


@pytest.mark.parametrize("priority", [NEW_BLOCK_PRIORITY, 1])
def test_retries_after_errors_go_to_each_node_in_turn(run, priority):
    cluster, names = Cluster(a=RpcError("refused"), b=RpcError("refused"), c=RpcError("refused")), []
    for _ in range(6):
        with pytest.raises(RpcError, match="refused"):
            run(cluster.time_step(priority))
        names += cluster.executor_names
    assert names == list("abcabc")


@pytest.mark.parametrize("delay", [HANGING_SECONDS, RpcError("refused")])
def test_slow_worker_is_not_held_up_by_a_leader_that_fails(run, delay):
    assert run(Cluster(leader=delay, worker=3).time_step()) == pytest.approx(12)


def test_slow_provider_gets_the_calls_of_only_one_step_twice_and_its_recovery_restores_the_delay(run):
    cluster = Cluster(leader=5, worker=5)
    run(cluster.time_step())
    for _ in range(10):
        assert run(cluster.time_step()) == pytest.approx(20)
        assert cluster.executor_names == ["worker"]

    cluster.delays.update(leader=0.01, worker=0.01)
    for _ in range(3):
        run(cluster.time_step())
    cluster.delays["worker"] = HANGING_SECONDS
    assert run(cluster.time_step()) < 2.1


@pytest.mark.parametrize(
    ("delay", "has_spare_rate", "priority", "commit_seconds"),
    [(10, False, NEW_BLOCK_PRIORITY, 0), (10, True, 1, 0), (0.01, True, NEW_BLOCK_PRIORITY, 10)],
    ids=["rate limit", "history", "slow commits"],
)
def test_no_call_is_repeated(run, delay, has_spare_rate, priority, commit_seconds):
    cluster = Cluster(worker=delay)
    cluster.has_spare_rate, cluster.awaits_permit = has_spare_rate, not has_spare_rate
    run(cluster.time_step(priority, commit_seconds))
    assert cluster.executor_names == ["worker"]


def test_each_output_is_returned_once_in_any_interleaving_of_worker_and_leader(run):
    generator, hedge_count = random.Random(1), 0
    for _ in range(200):
        cluster = Cluster(leader=lambda: generator.uniform(0, 4), worker=lambda: generator.uniform(0, 5))
        run(cluster.time_step())
        hedge_count += "leader" in cluster.executor_names
    assert hedge_count > 100


def test_hanging_worker_that_has_its_permits_holds_up_no_new_block_while_the_rate_is_used_up(run):
    cluster = Cluster(bad=HANGING_SECONDS, good=0.01)
    cluster.has_spare_rate = False
    assert run(cluster.time_step()) < 2.1


@pytest.mark.parametrize("has_spare_rate", [False, True])
def test_busy_node_gets_only_a_few_calls_twice(run, has_spare_rate):
    cluster = Cluster(leader=100, worker=3)
    cluster.has_spare_rate = has_spare_rate
    run(cluster.time_step())
    assert cluster.call_counts == {"worker": len(REQUESTS), "leader": FIRST_CHUNK_LENGTH}


def test_worker_that_hangs_after_a_late_result_is_hedged_again(run):
    delays = iter([2.5, HANGING_SECONDS])
    assert run(Cluster(leader=0.6, worker=lambda: next(delays)).time_step()) < 10


@mark_known_issue("A worker returns them in one message, so its silence may be a busy provider's")
def test_hanging_worker_holds_up_no_transaction_fields_of_new_blocks(run):
    cluster, start_time = Cluster(bad=HANGING_SECONDS), time.monotonic()
    cluster.delegator._downloader = downloader = AsyncMock()
    transactions = [Transaction(number, "0x01", f"0x{number:064x}") for number in range(len(REQUESTS))]
    run(cluster.delegator.complete_transactions(transactions, ["gas_used"], NEW_BLOCK_PRIORITY))
    downloader.complete_transactions.assert_awaited_once()

    seconds = time.monotonic() - start_time
    check_expected(seconds < 10, f"the transaction fields took {seconds:.0f} s")
