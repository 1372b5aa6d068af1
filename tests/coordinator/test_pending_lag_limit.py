"""Beside a pending config, the follower keeps the blocks of a short outage, but not those of a long one."""

from types import SimpleNamespace

from chainfill.coordinator.head.follower import MAX_FOLLOWER_LAG_BLOCKS, HeadFollower


def test_gap_of_thousands_of_blocks_goes_to_the_workers_beside_a_pending_config():
    state = SimpleNamespace(definition=object(), pending_definition=object())
    follower = SimpleNamespace(_state=state, is_stuck=False, _lag_limit=MAX_FOLLOWER_LAG_BLOCKS)
    assert 500 < HeadFollower._get_lag_limit(follower) < 2_000
