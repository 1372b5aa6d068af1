"""A three-way merge of the edits in a node's file into the stored config.

A chain's definition and each of its endpoints are merged separately, so that a rotated provider key does not
bring back the rest of an outdated file.
"""

import dataclasses
import functools
import itertools
import operator
from collections.abc import Callable, Container, Mapping, Sequence

from msgspec import UNSET

from chainfill.metastore.stored_config import (
    ENDPOINT_FIELDS,
    ENDPOINT_OPTIONS,
    FileChain,
    StoredConfig,
    get_count_value,
    get_field_value,
    get_host,
    get_identity,
    list_endpoint_values,
    list_replaced_values,
)
from chainfill.model.config.model import ChainConfig, Endpoint

_PAIRING_KEYS: tuple[Callable[[Endpoint], object], ...] = (get_identity, operator.attrgetter("url"), get_host)


@dataclasses.dataclass(frozen=True)
class ObservedState:
    """What a node's file held at `revision` of the stored config."""

    revision: int
    chains: Mapping[str, FileChain]

    def has_value(self, chain_name: str, value: object, previous: FileChain | None) -> bool:
        if (chain := self.chains.get(chain_name)) is None:
            return value is None
        endpoint_values = list_endpoint_values(chain.endpoints, previous.endpoints if previous else ())
        return value in (chain.version, chain.endpoints, *endpoint_values)

    def build_merge_base(
        self, chain_name: str, previous: FileChain, current: FileChain, stored: Sequence[Endpoint]
    ) -> FileChain:
        """Update `previous` with the edits between two starts that `stored` has taken over from the file.

        The observed file is read with the current variables, so it counts only where `stored` agrees.
        """
        observed = self.chains.get(chain_name, previous).endpoints
        stored_identities, pairs = (
            set(map(get_identity, stored)),
            pair_endpoints(previous.endpoints, observed),
        )
        regained = set(map(get_identity, current.endpoints)) - set(map(get_identity, (*observed, *stored)))
        # The observed file lacks the entries whose variable is unset by now.
        unobserved_hosts = {get_host(item) for item in stored if item not in pair_endpoints(stored, observed)}
        kept = []
        for item in previous.endpoints:
            if item in pairs and get_identity(pairs[item]) in stored_identities:
                kept.append(pairs[item])
            elif get_identity(item) in stored_identities or (
                (item in pairs or get_host(item) in unobserved_hosts) and get_identity(item) not in regained
            ):
                kept.append(item)
        candidates = stored_identities - set(map(get_identity, kept))
        gained = [item for item in observed if get_identity(item) in candidates]
        return FileChain(previous.version, (*gained, *kept))


def summarize_file(chains: Mapping[str, ChainConfig]) -> dict[str, FileChain]:
    return {name: FileChain(chain.definition.version, chain.endpoints) for name, chain in chains.items()}


def merge_file(
    stored: StoredConfig,
    previous_file: Mapping[str, FileChain],
    chains: Mapping[str, ChainConfig],
    file_revision: int,
    observed: ObservedState | None = None,
    protected_chains: Container[str] = (),
    may_be_outdated: bool = False,
) -> set[str]:
    """Update `stored` with the differences between `previous_file` and `chains`.

    An edit counts only once, since a later config may have replaced it. So it is skipped if it was
    published or replaced after `file_revision`, the last revision that is known to precede it.
    The revision of `observed` precedes all values that it lacks. The definitions of `protected_chains` stay.
    A file that `may_be_outdated` removes no applied endpoint or endpoint option. Without a complete history,
    its edited URL or header adds an endpoint beside the applied one.
    Return the names of the chains with a skipped edit.
    """
    skipped_chains: set[str] = set()

    def is_superseded(chain_name: str, value: object) -> bool:
        revision = file_revision
        if observed is not None and not observed.has_value(chain_name, value, previous_file.get(chain_name)):
            revision = max(revision, observed.revision)
        is_definition = isinstance(value, str | None)  # A version or a removal.
        is_protected = is_definition and chain_name in protected_chains
        if is_skipped := is_protected or stored.providers.is_published_after(revision, chain_name, value):
            skipped_chains.add(chain_name)
        return is_skipped

    current_file, providers = summarize_file(chains), stored.providers
    is_first_config = not stored.definitions
    for name in {**previous_file, **current_file}:
        previous, current = previous_file.get(name), current_file.get(name)
        known = [previous, providers.last_edits.get(name, previous)]
        if current in known:
            continue
        old_values = [] if is_first_config else stored.list_values(name)
        old_endpoints = providers.endpoints.get(name, ())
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
            known_chains = [chain for chain in known if chain is not None]
            if previous is not None and observed is not None and name in providers.applied_chains:
                previous = observed.build_merge_base(name, previous, current, old_endpoints)
            if _merge_chain(stored, chains[name], previous, known_chains, is_superseded, may_be_outdated):
                skipped_chains.add(name)
        if replaced_values := [value for value in old_values if value not in stored.list_values(name)]:
            endpoint_values = list_replaced_values(old_endpoints, providers.endpoints.get(name, ()))
            providers.record_values(name, *endpoint_values, *replaced_values)
    return skipped_chains


