"""The queues in which the clients of one API process share its capacity."""

import asyncio
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self

from chainfill.api.admission.ledger import Ledger
from chainfill.api.auth.access import Client
from chainfill.model.logs import LogBatch
from chainfill.query.errors import UnavailableError
from chainfill.runtime.fairness.accounts import Ticket, current_account, get_ticket
from chainfill.runtime.fairness.backlog import LEVEL_COUNT, get_level
from chainfill.runtime.fairness.cpu_scheduler import CpuScheduler
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fairness.fair_queue import FairQueue
from chainfill.runtime.fairness.transfer_pacer import TransferPacer
from chainfill.runtime.interruptions import Interruption, TimeoutQueue

LOOKUP_TIMEOUT_SECONDS = 30.0
"""For all lookups of a request together, with its time in the queues. A stream has it for each."""
TIMEOUT_TOLERANCE = 0.01
MIN_LOOKUP_SLOTS = 64
LOOKUP_WINDOW_SECONDS = 0.5
"""As many further lookups may be in progress as have ended in this time, so a slow store gets few."""
MAX_LOOKUP_DELAY_SECONDS = 2.0
HOLDER_REJECTION_SECONDS = 0.02
"""After a storage node has rejected a client, those with as high a load are rejected here for this long."""
EXPORT_READ_SLOTS = 16
CALL_READ_SLOTS = 2
LARGE_PAGE_SLOTS = 4
MAX_LARGE_PAGE_DELAY_SECONDS = 20.0
MAX_SMALL_PAGE_ROWS = 1000
MAX_SMALL_PAGE_DATA_BYTES = 1 << 20
MAX_OPEN_EXPORTS = 128
MAX_EXPORT_DELAY_SECONDS = 30.0
STATUS_SLOTS = 64
MAX_STATUS_DELAY_SECONDS = 5.0
"""A status takes up to 4.5 seconds while a store is down."""
MIN_REBALANCED_QUEUE_LENGTH = 6
REBALANCE_INTERVAL_SECONDS = 0.05


def is_large_page(logs: LogBatch) -> bool:
    return len(logs) > MAX_SMALL_PAGE_ROWS or logs.data_size > MAX_SMALL_PAGE_DATA_BYTES


def _create_timeout_error() -> UnavailableError:
    return UnavailableError(f"The read took more than {LOOKUP_TIMEOUT_SECONDS:g} seconds.")


class Lookup:
    """A context manager for one read. It raises `UnavailableError` after an overload or a timeout.

    It is a class, since the generators of `contextlib` would be a tenth of a lookup's time.
    """

    __slots__ = (
        "_control",
        "_has_large_slot",
        "_pacer_level",
        "_start_time",
        "_ticket",
        "_timeout",
        "_timer",
    )

    def __init__(self, control: "AdmissionControl") -> None:
        self._control = control
        self._has_large_slot = False
        self._timer: asyncio.TimerHandle | None = None

    async def __aenter__(self) -> Self:
        control = self._control
        self._ticket = ticket = get_ticket()
        spent_seconds = (account.spent_seconds or 0.0) if (account := current_account.get()) else 0.0
        if spent_seconds >= LOOKUP_TIMEOUT_SECONDS:
            raise _create_timeout_error()
        self._start_time = time.monotonic() - spent_seconds
        try:
            await control._lookups.take_slot(ticket)
        except OverloadedError as error:
            raise UnavailableError(str(error)) from error
        control._resize_lookup_queue(ended_count=0)
        self._timeout = Interruption()
        now = time.monotonic()
        # The shared timer needs ascending deadlines.
        if now - self._start_time < TIMEOUT_TOLERANCE * LOOKUP_TIMEOUT_SECONDS:
            control._timeouts.add(self._timeout, now + LOOKUP_TIMEOUT_SECONDS)
        else:
            seconds = self._start_time + LOOKUP_TIMEOUT_SECONDS - now
            self._timer = asyncio.get_running_loop().call_later(seconds, self._timeout.request)
        self._pacer_level = control.transfer_pacer.start_lookup(ticket)
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        control = self._control
        control._timeouts.remove(self._timeout)
        if self._timer is not None:
            self._timer.cancel()
        if (account := current_account.get()) and account.spent_seconds is not None:
            account.spent_seconds = time.monotonic() - self._start_time
        if self._has_large_slot:
            control._large_pages.release_slot(self._ticket.client)
        control.transfer_pacer.end_lookup(self._pacer_level)
        if error is None:
            control._resize_lookup_queue(ended_count=1)
        control._lookups.release_slot(self._ticket.client)
        if self._timeout.finish(error) or isinstance(error, TimeoutError):
            raise _create_timeout_error() from None
        if isinstance(error, OverloadedError):
            control._record_holder_rejection(get_ticket().load)
            raise UnavailableError(str(error)) from error

    async def acquire(self, before_wait: Callable[[], None] = lambda: None) -> None:
        """Hold a slot for large pages until the lookup ends. Further calls do nothing.

        The slots limit the pages that are being read or rendered, which do not count as unread responses yet.
        """
        if not self._has_large_slot:
            queue = self._control._large_pages
            if not queue.has_slot(self._ticket.client):
                before_wait()
            try:
                await queue.take_slot(get_ticket())
            except OverloadedError as error:
                raise UnavailableError("Too many large pages are waiting. Retry, or lower limit.") from error
            self._has_large_slot = True


