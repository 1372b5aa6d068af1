import pytest

from chainfill.coordinator.scheduling.task_sizer import BackfillLoad, TaskSizer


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
