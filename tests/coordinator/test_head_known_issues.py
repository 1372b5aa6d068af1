"""Expected failures of docs/known-issues.md at the head, in virtual time."""

import copy

import pytest

from chainfill.model.config.model import MAX_BLOCK
from tests.coordinator.head_harness import has_block
from tests.coordinator.poller import Poller
from tests.coordinator.test_head_simulation import SCENARIOS, TICK_SECONDS, Scenario, Simulation
from tests.coordinator.test_subscription_faults import SubscribedSimulation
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


@mark_known_issue("Only parent hashes confirm a block, and headers and logs share the rate limit")
def test_catch_up_of_a_single_node_is_confirmed_as_far_as_it_is_saved():
    poller = Poller()
    poller.set_finality_depth(1_000)
    poller.endpoints[0].rate = 25
    blocks = poller.fork(poller.world.chain.blocks, 0, 600)
    for _ in range(20):
        poller.poll(0, blocks)
        poller.leader.run_for(0.5)
    tip_block, confirmed_block = poller.state.tip.number, poller.state.confirmation.confirmed_block
    assert len(blocks) - 550 < tip_block < len(blocks) - 300

    check_expected(confirmed_block == tip_block, f"{tip_block - confirmed_block} saved blocks are refused")


@pytest.mark.slow
@mark_known_issue("After a reorg, a backend that lags may be replaying either branch")
@pytest.mark.parametrize(
    ("name", "min_share"),
    [("late_backend", 0.99), ("late_backend_and_reorgs_within_its_delay", 0.75)],
)
def test_latest_is_mostly_readable_beside_a_late_backend(name, min_share):
    shares = []
    for seed in range(8):
        simulation = Simulation(SCENARIOS[name], seed)
        simulation.run(SCENARIOS[name].seconds)
        shares.append(simulation.get_readable_share())

    share = sum(shares) / len(shares)
    check_expected(share >= min_share, f"{share:.0%} of the reads of latest were answered")


@mark_known_issue("It looks like a reorg that only withdraws blocks")
def test_finalized_blocks_stay_readable_while_every_endpoint_syncs_again():
    poller = Poller()
    synced = poller.served_blocks[1] = poller.world.chain.blocks[: poller.state.finalized_block - 4]
    for endpoint_index in (0, 1) * 6:
        poller.poll(endpoint_index, synced, seconds=1)
    assert not poller.state.rollbacks

    first_block = poller.state.first_disputed_block
    check_expected(first_block == MAX_BLOCK, f"the blocks from {first_block} on are refused")


@mark_known_issue("The links of abandoned heads take all calls")
def test_follower_keeps_up_with_a_reorg_in_nearly_every_block_at_2_calls_a_second():
    scenario = Scenario([[0]], 0, block_seconds=12, reorg_seconds=15, max_depth=6, options={"rate": 2})
    lags = []
    for seed in range(4):
        simulation = Simulation(scenario, seed)
        simulation.run(600)
        lags.append(len(simulation.history[-1]) - 1 - simulation.world.state.tip.number)

    check_expected(max(lags) < 10, f"the tip trails the head by {lags} blocks")


@mark_known_issue("Each reorg needs samples and links, and the next one begins before those have ended")
def test_latest_is_refused_for_under_5_seconds_by_three_quick_reorgs_at_a_latency_of_1_second():
    simulation = Simulation(Scenario([[0]], 1, block_seconds=2, options={"latency": 1}), seed=1)
    simulation.run(30, has_faults=False)
    assert simulation.readable_ticks[-1]
    simulation.readable_ticks.clear()

    for _ in range(3):
        simulation.change_chain(12, 11)
        simulation.run(1, has_faults=False)
    simulation.run(40, has_faults=False)

    assert simulation.readable_ticks[-1]
    seconds = simulation.readable_ticks.count(False) * TICK_SECONDS
    check_expected(seconds < 5, f"latest was refused for {seconds} s")


@mark_known_issue("It looks like a polled node that has stopped on an abandoned branch")
def test_latest_is_readable_beside_an_announced_block_that_the_endpoint_never_serves():
    simulation = SubscribedSimulation()
    assert simulation.readable_ticks[-1]
    fork = copy.copy(simulation.world.chain)
    fork.blocks = simulation.history[-1][:-1]
    fork.mine(1)

    simulation.announce_head(fork.blocks)
    simulation.run_idle(20)

    check_expected(simulation.readable_ticks[-1], "latest is refused 20 s after the announcement")


@mark_known_issue("Two returns within a minute look like a load balancer")
def test_second_return_to_an_abandoned_branch_is_followed_within_2_seconds():
    poller, results = Poller(), []
    blocks = poller.world.chain.blocks
    for _ in range(2):
        blocks = poller.fork(blocks, 0, 1)
        assert poller.poll(0, blocks)
        assert poller.poll(0, poller.fork(blocks, 1, 1))
        poller.poll(0, blocks)
        results.append(poller.poll(0, blocks, seconds=1.6))
    assert results[0] and poller.poll(0, blocks, seconds=10)

    check_expected(results[1], "the second return is not confirmed after 2 s")


@mark_known_issue("Neither height nor growth shows which of two branches is the abandoned one")
def test_latest_is_readable_beside_a_node_that_grows_on_another_branch():
    poller = Poller()
    poller.set_finality_depth(1_000)
    canonical = forked = poller.world.chain.blocks
    for _ in range(12):
        poller.poll(1, forked := poller.fork(forked, 0, 1))
        is_confirmed = poller.poll(0, canonical := poller.fork(canonical, 0, 3), seconds=5)

    check_expected(is_confirmed, "the faster branch is not confirmed after 60 s")


@mark_known_issue("The new leader takes the fork for a reorg that only its endpoint has shown so far")
def test_new_leader_disputes_no_finalized_block_beside_an_endpoint_that_has_stopped_on_a_fork():
    poller = Poller()
    blocks = poller.world.chain.blocks
    forked = poller.fork(blocks, 30, 5)
    poller.fail_over()
    for _ in range(10):
        poller.poll(0, forked)
        poller.poll(1, blocks := poller.fork(blocks, 0, 1), seconds=1)

    first_block = poller.state.first_disputed_block
    check_expected(first_block == MAX_BLOCK, f"the blocks from {first_block} on are refused")
