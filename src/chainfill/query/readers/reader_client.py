"""Runs tasks in the reader processes of the nodes that hold their segments."""

import asyncio
import logging
import math
import socket
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import TypeVar, cast

from chainfill.metastore.storage_nodes import StorageNode
from chainfill.query.errors import UnavailableError
from chainfill.query.holders.directory import Holder, HolderDirectory
from chainfill.query.holders.scatter import HedgeDelay, HolderError, Scatter
from chainfill.query.positions import ScanRange
from chainfill.query.readers.partitions import PartitionPlanner
from chainfill.query.readers.sockets import Role
from chainfill.query.readers.task_connection import TaskConnection, TaskReply, TaskRequest
from chainfill.query.readers.tasks import HolderTask, ScanGroup, ScanTask
from chainfill.runtime.fairness.accounts import charge_cpu, get_ticket
from chainfill.runtime.fairness.fair_queue import decrement_count
from chainfill.runtime.fairness.transfer_pacer import find_contended_pacer
from chainfill.storage import ObjectStoreError

logger = logging.getLogger(__name__)

TASKS_PER_READER = 2
"""In flight, so that a reader finds its next task waiting."""
FULL_LOAD = 1.5
"""Tasks per core. More than one fill the time in which another waits for the disk."""
MIN_HEDGE_SECONDS = 0.5
HEDGE_POLL_SECONDS = 0.25
ACCEPT_SECONDS = 1.5
"""A node that takes longer to accept a task is paused, cut off or full, whatever the task costs."""
AVOIDANCE_SECONDS = 15.0
WORK_UNIT_BYTES = 16 << 20
"""Of segments. A task is expected to take `WORK_UNIT_SECONDS` for each, until some have been timed."""
WORK_UNIT_SECONDS = 0.1
REPLY_TIMEOUT_SECONDS = 300
SERVICE_EXIT_SECONDS = 1.0
"""The listener of a killed service accepts connections until the last of its processes has exited."""
RANGES_PER_TIME_SLICE = 32

Result = TypeVar("Result")
HolderNodes = tuple[StorageNode, ...]
"""The preferred one is first. Empty for segments that the local readers read."""


def count_work_units(task: HolderTask[Result]) -> float:
    return 1 + sum(blob.size for blob in task.list_blobs()) / WORK_UNIT_BYTES


def _divide_evenly(sized_ranges: list[tuple[ScanRange, float]], max_rows: float) -> list[list[ScanRange]]:
    total_rows = sum(row_count for _, row_count in sized_ranges) + 1
    part_rows, rows_before = total_rows / math.ceil(total_rows / max_rows), 0.0
    parts: dict[int, list[ScanRange]] = defaultdict(list)
    for scan_range, row_count in sized_ranges:
        parts[int((rows_before + row_count / 2) / part_rows)].append(scan_range)
        rows_before += row_count
    return list(parts.values())


