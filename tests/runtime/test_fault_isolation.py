import asyncio

from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task


async def test_boundary_records_the_exception_of_a_spawned_task(caplog):
    async def fail():
        raise KeyError("page")

    boundary = FaultBoundary("The probe")
    await asyncio.wait([spawn_task(fail(), boundary)])

    assert boundary.failure_reason == "The probe failed and restarts: KeyError: 'page'"
    assert "Traceback" in caplog.text


async def test_cancellation_of_a_spawned_task_is_no_failure():
    boundary = FaultBoundary("The probe")
    (task := spawn_task(asyncio.sleep(3600), boundary)).cancel()
    await asyncio.wait([task])

    assert boundary.failure_reason is None
