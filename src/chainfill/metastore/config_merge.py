"""A three-way merge of the edits in a node's file into the stored config.

A chain's definition and each of its endpoints are merged separately, so that a rotated provider key does not
bring back the rest of an outdated file.
"""

import dataclasses
from collections.abc import Callable, Mapping, Sequence

from chainfill.metastore.stored_config import FileChain, StoredConfig
from chainfill.model.config.model import ChainConfig, Endpoint


def summarize_file(chains: Mapping[str, ChainConfig]) -> dict[str, FileChain]:
    return {name: FileChain(chain.definition.version, chain.endpoints) for name, chain in chains.items()}


def merge_file(
    stored: StoredConfig,
    previous_file: Mapping[str, FileChain],
    chains: Mapping[str, ChainConfig],
    file_revision: int,
    observed: StoredConfig | None = None,
) -> None:
    """Update `stored` with the differences between `previous_file` and `chains`.

    An edit counts only once, since a later config may have replaced it. So it is skipped if it was
    published or replaced after `file_revision`, the last revision that is known to precede it.
    `observed` has the values that the file may have had at a later revision. That one precedes all others.
    """

    def is_superseded(chain_name: str, value: object) -> bool:
        revision = file_revision
        if observed is not None and value not in observed.list_values(chain_name):
            revision = max(revision, observed.providers.revision)
        return stored.providers.is_published_after(revision, chain_name, value)

    current_file, providers = summarize_file(chains), stored.providers
    is_first_config = not stored.definitions
    for name in {**previous_file, **current_file}:
        previous, current = previous_file.get(name), current_file.get(name)
        known = [previous, providers.last_edits.get(name, previous)]
        if current in known:
            continue
        old_values = [] if is_first_config else stored.list_values(name)
        if current is None:
            if is_superseded(name, None):
                providers.last_edits.pop(name, None)
                continue
            providers.last_edits[name] = None
            providers.record_values(name, None)
            providers.endpoint_layouts.pop(name, None)
            stored.definitions.pop(name, None)
            providers.endpoints.pop(name, None)
            providers.applied_chains.discard(name)
        else:
            _merge_chain(
                stored, chains[name], previous, [chain for chain in known if chain is not None], is_superseded
            )
        if replaced_values := [value for value in old_values if value not in stored.list_values(name)]:
            providers.record_values(name, *replaced_values)


def _merge_chain(
    stored: StoredConfig,
    chain: ChainConfig,
    previous: FileChain | None,
    known: Sequence[FileChain],
    is_superseded: Callable[[str, object], bool],
) -> None:
    """`known` holds the states of the chain that are no edit, with the cluster's last edit at its end."""
    name, providers = chain.definition.name, stored.providers
    has_new_definition = all(other.version != chain.definition.version for other in known)
    has_new_endpoints = all(other.endpoints != chain.endpoints for other in known)
    last_version = chain.definition.version if has_new_definition else known[-1].version
    last_endpoints = chain.endpoints if has_new_endpoints else known[-1].endpoints
    # A skipped edit leaves an empty value in `last_edits`, so another node can still make the same edit.
    if has_new_definition and is_superseded(name, last_version):
        has_new_definition, last_version = False, ""
    if has_new_endpoints and is_superseded(name, last_endpoints):
        has_new_endpoints, last_endpoints = False, ()
    providers.last_edits[name] = FileChain(last_version, last_endpoints)
    if has_new_definition:
        providers.record_values(name, chain.definition.version)
        stored.definitions[name] = chain.definition
    if name not in stored.definitions:
        return
    endpoints = providers.endpoints.get(name, chain.endpoints)
    if has_new_endpoints:
        providers.record_values(name, chain.endpoints)
    if has_new_endpoints and previous is not None and name in providers.applied_chains:
        endpoints = _merge_endpoints(endpoints, previous.endpoints, chain.endpoints)
    elif has_new_endpoints:
        layouts = providers.endpoint_layouts.pop(name, {})
        if previous is not None:
            providers.endpoint_layouts[name] = _update_layouts(
                layouts, len(endpoints), previous.endpoints, chain.endpoints
            )
        endpoints = chain.endpoints
    providers.endpoints[name] = endpoints
    if has_new_definition and endpoints == chain.endpoints:
        providers.applied_chains.discard(name)


def _update_layouts(
    layouts: dict[int, list[int | None]],
    stored_count: int,
    previous: Sequence[Endpoint],
    current: Sequence[Endpoint],
) -> dict[int, list[int | None]]:
    """Let the other nodes keep their own URLs for the endpoints that an edit neither adds nor removes."""
    if len(previous) == len(current):
        return layouts if len(current) == stored_count else {}
    pairs = pair_endpoints(current, previous)
    indexes = [previous.index(pairs[item.url]) if item.url in pairs else None for item in current]
    if len(previous) == stored_count:
        layouts = {
            count: [None if index is None else layout[index] for index in indexes]
            for count, layout in layouts.items()
        }
    elif len(current) != stored_count:
        layouts = {}
    return {**layouts, len(previous): indexes}


def pair_endpoints(endpoints: Sequence[Endpoint], others: Sequence[Endpoint]) -> dict[str, Endpoint]:
    """Map the URL of each of `endpoints` to its counterpart: the same URL, else the same host."""
    unpaired = {other.url: other for other in others}
    pairs = {endpoint.url: unpaired.pop(endpoint.url) for endpoint in endpoints if endpoint.url in unpaired}
    for endpoint in endpoints:
        candidates = [other for other in unpaired.values() if _get_host(other) == _get_host(endpoint)]
        if endpoint.url not in pairs and candidates:
            pairs[endpoint.url] = unpaired.pop(candidates[0].url)
    return pairs


def _merge_endpoints(
    stored: Sequence[Endpoint], previous: Sequence[Endpoint], current: Sequence[Endpoint]
) -> tuple[Endpoint, ...]:
    originals, edits = pair_endpoints(stored, previous), pair_endpoints(previous, current)
    merged = []
    for endpoint in stored:
        if (original := originals.get(endpoint.url)) is None:
            merged.append(endpoint)
        elif (edited := edits.get(original.url)) is not None:
            changes = {key: value for key, value in vars(edited).items() if value != getattr(original, key)}
            merged.append(dataclasses.replace(endpoint, **changes))
    merged += (endpoint for endpoint in current if endpoint not in edits.values())
    unique = list({endpoint.url: endpoint for endpoint in merged or current}.values())
    hosts = [_get_host(endpoint) for endpoint in unique]
    return tuple(
        dataclasses.replace(endpoint, label=f"{host}#{hosts[: index + 1].count(host)}".removesuffix("#1"))
        for index, (endpoint, host) in enumerate(zip(unique, hosts, strict=True))
    )


def _get_host(endpoint: Endpoint) -> str:
    return endpoint.label.partition("#")[0]
