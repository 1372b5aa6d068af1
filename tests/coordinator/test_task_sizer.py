import pytest

from chainfill.coordinator.scheduling import task_sizer
from chainfill.coordinator.scheduling.task_sizer import BackfillLoad, Measurements, TaskSizer
from chainfill.protocol import TaskStatus
from tests.harness.known_issues import check_expected, mark_known_issue


@pytest.mark.parametrize(
    ("had_limit", "call_count", "task_count", "is_rate_limited"),
    [
        (False, 60, 1, True),
        (False, 120, 7, False),
        (False, 120, 8, True),
        (False, 900, 59, False),
        (False, 900, 60, True),
        (True, 120, 1, True),
    ],
)
def test_accepted_calls_earn_tasks_during_the_slow_start(had_limit, call_count, task_count, is_rate_limited):
    sizer = TaskSizer()
    sizer.observe_load(BackfillLoad(had_limit, True, 8, 1, 100_000), 0)
    sizer.observe_load(BackfillLoad(False, True, 8, task_count, 100_000, call_count), 60)
    assert sizer.is_rate_limited == is_rate_limited


def test_measurements_of_a_long_chain_are_bounded_and_stay_local(monkeypatch):
    monkeypatch.setattr(task_sizer, "MAX_BUCKET_COUNT", 64)
    measurements = Measurements()
    for number in range(0, 700_000_000, 1_000_000):
        measurements.add(TaskStatus("", number, number, calls_per_block=0.5))
    assert len(measurements._statuses) <= 64
    assert abs(measurements.find_nearest(300_000_000).next_block - 300_000_000) < 2 * 700_000_000 / 64
    assert measurements.estimate_calls(1000) == 500


@mark_known_issue("No signal tells saturated cores from a slow provider: journal/work-follows-demand.md")
def test_tasks_stop_growing_while_hundreds_of_them_make_few_calls_and_the_watermark_stands():
    sizer, call_count = TaskSizer(), 0
    for seconds in range(30):
        call_count += 1_000
        sizer.observe_load(BackfillLoad(False, False, 200, 300, 40_000_000, call_count), seconds)

    check_expected(not sizer.ignores_slow_start, "300 tasks with 3 calls a second each earn further ones")
