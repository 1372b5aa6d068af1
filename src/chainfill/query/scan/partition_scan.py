"""Scans one partition: records with the same sources, which therefore never overlap."""

from collections.abc import Awaitable, Callable, Sequence
from functools import cached_property

from chainfill.model.logs import LogBatch
from chainfill.query.filters import EventFilter
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.key_runs.lookups import PartitionRuns
from chainfill.query.planning.candidates import CandidateStream
from chainfill.query.positions import (
    Position,
    ScanRange,
    count_rows_through,
    get_block_end,
    get_block_start,
    get_position,
    get_range_end,
    merge_logs,
)
from chainfill.query.segments.catalog import PartitionCatalog
from chainfill.query.segments.row_filter import filter_logs
from chainfill.query.segments.segment_reads import ReadResult, RowQuery, encode_row_filter
from chainfill.query.segments.source_map import SourceMap
from chainfill.query.shard_index.lookups import PartitionSearcher
from chainfill.storage.format.decoder import MAX_INTEGER
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.format.layout import TOPIC0
from chainfill.storage.key_runs.search import KeyQuery

READ_COST = 256
"""Work is counted in decoded rows. Reading a row group, or one segment's index, counts as this many."""
MAX_CONCURRENT_PROBES = 4
"""Holders probe concurrently, so those of this many count once. A lookup is then seldom cut short while the
shard indexes are being built, and its cost does not grow with the cluster."""
MAX_UNFILTERED_ROWS = 256
"""Up to this many rows cost less to send than each holder's exact test of their arguments."""
MAX_ADVANCE_DATA_BYTES = 1 << 20
"""After this much log data no further round starts, so that the caller can end a large page."""

NO_LOGS = LogBatch.empty()

TimestampFiller = Callable[[LogBatch], Awaitable[LogBatch]]


def _clamp_time(time: int | None) -> int | None:
    return time and max(0, min(time, MAX_INTEGER))


