"""A *witness* is a log that is known to exist. These queries must return witnesses. No I/O and no clock."""

import math
import operator
import random
from collections import Counter
from collections.abc import Iterable
from itertools import accumulate, compress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import FilterShape
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_comparison import match_any_hash
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import drop_unrequested_logs

WIDTH_GROWTH = 4
LIST_GROWTH = 32
MAX_WIDE_ADDRESS_COUNT = 64
WITNESS_BLOCK_COUNT = 24
"""A fault that affects a third of the blocks spares all of these in under 1 of 10,000 tests."""
MIN_WITNESS_BLOCK_COUNT = 12
"""Where more would take over `MAX_EXPECTED_LOG_COUNT` logs. That fault spares these in 1 of 130 tests."""
MAX_EXPECTED_LOG_COUNT = 5_000
END_BLOCK_COUNT = 12
MAX_CANDIDATE_COUNT = 96
BUSY_LOG_COUNT = 10_000
"""Of all events in the blocks of a query."""
EPOCH_FACTORS = (2, 2, 2, 2, 2, 2, 5, 5, 2, 2, 3, 5, 3, 3, 2, 2)
"""System logs are emitted at the start of a sprint or an epoch, whose length is a round number."""
POSITION_SAMPLE_COUNT = 16
SPACING_LOG_COUNT = 128
SURPRISING_GAP_SPACINGS = 10
"""A gap of this many times the distance between logs is not empty by chance."""
GAP_SPACINGS = 6
"""If a gap's logs are only hidden, a run of this many times their distance lacks one in 1 of 400 cases."""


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
        log_filter = self.log_filter
        mask = sum(bool(values) << index for index, values in enumerate(log_filter.arguments))
        counts = log_filter.address_count, len(log_filter.topics or ()), len(self.blocks)
        return FilterShape(*counts, log_filter.argument_count, mask)


def find_missing_logs(witnesses: LogBatch, served: LogBatch, needed: LogFilter | None = None) -> LogBatch:
    """Return the `witnesses` that `served` lacks, whatever their positions and transaction hashes.

    A route may send `null` as data, which is read as empty. That loses a log only if `needed` matches it.
    """
    missing = witnesses.take(match_any_hash(witnesses, served) < 0)
    if not missing or not served:
        return missing
    has_data, has_served_data = _has_data(missing), _has_data(served)
    if has_data.all() and has_served_data.all():
        return missing
    keys = set(zip(_list_event_keys(served), has_served_data.tolist(), strict=True))
    is_kept = [
        (key, not flag) not in keys for key, flag in zip(_list_event_keys(missing), has_data, strict=True)
    ]
    return missing.take(np.array(is_kept) | (has_data & (needed is None or needed.match(missing))))


def unite_logs(*batches: LogBatch | None) -> LogBatch:
    """The result is only for comparisons by content, since its positions come from several responses."""
    logs = LogBatch.empty()
    for other in filter(None, batches):
        logs = LogBatch.concatenate([logs, find_missing_logs(other, logs)]) if logs else other
    return logs


def select_block(logs: LogBatch, number: int) -> LogBatch:
    """Unlike `LogBatch.slice_blocks`, this needs no order."""
    return logs.take(logs.block_number == number)


def list_log_blocks(logs: LogBatch) -> list[int]:
    return sorted(set(logs.block_number.tolist()))


def avoid_other_sources(witnesses: LogBatch, own_filter: LogFilter, source_filter: LogFilter) -> LogBatch:
    """Their logs are saved, or another task fetches them. They stay only if too few others would."""
    others = witnesses.take(own_filter.match(witnesses) | ~source_filter.match(witnesses))
    min_count = min(MIN_WITNESS_BLOCK_COUNT, len(list_log_blocks(witnesses)) / 2)
    return others if len(list_log_blocks(others)) >= min_count else witnesses


