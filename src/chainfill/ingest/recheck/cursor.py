"""Plans the range queries of one filter from the stored logs, and judges the responses. No I/O and no clock.

Rules:

- The stored counts are exact, so responses are nearly full and do not overlap.
- A response that equals the stored logs vouches for its blocks, unless its count may be a hidden cap that
  has cut the backfill's response in the same way.
- A response that lacks stored logs is repeated in other ranges. Only a block that keeps lacking them when it
  is requested alone is a suspect. A block with a log that is not stored is a suspect at once.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

from chainfill.metastore.coverage import BlockSet
from chainfill.rpc.endpoints.limits import MAX_RESULTS
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.validation import MIN_HIDDEN_CAP, is_suspicious_count
from chainfill.verification.comparison import LogHashes, compare_hashes

EXCESS_MARGIN = 1.15
EXCESS_SMOOTHING = 0.5
TRIAL_FILL = 0.5
"""Of the first response, while the density of other logs is unknown."""
WIDTH_GROWTH = 1.25
BLOCK_ATTEMPTS = 3

BlockRange = tuple[int, int]


class Judgement(NamedTuple):
    extra_blocks: Sequence[int] = ()
    """The response has logs of them that are not stored."""
    unconfirmed_block: int | None = None
    """No query returns its stored logs."""


class RecheckCursor:
    def __init__(self, stored: LogHashes, blocks: BlockRange, excess_density: float | None) -> None:
        self.excess_density = excess_density
        """Other logs per block. None until it has been measured."""
        self.log_blocks = stored.block_number
        self._stored = stored
        self._refused_width: int | None = None
        """Of the last query that failed."""
        self._blocks = blocks
        self._unsent = BlockSet([blocks])
        self._finished = BlockSet()
        self._probed_blocks: dict[int, int] = {}
        """The failed attempts of each block that has to be requested alone."""
        self._forced_ends: dict[int, int] = {}
        """By first block, of the queries that must be narrower than the last one from there."""
        self._max_width = math.inf
        self._failure_count = 0
        self._hidden_cap = math.inf
        self._short_count = -1
        """Of the last response that lacked stored logs."""

    @property
    def next_block(self) -> int:
        """The lowest block that is not finished."""
        return self._finished.find_first_missing(self._blocks[0])

    @property
    def first_unsent_block(self) -> int:
        return self._unsent.find_first_present(0)

    @property
    def has_unsent_blocks(self) -> bool:
        return len(self._unsent) > 0

    def is_finished(self, query: BlockRange) -> bool:
        return not self._finished.list_gaps(*query)

    def count_unfinished_logs(self) -> int:
        return self._count_logs(self.next_block, self._blocks[1])

    def estimate_excess_density(self, limits: EndpointLimits) -> float | None:
        """A filter that is refused again and again at its first use may well have too many other logs."""
        if self.excess_density is None and self._failure_count > 1 and self._refused_width:
            return limits.max_results / self._refused_width
        return self.excess_density

    def take_query(self, limits: EndpointLimits) -> BlockRange:
        first_block, last_block = next(iter(self._unsent))
        if probed := [number for number in self._probed_blocks if self._unsent.overlaps(number, number)]:
            query = probed[0], probed[0]
        else:
            last_block = min(last_block, self._forced_ends.pop(first_block, last_block))
            query = first_block, self._choose_end(first_block, last_block, limits)
        self._unsent.remove(*query)
        return query

    def return_query(self, query: BlockRange) -> None:
        """The query was not answered, for a reason that has nothing to do with its blocks."""
        self._unsent.add(*query)

    def record_failure(self, query: BlockRange) -> Judgement:
        """Whatever the error says, a narrower query may succeed."""
        first_block, last_block = query
        if first_block == last_block:
            return self._retry_block(first_block)
        self._failure_count, self._refused_width = self._failure_count + 1, last_block - first_block + 1
        width = (last_block - first_block + 1) >> self._failure_count
        self._max_width = min(self._max_width, max(1, width))
        self._unsent.add(*query)
        return Judgement()

    def record_response(
        self, query: BlockRange, fetched: LogHashes, log_count: int, limits: EndpointLimits
    ) -> Judgement:
        """`fetched` has the sources' logs among the `log_count` of the response."""
        first_block, last_block = query
        lacking, extra = compare_hashes(self._stored.slice_blocks(*query), fetched)
        lacking = sorted(set(lacking) - set(extra))
        if first_block == last_block and lacking:
            return self._retry_block(first_block)
        self._record_excess(query, log_count)
        if first_block < last_block and self._may_be_cap(log_count, limits):
            self._hidden_cap = min(self._hidden_cap, log_count if lacking else math.inf)
            self._forced_ends[first_block] = (first_block + last_block) // 2
            self._unsent.add(*query)
        elif lacking:
            if log_count == self._short_count >= MIN_HIDDEN_CAP:
                self._hidden_cap = log_count
            self._short_count, self._probed_blocks[lacking[0]] = log_count, 0
            self.record_failure(query)
        else:
            self._finished.add(*query)
            if self._probed_blocks.pop(first_block, None) is None:
                self._failure_count = 0
                self._max_width = self._max_width * WIDTH_GROWTH + 1
        for number in extra:
            self._unsent.remove(number, number)
            self._finished.add(number, number)
        return Judgement(extra)

    def _retry_block(self, number: int) -> Judgement:
        self._probed_blocks[number] = self._probed_blocks.get(number, 0) + 1
        if self._probed_blocks[number] < BLOCK_ATTEMPTS:
            self._unsent.add(number, number)
            return Judgement()
        del self._probed_blocks[number]
        self._finished.add(number, number)
        self._max_width, self._failure_count = math.inf, 0  # This block explains the earlier failures.
        return Judgement(unconfirmed_block=number)

    def _record_excess(self, query: BlockRange, log_count: int) -> None:
        excess_count, width = max(0, log_count - self._count_logs(*query)), query[1] - query[0] + 1
        if width > 1 or self.excess_density is None:
            previous = excess_count / width if self.excess_density is None else self.excess_density
            self.excess_density = previous + EXCESS_SMOOTHING * (excess_count / width - previous)

    def _may_be_cap(self, log_count: int, limits: EndpointLimits) -> bool:
        return log_count >= MIN_HIDDEN_CAP and (
            log_count in (limits.max_log_count, self._hidden_cap) or is_suspicious_count(log_count, limits)
        )

    def _count_logs(self, first_block: int, last_block: int) -> int:
        start, stop = self.log_blocks.searchsorted((first_block, last_block + 1))
        return int(stop - start)

    def _choose_end(self, first_block: int, last_block: int, limits: EndpointLimits) -> int:
        def find_end(capacity: float, max_width: float) -> int:
            """Return the last block of the widest query that stays below `capacity`."""
            density = EXCESS_MARGIN * (self.excess_density or 0.0)
            ends = range(first_block, first_block + int(min(last_block - first_block + 1, max_width)))
            index = bisect_left(
                ends,
                capacity * (TRIAL_FILL if self.excess_density is None else 1),
                key=lambda end: self._count_logs(first_block, end) + density * (end - first_block + 1),
            )
            return first_block + max(0, index - 1)

        max_width = min(self._max_width, limits.max_range or math.inf)
        if (
            limits.max_range
            and first_block == self._blocks[0]
            and last_block - first_block >= limits.max_range
        ):
            # The partial range comes first, so that all others have other boundaries than the backfill's.
            max_width = min(max_width, (last_block - first_block + 1) % limits.max_range or max_width / 2)
        cap = min(self._hidden_cap, limits.truncation_count or math.inf)
        end = max(
            find_end(min(cap, limits.max_results), max_width),
            find_end(min(cap, MAX_RESULTS), min(max_width, limits.uncapped_range)),
        )
        if (first_block, end) == self._blocks and self._count_logs(first_block, end) >= MIN_HIDDEN_CAP:
            end = max(first_block, int(self.log_blocks[len(self.log_blocks) // 2]) - 1)
        while end > first_block and self._may_be_cap(count := self._count_logs(first_block, end), limits):
            end = max(first_block, int(self.log_blocks[self._count_logs(0, first_block - 1) + count - 1]) - 1)
        return end
