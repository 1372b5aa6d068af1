from chainfill.worker.activity_clock import Activity, ActivityClock


def test_time_is_divided_between_computing_and_the_wait_cause_and_reported_once_a_second():
    clock = ActivityClock()
    clock.add_interval(0.5, 0.25, Activity.PROVIDER)
    first_report = clock.reported_seconds
    clock.add_interval(0.5, 1.25, Activity.STORE)
    assert first_report == {}
    assert clock.reported_seconds == {"compute": 0.625, "provider": 0.375, "store": 0}


def test_a_worker_without_tasks_reports_the_remainder_and_then_no_change():
    clock = ActivityClock()
    clock.add_interval(0.5, 0, Activity.PERMIT)
    for _ in range(3):
        clock.add_interval(1, 0.5, None)
        assert clock.reported_seconds == {"compute": 0, "permit": 0.5}