def _merge_chain(
    stored: StoredConfig,
    chain: ChainConfig,
    previous: FileChain | None,
    known: Sequence[FileChain],
    is_superseded: Callable[[str, object], bool],
    may_be_outdated: bool,
) -> bool:
    """Return whether only a part of the endpoints' edit was merged.

    `known` holds the states of the chain that are no edit, with the cluster's last edit at its end.
    """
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
        if stored.definitions.get(name, chain.definition).key != chain.definition.key:
            # The stored endpoints serve another `chain_id`.
            providers.endpoints.pop(name, None)
            providers.endpoint_layouts.pop(name, None)
            providers.applied_chains.discard(name)
        stored.definitions[name] = chain.definition
    if name not in stored.definitions or stored.definitions[name].key != chain.definition.key:
        return False
    endpoints, is_partial = providers.endpoints.get(name, chain.endpoints), False
    if has_new_endpoints and previous is not None and name in providers.applied_chains:
        merge_edits = functools.partial(_merge_endpoints, endpoints, previous.endpoints, chain.endpoints)
        merged = merge_edits(functools.partial(is_superseded, name), skips_removals=may_be_outdated)
        keeps_applied_endpoints = may_be_outdated and not providers.has_complete_history
        endpoints = normalize_endpoints([*endpoints, *merged]) if keeps_applied_endpoints else merged
        is_partial = endpoints != merge_edits(lambda _: False)
    elif has_new_endpoints:
        layouts = providers.endpoint_layouts.pop(name, {})
        if previous is not None:
            providers.endpoint_layouts[name] = _update_layouts(
                layouts, len(endpoints), previous.endpoints, chain.endpoints
            )
        endpoints = chain.endpoints
    providers.endpoints[name] = endpoints
    if is_partial:
        providers.last_edits[name] = FileChain(last_version, ())
    elif has_new_endpoints:
        providers.record_values(name, chain.endpoints)
    return is_partial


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
    indexes = [previous.index(pairs[item]) if item in pairs else None for item in current]
    if len(previous) == stored_count:
        layouts = {
            count: [None if index is None else layout[index] for index in indexes]
            for count, layout in layouts.items()
        }
    elif len(current) != stored_count:
        layouts = {}
    return {**layouts, len(previous): indexes}


def pair_endpoints(endpoints: Sequence[Endpoint], others: Sequence[Endpoint]) -> dict[Endpoint, Endpoint]:
    """Map each of `endpoints` to its counterpart: the same URL and headers, else URL, else host."""
    pairs: dict[Endpoint, Endpoint] = {}
    unpaired = list(others)
    for get_key in _PAIRING_KEYS:
        for endpoint in endpoints:
            candidates = [other for other in unpaired if get_key(other) == get_key(endpoint)]
            if endpoint not in pairs and candidates:
                pairs[endpoint] = candidates[0]
                unpaired.remove(candidates[0])
    return pairs


