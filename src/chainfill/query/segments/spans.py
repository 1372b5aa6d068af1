"""Spans: consecutive records of a partition. What is derived from them is kept while they are unchanged."""

import asyncio
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np

from chainfill.metastore.manifest import Blob, ManifestEntry
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.format.segment_index import Postings, mark_row_groups
from chainfill.storage.reader import SegmentReader, is_segment
from chainfill.storage.shard_index.manifest import compute_segment_digest
from chainfill.storage.shard_index.runs import Integers

MEAN_SPAN_SEGMENTS = 128
MAX_INLINE_RECORDS = 64
INLINE_RECORDS_PER_TIME_SLICE = 16

Candidate = tuple[ManifestEntry, bytes | None]
"""A record and the bitmap of its candidate row groups, unless its own index has to be probed."""


def get_logs(record: ManifestEntry) -> Blob:
    assert record.logs is not None
    return record.logs


def ends_span(records: Sequence[ManifestEntry]) -> bool:
    """A segment's checksum decides, so that an inserted or removed record changes only its own span."""
    blob = records[-1].logs
    return blob.checksum % MEAN_SPAN_SEGMENTS == 0 if is_segment(blob) else len(records) == MAX_INLINE_RECORDS


class Span:
    def __init__(self, records: list[ManifestEntry]) -> None:
        self.records = records
        self.first_block, self.last_block = records[0].first_block, records[-1].last_block

    @cached_property
    def timed_records(self) -> list[ManifestEntry]:
        return [record for record in self.records if record.first_timestamp]

    @cached_property
    def partly_timed_records(self) -> list[ManifestEntry]:
        return [record for record in self.records if record.last_timestamp and not record.first_timestamp]

    @cached_property
    def time_ranges(self) -> Integers:
        """The lowest and the highest timestamp of each of `timed_records`."""
        ranges = [(record.first_timestamp, record.last_timestamp) for record in self.timed_records]
        return np.array(ranges, np.int64).reshape(-1, 2)


class SegmentSpan(Span):
    @cached_property
    def identities(self) -> Integers:
        """The first block and the digest of each segment."""
        return np.array(
            [
                (record.first_block, compute_segment_digest(record.logs.checksum, record.first_block))
                for record in self.records
                if is_segment(record.logs)
            ],
            np.int64,
        )


class InlineSpan(Span):
    """Records whose logs are not segments. Their keys are held in memory, with row groups numbered from 0."""

    _postings: Postings | None = None
    _group_bounds: Sequence[int] = ()
    """Record i has the row groups from `_group_bounds[i]` up to `_group_bounds[i + 1]`."""

    async def read_postings(self, reader: SegmentReader) -> Postings:
        if self._postings is None:
            parts, bounds = [], [0]
            for count, record in enumerate(self.records, 1):
                postings, group_count = await reader.read_postings(get_logs(record))
                parts.append(postings + bounds[-1])
                bounds.append(bounds[-1] + group_count)
                if count % INLINE_RECORDS_PER_TIME_SLICE == 0:
                    await asyncio.sleep(0)
            self._group_bounds, self._postings = bounds, np.sort(np.concatenate(parts))
        return self._postings

    async def find_candidates(
        self, reader: SegmentReader, clauses: Sequence[Clause], indexes: range, descending: bool
    ) -> Iterator[Candidate]:
        """Return those of the records at `indexes` that have a row group with a key of every clause."""
        postings = await self.read_postings(reader)
        return self._iterate_candidates(
            mark_row_groups(postings, self._group_bounds[-1], clauses), indexes, descending
        )

    def _iterate_candidates(self, bitmap: bytearray, indexes: range, descending: bool) -> Iterator[Candidate]:
        bounds = self._group_bounds
        start, stop = bounds[indexes.start], bounds[indexes.stop]
        find_mark = bitmap.rfind if descending else bitmap.find
        while (group := find_mark(1, start, stop)) >= 0:
            index = bisect_right(bounds, group) - 1
            yield self.records[index], bytes(bitmap[bounds[index] : bounds[index + 1]])
            start, stop = (start, bounds[index]) if descending else (bounds[index + 1], stop)
