"""Searches the gaps in an endpoint's unfiltered logs for blocks whose headers leave room for more logs.

A rare omission escapes a sample of a few blocks. See journal/admission-gap-search.md.
"""

import heapq
import math
import random
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from enum import IntEnum
from itertools import pairwise
from operator import countOf

import numpy as np

from chainfill.ingest.admission.evidence import has_extra_bits
from chainfill.ingest.admission.reader import MAX_SINGLE_RECEIPTS, Window, WitnessReader
from chainfill.ingest.admission.witnesses import list_log_blocks
from chainfill.model.logs import LogBatch
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import UNFILTERED, LogFilter

SHORT_HISTORY_BLOCK_COUNT = 2_048
"""In a history of at most this many blocks, every block without a served log is covered."""
LONG_HISTORY_HEADER_COUNT = 192
"""They cover little of a longer history, but show a log index that lacks many blocks. No rate limit reduces
them."""
OLD_WINDOW_COUNT = 2
"""The probe samples the headers of the oldest windows itself."""
MAX_LOG_BLOCK_COUNT, LOG_BLOCK_SHARE = 64, 0.25
"""Blocks with served logs get at most this many headers, and this share of each step."""
MAX_SPARSE_SHARE = 0.5
"""If more of a window's blocks have logs, an omission is likely to leave a gap in the log indexes."""
FIRST_STEP, MAX_STEP = 16, 256
MAX_RATE_LIMITED_SECONDS = 1.0
"""A short history takes at most this much of a configured rate. A learned limit ends its search early."""
MIN_BOUNDED_GAP_LENGTH = 8
"""The state roots at both ends of a shorter gap would save too few headers."""
MAX_SUSPECT_COUNT = 4


class Suspicion(IntEnum):
    """Why a block may lack a log. Honest chains show the lower values more often."""

    NONE = 0
    TRANSACTION_WITHOUT_LOGS = 1
    NO_BLOOM = 2
    OTHER_BLOOM_BITS = 3
    INDEX_GAP = 4
    SOURCE_IN_BLOOM = 5


def classify_block(
    header: BlockHeader, logs: LogBatch, has_index_gap: bool, source_filter: LogFilter
) -> Suspicion:
    """`logs` are all that the endpoint has served of the block."""
    if not header.has_transactions:
        return Suspicion.NONE
    if not logs and header.logs_bloom and source_filter.may_match_bloom(header.logs_bloom):
        return Suspicion.SOURCE_IN_BLOOM
    if has_index_gap:
        return Suspicion.INDEX_GAP
    if has_extra_bits(header, logs):
        return Suspicion.OTHER_BLOOM_BITS
    # Only receipts can show these, and they may take a call for each transaction.
    if (
        not len(set(map(bytes, logs.transaction_hash)))
        < (header.transaction_count or 0)
        <= MAX_SINGLE_RECEIPTS
    ):
        return Suspicion.NONE
    if header.logs_bloom is None:
        return Suspicion.NO_BLOOM
    may_match = source_filter.may_match_bloom(header.logs_bloom)
    return Suspicion.TRANSACTION_WITHOUT_LOGS if may_match else Suspicion.NONE


def list_index_gap_blocks(logs: LogBatch) -> list[int]:
    """Return the blocks of the sorted `logs` that have a higher log index than their log count allows."""
    numbers, counts = np.unique(logs.block_number, return_counts=True)
    gap_blocks = [int(number) for number in numbers[logs.log_index[counts.cumsum() - 1] >= counts]]
    # Otherwise the chain numbers its logs like this, or any sampled block shows the omission.
    return gap_blocks if 2 * len(gap_blocks) <= len(numbers) else []


