"""Repeats the responses that a `CountLedger` selects, before a task's blocks are saved."""

import asyncio
import contextlib
import time
from collections import defaultdict
from functools import partial
from weakref import WeakKeyDictionary

from chainfill.ingest.admission.history import admit_endpoint
from chainfill.ingest.sources.get_logs.count_ledger import CountHistory, CountLedger, Excerpt
from chainfill.model.config.model import Endpoint
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.findings import Contradiction
from chainfill.rpc.endpoints.observations import ObservedContradiction, Truncation
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import InvalidResponseError, RpcError
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.rpc.request_context import RequestContext, wait_before_retry
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import drop_unrequested_logs, sort_logs
from chainfill.runtime.hedging import HedgedAttempts

MAX_WAIT_SECONDS = 3.0
RESPONSES_PER_REPETITION = 128
"""Under a rate limit a record waits for one of these two, since a larger response may save the call."""
EXTRA_ATTEMPT_COUNT = 6
MAX_CONCURRENT_ATTEMPTS = 3
REQUEST_TIMEOUT = 120.0

_TRANSIENT_OUTCOMES = Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED
_histories: WeakKeyDictionary[RpcTransport, defaultdict[Endpoint, CountHistory]] = WeakKeyDictionary()


class UnconfirmedResponseError(RpcError):
    """The blocks that rest on a response have to be fetched again."""


class CountCheck:
    """Belongs to one task."""

    def __init__(self, client: ChainClient) -> None:
        histories = _histories.setdefault(client.transport, defaultdict(CountHistory))
        self.ledger = CountLedger([histories[endpoint] for endpoint in client.chain.endpoints])
        self._client = client
        self._lock = asyncio.Lock()
        self._change = asyncio.Event()
        self._awaited_response_count = 0
        self._is_fetching = True

    def record_response(self, context: RequestContext, log_count: int) -> None:
        history = self.ledger.histories[context.permit.endpoint_index]
        history.record_response(log_count, context.start_time, context.limits)
        self._awaited_response_count -= 1
        self._change.set()

    def stop_waiting(self) -> None:
        """No further response will arrive."""
        self._is_fetching = False
        self._change.set()

    async def confirm_blocks(self, last_block: int) -> None:
        """Rule out a hidden cap for the blocks through `last_block`. Raises `UnconfirmedResponseError`."""
        deadline, limits = time.monotonic() + MAX_WAIT_SECONDS, self._client.limits
        async with self._lock:
            while (excerpt := self.ledger.choose_excerpt(last_block, limits)) is not None:
                may_wait = limits[excerpt.response.endpoint_index].has_rate_limit and self._is_fetching
                if may_wait and self._awaited_response_count > 0 and time.monotonic() < deadline:
                    self._change.clear()
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(self._change.wait(), deadline - time.monotonic())
                    continue
                await _Repetition(self._client, self, excerpt).run()
                self.ledger.record_repetition(excerpt)
                deadline, self._awaited_response_count = 0.0, RESPONSES_PER_REPETITION
            while (excerpt := self.ledger.pop_suspect_excerpt()) is not None:
                await _Repetition(self._client, self, excerpt).run()
            self.ledger.record_confirmation(last_block)


