"""Fetches the logs of one filter in block order, with retries and hedges, until they are proven complete."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from enum import Enum
from functools import partial
from itertools import takewhile

from chainfill.ingest.audit.history import audit_history
from chainfill.ingest.audit.ranges import ServedQuery, ServedRange, audit_range
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.sources.get_logs.batch import Batch, CheckResult
from chainfill.ingest.sources.get_logs.batch_planner import BatchPlanner
from chainfill.ingest.sources.get_logs.numbering import Numbering, adopt_numbering
from chainfill.ingest.sources.get_logs.range_proof import RangeProof
from chainfill.ingest.sources.get_logs.range_response import (
    RangeResponse,
    drop_sparse_last_block,
    may_be_truncated,
)
from chainfill.ingest.sources.get_logs.range_sizer import (
    WITNESS_LOG_COUNT,
    RangeSizer,
)
from chainfill.ingest.sources.get_logs.sentinel_events import (
    MIN_REMAINING_RANGES,
    SentinelEvents,
    fetch_sample,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.block_logs import fetch_whole_block
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.audit_findings import ReferenceLog, Workaround
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome, QueryShape
from chainfill.rpc.errors import InvalidResponseError, OversizedBlockError, RpcError
from chainfill.rpc.failures import Failure
from chainfill.rpc.log_comparison import merge_responses
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.rpc.request_context import CallResult, RequestContext, wait_before_retry
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import (
    MIN_HIDDEN_CAP,
    drop_unrequested_logs,
    is_possibly_truncated,
    is_sequential,
    sort_logs,
)

REQUEST_TIMEOUT = 120.0
MAX_CONCURRENT_ATTEMPTS = 3
CONCURRENT_BLOCK_COUNT = 32
MAX_HEDGE_GROWTH = 8
MAX_PROMPT_RETRIES = 16
"""An endpoint that keeps lacking a block or omitting logs is then asked only slowly."""
MAX_PROMPT_VOTES = 256
"""Likewise one whose checks keep drawing errors."""

_FILTER_REFUSALS = (Outcome.TOO_MANY_RESULTS, Outcome.TOO_MANY_ADDRESSES, Outcome.QUERY_TOO_SLOW)


class _Step(Enum):
    CONTINUE = 1
    BACK_OFF = 2
    FETCH_SINGLE_BLOCK = 3
    """The block at the frontier has more logs than a response holds."""


class FilterRefusedError(Exception):
    """An endpoint's limits do not allow the filter, so the task needs another plan."""

    def __init__(self, needs_addresses: bool) -> None:
        self.needs_addresses = needs_addresses


