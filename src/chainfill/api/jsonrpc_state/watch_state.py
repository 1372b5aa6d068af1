"""All that a log filter or subscription needs to continue, besides its criteria and its sent logs."""

from msgspec import Struct

from chainfill.query.cursors import Cursor


class WatchState(Struct, array_like=True):
    cursor: Cursor
    sequence: int
    """Of the commit log. A process that is behind it must not move the cursor."""
    start_block: int
    """A reorg can move the cursor below it, where only the logs that are stored are sent."""
    history_end_block: int | None
    """The head at the creation, until `eth_getFilterLogs` or a poll has returned logs or moved the cursor."""
    last_log_block: int = -1
    """The client has no log above it."""
    uncovered_time: float | None = None
    """Since when, on the monotonic clock, an address has been no child although the chain is live."""
