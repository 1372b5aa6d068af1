"""One permit's worth of JSON-RPC calls, and the report about them."""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, Self

import msgspec
from yarl import URL

from chainfill.model.config.model import Endpoint
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.permits import Outcome, Permit, PermitSource, build_release_report
from chainfill.rpc.failures import MAX_MESSAGE_LENGTH, Failure, classify_error, classify_http_error
from chainfill.rpc.parser.responses import Reply
from chainfill.rpc.transport.http import Response, RpcTransport, TransportError

MIN_SECRET_LENGTH = 6
MAX_BACKOFF = 2.0
MAX_OWN_RETRY_AFTER = 1.0
"""The pool enforces longer delays, per endpoint, so that the retry can go to another one."""


class Call(NamedTuple):
    method: str
    params: Sequence[Any]


@dataclass(frozen=True, slots=True)
class CallResult:
    value: Any = None
    logs: LogBatch | None = None
    """Set instead of `value` when the result is an array of logs or of receipts."""
    failure: Failure | None = None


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

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._permits.report(self.report)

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
        return results

    def record_failure(self, failure: Failure) -> None:
        self.report.outcome = failure.outcome
        self.report.error = failure.message
        self.report.error_signature = failure.signature
        self.report.stated_limit = failure.stated_limit
        self.report.uncapped_range = failure.uncapped_range

    async def _send_batch(self, calls: Sequence[Call], timeout: float) -> list[CallResult]:
        messages = [
            {"jsonrpc": "2.0", "id": index + 1, "method": call.method, "params": call.params}
            for index, call in enumerate(calls)
        ]
        body = msgspec.json.encode(messages if len(messages) > 1 else messages[0])
        try:
            results = _match_replies(await self._transport.post(self.endpoint.url, body, timeout), len(calls))
        except TransportError as error:
            results = [CallResult(failure=error.failure)] * len(calls)
        # An unrecognized error for every call of a batch may mean that the endpoint refuses this batch size.
        outcomes = {result.failure and result.failure.outcome for result in results}
        is_batch_refused = len(calls) > self.limits.accepted_batch_size and outcomes <= {
            Outcome.UNKNOWN_ERROR,
            Outcome.UNSUPPORTED_METHOD,
        }
        return [self._amend_failure(result, is_batch_refused) for result in results]

    def _amend_failure(self, result: CallResult, is_batch_refused: bool) -> CallResult:
        if result.failure is None:
            return result
        outcome = Outcome.BATCH_TOO_LARGE if is_batch_refused else result.failure.outcome
        message = redact_url_parts(result.failure.message, self.endpoint.url)[:MAX_MESSAGE_LENGTH]
        return CallResult(failure=replace(result.failure, outcome=outcome, message=message))


async def wait_before_retry(failure_count: int, retry_after: float = 0.0) -> None:
    """The first retries are immediate, since the pool paces them and backs off from a failing endpoint."""
    backoff = 0.01 * 1.5 ** min(failure_count, 16) if failure_count > 2 else 0.0
    await asyncio.sleep(max(min(backoff, MAX_BACKOFF), min(retry_after, MAX_OWN_RETRY_AFTER)))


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
