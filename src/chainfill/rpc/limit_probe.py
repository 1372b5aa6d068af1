"""Runs `limit_search` on requests that keep failing, whoever sends them, and reports what it finds."""

import asyncio
import random
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoints.limits import INFERRED_LIMIT_LIFETIME
from chainfill.rpc.endpoints.observations import ProbedLimit
from chainfill.rpc.endpoints.outcomes import Dimension
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.failures import Failure
from chainfill.rpc.limit_search import SMALLEST_SHAPE, Boundary, FailureStreak, RequestShape, search_boundary

FIRST_RETEST_DELAY = 1.0
MAX_RETEST_DELAY = INFERRED_LIMIT_LIFETIME / 2
MAX_OVERSIZED_BLOCKS = 64
MAX_EMPTY_TRIALS = 6
MIN_PACED_BATCH_SIZE = 2
"""A lower rate makes no batch smaller than this, so only a search can end its refusals."""
ACCEPTED_BATCH_SECONDS = 30.0
"""For this long after a batch was accepted, a rate limit's error for one of its size is believed."""

NO_RESPONSE = Failure(Outcome.TIMEOUT, "no response")
_RANGE_OUTCOMES = (Outcome.RANGE_TOO_WIDE, Outcome.TOO_MANY_RESULTS, Outcome.QUERY_TOO_SLOW)
_ADDRESS_TEXT_SIZE = len('"0x",') + 40


@dataclass(frozen=True)
class FailedRequest:
    calls: Sequence[Call]
    call: Call
    """The one that drew `failure`."""
    failure: Failure
    start_time: float
    send: Callable[[Sequence[Call]], Awaitable[CallResult | None]]
    """Sends one batch to the same endpoint under a new permit. Returns its first result if successful."""
    report_limit: Callable[[ProbedLimit], None]
    may_omit_logs: bool

    async def try_shape(self, shape: RequestShape) -> bool:
        """A batch has copies of `call`, since any other call might fail it for a reason of its own."""
        return await self._is_accepted(shape, [resize_call(self.call, shape)] * shape.batch_size)

    async def repeat(self, shape: RequestShape) -> bool:
        others = (call for call in self.calls if call is not self.call)
        return await self._is_accepted(shape, [resize_call(self.call, shape), *others])

    async def _is_accepted(self, shape: RequestShape, calls: Sequence[Call]) -> bool:
        """A backend that omits the logs accepts a query whose right response is too large."""
        for _ in range(
            MAX_EMPTY_TRIALS if self.may_omit_logs and shape.block_count and len(calls) == 1 else 1
        ):
            if (result := await self.send(calls)) is None or result.logs:
                break
        return result is not None


