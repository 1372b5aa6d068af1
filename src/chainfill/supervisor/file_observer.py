"""Records the last revision of the stored config at which a node's file had no unpublished edit.

Only that orders an edit of the file and the `apply` commands between two starts of the node. The observation
holds the versions that the file had with the ABIs of that time. Variables change unobserved, so the next
start reads the endpoints from a copy of the observed text, with the current variables. Only the values that
differ from those are known to be newer than the observation.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from msgspec import Struct

from chainfill.metastore.active_config import RETRY_SECONDS, WATCH_SECONDS
from chainfill.metastore.config_merge import ObservedState
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.metastore.stored_config import CONFIG_KEY, FileChain, decode_config, encrypt_value
from chainfill.model.config.endpoints import get_variable
from chainfill.model.config.errors import ConfigError
from chainfill.model.config.loader import parse_config, parse_endpoints, parse_variables
from chainfill.model.config.model import Endpoint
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
    versions: dict[str, str] = {}
    """Of the file's definitions, by chain."""


class ObservedFile(Struct, frozen=True):
    file_digest: bytes
    endpoints: dict[str, tuple[Endpoint, ...]]

    def build_state(self, observation: FileObservation | None) -> ObservedState | None:
        """Return None if `observation` is of another file."""
        if observation is None or observation.file_digest != self.file_digest or not observation.versions:
            return None
        chains = {
            name: FileChain(version, self.endpoints[name]) for name, version in observation.versions.items()
        }
        return ObservedState(observation.revision, chains)


def load_observed_file(directory: Path, path: Path) -> ObservedFile | None:
    """Return None if the copy in `directory` or the current file at `path` is missing or invalid."""
    observed, current = read_config_file(directory / OBSERVED_CONFIG_FILE), read_config_file(path)
    if observed is not None and current is not None:
        with contextlib.suppress(ConfigError, UnicodeDecodeError):
            endpoints = _parse_observed_endpoints(observed.decode("utf-8-sig"), current.decode("utf-8-sig"))
            return ObservedFile(hash_config_content(observed), endpoints)
    return None


def _parse_observed_endpoints(observed_text: str, current_text: str) -> dict[str, tuple[Endpoint, ...]]:
    """A new variable may be an unset one under another name, so its chain's endpoints count as observed."""
    endpoints, current_variables = parse_endpoints(observed_text), parse_variables(current_text)
    for name, variables in parse_variables(observed_text).items():
        if current_variables.get(name, set()) - variables and not all(map(get_variable, variables)):
            endpoints[name] = parse_endpoints(current_text)[name]
    return endpoints


def _compute_versions(text: bytes, abi_directory: Path) -> dict[str, str]:
    chains = parse_config(text.decode("utf-8-sig"), abi_directory, reads_endpoints=False).chains
    return {name: chain.definition.version for name, chain in chains.items()}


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
    recorded = FileObservation(-1, file_digest)

    def has_changed(value: bytes) -> bool:
        return value != content

    while True:
        with contextlib.suppress(MetadataUnavailableError):
            stored = decode_config(key, content := await store.get(CONFIG_KEY))
            text = await asyncio.to_thread(read_config_file, path)
            digest = hash_config_content(text or b"")
            if (
                stored
                and text
                and digest in (file_digest, recorded.file_digest, stored.providers.applied_file_digest)
                and (stored.providers.revision, digest) != (recorded.revision, recorded.file_digest)
            ):
                # A file that does not load leaves the earlier observation in place.
                with contextlib.suppress(ConfigError, UnicodeDecodeError):
                    versions = await asyncio.to_thread(_compute_versions, text, path.parent)
                    observation = FileObservation(stored.providers.revision, digest, versions)
                    with contextlib.suppress(OSError):  # Without the copy, the observation is ignored.
                        await asyncio.to_thread(write_file, directory / OBSERVED_CONFIG_FILE, text)
                    value = encrypt_value(key, observation)
                    await store.transact({}, {OBSERVATION_PREFIX + node: value for node in nodes})
                    recorded = observation
            await store.wait_for_value(CONFIG_KEY, has_changed, WATCH_SECONDS)
        await asyncio.sleep(RETRY_SECONDS)
