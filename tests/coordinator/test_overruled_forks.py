"""A reorg below finality at an endpoint whose earlier fork was overruled."""

import pytest
from msgspec.structs import replace

from chainfill.model.config.model import MAX_BLOCK
from tests.coordinator.model import Block
from tests.coordinator.poller import Poller, add_backends

pytestmark = pytest.mark.usefixtures("virtual_time")


@pytest.mark.parametrize("has_earlier_fork", [False, True])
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


def overrule_fork(poller, blocks_per_fork_block):
    """Return the stored branch and the fork of the second endpoint, after both have grown for 120 s."""
    blocks = forked = poller.world.chain.blocks
    for index in range(60):
        blocks = poller.fork(blocks, 0, 1)
        forked = poller.fork(forked, 0, int(index % blocks_per_fork_block == 0))
        poller.poll(0, blocks, seconds=2)
        poller.poll(1, forked, seconds=0)
    assert poller.is_on(blocks) and poller.state.first_disputed_block == MAX_BLOCK
    return blocks, forked


@pytest.mark.parametrize("blocks_per_fork_block", [1, 10], ids=["above_finality", "below_finality"])
def test_overruled_fork_disputes_blocks_while_only_it_grows(blocks_per_fork_block):
    poller = Poller()
    first_block = len(poller.world.chain.blocks)
    blocks, forked = overrule_fork(poller, blocks_per_fork_block)
    for expected_block in (MAX_BLOCK, first_block, first_block):
        poller.poll(1, forked := poller.fork(forked, 0, 1), seconds=2)
        poller.poll(0, blocks)
        assert poller.state.first_disputed_block == expected_block
    poller.poll(0, poller.fork(blocks, 0, 1))
    assert poller.state.first_disputed_block == MAX_BLOCK


def test_search_that_reaches_two_backends_does_not_renew_an_overruled_fork():
    poller = Poller()
    blocks, forked = overrule_fork(poller, 1)
    forked = poller.fork(forked, 0, 1)
    add_backends(poller, blocks, forked)
    poller.poll(1, [*blocks[:-20], *forked[len(blocks) - 20 :]])
    assert poller.state.first_disputed_block == MAX_BLOCK


def test_overruled_fork_that_wins_disputes_blocks_from_its_first_one():
    poller = Poller()
    blocks, forked = overrule_fork(poller, 10)
    forked = poller.fork(forked, 0, 1)
    for _ in range(4):
        poller.poll(1, forked, seconds=2)
        poller.poll(0, blocks)
    assert poller.state.first_disputed_block < MAX_BLOCK


@pytest.mark.parametrize("blocks_per_fork_block", [1, 10], ids=["above_finality", "below_finality"])
def test_overruled_fork_disputes_blocks_if_it_grows_while_the_other_endpoint_is_down(blocks_per_fork_block):
    poller = Poller()
    first_block = len(poller.world.chain.blocks)
    _, forked = overrule_fork(poller, blocks_per_fork_block)
    for _ in range(2):
        poller.poll(1, forked := poller.fork(forked, 0, 1), seconds=2)
    assert poller.state.first_disputed_block == first_block


def test_search_that_reaches_a_stopped_backend_causes_no_rollback_to_a_disputed_block():
    poller = Poller()
    old = poller.world.chain.blocks
    for _ in range(40):
        poller.poll(0, old := poller.fork(old, 0, 1))
    new = poller.fork(old, 30, 32)
    poller.endpoints[1].is_down = True
    poller.poll(0, new[:-1])
    serve_from_stopped_backend(poller, old, len(old) - 3)
    poller.poll(0, new, seconds=16)
    assert all(item.ancestor_block < len(old) - 30 for item in poller.state.rollbacks)
    assert poller.state.first_disputed_block == len(old) - 30 or not poller.is_on(old)


def serve_from_stopped_backend(poller, stopped, max_block):
    """Behind split batches, `stopped` answers the reads by number through `max_block`, despite an anchor."""
    poller.route_read = lambda kind: stopped if isinstance(kind, int) and kind <= max_block else None


@pytest.mark.parametrize("routed_count", [1, 2, 15, 25, 29])
def test_parent_hashes_correct_a_search_that_a_stopped_backend_has_answered(routed_count):
    poller = Poller()
    old = poller.world.chain.blocks
    for _ in range(40):
        poller.poll(0, old := poller.fork(old, 0, 1))
    first_block = len(old) - 30
    serve_from_stopped_backend(poller, old, first_block + routed_count - 1)
    poller.poll(0, poller.fork(old, 30, 31))
    assert poller.state.first_disputed_block == first_block


def test_search_that_reaches_a_third_branch_causes_no_rollback_to_a_disputed_block():
    poller = Poller()
    old = poller.world.chain.blocks
    for _ in range(40):
        poller.poll(0, old := poller.fork(old, 0, 1))
    new, rollback_count = poller.fork(old, 30, 32), len(poller.state.rollbacks)
    poller.poll(0, new[:-1])
    serve_from_stopped_backend(poller, poller.fork(old, 4, 3), len(old) - 2)
    poller.poll(0, new, seconds=16)
    ancestors = [item.ancestor_block for item in poller.state.rollbacks[rollback_count:]]
    assert max(ancestors, default=poller.state.first_disputed_block - 1) == len(old) - 31


@pytest.mark.parametrize("has_links", [True, False])
def test_search_on_one_node_needs_no_header_by_hash(has_links):
    poller = Poller()
    old = poller.world.chain.blocks
    for _ in range(40):
        poller.poll(0, old := poller.fork(old, 0, 1))
    new = [
        Block(replace(block.header, parent_hash=block.header.hash[::-1]), block.logs)
        if not has_links
        else block
        for block in poller.fork(old, 30, 30)
    ]
    poller.poll(0, new)
    assert poller.state.first_disputed_block == len(old) - 30
    assert not (has_links and poller.endpoints[0].call_counts["hash"])


def test_growth_of_the_new_branch_ends_no_dispute_if_a_stopped_backend_serves_the_tip():
    poller = Poller()
    old = poller.world.chain.blocks
    for _ in range(40):
        poller.poll(0, old := poller.fork(old, 0, 1))
    new = poller.fork(old, 30, 32)
    add_backends(poller, old, new)
    for _ in range(12):
        poller.route_read = lambda _: None
        poller.poll(0, new := poller.fork(new, 0, 1), seconds=2)
        serve_from_stopped_backend(poller, old, len(old) - 1)
        poller.poll(0, new, seconds=1)
        poller.poll(0, old, seconds=1)
        is_replaced = poller.state.get_block_hash(len(old) - 1) != old[-1].header.hash
        assert is_replaced or poller.state.first_disputed_block == len(old) - 30


@pytest.mark.parametrize("depth", [30, 200])
def test_first_search_that_reaches_a_third_branch_disputes_all_replaced_blocks(depth):
    poller = Poller()
    old = poller.world.chain.blocks
    for _ in range(depth // 5 + 2):
        poller.poll(0, old := poller.fork(old, 0, 5))
    new = poller.fork(old, depth, depth + 1)
    serve_from_stopped_backend(poller, poller.fork(old, depth - 15, depth), len(old) - 2)
    poller.poll(0, new)
    assert poller.state.first_disputed_block == len(old) - depth
