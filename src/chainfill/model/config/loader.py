"""Reads a config file."""

import re
import tomllib
import unicodedata
from dataclasses import replace
from pathlib import Path

import msgspec

from chainfill.model.config.calls import add_calls, declare_calls
from chainfill.model.config.endpoints import build_endpoints, build_portal
from chainfill.model.config.errors import ConfigError
from chainfill.model.config.graph import build_definition
from chainfill.model.config.model import ApiConfig, ChainConfig, Config
from chainfill.model.config.schema import ChainTable, RootTable, convert_table
from chainfill.model.config.sources import declare_sources
from chainfill.model.config.views import declare_views

MAX_CONFIG_FILE_SIZE = 64 << 20
MAX_STORED_CONFIG_SIZE = 1_000_000
"""The validated config is one value in the metadata store, and a chain's part is one commit log entry."""

_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_-]{0,63}")


def load_config(path: Path, reads_endpoints: bool = True) -> Config:
    """Read and validate the TOML file at `path`. Raises `ConfigError`, which names the file and key."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_CONFIG_FILE_SIZE + 1)
        if len(text) > MAX_CONFIG_FILE_SIZE:
            raise ConfigError(f"the file is larger than {MAX_CONFIG_FILE_SIZE >> 20} MiB")
        return parse_config(text, path.parent, reads_endpoints)
    except OSError as error:
        raise ConfigError(f"can't read the config file {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError(f"{path}: the file is not UTF-8 text; save it with the UTF-8 encoding") from None
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None


def parse_config(text: str, base_directory: Path, reads_endpoints: bool = True) -> Config:
    """Validate TOML text. `base_directory` is where relative `abi` paths start.

    Without `reads_endpoints`, the chains have no endpoints, and their variables need not be set.
    """
    root = _parse_root(text)
    for name in root.chains:
        check_name(name, "chains")
    if len({name.lower() for name in root.chains}) < len(root.chains):
        raise ConfigError("chains: two names differ only in letter case, which SQL ignores")
    for name in root.sources:
        check_name(name, "sources")
    tables = {name: convert_table(value, ChainTable, f"chains.{name}") for name, value in root.chains.items()}
    sources = declare_sources(root.sources, list(tables), base_directory)
    calls = declare_calls(root.calls, sources)
    chains = {
        name: ChainConfig(
            add_calls(build_definition(name, table, sources), calls),
            build_endpoints(table.rpc_urls, f"chains.{name}.rpc_urls") if reads_endpoints else (),
            build_portal(table.portal_url, f"chains.{name}.portal_url")
            if reads_endpoints and table.portal_url is not msgspec.UNSET
            else msgspec.UNSET,
        )
        for name, table in tables.items()
    }
    check_size(chains)
    api = convert_table(root.api, ApiConfig, "api")
    if api.cors_origins is not None:
        api = replace(api, cors_origins=tuple(map(_normalize_origin, api.cors_origins)))
    return Config(chains, api, declare_views(root.views))


def list_abi_paths(path: Path) -> list[Path]:
    """Return the files that the config at `path` may read, even if they or the config are invalid."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            sources = _parse_root(file.read(MAX_CONFIG_FILE_SIZE)).sources
    except (OSError, UnicodeDecodeError, ConfigError):
        return []
    names = [str(table["abi"]) for table in sources.values() if isinstance(table, dict) and "abi" in table]
    # A name may end in `#CONTRACT`.
    return [path.parent / item for name in names for item in {name, name.rpartition("#")[0]} if item]


def _parse_root(text: str) -> RootTable:
    try:
        return convert_table(tomllib.loads(text), RootTable, "")
    except (ValueError, RecursionError) as error:
        raise ConfigError(f"invalid TOML: {error}{_describe_character(text, str(error))}") from None


def _normalize_origin(origin: str) -> str:
    """Return the form that a browser sends in the `Origin` header."""
    if origin in ("*", "null"):
        return origin
    match = re.fullmatch(r"([a-z][a-z0-9+.-]*)://([a-z0-9._-]+|\[[0-9a-f:.]+\])(:[0-9]+)?/?", origin.lower())
    if match is None:
        raise ConfigError(
            f"api.cors_origins: {origin!r} is not an origin; expected '*', or a scheme, an ASCII host and "
            "an optional port, such as 'https://app.example'"
        )
    scheme, host, port = match.groups("")
    return f"{scheme}://{host}{'' if (scheme, port) in (('http', ':80'), ('https', ':443')) else port}"


def _describe_character(text: str, message: str) -> str:
    """Name a non-ASCII character at the position in `message`, since it looks like a space or a quote."""
    if position := re.search(r"line (\d+), column (\d+)\)$", message):
        character = text.split("\n")[int(position[1]) - 1][int(position[2]) - 1 :][:1]
        if not character.isascii():
            return f"; found U+{ord(character):04X} {unicodedata.name(character, '')}"
    return ""


def check_size(chains: dict[str, ChainConfig]) -> None:
    size = len(msgspec.msgpack.encode(chains))
    if size > MAX_STORED_CONFIG_SIZE:
        sources = (source for chain in chains.values() for source in chain.definition.sources)
        raise ConfigError(
            f"sources: their events and {sum(len(source.addresses) for source in sources):,} addresses take "
            f"{size:,} bytes, and the limit is {MAX_STORED_CONFIG_SIZE:,} (about 45,000 addresses); "
            'use `factories` or addresses = "*" for more contracts'
        )


def check_name(name: str, key: str) -> None:
    """Refuse a chain or source name that is not safe in URLs, object keys and file names."""
    if not _NAME.fullmatch(name):
        raise ConfigError(f"{key}: the name {name!r} must be 1 to 64 ASCII letters, digits, '_' or '-'")
