from types import SimpleNamespace

import pytest

from chainfill.coordinator.maintenance.compaction import (
    MERGED_ROW_COUNT,
    SWEEP_INTERVAL_SECONDS,
    MergePlanner,
)
from chainfill.metastore.manifest import InlineBlob, ManifestEntry, ObjectBlob, RecordKind, RowCount

HEAD, HEAD_OBJECT, EMPTY, SMALL, LARGE = "head", "head object", "empty", "small", "large"
ROW_COUNTS = {HEAD: 10, HEAD_OBJECT: 10, EMPTY: 0, SMALL: 1_000, LARGE: MERGED_ROW_COUNT}


def create_records(kinds, first_block=0):
    """One record for each block."""
    blobs = {HEAD: InlineBlob(bytes(1_000)), EMPTY: None}
    return [
        ManifestEntry(
            id=str(block),
            kind=RecordKind.EVENTS,
            first_block=block,
            last_block=block,
            last_block_hash=b"",
            sources=("source",),
            logs=blobs.get(kind, ObjectBlob(str(block), 300_000, 0)),
            row_counts=(RowCount(block, 1, ROW_COUNTS[kind]),),
            has_block_counts=kind in (HEAD, HEAD_OBJECT),
        )
        for block, kind in enumerate(kinds, first_block)
    ]


def create_planner(records, busy_records=()):
    state = SimpleNamespace(backfill_end_block=len(records) - 1, partitions={"key": records}, records={})
    return state, MergePlanner(state, lambda record: record in busy_records, 0)


def test_head_records_are_merged_although_inline_blobs_and_objects_alternate():
    state, planner = create_planner(records := create_records([HEAD, HEAD_OBJECT] * 15))
    state.backfill_end_block = 9
    assert planner.plan_merge(False, 0) is None
    state.backfill_end_block = 19
    assert planner.plan_merge(False, 0) == records[:20]


@pytest.mark.parametrize(
    ("kinds", "expected"),
    [
        ([LARGE, HEAD, HEAD, LARGE], slice(1, 3)),
        ([SMALL, HEAD, SMALL, HEAD, SMALL, HEAD], slice(0, 5)),
        ([SMALL, EMPTY, SMALL, EMPTY, SMALL, EMPTY], slice(0, 5)),
    ],
)
def test_sweep_merges_the_short_runs_that_records_of_workers_have_ended(kinds, expected):
    _, planner = create_planner(records := create_records(kinds))
    assert planner.plan_merge(False, 0) is None
    assert planner.plan_merge(False, SWEEP_INTERVAL_SECONDS) == records[expected]
    # With frequent handovers the workers never rest. Only a backfill's own objects wait for that.
    assert planner.plan_merge(True, SWEEP_INTERVAL_SECONDS) == (records[expected] if HEAD in kinds else None)


def test_sweep_leaves_the_run_that_the_head_still_extends():
    _, planner = create_planner(create_records([LARGE, SMALL, EMPTY, LARGE, SMALL, HEAD, HEAD, HEAD, HEAD]))
    assert planner.plan_merge(False, SWEEP_INTERVAL_SECONDS) is None


def test_search_skips_settled_records_and_still_finds_new_runs():
    state, planner = create_planner(records := create_records([LARGE] * 100 + [SMALL] * 3))
    assert planner.plan_merge(False, 0) is None
    records += create_records([SMALL], len(records))
    state.backfill_end_block += 1
    assert planner.plan_merge(False, 0) == records[-4:]
    assert planner.visited_count == 4


def test_records_below_a_busy_one_are_not_settled():
    records = create_records([SMALL] * 4 + [LARGE] * 3)
    _, planner = create_planner(records, busy_records := records[:1])
    assert planner.plan_merge(False, 0) is None
    busy_records.clear()
    assert planner.plan_merge(False, 0) == records[:4]


@pytest.mark.parametrize("cause", ["backfill", "rollback"])
def test_settled_records_are_searched_again(cause):
    state, planner = create_planner(records := create_records([LARGE] * 10))
    assert planner.plan_merge(False, 0) is None
    records[:4] = create_records([SMALL] * 4)
    if cause == "backfill":
        assert planner.plan_merge(True, 0) is None
    else:
        del records[4:]
        state.backfill_end_block = 3
    assert planner.plan_merge(False, 0) == records[:4]
