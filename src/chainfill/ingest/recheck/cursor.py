"""Plans the range queries of one filter from the stored logs, and judges the responses. No I/O and no clock.

Rules:

- The stored counts are exact, so responses are nearly full and do not overlap.
- A response that equals the stored logs vouches for its blocks, unless its count may be a hidden cap that
  has cut the backfill's response in the same way.
- A response may be cut at a shard boundary, or come from a backend that lags. So the blocks that one query
  can hold together with the next stored log are requested with it. Other empty blocks at the end of a query
  need evidence that the endpoint has them, which the caller provides.
- Only a query that starts between a shard boundary and a log in such blocks returns that log. So under a
  range cap they start at the round numbers, and else halfway between the first read's, if that is free.
- A response that lacks stored logs is repeated in other ranges. Only a block that keeps lacking them when it
  is requested alone is a suspect. A block with a log that is not stored is a suspect at once.
"""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Sequence
from functools import partial
from itertools import count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.ingest.recheck.excess import ExcessModel, ExcessRate
from chainfill.metastore.coverage import BlockSet
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.endpoints.limits import MAX_RESULTS
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.validation import MIN_HIDDEN_CAP
from chainfill.verification.comparison import (
    LogHashes,
    PartitionedHashes,
    compare_hashes,
    find_renumbered_blocks,
)

WIDTH_GROWTH = 1.5
BLOCK_ATTEMPTS = 3
MIN_FULL_LOG_COUNT = 100
MAX_SHARING_QUERIES = 15
"""Of those that share one upper check."""
MARGIN_BLOCK_COUNT = 6
"""The expected number of blocks with logs in the margin above a task."""
MIN_SHARD_RANGES = 16
"""Queries start at the multiples of the first powers of 10 and of 2 that span this many ranges."""
REPEATED_LOG_SHARE = 0.8
"""Of the stored logs of a refused query with at least `MIN_FULL_LOG_COUNT`, which its repetition keeps."""

BlockRange = tuple[int, int]


class Judgement(NamedTuple):
    extra_blocks: Sequence[int] = ()
    """The response has logs of them that are not stored."""
    unconfirmed_block: int | None = None
    """No query returns its stored logs."""


