"""Keeps the epochs of a chain's log apart from those that other logs have had under the chain's name.

Cursors carry the log's id. Anchors and older cursors have only an epoch, so the log that answers for a
name skips every epoch that its predecessors may have used. Each term skips epochs too, since its leader
cannot know whether the log continues from an older disk.
"""

import secrets
import time

from chainfill.metastore.change_feed import MIN_EPOCH_GAP
from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import RESTORED_KEY
from chainfill.metastore.manifest import ChangeReason, SkipEpochs, StartLog
from chainfill.metastore.replica import ChainReplica

FIRST_EPOCH_UNIT_NANOSECONDS = 10_000_000
"""A new store may follow a deleted one, so its logs start at the time too. The unit exceeds a millisecond
so that they stay below the epochs of restores, which then rise in the order of the restores."""


def draw_epoch_gap() -> int:
    """Random, so that two restores of one backup get different epochs, whatever their clocks say."""
    return MIN_EPOCH_GAP + secrets.randbelow(MIN_EPOCH_GAP)


def _choose_next_epoch(epoch: int) -> int:
    """Return the time in the unit that `epoch` has, which exceeds the epochs of lost entries.

    If the clock is behind `epoch`, a random gap avoids them.
    """
    times = (time.time_ns() // unit for unit in (FIRST_EPOCH_UNIT_NANOSECONDS, 1_000_000))
    return next((value for value in times if value > epoch), epoch + draw_epoch_gap())


async def decide_log_start(replica: ChainReplica, chain_name: str) -> list[StartLog | SkipEpochs]:
    """Return the operations that precede the first proposal of a term. `replica` is synchronized."""
    store, state = replica.store, replica.state
    other_epoch = -1
    for chain_key in await list_log_names(store, f"{chain_name}-"):
        if chain_key != replica.chain_key and chain_key.rpartition("-")[0] == chain_name:
            await (other := ChainReplica(store, chain_key)).synchronize()
            other_epoch = max(other_epoch, other.state.feed.epoch)
    log_id = "" if state.sequence else secrets.token_hex(4)
    # No change feed gains an epoch per millisecond, so the time exceeds those of logs that were lost.
    min_epoch = max(time.time_ns() // 1_000_000, other_epoch + draw_epoch_gap())
    if other_epoch >= state.feed.epoch:
        return [SkipEpochs(state.feed.epoch), StartLog(log_id, min_epoch, ChangeReason.CONFIG)]
    if not log_id:
        return [SkipEpochs(_choose_next_epoch(state.feed.epoch))]
    if not await store.get(RESTORED_KEY):
        min_epoch = time.time_ns() // FIRST_EPOCH_UNIT_NANOSECONDS
    return [StartLog(log_id, min_epoch, ChangeReason.RESTORE)]
