"""Adds a contract to the text of a config, and keeps its comments and layout."""

import tomllib
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

import tomlkit

from chainfill.model.config.errors import ConfigError
from chainfill.model.config.template import ConfigTemplate


def find_source_name(text: str, abi_path: Path, base_directory: Path, default_name: str) -> str:
    """Return the source in `text` that has the ABI file and no factories, or else `default_name`."""
    names = [
        name
        for name, source in tomllib.loads(text)["sources"].items()
        if (base_directory / source.get("abi", "")).resolve() == abi_path.resolve()
        and "factories" not in source
    ]
    if not names or default_name in names:
        return default_name
    if len(names) > 1:
        raise ConfigError(f"the sources {', '.join(names)} have this ABI file; pass --name to choose one")
    return str(names[0])


def add_contract(
    text: str, template: ConfigTemplate, base_directory: Path, start_blocks: Mapping[str, int]
) -> str:
    """`text` is a valid config. The contract joins the source of its name if that has the same ABI file.

    `start_blocks` are those of the sources on `template.chain`, also if only a factory puts them there.
    None of them is raised.
    """
    document: Any = tomlkit.parse(text)
    sources = document["sources"]
    added = tomllib.loads(template.format_toml())["sources"]
    for name in added.keys() & sources.keys():
        if len({(base_directory / table[name].get("abi", "")).resolve() for table in (sources, added)}) > 1:
            remedy = "pass --name" if name == template.source else "rename the file of --child-abi"
            raise ConfigError(f"sources.{name} exists with another ABI; {remedy}")
    sections = [] if template.chain in document["chains"] else [template.format_chain()]
    if template.source in sources:
        start_block = min(template.start_block, start_blocks.get(template.source, template.start_block))
        _add_deployment(sources[template.source], replace(template, start_block=start_block))
    else:
        sections.append(template.format_source())
    if template.child_source in added.keys() & sources.keys():
        rules = sources[template.child_source].setdefault("factories", [])
        for rule in added[template.child_source]["factories"]:
            if rule not in rules:
                rules.append(rule)
        _lower_start_block(sources[template.child_source].get("chains", {}).get(template.chain, {}), template)
    elif template.child_source in added or template.source not in sources:
        sections.append(template.format_child_source())
    if not any(sections) and document.unwrap() == tomllib.loads(text):
        raise ConfigError(
            f"sources.{template.source} already has {template.address} on chain {template.chain}"
        )
    return "\n".join([tomlkit.dumps(document).rstrip("\n") + "\n", *filter(None, sections)])


def _add_deployment(source: Any, template: ConfigTemplate) -> None:
    if template.chain not in source.get("chains", {}):
        source.setdefault("chains", tomlkit.inline_table())[template.chain] = tomlkit.value(
            template.format_deployment()
        )
        return
    deployment = source["chains"][template.chain]
    if isinstance(deployment.setdefault("addresses", []), str):
        deployment["addresses"] = [deployment["addresses"]]
    if not {address.strip().lower() for address in deployment["addresses"]} & {"*", template.address.lower()}:
        deployment["addresses"].append(template.address)
    _lower_start_block(deployment, template)


def _lower_start_block(deployment: Any, template: ConfigTemplate) -> None:
    # Without a `start_block`, a source with listed addresses starts at block 0.
    if deployment.get("start_block", 0) > template.start_block:
        deployment["start_block"] = template.start_block
