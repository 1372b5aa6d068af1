"""Chooses runs of adjacent small records to merge into one object. No I/O and no clock."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from enum import Enum, auto
from functools import partial

from chainfill.metastore.chain_state import ChainState, count_blob_bytes, count_inline_bytes
from chainfill.metastore.manifest import ManifestEntry, ObjectBlob
from chainfill.metastore.snapshot import PartitionKey, slice_partition
from chainfill.model.config.model import MAX_BLOCK

MERGED_ROW_COUNT = 256 * 1024
MAX_MERGED_COUNTS = 8192
"""Records plus their row counts, which keeps the commit of a merge well under the size of a log entry."""
LARGE_OBJECT_BYTES = 8 << 20
MIN_OBJECT_COUNT = 4
MIN_INLINE_COUNT = 128
MIN_INLINE_BYTES = 2 << 20
UNFINALIZED_INLINE_BYTES = 8 << 20
UNFINALIZED_RECORD_COUNT = 2048
"""Past either limit, unfinalized records are merged too, so that stalled finality can't fill the store."""
SWEEP_INTERVAL_SECONDS = 3600.0


class _Group(Enum):
    UNFINALIZED = auto()
    INLINE = auto()
    OBJECTS = auto()


class MergePlanner:
    """A search skips the records that an earlier one has found settled, so its cost does not grow with them.

    The records of a worker end a run of the head's records, as after each downtime. That run then never gets
    long enough, and also divides the objects around it. An hourly *sweep* of all records merges such runs.
    """

    def __init__(self, state: ChainState, is_busy: Callable[[ManifestEntry], bool], now: float) -> None:
        self.visited_count = 0
        """The records that the last search has examined."""
        self._state, self._is_busy = state, is_busy
        self._sweep_time = now + SWEEP_INTERVAL_SECONDS
        self._first_open_blocks: dict[PartitionKey, int] = {}

    def plan_merge(self, is_backfilling: bool, now: float) -> list[ManifestEntry] | None:
        """Rewriting objects would slow a backfill down, so it gets only runs with inline or head records."""
        state, is_sweep = self._state, now >= self._sweep_time
        if (base_block := state.backfill_end_block) is None:
            return None
        is_rolled_back = max(self._first_open_blocks.values(), default=0) > base_block + 1
        if is_backfilling or is_sweep or is_rolled_back:
            self._first_open_blocks = {}
        partitions = {
            key: slice_partition(partition, self._first_open_blocks.get(key, 0), MAX_BLOCK)
            for key, partition in state.partitions.items()
        }
        self.visited_count = sum(map(len, partitions.values()))
        merges_unfinalized = _has_many_unfinalized_records(partitions.values(), base_block)
        has_busy_record = False

        def get_group(record: ManifestEntry, last_object_block: int) -> _Group | None:
            nonlocal has_busy_record
            if isinstance(record.logs, ObjectBlob) and record.logs.size > LARGE_OBJECT_BYTES:
                return None
            if record.row_count > MERGED_ROW_COUNT // 2:
                return None
            if self._is_busy(record):
                has_busy_record = True
                return None
            if record.last_block > base_block:
                return _Group.UNFINALIZED if merges_unfinalized and not _has_object(record) else None
            if _is_inline_or_from_head(record) and record.last_block > last_object_block:
                return _Group.INLINE
            return None if is_backfilling and not is_sweep else _Group.OBJECTS

        for records in partitions.values():
            last_object = next(_iterate_objects_backwards(records), None) if is_sweep else None
            last_block = last_object.last_block if last_object else -1
            for group, run in _split_runs(records, partial(get_group, last_object_block=last_block)):
                if group is not _Group.OBJECTS and _is_long_run(run):
                    return run
                if group is _Group.OBJECTS and (merged := _select_objects(run, is_backfilling)):
                    return merged
        if not (is_backfilling or has_busy_record):
            self._first_open_blocks = {
                key: _find_first_open_block(items) or self._first_open_blocks.get(key, 0)
                for key, items in partitions.items()
            }
        if is_sweep:
            self._sweep_time = now + SWEEP_INTERVAL_SECONDS
        void = (item for item in state.records.values() if item.void_row_count and has_void_rows(item))
        return next(([item] for item in void if not self._is_busy(item)), None)


