"""Tells a lost object from one that a failed read only seemed to show as lost."""

import asyncio
import time
from dataclasses import dataclass
from enum import Enum, auto

from chainfill.metastore.manifest import ObjectBlob
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.storage.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.object_store.interface import ObjectStore

LOSS_CONFIRMATION_SECONDS = 90.0
CHECK_INTERVAL_SECONDS = 3.0
IDLE_TIMEOUT_SECONDS = 120.0
"""The checks of an object end this long after the last call for it. Longer than the callers' backoffs."""
MAX_CONCURRENT_CHECKS = 4
CHECK_PAUSE_SECONDS = 0.05
"""Bounds the request rate when many objects are damaged."""


class ObjectCondition(Enum):
    UNKNOWN = auto()
    """The first check has not ended, or the store did not answer the last one."""
    INTACT = auto()
    DAMAGED = auto()
    """The last check found it missing or corrupt. Its content may be replaced, but not dropped."""
    LOST = auto()
    """So did every check for `LOSS_CONFIRMATION_SECONDS`."""


@dataclass
class _Watch:
    blob: ObjectBlob
    call_time: float
    condition: ObjectCondition = ObjectCondition.UNKNOWN
    task: asyncio.Task[None] | None = None


class DamageMonitor:
    def __init__(self, objects: ObjectStore) -> None:
        self.loss_count = 0
        """Rises whenever an object becomes `LOST`."""
        self._objects = objects
        self._boundary = FaultBoundary("The check of a damaged object")
        self._watches: dict[str, _Watch] = {}
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_CHECKS)

    def watch_object(self, blob: ObjectBlob) -> ObjectCondition:
        """Check the object in the background until it is intact, and return the latest result."""
        if (watch := self._watches.get(blob.key)) is None:
            watch = self._watches[blob.key] = _Watch(blob, time.monotonic())
            watch.task = spawn_task(self._repeat_checks(watch), self._boundary)
            watch.task.add_done_callback(lambda _: self._watches.pop(blob.key))
        watch.blob, watch.call_time = blob, time.monotonic()
        return watch.condition

    async def _repeat_checks(self, watch: _Watch) -> None:
        damage_time = None
        while (
            watch.condition is not ObjectCondition.INTACT
            and time.monotonic() - watch.call_time < IDLE_TIMEOUT_SECONDS
        ):
            async with self._slots:
                start_time = time.monotonic()
                try:
                    await self._objects.verify_blob(watch.blob)
                except (MissingObjectError, CorruptObjectError):
                    damage_time = damage_time or time.monotonic()
                    is_lost = start_time - damage_time >= LOSS_CONFIRMATION_SECONDS
                    self.loss_count += is_lost and watch.condition is not ObjectCondition.LOST
                    watch.condition = ObjectCondition.LOST if is_lost else ObjectCondition.DAMAGED
                except ObjectStoreError:
                    damage_time, watch.condition = None, ObjectCondition.UNKNOWN
                else:
                    watch.condition = ObjectCondition.INTACT
                await asyncio.sleep(CHECK_PAUSE_SECONDS)
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
