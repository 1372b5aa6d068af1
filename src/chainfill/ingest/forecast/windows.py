"""Finds an endpoint's caps, and reads windows of logs that stand for equal parts of a block range."""

import contextlib
import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

import numpy as np

from chainfill.ingest.forecast.sampler import CallBudgetError, Sampler
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import CallResult
from chainfill.rpc.endpoints.limits import MAX_RESULTS, is_round_count
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import drop_unrequested_logs
from chainfill.storage.blob_store import gather_or_cancel

CONCURRENT_WINDOW_COUNT = 4
WINDOW_LOG_COUNT = 5_000
WINDOW_FILL = 0.4
"""Of the result cap. A refused window costs a call, and makes bursts count for too little."""
SHRINKAGE = 5
MIN_CUT_COUNT = 3
CAP_PRECISION = 1.15
UNUSED_TOPIC = b"\xfe" * 32
ADDRESS_LIST_LENGTHS = (EndpointLimits().max_addresses, 1_000, 500, 100, 10, 1)

SummaryT = TypeVar("SummaryT")


@dataclass
class Caps:
    max_range: int | None = None
    max_results: int | None = None
    """None until a response has been refused or cut."""
    uncapped_range: int = 0
    max_addresses: int = ADDRESS_LIST_LENGTHS[0]
    requires_address: bool = False


class Window(NamedTuple):
    stratum: range
    blocks: range
    """The part of `stratum` that was read."""

    @property
    def scale(self) -> float:
        return len(self.stratum) / len(self.blocks)


def _build_unused_filter(address_count: int) -> LogFilter:
    addresses = np.frombuffer(bytearray(random.Random(0).randbytes(20 * address_count)), np.uint8)
    return LogFilter((UNUSED_TOPIC,), addresses.reshape(-1, 20) if address_count else None)


