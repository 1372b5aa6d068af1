"""Each client's load and usage, over all API processes of a node."""

import math
import time
from pathlib import Path

from chainfill.api.auth.access import CLIENT_SLOT_COUNT, Client
from chainfill.api.shared_memory import map_shared_file
from chainfill.runtime.fairness.accounts import LOAD_WINDOW_SECONDS, Account, compute_cost

COUNTER_COUNT = 4
REQUESTS, REJECTIONS, CPU_SECONDS, BYTES = range(COUNTER_COUNT)
"""Offsets in a slot's counters, in the order of the fields of `Usage`."""


class Ledger:
    """In files that all processes map. Updates take no lock, and a lost one is that of a single step."""

    def __init__(self, directory: Path) -> None:
        values = map_shared_file(directory / "loads", 16 * CLIENT_SLOT_COUNT).cast("d")
        self._loads, self._update_times = values[0::2], values[1::2]
        size = COUNTER_COUNT * CLIENT_SLOT_COUNT
        values = map_shared_file(directory / "usage", 16 * size).cast("d")
        self.counters = values[:size]
        self.saved_counters = values[size:]
        """The part of `counters` that is in the metadata store."""

    def get_load(self, slot: int, now: float) -> float:
        # The update time is in the future after the clock was set back.
        return self._loads[slot] * math.exp(-abs(now - self._update_times[slot]) / LOAD_WINDOW_SECONDS)

    def add_cost(self, slot: int, cpu_seconds: float, byte_count: int, now: float) -> float:
        """Return the new load."""
        load = self.get_load(slot, now) + compute_cost(cpu_seconds, byte_count) / LOAD_WINDOW_SECONDS
        self._loads[slot], self._update_times[slot] = load, now
        self.counters[COUNTER_COUNT * slot + CPU_SECONDS] += cpu_seconds
        if byte_count:
            self.counters[COUNTER_COUNT * slot + BYTES] += byte_count
        return load

    def count_request(self, slot: int) -> None:
        self.counters[COUNTER_COUNT * slot + REQUESTS] += 1

    def count_rejection(self, slot: int) -> None:
        self.counters[COUNTER_COUNT * slot + REJECTIONS] += 1


class LedgerAccount(Account):
    """Charges go to the ledger at once, so that a long request lowers the priority of the client's others."""

    def __init__(self, ledger: Ledger, client: Client) -> None:
        self._ledger = ledger
        self._slot = client.slot
        super().__init__(client.name, ledger.get_load(self._slot, time.time()))

    def charge(self, cpu_seconds: float, byte_count: int = 0) -> None:
        self.cpu_seconds += cpu_seconds
        self.load = self._ledger.add_cost(self._slot, cpu_seconds, byte_count, time.time())
