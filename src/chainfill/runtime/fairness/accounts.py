"""The cost of a request, and the load of its client.

A cost is in CPU seconds, with bytes converted to them. A client's load is its cost per second, as an
exponential moving average. Every queue serves the lowest load first and rejects the highest first.
"""

import asyncio
import time
import types
from collections.abc import Callable, Coroutine, Generator, Iterable
from contextvars import ContextVar
from typing import Any, TypeVar, TypeVarTuple

from msgspec import Struct

LOAD_WINDOW_SECONDS = 5.0
"""The time constant of the moving average."""
BYTES_PER_CPU_SECOND = 125e6
"""A core is worth 1 Gbit/s, which is about the ratio of a cloud machine."""

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")


class Ticket(Struct, frozen=True, array_like=True):
    """What another process needs to order a client's work."""

    client: str = ""
    load: float = 0.0
    cpu_seconds: float = 0.0
    """Of the request so far, so that each part of a long scan is not taken for a short request."""


def compute_cost(cpu_seconds: float, byte_count: int) -> float:
    return cpu_seconds + byte_count / BYTES_PER_CPU_SECOND


class Account:
    """The usage of one request in one process."""

    def __init__(self, client: str, load: float, prior_cpu_seconds: float = 0.0) -> None:
        self.client = client
        self.load = load
        self.cpu_seconds = 0.0
        self.spent_seconds: float | None = None
        """Since its arrival, without the waits that its client asked for. None if it has no deadline."""
        self._prior_cpu_seconds = prior_cpu_seconds

    @property
    def total_cpu_seconds(self) -> float:
        """With what the request had used before it reached this process."""
        return self._prior_cpu_seconds + self.cpu_seconds

    @staticmethod
    def from_ticket(ticket: Ticket) -> "Account":
        return Account(ticket.client, ticket.load, ticket.cpu_seconds)

    def charge(self, cpu_seconds: float, byte_count: int = 0) -> None:
        self.cpu_seconds += cpu_seconds
        self.load += compute_cost(cpu_seconds, byte_count) / LOAD_WINDOW_SECONDS


current_account: ContextVar[Account | None] = ContextVar("current_account", default=None)
"""Set by `CpuScheduler.run`. None in background work, which nobody is charged for."""


def get_ticket() -> Ticket:
    account = current_account.get()
    return Ticket() if account is None else Ticket(account.client, account.load, account.total_cpu_seconds)


def charge_cpu(cpu_seconds: float) -> None:
    """Charge the current request for work in another task, thread or process."""
    if (account := current_account.get()) is not None:
        account.charge(cpu_seconds)


def charge_bytes(byte_count: int) -> None:
    """Charge the current request for bytes sent to its client."""
    if (account := current_account.get()) is not None:
        account.charge(0.0, byte_count)


def start_next_message() -> None:
    """Schedule the rest of the current request as a new one, so that a stream's age does not demote it."""
    if (account := current_account.get()) is not None:
        account.cpu_seconds = 0.0


@types.coroutine
def time_steps(
    coroutine: Coroutine[Any, Any, Result],
    record_step: Callable[[float], None],
    wait_for_slice: Callable[[], Iterable[Any]] = tuple,
) -> Generator[Any, None, Result]:
    """Run `coroutine`, and pass the CPU seconds of each step to `record_step`.

    The result of `wait_for_slice` is awaited before each further step, unless that throws an exception.
    """
    error: BaseException | None = None
    while True:
        start_time = time.thread_time()
        try:
            awaited = coroutine.send(None) if error is None else coroutine.throw(error)
        except StopIteration as stop:
            return stop.value  # type: ignore[no-any-return]
        finally:
            error = None
            record_step(time.thread_time() - start_time)
        try:
            yield awaited
            yield from wait_for_slice()
        except (Exception, asyncio.CancelledError) as raised:
            error = raised


def create_charged_task(coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
    """Start a subtask whose steps are charged to the current request. `CpuScheduler` does not time those."""

    async def run_timed() -> Result:
        return await time_steps(coroutine, charge_cpu)

    task = asyncio.create_task(run_timed())
    task.add_done_callback(lambda _: coroutine.close())  # It may be cancelled before its first step.
    return task


async def run_in_thread(function: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
    """`asyncio.to_thread` that charges the thread's CPU time to the current request."""

    def run_timed() -> tuple[Result, float]:
        start_time = time.thread_time()
        return function(*arguments), time.thread_time() - start_time

    result, cpu_seconds = await asyncio.to_thread(run_timed)
    charge_cpu(cpu_seconds)
    return result
