"""Finds the accepted responses whose log count may still equal a hidden cap. No I/O and no clock.

A cap may begin at any time, so an earlier response with more logs says nothing about a later one. Before its
blocks are saved, a response therefore needs one of these:

- A response of its endpoint that was requested after it had arrived, and has more logs.
- A repetition without its last block with logs, which a cap would fill up with the logs that it had dropped.

A cap that has risen or ended, or that only some backends have, passes the first test. It shows as a count
that is far more frequent than its neighbours, so such a count needs a repetition too. So does the count of
a response that has lacked known logs, also in the recent responses whose blocks are already saved.

See journal/caps-that-begin-late.md.
"""

import math
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.ingest.sources.get_logs.range_response import RangeResponse
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import MAX_UNREQUESTED_LOG_COUNT

REPEATED_TIE_COUNT = 3
"""Of the responses with one count. Most of those that have a cap's count are cut."""
NEIGHBOUR_SHARE, MIN_NEIGHBOUR_DISTANCE = 0.05, 2
MAX_TIE_PROBABILITY = 0.005
MAX_RESPONSE_COUNT = 512
"""The frequencies then start anew, so that a long history does not hide a new cap."""
MAX_RECENT_LOG_COUNT = 2**19
"""In the excerpts that a `CountHistory` retains, at 8 bytes each."""
MIN_CUT_COUNT = 32
"""Smaller counts tie by chance, and are no plausible cap."""


class AcceptedResponse(NamedTuple):
    endpoint_index: int
    log_filter: LogFilter
    blocks: range
    """From its first block with logs to before its last one, which only another response proves."""
    log_count: int
    raw_log_count: int
    arrival_time: float


