"""One permit's worth of JSON-RPC calls, and the report about them."""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import Self

import msgspec
from yarl import URL

from chainfill.model.config.model import Endpoint
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoints.permits import (
    CallReport,
    Outcome,
    Permit,
    PermitRequest,
    PermitSource,
    ProbedLimit,
    build_release_report,
)
from chainfill.rpc.failures import MAX_MESSAGE_LENGTH, Failure, classify_error, classify_http_error
from chainfill.rpc.limit_probe import FailedRequest, measure_shape
from chainfill.rpc.parser.responses import Reply
from chainfill.rpc.transport.http import Response, RpcTransport, TransportError

__all__ = ["Call", "CallResult", "RequestContext", "wait_before_retry"]

MIN_SECRET_LENGTH = 6
MAX_BACKOFF = 2.0
MAX_OWN_RETRY_AFTER = 1.0
"""The pool enforces longer delays, per endpoint, so that the retry can go to another one."""
PROBE_TIMEOUT_HEDGE_DELAYS = 2

_NO_RESPONSE = Failure(Outcome.TIMEOUT, "no response")


class RequestContext:
    """A context manager that sends `report` when it exits. The holder may add its findings to it."""

    def __init__(
        self, chain: str, endpoint: Endpoint, permit: Permit, transport: RpcTransport, permits: PermitSource
    ) -> None:
        self.endpoint = endpoint
        self.permit = permit
        self.limits = permit.limits
        self.report = build_release_report(chain, permit)
        self._transport = transport
        self._permits = permits
        self._probe = transport.limit_probes[endpoint]
        self._was_searched = False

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
        report.batch_size = min(len(calls), self.limits.max_batch_size)
        results: list[CallResult] = []
        start_time = time.monotonic()
        try:
            for start in range(0, len(calls), report.batch_size):
                batch = calls[start : start + report.batch_size]
                report.call_count += len(batch)
                results += await self._send_batch(batch, timeout)
        finally:
            report.latency = time.monotonic() - start_time
        report.outcome = Outcome.SUCCESS
        failures = [result.failure for result in results if result.failure is not None]
        report.refused_count = sum(failure.outcome is Outcome.RATE_LIMITED for failure in failures)
        report.failed_count = len(failures)
        if failures:
            self.record_failure(failures[0])
            report.retry_after = max(failure.retry_after for failure in failures)
            self._was_searched = await self._probe.wait_for_search(failures[0])
        return results

    def record_failure(self, failure: Failure) -> None:
        self.report.outcome = failure.outcome
        self.report.error = failure.message
        self.report.error_signature = failure.signature
        self.report.stated_limit = failure.stated_limit
        self.report.uncapped_range = failure.uncapped_range

    async def _send_batch(self, calls: Sequence[Call], timeout: float) -> list[CallResult]:
        start_time = time.monotonic()
        try:
            results = await self._post_calls(calls, timeout)
        except asyncio.CancelledError:
            if time.monotonic() - start_time > self.limits.hedge_delay:
                self._notify_probe(calls, _NO_RESPONSE, start_time)
            raise
        # An unrecognized error for every call of a batch may mean that the endpoint refuses this batch size.
        outcomes = {result.failure and result.failure.outcome for result in results}
        is_batch_suspect = (
            len(calls) > self.limits.accepted_batch_size
            and outcomes <= {Outcome.UNKNOWN_ERROR, Outcome.UNSUPPORTED_METHOD}
            and await self._send_trial(calls[:1])
        )
        has_failed = False
        for index, (call, result) in enumerate(zip(calls, results, strict=True)):
            if result.failure is None:
                self._probe.record_success(call, len(calls))
                continue
            failure = self._amend_failure(call, result.failure, is_batch_suspect)
            results[index] = CallResult(failure=failure)
            if not has_failed:
                self._notify_probe([*calls[index:], *calls[:index]], failure, start_time)
            has_failed = True
        return results

    async def _post_calls(self, calls: Sequence[Call], timeout: float) -> list[CallResult]:
        messages = [
            {"jsonrpc": "2.0", "id": index + 1, "method": call.method, "params": call.params}
            for index, call in enumerate(calls)
        ]
        body = msgspec.json.encode(messages if len(messages) > 1 else messages[0])
        try:
            return _match_replies(await self._transport.post(self.endpoint.url, body, timeout), len(calls))
        except TransportError as error:
            return [CallResult(failure=error.failure)] * len(calls)

    def _amend_failure(self, call: Call, failure: Failure, is_batch_suspect: bool) -> Failure:
        """Remove secrets from the message, and replace a class that a search has refuted."""
        message = redact_url_parts(failure.message, self.endpoint.url)[:MAX_MESSAGE_LENGTH]
        failure = replace(failure, message=message)
        max_block_count = dict(self.limits.range_errors).get(failure.signature)
        if max_block_count is not None and measure_shape(call, 1).block_count > max_block_count:
            return Failure(Outcome.RANGE_TOO_WIDE, message)
        if self._probe.is_oversized(call) and failure.outcome not in (Outcome.PRUNED, Outcome.UNKNOWN_BLOCK):
            return Failure(Outcome.TOO_MANY_RESULTS, message)
        if is_batch_suspect:
            # Callers retry this class, and draw no conclusion about the method from it.
            return replace(failure, outcome=Outcome.UNAVAILABLE)
        return failure

    def _notify_probe(self, calls: Sequence[Call], failure: Failure, start_time: float) -> None:
        self._probe.record_failure(
            FailedRequest(calls, failure, start_time, self._send_trial, self._report_limit)
        )

    async def _send_trial(self, calls: Sequence[Call]) -> bool:
        """Its failure is expected, so it counts against neither the endpoint's health nor its rate."""
        chain = self.report.chain
        permit = await self._permits.acquire(PermitRequest(chain, 0, len(calls), self.permit.endpoint_index))
        try:
            timeout = PROBE_TIMEOUT_HEDGE_DELAYS * permit.limits.hedge_delay + self.report.latency
            failure = (await self._post_calls(calls, timeout))[0].failure
        finally:
            self._permits.report(
                msgspec.structs.replace(build_release_report(chain, permit), call_count=len(calls))
            )
        if failure is not None:
            await wait_before_retry(0, failure.retry_after)
        return failure is None

    def _report_limit(self, limit: ProbedLimit) -> None:
        self._permits.report(CallReport(self.report.chain, self.permit.endpoint_index, probed_limit=limit))


