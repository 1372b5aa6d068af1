"""Seeded reorgs and failovers beside a node that stops on any branch, while finality passes the forks."""

import pytest

from tests.coordinator.test_head_simulation import SEED_COUNT, SHORTER, Scenario
from tests.coordinator.test_shown_reorgs import ShownReorgSimulation

pytestmark = pytest.mark.usefixtures("virtual_time")

FINALITY_DEPTH = 16


class FinalitySimulation(ShownReorgSimulation):
    finalized_block = 0

    def reorganize(self):
        """No reorg replaces a block that a head has finalized. The node may stop again, on this branch."""
        self.lowest_block = max(self.lowest_block, max(map(len, self.history)) - 1 - FINALITY_DEPTH)
        if self.rng.random() < 0.3:
            self.stopped_blocks = None
        super().reorganize()

    def check_reads(self):
        """The base class asserts that the finalized block is canonical."""
        assert self.world.state.finalized_block >= self.finalized_block
        self.finalized_block = self.world.state.finalized_block
        super().check_reads()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("endpoints", "splits_batches"),
    [([[0], ["stopped"]], False), ([[0, "stopped"]], False), ([[0, "stopped"]], True)],
    ids=["endpoint", "backend", "split_batches"],
)
def test_finalized_blocks_are_canonical_and_stay_finalized(endpoints, splits_batches):
    scenario = Scenario(
        endpoints, 0, failover_seconds=40, options={"splits_batches": splits_batches}, **SHORTER
    )
    for seed in range(SEED_COUNT):
        simulation = FinalitySimulation(scenario, seed, FINALITY_DEPTH)
        simulation.run(90)
        simulation.check_convergence()
