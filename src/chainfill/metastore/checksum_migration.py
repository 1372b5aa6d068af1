"""Adds checksums to the items that store formats 1 and 2 wrote, since some are never written again."""

from chainfill.metastore.checksums import (
    CHECKED_ITEM_PREFIXES,
    CHECKED_RECORD_PREFIXES,
    add_checksum,
    remove_checksum,
)
from chainfill.metastore.store import MetadataStore, get_key_range, get_prefix_range

MIGRATED_KEY = "has_checksums"
PAGE_ITEM_COUNT = 16
MAX_BATCH_BYTES = 1 << 20


async def add_missing_checksums(store: MetadataStore) -> None:
    """Call this once the format version is raised, and before a log is written. It can be interrupted."""
    if await store.get(MIGRATED_KEY) is not None:
        return
    for prefix in CHECKED_ITEM_PREFIXES + CHECKED_RECORD_PREFIXES:
        start, end = get_prefix_range(prefix)
        while items := _limit_batch(await store.get_range(start, end, PAGE_ITEM_COUNT)):
            if await store.get(MIGRATED_KEY) is not None:
                return  # Another coordinator has finished, and its chains already extend their logs.
            # The store adds the checksums of the other items.
            puts = _build_record_puts(items) if prefix in CHECKED_RECORD_PREFIXES else items
            if not puts or await store.transact({key: items[key] for key in puts}, puts):
                start = get_key_range(max(items))[1]
    await store.transact({}, {MIGRATED_KEY: b"1"})


def _limit_batch(items: list[tuple[str, bytes]]) -> dict[str, bytes]:
    while len(items) > 1 and sum(len(value) for _, value in items) > MAX_BATCH_BYTES:
        items.pop()
    return dict(items)


def _build_record_puts(items: dict[str, bytes]) -> dict[str, bytes]:
    return {
        key: add_checksum(key, value)
        for key, value in items.items()
        if not key.endswith("/head") and remove_checksum(key, value) == value
    }
