"""The rule that decides which sources a log belongs to.

A log matches a source if it is one of the source's events, is within the source's blocks, and
comes from a declared address, or from a child at or after the block of the child's first creation event.

- A named event is identified by its first topic. A source with any address also requires the topic count,
  since unrelated standards share signatures (ERC-20 and ERC-721 `Transfer`).
- An anonymous event is identified by its topic count.
- A log of an event with an `argument_filter` needs one of the listed values at each of its positions.
"""

import struct
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.model import abi
from chainfill.model.abi.model import Event
from chainfill.model.config.model import ChainDefinition, FactoryRule, Source
from chainfill.model.logs import LogBatch
from chainfill.model.matching.address_table import (
    AddressTable,
    create_table,
    describe_table,
    insert_minimum,
    view_words,
)
from chainfill.model.matching.arguments import match_arguments
from chainfill.model.matching.children import Children, ChildSet
from chainfill.model.matching.event_table import SeenTopicCounts, build_event_table
from chainfill.model.matching.kernels import WORK_LENGTH, match_sources
from chainfill.model.matching.topic_counts import TopicCounts

_pack_mask = struct.Struct("Q").pack


class Matcher:
    """Bit i of every mask means `definition.sources[i]`.

    `child_sets` has one set for each source with factories, by fingerprint. Each call reads them anew.
    Each call adds to `topic_counts`.
    """

    def __init__(
        self,
        definition: ChainDefinition,
        child_sets: Mapping[str, ChildSet],
        topic_counts: TopicCounts | None = None,
    ) -> None:
        self.definition = definition
        self.child_sets = child_sets
        sources = definition.sources
        self._events = build_event_table(sources)
        self._topic_counts = topic_counts
        self._seen_counts = SeenTopicCounts(self._events, sources)
        self._declared_addresses = _build_address_table(sources)
        declared_mask = sum(1 << index for index, source in enumerate(sources) if source.addresses)
        self._declared_lookup = (
            _pack_mask(declared_mask) + describe_table(self._declared_addresses) + bytes(8)
        )
        self._child_sources = [
            (1 << index, source.fingerprint) for index, source in enumerate(sources) if source.factories
        ]
        self._block_ranges = b"".join(
            struct.pack("Qqq", 1 << index, source.start_block, source.end_block)
            for index, source in enumerate(sources)
        )
        self._any_address_mask = sum(
            1 << index for index, source in enumerate(sources) if source.matches_any_address
        )
        self._argument_filters = {
            (1 << index, event.topic0): event.argument_filter
            for index, source in enumerate(sources)
            for event in source.events
            if event.argument_filter
        }

    def match(self, logs: LogBatch, source_mask: int) -> NDArray[np.uint64]:
        """Return, for each row, the sources in `source_mask` that it matches."""
        lookups = self._declared_lookup
        for bit, fingerprint in self._child_sources:
            if source_mask & bit:
                lookups += _pack_mask(bit) + self.child_sets[fingerprint].descriptor
        return self._match_rows(logs, lookups, source_mask, self._any_address_mask)

    def match_events(self, logs: LogBatch, source_mask: int) -> NDArray[np.uint64]:
        """Like `match`, but regardless of addresses: a superset of its result for any children."""
        return self._match_rows(logs, b"", source_mask, source_mask)

    def match_possible(self, logs: LogBatch, source_mask: int, pending_mask: int) -> NDArray[np.uint64]:
        """Like `match`, but the children of the sources in `pending_mask` may be any address."""
        masks = self.match(logs, source_mask)
        if source_mask & pending_mask:
            masks |= self.match_events(logs, source_mask & pending_mask)
        return masks

    def find_children(self, logs: LogBatch, source_mask: int) -> tuple[NDArray[np.uint64], Children]:
        """Return per row the sources in `source_mask` that it is a creation event of, and the children.

        A parent that is itself a child counts only if it is in its child set already. To find several
        generations in one batch, add the result to the sets and repeat, in order of source depth.
        """
        creation_masks = np.zeros(len(logs), np.uint64)
        parts = []
        for index, rule, rows in self._find_creation_rows(logs, source_mask):
            creation_masks[rows] |= np.uint64(1 << index)
            rows, addresses = abi.extract_addresses(logs, rows, rule.event, rule.path)
            announced = Children(addresses, logs.block_number[rows], np.full(len(rows), index, np.uint8))
            # Factories emit the zero address to say that they created nothing.
            parts.append(announced.take(np.flatnonzero(addresses.any(axis=1))))
        return creation_masks, Children.concatenate(parts)

    def match_creations(self, logs: LogBatch, source_mask: int) -> NDArray[np.uint64]:
        """Return the masks of `find_children`."""
        creation_masks = np.zeros(len(logs), np.uint64)
        for index, _, rows in self._find_creation_rows(logs, source_mask):
            creation_masks[rows] |= np.uint64(1 << index)
        return creation_masks

    def _find_creation_rows(
        self, logs: LogBatch, source_mask: int
    ) -> Iterator[tuple[int, FactoryRule, NDArray[np.int64]]]:
        """Yield each rule that has any creation events, with the index of its source and their rows."""
        rules = [
            (index, rule) for index, source in self._iterate_sources(source_mask) for rule in source.factories
        ]
        parent_matches = self.match(logs, sum({1 << rule.parent_index for _, rule in rules}))
        parent_rows = parent_matches.astype(bool).nonzero()[0]
        for index, rule in rules if len(parent_rows) else ():
            rows = parent_rows[_find_rows(parent_matches[parent_rows], 1 << rule.parent_index)]
            if len(rows):
                rows = _filter_event_rows(logs, rows, rule.event, self.definition.sources[rule.parent_index])
                rows = rows[logs.block_number[rows] <= self.definition.sources[index].end_block]
            if len(rows):
                yield index, rule, rows

    def _match_rows(
        self, logs: LogBatch, lookups: bytes, source_mask: int, any_address_mask: int
    ) -> NDArray[np.uint64]:
        output, work = np.empty(len(logs), np.uint64), np.empty(WORK_LENGTH, np.int64)
        masks = _convert_to_signed(source_mask), _convert_to_signed(any_address_mask)
        match_sources(logs.descriptor, self._events, self._block_ranges, lookups, *masks, work, output)
        for (bit, topic), arguments in self._argument_filters.items():
            if source_mask & bit and len(rows := _find_rows(output, bit)):
                rows = rows[logs.topics[rows, 0].view("V32").ravel() == np.void(topic)]
                output[rows] ^= np.uint64(bit)
                output[match_arguments(logs, rows, arguments)] |= np.uint64(bit)
        if self._any_address_mask and self._topic_counts is not None:
            self._topic_counts.add_masks(self._seen_counts.read_new_masks())
        return output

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


def _find_rows(masks: NDArray[np.uint64], source_mask: int) -> NDArray[np.int64]:
    return (masks & np.uint64(source_mask)).astype(bool).nonzero()[0]


def _convert_to_signed(mask: int) -> int:
    return (int(mask) + (1 << 63)) % (1 << 64) - (1 << 63)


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
