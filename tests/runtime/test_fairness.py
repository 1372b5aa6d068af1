import asyncio
import contextlib
import random
import socket
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from chainfill.model.config.model import ApiConfig
from chainfill.query.readers.task_connection import TaskConnection
from chainfill.query.sql.messages import MAX_CONCURRENT_QUERIES
from chainfill.runtime.fairness import accounts, cpu_scheduler, fair_queue, transfer_pacer
from chainfill.runtime.fairness.accounts import Account, Ticket
from chainfill.runtime.fairness.backlog import (
    BURST_SECONDS,
    MAX_BURST_WEIGHT,
    MAX_OVERLOAD_WEIGHT,
    Backlog,
    Entry,
)
from chainfill.runtime.fairness.cpu_scheduler import TIME_SLICE_SECONDS, CpuScheduler
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fairness.fair_queue import FairQueue
from tests.coordinator.head_harness import VirtualLoop, close_loops
from tests.harness.known_issues import check_expected, mark_known_issue

HEAVY, LIGHT = Ticket("heavy", 16.0), Ticket("light", 0.0)


def use_cpu(seconds):
    end_time = time.thread_time() + seconds
    while time.thread_time() < end_time:
        pass


async def use_slices(order, name, slice_count):
    for _ in range(slice_count):
        use_cpu(TIME_SLICE_SECONDS)
        order.append(name)
        await asyncio.sleep(0)


async def hold_slot(queue, ticket, release):
    async with queue.acquire(ticket):
        await release.wait()


def test_backlog_rejects_after_a_burst_and_never_for_heavier_clients():
    backlog = Backlog()
    entries = [Entry(None, 5, 5, 10.0) for _ in range(MAX_OVERLOAD_WEIGHT)]
    for entry in entries:
        backlog.add(entry)
    assert not backlog.is_full(5, 10.0)
    assert [backlog.is_full(level, 10 + BURST_SECONDS) for level in (4, 5, 6)] == [False, True, True]

    # The standing backlog of level 5 does not shorten the burst of level 2.
    for _ in range(MAX_BURST_WEIGHT):
        assert not backlog.is_full(2, 20.0)
        backlog.add(Entry(None, 2, 2, 20.0))
    assert backlog.is_full(2, 20.0)
    assert next(iter(backlog)).level == 2
    assert backlog.find_overdue(15.0) is entries[0]
    assert backlog.find_overdue(15.0, max_priority=4) is None


@contextlib.contextmanager
def track_lookup(pacer, ticket):
    level = pacer.start_lookup(ticket)
    yield
    pacer.end_lookup(level)


async def test_light_client_overtakes_the_long_requests_of_a_heavy_one(monkeypatch):
    monkeypatch.setattr(cpu_scheduler, "STARVATION_SECONDS", 60)
    scheduler, order = CpuScheduler(), []
    monkeypatch.setattr(cpu_scheduler, "SHORT_REQUEST_SECONDS", TIME_SLICE_SECONDS)
    scans = [scheduler.run(Account.from_ticket(HEAVY), use_slices(order, "heavy", 3)) for _ in range(20)]
    await asyncio.gather(*scans, scheduler.run(Account.from_ticket(LIGHT), use_slices(order, "light", 3)))
    assert order == ["heavy"] + ["light"] * 3 + ["heavy"] * 59


async def test_short_request_overtakes_a_long_one_of_its_own_client(monkeypatch):
    monkeypatch.setattr(cpu_scheduler, "STARVATION_SECONDS", 60)
    scheduler, order = CpuScheduler(), []
    monkeypatch.setattr(cpu_scheduler, "SHORT_REQUEST_SECONDS", TIME_SLICE_SECONDS)
    scan = asyncio.create_task(scheduler.run(Account.from_ticket(HEAVY), use_slices(order, "long", 40)))
    while len(order) < 30:
        await asyncio.sleep(0)
    await scheduler.run(Account.from_ticket(HEAVY), use_slices(order, "short", 3))
    await scan
    assert order[order.index("short") :][:4] == ["short"] * 3 + ["long"]


async def test_heavy_client_is_not_starved():
    scheduler, order = CpuScheduler(), []

    async def send_lookups():
        while order.count("heavy") < 3:
            await scheduler.run(Account.from_ticket(LIGHT), use_slices(order, "light", 1))

    async with asyncio.timeout(30):
        scan = scheduler.run(Account.from_ticket(HEAVY), use_slices(order, "heavy", 3))
        await asyncio.gather(*(send_lookups() for _ in range(8)), scan)
    assert order.count("light") > order.count("heavy") == 3


async def test_request_is_charged_for_its_cpu_time_and_not_for_that_of_others():
    scheduler, account = CpuScheduler(), Account.from_ticket(LIGHT)

    async def answer_request():
        use_cpu(0.02)
        await asyncio.create_task(use_slices([], "background", 100))
        await accounts.run_in_thread(use_cpu, 0.02)
        accounts.charge_cpu(1.0)
        accounts.charge_bytes(int(accounts.BYTES_PER_CPU_SECOND))
        return accounts.get_ticket()

    ticket = await scheduler.run(account, answer_request())
    assert 1.04 <= account.cpu_seconds < 1.13
    assert 2.04 <= ticket.load * accounts.LOAD_WINDOW_SECONDS < 2.13
    assert accounts.get_ticket() == Ticket()
    remote_account = Account.from_ticket(ticket)
    assert (remote_account.cpu_seconds, remote_account.total_cpu_seconds >= 1.04) == (0, True)


