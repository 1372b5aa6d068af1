"""Deletes objects that no record names.

An object is a candidate once it is unreferenced and its generation can no longer be committed, so no
paused worker can bring it back. It is deleted one interval later, when the queries that read it are over.
"""

import asyncio
import logging

from chainfill.coordinator.committer import Committer
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ObjectBlob, RaiseObjectGeneration
from chainfill.metastore.object_keys import MAX_SNAPSHOT_AGE_SECONDS, get_object_generation
from chainfill.storage import ObjectStore, ObjectStoreError

logger = logging.getLogger(__name__)

UPLOAD_GRACE_SECONDS = 2.0
"""For workers to learn of a new generation. An upload under a closed one is rejected and fetched again."""
READ_GRACE_SECONDS = 30.0
"""The default SQL timeout. An export outlasts it, but continues from a newer snapshot."""


class GarbageCollector:
    def __init__(self, chain_key: str, state: ChainState, committer: Committer, objects: ObjectStore) -> None:
        self._chain_key = chain_key
        self._state = state
        self._committer = committer
        self._objects = objects
        self._candidates: list[str] = []

    async def run(self) -> None:
        while True:
            await asyncio.sleep(MAX_SNAPSHOT_AGE_SECONDS)
            try:
                await self.collect()
            except ObjectStoreError as error:
                logger.warning("Cannot collect garbage on chain %s: %s", self._chain_key, error)

    async def collect(self) -> None:
        await self._delete_objects(self._candidates)
        self._candidates = await self._list_candidates()

    async def collect_now(self) -> None:
        """Delete every object that no record names now, on an operator's command."""
        await self._committer.commit(lambda: [RaiseObjectGeneration()])
        await asyncio.sleep(UPLOAD_GRACE_SECONDS)
        keys = await self._list_candidates()
        await asyncio.sleep(READ_GRACE_SECONDS)
        await self._delete_objects(keys)

    async def _delete_objects(self, keys: list[str]) -> None:
        if keys:
            await self._objects.delete(keys)
            logger.info("Deleted %d unreferenced objects of chain %s", len(keys), self._chain_key)

    async def _list_candidates(self) -> list[str]:
        keys = await self._objects.list_keys(f"{self._chain_key}/")
        # The fenced commit also proves that `state` is current and not that of a deposed leader.
        await self._committer.commit(lambda: [RaiseObjectGeneration()])
        blobs = (blob for record in self._state.records.values() for blob in record.blobs)
        referenced = {blob.key for blob in blobs if isinstance(blob, ObjectBlob)}
        oldest_open = self._state.object_generation - 1
        return [key for key in keys if key not in referenced and get_object_generation(key) < oldest_open]
