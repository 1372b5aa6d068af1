"""A hash table from a log's first topic and topic count to the sources that declare such an event.

The table is one array: the slot count, the slots, and the entries. A slot has the byte offset of an entry, or
0 when empty. An entry has a topic, a mask for each topic count, and a byte for each that a lookup sets.
Entry 0 stands for every undeclared topic.
Topics are Keccak digests from the config, so their first word is a hash that chain data cannot make collide.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.model.config.model import Source
from chainfill.model.logs import MAX_TOPIC_COUNT
from chainfill.model.matching.topic_counts import get_topic_key
from chainfill.runtime.jit import inline_subroutine
from chainfill.runtime.memory import WORD_SIZE, compare_words, load64, store8

_WORD_COUNT = 4
_SEEN_OFFSET = WORD_SIZE + 8 * (MAX_TOPIC_COUNT + 1)
_ENTRY_SIZE = _SEEN_OFFSET + 8


def build_event_table(sources: Sequence[Source]) -> NDArray[np.uint64]:
    named_topics = {
        event.topic0: None for source in sources for event in source.events if not event.anonymous
    }
    event_indexes = {topic: index for index, topic in enumerate(named_topics, 1)}
    topics = np.frombuffer(bytearray(32) + b"".join(event_indexes), np.uint64).reshape(-1, _WORD_COUNT)

    slots = np.zeros(16 << len(event_indexes).bit_length(), np.uint64)
    for event_index in event_indexes.values():
        slot_index = int(topics[event_index, 0]) % len(slots)
        while slots[slot_index]:
            slot_index = (slot_index + 1) % len(slots)
        slots[slot_index] = _ENTRY_SIZE * event_index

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
    entries = np.hstack([topics, source_masks, np.zeros((len(topics), 1), np.uint64)])
    return np.concatenate([np.array([len(slots)], np.uint64), slots, entries.ravel()])


class SeenTopicCounts:
    """Reads from an event table with which topic counts the events of `"*"` sources were looked up."""

    def __init__(self, table: NDArray[np.uint64], sources: Sequence[Source]) -> None:
        self._entries = table[1 + int(table[0]) :].view(np.uint8).reshape(-1, _ENTRY_SIZE)
        self._seen_bytes = self._entries[:, _SEEN_OFFSET:]
        self._previous_bytes = self._seen_bytes.tobytes()
        self._topics = {event.topic0 for item in sources if item.matches_any_address for event in item.events}

    def read_new_masks(self) -> dict[int, int]:
        """Return them as in `TopicCounts.masks`, or nothing if they are those of the previous call."""
        if (seen_bytes := self._seen_bytes.tobytes()) == self._previous_bytes:
            return {}
        self._previous_bytes = seen_bytes
        masks = np.packbits(self._seen_bytes, axis=1, bitorder="little").ravel().tolist()
        topics = (entry[:WORD_SIZE].tobytes() for entry in self._entries)
        pairs = zip(topics, masks, strict=True)
        return {get_topic_key(topic): mask for topic, mask in pairs if mask and topic in self._topics}


@inline_subroutine
def find_event_sources(table: int, topic: int, topic_count: int) -> int:
    """Return the mask of the sources that declare an event with the first topic at the address `topic`."""
    slot_mask, slots = load64(table) - 1, table + 8
    entries, index = slots + 8 * load64(table), load64(topic) & slot_mask
    while load64(slots + 8 * index) != 0:
        if compare_words(entries + load64(slots + 8 * index), topic) == 0:
            break
        index = index + 1 & slot_mask
    entry, topic_count = entries + load64(slots + 8 * index), min(topic_count, MAX_TOPIC_COUNT)
    store8(entry + _SEEN_OFFSET + topic_count, 1)
    return load64(entry + WORD_SIZE + 8 * topic_count)
