"""Reads a task's blocks again with range queries, and compares hashes of their logs with the stored ones."""

import asyncio
import contextlib
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from chainfill.ingest.admission.witnesses import Query
from chainfill.ingest.recheck.cursor import (
    BLOCK_ATTEMPTS,
    MAX_SHARING_QUERIES,
    BlockRange,
    Judgement,
    RecheckCursor,
)
from chainfill.ingest.recheck.excess import ExcessModel, ExcessRate
from chainfill.ingest.recheck.filter_choice import (
    FilterGroup,
    PlanProgress,
    Workload,
    estimate_task_rows,
    get_overlap_key,
)
from chainfill.ingest.recheck.gaps import find_implausible_gaps
from chainfill.ingest.source_filters import build_source_filters
from chainfill.metastore.coverage import get_parent_mask
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.protocol import VerificationTask
from chainfill.rpc.calls import CallResult
from chainfill.rpc.endpoints.findings import ReferenceLog, Workaround
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.errors import InvalidResponseError, PositionConflictError
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.rpc.request_context import wait_before_retry
from chainfill.rpc.validation import MIN_HIDDEN_CAP, drop_unrequested_logs, sort_logs
from chainfill.verification.comparison import BlockTimestamps, LogHashes
from chainfill.verification.settlement import Reading, Undecided
from chainfill.worker.tasks.runner import TaskError
from chainfill.worker.tasks.verification.findings import Findings
from chainfill.worker.tasks.verification.range_reader import (
    OVERLOAD_OUTCOMES,
    MissingRangeError,
    RangeReader,
    RefusedFilterError,
    count_batch_queries,
)
from chainfill.worker.tasks.verification.settler import EARLIER_READ
from chainfill.worker.tasks.verification.stored_hashes import list_distinct_blocks, load_stored_hashes
from chainfill.worker.tasks.verification.stored_rows import StoredRows

BACKGROUND_REQUEST_COUNT = 3
URGENT_REQUEST_COUNT = 8
MAX_PLAN_COUNT = 6
MAX_UNCONFIRMED_RUN = 8
"""After this many blocks in a row whose logs only other endpoints serve, the endpoint lacks the range."""
MAX_EXAMINATION_COUNT = 8
"""Of one task. A fault that repeats is found by the first, and ends the task."""


class _Stream(NamedTuple):
    group: FilterGroup
    log_filter: LogFilter
    cursor: RecheckCursor


class _Response(NamedTuple):
    logs: LogBatch
    hashes: LogHashes
    """Of the sources' logs."""
    raw_log_count: int


