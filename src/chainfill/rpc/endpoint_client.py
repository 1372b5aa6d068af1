"""Calls to one given endpoint, with a few quick retries."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from typing import Any, Literal

from chainfill.model.config.model import ChainConfig
from chainfill.rpc.anchored_calls import read_header
from chainfill.rpc.calls import PADDED_HEAD_CALL
from chainfill.rpc.endpoints.observations import (
    ChainIdCheck,
    FinalizedBlock,
    HeadBlock,
    Observation,
    ReportedHead,
)
from chainfill.rpc.endpoints.permits import (
    HEAD_PRIORITY,
    CallPurpose,
    EndpointLimits,
    ObservationReport,
    Outcome,
    Permit,
    PermitRequest,
    PermitSource,
    build_release_report,
)
from chainfill.rpc.errors import ChainIdMismatchError, RpcError
from chainfill.rpc.failures import Failure
from chainfill.rpc.header_refusals import HeaderRefusals
from chainfill.rpc.headers import (
    BlockHeader,
    BlockReference,
    build_header_call,
    is_block_missing,
    parse_header,
)
from chainfill.rpc.parser.values import parse_quantity
from chainfill.rpc.request_context import Call, CallResult, RequestContext, wait_before_retry
from chainfill.rpc.request_timer import record_request
from chainfill.rpc.skipped_blocks import resolve_headers
from chainfill.rpc.transport.http import RpcTransport

MAX_ATTEMPTS = 4
MIN_HEADER_BATCH = 4
MAX_CONCURRENT_HEADER_BATCHES = 8
MAX_TIMEOUTS = 2
FIRST_TIMEOUT = 1.5
TIMEOUT_GROWTH = 6
RECENT_HEAD_SECONDS = 30.0
PAUSE_MESSAGE = "it is rate-limited, and its Retry-After has not passed"

_HEAD_CALLS = (build_header_call("latest"), PADDED_HEAD_CALL)
_LOG_METHODS = ("eth_getLogs", "eth_getBlockReceipts")
BLOCK_INDEPENDENT_OUTCOMES = (Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED, Outcome.TIMEOUT)
_RETRIED_OUTCOMES = frozenset(
    {
        Outcome.RATE_LIMITED,
        Outcome.UNAVAILABLE,
        Outcome.TIMEOUT,
        Outcome.BATCH_TOO_LARGE,
        Outcome.UNKNOWN_BLOCK,
        Outcome.UNKNOWN_ERROR,
    }
)

HeadListener = Callable[[int, BlockHeader, float], None]
"""Gets the endpoint index, a response to `latest`, and the monotonic time at the start of its request."""


class EndpointClient:
    def __init__(
        self,
        chain: ChainConfig,
        transport: RpcTransport,
        permits: PermitSource,
        endpoint_index: int,
        priority: int = HEAD_PRIORITY,
    ) -> None:
        self.endpoint = chain.endpoints[endpoint_index]
        self.has_peers = len(chain.endpoints) > 1
        self.limits = EndpointLimits()
        """As of the last permit."""
        self.call_count = 0
        self.call_weight = 0.0
        """Of those calls, in `eth_getLogs` calls."""
        self.head_listener: HeadListener | None = None
        """Without one, each head is reported to the pool."""
        self.purpose: CallPurpose | None = None
        """None leaves it to the `PermitSource`, or else to the priority."""
        self.is_admission = False
        self.may_hedge = True
        """A hedge repeats the calls of a slow batch, which is a waste if nothing waits for them."""
        self.has_skipped_calls = False
        """Some were not sent because the endpoint was paused, so an admission has proved nothing."""
        self.latency = 0.0
        """Of the last response, without the wait for its permit."""
        self.response_time = -math.inf
        """Of the last request that did not time out."""
        self.supports_block_hash: bool | None = None
        """Whether `blockHash` filters work. None until `block_query` has checked."""
        self.has_answered_block_hash = False
        self.has_omitted_block_logs = False
        """Logs that trail a new header say nothing about finalized ranges, so the pool is not told."""
        self.has_system_logs = False
        """The chain has logs outside of its transactions, which neither blooms nor receipts show."""
        self.has_other_log_hashes = False
        """The chain's logs never have the hash of their header, as on XDC."""
        self.has_served_receipts = False
        self.known_transaction_hash: bytes | None = None
        """Of an indexed transaction, whose receipt shows whether the endpoint serves any."""
        self.unanswered_methods: set[str] = set()
        """A gateway may block these in any way, so until one answers, its failures affect no other call."""
        self._first_header_failures: dict[int, Failure] = {}
        """By signature."""
        self._header_failure_signatures: set[int] = set()
        """Of the errors that were not about one block."""
        self._header_refusals = HeaderRefusals()
        self._highest_head = -1, -math.inf
        """The number of the highest recent response to `latest`, and its time."""
        self.sources = chain.definition.sources
        self.definition = chain.definition
        self._transport = transport
        self._permits = permits
        self._endpoint_index = endpoint_index
        self._priority = priority

    def report(self, *observations: Observation) -> None:
        self._permits.report(ObservationReport(self.definition.name, self._endpoint_index, observations))

    def build_error(self, cause: str) -> RpcError:
        return RpcError(f"{self.endpoint.label}: {cause}")

    async def call(
        self, calls: Sequence[Call], is_final: Callable[[CallResult], bool] = lambda result: False
    ) -> list[CallResult]:
        """Send `calls` in batches. A failure remains if it outlasts the retries or satisfies `is_final`."""
        results = [CallResult()] * len(calls)
        pending = list(range(len(calls)))
        if calls and calls[0].method in self.unanswered_methods:
            results[pending.pop(0)] = result = await self._try_method(calls[0], is_final)
            if result.failure is not None:
                return [result] * len(calls)
        failure_count = timeout_count = 0
        max_batch_size, start_time = len(calls), time.monotonic()
        while pending:
            permit = await self._acquire_permit(min(len(pending), max_batch_size), calls[pending[0]].method)
            if permit.pause_seconds:
                self.has_skipped_calls = True
                failure = Failure(Outcome.RATE_LIMITED, PAUSE_MESSAGE, retry_after=permit.pause_seconds)
                for index in pending:
                    results[index] = CallResult(failure=failure)
                break
            indexes, pending = pending[: permit.call_count], pending[permit.call_count :]
            batch = [calls[index] for index in indexes]
            timeout = max(FIRST_TIMEOUT, permit.limits.hedge_delay) * TIMEOUT_GROWTH**timeout_count
            kind = batch[0].method, len(batch) > MIN_HEADER_BATCH, self._priority == HEAD_PRIORITY
            request = self._send_batch(permit, batch, timeout, is_final)
            if self.may_hedge:
                request = self._transport.hedgers[self.endpoint, kind].run_request(
                    request,
                    partial(self._repeat_batch, batch, timeout, is_final),
                    lambda reply: reply[1] is Outcome.SUCCESS,
                    partial(_is_pruned_batch, len(batch)),
                )
            batch_results, outcome = await request
            if len(batch) > 1 and any(map(_is_batch_response_too_large, batch, batch_results)):
                pending, max_batch_size = indexes + pending, len(batch) // 2
                continue
            retried = []
            for index, result in zip(indexes, batch_results, strict=True):
                results[index] = result
                if calls[index] in _HEAD_CALLS and (head := read_header(result, 0)):
                    self._record_head(head, start_time)
                if result.failure and result.failure.outcome in _RETRIED_OUTCOMES and not is_final(result):
                    retried.append(index)
            pending = retried + pending
            if len(retried) < len(indexes):
                failure_count = 0
                continue
            failure_count += outcome is not Outcome.BATCH_TOO_LARGE or len(indexes) == 1
            timeout_count += outcome is Outcome.TIMEOUT
            if failure_count >= MAX_ATTEMPTS or timeout_count >= MAX_TIMEOUTS:
                for index in pending:
                    results[index] = batch_results[0]
                break
            await wait_before_retry(failure_count)
        return results

    def _get_recent_head_block(self) -> int:
        number, shown_time = self._highest_head
        return number if time.monotonic() - shown_time < RECENT_HEAD_SECONDS else -1

    def _record_head(self, head: BlockHeader, start_time: float) -> None:
        if head.number >= self._get_recent_head_block():
            self._highest_head = head.number, start_time
        if self.head_listener is None:
            self.report(ReportedHead(head.number, head.hash, head.parent_hash, head.timestamp))
        else:
            self.head_listener(self._endpoint_index, head, start_time)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._transport.start_background_task(self.endpoint, coroutine)

    def reserve_block_read(self) -> contextlib.AbstractAsyncContextManager[None]:
        return self._transport.reserve_block_read(self.endpoint)

    async def _try_method(self, call: Call, is_final: Callable[[CallResult], bool]) -> CallResult:
        for failure_count in range(1, MAX_ATTEMPTS + 1):
            if (permit := await self._acquire_permit(1, call.method)).pause_seconds:
                return CallResult(failure=Failure(Outcome.RATE_LIMITED, PAUSE_MESSAGE))
            context = RequestContext(self.definition, self.endpoint, permit, self._transport, self._permits)
            with context:
                result = await context.send_without_penalty(call)
            self._count_calls([call])
            if (failure := result.failure) is None:
                self.unanswered_methods.discard(call.method)
                break
            if is_final(result) or failure.outcome not in _RETRIED_OUTCOMES - {Outcome.TIMEOUT}:
                break
            await wait_before_retry(failure_count)
        return result

    def _count_calls(self, calls: Sequence[Call]) -> None:
        self.call_count += len(calls)
        self.call_weight += sum(self.endpoint.get_weight(call.method) for call in calls)

    async def refresh_limits(self) -> None:
        """They then reflect all earlier reports of this process."""
        permit = await self._acquire_permit(0, "eth_getLogs")
        self.has_skipped_calls |= permit.pause_seconds > 0
        self._permits.report(build_release_report(self.definition.name, permit))

    async def _acquire_permit(self, call_count: int, method: str) -> Permit:
        permit = await self._permits.acquire(
            PermitRequest(
                self.definition.name,
                self._priority,
                call_count,
                self._endpoint_index,
                is_admission=self.is_admission,
                purpose=self.purpose,
                method=method,
            )
        )
        self.limits = permit.limits
        record_request()
        return permit

    async def _send_batch(
        self, permit: Permit, calls: Sequence[Call], timeout: float, is_final: Callable[[CallResult], bool]
    ) -> tuple[list[CallResult], Outcome]:
        with RequestContext(
            self.definition, self.endpoint, permit, self._transport, self._permits
        ) as exchange:
            results = await exchange.send(calls, timeout)
            self._count_calls(calls)
            self.latency = exchange.report.latency
            if exchange.report.outcome is not Outcome.TIMEOUT:
                self.response_time = time.monotonic()
            if all(result.failure is None or is_final(result) for result in results):
                exchange.report.outcome = Outcome.SUCCESS
            elif exchange.report.outcome is Outcome.UNKNOWN_ERROR and calls[0].method in _LOG_METHODS:
                # It may refuse only this method or size, so it is no evidence of a failing endpoint.
                exchange.report.outcome = Outcome.CANCELLED
        return results, exchange.report.outcome

    async def _repeat_batch(
        self, calls: Sequence[Call], timeout: float, is_final: Callable[[CallResult], bool]
    ) -> tuple[list[CallResult], Outcome]:
        """The results are complete only if the outcome is `SUCCESS`."""
        # The first request may only be waiting for that search, which needs the rate.
        if calls[0].method in _LOG_METHODS:
            await self._transport.limit_probes[self.endpoint].wait_for_search()
        results: list[CallResult] = []
        outcome = Outcome.SUCCESS
        while (pending := calls[len(results) :]) and outcome is Outcome.SUCCESS:
            permit = await self._acquire_permit(len(pending), pending[0].method)
            if permit.pause_seconds:
                return results, Outcome.RATE_LIMITED
            batch_results, outcome = await self._send_batch(
                permit, pending[: permit.call_count], timeout, is_final
            )
            results += batch_results
        return results, outcome

    async def check_chain_id(self) -> None:
        [result] = await self.call([Call("eth_chainId", ())])
        if result.failure is not None:
            raise self.build_error(result.failure.message)
        try:
            chain_id = parse_quantity(result.value)
        except (TypeError, ValueError):
            raise self.build_error("eth_chainId returned no number") from None
        if chain_id != self.definition.chain_id:
            expected = f"chains.{self.definition.name}.chain_id is {self.definition.chain_id}"
            cause = f"it serves chain id {chain_id}, but {expected}"
            self.report(ChainIdCheck(cause))
            raise ChainIdMismatchError(f"{self.endpoint.label}: {cause}")
        self.report(ChainIdCheck())

    async def get_tagged_header(self, tag: Literal["latest", "finalized"]) -> BlockHeader | None:
        """Return None if the endpoint has no such block, and for any failure of the optional `finalized`."""
        try:
            return await self.fetch_tag(tag)
        except RpcError:
            if tag == "latest":
                raise
        return None

    async def fetch_tag(self, tag: Literal["latest", "finalized"]) -> BlockHeader | None:
        """Return None if the endpoint has no such block. Raises `RpcError`."""
        is_absent = _is_tag_absent if tag == "finalized" else is_block_missing
        [result] = await self.call([build_header_call(tag)], is_absent)
        header = None if is_absent(result) else self._parse_header(result, tag)
        if header is not None:
            self.report(HeadBlock(header.number) if tag == "latest" else FinalizedBlock(header.number))
        return header

    async def get_headers_by_hash(self, hashes: Sequence[bytes]) -> list[BlockHeader | None]:
        """Return None for a hash that the endpoint does not know."""
        results = await self._request_headers(hashes)
        return [
            None if is_block_missing(result) else self._parse_header(result, block_hash)
            for block_hash, result in zip(hashes, results, strict=True)
        ]

    async def get_headers(
        self, numbers: Sequence[int], raises_if_pruned: bool = True
    ) -> list[BlockHeader | None]:
        """Return None for a block that the endpoint lacks, and `is_skipped` for one that the chain lacks."""
        failures: dict[BlockReference, Failure] = {}
        has_headers = False

        async def fetch_headers(blocks: Sequence[BlockReference]) -> list[BlockHeader]:
            nonlocal has_headers
            headers = []
            for block, result in zip(blocks, await self._request_headers(blocks), strict=True):
                if is_block_missing(result):
                    failures.pop(block, None)
                elif result.failure is not None and result.failure.outcome not in BLOCK_INDEPENDENT_OUTCOMES:
                    failures[block] = result.failure
                else:
                    headers.append(self._parse_header(result, block))
            has_headers |= bool(headers)
            self._header_refusals.record_headers(header.number for header in headers)
            return headers

        resolved = await resolve_headers(numbers, fetch_headers, self._get_recent_head_block())
        errors = []
        for number, header in zip(numbers, resolved, strict=True):
            if (failure := failures.get(number)) is not None:
                if header is not None and header.is_skipped:
                    self._header_failure_signatures.discard(failure.signature)
                    continue
                if header is not None or not has_headers:
                    self._header_failure_signatures.add(failure.signature)
                if header is None and (raises_if_pruned or not self._is_pruned(number, failure)):
                    errors.append(failure.message)
        if errors:
            raise self.build_error(errors[0])
        return resolved

    def _is_pruned(self, number: int, failure: Failure) -> bool:
        return failure.outcome is Outcome.PRUNED or self._header_refusals.record_refusal(
            number, failure.signature, *self._highest_head
        )

    def _may_be_skipped(self, result: CallResult) -> bool:
        """Nodes word a skipped number in many ways. That must not count as a failure of the endpoint."""
        failure = result.failure
        return is_block_missing(result) or (
            failure is not None
            and failure.outcome is Outcome.UNKNOWN_ERROR
            and failure.signature not in self._header_failure_signatures
            # The first one does count, since it may be a rate limit.
            and self._first_header_failures.setdefault(failure.signature, failure) is not failure
        )

    async def _request_headers(self, blocks: Sequence[BlockReference]) -> list[CallResult]:
        # A permit may allow only a few calls, and serial batches would multiply the latency.
        calls = [build_header_call(block) for block in blocks]
        min_size = min(MIN_HEADER_BATCH, self.limits.max_batch_size)
        size = max(min_size, math.ceil(len(calls) / MAX_CONCURRENT_HEADER_BATCHES))
        batches = await asyncio.gather(
            *(
                self.call(calls[start : start + size], self._may_be_skipped)
                for start in range(0, len(calls), size)
            )
        )
        return [result for batch in batches for result in batch]

    def _parse_header(self, result: CallResult, block: BlockReference) -> BlockHeader:
        if result.failure is not None:
            raise self.build_error(result.failure.message)
        try:
            return parse_header(result.value, block)
        except RpcError as error:
            raise self.build_error(str(error)) from None


def _is_pruned_batch(call_count: int, reply: tuple[list[CallResult], Outcome]) -> bool:
    return reply[1] is Outcome.PRUNED and len(reply[0]) == call_count


def _is_batch_response_too_large(call: Call, result: CallResult) -> bool:
    """The caller of `eth_getLogs` narrows its query instead."""
    is_too_large = result.failure is not None and result.failure.outcome is Outcome.TOO_MANY_RESULTS
    return is_too_large and call.method != "eth_getLogs"


def _is_tag_absent(result: CallResult) -> bool:
    """Nodes without the tag or without finality say so with many different messages."""
    if result.failure is None:
        return result.value is None
    return result.failure.outcome not in (
        Outcome.RATE_LIMITED,
        Outcome.QUOTA_EXCEEDED,
        Outcome.UNAVAILABLE,
        Outcome.TIMEOUT,
    )


def is_conclusive(result: CallResult) -> bool:
    """For calls that are expected to fail: the failure is neither retried nor held against the endpoint."""
    retried_outcomes = (Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED, Outcome.BATCH_TOO_LARGE)
    return result.failure is None or result.failure.outcome not in retried_outcomes
