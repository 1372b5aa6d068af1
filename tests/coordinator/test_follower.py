"""Which endpoint the head follower selects, and when it confirms a branch."""

import itertools
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from chainfill.metastore.header_chain import RETAINED_HASH_COUNT
from chainfill.metastore.manifest import (
    ActivateDefinition,
    AppendBlocks,
    DisputeBlocks,
    FinalityMode,
    ProposeDefinition,
)
from chainfill.model.config import parse_config
from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH, MAX_BLOCK
from chainfill.rpc.errors import RpcError
from tests.coordinator.model import CONFIG, DEFINITION, FINALITY_DEPTH, Block
from tests.coordinator.poller import Poller, add_backends
from tests.harness.balanced_chain import MAX_LAG_SECONDS

pytestmark = pytest.mark.usefixtures("virtual_time")


@pytest.fixture
def poller(virtual_time):
    return Poller()


def outlast_dispute(poller, blocks, stopped):
    """Return `blocks` with a further one, which is confirmed since it is too late for a lagging backend."""
    assert poller.is_refused(0, blocks)
    assert poller.is_refused(0, stopped, seconds=MAX_LAG_SECONDS)
    blocks = poller.fork(blocks, 0, 1)
    assert poller.poll(0, blocks, seconds=1)
    return blocks


def test_lower_head_neither_confirms_nor_rolls_back(poller):
    blocks = poller.world.chain.blocks
    for _ in range(20):
        assert poller.is_refused(0, blocks[:-3])
    assert poller.is_on(blocks)
    assert poller.poll(0, blocks)


@pytest.mark.parametrize("fork_length", [1, 2, 6])
def test_endpoint_stuck_on_a_fork_loses_to_one_that_advances(poller, fork_length):
    """For `MAX_LAG_SECONDS`, it looks like a prompt endpoint beside a delayed one: neither confirms."""
    blocks = poller.world.chain.blocks
    stuck = poller.fork(blocks, 2, fork_length)
    poller.poll(1, stuck)
    poller.poll(1, stuck)
    for _ in range(max(2, fork_length - 1)):
        blocks = poller.fork(blocks, 0, 1)
        poller.poll(0, blocks, seconds=2.1)
        poller.poll(0, blocks, seconds=1.6)
        assert poller.is_refused(1, stuck, seconds=0)
    assert poller.is_refused(0, blocks)
    assert poller.is_refused(0, blocks, seconds=MAX_LAG_SECONDS)
    blocks = poller.fork(blocks, 0, 1)
    assert poller.poll(0, blocks)
    epoch = poller.state.branch_epoch

    for _ in range(10):
        assert poller.is_refused(1, stuck)
        blocks = poller.fork(blocks, 0, 1)
        assert poller.poll(0, blocks)
    assert (poller.is_on(blocks), poller.state.branch_epoch) == (True, epoch)


def test_stopped_endpoint_cannot_confirm_a_branch_that_the_other_has_left(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 3, 2)
    assert poller.poll(0, new, seconds=3)
    assert poller.is_refused(1, old)
    assert poller.poll(0, new)
    assert poller.is_on(new)


def test_lagging_backend_on_the_abandoned_branch_is_followed_only_if_the_conflict_persists(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 3, 4)
    poller.poll(0, new)
    poller.poll(0, new)
    for _ in range(10):
        assert poller.is_refused(0, old)
        assert poller.is_refused(0, new)  # Either backend may have stopped.
        assert poller.is_on(new)
    assert poller.state.branch_epoch == 1

    for _ in range(8):
        poller.poll(0, old, seconds=1.5)
    assert poller.is_on(old)


@pytest.mark.parametrize("orphan_length", [1, 2])
def test_delayed_endpoint_does_not_bring_back_a_block_that_the_other_has_passed_over(poller, orphan_length):
    blocks = poller.world.chain.blocks
    orphaned, canonical = poller.fork(blocks, 0, orphan_length), poller.fork(blocks, 0, 1)
    assert poller.poll(0, canonical, seconds=12)
    for seconds in (6, 1, 1):
        assert poller.is_refused(1, orphaned, seconds=seconds)
    assert poller.poll(1, canonical)
    assert poller.poll(0, canonical)
    assert poller.state.branch_epoch == 0


def test_tip_is_not_confirmed_while_a_rollback_waits_for_an_endpoint_to_advance(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 1, 1)
    poller.fail_over()
    poller.poll(0, new)
    poller.poll(1, old)
    for _ in range(10):
        assert poller.is_refused(0, new)
        assert poller.is_refused(1, old)
    new = poller.fork(new, 0, 1)
    poller.poll(0, new)
    assert poller.is_refused(0, new)  # The first endpoint may lag on an abandoned branch.
    assert poller.is_on(old)
    assert poller.poll(0, poller.fork(new, 0, 1), seconds=MAX_LAG_SECONDS + 1)


def test_endpoint_that_froze_just_before_a_shorter_reorg_does_not_confirm_the_old_branch(poller):
    old = poller.fork(poller.world.chain.blocks, 0, 2)
    new = poller.fork(old, 2, 1)
    poller.poll(0, old, seconds=12)
    assert poller.poll(1, old)
    for _ in range(10):
        poller.poll(0, new)
        assert poller.is_refused(1, old)
    new = poller.fork(new, 0, 1)
    poller.poll(0, new, seconds=6)
    assert poller.poll(0, new)


def test_delayed_endpoint_does_not_confirm_a_branch_that_the_other_has_returned_from(poller):
    first = poller.world.chain.blocks
    second = poller.fork(first, 1, 1)
    for _ in range(2):
        poller.poll(0, second)
    poller.poll(1, second, seconds=3)
    for _ in range(2):
        poller.poll(0, first, seconds=2)
    assert poller.is_refused(1, second)


@pytest.mark.parametrize("length", [2, 3])
def test_return_to_an_abandoned_branch_is_seen_by_the_next_leader(poller, length):
    """With `length` 3 the stored branch has outgrown the other, so the rollback waits for a block."""
    first = poller.world.chain.blocks
    second = poller.fork(first, 2, length)
    for _ in range(2):
        poller.poll(0, second)
    poller.fail_over()
    for endpoint_index in (0, 1):
        poller.poll(endpoint_index, second)
    for _ in range(2):
        poller.poll(0, first, seconds=2)
    assert poller.is_refused(1, second)
    for _ in range(3):
        for endpoint_index in (1, 0):
            poller.poll(endpoint_index, first, seconds=2)
    assert poller.is_on(first if length == 2 else second)


