"""Loads a config together with its views, which only DuckDB can check and assign to chains."""

import pickle
import subprocess
import sys
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path

import msgspec

from chainfill.model import config as config_files
from chainfill.model.config import ConfigError
from chainfill.model.config.derived import ViewDefinition
from chainfill.model.config.fingerprints import add_version
from chainfill.model.config.loader import check_size
from chainfill.model.config.model import ChainConfig, Config


def assign_views(config: Config, views: Mapping[str, Sequence[ViewDefinition]]) -> Config:
    """Return it with `views`, by chain name, in its definitions."""
    chains = dict(config.chains)
    for name, chain in config.chains.items():
        if views.get(name):
            definition = msgspec.structs.replace(chain.definition, version="", views=tuple(views[name]))
            chains[name] = replace(chain, definition=add_version(definition))
    check_size(chains)
    return replace(config, chains=chains, views=())


def _reuse_views(config: Config, checked_chains: Mapping[str, ChainConfig]) -> Config | None:
    definitions = {name: chain.definition for name, chain in checked_chains.items()}
    views = {name: definition.views or () for name, definition in definitions.items()}
    texts = {(view.name, view.sql) for items in views.values() for view in items}
    if texts != {(view.name, view.sql) for view in config.views}:
        return None
    config = assign_views(config, views)
    return (
        config if definitions == {name: chain.definition for name, chain in config.chains.items()} else None
    )


def load_config(path: Path, checked_chains: Mapping[str, ChainConfig] | None = None) -> Config:
    """Raises `ConfigError`, which names the file and key. The check is skipped for `checked_chains`."""
    config = config_files.load_config(path)
    if not config.views:
        return config
    if reused := _reuse_views(config, checked_chains or {}):
        return reused
    # A process of its own keeps DuckDB out of the supervisor and of all that is forked from it.
    command = [sys.executable, "-P", "-m", "chainfill.query.views.placement"]
    process = subprocess.run(command, input=pickle.dumps(config), stdout=subprocess.PIPE, check=False)
    if process.returncode:
        raise ConfigError(f"{path}: views: their check ended with status {process.returncode}")
    result: Config | str = pickle.loads(process.stdout)
    if isinstance(result, str):
        raise ConfigError(f"{path}: {result}")
    return result
