"""The change feed never hides a change, stays bounded, and is exact where a consumer depends on it."""

from random import Random

import pytest

from chainfill.metastore import change_feed
from chainfill.metastore.change_feed import ChangeFeed, FeedPosition, Scope, find_deepest_change
from chainfill.metastore.feed_migration import convert_rollbacks
from chainfill.metastore.manifest import Change, ChangeReason
from chainfill.metastore.snapshot import RollbackEntry

FINALITY_DEPTH = 8


def find_ancestor(feed, position, last_block):
    change = find_deepest_change(feed.list_changes(position), Scope(last_block=last_block))
    return change and change.ancestor_block


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(30))
def test_ancestor_is_never_above_the_first_changed_block(monkeypatch, seed):
    monkeypatch.setattr(change_feed, "MAX_UNFINALIZED_ENTRIES", 5)
    monkeypatch.setattr(change_feed, "MAX_FINALIZED_ENTRIES", 4)
    random = Random(seed)
    feed, blocks, finalized_block, history = ChangeFeed(), [0.0], 0, []
    for step in range(1, 150):
        blocks = blocks + [random.random() for _ in range(3)]
        finalized_block = max(finalized_block, len(blocks) - FINALITY_DEPTH)
        history.append((feed, blocks, finalized_block))
        reason = random.choices(list(ChangeReason), [20, 3, 0, 1])[0]
        if reason is ChangeReason.RESTORE:
            feed, blocks, finalized_block = random.choice(history)
            feed = feed.append_restore(1000 * step, [Change(reason, len(blocks) - 1)], finalized_block)
        elif reason is ChangeReason.REORG:
            blocks = blocks[: random.randrange(finalized_block + 1, len(blocks))]
            feed = feed.append_changes([Change(reason, len(blocks) - 1)], finalized_block)
        else:
            number = random.randrange(len(blocks))
            blocks = [*blocks[:number], random.random(), *blocks[number + 1 :]]
            feed = feed.append_changes([Change(reason, number - 1, number)], finalized_block)

        assert len(feed.unfinalized_entries) <= 5 and len(feed.finalized_entries) <= 4
        for old_feed, old_blocks, old_finalized_block in history:
            for position in (
                FeedPosition(old_feed.epoch, old_finalized_block, old_feed.rewrites),
                FeedPosition(old_feed.epoch),
            ):
                ancestor = find_ancestor(feed, position, len(old_blocks) - 1)
                kept_count = len(old_blocks) if ancestor is None else ancestor + 1
                assert old_blocks[:kept_count] == blocks[:kept_count]


def test_finalized_block_is_unchanged_after_more_reorgs_than_the_feed_retains(monkeypatch):
    monkeypatch.setattr(change_feed, "MAX_UNFINALIZED_ENTRIES", 100)
    feed = ChangeFeed()
    for head_block in range(10, 5000, 10):
        feed = feed.append_changes([Change(ChangeReason.REORG, head_block - 2)], head_block - FINALITY_DEPTH)
    position = FeedPosition(49, finalized_block=492)

    assert len(feed.unfinalized_entries) == 100
    assert find_ancestor(feed, position, 492) is None
    assert find_ancestor(feed, position, 500) == 492
    assert find_ancestor(feed.append_changes([Change(ChangeReason.REPAIR, 70)], 4000), position, 492) == 70


def test_restore_rolls_back_only_as_far_as_the_lost_changes_reach():
    backup = ChangeFeed().append_changes([Change(ChangeReason.REPAIR, 5)], 100)
    reorganized = backup.append_changes([Change(ChangeReason.REORG, 104)], 100)
    repaired = reorganized.append_changes([Change(ChangeReason.REPAIR, 60, 61)], 200)

    feed = backup.append_restore(1000, [Change(ChangeReason.RESTORE, 110)], 100)

    positions = [FeedPosition(item.epoch, 100, item.rewrites) for item in (backup, reorganized, repaired)]
    assert [find_ancestor(feed, position, 300) for position in positions] == [110, 100, 60]
    assert [find_ancestor(feed, position, 90) for position in positions] == [None, None, 60]
    assert (feed.epoch, feed.change_count) == (1000, 2)


def test_rollbacks_of_format_1_keep_their_epochs():
    entries = [(900, 3, "reorg"), (901, 40, "repair of blocks 41 to 50"), (902, 70, "reorg")]

    feed = convert_rollbacks([RollbackEntry(*entry, 0.0, 1) for entry in entries])

    assert feed.epoch == 902
    assert [find_ancestor(feed, FeedPosition(epoch), 80) for epoch in (5, 900, 901, 902)] == [3, 40, 70, None]
    assert find_ancestor(feed, FeedPosition(5, finalized_block=30), 30) is None


def test_epoch_gaps_void_only_the_positions_of_lost_entries():
    change = Change(ChangeReason.REORG, 150)
    feed = ChangeFeed(5).skip_epochs(1000, 100).append_changes([change], 0).skip_epochs(2000, 200)

    assert (feed.epoch, feed.change_count) == (2000, 6)
    for epoch, block_number, expected in [
        (4, 120, [150]),
        (5, 100, [150]),
        (5, 101, [150, 100]),
        (6, 0, [150, -1]),
        (999, 0, [150, -1]),
        (1000, 300, [150]),
        (1001, 200, []),
        (1001, 201, [200]),
        (1002, 0, [-1]),
        (2000, 300, []),
    ]:
        changes = [*feed.list_changes(FeedPosition(epoch)), *feed.list_anchor_losses(epoch, block_number)]
        assert [item.ancestor_block for item in changes] == expected