class PartitionScan:
    def __init__(
        self,
        client: LookupClient,
        catalog: PartitionCatalog,
        sources: SourceMap,
        key_runs: PartitionRuns,
        searcher: PartitionSearcher,
        event_filter: EventFilter,
        scan_range: ScanRange,
        fill_timestamps: TimestampFiller,
        max_data_bytes: int | None,
    ) -> None:
        self._max_data_bytes = max_data_bytes
        self._fill_timestamps = fill_timestamps
        self._client = client
        self._sources = sources
        self._filter = event_filter
        self._range = scan_range
        self._after = scan_range.after

        self._catalog = catalog
        self._key_runs = key_runs
        self._searcher = searcher
        self._stored_mask = sources.get_stored_mask(event_filter.source_mask)
        self._run_key = event_filter.clauses[0].run_key if event_filter.clauses else None
        self._segment_range = scan_range
        self._candidates: CandidateStream | None = None
        """Of `_segment_range`, which is being read from the segments."""

        self.cost = 0
        self.logs = NO_LOGS
        """Matching rows that were not taken yet, in the scan's order, with the definition's source bits."""
        self.progress: Position | None = None
        """All matching rows up to here have been read. None once all in the range have."""
        first_block, last_block, descending, _ = scan_range
        if catalog.spans and first_block <= last_block:
            self.progress = (
                get_block_end(max(first_block, min(catalog.spans[-1].last_block, last_block)))
                if descending
                else get_block_start(min(last_block, max(catalog.spans[0].first_block, first_block)))
            )

    def take_rows(self, position: Position | None) -> LogBatch:
        """Remove and return the rows up to `position`, or all of them."""
        logs = self.logs
        if position is None or position == self.progress:
            self.logs = NO_LOGS
            return logs
        count = count_rows_through(logs, position, self._range.descending)
        self.logs = logs.slice(count, len(logs))
        return logs.slice(0, count)

    async def advance(self, row_target: int, cost_limit: int) -> None:
        """Read about `row_target` rows and keep those that match. Stop at `cost_limit`, after some work."""
        batches, decoded_row_count = [], 0
        while True:
            if self._candidates is None and self._run_key is not None:
                logs = await self._search_key_runs(self._run_key, row_target - decoded_row_count)
                row_count = len(logs)
            else:
                logs, row_count = await self._read_round(row_target - decoded_row_count, cost_limit)
            batches.append(logs)
            decoded_row_count += row_count
            if self.progress is None or self.cost >= cost_limit or decoded_row_count >= row_target:
                break
            if sum(batch.data_size for batch in batches) >= MAX_ADVANCE_DATA_BYTES:
                break
        if len(logs := LogBatch.concatenate(batches)):
            logs = self._sources.translate(logs)
            logs = await self._fill_timestamps(logs) if self._filter.needs_timestamps else logs
            self.logs = LogBatch.concatenate([self.logs, filter_logs(logs, self._filter)])

    @cached_property
    def _row_filter(self) -> bytes | None:
        """The clauses alone leave few rows that the other tests reject."""
        return None if self._filter.event_tests is None else encode_row_filter(self._filter, self._sources)

    @cached_property
    def _clauses(self) -> tuple[Clause, ...]:
        clauses = self._filter.clauses
        if self._stored_mask != self._sources.stored_mask and (
            self._filter.event_tests is None or len(clauses) < 2
        ):
            return *clauses, Clause.from_source_mask(self._stored_mask)
        return clauses

    async def _search_key_runs(self, key: int, row_target: int) -> LogBatch:
        """Raise `progress`, or have the next rounds read the blocks that the runs lack from the segments."""
        first_block, last_block, descending, _ = self._range
        clauses, after = self._filter.clauses, self._after
        query = KeyQuery(
            key,
            clauses[0].column_mask,
            clauses[-1].keys.tobytes() if clauses[-1].column_mask == 1 << TOPIC0 else b"",
            self._stored_mask,
            first_block,
            last_block,
            descending,
            after and after[:3],
            row_target,
        )
        logs, is_full, gap, _ = await self._key_runs.search(self._catalog.partition, query)
        self.cost += len(logs)
        if not is_full and gap is None:
            self.progress = None
        elif logs:
            self.progress = self._after = get_position(logs, len(logs) - 1)
        if gap is not None:
            self._open_segments(ScanRange(*gap, descending, self._after).narrow_blocks())
        return logs

    def _open_segments(self, scan_range: ScanRange) -> CandidateStream:
        self._segment_range = scan_range
        self._candidates = CandidateStream(
            self._client.reader, self._catalog, self._searcher, self._clauses, scan_range
        )
        return self._candidates

    def _record_position(self, position: Position | None) -> None:
        """None is the end of `_segment_range`."""
        if position is None or position == get_range_end(self._segment_range):
            self._candidates, position = None, get_range_end(self._segment_range)
        self.progress = self._after = None if position == get_range_end(self._range) else position

    async def _read_round(self, row_target: int, cost_limit: int) -> tuple[LogBatch, int]:
        """Raise `progress`. Returns the rows up to there, and the number that were decoded."""
        max_read_count = max(1, (cost_limit - self.cost) // READ_COST)
        candidates, descending = self._candidates or self._open_segments(self._range), self._range.descending
        if not (reads := await candidates.plan_round(row_target, max_read_count)):
            self._record_position(None)
            return NO_LOGS, 0
        query = RowQuery(
            [(clause.column_mask, bytearray(clause.keys.data)) for clause in self._clauses],
            self._stored_mask,
            descending,
            self._after and self._after[:3],
            (_clamp_time(self._filter.from_time), _clamp_time(self._filter.to_time)),
            row_target,
            max_read_count,
            self._row_filter if row_target > MAX_UNFILTERED_ROWS and self._client.has_holders else None,
            self._filter.skipped_columns,
            self._max_data_bytes,
        )
        results = await self._client.read_segments(query, reads)
        logs, position = self._merge_results(results)
        row_count = sum(result.decoded_row_count for result in results)
        probe_counts = [result.probe_count for result in results]
        read_count = max(*probe_counts, sum(probe_counts) // MAX_CONCURRENT_PROBES)
        self.cost += row_count + READ_COST * (read_count + sum(result.row_group_count for result in results))
        candidates.finish_round(position, row_count)

        if position is None and not candidates.is_exhausted():
            position = (
                get_block_start(reads[-1].first_block) if descending else get_block_end(reads[-1].last_block)
            )
        self._record_position(position)
        return logs, row_count

    def _merge_results(self, results: Sequence[ReadResult]) -> tuple[LogBatch, Position | None]:
        """Return the rows up to the first position at which a holder has stopped, and that position."""
        descending = self._range.descending
        logs = merge_logs([result.logs for result in results], descending)
        stops = [result.position for result in results if result.position is not None]
        if not stops:
            return logs, None
        position = Position(*(max if descending else min)(stops))
        return logs if len(results) == 1 else logs.slice(
            0, count_rows_through(logs, position, descending)
        ), position
