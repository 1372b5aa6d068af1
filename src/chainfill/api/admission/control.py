"""The queues in which the clients of one API process share its capacity."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from chainfill.api.admission.ledger import Ledger
from chainfill.api.auth.access import Client
from chainfill.model.logs import LogBatch
from chainfill.query.errors import UnavailableError
from chainfill.runtime.fairness.accounts import Ticket, get_ticket
from chainfill.runtime.fairness.backlog import LEVEL_COUNT, get_level
from chainfill.runtime.fairness.cpu_scheduler import CpuScheduler
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fairness.fair_queue import FairQueue
from chainfill.runtime.fairness.transfer_pacer import TransferPacer

LOOKUP_TIMEOUT_SECONDS = 30.0
MIN_LOOKUP_SLOTS = 64
LOOKUP_WINDOW_SECONDS = 0.5
"""As many further lookups may be in progress as have ended in this time, so a slow store gets few."""
MAX_LOOKUP_DELAY_SECONDS = 2.0
HOLDER_REJECTION_SECONDS = 0.02
"""After a storage node has rejected a client, those with as high a load are rejected here for this long."""
EXPORT_READ_SLOTS = 16
LARGE_PAGE_SLOTS = 4
MAX_SMALL_PAGE_ROWS = 1000
MAX_SMALL_PAGE_DATA_BYTES = 1 << 20
MAX_OPEN_EXPORTS = 128
MAX_EXPORT_DELAY_SECONDS = 30.0
MIN_REBALANCED_QUEUE_LENGTH = 6
REBALANCE_INTERVAL_SECONDS = 0.05


def is_large_page(logs: LogBatch) -> bool:
    return len(logs) > MAX_SMALL_PAGE_ROWS or logs.data_size > MAX_SMALL_PAGE_DATA_BYTES


class LargePageSlot:
    """Limits the large pages that are being read or rendered, which do not count as unread responses yet."""

    def __init__(self, queue: FairQueue, stack: contextlib.AsyncExitStack) -> None:
        self._queue = queue
        self._stack = stack
        self._is_acquired = False

    async def acquire(self, before_wait: Callable[[], None] = lambda: None) -> None:
        """Hold a slot until the lookup ends. Further calls do nothing."""
        if not self._is_acquired:
            if not self._queue.has_slot(get_ticket().client):
                before_wait()
            await self._stack.enter_async_context(self._queue.acquire(get_ticket()))
            self._is_acquired = True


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
        self._large_pages = FairQueue(LARGE_PAGE_SLOTS, max_delay=None)
        self._lookups = FairQueue(MIN_LOOKUP_SLOTS, MAX_LOOKUP_DELAY_SECONDS)
        self._recent_lookup_count = self._lookup_end_time = 0.0
        self._rejection_end_times = [0.0] * LEVEL_COUNT
        self._next_rebalance_time = 0.0 if process_count > 1 else math.inf

    @property
    def waiting_count(self) -> int:
        queues = (self._lookups, self.open_exports, self.export_reads)
        return self.scheduler.waiting_count + sum(queue.waiting_count for queue in queues)

    def is_overloaded(self, client: Client) -> bool:
        """Return whether a new lookup of `client` would be rejected."""
        load = self.ledger.get_load(client.slot, time.time())
        return (
            self._is_rejected_by_holder(load)
            or self.scheduler.is_full(load)
            or self._lookups.is_full(Ticket(client.name, load))
        )

    @contextlib.asynccontextmanager
    async def admit_lookup(self) -> AsyncIterator[LargePageSlot]:
        try:
            async with self._lookups.acquire(get_ticket()), asyncio.timeout(LOOKUP_TIMEOUT_SECONDS):
                self._resize_lookup_queue(ended_count=0)
                try:
                    with self.transfer_pacer.track_lookup(get_ticket()):
                        async with contextlib.AsyncExitStack() as stack:
                            yield LargePageSlot(self._large_pages, stack)
                except OverloadedError:
                    self._record_holder_rejection(get_ticket().load)
                    raise
                self._resize_lookup_queue(ended_count=1)
        except OverloadedError as error:
            raise UnavailableError(str(error)) from error
        except TimeoutError:
            raise UnavailableError(f"The read took more than {LOOKUP_TIMEOUT_SECONDS:g} seconds.") from None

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