def test_delayed_endpoint_does_not_bring_back_an_orphaned_branch_that_grows(poller):
    blocks = poller.world.chain.blocks
    orphaned, canonical = poller.fork(blocks, 0, 2), poller.fork(blocks, 0, 2)
    assert poller.poll(0, canonical, seconds=12)
    for branch in orphaned[:-1], orphaned, orphaned:
        assert poller.is_refused(1, branch, seconds=3)
    assert poller.poll(1, canonical)
    assert poller.state.branch_epoch == 0


def test_delayed_endpoint_does_not_bring_back_an_abandoned_branch_that_grows_up_to_the_tip(poller):
    abandoned = poller.world.chain.blocks
    canonical = poller.fork(abandoned, 1, 5)
    poller.poll(0, canonical, seconds=12)
    assert poller.poll(0, canonical)
    for _ in range(4):
        abandoned = poller.fork(abandoned, 0, 1)
        for _ in range(2):
            assert poller.is_refused(1, abandoned, seconds=1.5)
    assert poller.is_on(canonical)


@pytest.mark.parametrize("is_abandoned", [True, False])
def test_new_block_is_not_confirmed_if_an_endpoint_without_logs_has_replaced_it(poller, is_abandoned):
    blocks = poller.world.chain.blocks
    delayed = poller.fork(blocks, 0, 1)
    prompt = poller.fork(blocks if is_abandoned else delayed, 0, 3)
    poller.route_read = lambda kind: blocks if kind == "logs" else None
    poller.poll(0, prompt)
    poller.route_read, poller.endpoints[0].is_down = lambda _: None, True
    poller.poll(1, delayed, seconds=5)
    assert poller.poll(1, delayed, seconds=1) != is_abandoned


def test_block_that_a_delayed_endpoint_had_left_is_followed_once_it_returns_there(poller):
    blocks = poller.world.chain.blocks
    first, second = poller.fork(blocks, 0, 1), poller.fork(blocks, 0, 1)
    assert poller.poll(0, first, seconds=12)
    for branch in second, first, second, second:
        poller.poll(1, branch, seconds=3)
    assert poller.is_on(second)


def test_block_at_the_height_of_the_tip_waits_while_another_backend_has_the_tip(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 1, 1)
    add_backends(poller, old, new)
    for blocks in (new, old) * 5:
        assert poller.is_refused(0, blocks, seconds=1)
    assert poller.is_on(old)


@pytest.mark.parametrize("added_seconds", [10, 0])
def test_shorter_reorg_between_two_terms_contests_the_tip_of_a_stopped_endpoint(poller, added_seconds):
    old = poller.world.chain.blocks
    *new, last = poller.fork(old, 3, 2)
    new.append(Block(replace(last.header, timestamp=last.header.timestamp + added_seconds), last.logs))
    poller.fail_over()
    poller.poll(1, old)
    for _ in range(5):
        poller.poll(0, new)
        assert poller.is_refused(1, old)


@pytest.mark.parametrize("missed_block_count", [0, 2])
@pytest.mark.parametrize("is_abandoned", [False, True])
def test_new_leader_confirms_neither_of_two_branches_until_one_grows(
    poller, missed_block_count, is_abandoned
):
    """The endpoint on the stored branch is polled last, and may have blocks that the last leader missed."""
    lower = poller.world.chain.blocks
    higher = poller.fork(lower, 2, 4)
    for _ in range(2):
        poller.poll(0, higher)
    lower = lower if is_abandoned else poller.fork(higher, 3, 2)
    higher = poller.fork(higher, 0, missed_block_count)
    poller.fail_over()
    for _ in range(20):
        assert poller.is_refused(0, lower)
        assert poller.is_refused(1, higher)
    higher = poller.fork(higher, 0, 1)
    assert poller.is_refused(1, higher)  # The second endpoint may lag behind a shorter reorg.
    assert poller.is_refused(0, lower, seconds=MAX_LAG_SECONDS)
    higher = poller.fork(higher, 0, 1)
    for _ in range(3):
        assert poller.poll(1, higher)
        assert poller.is_refused(0, lower)


def test_tip_is_unconfirmed_from_the_first_poll_that_returns_to_an_outgrown_branch(poller):
    """A confirmation is valid for 4 s, so one that comes 1.5 s after the reorg outlasts the bound of 5 s."""
    first = poller.world.chain.blocks
    second = poller.fork(first, 2, 3)
    for endpoint_index in (0, 0, 1):
        poller.poll(endpoint_index, second)
    poller.poll(0, first)
    assert poller.is_refused(1, second)
    assert poller.is_refused(0, second)
    outlast_dispute(poller, poller.fork(second, 0, 1), first)


def test_broken_link_is_not_accepted_if_the_backend_with_the_head_has_another_parent(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 2, 3)
    poller.unknown_hashes.add(new[-2].header.hash)
    poller.route_read = lambda kind: {"anchored": new, "hash": [*old, new[-1]][-1:]}.get(kind)
    poller.endpoints[0].splits_batches = False
    for _ in range(30):
        assert poller.is_refused(0, [*old, new[-1]], seconds=1)


@pytest.mark.slow
@pytest.mark.parametrize("fork_length", [FINALITY_DEPTH + RETAINED_HASH_COUNT - 1, 0])
def test_tip_is_finalized_only_if_it_links_past_the_head_of_any_stopped_backend(poller, fork_length):
    """Each read by number goes to the stopped backend if that has the block, also within a batch."""
    old = poller.world.chain.blocks
    stopped = poller.fork(old, 0, fork_length)
    new = poller.fork(old, 2 if fork_length else 0, 2_000)
    routed = [*stopped, *new[len(stopped) :]]

    for _ in range(40):
        poller.poll(0, routed, seconds=1)

        assert (
            poller.state.get_block_hash(poller.state.finalized_block)
            == new[poller.state.finalized_block].header.hash
        )
    assert poller.is_on(new) or poller.is_on(old)
    for _ in range(40):
        poller.poll(0, new, seconds=1)
    assert poller.is_on(new)


def test_broken_link_is_not_accepted_if_reads_by_hash_reach_the_stopped_backend(poller):
    """The gateway splits batches, so the read beside the head finds the old tip too."""
    old = poller.world.chain.blocks
    new = poller.fork(old, 2, 3)
    for block in new[-3:]:
        poller.unknown_hashes.add(block.header.hash)
    poller.route_read = lambda kind: old if kind == "hash" else None
    for _ in range(30):
        assert poller.is_refused(0, [*old, new[-1]], seconds=1)
    assert poller.is_on(old)


