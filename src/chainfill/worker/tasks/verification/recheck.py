"""Reads a task's blocks again with range queries, and compares hashes of their logs with the stored ones."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from chainfill.ingest.recheck.cursor import BlockRange, Judgement, RecheckCursor
from chainfill.ingest.recheck.excess import ExcessModel, ExcessRate
from chainfill.ingest.recheck.filter_choice import FilterGroup, Workload, estimate_task_rows, get_overlap_key
from chainfill.ingest.recheck.gaps import find_implausible_gaps
from chainfill.ingest.source_filters import build_source_filters
from chainfill.metastore.coverage import get_parent_mask
from chainfill.metastore.manifest import RecordKind
from chainfill.model.logs import LogBatch
from chainfill.protocol import VerificationTask
from chainfill.rpc.endpoints.permits import Outcome, QueryShape
from chainfill.rpc.errors import InvalidResponseError, PositionConflictError
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.request_context import RequestContext, wait_before_retry
from chainfill.rpc.validation import drop_unrequested_logs, sort_logs
from chainfill.verification.comparison import BlockTimestamps, LogHashes
from chainfill.verification.settlement import Reading, Undecided
from chainfill.worker.tasks.runner import TaskError
from chainfill.worker.tasks.verification.findings import Findings
from chainfill.worker.tasks.verification.settler import EARLIER_READ
from chainfill.worker.tasks.verification.stored_rows import StoredRows

BACKGROUND_REQUEST_COUNT = 3
URGENT_REQUEST_COUNT = 8
REQUEST_TIMEOUT = 30.0
REPLAN_COST_RATIO = 1.1
MAX_PLAN_COUNT = 6
MAX_UNCONFIRMED_RUN = 8
"""After this many blocks in a row whose logs it does not return, the endpoint counts as lacking the range."""
_BLOCK_OUTCOMES = (Outcome.UNKNOWN_ERROR, Outcome.UNKNOWN_BLOCK, Outcome.PRUNED, Outcome.INVALID_LOG)
"""The blocks are saved, so an endpoint that refuses them must not count as unhealthy for other work."""
_OVERLOAD_OUTCOMES = (Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED)


class _Stream(NamedTuple):
    group: FilterGroup
    log_filter: LogFilter
    cursor: RecheckCursor


class Recheck:
    def __init__(
        self,
        task: VerificationTask,
        stored: StoredRows,
        findings: Findings,
        open_exchange: Callable[[int], Awaitable[RequestContext]],
    ) -> None:
        """`open_exchange` waits for a permit of the task's endpoint, with the given block as its priority."""
        self._task = task
        self._stored = stored
        self._findings = findings
        self._open_exchange = open_exchange
        self._limits = task.limits[task.endpoint_index]
        self._includes_block_hash = not (self._limits.profile and self._limits.profile.has_other_log_hashes)
        """The branches of a fork often have the same transactions."""
        self._rates = {key: ExcessRate(*rate) for key, rate in task.excess_rates.items()}
        source_mask = task.event_mask | get_parent_mask(stored.matcher.definition, task.child_mask)
        self._source_filters = build_source_filters(
            stored.matcher, source_mask, 0, task.last_block, creation_only=not task.event_mask
        )
        self._plan: list[FilterGroup] = []
        self._models: dict[str, ExcessModel] = {}
        self._log_count = sum(record.row_count for item in stored.partitions for record in item.records)
        self._streams: list[_Stream] = []
        self._timestamps = BlockTimestamps()
        self._unconfirmed_count = self._overload_count = 0
        self._last_block = task.last_block
        """It falls if the next task should have other filters."""

    async def run(self) -> None:
        """Raises `TaskError`."""
        self._findings.report.task_row_count = estimate_task_rows(self._source_filters, self._limits)
        for _ in range(MAX_PLAN_COUNT):  # Only the stored rows tell their count, and how the filters overlap.
            plan = self._get_workload(self._log_count).choose_plan(self._source_filters, self._rates)
            if plan == self._plan and plan:
                break
            self._plan, self._streams = plan, []
            self._models = {group.key: ExcessModel(self._rates.get(group.key)) for group in plan}
            await self._hash_stored_rows()
        max_count = BACKGROUND_REQUEST_COUNT if self._task.is_background else URGENT_REQUEST_COUNT
        running: set[asyncio.Task[None]] = set()
        async with asyncio.TaskGroup() as group:
            while True:
                # Until the first response, the number of other logs is unknown, and so is the cost.
                is_measured = all(model.has_measured for model in self._models.values())
                while len(running) < (max_count if is_measured else 1) and (stream := self._choose_stream()):
                    query = stream.cursor.take_query(self._limits)
                    running.add(group.create_task(self._compare_range(stream, query)))
                if not running:
                    break
                _, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
        self._update_progress()

    def _get_workload(self, log_count: int) -> Workload:
        return Workload(self._task.last_block - self._findings.next_block + 1, log_count, self._limits)

    async def _hash_stored_rows(self) -> None:
        task, no_blocks = self._task, np.empty(0, np.int64)
        filters = [
            (group, item) for group in self._plan for item in group.build_filters(self._stored.matcher)
        ]
        hashes: list[list[LogHashes]] = [[] for _ in filters]
        blocks, self._log_count = [[no_blocks] for _ in filters], 0
        self._timestamps = BlockTimestamps()
        async for index, rows in self._stored.iterate_rows(task.first_block, task.last_block):
            self._timestamps.add_logs(rows)
            row_hashes = self._stored.hash_rows(index, rows, self._includes_block_hash)
            # A creation log is among the events too.
            is_counted = self._stored.partitions[index].kind is RecordKind.EVENTS or not task.event_mask
            self._log_count += len(rows) * is_counted
            for (_, log_filter), own_hashes, own_blocks in zip(filters, hashes, blocks, strict=True):
                own_hashes.append(row_hashes.take(log_filter.match(rows)))
                own_blocks += [own_hashes[-1].block_number] * is_counted
        for group, log_filter in filters:
            stored, log_blocks = LogHashes.merge(hashes.pop(0)), np.sort(np.concatenate(blocks.pop(0)))
            cursor = RecheckCursor(
                stored, log_blocks, (task.first_block, task.last_block), self._models[group.key]
            )
            self._streams.append(_Stream(group, log_filter, cursor))
        log_blocks = np.concatenate([no_blocks, *(item.cursor.log_blocks for item in self._streams)])
        gaps = find_implausible_gaps(log_blocks, task.first_block, task.last_block)
        self._findings.report.implausible_gaps = [*gaps]
        if self._log_count:
            overlap = ExcessRate(0.0, max(0.0, len(log_blocks) / self._log_count - 1))
            self._record_rate(get_overlap_key(self._plan), overlap)

    def _record_rate(self, key: str, rate: ExcessRate) -> None:
        self._rates[key] = self._findings.report.excess_rates[key] = rate

    def _choose_stream(self) -> _Stream | None:
        streams = (item for item in self._streams if item.cursor.first_unsent_block <= self._last_block)
        return min(streams, key=lambda stream: stream.cursor.first_unsent_block, default=None)

    def _update_progress(self) -> None:
        next_blocks = (stream.cursor.next_block for stream in self._streams)
        self._findings.next_block = min([self._task.last_block + 1, *next_blocks])

    async def _compare_range(self, stream: _Stream, query: BlockRange) -> None:
        judgement, logs, error = await self._send_query(stream, query)
        index = self._task.endpoint_index
        shown = {
            number: [Reading(index, logs.slice_blocks(number, number).copy(), EARLIER_READ)]
            for number in judgement.extra_blocks
        }
        del logs
        if (number := judgement.unconfirmed_block) is None:
            self._unconfirmed_count = 0 if error is None and query[0] < query[1] else self._unconfirmed_count
            await self._findings.settle_blocks(shown)
            await self._findings.settle_renumbered_blocks()
        else:
            [outcome] = await self._findings.settle_blocks({number: ()})
            is_right = not isinstance(outcome, Undecided) and outcome.wrong_block is None
            self._unconfirmed_count += is_right
            if not isinstance(outcome, Undecided) and (
                self._unconfirmed_count >= MAX_UNCONFIRMED_RUN or (is_right and not outcome.is_confirmed)
            ):
                raise TaskError(f"block {number}: {error}")
        self._update_progress()
        self._review_plan(stream)

    async def _send_query(self, stream: _Stream, query: BlockRange) -> tuple[Judgement, LogBatch, str | None]:
        """Return the judgement, the response's logs, and the reason if it does not confirm the blocks."""
        _, log_filter, cursor = stream
        with await self._open_exchange(query[0]) as context:
            limits = self._limits = context.limits
            workaround = limits.admission.workaround
            sent_filter = log_filter.apply_workaround(workaround)
            if sent_filter.exceeds(limits) or (sent_filter.addresses is None and limits.requires_address):
                self._stop_for_limits()
                cursor.return_query(query)
                return Judgement(), LogBatch.empty(), None
            blocks = max(query[0], workaround.first_block), max(query[1], workaround.first_block)
            context.report.query = QueryShape(*blocks, sent_filter.address_count, sent_filter.checksum)
            [result] = await context.send([sent_filter.build_range_call(*blocks)], REQUEST_TIMEOUT)
            context.report.log_count = len(result.logs or ())
            if context.report.outcome in _BLOCK_OUTCOMES:
                context.report.outcome = Outcome.CANCELLED
        failure = result.failure
        if failure is not None and failure.outcome in _OVERLOAD_OUTCOMES:
            self._overload_count += 1
            await wait_before_retry(self._overload_count, failure.retry_after)
            cursor.return_query(query)
            return Judgement(), LogBatch.empty(), failure.message
        self._overload_count = 0
        try:
            if result.logs is None:
                raise InvalidResponseError(failure.message if failure else "eth_getLogs returned no array")
            logs = _sort_by_block(drop_unrequested_logs(result.logs, log_filter, *query))
        except InvalidResponseError as error:
            return cursor.record_failure(query), LogBatch.empty(), str(error)
        expected = self._stored.select_expected_rows(logs)
        fetched = self._stored.hash_partitions(expected, self._includes_block_hash)
        judgement = cursor.record_response(query, fetched, result.raw_log_count, limits)
        if is_confirmed := cursor.is_finished(query):
            numbers = {*judgement.extra_blocks, *self._timestamps.find_differing_blocks(logs)}
            judgement = judgement._replace(extra_blocks=sorted(numbers))
            self._findings.record_numbering(
                int(np.count_nonzero(np.diff(fetched.block_number, prepend=-1))),
                [item for item in cursor.list_renumbered_blocks(query, fetched) if item not in numbers],
            )
        return (
            judgement,
            logs,
            None if is_confirmed and not any(judgement) else "its queries lack stored logs",
        )

    def _stop_for_limits(self) -> None:
        if self._get_workload(0).choose_plan(self._source_filters, self._rates) == self._plan:
            raise TaskError("it accepts no filter for the sources")
        self._last_block = -1

    def _review_plan(self, stream: _Stream) -> None:
        """A filter that keeps failing, or has more other logs than expected, gives way to a cheaper one."""
        if (rate := stream.cursor.estimate_excess_rate(self._limits)) is None:
            return
        self._record_rate(stream.group.key, rate)
        shares = [
            (item.cursor.count_unfinished_logs(), len(item.cursor.log_blocks)) for item in self._streams
        ]
        remaining_count, total_count = map(sum, zip(*shares, strict=True))
        workload = self._get_workload(self._log_count * remaining_count // max(1, total_count))
        other_plan = workload.choose_plan(self._source_filters, self._rates)
        other_calls = workload.estimate_calls(other_plan, self._rates) + sum(
            item.filter_count for item in other_plan
        )
        if workload.estimate_calls(self._plan, self._rates) > REPLAN_COST_RATIO * other_calls:
            # Only a filter's first trial may end without progress, or the tasks could take turns for ever.
            min_block = -1 if stream.group.key not in self._task.excess_rates else self._task.first_block
            last_block = min(item.cursor.last_finished_block for item in self._streams)
            self._last_block = min(self._last_block, max(min_block, last_block))


def _sort_by_block(logs: LogBatch) -> LogBatch:
    """Some chains give two logs one position, which the comparison ignores."""
    try:
        return sort_logs(logs)
    except PositionConflictError:
        return logs.take(logs.block_number.argsort(kind="stable"))
