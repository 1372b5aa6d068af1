"""Resolves the factory graph on each chain, and computes fingerprints."""

from collections import Counter
from collections.abc import Mapping
from graphlib import CycleError, TopologicalSorter
from hashlib import sha256

import msgspec

from chainfill.config.errors import ConfigError
from chainfill.config.model import MAX_SOURCES_PER_CHAIN, ChainDefinition, FactoryRule, Source
from chainfill.config.schema import ChainTable
from chainfill.config.sources import DeclaredSource, Deployment


def build_definition(
    chain: str, table: ChainTable, declared: Mapping[str, DeclaredSource]
) -> ChainDefinition:
    """Return the definition of `chain`, with the sources that are on it."""
    parents_first = _find_chain_sources(chain, declared)
    names = [name for name in declared if name in parents_first]
    sources: dict[str, Source] = {}
    address_digests: dict[str, str] = {}
    digest_counts: Counter[str] = Counter()
    for name in parents_first:
        source = _build_source(name, chain, declared[name], sources, names)
        # A child depends on which contracts its parent stands for, but not on the parent's other
        # events. So adding an event to a factory does not fetch its children again.
        rules = {(address_digests[names[r.parent_index]], r.event.layout, r.path) for r in source.factories}
        address_digests[name] = _compute_digest(
            table.chain_id, source.addresses, source.matches_any_address, source.start_block, sorted(rules)
        )
        digest = _compute_digest(address_digests[name], _list_match_keys(source), table.block_timestamps)
        # Sources that differ only in names still need one fingerprint each.
        digest_counts[digest] += 1
        fingerprint = _compute_digest(digest, digest_counts[digest])
        sources[name] = msgspec.structs.replace(source, fingerprint=fingerprint)

    first_block = min(source.start_block for source in sources.values())
    if table.end_block is not None and table.end_block < first_block:
        raise ConfigError(
            f"chains.{chain}.end_block: {table.end_block} is below the lowest start_block, {first_block}"
        )
    definition = ChainDefinition(
        name=chain,
        chain_id=table.chain_id,
        version="",
        sources=tuple(sources[name] for name in names),
        end_block=table.end_block,
        chunk_size=table.chunk_size,
        finality_depth=table.finality_depth,
        block_timestamps=table.block_timestamps,
    )
    return msgspec.structs.replace(definition, version=_compute_digest(definition))


def _find_chain_sources(chain: str, declared: Mapping[str, DeclaredSource]) -> list[str]:
    """Return the names of the sources on `chain`, each after its parents."""
    parents = {name: [factory.parent for factory in source.factories] for name, source in declared.items()}
    try:
        order = list(TopologicalSorter(parents).static_order())
    except CycleError as error:
        cycle = error.args[1]
        raise ConfigError(
            f"sources.{cycle[0]}.factories: the factories form a cycle: {' creates '.join(cycle)}"
        ) from None
    names: list[str] = []
    for name in order:
        if chain in declared[name].deployments or any(parent in names for parent in parents[name]):
            names.append(name)
    if not names:
        raise ConfigError(f"chains.{chain}: no source is on this chain; add `chains.{chain}` to a source")
    if len(names) > MAX_SOURCES_PER_CHAIN:
        raise ConfigError(
            f"chains.{chain}: has {len(names)} sources, and the limit is {MAX_SOURCES_PER_CHAIN}; "
            "one source can list many addresses and events"
        )
    return names


def _build_source(
    name: str, chain: str, declared: DeclaredSource, built: Mapping[str, Source], names: list[str]
) -> Source:
    key = f"sources.{name}.chains.{chain}"
    deployment = declared.deployments.get(chain, Deployment())
    factories = [factory for factory in dict.fromkeys(declared.factories) if factory.parent in built]
    parents = [built[factory.parent] for factory in factories]
    start_block = deployment.start_block or 0
    if parents:
        if deployment.matches_any_address:
            raise ConfigError(f'{key}.addresses: "*" already includes the children; remove it or `factories`')
        parent_start_block = min(parent.start_block for parent in parents)
        if start_block > parent_start_block:
            raise ConfigError(
                f"{key}.start_block: {start_block} is above the start_block of its factories, "
                f"{parent_start_block}, and children are indexed from their creation; "
                "lower it, or move the addresses to a source of their own"
            )
        if not deployment.addresses:
            start_block = parent_start_block
    elif not deployment.addresses and not deployment.matches_any_address:
        raise ConfigError(f'{key}.addresses: expected at least one address, or "*"')
    return Source(
        name=name,
        fingerprint="",
        events=declared.events,
        addresses=deployment.addresses,
        matches_any_address=deployment.matches_any_address,
        start_block=start_block,
        factories=tuple(FactoryRule(names.index(f.parent), f.event, f.path) for f in factories),
        depth=max((parent.depth + 1 for parent in parents), default=0),
    )


def _list_match_keys(source: Source) -> list[tuple[bytes, int]]:
    """Return (topic0, topic count) of each event, without the part that matching ignores."""
    return sorted(
        {
            (
                b"" if event.anonymous else event.topic0,
                event.topic_count if event.anonymous or source.matches_any_address else -1,
            )
            for event in source.events
        }
    )


def _compute_digest(*values: object) -> str:
    # Stored records name fingerprints, so a change to this encoding discards all progress.
    return sha256(msgspec.json.encode(values)).hexdigest()[:16]