class LimitProbe:
    """One per process and endpoint. It runs one search at a time."""

    def __init__(self, start_task: Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]) -> None:
        self._start_task = start_task
        self._streaks: defaultdict[str, FailureStreak] = defaultdict(FailureStreak)
        """By method."""
        self._accepted_batches: dict[str, tuple[int, float]] = {}
        """By method, the size of the largest recent one, and when that expires."""
        self._search: asyncio.Task[None] | None = None
        self._suspect_signature: int | None = None
        """Of the error under search, once the smallest request has not drawn it."""
        self._retests: dict[Dimension, asyncio.Task[None]] = {}
        self._oversized_blocks: deque[tuple[int, int]] = deque(maxlen=MAX_OVERSIZED_BLOCKS)
        """(error signature, block) as `_list_blocks` names it."""
        self._generator = random.Random(0)

    def is_oversized(self, call: Call, failure: Failure) -> bool:
        """Whether `call` includes a block whose logs alone are known to draw `failure`."""
        return call.method == "eth_getLogs" and any(
            block in _list_blocks(call) and signature == failure.signature
            for signature, block in self._oversized_blocks
        )

    def record_success(self, call: Call, batch_size: int) -> None:
        if streak := self._streaks.get(call.method):
            streak.record_success(measure_shape(call, batch_size))
        if batch_size >= self._get_accepted_batch_size(call.method):
            self._accepted_batches[call.method] = batch_size, time.monotonic() + ACCEPTED_BATCH_SECONDS

    def _get_accepted_batch_size(self, method: str) -> int:
        size, expiry_time = self._accepted_batches.get(method, (0, 0.0))
        return size if time.monotonic() < expiry_time else 0

    def record_failure(self, request: FailedRequest) -> None:
        call, outcome = request.call, request.failure.outcome
        shape = measure_shape(call, len(request.calls))
        if outcome in _RANGE_OUTCOMES and shape.block_count > 1:
            return  # The caller narrows the range. The class is in doubt only once that has not helped.
        if outcome is Outcome.TOO_MANY_RESULTS and "Receipt" in call.method:
            return  # The caller halves the batch. The size of these receipts says nothing about others.
        is_rate_limit = outcome is Outcome.RATE_LIMITED and call.method != "eth_getLogs"
        if is_rate_limit and MIN_PACED_BATCH_SIZE < shape.batch_size <= self._get_accepted_batch_size(
            call.method
        ):
            return  # A token bucket refuses batches first, and a search hides its refusals from the limiter.
        if outcome in (*_RANGE_OUTCOMES, Outcome.TIMEOUT):
            shape = shape._replace(block_count=0)
        if shape == SMALLEST_SHAPE or self._search is not None or self.is_oversized(call, request.failure):
            return
        if self._streaks[call.method].record_failure(shape, request.start_time, time.monotonic()):
            self._search = self._start_task(self._run_search(request, shape))

    def find_search(self, failure: Failure) -> asyncio.Task[None] | None:
        """Return the search that is examining `failure`."""
        return self._search if failure.signature == self._suspect_signature else None

    async def wait_for_search(self) -> None:
        if self._search is not None and self._suspect_signature not in (None, NO_RESPONSE.signature):
            await asyncio.wait([self._search])

    async def _run_search(self, request: FailedRequest, shape: RequestShape) -> None:
        try:
            boundary = await self._find_boundary(request, shape)
        finally:
            self._search = self._suspect_signature = None
        self._streaks[request.call.method].record_search(has_found_limit=boundary is not None)
        if boundary is None:
            return
        dimension, size, refused_shape = boundary
        if dimension is Dimension.BLOCK_COUNT and size == 0:
            block = _list_blocks(request.call)[refused_shape.block_offset]
            self._oversized_blocks.append((request.failure.signature, block))
            return
        request.report_limit(ProbedLimit(dimension, size, request.failure.signature, request.failure.outcome))
        if dimension in self._retests:
            self._retests[dimension].cancel()
        self._retests[dimension] = self._start_task(_retest_limit(request, boundary))

    async def _find_boundary(self, request: FailedRequest, shape: RequestShape) -> Boundary | None:
        if not await request.try_shape(SMALLEST_SHAPE) or await request.repeat(shape):
            return None
        self._suspect_signature = request.failure.signature
        search = search_boundary(shape, self._generator)
        try:
            shape = next(search)
            while True:
                shape = search.send(await request.try_shape(shape))
        except StopIteration as stop:
            boundary: Boundary | None = stop.value
            return boundary


async def _retest_limit(request: FailedRequest, boundary: Boundary) -> None:
    """Renew the limit, which the pool would let expire, until the endpoint accepts the refused shape."""
    delay, is_accepted, failure = FIRST_RETEST_DELAY, False, request.failure
    while not is_accepted:
        await asyncio.sleep(delay)
        delay = min(2 * delay, MAX_RETEST_DELAY)
        is_accepted = await request.try_shape(boundary.refused_shape)
        size = None if is_accepted else boundary.accepted_size
        request.report_limit(ProbedLimit(boundary.dimension, size, failure.signature, failure.outcome))


def measure_shape(call: Call, batch_size: int) -> RequestShape:
    if call.method != "eth_getLogs":
        return RequestShape(batch_size)
    [query] = call.params
    return RequestShape(
        batch_size,
        len(_list_blocks(call)),
        max(1, len(msgspec.json.encode(query.get("address"))) // _ADDRESS_TEXT_SIZE),
        max(len(values or ()) for values in query["topics"]) if "topics" in query else 1,
        int("address" not in query),
    )


def resize_call(call: Call, shape: RequestShape) -> Call:
    """Return `call` reduced to at most `shape`."""
    if call.method != "eth_getLogs":
        return call
    query, own_shape = dict(call.params[0]), measure_shape(call, 1)
    if "toBlock" in query:
        first_block = int(query["fromBlock"], 16) + shape.block_offset
        block_count = min(max(1, shape.block_count), own_shape.block_count)
        query |= {"fromBlock": hex(first_block), "toBlock": hex(first_block + block_count - 1)}
    if shape.block_count == 0:
        # Values that match no log separate a limit on the filter from one on the results.
        query["topics"] = [
            values and _generate_unused_values(min(shape.topic_count, len(values)), 32)
            for values in query.get("topics", [[""]])
        ]
        if not (shape.is_topic_scan and own_shape.is_topic_scan):
            query["address"] = _generate_unused_values(min(shape.address_count, own_shape.address_count), 20)
    return Call(call.method, (query,))


def _list_blocks(call: Call) -> range:
    """A block hash counts as a number."""
    [query] = call.params
    first_block, last_block = (
        int(query.get(key) or query["blockHash"], 16) for key in ("fromBlock", "toBlock")
    )
    return range(first_block, last_block + 1)


def _generate_unused_values(count: int, byte_count: int) -> list[str]:
    return [f"0x{'a5' * (byte_count - 4)}{index:08x}" for index in range(count)]
