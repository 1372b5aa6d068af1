"""Decides whether a node's file replaces the stored config, and which URLs the node uses. No I/O.

A file only fast-forwards: it replaces the stored config if that is the file of the node's previous start.
Nothing is merged.

Until a chain is applied, each node may reach its endpoints under URLs of its own, which are no difference.
Processes exchange endpoints by index, so such a URL gets the permits, and with them the trust, of a stored
endpoint. It is therefore bound to that endpoint's id, which follows it through later edits.
"""

import dataclasses
import secrets
from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec import UNSET, Struct, UnsetType, structs

from chainfill.metastore.stored_config import (
    ProviderConfig,
    StoredConfig,
    collect_portals,
    get_host,
    hash_identity,
)
from chainfill.model.config.model import ChainConfig, ChainDefinition, Endpoint

NODE_START_PREFIX = "config/starts/"
"""By node, its encrypted `NodeStart`."""
UNBOUND_ID = -1
"""Of a URL that has never stood for a stored endpoint. A later start may bind it."""


class FileChain(Struct, frozen=True):
    """A chain in a node's file."""

    version: str
    endpoints: tuple[Endpoint, ...]
    endpoint_ids: tuple[int, ...] = ()
    """One for each of `endpoints`. An id that is not stored binds nothing."""
    key: str = ""
    """`ChainDefinition.key`. The URLs serve no other `chain_id`."""
    portal: Endpoint | UnsetType = UNSET


class NodeStart(Struct, frozen=True):
    chains: dict[str, FileChain]
    store_id: bytes | None = None
    """A restore changes it. None if an earlier release made the start."""
    applied_time: float = 0.0
    """`StoredConfig.applied_time` at the start."""
    file_time: float = 0.0
    """The Unix time of the file's last modification. Earlier releases recorded none."""
    abi_times: dict[str, float] = {}
    """The same for its ABIs, by path."""


def summarize_file(
    chains: Mapping[str, ChainConfig], stored: StoredConfig, previous: Mapping[str, FileChain]
) -> dict[str, FileChain]:
    """Return `chains` with their endpoint ids. `previous` is the file of the node's previous start."""
    summary = {}
    for name, chain in chains.items():
        key = chain.definition.key
        is_stored = name in stored.definitions and stored.definitions[name].key == key
        providers = stored.providers if is_stored else ProviderConfig()
        earlier = previous[name] if name in previous and previous[name].key == key else None
        endpoint_ids = bind_endpoints(chain.endpoints, providers.index_endpoints(name), earlier)
        summary[name] = FileChain(chain.definition.version, chain.endpoints, endpoint_ids, key, chain.portal)
    return summary


def bind_endpoints(
    endpoints: Sequence[Endpoint], stored: Mapping[int, Endpoint], previous: FileChain | None
) -> tuple[int, ...]:
    """Return an id for each of `endpoints`, by the first rule that gives an unused one.

    1. That of the stored endpoint with the same URL and headers.
    2. The one that it had in `previous`. If that endpoint was removed, only while the list is unedited.
    3. That of the stored endpoint at its index, if both lists have the same length. Not for an unbound URL
       beside a stored one: the nodes then share their URLs, so it is another provider's, from a refused edit.
    4. A new one.
    """
    digests = list(map(hash_identity, endpoints))
    stored_ids = {hash_identity(endpoint): endpoint_id for endpoint_id, endpoint in stored.items()}
    previous_ids: dict[bytes, int] = {}
    if previous is not None:
        previous_ids = dict(zip(map(hash_identity, previous.endpoints), previous.endpoint_ids, strict=False))
    is_edited = list(previous_ids) != digests
    index_ids = dict(zip(digests, stored, strict=True)) if len(digests) == len(stored) else {}
    if not is_edited and not stored_ids.keys().isdisjoint(digests):
        index_ids = {digest: item for digest, item in index_ids.items() if previous_ids[digest] != UNBOUND_ID}
    previous_ids = {
        digest: item
        for digest, item in previous_ids.items()
        if item in stored or not (is_edited or item == UNBOUND_ID)
    }
    bound: dict[bytes, int] = {}
    for candidates in (stored_ids, previous_ids, index_ids):
        for digest, endpoint_id in candidates.items():
            if digest in digests and endpoint_id not in bound.values():
                bound.setdefault(digest, endpoint_id)
    return tuple(bound.get(digest, secrets.randbits(63)) for digest in digests)


def discard_unstored_ids(
    file: Mapping[str, FileChain], stored: StoredConfig, previous: Mapping[str, FileChain]
) -> dict[str, FileChain]:
    """Replace the new ids that no fast-forward has stored. They would pass for those of removed endpoints."""
    summary = {}
    for name, chain in file.items():
        known_ids = set(stored.providers.index_endpoints(name))
        known_ids.update(previous[name].endpoint_ids if name in previous else ())
        endpoint_ids = tuple(item if item in known_ids else UNBOUND_ID for item in chain.endpoint_ids)
        summary[name] = structs.replace(chain, endpoint_ids=endpoint_ids)
    return summary