def choose_witness_events(witnesses: LogBatch, query: Query) -> LogBatch:
    """Return a log of each of a few events that together occur in many blocks and at both ends.

    The filter's own events come first, and then the rarest, which overflow no wide range.
    """
    keys = _list_filter_keys(witnesses, query.log_filter)
    own_keys = set(compress(keys, query.log_filter.match(witnesses)))
    numbers = witnesses.block_number.tolist()
    topic_counts, address_counts = Counter(key[:32] for key in keys), Counter(key[32:] for key in keys)
    costs = [(address_counts[key[32:]], topic_counts[key[:32]]) for key in keys]
    ranked = sorted(range(len(keys)), key=lambda row: (keys[row] not in own_keys, costs[row]))
    best_rows = {numbers[row]: row for row in reversed(ranked)}
    blocks = sorted(best_rows)
    inner_blocks = random.sample(blocks, min(len(blocks), WITNESS_BLOCK_COUNT))
    rows = [best_rows[number] for number in (blocks[-1], blocks[0], *inner_blocks)]
    if len(blocks) <= MIN_WITNESS_BLOCK_COUNT:
        return witnesses.take(np.array(rows))
    sampled_share = len(blocks) * float(np.median(np.diff(blocks))) / len(query.blocks)
    if len(witnesses) > sampled_share * BUSY_LOG_COUNT:
        max_count = sampled_share * MAX_EXPECTED_LOG_COUNT
        rows = _choose_rare_rows(keys, numbers, [best_rows[number] for number in blocks], max_count)
    return witnesses.take(np.array(rows))


def rank_frequent_events(witnesses: LogBatch, query: Query) -> LogBatch:
    """Return a log of each event, the most frequent first."""
    keys = _list_filter_keys(witnesses, query.log_filter)
    rows = {key: row for row, key in enumerate(keys)}
    return witnesses.take(np.array([rows[key] for key, _ in Counter(keys).most_common()]))


def _choose_rare_rows(
    keys: list[bytes], numbers: list[int], candidates: list[int], max_count: float
) -> list[int]:
    """Return `candidates`, which are in block order, whose filter matches enough blocks with few logs.

    One frequent event would fill the response, and a filter matches each of its topics at each address.
    Once it matches `max_count` of `keys`, `MIN_WITNESS_BLOCK_COUNT` blocks are enough.
    """
    topics = np.unique([key[:32].hex() for key in keys], return_inverse=True)[1]
    addresses = np.unique([key[32:].hex() for key in keys], return_inverse=True)[1]
    block_numbers = np.array(numbers)
    has_topic = has_address = np.zeros(len(keys), np.bool_)

    def compute_cost(row: int) -> tuple[int, int]:
        """Addresses come first, since some block will need a frequent topic."""
        address_log_count = int((has_address | (addresses == addresses[row])).sum())
        return address_log_count, int((has_topic | (topics == topics[row])).sum())

    end_count = min(END_BLOCK_COUNT, math.ceil(len(candidates) / 4))
    ends = [candidates[:end_count], candidates[: -end_count - 1 : -1]]
    remaining = sorted(random.sample(candidates, len(candidates)), key=compute_cost)[:MAX_CANDIDATE_COUNT]
    rows: list[int] = []
    covered_blocks: set[int] = set()
    while ends or (remaining and len(covered_blocks) < WITNESS_BLOCK_COUNT):
        rows.append(row := min(ends.pop() if ends else remaining, key=compute_cost))
        has_topic, has_address = (
            has_topic | (topics == topics[row]),
            has_address | (addresses == addresses[row]),
        )
        covered_blocks = set(block_numbers[has_topic & has_address].tolist())
        remaining = [other for other in remaining if numbers[other] not in covered_blocks]
        if len(covered_blocks) >= MIN_WITNESS_BLOCK_COUNT and (has_topic & has_address).sum() >= max_count:
            remaining = []
    return rows


def select_rarest_event(logs: LogBatch, served: LogBatch, log_filter: LogFilter) -> LogBatch:
    """Return those of `logs` whose event has the fewest logs in `served`, the response to `log_filter`."""
    counts, keys = Counter(_list_filter_keys(served, log_filter)), _list_filter_keys(logs, log_filter)
    rarest_key = min(keys, key=counts.__getitem__)
    return logs.take(np.array([key == rarest_key for key in keys]))


