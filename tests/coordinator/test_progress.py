"""The estimate counts work instead of blocks, and only lasting failures are a stall."""

import pytest

from chainfill.coordinator.progress.estimator import (
    MIN_WINDOW_SECONDS,
    BackfillEstimator,
    CallLimits,
    RateMeter,
)
from chainfill.coordinator.progress.stall_detector import FAILURE_MEMORY_SECONDS, STALL_SECONDS, StallDetector
from chainfill.coordinator.scheduling.scheduler import Lease
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    RowCount,
    SetBase,
)
from chainfill.protocol import Task, TaskStatus
from chainfill.storage.record_builder import list_fingerprints
from tests.coordinator.model import DEFINITION

HALF = 500_000


@pytest.fixture
def estimator():
    """The lower half of the chain is saved, with 1 row per block. The upper half has 9."""
    state = ChainState()
    counts = (RowCount(HALF - 1, 1, HALF),)
    record = ManifestEntry(
        "", RecordKind.EVENTS, 0, HALF - 1, b"", list_fingerprints(DEFINITION, 7), row_counts=counts
    )
    state.apply(
        1, [ProposeDefinition(DEFINITION), SetBase(BlockId(2 * HALF - 1, bytes(32))), AddRecord(record)]
    )
    estimator = BackfillEstimator(state)
    for _ in range(64):
        profile = estimator.profiles[RecordKind.EVENTS]
        gap = profile.find_widest_gap()
        profile.add_rows(gap[len(gap) // 2], gap[len(gap) // 2] + 9, 90)
    return estimator


@pytest.mark.parametrize(("max_range", "saved_fraction"), [(None, 0.1), (10, 0.5)])
def test_saved_fraction_counts_calls(estimator, max_range, saved_fraction):
    estimate = estimator.estimate_progress(0, [], CallLimits(max_range, 1_000))
    assert estimate == (pytest.approx(saved_fraction, rel=0.02), None)


def test_remaining_time_follows_the_fetched_blocks(estimator):
    limits, task = CallLimits(None, 1_000), Task("task", "test", DEFINITION.version, 0, HALF, 2 * HALF - 1, 7)
    estimator.estimate_progress(100, [], limits)
    lease = Lease(task, DEFINITION, TaskStatus(task.id, HALF + HALF // 5, task.last_block))
    assert estimator.estimate_progress(105, [lease], limits).seconds_left == pytest.approx(20, rel=0.05)


def test_progress_of_one_block_gives_no_remaining_time(estimator):
    limits, task = CallLimits(None, 1_000), Task("task", "test", DEFINITION.version, 0, HALF, 2 * HALF - 1, 7)
    estimator.estimate_progress(100, [], limits)
    lease = Lease(task, DEFINITION, TaskStatus(task.id, HALF + 1, task.last_block))
    assert estimator.estimate_progress(105, [lease], limits).seconds_left is None


def test_scanned_blocks_count_half_until_they_are_proven(estimator):
    limits, task = CallLimits(10, 1_000), Task("task", "test", DEFINITION.version, 0, HALF, 2 * HALF - 1, 7)
    estimator.estimate_progress(100, [], limits)
    lease = Lease(task, DEFINITION, TaskStatus(task.id, HALF, task.last_block, scanned_block=task.last_block))
    assert estimator.estimate_progress(130, [lease], limits).seconds_left == pytest.approx(30)


def test_rate_covers_only_the_window():
    meter = RateMeter()
    assert meter.measure_rate(0) == 0
    meter.total = 1_000_000
    meter.measure_rate(1)
    meter.total += 50 * MIN_WINDOW_SECONDS
    assert meter.measure_rate(1 + MIN_WINDOW_SECONDS) == 50


def test_only_failures_that_last_without_a_saved_record_are_a_stall():
    detector = StallDetector()
    detector.record_failure("first", 0)
    assert detector.get_stall_reason(2 * STALL_SECONDS) is None
    detector.record_failure("second", 2 * STALL_SECONDS)
    assert detector.get_stall_reason(2 * STALL_SECONDS) == "second"
    assert detector.get_stall_reason(3 * STALL_SECONDS + FAILURE_MEMORY_SECONDS) is None
    detector.reset(3 * STALL_SECONDS)
    detector.record_failure("slow", 3 * STALL_SECONDS + 1, duration=STALL_SECONDS)
    assert detector.get_stall_reason(3 * STALL_SECONDS + 1) is None
