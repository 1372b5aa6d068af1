"""Each client's load over all API processes of a node, and its usage in this process."""

import math
import time
from collections import defaultdict
from pathlib import Path

from chainfill.api.auth.access import CLIENT_SLOT_COUNT, Client
from chainfill.api.shared_memory import SharedTable
from chainfill.runtime.fairness.accounts import LOAD_WINDOW_SECONDS, Account, compute_cost

REJECTION_SECONDS = 0.0005
"""About the CPU time of a lookup. A burst of rejections then ranks a client as the answers would have."""
COUNTER_COUNT = 4
REQUESTS, REJECTIONS, CPU_SECONDS, BYTES = range(COUNTER_COUNT)
"""Offsets in a slot's counters, in the order of the fields of `Usage`."""


class Ledger:
    """All processes map the loads. Updates take no lock, and a lost one is that of a single step."""

    def __init__(self, directory: Path) -> None:
        self.loads = SharedTable(directory / "loads", 2 * CLIENT_SLOT_COUNT)
        """For each slot, the load and the time of its update."""
        self.counters: defaultdict[int, list[float]] = defaultdict(lambda: [0] * COUNTER_COUNT)
        """By slot, the usage that neither the node's file nor the metadata store has yet."""

    def get_load(self, slot: int, now: float) -> float:
        values = self.loads.values
        # The update time is in the future after the clock was set back.
        load = values[2 * slot] * math.exp(-abs(now - values[2 * slot + 1]) / LOAD_WINDOW_SECONDS)
        return load if 0 <= load < math.inf else 0.0  # Such a value of a damaged file would never decay.

    def _add_load(self, slot: int, cost: float, now: float) -> float:
        values, load = self.loads.values, self.get_load(slot, now) + cost / LOAD_WINDOW_SECONDS
        values[2 * slot], values[2 * slot + 1] = load, now
        return load

    def add_cost(self, slot: int, cpu_seconds: float, byte_count: int, now: float) -> float:
        """Return the new load."""
        counters = self.counters[slot]
        counters[CPU_SECONDS] += cpu_seconds
        counters[BYTES] += byte_count
        return self._add_load(slot, compute_cost(cpu_seconds, byte_count), now)

    def count_request(self, slot: int) -> None:
        self.counters[slot][REQUESTS] += 1

    def count_rejection(self, slot: int) -> None:
        """It adds to the load, so that a client which keeps asking stays behind those that do not."""
        self.counters[slot][REJECTIONS] += 1
        self._add_load(slot, REJECTION_SECONDS, time.time())


class LedgerAccount(Account):
    """Charges go to the ledger at once, so that a long request lowers the priority of the client's others."""

    def __init__(self, ledger: Ledger, client: Client) -> None:
        self._ledger = ledger
        self._slot = client.slot
        super().__init__(client.name, ledger.get_load(self._slot, time.time()))

    def charge(self, cpu_seconds: float, byte_count: int = 0) -> None:
        self.cpu_seconds += cpu_seconds
        self.load = self._ledger.add_cost(self._slot, cpu_seconds, byte_count, time.time())
