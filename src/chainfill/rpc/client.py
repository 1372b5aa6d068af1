"""`ChainClient`: the calls that the head follower and the workers make to the endpoints of one chain."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import Literal

from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH, ChainConfig
from chainfill.rpc.anchored_calls import Anchor, read_header, send_anchored_calls
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoint_client import (
    BLOCK_INDEPENDENT_OUTCOMES,
    FIRST_TIMEOUT,
    PAUSE_MESSAGE,
    EndpointClient,
    HeadListener,
)
from chainfill.rpc.endpoints.findings import AdmissionReport, Finding
from chainfill.rpc.endpoints.observations import Observation, Stall
from chainfill.rpc.endpoints.permits import (
    HEAD_PRIORITY,
    EndpointLimits,
    ObservationReport,
    Outcome,
    Permit,
    PermitRequest,
    PermitSource,
    ProbeReport,
)
from chainfill.rpc.errors import InvalidResponseError, RpcError
from chainfill.rpc.failures import Failure
from chainfill.rpc.hash_links import HashLinks
from chainfill.rpc.headers import BlockHeader, build_header_call, parse_header
from chainfill.rpc.request_context import RequestContext, wait_before_retry
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.transport.http import RpcTransport

__all__ = ["BlockHeader", "ChainClient", "RpcTransport"]

MAX_HEADER_TIMEOUT = 60.0
ANCHOR_ATTEMPTS = 8
"""A load balancer may send several requests in a row to a backend that lags."""
MAX_ANCHORED_ERRORS = 4

AdmissionProbe = Callable[[EndpointClient, range, Sequence[Finding]], Awaitable[AdmissionReport]]


class ChainClient:
    """A method with `endpoint_index` has head priority and raises `RpcError`. The others never give up."""

    def __init__(
        self,
        chain: ChainConfig,
        transport: RpcTransport,
        permits: PermitSource,
    ) -> None:
        self.chain = chain
        self.transport = transport
        self.limits: dict[int, EndpointLimits] = {}
        """By endpoint index, as of its last backfill permit."""
        self.call_count = 0
        """Of the permits for log queries."""
        self.hash_links = HashLinks()
        self.get_anchor: Callable[[int, int], Anchor | None] | None = None
        """If set, finalized headers need the anchor that it returns for their endpoint and last block."""
        self._permits = permits
        self._head_clients = [
            self.select_endpoint(index, HEAD_PRIORITY) for index in range(len(chain.endpoints))
        ]

    def set_head_listener(self, listener: HeadListener) -> None:
        for client in self._head_clients:
            client.head_listener = listener

    async def check_chain_id(self, endpoint_index: int) -> None:
        """After `ChainIdMismatchError` the pool keeps the backfill off the endpoint until a check passes."""
        await self._head_clients[endpoint_index].check_chain_id()

    async def get_header(
        self, block: int | Literal["latest", "finalized"], endpoint_index: int
    ) -> BlockHeader | None:
        """Return None if the endpoint has no such block or does not support the tag."""
        if isinstance(block, int):
            return (await self.get_headers([block], endpoint_index))[0]
        return await self._head_clients[endpoint_index].get_tagged_header(block)

    async def get_finalized_tag(self, endpoint_index: int) -> BlockHeader | None:
        """Return None if the endpoint has no finalized block, or does not know the tag."""
        return await self._head_clients[endpoint_index].fetch_tag("finalized")

    async def get_headers_by_hash(
        self, hashes: Sequence[bytes], endpoint_index: int
    ) -> list[BlockHeader | None]:
        return await self._head_clients[endpoint_index].get_headers_by_hash(hashes)

    def get_head_client(self, endpoint_index: int) -> EndpointClient:
        return self._head_clients[endpoint_index]

    def get_head_latency(self, endpoint_index: int) -> float:
        return self._head_clients[endpoint_index].latency

    async def get_headers(self, numbers: Sequence[int], endpoint_index: int) -> list[BlockHeader | None]:
        return await self._head_clients[endpoint_index].get_headers(numbers, raises_if_pruned=False)

    async def fetch_anchored_hashes(
        self, numbers: Sequence[int], anchor: Anchor, endpoint_index: int, priority: int = HEAD_PRIORITY
    ) -> dict[int, bytes] | None:
        """Return the hashes that a backend with `anchor` serves for `numbers`, or None if none has it."""
        calls = [build_header_call(number) for number in numbers]
        if (results := await self.call_anchored(calls, anchor, endpoint_index, priority)) is None:
            return None
        headers = zip(numbers, map(read_header, results, numbers), strict=True)
        return {number: header.hash for number, header in headers if header and header.number == number}

    async def call_anchored(
        self,
        calls: Sequence[Call],
        anchor: Anchor,
        endpoint_index: int,
        priority: int = HEAD_PRIORITY,
        attempt_count: int = ANCHOR_ATTEMPTS,
    ) -> list[CallResult] | None:
        """Return the results of backends that have `anchor`, or None if `attempt_count` batches lack it."""
        client, results = self.select_endpoint(endpoint_index, priority), list[CallResult]()
        miss_count = error_count = 0
        while miss_count < attempt_count:
            call_count = len(calls) - len(results) + 1
            request = PermitRequest(self.chain.definition.name, priority, call_count, endpoint_index)
            request.method = (calls[len(results)] if calls else anchor.build_call()).method
            permit = await self._permits.acquire(request)
            if permit.pause_seconds:
                raise client.build_error(PAUSE_MESSAGE)
            with self._open_context(permit) as exchange:
                timeout = max(FIRST_TIMEOUT, permit.limits.hedge_delay) * (1 + error_count)
                batch, has_anchor = await send_anchored_calls(
                    exchange, calls[len(results) :], anchor, timeout
                )
                report = exchange.report
                has_error = report.outcome not in (Outcome.SUCCESS, Outcome.UNKNOWN_BLOCK, Outcome.PRUNED)
                # Nodes word a missing block in many ways, which are no failure of the endpoint.
                is_about_block = has_anchor and report.outcome not in BLOCK_INDEPENDENT_OUTCOMES
                if not has_error or (is_about_block and permit.call_count > 1):
                    report.outcome = Outcome.SUCCESS
            error_count += has_error
            if has_error and error_count < min(attempt_count, MAX_ANCHORED_ERRORS):
                await wait_before_retry(error_count)
            elif has_error and not is_about_block:
                raise client.build_error(report.error)
            elif has_anchor:
                results, miss_count, error_count = results + batch, 0, 0
                if len(results) == len(calls):
                    return results
            else:
                miss_count += 1
        return None

    async def get_finalized_header(self, number: int) -> BlockHeader:
        return (await self.get_finalized_headers([number]))[0]

    async def get_finalized_headers(
        self,
        numbers: Sequence[int],
        priority: int | None = None,
        headers: dict[int, BlockHeader] | None = None,
    ) -> list[BlockHeader]:
        """`numbers` must be ascending. The default `priority` is the first of them.

        `headers` gets each one on arrival, so that a cancelled caller can keep it.
        """
        headers = {} if headers is None else headers
        pending = list(numbers)
        avoided_endpoints = 0
        with StallTracker(self.report_stall) as stall:
            while pending:
                call_count = len(pending) + (self.get_anchor is not None)
                request = self.build_request(pending[0], pending[-1], call_count, avoided_endpoints)
                request.priority = request.priority if priority is None else priority
                request.method = "eth_getBlockByNumber"
                with await self.open_exchange(request) as exchange:
                    timeout = min(
                        2 * exchange.limits.hedge_delay * (1 + stall.failure_count), MAX_HEADER_TIMEOUT
                    )
                    batch = pending[: exchange.permit.call_count]
                    received = await self._request_finalized_headers(exchange, batch, timeout)
                headers |= received
                pending[: len(batch)] = [number for number in batch if number not in received]
                if received:
                    stall.reset()
                    avoided_endpoints = 0
                else:
                    avoided_endpoints = 1 << exchange.permit.endpoint_index
                    stall.record_failure(exchange.endpoint, batch[0], batch[-1], exchange.report.error)
                    await wait_before_retry(stall.failure_count)
        return [headers[number] for number in numbers]

    async def _request_finalized_headers(
        self, exchange: RequestContext, numbers: list[int], timeout: float
    ) -> dict[int, BlockHeader]:
        anchor = self.get_anchor and self.get_anchor(exchange.permit.endpoint_index, numbers[-1])
        if self.get_anchor and anchor is None:
            exchange.report.error = f"it has not shown a stored block from {numbers[-1]} on"
            return {}
        calls = [build_header_call(number) for number in numbers]
        results, has_anchor = await send_anchored_calls(exchange, calls, anchor, timeout)
        if anchor is not None and not has_anchor:
            exchange.report.error = exchange.report.error or f"it does not have block {anchor.number}"
            return {}
        numbers = numbers[: len(results)]
        headers = _parse_headers(exchange, numbers, results)
        if absent := [number for number in numbers if number not in headers]:
            resolved = await self._resolve_absent_headers(exchange, absent)
            headers |= {number: item for number, item in resolved.items() if item.is_skipped or not anchor}
        return headers

    async def _resolve_absent_headers(
        self, exchange: RequestContext, numbers: list[int]
    ) -> dict[int, BlockHeader]:
        """Find out whether the chain has skipped `numbers`, or the endpoint of `exchange` lags."""
        report, headers = exchange.report, {}
        if report.outcome not in (*BLOCK_INDEPENDENT_OUTCOMES, Outcome.BATCH_TOO_LARGE):
            with contextlib.suppress(RpcError):
                resolved = await self.select_endpoint(report.endpoint_index, numbers[0]).get_headers(numbers)
                headers = {header.number: header for header in filter(None, resolved)}
        missing = [number for number in numbers if number not in headers or not headers[number].is_skipped]
        if not missing:
            report.outcome = Outcome.SUCCESS
        elif report.outcome in (Outcome.SUCCESS, Outcome.UNKNOWN_BLOCK):
            report.missing_block, report.error = missing[0], f"it does not have block {missing[0]}"
        return headers

    def select_endpoint(self, endpoint_index: int, priority: int) -> EndpointClient:
        client = EndpointClient(self.chain, self.transport, self._permits, endpoint_index, priority)
        client.limits = self.limits.get(endpoint_index, client.limits)
        return client

    def build_request(
        self, first_block: int, last_block: int, call_count: int = 1, avoided_endpoints: int = 0
    ) -> PermitRequest:
        name = self.chain.definition.name
        return PermitRequest(name, first_block, call_count, None, avoided_endpoints, last_block)

    async def open_exchange(
        self, request: PermitRequest, admit_endpoint: AdmissionProbe | None = None
    ) -> RequestContext:
        """Wait for a backfill permit, and run any probe that the pool hands out meanwhile.

        With `admit_endpoint` the permit is for logs, so its endpoint has passed that probe.
        """
        request.is_log_query = admit_endpoint is not None
        while (permit := await self._permits.acquire(request)).probe_from_block is not None:
            self.transport.start_background_task(
                self.chain.endpoints[permit.endpoint_index],
                self._probe_endpoint(permit, permit.probe_from_block, admit_endpoint),
            )
        self.limits[permit.endpoint_index] = permit.limits
        self.call_count += permit.call_count * request.is_log_query
        return self._open_context(permit)

    def _open_context(self, permit: Permit) -> RequestContext:
        endpoint = self.chain.endpoints[permit.endpoint_index]
        return RequestContext(self.chain.definition, endpoint, permit, self.transport, self._permits)

    def report(self, endpoint_index: int, *observations: Observation) -> None:
        self._permits.report(ObservationReport(self.chain.definition.name, endpoint_index, observations))

    def report_stall(self, stall: Stall) -> None:
        self.report(0, stall)  # It is about the chain, so any endpoint index serves.

    async def _probe_endpoint(
        self, permit: Permit, start_block: int, admit_endpoint: AdmissionProbe | None
    ) -> None:
        client = self.select_endpoint(permit.endpoint_index, 0)
        report = ProbeReport(self.chain.definition.name, permit.endpoint_index, Outcome.CANCELLED)
        try:
            head, finalized, *_ = await asyncio.gather(
                client.get_tagged_header("latest"),
                client.get_tagged_header("finalized"),
                *([] if permit.checks_head_only else [client.check_chain_id()]),
            )
            if head is None:
                raise client.build_error("it has no latest block")
            if admit_endpoint is not None and not permit.checks_head_only:
                # A `finalized` tag may be stuck far below the blocks that the backfill fetches.
                last_block = max(head.number - DEFAULT_FINALITY_DEPTH, finalized.number if finalized else 0)
                blocks = range(min(start_block, max(last_block, 0)), last_block + 1)
                report.observations = (await admit_endpoint(client, blocks, permit.due_findings),)
            report.outcome = Outcome.SUCCESS
        except RpcError as error:
            report.outcome = Outcome.UNAVAILABLE
            report.error = str(error).removeprefix(f"{client.endpoint.label}: ")
        except Exception as error:  # After CANCELLED, the pool would repeat the probe without a backoff.
            report.outcome, report.error = Outcome.UNAVAILABLE, f"its admission has failed: {error!r}"
            raise
        finally:
            self._permits.report(report)


def _parse_headers(
    exchange: RequestContext, numbers: list[int], results: list[CallResult]
) -> dict[int, BlockHeader]:
    headers = {}
    for number, result in zip(numbers, results, strict=True):
        if result.value is not None:
            try:
                if (header := parse_header(result.value, number)).number == number:
                    headers[number] = header
            except InvalidResponseError as error:
                exchange.record_failure(Failure(Outcome.UNAVAILABLE, str(error)))
    return headers
