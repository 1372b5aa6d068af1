"""The order in which waiting tasks get the merge budget."""

import asyncio

from chainfill.ingest.sources.get_logs.merge_memory import UNRESERVED_BYTES, MergeBudget, MergeReservation

CAPACITY = 100


async def test_chains_are_served_by_arrival_and_their_tasks_by_block():
    budget, order = MergeBudget(CAPACITY), []

    async def reserve_all(chain, first_block):
        with MergeReservation(budget, chain, first_block) as reservation:
            await reservation.resize(UNRESERVED_BYTES + CAPACITY)
            order.append((chain, first_block))
            await asyncio.sleep(0)

    arrivals = [("a", 50), ("b", 9_000), ("a", 30), ("a", 10), ("a", 20)]
    await asyncio.gather(*(reserve_all(*arrival) for arrival in arrivals))

    assert order == [("a", 50), ("b", 9_000), ("a", 10), ("a", 20), ("a", 30)]
    assert budget.free_bytes == CAPACITY


async def test_a_cancelled_waiter_does_not_hold_up_the_next():
    budget = MergeBudget(CAPACITY)
    holder, large, small = (MergeReservation(budget, "a", block) for block in range(3))
    with holder, large, small:
        await holder.resize(UNRESERVED_BYTES + 60)
        cancelled = asyncio.create_task(large.resize(UNRESERVED_BYTES + CAPACITY))
        waiting = asyncio.create_task(small.resize(UNRESERVED_BYTES + 40))
        await asyncio.sleep(0)
        assert small.byte_count == 0

        cancelled.cancel()
        await asyncio.wait_for(waiting, 10)

        assert (large.byte_count, small.byte_count) == (0, 40)
