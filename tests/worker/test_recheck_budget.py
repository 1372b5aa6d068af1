"""The bound on the rows of a worker's rechecks."""

import contextlib

import pytest

from chainfill.metastore.manifest import ManifestEntry, RecordKind, RowCount
from chainfill.protocol import VerificationMethod, VerificationTask
from chainfill.worker.tasks.recheck_budget import MAX_ROW_COUNT, RecheckBudget

RECORD_ROW_COUNT = MAX_ROW_COUNT // 4


def build_task(first_block, record_starts):
    records = tuple(
        ManifestEntry(
            id=str(index),
            kind=RecordKind.EVENTS,
            first_block=start,
            last_block=start + 9,
            last_block_hash=b"",
            sources=("source",),
            row_counts=(RowCount(start + 9, 1, RECORD_ROW_COUNT),),
        )
        for index, start in enumerate(record_starts)
    )
    blocks = first_block, records[-1].last_block
    return VerificationTask(
        "id", "", "", 0, 0, VerificationMethod.RECHECK, 0, *blocks, 1, 0, records, {}, False
    )


def test_tasks_beyond_the_budget_compare_only_their_first_records():
    budget, task = RecheckBudget(), build_task(5, [0, 10, 20])
    with contextlib.ExitStack() as stack:
        parts = [stack.enter_context(budget.reserve_rows(task)) for _ in range(3)]
    assert parts == [task, build_task(5, [0]), build_task(5, [0])]
    with pytest.raises(RuntimeError), budget.reserve_rows(task) as part:
        raise RuntimeError
    assert (part, budget.row_count) == (task, 0)


def test_shortened_task_keeps_every_record_of_its_blocks():
    budget = RecheckBudget()
    budget.row_count = MAX_ROW_COUNT
    for first_block, starts, record_count in (5, [0, 3, 5, 10], 3), (0, [0, 0, 10, 10], 2):
        with budget.reserve_rows(build_task(first_block, starts)) as part:
            assert (part.last_block, len(part.records)) == (9, record_count)
