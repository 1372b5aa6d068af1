"""When the blocks that the follower has saved without a proof are read again. No I/O and no clock.

The commit log names the due blocks, so a new leader continues. Where the watermark waits for them, they are
read at once, and once more after `DELAY_SECONDS`. Otherwise they are read only then.
"""

from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass

from chainfill.metastore.manifest import BlockId

DELAY_SECONDS = 10.0
"""A node that was still indexing a block when it was saved gets this long to finish."""
MAX_WAIT_SECONDS = 30.0
"""For how long a block waits for an endpoint that answers, but not for that block."""
MAX_INTERVAL_SECONDS = 3_600.0
MAX_WINDOW_BLOCKS = 512
MAX_WATCHED_COUNT = 1_000
SAMPLE_SECONDS = 15.0
MAX_SAMPLE_LOG_COUNT = 2_000
MAX_MARK_COUNT = 2
"""A worker leaves a marked block unchanged only with a proof, or once every endpoint has answered."""


@dataclass
class WatchedBlocks:
    blocks: range
    due_time: float
    interval: float
    needs_receipts: bool


class RecheckSchedule:
    def __init__(self) -> None:
        self._saved_blocks: deque[tuple[float, int]] = deque()
        """The last saved block at each of the recent times."""
        self._watched: dict[range, WatchedBlocks] = {}
        """Blocks that are read again whether or not they are due, oldest first."""
        self._mark_counts: Counter[BlockId] = Counter()
        self._sample: WatchedBlocks | None = None
        self._sample_log_count = 0

    def record_saved_block(self, number: int, now: float) -> None:
        """A lower `number` means a rollback, so the blocks above it are new when they return."""
        if self._saved_blocks and number < self._saved_blocks[-1][1]:
            self._saved_blocks = deque((time, min(block, number)) for time, block in self._saved_blocks)
        self._saved_blocks.append((now, number))
        while len(self._saved_blocks) > 1 and self._saved_blocks[1][0] <= now - MAX_WAIT_SECONDS:
            self._saved_blocks.popleft()

    def find_saved_block(self, max_time: float) -> int:
        """Return the last block that was saved by `max_time`, or -1."""
        return max((block for time, block in self._saved_blocks if time <= max_time), default=-1)

    def get_deadline(self, number: int, now: float) -> float:
        """Return until when the block waits for an endpoint."""
        return next((time for time, block in self._saved_blocks if block >= number), now) + MAX_WAIT_SECONDS

    def list_windows(self, due_ranges: Iterable[tuple[int, int]], is_urgent: bool, now: float) -> list[range]:
        """Return ranges that cover those of `due_ranges` which are old enough."""
        last_block = self.find_saved_block(now if is_urgent else now - DELAY_SECONDS)
        windows: list[range] = []
        for first, last in due_ranges:
            blocks = range(first, min(last, last_block) + 1)
            if blocks and windows and blocks.stop - windows[-1].start <= MAX_WINDOW_BLOCKS:
                windows[-1] = range(windows[-1].start, blocks.stop)
            else:
                windows += (
                    blocks[start:][:MAX_WINDOW_BLOCKS] for start in range(0, len(blocks), MAX_WINDOW_BLOCKS)
                )
        return windows

    def is_settled(self, block: BlockId) -> bool:
        return self._mark_counts[block] >= MAX_MARK_COUNT

    def record_mark(self, block: BlockId) -> None:
        self._mark_counts[block] += 1
        if len(self._mark_counts) > MAX_WATCHED_COUNT:
            del self._mark_counts[next(iter(self._mark_counts))]

    def watch_blocks(self, blocks: range, needs_receipts: bool, now: float) -> None:
        self._watched.setdefault(
            blocks, WatchedBlocks(blocks, now + DELAY_SECONDS, DELAY_SECONDS, needs_receipts)
        )
        if len(self._watched) > MAX_WATCHED_COUNT:
            del self._watched[next(iter(self._watched))]

    def sample_blocks(self, blocks: range, log_count: int, is_needed: bool, now: float) -> None:
        """Record saved blocks. With `is_needed`, a later query checks them, or a part if they are dense."""
        if self._sample is None and is_needed:
            self._sample = WatchedBlocks(blocks[:1], now + SAMPLE_SECONDS, DELAY_SECONDS, False)
            self._sample_log_count = 0
        share = (MAX_SAMPLE_LOG_COUNT - self._sample_log_count) / max(1, log_count)
        if self._sample and is_needed and (added := blocks[: max(0, int(share * len(blocks)))]):
            first_block = min(self._sample.blocks.start, added.start)
            self._sample.blocks = range(first_block, added.stop)[:MAX_WINDOW_BLOCKS]
        self._sample_log_count += log_count

    def list_watched_blocks(self, now: float) -> list[WatchedBlocks]:
        if self._sample is not None and self._sample.due_time <= now:
            self.watch_blocks(self._sample.blocks, False, now - DELAY_SECONDS)
            self._sample = None
        return [item for item in self._watched.values() if item.due_time <= now]

    def finish_watch(self, item: WatchedBlocks, is_complete: bool, now: float) -> None:
        item.interval = min(2 * item.interval, MAX_INTERVAL_SECONDS)
        item.due_time = now + item.interval
        if is_complete:
            self._watched.pop(item.blocks, None)