def _find_originals(
    stored: Sequence[Endpoint], edits: Mapping[Endpoint, Endpoint]
) -> dict[Endpoint, Endpoint]:
    """Map each of `stored` to the key in `edits` that it is the counterpart of, before or after that edit.

    If more stored endpoints match than the file has, any could be one that it never had, so none is mapped.
    """
    originals: dict[Endpoint, Endpoint] = {}
    for get_key, versions in itertools.product(_PAIRING_KEYS, (list(edits), list(edits.values()))):
        groups: dict[object, list[Endpoint]] = {}
        for original, version in zip(edits, versions, strict=True):
            if original not in originals.values():
                groups.setdefault(get_key(version), []).append(original)
        for key, group in groups.items():
            candidates = [item for item in stored if item not in originals and get_key(item) == key]
            if len(candidates) <= len(group):
                originals.update(zip(candidates, group, strict=False))
    return originals


def _merge_endpoints(
    stored: Sequence[Endpoint],
    previous: Sequence[Endpoint],
    current: Sequence[Endpoint],
    is_superseded: Callable[[object], bool],
    skips_removals: bool = False,
) -> tuple[Endpoint, ...]:
    """Each field, addition and removal is an edit of its own, so a new one repeats no earlier one."""

    def merge_fields(endpoint: Endpoint, original: Endpoint, edited: Endpoint) -> Endpoint:
        # Only the host connects the history of an endpoint's options across a rotation of its key.
        get_key = get_identity if get_identity(original) == get_identity(edited) else get_host
        changes = {
            name: getattr(edited, name)
            for name in ENDPOINT_FIELDS
            if getattr(edited, name) not in (getattr(original, name), getattr(endpoint, name))
            and not is_superseded(
                get_field_value(edited, name, get_key if name in ENDPOINT_OPTIONS else get_host)
            )
        }
        if skips_removals:
            # A rotation may move the key from `headers` to `url`.
            changes = {
                name: value
                for name, value in changes.items()
                if value not in (None, UNSET) or (name == "headers" and "url" in changes)
            }
        return dataclasses.replace(endpoint, **changes)

    edits = pair_endpoints(previous, current)
    originals = _find_originals(stored, {item: edits.get(item, item) for item in previous})
    stored_urls = {endpoint.url for endpoint in stored}
    added = [endpoint for endpoint in current if endpoint not in edits.values()]
    repeated = [
        item for item in added if item.url in stored_urls or is_superseded(get_field_value(item, "url"))
    ]
    repetitions = pair_endpoints([endpoint for endpoint in stored if endpoint not in originals], repeated)
    merged = []
    for endpoint in stored:
        if (original := originals.get(endpoint)) is None:
            merged.append(merge_fields(endpoint, endpoint, repetitions.get(endpoint, endpoint)))
        elif (edited := edits.get(original)) is not None:
            merged.append(merge_fields(endpoint, original, edited))
        elif (
            skips_removals
            or get_identity(endpoint) != get_identity(original)
            or is_superseded(get_count_value(current, get_host(original)))
        ):
            merged.append(endpoint)
    unpaired_hosts = {get_host(endpoint) for endpoint in stored if endpoint not in originals}
    for original, edited in edits.items():
        if original not in originals.values() and get_host(original) in unpaired_hosts:
            # It is unknown which stored key a new one replaces, so it is added.
            rotated = merge_fields(original, original, edited)
            if get_identity(original) != get_identity(rotated) == get_identity(edited):
                merged.append(edited)
    merged_urls, merged_identities = {item.url for item in merged}, set(map(get_identity, merged))

    def has_new_headers(endpoint: Endpoint) -> bool:
        return (
            endpoint not in repetitions.values()
            and get_identity(endpoint) not in merged_identities
            and not is_superseded(get_field_value(endpoint, "headers"))
        )

    merged += (
        item
        for item in added
        if item not in repeated
        or (item.url in stored_urls and (item.url not in merged_urls or has_new_headers(item)))
    )
    return normalize_endpoints(merged or current)


def normalize_endpoints(endpoints: Sequence[Endpoint]) -> tuple[Endpoint, ...]:
    """Keep the last endpoint of each URL and headers, at the index of the first, and renumber the labels."""
    unique = list({get_identity(endpoint): endpoint for endpoint in endpoints}.values())
    hosts = [get_host(endpoint) for endpoint in unique]
    return tuple(
        dataclasses.replace(endpoint, label=f"{host}#{hosts[: index + 1].count(host)}".removesuffix("#1"))
        for index, (endpoint, host) in enumerate(zip(unique, hosts, strict=True))
    )
