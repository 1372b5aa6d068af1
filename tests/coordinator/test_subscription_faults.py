"""A `newHeads` subscription and the polls of its endpoint reach nodes that differ."""

import copy

import pytest

from tests.coordinator.head_harness import has_block
from tests.coordinator.test_head_simulation import TICK_SECONDS, Scenario, Simulation

pytestmark = pytest.mark.usefixtures("virtual_time")


class SubscribedSimulation(Simulation):
    """Each tick asserts that no block is readable that was abandoned over 5 s ago."""

    def __init__(self, poll_delay=0, announcement_delay=0.01):
        self.announcement_delay = announcement_delay
        super().__init__(Scenario([[poll_delay]], 1), seed=1)
        self.endpoint = self.endpoints[0]
        self.run(15, has_faults=False)

    def get_blind_seconds(self):
        return 0

    def change_chain(self, depth, length):
        super().change_chain(depth, length)
        if length:
            self.announce_head(self.history[-1])

    def announce_head(self, blocks):
        queue = self.endpoints[0].announcements
        self.loop.call_later(self.announcement_delay, queue.put_nowait, blocks[-1].header)

    def run_idle(self, seconds, repeated_blocks=None):
        for _ in range(int(seconds / TICK_SECONDS)):
            if repeated_blocks:
                self.announce_head(repeated_blocks)
            self.run_tick()


@pytest.mark.parametrize("length", [0, 2])
def test_repeated_announcement_neither_confirms_an_abandoned_head_nor_delays_the_reorg(length):
    simulation = SubscribedSimulation()
    simulation.run_idle(3)
    old = simulation.history[-1]
    simulation.change_chain(2, length)
    simulation.run_idle(10, repeated_blocks=old)
    assert has_block(simulation.history[-1], simulation.world.state.tip) == bool(length)
    assert simulation.readable_ticks[-1] == bool(length)


def test_late_subscription_confirms_no_block_that_a_rewind_has_removed():
    simulation = SubscribedSimulation(announcement_delay=9)
    simulation.run_idle(1)
    simulation.change_chain(8, 0)
    simulation.run_idle(15)
    simulation.check_convergence()


def test_announced_reorg_ends_the_confirmations_of_a_polled_node_that_has_stopped():
    simulation = SubscribedSimulation()
    simulation.run_idle(3)
    old, route = simulation.history[-1], simulation.endpoint.route
    simulation.endpoint.route = lambda _: old
    simulation.change_chain(2, 3)
    simulation.run(25, has_faults=False)
    simulation.endpoint.route = route
    simulation.check_convergence()


@pytest.mark.parametrize("block_count", [1, 20])
def test_fork_that_only_the_subscription_has_refuses_latest_with_a_reason_until_it_ends(block_count):
    """It looks like a polled node that has stopped on an abandoned branch."""
    simulation = SubscribedSimulation()
    fork = copy.copy(simulation.world.chain)
    fork.blocks = simulation.history[-1][:-1]
    for _ in range(block_count):
        fork.mine(1)
        simulation.announce_head(fork.blocks)
        simulation.run_idle(20 / block_count)
    assert not simulation.readable_ticks[-1]
    assert "endpoint0" in simulation.leader.driver.get_stall_reason()

    simulation.run(12, has_faults=False)

    assert simulation.readable_ticks[-1] and simulation.leader.driver.get_stall_reason() is None


@pytest.mark.parametrize("poll_delay", [3, 10])
def test_latest_is_readable_although_the_subscription_is_ahead_of_the_polled_node(poll_delay):
    simulation = SubscribedSimulation(poll_delay)
    simulation.readable_ticks.clear()
    simulation.run(40, has_faults=False)
    assert simulation.get_readable_share() == 1
