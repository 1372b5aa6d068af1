"""Reads every object of a chain at a bounded rate, so that damage is repaired before a query meets it."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable

import msgspec

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.object_catalog import ObjectCatalog
from chainfill.metastore.repair_requests import RepairRequest, submit_repair_request
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.storage import CorruptObjectError, MissingObjectError, ObjectStoreError

logger = logging.getLogger(__name__)

BYTES_PER_SECOND = 8 << 20
MIN_CHARGED_BYTES = 1 << 20
"""Bounds the request rate for small objects."""
FIRST_PASS_DELAY_SECONDS = 600.0
PASS_INTERVAL_SECONDS = 7 * 86400.0
RETRY_SECONDS = 60.0
REPEAT_INTERVAL_SECONDS = 3600.0
"""After a pass that could not check every copy."""


class ScrubPosition(msgspec.Struct, frozen=True):
    start_unix_time: float
    """When the current pass began, or the next one will."""
    last_key: str = ""
    has_unchecked_copies: bool = False


class Scrubber:
    def __init__(
        self,
        chain_key: str,
        catalog: ObjectCatalog,
        store: MetadataStore,
        verify_object: Callable[[ObjectBlob], Awaitable[bool]],
    ) -> None:
        self._chain_key = chain_key
        self._catalog = catalog
        self._store = store
        self._verify_object = verify_object
        self._position_key = f"scrub/{chain_key}"

    async def run(self) -> None:
        while True:
            try:
                await self.finish_pass()
            except MetadataUnavailableError as error:
                logger.warning("Cannot scrub chain %s: %s", self._chain_key, error)
                await asyncio.sleep(RETRY_SECONDS)

    async def finish_pass(self) -> None:
        """Go on from the stored position, which an earlier term may have left."""
        if (stored := await self._store.get(self._position_key)) is None:
            await self._save_position(position := ScrubPosition(time.time() + FIRST_PASS_DELAY_SECONDS))
        else:
            position = msgspec.msgpack.decode(stored, type=ScrubPosition)
        await asyncio.sleep(min(position.start_unix_time - time.time(), PASS_INTERVAL_SECONDS))
        for key in sorted(key for key in self._catalog.blobs if key > position.last_key):
            if key in self._catalog.blobs:
                is_checked = await self._scrub_object(blob := self._catalog.locate_blob(key))
                has_unchecked_copies = position.has_unchecked_copies or not is_checked
                position = ScrubPosition(position.start_unix_time, key, has_unchecked_copies)
                await self._save_position(position)
                await asyncio.sleep(max(blob.size, MIN_CHARGED_BYTES) / BYTES_PER_SECOND)
        interval = REPEAT_INTERVAL_SECONDS if position.has_unchecked_copies else PASS_INTERVAL_SECONDS
        await self._save_position(ScrubPosition(time.time() + interval))

    async def _scrub_object(self, blob: ObjectBlob) -> bool:
        """Return whether every copy was checked."""
        try:
            return await self._verify_object(blob)
        except (MissingObjectError, CorruptObjectError) as error:
            logger.error("Scrubbing found damage on chain %s: %s", self._chain_key, error)
            await submit_repair_request(self._store, RepairRequest(self._chain_key, object_key=blob.key))
            return True
        except ObjectStoreError as error:
            # One unreadable object must not end the pass, and an outage must not skip many.
            logger.warning("Scrubbing skips %s", error)
            await asyncio.sleep(RETRY_SECONDS)
            return False

    async def _save_position(self, position: ScrubPosition) -> None:
        await self._store.transact({}, {self._position_key: msgspec.msgpack.encode(position)})
