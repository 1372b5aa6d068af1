"""Divides a layer's records into spans, each of which one index probe covers."""

import asyncio
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from itertools import accumulate, chain
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from chainfill.metadata.records import Blob, Record
from chainfill.query.index_runs import Run
from chainfill.query.merged_index import RunLocation
from chainfill.segments.keys import Clause, KeyLists
from chainfill.segments.reader import SegmentReader, is_segment

MAX_UNMERGED_SEGMENTS = 16
MAX_INLINE_RECORDS = 64
INLINE_RECORDS_PER_TIME_SLICE = 16

_get_first_block = attrgetter("first_block")
_get_last_block = attrgetter("last_block")

Candidate = tuple[Record, int]
"""A record and the index of a row group in its logs."""


def find_overlap(items: Sequence["Record | Span"], first_block: int, last_block: int) -> range:
    start = bisect_left(items, first_block, key=_get_last_block)
    return range(start, bisect_right(items, last_block, key=_get_first_block))


def get_logs(record: Record) -> Blob:
    assert record.logs is not None
    return record.logs


class Span:
    """Consecutive records with logs: of one run and in its order, or in no run."""

    def __init__(self, run: Run | None, is_inline: bool) -> None:
        self.run = run
        self.is_inline = is_inline
        self.records: list[Record] = []
        self.group_starts: list[int] = []
        """The number in `run` of each record's first row group."""
        self.group_stops: list[int] = []
        self.first_block = self.last_block = 0
        self.layer_stop = 0
        """The index in the layer after that of the last record."""
        self._inline_keys: KeyLists | None = None

    def can_append(self, location: RunLocation | None, is_inline: bool) -> bool:
        if location is not None:
            return location.run is self.run and location.first_group >= self.group_stops[-1]
        limit = MAX_INLINE_RECORDS if is_inline else MAX_UNMERGED_SEGMENTS
        return self.run is None and self.is_inline == is_inline and len(self.records) < limit

    def iterate_candidates(
        self, is_candidate: NDArray[np.bool_], indexes: range, step: int
    ) -> Iterator[Candidate]:
        """Yield the marked row groups of the records at `indexes`, in reverse if `step` is -1."""
        start, stop = self.group_starts[indexes[0]], self.group_stops[indexes[-1]]
        groups = is_candidate[start:stop].nonzero()[0] + start
        for group in map(int, groups[::step]):
            index = bisect_right(self.group_starts, group) - 1
            # A run keeps the row groups of deleted segments until it is merged.
            if group < self.group_stops[index]:
                yield self.records[index], group - self.group_starts[index]

    async def probe_inline_records(
        self, reader: SegmentReader, clauses: Sequence[Clause]
    ) -> NDArray[np.bool_]:
        if self._inline_keys is None:
            lists = []
            for count, record in enumerate(self.records, 1):
                lists.append(await reader.read_keys(get_logs(record)))
                if count % INLINE_RECORDS_PER_TIME_SLICE == 0:
                    await asyncio.sleep(0)
            bounds = list(accumulate((entry.row_group_count for entry in lists), initial=0))
            self.group_starts, self.group_stops = bounds[:-1], bounds[1:]
            self._inline_keys = KeyLists.concatenate(lists)
        return self._inline_keys.find_row_groups(clauses)


class LayerCatalog:
    """The spans of one version of a layer, under one version of the runs."""

    def __init__(
        self,
        layer: tuple[Record, ...],
        locations: Mapping[int, RunLocation],
        previous: "LayerCatalog | None" = None,
    ) -> None:
        self.layer = layer
        self.locations = locations
        self.spans: list[Span] = []
        start = 0
        # A commit changes the end of a layer, so most spans carry over.
        if previous is not None and previous.locations is locations:
            for span in previous.spans[:-1]:
                if layer[start : span.layer_stop] != previous.layer[start : span.layer_stop]:
                    break
                self.spans.append(span)
                start = span.layer_stop
        current = None
        for index in range(start, len(layer)):
            record = layer[index]
            # A rollback can leave a record whose rows are all void.
            if record.logs is None or (record.has_block_counts and not record.row_counts):
                continue
            is_inline = not is_segment(record.logs)
            location = locations.get(record.logs.checksum) if is_segment(record.logs) else None
            if current is None or not current.can_append(location, is_inline):
                current = Span(location.run if location else None, is_inline)
                current.first_block = record.first_block
                self.spans.append(current)
            current.records.append(record)
            current.last_block, current.layer_stop = record.last_block, index + 1
            if location is not None:
                current.group_starts.append(location.first_group)
                current.group_stops.append(location.first_group + location.row_group_count)

    @cached_property
    def records(self) -> list[Record]:
        """Those that have rows."""
        return list(chain.from_iterable(span.records for span in self.spans))

    @cached_property
    def untimed_records(self) -> list[Record]:
        return [record for record in self.records if not (record.first_timestamp and record.last_timestamp)]