class WindowSampler:
    def __init__(self, sampler: Sampler, generator: random.Random) -> None:
        self.caps = Caps()
        self._sampler = sampler
        self._generator = generator
        self._max_log_count = 0
        self._cut_ends: set[int] = set()
        """The last blocks of the responses with that count, if it is round."""
        self._has_refusal = False

    async def _query(self, log_filter: LogFilter, blocks: range) -> CallResult:
        return await self._sampler.call(log_filter.build_range_call(blocks[0], blocks[-1]))

    async def find_request_caps(self, blocks: range) -> None:
        """No log matches these filters, so only the request itself can be the cause of a refusal."""
        caps, length_index = self.caps, 0
        if (await self._query(_build_unused_filter(0), blocks[-1:])).failure is not None:
            caps.requires_address = True
        while failure := (await self._query(_build_unused_filter(caps.max_addresses), blocks[-1:])).failure:
            if caps.max_addresses == 1:
                raise self._sampler.build_error(f"eth_getLogs fails: {failure.message}")
            length_index += 1
            stated_count = failure.stated_limit if failure.outcome is Outcome.TOO_MANY_ADDRESSES else None
            is_usable = stated_count is not None and stated_count < caps.max_addresses and length_index == 1
            caps.max_addresses = (is_usable and stated_count) or min(
                ADDRESS_LIST_LENGTHS[min(length_index, len(ADDRESS_LIST_LENGTHS) - 1)], caps.max_addresses
            )
        accepted, refused, width = 1, len(blocks) + 1, len(blocks)
        while refused > max(accepted + 1, CAP_PRECISION * accepted) or width == len(blocks) > accepted:
            if (failure := (await self._query(_build_unused_filter(1), blocks[-width:])).failure) is None:
                accepted = width
            elif (
                failure.outcome is Outcome.RANGE_TOO_WIDE and accepted <= (failure.stated_limit or 0) <= width
            ):
                caps.max_range = failure.stated_limit
                return
            elif failure.outcome is Outcome.PRUNED:
                raise self._sampler.build_error(
                    f"it lacks the logs of block {blocks[-width]}: {failure.message}"
                )
            else:
                refused = width
            width = max(accepted + 1, round(math.sqrt(accepted * refused)))
        caps.max_range = accepted if accepted < len(blocks) else None

    async def try_window(self, log_filter: LogFilter, blocks: range) -> tuple[range, LogBatch] | None:
        """Return the complete blocks of the response and their logs, or None if it is refused."""
        result = await self._query(log_filter, blocks)
        if (failure := result.failure) is not None:
            if failure.outcome is Outcome.PRUNED:
                raise self._sampler.build_error(f"it lacks the logs of block {blocks[0]}: {failure.message}")
            self._has_refusal = True
            if failure.outcome is Outcome.TOO_MANY_RESULTS and failure.stated_limit:
                self.caps.max_results, self.caps.uncapped_range = failure.stated_limit, failure.uncapped_range
            return None
        received = result.logs or LogBatch.empty()
        logs = drop_unrequested_logs(received, log_filter, blocks[0], blocks[-1])
        logs = logs.take(logs.block_number.argsort(kind="stable"))
        if len(received) > self._max_log_count:
            self._cut_ends.clear()
        if logs and is_round_count(len(received)) and len(received) >= self._max_log_count:
            # It may be cut without an error.
            self._cut_ends.add(last_block := int(logs.block_number[-1]))
            if len(self._cut_ends) >= MIN_CUT_COUNT:
                self.caps.max_results = len(received)
            blocks = range(blocks.start, max(blocks.start + 1, last_block))
        self._max_log_count = max(self._max_log_count, len(received))
        return blocks, logs.slice_blocks(blocks[0], blocks[-1])

    async def search_result_cap(
        self, log_filter: LogFilter, blocks: range, width: int, call_count: int
    ) -> None:
        """Widen a window of `width` at the end of `blocks` until it is refused, or its response is huge."""
        max_width, refused = min(len(blocks), self.caps.max_range or len(blocks)), math.inf
        for _ in range(call_count):
            if self.caps.max_results or self._max_log_count >= MAX_RESULTS / 2:
                break
            if width >= max_width or refused <= CAP_PRECISION * width:
                break
            wider = math.ceil(min(max_width, 3 * width, math.sqrt(width * refused)))
            with contextlib.suppress(CallBudgetError):
                if await self.try_window(log_filter, blocks[-wider:]) is None:
                    refused = wider
                else:
                    width = wider

    def infer_result_cap(self) -> None:
        """Where no refusal has stated the cap, the largest response stands for it."""
        if self._has_refusal and not self.caps.max_results and self._max_log_count:
            self.caps.max_results = self._max_log_count

    async def sample_strata(
        self,
        log_filter: LogFilter,
        blocks: range,
        stratum_count: int,
        summarize_logs: Callable[[LogBatch], SummaryT],
    ) -> list[tuple[Window, SummaryT]]:
        """Read a random window in each of equal parts of `blocks`. Fewer if the calls run out."""
        stratum_count = min(stratum_count, len(blocks))
        edges = [blocks.start + len(blocks) * index // stratum_count for index in range(stratum_count + 1)]
        strata = [range(*bounds) for bounds in itertools.pairwise(edges)]
        results: dict[int, tuple[Window, SummaryT]] = {}
        densities: dict[int, float] = {}
        # In this order the windows are spread evenly at any time, and each has a neighbour to be sized from.
        order = sorted(range(stratum_count), key=lambda index: f"{index:016b}"[::-1])

        def choose_width(index: int) -> int:
            neighbours = sorted(densities, key=lambda other: (abs(other - index), other))[:3]
            density = max((densities[other] for other in neighbours), default=1e-12)
            guessed_cap = 3 * self._max_log_count if self._has_refusal else 0
            log_count = min(
                WINDOW_LOG_COUNT, WINDOW_FILL * (self.caps.max_results or guessed_cap or math.inf)
            )
            return math.ceil(min(len(strata[index]), self.caps.max_range or math.inf, log_count / density))

        for start in range(0, stratum_count, CONCURRENT_WINDOW_COUNT):
            indexes = order[start : start + CONCURRENT_WINDOW_COUNT]
            windows = await gather_or_cancel(
                [
                    self._read_window(
                        log_filter, strata[index], choose_width(index), self._generator.random()
                    )
                    for index in indexes
                ]
            )
            for index, window in zip(indexes, windows, strict=True):
                if window is not None:
                    read_blocks, logs = window
                    densities[index] = (len(logs) + 1) / len(read_blocks)
                    results[index] = Window(strata[index], read_blocks), summarize_logs(logs)
        if not results:
            raise self._sampler.build_error("it has refused every sample of the sources' logs")
        # A window also stands for the strata after it that have none.
        indexes = sorted(results)
        bounds = [blocks.start, *(edges[index] for index in indexes[1:]), blocks.stop]
        return [
            (results[index][0]._replace(stratum=range(*pair)), results[index][1])
            for index, pair in zip(indexes, itertools.pairwise(bounds), strict=True)
        ]

    async def _read_window(
        self, log_filter: LogFilter, stratum: range, width: int, position: float
    ) -> tuple[range, LogBatch] | None:
        """`position` is from 0 to 1. Return None if a single block is refused, or the calls have run out."""
        with contextlib.suppress(CallBudgetError):
            while True:
                first_block = stratum.start + int(position * (len(stratum) - width + 1))
                window = await self.try_window(log_filter, range(first_block, first_block + width))
                if window is not None or width == 1:
                    return window
                width = math.ceil(width / SHRINKAGE)
        return None