class AdmissionControl:
    def __init__(self, directory: Path, process_count: int) -> None:
        """`directory` is shared by the node's `process_count` API processes."""
        self.ledger = Ledger(directory)
        self.scheduler = CpuScheduler()
        self.transfer_pacer = TransferPacer()
        self.open_exports = FairQueue(MAX_OPEN_EXPORTS, MAX_EXPORT_DELAY_SECONDS)
        """Each may have one partition in a temporary file."""
        self.export_reads = FairQueue(EXPORT_READ_SLOTS, max_delay=None)
        """Exports that hold partitions in memory."""
        self.call_reads = FairQueue(CALL_READ_SLOTS, max_delay=None)
        """Exports of calls tables that hold stored pages in memory."""
        self.statuses = FairQueue(STATUS_SLOTS, MAX_STATUS_DELAY_SECONDS)
        """Apart from the lookups, since monitoring is needed most while those hang."""
        self._large_pages = FairQueue(LARGE_PAGE_SLOTS, MAX_LARGE_PAGE_DELAY_SECONDS)
        self._lookups = FairQueue(MIN_LOOKUP_SLOTS, MAX_LOOKUP_DELAY_SECONDS)
        self._timeouts = TimeoutQueue()
        self._recent_lookup_count = self._lookup_end_time = 0.0
        self._rejection_end_times = [0.0] * LEVEL_COUNT
        self._next_rebalance_time = 0.0 if process_count > 1 else math.inf

    @property
    def waiting_count(self) -> int:
        queues = (self._lookups, self.open_exports, self.export_reads, self.call_reads, self.statuses)
        return self.scheduler.waiting_count + sum(queue.waiting_count for queue in queues)

    def is_overloaded(self, client: Client, is_status: bool = False) -> bool:
        """Return whether a new lookup or status request of `client` would be rejected."""
        load = self.ledger.get_load(client.slot, time.time())
        if is_status:
            return self.scheduler.is_full(client.name, load) or self.statuses.is_full(
                Ticket(client.name, load)
            )
        return (
            self._is_rejected_by_holder(load)
            or self.scheduler.is_full(client.name, load)
            or self._lookups.is_full(Ticket(client.name, load))
        )

    def admit_lookup(self) -> Lookup:
        return Lookup(self)

    def _record_holder_rejection(self, load: float) -> None:
        for level in range(get_level(load), LEVEL_COUNT):
            self._rejection_end_times[level] = time.monotonic() + HOLDER_REJECTION_SECONDS

    def _is_rejected_by_holder(self, load: float) -> bool:
        return time.monotonic() < self._rejection_end_times[get_level(load)]

    def _resize_lookup_queue(self, ended_count: int) -> None:
        now = time.monotonic()
        decay = math.exp((self._lookup_end_time - now) / LOOKUP_WINDOW_SECONDS)
        self._recent_lookup_count, self._lookup_end_time = (
            self._recent_lookup_count * decay + ended_count,
            now,
        )
        self._lookups.capacity = MIN_LOOKUP_SLOTS + int(self._recent_lookup_count)

    def should_close_connection(self) -> bool:
        """Move a client of a busy process to any process of the node, by making it connect again.

        The kernel spreads connections at random, which leaves one process with twice the load of another.
        """
        if self.scheduler.waiting_count < MIN_REBALANCED_QUEUE_LENGTH:
            return False
        if time.monotonic() < self._next_rebalance_time:
            return False
        self._next_rebalance_time = time.monotonic() + REBALANCE_INTERVAL_SECONDS
        return True
