"""A step of the head follower commits all of its blocks or none, so its duration must stay bounded."""

import pytest
from msgspec.structs import replace

from chainfill.coordinator.head.commands import IndexBlocks
from chainfill.metastore.manifest import ActivateDefinition, ProposeDefinition
from tests.coordinator.model import DEFINITION
from tests.coordinator.test_follower import Poller

MINED_BLOCKS_PER_SECOND = 5
READ_BLOCKS_PER_SECOND = 8
MAX_STEP_SECONDS = 10


class LongStepError(AssertionError):
    """A step took longer than `MAX_STEP_SECONDS`."""


@pytest.mark.xfail(
    reason="A step that is behind covers four times the blocks mined during the last, however long it takes",
    raises=LongStepError,
    strict=True,
)
def test_steps_stay_short_behind_a_provider_that_is_barely_faster_than_the_chain(monkeypatch):
    def execute_command(command):
        if isinstance(command, IndexBlocks):
            durations.append(len(command.headers) / READ_BLOCKS_PER_SECOND)
            follower.record_log_fetch(len(command.headers), 0, durations[-1])
        return original(command)

    poller, durations = Poller(), [0.0]
    world, follower, original = poller.world, poller.follower, poller.world.execute
    monkeypatch.setattr(world, "execute", execute_command)
    world.commit(
        [ProposeDefinition(replace(DEFINITION, version="deep", finality_depth=10_000)), ActivateDefinition()]
    )
    blocks = poller.fork(world.chain.blocks, 0, 400)
    for _ in range(40):
        blocks = poller.fork(blocks, 0, int(durations[-1] * MINED_BLOCKS_PER_SECOND))
        poller.poll(0, blocks, seconds=durations[-1])
        follower.record_step(durations[-1], has_failed=False)
    assert poller.is_on(blocks) and not follower.is_behind
    if max(durations) > MAX_STEP_SECONDS:
        raise LongStepError(f"the longest step took {max(durations)} s")
