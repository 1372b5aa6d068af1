"""Divides a partition's records into spans, each of which one index probe covers."""

from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import accumulate, chain
from operator import attrgetter

from chainfill.metastore.manifest import ManifestEntry
from chainfill.query.planning.index_runs import RunLocation
from chainfill.query.planning.spans import InlineSpan, MergedSpan, Span
from chainfill.storage.reader import is_segment

_get_first_block = attrgetter("first_block")
_get_last_block = attrgetter("last_block")


def find_overlap(items: Sequence[ManifestEntry | Span], first_block: int, last_block: int) -> range:
    if items and first_block <= items[0].last_block and items[-1].first_block <= last_block:
        # The common case. Each step of a search would miss the CPU cache.
        return range(len(items))
    start = bisect_left(items, first_block, key=_get_last_block)
    return range(start, bisect_right(items, last_block, key=_get_first_block))


def _build_spans(
    partition: Sequence[ManifestEntry], start: int, locations: Mapping[int, RunLocation]
) -> dict[Span, int]:
    """Return each span from the record `start` on, with the index after that of its last record."""
    stops: dict[Span, int] = {}
    current = None
    for index in range(start, len(partition)):
        record = partition[index]
        # A rollback can leave a record whose rows are all void.
        if record.logs is None or (record.has_block_counts and not record.row_counts):
            continue
        location = locations.get(record.logs.checksum) if is_segment(record.logs) else None
        span_type = MergedSpan if location else Span if is_segment(record.logs) else InlineSpan
        if current is None or type(current) is not span_type or not current.can_append():
            current = span_type(record.first_block)
        current.append(record, location)
        stops[current] = index + 1
    return stops


class PartitionCatalog:
    """The spans of one version of a partition, under one version of the runs."""

    def __init__(
        self,
        partition: tuple[ManifestEntry, ...],
        locations: Mapping[int, RunLocation],
        previous: "PartitionCatalog | None" = None,
    ) -> None:
        self.partition = partition
        self.locations = locations
        self._partition_stops: dict[Span, int] = {}
        start = 0
        # A commit changes the end of a partition, so most spans carry over.
        if previous is not None and previous.locations is locations:
            for span in previous.spans[:-1]:
                stop = previous._partition_stops[span]
                if partition[start:stop] != previous.partition[start:stop]:
                    break
                self._partition_stops[span] = start = stop
        # Of the others, those that come out the same keep what they have cached.
        old_spans = {span.first_block: span for span in previous.spans} if previous else {}
        changed_spans = [span for span in old_spans.values() if span not in self._partition_stops]
        old_parts = {part.first_block: part for span in changed_spans for part in span.parts}
        for span, stop in _build_spans(partition, start, locations).items():
            if isinstance(span, MergedSpan):
                span.keep_parts(old_parts)
            self._partition_stops[span.choose_cached(old_spans)] = stop
        self.spans: list[Span] = list(self._partition_stops)

    @cached_property
    def records(self) -> list[ManifestEntry]:
        """Those that have rows."""
        return list(chain.from_iterable(span.records for span in self.spans))

    @cached_property
    def timed_records(self) -> list[ManifestEntry]:
        """Those whose rows are all stored with their timestamps."""
        return [record for record in self.records if record.first_timestamp]

    @cached_property
    def partly_timed_records(self) -> list[ManifestEntry]:
        """Those in which only some rows are stored with their timestamps, as after a merge."""
        return [record for record in self.records if record.last_timestamp and not record.first_timestamp]

    @cached_property
    def time_bounds(self) -> tuple[list[int], list[int]]:
        """For each of `timed_records`, the highest timestamp through it and the lowest from it on.

        Both ascend, also on a chain whose timestamps don't.
        """
        highest = accumulate((record.last_timestamp for record in self.timed_records), max)
        lowest = accumulate((record.first_timestamp for record in reversed(self.timed_records)), min)
        return list(highest), list(lowest)[::-1]
