"""The interface to the store of immutable objects."""

import asyncio
import contextlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence

from chainfill.metastore.manifest import ObjectBlob
from chainfill.storage.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.format.layout import compute_checksum

ABSENT_KEY = "absent"
ACCESS_TIMEOUT_SECONDS = 3.0


class ObjectStore(ABC):
    """Raises `MissingObjectError` for a key that does not exist, and `ObjectStoreError` otherwise."""

    is_exclusive = True
    """No other deployment can have objects in it."""

    @property
    def is_local(self) -> bool:
        return self.get_local_path("key") is not None

    @property
    def is_bucket(self) -> bool:
        """No node of the cluster has the objects, unless it caches them."""
        return not self.is_local

    @abstractmethod
    async def put(self, key: str, data: bytes) -> None:
        """Store `data` atomically. It is durable on return."""

    @abstractmethod
    async def get(self, key: str) -> bytes: ...

    @abstractmethod
    async def get_range(self, key: str, start: int, stop: int) -> bytes:
        """Return `data[start:stop]`, which is short if the object ends before `stop`."""

    @abstractmethod
    async def delete(self, keys: Sequence[str]) -> None:
        """Delete the objects. Keys that do not exist are ignored."""

    @abstractmethod
    async def list_keys(self, prefix: str) -> list[str]:
        """Return the sorted keys below the directory `prefix`, at any depth."""

    async def list_all_keys(self, prefix: str) -> list[str]:
        """Like `list_keys`, but ignore drained storage nodes, and fail unless all others answer."""
        return await self.list_keys(prefix)

    async def find_access_error(self) -> ObjectStoreError | None:
        """Return None if the servers that a write needs answer this process in time. It writes nothing."""
        try:
            async with asyncio.timeout(ACCESS_TIMEOUT_SECONDS):
                await self._check_access()
        except TimeoutError:
            return ObjectStoreError("", f"the store did not answer within {ACCESS_TIMEOUT_SECONDS:.0f} s")
        except ObjectStoreError as error:
            return error
        return None

    async def _check_access(self) -> None:
        with contextlib.suppress(MissingObjectError):
            await self.get_range(ABSENT_KEY, 0, 1)

    async def aclose(self) -> None:  # noqa: B027
        """Close the store's connections."""

    async def write_blob(self, blob: ObjectBlob, data: bytes) -> ObjectBlob:
        """Store `data`, and return `blob` as its record has to name it."""
        await self.put(blob.key, data)
        return blob

    async def read_blob(
        self, blob: ObjectBlob, start: int, stop: int, is_intact: Callable[[bytes], bool]
    ) -> bytes:
        """Return a range that satisfies `is_intact`, or raise `CorruptObjectError`."""
        # A second read tells damage in transit from a damaged object.
        for _ in range(2):
            if is_intact(data := await self.get_range(blob.key, start, stop)):
                return data
        raise CorruptObjectError(blob.key, f"checksum mismatch in bytes {start} to {stop} of {blob.size}")

    async def read_whole_blob(self, blob: ObjectBlob) -> bytes:
        return await self.read_blob(blob, 0, blob.size, lambda data: compute_checksum(data) == blob.checksum)

    async def verify_blob(self, blob: ObjectBlob) -> bool:
        """Raise unless a copy is intact. Return whether every holder of a copy has answered."""
        await self.read_whole_blob(blob)
        return True

    def get_local_path(self, key: str) -> str | None:
        """Return the object's file if it is on this machine, where a cache would gain nothing."""
        return None
