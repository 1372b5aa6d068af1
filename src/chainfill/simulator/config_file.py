"""Writes the indexer config that declares exactly the simulator's matching logs."""

from collections.abc import Mapping, Sequence

import msgspec

from chainfill.simulator.catalog import EVENTS, FACTORY_RULES, Kind
from chainfill.simulator.chain import Chain
from chainfill.simulator.layout import get_declared_factories


def _quote_value(value: object) -> str:
    """JSON's strings and arrays of strings are also TOML."""
    return msgspec.json.encode(value).decode()


def format_config(
    chains: Sequence[Chain],
    rpc_urls: Mapping[str, Sequence[str]],
    portal_urls: Mapping[str, str | None] | None = None,
) -> str:
    lines = []
    for chain in chains:
        lines += [f"[chains.{chain.name}]", f"chain_id = {chain.chain_id}"]
        if portal_urls and portal_urls[chain.name]:
            lines.append(f"portal_url = {_quote_value(portal_urls[chain.name])}")
        lines += [f"rpc_urls = {_quote_value(rpc_urls[chain.name])}", ""]
    factories = get_declared_factories(chains[0].settings)
    sources: list[Kind] = []
    for kind in Kind:  # Each parent precedes its children.
        rule = FACTORY_RULES.get(kind)
        if kind not in factories and (rule is None or rule[0] not in sources):
            continue
        sources.append(kind)
        lines += [f"[sources.{kind.name}]", "events = ["]
        lines += [f"    {_quote_value(event.format_signature())}," for event in EVENTS if event.kind == kind]
        lines.append("]")
        if kind in factories:
            for chain in chains:
                addresses = _quote_value([chain.format_address(factories[kind])])
                lines.append(f"chains.{chain.name} = {{ addresses = {addresses} }}")
        elif rule is not None:
            parent, event, parameter = rule
            lines.append(
                f'factories = [{{ source = "{parent.name}", event = "{event}", parameter = "{parameter}" }}]'
            )
        lines.append("")
    return "\n".join(lines)