@pytest.mark.parametrize(("fork_length", "length"), [(50, 100), (300, 900), (1_500, 2_000)])
@pytest.mark.parametrize("depth", [0, 2])
def test_catch_up_confirms_no_block_of_a_stopped_backend(poller, fork_length, length, depth):
    poller.set_finality_depth(5_000)
    poller.endpoints[0].rate = 200
    old = poller.world.chain.blocks
    stopped, new = poller.fork(old, 0, fork_length), poller.fork(old, depth, length)
    poller.unknown_hashes, sequence = poller.world.chain.by_hash, poller.state.sequence
    for _ in range(15):
        poller.poll(0, [*stopped, *new[len(stopped) :]])
        poller.leader.run_for(0.7)
        if (report := poller.state.confirmation) and report.after_sequence >= sequence:
            assert poller.get_confirmed_hash() == new[report.confirmed_block].header.hash


def test_catch_up_confirms_the_unfinalized_blocks_of_a_single_node_once_they_link_to_the_head(poller):
    poller.set_finality_depth(1_000)
    poller.endpoints[0].rate, fetch_logs = 50, poller.leader.fetch_logs

    async def fetch_logs_slowly(definition, headers, index):
        """So the last logs are still being read when the headers link."""
        await poller.endpoints[index].send_calls("logs", 2 * len(headers))
        return await fetch_logs(definition, headers, index)

    poller.leader.fetch_logs = fetch_logs_slowly
    blocks, reports = poller.fork(poller.world.chain.blocks, 0, 600), []
    for _ in range(100):
        poller.poll(0, blocks)
        poller.leader.run_for(0.5)
        reports.append(poller.state.confirmation)
    assert any(len(blocks) - 500 < report.confirmed_block < len(blocks) - 1 for report in reports)
    assert poller.poll(0, blocks)


@pytest.mark.parametrize("unseen_count", [0, 3])
def test_stopped_backend_confirms_nothing_after_one_poll_has_shown_the_new_branch(poller, unseen_count):
    old = poller.world.chain.blocks
    stopped, new = poller.fork(old, 0, unseen_count), poller.fork(old, 3, 4)
    add_backends(poller, stopped, new)
    poller.poll(0, new)
    for _ in range(40):
        assert poller.is_refused(0, stopped)
    poller.poll(0, new)
    new = poller.fork(new, 0, 1)
    add_backends(poller, stopped, new)
    new = outlast_dispute(poller, new, stopped)
    assert poller.is_on(new)


def test_lagging_backend_does_not_bring_the_abandoned_branch_back_block_by_block(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 6, 7)
    add_backends(poller, old, new)
    poller.poll(0, new)
    for head_block in range(len(old) - 7, len(old)):
        add_backends(poller, old[: head_block + 1], new)
        assert poller.is_refused(0, old[: head_block + 1])
        assert poller.is_on(old)
    outlast_dispute(poller, poller.fork(new, 0, 1), old)


def test_lagging_backend_confirms_no_abandoned_block_before_the_rollback(poller):
    """Every read reaches the lagging backend, so each poll of the new branch fails on null headers."""
    lagging = poller.world.chain.blocks
    new = poller.fork(lagging, 2, 8)
    poller.unknown_hashes = poller.world.chain.by_hash
    poller.route_read = lambda _: lagging
    for _ in range(3):
        add_backends(poller, lagging, new)
        assert poller.is_refused(0, new)
        assert poller.is_refused(0, lagging)
        lagging, new = poller.fork(lagging, 0, 1), poller.fork(new, 0, 1)
        assert poller.is_refused(0, lagging)


def poll_without_ancestors(poller, blocks):
    """The step fails, since a lagging backend answers null for each header."""
    lagging, poller.unknown_hashes = poller.served_blocks[0], poller.world.chain.by_hash
    poller.route_read = lambda kind: (
        poller.served_blocks[0] if poller.served_blocks[0] is not blocks else lagging
    )
    assert poller.is_refused(0, blocks)


def test_blocks_of_a_lagging_backend_are_confirmed_once_they_link_to_the_higher_head(poller):
    leading = poller.fork(poller.world.chain.blocks, 0, 8)
    poll_without_ancestors(poller, leading)
    poller.poll(0, leading[:-8])
    assert poller.is_refused(0, leading[:-7])
    route_headers_at_random(poller, leading[:-7], leading)
    assert any(poller.poll(0, leading[:-7]) or poller.is_on(leading) for _ in range(3))


@pytest.mark.parametrize(("seconds", "is_confirmed"), [(20, False), (31, True)])
def test_growth_beside_a_higher_head_that_does_not_link_is_confirmed_only_after_30_seconds(
    poller, seconds, is_confirmed
):
    blocks = poller.world.chain.blocks
    higher = poller.fork(blocks, 2, 8)
    add_backends(poller, blocks, higher)
    poll_without_ancestors(poller, higher)
    poller.poll(0, blocks)
    assert poller.poll(0, poller.fork(blocks, 0, 1), seconds) == is_confirmed


@pytest.mark.parametrize("has_several_backends", [False, True])
def test_higher_head_that_no_sample_finds_is_a_rival_for_10_seconds_behind_a_gateway(
    poller, has_several_backends
):
    blocks = poller.world.chain.blocks
    if has_several_backends:
        poller.poll(0, blocks[:-1])
        poller.poll(0, blocks)
    poll_without_ancestors(poller, poller.fork(blocks, 0, 8))
    lower = poller.fork(blocks, 0, 1)
    assert poller.is_refused(0, lower)
    assert poller.poll(0, lower, seconds=2) != has_several_backends
    assert poller.poll(0, lower, seconds=8)


@pytest.mark.parametrize("has_failover", [False, True])
def test_longer_branch_is_confirmed_beside_the_abandoned_head_only_once_it_grows(poller, has_failover):
    old = poller.world.chain.blocks
    longer = poller.fork(old, 2, 6)
    for _ in range(2):
        poller.poll(0, longer)
    if has_failover:
        poller.fail_over(1)
    assert poller.poll(0, longer)
    for _ in range(5):
        assert poller.is_refused(0, old)
        assert poller.is_refused(0, longer)
    longer = outlast_dispute(poller, poller.fork(longer, 0, 2), old)
    for _ in range(5):
        assert poller.poll(0, longer)
        assert poller.is_refused(0, old)


