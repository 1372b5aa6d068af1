"""Widens a quiet filter with other contracts' events, so that its ranges come back with logs.

Under a range cap an empty range costs two queries and checks. One with logs near its end costs one query.
A widened filter keeps its conditions, since admission takes queries without them as its reference.
See journal/completeness-witnesses.md.
"""

from collections import Counter
from collections.abc import Collection

import numpy as np
from msgspec import Struct

from chainfill.model.abi.model import ArgumentFilter
from chainfill.model.logs import LogBatch
from chainfill.model.matching.arguments import unite_arguments
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses

MAX_SENTINEL_COUNT = 8
TARGET_LOG_COUNT = 100
"""In one response, so that the next query repeats about a hundredth of its blocks."""
MAX_LOG_COUNT = 1_000
"""More would cost the provider and the parser more than the saved calls do."""
MAX_TOLERATED_CALLS = 128
"""Each sample quadruples the wasted calls that justify the next, since the chain may have no other logs."""


class SentinelEvent(Struct, frozen=True, array_like=True):
    address: bytes | None
    topic: bytes
    arguments: ArgumentFilter = ()
    """One value for each list in the `arguments` of the filter for which it was chosen."""


class SentinelEvents:
    """No I/O and no clock."""

    def __init__(
        self,
        log_filter: LogFilter,
        events: list[SentinelEvent],
        limits: EndpointLimits,
        saved_topics: Collection[bytes],
    ) -> None:
        """`events` are those of the last sample of any filter, and get those of this one's samples.

        No sentinel has one of `saved_topics`, since its logs might be stored ones.
        """
        self._saved_topics = saved_topics
        self.query_filter = self._log_filter = log_filter
        """A new object whenever the events change."""
        self._shared_events = events
        self._events: list[SentinelEvent] = []
        self._wasted_calls = 0.0
        self._tolerated_calls = 0.5
        self._set_events(events, limits)

    def needs_sample(self) -> bool:
        return self._wasted_calls > self._tolerated_calls

    def record_sample(self, logs: LogBatch, block_count: int, limits: EndpointLimits) -> None:
        self._wasted_calls, self._tolerated_calls = 0.0, min(4 * self._tolerated_calls, MAX_TOLERATED_CALLS)
        # A change starts a new proof, which pays only if the sample has logs in clearly more blocks.
        blocks = logs.block_number
        if len(np.unique(blocks)) > 1.2 * len(np.unique(blocks[self.query_filter.match(logs)])) + 2:
            self._shared_events[:] = self._select_events(logs, (limits.max_range or 1) / block_count, limits)
            self._set_events(self._shared_events, limits)

    def record_response(
        self, logs: LogBatch, last_block: int, own_count: int, limits: EndpointLimits
    ) -> None:
        if limits.max_range is None:
            return
        empty_share = (last_block - logs.block_number.item(-1)) / limits.max_range if logs else 1
        self._wasted_calls = max(0.0, self._wasted_calls + empty_share - 2 / TARGET_LOG_COUNT)
        if len(logs) - own_count > _get_log_budget(limits):
            self._set_events(self._select_events(logs, 1, limits), limits)

    def drop_events(self) -> None:
        self.query_filter, self._events = self._log_filter, []

    def _select_events(self, logs: LogBatch, scale: float, limits: EndpointLimits) -> list[SentinelEvent]:
        """Return events of `logs` whose counts, times `scale`, come near `TARGET_LOG_COUNT`."""
        others, max_count = logs.take(~self._log_filter.match(logs)), _get_log_budget(limits) / 2 / scale
        # The filter's own topics apply to a sentinel's contract too, and would return its stored logs.
        shared_topics = tuple(topic for topic in self._log_filter.topics or () if topic in self._saved_topics)
        if shared_topics and self._log_filter.addresses is not None:
            addresses = others.address.view("V20").ravel()
            others = others.take(~np.isin(addresses, addresses[LogFilter(shared_topics, None).match(others)]))
        pairs = [
            self._build_event(bytes(others.address[row]), topics)
            for row in range(len(others))
            if len(topics := others.get_topics(row)) > len(self._log_filter.arguments)
            and topics[0] not in self._saved_topics
        ]
        counts = [(event, count) for event, count in Counter(pairs).most_common() if count - 1 <= max_count]
        sufficient = [event for event, count in counts if (count - 1) * scale >= TARGET_LOG_COUNT]
        events = sufficient[-1:]
        remaining_count = 0.0 if events else min(max_count, TARGET_LOG_COUNT / scale)
        for event, count in counts[:MAX_SENTINEL_COUNT]:
            if remaining_count > 0:
                events.append(event)
                # It was chosen for having a log in the sample, so that log says nothing about its rate.
                remaining_count -= count - 1
        return events

    def _build_event(self, address: bytes, topics: list[bytes]) -> SentinelEvent:
        lists = zip(self._log_filter.arguments, topics[1:], strict=False)
        arguments = tuple((topic,) if values else () for values, topic in lists)
        return SentinelEvent(None if self._log_filter.addresses is None else address, topics[0], arguments)

    def _set_events(self, events: list[SentinelEvent], limits: EndpointLimits) -> None:
        topics, addresses = self._log_filter.topics, self._log_filter.addresses
        events = [event for event in events if event.topic not in self._saved_topics]
        if set(events) == set(self._events) or limits.max_range is None:
            return
        added_addresses = [event.address for event in events]
        if topics is not None:
            topics = tuple(sorted({*topics, *(event.topic for event in events)}))
        if addresses is not None:
            addresses = pack_addresses({*map(bytes, addresses), *filter(None, added_addresses)})
        lists = self._log_filter.arguments, *(event.arguments for event in events)
        widened = LogFilter(topics, addresses, unite_arguments(lists))
        # An event that was chosen for a scan has no address, and one for a list may be far busier in a scan.
        is_suitable = all(added_addresses) == (addresses is not None)
        is_suitable &= len({tuple(map(bool, arguments)) for arguments in lists}) == 1
        if (
            events
            and is_suitable
            and not (widened.exceeds(limits) or (addresses is None and limits.requires_address))
        ):
            self.query_filter, self._events = widened, list(events)
        else:
            self.drop_events()


async def fetch_sample(client: EndpointClient, first_block: int) -> tuple[LogBatch, int]:
    """Return all logs of a few blocks from `first_block` on, and the number of those blocks."""
    limits = client.limits
    block_count = int(
        min(_get_log_budget(limits) / 4 / (limits.admission.log_density or 1) + 1, limits.max_range or 1)
    )
    call = UNFILTERED.build_range_call(first_block, first_block + block_count - 1)
    if limits.requires_address:
        call, block_count = Call("eth_getBlockReceipts", (hex(first_block),)), 1
    [result] = await client.call([call], is_conclusive)
    logs = result.logs or LogBatch.empty()
    if result.logs is not None and len(logs) < MAX_SENTINEL_COUNT and not limits.requires_address:
        wider_count = min(TARGET_LOG_COUNT * block_count, limits.max_range or 1)
        if wider_count > block_count:
            call = UNFILTERED.build_range_call(first_block, first_block + wider_count - 1)
            [result] = await client.call([call], is_conclusive)
            return result.logs or LogBatch.empty(), wider_count
    return logs, block_count


def _get_log_budget(limits: EndpointLimits) -> int:
    return min(MAX_LOG_COUNT, (limits.truncation_count or limits.max_results) // 2)
