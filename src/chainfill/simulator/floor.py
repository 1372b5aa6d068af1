"""The provider's floor: the fewest `eth_getLogs` calls that its caps allow for a range.

Both plans are given perfect knowledge: exact densities, and every child's address in advance.
`max_response_bytes` and `max_topics` are ignored, which can only lower the result.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import DECLARED_EVENTS_MASK
from chainfill.simulator.chain import Selection
from chainfill.simulator.layout import NEVER, get_declared_factories
from chainfill.simulator.settings import ProviderSettings
from chainfill.simulator.truth import Scope, count_by_block

BYTES_PER_ADDRESS = 45
BYTES_WITHOUT_ADDRESSES = 1_300
"""A request's envelope, block range and declared topics."""


@dataclass(frozen=True)
class Floor:
    calls: int
    topic_plan_calls: int
    address_plan_calls: int


@dataclass(frozen=True)
class _Packer:
    """Greedy packing of blocks into calls. Positions are offsets from the range's first block."""

    provider: ProviderSettings
    topic_totals: NDArray[np.int64]
    """At each position, the logs with a declared topic in all blocks before it."""
    event_totals: NDArray[np.int64]
    address_positions: NDArray[np.int64]
    """Sorted positions from which each address must be in a list."""

    def _pack_calls(self, totals: NDArray[np.int64], start: int, call_count: int) -> tuple[int, int]:
        """The position after a range that `call_count` calls share evenly, and the calls needed."""
        provider = self.provider
        capacity = call_count * provider.max_results
        stop = int(totals.searchsorted(totals[start] + capacity, side="right")) - 1
        stop = max(stop, start + provider.uncapped_block_range)
        if stop == start:  # A single block over the cap needs a split filter.
            return start + 1, math.ceil((totals[start + 1] - totals[start]) / provider.max_results)
        return min(stop, start + (provider.max_block_range or NEVER), len(totals) - 1), call_count

    def pack_topics(self, start: int) -> tuple[int, int]:
        return self._pack_calls(self.topic_totals, start, 1)

    def pack_addresses(self, start: int) -> tuple[int, int]:
        by_body = max((self.provider.max_body_bytes - BYTES_WITHOUT_ADDRESSES) // BYTES_PER_ADDRESS, 1)
        list_size = min(by_body, self.provider.max_addresses or NEVER)
        stop = len(self.event_totals) - 1
        while True:  # A shorter range may need fewer lists, which shortens it again.
            list_count = max(math.ceil(self.address_positions.searchsorted(stop) / list_size), 1)
            new_stop, call_count = self._pack_calls(self.event_totals, start, list_count)
            if new_stop >= stop:
                return stop, call_count
            stop = new_stop

    def pack_cheaper(self, start: int) -> tuple[int, int]:
        address_stop, address_calls = self.pack_addresses(start)
        topic_stop, topic_calls = start, 0
        while topic_calls < address_calls and topic_stop < address_stop:
            topic_stop, call_count = self.pack_topics(topic_stop)
            topic_calls += call_count
        if topic_stop >= address_stop and topic_calls <= address_calls:
            return topic_stop, topic_calls
        return address_stop, address_calls


def compute_floor(scope: Scope, provider: ProviderSettings) -> Floor:
    view = scope.view
    scope = replace(scope, first_block=max(scope.first_block, view.chain.settings.first_block))
    block_count = max(scope.last_block - scope.first_block + 1, 0)
    topic_totals, event_totals = np.zeros((2, block_count + 1), np.int64)
    selection = Selection(view.chain.everything.contract_mask, DECLARED_EVENTS_MASK)

    def count_part(part: Scope) -> None:
        for rows in view.iterate_rows(part.first_block, part.last_block, selection):
            count_by_block(rows, scope.first_block - 1, topic_totals)
            count_by_block(scope.keep_events(rows), scope.first_block - 1, event_totals)

    scope.map_parts(count_part)
    factories = list(get_declared_factories(view.chain.settings).values())
    contracts = np.concatenate([factories, view.find_children(0, scope.last_block)])
    packer = _Packer(
        provider,
        np.cumsum(topic_totals, out=topic_totals),
        np.cumsum(event_totals, out=event_totals),
        view.chain.tables.creation_blocks[contracts] - scope.first_block,
    )
    totals = []
    for pack in (packer.pack_cheaper, packer.pack_topics, packer.pack_addresses):
        position = total = 0
        while position < block_count:
            position, call_count = pack(position)
            total += call_count
        totals.append(total)
    return Floor(totals[2] if provider.require_address else min(totals), totals[1], totals[2])