def test_abandoned_branch_that_grows_above_an_idle_one_is_not_confirmed(poller):
    canonical = poller.world.chain.blocks
    abandoned = poller.fork(canonical, 2, 8)
    add_backends(poller, canonical, abandoned)
    for blocks in (abandoned[:-2], abandoned[:-2], canonical, abandoned[:-1], canonical):
        poller.poll(0, blocks)
    assert poller.is_refused(0, abandoned)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its blocks may be on an abandoned branch")
def test_lagging_backend_is_confirmed_although_all_header_reads_reach_it(poller):
    leading = poller.fork(poller.world.chain.blocks, 0, 8)
    poll_without_ancestors(poller, leading)
    poller.poll(0, leading[:-8])
    assert poller.poll(0, leading[:-7])


def test_stopped_endpoint_ends_no_dispute_of_finalized_blocks(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 30, 31)
    poller.world.commit([DisputeBlocks(5)])
    poller.fail_over()
    for _ in range(5):
        poller.poll(0, new)
        poller.poll(1, old)
    assert poller.state.first_disputed_block == 5
    old = poller.fork(old, 0, 1)
    poller.poll(1, old)
    assert poller.state.first_disputed_block == 5
    poller.poll(1, poller.fork(old, 0, 1), seconds=MAX_LAG_SECONDS)
    assert poller.state.first_disputed_block == MAX_BLOCK


def test_stopped_backend_ends_no_dispute_while_polls_show_the_new_branch(poller):
    old = poller.world.chain.blocks
    poller.poll(0, poller.fork(old, 30, 31))
    poller.world.commit([DisputeBlocks(5)])
    poller.poll(0, old)
    assert poller.state.first_disputed_block == 5
    poller.poll(0, old, seconds=10)
    assert poller.state.first_disputed_block == MAX_BLOCK


@pytest.mark.parametrize("late_index", [0, 1], ids=["backend", "endpoint"])
@pytest.mark.parametrize("blocks_per_poll", [0, 1], ids=["stopped", "lagging"])
def test_replaced_blocks_are_disputed_from_the_first_poll_of_a_reorg_below_finality(
    poller, late_index, blocks_per_poll
):
    old = poller.world.chain.blocks
    new, first_block = poller.fork(old, 30, 31), len(old) - 30
    assert poller.poll(0, old)
    for _ in range(6):
        poller.poll(0, new, seconds=3)
        old = poller.fork(old, 0, blocks_per_poll)
        poller.poll(late_index, old)
        assert poller.state.first_disputed_block <= first_block


@pytest.mark.parametrize("late_index", [0, 1], ids=["backend", "endpoint"])
@pytest.mark.parametrize("fork_length", [28, 31], ids=["shorter", "longer"])
@pytest.mark.parametrize("is_disputed", [False, True], ids=["unseen", "disputed"])
def test_lagging_node_ends_no_dispute_of_a_deep_reorg_that_predates_the_leader(
    poller, late_index, fork_length, is_disputed
):
    old = poller.world.chain.blocks
    new, first_block = poller.fork(old, 30, fork_length), len(old) - 30
    poller.world.commit([DisputeBlocks(first_block)] * is_disputed)
    poller.fail_over(late_index + 1)

    def poll_lagging_node(seconds):
        add_backends(poller, new, *[old] * (late_index == 0))
        poller.poll(late_index, old, seconds)
        return poller.state.first_disputed_block <= first_block

    if late_index:
        poller.poll(0, new)
    for _ in range(2):
        old = poller.fork(old, 0, 1)
        assert poll_lagging_node(0.3) or not is_disputed
    for _ in range(14):
        poller.poll(0, new, seconds=1)
        old = poller.fork(old, 0, 1)
        assert poll_lagging_node(0.5) and poll_lagging_node(0.5)
    add_backends(poller, new)
    for _ in range(6):
        new = poller.fork(new, 0, 4)
        poller.poll(0, new, seconds=1)
        poller.poll(late_index, new, seconds=1)
    assert poller.state.rollbacks[-1].ancestor_block < first_block
    assert poller.state.first_disputed_block == MAX_BLOCK


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The idle endpoint looks like a stopped one")
def test_endpoint_that_lags_by_over_30_seconds_confirms_no_abandoned_block(poller):
    shared = poller.world.chain.blocks
    current, abandoned = poller.fork(shared, 0, 1), shared
    for _ in range(12):
        poller.poll(0, current, seconds=4)
        abandoned = poller.fork(abandoned, 0, 1)
        assert poller.is_refused(1, abandoned)


def test_new_leader_disputes_blocks_beside_an_idle_branch_that_ends_below_finality(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 30, 5)
    poller.fail_over()
    for _ in range(6):
        poller.poll(0, new, seconds=1)
        poller.poll(1, old)
    assert poller.state.first_disputed_block < MAX_BLOCK


def test_neither_of_two_growing_branches_is_confirmed_until_the_endpoints_agree(poller):
    poller.set_finality_depth(1_000)
    first, second = (poller.fork(poller.world.chain.blocks, 0, 1) for _ in range(2))
    poller.poll(0, first)
    for _ in range(10):
        assert poller.is_refused(1, second)
        first, second = poller.fork(first, 0, 1), poller.fork(second, 0, 1)
        assert poller.is_refused(0, first, seconds=5)
    assert poller.poll(1, first) and poller.poll(0, first)


@pytest.mark.parametrize("blocks_per_poll", [0, 1], ids=["at_tip", "above_tip"])
def test_blocks_are_disputed_once_an_endpoint_leaves_them_for_a_head_below_finality(poller, blocks_per_poll):
    old = poller.world.chain.blocks
    for _ in range(30):
        poller.poll(0, old := poller.fork(old, 0, 1))
    new, first_block = poller.fork(old, 20, 5), len(old) - 20
    poller.poll(0, new)
    for _ in range(10):
        poller.poll(0, new, seconds=2)
        poller.poll(1, old := poller.fork(old, 0, blocks_per_poll))
        assert poller.state.first_disputed_block <= first_block


def advance_beside_fork(poller, blocks, forked):
    """Return `blocks` after 70 s of growth, during which the second endpoint stays on `forked`."""
    for _ in range(14):
        poller.poll(0, blocks := poller.fork(blocks, 0, 1), seconds=5)
        poller.poll(1, forked, seconds=0)
    assert poller.state.finalized_block > len(forked)
    assert poller.state.first_disputed_block == MAX_BLOCK
    return blocks


