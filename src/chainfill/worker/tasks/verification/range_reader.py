"""Sends the range queries of a recheck, with evidence that the endpoint has their blocks.

A response shows that only through its last log. For the empty blocks after it, the same request has an upper
check: a later query that ends at a stored log, a query for a later known log, or else for the latest header.
The responses count only if it passes.
A balancer may split a request, so beside a backend that is known to lag, the request must pass several times.
"""

import math
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import replace
from typing import NamedTuple

from chainfill.ingest.admission.ranges import examine_response
from chainfill.ingest.admission.witnesses import Query
from chainfill.ingest.recheck.cursor import BlockRange
from chainfill.ingest.sources.get_logs.batch import Batch, CheckResult
from chainfill.ingest.sources.get_logs.check_targets import CheckTargets
from chainfill.ingest.sources.get_logs.gap_checks import CLEAN_RISK, Check
from chainfill.model.logs import LogBatch
from chainfill.rpc.anchored_calls import read_header
from chainfill.rpc.calls import CallResult
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.findings import AdmissionReport, ReferenceLog
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome, QueryShape
from chainfill.rpc.headers import build_header_call
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.request_context import RequestContext, wait_before_retry
from chainfill.rpc.validation import drop_unrequested_logs, may_equal_cap
from chainfill.runtime.hedging import HedgedAttempts

REQUEST_TIMEOUT = 30.0
MAX_CONCURRENT_ATTEMPTS = 3
MAX_PASS_COUNT = 20
MAX_QUERY_ERRORS, MAX_PROMPT_FAILURES, MAX_CHECK_FAILURES = 8, 8, 16
"""In a row."""
MAX_TARGET_ERRORS = 3
OVERLOAD_OUTCOMES = (Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED, Outcome.BATCH_TOO_LARGE)
_BLOCK_OUTCOMES = (Outcome.UNKNOWN_ERROR, Outcome.UNKNOWN_BLOCK, Outcome.PRUNED, Outcome.INVALID_LOG)
"""The blocks are saved, so an endpoint that refuses them must not count as unhealthy for other work."""

OpenExchange = Callable[[int, int], Awaitable[RequestContext]]
"""Waits for a permit of the task's endpoint. The arguments are its priority and its call count."""


class RefusedFilterError(Exception):
    """The endpoint's limits do not allow the filter."""


class MissingRangeError(Exception):
    """The upper checks keep failing."""


class _Exchange(NamedTuple):
    results: list[CallResult]
    """Of the first queries, as many as the permit allows."""
    has_passed: bool | None
    """None without a check, and if it has drawn an error."""


