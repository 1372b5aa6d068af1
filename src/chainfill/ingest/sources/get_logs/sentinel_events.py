"""Widens a quiet filter with a few other contracts' events, so that its ranges come back with logs.

Under a range cap an empty range costs two answers and checks. One with a steady witness costs one answer.
See journal/completeness-witnesses.md.
"""

from collections import Counter
from typing import NamedTuple

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.request_context import Call

MAX_WITNESS_COUNT = 8
MAX_WITNESS_LOG_COUNT = 1_000
"""In one response. More would cost the provider and the parser more than the saved calls do."""
SAMPLE_BLOCKS = (8, 1_024)
MIN_SAMPLE_LOG_COUNT = 4
MIN_REMAINING_RANGES = 6
MIN_SPARSE_ANSWERS = 1
MAX_SPARSE_ANSWERS = 128
"""Each sample quadruples the sparse answers that justify the next, since the chain may have no witness."""
STEADY_RANGE_COUNT = 16
MIN_STEADY_BLOCK_COUNT = 4
"""A response with logs in fewer blocks is sparse: resuming at its last log wastes over a quarter of it."""


class _SentinelEvent(NamedTuple):
    address: bytes | None
    topic: bytes | None
    """None where the filter has no such condition."""


class SentinelEvents:
    """No I/O and no clock."""

    def __init__(self, log_filter: LogFilter) -> None:
        self.query_filter = log_filter
        """A new object whenever the witnesses change."""
        self._log_filter = log_filter
        self._witnesses: list[_SentinelEvent] = []
        self._sparse_count = 0
        self._tolerated_count = MIN_SPARSE_ANSWERS
        self._steady_count = 0

    @property
    def is_steady(self) -> bool:
        """The next response will probably have a log, whatever the filter's own density is."""
        return bool(self._witnesses and self._steady_count)

    def needs_sample(self) -> bool:
        return self._sparse_count >= self._tolerated_count

    def record_sample(self, logs: LogBatch, block_count: int, limits: EndpointLimits) -> None:
        self._sparse_count = 0
        self._tolerated_count = min(4 * self._tolerated_count, MAX_SPARSE_ANSWERS)
        if witnesses := self._select_witnesses(logs, (limits.max_range or 1) / block_count, limits):
            self._set_witnesses(witnesses)

    def record_response(self, logs: LogBatch, own_count: int, limits: EndpointLimits) -> None:
        self._steady_count = 0 if is_sparse(logs) else self._steady_count + 1
        self._sparse_count += self._steady_count == 0
        if self._steady_count == STEADY_RANGE_COUNT:
            self._sparse_count, self._tolerated_count = 0, MIN_SPARSE_ANSWERS
        if len(logs) - own_count > _get_log_budget(limits):
            self._set_witnesses(self._select_witnesses(logs, 2, limits))
        elif own_count > _get_log_budget(limits):
            self._set_witnesses([])

    def drop_busier_half(self) -> None:
        self._set_witnesses(self._witnesses[: len(self._witnesses) // 2])

    def _select_witnesses(self, logs: LogBatch, scale: float, limits: EndpointLimits) -> list[_SentinelEvent]:
        """Return the rarest events of `logs` whose counts, times `scale`, fit one response."""
        own = self._log_filter
        others = logs.take(~own.match(logs))
        counts: Counter[_SentinelEvent] = Counter()
        for row in range(len(others)):
            address = None if own.addresses is None else others.address[row].tobytes()
            for topic in others.get_topics(row)[:1]:
                counts[_SentinelEvent(address, None if own.topics is None else topic)] += 1
        prefetch_count = (
            MAX_WITNESS_COUNT if own.addresses is None else limits.max_addresses - own.address_count
        )
        prefetch_count = min(prefetch_count, limits.max_topics - len(own.topics or ()))
        witnesses: list[_SentinelEvent] = []
        budget = float(_get_log_budget(limits))
        for witness in sorted(counts, key=counts.__getitem__)[
            : max(0, min(prefetch_count, MAX_WITNESS_COUNT))
        ]:
            # It was chosen for having a log in the sample, so that log says nothing about its rate.
            budget -= (counts[witness] - 1) * scale
            if budget >= 0:
                witnesses.append(witness)
        return witnesses

    def _set_witnesses(self, witnesses: list[_SentinelEvent]) -> None:
        if set(witnesses) == set(self._witnesses):
            return
        self._witnesses, self._steady_count = witnesses, 0
        topics, addresses = self._log_filter.topics, self._log_filter.addresses
        if topics is not None:
            topics = tuple(sorted({*topics, *(witness.topic for witness in witnesses if witness.topic)}))
        if addresses is not None:
            added = (witness.address for witness in witnesses if witness.address)
            addresses = pack_addresses({*map(bytes, addresses), *added})
        self.query_filter = LogFilter(topics, addresses) if witnesses else self._log_filter


async def fetch_sample(client: EndpointClient, first_block: int) -> tuple[LogBatch, int]:
    """Return all logs of a few blocks from `first_block` on, and the number of those blocks."""
    if client.limits.requires_address:
        calls = {1: Call("eth_getBlockReceipts", (hex(first_block),))}
    else:
        counts = (min(count, client.limits.max_range or count) for count in SAMPLE_BLOCKS)
        calls = {count: UNFILTERED.build_range_call(first_block, first_block + count - 1) for count in counts}
    sample = LogBatch.empty(), 1
    for block_count, call in calls.items():
        [result] = await client.call([call], is_conclusive)
        if result.logs is None:
            break
        sample = result.logs, block_count
        if len(result.logs) >= MIN_SAMPLE_LOG_COUNT:
            break
    return sample


def is_sparse(logs: LogBatch) -> bool:
    return bool(np.count_nonzero(np.diff(logs.block_number)) + 1 < MIN_STEADY_BLOCK_COUNT)


def _get_log_budget(limits: EndpointLimits) -> int:
    return min(MAX_WITNESS_LOG_COUNT, (limits.truncation_count or limits.max_results) // 2)