def test_slow_fork_below_finality_disputes_blocks_only_if_its_ancestor_changes(poller):
    shared = poller.world.chain.blocks
    for _ in range(5):
        poller.poll(0, shared := poller.fork(shared, 0, 1))
        poller.poll(1, shared)
    blocks, forked = poller.fork(shared, 0, 1), poller.fork(shared, 0, 1)
    for _ in range(3):
        blocks = advance_beside_fork(poller, blocks, forked)
        poller.poll(1, forked := poller.fork(forked, 0, 1))
        assert poller.state.first_disputed_block == MAX_BLOCK
    replaced = poller.fork(shared, 2, 3)
    for _ in range(2):
        poller.poll(1, replaced, seconds=1.6)
    assert poller.state.first_disputed_block == len(shared) - 2


def test_endpoint_disputes_the_tip_right_after_its_reorg_below_finality(poller):
    shared = poller.fork(poller.world.chain.blocks, 30, 31)
    for _ in range(8):
        shared = poller.fork(shared, 0, 1)
        for endpoint_index in (0, 1):
            poller.poll(endpoint_index, shared, seconds=0.2)
    assert poller.is_on(shared)
    current, abandoned = poller.fork(shared, 0, 1), shared
    for _ in range(6):
        poller.poll(0, current, seconds=1)
        abandoned = poller.fork(abandoned, 0, 1)
        assert poller.is_refused(1, abandoned)


def test_new_leader_confirms_nothing_beside_an_endpoint_that_has_returned_to_an_abandoned_head(poller):
    first = poller.world.chain.blocks
    second = poller.fork(first, 2, 3)
    poller.poll(0, second)
    assert poller.poll(0, second)
    poller.fail_over()
    for _ in range(5):
        poller.poll(0, first, seconds=3)
        second = poller.fork(second, 0, 1)
        assert poller.is_refused(1, second)


def replace_tip_beside_late_backend(poller, earlier_seconds=1):
    """Return the old branch, which a backend still shows, and the new one."""
    shared = poller.world.chain.blocks
    old, new = poller.fork(shared, 0, 1), poller.fork(shared, 0, 3)
    header = replace(old[-1].header, timestamp=old[-1].header.timestamp - earlier_seconds)
    old[-1] = Block(header, old[-1].logs)
    for blocks in (old, shared, old):
        poller.poll(0, blocks)
    add_backends(poller, old, new)
    assert poller.is_refused(0, new)
    return old, new


def test_longer_branch_is_confirmed_once_samples_find_no_backend_with_the_abandoned_head(poller):
    old, new = replace_tip_beside_late_backend(poller)
    assert poller.is_refused(0, new, seconds=2)
    add_backends(poller, new)
    poller.poll(0, new)
    assert poller.poll(0, new, seconds=1.6)
    poller.poll(0, old)
    assert poller.is_refused(0, new, seconds=2)  # The samples have missed a backend.


def test_longer_branch_is_confirmed_only_after_10_seconds_if_timestamps_follow_from_block_numbers(poller):
    _, new = replace_tip_beside_late_backend(poller, earlier_seconds=0)
    add_backends(poller, new)
    for _ in range(9):
        assert poller.is_refused(0, new, seconds=1)
    assert poller.poll(0, new, seconds=1.5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The remaining endpoint may lag behind a reorg")
def test_tip_is_confirmed_after_an_endpoint_on_a_fork_has_stopped_answering(poller):
    blocks = poller.world.chain.blocks
    poller.poll(1, poller.fork(blocks, 0, 1))
    for _ in range(8):
        poller.poll(0, blocks := poller.fork(blocks, 0, 1), seconds=2)
    assert poller.poll(0, blocks)


def test_failed_probes_do_not_shorten_a_dispute(poller):
    _, new = replace_tip_beside_late_backend(poller)
    route = poller.endpoints[0].route

    def fail_samples(kind):
        if kind == "latest" and not poller._is_first_request:
            raise RpcError("injected")
        return route(kind)

    poller.endpoints[0].route = fail_samples
    for _ in range(4):
        assert poller.is_refused(0, new, seconds=2)


def test_rollback_above_the_fork_ends_no_dispute_of_finalized_blocks(poller):
    old = poller.world.chain.blocks
    poller.poll(0, poller.fork(old, 30, 31))
    poller.poll(1, poller.fork(old, 2, 4))
    assert poller.state.rollbacks[-1].ancestor_block == len(old) - 3
    assert poller.state.first_disputed_block <= len(old) - 30


def test_head_that_only_a_search_has_shown_disputes_the_branch_of_a_stopped_backend(poller):
    stopped = poller.world.chain.blocks
    new = poller.fork(stopped, 4, 2)
    add_backends(poller, stopped, new)
    poller.loop.seconds += 1
    poller.leader.record_response(0, new[-1].header, poller.loop.seconds)
    for _ in range(20):
        assert poller.is_refused(0, stopped, seconds=5)


@pytest.mark.parametrize("is_polled", [False, True])
def test_reorg_of_a_head_that_a_worker_has_seen_first_is_followed_at_once(poller, is_polled):
    old = poller.fork(poller.world.chain.blocks, 0, 1)
    poller.leader.report_head(0, old[-1].header)
    poller.poll(0, old if is_polled else old[:-1])
    assert poller.poll(0, poller.fork(old, 2, 3))


def test_late_response_from_before_a_reorg_does_not_contest_it_for_long(poller):
    old, request_time = poller.world.chain.blocks, poller.loop.seconds
    new = poller.fork(old, 1, 2)
    assert poller.poll(0, new)
    poller.leader.record_response(0, old[-1].header, request_time)
    assert poller.poll(0, new)


@pytest.mark.parametrize("turn_seconds", [2, 4, 8])
def test_gateway_that_stays_with_a_late_backend_for_seconds_brings_back_no_abandoned_block(
    poller, turn_seconds
):
    old = poller.world.chain.blocks
    for _ in range(6):
        poller.poll(0, old := poller.fork(old, 0, 1), seconds=2)
    new = poller.fork(old, 6, 1)
    for index in range(40):
        is_late, late = index // (2 * turn_seconds) % 2, old[: len(old) - 9 + index // 4]
        is_confirmed = poller.poll(0, late if is_late else new, seconds=0.5)
        assert poller.is_on(new) and not (is_late and is_confirmed)


def test_reported_head_disputes_the_tip_only_while_a_backend_has_it(poller):
    shared = poller.world.chain.blocks
    stopped, new = poller.fork(shared, 0, 6), poller.fork(shared, 0, 4)
    add_backends(poller, stopped, new)
    poller.leader.report_head(0, new[-1].header)
    for _ in range(5):
        assert poller.is_refused(0, stopped, seconds=5)
    add_backends(poller, stopped)
    poller.poll(0, stopped, seconds=11)
    assert poller.poll(0, stopped, seconds=2)


def test_reported_head_disputes_the_tip_for_10_seconds_also_if_it_cannot_be_linked(poller):
    def fail_read(_kind):
        raise RpcError("service unavailable")

    stopped = poller.fork(poller.world.chain.blocks, 0, 6)
    assert poller.poll(0, stopped)
    new, poller.route_read = poller.fork(stopped, 6, 4), fail_read
    poller.leader.report_head(0, new[-1].header)
    for _ in range(9):
        assert not poller.poll(0, stopped, seconds=1)
    poller.poll(0, stopped, seconds=2)
    assert poller.poll(0, stopped, seconds=2)


@pytest.mark.parametrize("endpoint_count", [1, 2])
@pytest.mark.parametrize("added_count", [1, 3])
def test_node_that_unwinds_during_each_reorg_is_confirmed_at_once(poller, endpoint_count, added_count):
    blocks = poller.world.chain.blocks
    for _ in range(4):
        for _ in range(3):
            blocks = poller.fork(blocks, 0, 1)
            assert all(poller.poll(index, blocks) for index in range(endpoint_count))
        old, blocks = blocks, poller.fork(blocks, 2, 2 + added_count)
        for index in range(endpoint_count):
            for shown in (old[:-1], old[:-2], blocks, blocks):
                poller.poll(index, shown, seconds=0.1)
        assert poller.poll(0, blocks) and poller.is_on(blocks)


MISSED_BY_ALL_SAMPLES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It has the responses of one node that unwinds in a reorg"
)


