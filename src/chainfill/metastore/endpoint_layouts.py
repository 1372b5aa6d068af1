"""Decides for which stored endpoint each URL in a node's file stands.

Processes exchange endpoints by index, so a URL gets the permits, and with them the trust, of that endpoint.
"""

import hashlib
from collections.abc import Mapping, Sequence

import msgspec

from chainfill.metastore.config_merge import pair_endpoints
from chainfill.metastore.stored_config import FileChain, ProviderConfig, get_identity
from chainfill.model.config.model import Endpoint

Layout = list[int | None]
"""For each stored endpoint, the index of its URL in a file, or None if the stored URL is used."""


def find_layout(providers: ProviderConfig, chain_name: str, local: Sequence[Endpoint]) -> Layout:
    """A URL that is stored stands for itself. The others follow the recorded edits, or else their order."""
    stored = providers.endpoints.get(chain_name, ())
    matches = _match_identities(stored, local)
    recorded = providers.file_layouts.get(chain_name, {}).get(_hash_identities(local))
    if recorded is None and len(local) == len(stored):
        unmatched = (index for index in range(len(local)) if index not in matches)
        return [next(unmatched) if match is None else match for match in matches]
    recorded = recorded or providers.endpoint_layouts.get(chain_name, {}).get(len(local), matches)
    return [
        index if match is None and index not in matches else match
        for match, index in zip(matches, recorded, strict=True)
    ]


def record_file_layouts(
    old: ProviderConfig,
    new: ProviderConfig,
    previous_file: Mapping[str, FileChain],
    files: Sequence[Mapping[str, FileChain]],
) -> None:
    """Carry the layout of each of `files` from `old` to `new`, the result of an edit of `previous_file`."""
    for name, old_endpoints in old.endpoints.items():
        if (current := new.endpoints.get(name, ())) == old_endpoints:
            continue
        new.file_layouts.pop(name, None)
        if not current or name in new.applied_chains:
            continue
        previous = previous_file[name].endpoints if name in previous_file else ()
        origins = _find_origins(old, name, previous, current)
        removed = set(map(get_identity, previous)) - set(map(get_identity, current))
        for local in (file[name].endpoints for file in files if name in file):
            kept_indexes = {
                origin: index
                for origin, index in enumerate(find_layout(old, name, local))
                if index is not None and get_identity(local[index]) not in removed
            }
            layout = [None if origin is None else kept_indexes.get(origin) for origin in origins]
            new.file_layouts.setdefault(name, {})[_hash_identities(local)] = layout


def _find_origins(
    old: ProviderConfig, chain_name: str, previous: Sequence[Endpoint], current: Sequence[Endpoint]
) -> Layout:
    """Return the index in `old` of each of `current`, which is an edit of the file's `previous`."""
    stored, pairs = old.endpoints[chain_name], pair_endpoints(current, previous)
    layout, origins = find_layout(old, chain_name, previous), _match_identities(current, stored)
    for endpoint, original in pairs.items():
        index, file_index = current.index(endpoint), previous.index(original)
        if origins[index] is None and file_index in layout and layout.index(file_index) not in origins:
            origins[index] = layout.index(file_index)
    if len(current) != len(stored):
        return origins
    # A URL that takes the index of another may be the editor's own URL for the same endpoint.
    return [index if item is None and index not in origins else item for index, item in enumerate(origins)]


def _match_identities(endpoints: Sequence[Endpoint], others: Sequence[Endpoint]) -> Layout:
    indexes = {get_identity(other): index for index, other in enumerate(others)}
    return [indexes.get(get_identity(endpoint)) for endpoint in endpoints]


def _hash_identities(endpoints: Sequence[Endpoint]) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(list(map(get_identity, endpoints)))).digest()
