"""Chooses runs of adjacent small records to merge into one object. No I/O and no clock."""

from collections.abc import Callable, Iterator

from chainfill.metastore.chain_state import ChainState, count_blob_bytes, count_inline_bytes
from chainfill.metastore.manifest import ManifestEntry, ObjectBlob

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


def plan_merge(
    state: ChainState, is_busy: Callable[[ManifestEntry], bool], is_backfilling: bool
) -> list[ManifestEntry] | None:
    """During a backfill only inline and head records are merged: rewriting objects would slow it down."""
    if state.backfill_end_block is None:
        return None
    unfinalized = [
        record
        for partition in state.partitions.values()
        for record in partition[-UNFINALIZED_RECORD_COUNT:]
        if record.last_block > state.backfill_end_block and not _has_object(record)
    ]
    merges_unfinalized = (
        len(unfinalized) >= UNFINALIZED_RECORD_COUNT
        or sum(map(count_inline_bytes, unfinalized)) > UNFINALIZED_INLINE_BYTES
    )

    def get_group(record: ManifestEntry) -> str | None:
        assert state.backfill_end_block is not None
        if isinstance(record.logs, ObjectBlob) and record.logs.size > LARGE_OBJECT_BYTES:
            return None
        if is_busy(record) or record.row_count > MERGED_ROW_COUNT // 2:
            return None
        if record.last_block > state.backfill_end_block:
            return "unfinalized" if merges_unfinalized and not _has_object(record) else None
        if _is_inline_or_from_head(record):
            return "inline"
        return None if is_backfilling else "objects"

    for partition in state.partitions.values():
        for run in _split_runs(partition, get_group):
            if not _is_inline_or_from_head(run[0]):
                run = _drop_dominant_records(run)
                if len(run) >= MIN_OBJECT_COUNT:
                    return run
            elif len(run) >= MIN_INLINE_COUNT or _is_large_inline_run(run):
                return run
    return next(
        ([item] for item in state.records.values() if has_void_rows(item) and not is_busy(item)), None
    )


def has_void_rows(record: ManifestEntry) -> bool:
    """Tell whether a rewrite frees space in the object store. Inline records are merged in any case."""
    return record.void_row_count > 0 and _has_object(record)


def _has_object(record: ManifestEntry) -> bool:
    return any(isinstance(blob, ObjectBlob) for blob in record.blobs)


def _is_inline_or_from_head(record: ManifestEntry) -> bool:
    """The head writes inline blobs and objects in any order, so they are merged together."""
    return record.has_block_counts or not _has_object(record)


def _is_large_inline_run(run: list[ManifestEntry]) -> bool:
    byte_count = sum(map(count_blob_bytes, run))
    entry_count = sum(len(record.row_counts) for record in run)
    return len(run) > 1 and (byte_count >= MIN_INLINE_BYTES or 2 * entry_count >= MAX_MERGED_COUNTS)


def _split_runs(
    partition: list[ManifestEntry], get_group: Callable[[ManifestEntry], str | None]
) -> Iterator[list[ManifestEntry]]:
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
            yield run
            run, row_count, entry_count = [], 0, 0
        if group is not None:
            run.append(record)
            run_group, row_count = group, row_count + record.row_count
            entry_count += 1 + len(record.row_counts)
    if run:
        yield run


def _drop_dominant_records(run: list[ManifestEntry]) -> list[ManifestEntry]:
    """Rewrite a record only when that at least doubles it, so each row is rewritten O(log n) times."""
    row_count = sum(record.row_count for record in run)
    for index, record in enumerate(run):
        if 2 * record.row_count <= row_count:
            return run[index:]
        row_count -= record.row_count
    return []
