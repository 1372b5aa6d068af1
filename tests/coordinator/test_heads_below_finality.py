"""A reorg to a head below the finalized block, at whose height no hash may be stored."""

import pytest
from msgspec.structs import replace

from chainfill.model.config.model import MAX_BLOCK
from tests.coordinator.model import Block
from tests.coordinator.poller import Poller, add_backends

pytestmark = pytest.mark.usefixtures("virtual_time")


class RoutingPoller(Poller):
    def list_blocks_without_hash(self):
        return [number for number in range(self.state.tip.number) if not self.state.get_block_hash(number)]


def set_head_timestamp(blocks, timestamp):
    return [*blocks[:-1], Block(replace(blocks[-1].header, timestamp=timestamp), blocks[-1].logs)]


@pytest.fixture
def poller(virtual_time):
    return RoutingPoller()


def test_tip_is_not_confirmed_once_an_endpoint_leaves_it_for_a_head_below_the_base(poller):
    old, head_block = poller.world.chain.blocks, poller.list_blocks_without_hash()[-1]
    new = poller.fork(old[: head_block + 1], 2, 2)
    poller.poll(0, new)
    for _ in range(8):
        poller.poll(0, new, seconds=2)
        poller.poll(1, old := poller.fork(old, 0, 1))
        assert poller.state.first_disputed_block < head_block


def test_later_timestamp_disputes_blocks_that_no_endpoint_has_any_more(poller):
    old, head_block = poller.world.chain.blocks, poller.list_blocks_without_hash()[-1]
    new = set_head_timestamp(poller.fork(old[: head_block + 1], 2, 2), old[-1].header.timestamp + 1)
    poller.served_blocks[1] = new
    for endpoint_index in (0, 1, 0):
        poller.poll(endpoint_index, new, seconds=1)
    assert poller.state.first_disputed_block < head_block


def test_endpoint_that_syncs_again_disputes_nothing_and_costs_few_reads(poller):
    blocks, numbers = poller.world.chain.blocks, poller.list_blocks_without_hash()
    for number in numbers:
        for _ in range(4):
            poller.poll(0, blocks[: number + 1])
            assert poller.poll(1, blocks)
            assert poller.state.first_disputed_block == MAX_BLOCK
    assert sum(endpoint.call_counts["number"] for endpoint in poller.endpoints) < 60 < 4 * len(numbers)


def test_block_of_a_late_endpoint_right_after_the_reorg_prevents_no_dispute(poller):
    old = poller.world.chain.blocks
    for _ in range(30):
        poller.poll(0, old := poller.fork(old, 0, 1))
    new, first_block = poller.fork(old, 20, 5), len(old) - 20
    poller.poll(0, new)
    poller.poll(1, poller.fork(old, 0, 1))
    poller.poll(0, new, seconds=2)
    assert poller.state.first_disputed_block <= first_block


@pytest.mark.parametrize("late_index", [0, 1], ids=["backend", "new_leader"])
@pytest.mark.parametrize("is_newer", [False, True], ids=["stopped_node", "reorg"])
def test_unwitnessed_fork_disputes_blocks_once_unless_it_is_an_old_one_of_a_backend(
    poller, late_index, is_newer
):
    old = poller.world.chain.blocks
    for _ in range(30):
        poller.poll(0, old := poller.fork(old, 0, 1))
        poller.poll(late_index, old[:-1])
    if late_index:
        poller.fail_over()
        poller.poll(1, old)
    new, first_block = poller.fork(old, 20, 4), len(old) - 20
    for is_disputed in (is_newer or bool(late_index), False):
        new = poller.fork(new, 0, 1)
        if is_newer:
            new = set_head_timestamp(new, old[-1].header.timestamp + 1)
        add_backends(poller, new, *[old] * (late_index == 0))
        for index in range(20):
            poller.poll(0, new, seconds=0)
            poller.poll(late_index, old := poller.fork(old, 0, 1), seconds=4)
            expected_block = first_block if is_disputed and index < 7 else MAX_BLOCK
            assert poller.state.first_disputed_block == expected_block


@pytest.mark.parametrize("depth", [2, 12])
def test_blocks_are_disputed_if_all_endpoints_move_to_an_older_head_without_a_stored_hash(poller, depth):
    rows = (row for record in poller.state.records.values() for row in poller.world.read_rows(record))
    head_block = max({row.block_number for row in rows} & {*poller.list_blocks_without_hash()}) + 1
    new = poller.served_blocks[1] = poller.fork(poller.world.chain.blocks[: head_block + 1], depth, depth)
    for endpoint_index in (0, 1) * 4:
        poller.poll(endpoint_index, new, seconds=1)
    assert poller.state.first_disputed_block < head_block


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The other endpoint may have stopped")
def test_new_leader_keeps_an_idle_chain_readable_beside_a_fork_that_mines(poller):
    blocks = poller.world.chain.blocks
    forked = poller.fork(blocks, 30, 5)
    poller.fail_over()
    for served in forked[:-1], set_head_timestamp(forked, blocks[-1].header.timestamp + 1):
        poller.poll(1, blocks)
        poller.poll(0, served)
    assert poller.state.first_disputed_block == MAX_BLOCK


def test_later_timestamp_alone_causes_no_rollback(poller):
    """The timestamps of some chains have decreased."""
    blocks = poller.world.chain.blocks
    for number in poller.list_blocks_without_hash()[-6:]:
        for endpoint_index in (0, 1):
            poller.poll(endpoint_index, set_head_timestamp(blocks[: number + 1], 10_000 + number), seconds=1)
    assert poller.is_on(blocks)
    for endpoint_index in (0, 1) * 2:
        poller.poll(endpoint_index, blocks, seconds=6)
    assert poller.state.first_disputed_block == MAX_BLOCK


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a reorg to a lower head")
def test_syncing_endpoint_disputes_nothing_if_timestamps_have_decreased(poller):
    blocks, head_block = poller.world.chain.blocks, poller.list_blocks_without_hash()[-1]
    synced = set_head_timestamp(blocks[: head_block + 1], blocks[-1].header.timestamp + 3_600)
    for _ in range(4):
        poller.poll(1, [*synced, *blocks[head_block + 1 :]])
        poller.poll(0, synced, seconds=1)
    assert poller.state.first_disputed_block == MAX_BLOCK


def hand_over_beside_fork(poller):
    """Return both branches. From the handover on, each read of a header reaches the backend on the fork."""
    poller.fail_over(endpoint_count=1)
    shared = poller.world.chain.blocks
    poller.poll(0, shared)
    forked, blocks = poller.fork(shared, 3, 8), poller.fork(shared, 0, 900)
    poller.unknown_hashes = poller.world.chain.by_hash
    poller.route_read = lambda _: forked if poller.state.tip.number >= len(shared) else None
    for _ in range(3):
        poller.poll(0, blocks)
    assert len(shared) + 100 < poller.state.finalized_block <= poller.state.tip.number < len(blocks) - 1
    return blocks, forked


def test_old_fork_of_a_backend_disputes_nothing_while_the_head_of_a_handover_is_not_linked(poller):
    blocks, forked = hand_over_beside_fork(poller)
    add_backends(poller, forked, blocks)
    for served in (forked, blocks) * 10:
        poller.poll(0, served, seconds=1)
        assert poller.state.first_disputed_block == MAX_BLOCK


def test_reorg_to_an_older_head_right_after_a_handover_disputes_blocks_within_4_seconds(poller):
    _, forked = hand_over_beside_fork(poller)
    for _ in range(8):
        poller.poll(0, forked, seconds=0.5)
    assert poller.state.first_disputed_block <= len(forked) - 8
