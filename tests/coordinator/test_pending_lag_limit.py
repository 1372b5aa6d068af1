"""Beside a pending config, the follower keeps the blocks of a short outage, but not those of a long one."""

import pytest
from msgspec.structs import replace

from chainfill.metastore.manifest import ProposeDefinition
from tests.coordinator.model import DEFINITION
from tests.coordinator.poller import Poller
from tests.harness.known_issues import check_expected, mark_known_issue

pytestmark = pytest.mark.usefixtures("virtual_time")


def is_gap_handed_over(block_count):
    poller = Poller()
    poller.world.commit([ProposeDefinition(replace(DEFINITION, version="pending", chunk_size=7))])
    assert poller.state.pending_definition is not None
    follower, handovers = poller.leader.follower, []
    record_handover = follower.record_handover
    follower.record_handover = lambda *arguments: handovers.append(record_handover(*arguments))
    blocks = poller.fork(poller.world.chain.blocks, 0, block_count)
    for _ in range(20):
        poller.poll(0, blocks)
    assert poller.is_on(blocks)
    return bool(handovers)


@pytest.mark.parametrize(("block_count", "expected"), [(100, False), (600, True)])
def test_only_a_long_gap_goes_to_the_workers_beside_a_pending_config(block_count, expected):
    assert is_gap_handed_over(block_count) == expected


@mark_known_issue("The workers might first wait for an admission")
def test_gap_of_400_blocks_is_not_read_block_by_block_beside_a_pending_config():
    check_expected(is_gap_handed_over(400), "the follower has read all 400 blocks")
