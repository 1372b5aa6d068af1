"""Chooses the blocks and the queries of an audit so that they are informative. No I/O and no clock."""

import math
import operator
import random
from collections import Counter
from collections.abc import Iterable
from itertools import accumulate, compress, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import FilterShape
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import drop_unrequested_logs

STRATUM_COUNT = 4
SHAPE_GROWTH = 4
LIST_GROWTH = 32
EPOCH_FACTORS = (2, 2, 2, 2, 2, 2, 5, 5, 2, 2, 3, 5, 3, 3, 2, 2)
EPOCH_MULTIPLE = math.prod(EPOCH_FACTORS)
"""System logs are emitted at the start of a sprint or an epoch, whose length is a round number."""
UNDERFLOW_INDEX = 2**31
REFERENCE_LOG_COUNT = 10
MIN_COMPARED_LOG_COUNT = 64
SPACING_SAMPLE_COUNT = 16
POSITION_SAMPLE_COUNT = 16
GAP_SAMPLE_COUNT = 128
SURPRISING_GAP_SPACINGS = 10
"""A gap of this many times the distance between the logs after it is not empty by chance."""
EDGE_SPACINGS = 4
"""If the logs before such a gap's end were only hidden, 98% of the runs of this length hold one."""


class Query(NamedTuple):
    log_filter: LogFilter
    blocks: range

    def select_logs(self, logs: LogBatch) -> LogBatch:
        """Return the logs that the query asks for. Unlike `LogFilter.match`, compare whole topics."""
        logs = drop_unrequested_logs(logs, self.log_filter, self.blocks[0], self.blocks[-1])
        if self.log_filter.topics is None:
            return logs
        topics = np.ascontiguousarray(logs.topics[:, 0]).view("S32").ravel()
        return logs.take(np.isin(topics, np.array(self.log_filter.topics, "S32")) & (logs.topic_count > 0))

    @property
    def shape(self) -> FilterShape:
        return FilterShape(self.log_filter.address_count, len(self.log_filter.topics or ()), len(self.blocks))


def draw_window(blocks: range, block_count: float) -> range:
    width = max(1, int(min(block_count, len(blocks))))
    start = random.randrange(blocks.start, blocks.stop - width + 1)
    return range(start, start + width)


def divide_blocks(blocks: range, part_count: int) -> list[range]:
    size = math.ceil(len(blocks) / part_count) or 1
    return [blocks[start : start + size] for start in range(0, len(blocks), size)]


def choose_history_windows(blocks: range, width: int) -> list[tuple[range, range]]:
    """Return windows at both ends of `blocks` and at random in between, each with its stratum."""
    *strata, newest = divide_blocks(blocks, STRATUM_COUNT)
    windows = []
    if strata:
        # The first blocks are pruned first, but may have few of the contracts.
        middle = max(width, math.ceil(len(strata[0]) / 2))
        oldest, strata[0] = strata[0][:middle], strata[0][middle:]
        windows.append((oldest[:width], oldest))
    windows += [(draw_window(stratum, width), stratum) for stratum in strata if stratum]
    return [*windows, (newest[-width:], newest)]


