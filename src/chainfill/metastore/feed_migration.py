"""Builds the change feed of a format 1 checkpoint, which has only a list of rollbacks."""

from collections.abc import Sequence

from chainfill.metastore.change_feed import ChangeFeed, FeedEntry
from chainfill.metastore.manifest import REORG_REASON, Change, ChangeReason
from chainfill.metastore.snapshot import RollbackEntry
from chainfill.model.config.model import MAX_BLOCK

_REPAIR_PREFIXES = ("repair of", "discovery missed")


def convert_rollbacks(rollbacks: Sequence[RollbackEntry]) -> ChangeFeed:
    """Keep the epochs, so that the cursors of format 1 stay valid."""
    feed = ChangeFeed()
    for entry in rollbacks:
        reason = ChangeReason.REPAIR if entry.reason.startswith(_REPAIR_PREFIXES) else ChangeReason.REORG
        change = Change(reason, entry.ancestor_block)
        if entry.epoch > feed.epoch + 1:
            # Format 1 merged its oldest rollbacks into the first entry.
            feed = ChangeFeed(entry.epoch, dropped_entry=FeedEntry(entry.epoch, change))
        else:
            feed = feed.append_changes([change], None if entry.reason == REORG_REASON else MAX_BLOCK)
    return feed
