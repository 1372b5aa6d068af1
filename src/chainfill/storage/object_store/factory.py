"""Chooses the implementation of `ObjectStore` for a location."""

from chainfill.metastore.store import MetadataStore
from chainfill.settings import DirectoryLocation, ObjectStoreLocation, ReplicatedLocation
from chainfill.storage.object_store.interface import ObjectStore


def open_object_store(location: ObjectStoreLocation, metadata: MetadataStore | None = None) -> ObjectStore:
    """The list of storage nodes is read over the connections of `metadata`, if that is given."""
    # Deferred: a process needs one implementation, and only one of them needs obstore.
    if isinstance(location, DirectoryLocation):
        from chainfill.storage.object_store.local import DirectoryStore

        return DirectoryStore(location.path)
    if isinstance(location, ReplicatedLocation):
        from chainfill.storage.object_store.replicated.store import ReplicatedStore

        return ReplicatedStore(location, metadata)
    from chainfill.storage.object_store.s3 import S3Store

    return S3Store(location)