class FilterStream:
    _queries: list[ServedQuery]
    _pending: LogBatch
    """The received logs, sentinels included, from the block of the last returned one on."""

    def __init__(
        self,
        client: ChainClient,
        log_filter: LogFilter,
        sizer: RangeSizer,
        first_block: int,
        get_last_block: Callable[[], int],
        head_block: int,
        is_scan_avoidable: bool,
        numbering: Numbering,
    ) -> None:
        self.log_filter = log_filter
        self.sizer = sizer
        self.next_block = first_block
        """The first block that `fetch_next` has not returned."""
        self._client = client
        # A split may move the task's end below a stream that is ahead of the others.
        self._get_last_block: Callable[[], int] = lambda: max(get_last_block(), self.next_block)
        self._head_block = head_block
        self._is_scan_avoidable = is_scan_avoidable
        self._numbering = numbering
        self._has_mixed_numbering = False
        self._stall = StallTracker(client.report)
        self._failed_endpoints = 0
        self._hedge_time = math.inf
        self._hedge_count = 0
        self._rejected_count = 0
        self._wakeup = asyncio.Event()
        self._in_flight: tuple[RequestContext, Batch] | None = None
        self._witnesses = SentinelEvents(log_filter)
        self._endpoint_index = 0
        """Of the last answer."""
        self._canary: ReferenceLog | None = None
        """The last log that `fetch_next` has returned."""
        self._restart()

    async def fetch_next(self) -> LogBatch:
        """Return the logs of the next blocks, and advance `next_block`. Raises `FilterRefusedError`."""
        with self._stall:
            while True:
                await self._run_attempts()
                last_block = min(self._proof.next_block - 1, self._get_last_block())
                logs = self._select_own_logs(self._pending.slice_blocks(self.next_block, last_block))
                blocks, has_earlier_logs = range(self.next_block, last_block + 1), self._canary is not None
                queries, self._queries = self._queries, []
                if await audit_range(
                    self._client, ServedRange(self.log_filter, blocks, logs, queries, has_earlier_logs)
                ):
                    break
                self._restart()
        self._failed_endpoints = self._hedge_count = self._rejected_count = 0
        self._planner.record_progress()
        # A copy, so that these few rows don't keep the whole response in memory.
        kept_block = min(self._proof.anchor_block or last_block + 1, last_block + 1)
        self._pending = self._pending.take(self._pending.block_number >= kept_block)
        self.next_block = last_block + 1
        self._canary = build_reference_log(logs, len(logs) - 1) if len(logs) else self._canary
        return logs

    def _select_own_logs(self, logs: LogBatch) -> LogBatch:
        return logs.take(self.log_filter.match(logs)) if self._has_other_logs else logs

    async def _update_witnesses(self) -> None:
        if self._witnesses.needs_sample() and not self._planner.is_in_window:
            client = self._select_endpoint(self._endpoint_index)
            max_range = client.limits.max_range or math.inf
            block_count = self.sizer.get_block_count(self.next_block, client.limits)
            if max_range <= min(
                block_count, (self._get_last_block() - self.next_block) / MIN_REMAINING_RANGES
            ):
                self._witnesses.record_sample(*await fetch_sample(client, self.next_block), client.limits)
        if self._planner.log_filter is not self._witnesses.query_filter:
            self._restart()

    def _restart(self) -> None:
        """Start a new proof, whose answers all have the current witnesses."""
        chain = self._client.chain
        self._proof = RangeProof(self.next_block, len(chain.endpoints), self._client.limits)
        self._planner = BatchPlanner(
            self._witnesses.query_filter,
            self._proof,
            self.sizer,
            # The history below the sources' start is unchecked, and may be pruned.
            min(source.start_block for source in chain.definition.sources),
            self._get_last_block,
            self._head_block,
        )
        self._pending = LogBatch.empty()
        self._has_other_logs = False
        self._queries = []
        self._workaround = self._combine_workarounds()

    def _combine_workarounds(self) -> Workaround:
        """The responses of one proof must have the same conditions, whichever endpoint sends them."""
        workarounds = [limits.audit.workaround for limits in self._client.limits.values()]
        return Workaround(
            drops_addresses=any(workaround.drops_addresses for workaround in workarounds),
            drops_topics=any(workaround.drops_topics for workaround in workarounds),
        )

    async def _run_attempts(self) -> None:
        """Start an attempt whenever one ends without progress, or the newest is overdue."""
        loop = asyncio.get_running_loop()
        attempts: list[asyncio.Task[None]] = []
        try:
            while self._proof.next_block <= self.next_block:
                if not attempts or attempts[-1].done() or loop.time() >= self._hedge_time:
                    if attempts and not attempts[-1].done():
                        self._record_overdue_request()
                    attempts = [attempt for attempt in attempts if not attempt.done()]
                    if len(attempts) >= MAX_CONCURRENT_ATTEMPTS:
                        attempts.pop(1).cancel()  # The oldest may be a slow query that is about to finish.
                    if not attempts:
                        await self._update_witnesses()
                    self._hedge_time = math.inf
                    attempts.append(asyncio.create_task(self._make_attempt()))
                    attempts[-1].add_done_callback(lambda _: self._wakeup.set())
                timer = (
                    None
                    if self._hedge_time == math.inf
                    else loop.call_at(self._hedge_time + 0.01, self._wakeup.set)
                )
                await self._wakeup.wait()
                self._wakeup.clear()
                if timer is not None:
                    timer.cancel()
                for attempt in attempts:
                    if attempt.done():
                        attempt.result()
        finally:
            for attempt in attempts:
                attempt.cancel()

    def _record_overdue_request(self) -> None:
        self._hedge_count += 1
        if self._in_flight is not None:
            exchange, batch = self._in_flight
            query = batch.queries[0]
            self._planner.record_checks(batch, ())
            self._record_failure(exchange, query, "no response")
            if self._hedge_count > 1:
                self.sizer.limit_block_count(query.block_count // 2)

    async def _make_attempt(self) -> None:
        if self._proof.needs_other_endpoint:
            avoided_endpoints = self._proof.voter_mask
        elif self._has_mixed_numbering and self._numbering.endpoint_index is not None:
            avoided_endpoints = self._failed_endpoints or ~(1 << self._numbering.endpoint_index)
        else:
            avoided_endpoints = self._failed_endpoints or self._proof.voter_mask
        limits = self._client.limits.get(self._endpoint_index) or EndpointLimits()
        call_count = self._planner.count_calls(self._witnesses.is_steady, limits)
        request = self._client.build_request(
            self._proof.next_block, self._get_last_block(), call_count, avoided_endpoints
        )
        request.is_topic_scan = self.log_filter.addresses is None or self._workaround.drops_addresses
        with await self._client.open_exchange(
            request, partial(audit_history, log_filter=self.log_filter)
        ) as exchange:
            self._has_mixed_numbering |= exchange.limits.has_mixed_numbering
            if self._workaround != self._combine_workarounds():
                self._restart()
            is_avoided = avoided_endpoints >> exchange.permit.endpoint_index & 1
            is_fallback = bool(is_avoided) and self._proof.needs_other_endpoint
            if self._proof.next_block < (first_block := exchange.limits.audit.workaround.first_block):
                self._proof.accept_blocks(self._proof.next_block, first_block - 1)
                step = _Step.CONTINUE
            elif self._needs_receipts(exchange.limits):
                step = _Step.FETCH_SINGLE_BLOCK
            else:
                call_count = exchange.permit.call_count
                batch = self._planner.plan_batch(exchange.limits, call_count, self._canary, self._workaround)
                step = await self._send_batch(exchange, batch, is_fallback)
        if self._in_flight is not None and self._in_flight[0] is exchange:
            self._in_flight, self._hedge_time = None, math.inf
        if step is _Step.FETCH_SINGLE_BLOCK:
            await self._fetch_single_block(exchange)
        elif step is _Step.BACK_OFF:
            failure_count = max(self.sizer.failure_count, self._rejected_count - MAX_PROMPT_RETRIES)
            await wait_before_retry(failure_count, exchange.report.retry_after)

    def _needs_receipts(self, limits: EndpointLimits) -> bool:
        """Whether the endpoint can serve the filter only from receipts. Raises `FilterRefusedError`."""
        is_scan_refused = self.log_filter.addresses is None and limits.requires_address
        if self.log_filter.exceeds(limits) or (is_scan_refused and self._is_scan_avoidable):
            raise FilterRefusedError(is_scan_refused)
        return is_scan_refused or limits.audit.workaround.reads_blocks

    async def _send_batch(self, exchange: RequestContext, batch: Batch, is_fallback: bool) -> _Step:
        planner = self._planner
        query = exchange.report.query = batch.queries[0]
        self._in_flight = exchange, batch
        planner.has_missed_block = False
        hedge_delay = exchange.limits.hedge_delay * min(2**self._hedge_count, MAX_HEDGE_GROWTH)
        self._hedge_time = asyncio.get_running_loop().time() + hedge_delay
        self._wakeup.set()
        results = await exchange.send(batch.build_calls(), REQUEST_TIMEOUT)
        checks = await self._drop_orphaned_checks(exchange, batch.evaluate_checks(results))
        batch, checks = await self._drop_skipped_checks(exchange, batch, checks)

        if planner is not self._planner:
            return _Step.CONTINUE
        self._record_checks(exchange, batch, checks)
        if results[0].failure is not None:
            return self._handle_failure(exchange, query, results[0].failure)
        self._hedge_count = 0  # Otherwise the hedges of a gap's many votes would shrink its range.
        answered = list(takewhile(lambda result: result.failure is None, results[: len(batch.queries)]))
        queries = batch.queries[: len(answered)]
        if exchange.report.outcome in (*_FILTER_REFUSALS, Outcome.UNKNOWN_ERROR):
            exchange.report.query = None  # Another call drew the error, so no cap may be inferred.
        try:
            steps = [
                self._record_answer(exchange, batch.log_filter, entry, result, is_fallback)
                for entry, result in zip(queries, answered, strict=True)
            ]
        except InvalidResponseError as error:
            failure = Failure(Outcome.UNAVAILABLE, str(error))
            exchange.record_failure(failure)
            return self._handle_failure(exchange, query, failure)
        self._queries += [
            ServedQuery(
                exchange.permit.endpoint_index,
                Query(batch.log_filter, range(entry.first_block, entry.last_block + 1)),
                exchange.permit.is_sampled and entry is query,
            )
            for entry in queries
        ]
        planner.record_answers(batch, [result.logs or LogBatch.empty() for result in answered])
        if planner.is_in_window and not exchange.limits.has_omitted_logs:
            exchange.report.unconfirmed_blocks = query.first_block, queries[-1].last_block
        return steps[0]

    async def _drop_orphaned_checks(
        self, exchange: RequestContext, checks: list[CheckResult]
    ) -> list[CheckResult]:
        """A reorg below finality may have removed the recent canary. A new probe then finds another."""
        canary = exchange.limits.highest_reference_log
        if canary is not None and any(check.target == canary and not check.has_passed for check in checks):
            with contextlib.suppress(RpcError):
                client = self._select_endpoint(exchange.permit.endpoint_index)
                [header] = await client.get_headers([canary.block_number])
                if header is not None and header.hash != canary.block_hash:
                    exchange.report.needs_probe = True
                    return [check for check in checks if check.target != canary]
        return checks

    async def _drop_skipped_checks(
        self, exchange: RequestContext, batch: Batch, checks: list[CheckResult]
    ) -> tuple[Batch, list[CheckResult]]:
        """A header check can't pass for a number that the chain has skipped."""
        passed = {check.target for check in checks if check.has_passed}
        numbers = list({target for _, target in batch.checks if isinstance(target, int)} - passed)
        if numbers and not exchange.report.refused_count:
            with contextlib.suppress(RpcError):
                [header] = await self._select_endpoint(exchange.permit.endpoint_index).get_headers(numbers)
                if header is not None and header.is_skipped:
                    self._planner.skipped_block = header.number
                    kept = [entry for entry in batch.checks if entry[1] != header.number]
                    if exchange.report.failed_count == len(batch.checks) - len(kept):
                        exchange.report.outcome = Outcome.SUCCESS
                    return batch._replace(checks=kept), [
                        check for check in checks if check.target != header.number
                    ]
        return batch, checks

    def _record_checks(self, exchange: RequestContext, batch: Batch, checks: list[CheckResult]) -> None:
        query = batch.queries[0]
        self._proof.start_batch([(result.check, result.has_passed) for result in checks])
        if not exchange.report.refused_count:
            self._planner.record_checks(batch, checks)
        failed = next((check for check in checks if not check.has_passed), None)
        is_omission = failed is not None
        if failed is not None and not failed.has_log_array:
            exchange.report.missing_block = failed.block_number
            self._planner.has_missed_block = True
            self._record_failure(exchange, query, f"it does not have block {failed.block_number}")
            is_omission = failed.block_number <= self._get_last_block()  # Most backends lag by a few blocks.
        elif is_omission:
            self._record_failure(exchange, query, "its responses omit logs")
        elif len(checks) < len(batch.checks):
            self._record_failure(exchange, query, exchange.report.error)
        if is_omission:
            self._planner.close_window()
        if checks:
            reference_log_count = sum(check.has_passed and check.has_log_array for check in checks)
            self._client.report(
                exchange.permit.endpoint_index,
                reference_log_count=reference_log_count,
                omission_count=int(is_omission),
            )

    def _record_answer(
        self,
        exchange: RequestContext,
        query_filter: LogFilter,
        query: QueryShape,
        result: CallResult,
        is_fallback: bool,
    ) -> _Step:
        if result.logs is None:
            raise InvalidResponseError("eth_getLogs returned no array")
        requested = drop_unrequested_logs(result.logs, query_filter, query.first_block, query.last_block)
        logs = self._merge_pending(sort_logs(requested), exchange.permit.endpoint_index)
        self._has_other_logs |= query_filter is not self.log_filter
        own_logs = self._select_own_logs(logs)
        if query_filter is self._planner.log_filter:
            self._witnesses.record_response(logs, len(own_logs), exchange.limits)
        else:
            own_logs = logs  # They can't be dropped as sentinels can, so they determine the range.
        endpoint_index = self._endpoint_index = exchange.permit.endpoint_index
        exchange.report.has_unrequested_logs |= len(requested) < len(result.logs)
        answer = RangeResponse(
            logs,
            query.first_block,
            min(query.last_block, self._get_last_block()),
            query.last_block,
            endpoint_index,
            len(result.logs),
            is_sequential(result.logs, requested, exchange.limits),
            exchange.report.has_unrequested_logs or exchange.limits.has_sent_unrequested_logs,
            is_fallback,
            self._proof.anchor_block,
        )
        if not answer.is_sequential:
            answer = drop_sparse_last_block(answer)
        start_block, vote_count = self._proof.next_block, self._proof.vote_count
        self._prove(exchange, query, answer)
        has_progressed = self._proof.next_block > start_block
        self._measure(query, own_logs, exchange.limits, has_progressed)

        if has_progressed or query.first_block > start_block:
            return _Step.CONTINUE
        is_vote = vote_count < self._proof.vote_count < MAX_PROMPT_VOTES
        if (
            len(logs)
            and not is_vote
            and (len(logs) >= MIN_HIDDEN_CAP or may_be_truncated(answer, exchange.limits))
        ):
            # The response may be truncated and is not even a vote, so the same request must not be repeated.
            if logs.block_number[-1] <= start_block:
                return _Step.FETCH_SINGLE_BLOCK
            if logs.block_number[0] == logs.block_number[-1]:
                self._planner.capped_block = int(logs.block_number[0])
            self.sizer.limit_block_count(query.block_count // 2)
        self._rejected_count = 0 if is_vote else self._rejected_count + 1
        if self._rejected_count <= MAX_PROMPT_RETRIES:
            return _Step.CONTINUE
        exchange.report.needs_probe = True
        return _Step.BACK_OFF

    def _prove(self, exchange: RequestContext, query: QueryShape, answer: RangeResponse) -> None:
        """Add `answer` to the proof, and tell the pool what it shows about the endpoints."""
        logs, report = answer.logs, exchange.report
        report.log_count, report.is_empty = len(logs), len(logs) == 0
        if len(logs):
            report.lowest_log_block = int(logs.block_number[0])
            report.is_anchored = report.lowest_log_block == self._proof.anchor_block == query.first_block + 1
            canary = exchange.limits.lowest_reference_log
            if report.lowest_log_block < (canary.block_number if canary else answer.last_block + 1):
                report.lowest_reference_log = build_reference_log(logs, 0)
        for refutation in self._proof.add_answer(answer):
            is_truncation = refutation.truncation_count is not None
            self._client.report(
                refutation.endpoint_index,
                omission_count=int(not is_truncation),
                truncation_count=refutation.truncation_count,
                is_truncation_disruptive=is_truncation and not refutation.is_prefix,
            )
            if not is_truncation and refutation.endpoint_index == answer.endpoint_index:
                self._record_failure(exchange, query, "its responses omit logs")

    def _measure(
        self, query: QueryShape, logs: LogBatch, limits: EndpointLimits, has_progressed: bool
    ) -> None:
        first_block, last_block = query.first_block, query.last_block
        if len(logs):
            self.sizer.bytes_per_log = logs.nbytes / len(logs)
            lowest_block, highest_block = int(logs.block_number[0]), int(logs.block_number[-1])
            expected_count = len(logs) * query.block_count / (highest_block - lowest_block + 1)
            if (
                is_possibly_truncated(len(logs), limits)
                and expected_count > len(logs) + 2 * WITNESS_LOG_COUNT
            ):
                first_block, last_block = lowest_block, highest_block  # The rest was probably cut off.
        if len(logs) or has_progressed or not limits.has_omitted_logs:
            self.sizer.forecast.record_logs(logs.block_number, first_block, last_block)
        self.sizer.record_answer(query.block_count, has_progressed)

    def _merge_pending(self, logs: LogBatch, endpoint_index: int) -> LogBatch:
        """Add `logs` to those received earlier, and return them in the numbering of those."""
        renumbered = adopt_numbering(logs, self._pending)
        if renumbered is not logs and not self._has_mixed_numbering:
            self._has_mixed_numbering = True
            self._client.report(endpoint_index, has_mixed_numbering=True)
        if renumbered is None:
            self._restart()
        logs, pending = renumbered or logs, self._pending
        merged = logs
        if pending:
            overlap = logs.slice_blocks(0, int(pending.block_number[-1]))
            try:
                merged = merge_responses(overlap, pending)
            except InvalidResponseError:
                self._restart()  # Either response may be the wrong one.
                raise
            # The usual overlap costs no copy of the response.
            merged = (
                logs
                if merged is overlap
                else LogBatch.concatenate([merged, logs.slice(len(overlap), len(logs))])
            )
        if len(merged) > len(pending):
            self._numbering.record_logs(endpoint_index, self._has_mixed_numbering)
        self._pending = merged
        return logs

    def _handle_failure(self, exchange: RequestContext, query: QueryShape, failure: Failure) -> _Step:
        if failure.outcome is not Outcome.RATE_LIMITED:
            self._planner.close_window()
        if self._planner.log_filter is not self.log_filter and (
            failure.outcome in _FILTER_REFUSALS or self.sizer.failure_count
        ):
            self._witnesses.drop_busier_half()
            self._restart()
            return _Step.CONTINUE
        is_too_large = self.sizer.record_failure(failure, query)
        if failure.outcome is Outcome.UNKNOWN_BLOCK:
            exchange.report.missing_block = query.last_block
            self._planner.has_missed_block = True
        if not is_too_large or failure.outcome is Outcome.UNKNOWN_ERROR:
            self._record_failure(exchange, query, failure.message)
        if not is_too_large:
            return _Step.BACK_OFF
        if failure.outcome is not Outcome.RANGE_TOO_WIDE:
            self._proof.discard_votes(query.first_block, query.last_block)
        return _Step.FETCH_SINGLE_BLOCK if query.block_count == 1 else _Step.CONTINUE

    def _record_failure(self, exchange: RequestContext, query: QueryShape, cause: str) -> None:
        self._failed_endpoints = 1 << exchange.permit.endpoint_index
        self._stall.record_failure(exchange.endpoint, query.first_block, query.last_block, cause)

    def _select_endpoint(self, endpoint_index: int) -> EndpointClient:
        return self._client.select_endpoint(endpoint_index, self._proof.next_block)

    async def _fetch_single_block(self, exchange: RequestContext) -> None:
        block_number = self._proof.next_block
        client = self._select_endpoint(exchange.permit.endpoint_index)
        reads_blocks = exchange.limits.audit.workaround.reads_blocks
        numbers = range(block_number, self._get_last_block() + 1)[
            : CONCURRENT_BLOCK_COUNT if reads_blocks else 1
        ]
        try:
            logs = await _read_blocks(client, numbers, self.log_filter, 0 if reads_blocks else MIN_HIDDEN_CAP)
            known = self._select_own_logs(self._pending.slice_blocks(block_number, numbers.stop - 1))
            if len(logs) < len(known):
                raise client.build_error("its responses omit logs")
            if block_number != self._proof.next_block or not numbers:
                return
            self._numbering.record_logs(exchange.permit.endpoint_index, self._has_mixed_numbering)
            later = self._pending.take(self._pending.block_number >= numbers.stop)
            earlier = self._pending.slice_blocks(0, block_number - 1)
            self._pending = LogBatch.concatenate([earlier, merge_responses(known, logs), later])
        except RpcError as error:
            if (
                isinstance(error, OversizedBlockError)
                and self._is_scan_avoidable
                and not self.log_filter.address_count
            ):
                raise FilterRefusedError(
                    needs_addresses=True
                ) from None  # An address list can be split further.
            cause = str(error).removeprefix(f"{exchange.endpoint.label}: ")
            self._record_failure(exchange, QueryShape(block_number, block_number), cause)
            await wait_before_retry(self._stall.failure_count)
        else:
            self._proof.accept_blocks(block_number, numbers[-1])
            self._planner.lowest_block = numbers.stop
            if self.sizer.failure_count:
                # A count that stays high would send every later block here before the refusal is understood.
                self.sizer.failure_count = 0
                self.sizer.limit_block_count(2)


async def _read_blocks(
    client: EndpointClient, numbers: range, log_filter: LogFilter, suspect_count: int
) -> LogBatch:
    headers = list(filter(None, await client.get_headers(numbers)))
    if len(headers) < len(numbers):
        raise client.build_error(f"it does not have block {numbers[-1]}")
    return LogBatch.concatenate(
        await asyncio.gather(
            *(fetch_whole_block(client, header, log_filter, suspect_count) for header in headers)
        )
    )
