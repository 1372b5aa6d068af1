"""Commits the event counts that need a read of the rows, and activates a pending definition once counted."""

import asyncio
import contextlib
import time

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.event_counter import EventCounter
from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.operations import ActivateConfig, Operation
from chainfill.metastore.replica import ChainReplica
from chainfill.model.config.model import ChainDefinition
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.child_index import ChildIndex

POLL_SECONDS = 1.0
PENDING_POLL_SECONDS = 0.25
"""While a definition waits for its activation."""


class CountDriver:
    def __init__(
        self, replica: ChainReplica, committer: Committer, children: ChildIndex, blobs: BlobStore
    ) -> None:
        self._replica = replica
        self._state = replica.state
        self._committer = committer
        self._children = children
        self._blobs = blobs

    async def run(self) -> None:
        while True:
            has_counted = False
            for definition in self._state.query_definitions:
                with contextlib.suppress(ObjectStoreError):
                    has_counted |= await self._commit_count(definition)
            if self._decide_activation():
                await self._committer.commit(self._decide_activation)
            if not has_counted:
                await asyncio.sleep(PENDING_POLL_SECONDS if self._state.pending_definition else POLL_SECONDS)

    async def _commit_count(self, definition: ChainDefinition) -> bool:
        """Return whether a count was committed."""
        state = self._state
        snapshot = state.get_snapshot(definition)
        if snapshot.watermark in (None, state.get_counted_block(definition)):
            return False
        previous = state.get_event_count(definition)
        counter = EventCounter(self._blobs, self._children, snapshot)
        try:
            counted = await counter.count_events(previous.last_block + 1)
        except (MissingObjectError, CorruptObjectError) as error:
            await self._replica.report_corrupt_object(error.key)
            raise

        def decide_operations() -> list[Operation]:
            scope = RecordKind.EVENTS, counted.first_block, counted.last_block
            current = state.get_snapshot(definition)
            if (
                current.branch_epoch != snapshot.branch_epoch
                or (current.watermark or 0) < counted.last_block
                or state.get_event_count(definition) != previous
                or current.get_records(*scope) != snapshot.get_records(*scope)
            ):
                return []
            is_pending = definition is state.pending_query_definition
            # In one entry, because a new block between two would need another count.
            return [counted, *(self._decide_activation(counted.last_block) if is_pending else [])]

        return await self._committer.commit(decide_operations)

    def _decide_activation(self, counted_block: int = -1) -> list[Operation]:
        """The switch must not lower the watermark or the counted block, except to a new `end_block`."""
        active, pending = self._state.query_definition, self._state.pending_query_definition
        if active is None or pending is None:
            return []
        required = self._state.get_watermark(active)
        reached = max(counted_block, self._state.get_counted_block(pending))
        can_activate = required is None or reached >= required or reached == pending.end_block
        return [ActivateConfig(time.time())] if can_activate else []
