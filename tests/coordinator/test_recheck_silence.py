"""Only an endpoint's own fault ends the wait for its recheck, also once the other one has finished."""

import itertools
import math

import pytest

from chainfill.coordinator.maintenance.verification.passes import SILENCE_SECONDS
from chainfill.rpc.endpoints.permits import EndpointLimits
from tests.coordinator.test_verification_planner import DEAD, FAST, LAST_BLOCK, World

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


@pytest.mark.parametrize("idle_seconds", [0, 30], ids=["reporting", "without_progress"])
def test_outage_of_the_workers_network_is_no_silence(world, idle_seconds):
    """The finished endpoint has no task that could fail too."""
    assert {lease.task.endpoint_index for lease in world.planner.leases.values()} == {1}
    world.advance_task = lambda lease: None
    assert_awaited(world, idle_seconds)
    del world.advance_task
    speeds, start_time = world.speeds, world.now
    world.speeds, world.get_response_age = [DEAD, DEAD], lambda node: world.now - start_time

    assert_awaited(world, 120)

    assert world.planner.list_probed_nodes()
    world.speeds, world.get_response_age = speeds, lambda node: 0.0
    assert_awaited(world, 200)
    assert world.rechecked_block == LAST_BLOCK


def test_endpoint_is_silent_once_any_node_that_has_failed_on_it_gets_a_response(world):
    """Each retry goes to another node, and most of them have not been probed yet."""
    nodes = map(str, itertools.count())

    def advance_task(lease):
        lease.node = next(nodes)
        World.advance_task(world, lease)

    world.speeds, world.advance_task = [FAST, DEAD], advance_task
    world.get_response_age = lambda node: 2.0 if node == "0" else math.inf
    world.run_for(SILENCE_SECONDS + 1)
    assert world.rechecked_block == LAST_BLOCK
    assert not world.planner.list_probed_nodes()


def test_blocks_of_an_unreadable_segment_stay_awaited(world):
    def advance_task(lease):
        if lease.next_block <= 50_000 < lease.next_block + world.speeds[1]:
            return world.planner.release_task(lease.task.id, STORAGE_ERROR)
        return World.advance_task(world, lease)

    world.advance_task = advance_task
    world.run_for(400)
    assert world.rechecked_block < 50_000


def test_dead_endpoint_is_silent_beside_one_that_answers_each_probe_after_8_seconds(world):
    world.speeds, world.limits = [FAST, DEAD], [EndpointLimits(hedge_delay=12), EndpointLimits()]
    start_time = world.now
    world.get_response_age = lambda node: (world.now - start_time) % 13
    world.run_for(SILENCE_SECONDS + 5)
    assert world.rechecked_block == LAST_BLOCK