def _list_filter_keys(logs: LogBatch, log_filter: LogFilter) -> list[bytes]:
    columns = [logs.topics[:, 0], *([] if log_filter.addresses is None else [logs.address])]
    return [row.tobytes() for row in np.hstack(columns)]


def build_witness_filter(shape: FilterShape, logs: LogBatch, is_last: bool = True) -> LogFilter:
    """Return a filter with the counts of `shape`: the values of `logs`, and random ones before or after."""

    def list_values(required: Iterable[bytes], count: int) -> list[bytes]:
        values = list(dict.fromkeys(required))[:count]
        values += [random.randbytes(len(values[0])) for _ in range(count - len(values))]
        return values[::-1] if is_last else values

    topics = addresses = None
    if shape.topic_count and logs.topic_count[0]:
        topics = tuple(list_values(map(bytes, logs.topics[:, 0]), shape.topic_count))
        # The addresses of the other logs would only enlarge the response.
        logs = logs.take(np.array([bytes(topic) in topics for topic in logs.topics[:, 0]]))
    if shape.address_count:
        values = list_values(map(bytes, logs.address), shape.address_count)
        addresses = np.frombuffer(bytearray().join(values), np.uint8).reshape(-1, 20)
    position_count = shape.argument_mask.bit_length() if topics else 0
    arguments = tuple(
        tuple(list_values(map(bytes, logs.topics[:, index + 1]), shape.argument_count))
        if shape.argument_mask >> index & 1
        else ()
        for index in range(position_count)
    )
    return LogFilter(topics, addresses, arguments)


def enlarge_shape(
    shape: FilterShape, width_growth: float, limits: EndpointLimits, address_growth: float
) -> FilterShape:
    """Return a larger shape that the endpoint accepts, so that one test admits a growing filter."""

    def enlarge_count(count: int, growth: float, limit: int | None) -> int:
        return count if count <= 1 else max(count, int(min(growth * count, limit or math.inf)))

    max_topics = min(limits.max_topics, max(LIST_GROWTH, 2 * shape.topic_count))
    return FilterShape(
        enlarge_count(shape.address_count, address_growth, limits.max_addresses),
        enlarge_count(shape.topic_count, LIST_GROWTH, max_topics),
        enlarge_count(shape.block_count, width_growth, limits.max_range),
        enlarge_count(shape.argument_count, LIST_GROWTH, min(limits.max_topics, LIST_GROWTH)),
        shape.argument_mask,
    )


def limit_lists(shape: FilterShape) -> FilterShape:
    """A long list of addresses matches most blooms, so a node would read every block of a wide range."""
    return replace(shape, address_count=min(shape.address_count, MAX_WIDE_ADDRESS_COUNT))


def draw_window(blocks: range, block_count: float) -> range:
    width = max(1, int(min(block_count, len(blocks))))
    start = random.randrange(blocks.start, blocks.stop - width + 1)
    return range(start, start + width)


def spread_windows(blocks: range, block_count: float, window_count: int) -> list[range]:
    """Return disjoint windows at both ends of `blocks`, and at random in between."""
    width = max(1, int(min(block_count, len(blocks))))
    if len(blocks) <= window_count * width:
        return [blocks[start : start + width] for start in range(0, len(blocks), width)]
    inner = blocks[width:-width]
    size = len(inner) // max(1, window_count - 2)
    parts = (inner[index * size :][:size] for index in range(window_count - 2))
    return [blocks[:width], *(draw_window(part, width) for part in parts), blocks[-width:]]


