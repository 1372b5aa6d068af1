"""Records the last revision of the stored config at which a node's file had no unpublished edit.

Only that orders an edit of the file and the `apply` commands between two starts of the node.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from msgspec import Struct

from chainfill.metastore.active_config import RETRY_SECONDS, WATCH_SECONDS
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.metastore.stored_config import CONFIG_KEY, decode_config, encrypt_value
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.data_directory import hash_config_file
from chainfill.supervisor.topology import NodePlan

OBSERVATION_PREFIX = "config_observed/"


class FileObservation(Struct, frozen=True):
    revision: int
    file_digest: bytes
    """Of the file at that time. An edit of an ABI or of a variable leaves it the same."""


@contextlib.asynccontextmanager
async def run_file_observer(plans: Sequence[NodePlan], path: Path, file_digest: bytes) -> AsyncIterator[None]:
    key, nodes = derive_config_key(plans[0].secret), [plan.name for plan in plans]
    async with create_metadata_store(plans[0].stores.metadata) as store, asyncio.TaskGroup() as group:
        task = group.create_task(_observe_file(store, key, nodes, path, file_digest))
        yield
        task.cancel()


async def _observe_file(
    store: MetadataStore, key: bytes, nodes: Sequence[str], path: Path, file_digest: bytes
) -> None:
    """Run until cancelled. `file_digest` is that of the file with which `nodes` have started."""
    content: bytes | None = None
    recorded = None

    def has_changed(value: bytes) -> bool:
        return value != content

    while True:
        with contextlib.suppress(MetadataUnavailableError):
            stored = decode_config(key, content := await store.get(CONFIG_KEY))
            digest = await asyncio.to_thread(hash_config_file, path)
            if stored and digest and digest in (file_digest, stored.providers.applied_file_digest):
                observation = FileObservation(stored.providers.revision, digest)
                if observation != recorded:
                    value = encrypt_value(key, observation)
                    await store.transact({}, {OBSERVATION_PREFIX + node: value for node in nodes})
                    recorded = observation
            await store.wait_for_value(CONFIG_KEY, has_changed, WATCH_SECONDS)
        await asyncio.sleep(RETRY_SECONDS)
