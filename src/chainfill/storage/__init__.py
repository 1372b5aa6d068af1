"""Segments: the stored form of logs, and the object store and cache that hold them."""

from chainfill.storage.blob_store import BlobStore
from chainfill.storage.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.format.writer import EncodedSegment, SegmentWriter
from chainfill.storage.object_store.interface import ObjectStore

__all__ = [
    "BlobStore",
    "CorruptObjectError",
    "EncodedSegment",
    "MissingObjectError",
    "ObjectStore",
    "ObjectStoreError",
    "SegmentWriter",
]