class Excerpt(NamedTuple):
    """The blocks of one proven range that rest on `response`."""

    response: AcceptedResponse
    blocks: range
    log_blocks: NDArray[np.int64]
    """The block number of each known log."""

    def find_unknown_block(self, log_blocks: NDArray[np.int64]) -> int | None:
        """Return a block in which the sorted `log_blocks` have more logs than are known."""
        numbers, counts = np.unique(log_blocks, return_counts=True)
        known_counts = self.log_blocks.searchsorted(numbers, "right") - self.log_blocks.searchsorted(numbers)
        return next(iter(numbers[counts > known_counts].tolist()), None)

    def split(self) -> list["Excerpt"]:
        """Return two excerpts with about half of the logs each, or none for a single block."""
        if len(self.blocks) < 2 or not len(self.log_blocks):
            return []
        number = max(self.log_blocks.item(len(self.log_blocks) // 2), self.blocks.start + 1)
        row = self.log_blocks.searchsorted(number)
        return [
            Excerpt(self.response, range(self.blocks.start, number), self.log_blocks[:row]),
            Excerpt(self.response, range(number, self.blocks.stop), self.log_blocks[row:]),
        ]


class _Count(NamedTuple):
    endpoint_index: int
    log_count: int


class CountHistory:
    """The log counts of one endpoint, in all tasks of a worker."""

    def __init__(self) -> None:
        self.frequent_counts: set[int] = set()
        """No response with one of these has been repeated since it has become frequent."""
        self.suspect_excerpts: list[Excerpt] = []
        """Of responses with as many logs as an incomplete one. Any task repeats them."""
        self._recent_excerpts: deque[Excerpt] = deque()
        self._recent_log_count = 0
        self._frequencies: Counter[int] = Counter()
        self._checked_frequencies: Counter[int] = Counter()
        self._response_count = 0
        self._maxima: list[tuple[float, int]] = []
        """The request times and the counts that no later request's count reaches. So the counts fall."""

    def get_max_count(self, start_time: float) -> int:
        """Return the largest count among the responses that were requested from `start_time` on."""
        index = bisect_left(self._maxima, (start_time, 0))
        return self._maxima[index][1] if index < len(self._maxima) else 0

    def record_response(self, log_count: int, request_time: float, limits: EndpointLimits) -> None:
        # Added logs may not count against a cap.
        log_count -= MAX_UNREQUESTED_LOG_COUNT * limits.has_sent_unrequested_logs
        if log_count > self.get_max_count(request_time):
            kept = (entry for entry in self._maxima if entry[0] > request_time or entry[1] > log_count)
            self._maxima = sorted([*kept, (request_time, log_count)])

    def record_accepted_count(self, count: int) -> None:
        self._response_count += 1
        if self._response_count % MAX_RESPONSE_COUNT == 0:
            self._frequencies, self._checked_frequencies = Counter(), Counter()
        self._frequencies[count] += 1
        if (tie_count := self._frequencies[count] - 1) < max(1, 2 * self._checked_frequencies[count]):
            return
        distances = MIN_NEIGHBOUR_DISTANCE, max(MIN_NEIGHBOUR_DISTANCE, int(NEIGHBOUR_SHARE * count))
        mean = max(
            (
                sum(self._frequencies[other] for other in range(count - distance, count + distance + 1))
                - tie_count
                - 1
            )
            / (2 * distance)
            for distance in distances
        )
        mean += 1 / (2 * distances[1])
        poisson_probability = math.exp(tie_count * math.log(mean) - mean - math.lgamma(tie_count + 1))
        if tie_count > mean and poisson_probability < MAX_TIE_PROBABILITY:
            self.frequent_counts.add(count)

    def record_repetition(self, count: int) -> None:
        self.frequent_counts.discard(count)
        self._checked_frequencies[count] = self._frequencies[count]

    def record_excerpt(self, excerpt: Excerpt) -> None:
        if excerpt.response.log_count < MIN_CUT_COUNT:
            return
        self._recent_excerpts.append(excerpt)
        self._recent_log_count += len(excerpt.log_blocks)
        while (
            self._recent_log_count > MAX_RECENT_LOG_COUNT or len(self._recent_excerpts) > MAX_RESPONSE_COUNT
        ):
            self._recent_log_count -= len(self._recent_excerpts.popleft().log_blocks)

    def record_incomplete_response(self, count: int) -> None:
        """A response with `count` logs has lacked known ones, and no known cap explains that."""
        ties = [item for item in self._recent_excerpts if item.response.log_count == count]
        self.suspect_excerpts += sorted(ties, key=lambda item: len(item.blocks))[-REPEATED_TIE_COUNT:]
        self._recent_excerpts = deque(
            item for item in self._recent_excerpts if item.response.log_count != count
        )
        self._recent_log_count -= sum(len(item.log_blocks) for item in ties)

    def clear_excerpts(self) -> None:
        """All blocks of the endpoint are fetched again."""
        self.suspect_excerpts, self._recent_excerpts, self._recent_log_count = [], deque(), 0


class CountLedger:
    """Belongs to one task."""

    def __init__(self, histories: Sequence[CountHistory]) -> None:
        self.histories = histories
        """By endpoint index."""
        self._excerpts: list[Excerpt] = []
        """Those that are not confirmed."""
        self._repetition_counts: Counter[_Count] = Counter()
        """Since the last confirmation."""

    def add_response(
        self, response: RangeResponse, endpoint_index: int, log_filter: LogFilter, now: float
    ) -> AcceptedResponse:
        blocks, log_count = range(response.blocks.item(0), response.blocks.item(-1)), len(response.blocks)
        accepted = AcceptedResponse(
            endpoint_index, log_filter, blocks, log_count, response.raw_log_count, now
        )
        self.histories[endpoint_index].record_accepted_count(log_count)
        return accepted

    def add_range(
        self, responses: Iterable[AcceptedResponse], blocks: range, log_blocks: NDArray[np.int64]
    ) -> None:
        """`log_blocks` are of the logs that the proof has accepted for `blocks`."""
        for response in responses:
            if shared := range(
                max(blocks.start, response.blocks.start), min(blocks.stop, response.blocks.stop)
            ):
                start, stop = log_blocks.searchsorted((shared.start, shared.stop)).tolist()
                self._excerpts.append(excerpt := Excerpt(response, shared, log_blocks[start:stop].copy()))
                self.histories[response.endpoint_index].record_excerpt(excerpt)

    def pop_suspect_excerpt(self) -> Excerpt | None:
        """It may be of an earlier task, whose config had the endpoint at another index."""
        for index, history in enumerate(self.histories):
            if history.suspect_excerpts:
                excerpt = history.suspect_excerpts.pop()
                return excerpt._replace(response=excerpt.response._replace(endpoint_index=index))
        return None

    def choose_excerpt(self, last_block: int, limits: Mapping[int, EndpointLimits]) -> Excerpt | None:
        """Return the next one to repeat before the blocks through `last_block` are saved."""
        unexceeded = [item for item in reversed(self._excerpts) if not self._is_exceeded(item.response)]
        if indexes := {
            item.response.endpoint_index for item in unexceeded if item.blocks.start <= last_block
        }:
            # The repetition of the largest one exceeds most others, also those of the next records.
            candidates = (item for item in unexceeded if item.response.endpoint_index in indexes)
            return max(candidates, key=lambda item: (item.response.raw_log_count, len(item.log_blocks)))
        due = (item for item in self._excerpts if item.blocks.start <= last_block)
        return next((item for item in due if self._is_cap_like(item.response, limits)), None)

    def record_repetition(self, excerpt: Excerpt) -> None:
        """The repetition has shown the known logs of `excerpt`, and no others."""
        key = _get_key(excerpt.response)
        self.histories[key.endpoint_index].record_repetition(key.log_count)
        self._repetition_counts[key] += 1
        is_constant = self._repetition_counts[key] >= REPEATED_TIE_COUNT
        self._excerpts = [
            item
            for item in self._excerpts
            if item is not excerpt and not (is_constant and _get_key(item.response) == key)
        ]

    def record_confirmation(self, last_block: int) -> None:
        self._excerpts = [item for item in self._excerpts if item.blocks.start > last_block]
        self._repetition_counts.clear()

    def _is_exceeded(self, response: AcceptedResponse) -> bool:
        return (
            self.histories[response.endpoint_index].get_max_count(response.arrival_time)
            > response.raw_log_count
        )

    def _is_cap_like(self, response: AcceptedResponse, limits: Mapping[int, EndpointLimits]) -> bool:
        index, count = _get_key(response)
        return count == limits[index].truncation_count or count in self.histories[index].frequent_counts


def _get_key(response: AcceptedResponse) -> _Count:
    return _Count(response.endpoint_index, response.log_count)
