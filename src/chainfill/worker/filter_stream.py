"""Fetches the logs of one filter in block order, with retries and hedges, until they are proven complete."""

import asyncio
import math
from collections.abc import Callable
from enum import Enum

from chainfill.logs import LogBatch
from chainfill.rpc.address_probe import probe_address_limit
from chainfill.rpc.block_logs import fetch_block_logs
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoint_trust import MIN_ANSWERS
from chainfill.rpc.errors import InvalidResponseError, OversizedBlockError, RpcError
from chainfill.rpc.exchange import CallResult, Exchange, wait_before_retry
from chainfill.rpc.failures import Failure
from chainfill.rpc.headers import build_header_call, is_block_missing
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from chainfill.rpc.permits import Canary, EndpointLimits, Outcome, QueryShape
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import drop_stray_logs, is_possibly_truncated, is_sequential, sort_logs
from chainfill.worker.range_proof import SPARSE_LOG_COUNT, Answer, RangeProof, is_near_head, may_be_truncated
from chainfill.worker.range_sizer import FAILURES_BEFORE_SHRINKING, WITNESS_LOG_COUNT, RangeSizer
from chainfill.worker.witnesses import MIN_REMAINING_RANGES, WitnessSet, fetch_sample

REQUEST_TIMEOUT = 120.0
MAX_CONCURRENT_ATTEMPTS = 3
MAX_HEDGE_GROWTH = 8
MAX_PROMPT_RETRIES = 16
"""An endpoint that keeps lacking a block or omitting logs is then asked only slowly."""
MAX_OVERLAP_SHARE = 1 / 16
MAX_LOOKAHEAD_RANGES = 10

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
    def __init__(
        self,
        client: ChainClient,
        log_filter: LogFilter,
        sizer: RangeSizer,
        first_block: int,
        get_last_block: Callable[[], int],
        head_block: int,
        is_scan_avoidable: bool,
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
        self._stall = StallTracker(client.report)
        self._failed_endpoints = 0
        self._hedge_time = math.inf
        self._hedge_count = 0
        self._answer_count = 0
        self._rejected_count = 0
        self._has_missed_block = False
        self._wakeup = asyncio.Event()
        self._in_flight: tuple[Exchange, QueryShape] | None = None
        self._witnesses = WitnessSet(log_filter)
        self._query_filter = log_filter
        """The filter of all answers in the proof."""
        self._lookahead_block = -1
        self._endpoint_index = 0
        """Of the last answer."""
        self._proof = RangeProof(first_block, len(client.chain.endpoints))
        self._pending = LogBatch.empty()

    async def fetch_next(self) -> LogBatch:
        """Return the logs of the next blocks, and advance `next_block`. Raises `FilterRefusedError`."""
        await self._update_witnesses()
        with self._stall:
            await self._run_attempts()
        self._failed_endpoints = self._hedge_count = self._answer_count = self._rejected_count = 0
        last_block = min(self._proof.next_block - 1, self._get_last_block())
        logs = self._pending.slice_blocks(self.next_block, last_block)
        # A copy, so that these few rows don't keep the whole response in memory.
        self._pending = self._pending.take(self._pending.block_number > last_block)
        self.next_block = last_block + 1
        return logs

    async def _update_witnesses(self) -> None:
        if self._witnesses.needs_sample() and self.next_block > self._lookahead_block:
            client = self._select_endpoint(self._endpoint_index)
            max_range = client.limits.max_range or math.inf
            block_count = self.sizer.get_block_count(self.next_block, client.limits)
            if max_range <= min(
                block_count, (self._get_last_block() - self.next_block) / MIN_REMAINING_RANGES
            ):
                self._witnesses.record_sample(*await fetch_sample(client, self.next_block), client.limits)
        if self._query_filter is not self._witnesses.query_filter:
            self._restart()

    def _restart(self) -> None:
        self._query_filter, self._lookahead_block = self._witnesses.query_filter, -1
        self._proof = RangeProof(self.next_block, len(self._client.chain.endpoints))
        self._pending = LogBatch.empty()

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
            exchange, query = self._in_flight
            self._record_failure(exchange, query, "no response")
            if self._hedge_count > 1:
                self.sizer.limit_block_count(query.block_count // 2)

    async def _make_attempt(self) -> None:
        if self._proof.needs_other_endpoint:
            avoided_endpoints = self._proof.voter_mask
        else:
            avoided_endpoints = self._failed_endpoints or self._proof.voter_mask
        next_block = self._proof.next_block
        request = self._client.build_request(next_block, self._get_last_block(), 1, avoided_endpoints)
        if self._witnesses.has_searched and self._proof.vote_count and not self._witnesses.is_steady:
            request.call_count = MAX_LOOKAHEAD_RANGES + 2
        request.is_topic_scan = self.log_filter.addresses is None
        with await self._client.open_exchange(request) as exchange:
            is_avoided = avoided_endpoints >> exchange.permit.endpoint_index & 1
            is_fallback = bool(is_avoided) and self._proof.needs_other_endpoint
            if self._needs_receipts(exchange.limits):
                step = _Step.FETCH_SINGLE_BLOCK
            else:
                step = await self._request_range(exchange, self._choose_range(exchange.limits), is_fallback)
        if self._in_flight is not None and self._in_flight[0] is exchange:
            self._in_flight, self._hedge_time = None, math.inf
        if step is _Step.FETCH_SINGLE_BLOCK:
            await self._fetch_single_block(exchange)
        elif step is _Step.BACK_OFF:
            if (
                exchange.report.outcome is Outcome.UNAVAILABLE
                and self.sizer.failure_count % FAILURES_BEFORE_SHRINKING == 0
                and self.log_filter.address_count > max(1, exchange.limits.accepted_address_count)
            ):
                await probe_address_limit(
                    self._select_endpoint(exchange.permit.endpoint_index),
                    self.log_filter,
                    self._proof.next_block,
                )
            failure_count = max(self.sizer.failure_count, self._rejected_count - MAX_PROMPT_RETRIES)
            await wait_before_retry(failure_count, exchange.report.retry_after)

    def _needs_receipts(self, limits: EndpointLimits) -> bool:
        """Whether the endpoint can serve the filter only from receipts. Raises `FilterRefusedError`."""
        is_scan_refused = self.log_filter.addresses is None and limits.requires_address
        if self.log_filter.address_count > limits.max_addresses or (
            is_scan_refused and self._is_scan_avoidable
        ):
            raise FilterRefusedError(is_scan_refused)
        return is_scan_refused

    def _choose_range(self, limits: EndpointLimits) -> QueryShape:
        """Where it is cheap, start and end at blocks with logs: they prove what lies between them."""
        proof, sizer = self._proof, self.sizer
        first_block, task_end = proof.next_block, self._get_last_block()
        block_count = sizer.get_block_count(first_block, limits)
        margin = sizer.get_witness_margin()
        overlap = margin if proof.anchor_block is None else first_block - proof.anchor_block
        has_spare_blocks = first_block - overlap + block_count > task_end + margin
        if overlap <= block_count * MAX_OVERLAP_SHARE or (
            has_spare_blocks and overlap <= task_end - first_block + 64
        ):
            # The history below the sources' start is unchecked, and may be pruned.
            checked_block = min(source.start_block for source in self._client.chain.definition.sources)
            first_block = min(first_block, max(first_block - overlap, limits.history_start, checked_block))

        last_block = first_block + block_count - 1
        if proof.next_log_block is not None:
            last_block = min(last_block, proof.next_log_block)
        if last_block > task_end:
            margin = min(margin, max(64, 2 * (task_end - first_block))) * (8 if proof.voter_mask else 1)
            ceiling = (
                min(self._head_block, limits.lowest_head)
                if task_end < limits.lowest_head
                else self._head_block
            )
            ceiling = task_end if self._has_missed_block else ceiling
            last_block = max(task_end, min(last_block, task_end + margin, ceiling))
        return QueryShape(
            first_block, last_block, self._query_filter.address_count, self._query_filter.checksum
        )

    def _choose_lookahead(self, query: QueryShape, exchange: Exchange) -> list[QueryShape]:
        """Return the ranges after `query` whose first answers share its batch, and so its header."""
        limits, block_count = exchange.limits, query.block_count
        if block_count != limits.max_range or limits.required_answers > MIN_ANSWERS or self._has_missed_block:
            return []
        ends = range(query.last_block + block_count, self._get_last_block(), block_count)
        return [
            QueryShape(end - block_count + 1, end, query.address_count, query.filter_checksum)
            for end in ends[: max(0, exchange.permit.call_count - 2)]
            if not is_near_head(end, limits)
        ]

    async def _request_range(self, exchange: Exchange, query: QueryShape, is_fallback: bool) -> _Step:
        limits = exchange.limits
        query_filter = self._query_filter
        calls = [query_filter.build_range_call(query.first_block, query.last_block)]
        last_block = min(query.last_block, self._get_last_block())
        density = self.sizer.forecast.density
        is_sparse = density is not None and density * query.block_count < SPARSE_LOG_COUNT / 4
        is_sparse &= not self._witnesses.is_steady
        is_confirmation = is_sparse or self._answer_count > 0 or self._proof.next_block >= last_block
        needs_header = is_confirmation and self._proof.needs_header(last_block, limits)
        needs_header |= is_sparse and is_near_head(last_block, limits)
        lookahead = self._choose_lookahead(query, exchange) if needs_header and is_sparse else []
        calls += [query_filter.build_range_call(entry.first_block, entry.last_block) for entry in lookahead]
        if needs_header:
            # Some backends answer `[]` for the whole range if they lack its last block.
            calls.append(build_header_call([query, *lookahead][-1].last_block))
        canary = limits.canary if self._answer_count and self._proof.voter_mask else None
        if canary is not None:
            canary_filter = LogFilter(None, pack_addresses([canary.address]))
            calls.append(canary_filter.build_range_call(canary.block_number, canary.block_number))

        exchange.report.query = query
        self._in_flight = exchange, query
        self._has_missed_block = False
        hedge_delay = limits.hedge_delay * min(2**self._hedge_count, MAX_HEDGE_GROWTH)
        self._hedge_time = asyncio.get_running_loop().time() + hedge_delay
        self._wakeup.set()
        result, *others = await exchange.send(calls, REQUEST_TIMEOUT)

        if canary is not None and others[-1].logs is not None:
            is_omitted = len(others[-1].logs) == 0
            self._client.report(
                exchange.permit.endpoint_index, log_count=int(not is_omitted), omission_count=int(is_omitted)
            )
        if query_filter is not self._query_filter:
            return _Step.CONTINUE
        if result.failure is not None:
            return self._handle_failure(exchange, query, result.failure)
        try:
            header = others[len(lookahead)] if needs_header else None
            step = self._record_answer(exchange, query, last_block, result, header, is_fallback)
            for entry, other in zip(lookahead, others, strict=False):
                if other.failure is not None or self._has_missed_block:
                    break
                self._record_answer(exchange, entry, entry.last_block, other, header, is_fallback)
                self._lookahead_block = entry.last_block
            return step
        except InvalidResponseError as error:
            failure = Failure(Outcome.UNAVAILABLE, str(error))
            exchange.record_failure(failure)
            return self._handle_failure(exchange, query, failure)

    def _record_answer(
        self,
        exchange: Exchange,
        query: QueryShape,
        last_block: int,
        result: CallResult,
        header: CallResult | None,
        is_fallback: bool,
    ) -> _Step:
        if result.logs is None:
            raise InvalidResponseError("eth_getLogs returned no array")
        requested = drop_stray_logs(result.logs, self._query_filter, query.first_block, query.last_block)
        logs = sort_logs(requested)
        own_logs = logs
        if self._query_filter is not self.log_filter:
            own_logs = logs.take(self.log_filter.match(logs))
        self._witnesses.record_response(logs, len(own_logs), exchange.limits)
        self._merge_pending(own_logs)
        self._answer_count += 1
        endpoint_index = self._endpoint_index = exchange.permit.endpoint_index
        lacks_header = header is not None and is_block_missing(header)
        answer = Answer(
            logs,
            query.first_block,
            last_block,
            endpoint_index,
            len(result.logs),
            is_sequential=is_sequential(result.logs, requested, exchange.limits),
            has_header=header is not None and header.failure is None and not lacks_header,
            is_fallback=is_fallback,
            lacks_header=lacks_header,
            has_only_witnesses=not len(own_logs),
        )
        exchange.report.has_stray_logs |= len(requested) < len(result.logs)
        start_block, vote_count = self._proof.next_block, self._proof.vote_count
        self._prove(exchange, query, answer)
        has_progressed = self._proof.next_block > start_block
        self._measure(query, own_logs, exchange.limits, has_progressed)

        if has_progressed:
            return _Step.CONTINUE
        is_vote = self._proof.vote_count > vote_count
        if len(logs) and not lacks_header and not is_vote and may_be_truncated(answer, exchange.limits):
            # The response may be truncated and is not even a vote, so the same request must not be repeated.
            if logs.block_number[-1] <= start_block:
                return _Step.FETCH_SINGLE_BLOCK
            self.sizer.limit_block_count(query.block_count // 2)
        self._rejected_count = 0 if is_vote else self._rejected_count + 1
        return _Step.BACK_OFF if self._rejected_count > MAX_PROMPT_RETRIES else _Step.CONTINUE

    def _prove(self, exchange: Exchange, query: QueryShape, answer: Answer) -> None:
        """Add `answer` to the proof, and tell the pool what it shows about the endpoints."""
        logs, report = answer.logs, exchange.report
        report.log_count, report.is_empty = len(logs), len(logs) == 0
        if len(logs):
            report.lowest_log_block = int(logs.block_number[0])
            report.is_anchored = report.lowest_log_block == self._proof.anchor_block == query.first_block
            if exchange.limits.required_answers > MIN_ANSWERS:
                report.canary = Canary(report.lowest_log_block, logs.address[0].tobytes())
        if answer.lacks_header:
            report.missing_block = query.last_block
            self._has_missed_block = True
            self._record_failure(exchange, query, f"it does not have block {query.last_block}")
        for refutation in self._proof.add_answer(answer, self._client.limits):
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
        if len(logs) or has_progressed:
            self.sizer.forecast.record_logs(logs.block_number, first_block, last_block)
        self.sizer.record_answer(query.block_count, has_progressed)

    def _merge_pending(self, logs: LogBatch) -> None:
        """Add `logs` to those received earlier. The usual overlap costs no copy of the response."""
        logs = logs.slice_blocks(self.next_block, self._get_last_block())
        pending = self._pending
        if len(pending):
            overlap = logs.slice_blocks(0, int(pending.block_number[-1]))
            try:
                merged = sort_logs(pending, overlap)
            except InvalidResponseError:
                self._restart()  # Either response may be the wrong one.
                raise
            if len(merged) > len(overlap):
                logs = LogBatch.concatenate([merged, logs.slice(len(overlap), len(logs))])
        self._pending = logs

    def _handle_failure(self, exchange: Exchange, query: QueryShape, failure: Failure) -> _Step:
        if self._query_filter is not self.log_filter and (
            failure.outcome in _FILTER_REFUSALS or self.sizer.failure_count
        ):
            self._witnesses.drop_busier_half()
            self._restart()
            return _Step.CONTINUE
        is_too_large = self.sizer.record_failure(failure, query, exchange.limits)
        if failure.outcome is Outcome.UNKNOWN_BLOCK:
            exchange.report.missing_block = query.last_block
            self._has_missed_block = True
        if not is_too_large or failure.outcome is Outcome.UNKNOWN_ERROR:
            self._record_failure(exchange, query, failure.message)
        if not is_too_large:
            return _Step.BACK_OFF
        return _Step.FETCH_SINGLE_BLOCK if query.block_count == 1 else _Step.CONTINUE

    def _record_failure(self, exchange: Exchange, query: QueryShape, cause: str) -> None:
        self._failed_endpoints = 1 << exchange.permit.endpoint_index
        self._stall.record_failure(exchange.endpoint, query.first_block, query.last_block, cause)

    def _select_endpoint(self, endpoint_index: int) -> EndpointClient:
        client = self._client.select_endpoint(endpoint_index, self._proof.next_block)
        client.limits = self._client.limits[endpoint_index]
        return client

    async def _fetch_single_block(self, exchange: Exchange) -> None:
        block_number = self._proof.next_block
        client = self._select_endpoint(exchange.permit.endpoint_index)
        try:
            [header] = await client.get_headers([block_number])
            if header is None:
                raise client.build_error(f"it does not have block {block_number}")
            logs = await fetch_block_logs(client, [header], self.log_filter)
            if len(logs) < len(self._pending.slice_blocks(block_number, block_number)):
                raise client.build_error("its responses omit logs")
            self._merge_pending(logs)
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
            self._proof.accept_block(block_number, self._client.limits)
            # A count that stays high would send every later block here before the refusal is understood.
            self.sizer.failure_count = 0
            self.sizer.limit_block_count(2)