def choose_epoch_block(blocks: range) -> int:
    """Return the highest of `blocks` whose number has the most of `EPOCH_FACTORS`."""
    multiples = (blocks[-1] // divisor * divisor for divisor in accumulate(EPOCH_FACTORS, operator.mul))
    return min((number for number in multiples if number > blocks.start), default=blocks[-1])


def list_gaps(log_blocks: NDArray[np.int64], blocks: range) -> list[range]:
    """Return the runs of `blocks` without a log, the longest first."""
    inner = np.unique(log_blocks[(log_blocks >= blocks.start) & (log_blocks < blocks.stop)]).tolist()
    gaps = (range(lower + 1, upper) for lower, upper in pairwise([blocks.start - 1, *inner, blocks.stop]))
    return sorted(filter(None, gaps), key=len, reverse=True)


def is_beyond_logs(block_number: int, logs: LogBatch) -> bool:
    """Tell whether a cut at either end of the nonempty, sorted `logs` could remove a log of that block."""
    return not logs.block_number.item(0) < block_number < logs.block_number.item(-1)


def find_widest_gap(log_blocks: NDArray[np.int64], blocks: range) -> range:
    """Return the longest run of `blocks` without a log. A response that was cut has its cut there."""
    bounds = np.concatenate([[blocks.start - 1], log_blocks, [blocks.stop]])
    index = int(np.diff(bounds).argmax())
    return range(int(bounds[index]) + 1, int(bounds[index + 1]))


class GapTracker:
    """Finds where the logs of one filter stop abruptly, as they do at a hole in an index."""

    def __init__(self, first_block: int) -> None:
        self._recent_blocks = np.empty(0, np.int64)
        self._reported_block = first_block - 1
        self.spacing = 1.0
        """The mean distance between the blocks with logs before the last gap."""

    @property
    def has_logs(self) -> bool:
        return len(self._recent_blocks) > 0

    def find_gap(self, log_blocks: NDArray[np.int64], blocks: range, min_length: int) -> range:
        """Return the part of such a gap that lies in `blocks`. Each gap is returned once."""
        start = int(self._recent_blocks[-1]) + 1 if self.has_logs else blocks.start
        if blocks.stop - start < min_length:
            return range(0)
        gap = find_widest_gap(log_blocks, range(start, blocks.stop))
        before = np.unique(
            np.append(self._recent_blocks, log_blocks[log_blocks < gap.start])[-GAP_SAMPLE_COUNT:]
        )
        if len(gap) < min_length or len(before) < 4 or gap.start <= self._reported_block:
            return range(0)
        self.spacing = float(before[-1] - before[0]) / (len(before) - 1)
        if len(gap) < SURPRISING_GAP_SPACINGS * self.spacing:
            return range(0)
        self._reported_block = gap.start
        return range(max(gap.start, blocks.start), gap.stop)

    def record_logs(self, log_blocks: NDArray[np.int64]) -> None:
        self._recent_blocks = np.append(self._recent_blocks, log_blocks[-GAP_SAMPLE_COUNT:])[
            -GAP_SAMPLE_COUNT:
        ]


def find_gapped_blocks(logs: LogBatch, indexes: NDArray[np.uint32]) -> set[int]:
    """Return the blocks in which the `indexes` of `logs` skip a value."""
    positions = set(zip(logs.block_number.tolist(), indexes.tolist(), strict=True))
    counts = Counter(block for block, index in positions if index < UNDERFLOW_INDEX)
    return {block for block, index in positions if counts[block] <= index < UNDERFLOW_INDEX}


def sample_positions(logs: LogBatch) -> dict[bytes, tuple[int, int]]:
    """Return the first position of the oldest and the newest transactions, by the end of their hash."""
    rows = sorted(
        zip(
            logs.block_number.tolist(),
            logs.transaction_index.tolist(),
            logs.log_index.tolist(),
            map(bytes, logs.transaction_hash[:, -8:]),
            strict=True,
        )
    )
    positions = list({key: (transaction, log) for _, transaction, log, key in reversed(rows)}.items())
    return dict(positions[:POSITION_SAMPLE_COUNT] + positions[-POSITION_SAMPLE_COUNT:])


def list_suspect_blocks(logs: LogBatch) -> list[int]:
    """Return the blocks with a gap in their log or transaction indexes, and if possible in both."""
    by_log, by_transaction = (
        find_gapped_blocks(logs, column) for column in (logs.log_index, logs.transaction_index)
    )
    return sorted((by_log & by_transaction) or by_log or by_transaction)


def choose_edge_blocks(log_blocks: NDArray[np.int64], first_block: int, max_count: int) -> range:
    """Return the blocks just below the point where logs begin abruptly, as they do above pruned history.

    The range is empty if `max_count` blocks would probably hold no log anyway.
    """
    bounds = np.unique(np.append(log_blocks, first_block - 1))
    if len(bounds) <= 4:
        return range(0)
    index = int(np.diff(bounds[:-3]).argmax()) + 1
    following = bounds[index : index + SPACING_SAMPLE_COUNT]
    spacing = float(following[-1] - following[0]) / (len(following) - 1)
    edge = int(following[0])
    # The widest of n random gaps is about log(n) spacings long.
    if edge - bounds[index - 1] < (SURPRISING_GAP_SPACINGS + math.log(index)) * spacing:
        return range(0)
    return range(edge - count_edge_headers(spacing, max_count), edge)


def count_edge_headers(spacing: float, max_count: int) -> int:
    """Return how many adjacent headers to read for a bloom that occurs every `spacing` blocks."""
    return 0 if spacing > 2 * max_count else min(math.ceil(EDGE_SPACINGS * spacing), max_count)


def choose_reference_logs(logs: LogBatch, query: Query, count: int, prefers_own: bool) -> LogBatch:
    """Return a log of each of `count` events.

    Those with logs in both halves of the range show a cut at either end. Among them come the filter's own if
    `prefers_own`, and then those with enough logs to show a partial loss, but not to overflow a wide range.
    """
    columns = [logs.topics[:, 0], *([] if query.log_filter.addresses is None else [logs.address])]
    keys = [row.tobytes() for row in np.hstack(columns)]
    is_upper = logs.block_number >= query.blocks[len(query.blocks) // 2]
    upper, lower, own = (
        set(compress(keys, mask)) for mask in (is_upper, ~is_upper, query.log_filter.match(logs))
    )
    counts = Counter(keys)
    rows = {key: row for row, key in enumerate(keys) if logs.topic_count[row]}
    ranked = sorted(
        rows,
        key=lambda key: (
            key not in upper,
            key not in lower,
            prefers_own and key not in own,
            abs(math.log(counts[key] / REFERENCE_LOG_COUNT)),
        ),
    )
    chosen, log_count = [], 0
    for key in ranked[:count]:
        if prefers_own or log_count < MIN_COMPARED_LOG_COUNT:
            chosen.append(rows[key])
            log_count += counts[key]
    return logs.take(np.array(chosen or [0]))


def build_filter_for_logs(
    log_filter: LogFilter, logs: LogBatch, address_count: int, topic_count: int, is_last: bool = True
) -> LogFilter:
    """Return a filter with this many values: those of `logs`, and random ones.

    A sparse filter has no log in most samples, but this one has its shape and must return `logs`.
    """

    def list_values(required: Iterable[bytes], count: int) -> list[bytes]:
        values = list(dict.fromkeys(required))[:count]
        values += [random.randbytes(len(values[0])) for _ in range(count - len(values))]
        return values[::-1] if is_last else values

    topics = addresses = None
    if log_filter.topics is not None and logs.topic_count[0]:
        topics = tuple(list_values(map(bytes, logs.topics[:, 0]), topic_count))
    if log_filter.addresses is not None:
        values = list_values(map(bytes, logs.address), address_count)
        addresses = np.frombuffer(bytearray().join(values), np.uint8).reshape(-1, 20)
    return LogFilter(topics, addresses)


def enlarge_shape(shape: FilterShape, log_count: int, limits: EndpointLimits) -> FilterShape:
    """Return a larger shape that the endpoint accepts, so that one audit vouches for a growing filter."""

    def enlarge_count(count: int, growth: int, limit: int | None) -> int:
        return count if count <= 1 else max(count, min(growth * count, limit or growth * count))

    is_sparse = 2 * SHAPE_GROWTH * log_count < limits.max_results
    return FilterShape(
        enlarge_count(shape.address_count, LIST_GROWTH, limits.max_addresses),
        enlarge_count(
            shape.topic_count, LIST_GROWTH, min(limits.max_topics, max(LIST_GROWTH, 2 * shape.topic_count))
        ),
        enlarge_count(shape.block_count, SHAPE_GROWTH if is_sparse else 1, limits.max_range),
    )
