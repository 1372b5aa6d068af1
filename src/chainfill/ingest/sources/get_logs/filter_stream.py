"""Sends the calls that a `FilterCursor` plans, with retries and hedges, and reports what they show."""

import asyncio
import time
from functools import partial
from itertools import takewhile

from chainfill.ingest.admission import log_index
from chainfill.ingest.admission.history import admit_endpoint
from chainfill.ingest.admission.ranges import (
    EDGE_BLOCK_COUNT,
    RangeAdmission,
    ServedQuery,
    ServedRange,
    examine_response,
)
from chainfill.ingest.admission.reader import WitnessReader
from chainfill.ingest.admission.witnesses import Query
from chainfill.ingest.blocks.block_query import list_damaged_blocks
from chainfill.ingest.sources.get_logs.batch import Batch, CheckResult, read_response
from chainfill.ingest.sources.get_logs.block_reads import is_from_other_network, read_whole_blocks
from chainfill.ingest.sources.get_logs.check_targets import CheckTargets
from chainfill.ingest.sources.get_logs.count_check import CountCheck
from chainfill.ingest.sources.get_logs.count_ledger import AcceptedResponse
from chainfill.ingest.sources.get_logs.cross_check import CrossCheck, UndecidedBlockError, apply_corrections
from chainfill.ingest.sources.get_logs.filter_cursor import FilterCursor
from chainfill.ingest.sources.get_logs.gap_checks import Check
from chainfill.ingest.sources.get_logs.hedge_delays import HedgeDelays
from chainfill.ingest.sources.get_logs.log_buffer import Insertion
from chainfill.ingest.sources.get_logs.numbering import Numbering
from chainfill.ingest.sources.get_logs.query_bounds import QueryBounds, TaskBounds
from chainfill.ingest.sources.get_logs.range_response import RangeQuery
from chainfill.ingest.sources.get_logs.range_sizer import RangeSizer
from chainfill.ingest.sources.get_logs.retry_state import RetryState
from chainfill.ingest.sources.get_logs.sentinel_events import SentinelEvents, fetch_sample
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import CallResult
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import ReferenceLog, Workaround
from chainfill.rpc.endpoints.limits import MAX_RESULTS
from chainfill.rpc.endpoints.observations import (
    MixedNumbering,
    NonemptyResponses,
    Omission,
    ReadBlocks,
    Truncation,
    UnconfirmedBlocks,
)
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome, QueryShape
from chainfill.rpc.errors import InvalidResponseError, OversizedBlockError, PositionConflictError, RpcError
from chainfill.rpc.failures import Failure
from chainfill.rpc.log_comparison import subtract_logs
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.rpc.request_context import RequestContext, wait_before_retry
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import drop_unrequested_logs, list_ambiguous_blocks
from chainfill.runtime.hedging import HedgedAttempts

REQUEST_TIMEOUT = 120.0
LAG_RETRY_SECONDS = 0.5
MAX_INDEX_FAILURES = 16
"""After this many batches in a row without its known log, an endpoint's index is searched again."""
MAX_CONCURRENT_ATTEMPTS = 3
CONCURRENT_BLOCK_COUNT = 64
MIN_SAMPLED_RANGES = 6
"""A task with fewer ranges left gains less from sentinel events than their sample costs."""

_FILTER_REFUSALS = (Outcome.TOO_MANY_RESULTS, Outcome.TOO_MANY_ADDRESSES, Outcome.QUERY_TOO_SLOW)


class FilterRefusedError(Exception):
    """An endpoint's limits do not allow the filter, so the task needs another plan."""

    def __init__(self, needs_addresses: bool) -> None:
        self.needs_addresses = needs_addresses


def _may_be_size_refusal(failure: Failure, limits: EndpointLimits) -> bool:
    is_unexplained = failure.outcome not in (Outcome.RATE_LIMITED, Outcome.UNKNOWN_BLOCK, Outcome.PRUNED)
    return failure.outcome in (*_FILTER_REFUSALS, Outcome.RANGE_TOO_WIDE) or (
        is_unexplained and limits.has_omitted_logs
    )