class RangeReader:
    def __init__(self, open_exchange: OpenExchange, client: EndpointClient) -> None:
        self.limits = client.limits
        """As of the last permit."""
        self._open_exchange = open_exchange
        self._client = client
        self._check_count = self._failed_count = 0
        self._error_counts: Counter[ReferenceLog] = Counter()
        self._omitted_check: tuple[CheckTargets, CheckResult] | None = None
        self._has_examined_check = False

    async def read_anchored_range(self, log_filter: LogFilter, query: BlockRange) -> CallResult:
        """A stored log in its last block is the evidence. Raises `RefusedFilterError`."""
        for _ in range(MAX_QUERY_ERRORS):
            [result] = (await self._send_hedged(log_filter, [query], None)).results
            if not _lacks_block(result):
                break
        return result

    async def read_extended_range(
        self, log_filter: LogFilter, query: BlockRange, margin: int
    ) -> CallResult | None:
        """A log in the `margin` blocks above `query` is the evidence. Return None if there is none.

        The result has only the logs of `query`. Raises `RefusedFilterError`.
        """
        limits, (first_block, last_block) = self.limits, query
        blocks = limits.admission.workaround.clip_range(
            range(first_block, last_block + margin + 1), first_block
        )
        if (
            blocks.stop <= last_block + margin
            or blocks[-1] > limits.lowest_head
            or len(blocks) > (limits.max_range or math.inf)
            or not self._accepts_own_evidence(blocks[-1])
        ):
            return None
        [result] = (await self._send_hedged(log_filter, [(first_block, blocks[-1])], None)).results
        if (
            result.logs is None
            or may_equal_cap(result.raw_log_count, self.limits)
            or not drop_unrequested_logs(result.logs, log_filter, last_block, blocks[-1])
        ):
            return None
        return replace(result, logs=result.logs.take(result.logs.block_number <= last_block))

    async def read_ranges(
        self,
        log_filter: LogFilter,
        queries: Sequence[BlockRange],
        later_logs: Sequence[ReferenceLog],
        anchored_queries: Collection[BlockRange] = (),
    ) -> list[CallResult]:
        """Return the fullest response to each of the first `queries`, or its failure.

        `later_logs` are stored at or above their blocks, and `anchored_queries` end at a stored log.
        Raises `RefusedFilterError` and `MissingRangeError`.
        """
        last_block, failure_count = max(last for _, last in queries), 0
        best: dict[BlockRange, CallResult] = {}
        pass_counts: Counter[BlockRange] = Counter()
        error_counts: Counter[BlockRange] = Counter()
        pending = list(queries)
        while pending:
            targets = self._list_targets(last_block, later_logs)
            exchange = await self._send_hedged(
                log_filter,
                pending,
                targets[failure_count % len(targets)],
                anchored_queries if not best and self._accepts_own_evidence(last_block) else (),
            )
            queries = queries if best else queries[: len(exchange.results)]
            ended = set()
            for query, result in zip(pending, exchange.results, strict=False):
                earlier = best.setdefault(query, result)
                error_counts[query] = error_counts[query] + 1 if result.logs is None else 0
                if result.logs is not None:
                    pass_counts[query] += bool(exchange.has_passed)
                    best[query] = max(result, earlier, key=lambda item: item.raw_log_count)
                # After a response, the size of the query is not the cause of a failure.
                elif error_counts[query] >= MAX_QUERY_ERRORS or (
                    earlier.logs is None and not _lacks_block(result)
                ):
                    best[query] = result
                    ended.add(query)
            self._check_count += exchange.has_passed is not None
            self._failed_count += exchange.has_passed is False
            failure_count = 0 if exchange.has_passed else failure_count + 1
            required_count = self._count_required_passes(last_block)
            pending = [
                query
                for query in pending
                if query in best and query not in ended and pass_counts[query] < required_count
            ]
            if pending and failure_count >= MAX_CHECK_FAILURES:
                raise MissingRangeError(f"nothing shows that it has the logs through block {last_block}")
            if pending and failure_count == MAX_PROMPT_FAILURES:
                await self._examine_check()
            if pending and failure_count > MAX_PROMPT_FAILURES:
                await wait_before_retry(failure_count - MAX_PROMPT_FAILURES)
        return [best[query] for query in queries]

    async def examine_query(self, query: Query, known: LogBatch) -> bool:
        """Return whether admission finds a persistent cause why `query` lacks the `known` logs."""
        return await examine_response(self._client, query, known)

    async def find_wrong_timestamps(self, stored: Sequence[tuple[int, int]]) -> set[int]:
        """Return the blocks of the (block, timestamp) pairs whose header differs. Raises `RpcError`."""
        self._client.report(AdmissionReport(lacks_timestamps=True))
        headers = await self._client.get_headers([number for number, _ in stored], raises_if_pruned=False)
        return {
            number
            for (number, timestamp), header in zip(stored, headers, strict=True)
            if header is not None and header.timestamp != timestamp
        }

    async def _examine_check(self) -> None:
        """The shape of a check may have a persistent fault, which a workaround avoids. Once for each task."""
        if self._omitted_check is not None and not self._has_examined_check:
            self._has_examined_check, (targets, check) = True, self._omitted_check
            await targets.examine_check(check, self.limits.lowest_block)

    def _is_fault_known(self, last_block: int) -> bool:
        limits = self.limits
        return bool(self._failed_count) or limits.has_omitted_logs or last_block > limits.lowest_head > 0

    def _accepts_own_evidence(self, last_block: int) -> bool:
        """An endpoint that sends unrequested logs may add those of a range's last block to a cut response."""
        return not (self._is_fault_known(last_block) or self.limits.has_sent_unrequested_logs)

    def _count_required_passes(self, last_block: int) -> int:
        if not self._is_fault_known(last_block):
            return 1
        share = (self._failed_count + 1) / (self._check_count + 2)
        return min(math.ceil(math.log(CLEAN_RISK) / math.log(share)), MAX_PASS_COUNT)

    def _list_targets(self, last_block: int, later_logs: Sequence[ReferenceLog]) -> list[ReferenceLog | int]:
        """A header does not show that the log index has a block, so it is only the last resort."""
        logs = filter(None, (*later_logs, self.limits.highest_reference_log))
        return [
            log
            for log in logs
            if log.block_number >= last_block and self._error_counts[log] < MAX_TARGET_ERRORS
        ] or [last_block]

    async def _send_hedged(
        self,
        log_filter: LogFilter,
        queries: Sequence[BlockRange],
        target: ReferenceLog | int | None,
        anchored_queries: Collection[BlockRange] = (),
    ) -> _Exchange:
        """One of `anchored_queries` replaces the check for `target`, if the permit allows it."""
        attempts, exchanges, hedge_count = HedgedAttempts(MAX_CONCURRENT_ATTEMPTS), [], 0

        async def make_attempt(is_hedge: bool) -> None:
            nonlocal hedge_count
            hedge_count += is_hedge
            # Any call of a request may hang, so each hedge has half as many.
            own_queries = queries[: max(1, len(queries) >> hedge_count)]
            call_count = len(own_queries) + (target is not None)
            with await self._open_exchange(queries[0][0], call_count) as context:
                attempts.set_hedge_delay(context.limits.hedge_delay)
                own_queries = own_queries[: context.permit.call_count]
                if stops := [stop for stop, item in enumerate(own_queries, 1) if item in anchored_queries]:
                    exchanges.append(await self._send_anchored(context, log_filter, own_queries[: stops[-1]]))
                    return
                own_queries = own_queries[: max(1, context.permit.call_count - (target is not None))]
                exchanges.append(await self._send_request(context, log_filter, own_queries, target))

        await attempts.run_until(lambda: bool(exchanges), make_attempt)
        return exchanges[0]

    async def _send_anchored(
        self, context: RequestContext, log_filter: LogFilter, queries: Sequence[BlockRange]
    ) -> _Exchange:
        """The last of `queries` ends at a stored log, and is sent first, as the check for the others."""
        *earlier, anchored = queries
        check, *results = (await self._send_request(context, log_filter, [anchored, *earlier], None)).results
        # Its wider range may have another fault than a lag, so only a check of the log itself can fail.
        has_log = check.logs and drop_unrequested_logs(check.logs, log_filter, anchored[1], anchored[1])
        return _Exchange([*results, check], True if has_log else None)

    async def _send_request(
        self,
        context: RequestContext,
        log_filter: LogFilter,
        queries: Sequence[BlockRange],
        target: ReferenceLog | int | None,
    ) -> _Exchange:
        limits, report = context.limits, context.report
        self.limits, workaround = limits, limits.admission.workaround
        sent_filter = log_filter.apply_workaround(workaround)
        if sent_filter.exceeds(limits) or (sent_filter.addresses is None and limits.requires_address):
            raise RefusedFilterError
        ranges = [[max(number, workaround.first_block) for number in query] for query in queries]
        check = Batch([], [(Check.UPPER, target)] if isinstance(target, ReferenceLog) else [])
        checks = [build_header_call("latest")] if isinstance(target, int) else []
        checks += check.build_calls(sent_filter, limits, queries[0][0], set())
        # The check comes first, since an endpoint that catches up later hides what the responses lack.
        results = await context.send(
            [*checks, *(sent_filter.build_range_call(*blocks) for blocks in ranges)], REQUEST_TIMEOUT
        )
        check_results, results = results[: len(checks)], results[len(checks) :]
        report.log_count = max(len(result.logs or ()) for result in results)
        failed_index = next((index for index, result in enumerate(results) if result.failure), 0)
        if not any(result.failure for result in check_results):
            first_block, last_block = ranges[failed_index]
            report.query = QueryShape(
                first_block, last_block, sent_filter.address_count, sent_filter.checksum
            )
        has_passed = None
        if isinstance(target, int) and (header := read_header(check_results[0], 0)):
            has_passed = header.number >= target
        elif isinstance(target, ReferenceLog):
            has_passed = await self._evaluate_check(context, check, target, check_results[0])
        if has_passed is False and target is not None:
            report.missing_block = target if isinstance(target, int) else target.block_number
        if report.outcome in _BLOCK_OUTCOMES:
            report.outcome = Outcome.CANCELLED
        return _Exchange(results, has_passed)

    async def _has_header(self, log: ReferenceLog) -> bool:
        [result] = await self._client.call([build_header_call(log.block_number)], is_conclusive)
        return (
            header := read_header(result, log.block_number)
        ) is not None and header.number == log.block_number

    async def _evaluate_check(
        self, context: RequestContext, check: Batch, target: ReferenceLog, result: CallResult
    ) -> bool | None:
        outcomes = check.evaluate_checks([result])
        if outcomes and not outcomes[0].has_passed:
            check, outcomes = await CheckTargets(self._client, context, set()).drop_void_checks(
                check, outcomes
            )
        # Unlike a stored log, this one may be from another network, or above a head that has fallen.
        is_hint = target == context.limits.highest_reference_log
        if is_hint and outcomes and not outcomes[0].has_passed and not await self._has_header(target):
            check, outcomes = check._replace(checks=[]), []
        if outcomes and not outcomes[0].has_passed and outcomes[0].has_log_array:
            self._omitted_check = CheckTargets(self._client, context, set()), outcomes[0]
        if outcomes:
            self._error_counts.pop(target, None)
        elif not check.checks:
            self._error_counts[target] = MAX_TARGET_ERRORS
        elif result.failure is None or result.failure.outcome not in OVERLOAD_OUTCOMES:
            self._error_counts[target] += 1
        return outcomes[0].has_passed if outcomes else None


def _lacks_block(result: CallResult) -> bool:
    """Another backend may have it, whereas a narrower query would fail as often."""
    return result.failure is not None and result.failure.outcome is Outcome.UNKNOWN_BLOCK


def count_batch_queries(log_filter: LogFilter, limits: EndpointLimits) -> int:
    """The limit on addresses may stand for one on the size of a request."""
    return max(1, min(limits.max_batch_size - 1, limits.max_addresses // (log_filter.address_count + 64)))
