"""A worker that sends heartbeats but no results holds no timeline for good."""

import asyncio
from contextlib import aclosing
from types import SimpleNamespace

from chainfill.coordinator.call_delegation import MAX_LOCAL_CALLS, CallDelegator
from chainfill.coordinator.scheduling.chain_workers import ChainWorkers
from chainfill.coordinator.scheduling.worker_pool import WorkerPool
from chainfill.ingest.calls.requests import CallRequest
from chainfill.protocol import CancelCalls, LeadChain
from tests.ingest.test_call_fetcher import connect_worker
from tests.ingest.test_calls import FACTORY, FIRST, parse_calls


def test_leader_makes_the_calls_of_a_silent_worker_unless_that_may_be_waiting_for_permits(virtual_loop):
    async def execute_locally(_client, requests, _priority):
        yield [b"local"] * len(requests)

    async def check_delegation():
        has_spare_rate = False
        delegator = CallDelegator(
            "chain", SimpleNamespace(chain=SimpleNamespace(endpoints=())), lambda: has_spare_rate
        )
        delegator._executors.get_executor = lambda _: SimpleNamespace(execute_calls=execute_locally)
        delegator.workers = ChainWorkers(LeadChain("chain", "chain", 1, 0, ()), WorkerPool())
        worker = connect_worker(delegator.workers, "silent")
        requests = [CallRequest(number, b"", FIRST, FACTORY) for number in range(2 * MAX_LOCAL_CALLS)]
        async with aclosing(delegator.execute_calls(parse_calls().calls[0], requests, 1)) as runs:
            next_run = asyncio.create_task(anext(runs))
            await asyncio.sleep(1000)
            assert not next_run.done()
            has_spare_rate = True
            assert await asyncio.wait_for(next_run, 125) == [b"local"] * len(requests)
        task = worker.messages.get_nowait()
        assert worker.messages.get_nowait() == CancelCalls("chain", task.task_id)

    virtual_loop.run_until_complete(check_delegation())
