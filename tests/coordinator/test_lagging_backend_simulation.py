"""Seeded reorgs behind a URL whose second backend shows the chain as it was 12 s ago."""

import contextlib
import os
import random

import pytest

from chainfill.coordinator.head.commands import FetchAncestors, FetchHeaders, ProbeBlock
from chainfill.rpc.errors import RpcError
from tests.coordinator.test_follower import Poller

SEED_COUNT = int(os.environ.get("CHAINFILL_SIMULATION_SEEDS", 40))
POLLS_PER_BLOCK = 3
LAG_BLOCKS = 12
REORG_INDEX = 35
"""Exceeds the deepest reorg, so that none replaces a finalized block."""
BLOCK_COUNT = 65


class LaggingGateway:
    """Each poll, and each call for a header, goes to the lagging backend with probability `lagging_share`."""

    def __init__(self, seed, lagging_share):
        self.rng, self.lagging_share = random.Random(seed), lagging_share
        self.poller = Poller()
        self.poller.set_finality_depth(1_000)
        self.history = [self.poller.world.chain.blocks] * (LAG_BLOCKS + 1)
        self._execute, self.poller.world.execute = self.poller.world.execute, self.execute

    def list_backends(self):
        return self.history[-1], self.history[-1 - LAG_BLOCKS]

    def choose_backend(self):
        return self.list_backends()[self.rng.random() < self.lagging_share]

    def get_header(self, number):
        blocks = self.choose_backend()
        return blocks[number].header if number < len(blocks) else None

    def execute(self, command):
        if isinstance(command, FetchHeaders | FetchAncestors):
            return [self.get_header(number) for number in command.blocks]
        if isinstance(command, ProbeBlock):
            return any(has_block(blocks, command.block) for blocks in self.list_backends())
        return self._execute(command)

    def poll_backend(self, blocks):
        """Return whether the poll confirmed blocks."""
        with contextlib.suppress(RpcError):
            return self.poller.poll(0, blocks, seconds=1 / POLLS_PER_BLOCK)
        return False


def has_block(blocks, block):
    return block.number < len(blocks) and blocks[block.number].header.hash == block.hash


def confirms_abandoned_block(seed, lagging_share, removed_count):
    """The new branch is `removed_count` blocks shorter than the old one would be."""
    gateway, has_shown_reorg = LaggingGateway(seed, lagging_share), False
    poller = gateway.poller
    for index in range(BLOCK_COUNT):
        replaced_count = gateway.rng.randint(1, 16) if index == REORG_INDEX else 0
        depth = replaced_count + removed_count if replaced_count else 0
        canonical = poller.fork(gateway.history[-1], depth, replaced_count + 1)
        gateway.history.append(canonical)
        for _ in range(POLLS_PER_BLOCK):
            blocks = gateway.choose_backend()
            has_shown_reorg |= index >= REORG_INDEX and blocks is canonical
            if (
                gateway.poll_backend(blocks)
                and has_shown_reorg
                and not has_block(canonical, poller.state.tip)
            ):
                return True
    return False


@pytest.mark.parametrize("lagging_share", [0.5, 0.67, 0.9])
@pytest.mark.parametrize("removed_count", [0, 16], ids=["longer", "shorter"])
def test_no_abandoned_block_is_confirmed_after_a_poll_has_shown_the_new_branch(lagging_share, removed_count):
    assert not [
        seed for seed in range(SEED_COUNT) if confirms_abandoned_block(seed, lagging_share, removed_count)
    ]


@pytest.mark.parametrize(("seed", "lagging_share"), [(71, 0.67), (47, 0.9)], ids=["returns", "rival_expires"])
def test_rare_interleaving_confirms_no_abandoned_block_after_a_shorter_reorg(seed, lagging_share):
    assert not confirms_abandoned_block(seed, lagging_share, 16)
