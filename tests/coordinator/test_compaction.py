from types import SimpleNamespace

from chainfill.coordinator.maintenance.compaction import plan_merge
from chainfill.metastore.manifest import InlineBlob, ManifestEntry, ObjectBlob, RecordKind, RowCount


def test_head_records_are_merged_although_inline_blobs_and_objects_alternate():
    records = [
        ManifestEntry(
            id=str(block),
            kind=RecordKind.EVENTS,
            first_block=block,
            last_block=block,
            last_block_hash=b"",
            sources=("source",),
            logs=ObjectBlob(str(block), 300_000, 0) if block % 2 else InlineBlob(bytes(1000)),
            row_counts=(RowCount(block, 1, 10),),
            has_block_counts=True,
        )
        for block in range(30)
    ]
    state = SimpleNamespace(backfill_end_block=9, partitions={"key": records}, records={})
    assert plan_merge(state, lambda _: False, False) is None
    state.backfill_end_block = 19
    assert plan_merge(state, lambda _: False, False) == records[:20]
