"""Who may call the API, from which web origins, and how often."""

import asyncio
import contextlib
import functools
import ipaddress
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from aiohttp import web

from chainfill.api.auth.keys import REFRESH_INTERVAL_SECONDS, REVISION_KEY, ApiKey, hash_token, list_keys
from chainfill.api.responses import RateLimitedError, UnauthorizedError
from chainfill.api.shared_memory import map_shared_file
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import ApiConfig
from chainfill.query.errors import UnavailableError
from chainfill.runtime.fairness.fair_queue import decrement_count
from chainfill.settings import ProcessSettings

BURST_SECONDS = 2.0
"""An idle key may spend this many seconds of its quota at once."""
QUOTA_SLOT_COUNT = 1 << 17
MAX_STREAMS_PER_PROCESS = 20_000
MAX_OPEN_REQUESTS_PER_CLIENT = 1024
"""On one process, without streams. A request that waits for its range takes CPU time at every commit."""


@dataclass(frozen=True)
class Client:
    name: str
    """The unit of fair queuing: a key, or without one a network address."""
    key: ApiKey | None = None


def is_loopback(host: str | None) -> bool:
    try:
        return ipaddress.ip_address(host or "").is_loopback
    except ValueError:
        return host is not None and f".{host}".endswith(".localhost")


@functools.lru_cache(maxsize=64)
def _is_loopback_url(url: str) -> bool:
    try:
        return is_loopback(urlsplit(url).hostname)
    except ValueError:
        return False


class QuotaTable:
    """A rate limiter (GCRA) in a file that all API processes of a node map.

    Updates take no lock. A lost one admits one request too many.
    """

    def __init__(self, path: Path) -> None:
        self._arrival_times = map_shared_file(path, 8 * QUOTA_SLOT_COUNT).cast("d")

    def charge(self, key: ApiKey, now: float) -> None:
        slot, interval = key.id % QUOTA_SLOT_COUNT, 1 / key.requests_per_second
        burst = max(BURST_SECONDS, interval)
        theoretical_arrival_time = self._arrival_times[slot]
        # A time beyond the burst is from before the clock was set back.
        delay = (
            max(theoretical_arrival_time - now, 0.0) if theoretical_arrival_time < now + burst + 1 else 0.0
        )
        if delay + interval > burst:
            raise RateLimitedError(
                f"The key's quota is {key.requests_per_second:g} requests a second.", delay + interval - burst
            )
        self._arrival_times[slot] = now + delay + interval


class AccessControl:
    def __init__(self, settings: ProcessSettings, config: ApiConfig, quota_path: Path) -> None:
        self._config = config
        self._is_loopback = is_loopback(settings.bind_host)
        self._local_digest = hash_token(settings.local_api_key) if settings.local_api_key else None
        self._quotas = QuotaTable(quota_path)
        self._keys: dict[bytes, ApiKey] = {}
        self._revision: bytes | None = None
        self._stream_counts: Counter[str] = Counter()
        self._request_counts: Counter[str] = Counter()
        self.stream_count = 0

    @property
    def is_local_only(self) -> bool:
        """Without keys and without `public`, only the programs of this machine are served."""
        return self._is_loopback and not self._keys and not self._config.public

    async def refresh_keys(self, store: MetadataStore) -> None:
        revision = await store.get(REVISION_KEY)
        if revision != self._revision:
            self._keys = {key.digest: key for key in await list_keys(store)}
            self._revision = revision

    async def run(self, store: MetadataStore) -> None:
        """Follow the stored keys until cancelled. The last known ones apply while the store is down."""
        while True:
            await asyncio.sleep(REFRESH_INTERVAL_SECONDS)
            with contextlib.suppress(MetadataUnavailableError):
                await self.refresh_keys(store)

    def authenticate(self, request: web.Request, query_token: str = "") -> Client:
        """`query_token` is the key of a request that has no `Authorization` header."""
        scheme, _, token = request.headers.get("Authorization", f"Bearer {query_token}").partition(" ")
        digest = hash_token(token.strip()) if scheme.lower() == "bearer" and token.strip() else None
        if digest is not None:
            if digest == self._local_digest:
                return Client("local")
            key = self._keys.get(digest)
            if key is None or key.revoked:
                raise UnauthorizedError("The API key is unknown or revoked.")
            return Client(f"key {key.id}", key)
        if self._config.public:
            return Client(request.remote or "")
        # The Host and Origin checks keep out web pages, also those whose DNS name resolves to loopback.
        if self.is_local_only and _is_loopback_url(f"//{request.host}"):
            origin = request.headers.get("Origin")
            if origin is None or self.allows_origin(origin):
                return Client(request.remote or "")
        raise UnauthorizedError(
            "Send an API key in the header 'Authorization: Bearer KEY'. The operator creates one with "
            "'chainfill keys create', or sets 'public = true' under [api] in the config."
        )

    def charge(self, client: Client) -> None:
        if client.key is not None:
            self._quotas.charge(client.key, time.time())

    def is_revoked(self, client: Client) -> bool:
        if client.key is None:
            return False
        key = self._keys.get(client.key.digest)
        return key is None or key.revoked

    def allows_origin(self, origin: str) -> bool:
        origins = self._config.cors_origins
        if origins is not None:
            return origin in origins or "*" in origins or (self.is_local_only and _is_loopback_url(origin))
        return not self.is_local_only or _is_loopback_url(origin)

    @contextlib.contextmanager
    def open_stream(self, client: Client) -> Iterator[None]:
        if client.key is not None and self._stream_counts[client.name] >= client.key.max_streams:
            raise RateLimitedError(f"The key's quota is {client.key.max_streams} open streams.")
        if self.stream_count >= MAX_STREAMS_PER_PROCESS:
            raise UnavailableError(f"The server has its maximum of {MAX_STREAMS_PER_PROCESS} open streams.")
        self._stream_counts[client.name] += 1
        self.stream_count += 1
        try:
            yield
        finally:
            self.stream_count -= 1
            decrement_count(self._stream_counts, client.name)

    @contextlib.contextmanager
    def open_request(self, client: Client) -> Iterator[None]:
        name = client.name
        if self._request_counts[name] - self._stream_counts[name] >= MAX_OPEN_REQUESTS_PER_CLIENT:
            raise UnavailableError(
                f"The client has its maximum of {MAX_OPEN_REQUESTS_PER_CLIENT} open requests."
            )
        self._request_counts[name] += 1
        try:
            yield
        finally:
            decrement_count(self._request_counts, name)
