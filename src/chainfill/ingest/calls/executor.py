"""Runs the calls of one `[calls]` table concurrently, within the endpoints' rate budget."""

import asyncio
import heapq
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import zip_longest

from chainfill.ingest.calls.batch_sizer import BatchSizer
from chainfill.ingest.calls.endpoint_caller import CallOutput, EndpointCaller, Witnesses, is_contract_failure
from chainfill.ingest.calls.requests import CallRequest
from chainfill.ingest.calls.settlement import (
    PACING_OUTCOMES,
    Answer,
    EndpointRoute,
    choose_output,
    collect_answers,
)
from chainfill.model.abi.call_rows import ADDRESS_SIZE
from chainfill.model.config.derived import CallDefinition
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import PAUSE_MESSAGE, EndpointClient
from chainfill.rpc.endpoints.permits import CallPurpose, Outcome, PermitRequest
from chainfill.rpc.errors import RpcError
from chainfill.rpc.execution_errors import MISSING_STATE
from chainfill.rpc.failures import Failure
from chainfill.rpc.request_context import RequestContext, wait_before_retry

MAX_WAITING_PERMITS = 4
"""A long queue of permits would keep the leader from starting backfill tasks."""
ATTEMPTS_PER_ENDPOINT = 4
MIN_FAILURE_SECONDS, MAX_REFUSAL_SECONDS = 2.0, 30.0
MAX_TIMEOUT_SECONDS = 30.0
MAX_SILENT_SECONDS = 10.0
"""An endpoint that has answered no call for so long is not awaited to confirm a failure."""


@dataclass(slots=True)
class _Attempts:
    """The failures of one call."""

    start_time: float = field(default_factory=time.monotonic)
    count: int = 0
    failed_endpoints: int = 0
    causes: dict[str, str] = field(default_factory=dict)
    """By endpoint label."""


class CallExecutor:
    """Keeps what it has learned about the endpoints from one task to the next."""

    def __init__(self, call: CallDefinition) -> None:
        self.sizer = BatchSizer()
        self.callers = defaultdict[str, EndpointCaller](
            lambda: EndpointCaller(call.function.selector, call.timing == "latest")
        )
        """By endpoint URL."""
        self.silence_start_times: dict[str, float] = {}
        """By endpoint URL: since when a repeated call has waited, with no answer to any call."""
        self.call = call

    def execute_calls(
        self, client: ChainClient, requests: Sequence[CallRequest], priority: int
    ) -> AsyncGenerator[list[CallOutput]]:
        """Yield the outputs of `requests`, which are in block order, in consecutive runs.

        Raises `RpcError` once the first call without an output keeps failing.
        """
        return _Execution(self, client, requests, priority).run()


class ExecutorPool:
    def __init__(self) -> None:
        self._executors: dict[str, CallExecutor] = {}

    def get_executor(self, call: CallDefinition) -> CallExecutor:
        if call.fingerprint not in self._executors:
            self._executors[call.fingerprint] = CallExecutor(call)
        return self._executors[call.fingerprint]


