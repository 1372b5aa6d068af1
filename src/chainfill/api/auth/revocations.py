"""Keeps revocations in the data directory too, since a backup from before one has the key as active."""

import asyncio
import hashlib
import logging
from pathlib import Path

from chainfill.api.auth.keys import ApiKey, list_keys, save_revocation
from chainfill.metastore.store import MetadataStore
from chainfill.runtime.files import write_file

logger = logging.getLogger(__name__)

REVOKED_KEYS_DIRECTORY = "revoked_keys"


async def synchronize_revocations(store: MetadataStore, data_directory: Path | None) -> list[ApiKey]:
    """Give `store` and `data_directory` each other's revocations, and return all keys."""
    keys = await list_keys(store)
    # An empty store that awaits a restore has no keys either.
    await store.check_store_id()
    if data_directory is None or not keys:
        return keys
    revived_keys = await asyncio.to_thread(_update_files, data_directory / REVOKED_KEYS_DIRECTORY, keys)
    for key in revived_keys:
        logger.warning("The API key %r was revoked before the restore, and is revoked again", key.name)
        await save_revocation(store, key)
    return await list_keys(store) if revived_keys else keys


def _update_files(directory: Path, keys: list[ApiKey]) -> list[ApiKey]:
    """Create an empty file for each revoked key, and return the active keys that have one."""
    names = {path.name for path in directory.glob("*")}
    keys_by_name = {hashlib.sha256(key.digest).hexdigest(): key for key in keys}
    try:
        for name, key in keys_by_name.items():
            if key.revoked and name not in names:
                write_file(directory / name, b"", has_concurrent_writers=True)
    except OSError as error:
        logger.warning(
            "Cannot record a revoked API key in %s, so a restore may revive it: %s", directory, error
        )
    return [key for name, key in keys_by_name.items() if name in names and not key.revoked]
