"""When the head follower hands blocks back to the workers."""

import pytest

from tests.coordinator.model import DEFINITION, FINALITY_DEPTH
from tests.coordinator.poller import Poller

pytestmark = pytest.mark.usefixtures("virtual_time")


def test_blocks_mined_during_the_last_step_of_a_catch_up_do_not_return_to_the_workers():
    poller = Poller()
    poller.run_workers = lambda _: None
    poller.leader.follower._lag_limit *= 4  # As after a handover.
    blocks = poller.fork(poller.world.chain.blocks, 0, 100)
    poller.poll(0, blocks)
    assert poller.is_on(blocks)

    blocks = poller.fork(blocks, 0, FINALITY_DEPTH + 40)
    poller.poll(0, blocks)
    assert poller.state.get_saved_block(DEFINITION) == blocks[-1].header.number

    # After a short step the chain is live, so the same lag goes to the workers.
    blocks = poller.fork(blocks, 0, 1)
    assert poller.poll(0, blocks)
    blocks = poller.fork(blocks, 0, FINALITY_DEPTH + 40)
    for _ in range(3):
        poller.poll(0, blocks)
    assert poller.state.get_saved_block(DEFINITION) < poller.state.backfill_end_block
