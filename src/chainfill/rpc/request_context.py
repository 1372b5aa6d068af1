"""One permit's worth of JSON-RPC calls, and the report about them."""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import Self

import msgspec

from chainfill.model.config.endpoints import list_secrets
from chainfill.model.config.model import ChainDefinition, Endpoint, Source
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import LARGE_REQUEST_BYTES, Call, CallResult
from chainfill.rpc.endpoints.observations import ProbedLimit
from chainfill.rpc.endpoints.permits import (
    HEAD_PRIORITY,
    CallPurpose,
    ExchangeReport,
    ObservationReport,
    Outcome,
    Permit,
    PermitRequest,
    PermitSource,
    build_exchange_report,
    build_release_report,
)
from chainfill.rpc.execution_errors import classify_call_error, read_execution_error
from chainfill.rpc.failures import MAX_MESSAGE_LENGTH, Failure, classify_error, classify_http_error
from chainfill.rpc.invalid_logs import check_invalid_logs
from chainfill.rpc.limit_probe import NO_RESPONSE, FailedRequest, measure_shape
from chainfill.rpc.parser.responses import Reply
from chainfill.rpc.transport.http import Response, RpcTransport, TransportError
from chainfill.runtime.printable import shorten_text
from chainfill.runtime.redaction import mask_secrets

__all__ = ["Call", "CallResult", "RequestContext", "wait_before_retry"]

MAX_REDACTED_LENGTH = 10_000
MAX_BACKOFF = 2.0
MAX_BACKEND_TRIALS = 8
_MISSING_BLOCK_OUTCOMES = Outcome.PRUNED, Outcome.UNKNOWN_BLOCK
MAX_OWN_RETRY_AFTER = 1.0
"""The pool enforces longer delays, per endpoint, so that the retry can go to another one."""
PROBE_TIMEOUT_HEDGE_DELAYS = 2