def place_ranges(numbers: list[int], width: int, limits: EndpointLimits) -> list[range]:
    """Return ranges of `width` blocks that in turn end and start at the sorted witness blocks `numbers`."""
    bounds = range(
        min(limits.lowest_block, numbers[0]), max(limits.admission.admitted_through, numbers[-1]) + 1
    )
    ranges: list[range] = []
    remaining = numbers
    while remaining and (len(ranges) < 2 or len(numbers) - len(remaining) < MIN_WITNESS_BLOCK_COUNT):
        starts_at_witness = len(ranges) % 2
        number = remaining[0 if starts_at_witness else -1]
        start = min(number, bounds.stop - width) if starts_at_witness else number + 1 - width
        blocks = bounds[max(0, start - bounds.start) :][:width]
        ranges.append(limits.admission.workaround.clip_range(blocks, number))
        remaining = [other for other in remaining if other not in ranges[-1]]
    return ranges


def choose_epoch_block(blocks: range) -> int:
    """Return the highest of `blocks` whose number has the most of `EPOCH_FACTORS`."""
    multiples = (blocks[-1] // divisor * divisor for divisor in accumulate(EPOCH_FACTORS, operator.mul))
    return min((number for number in multiples if number > blocks.start), default=blocks[-1])


def sample_positions(logs: LogBatch) -> dict[bytes, tuple[int, int]]:
    """Return the first position of each address in the oldest and the newest transactions.

    The key has the address, since another endpoint's sample may come from a filter with addresses.
    """
    keys = np.concatenate((logs.transaction_hash[:, -8:], logs.address[:, -4:]), axis=1)
    columns = logs.block_number.tolist(), logs.transaction_index.tolist(), logs.log_index.tolist()
    rows = sorted(zip(*columns, map(bytes, keys), strict=True))
    positions = list({key: (transaction, log) for _, transaction, log, key in reversed(rows)}.items())
    return dict(positions[:POSITION_SAMPLE_COUNT] + positions[-POSITION_SAMPLE_COUNT:])


def _has_data(logs: LogBatch) -> NDArray[np.bool_]:
    return np.diff(logs.data_offsets) > 0


def _list_event_keys(logs: LogBatch) -> list[tuple[int, bytes, tuple[bytes, ...]]]:
    return [
        (logs.block_number.item(row), bytes(logs.address[row]), tuple(logs.get_topics(row)))
        for row in range(len(logs))
    ]


class GapTracker:
    """Finds where the logs of one filter stop abruptly, as they do at a hole in an index."""

    def __init__(self, first_block: int) -> None:
        self._recent_blocks = np.empty(0, np.int64)
        self._reported_block = self._pending_block = first_block - 1

    @staticmethod
    def find_widest_gap(logs: LogBatch, blocks: range) -> range:
        """Return the longest run of `blocks` without one of the sorted `logs`."""
        bounds = np.concatenate([[blocks.start - 1], logs.block_number, [blocks.stop]])
        index = int(np.diff(bounds).argmax())
        return range(int(bounds[index]) + 1, int(bounds[index + 1]))

    def find_gap(self, logs: LogBatch, blocks: range, min_length: float) -> tuple[range, float]:
        """Return the part of such a gap that lies in `blocks`, and the spacing of the logs before it."""
        start = self._recent_blocks.item(-1) + 1 if len(self._recent_blocks) else blocks.start
        if blocks.stop - start >= min_length:
            gap = self.find_widest_gap(logs, range(start, blocks.stop))
            earlier = logs.block_number[: logs.block_number.searchsorted(gap.start)][-SPACING_LOG_COUNT:]
            earlier = np.unique(np.append(self._recent_blocks, earlier)[-SPACING_LOG_COUNT:])
            if len(gap) >= min_length and len(earlier) >= 4 and gap.start > self._reported_block:
                spacing = float(earlier[-1] - earlier[0]) / (len(earlier) - 1)
                if len(gap) >= SURPRISING_GAP_SPACINGS * spacing:
                    self._pending_block = gap.start
                    return range(max(gap.start, blocks.start), gap.stop), spacing
        return range(0), 0.0

    def record_logs(self, logs: LogBatch) -> None:
        """Their range has passed, so its gap is not returned again."""
        self._reported_block = self._pending_block
        recent_blocks = np.append(self._recent_blocks, logs.block_number[-SPACING_LOG_COUNT:])
        self._recent_blocks = recent_blocks[-SPACING_LOG_COUNT:]
