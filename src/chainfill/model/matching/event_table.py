"""A hash table from a log's first topic and topic count to the sources that declare such an event."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.config.model import Source
from chainfill.model.logs import MAX_TOPIC_COUNT
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import prefetch_row

_WORD_COUNT = 4
_PREFETCH_ROWS = 24
"""Topics have left the cache by the time that they are matched, and each row takes two cache lines."""


class EventTable(NamedTuple):
    slots: NDArray[np.int32]
    """Linear-probing index: an event index, or 0 when empty. Topics are Keccak digests from the config,
    so their first word is a hash that chain data cannot make collide."""
    topics: NDArray[np.uint64]
    """By event index. Index 0 stands for every undeclared topic."""
    source_masks: NDArray[np.uint64]
    """By event index and topic count."""


def build_event_table(sources: Sequence[Source]) -> EventTable:
    named_topics = {
        event.topic0: None for source in sources for event in source.events if not event.anonymous
    }
    event_indexes = {topic: index for index, topic in enumerate(named_topics, 1)}
    topics = np.frombuffer(bytearray(32) + b"".join(event_indexes), np.uint64).reshape(-1, _WORD_COUNT)

    slots = np.zeros(16 << len(event_indexes).bit_length(), np.int32)
    for event_index in event_indexes.values():
        slot_index = int(topics[event_index, 0]) % len(slots)
        while slots[slot_index]:
            slot_index = (slot_index + 1) % len(slots)
        slots[slot_index] = event_index

    source_masks = np.zeros((len(topics), MAX_TOPIC_COUNT + 1), np.uint64)
    for source_index, source in enumerate(sources):
        bit = np.uint64(1 << source_index)
        for event in source.events:
            if event.anonymous:
                source_masks[:, event.topic_count] |= bit
            elif source.matches_any_address:
                source_masks[event_indexes[event.topic0], event.topic_count] |= bit
            else:
                # A known contract's log with another layout is kept, and is served with a decode error.
                source_masks[event_indexes[event.topic0], 1:] |= bit
    return EventTable(slots, topics, source_masks)


@kernel
def match_events(
    table: EventTable, topics: NDArray[np.uint64], topic_count: NDArray[np.uint8], masks: NDArray[np.uint64]
) -> None:
    """Set `masks` to the sources that declare each row's event. `topics` has one row of words per log."""
    slot_mask = len(table.slots) - 1
    for row in range(len(masks)):
        prefetch_row(topics, row + _PREFETCH_ROWS)
        slot_index = np.int64(topics[row, 0]) & slot_mask
        while table.slots[slot_index]:
            difference = np.uint64(0)
            for word in range(_WORD_COUNT):
                difference |= table.topics[table.slots[slot_index], word] ^ topics[row, word]
            if not difference:
                break
            slot_index = slot_index + 1 & slot_mask
        masks[row] = table.source_masks[table.slots[slot_index], min(topic_count[row], MAX_TOPIC_COUNT)]


@kernel
def match_topic_prefixes(
    prefixes: NDArray[np.uint64], topics: NDArray[np.uint64], is_match: NDArray[np.bool_]
) -> None:
    """Set `is_match` where a row's first word is in `prefixes`, which is sorted and not empty."""
    for row in range(len(is_match)):
        prefetch_row(topics, row + _PREFETCH_ROWS)
        index, width = 0, len(prefixes)
        while width > 1:
            index += (width >> 1) * (prefixes[index + (width >> 1)] <= topics[row, 0])
            width -= width >> 1
        is_match[row] = prefixes[index] == topics[row, 0]
