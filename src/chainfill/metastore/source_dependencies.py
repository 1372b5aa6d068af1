"""Which stored sources depend on a child set, and which ones no definition uses."""

from collections.abc import Iterable

from chainfill.metastore.chain_state import ChainState


def find_used_fingerprints(state: ChainState) -> set[str]:
    return {source.fingerprint for definition in state.definitions for source in definition.sources}


def find_stored_fingerprints(state: ChainState) -> set[str]:
    return {fingerprint for _, sources in state.partitions for fingerprint in sources if fingerprint}


def find_unused_fingerprints(state: ChainState) -> set[str]:
    """Return the fingerprints that have records, but are in neither the active nor the pending definition."""
    return find_stored_fingerprints(state) - find_used_fingerprints(state)


def find_dependent_fingerprints(state: ChainState, fingerprints: Iterable[str]) -> set[str]:
    """Return `fingerprints`, and those of all sources whose children descend from their contracts."""
    parents = _map_parent_fingerprints(state)
    dependents = set(fingerprints)
    while children := {key for key, value in parents.items() if value & dependents} - dependents:
        dependents |= children
    return dependents


def _map_parent_fingerprints(state: ChainState) -> dict[str, set[str]]:
    # An unused source has only its match rule, which names its parents by their contracts.
    digests = {fingerprint: rule.contract_digest for fingerprint, rule in state.match_rules.items()}
    parents = {
        fingerprint: {
            parent
            for parent, digest in digests.items()
            if any(key[0] == digest for key in state.match_rules[fingerprint].factories)
        }
        for fingerprint in digests.keys() - find_used_fingerprints(state)
    }
    for definition in state.definitions:
        for source in definition.sources:
            parents.setdefault(source.fingerprint, set()).update(
                definition.sources[rule.parent_index].fingerprint for rule in source.factories
            )
    return parents
