"""Expected failures of docs/known-issues.md at the head, in virtual time."""

import pytest

from tests.coordinator.head_harness import has_block
from tests.coordinator.test_head_simulation import Scenario, Simulation
from tests.harness.known_issues import check_expected, mark_known_issue

pytestmark = pytest.mark.usefixtures("virtual_time")


@mark_known_issue("A poll and its indexing take two to four round trips, and a head is readable for only 4 s")
def test_latest_is_readable_behind_a_slow_provider():
    simulation = Simulation(Scenario([[0]], 1, block_seconds=2), seed=1)
    simulation.run(10, has_faults=False)
    assert simulation.readable_ticks[-1]
    simulation.readable_ticks.clear()

    simulation.endpoints[0].latency = 2.5
    simulation.run(60, has_faults=False)

    share = simulation.get_readable_share()
    check_expected(share == 1, f"{share:.0%} of the reads of latest were answered")


@mark_known_issue("Until the new branch has grown for 30 s, it may be the replay of a backend that lags")
def test_reorg_of_12_blocks_is_indexed_although_70_percent_of_requests_reach_a_stopped_backend():
    late_seeds = []
    for seed in range(4):
        backends = [0] * 3 + ["stopped"] * 7
        simulation = Simulation(
            Scenario([backends], 0, block_seconds=6, options={"splits_batches": True}), seed
        )
        for _ in range(12):
            simulation.change_chain(0, 1)
        simulation.run(10, has_faults=False)
        assert has_block(simulation.history[-1], simulation.world.state.tip)

        simulation.stopped_blocks = simulation.history[-1]
        simulation.change_chain(12, 13)
        simulation.run(30, has_faults=False)

        state = simulation.world.state
        is_indexed = state.get_watermark(state.definition) >= len(simulation.stopped_blocks)
        late_seeds += [seed] * (not is_indexed)
    check_expected(not late_seeds, f"the new branch is not indexed after 30 s with the seeds {late_seeds}")
