"""Records the last revision of the stored config at which a node's file had no unpublished edit.

Only that orders an edit of the file and the `apply` commands between two starts of the node. The file's ABIs
and variables can change unobserved, so the next start loads a copy of the observed text with the current
ones. Only the values that differ from the result are known to be newer than the observation.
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
from chainfill.model.config.errors import ConfigError
from chainfill.model.config.loader import parse_config
from chainfill.model.config.model import ChainConfig
from chainfill.runtime.files import write_file
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.data_directory import hash_config_content, read_config_file
from chainfill.supervisor.topology import NodePlan

OBSERVATION_PREFIX = "config_observed/"
OBSERVED_CONFIG_FILE = "observed_config.toml"


class FileObservation(Struct, frozen=True):
    revision: int
    file_digest: bytes
    """Of the file at that time. An edit of an ABI or of a variable leaves it the same."""


class ObservedFile(Struct, frozen=True):
    file_digest: bytes
    chains: dict[str, ChainConfig]


def load_observed_file(directory: Path, path: Path, file_digest: bytes | None) -> ObservedFile | None:
    """Return None if the copy of `path` in `directory` is missing or invalid, or has `file_digest`."""
    text = read_config_file(directory / OBSERVED_CONFIG_FILE)
    if text is not None and file_digest not in (None, digest := hash_config_content(text)):
        with contextlib.suppress(ConfigError, UnicodeDecodeError):
            return ObservedFile(digest, parse_config(text.decode("utf-8-sig"), path.parent).chains)
    return None


@contextlib.asynccontextmanager
async def run_file_observer(
    plans: Sequence[NodePlan], directory: Path, path: Path, file_digest: bytes
) -> AsyncIterator[None]:
    key, nodes = derive_config_key(plans[0].secret), [plan.name for plan in plans]
    async with create_metadata_store(plans[0].stores.metadata) as store, asyncio.TaskGroup() as group:
        task = group.create_task(_observe_file(store, key, nodes, directory, path, file_digest))
        yield
        task.cancel()


async def _observe_file(
    store: MetadataStore, key: bytes, nodes: Sequence[str], directory: Path, path: Path, file_digest: bytes
) -> None:
    """Run until cancelled. `file_digest` is that of the file with which `nodes` have started."""
    content: bytes | None = None
    recorded = None

    def has_changed(value: bytes) -> bool:
        return value != content

    while True:
        with contextlib.suppress(MetadataUnavailableError):
            stored = decode_config(key, content := await store.get(CONFIG_KEY))
            text = await asyncio.to_thread(read_config_file, path)
            digest = hash_config_content(text or b"")
            if stored and text and digest in (file_digest, stored.providers.applied_file_digest):
                observation = FileObservation(stored.providers.revision, digest)
                if observation != recorded:
                    with contextlib.suppress(OSError):  # Without the copy, the observation is ignored.
                        await asyncio.to_thread(write_file, directory / OBSERVED_CONFIG_FILE, text)
                    value = encrypt_value(key, observation)
                    await store.transact({}, {OBSERVATION_PREFIX + node: value for node in nodes})
                    recorded = observation
            await store.wait_for_value(CONFIG_KEY, has_changed, WATCH_SECONDS)
        await asyncio.sleep(RETRY_SECONDS)