class Recheck:
    def __init__(
        self,
        task: VerificationTask,
        stored: StoredRows,
        findings: Findings,
        reader: RangeReader,
    ) -> None:
        self._task = task
        self._stored = stored
        self._findings = findings
        self._reader = reader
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
        self._log_blocks = np.empty(0, np.int64)
        """Those that have a stored log of any stream."""
        self._reference_logs: dict[int, ReferenceLog] = {}
        self._unconfirmed_blocks: set[int] = set()
        """Those that its queries lack. They count as progress only once it has confirmed another range."""
        self._examined_blocks: list[int] = []
        """The progress stays below them while admission examines why the first read has lacked a log."""
        self._overload_count = self._examination_count = self._query_count = 0
        self._max_query_count = MAX_SHARING_QUERIES
        self._has_oversized_block = False
        """A run of blocks above the result cap has no response that could be measured."""
        self._missing_range: tuple[BlockRange, MissingRangeError] | None = None
        """The lowest single query for which nothing has shown that the endpoint has its blocks."""
        self._last_block = task.last_block
        """It falls if the next task should have other filters."""

    @property
    def _limits(self) -> EndpointLimits:
        return self._reader.limits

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
                is_measured = self._has_oversized_block or all(
                    model.has_measured for model in self._models.values()
                )
                while len(running) < (max_count if is_measured else 1) and (stream := self._choose_stream()):
                    query_count = min(
                        self._max_query_count, count_batch_queries(stream.log_filter, self._limits)
                    )
                    queries = stream.cursor.take_queries(self._limits, query_count, self._last_block)
                    running.add(group.create_task(self._compare_ranges(stream, queries)))
                if not running:
                    break
                _, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
        if self._missing_range is not None:
            (_, last_block), error = self._missing_range
            numbers = self._list_later_log_blocks(last_block)
            await self._findings.settle_blocks(dict.fromkeys(numbers, ()))  # The stored logs may be false.
            raise TaskError(str(error)) from error
        self._unconfirmed_blocks.clear()
        self._update_progress()

    def _get_workload(self, log_count: int) -> Workload:
        return Workload(self._task.last_block - self._findings.next_block + 1, log_count, self._limits)

    async def _hash_stored_rows(self) -> None:
        task = self._task
        filters = [
            (group, item) for group in self._plan for item in group.build_filters(self._stored.matcher)
        ]
        loaded = await load_stored_hashes(
            self._stored, task, [log_filter for _, log_filter in filters], self._includes_block_hash
        )
        self._timestamps, self._log_count = loaded.timestamps, loaded.log_count
        self._log_blocks = loaded.distinct_blocks
        for (group, log_filter), stored in zip(filters, loaded.by_filter, strict=True):
            cursor = RecheckCursor(*stored, (task.first_block, task.last_block), self._models[group.key])
            self._streams.append(_Stream(group, log_filter, cursor))
        gaps = find_implausible_gaps(self._log_blocks, task.first_block, task.last_block)
        self._findings.report.implausible_gaps = [*gaps]
        if self._log_count:
            match_count = sum(len(item.log_blocks) for item in loaded.by_filter)
            overlap = ExcessRate(0.0, max(0.0, match_count / self._log_count - 1))
            self._record_rate(get_overlap_key(self._plan), overlap)

    def _record_rate(self, key: str, rate: ExcessRate) -> None:
        self._rates[key] = self._findings.report.excess_rates[key] = rate

    def _choose_stream(self) -> _Stream | None:
        streams = (item for item in self._streams if item.cursor.first_unsent_block <= self._last_block)
        return min(streams, key=lambda stream: stream.cursor.first_unsent_block, default=None)

    def _update_progress(self) -> None:
        next_blocks = (stream.cursor.next_block for stream in self._streams)
        next_block = min([MAX_BLOCK, *next_blocks, *self._unconfirmed_blocks, *self._examined_blocks])
        self._findings.next_block = min(max(self._task.first_block, next_block), self._task.last_block + 1)

    async def _compare_ranges(self, stream: _Stream, queries: list[BlockRange]) -> None:
        try:
            results = await self._read_ranges(stream, queries)
        except RefusedFilterError:
            results = []
            self._stop_for_limits()
        except MissingRangeError as error:
            # The endpoint may have the lower blocks. The task reads those first, and fails only above them.
            results, self._max_query_count = [], 1
            if len(queries) == 1 and queries[0][0] <= self._last_block:
                self._missing_range, self._last_block = (queries[0], error), queries[0][0] - 1
        for query in queries[len(results) :]:
            stream.cursor.return_query(query)
        failures = [item.failure for item in results if item.failure]
        overload = next((item for item in failures if item.outcome in OVERLOAD_OUTCOMES), None)
        self._overload_count = self._overload_count + 1 if overload else 0
        if overload is not None:
            await wait_before_retry(self._overload_count, overload.retry_after)
        for query in queries[: len(results)]:
            await self._compare_range(stream, query, results)

    async def _read_ranges(self, stream: _Stream, queries: list[BlockRange]) -> list[CallResult]:
        if stream.cursor.is_anchored(queries[0]):
            return [await self._reader.read_anchored_range(stream.log_filter, queries[0])]
        if (margin := stream.cursor.choose_margin(queries[0], self._limits)) and (
            result := await self._reader.read_extended_range(stream.log_filter, queries[0], margin)
        ):
            return [result]
        numbers = self._list_later_log_blocks(max(last for _, last in queries))
        later_logs = [await self._read_reference_log(number) for number in numbers]
        anchored = set(filter(stream.cursor.is_anchored, queries))
        return await self._reader.read_ranges(stream.log_filter, queries, later_logs, anchored)

    def _list_later_log_blocks(self, first_block: int) -> list[int]:
        """Return the first and the last block from `first_block` on that have a stored log."""
        later_blocks = self._log_blocks[self._log_blocks.searchsorted(first_block) :]
        return sorted({*later_blocks[:1].tolist(), *later_blocks[-1:].tolist()})

    async def _read_reference_log(self, number: int) -> ReferenceLog:
        if number not in self._reference_logs:
            rows = next(filter(None, await self._stored.read_rows(range(number, number + 1))))
            self._reference_logs[number] = replace(build_reference_log(rows, 0), block_hash=b"")
        return self._reference_logs[number]

    async def _compare_range(self, stream: _Stream, query: BlockRange, results: list[CallResult]) -> None:
        """It removes the first of `results`, so that no response stays in memory during a settlement."""
        failure = results[0].failure
        if failure is not None and failure.outcome in OVERLOAD_OUTCOMES:
            stream.cursor.return_query(query)
            del results[0]
            return
        self._query_count += 1
        response = await self._examine_response(
            stream, query, self._parse_result(stream, query, results.pop(0))
        )
        retimed_blocks = await self._find_wrong_timestamps(response)
        judgement, logs, error = self._judge_response(stream, query, response, retimed_blocks)
        index = self._task.endpoint_index
        shown = {
            number: [Reading(index, logs.slice_blocks(number, number).copy(), EARLIER_READ)]
            for number in judgement.extra_blocks
        }
        del logs, response
        if shown:
            # The cursor counts these blocks as finished, and the settlement has not started.
            self._examined_blocks.append(held_block := min(shown) - (self._limits.max_range or 0))
            self._update_progress()
            await self._anchor_lower_blocks(stream, query, shown[min(shown)][0].logs)
            self._examined_blocks.remove(held_block)
        if (number := judgement.unconfirmed_block) is None:
            if error is None and query[0] < query[1]:
                self._unconfirmed_blocks.clear()
            await self._findings.settle_blocks(shown)
            await self._findings.settle_renumbered_blocks()
        else:
            self._unconfirmed_blocks.add(number)
            if failure is None:
                await self._examine_conditions(stream, number)
            is_oversized = failure is not None and failure.outcome is Outcome.TOO_MANY_RESULTS
            self._has_oversized_block |= is_oversized
            [outcome] = await self._findings.settle_blocks({number: ()})
            if (
                isinstance(outcome, Undecided)
                or outcome.wrong_block is not None
                or (
                    index in outcome.confirming_endpoints
                    and (is_oversized or outcome.querying_endpoints <= {index})
                )
            ):
                self._unconfirmed_blocks.discard(number)
            elif len(self._unconfirmed_blocks) >= MAX_UNCONFIRMED_RUN or not (
                outcome.settled.is_proven or (outcome.is_confirmed and index in outcome.answering_endpoints)
            ):
                raise TaskError(f"block {number}: {error}")
        self._update_progress()
        self._review_plan(stream)

    def _parse_result(self, stream: _Stream, query: BlockRange, result: CallResult) -> _Response | str:
        """Return the error's message for a failure."""
        if result.logs is None:
            return result.failure.message if result.failure else "eth_getLogs returned no array"
        try:
            logs = _sort_by_block(drop_unrequested_logs(result.logs, stream.log_filter, *query))
        except InvalidResponseError as error:
            return str(error)
        hashes = self._stored.hash_expected_rows(logs, self._includes_block_hash)
        return _Response(logs, hashes, result.raw_log_count)

    async def _read_response(self, stream: _Stream, query: BlockRange) -> _Response | str:
        return self._parse_result(
            stream, query, await self._reader.read_anchored_range(stream.log_filter, query)
        )

    async def _examine_response(
        self, stream: _Stream, query: BlockRange, response: _Response | str
    ) -> _Response | str:
        """Return `response`, or a repetition that has the stored logs.

        The narrower queries that follow a short response may have its fault, and no stored log to show it.
        So admission examines a query that keeps lacking a log which the endpoint has. Raises `TaskError`.
        """

        def find_lacking_block(item: _Response | str, blocks: BlockRange) -> int | None:
            return (
                blocks[1] if isinstance(item, str) else stream.cursor.find_lacking_block(blocks, item.hashes)
            )

        if (
            isinstance(response, str)
            or response.raw_log_count >= MIN_HIDDEN_CAP
            or query[0] == query[1]
            or self._examination_count >= MAX_EXAMINATION_COUNT
            or (number := find_lacking_block(response, query)) is None
        ):
            return response
        with contextlib.suppress(RefusedFilterError):
            for _ in range(BLOCK_ATTEMPTS):
                if find_lacking_block(repeated := await self._read_response(stream, query), query) is None:
                    return repeated
            workaround, block = self._limits.admission.workaround, (number, number)
            known = await self._read_response(stream, block)
            if isinstance(known, str) or find_lacking_block(known, block) is not None:
                return response
            self._examination_count += 1
            sent = Query(stream.log_filter.apply_workaround(workaround), range(query[0], query[1] + 1))
            if await self._reader.examine_query(sent, known.logs):
                await self._read_response(stream, block)  # Its permit has the new limits.
            if self._limits.admission.workaround != workaround:
                raise TaskError(f"its range queries omit a log of block {number}")
        return response

    async def _examine_conditions(self, stream: _Stream, number: int) -> None:
        """The first read may have got the block's logs from a query without addresses or without topics.

        Raises `TaskError` if admission finds that the condition omits them.
        """
        block, workaround = (number, number), self._limits.admission.workaround
        sent_filter = stream.log_filter.apply_workaround(workaround)
        for change in Workaround(drops_addresses=True), Workaround(drops_topics=True):
            wider = sent_filter.apply_workaround(change)
            if wider is sent_filter or self._examination_count >= MAX_EXAMINATION_COUNT:
                continue
            self._examination_count += 1
            with contextlib.suppress(RefusedFilterError):
                known = self._parse_result(
                    stream, block, await self._reader.read_anchored_range(wider, block)
                )
                if (
                    isinstance(known, str)
                    or stream.cursor.find_lacking_block(block, known.hashes) is not None
                ):
                    continue
                if await self._reader.examine_query(
                    Query(sent_filter, range(number, number + 1)), known.logs
                ):
                    raise TaskError(f"a condition of its queries omits a log of block {number}")

    async def _anchor_lower_blocks(self, stream: _Stream, query: BlockRange, logs: LogBatch) -> None:
        """`logs` are not all stored, so no query of the blocks below `query` had to return them."""
        limits = self._limits
        if not (logs and limits.max_range) or self._examination_count >= MAX_EXAMINATION_COUNT:
            return
        number, workaround = logs.block_number.item(0), limits.admission.workaround
        first_block = max(limits.lowest_block, number - limits.max_range + 1)
        blocks = workaround.clip_range(range(first_block, number + 1), number)
        if blocks.start < query[0]:
            self._examination_count += 1
            await self._reader.examine_query(
                Query(stream.log_filter.apply_workaround(workaround), blocks), logs
            )

    async def _find_wrong_timestamps(self, response: _Response | str) -> set[int]:
        """Return the blocks whose stored timestamp differs from that of a log, or else of the header."""
        if isinstance(response, str):
            return set()
        numbers = set(self._timestamps.find_differing_blocks(response.logs))
        if self._task.confirms_timestamps and (stored := self._timestamps.list_unconfirmed(response.logs)):
            numbers |= await self._reader.find_wrong_timestamps(stored)
        return numbers

    def _judge_response(
        self, stream: _Stream, query: BlockRange, response: _Response | str, retimed_blocks: set[int]
    ) -> tuple[Judgement, LogBatch, str | None]:
        """Return the judgement, the response's logs, and the reason if it does not confirm the blocks."""
        cursor = stream.cursor
        if isinstance(response, str):
            return cursor.record_failure(query), LogBatch.empty(), response
        logs, fetched, log_count = response
        judgement = cursor.record_response(query, fetched, log_count, self._limits)
        if is_confirmed := cursor.is_finished(query):
            numbers = {*judgement.extra_blocks, *retimed_blocks}
            judgement = judgement._replace(extra_blocks=sorted(numbers))
            self._findings.record_numbering(
                len(list_distinct_blocks([fetched.block_number])),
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
        remaining = self._get_workload(self._log_count * remaining_count // max(1, total_count))
        block_count = self._findings.next_block - self._task.first_block
        finished = Workload(block_count, self._log_count - remaining.log_count, self._limits)
        progress = PlanProgress(self._plan, self._query_count, finished, remaining)
        is_trial = stream.group.key not in self._task.excess_rates and progress.is_at_start
        if progress.has_cheaper_plan(self._source_filters, self._rates, is_trial):
            # Only a filter's first trial may end without progress, or the tasks could take turns for ever.
            min_block = -1 if is_trial else self._task.first_block
            last_block = min(item.cursor.last_finished_block for item in self._streams)
            self._last_block = min(self._last_block, max(min_block, last_block))


def _sort_by_block(logs: LogBatch) -> LogBatch:
    """Some chains give two logs one position, which the comparison ignores."""
    try:
        return sort_logs(logs)
    except PositionConflictError:
        return logs.take(logs.block_number.argsort(kind="stable"))
