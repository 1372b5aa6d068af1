"""Applies a fragment to all segments of a range, in groups, on all readers of the cluster.

Each group is in exactly one state: waiting, running, stored on a node, being merged there, or delivered.
If a merge fails, its groups wait again. So each group's rows are delivered once.
"""

import asyncio
import math
import time
from bisect import insort
from collections import Counter, defaultdict
from collections.abc import AsyncGenerator, Coroutine, Sequence
from typing import Any

from chainfill.metastore.manifest import RecordKind
from chainfill.query.readers.frames import Buffer
from chainfill.query.readers.reader_client import (
    ACCEPT_SECONDS,
    FULL_LOAD,
    MIN_HEDGE_SECONDS,
    HolderNodes,
    ReaderClient,
    count_work_units,
)
from chainfill.query.readers.tasks import ScanGroup, ScanTask
from chainfill.query.sql.shared_scan import SharedInput
from chainfill.query.sql.stored_results import StoredResult
from chainfill.query.sql.tasks import GroupTask, MergeTask
from chainfill.runtime.errors import ChainfillError

MIN_GROUP_ROWS = 200_000
MAX_GROUP_ROWS = 6_000_000
"""Stored rows. A larger group gives fewer partial results, and keeps a reader longer from other queries."""
MAX_LOOKUP_GROUP_ROWS = 12_000_000
"""For a shared scan, and one by an indexed key, where the 4 ms of sending each task would dominate."""
MIN_GROUPS_PER_SLOT = 1.5
"""So that a fast node can take over some groups of a slow one."""
MAX_PENDING_BYTES = 1 << 30
"""Of all results that a process has asked for and not yet passed on."""
MERGED_BYTES = 24 << 20
"""A node merges its stored results when they reach this size, and when it has no further group."""
MAX_USEFUL_MERGE_RATIO = 0.8
HEDGE_FACTOR = 3
FINAL_HEDGE_FACTOR = 1.3
"""When half of the readers are idle, a hedge costs little."""
INITIAL_HEDGE_SECONDS = 5.0

StoredGroups = dict[StoredResult, tuple[HolderNodes, ScanGroup]]


