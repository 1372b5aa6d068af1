"""Sends each part of a read to its best holder, and to the next one if that fails or is slow."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Generic, TypeVar

from chainfill.query.holders.directory import Holder
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.fairness.errors import OverloadedError

HEDGE_LATENCY_FACTOR = 3
HEDGE_BACKOFF_FACTOR = 4
"""When the next holder is slow too, the cause is load, which further requests only raise."""
MIN_DOWNLOAD_DELAY_SECONDS = 1.0
"""After the last holder was asked. A local read costs the same nodes many times the bytes."""
LATENCY_SAMPLE_WEIGHT = 0.05
HEDGES_PER_READ = 0.1
HEDGES_PER_SECOND = 20.0
"""Further ones, so that a paused holder is overtaken even if no read begins."""
MAX_SAVED_HEDGES = 100.0
FALLBACK_COST = 10.0
"""In hedges. A download, or a scan in place of a lookup by key, takes many requests."""
BUDGET_POLL_SECONDS = 0.05

Result = TypeVar("Result")


class HolderError(ChainfillError):
    """A holder cannot be reached, or cannot read a segment. Another one may be able to."""


class HedgeDelay:
    """Follows the latency per unit of work, so that a busy cluster does not add hedges to its load."""

    def __init__(self, min_seconds: float, unit_seconds: float) -> None:
        self._min_seconds = min_seconds
        self._unit_seconds = unit_seconds

    def get_seconds(self, unit_count: float) -> float:
        return self._min_seconds + HEDGE_LATENCY_FACTOR * self._unit_seconds * unit_count

    def record_latency(self, unit_count: float, seconds: float) -> None:
        self._unit_seconds += LATENCY_SAMPLE_WEIGHT * (seconds / unit_count - self._unit_seconds)


class HedgeBudget:
    """A token bucket for the requests that a delay causes. When all holders are slow, those only add load."""

    def __init__(self) -> None:
        self._balance, self._update_time = MAX_SAVED_HEDGES, time.monotonic()

    def record_read(self) -> None:
        self._balance += HEDGES_PER_READ

    def try_spend(self, cost: float) -> bool:
        """The balance may become negative, so that cheap hedges do not starve a costly one."""
        now = time.monotonic()
        self._balance = min(self._balance + HEDGES_PER_SECOND * (now - self._update_time), MAX_SAVED_HEDGES)
        self._update_time = now
        if is_allowed := self._balance > 0:
            self._balance -= cost
        return is_allowed


class Scatter(Generic[Result]):
    """Parts are named by their index in `holder_lists`. One that has no holder left is read locally.

    The local read goes through the object store, which finds any copy that exists. So only its errors
    are final, and a result never lacks a part.
    """

    def __init__(
        self,
        holder_lists: Sequence[list[Holder]],
        send_request: Callable[[Holder, list[int]], asyncio.Future[Result]],
        read_locally: Callable[[list[int]], Awaitable[Result]],
        record_failure: Callable[[Holder], None] = Holder.record_failure,
        budget: HedgeBudget | None = None,
    ) -> None:
        """This consumes the lists. The callbacks get ascending indexes.

        `budget` limits only what follows a delay. After a failure there is no request left to wait for.
        """
        self._budget = budget
        self._holder_lists = holder_lists
        self._send_request = send_request
        self._read_locally = read_locally
        self._record_failure = record_failure
        self._missing_parts = set(range(len(holder_lists)))
        self._overloaded_parts: set[int] = set()
        self._requests: dict[asyncio.Future[Result], tuple[Holder, list[int]]] = {}
        self._results: list[Result] = []

    async def gather_results(
        self, delay: HedgeDelay, unit_count: float, is_receiving: Callable[[], bool] = lambda: False
    ) -> list[Result]:
        """Return results that cover every part. After a hedge, two may cover the same one.

        While `is_receiving` tells that a result is arriving, a hedge would only compete with it.
        """
        start_time, interval = time.monotonic(), delay.get_seconds(unit_count)
        hedge_time = start_time + interval
        overdue: set[asyncio.Future[Result]] = set()
        if self._budget is not None:
            self._budget.record_read()
        try:
            await self._dispatch_parts(range(len(self._holder_lists)))
            while self._missing_parts:
                finished, pending = await asyncio.wait(
                    self._requests,
                    timeout=hedge_time - time.monotonic(),
                    return_when=asyncio.FIRST_COMPLETED if overdue else asyncio.FIRST_EXCEPTION,
                )
                retried_parts = {part for request in finished for part in self._collect_result(request)}
                if not finished and is_receiving():
                    hedge_time = time.monotonic() + interval
                elif not finished and not self._try_pay_for_hedge():
                    hedge_time = time.monotonic() + BUDGET_POLL_SECONDS
                elif not finished:
                    interval *= HEDGE_BACKOFF_FACTOR
                    if any(len(self._holder_lists[part]) == 1 for part in self._missing_parts):
                        interval = max(interval, MIN_DOWNLOAD_DELAY_SECONDS)
                    hedge_time, overdue, retried_parts = (
                        time.monotonic() + interval,
                        pending,
                        self._missing_parts,
                    )
                await self._dispatch_parts(sorted(retried_parts & self._missing_parts))
            for request in overdue.intersection(self._requests):
                self._record_failure(self._requests[request][0])
            delay.record_latency(unit_count, time.monotonic() - start_time)
            return self._results
        finally:
            for request in self._requests:
                if not request.cancel():
                    request.exception()  # Or asyncio would log it.

    def _try_pay_for_hedge(self) -> bool:
        targets = {next(iter(self._holder_lists[part]), None) for part in self._missing_parts}
        cost = sum(FALLBACK_COST if holder is None else 1 for holder in targets)
        return self._budget is None or self._budget.try_spend(cost)

    async def _dispatch_parts(self, parts: Iterable[int]) -> None:
        groups: dict[Holder | None, list[int]] = defaultdict(list)
        for part in parts:
            holders = self._holder_lists[part]
            groups[holders.pop(0) if holders else None].append(part)
        for holder, group in groups.items():
            if holder is not None:
                self._requests[self._send_request(holder, group)] = holder, group
        if local_parts := groups.get(None):
            if not self._overloaded_parts.isdisjoint(local_parts):
                raise OverloadedError
            self._results.append(await self._read_locally(local_parts))
            self._missing_parts.difference_update(local_parts)

    def _collect_result(self, request: asyncio.Future[Result]) -> list[int]:
        """Return the parts of a request that has failed."""
        holder, parts = self._requests.pop(request)
        try:
            result = request.result()
        except OverloadedError:
            if not self._overloaded_parts.isdisjoint(parts):
                raise
            self._overloaded_parts.update(parts)
            return parts
        except HolderError:
            self._record_failure(holder)
            return parts
        if not self._missing_parts.isdisjoint(parts):
            self._results.append(result)
            self._missing_parts.difference_update(parts)
        return []
