"""Validates RPC URLs and their headers, and tells their secrets from what is safe to log."""

import os
import re
from collections import Counter
from collections.abc import Sequence
from urllib.parse import parse_qsl, unquote, urlsplit

from msgspec import UNSET
from yarl import URL

from chainfill.model.config.errors import ConfigError
from chainfill.model.config.model import Config, Endpoint
from chainfill.model.config.schema import EndpointTable, convert_table

MIN_SECRET_LENGTH = 6

_HEADER_NAME = re.compile(r"[A-Za-z0-9!#$%&'*+.^_`|~-]+")
_TRANSPORT_HEADERS = {
    "accept-encoding",
    "connection",
    "content-encoding",
    "content-length",
    "expect",
    "transfer-encoding",
    "upgrade",
}
_VARIABLE = re.compile(r"\$\{([A-Za-z_][A-Za-z0-9_]*)\}")


def build_endpoints(entries: Sequence[object] | str, key: str) -> tuple[Endpoint, ...]:
    """Convert the value of `rpc_urls`. A URL that is repeated with the same headers counts once."""
    endpoints: dict[object, Endpoint] = {}
    host_counts: Counter[str] = Counter()
    for index, entry in enumerate([entries] if isinstance(entries, str) else entries):
        entry_key = key if isinstance(entries, str) else f"{key}[{index}]"
        table = convert_table({"url": entry} if isinstance(entry, str) else entry, EndpointTable, entry_key)
        url = _expand_variables(table.url, entry_key).strip()
        headers = _build_headers(table.headers, f"{entry_key}.headers")
        if (url, headers) in endpoints:
            continue
        host = _get_host(url, entry_key)
        if urlsplit(url).username is not None and any(name.lower() == "authorization" for name, _ in headers):
            raise ConfigError(f"{entry_key}: both the URL's user name and headers set Authorization")
        host_counts[host] += 1
        label = host if host_counts[host] == 1 else f"{host}#{host_counts[host]}"
        endpoints[url, headers] = Endpoint(
            url,
            label,
            table.max_requests_per_second,
            table.account,
            headers or UNSET,
            block_check_calls_per_second=table.block_check_calls_per_second,
            history_start_block=table.history_start_block,
        )
    return tuple(endpoints.values())


def build_log_redactions(config: Config) -> dict[str, str]:
    """Map each URL and header value to its replacement in the log."""
    endpoints = [endpoint for chain in config.chains.values() for endpoint in chain.endpoints]
    redactions = {secret: "***" for endpoint in endpoints for secret in list_header_secrets(endpoint)}
    return redactions | {endpoint.url: endpoint.label for endpoint in endpoints}


def list_secrets(endpoint: Endpoint) -> list[str]:
    """Return the parts of the URL and of the headers that may be an API key, longest first."""
    url = urlsplit(endpoint.url)
    parts = {url.username or "", url.password or "", *url.path.split("/"), url.query}
    parts |= {
        *map(unquote, parts),
        *(value for _, value in parse_qsl(url.query)),
        *list_header_secrets(endpoint),
    }
    return sorted((part for part in parts if len(part) >= MIN_SECRET_LENGTH), key=len, reverse=True)


def list_header_secrets(endpoint: Endpoint) -> list[str]:
    """A provider may quote a value without its scheme, such as `Bearer`, or one cookie of several."""
    values = [value for _, value in endpoint.headers or ()]
    words = [word for value in values for word in re.split(r'[ ,;="]', value)[1:]]
    return [part for part in values + words if len(part) >= MIN_SECRET_LENGTH]


def _build_headers(table: dict[str, str], key: str) -> tuple[tuple[str, str], ...]:
    headers: dict[str, tuple[str, str]] = {}
    for name, template in table.items():
        if not _HEADER_NAME.fullmatch(name):
            raise ConfigError(f"{key}: a header name is empty or has a character that HTTP does not allow")
        if name.lower() in headers.keys() | _TRANSPORT_HEADERS:
            raise ConfigError(f"{key}.{name}: this header is repeated, or is one that chainfill sets")
        value = _expand_variables(template, f"{key}.{name}").strip()
        if not (value.isascii() and value.isprintable()):
            raise ConfigError(f"{key}.{name}: the value has a character that is not printable ASCII")
        headers[name.lower()] = name, value
    return tuple(sorted(headers.values()))


def _expand_variables(text: str, key: str) -> str:
    def read_variable(match: re.Match[str]) -> str:
        if value := os.environ.get(match[1], "").strip():
            return value
        raise ConfigError(f"{key}: the environment variable {match[1]} is not set, or is empty")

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
    try:
        URL(url)  # The transport's parser is stricter.
    except ValueError:
        raise ConfigError(
            f"{key}: the URL's login or host is invalid; percent-encode special characters"
        ) from None
    host = f"[{hostname}]" if ":" in hostname else hostname
    return host if port is None else f"{host}:{port}"
