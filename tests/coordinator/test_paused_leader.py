"""Time in which the leader does not run says nothing about its endpoints. In virtual time."""

import asyncio
import itertools

import pytest

from chainfill.ingest.head.running_time import get_running_time, limit_running_time
from tests.coordinator.head_harness import VirtualLoop
from tests.coordinator.test_head_simulation import TICK_SECONDS, Scenario, Simulation

pytestmark = pytest.mark.usefixtures("virtual_time")


def pause_leader(simulation, seconds):
    """The API servers go on, so the reads are checked meanwhile."""
    for _ in range(round(seconds / 0.1)):
        simulation.loop.seconds += 0.1
        simulation.check_reads()


def start_simulation(second_latency, block_seconds):
    """The first endpoint is the faster one, and will stop."""
    simulation = Simulation(Scenario([["stopped"], [0]], 0, block_seconds=block_seconds), seed=1)
    vars(simulation.endpoints[1]).update(latency=second_latency, delays_responses=True)
    simulation.run(6 * block_seconds + 1, has_faults=False)
    return simulation


def stop_first_endpoint_and_reorganize(simulation):
    simulation.stopped_blocks = simulation.history[-1]
    simulation.change_chain(3, 4)


@pytest.mark.parametrize("pause_count", [2, 4])
@pytest.mark.parametrize("second_latency", [0.3, 1.0])
def test_stopped_endpoint_confirms_no_abandoned_block_between_short_pauses(pause_count, second_latency):
    for offset in range(4):
        simulation = start_simulation(second_latency, block_seconds=2)
        simulation.leader.run_for(offset * TICK_SECONDS)
        stop_first_endpoint_and_reorganize(simulation)
        for _ in range(pause_count):
            pause_leader(simulation, 2.6)
            simulation.leader.run_for(0.2)
        simulation.run(10, has_faults=False)


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("fault", ["is_down", "is_hanging"])
def test_stopped_endpoint_confirms_no_abandoned_block_after_an_outage_of_all_endpoints(fault, has_failover):
    for offset in range(4):
        simulation = start_simulation(0.5, block_seconds=2)
        stop_first_endpoint_and_reorganize(simulation)
        for endpoint in simulation.endpoints:
            setattr(endpoint, fault, True)
        if has_failover:
            simulation.fail_over()
        simulation.run(8 + offset * TICK_SECONDS, has_faults=False)
        for endpoint in simulation.endpoints:
            setattr(endpoint, fault, False)
        simulation.run(30, has_faults=False)


def test_new_leader_asks_an_endpoint_that_was_silent_under_the_last_one():
    simulation = start_simulation(0.5, block_seconds=2)
    simulation.endpoints[1].is_down = True
    simulation.run(4, has_faults=False)
    assert simulation.world.state.head_report.silent_endpoints
    simulation.loop.cancel_tasks()
    stop_first_endpoint_and_reorganize(simulation)
    simulation.endpoints[1].is_down = False
    pause_leader(simulation, 10)

    simulation.fail_over()

    simulation.run(10, has_faults=False)


def test_stopped_endpoint_confirms_no_abandoned_block_just_before_the_leader_dies():
    """On a slow chain, polls are 2.9 s apart, and the endpoints take turns."""
    for offset, seconds in itertools.product(range(0, 12, 2), (1.5, 2, 2.5)):
        simulation = start_simulation(0.3, block_seconds=12)
        simulation.leader.run_for(offset * TICK_SECONDS)
        stop_first_endpoint_and_reorganize(simulation)
        simulation.leader.run_for(seconds)
        pause_leader(simulation, 6)


@pytest.mark.parametrize("block_seconds", [1, 12])
@pytest.mark.parametrize("fault", [{"is_hanging": True}, {"latency": 3}, {"latency": 8}, {"rate": 0.5}])
def test_slow_endpoint_hardly_delays_the_confirmations_of_a_fast_one(fault, block_seconds):
    simulation = Simulation(Scenario([[0], [0]], 1, block_seconds=block_seconds), seed=1)
    simulation.run(6 * block_seconds + 1, has_faults=False)
    simulation.readable_ticks.clear()

    vars(simulation.endpoints[1]).update(fault, delays_responses=True)
    simulation.run(40, has_faults=False)

    assert simulation.readable_ticks.count(False) * TICK_SECONDS <= 0.5 * (block_seconds > 1)


@pytest.mark.parametrize("block_seconds", [1, 12])
def test_endpoint_far_behind_delays_no_confirmation_although_other_requests_see_its_heads(block_seconds):
    simulation = Simulation(Scenario([[0], [0]], 1, block_seconds=block_seconds), seed=1)
    state, endpoint = simulation.world.state, simulation.endpoints[1]
    blocks = simulation.history[-1]
    numbers = [number for number in range(state.tip.number) if not state.get_block_hash(number)]
    served = blocks[: numbers[0] + 1]
    endpoint.route = lambda _: served
    simulation.run(24, has_faults=False)
    simulation.readable_ticks.clear()

    for number in numbers[1:]:
        served = blocks[: number + 1]
        simulation.leader.record_response(1, served[-1].header, simulation.loop.seconds)
        simulation.leader.run_for(0.01)
        assert simulation.leader.follower.choice.poll is not None
        simulation.run(1, has_faults=False)

    assert all(simulation.readable_ticks) and len(numbers) > 10


def test_blocked_event_loop_does_not_count_as_the_silence_of_an_endpoint():
    """The poll's request times out meanwhile, and its retry takes a second."""
    simulation = start_simulation(0.03, block_seconds=2)
    source, schedule = simulation.leader.follower.sources[1], simulation.leader.driver._pollers[1].schedule
    simulation.endpoints[1].latency = 9
    while not schedule.pending_count:
        simulation.leader.run_for(0.01)

    simulation.loop.seconds += 8
    simulation.leader.run_for(0.5)

    assert schedule.pending_count and not source.is_silent


def test_running_timeout_excludes_a_pause_and_can_be_restarted():
    async def measure_timeout():
        start_time = get_running_time()
        with pytest.raises(TimeoutError):
            async with limit_running_time(2) as restart_timeout:
                await asyncio.sleep(1)
                restart_timeout()
                loop.seconds += 60
                await asyncio.Future()
        return get_running_time() - start_time

    loop = VirtualLoop()
    start_time = loop.seconds
    assert loop.run_until_complete(measure_timeout()) == pytest.approx(3, abs=0.11)
    assert loop.seconds - start_time == pytest.approx(63, abs=0.3)
