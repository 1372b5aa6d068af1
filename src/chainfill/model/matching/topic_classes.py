"""Divides the block numbers of a batch by its rows' first topics, in one pass."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.model.logs.columns import BLOCK_NUMBER
from chainfill.model.logs.gather import (
    get_column_address,
    get_row_count,
    get_topic_columns,
    locate_first_topic,
)
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import get_address, load64

_SLOTS_PER_TOPIC = 16
"""Collisions are mispredicted branches."""
_EMPTY = -1


@kernel
def _divide_blocks(
    logs: bytes, table: NDArray[np.int64], blocks: NDArray[np.int64], counts: NDArray[np.int64]
) -> None:
    """`table` has a topic prefix and a class in each slot. The last class takes the other rows."""
    descriptor, mask = get_address(logs), len(table) - 1
    numbers, topics = get_column_address(descriptor, BLOCK_NUMBER), get_topic_columns(descriptor)
    for row in range(get_row_count(descriptor)):
        prefix = load64(locate_first_topic(topics, row))
        slot = prefix & mask
        while table[slot, 0] != prefix and table[slot, 1] != _EMPTY:
            slot = slot + 1 & mask
        index = table[slot, 1]
        blocks[index, counts[index]] = load64(numbers + 8 * row)
        counts[index] += 1


class TopicClassifier:
    """The first 8 bytes tell topics apart, which is exact enough for a forecast."""

    def __init__(self, classes: Sequence[Sequence[bytes] | None]) -> None:
        """`classes` are disjoint lists of topics, or only None, which has all rows."""
        self._class_count, self._has_topics = len(classes), None not in classes
        size = 1 << (_SLOTS_PER_TOPIC * sum(len(topics or ()) for topics in classes)).bit_length()
        self._table = np.full((size, 2), _EMPTY, np.int64)
        for index, topics in enumerate(classes):
            for topic in topics or ():
                slot = prefix = int.from_bytes(topic[:8], "little", signed=True)
                while self._table[slot % size, 1] != _EMPTY:
                    slot += 1
                self._table[slot % size] = prefix, index

    def list_blocks(self, logs: LogBatch, start: int = 0) -> list[NDArray[np.int64]]:
        """Return the block numbers of each class, from row `start` on."""
        if not self._has_topics:
            return [logs.block_number[start:]]
        logs = logs.slice(start, len(logs))
        blocks = np.empty((self._class_count + 1, len(logs)), np.int64)
        counts = np.zeros(self._class_count + 1, np.int64)
        _divide_blocks(logs.descriptor, self._table, blocks, counts)
        return [blocks[index, :count] for index, count in enumerate(counts[:-1].tolist())]
