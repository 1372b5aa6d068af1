"""Describes how two configs differ, for the operator who replaces one with the other."""

from collections.abc import Iterator, Mapping

from chainfill.model.config.model import MAX_BLOCK, ChainConfig, ChainDefinition, Source


def describe_changes(
    old_chains: Mapping[str, ChainConfig], new_chains: Mapping[str, ChainConfig]
) -> Iterator[str]:
    """Yield one phrase for each chain, source and endpoint list that differs. None contains a URL."""
    for name in {**old_chains, **new_chains}:
        if name not in old_chains:
            yield f"{name}: chain added"
        elif name not in new_chains:
            yield f"{name}: chain removed"
        else:
            yield from (f"{name}: {text}" for text in _describe_chain(old_chains[name], new_chains[name]))


def _list_rules(definition: ChainDefinition, source: Source) -> list[object]:
    return [(definition.sources[rule.parent_index].name, rule.event, rule.path) for rule in source.factories]


def is_extension(old: ChainDefinition, new: ChainDefinition) -> bool:
    """Tell whether `new` has the options and every source of `old`, with all events, contracts and blocks."""
    new_sources = {source.name: source for source in new.sources}
    old_end, new_end = (MAX_BLOCK if item.end_block is None else item.end_block for item in (old, new))
    fixed_fields = ("key", "block_timestamps", "timestamp_rules", "finality_depth", "chunk_size")
    if any(getattr(old, name) != getattr(new, name) for name in fixed_fields) or new_end < old_end:
        return False
    return all(
        (other := new_sources.get(source.name)) is not None
        and other.start_block <= source.start_block
        and other.matches_any_address == source.matches_any_address
        and set(other.addresses).issuperset(source.addresses)
        and all(event in other.events for event in source.events)
        and all(rule in _list_rules(new, other) for rule in _list_rules(old, source))
        for source in old.sources
    )


def _describe_chain(old_chain: ChainConfig, new_chain: ChainConfig) -> Iterator[str]:
    old_sources, new_sources = (
        {
            source.name: (
                source.fingerprint,
                source.events,
                source.addresses,
                _list_rules(chain.definition, source),
            )
            for source in chain.definition.sources
        }
        for chain in (old_chain, new_chain)
    )
    for name in old_sources | new_sources:
        if name not in old_sources:
            yield f"source {name} added"
        elif name not in new_sources:
            yield f"source {name} removed"
        elif old_sources[name] != new_sources[name]:
            yield f"source {name} changed"
    if [name for name in old_sources if name in new_sources] != [
        name for name in new_sources if name in old_sources
    ]:
        yield "order of the sources changed"
    for key in (
        "chain_id",
        "end_block",
        "chunk_size",
        "finality_depth",
        "block_timestamps",
        "timestamp_rules",
        "required_assurance",
        "recheck",
    ):
        if getattr(old_chain.definition, key) != getattr(new_chain.definition, key):
            yield f"{key} changed"
    if old_chain.endpoints != new_chain.endpoints:
        yield "rpc_urls changed"