async def wait_before_retry(failure_count: int, retry_after: float = 0.0) -> None:
    """The first retries are immediate, since the pool paces them and backs off from a failing endpoint."""
    backoff = 0.01 * 1.5 ** min(failure_count, 16) if failure_count > 2 else 0.0
    await asyncio.sleep(max(min(backoff, MAX_BACKOFF), min(retry_after, MAX_OWN_RETRY_AFTER)))


def redact_endpoints(endpoints: Sequence[Endpoint], text: str) -> str:
    for endpoint in endpoints:
        text = redact_url_parts(text, endpoint.url)
    return text


def redact_url_parts(text: str, url: str) -> str:
    """Remove what may be an API key from a provider's message, and make it safe to print."""
    parsed = URL(url)
    parts = {parsed.user, parsed.password, parsed.raw_password, *parsed.parts, *parsed.raw_parts}
    parts |= {*parsed.query.values(), parsed.raw_query_string}
    for part in sorted(filter(None, parts), key=len, reverse=True):
        if len(part) >= MIN_SECRET_LENGTH:
            text = text.replace(part, "***")
    return "".join(character if character.isprintable() else " " for character in text)


def _match_replies(response: Response, call_count: int) -> list[CallResult]:
    replies = {
        reply.envelope["id"]: reply for reply in response.replies if type(reply.envelope.get("id")) is int
    }
    errors = [
        reply.envelope["error"] for reply in response.replies if reply.envelope.get("error") is not None
    ]
    results = []
    for call_id in range(1, call_count + 1):
        if call_id in replies:
            results.append(_interpret_reply(replies[call_id], response))
        elif errors:
            results.append(
                CallResult(failure=classify_error(errors[0], response.status, response.retry_after))
            )
        else:
            body = str(response.replies[0].envelope) if response.status != 200 and response.replies else ""
            failure = classify_http_error(response.status, body or "no reply to a call", response.retry_after)
            results.append(CallResult(failure=failure))
    return results


def _interpret_reply(reply: Reply, response: Response) -> CallResult:
    envelope = reply.envelope
    if envelope.get("error") is not None:
        return CallResult(failure=classify_error(envelope["error"], response.status, response.retry_after))
    if "result" not in envelope:
        failure = classify_http_error(response.status, "a reply has no result", response.retry_after)
        return CallResult(failure=failure)
    stream_status = envelope.get("_streamStatus", "complete")
    if stream_status != "complete":
        outcome = Outcome.TOO_MANY_RESULTS if stream_status == "truncated" else Outcome.QUERY_TOO_SLOW
        return CallResult(
            failure=Failure(outcome, f"the result is partial: _streamStatus is {stream_status!r}")
        )
    return CallResult(envelope["result"], reply.logs)
