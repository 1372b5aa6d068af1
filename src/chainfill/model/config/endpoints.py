"""Validates RPC URLs and gives them labels that are safe to log."""

import os
import re
from collections import Counter
from collections.abc import Sequence
from urllib.parse import urlsplit

from chainfill.model.config.errors import ConfigError
from chainfill.model.config.model import Endpoint
from chainfill.model.config.schema import EndpointTable, convert_table

_VARIABLE = re.compile(r"\$\{([A-Za-z_][A-Za-z0-9_]*)\}")


def build_endpoints(entries: Sequence[object] | str, key: str) -> tuple[Endpoint, ...]:
    """Convert the value of `rpc_urls`. A repeated URL counts once."""
    endpoints: dict[str, Endpoint] = {}
    host_counts: Counter[str] = Counter()
    for index, entry in enumerate([entries] if isinstance(entries, str) else entries):
        entry_key = key if isinstance(entries, str) else f"{key}[{index}]"
        table = convert_table({"url": entry} if isinstance(entry, str) else entry, EndpointTable, entry_key)
        url = _expand_variables(table.url, entry_key).strip()
        if url in endpoints:
            continue
        host = _get_host(url, entry_key)
        host_counts[host] += 1
        label = host if host_counts[host] == 1 else f"{host}#{host_counts[host]}"
        endpoints[url] = Endpoint(url, label, table.max_requests_per_second, table.account)
    return tuple(endpoints.values())


def _expand_variables(text: str, key: str) -> str:
    def read_variable(match: re.Match[str]) -> str:
        if not (value := os.environ.get(match[1], "").strip()):
            raise ConfigError(f"{key}: the environment variable {match[1]} is not set, or is empty")
        return value

    if "${" in _VARIABLE.sub("", text):
        raise ConfigError(f"{key}: expected ${{NAME}}, with only letters, digits and underscores in NAME")
    return _VARIABLE.sub(read_variable, text)


def _get_host(url: str, key: str) -> str:
    try:
        parts = urlsplit(url)
        hostname, port = parts.hostname, parts.port
    except ValueError:
        raise ConfigError(f"{key}: the host or port of the URL is invalid") from None
    if parts.scheme in ("ws", "wss"):
        raise ConfigError(f"{key}: WebSocket URLs are not supported; use the provider's https:// URL")
    if parts.scheme not in ("http", "https") or not hostname:
        raise ConfigError(f"{key}: expected a URL that starts with http:// or https://, or ${{NAME}}")
    if not url.isprintable() or " " in url:
        raise ConfigError(f"{key}: the URL contains whitespace or a control character")
    host = f"[{hostname}]" if ":" in hostname else hostname
    return host if port is None else f"{host}:{port}"
