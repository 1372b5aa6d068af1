"""Each client's load and each key's usage, over all API processes of a node."""

import math
import time
import zlib
from collections import defaultdict
from pathlib import Path

from msgspec import Struct

from chainfill.api.auth.access import QUOTA_SLOT_COUNT, Client
from chainfill.api.shared_memory import map_shared_file
from chainfill.runtime.fairness.accounts import LOAD_WINDOW_SECONDS, Account, compute_cost

ADDRESS_SLOT_COUNT = 1 << 15


class Usage(Struct, array_like=True, gc=False):
    request_count: int = 0
    """Without the rejected ones."""
    rejected_count: int = 0
    """By the key's quota or by an overload."""
    cpu_seconds: float = 0.0
    byte_count: int = 0

    def add(self, other: "Usage") -> None:
        self.request_count += other.request_count
        self.rejected_count += other.rejected_count
        self.cpu_seconds += other.cpu_seconds
        self.byte_count += other.byte_count


def get_slot(client: Client) -> int:
    """Clients without a key may share a slot with each other, but not with a key."""
    if client.key is None:
        return QUOTA_SLOT_COUNT + zlib.crc32(client.name.encode()) % ADDRESS_SLOT_COUNT
    return client.key.id % QUOTA_SLOT_COUNT


class Ledger:
    """The loads are in a file that all processes map. Updates take no lock, and a lost one is one step's."""

    def __init__(self, path: Path) -> None:
        values = map_shared_file(path, 16 * (QUOTA_SLOT_COUNT + ADDRESS_SLOT_COUNT)).cast("d")
        self._loads, self._update_times = values[0::2], values[1::2]
        self._usage: defaultdict[int, Usage] = defaultdict(Usage)

    def get_load(self, slot: int, now: float) -> float:
        # The update time is in the future after the clock was set back.
        return self._loads[slot] * math.exp(-abs(now - self._update_times[slot]) / LOAD_WINDOW_SECONDS)

    def add_cost(self, slot: int, cost: float, now: float) -> float:
        """Return the new load."""
        self._loads[slot] = load = self.get_load(slot, now) + cost / LOAD_WINDOW_SECONDS
        self._update_times[slot] = now
        return load

    def get_usage(self, client: Client) -> Usage:
        """Return the counters of this process since the last `take_usage`."""
        return Usage() if client.key is None else self._usage[client.key.id]

    def take_usage(self) -> dict[int, Usage]:
        """Return the counters by key id, and reset them."""
        usage, self._usage = self._usage, defaultdict(Usage)
        return usage


class LedgerAccount(Account):
    """Charges go to the ledger at once, so that a long request lowers the priority of the client's others."""

    def __init__(self, ledger: Ledger, client: Client) -> None:
        self._ledger = ledger
        self._client = client
        self._slot = get_slot(client)
        super().__init__(client.name, ledger.get_load(self._slot, time.time()))

    def charge(self, cpu_seconds: float, byte_count: int = 0) -> None:
        self.cpu_seconds += cpu_seconds
        self.load = self._ledger.add_cost(self._slot, compute_cost(cpu_seconds, byte_count), time.time())
        usage = self._ledger.get_usage(self._client)
        usage.cpu_seconds += cpu_seconds
        usage.byte_count += byte_count
