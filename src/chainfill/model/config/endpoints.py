"""Validates RPC URLs and their headers, and tells their secrets from what is safe to log."""

import base64
import os
import re
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from urllib.parse import parse_qsl, unquote, urlsplit

from msgspec import UNSET, UnsetType
from yarl import URL

from chainfill.model.config.errors import ConfigError
from chainfill.model.config.method_weights import build_weight_setting
from chainfill.model.config.model import Config, Endpoint
from chainfill.model.config.schema import EndpointTable, PortalTable, convert_table
from chainfill.runtime.redaction import MASK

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
_KEY_LIKE = re.compile(r"(?=.*[0-9]).{16}")
"""Another part of a path may be a word that the log needs, such as the name of a chain."""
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
        if url.lower().startswith(("ws:", "wss:")):
            raise ConfigError(
                f"{entry_key}: expected the provider's https:// URL; its WebSocket URL goes in websocket_url"
            )
        host = _validate_url(url, "http", headers, entry_key)
        websocket_url: str | UnsetType = UNSET
        if table.websocket_url is not UNSET:
            websocket_url = _expand_variables(table.websocket_url, f"{entry_key}.websocket_url").strip()
            _validate_url(websocket_url, "ws", headers, f"{entry_key}.websocket_url")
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
            websocket_url=websocket_url,
            method_weights=UNSET
            if table.method_weights is UNSET
            else build_weight_setting(table.method_weights, f"{entry_key}.method_weights"),
        )
    return tuple(endpoints.values())


def build_portal(entry: object, key: str) -> Endpoint:
    """Convert the value of `portal_url`."""
    table = convert_table({"url": entry} if isinstance(entry, str) else entry, PortalTable, key)
    url, headers = _expand_variables(table.url, key).strip(), _build_headers(table.headers, f"{key}.headers")
    host = _validate_url(url, "http", headers, key)
    if urlsplit(url).path.rstrip("/").endswith(("/stream", "/finalized-stream", "/datasets")):
        raise ConfigError(f"{key}: expected the URL of a dataset, which ends in /datasets/NAME")
    return Endpoint(url, host, headers=headers or UNSET)


def build_log_redactions(config: Config) -> dict[str, str]:
    """Map each URL, header value, login and key to its replacement in the log."""
    endpoints = [endpoint for chain in config.chains.values() for endpoint in chain.endpoints]
    endpoints += [chain.portal for chain in config.chains.values() if chain.portal]
    secrets = [secret for endpoint in endpoints for secret in list_header_secrets(endpoint)]
    secrets += (part for endpoint in endpoints for part in list_secrets(endpoint) if _KEY_LIKE.match(part))
    redactions = dict.fromkeys(secrets, MASK)
    return redactions | {url: endpoint.label for endpoint in endpoints for url in endpoint.list_urls()}


def list_secrets(endpoint: Endpoint) -> list[str]:
    """Return the parts of the URLs and of the headers that may be an API key, longest first."""
    parts = set(list_header_secrets(endpoint))
    for url in map(urlsplit, endpoint.list_urls()):
        url_parts = {url.username or "", url.password or "", *url.path.split("/"), url.query}
        parts |= {*url_parts, *map(unquote, url_parts), *(value for _, value in parse_qsl(url.query))}
    return sorted((part for part in parts if len(part) >= MIN_SECRET_LENGTH), key=len, reverse=True)


def list_header_secrets(endpoint: Endpoint) -> list[str]:
    """A provider may quote a value without its scheme, such as `Bearer`, or one cookie of several.

    The login of a URL is sent as a header too, and a provider may quote any login encoded or decoded.
    """
    values = [value for _, value in endpoint.headers or ()]
    logins = [
        f"{unquote(url.username)}:{unquote(url.password or '')}"
        for url in map(urlsplit, endpoint.list_urls())
        if url.username is not None
    ]
    for value in values:
        if value.lower().startswith("basic "):
            with suppress(ValueError):
                logins.append(base64.b64decode(value.split()[1]).decode())
    for login in logins:
        # HTTP clients differ in the character set of a login.
        contents = login.encode(), login.encode("latin-1", "ignore")
        values += [login.partition(":")[2], *(base64.b64encode(content).decode() for content in contents)]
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


def _validate_url(url: str, scheme: str, headers: tuple[tuple[str, str], ...], key: str) -> str:
    """Return the host and port of `url`, which must use `scheme` or its TLS variant."""
    try:
        parts = urlsplit(url)
        hostname, port = parts.hostname, parts.port
    except ValueError:
        raise ConfigError(f"{key}: the host or port of the URL is invalid") from None
    if parts.scheme not in (scheme, f"{scheme}s") or not hostname:
        raise ConfigError(f"{key}: expected a URL that starts with {scheme}:// or {scheme}s://, or ${{NAME}}")
    if parts.username is not None and any(name.lower() == "authorization" for name, _ in headers):
        raise ConfigError(f"{key}: both the URL's user name and headers set Authorization")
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
