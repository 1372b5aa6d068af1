"""Finds the filters that a batch of logs may match, without testing each one. No I/O."""

from collections import defaultdict
from collections.abc import Hashable

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.query.filters import EventFilter, EventTest, list_argument_values
from chainfill.runtime.memory import WORD_SIZE
from chainfill.storage.format.index_keys import ADDRESS_SIZE
from chainfill.storage.format.layout import INDEXED_DATA_WORDS

_ANY_VALUE = b""
"""Every batch has it, so it indexes the filters that need no particular value."""


def _list_test_values(test: EventTest) -> list[bytes]:
    alternatives = (list_argument_values(test.event, argument) for argument in test.arguments)
    return next(([value for _, value in values] for values in alternatives if values), [_ANY_VALUE])


def _find_filter_values(event_filter: EventFilter) -> set[bytes]:
    """Return values of which each matching log has one. As in a segment's index, only their ends count."""
    if value_set := event_filter.transaction_hashes or event_filter.addresses:
        values = value_set.values
    elif event_filter.event_tests:
        tests = (test for tests in event_filter.event_tests.values() for test in tests.values())
        values = [value for test in tests for value in _list_test_values(test)]
    else:
        values = [_ANY_VALUE]
    return {value[-ADDRESS_SIZE:] for value in values}


def _find_log_values(logs: LogBatch) -> set[bytes]:
    word_starts = logs.data_offsets[:-1, None] + WORD_SIZE * np.arange(INDEXED_DATA_WORDS)
    word_ends = word_starts[word_starts + WORD_SIZE <= logs.data_offsets[1:, None]] + WORD_SIZE
    data_values = logs.data[word_ends[:, None] + np.arange(-ADDRESS_SIZE, 0)]
    columns = [logs.address, logs.transaction_hash, logs.topics.reshape(-1, WORD_SIZE), data_values]
    values = np.concatenate([column[:, -ADDRESS_SIZE:] for column in columns])
    return {_ANY_VALUE, *values.view(f"V{ADDRESS_SIZE}")[:, 0].tolist()}


class FilterIndex:
    def __init__(self) -> None:
        self._keys_by_value: defaultdict[bytes, set[Hashable]] = defaultdict(set)
        self._values_by_key: dict[Hashable, set[bytes]] = {}

    def add_filter(self, key: Hashable, event_filter: EventFilter) -> None:
        self._values_by_key[key] = _find_filter_values(event_filter)
        for value in self._values_by_key[key]:
            self._keys_by_value[value].add(key)

    def remove_filter(self, key: Hashable) -> None:
        for value in self._values_by_key.pop(key):
            self._keys_by_value[value].remove(key)
            if not self._keys_by_value[value]:
                del self._keys_by_value[value]

    def find_candidates(self, logs: LogBatch) -> set[Hashable]:
        """Return a superset of the keys whose filters match any of `logs`."""
        if not len(logs):
            return set()
        return {key for value in _find_log_values(logs) for key in self._keys_by_value.get(value, ())}
