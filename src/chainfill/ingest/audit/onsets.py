"""Where the logs of a contract, or of all contracts, begin in the windows read so far. No I/O and no clock.

Above pruned history, logs begin abruptly. They also do after a deployment, so an onset only tells where
other evidence is worth its calls.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise

import numpy as np

from chainfill.ingest.audit.sampling import EDGE_SPACINGS, SPACING_SAMPLE_COUNT, SURPRISING_GAP_SPACINGS
from chainfill.model.config.model import Source
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_filter import LogFilter, match_topics, pack_addresses

MAX_NEW_CHILD_SHARE = 0.1
"""Of a chain's logs. Factories create children all the time, but few of those dominate the chain."""


class Onset:
    """The lowest of `logs` that `address` has emitted, or any contract if it is None."""

    def __init__(
        self, address: bytes | None, logs: LogBatch, windows: Sequence[range], first_block: int
    ) -> None:
        """`logs` has all served logs of `windows`, and at least one of `address`."""
        if address is not None:
            logs = logs.take(LogFilter(None, pack_addresses([address])).match(logs))
        self._log_count = len(logs)
        row = int(logs.block_number.argmin())
        self.log = logs.slice(row, row + 1)
        self.block = int(logs.block_number[row])
        self.prefix = range(first_block, self.block)
        # A contract is the most surprising of many.
        self._spacing_count = SURPRISING_GAP_SPACINGS * (2 if address is None else 3)
        self._window_width = max(map(len, windows))
        windows = merge_ranges([*windows, range(self.block, self.block + 1)])
        self.empty_runs = [run for window in windows if (run := intersect_ranges(window, self.prefix))]
        """The ascending parts of `prefix` that have been read."""
        following = np.unique(logs.block_number)[: SPACING_SAMPLE_COUNT + 1]
        stop = int(following[-1]) if len(following) > SPACING_SAMPLE_COUNT else windows[-1].stop
        read_count = sum(len(intersect_ranges(window, range(self.block, stop))) for window in windows)
        count = min(len(following), SPACING_SAMPLE_COUNT)
        # A few logs may lie close together by chance.
        self.spacing = max(read_count / count, sum(map(len, windows)) / 2**count)
        """The mean distance between the first blocks with such logs."""

    @property
    def gap(self) -> range:
        """The blocks without such logs that end at the onset."""
        return self.empty_runs[-1] if self.empty_runs and self.empty_runs[-1].stop == self.block else range(0)

    @property
    def is_likely(self) -> bool:
        """Whether there is probably no lower log."""
        return len(self.gap) >= EDGE_SPACINGS * self.spacing

    @property
    def unread_count(self) -> float:
        """How much longer the gap has to be to rule out chance."""
        # A step in the density also leaves a gap of many spacings, but a short one.
        length = max(self._spacing_count * self.spacing, self._window_width)
        return max(0, min(length, len(self.prefix)) - len(self.gap))

    def choose_window(self, width: int) -> range:
        """Return the blocks to read next in a bisection for the onset, and none once it is located."""
        if not self.unread_count:
            return range(0)
        stops = [self.prefix.start, *(run.stop for run in self.empty_runs)]
        starts = [*(run.start for run in self.empty_runs), self.block]
        unread = [run for run in map(range, stops, starts) if run]
        # A log near the first block ends the search, and the windows there may be empty by chance.
        if unread[0].start - self.prefix.start < EDGE_SPACINGS * self.spacing:
            return unread[0][:width]
        if self.is_likely:
            return unread[-1][-width:]
        return unread[-1][max(0, len(unread[-1]) - width) // 2 :][:width]

    def may_be_creation(self, logs: LogBatch, sources: Sequence[Source]) -> bool:
        """Whether the contract is a child that was probably created at its onset."""
        child_topics = [event.topic0 for source in sources if source.factories for event in source.events]
        if not match_topics(self.log, child_topics)[0]:
            return False
        creation_topics = [rule.event.topic0 for source in sources for rule in source.factories]
        creations, address = logs.take(match_topics(logs, creation_topics)), bytes(self.log.address[0])
        for row, block in enumerate(creations.block_number.tolist()):
            if address in creations.topics[row].tobytes() + creations.get_data(row):
                return bool(
                    self.block - block <= max(SURPRISING_GAP_SPACINGS * self.spacing, len(self.prefix) / 2)
                )
        return bool(self._log_count < MAX_NEW_CHILD_SHARE * (logs.block_number >= self.block).sum())


def list_late_contracts(logs: LogBatch, windows: Sequence[range]) -> list[bytes]:
    """Return the contracts that are too active to be absent from the oldest `windows` by chance.

    The most surprising comes first. The older contracts show how the chain's activity has changed.
    """
    oldest = windows[0]  # Pruned history may end within it.
    cuts = [0, *(len(oldest) >> shift for shift in (3, 2, 1, 0))]
    windows = [*(oldest[start:stop] for start, stop in pairwise(cuts)), *windows[1:]]
    keys = sorted(set(zip(logs.block_number.tolist(), map(bytes, logs.address), strict=True)))
    block_counts = Counter(address for _, address in keys)
    read_count = sum(map(len, windows))
    surprises: dict[bytes, float] = {}
    for index, window in enumerate(windows):
        if not (older := Counter(address for block, address in keys if block < window.start)):
            continue
        prior_count = EDGE_SPACINGS * sum(map(len, windows[:index])) / read_count
        # Each contract's first log only defines it as older, so it is not counted.
        total_count = sum(map(block_counts.__getitem__, older)) - len(older)
        older_share = (older.total() - len(older) + prior_count) / (total_count + EDGE_SPACINGS)
        for address in block_counts.keys() - older.keys():
            # Minus the logarithm of the probability that all of its logs miss the older windows.
            surprises[address] = -block_counts[address] * math.log1p(-older_share)
    threshold = EDGE_SPACINGS + math.log1p(len(surprises))
    return [address for address, surprise in Counter(surprises).most_common() if surprise > threshold]


def merge_ranges(ranges: Iterable[range]) -> list[range]:
    merged: list[range] = []
    for blocks in sorted(filter(None, ranges), key=lambda blocks: blocks.start):
        if merged and blocks.start <= merged[-1].stop:
            merged[-1] = range(merged[-1].start, max(merged[-1].stop, blocks.stop))
        else:
            merged.append(blocks)
    return merged


def intersect_ranges(blocks: range, other: range) -> range:
    return range(max(blocks.start, other.start), min(blocks.stop, other.stop))
