"""Only an endpoint's own fault ends the wait for its recheck, also once the other one has finished."""

import pytest

from tests.coordinator.test_verification_planner import DEAD, FAST, LAST_BLOCK, World
from tests.harness.known_issues import check_expected, mark_known_issue

STORAGE_ERROR = "object a: no storage node answers"


@pytest.fixture
def world():
    world = World([FAST, FAST // 10], 'required_assurance = "rechecked"')
    world.run_for(15)
    assert world.compared_counts[0] == LAST_BLOCK + 1 > 2 * world.compared_counts[1]
    return world


def assert_awaited(world, seconds):
    for _ in range(seconds):
        world.run_for(1)
        assert world.rechecked_block < world.compared_counts[1]


@pytest.mark.parametrize("has_failed", [False, True], ids=["healthy", "after_one_failure"])
@pytest.mark.parametrize("error", [STORAGE_ERROR, None], ids=["storage", "lost_worker"])
def test_failures_of_the_cluster_are_no_silence(world, error, has_failed):
    for task_id in list(world.planner.leases) if has_failed else ():
        world.planner.release_task(task_id, "connection refused")
    world.advance_task = lambda lease: world.planner.release_task(lease.task.id, error)
    assert_awaited(world, 120)
    del world.advance_task
    assert_awaited(world, 200)
    assert world.rechecked_block == LAST_BLOCK


def test_task_that_hangs_beside_a_healthy_endpoint_is_no_silence(world):
    world.advance_task = lambda lease: None
    assert_awaited(world, 120)
    world.unhealthy_indexes = {1}
    world.run_for(2)
    assert world.rechecked_block == LAST_BLOCK


def test_time_without_workers_is_no_silence(world):
    for task_id in list(world.planner.leases):
        world.planner.release_task(task_id, "connection refused")
    world.worker_count, world.planner.lease_task = 0, lambda: None
    assert_awaited(world, 120)


def test_outage_of_all_endpoints_is_no_silence(world):
    world.speeds, world.unhealthy_indexes = [DEAD, DEAD], {0, 1}
    assert_awaited(world, 120)


@mark_known_issue("The finished endpoint has no task that could fail too")
def test_outage_of_the_workers_network_is_no_silence(world):
    """The leader's polls succeed, so both endpoints stay healthy."""
    assert {lease.task.endpoint_index for lease in world.planner.leases.values()} == {1}
    world.speeds = [DEAD, DEAD]

    world.run_for(30)

    block_count = world.rechecked_block + 1 - world.compared_counts[1]
    check_expected(block_count <= 0, f"{block_count} blocks count as rechecked without endpoint 1")


def test_blocks_of_an_unreadable_segment_stay_awaited(world):
    def advance_task(lease):
        if lease.next_block <= 50_000 < lease.next_block + world.speeds[1]:
            return world.planner.release_task(lease.task.id, STORAGE_ERROR)
        return World.advance_task(world, lease)

    world.advance_task = advance_task
    world.run_for(400)
    assert world.rechecked_block < 50_000
