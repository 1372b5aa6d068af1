"""A reorg below finality at an endpoint whose earlier fork was overruled."""

import pytest

from chainfill.model.config.model import MAX_BLOCK
from tests.coordinator.test_follower import Poller

REUSES_CONFLICT = pytest.mark.xfail(
    reason="A conflict is kept by endpoint", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("has_earlier_fork", [False, pytest.param(True, marks=REUSES_CONFLICT)])
def test_reorg_with_another_ancestor_disputes_its_blocks(has_earlier_fork):
    poller = Poller()
    blocks = forked = poller.world.chain.blocks
    for _ in range(30):
        poller.poll(0, blocks := poller.fork(blocks, 0, 1), seconds=5)
        poller.poll(1, forked := poller.fork(forked, 0, 1) if has_earlier_fork else blocks, seconds=0)
    if not poller.is_on(blocks) or poller.state.first_disputed_block != MAX_BLOCK:
        pytest.fail("The earlier fork was not overruled")

    replaced = poller.fork(blocks, 18, 19)
    for _ in range(8):
        poller.poll(1, replaced, seconds=1)
    assert poller.state.first_disputed_block <= blocks[-18].header.number
