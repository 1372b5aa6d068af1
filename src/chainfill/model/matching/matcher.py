"""The rule that decides which sources a log belongs to.

A log matches a source if it is one of the source's events, is at or after the source's start block, and
comes from a declared address, or from a child at or after the block of the child's first creation event.

- A named event is identified by its first topic. A source with any address also requires the topic count,
  since unrelated standards share signatures (ERC-20 and ERC-721 `Transfer`).
- An anonymous event is identified by its topic count.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.model import abi
from chainfill.model.abi.model import Event
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.model.matching.address_table import (
    ABSENT,
    AddressTable,
    create_table,
    find_values,
    insert_minimum,
    view_words,
)
from chainfill.model.matching.children import Children, ChildSet
from chainfill.model.matching.event_table import build_event_table, match_events
from chainfill.runtime.jit import kernel


class Matcher:
    """Bit i of every mask means `definition.sources[i]`.

    `child_sets` has one set for each source with factories, by fingerprint. Each call reads them anew.
    """

    def __init__(self, definition: ChainDefinition, child_sets: Mapping[str, ChildSet]) -> None:
        self.definition = definition
        self.child_sets = child_sets
        sources = definition.sources
        self._events = build_event_table(sources)
        self._declared_addresses = _build_address_table(sources)
        self._declared_mask = sum(1 << index for index, source in enumerate(sources) if source.addresses)
        self._any_address_mask = sum(
            1 << index for index, source in enumerate(sources) if source.matches_any_address
        )

    def match(self, logs: LogBatch, source_mask: int) -> NDArray[np.uint64]:
        """Return, for each row, the sources in `source_mask` that it matches."""
        candidates = self.match_events(logs, source_mask)
        matches = candidates & np.uint64(self._any_address_mask)

        rows = _find_rows(candidates, self._declared_mask)
        if len(rows):
            address_masks = np.empty(len(rows), np.int64)
            find_values(self._declared_addresses, view_words(logs.address), rows, 0, address_masks)
            _add_declared_matches(rows, candidates, address_masks.view(np.uint64), matches)

        for index, source in self._iterate_sources(source_mask):
            if source.factories and len(rows := _find_rows(candidates, 1 << index)):
                creation_blocks = self.child_sets[source.fingerprint].get_creation_blocks(logs.address, rows)
                _add_child_matches(rows, logs.block_number, creation_blocks, index, matches)
        return matches

    def match_events(self, logs: LogBatch, source_mask: int) -> NDArray[np.uint64]:
        """Like `match`, but regardless of addresses: a superset of its result for any children."""
        masks = np.empty(len(logs), np.uint64)
        if len(logs):
            topic_words = logs.topics.reshape(len(logs), MAX_TOPIC_COUNT * 32).view(np.uint64)
            match_events(self._events, topic_words, logs.topic_count, masks)
            masks &= np.uint64(source_mask)
            first_block = logs.block_number.min()
            for index, source in self._iterate_sources(source_mask):
                if source.start_block > first_block:
                    masks[logs.block_number < source.start_block] &= ~np.uint64(1 << index)
                if source.end_block < MAX_BLOCK:
                    masks[logs.block_number > source.end_block] &= ~np.uint64(1 << index)
        return masks

    def find_children(self, logs: LogBatch, source_mask: int) -> tuple[NDArray[np.uint64], Children]:
        """Return per row the sources in `source_mask` that it is a creation event of, and the children.

        A parent that is itself a child counts only if it is in its child set already. To find several
        generations in one batch, add the result to the sets and repeat, in order of source depth.
        """
        rules = [
            (index, rule) for index, source in self._iterate_sources(source_mask) for rule in source.factories
        ]
        parent_matches = self.match(logs, sum({1 << rule.parent_index for _, rule in rules}))
        creation_masks = np.zeros(len(logs), np.uint64)
        parts = []
        for index, rule in rules:
            rows = _find_rows(parent_matches, 1 << rule.parent_index)
            rows = _filter_event_rows(logs, rows, rule.event, self.definition.sources[rule.parent_index])
            if len(rows):
                creation_masks[rows] |= np.uint64(1 << index)
                rows, addresses = abi.extract_addresses(logs, rows, rule.event, rule.path)
                announced = Children(addresses, logs.block_number[rows], np.full(len(rows), index, np.uint8))
                # Factories emit the zero address to say that they created nothing.
                parts.append(announced.take(np.flatnonzero(addresses.any(axis=1))))
        return creation_masks, Children.concatenate(parts)

    def _iterate_sources(self, source_mask: int) -> Iterator[tuple[int, Source]]:
        return (item for item in enumerate(self.definition.sources) if source_mask >> item[0] & 1)


def _build_address_table(sources: Sequence[Source]) -> AddressTable:
    """Map each declared address to the mask of the sources that declare it."""
    masks: defaultdict[bytes, int] = defaultdict(int)
    for index, source in enumerate(sources):
        for address in source.addresses:
            masks[address] |= 1 << index
    # A low load factor keeps probes short: most addresses that are looked up here are absent.
    table = create_table(4 * len(masks))
    addresses = np.frombuffer(b"".join(masks), np.uint8).reshape(-1, 20)
    insert_minimum(table, 0, view_words(addresses), np.array(list(masks.values()), np.uint64).view(np.int64))
    return table


@kernel
def _add_declared_matches(
    rows: NDArray[np.int64],
    candidates: NDArray[np.uint64],
    address_masks: NDArray[np.uint64],
    matches: NDArray[np.uint64],
) -> None:
    for index in range(len(rows)):
        matches[rows[index]] |= candidates[rows[index]] & address_masks[index]


@kernel
def _add_child_matches(
    rows: NDArray[np.int64],
    block_number: NDArray[np.int64],
    creation_blocks: NDArray[np.int64],
    source_index: int,
    matches: NDArray[np.uint64],
) -> None:
    for index in range(len(rows)):
        is_child = (creation_blocks[index] != ABSENT) & (creation_blocks[index] <= block_number[rows[index]])
        matches[rows[index]] |= np.uint64(is_child) << np.uint64(source_index)


def _find_rows(masks: NDArray[np.uint64], source_mask: int) -> NDArray[np.int64]:
    rows = np.empty(len(masks), np.int64)
    return rows[: _list_rows(masks, np.uint64(source_mask), rows)]


@kernel
def _list_rows(masks: NDArray[np.uint64], source_mask: np.uint64, rows: NDArray[np.int64]) -> int:
    count = 0
    for row in range(len(masks)):
        rows[count] = row
        count += masks[row] & source_mask != 0
    return count


def _filter_event_rows(
    logs: LogBatch, rows: NDArray[np.int64], event: Event, source: Source
) -> NDArray[np.int64]:
    """Keep those of `rows`, which all match `source`, that are `event` in its declared layout."""
    rows = rows[logs.topic_count[rows] == event.topic_count]
    first_topics = logs.topics[rows, 0].view("V32").ravel()
    if event.anonymous:
        other_events = [other for other in source.events if other.topic_count == event.topic_count]
        named_topics = np.array([other.topic0 for other in other_events if not other.anonymous], "V32")
        is_event = ~np.isin(first_topics, named_topics)
    else:
        is_event = first_topics == np.void(event.topic0)
    return np.compress(is_event, rows)