class _Execution:
    def __init__(
        self, executor: CallExecutor, client: ChainClient, requests: Sequence[CallRequest], priority: int
    ) -> None:
        self._executor = executor
        self._client = client
        self._requests = requests
        self._priority = priority
        self._pending = list(range(len(requests)))
        """A heap of indexes."""
        self._outputs: dict[int, CallOutput] = {}
        self._attempts: dict[int, _Attempts] = {}
        self._running: set[asyncio.Task[None]] = set()
        self._waiting_count = 0
        self._has_changed = asyncio.Event()

    async def run(self) -> AsyncGenerator[list[CallOutput]]:
        next_index = 0
        try:
            while next_index < len(self._requests):
                self._start_batches()
                await self._has_changed.wait()
                self._has_changed.clear()
                for task in [task for task in self._running if task.done()]:
                    self._running.remove(task)
                    task.result()
                outputs = []
                while next_index in self._outputs:
                    outputs.append(self._outputs.pop(next_index))
                    next_index += 1
                if outputs:
                    yield outputs
                self._check_attempts(next_index)
        finally:
            for task in self._running:
                task.cancel()
            await asyncio.gather(*self._running, return_exceptions=True)

    def _start_batches(self) -> None:
        sizer = self._executor.sizer
        while (
            self._pending
            and len(self._running) < sizer.request_limit
            and self._waiting_count < MAX_WAITING_PERMITS
        ):
            attempts = self._attempts.get(self._pending[0]) or _Attempts()
            # One contract may fail a whole batch, so the batches of a failing call shrink.
            size = min(len(self._pending), max(1, sizer.batch_size >> 2 * attempts.count))
            indexes = [heapq.heappop(self._pending) for _ in range(size)]
            self._waiting_count += 1
            self._running.add(task := asyncio.create_task(self._run_batch(indexes, attempts)))
            task.add_done_callback(lambda _: self._has_changed.set())

    async def _run_batch(self, indexes: list[int], attempts: _Attempts) -> None:
        await wait_before_retry(3 * attempts.count)
        blocks = self._requests[indexes[0]].block_number, self._requests[indexes[-1]].block_number
        extra_count = max((caller.extra_call_count for caller in self._executor.callers.values()), default=0)
        request = self._client.build_request(*blocks, len(indexes) + extra_count, attempts.failed_endpoints)
        with await self._open_exchange(request) as context:
            for index in indexes[context.permit.call_count :]:
                heapq.heappush(self._pending, index)
            self._waiting_count -= 1
            self._has_changed.set()
            indexes = indexes[: context.permit.call_count]
            requests = [self._requests[index] for index in indexes]
            answers = await self._send_batch(context, requests, {}, attempts.count)
        outcomes = {answer.outcome for answer in answers if isinstance(answer, Failure)}
        if not outcomes:
            self._executor.sizer.record_success(len(answers), context.report.latency)
        elif not outcomes.issubset(PACING_OUTCOMES):
            self._executor.sizer.record_failure(Outcome.TIMEOUT in outcomes)
        unsettled = []
        for index, answer in zip_longest(indexes, answers):
            if answer is None:
                heapq.heappush(self._pending, index)
            elif isinstance(answer, Failure):
                self._record_failure(index, context.permit.endpoint_index, answer)
            elif is_contract_failure(answer):
                unsettled.append(index)
            else:
                self._record_output(index, answer)
        if unsettled:
            self._has_changed.set()
            await self._settle_failures(unsettled, context.permit.endpoint_index, attempts.count)

    async def _open_exchange(self, request: PermitRequest) -> RequestContext:
        request.priority, request.method, request.purpose = self._priority, "eth_call", CallPurpose.CALLS
        return await self._client.open_exchange(request)

    def _select_endpoint(self, endpoint_index: int, priority: int) -> EndpointClient:
        client = self._client.select_endpoint(endpoint_index, priority)
        client.purpose = CallPurpose.CALLS
        return client

    async def _send_batch(
        self,
        context: RequestContext,
        requests: Sequence[CallRequest],
        witnesses: Witnesses,
        failure_count: int,
    ) -> list[Answer]:
        timeout = min(2 * context.limits.hedge_delay * 2**failure_count, MAX_TIMEOUT_SECONDS)
        anchor = Anchor(self._requests[-1].block_number, self._requests[-1].block_hash)
        # The probes hold a lock, for which the batches of new blocks wait too.
        client, report = self._select_endpoint(context.permit.endpoint_index, 0), context.report
        caller = self._executor.callers[context.endpoint.url]
        answers = await caller.send_batch(context, client, requests, anchor, timeout, witnesses)
        if is_answered := any(not isinstance(answer, Failure) for answer in answers):
            self._executor.silence_start_times.pop(context.endpoint.url, None)
        if report.outcome not in (Outcome.SUCCESS, *PACING_OUTCOMES):
            # An endpoint without old state, or without this method, still serves logs.
            report.outcome, report.failed_count = Outcome.SUCCESS if is_answered else Outcome.CANCELLED, 0
        return answers

    async def _send_witnessed_batch(
        self, endpoint_index: int, failure_count: int, requests: Sequence[CallRequest], witnesses: Witnesses
    ) -> list[Answer]:
        caller = self._executor.callers[self._client.chain.endpoints[endpoint_index].url]
        call_count = sum(1 + len(witnesses[item]) for item in requests) + caller.extra_call_count
        request = self._client.build_request(requests[0].block_number, requests[-1].block_number, call_count)
        request.endpoint_index = endpoint_index
        with await self._open_exchange(request) as context:
            if context.permit.pause_seconds:
                return [Failure(Outcome.UNAVAILABLE, PAUSE_MESSAGE)] * len(requests)
            return await self._send_batch(context, requests, witnesses, failure_count)

    async def _wait_for_silence(self, url: str, failure_count: int, has_just_answered: bool) -> None:
        """A silent endpoint still gets a second, so that it can return. Each retry doubles the time."""
        start_times = self._executor.silence_start_times
        delay = (MAX_REFUSAL_SECONDS if has_just_answered else 1) * 2 ** min(failure_count, 5)
        start_times.setdefault(url, time.monotonic())
        while delay > 0:
            await asyncio.sleep(delay)
            delay = start_times.setdefault(url, time.monotonic()) + MAX_SILENT_SECONDS - time.monotonic()

    async def _settle_failures(
        self, indexes: list[int], first_endpoint_index: int, failure_count: int
    ) -> None:
        requests, endpoints = [self._requests[index] for index in indexes], self._client.chain.endpoints
        routes = [
            EndpointRoute(
                partial(self._send_witnessed_batch, number, failure_count),
                partial(self._wait_for_silence, endpoint.url, failure_count, number == first_endpoint_index),
            )
            for number, endpoint in enumerate(endpoints)
        ]
        client = self._select_endpoint(first_endpoint_index, self._priority)
        all_answers = await collect_answers(routes, client, requests, self._requests)
        for index in indexes:
            answers = all_answers[self._requests[index]]
            if (output := choose_output(answers)) is not None:
                self._record_output(index, output)
                continue
            failures = {number: item for number, item in enumerate(answers) if isinstance(item, Failure)}
            endpoint_index = first_endpoint_index if first_endpoint_index in failures else min(failures)
            self._record_failure(index, endpoint_index, failures[endpoint_index])
            causes = {endpoints[number].label: item.message for number, item in failures.items()}
            self._attempts[index].causes |= causes

    def _record_output(self, index: int, output: CallOutput) -> None:
        self._outputs[index] = output
        self._attempts.pop(index, None)

    def _record_failure(self, index: int, endpoint_index: int, failure: Failure) -> None:
        attempts = self._attempts.setdefault(index, _Attempts())
        attempts.count += failure.outcome not in PACING_OUTCOMES
        attempts.causes[self._client.chain.endpoints[endpoint_index].label] = failure.message
        bit = 1 << endpoint_index
        # Once all endpoints have failed, they take turns again.
        has_tried_all = (attempts.failed_endpoints | bit) + 1 == 1 << len(self._client.chain.endpoints)
        attempts.failed_endpoints = bit if has_tried_all else attempts.failed_endpoints | bit
        heapq.heappush(self._pending, index)

    def _check_attempts(self, index: int) -> None:
        if (attempts := self._attempts.get(index)) is None:
            return
        is_exhausted = attempts.count >= ATTEMPTS_PER_ENDPOINT * len(self._client.chain.endpoints)
        if time.monotonic() - attempts.start_time < (
            MIN_FAILURE_SECONDS if is_exhausted else MAX_REFUSAL_SECONDS
        ):
            return
        call, request = self._executor.call, self._requests[index]
        causes = "; ".join(f"{label}: {cause}" for label, cause in attempts.causes.items())
        remedy = "If this lasts, add another endpoint to rpc_urls"
        if MISSING_STATE.search(causes) and call.timing != "latest":
            remedy = 'Add an archive endpoint to rpc_urls, or set at = "latest"'
        raise RpcError(
            f"{call.function.inputs.signature} of 0x{request.key[:ADDRESS_SIZE].hex()} has no result "
            f"for block {request.block_number} ({causes}). {remedy}"
        )