@pytest.mark.parametrize(
    ("evidence", "prompt_count"),
    [
        ("probe", 1),
        pytest.param("probe", 0, marks=MISSED_BY_ALL_SAMPLES),
        *itertools.product(["recurrence", "growth"], [0, 1]),
    ],
)
def test_lagging_backend_is_not_taken_for_a_node_that_unwinds(poller, evidence, prompt_count):
    """Unless a sample finds the prompt backend, "probe" has the responses of the node that unwinds."""
    shared = poller.world.chain.blocks
    current, abandoned = poller.fork(shared, 0, 2), poller.fork(shared, 0, 5)
    polls = {"probe": [current, shared], "recurrence": [current, shared, current]}
    for blocks in polls.get(evidence, [current[:-1], shared, current]):
        poller.poll(0, blocks)
    add_backends(poller, *[current] * prompt_count, *[abandoned] * 99)
    for _ in range(8):
        assert poller.is_refused(0, abandoned, seconds=1)


@pytest.mark.parametrize("has_shorter_reorgs", [False, True])
def test_single_return_of_one_node_is_followed_within_2_seconds(poller, has_shorter_reorgs):
    blocks = poller.world.chain.blocks
    for _ in range(3 * has_shorter_reorgs):
        for depth, length in (0, 3), (2, 1):
            blocks = poller.fork(blocks, depth, length)
            assert poller.poll(0, blocks)
    assert poller.poll(0, poller.fork(blocks, 1, 1))
    poller.poll(0, blocks)
    assert poller.poll(0, blocks, seconds=1.6)


def test_repeated_returns_of_one_node_are_followed_once_a_later_block_is_mined(poller):
    blocks, timestamps = poller.world.chain.blocks, itertools.count(1_000)

    def mine_block(depth):
        *ancestors, last = poller.fork(blocks, depth, 1)
        block = Block(replace(last.header, timestamp=next(timestamps)), last.logs)
        poller.world.chain.by_hash[block.header.hash] = block
        return [*ancestors, block]

    for _ in range(5):
        blocks = mine_block(0)
        assert poller.poll(0, blocks)
        assert poller.poll(0, mine_block(1))
        poller.poll(0, blocks)
        poller.poll(0, blocks := mine_block(0))
        assert poller.poll(0, blocks, seconds=1.6)


def test_late_backend_replaces_no_finalized_block_after_a_reorg_of_the_tip(poller):
    abandoned = poller.fork(poller.world.chain.blocks, 0, 10)
    blocks = poller.fork(abandoned, 6, 20)
    for _ in range(10):
        poller.poll(0, blocks, seconds=1)
    finalized_block = poller.state.finalized_block
    assert finalized_block > len(abandoned)
    blocks = poller.fork(blocks, 1, 1)
    for block_count in range(len(abandoned) - 3, len(abandoned)):
        add_backends(poller, *[abandoned[:block_count]] * 15, blocks)
        for _ in range(30):
            poller.poll(0, abandoned[:block_count])
    assert poller.state.finalized_block == finalized_block


def test_growth_ends_a_dispute_of_finalized_blocks_beside_a_backend_on_a_fork(poller):
    blocks = poller.world.chain.blocks
    stopped = poller.fork(blocks, 30, 31)
    poller.poll(0, stopped)
    for _ in range(2):
        poller.poll(0, blocks, seconds=MAX_LAG_SECONDS / 2)
        poller.poll(0, stopped)
        poller.poll(0, blocks)
        poller.poll(0, stopped)
    assert poller.state.first_disputed_block < MAX_BLOCK
    for head in (poller.fork(blocks, 0, 1), stopped) * 3:
        poller.poll(0, head)
        assert poller.state.first_disputed_block == MAX_BLOCK


@pytest.mark.parametrize(
    ("late_index", "prompt_count", "stored_count"),
    [(0, 1, 0), (0, 0, 0), (0, 0, 2), (1, 0, 0), (1, 0, 2)],
)
def test_lagging_node_confirms_nothing_above_an_idle_shorter_branch(
    poller, late_index, prompt_count, stored_count
):
    shared = poller.world.chain.blocks
    old, new = poller.fork(shared, 0, stored_count), poller.fork(shared, 0, 1)
    for blocks in (old, new, new):
        poller.poll(0, blocks, seconds=3)
    for _ in range(5):
        poller.backends = None if late_index else itertools.cycle([*[old] * 99, *[new] * prompt_count])
        for _ in range(2):
            assert poller.is_refused(late_index, old, seconds=1.5)
        poller.poll(0, new)
        old = poller.fork(old, 0, 1)
    poller.backends = None
    for _ in range(12):
        poller.poll(late_index, new, seconds=1)
    assert poller.poll(0, new) and poller.is_on(new)


