"""What scans derive from one version of a partition. Most of it carries over to the next version."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import chain
from operator import attrgetter

import numpy as np

from chainfill.metastore.manifest import ManifestEntry
from chainfill.query.segments.spans import InlineSpan, SegmentSpan, Span, ends_span
from chainfill.storage.reader import is_segment
from chainfill.storage.shard_index.manifest import sum_digests

_get_first_block = attrgetter("first_block")
_get_last_block = attrgetter("last_block")


def find_overlap(items: Sequence[ManifestEntry | Span], first_block: int, last_block: int) -> range:
    if items and first_block <= items[0].last_block and items[-1].first_block <= last_block:
        # The common case. Each step of a search would miss the CPU cache.
        return range(len(items))
    start = bisect_left(items, first_block, key=_get_last_block)
    return range(start, bisect_right(items, last_block, key=_get_first_block))


def _build_spans(partition: Sequence[ManifestEntry], start: int) -> Iterator[tuple[Span, int]]:
    """Yield each span from the record `start` on, with the index after that of its last record."""
    records: list[ManifestEntry] = []
    span_type: type[Span] = SegmentSpan
    stop = start
    for index, record in enumerate(partition[start:], start):
        # A rollback can leave a record whose rows are all void.
        if record.logs is None or (record.has_block_counts and not record.row_counts):
            continue
        record_type = SegmentSpan if is_segment(record.logs) else InlineSpan
        if records and (record_type is not span_type or ends_span(records)):
            yield span_type(records), stop
            records = []
        records.append(record)
        span_type, stop = record_type, index + 1
    if records:
        yield span_type(records), stop


class SegmentList:
    """The segments of a partition, as a shard index knows them."""

    def __init__(self, spans: list[SegmentSpan]) -> None:
        self.spans = spans
        self.records = list(chain.from_iterable(span.records for span in spans))
        identities = np.concatenate([np.empty((0, 2), np.int64), *(span.identities for span in spans)])
        self.first_blocks, self.digests = identities[:, 0].copy(), identities[:, 1]
        self.digest_sums = sum_digests(self.digests)


class PartitionCatalog:
    def __init__(
        self, partition: tuple[ManifestEntry, ...], previous: "PartitionCatalog | None" = None
    ) -> None:
        self.partition = partition
        self._partition_stops: dict[Span, int] = {}
        self._known_segments: SegmentList | None = None
        old_spans, start = {}, 0
        # A commit changes the end of a partition, so most spans carry over.
        if previous is not None:
            self._known_segments = previous._known_segments
            for span in previous.spans[:-1]:
                stop = previous._partition_stops[span]
                if partition[start:stop] != previous.partition[start:stop]:
                    break
                self._partition_stops[span] = start = stop
            old_spans = {span.first_block: span for span in previous.spans[len(self._partition_stops) :]}
        # Of the others, those that come out the same keep what they have cached.
        for span, stop in _build_spans(partition, start):
            old_span = old_spans.get(span.first_block, span)
            self._partition_stops[old_span if old_span.records == span.records else span] = stop
        self.spans: list[Span] = list(self._partition_stops)
        self.inline_spans = [span for span in self.spans if isinstance(span, InlineSpan)]

    @cached_property
    def segments(self) -> SegmentList:
        spans = [span for span in self.spans if isinstance(span, SegmentSpan)]
        if self._known_segments is None or self._known_segments.spans != spans:
            self._known_segments = SegmentList(spans)
        return self._known_segments

    @cached_property
    def records(self) -> list[ManifestEntry]:
        """Those that have rows."""
        return list(chain.from_iterable(span.records for span in self.spans))

    @cached_property
    def timed_records(self) -> list[ManifestEntry]:
        """Those whose rows are all stored with their timestamps."""
        return list(chain.from_iterable(span.timed_records for span in self.spans))

    @cached_property
    def partly_timed_records(self) -> list[ManifestEntry]:
        """Those in which only some rows are stored with their timestamps, as after a merge."""
        return list(chain.from_iterable(span.partly_timed_records for span in self.spans))

    @cached_property
    def time_bounds(self) -> tuple[Sequence[int], Sequence[int]]:
        """For each of `timed_records`, the highest timestamp through it and the lowest from it on.

        Both ascend, also on a chain whose timestamps don't.
        """
        ranges = np.concatenate([np.empty((0, 2), np.int64), *(span.time_ranges for span in self.spans)])
        return np.maximum.accumulate(ranges[:, 1]).data, np.minimum.accumulate(ranges[::-1, 0])[::-1].data
