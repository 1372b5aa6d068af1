"""The TOML config: model, validation, source graph and fingerprints."""

from chainfill.model.config.errors import ConfigError
from chainfill.model.config.loader import load_config, parse_config
from chainfill.model.config.model import (
    MAX_SOURCES_PER_CHAIN,
    ApiConfig,
    ChainConfig,
    ChainDefinition,
    Config,
    Endpoint,
    FactoryRule,
    Source,
)

__all__ = [
    "MAX_SOURCES_PER_CHAIN",
    "ApiConfig",
    "ChainConfig",
    "ChainDefinition",
    "Config",
    "ConfigError",
    "Endpoint",
    "FactoryRule",
    "Source",
    "load_config",
    "parse_config",
]