class RequestContext:
    """A context manager that sends `report` when it exits. The holder may add its findings to it."""

    def __init__(
        self,
        chain: ChainDefinition,
        endpoint: Endpoint,
        permit: Permit,
        transport: RpcTransport,
        permits: PermitSource,
    ) -> None:
        self.endpoint = endpoint
        self.permit = permit
        self.limits = permit.limits
        self.report = build_exchange_report(chain.name, permit)
        self.start_time = time.monotonic()
        self._sources = chain.sources
        self._transport = transport
        self._permits = permits
        self._probe = transport.limit_probes[endpoint]
        self._was_searched = self._has_large_request = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        report = self.report
        if self._was_searched:  # The pool must not act on the class of the error as well.
            report = msgspec.structs.replace(report, outcome=Outcome.CANCELLED, failed_count=0, latency=0.0)
        self._permits.report(report)

    async def send(self, calls: Sequence[Call], timeout: float) -> list[CallResult]:
        """Send `calls` in one batch if the endpoint allows it. The first failure becomes the outcome."""
        report = self.report
        report.has_log_call = any(call.method == "eth_getLogs" for call in calls)
        granted_count = self.permit.call_count if self.permit.is_count_binding else len(calls)
        results: list[CallResult] = []
        report.batch_size, report.latency = 0, 0.0
        while pending := calls[len(results) :]:
            granted_count = granted_count or await self._reserve_batch(len(pending))
            batch, start_time = pending[: min(granted_count, self.limits.max_batch_size)], time.monotonic()
            granted_count -= len(batch)
            report.batch_size = max(report.batch_size, len(batch))
            _count_calls(report, batch)
            try:
                results += await self._send_batch(batch, timeout)
            finally:
                report.latency += time.monotonic() - start_time
        report.outcome = Outcome.SUCCESS
        failures = [result.failure for result in results if result.failure is not None]
        report.refused_count = sum(failure.outcome is Outcome.RATE_LIMITED for failure in failures)
        report.failed_count = len(failures)
        report.has_timed_out = any(failure.outcome is Outcome.TIMEOUT for failure in failures)
        if failures:
            self.record_failure(failures[0])
            report.retry_after = max(failure.retry_after for failure in failures)
            if search := self._probe.find_search(failures[0]):
                self._was_searched = True  # Before the wait, which a hedge may cancel.
                await asyncio.wait([search])  # Retries would take the rate that the search needs.
        return results

    async def send_without_penalty(self, call: Call) -> CallResult:
        """A failure starts no search, and counts against the endpoint only if other calls draw it too."""
        _count_calls(self.report, [call])
        [result] = await self._post_calls([call], PROBE_TIMEOUT_HEDGE_DELAYS * self.limits.hedge_delay)
        if result.failure is None:
            return result
        failure = self._redact_failure(result.failure)
        if failure.outcome is Outcome.UNKNOWN_ERROR:
            self.record_failure(failure)
            self.report.outcome, self.report.failed_count = Outcome.CANCELLED, 1
        return CallResult(failure=failure)

    def record_failure(self, failure: Failure) -> None:
        self.report.outcome = failure.outcome
        self.report.error = failure.message
        self.report.error_signature = failure.signature
        self.report.stated_limit = failure.stated_limit
        self.report.uncapped_range = failure.uncapped_range

    async def _reserve_calls(self, call_count: int) -> None:
        """Wait until the configured limit allows `call_count` more calls. This exchange reports them."""
        while call_count > 0:
            call_count -= await self._reserve_batch(call_count)

    async def _reserve_batch(self, max_call_count: int) -> int:
        """Wait until the configured limit allows a batch, and return its size."""
        chain = self.report.chain
        request = PermitRequest(chain, HEAD_PRIORITY, max_call_count, self.permit.endpoint_index)
        while True:
            permit = await self._permits.acquire(request)
            self._permits.report(build_release_report(chain, permit))
            if not permit.pause_seconds:
                return permit.call_count
            await asyncio.sleep(min(permit.pause_seconds, MAX_OWN_RETRY_AFTER))

    async def _send_batch(self, calls: Sequence[Call], timeout: float) -> list[CallResult]:
        start_time = time.monotonic()
        try:
            results = await self._post_calls(calls, timeout)
        except asyncio.CancelledError:
            if time.monotonic() - start_time > self.limits.hedge_delay:
                self._notify_probe(calls, calls[0], NO_RESPONSE, start_time)
            raise
        failures = [self._redact_failure(result.failure) for result in results if result.failure]
        if len(failures) == len(calls) > 1 and any(map(self._probe.is_oversized, calls, failures)):
            _count_calls(self.report, calls)
            await self._reserve_calls(len(calls) * self.permit.is_count_binding)
            return [result for call in calls for result in await self._send_batch([call], timeout)]
        # An unrecognized error for every call of a batch may mean that the endpoint refuses this batch size.
        outcomes = {result.failure and result.failure.outcome for result in results}
        is_batch_suspect = (
            len(calls) > self.limits.accepted_batch_size
            and outcomes <= {Outcome.UNKNOWN_ERROR, Outcome.UNSUPPORTED_METHOD}
            and await self._send_trial(calls[:1]) is not None
        )
        failed_calls = []
        for index, (call, result) in enumerate(zip(calls, results, strict=True)):
            if result.failure is None:
                if result.logs or not (call.method == "eth_getLogs" and self.limits.has_omitted_logs):
                    self._probe.record_success(call, len(calls))
                continue
            failure = self._amend_failure(call, result.failure, is_batch_suspect)
            results[index] = CallResult(failure=failure)
            failed_calls.append((call, failure))
        if failed_calls:
            call, failure = max(failed_calls, key=lambda entry: entry[0].method == "eth_getLogs")
            self._notify_probe(calls, call, failure, start_time)
        return results

    async def _post_calls(self, calls: Sequence[Call], timeout: float) -> list[CallResult]:
        messages = [
            {"jsonrpc": "2.0", "id": index + 1, "method": call.method, "params": call.params}
            for index, call in enumerate(calls)
        ]
        body = msgspec.json.encode(messages if len(messages) > 1 else messages[0])
        self.report.lacks_large_request = not self._has_large_request
        try:
            is_indivisible = len(calls) == 1 and calls[0].is_indivisible
            response = await self._transport.post(
                self.endpoint, body, timeout, is_indivisible, calls[0].is_raw
            )
        except TransportError as error:
            return [CallResult(failure=error.failure)] * len(calls)
        if len(body) >= LARGE_REQUEST_BYTES:
            self._has_large_request, self.report.lacks_large_request = True, False
        results = match_replies(response, calls, self._sources)
        if self.permit.purpose is CallPurpose.HEAD and any(item.transaction_fields for item in self._sources):
            for call, result in zip(calls, results, strict=True):
                self._transport.recent_receipts.add_result(self.report.chain, call, result)
        return results

    def _amend_failure(self, call: Call, failure: Failure, is_batch_suspect: bool) -> Failure:
        """Remove secrets from the message, and replace a class that a search has refuted."""
        failure = self._redact_failure(failure)
        if self._probe.is_oversized(call, failure) and failure.outcome not in (
            Outcome.PRUNED,
            Outcome.UNKNOWN_BLOCK,
        ):
            return Failure(Outcome.TOO_MANY_RESULTS, failure.message)
        shape = measure_shape(call, 1)
        max_block_count = dict(self.limits.range_errors).get(failure.signature)
        if max_block_count is not None and shape.block_count > max_block_count:
            return Failure(Outcome.RANGE_TOO_WIDE, failure.message)
        if self.limits.requires_address and shape.is_topic_scan:
            return Failure(Outcome.ADDRESS_REQUIRED, failure.message)
        # A retry of a filter that was built before its limit was found.
        if self.report.query is None and (
            shape.address_count > self.limits.max_addresses or shape.topic_count > self.limits.max_topics
        ):
            return Failure(Outcome.TOO_MANY_ADDRESSES, failure.message)
        if is_batch_suspect:
            # Callers retry this class, and draw no conclusion about the method from it.
            return replace(failure, outcome=Outcome.UNAVAILABLE)
        return failure

    def _redact_failure(self, failure: Failure) -> Failure:
        return replace(failure, message=redact_secrets(failure.message, self.endpoint)[:MAX_MESSAGE_LENGTH])

    def _notify_probe(self, calls: Sequence[Call], call: Call, failure: Failure, start_time: float) -> None:
        self._probe.record_failure(
            FailedRequest(
                calls,
                call,
                failure,
                start_time,
                partial(self._send_search_trial, failure.outcome),
                self._report_limit,
                self.limits.has_omitted_logs,
            )
        )

    async def _send_search_trial(self, searched_outcome: Outcome, calls: Sequence[Call]) -> CallResult | None:
        """A backend that lacks the block says nothing about the size of the request."""
        send_trial = self._post_trial if searched_outcome is Outcome.TIMEOUT else self._post_hedged_trial
        for _ in range(1 if searched_outcome in _MISSING_BLOCK_OUTCOMES else MAX_BACKEND_TRIALS):
            result = await send_trial(calls)
            if result.failure is None or result.failure.outcome not in _MISSING_BLOCK_OUTCOMES:
                break
        return None if result.failure else result

    async def _post_hedged_trial(self, calls: Sequence[Call]) -> CallResult:
        """All requests with the same error wait for the search, so a trial that hangs is repeated."""
        hedger = self._transport.hedgers[self.endpoint, (calls[0].method, len(calls) > 1)]
        return await hedger.run_request(
            self._post_trial(calls),
            lambda: self._post_trial(calls),
            lambda result: result.failure is None or result.failure.outcome is not Outcome.TIMEOUT,
        )

    async def _send_trial(self, calls: Sequence[Call]) -> CallResult | None:
        result = await self._post_trial(calls)
        return None if result.failure else result

    async def _post_trial(self, calls: Sequence[Call]) -> CallResult:
        """Its failure is expected, so it counts against neither the endpoint's health nor its rate."""
        chain = self.report.chain
        # At a lower priority, the retries of a refused head call would starve its search.
        permit = await self._permits.acquire(
            PermitRequest(
                chain, HEAD_PRIORITY, len(calls), self.permit.endpoint_index, purpose=self.permit.purpose
            )
        )
        if permit.pause_seconds:
            await asyncio.sleep(MAX_OWN_RETRY_AFTER)
            return CallResult(failure=Failure(Outcome.RATE_LIMITED, "the endpoint is paused"))
        report = build_exchange_report(chain, permit)
        report.lacks_large_request = True  # A search narrows the request until it passes.
        try:
            await self._reserve_calls((len(calls) - permit.call_count) * permit.is_count_binding)
            _count_calls(report, calls)
            start_time = time.monotonic()
            timeout = PROBE_TIMEOUT_HEDGE_DELAYS * permit.limits.hedge_delay
            result, *_ = await self._post_calls(calls, timeout)
            if (failure := result.failure) is None:
                report.outcome, report.latency = Outcome.SUCCESS, time.monotonic() - start_time
        finally:
            self._permits.report(report)
        if failure is not None:
            await wait_before_retry(0, failure.retry_after)
        return result

    def _report_limit(self, limit: ProbedLimit) -> None:
        self._permits.report(ObservationReport(self.report.chain, self.permit.endpoint_index, (limit,)))