@pytest.mark.parametrize("iteration_count", range(1, 14, 2))
async def test_cancellation_reaches_a_request_that_waits_for_a_time_slice(iteration_count):
    scheduler, open_names = CpuScheduler(), set()

    async def run_scan(name):
        open_names.add(name)
        try:
            await use_slices([], name, 1000)
        finally:
            await asyncio.sleep(0)
            open_names.remove(name)

    tasks = [asyncio.create_task(scheduler.run(Account(name, 0), run_scan(name))) for name in "abc"]
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    assert all(task.cancelled() for task in tasks)
    assert open_names == set()
    assert await scheduler.run(Account("d", 0), asyncio.sleep(0, "answer")) == "answer"


async def test_scheduler_rejects_the_excess_of_a_burst(monkeypatch):
    monkeypatch.setattr(cpu_scheduler, "SHARED_SLICE_SECONDS", 0)
    scheduler = CpuScheduler()
    requests = [scheduler.run(Account("a", 1), asyncio.sleep(0)) for _ in range(MAX_BURST_WEIGHT + 11)]
    requests += [scheduler.run(Account("a", 1), asyncio.sleep(0), can_reject=False)]
    requests += [scheduler.run(Account("b", 0), asyncio.sleep(0))]
    results = await asyncio.gather(*requests, return_exceptions=True)
    assert [isinstance(result, OverloadedError) for result in results[-12:]] == [True] * 10 + [False] * 2


async def test_slot_goes_to_the_lowest_load():
    queue, order = FairQueue(capacity=1, max_delay=60), []

    async def run_request(ticket):
        async with queue.acquire(ticket):
            order.append(ticket.client)
            await asyncio.sleep(0)

    await asyncio.gather(*map(run_request, [HEAVY] * 100 + [LIGHT]))
    assert order == ["heavy", "light"] + ["heavy"] * 99


async def test_one_client_gets_half_of_the_slots():
    queue, release = FairQueue(capacity=4, max_delay=60), asyncio.Event()
    heavy = asyncio.gather(*(hold_slot(queue, HEAVY, release) for _ in range(10)))
    await asyncio.sleep(0)
    async with queue.acquire(LIGHT):
        assert (queue.running_count, queue.waiting_count) == (3, 8)
    release.set()
    await heavy


async def test_queue_with_stuck_slots_rejects_on_arrival_and_after_its_delay():
    queue = FairQueue(capacity=1, max_delay=0.1)
    async with queue.acquire(HEAVY):
        waiter = asyncio.create_task(hold_slot(queue, HEAVY, asyncio.Event()))
        await asyncio.sleep(0)
        use_cpu(0.06)
        assert (queue.is_full(HEAVY), queue.is_full(LIGHT)) == (True, False)
        with pytest.raises(OverloadedError):
            await waiter
    assert (queue.running_count, queue.waiting_count) == (0, 0)


@pytest.mark.parametrize("iteration_count", range(1, 6))
async def test_cancellation_at_any_point_frees_the_slot(iteration_count):
    queue, release = FairQueue(capacity=2, max_delay=60), asyncio.Event()
    tasks = [asyncio.create_task(hold_slot(queue, HEAVY, release)) for _ in range(9)]
    for _ in range(iteration_count):
        await asyncio.sleep(0)
        release.set()
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    assert (queue.running_count, queue.waiting_count) == (0, 0)


async def test_transfer_waits_only_for_the_lookups_of_a_lighter_client(monkeypatch):
    monkeypatch.setattr(transfer_pacer, "MAX_CHUNK_DELAY_SECONDS", 60)
    monkeypatch.setattr(transfer_pacer, "CONTENTION_SECONDS", 60)
    monkeypatch.setattr(transfer_pacer, "MAX_TURN_SECONDS", 0.01)
    transfer_pacer.current_pacer.set(pacer := transfer_pacer.TransferPacer())
    loop, message = asyncio.get_running_loop(), random.Random(1).randbytes(3 << 20)

    async def transfer_message(ticket):
        accounts.current_account.set(Account.from_ticket(ticket))
        sender, receiver = [
            (await loop.create_unix_connection(TaskConnection, sock=end))[1] for end in socket.socketpair()
        ]
        with closing(sender.transport), closing(receiver.transport):
            sender.send_message(message)
            return await receiver.receive_message()

    with track_lookup(pacer, Ticket("medium", 4.0)):
        heavy_transfers = asyncio.gather(transfer_message(HEAVY), transfer_message(HEAVY))
        assert await transfer_message(LIGHT) == message
        assert await transfer_message(Ticket("medium", 16.0)) == message
        await asyncio.sleep(0.1)
        assert not heavy_transfers.done()
    assert await heavy_transfers == [message, message]


