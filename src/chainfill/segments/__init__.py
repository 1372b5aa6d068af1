"""Segments: the stored form of logs, and the object store and cache that hold them."""

from chainfill.segments.blob_store import BlobStore
from chainfill.segments.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.segments.object_store import ObjectStore
from chainfill.segments.writer import EncodedSegment, SegmentWriter

__all__ = [
    "BlobStore",
    "CorruptObjectError",
    "EncodedSegment",
    "MissingObjectError",
    "ObjectStore",
    "ObjectStoreError",
    "SegmentWriter",
]