def _count_calls(report: ExchangeReport, calls: Sequence[Call]) -> None:
    report.call_count += len(calls)
    for call in calls:
        report.method_counts[call.method] = report.method_counts.get(call.method, 0) + 1


async def wait_before_retry(failure_count: int, retry_after: float = 0.0) -> None:
    """The first retries are immediate, since the pool paces them and backs off from a failing endpoint."""
    backoff = 0.01 * 1.5 ** min(failure_count, 16) if failure_count > 2 else 0.0
    await asyncio.sleep(max(min(backoff, MAX_BACKOFF), min(retry_after, MAX_OWN_RETRY_AFTER)))


def redact_endpoints(endpoints: Sequence[Endpoint], text: str) -> str:
    for endpoint in endpoints:
        text = redact_secrets(text, endpoint)
    return text


def redact_secrets(text: str, endpoint: Endpoint) -> str:
    """Remove what may be an API key from a provider's message, and make it safe to print."""
    text = mask_secrets(shorten_text(text, MAX_REDACTED_LENGTH), frozenset(list_secrets(endpoint)))
    return "".join(character if character.isprintable() else " " for character in text)


def match_replies(response: Response, calls: Sequence[Call], sources: Sequence[Source]) -> list[CallResult]:
    replies = {str(reply.envelope.get("id")): reply for reply in response.replies}
    errors = [
        reply.envelope["error"] for reply in response.replies if reply.envelope.get("error") is not None
    ]
    # The refusal of a whole batch is its only reply, and may have the id of its first call.
    is_answer_to_eth_call = len(response.replies) > 1 and any(call.method == "eth_call" for call in calls)
    results = []
    for call_id, call in enumerate(calls, 1):
        if str(call_id) in replies:
            results.append(_interpret_reply(replies[str(call_id)], response, call, sources))
        elif errors:
            results.append(_classify_reply(errors[0], response, is_answer_to_eth_call))
        else:
            body = str(response.replies[0].envelope) if response.status != 200 and response.replies else ""
            failure = classify_http_error(response.status, body or "no reply to a call", response.retry_after)
            results.append(CallResult(failure=failure))
    return results


