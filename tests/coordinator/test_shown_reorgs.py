"""Behind a load balancer, a reorg counts from the first response to `latest` that shows it."""

import pytest

from tests.coordinator.test_head_simulation import SCENARIOS, SEED_COUNT, TICK_SECONDS, Scenario, Simulation

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("virtual_time")]


class ShownReorgSimulation(Simulation):
    """`abandon_times` has the time at which a response has first contradicted each abandoned block."""

    def __init__(self, scenario, seed, finality_depth=64):
        self.unshown_blocks = {}
        super().__init__(scenario, seed, finality_depth)

    def get_blind_seconds(self):
        return 0

    def change_chain(self, depth, length):
        old = self.history[-1]
        super().change_chain(depth, length)
        for block in old[len(old) - depth :]:
            self.unshown_blocks[block.header.hash] = len(self.history) - 1
            del self.abandon_times[block.header.hash]

    def build_router(self, backends):
        route = super().build_router(backends)

        def route_call(kind):
            blocks = route(kind)
            if kind == "latest" and self.unshown_blocks:
                index = next(i for i, item in reversed(list(enumerate(self.history))) if item is blocks)
                for block_hash in [key for key, value in self.unshown_blocks.items() if value <= index]:
                    self.abandon_times[block_hash] = self.loop.seconds
                    del self.unshown_blocks[block_hash]
            return blocks

        return route_call


BALANCED_SCENARIOS = {
    name: item for name, item in SCENARIOS.items() if "backend" in name and not item.min_reorg_seconds
}


@pytest.mark.parametrize("name", BALANCED_SCENARIOS)
def test_no_abandoned_block_is_readable_5_seconds_after_a_poll_has_shown_the_reorg(name):
    for seed in range(SEED_COUNT):
        ShownReorgSimulation(BALANCED_SCENARIOS[name], seed).run(60)


def run_single_reorg(late_count, removed_count, seed):
    """The new branch is `removed_count` blocks shorter than the old one would be."""
    simulation = ShownReorgSimulation(Scenario([[0, *[12] * late_count]], 0), seed, finality_depth=1_000)
    simulation.run(35, has_faults=False)
    replaced_count = simulation.rng.randint(1, 16)
    simulation.change_chain(replaced_count + removed_count, replaced_count + 1)
    simulation.run(30, has_faults=False)


@pytest.mark.parametrize("late_count", [1, 2, 9])
@pytest.mark.parametrize("removed_count", [0, 16], ids=["longer", "shorter"])
def test_single_reorg_beside_backends_that_are_12_seconds_late(late_count, removed_count):
    for seed in range(SEED_COUNT):
        run_single_reorg(late_count, removed_count, seed)


@pytest.mark.parametrize(
    "arguments", [(2, 16, 13), (9, 16, 17), (9, 0, 15)], ids=["search", "final_search", "unlinked_ancestor"]
)
def test_rare_interleaving_confirms_no_abandoned_block(arguments):
    run_single_reorg(*arguments)


@pytest.mark.parametrize("seed", [2, 5, 8])
def test_reorg_within_the_delay_of_the_late_backends_ends_no_conflict(seed):
    ShownReorgSimulation(SCENARIOS["mostly_late_backends"], seed).run(75)


@pytest.mark.parametrize("seed", [13, 19, 44, 64, 157, 196, 197, 209])
def test_new_leader_looks_for_the_rare_backend_of_a_conflict_that_the_last_one_has_left(seed):
    ShownReorgSimulation(SCENARIOS["mostly_late_backends"], seed).run(60)


def test_new_leader_waits_for_a_slow_endpoint_although_a_late_one_grows():
    """The first poll of the slow endpoint takes a round trip each for its chain id, head and samples."""
    simulation = Simulation(Scenario([[0], [20]], 0), seed=1)
    simulation.loop.cancel_tasks()
    simulation.run_tick = lambda: simulation.loop.run_for(TICK_SECONDS)
    simulation.run(25, has_faults=False)
    simulation.change_chain(22, 23)
    del simulation.run_tick
    simulation.endpoints[0].latency = 4
    simulation.get_blind_seconds = lambda: 4
    simulation.fail_over()
    simulation.run(20, has_faults=False)
