"""The interface to the store of immutable objects."""

from abc import ABC, abstractmethod
from collections.abc import Sequence

from chainfill.settings import DirectoryLocation, ObjectStoreLocation


class ObjectStore(ABC):
    """Raises `MissingObjectError` for a key that does not exist, and `ObjectStoreError` otherwise."""

    @property
    def is_local(self) -> bool:
        return self.get_local_path("key") is not None

    @staticmethod
    def open(location: ObjectStoreLocation) -> "ObjectStore":
        # Deferred: the implementations import this module, and only one of them needs obstore.
        if isinstance(location, DirectoryLocation):
            from chainfill.storage.object_store.local import DirectoryStore

            return DirectoryStore(location.path)
        from chainfill.storage.object_store.s3 import S3Store

        return S3Store(location)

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

    def get_local_path(self, key: str) -> str | None:
        """Return the object's file if the store is on this machine, where a cache would gain nothing."""
        return None
