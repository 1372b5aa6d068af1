"""An anchor is checked exactly against the reorgs that the change feed has dropped."""

from random import Random

import msgspec
import pytest

from chainfill.metastore import change_feed
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.change_feed import ChangeFeed
from chainfill.metastore.manifest import Change, ChangeReason
from chainfill.query.cursor_checks import find_anchor_change
from chainfill.query.filters import build_event_filter
from chainfill.query.selection import Selection
from tests.coordinator.model import DEFINITION


@pytest.mark.parametrize(("max_ancestor_count", "first_exact_epoch"), [(1000, 0), (20, 80)])
def test_anchor_is_refused_exactly_if_a_later_reorg_reached_it(
    monkeypatch, max_ancestor_count, first_exact_epoch
):
    monkeypatch.setattr(change_feed, "MAX_UNFINALIZED_ENTRIES", 5)
    monkeypatch.setattr(change_feed, "MAX_DROPPED_ANCESTORS", max_ancestor_count)
    random, state, ancestors = Random(0), ChainState(), []
    for head_block in range(10, 310, 3):
        ancestors.append(head_block - random.randint(1, 8))
        state.feed = state.feed.append_changes([Change(ChangeReason.REORG, ancestors[-1])], head_block - 8)
    state.feed = msgspec.msgpack.decode(msgspec.msgpack.encode(state.feed), type=ChangeFeed)

    assert len(state.feed.dropped_ancestors) <= 16 * max_ancestor_count
    for epoch in range(len(ancestors)):
        for block_number in range(3 * epoch, 3 * epoch + 14):
            change = find_anchor_change(state, epoch, block_number, Selection(build_event_filter), DEFINITION)
            if min(ancestors[epoch:]) < block_number:
                assert change.ancestor_block <= min(ancestors[epoch:])
            elif epoch >= first_exact_epoch:
                assert change is None
