"""Divides a layer's records into spans, each of which one index probe covers."""

from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import chain
from operator import attrgetter

from chainfill.metadata.records import Record
from chainfill.query.index_runs import RunLocation
from chainfill.query.spans import InlineSpan, MergedSpan, Span
from chainfill.segments.reader import is_segment

_get_first_block = attrgetter("first_block")
_get_last_block = attrgetter("last_block")


def find_overlap(items: Sequence[Record | Span], first_block: int, last_block: int) -> range:
    if items and first_block <= items[0].last_block and items[-1].first_block <= last_block:
        # The common case. Each step of a search would miss the CPU cache.
        return range(len(items))
    start = bisect_left(items, first_block, key=_get_last_block)
    return range(start, bisect_right(items, last_block, key=_get_first_block))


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
            location = locations.get(record.logs.checksum) if is_segment(record.logs) else None
            span_type = MergedSpan if location else Span if is_segment(record.logs) else InlineSpan
            if current is None or type(current) is not span_type or not current.can_append(location):
                current = span_type(record.first_block)
                self.spans.append(current)
            current.append(record, index, location)

    @cached_property
    def records(self) -> list[Record]:
        """Those that have rows."""
        return list(chain.from_iterable(span.records for span in self.spans))

    @cached_property
    def untimed_records(self) -> list[Record]:
        return [record for record in self.records if not (record.first_timestamp and record.last_timestamp)]