def build_node_chains(stored: StoredConfig, file: Mapping[str, FileChain]) -> dict[str, ChainConfig]:
    """Return the chains that are in use on a node that has started with `file`."""
    return {
        name: ChainConfig(
            definition,
            _choose_endpoints(stored.providers, definition, file.get(name)),
            _choose_portal(stored.providers, definition, file.get(name)),
        )
        for name, definition in stored.definitions.items()
    }


def _choose_endpoints(
    providers: ProviderConfig, definition: ChainDefinition, local: FileChain | None
) -> tuple[Endpoint, ...]:
    stored = providers.index_endpoints(name := definition.name)
    if local is None or local.key != definition.key or name in providers.applied_chains:
        return tuple(stored.values())
    excluded = providers.removed_digests.get(name, set()) | set(map(hash_identity, stored.values()))
    for endpoint_id, own in zip(local.endpoint_ids, local.endpoints, strict=True):
        if endpoint_id in stored and hash_identity(own) not in excluded:
            stored[endpoint_id] = dataclasses.replace(
                stored[endpoint_id],
                url=own.url,
                headers=own.headers,
                label=own.label,
                websocket_url=own.websocket_url,
            )
    endpoints, host_counts = [], Counter[str]()
    for endpoint in stored.values():
        host_counts[host := get_host(endpoint)] += 1
        label = host if host_counts[host] == 1 else f"{host}#{host_counts[host]}"
        endpoints.append(dataclasses.replace(endpoint, label=label))
    return tuple(endpoints)


def _choose_portal(
    providers: ProviderConfig, definition: ChainDefinition, local: FileChain | None
) -> Endpoint | UnsetType:
    stored = providers.portals.get(name := definition.name, UNSET)
    if local is None or local.key != definition.key or name in providers.applied_chains:
        return stored
    if stored and local.portal and hash_identity(local.portal) not in providers.removed_digests.get(name, ()):
        return local.portal
    return stored


def _hash_urls(chain: ChainConfig | FileChain) -> set[bytes]:
    return set(map(hash_identity, [*chain.endpoints, *([chain.portal] if chain.portal else [])]))


def can_fast_forward(
    stored: StoredConfig,
    previous: NodeStart,
    store_id: bytes,
    is_new_directory: bool,
    file_time: float,
    abi_times: Mapping[str, float],
) -> bool:
    """Tell whether a file that was last modified at `file_time` is an edit of `stored`.

    An applied config may equal the file of the `previous` start and still be newer than the current file:
    that file may have come with a replacement machine, a restore or an upgrade, or an `apply` has undone it.
    A file or an ABI from before the `apply` may also have replaced a later one.
    """
    if stored.is_applied and (is_new_directory or previous.store_id != store_id):
        return False
    may_be_outdated = stored.applied_time != previous.applied_time or file_time < previous.file_time
    may_be_outdated |= any(
        time < min(previous.abi_times.get(path, 0.0), stored.applied_time) for path, time in abi_times.items()
    )
    if stored.applied_time and may_be_outdated and file_time <= stored.applied_time:
        return False
    in_use = build_node_chains(stored, previous.chains)
    return {
        name: (chain.definition.version, chain.endpoints, chain.portal) for name, chain in in_use.items()
    } == {name: (chain.version, chain.endpoints, chain.portal) for name, chain in previous.chains.items()}


def fast_forward_config(
    stored: StoredConfig,
    previous: Mapping[str, FileChain],
    chains: Mapping[str, ChainConfig],
    file: Mapping[str, FileChain],
) -> StoredConfig:
    """Return the config with `chains`, whose summary is `file`. `previous` is the file before the edit."""
    old, new = stored.providers, ProviderConfig(file_layouts=stored.providers.file_layouts)
    new.portals = collect_portals(chains)
    for name, chain in chains.items():
        new.endpoints[name], new.endpoint_ids[name] = chain.endpoints, file[name].endpoint_ids
        if name not in stored.definitions or stored.definitions[name].key != chain.definition.key:
            continue
        if name in old.applied_chains:
            new.applied_chains.add(name)
        if chain.endpoints == previous[name].endpoints:
            # This node's own URLs would make every endpoint lose its saved state.
            new.endpoints[name] = old.endpoints[name]
        removed = old.removed_digests.get(name, set()) | _hash_urls(previous[name])
        new.removed_digests[name] = removed - _hash_urls(chain)
    return StoredConfig({name: chain.definition for name, chain in chains.items()}, new, stored.applied_time)