def _classify_reply(error: object, response: Response, is_answer_to_eth_call: bool) -> CallResult:
    classify = classify_call_error if is_answer_to_eth_call else classify_error
    return CallResult(failure=classify(error, response.status, response.retry_after))


def _keep_text(text: memoryview, sources: Sequence[Source]) -> memoryview | None:
    """The text keeps the whole response in memory."""
    return text if any(source.transaction_fields for source in sources) else None


def _interpret_reply(reply: Reply, response: Response, call: Call, sources: Sequence[Source]) -> CallResult:
    envelope = reply.envelope
    if envelope.get("error") is not None:
        # A contract chooses the words of its revert, so they must not be classified.
        if call.method == "eth_call" and (execution_error := read_execution_error(envelope["error"])):
            return CallResult(execution_error)
        return _classify_reply(envelope["error"], response, call.method == "eth_call")
    if "result" not in envelope:
        failure = classify_http_error(response.status, "a reply has no result", response.retry_after)
        return CallResult(failure=failure)
    stream_status = envelope.get("_streamStatus", "complete")
    if stream_status != "complete":
        outcome = Outcome.TOO_MANY_RESULTS if stream_status == "truncated" else Outcome.QUERY_TOO_SLOW
        return CallResult(
            failure=Failure(outcome, f"the result is partial: _streamStatus is {stream_status!r}")
        )
    if invalid_log_failure := check_invalid_logs(reply.invalid_logs, sources, call):
        return CallResult(failure=invalid_log_failure)
    if call.method == "eth_getLogs" and envelope["result"] is None and reply.logs is None:
        return CallResult(logs=LogBatch.empty(), is_empty_array=True)  # Go encodes an empty slice as null.
    return CallResult(
        envelope["result"],
        reply.logs,
        is_empty_array=reply.is_empty_array,
        receipt_count=reply.receipt_count,
        receipts=reply.receipts,
        receipts_text=reply.receipts_text and _keep_text(reply.receipts_text, sources),
        invalid_logs=tuple(reply.invalid_logs),
    )
