"""Deletes this deployment's objects that nothing needs. `ObjectCatalog` has the rules.

The collector keeps no state outside the commit log, so it makes progress however short the terms are.
"""

import asyncio
import logging
import re
import time
from collections.abc import Awaitable, Callable

from chainfill.coordinator.committer import Committer
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import RaiseObjectGeneration, SetObjectNamespace
from chainfill.metastore.object_keys import (
    MAX_SNAPSHOT_AGE_SECONDS,
    create_namespace,
    get_pin_prefix,
    parse_object_key,
)
from chainfill.metastore.operations import Operation
from chainfill.metastore.prune_requests import are_inherited_owners_known
from chainfill.storage import ObjectStore, ObjectStoreError

logger = logging.getLogger(__name__)

RETRY_SECONDS = 60.0


class GarbageCollector:
    def __init__(self, chain_key: str, state: ChainState, committer: Committer, objects: ObjectStore) -> None:
        self._chain_key = chain_key
        self._state = state
        self._catalog = state.objects
        self._committer = committer
        self._objects = objects
        self._pin_prefix = get_pin_prefix(chain_key)

    @property
    def _pin_key(self) -> str:
        return self._pin_prefix + self._catalog.namespace

    def decide_namespace(self) -> list[Operation]:
        """Return the operation that gives a new, upgraded or restored chain its namespace."""
        if self._catalog.namespace:
            return []
        return [
            SetObjectNamespace(create_namespace(self._chain_key), time.time(), self._objects.is_exclusive)
        ]

    async def run(self) -> None:
        while True:
            try:
                await self.pin_inherited_objects()
                await self.collect_garbage()
            except ObjectStoreError as error:
                logger.warning("Cannot collect garbage on chain %s: %s", self._chain_key, error)
                await asyncio.sleep(min(RETRY_SECONDS, MAX_SNAPSHOT_AGE_SECONDS))
                # One failing disk must not keep the others' garbage from becoming old enough.
                if time.time() - self._catalog.history.generation_unix_time < MAX_SNAPSHOT_AGE_SECONDS:
                    continue
            await self._end_generation(MAX_SNAPSHOT_AGE_SECONDS)

    async def pin_inherited_objects(self) -> None:
        """Keep the original of a restored backup from deleting the objects that both name."""
        keys = [key for key in self._catalog.blobs if not self._catalog.is_owned(key)]
        if keys and self._pin_key not in await self._objects.list_keys(self._pin_prefix):
            await self._objects.put(self._pin_key, "\n".join(keys).encode())

    async def pin_removed_chain(self) -> None:
        """For a chain that is not indexed. A restore before store format 3 has not pinned its objects."""
        await self._committer.commit(self.decide_namespace)
        while True:
            try:
                return await self.pin_inherited_objects()
            except ObjectStoreError as error:
                logger.warning("Cannot pin the objects of chain %s: %s", self._chain_key, error)
                await asyncio.sleep(RETRY_SECONDS)

    async def collect_garbage(self) -> None:
        await self._delete_unpinned(await self._find_garbage(self._objects.list_keys))

    async def _find_garbage(self, list_keys: Callable[[str], Awaitable[list[str]]]) -> set[str]:
        catalog = self._catalog
        if catalog.generation < 2:
            return set()
        namespaces = {catalog.namespace, *(key.partition("/")[0] for key in catalog.history.adopted_keys)}
        keys = [key for namespace in namespaces for key in await list_keys(f"{namespace}/")]
        return {key for key in keys if catalog.is_garbage(key)}

    async def collect_inherited_objects(self) -> None:
        """Delete the unneeded objects of the original deployment, which must be gone for good."""
        if not are_inherited_owners_known(self._state):
            return
        history, keys = self._catalog.history, set[str]()
        if self._pin_key in await self._objects.list_keys(self._pin_prefix):
            keys |= await self._read_pin(self._pin_key) - history.foreign_keys
        if history.original_namespace:  # No pin lists what the original wrote after the backup.
            keys.update(
                filter(parse_object_key, await self._objects.list_keys(f"{history.original_namespace}/"))
            )
        await self._delete_unpinned({key for key in keys if not self._catalog.is_needed(key)})

    async def collect_now(self, generation: int, grace_seconds: float) -> None:
        """Delete what was unreferenced in `generation`, after `grace_seconds` for queries and uploads.

        Raises `ObjectStoreError` unless a complete listing shows that no copy is left.
        """
        await self._committer.commit(self.decide_namespace)
        if self._catalog.generation == generation:
            await self.raise_generation()
        if self._catalog.generation == generation + 1:
            await self._end_generation(grace_seconds)
        await self.collect_garbage()
        if keys := await self._exclude_pinned(await self._find_garbage(self._objects.list_all_keys)):
            raise ObjectStoreError(min(keys), "a copy is left after its deletion")

    async def raise_generation(self) -> None:
        await self._committer.commit(lambda: [RaiseObjectGeneration(time.time())])

    async def _end_generation(self, duration: float) -> None:
        # A wrong clock can shorten a generation. That fails a long query or an upload, but loses nothing.
        generation = self._catalog.generation
        await asyncio.sleep(duration - max(0.0, time.time() - self._catalog.history.generation_unix_time))
        if generation == self._catalog.generation:
            await self.raise_generation()

    async def _read_pin(self, pin_key: str) -> set[str]:
        return set((await self._objects.get(pin_key)).decode(errors="replace").split("\n"))

    async def _exclude_pinned(self, keys: set[str]) -> set[str]:
        pattern = re.escape(f"{self._pin_prefix}{self._chain_key}.") + "[0-9a-f]+"
        for pin_key in await self._objects.list_keys(self._pin_prefix) if keys else ():
            if pin_key != self._pin_key and re.fullmatch(pattern, pin_key):
                keys = keys - await self._read_pin(pin_key)
        return keys

    async def _delete_unpinned(self, keys: set[str]) -> None:
        if keys := await self._exclude_pinned(keys):
            await self._objects.delete(sorted(keys))
            logger.info("Deleted %d unreferenced objects of chain %s", len(keys), self._chain_key)