def test_endpoint_below_the_tip_ends_a_dispute_of_finalized_blocks(poller):
    poller.world.commit([DisputeBlocks(5)])
    poller.fail_over(1)
    blocks = poller.world.chain.blocks[:-2]
    poller.poll(0, blocks)
    assert poller.state.first_disputed_block == 5  # Another backend may have the fork.
    poller.poll(0, blocks, seconds=10.1)
    assert poller.state.first_disputed_block == MAX_BLOCK


def test_delayed_endpoint_causes_no_rollback_to_higher_blocks_of_the_abandoned_branch(poller):
    old = poller.world.chain.blocks
    *new, last = poller.fork(old, 2, 1)
    new.append(Block(replace(last.header, timestamp=last.header.timestamp + 60), last.logs))
    poller.poll(0, new, seconds=3)
    assert poller.poll(0, new)
    for _ in range(3):
        old = poller.fork(old, 0, 1)
        for _ in range(2):
            assert poller.is_refused(1, old, seconds=1.5)
        assert poller.is_on(new)
    poller.poll(1, new)
    assert poller.poll(0, new)


def test_abandoned_branch_is_appended_again_once_no_backend_has_the_new_one(poller):
    old = poller.world.chain.blocks
    poller.poll(0, poller.fork(old, 3, 4))
    assert poller.is_refused(0, old, seconds=9)
    assert poller.poll(0, old, seconds=2)
    assert poller.is_on(old)


def test_unseen_blocks_of_an_abandoned_branch_cause_no_rollback_while_a_backend_has_the_tip(poller):
    old = poller.world.chain.blocks
    stopped, new = poller.fork(old, 0, 4), poller.fork(old, 3, 4)
    assert poller.poll(0, new)
    add_backends(poller, stopped, new)
    for round_index in range(6):
        for _ in range(5):
            assert poller.is_refused(0, stopped)
        assert poller.is_on(new)
        poller.poll(0, new)
        new = poller.fork(new, 0, 1)
        add_backends(poller, stopped, new)
        if round_index == 0:
            new = outlast_dispute(poller, new, stopped)
            add_backends(poller, stopped, new)
        assert poller.poll(0, new)


def route_headers_at_random(poller, stopped, new):
    def route_read(kind):
        return rng.choice([stopped, new]) if isinstance(kind, int) and kind < len(stopped) else new

    rng, poller.route_read, poller.unknown_hashes = random.Random(1), route_read, poller.world.chain.by_hash


@pytest.mark.parametrize("new_length", [60, 2_000])
def test_new_branch_is_reached_although_half_of_all_headers_come_from_a_stopped_backend(poller, new_length):
    old = poller.world.chain.blocks
    stopped, new = poller.fork(old, 0, 30), poller.fork(old, 0, new_length)
    add_backends(poller, stopped, new)
    route_headers_at_random(poller, stopped, new)
    for _ in range(30):
        poller.poll(0, new, seconds=1)
        assert poller.is_refused(0, stopped)
    new = poller.fork(new, 0, 1)
    route_headers_at_random(poller, stopped, new)
    for _ in range(6):
        poller.poll(0, new, seconds=1)
    assert poller.is_on(new)


def test_stored_headers_are_read_again_if_half_of_them_come_from_a_stopped_backend(poller):
    """A pending definition, or a reset of children, needs the headers of stored blocks again."""
    old = poller.world.chain.blocks
    stopped, new = poller.fork(old, 0, 30), poller.fork(old, 0, 70)
    poller.set_finality_depth(1_000)
    tip_number = poller.state.tip.number
    poller.world.commit([AppendBlocks(tuple(block.header.hash for block in new[tip_number + 1 :]))])
    assert poller.state.get_watermark(DEFINITION) < len(stopped) - 10
    route_headers_at_random(poller, stopped, new)
    for _ in range(10):
        poller.poll(0, new, seconds=1)
    assert poller.state.get_watermark(DEFINITION) == len(new) - 1


def test_workers_get_no_block_that_a_stopped_backend_has_on_another_branch(poller):
    old = poller.world.chain.blocks
    stopped, new = poller.fork(old, 0, 20), poller.fork(old, 0, 300)
    add_backends(poller, stopped, new)
    for _ in range(40):
        poller.poll(0, new := poller.fork(new, 0, 1), seconds=1)
        poller.poll(0, stopped)
        watermark = poller.state.get_watermark(DEFINITION)
        assert watermark >= min(poller.state.backfill_end_block, len(stopped) - 1)
    assert poller.is_on(new)


@pytest.mark.parametrize("ignores_anchors", [False, True], ids=["anchored", "planted_bug"])
def test_only_the_anchor_keeps_a_base_off_a_stopped_backend_that_no_poll_reaches(poller, ignores_anchors):
    """The fork begins above the headers that a handover links, and most batches reach it."""
    new = poller.fork(poller.world.chain.blocks, 0, 2_000)
    stopped, base_block = poller.fork(new, 1_000, 999), poller.state.backfill_end_block
    backends = itertools.cycle([stopped, stopped, new])
    poller.route_read = lambda kind: next(backends) if kind == "anchored" else stopped
    vars(poller.endpoints[0]).update(splits_batches=False, ignores_anchors=ignores_anchors)
    poller.run_workers = lambda _: None
    for _ in range(10):
        poller.poll(0, new, seconds=1)
        poller.leader.run_for(1)

    number = poller.state.backfill_end_block
    assert (poller.state.get_block_hash(number) != new[number].header.hash) == ignores_anchors
    assert number > base_block or not ignores_anchors


@pytest.mark.parametrize("unseen_count", [0, 2])
def test_stopped_backend_confirms_nothing_while_a_higher_head_does_not_link(poller, unseen_count):
    """The reads by number reach the stopped backend, so the poll of the higher head finds no conflict."""
    old = poller.world.chain.blocks
    stopped, new = poller.fork(old, 0, unseen_count), poller.fork(old, 2, 8)
    add_backends(poller, stopped, new)
    for _ in range(20):
        assert poller.is_refused(0, [*stopped, *new[len(stopped) :]])
        assert poller.is_refused(0, stopped)


def test_reorg_below_finality_is_rolled_back_with_a_reason(poller):
    blocks = poller.fork(poller.world.chain.blocks, 30, 31)
    finalized_block = poller.state.finalized_block
    poller.poll(1, blocks)
    for _ in range(7):
        poller.poll(0, blocks)
    assert poller.state.rollbacks[-1].ancestor_block <= len(blocks) - 32
    assert f"finalized block {finalized_block};" in poller.state.rollbacks[-1].reason


