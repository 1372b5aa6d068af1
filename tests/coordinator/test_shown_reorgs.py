"""Behind a load balancer, a reorg counts from the first response to `latest` that shows it."""

import os

import pytest

from tests.coordinator.test_head_simulation import SCENARIOS, Scenario, Simulation

pytestmark = pytest.mark.usefixtures("virtual_time")

SEED_COUNT = int(os.environ.get("CHAINFILL_SIMULATION_SEEDS", 2))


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
REPEATED_REORGS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A head that no longer links ends the conflict"
)


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=[REPEATED_REORGS] * name.startswith("mostly")) for name in BALANCED_SCENARIOS],
)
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