class ReaderClient:
    def __init__(
        self,
        connect: Callable[[Role], socket.socket],
        reader_count: int,
        directory: HolderDirectory | None = None,
    ) -> None:
        """`connect` and `reader_count` are those of the local readers, which run what no holder does."""
        self.reader_count = reader_count
        self.scan_count = 0
        self.group_counts: dict[object, int] = {}
        """The running tasks of each unordered scan."""
        self._connect = connect
        self._directory = directory
        self._task_counts: Counter[str] = Counter()
        self._avoidance_deadlines: dict[str, float] = {}
        self._hedge_delays: dict[type, HedgeDelay] = defaultdict(
            lambda: HedgeDelay(MIN_HEDGE_SECONDS, WORK_UNIT_SECONDS)
        )

    @property
    def remote_reader_count(self) -> int:
        return self._directory.remote_core_count if self._directory else 0

    @property
    def max_window(self) -> int:
        """The number of tasks in flight that keeps every reader of the cluster busy."""
        return TASKS_PER_READER * (self.reader_count + self.remote_reader_count)

    async def run_task(
        self, task: HolderTask[Result], get_hedge_seconds: Callable[[], float] | None = None
    ) -> Result:
        """Return the task's result or raise its `ChainfillError`. The task may run more than once.

        Without `get_hedge_seconds`, it is expected to take as long as the earlier ones of its type.
        """

        def start_attempt(holder: Holder, _: object) -> asyncio.Task[Result]:
            start_times.append(time.monotonic())
            self._task_counts[holder.node.name] += 1
            attempt = asyncio.create_task(self._run_on_holder(holder, task, connections))
            attempt.add_done_callback(lambda _: decrement_count(self._task_counts, holder.node.name))
            return attempt

        def should_wait() -> bool:
            if get_hedge_seconds and len(start_times) == 1 < holder_count:
                if not connections and time.monotonic() - start_times[0] > ACCEPT_SECONDS:
                    self._avoid_node(first_name)
                if self.is_avoided(first_name):
                    return False
            is_early = get_hedge_seconds and time.monotonic() - start_times[-1] < get_hedge_seconds()
            return is_early or any(item.is_receiving for item in connections)

        connections: list[TaskConnection] = []
        start_times: list[float] = []
        holders = sorted(self._rank_holders(task), key=self._get_excess_load)
        holder_count, first_name = len(holders), holders[0].node.name if holders else ""
        scatter = Scatter([holders], start_attempt, lambda _: self._run_locally(task))
        delay = HedgeDelay(HEDGE_POLL_SECONDS, 0) if get_hedge_seconds else self._hedge_delays[type(task)]
        return (await scatter.gather_results(delay, count_work_units(task), should_wait))[0]

    async def run_on_node(self, name: str, task: HolderTask[Result]) -> Result:
        """Raises `HolderError` if that node does not run the task."""
        for node in self._directory.nodes if self._directory else ():
            if node.name == name:
                return await self._run_on_holder(Holder(node), task, [])
        raise HolderError(f"{name} is no longer a storage node")

    def _avoid_node(self, name: str) -> None:
        self._avoidance_deadlines[name] = time.monotonic() + AVOIDANCE_SECONDS

    def is_avoided(self, name: str) -> bool:
        """Tell whether the node has lately left a task unaccepted, and has accepted none since."""
        return self._avoidance_deadlines.get(name, 0.0) > time.monotonic()

    def is_idle(self, name: str) -> bool:
        return not self._task_counts[name]

    def get_load(self, node: StorageNode) -> float:
        """Return the tasks of this process that each of its cores would have with one more."""
        if self.is_avoided(node.name):
            return math.inf
        return (self._task_counts[node.name] + 1) / max(node.core_count, 1)

    def _get_excess_load(self, holder: Holder) -> float:
        """The first holder may have the segments in memory, so it keeps its rank until it is full."""
        return math.inf if holder.is_failing else max(self.get_load(holder.node) - FULL_LOAD, 0)

    async def split_by_holder(self, task: ScanTask, max_rows: float) -> dict[HolderNodes, list[ScanGroup]]:
        """Divide the range into groups of at most about `max_rows` stored rows, each with the same holders.

        They are listed by those holders.
        """
        task = task.narrow_range(task.scan_range.narrow_blocks())
        ranges = PartitionPlanner(task, self.reader_count).split_at_records(task.scan_range)
        ranges_by_holders: dict[tuple[Holder, ...], list[tuple[ScanRange, float]]] = defaultdict(list)
        for count, (scan_range, row_count) in enumerate(ranges, 1):
            holders = self._rank_holders(task._replace(scan_range=scan_range))
            ranges_by_holders[*holders[:1], *sorted(holders[1:], key=id)].append((scan_range, row_count))
            if count % RANGES_PER_TIME_SLICE == 0:
                await asyncio.sleep(0)
        groups: dict[HolderNodes, list[ScanGroup]] = defaultdict(list)
        for key, sized_ranges in ranges_by_holders.items():
            groups[tuple(holder.node for holder in key)] += map(
                task.select_ranges, _divide_evenly(sized_ranges, max_rows)
            )
            await asyncio.sleep(0)
        return dict(groups)

    def _rank_holders(self, task: HolderTask[Result]) -> list[Holder]:
        """Return the nodes that hold most of the task's bytes. They ask other holders for the rest."""
        sizes: Counter[Holder] = Counter()
        total_size = 0
        for blob in task.list_blobs():
            total_size += blob.size
            for holder in self._directory.list_holders(blob) if self._directory else ():
                sizes[holder] += blob.size
        return [holder for holder, size in sizes.most_common() if 2 * size >= total_size]

    async def _run_on_holder(
        self, holder: Holder, task: HolderTask[Result], connections: list[TaskConnection]
    ) -> Result:
        if (pacer := find_contended_pacer()) is not None:
            await pacer.wait_to_connect()
        assert self._directory is not None
        try:
            _, connection = await asyncio.get_running_loop().create_connection(
                TaskConnection, holder.host, holder.node.task_port, ssl=self._directory.tls_context
            )
            connections.append(connection)
            self._avoidance_deadlines.pop(holder.node.name, None)
            return await self._request_result(connection, task)
        except (EOFError, OSError, ObjectStoreError, UnavailableError) as error:
            raise HolderError(f"{holder.node.name} did not run a task: {error!r}") from None

    async def _run_locally(self, task: HolderTask[Result]) -> Result:
        """A further attempt replaces a reader, or a whole service, that was killed."""
        for attempt_index in range(3):
            if attempt_index == 2:
                await asyncio.sleep(SERVICE_EXIT_SECONDS)
            try:
                _, connection = await asyncio.get_running_loop().create_unix_connection(
                    TaskConnection, sock=await asyncio.to_thread(self._connect, Role.READER)
                )
                return await self._request_result(connection, task)
            except (EOFError, OSError) as error:
                logger.warning("A reader process did not answer: %r", error)
        raise UnavailableError("A reader process stopped. The server's log may have the cause.")

    async def _request_result(self, connection: TaskConnection, task: HolderTask[Result]) -> Result:
        request = TaskRequest(task, get_ticket(), (), {})
        if (directory := self._directory) and directory.nodes:
            disk_ids = {blob.key: directory.get_disk_ids(blob) for blob in task.list_blobs()}
            request = request._replace(nodes=directory.nodes, disk_ids=disk_ids)
        try:
            connection.send_message(request)
            async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
                reply: TaskReply = await connection.receive_message()
        finally:
            connection.transport.abort()
        charge_cpu(reply.cpu_seconds)
        if reply.error is not None:
            raise reply.error
        return cast(Result, reply.result)