def test_new_store_finalizes_nothing_without_the_tag_or_a_depth_but_raises_its_base(poller):
    poller.world.commit(
        [ProposeDefinition(replace(DEFINITION, version="tag", finality_depth=None)), ActivateDefinition()]
    )
    poller.state.finalized_block, poller.is_tag_unsupported = 0, True
    blocks = poller.fork(poller.world.chain.blocks, 0, DEFAULT_FINALITY_DEPTH + 100)
    for endpoint_index in (0, 1) * 20:
        poller.poll(endpoint_index, blocks, seconds=3)
    assert poller.state.finalized_block == 0
    assert poller.state.backfill_end_block == len(blocks) - 1 - DEFAULT_FINALITY_DEPTH
    assert "finality_depth" in poller.state.get_finality_warning()


@pytest.mark.parametrize("stored_mode", [FinalityMode.UNRECORDED, FinalityMode.DEFAULT_DEPTH])
def test_older_store_finalizes_no_further_block_by_the_default_depth(poller, stored_mode):
    poller.state.finality_mode = stored_mode
    poller.world.commit(
        [ProposeDefinition(replace(DEFINITION, version="tag", finality_depth=None)), ActivateDefinition()]
    )
    blocks = poller.fork(poller.world.chain.blocks, 0, DEFAULT_FINALITY_DEPTH + 10)
    finalized_block = poller.state.finalized_block
    for endpoint_index in (0, 1) * 20:
        poller.is_tag_unsupported = endpoint_index == 0
        poller.poll(endpoint_index, blocks, seconds=60)
    assert poller.state.finalized_block == finalized_block

    poller.is_tag_unsupported = True
    for _ in range(4):
        poller.poll(1, blocks, seconds=3)
    assert poller.state.finalized_block == finalized_block

    poller.finalized_header = blocks[-DEFAULT_FINALITY_DEPTH].header
    poller.poll(0, blocks, seconds=3)
    poller.finalized_header = None
    extended = poller.fork(blocks, 0, 10)
    for endpoint_index in (0, 1) * 20:
        poller.poll(endpoint_index, extended, seconds=60)
    assert poller.state.finalized_block == len(blocks) - DEFAULT_FINALITY_DEPTH


@pytest.mark.parametrize("is_on_abandoned_branch", [False, True])
def test_lagging_endpoint_does_not_displace_one_that_waits_for_a_slow_block(poller, is_on_abandoned_branch):
    old = poller.fork(poller.world.chain.blocks, 0, 5)
    poller.poll(0, old)
    new = poller.fork(old, 5 * is_on_abandoned_branch, 6)
    poller.poll(0, new)
    for lag in (4, 3, 2, 1):
        assert poller.is_refused(1, old[:-lag], seconds=3)
        assert poller.poll(0, new)
    assert poller.is_on(new)


@pytest.mark.parametrize("blocks_per_poll", [1, 3])
def test_pending_definition_catches_up_although_every_poll_finds_new_blocks(poller, blocks_per_poll):
    config = CONFIG + '[sources.Added]\nevents = ["Ping()"]\n'
    config += f'chains.test = {{ addresses = "*", start_block = {poller.state.backfill_end_block + 1} }}'
    pending = parse_config(config, Path()).chains["test"].definition
    poller.world.commit([ProposeDefinition(pending)])
    blocks = poller.world.chain.blocks
    for _ in range(3):
        blocks = poller.fork(blocks, 0, blocks_per_poll)
        assert poller.poll(0, blocks)
    assert poller.state.get_watermark(pending) == poller.state.get_watermark(DEFINITION) == len(blocks) - 1


def test_one_refusal_of_the_finalized_tag_does_not_finalize_by_depth(poller):
    poller.state.finality_mode = FinalityMode.DEFAULT_DEPTH
    poller.world.commit(
        [ProposeDefinition(replace(DEFINITION, version="tag", finality_depth=None)), ActivateDefinition()]
    )
    finalized_block = poller.state.finalized_block
    blocks = poller.fork(poller.world.chain.blocks, 0, 2 * DEFAULT_FINALITY_DEPTH)
    poller.poll(0, blocks, seconds=3)
    poller.finalized_header = blocks[finalized_block].header
    for _ in range(20):
        poller.poll(0, blocks, seconds=3)
    assert poller.state.finalized_block == finalized_block


def test_finalized_block_above_an_outdated_head_finalizes_nothing(poller):
    poller.world.commit(
        [ProposeDefinition(replace(DEFINITION, version="tag", finality_depth=None)), ActivateDefinition()]
    )
    old, finalized_block = poller.world.chain.blocks, poller.state.finalized_block
    poller.finalized_header = poller.fork(old, 2, 4)[-1].header
    assert poller.poll(0, old)
    assert poller.state.finalized_block == finalized_block


def test_reorg_below_finality_waits_until_the_disagreeing_endpoint_has_stopped(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 30, 40)
    for _ in range(20):
        old, new = poller.fork(old, 0, 1), poller.fork(new, 0, 1)
        assert poller.is_refused(0, new, seconds=3)
        assert poller.poll(1, old)
    assert poller.state.branch_epoch == 0

    for _ in range(20):
        new = poller.fork(new, 0, 1)
        poller.poll(0, new, seconds=3)
        poller.poll(1, old)
    assert poller.state.branch_epoch == 1


def test_backend_that_serves_an_abandoned_parent_by_number_never_links_two_branches(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 2, 3)
    for _ in range(30):
        assert poller.is_refused(0, [*old, new[-1]], seconds=1)
    assert poller.state.tip.number < len(old)


def test_block_below_an_accepted_broken_link_is_still_checked(poller):
    old = poller.world.chain.blocks
    new = poller.fork(old, 2, 3)
    poller.unknown_hashes.add(new[-2].header.hash)
    unlinked = [*old, Block(new[-1].header, ())]
    confirmations = [poller.poll(0, unlinked, seconds=1) for _ in range(10)]
    assert confirmations[:8] == [False] * 8 and confirmations[-1]
    poller.poll(0, new)
    assert poller.state.rollbacks[-1].ancestor_block == new[-4].header.number


def test_finalized_block_that_is_always_above_the_head_counts_once_the_head_reaches_it(poller):
    poller.world.commit(
        [ProposeDefinition(replace(DEFINITION, version="tag", finality_depth=None)), ActivateDefinition()]
    )
    blocks = poller.fork(poller.world.chain.blocks, 0, 6)
    for lag in (6, 5, 4, 3):
        poller.finalized_header = blocks[2 - lag].header
        poller.poll(0, blocks[:-lag])
    assert poller.state.finalized_block == len(blocks) - 4