class GroupScan:
    def __init__(
        self,
        readers: ReaderClient,
        task: ScanTask,
        fragment: bytes,
        merge_fragment: bytes | None,
        is_selective: bool,
        inputs: Sequence[SharedInput] = (),
    ) -> None:
        self._inputs = inputs
        self._readers = readers
        self._task = task
        self._is_selective = is_selective
        self._fragment = fragment
        self._merge_fragment = merge_fragment or b""
        self._should_store = merge_fragment is not None
        self._window = round(FULL_LOAD * (readers.reader_count + readers.remote_reader_count))
        self._max_group_bytes = MAX_PENDING_BYTES // self._window
        """Rises when a result exceeds it, so that fewer groups run at once."""
        self._unit_seconds: list[float] = []
        """Of each finished group, sorted. The cost of a byte differs a hundredfold between queries."""
        self._waiting: dict[HolderNodes, list[ScanGroup]] = {}
        self._stored: dict[str, StoredGroups] = defaultdict(dict)
        self._repeated_group_ids: set[int] = set()
        self._group_counts: Counter[HolderNodes] = Counter()
        """Of the running groups."""
        self._running: set[asyncio.Task[Buffer]] = set()
        self._finished: asyncio.Queue[asyncio.Task[Buffer]] = asyncio.Queue()

    async def stream_results(self) -> AsyncGenerator[Sequence[Buffer]]:
        """A result is empty if its group had no rows, or if they follow in a merged one."""
        records = self._task.snapshot.get_records(RecordKind.EVENTS, *self._task.scan_range[:2])
        share = sum(record.row_count for record in records) / self._window / MIN_GROUPS_PER_SLOT
        if self._inputs and not self._readers.remote_reader_count:
            # Each group returns most keys again, and the readers of one node are equally fast.
            share *= self._window * MIN_GROUPS_PER_SLOT / self._readers.reader_count * 1.01
        max_rows = MAX_LOOKUP_GROUP_ROWS if self._is_selective or self._inputs else MAX_GROUP_ROWS
        self._waiting = await self._readers.split_by_holder(
            self._task, min(max(share, MIN_GROUP_ROWS), max_rows)
        )
        self._readers.group_counts[self] = 0
        try:
            while self._waiting or self._stored or self._running or not self._finished.empty():
                self._start_tasks()
                yield [(await self._finished.get()).result()]
        finally:
            del self._readers.group_counts[self]
            futures = [*self._running, *(self._finished.get_nowait() for _ in range(self._finished.qsize()))]
            for future in futures:
                future.cancel()
            await asyncio.gather(*futures, return_exceptions=True)

    def _start_tasks(self) -> None:
        """A scan gets an equal share of the window, and what the others leave unused."""
        counts = self._readers.group_counts
        reserved_bytes = (len(self._running) + self._finished.qsize()) * self._max_group_bytes
        if (
            self in counts
            and min(sum(counts.values()), counts[self] * len(counts)) < self._window
            and reserved_bytes * len(counts) < MAX_PENDING_BYTES
            and (coroutine := self._take_next_task())
        ):
            self._running.add(future := asyncio.create_task(coroutine))
            future.add_done_callback(self._finish_task)
            counts[self] += 1
            # One per iteration of the event loop, which also serves lookups.
            asyncio.get_running_loop().call_soon(self._start_tasks)

    def _take_next_task(self) -> Coroutine[Any, Any, Buffer] | None:
        for name in list(filter(self._readers.is_avoided, self._stored)):
            self._requeue_groups(self._stored.pop(name))
        for name, results in self._stored.items():
            is_done = not self._waiting and (self._readers.is_idle(name) or not self._group_counts.total())
            if is_done or sum(result.size for result in results) >= MERGED_BYTES:
                return self._merge_results(name, self._stored.pop(name))
        if not self._waiting:
            return None
        holders = min(self._waiting, key=self._get_load)
        if self._get_load(holders) > FULL_LOAD and self._running:
            # A node that has an idle core and no groups of its own takes one from the longest queue.
            stealable = [
                key for key in self._waiting if any(self._readers.get_load(node) <= 1 for node in key)
            ]
            if not stealable:
                return None
            holders = max(stealable, key=lambda key: len(self._waiting[key]))
        group = self._waiting[holders].pop()
        # Moving the queue to the end makes a node take from its queues in turn.
        if remaining := self._waiting.pop(holders):
            self._waiting[holders] = remaining
        self._group_counts[holders] += 1
        return self._run_group(holders, group)

    def _requeue_groups(self, groups: StoredGroups) -> None:
        for holders, group in groups.values():
            self._waiting.setdefault(holders, []).append(group)
            self._repeated_group_ids.add(id(group))

    def _get_load(self, holders: HolderNodes) -> float:
        if holders:
            return next(filter(math.isfinite, map(self._readers.get_load, holders)), math.inf)
        return (self._group_counts[holders] + 1) / self._readers.reader_count

    def _finish_task(self, future: asyncio.Task[Buffer]) -> None:
        if self in self._readers.group_counts:
            self._readers.group_counts[self] -= 1
            self._running.remove(future)
            self._finished.put_nowait(future)
            self._start_tasks()

    def _get_hedge_seconds(self, unit_count: float) -> float:
        if not (samples := self._unit_seconds):
            return INITIAL_HEDGE_SECONDS
        is_idle = (
            not self._waiting and 2 * sum(self._readers.group_counts.values()) < self._window / FULL_LOAD
        )
        factor = FINAL_HEDGE_FACTOR if is_idle else HEDGE_FACTOR
        return MIN_HEDGE_SECONDS + factor * samples[len(samples) // 2] * unit_count

    async def _run_group(self, holders: HolderNodes, group: ScanGroup) -> Buffer:
        may_store = self._should_store and id(group) not in self._repeated_group_ids
        task = GroupTask(self._fragment, group, self._max_group_bytes, may_store, self._inputs)
        unit_count, start_time = count_work_units(task), time.monotonic()
        result = await self._readers.run_task(task, lambda: self._get_hedge_seconds(unit_count))
        insort(self._unit_seconds, (time.monotonic() - start_time) / unit_count)
        self._group_counts[holders] -= 1
        if isinstance(result, StoredResult):
            self._stored[result.node][result] = holders, group
        elif isinstance(result, int):
            self._max_group_bytes = max(self._max_group_bytes, result * 3 // 2)
            self._waiting.setdefault(holders, []).append(group)
        else:
            return result
        return b""

    async def _merge_results(self, node: str, groups: StoredGroups) -> Buffer:
        """No other node has them, so the hedge is to compute them again."""
        unit_count = max(count_work_units(group.task) for _, group in groups.values())
        try:
            async with asyncio.timeout(ACCEPT_SECONDS + self._get_hedge_seconds(unit_count)):
                content = await self._readers.run_on_node(node, MergeTask(self._merge_fragment, list(groups)))
        except (ChainfillError, TimeoutError):
            self._should_store = False
            self._requeue_groups(groups)
            return b""
        if len(content) > MAX_USEFUL_MERGE_RATIO * sum(result.size for result in groups):
            self._should_store = False
        return content
