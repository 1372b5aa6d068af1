import pytest

from chainfill.coordinator.scheduling import task_sizer
from chainfill.coordinator.scheduling.task_sizer import BackfillLoad, Measurements, TaskSizer
from chainfill.protocol import TaskStatus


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