class SearchPlan:
    """Chooses headers, mostly by halving the longest gap that may have a transaction. No I/O and no clock."""

    def __init__(
        self, windows: Sequence[Window], logs: LogBatch, max_header_count: int, is_short: bool
    ) -> None:
        """`logs` are those of all `windows`. Unless the history `is_short`, headers go to the newer gaps."""
        self._heap: list[tuple[int, float, range, bool]] = []
        self._state_roots: dict[int, str] = {}
        self._step = FIRST_STEP
        self._budget = max_header_count
        log_blocks: list[int] = []
        empty_blocks: list[int] = []
        last_log_block = int(logs.block_number.max(initial=0))
        for index, (blocks, window_logs) in enumerate(windows):
            inner = list_log_blocks(window_logs or LogBatch.empty())
            if window_logs is None:
                continue
            if len(inner) >= MAX_SPARSE_SHARE * len(blocks):
                empty_blocks += sorted(set(blocks).difference(inner))
                continue
            if not is_short and index < OLD_WINDOW_COUNT:
                continue
            log_blocks += inner
            for lower, upper in pairwise([blocks.start - 1, *inner, blocks.stop]):
                if upper <= last_log_block:  # `search_index_end` reads the blocks above it.
                    needs_bounds = upper - lower > MIN_BOUNDED_GAP_LENGTH
                    self._add_gap(range(lower + 1, upper), needs_bounds)
        self._log_blocks = _sample_blocks(log_blocks, MAX_LOG_BLOCK_COUNT) if is_short else []
        self._first_blocks = _sample_blocks(list_index_gap_blocks(logs), MAX_SUSPECT_COUNT)
        self._first_blocks += _sample_blocks(empty_blocks, MAX_SUSPECT_COUNT)
        """They are read whatever the budget."""

    def take_blocks(self) -> list[int]:
        """Return the blocks of the next step, or none once the gaps are covered or the budget is spent."""
        step = max(0, min(self._step, self._budget))
        count = math.ceil(LOG_BLOCK_SHARE * step)
        numbers = [*self._first_blocks, *self._log_blocks[:count]]
        self._first_blocks, self._log_blocks = [], self._log_blocks[count:]
        numbers += self._split_gaps(step - len(numbers))
        self._step, self._budget = min(2 * step, MAX_STEP), self._budget - len(numbers)
        return numbers

    def record_headers(self, headers: Sequence[BlockHeader]) -> None:
        self._state_roots |= {header.number: header.state_root for header in headers if header.state_root}

    def _split_gaps(self, count: int) -> list[int]:
        # A root that never changes is synthetic.
        known = sorted(self._state_roots) if len(set(self._state_roots.values())) > 1 else []
        numbers: list[int] = []
        while self._heap and len(numbers) < count:
            _, _, gap, needs_bounds = heapq.heappop(self._heap)
            lower, upper = bisect_right(known, gap.start - 1) - 1, bisect_left(known, gap[-1])
            is_bounded = lower >= 0 and upper < len(known)
            if is_bounded and self._state_roots[known[lower]] == self._state_roots[known[upper]]:
                continue  # A transaction would have changed the state.
            if needs_bounds:
                numbers += max(0, gap.start - 1), gap[-1]
                self._add_gap(gap[:-1])
            else:
                numbers.append(gap[middle := len(gap) // 2])
                self._add_gap(gap[:middle])
                self._add_gap(gap[middle + 1 :])
        return numbers

    def _add_gap(self, gap: range, needs_bounds: bool = False) -> None:
        if gap:
            heapq.heappush(self._heap, (-len(gap), random.random(), gap, needs_bounds))


async def search_gaps(reader: WitnessReader, windows: Sequence[Window], blocks: range) -> list[BlockHeader]:
    """Return the headers whose receipts are most likely to show a log that `windows` lack.

    `windows` are ascending samples of `blocks`, read with `reader.widest_filter`.
    """
    admission = reader.admission
    is_admitted = admission.admitted_from is not None and admission.admitted_from <= blocks.start
    if is_admitted or admission.workaround.reads_blocks or reader.widest_filter is not UNFILTERED:
        return []
    logs = LogBatch.concatenate([window.logs or LogBatch.empty() for window in windows])
    is_short = len(blocks) <= SHORT_HISTORY_BLOCK_COUNT
    header_count = 2 * len(blocks) if is_short else LONG_HISTORY_HEADER_COUNT
    rate = reader.client.endpoint.max_requests_per_second
    if is_short and rate is not None:
        header_count = int(min(header_count, rate * MAX_RATE_LIMITED_SECONDS))
    plan = SearchPlan(windows, logs, header_count, is_short)
    index_gap_blocks = set(list_index_gap_blocks(logs))
    suspects: dict[BlockHeader, Suspicion] = {}
    while numbers := plan.take_blocks():
        plan.record_headers(headers := await reader.read_headers(numbers))
        for header in headers:
            block_logs = logs.slice_blocks(header.number, header.number)
            if suspicion := classify_block(
                header, block_logs, header.number in index_gap_blocks, reader.source_filter
            ):
                suspects[header] = suspicion
        has_enough = countOf(suspects.values(), Suspicion.SOURCE_IN_BLOOM) >= MAX_SUSPECT_COUNT
        if has_enough or (is_short and rate is None and reader.client.limits.has_rate_limit):
            break
    return heapq.nlargest(MAX_SUSPECT_COUNT, suspects, key=suspects.__getitem__)


def _sample_blocks(numbers: Sequence[int], max_count: int) -> list[int]:
    return random.sample(numbers, min(len(numbers), max_count))
