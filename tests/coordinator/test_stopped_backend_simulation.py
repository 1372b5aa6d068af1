"""Seeded reorgs and failovers behind a URL with a second backend that has stopped on any earlier branch."""

import contextlib
import os

import pytest

from chainfill.coordinator.head import follower
from chainfill.coordinator.head.commands import (
    FetchAncestors,
    FetchBranchHashes,
    FetchHeaders,
    ProbeBlock,
)
from tests.coordinator.model import World

STEP_COUNT = 600
SEED_COUNT = int(os.environ.get("CHAINFILL_SIMULATION_SEEDS", 60))


class BalancedWorld(World):
    """Each request of the follower goes to either backend."""

    stopped_blocks = None

    @contextlib.contextmanager
    def use_backend(self, blocks):
        canonical_blocks, self.chain.blocks = self.chain.blocks, blocks or self.chain.blocks
        try:
            yield
        finally:
            self.chain.blocks = canonical_blocks

    def choose_backend(self):
        return self.rng.choice([None, self.stopped_blocks])

    def step_follower(self, is_faulty=False):
        with self.use_backend(self.choose_backend() if self.poll is None else None):
            super().step_follower(is_faulty)

    def execute(self, command):
        if isinstance(command, FetchBranchHashes | ProbeBlock):
            with self.use_backend(self.stopped_blocks):
                result = super().execute(command)
            return result or super().execute(command)
        is_by_number = isinstance(command, FetchHeaders | FetchAncestors)
        with self.use_backend(self.choose_backend() if is_by_number else None):
            return super().execute(command)

    def stop_backend(self):
        self.chain.mine(self.rng.randint(0, 3))
        self.stopped_blocks = list(self.chain.blocks)
        self.chain.reorganize(crosses_finality=False)
        self.chain.mine(self.rng.choice([0, 1, 12, 60]))

    def list_actions(self):
        return [*super().list_actions(), (self.stop_backend, 1)]


def run_seed(seed):
    world, finalized_block = BalancedWorld(seed), 0
    for _ in range(STEP_COUNT):
        world.run_random_step()
        assert (world.state.finalized_block or 0) >= finalized_block, f"seed {seed}"
        finalized_block = world.state.finalized_block or 0
        stored_hash = world.state.header_chain.get_hash(finalized_block)
        assert stored_hash in (None, world.chain.blocks[finalized_block].header.hash), f"seed {seed}"
    world.stopped_blocks = None
    world.run_until_live()
    world.check_events()


def test_finalized_blocks_are_canonical_and_stay_finalized():
    for seed in range(SEED_COUNT):
        run_seed(seed)


def test_simulation_detects_unanchored_reads(monkeypatch):
    monkeypatch.setattr(follower, "confirm_ancestors", lambda _: ())
    with pytest.raises(AssertionError):
        for seed in range(200):
            run_seed(seed)


def test_late_backend_replaces_no_finalized_block_after_a_reorg_of_the_tip():
    world = BalancedWorld(1)
    chain = world.chain
    world.run_until_live()
    chain.mine(10)
    abandoned_blocks = list(chain.blocks)
    chain.replace_blocks(len(chain.blocks) - 7, 20)
    for _ in range(100):
        world.step_follower()
    finalized_block = world.state.finalized_block
    assert finalized_block > len(abandoned_blocks)
    chain.replace_blocks(len(chain.blocks) - 2, 1)

    world.choose_backend, world.poll = lambda: world.stopped_blocks, None
    for block_count in range(len(abandoned_blocks) - 3, len(abandoned_blocks)):
        world.stopped_blocks = abandoned_blocks[:block_count]
        for _ in range(100):
            world.step_follower()

    assert world.state.finalized_block == finalized_block