async def test_transfer_in_progress_notices_a_new_client(monkeypatch):
    monkeypatch.setattr(transfer_pacer, "CONTENTION_SECONDS", 60)
    transfer_pacer.current_pacer.set(pacer := transfer_pacer.TransferPacer())
    waiter = asyncio.create_task(transfer_pacer.wait_for_contention(asyncio.Future()))
    await asyncio.sleep(0.05)
    assert not waiter.done()
    with track_lookup(pacer, LIGHT):
        assert await waiter is pacer


async def test_subtask_is_charged_to_its_request():
    accounts.current_account.set(account := Account.from_ticket(LIGHT))

    await accounts.create_charged_task(use_slices([], "subtask", 20))
    (task := accounts.create_charged_task(use_slices([], "cancelled", 1))).cancel()
    await asyncio.wait([task])

    assert account.cpu_seconds >= 20 * TIME_SLICE_SECONDS


@pytest.mark.parametrize(
    ("slow_count", "ticket", "expected_count"),
    [(2, HEAVY, 3), (1, HEAVY, 20), (2, LIGHT, 20)],
    ids=["standing backlog", "drained backlog", "lighter client"],
)
async def test_queue_refuses_on_arrival_what_its_current_rate_cannot_serve(
    monkeypatch, slow_count, ticket, expected_count
):
    monkeypatch.setattr(fair_queue, "time", SimpleNamespace(monotonic=lambda: now))
    queue, now, waiters = FairQueue(capacity=1, max_delay=60), 0.0, []
    await queue.take_slot(HEAVY)
    slow_waiters = [asyncio.create_task(queue.take_slot(HEAVY)) for _ in range(slow_count)]
    await asyncio.sleep(0)
    now = 10.0
    queue.release_slot(HEAVY.client)
    await slow_waiters[0]

    while len(waiters) < 20 and not queue.is_full(ticket):
        waiters.append(asyncio.create_task(queue.take_slot(ticket)))
        await asyncio.sleep(0)

    assert len(waiters) == expected_count
    for waiter in *slow_waiters, *waiters:
        waiter.cancel()
    await asyncio.wait([*slow_waiters, *waiters])


async def test_burst_of_a_new_client_does_not_delay_a_known_light_one(monkeypatch):
    monkeypatch.setattr(cpu_scheduler, "SHARED_SLICE_SECONDS", 0)
    monkeypatch.setattr(cpu_scheduler, "STARVATION_SECONDS", 60)
    scheduler, order = CpuScheduler(), []

    async def record_start(name):
        order.append(name)

    accounts = [*(Account("new", 0.0) for _ in range(200)), Account("light", 0.003)]
    await asyncio.gather(*(scheduler.run(account, record_start(account.client)) for account in accounts))

    assert order.index("light") < 10


async def test_admitted_entry_is_served_while_lighter_ones_keep_arriving(monkeypatch):
    monkeypatch.setattr(fair_queue, "STARVATION_SECONDS", 0)
    queue, order = FairQueue(capacity=1, max_delay=60), []

    async def run_request(ticket):
        async with queue.acquire(ticket):
            order.append(ticket.client)
            await asyncio.sleep(0)

    await asyncio.gather(*map(run_request, [LIGHT, HEAVY] + [LIGHT] * 100))
    assert order.index("heavy") == 2


async def test_streams_that_connect_together_are_not_ranked_behind_a_heavier_client(monkeypatch):
    monkeypatch.setattr(cpu_scheduler, "SHARED_SLICE_SECONDS", 0)
    monkeypatch.setattr(cpu_scheduler, "STARVATION_SECONDS", 60)
    scheduler, order = CpuScheduler(), []

    async def record_start(name):
        order.append(name)

    streams = [scheduler.run(Account("streams", 0.0), record_start("stream"), False) for _ in range(100)]
    await asyncio.gather(*streams, scheduler.run(Account("lookups", 0.01), record_start("lookup")))

    assert order[-1] == "lookup"


@mark_known_issue("The queue takes a burst of one second, and refuses only what would wait 15 s")
def test_admitted_sql_query_waits_under_5_seconds(monkeypatch):
    """One key sends 100 queries a second, of 0.2 s each, to a queue with the parameters of `SqlService`."""

    async def run_query(arrival_seconds):
        await asyncio.sleep(arrival_seconds)
        start_time = loop.time()
        with contextlib.suppress(OverloadedError):
            async with queue.acquire(HEAVY):
                delays.append(loop.time() - start_time)
                await asyncio.sleep(0.2)

    loop, delays = VirtualLoop(), []
    queue = FairQueue(MAX_CONCURRENT_QUERIES, ApiConfig().sql_timeout_seconds)
    monkeypatch.setattr(fair_queue, "time", SimpleNamespace(monotonic=loop.time))
    try:
        loop.run_until_complete(asyncio.gather(*(loop.create_task(run_query(n / 100)) for n in range(500))))
    finally:
        close_loops()

    assert 40 < len(delays) < 500
    check_expected(max(delays) < 5, f"an admitted query has waited {max(delays):.1f} s")
