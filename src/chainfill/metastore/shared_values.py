"""Lets the records of a chain's state share their equal values, which are almost half of their memory."""

import functools
from typing import TypeVar

from msgspec.structs import force_setattr

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob

MAX_SHARED_VALUE_COUNT = 8192

_Value = TypeVar("_Value")


@functools.lru_cache(MAX_SHARED_VALUE_COUNT)
def _intern_value(value: _Value) -> _Value:
    return value


def share_record_values(record: ManifestEntry) -> None:
    """Replace fields of the frozen `record` with equal ones, so no holder of it can see a change."""
    force_setattr(record, "sources", _intern_value(record.sources))
    if isinstance(blob := record.logs, ObjectBlob):
        force_setattr(blob, "disk_ids", _intern_value(blob.disk_ids))
    last_block = record.last_block
    for entry in record.row_counts:
        if entry.last_block == last_block:
            force_setattr(entry, "last_block", last_block)
