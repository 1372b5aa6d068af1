"""Which stored sources depend on a child set, and which ones no definition uses."""

from collections.abc import Iterable

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import RecordKind, SetUncheckedBlocks
from chainfill.metastore.needed_blocks import get_needed_range
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source
from chainfill.model.config.parts import find_copy_origins


def find_used_fingerprints(state: ChainState) -> set[str]:
    return {source.fingerprint for definition in state.definitions for source in definition.sources}


def find_stored_fingerprints(state: ChainState) -> set[str]:
    return {fingerprint for _, sources in state.partitions for fingerprint in sources if fingerprint}


def find_unused_fingerprints(state: ChainState) -> set[str]:
    """Return the fingerprints that have records, but are in neither the active nor the pending definition."""
    return find_stored_fingerprints(state) - find_used_fingerprints(state)


def find_awaited_origins(state: ChainState) -> set[str]:
    """Return the unused fingerprints from whose records a source in use can copy blocks that it lacks."""
    rules, coverage = state.match_rules, state.coverage
    stored_rules = [rules[key] for key in sorted(find_stored_fingerprints(state) & rules.keys())]

    def is_origin(key: str, definition: ChainDefinition, source: Source) -> bool:
        """The leader prefers the origins that had most blocks when it chose them, so any may come first."""
        if not any(
            coverage.list_missing_blocks(kind, source, *blocks)
            for kind in RecordKind
            for blocks in coverage.get_blocks(kind, key).list_overlaps(
                *get_needed_range(kind, definition, source)
            )
        ):
            return False
        rule = rules[source.fingerprint]
        candidates = [rules[key], *(item for item in stored_rules if item not in (rule, rules[key]))]
        return rules[key] in find_copy_origins(rule, candidates, rules.values())

    uses = [
        (item, source) for item in state.definitions for source in item.sources if source.fingerprint in rules
    ]
    keys = find_unused_fingerprints(state) & rules.keys()
    return {key for key in keys if any(is_origin(key, *use) for use in uses)}


def find_dependent_fingerprints(state: ChainState, fingerprints: Iterable[str]) -> set[str]:
    """Return `fingerprints`, and those of all sources whose children descend from their contracts."""
    roots = set(fingerprints)
    return roots | _find_descendant_fingerprints(state, roots)


def find_invalidated_fingerprints(state: ChainState, fingerprint: str) -> frozenset[str]:
    """Return the sources that are fetched again after a change in the children of `fingerprint`."""
    return frozenset(find_dependent_fingerprints(state, [fingerprint]) & find_used_fingerprints(state))


def mark_removed_sources(
    state: ChainState, fingerprints: Iterable[str], first_block: int, last_block: int
) -> list[SetUncheckedBlocks]:
    """Return the mutations that have the unused ones of `fingerprints` repaired when a config uses them.

    Their children in these blocks have filtered all later rows of their descendants, which may be used
    again under another parent.
    """
    unused = find_unused_fingerprints(state)
    if not (marked := unused.intersection(fingerprints)):
        return []
    marks = [SetUncheckedBlocks(tuple(sorted(marked)), first_block, last_block)]
    records = state.get_records(RecordKind.CHILDREN, first_block, last_block)
    parents = marked.intersection(key for record in records for key in record.sources)
    if descendants := unused & _find_descendant_fingerprints(state, parents):
        marks.append(SetUncheckedBlocks(tuple(sorted(descendants)), first_block, MAX_BLOCK))
    return marks


def _find_descendant_fingerprints(state: ChainState, roots: set[str]) -> set[str]:
    parents, descendants = _map_parent_fingerprints(state), set[str]()
    while roots := {key for key, value in parents.items() if value & roots} - descendants:
        descendants |= roots
    return descendants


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