class _Repetition:
    def __init__(self, client: ChainClient, check: CountCheck, excerpt: Excerpt) -> None:
        self._client = client
        self._check = check
        self._excerpt = excerpt
        self._attempts = HedgedAttempts(MAX_CONCURRENT_ATTEMPTS)
        self._stall = StallTracker(client.report_stall)
        self._is_confirmed = False
        self._failure_count = 0
        self._partial_counts: set[int] = set()
        """Of the responses that have lacked known logs."""
        self._halves: list[Excerpt] = []
        """They replace an excerpt that has more logs than the endpoint returns."""

    async def run(self) -> None:
        with self._stall:
            await self._attempts.run_until(self._has_ended, self._make_attempt)
        for half in self._halves:
            await _Repetition(self._client, self._check, half).run()

    def _has_ended(self) -> bool:
        return self._is_confirmed or bool(self._halves)

    async def _make_attempt(self, _is_hedge: bool) -> None:
        response, blocks, log_blocks = self._excerpt
        if self._failure_count % 2 and len(log_blocks):  # A node may refuse a number without a block.
            blocks = range(log_blocks.item(0), log_blocks.item(-1) + 1)
        other_endpoints = (1 << len(self._client.chain.endpoints)) - 1 - (1 << response.endpoint_index)
        request = self._client.build_request(blocks[0], blocks[-1], 1, other_endpoints)
        request.is_topic_scan = response.log_filter.addresses is None
        probe = partial(admit_endpoint, log_filter=response.log_filter)
        with await self._client.open_exchange(request, probe) as context:
            self._attempts.set_hedge_delay(context.limits.hedge_delay)
            call = response.log_filter.build_range_call(blocks[0], blocks[-1])
            [result] = await context.send([call], REQUEST_TIMEOUT)
            if context.report.outcome in (Outcome.UNKNOWN_ERROR, Outcome.RANGE_TOO_WIDE):
                context.report.outcome = Outcome.CANCELLED  # The blocks have been served, so it is no limit.
        self._attempts.set_hedge_delay(None)
        cause = context.report.error or "its responses omit logs"
        if result.logs is not None:
            with contextlib.suppress(InvalidResponseError):
                logs = sort_logs(
                    drop_unrequested_logs(result.logs, response.log_filter, blocks[0], blocks[-1])
                )
                self._check.record_response(context, len(logs))
                self._is_confirmed |= self._compare_logs(context, logs, blocks)
        elif result.failure is not None and result.failure.outcome is Outcome.TOO_MANY_RESULTS:
            self._halves = self._excerpt.split()
        if self._has_ended():
            return
        self._stall.record_failure(context.endpoint, blocks[0], blocks[-1], cause)
        self._failure_count += context.report.outcome not in _TRANSIENT_OUTCOMES
        if self._failure_count >= context.limits.required_confirmations + EXTRA_ATTEMPT_COUNT:
            raise self._build_error(context, cause)
        await wait_before_retry(self._stall.failure_count, context.report.retry_after)

    def _compare_logs(self, context: RequestContext, logs: LogBatch, blocks: range) -> bool:
        """Return whether `logs` confirm the excerpt. Raises `UnconfirmedResponseError`."""
        response, _, known_blocks = self._excerpt
        history = self._check.ledger.histories[response.endpoint_index]
        if (number := self._excerpt.find_unknown_block(logs.block_number)) is not None:
            cause = f"its response with {response.log_count} logs has lacked a log of block {number}"
            log = build_reference_log(logs, int(logs.block_number.searchsorted(number)))
            self._client.report(
                response.endpoint_index,
                Truncation(response.log_count),
                ObservedContradiction(Contradiction(number, cause, log)),
            )
            history.clear_excerpts()
            raise self._build_error(context, cause)
        # Some endpoints leave out the last block of a range.
        if logs.block_number.searchsorted(blocks[-1]) == known_blocks.searchsorted(blocks[-1]):
            return bool(logs) or not len(known_blocks)
        if len(logs) != context.limits.truncation_count:
            history.record_incomplete_response(len(logs))
        if logs and len(logs) in self._partial_counts:
            self._client.report(context.permit.endpoint_index, Truncation(len(logs)))
            self._halves = self._excerpt.split()
        self._partial_counts.add(len(logs))
        return False

    def _build_error(self, context: RequestContext, cause: str) -> UnconfirmedResponseError:
        blocks = self._excerpt.blocks
        return UnconfirmedResponseError(
            f"{context.endpoint.label} has not confirmed blocks {blocks[0]}-{blocks[-1]}: {cause}"
        )
