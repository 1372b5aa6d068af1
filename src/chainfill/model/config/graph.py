"""Resolves the factory graph on each chain."""

from collections.abc import Mapping
from graphlib import CycleError, TopologicalSorter

import msgspec

from chainfill.model.assurance import DEFAULT_ASSURANCE, AssuranceName
from chainfill.model.config.errors import ConfigError
from chainfill.model.config.fingerprints import add_version, build_match_rule, get_rule_key
from chainfill.model.config.model import (
    MAX_BLOCK,
    MAX_SOURCES_PER_CHAIN,
    ChainDefinition,
    FactoryRule,
    Source,
)
from chainfill.model.config.schema import ChainTable
from chainfill.model.config.sources import DeclaredSource, Deployment


def build_definition(
    chain: str, table: ChainTable, declared: Mapping[str, DeclaredSource]
) -> ChainDefinition:
    """Return the definition of `chain`, with the sources that are on it."""
    parents_first = _find_chain_sources(chain, declared)
    names = [name for name in declared if name in parents_first]
    sources: dict[str, Source] = {}
    contract_digests: dict[str, str] = {}
    for name in parents_first:
        source = _build_source(name, chain, declared[name], sources, names)
        factories = (get_rule_key(contract_digests[names[r.parent_index]], r) for r in source.factories)
        rule = build_match_rule(source, factories, table.chain_id, table.block_timestamps)
        contract_digests[name] = rule.contract_digest
        sources[name] = msgspec.structs.replace(source, fingerprint=rule.fingerprint)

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
        timestamp_rules=table.timestamp_rules or msgspec.UNSET,
        required_assurance=_choose_assurance(table),
        recheck=msgspec.UNSET if table.recheck else False,
        receipts_root=msgspec.UNSET if table.receipts_root else False,
    )
    return add_version(definition)


def _choose_assurance(table: ChainTable) -> AssuranceName | msgspec.UnsetType:
    if table.recheck:
        return table.required_assurance or DEFAULT_ASSURANCE
    return msgspec.UNSET if table.required_assurance == "fetched" else table.required_assurance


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
    start_block = parent_start_block = deployment.start_block or 0
    if parents:
        if deployment.matches_any_address:
            raise ConfigError(f'{key}.addresses: "*" already includes the children; remove it or `factories`')
        parent_start_block = min(parent.start_block for parent in parents)
        if not deployment.addresses:
            start_block = max(start_block, parent_start_block)
    elif not deployment.addresses and not deployment.matches_any_address:
        raise ConfigError(f'{key}.addresses: expected at least one address, or "*"')
    end_block = MAX_BLOCK if deployment.end_block is None else deployment.end_block
    if end_block < start_block:
        owner = (
            "its start_block" if start_block == deployment.start_block else "the start_block of its factories"
        )
        raise ConfigError(f"{key}.end_block: {end_block} is below {owner}, {start_block}")
    return Source(
        name=name,
        fingerprint="",
        events=declared.events,
        addresses=deployment.addresses,
        matches_any_address=deployment.matches_any_address,
        start_block=start_block,
        factories=tuple(FactoryRule(names.index(f.parent), f.event, f.path) for f in factories),
        depth=max((parent.depth + 1 for parent in parents), default=0),
        end_block=end_block,
        discovery_end_block=min(end_block, max(item.end_block for item in parents)) if parents else MAX_BLOCK,
        parent_start_block=parent_start_block if parent_start_block < start_block else msgspec.UNSET,
        transaction_fields=declared.transaction_fields or msgspec.UNSET,
    )
