"""Finds the rows that each of many filters matches, at a cost that does not grow with their address lists."""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet
from chainfill.rpc.log_filter import LogFilter


class FilterRouter:
    def __init__(self, filters: Sequence[LogFilter]) -> None:
        conditions = list(dict.fromkeys((item.topics, item.arguments) for item in filters))
        self._topic_filters = [LogFilter(topics, None, arguments) for topics, arguments in conditions]
        self._tables: list[ChildSet] = []
        """Each maps the addresses of disjoint lists to the indexes of these, in place of creation blocks."""
        self._list_count = 0
        self._routes: list[tuple[int, tuple[int, int] | None]] = []
        """For each filter, the index of its topic filter, and those of its table and its list."""
        locations: dict[int, tuple[int, int]] = {}
        for item in filters:
            if item.addresses is not None and id(item.addresses) not in locations:
                locations[id(item.addresses)] = self._add_list(item.addresses)
            condition_index = conditions.index((item.topics, item.arguments))
            self._routes.append((condition_index, locations.get(id(item.addresses))))

    def route_rows(self, logs: LogBatch) -> Iterator[tuple[int, NDArray[np.int64]]]:
        """Yield the index of each filter that matches any of `logs`, and its ascending rows."""
        topic_matches = [item.match(logs) for item in self._topic_filters]
        groupings = [self._group_rows(table, logs) for table in self._tables]
        for index, (condition_index, location) in enumerate(self._routes):
            if location is None:
                rows = topic_matches[condition_index].nonzero()[0]
            else:
                order, bounds = groupings[location[0]]
                rows = order[bounds[location[1]] : bounds[location[1] + 1]]
                rows = rows[topic_matches[condition_index][rows]]
            if len(rows):
                yield index, rows

    def _add_list(self, addresses: NDArray[np.uint8]) -> tuple[int, int]:
        table = next((item for item in self._tables if (item.get_creation_blocks(addresses) < 0).all()), None)
        if table is None:
            self._tables.append(table := ChildSet())
        table.add(addresses, np.full(len(addresses), self._list_count))
        self._list_count += 1
        return self._tables.index(table), self._list_count - 1

    def _group_rows(self, table: ChildSet, logs: LogBatch) -> tuple[NDArray[np.int64], list[int]]:
        """Return the rows ordered by list, and where each list starts among them."""
        # NumPy sorts integers of up to 16 bits by radix.
        keys = (table.get_creation_blocks(logs.address) + 1).astype(np.min_scalar_type(self._list_count))
        return keys.argsort(kind="stable"), np.bincount(
            keys, minlength=self._list_count + 1
        ).cumsum().tolist()
