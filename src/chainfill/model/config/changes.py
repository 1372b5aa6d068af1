"""Describes how two configs differ, for the operator who replaces one with the other."""

from collections.abc import Iterator, Mapping

from chainfill.model.config.model import ChainConfig, ChainDefinition, Source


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
    old_fields = {source.name: source.transaction_fields for source in old_chain.definition.sources}
    for source in new_chain.definition.sources:
        if old_fields.get(source.name, source.transaction_fields) != source.transaction_fields:
            yield f"transaction_fields of source {source.name} changed"
    if [name for name in old_sources if name in new_sources] != [
        name for name in new_sources if name in old_sources
    ]:
        yield "order of the sources changed"
    for key in ("calls", "views"):
        old_items, new_items = (
            {item.name: item for item in getattr(chain.definition, key) or ()}
            for chain in (old_chain, new_chain)
        )
        for name in old_items | new_items:
            if old_items.get(name) != new_items.get(name):
                verb = "removed" if name not in new_items else "changed" if name in old_items else "added"
                yield f"{key}.{name} {verb}"
    for key in (
        "chain_id",
        "end_block",
        "chunk_size",
        "finality_depth",
        "block_timestamps",
        "timestamp_rules",
        "required_assurance",
        "recheck",
        "receipts_root",
    ):
        if getattr(old_chain.definition, key) != getattr(new_chain.definition, key):
            yield f"{key} changed"
    if old_chain.endpoints != new_chain.endpoints:
        yield "rpc_urls changed"
    if old_chain.portal != new_chain.portal:
        yield "portal_url changed"
