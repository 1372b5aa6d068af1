"""Seeded reorgs and failovers with two endpoints, of which the second stops and resumes at any block."""

import os
import random

import pytest

from tests.coordinator.model import FINALITY_DEPTH
from tests.coordinator.poller import Poller

pytestmark = pytest.mark.usefixtures("virtual_time")

STEP_COUNT = 150
SEED_COUNT = int(os.environ.get("CHAINFILL_SIMULATION_SEEDS", 20))


class StoppedEndpointPoller(Poller):
    def __init__(self, seed):
        super().__init__()
        self.rng = random.Random(seed)
        self.blocks = self.world.chain.blocks
        self.stopped_blocks = None
        self.abandoned_branches = []
        self.highest_finalized = self.state.finalized_block

    def mine_blocks(self):
        self.blocks = self.fork(self.blocks, 0, self.rng.choice([1, 1, 2]))
        self.highest_finalized = max(self.highest_finalized, len(self.blocks) - 1 - FINALITY_DEPTH)

    def reorganize(self):
        """The new branch is a longer, an equal or a shorter one, or one that was abandoned."""
        old = self.blocks
        lowest = max(self.highest_finalized, len(old) - 5)
        returning = [item for item in self.abandoned_branches if item[lowest : lowest + 1] == [old[lowest]]]
        returning = [item for item in returning if item[-1] not in old]
        if returning and self.rng.random() < 0.3:
            self.blocks = self.rng.choice(returning)
        elif lowest < len(old) - 1:
            self.blocks = self.fork(old, self.rng.randint(1, len(old) - 1 - lowest), self.rng.randint(1, 4))
        self.abandoned_branches.append(old)

    def toggle_endpoint(self):
        """A head that the endpoint first shows after it has stopped looks like a reorg in that term."""
        self.stopped_blocks = None if self.stopped_blocks else self.blocks
        for _ in range(5):
            self.poll_endpoints()

    def restart_leader(self):
        """The chain and the second endpoint change during the downtime."""
        if self.rng.random() < 0.5:
            self.mine_blocks()
            self.stopped_blocks = self.stopped_blocks or self.blocks
            self.reorganize()
        self.fail_over()

    def is_canonical(self, number):
        stored_hash = self.state.get_block_hash(number)
        return number < len(self.blocks) and stored_hash == self.blocks[number].header.hash

    def poll_endpoints(self):
        """A poll may confirm an abandoned block only if no earlier one has shown the reorg."""
        last = self.leader.follower.sources[0].last_head
        is_reorg_shown = last is None or last.header == self.blocks[-1].header
        for endpoint_index in self.rng.sample([0, 1], 2):
            blocks = self.stopped_blocks if endpoint_index and self.stopped_blocks else self.blocks
            is_reorg_shown |= endpoint_index == 0
            if self.poll(endpoint_index, blocks, seconds=0.5) and is_reorg_shown:
                # A head that is an ancestor of the confirmed block shows no reorg.
                assert self.is_canonical(min(self.state.confirmation.confirmed_block, len(self.blocks) - 1))
            assert self.is_canonical(self.state.finalized_block)

    def run_random_step(self):
        actions = (
            self.mine_blocks,
            self.reorganize,
            self.toggle_endpoint,
            self.restart_leader,
            self.poll_endpoints,
        )
        self.rng.choices(actions, (3, 2, 1, 2, 16))[0]()
        self.highest_finalized = max(self.highest_finalized, len(self.blocks) - 1 - FINALITY_DEPTH)


def run_seed(seed):
    poller = StoppedEndpointPoller(seed)
    for _ in range(STEP_COUNT):
        poller.run_random_step()
    for index in range(40):  # A stopped endpoint is outgrown after 30 s.
        poller.mine_blocks()
        poller.poll_endpoints()
        if index > 2 and poller.is_on(poller.blocks):
            break
    assert poller.is_on(poller.blocks)


@pytest.mark.slow
def test_no_poll_confirms_a_block_that_the_healthy_endpoint_has_left():
    for seed in range(SEED_COUNT):
        run_seed(seed)


def test_simulation_detects_a_missing_contest(monkeypatch):
    monkeypatch.setattr("chainfill.coordinator.head.fork_choice._Chooser._record_conflict", lambda *_: None)
    with pytest.raises(AssertionError):
        for seed in range(200):
            run_seed(seed)
