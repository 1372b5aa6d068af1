"""The last snapshot of each recent epoch, which still has the logs that a repair has replaced since."""

import time
from collections import OrderedDict
from typing import NamedTuple

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.object_keys import MAX_SNAPSHOT_AGE_SECONDS
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.cursors import Cursor

RETAINED_EPOCHS = 16
POLL_SECONDS = 60.0


class PastSnapshot(NamedTuple):
    snapshot: Snapshot
    saved_block: int
    """Its records are complete through this block, which may lie above its watermark."""
    expiry_time: float
    """Its objects may be deleted afterwards."""


class PastSnapshots:
    def __init__(self, replica: ChainReplica) -> None:
        self._replica = replica
        self._snapshots: OrderedDict[tuple[str | None, int, str], PastSnapshot] = OrderedDict()
        """By log id, epoch and config version."""

    async def run(self) -> None:
        while True:
            self._record_state(self._replica.state)
            await self._replica.wait_for_change(POLL_SECONDS)

    def find_snapshot(self, cursor: Cursor) -> PastSnapshot | None:
        """Return one that has the rows which `cursor` has covered, through its `saved_block`."""
        past = self._snapshots.get((cursor.log_id, cursor.branch_epoch, cursor.config_version))
        return past if past is not None and time.monotonic() < past.expiry_time else None

    def _record_state(self, state: ChainState) -> None:
        if (definition := state.query_definition) is None:
            return
        now, saved_block = time.monotonic(), state.get_saved_block(definition)
        self._snapshots[state.feed.log_id, state.feed.epoch, definition.version] = PastSnapshot(
            state.get_snapshot(definition),
            -1 if saved_block is None else saved_block,
            now + MAX_SNAPSHOT_AGE_SECONDS / 2,
        )
        while (
            len(self._snapshots) > RETAINED_EPOCHS or next(iter(self._snapshots.values())).expiry_time < now
        ):
            self._snapshots.popitem(last=False)
