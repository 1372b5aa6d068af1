"""The lost objects of records that no definition needs, and that no task can therefore fetch again.

The records stay, because an absent volume looks like a loss. Merges and copies avoid them until the objects
return. A new leader learns of each again from its next failed read.
"""

import asyncio
import contextlib

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.needed_blocks import find_last_needed_block
from chainfill.model.config.model import MAX_BLOCK
from chainfill.storage import ObjectStoreError
from chainfill.storage.damage_monitor import CHECK_PAUSE_SECONDS
from chainfill.storage.object_store.interface import ObjectStore

PASS_INTERVAL_SECONDS = 10.0


class LostObjects:
    def __init__(self, state: ChainState) -> None:
        self._state = state
        self._keys: set[str] = set()
        self._records: list[ManifestEntry] | None = None
        """Those with one of `_keys`, as of the last pass. None if they have to be listed again."""

    def add_object(self, key: str) -> None:
        if key not in self._keys:
            self._keys.add(key)
            self._records = None

    def has_record(self, record: ManifestEntry) -> bool:
        """A record that a definition needs again is read as usual, which requests its repair."""
        return self._has_lost_object(record) and find_last_needed_block(self._state, record) is None

    def get_first_block(self, fingerprint: str) -> int:
        """Return the first block of the source's lowest lost record, or `MAX_BLOCK + 1`."""
        if self._keys and self._records is None:
            self._records = list(filter(self._has_lost_object, self._state.records.values()))
        records = (item for item in self._records or () if fingerprint in item.sources)
        return min((item.first_block for item in records if self.has_record(item)), default=MAX_BLOCK + 1)

    async def watch_objects(self, objects: ObjectStore) -> None:
        """Forget each object that has returned, or that has lost its last record."""
        while True:
            await asyncio.sleep(PASS_INTERVAL_SECONDS)
            for key in list(self._keys):
                with contextlib.suppress(ObjectStoreError):
                    if key in (catalog := self._state.objects).blobs:
                        await objects.verify_blob(catalog.locate_blob(key))
                    self._keys.remove(key)
                await asyncio.sleep(CHECK_PAUSE_SECONDS)
            self._records = None

    def _has_lost_object(self, record: ManifestEntry) -> bool:
        return bool(self._keys) and any(blob.key in self._keys for blob in record.object_blobs)