class FilterStream:
    def __init__(
        self,
        client: ChainClient,
        log_filter: LogFilter,
        sentinels: SentinelEvents,
        sizer: RangeSizer,
        numbering: Numbering,
        first_block: int,
        bounds: TaskBounds,
        is_scan_avoidable: bool,
        count_check: CountCheck | None,
    ) -> None:
        self.log_filter = log_filter
        self.sizer = sizer
        self.next_block = first_block
        """The first block that `fetch_next` has not returned."""
        self._first_block = first_block
        self._client = client
        self._count_check = count_check
        self._sentinels = sentinels
        self._numbering = numbering
        # A split may move the task's end below a stream that is ahead of the others.
        self._bounds = bounds._replace(get_last_block=lambda: max(bounds.get_last_block(), self.next_block))
        self._is_scan_avoidable = is_scan_avoidable
        self._stall = StallTracker(client.report_stall)
        self._lag_stall = StallTracker(client.report_stall)
        """A response is no progress for it."""
        self._lag_time: float | None = None
        """When the end of the task first lacked logs."""
        self._has_lag_expired = False
        """The index may still lack logs, so every range is checked."""
        self._indexed_blocks: dict[int, int] = {}
        """By endpoint index, a block that its log index has reached."""
        self._indexed_logs: dict[int, ReferenceLog] = {}
        """The logs that have shown it. Another backend of the endpoint may lack them."""
        self._index_failure_count = 0
        self._unindexed_block = -1
        """The last one that a search has found."""
        self._header_block = -1
        """The highest block whose header has been the check above a gap."""
        self._retries = RetryState()
        self._attempts = HedgedAttempts(MAX_CONCURRENT_ATTEMPTS)
        self._hedges = HedgeDelays()
        self._endpoint_index = 0
        """Of the last response."""
        self._failed_endpoints = 0
        self._has_mixed_numbering = self._has_examined_span = self._has_read_failed = False
        self._read_block_count = CONCURRENT_BLOCK_COUNT
        """One failed call fails a whole read, so beside a faulty backend only short reads succeed."""
        self._skipped_blocks: set[int] = set()
        """A node may refuse a range that starts or ends at one of these numbers."""
        self._refused_query: RangeQuery | None = None
        self._matching_log: ReferenceLog | None = None
        """Of a response that also had a log without topics."""
        self._admission = RangeAdmission(client, log_filter, first_block)
        self._cross_check = CrossCheck(client, log_filter)
        self._in_flight: tuple[RequestContext, Batch] | None = None
        self._restart()

    @property
    def scanned_block(self) -> int:
        return self._cursor.forward_block - 1

    def _restart(self) -> None:
        """Start a new proof. Its responses must have the same conditions, whichever endpoint sends them."""
        client = self._client
        self._conditions = self._sentinels.query_filter, self._combine_workarounds()
        self._query_filter = self._conditions[0].apply_workaround(self._conditions[1])
        self._query_bounds = QueryBounds(self._bounds, self._skipped_blocks)
        self._cursor = FilterCursor(
            self.next_block, self._query_bounds, self.sizer, len(client.chain.endpoints), client.limits
        )
        self._cursor.proof.indexed_logs = self._indexed_logs
        self._intact_blocks: set[int] = set()
        """Their logs without topics are no damaged events."""
        self._queries: list[ServedQuery] = []
        """Those that `_admission` has not seen."""
        self._earlier_queries: list[ServedQuery] = []
        """Of the last range that had any."""
        self._accepted: list[AcceptedResponse] = []
        """Those that reach above `next_block`."""

    async def fetch_next(self) -> LogBatch:
        """Return the logs of the next blocks, and advance `next_block`.

        Raises `FilterRefusedError` and `NumberingChangedError`.
        """
        with self._stall, self._lag_stall:
            while True:
                await self._attempts.run_until(self._has_new_blocks, self._make_attempt)
                proof = self._cursor.proof
                last_block = min(proof.first_incomplete_block - 1, self._bounds.get_last_block())
                last_block = self._cursor.buffer.limit_last_block(self.next_block, last_block, MAX_RESULTS)
                blocks = range(self.next_block, last_block + 1)
                logs = self._select_own_logs(proven := self._cursor.take_logs(blocks[0], blocks[-1]))
                queries = [entry for entry in self._queries if entry.query.blocks.start < blocks.stop]
                self._queries = [entry for entry in self._queries if entry.query.blocks.start >= blocks.stop]
                corrected = await self._correct_range(blocks, logs, [*self._earlier_queries, *queries])
                if corrected is not None and await self._admit_range(blocks, logs := corrected, queries):
                    break
                self._restart()
        if self._count_check is not None:
            self._count_check.ledger.add_range(self._accepted, blocks, proven.block_number)
        self._accepted = [response for response in self._accepted if response.blocks.stop > blocks.stop]
        self._earlier_queries = queries or self._earlier_queries
        for index, limits in self._client.limits.items() if proof.has_weak_gap else ():
            if not limits.has_omitted_logs:
                self._client.report(index, UnconfirmedBlocks(blocks[0], blocks[-1]))
        proof.has_weak_gap &= blocks.stop < proof.next_block
        self._failed_endpoints, self._hedges.overdue_count, self._retries = 0, 0, RetryState()
        self._intact_blocks -= {number for number in self._intact_blocks if number < blocks.start}
        self.next_block = blocks.stop
        return logs

    async def _correct_range(
        self, blocks: range, logs: LogBatch, queries: list[ServedQuery]
    ) -> LogBatch | None:
        """Return `logs` with what another endpoint shows, or None if `blocks` have to be fetched again."""
        try:
            corrections = await self._cross_check.find_corrections(blocks, logs, queries)
        except UndecidedBlockError as error:
            cause = f"{error}. Remove the wrong endpoint from rpc_urls"
            endpoint = self._client.chain.endpoints[self._endpoint_index]
            self._lag_stall.record_failure(endpoint, blocks[0], blocks[-1], cause)
            await wait_before_retry(self._lag_stall.failure_count)
            return None
        if self._cross_check.has_mixed_numbering:
            self._record_insertion(Insertion(0, is_renumbered=True), self._endpoint_index)
        for served, number, block_logs, endpoint_index in corrections:
            self._client.report(served.endpoint_index, Omission())
            self._client.hash_links.record_logs(block_logs, number)
            self._numbering.record_logs(endpoint_index, self._has_mixed_numbering)
        logs = apply_corrections(logs, corrections)
        for served, *_ in corrections[:1]:
            client = self._select_endpoint(served.endpoint_index)
            if await examine_response(client, served.query, served.query.select_logs(logs)):
                return None
        return logs

    async def _admit_range(self, blocks: range, logs: LogBatch, queries: list[ServedQuery]) -> bool:
        """Return False if `blocks` have to be fetched again."""
        client, task_end = self._select_endpoint(self._endpoint_index), self._bounds.get_last_block()
        last_admitted = client.limits.admission.admitted_through
        if queries and (self._has_lag_expired or last_admitted < blocks[-1] >= task_end):
            tail = Query(
                self.log_filter, range(int(logs.block_number.max(initial=blocks.start)), blocks.stop)
            )
            depths = log_index.choose_depths(tail.blocks, bool(logs), client.limits)
            if self._indexed_blocks.get(self._endpoint_index, -1) >= blocks[-1] and not self._has_lag_expired:
                depths = 1, 1  # `_check_index` has preceded the responses.
            with WitnessReader(client, self.log_filter) as reader:
                found = await log_index.search_index_end(reader, tail, depths, logs)
            if isinstance(found, log_index.UnindexedBlock):
                if await self._wait_for_index(self._endpoint_index, blocks, found):
                    return False
            elif client.has_skipped_calls:
                return False
        is_at_edge = (
            blocks.start <= max(self._first_block, last_admitted + 1)
            or blocks.stop > task_end - EDGE_BLOCK_COUNT
        )
        if not queries and (is_at_edge or self._admission.witnesses):
            # A query belongs to the range that has its first block.
            earlier = (entry for entry in self._earlier_queries if entry.query.blocks.stop > blocks.start)
            queries = [entry._replace(is_sampled=False) for entry in earlier]
        if await self._admission.check_range(ServedRange(blocks, logs, queries, is_at_edge)):
            return True
        cause = (
            "its responses lack logs that other routes or its headers show. Add another endpoint to rpc_urls"
        )
        self._lag_stall.record_failure(client.endpoint, blocks[0], blocks[-1], cause)
        await wait_before_retry(self._lag_stall.failure_count)
        return False

    def _needs_index_check(self, context: RequestContext, batch: Batch) -> bool:
        """A header above a gap does not show that the log index has reached it, as a log does."""
        for check, target in batch.checks:
            if check is Check.UPPER and isinstance(target, int):
                self._header_block = max(self._header_block, target)
        last_block = min(self._header_block, self._get_last_servable_block(context.limits))
        indexed_block = self._indexed_blocks.get(context.permit.endpoint_index, -1)
        return not (batch.is_forward or batch.is_anchoring) and last_block > max(
            indexed_block, self.next_block - 1
        )

    def _get_last_servable_block(self, limits: EndpointLimits) -> int:
        return min(self._bounds.get_last_block(), limits.max_block or MAX_BLOCK)

    async def _check_index(self, context: RequestContext) -> None:
        """This precedes a gap's last queries, since an index that catches up later hides what they lack."""
        endpoint_index, last_block = (
            context.permit.endpoint_index,
            self._get_last_servable_block(context.limits),
        )
        if self._lag_time is not None:  # The blocks below the lag need not wait.
            last_block = min(last_block, self._header_block)
        # The last servable block of a lagging endpoint rises with its head, and a search reads 4,096 headers.
        first_block = max(self.next_block, self._indexed_blocks.get(endpoint_index, -1) + 1)
        if not (blocks := range(first_block, last_block + 1)):
            return
        self._attempts.set_hedge_delay(None)
        client = self._select_endpoint(endpoint_index)
        follows_log = self._cursor.buffer.log_count > 0 or self._lag_time is not None
        depths = log_index.choose_depths(blocks, follows_log, context.limits)
        with WitnessReader(client, self.log_filter) as reader:
            found: log_index.IndexResult = await reader.find_later_log(last_block)
            if found is None and self._unindexed_block in blocks:  # While it lasts, it saves the search.
                query = Query(self.log_filter, range(self._unindexed_block, self._unindexed_block + 1))
                found = await log_index.search_index_end(reader, query, (0, 1))
                found = found if isinstance(found, log_index.UnindexedBlock) else None
            found = found or await log_index.search_index_end(reader, Query(self.log_filter, blocks), depths)
        if client.has_skipped_calls:
            return
        if isinstance(found, ReferenceLog) and (
            self._lag_time is not None or log_index.needs_index_checks(found, blocks, context.limits)
        ):
            self._indexed_logs[endpoint_index] = found
        elif isinstance(found, log_index.UnindexedBlock) and await self._wait_for_index(
            endpoint_index, blocks, found
        ):
            return
        elif found is not None or first_block == self.next_block:
            self._indexed_logs.pop(endpoint_index, None)
        self._indexed_blocks[endpoint_index], self._index_failure_count = blocks[-1], 0

    def _record_index_checks(self, endpoint_index: int, checks: list[CheckResult]) -> None:
        """A reorg or a head that has fallen may have taken the target from every backend."""
        has_passed = any(check.has_passed for check in checks if check.check is Check.INDEX)
        self._index_failure_count = 0 if has_passed else self._index_failure_count + 1
        if self._index_failure_count >= MAX_INDEX_FAILURES:
            self._indexed_blocks.pop(endpoint_index, None)

    async def _wait_for_index(
        self, endpoint_index: int, blocks: range, found: log_index.UnindexedBlock
    ) -> bool:
        """Wait before the next check. Return False at once if the block is left to `_admission`."""
        self._lag_time = self._lag_time or time.monotonic()
        self._indexed_blocks.pop(endpoint_index, None)
        self._cursor.proof.discard_tail_claims(endpoint_index)
        other_block = max(self._indexed_blocks.values(), default=-1)
        has_alternative = other_block >= blocks[-1] and not self._has_lag_expired
        endpoint = self._client.chain.endpoints[endpoint_index]
        is_vouched = (
            isinstance(endpoint.history_start_block, int) and found.number >= endpoint.history_start_block
        )
        has_expired = time.monotonic() - self._lag_time >= log_index.MAX_LAG_SECONDS
        if has_expired and (found.witnesses or is_vouched) and not has_alternative:
            self._has_lag_expired, self._indexed_blocks[endpoint_index] = True, self._bounds.get_last_block()
            self._admission.stop_waiting(found.witnesses or LogBatch.empty())
            return False
        cause = (
            f"its log index lacks block {found.number}. Add another endpoint to rpc_urls, or set its"
            " history_start_block if it has all logs"
        )
        self._lag_stall.record_failure(endpoint, blocks[0], blocks[-1], cause)
        self._failed_endpoints = 1 << endpoint_index
        is_new, self._unindexed_block = self._unindexed_block != found.number, found.number
        if found.witnesses and is_new:
            # If the index has these logs for another filter, waiting cannot help.
            client = self._select_endpoint(endpoint_index)
            log_filter = self.log_filter.apply_workaround(client.limits.admission.workaround)
            query = Query(log_filter, range(found.number, found.number + 1))
            await examine_response(client, query, query.select_logs(found.witnesses))
        await asyncio.sleep(LAG_RETRY_SECONDS)
        return True

    def _has_new_blocks(self) -> bool:
        return self._cursor.proof.first_incomplete_block > self.next_block

    def _record_overdue_request(self) -> None:
        if self._hedges.record_hedge() and self._in_flight is not None:
            context, batch = self._in_flight
            self._cursor.record_overdue_batch(batch, self._hedges.overdue_count)
            self._record_failure(context, batch, "no response")

    async def _update_sentinels(self) -> None:
        if self._sentinels.needs_sample():
            client = self._select_endpoint(self._endpoint_index)
            range_count = (self._bounds.get_last_block() - self._cursor.forward_block) / (
                client.limits.max_range or 1
            )
            if self.sizer.is_range_capped(client.limits) and range_count >= MIN_SAMPLED_RANGES:
                self._sentinels.record_sample(
                    *await fetch_sample(client, self._cursor.forward_block), client.limits
                )
        if self._conditions[0] is not self._sentinels.query_filter:
            if self._cursor.has_read_ahead:
                self._cursor.close_window()
            else:
                self._restart()

    async def _make_attempt(self, is_hedge: bool) -> None:
        if is_hedge:
            self._record_overdue_request()
        elif self._attempts.running_count == 1:
            await self._update_sentinels()
        if self._has_new_blocks():
            return  # Another attempt has ended before this one's task first ran, and no gap may be left.
        limits = self._client.limits.get(self._endpoint_index) or EndpointLimits()
        proof, is_anchoring = self._cursor.proof, self._cursor.plan_anchoring(limits, 1) is not None
        request = self._client.build_request(
            proof.first_incomplete_block if is_anchoring else proof.next_block,
            self._bounds.get_last_block(),
            self._cursor.count_calls(limits),
            self._choose_avoided_endpoints(),
        )
        request.is_topic_scan = self._query_filter.addresses is None
        request.is_discovery = self._bounds.is_discovery
        probe = partial(admit_endpoint, log_filter=self.log_filter)
        with await self._client.open_exchange(request, probe) as context:
            if self._has_new_blocks():
                return  # Another attempt has ended while this one waited for its permit.
            limits, batch, should_wait = context.limits, None, False
            self._has_read_failed = False
            if limits.has_mixed_numbering and not self._has_mixed_numbering:
                self._has_mixed_numbering = True
                return  # The next request prefers the endpoint of `_numbering`.
            if self._conditions[1] != self._combine_workarounds():
                self._restart()
            if self._cursor.proof.next_block < (first_block := limits.admission.workaround.first_block):
                self._cursor.record_blocks(first_block - 1, LogBatch.empty())
                return
            endpoint_index, needs_receipts = context.permit.endpoint_index, self._needs_receipts(limits)
            if self._has_mixed_numbering and self._cursor.proof.needs_other_endpoint:
                self._cursor.close_window()  # New logs from the other endpoint would restart the plan.
            if needs_receipts and self._cursor.plan_anchoring(limits, 1):
                self._cursor.reopen_unanchored_blocks()
            if not needs_receipts:
                self._query_bounds.indexed_log = self._indexed_logs.get(endpoint_index)
                batch = self._cursor.plan_batch(limits, context.permit.call_count)
            if needs_index_check := batch is not None and self._needs_index_check(context, batch):
                batch = None
            if batch is not None and len(batch.queries) > 1:
                # The limit on addresses may stand for one on the size of a request.
                max_count = max(1, limits.max_addresses // (self._query_filter.address_count + 64))
                if limits.max_block is not None:
                    max_count = min(
                        max_count, sum(query.last_block <= limits.max_block for query in batch.queries) or 1
                    )
                batch = batch._replace(queries=batch.queries[:max_count])
            if batch is not None:
                is_avoided = request.avoided_endpoints >> context.permit.endpoint_index & 1
                is_fallback = bool(is_avoided) and self._cursor.proof.needs_other_endpoint
                should_wait = not await self._send_batch(context, batch, is_fallback)
        if self._in_flight is not None and self._in_flight[0] is context:
            self._in_flight = None
            self._attempts.set_hedge_delay(None)
        if needs_index_check:
            await self._check_index(context)
        elif batch is None:
            await self._read_blocks(context)
        elif should_wait:
            failure_count = max(self.sizer.failure_count, self._retries.backoff_count)
            await wait_before_retry(failure_count, context.report.retry_after)

    def _choose_avoided_endpoints(self) -> int:
        proof = self._cursor.proof
        if len(self._client.chain.endpoints) == 1:
            return 0
        if proof.needs_other_endpoint and not self._has_read_failed:
            return proof.confirming_endpoints
        if self._has_mixed_numbering and self._numbering.endpoint_index is not None:
            return self._failed_endpoints or ~(1 << self._numbering.endpoint_index)
        return self._failed_endpoints or proof.confirming_endpoints

    def _combine_workarounds(self) -> Workaround:
        workarounds = [limits.admission.workaround for limits in self._client.limits.values()]
        return Workaround(
            drops_addresses=any(workaround.drops_addresses for workaround in workarounds),
            drops_topics=any(workaround.drops_topics for workaround in workarounds),
            drops_arguments=any(workaround.drops_arguments for workaround in workarounds),
        )

    def _needs_receipts(self, limits: EndpointLimits) -> bool:
        """Whether the endpoint can serve the filter only block by block. Raises `FilterRefusedError`."""
        is_scan_refused = self.log_filter.addresses is None and limits.requires_address
        if self.log_filter.exceeds(limits) or (is_scan_refused and self._is_scan_avoidable):
            raise FilterRefusedError(is_scan_refused)
        widened = self._conditions[0]
        if widened is not self.log_filter and (
            widened.exceeds(limits) or (widened.addresses is None and limits.requires_address)
        ):
            self._sentinels.drop_events()
            self._restart()
        return is_scan_refused or limits.admission.workaround.reads_blocks

    async def _send_batch(self, context: RequestContext, batch: Batch, is_fallback: bool) -> bool:
        """Return whether the next batch may follow at once."""
        cursor, query_filter, report = self._cursor, self._query_filter, context.report
        for query in batch.queries[:1]:
            report.query = QueryShape(*query[:2], query_filter.address_count, query_filter.checksum)
        self._in_flight = context, batch
        is_only_attempt = self._attempts.running_count == 1
        hangs = self._client.transport.range_hangs[context.endpoint]
        self._attempts.set_hedge_delay(
            self._hedges.choose_delay(context.limits, hangs, batch, is_only_attempt)
        )
        calls = batch.build_calls(
            query_filter, context.limits, self._bounds.lowest_block, self._skipped_blocks
        )
        results = await context.send(calls, REQUEST_TIMEOUT)
        damaged_blocks = await self._list_damaged_blocks(context, query_filter, batch, results)
        checks = batch.evaluate_checks(results)
        if any(check is Check.INDEX for check, _ in batch.checks):
            self._record_index_checks(context.permit.endpoint_index, checks)
        if sum(check.has_passed for check in checks) < len(batch.checks):
            batch, checks = await self._open_targets(context).drop_void_checks(batch, checks)
        if cursor is not self._cursor:
            return True

        self._record_checks(context, batch, checks)
        omitted = [check for check in checks if check.has_log_array and not check.has_passed]
        if omitted and self._retries.start_examination("check"):
            self._attempts.set_hedge_delay(None)
            if await self._open_targets(context).examine_check(omitted[0], self._bounds.lowest_block):
                self._restart()
        if cursor is not self._cursor:
            return True
        if batch.queries and results[0].failure is not None:
            if results[0].failure.outcome is Outcome.UNKNOWN_BLOCK and self.sizer.failure_count % 4 == 1:
                await self._open_targets(context).find_skipped_blocks(list(batch.queries[0][:2]))
                if skipped := self._skipped_blocks.intersection(batch.queries[0][:2]):
                    cursor.exclude_blocks(skipped)
                    return True
            return cursor is not self._cursor or self._handle_failure(context, batch, results[0].failure)
        # Otherwise the hedges of a gap's many confirmations would shrink its range.
        self._hedges.record_response(report.latency, hangs)
        for query, result in zip(batch.queries, results, strict=False):
            if result.failure is not None and _may_be_size_refusal(result.failure, context.limits):
                cursor.record_refusal(query, result.failure)
        if report.outcome in (*_FILTER_REFUSALS, Outcome.UNKNOWN_ERROR):
            report.query = None  # Another call drew the error, so no cap may be inferred.
        omissions = []
        try:
            for query, result in takewhile(lambda _: self._cursor is cursor, batch.list_responses(results)):
                self._endpoint_index = context.permit.endpoint_index
                omissions.append(
                    not self._exclude_damaged_blocks(damaged_blocks.get(query, set()))
                    and await self._record_response(context, batch, query, result, is_fallback)
                )
        except InvalidResponseError as error:
            self._restart()  # Either response may be the wrong one.
            context.record_failure(failure := Failure(Outcome.UNAVAILABLE, str(error)))
            return self._handle_failure(context, batch, failure)
        # Where only some backends are faulty, a large batch has faults, but still progresses.
        passed_kinds = {check.check for check in checks if check.has_passed}
        has_passed: dict[Check | None, bool] = {check.check: check.check in passed_kinds for check in checks}
        if batch.queries:
            has_passed[None] = not (omissions and all(omissions))
        self._retries.record_batch(batch.is_forward, has_passed, any(item.failure for item in results))
        self._retries.record_confirmations(0 if batch.is_forward else cursor.proof.confirmation_count)
        report.needs_probe = self._retries.backoff_count > 0
        return not report.needs_probe

    async def _list_damaged_blocks(
        self, context: RequestContext, query_filter: LogFilter, batch: Batch, results: list[CallResult]
    ) -> dict[RangeQuery, set[int]]:
        """Return by query the blocks in which a log of its response may have lost its topics."""
        blocks: dict[RangeQuery, set[int]] = {}
        for query, result in zip(batch.queries, results, strict=False):
            if result.logs and not result.logs.topic_count.all():
                if matching := drop_unrequested_logs(result.logs, query_filter, *query[:2]):
                    self._matching_log = build_reference_log(matching, 0)
                client = self._select_endpoint(context.permit.endpoint_index)
                self._attempts.set_hedge_delay(None)
                numbers = await list_damaged_blocks(
                    client, result.logs, query_filter, *query[:2], self._matching_log, self._intact_blocks
                )
                blocks.setdefault(query, set()).update(numbers)
        return blocks

    def _exclude_damaged_blocks(self, numbers: set[int]) -> bool:
        """Leave those of `numbers` that are not proven to their receipts. Return whether there are any."""
        if numbers := {number for number in numbers if number >= self._cursor.proof.next_block}:
            self._cursor.exclude_blocks(numbers)
        return bool(numbers)

    def _record_checks(self, context: RequestContext, batch: Batch, checks: list[CheckResult]) -> None:
        self._cursor.record_checks(batch, checks, is_rate_limited=context.report.refused_count > 0)
        headers = [check.header for check in checks if check.header]
        self._client.hash_links.record_headers(headers, self.next_block)
        failed = next((check for check in checks if not check.has_passed), None)
        is_omission = failed is not None
        if failed is not None and not failed.has_log_array:
            context.report.missing_block = failed.block_number
            self._record_failure(context, batch, f"it does not have block {failed.block_number}")
            is_omission = failed.block_number <= self._bounds.get_last_block()  # Most backends lag a little.
        elif is_omission:
            self._record_failure(context, batch, "its responses omit logs")
        elif len(checks) < len(batch.checks):
            self._record_failure(context, batch, context.report.error)
        if checks:
            passed_count = sum(check.has_passed and check.has_log_array for check in checks)
            omissions = [Omission()] if is_omission else []
            self._client.report(context.permit.endpoint_index, NonemptyResponses(passed_count), *omissions)

    async def _record_response(
        self, context: RequestContext, batch: Batch, query: RangeQuery, result: CallResult, is_fallback: bool
    ) -> bool:
        """Return whether the response omits known logs and has no new one. Raises `InvalidResponseError`."""
        limits = context.limits
        endpoint_index = context.permit.endpoint_index
        try:
            response, logs = read_response(
                context, self._query_filter, query, result, self._bounds.get_last_block()
            )
        except PositionConflictError:
            # Only the receipts tell whether both logs exist.
            self._cursor.exclude_blocks(list_ambiguous_blocks(result.logs or LogBatch.empty()))
            return False
        insertion, refuted, is_trusted = self._cursor.record_response(
            batch, response, logs, endpoint_index, is_fallback
        )
        if self._count_check is not None:
            self._count_check.record_response(context, len(logs))
            if is_trusted:
                ledger = self._count_check.ledger
                self._accepted.append(
                    ledger.add_response(response, endpoint_index, self._query_filter, time.monotonic())
                )
        self._client.hash_links.record_logs(logs, query.first_block)
        self._record_insertion(insertion, endpoint_index)
        if (
            batch.is_forward
            and not refuted
            and limits.max_range
            and self._query_filter is self._conditions[0]
        ):
            own_count = (
                len(logs) if self._query_filter is self.log_filter else self.log_filter.match(logs).sum()
            )
            self._sentinels.record_response(logs, query.last_block, own_count, limits)
        sent = Query(self._query_filter, range(query.first_block, query.last_block + 1))
        self._queries.append(
            ServedQuery(endpoint_index, sent, context.permit.is_sampled and query is batch.queries[0])
        )

        for claim in refuted:
            is_truncation = claim.response.may_be_truncated
            is_prefix = claim.is_tail and claim.response.is_sequential
            truncation = Truncation(claim.response.log_count, not is_prefix, claim.response.has_single_block)
            self._client.report(claim.response.endpoint_index, truncation if is_truncation else Omission())
            if self._count_check is not None and not is_truncation:
                history = self._count_check.ledger.histories[claim.response.endpoint_index]
                history.record_incomplete_response(claim.response.log_count)
        is_refuted = any(claim.response.query is query for claim in refuted)
        if batch.is_forward and not is_refuted:
            self._failed_endpoints = 0
            self._stall.reset()
        if has_fault := is_refuted and not insertion.new_count:
            self._record_failure(context, batch, "its responses omit logs")
        for claim in refuted[-1:]:
            # No proof holds against an endpoint that omits logs between others.
            is_urgent = claim.is_span and not (claim.response.may_be_truncated or self._has_examined_span)
            if is_urgent or (has_fault and self._retries.start_examination("response")):
                self._has_examined_span |= is_urgent
                await self._examine_response(claim.response.endpoint_index, claim.response.query, logs)
        return has_fault

    async def _examine_response(self, endpoint_index: int, query: RangeQuery, latest: LogBatch) -> None:
        """Either `query` has a persistent fault, or the known logs that `latest` lacks may be false."""
        self._attempts.set_hedge_delay(None)
        client, known = self._select_endpoint(endpoint_index), self._cursor.buffer.get_logs(*query[:2])
        sent = Query(self._query_filter, range(query.first_block, query.last_block + 1))
        has_fault = await examine_response(client, sent, known)
        if has_fault or await is_from_other_network(client, subtract_logs(known, latest)):
            self._restart()

    def _record_insertion(self, insertion: Insertion, endpoint_index: int) -> None:
        if insertion.is_renumbered and not self._has_mixed_numbering:
            self._has_mixed_numbering = True
            self._client.report(endpoint_index, MixedNumbering())
        if insertion.new_count:
            self._numbering.record_logs(endpoint_index, self._has_mixed_numbering)

    def _handle_failure(self, context: RequestContext, batch: Batch, failure: Failure) -> bool:
        if self._conditions[0] is not self.log_filter and (
            failure.outcome in _FILTER_REFUSALS or self.sizer.failure_count > 1
        ):
            self._sentinels.drop_events()
            self._restart()
            return True
        if failure.outcome is Outcome.RANGE_TOO_WIDE:
            if (
                batch.queries[0] == self._refused_query
            ):  # It can't be narrower, so the cause is in its blocks.
                failure = Failure(Outcome.TOO_MANY_RESULTS, failure.message)
            self._refused_query = batch.queries[0]
        is_too_large = self._cursor.record_failure(batch, failure)
        if failure.outcome is Outcome.UNKNOWN_BLOCK:
            context.report.missing_block = batch.queries[0].last_block
        if not is_too_large or failure.outcome is Outcome.UNKNOWN_ERROR:
            self._record_failure(context, batch, failure.message)
        return is_too_large

    def _record_failure(self, context: RequestContext, batch: Batch | None, cause: str) -> None:
        self._failed_endpoints = 1 << context.permit.endpoint_index
        first_block, last_block = (
            batch.queries[0][:2] if batch and batch.queries else [self._cursor.proof.next_block] * 2
        )
        self._stall.record_failure(context.endpoint, first_block, last_block, cause)

    async def _read_blocks(self, context: RequestContext) -> None:
        """Read the block at the frontier by its hash and from its receipts, or more if no range works."""
        cursor, client = self._cursor, self._select_endpoint(context.permit.endpoint_index)
        block_count = self._read_block_count if self._needs_receipts(context.limits) else 1
        numbers = range(cursor.proof.next_block, self._bounds.get_last_block() + 1)[:block_count]
        try:
            headers, logs = await read_whole_blocks(
                client,
                numbers,
                self._query_filter,
                self._numbering,
                cursor.buffer.get_logs(numbers[0], numbers[-1]),
            )
            if cursor is not self._cursor or cursor.proof.next_block not in numbers[:1]:
                return
            if len(logs) < cursor.buffer.count_logs(numbers[0], numbers[-1]):
                raise client.build_error("its responses omit logs")
            insertion = cursor.record_blocks(numbers[-1], logs)
        except RpcError as error:
            if (
                isinstance(error, OversizedBlockError)
                and self._is_scan_avoidable
                and not self.log_filter.address_count
            ):
                raise FilterRefusedError(needs_addresses=True) from None  # A list can be split further.
            if isinstance(error, InvalidResponseError | OversizedBlockError):
                self._sentinels.drop_events()
                self._restart()
            cause = str(error).removeprefix(f"{context.endpoint.label}: ")
            self._record_failure(context, None, cause)
            stall = self._stall
            if isinstance(error, OversizedBlockError):
                stall = self._lag_stall  # The new proof's first response resets `_stall`.
                stall.record_failure(context.endpoint, numbers[0], numbers[-1], cause)
            self._has_read_failed, self._read_block_count = True, max(1, len(numbers) // 4)
            cursor.record_failed_read()
            await wait_before_retry(stall.failure_count)
        else:
            self._read_block_count = min(2 * self._read_block_count, CONCURRENT_BLOCK_COUNT)
            self._client.hash_links.record_headers(headers, numbers[0])
            client.report(ReadBlocks(numbers[0], numbers[-1]))
            self._record_insertion(insertion._replace(is_renumbered=False), context.permit.endpoint_index)

    def _select_own_logs(self, logs: LogBatch) -> LogBatch:
        return logs if self._query_filter is self.log_filter else logs.take(self.log_filter.match(logs))

    def _open_targets(self, context: RequestContext) -> CheckTargets:
        return CheckTargets(
            self._select_endpoint(context.permit.endpoint_index), context, self._skipped_blocks
        )

    def _select_endpoint(self, endpoint_index: int) -> EndpointClient:
        return self._client.select_endpoint(endpoint_index, self._cursor.proof.next_block)
