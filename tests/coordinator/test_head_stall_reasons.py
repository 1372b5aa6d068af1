"""Each lasting refusal of `latest` has a true reason, and a catch-up that advances has none."""

from types import SimpleNamespace

import pytest

from chainfill.coordinator.head.fork_choice import ForkChoice
from chainfill.coordinator.head.stall_monitor import StallMonitor
from chainfill.metastore.manifest import BlockId
from tests.coordinator.test_head_simulation import Scenario, Simulation

pytestmark = pytest.mark.usefixtures("virtual_time")


def collect_reasons(simulation, seconds, has_faults=False):
    """Return the stall reason at the end of each second."""
    reasons = []
    for _ in range(seconds):
        simulation.run(1, has_faults)
        reasons.append(simulation.leader.driver.get_stall_reason())
    return reasons


def test_new_leader_names_the_endpoint_whose_first_poll_hangs():
    simulation = Simulation(Scenario([[0], [0]], 1), seed=1)
    simulation.run(5, has_faults=False)
    simulation.endpoints[1].is_hanging = True
    simulation.fail_over()

    reasons = collect_reasons(simulation, 30)

    assert all("endpoint1 has not answered its first poll" in reason for reason in reasons[5:20])
    assert simulation.readable_ticks[-1] and reasons[-1] is None


def test_provider_that_is_too_slow_for_latest_is_named_until_it_is_fast_again():
    simulation = Simulation(Scenario([[0]], 1), seed=1)
    assert not any(collect_reasons(simulation, 20))

    simulation.endpoints[0].latency = 3
    reasons = collect_reasons(simulation, 40)

    assert not any(simulation.readable_ticks[-80:])
    assert all("endpoint0 takes 3.0 s for a call" in reason for reason in reasons[-10:])
    simulation.endpoints[0].latency = 0.03
    assert not any(collect_reasons(simulation, 10)[5:])


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_frequent_reorgs_do_not_restart_a_catch_up_under_a_rate_limit(seed):
    """The headers for the handover take about a minute. After 10 s without progress, a failure drops them."""
    scenario = Scenario([[0]], 0, block_seconds=0.5, reorg_seconds=4, options={"rate": 20})
    simulation = Simulation(scenario, seed, finality_depth=192)
    simulation.run(5, has_faults=False)
    tip_block = simulation.world.state.tip.number
    simulation.change_chain(0, 600)

    reasons = []
    while simulation.world.state.tip.number < tip_block + 400:
        reasons += collect_reasons(simulation, 1, has_faults=True)
        assert len(reasons) < 90

    assert sum(map(bool, reasons)) < 0.2 * len(reasons)


@pytest.mark.parametrize(
    ("error_times", "expected_time"), [([8, 9], 29), (range(1, 40), 11), (range(9, 40), 14)]
)
def test_error_in_a_catch_up_is_a_stall_once_it_has_lasted_or_nothing_is_committed_for_long(
    error_times, expected_time
):
    """A reorg causes errors for a second or two, and under a low rate limit the next commit takes 15 s."""
    simulation = Simulation(Scenario([[0]], 0), seed=1)
    simulation.run(5, has_faults=False)
    state = simulation.world.state
    source = SimpleNamespace(last_head=SimpleNamespace(header=BlockId(state.tip.number + 100, b"")))
    source.is_awaited = False
    follower = SimpleNamespace(is_following=True, sources=[source], choice=ForkChoice())
    monitor, stall_times = StallMonitor(state, follower, [], now=0), []

    for now in range(40):
        if now in error_times:
            monitor.record_error("its head has changed", now)
        stall_times += [now] * bool(monitor.describe_stall(None, now))

    assert stall_times == list(range(expected_time, 40))