def has_void_rows(record: ManifestEntry) -> bool:
    """Tell whether a rewrite frees space in the object store. Inline records are merged in any case."""
    return record.void_row_count > 0 and _has_object(record)


def _has_object(record: ManifestEntry) -> bool:
    return any(isinstance(blob, ObjectBlob) for blob in record.blobs)


def _is_inline_or_from_head(record: ManifestEntry) -> bool:
    """The head writes inline blobs and objects in any order, so they are merged together."""
    return record.has_block_counts or not _has_object(record)


def _has_many_unfinalized_records(partitions: Iterable[Sequence[ManifestEntry]], base_block: int) -> bool:
    records = [
        record
        for partition in partitions
        for record in slice_partition(partition, base_block + 1, MAX_BLOCK)[-UNFINALIZED_RECORD_COUNT:]
        if not _has_object(record)
    ]
    byte_count = sum(map(count_inline_bytes, records))
    return len(records) >= UNFINALIZED_RECORD_COUNT or byte_count > UNFINALIZED_INLINE_BYTES


def _is_long_run(run: list[ManifestEntry]) -> bool:
    """For inline and head records."""
    byte_count = sum(map(count_blob_bytes, run))
    entry_count = sum(len(record.row_counts) for record in run)
    is_large = byte_count >= MIN_INLINE_BYTES or 2 * entry_count >= MAX_MERGED_COUNTS
    return len(run) >= MIN_INLINE_COUNT or (len(run) > 1 and is_large)


def _select_objects(run: list[ManifestEntry], is_backfilling: bool) -> list[ManifestEntry]:
    """In a sweep, `run` may have head records. Those are merged however few they are."""
    indexes = [index for index, record in enumerate(run) if record.has_block_counts]
    if (indexes or not is_backfilling) and len(merged := _drop_dominant_records(run)) >= MIN_OBJECT_COUNT:
        return merged
    return run[indexes[0] : indexes[-1] + 1] if indexes else []


def _iterate_objects_backwards(records: Sequence[ManifestEntry]) -> Iterator[ManifestEntry]:
    return (record for record in reversed(records) if not _is_inline_or_from_head(record))


def _find_first_open_block(records: Sequence[ManifestEntry]) -> int | None:
    """Return the block below which no record can join a run with a later one, if there is such a block."""
    row_count = 0
    for record in _iterate_objects_backwards(records):
        if (row_count := row_count + record.row_count) > MERGED_ROW_COUNT:
            return record.last_block + 1
    return None


def _split_runs(
    partition: Sequence[ManifestEntry], get_group: Callable[[ManifestEntry], _Group | None]
) -> Iterator[tuple[_Group | None, list[ManifestEntry]]]:
    """Yield runs of adjacent records of one group that fit in a merged record."""
    run: list[ManifestEntry] = []
    run_group, row_count, entry_count = None, 0, 0
    for record in partition:
        group = get_group(record)
        if run and (
            group != run_group
            or record.first_block != run[-1].last_block + 1
            or row_count + record.row_count > MERGED_ROW_COUNT
            or entry_count >= MAX_MERGED_COUNTS
        ):
            yield run_group, run
            run, row_count, entry_count = [], 0, 0
        if group is not None:
            run.append(record)
            run_group, row_count = group, row_count + record.row_count
            entry_count += 1 + len(record.row_counts)
    if run:
        yield run_group, run


def _drop_dominant_records(run: list[ManifestEntry]) -> list[ManifestEntry]:
    """Rewrite a record only when that at least doubles it, so each row is rewritten O(log n) times."""
    row_count = sum(record.row_count for record in run)
    for index, record in enumerate(run):
        if 2 * record.row_count <= row_count:
            return run[index:]
        row_count -= record.row_count
    return []