class RecheckCursor:
    def __init__(
        self,
        stored: LogHashes | PartitionedHashes,
        log_blocks: NDArray[np.int64],
        blocks: BlockRange,
        excess: ExcessModel,
    ) -> None:
        """`log_blocks` has the sorted block of each stored log, once even if `stored` has it twice."""
        self.log_blocks = log_blocks
        self._stored = stored
        self._blocks = blocks
        self._excess = excess
        self._unsent = BlockSet([blocks])
        self._finished = BlockSet()
        self._probed_blocks: dict[int, int] = {}
        """The failed attempts of each block that has to be requested alone."""
        self._failure_counts: Counter[int] = Counter()
        self._forced_ends: dict[int, int] = {}
        """Both are by the first block of a query that has to be repeated with fewer blocks."""
        self._max_width = math.inf
        self._hidden_cap = math.inf
        self._short_count = -1
        """Of the last response that lacked stored logs."""

    @property
    def next_block(self) -> int:
        """The lowest block that is not finished."""
        return self._finished.find_first_missing(self._blocks[0])

    @property
    def last_finished_block(self) -> int:
        return max((last_block for _, last_block in self._finished), default=-1)

    @property
    def first_unsent_block(self) -> int:
        """Above `MAX_BLOCK` if there is none."""
        return self._unsent.find_first_present(0)

    def is_finished(self, query: BlockRange) -> bool:
        return not self._finished.list_gaps(*query)

    def find_lacking_block(self, query: BlockRange, fetched: LogHashes) -> int | None:
        """Return the last block of `query` whose stored logs `fetched` lacks."""
        return max(compare_hashes(self._stored.slice_blocks(*query), fetched).lacking_blocks, default=None)

    def list_renumbered_blocks(self, query: BlockRange, fetched: LogHashes) -> list[int]:
        return find_renumbered_blocks(self._stored.slice_blocks(*query), fetched)

    def count_unfinished_logs(self) -> int:
        return self._count_logs(self.next_block, MAX_BLOCK)

    def estimate_excess_rate(self, limits: EndpointLimits) -> ExcessRate | None:
        """A filter that is refused again and again at its first use may well have too many other logs."""
        if self._excess.rate is None and self._max_width < math.inf:
            return ExcessRate(limits.max_results / self._max_width, limits.max_results)
        if (rate := self._excess.rate) is None or not self._excess.has_measured:
            return rate
        return rate._replace(margin_share=self._excess.get_margin(limits.max_results) / limits.max_results)

    def take_query(self, limits: EndpointLimits) -> BlockRange:
        first_block, last_block = next(iter(self._unsent))
        if probed := [number for number in self._probed_blocks if self._unsent.overlaps(number, number)]:
            query = probed[0], probed[0]
        else:
            last_block = min(last_block, self._forced_ends.pop(first_block, last_block))
            blocks = range(first_block, last_block + 1)
            if first_block >= (workaround := limits.admission.workaround).first_block:
                last_block = workaround.clip_range(blocks, first_block)[-1]
            last_block = self._choose_end(first_block, last_block, limits)
            last_block = self._anchor_end(first_block, last_block, limits)
            query = first_block, self._shift_end(first_block, last_block, limits)
        self._unsent.remove(*query)
        return query

    def take_queries(self, limits: EndpointLimits, max_count: int, max_block: int) -> list[BlockRange]:
        """Return one query, or several small ones that start through `max_block` and share an upper check."""
        queries = [self.take_query(limits)]
        while (
            len(queries) < min(max_count, MAX_SHARING_QUERIES)
            and self._excess.has_measured
            and not self.is_anchored(queries[0])
            and self._predict_count(*queries[-1]) < MIN_HIDDEN_CAP
            and self.first_unsent_block <= max_block
        ):
            queries.append(self.take_query(limits))
        return queries

    def is_anchored(self, query: BlockRange) -> bool:
        """Whether a stored log shows if the endpoint has answered for all blocks of `query`."""
        return self._count_logs(query[1], query[1]) > 0

    def choose_margin(self, query: BlockRange, limits: EndpointLimits) -> int:
        """Return how many blocks above the task's last `query` very probably have a log, or else 0."""
        if query[1] < self._blocks[1]:
            return 0
        blocks = np.unique(self.log_blocks[-MIN_FULL_LOG_COUNT:])[-2 * MARGIN_BLOCK_COUNT :]
        if len(blocks) < 2 * MARGIN_BLOCK_COUNT:
            return 0
        margin = (query[1] - blocks.item(0)) // 2 + 1
        if query[1] - blocks.item(-1) > margin // 2:
            return 0  # The logs have stopped.
        log_count = self._predict_count(*query) + self._predict_count(blocks.item(0), query[1])
        return margin if log_count < limits.max_results else 0

    def return_query(self, query: BlockRange) -> None:
        """The query was not answered, for a reason that has nothing to do with its blocks."""
        self._unsent.add(*query)

    def record_failure(self, query: BlockRange) -> Judgement:
        """Whatever the error says, a narrower query may succeed."""
        if query[0] == query[1]:
            return self._retry_block(query[0])
        self._excess.record_refusal()
        self._repeat_narrower(query)
        start, stop = self.log_blocks.searchsorted((query[0], query[1] + 1))
        if self._failure_counts[query[0]] == 1 and stop - start >= MIN_FULL_LOG_COUNT:
            # It was planned to be nearly full, and half of its blocks may have all of its logs, or none.
            end = self.log_blocks.item(start + int(REPEATED_LOG_SHARE * (stop - start)))
            self._forced_ends[query[0]] = max(query[0], end - 1)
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
        may_be_cut = first_block < last_block and self._may_be_cap(log_count, limits)
        if lacking and log_count >= MIN_HIDDEN_CAP and (may_be_cut or log_count == self._short_count):
            self._hidden_cap = min(self._hidden_cap, log_count)
        if lacking:
            self._short_count, self._probed_blocks[lacking[0]] = log_count, 0
        if lacking or may_be_cut:
            self._repeat_narrower(query)
        elif extra and log_count >= MIN_HIDDEN_CAP:
            self._unsent.add(*query)  # A cap that has dropped these logs before may have dropped others now.
        else:
            self._finished.add(*query)
        if self.is_finished(query) and self._probed_blocks.pop(first_block, None) is None:
            stored_count = self._count_logs(*query)
            self._excess.record_response(
                last_block - first_block + 1, stored_count, max(0, log_count - stored_count)
            )
            self._failure_counts.pop(first_block, None)
            self._max_width = self._max_width * WIDTH_GROWTH + 1
        for number in extra:
            self._unsent.remove(number, number)
            self._finished.add(number, number)
        return Judgement(extra)

    def _repeat_narrower(self, query: BlockRange) -> None:
        """One failure may be chance. After two in a row, the following queries are narrow too."""
        first_block, last_block = query
        self._failure_counts[first_block] += 1
        width = max(1, (last_block - first_block + 1) >> self._failure_counts[first_block])
        self._forced_ends[first_block] = first_block + width - 1
        if self._failure_counts[first_block] > 1:
            self._max_width = min(self._max_width, width)
        self._unsent.add(*query)

    def _retry_block(self, number: int) -> Judgement:
        self._probed_blocks[number] = self._probed_blocks.get(number, 0) + 1
        if self._probed_blocks[number] < BLOCK_ATTEMPTS:
            self._unsent.add(number, number)
            return Judgement()
        del self._probed_blocks[number]
        self._finished.add(number, number)
        self._max_width = self._hidden_cap = math.inf  # This block explains the earlier failures.
        return Judgement(unconfirmed_block=number)

    def _may_be_cap(self, log_count: int, limits: EndpointLimits) -> bool:
        caps = limits.max_log_count, limits.truncation_count, self._hidden_cap
        return log_count >= MIN_HIDDEN_CAP and log_count in caps

    def _count_logs(self, first_block: int, last_block: int) -> int:
        start, stop = self.log_blocks.searchsorted((first_block, last_block + 1))
        return int(stop - start)

    def _predict_count(self, first_block: int, last_block: int) -> float:
        log_count = self._count_logs(first_block, last_block)
        return log_count + self._excess.predict_count(last_block - first_block + 1, log_count)

    def _anchor_end(self, first_block: int, last_block: int, limits: EndpointLimits) -> int:
        """Lower `last_block`, so that the blocks within reach of the next stored log go with that log."""
        index = int(self.log_blocks.searchsorted(last_block, "right"))
        if index == len(self.log_blocks):
            return last_block
        width = min(limits.max_range or last_block - first_block + 1, self._max_width)
        end = max(self.log_blocks.item(index - 1) if index else -1, self.log_blocks.item(index) - int(width))
        return min(end, last_block) if end >= first_block else last_block

    def _shift_end(self, first_block: int, last_block: int, limits: EndpointLimits) -> int:
        """Lower `last_block`, so that the next query starts where a shard boundary is worth testing."""
        if (width := limits.max_range) is None:
            return last_block
        index = int(self.log_blocks.searchsorted(last_block, "right"))
        log_block = self.log_blocks.item(index - 1) if index else self._blocks[0] - 1
        lowest_start, start = max(first_block, log_block) + 1, last_block + 1
        for base in 10, 2:
            step = next(base**power for power in count() if base**power >= MIN_SHARD_RANGES * width)
            if lowest_start <= last_block // step * step < start:
                start = last_block // step * step
        if start > last_block and index < len(self.log_blocks) and last_block - first_block + 1 == width:
            # The first read's queries start at the last log, or in the half range below its multiples.
            spare_count = (start - self.log_blocks.item(index) - 1) % width
            shift = (start - log_block - width // 2) % width
            if shift <= width * 3 // 4:
                start = max(lowest_start, start - min(shift, spare_count))
        return start - 1

    def _choose_end(self, first_block: int, last_block: int, limits: EndpointLimits) -> int:
        predict_count = partial(self._predict_count, first_block)

        def find_end(capacity: float, max_width: float) -> int:
            """Return the last block of the widest query that stays below `capacity`."""
            ends = range(first_block, first_block + int(min(last_block - first_block + 1, max_width)))
            index = bisect_left(ends, capacity - self._excess.get_margin(capacity), key=predict_count)
            return first_block + max(0, index - 1)

        max_width, block_count = (
            min(self._max_width, limits.max_range or math.inf),
            last_block - first_block + 1,
        )
        if first_block == self._blocks[0] and block_count > (limits.max_range or math.inf):
            # The partial range comes first, so that all others have other boundaries than the backfill's.
            max_width = min(max_width, block_count % (limits.max_range or 1) or max_width / 2)
        cap = min(self._hidden_cap, limits.truncation_count or math.inf)
        end = max(
            find_end(min(cap, limits.max_results), max_width),
            find_end(min(cap, MAX_RESULTS), min(max_width, limits.uncapped_range)),
        )
        log_count = self._count_logs(first_block, end)
        if self._may_be_cap(log_count, limits):
            return find_end(log_count, end - first_block + 1)
        if (first_block, end) == self._blocks and log_count >= MIN_HIDDEN_CAP:
            return find_end(log_count // 2, block_count)  # The backfill may have sent the very same query.
        return end
