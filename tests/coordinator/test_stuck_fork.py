"""An endpoint that has stopped on a higher fork delays the advancing one only for a bounded time."""

import pytest

from tests.coordinator.poller import Poller
from tests.harness.balanced_chain import MAX_LAG_SECONDS

pytestmark = pytest.mark.usefixtures("virtual_time")


def test_endpoint_stuck_on_a_higher_fork_loses_after_the_timeout():
    poller = Poller()
    blocks = poller.world.chain.blocks
    stuck = poller.fork(blocks, 2, 6)
    for _ in range(2):
        poller.poll(1, stuck)
    assert poller.is_on(stuck)

    for poll_count in (MAX_LAG_SECONDS + 1, 3):
        blocks = poller.fork(blocks, 0, 1)
        for _ in range(poll_count):
            poller.poll(0, blocks, seconds=1)
            assert not poller.poll(1, stuck, seconds=0)

    assert len(blocks) < len(stuck)
    assert poller.poll(0, blocks) and poller.is_on(blocks)
