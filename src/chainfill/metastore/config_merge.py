"""A three-way merge of the edits in a node's file into the stored config.

A chain's definition and each of its endpoints are merged separately, so that a rotated provider key does not
bring back the rest of an outdated file.
"""

import dataclasses
from collections.abc import Mapping, Sequence

from chainfill.metastore.stored_config import FileChain, StoredConfig
from chainfill.model.config.model import ChainConfig, Endpoint


def summarize_file(chains: Mapping[str, ChainConfig]) -> dict[str, FileChain]:
    return {name: FileChain(chain.definition.version, chain.endpoints) for name, chain in chains.items()}


def merge_file(
    stored: StoredConfig, previous_file: Mapping[str, FileChain], chains: Mapping[str, ChainConfig]
) -> None:
    """Update `stored` with the differences between `previous_file` and `chains`.

    An edit counts only on the first node that restarts with it: an `apply` may come before the second.
    """
    current_file, providers = summarize_file(chains), stored.providers
    for name in {**previous_file, **current_file}:
        previous, current = previous_file.get(name), current_file.get(name)
        known = [previous, providers.last_edits.get(name, previous)]
        if current in known:
            continue
        if current is None:
            providers.last_edits[name] = None
            stored.definitions.pop(name, None)
            providers.endpoints.pop(name, None)
            providers.applied_chains.discard(name)
        else:
            _merge_chain(stored, chains[name], previous, [chain for chain in known if chain is not None])


def _merge_chain(
    stored: StoredConfig, chain: ChainConfig, previous: FileChain | None, known: Sequence[FileChain]
) -> None:
    """`known` holds the states of the chain that are no edit, with the cluster's last edit at its end."""
    name, providers = chain.definition.name, stored.providers
    has_new_definition = all(other.version != chain.definition.version for other in known)
    has_new_endpoints = all(other.endpoints != chain.endpoints for other in known)
    providers.last_edits[name] = FileChain(
        chain.definition.version if has_new_definition else known[-1].version,
        chain.endpoints if has_new_endpoints else known[-1].endpoints,
    )
    if has_new_definition:
        stored.definitions[name] = chain.definition
    if name not in stored.definitions:
        return
    endpoints = providers.endpoints.get(name, chain.endpoints)
    if has_new_endpoints and previous is not None and name in providers.applied_chains:
        endpoints = _merge_endpoints(endpoints, previous.endpoints, chain.endpoints)
    elif has_new_endpoints:
        endpoints = chain.endpoints
    providers.endpoints[name] = endpoints
    if has_new_definition and endpoints == chain.endpoints:
        providers.applied_chains.discard(name)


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
