import asyncio

import pytest

from chainfill.api import context
from chainfill.api.admission.fair_queue import (
    MAX_QUEUE_LENGTH,
    MIN_SHED_LENGTH,
    STARTS_PER_ITERATION,
    FairQueue,
)
from chainfill.query.errors import UnavailableError


async def hold_slot(queue, client, release):
    async with queue.acquire(client):
        await release.wait()


async def test_light_client_overtakes_the_backlog_of_a_heavy_one():
    queue, order = FairQueue(capacity=1, client_capacity=1, target_delay=60, max_delay=60), []

    async def run_request(client):
        async with queue.acquire(client):
            order.append(client)

    await asyncio.gather(*map(run_request, ["heavy"] * 100 + ["light"]))
    assert order.index("light") == 1
    assert len(order) == 101


async def test_one_client_cannot_take_every_slot():
    queue, release = FairQueue(capacity=4, client_capacity=2, target_delay=60, max_delay=60), asyncio.Event()
    heavy = asyncio.gather(*(hold_slot(queue, "heavy", release) for _ in range(10)))
    await asyncio.sleep(0.01)
    async with queue.acquire("light"):
        assert (queue.running_count, queue.waiting_count) == (3, 8)
    release.set()
    await heavy


async def test_long_queue_is_refused_while_all_slots_are_stuck():
    queue, release = (
        FairQueue(capacity=1, client_capacity=1, target_delay=0.02, max_delay=60),
        asyncio.Event(),
    )
    tasks = [asyncio.create_task(hold_slot(queue, "a", release)) for _ in range(100)]
    with pytest.raises(UnavailableError, match="overloaded"):
        await tasks[1]
    release.set()
    results = await asyncio.gather(*tasks, return_exceptions=True)
    assert results.count(None) == 1 + MIN_SHED_LENGTH


@pytest.mark.parametrize("iteration_count", range(1, 6))
async def test_cancellation_at_any_point_frees_the_slot(iteration_count):
    queue = FairQueue(capacity=2, client_capacity=2, target_delay=0.02, max_delay=60)
    tasks = [asyncio.create_task(hold_slot(queue, "a", asyncio.Event())) for _ in range(5)]
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    async with queue.acquire("a"):
        assert (queue.running_count, queue.waiting_count) == (1, 0)


async def test_standing_backlog_refuses_only_its_own_client_on_arrival():
    queue, release = FairQueue(capacity=1, client_capacity=1, target_delay=60, max_delay=60), asyncio.Event()
    tasks = asyncio.gather(*(hold_slot(queue, "heavy", release) for _ in range(MAX_QUEUE_LENGTH + 1)))
    await asyncio.sleep(0)
    with pytest.raises(UnavailableError):
        queue.check_backlog("heavy")
    queue.check_backlog("light")
    release.set()
    await tasks
    queue.check_backlog("heavy")


async def test_starts_per_iteration_stay_bounded_while_the_timer_fires():
    queue, starts = FairQueue(capacity=100, client_capacity=100, target_delay=0.002, max_delay=60), []

    async def send_requests():
        while True:
            async with queue.acquire("a"):
                starts.append(None)

    tasks = [asyncio.create_task(send_requests()) for _ in range(MIN_SHED_LENGTH)]
    counts = []
    for _ in range(2000):
        await asyncio.sleep(0)
        counts.append(len(starts))
        starts.clear()
    for task in tasks:
        task.cancel()
    assert max(counts) == STARTS_PER_ITERATION


@pytest.mark.parametrize(
    ("process_count", "queue_length", "expected_count"), [(2, 0, 1), (1, 0, 0), (2, 1, 0)]
)
async def test_busy_process_closes_one_connection_per_interval_if_it_has_peers(
    deployment, monkeypatch, process_count, queue_length, expected_count
):
    server = await deployment.start_server(api_process_count=process_count)
    monkeypatch.setattr(context, "MIN_REBALANCED_QUEUE_LENGTH", queue_length)
    monkeypatch.setattr(context, "REBALANCE_INTERVAL_SECONDS", 3600)
    responses = [await server.request("/healthz") for _ in range(3)]
    assert [response.headers.get("Connection") for response in responses].count("close") == expected_count
