"""Who may call the API, from which web origins, and how often."""

import asyncio
import contextlib
import functools
import ipaddress
import math
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from aiohttp import web

from chainfill.api.auth.keys import REFRESH_INTERVAL_SECONDS, REVISION_KEY, ApiKey, hash_token
from chainfill.api.auth.revocations import synchronize_revocations
from chainfill.api.responses import LARGE_RESPONSE_BYTES, RateLimitedError, UnauthorizedError
from chainfill.api.shared_memory import SharedTable
from chainfill.metastore.key_leases import READ_LEASE_SECONDS
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import ApiConfig
from chainfill.query.errors import QueryError, UnavailableError
from chainfill.runtime.boot_clock import read_boot_clock
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fairness.fair_queue import decrement_count
from chainfill.runtime.interruptions import Interruption
from chainfill.settings import ProcessSettings

BURST_SECONDS = 2.0
"""An idle key may spend this many seconds of its quota at once."""
KEY_SLOT_COUNT = 1 << 17
ADDRESS_SLOT_COUNT = 1 << 14
CLIENT_SLOT_COUNT = KEY_SLOT_COUNT + ADDRESS_SLOT_COUNT
MAX_STREAMS_PER_PROCESS = 20_000
MAX_ADDRESS_STREAM_SHARE = 0.9
"""With `public`, of the streams that the other clients leave. One address may be a proxy for all users."""
MAX_OPEN_REQUESTS_PER_CLIENT = 1024
"""On one process, without streams. A request that waits for its range takes CPU time at every commit."""
MAX_OPEN_REQUESTS_PER_PROCESS = 8192
"""A client gets one only while it has fewer than are left."""
MAX_UNSENT_BYTES_PER_CLIENT = 64 << 20
"""On one process, of large responses that the client has not read yet."""
MAX_UNSENT_BYTES_PER_PROCESS = 128 << 20
"""A response may take half of what is left, so the largest ones are refused first. One at a time may be
larger than half of the whole, and counts as that half."""
RENDERED_ROW_BYTES = 1024
"""A little more than a typical event's JSON."""
REFRESH_TIMEOUT_SECONDS = 5.0
"""A request waits this long for the keys, if their lease has expired."""
EXPIRED_LEASE_MESSAGE = "The server cannot read the API keys from the metadata store."


@dataclass(frozen=True)
class Client:
    name: str
    """The unit of fair queuing: a key, or without one a network address."""
    key: ApiKey | None = None

    @functools.cached_property
    def slot(self) -> int:
        """The index in the node's shared tables. Addresses may share one with each other, not with a key."""
        if self.key is None:
            return KEY_SLOT_COUNT + zlib.crc32(self.name.encode()) % ADDRESS_SLOT_COUNT
        return self.key.id % KEY_SLOT_COUNT


LOCAL_CLIENT = Client("local")
_get_address_client = functools.lru_cache(maxsize=4096)(Client)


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
        self.arrival_times = SharedTable(path, KEY_SLOT_COUNT)

    def _get_delay(self, key: ApiKey, now: float) -> float:
        """Return the seconds of quota that `key` would owe after one more request."""
        interval = 1 / key.requests_per_second
        delay = self.arrival_times.values[key.id % KEY_SLOT_COUNT] - now
        # A delay beyond the burst is from before the clock was set back.
        return interval + (delay if 0 < delay < max(BURST_SECONDS, interval) + 1 else 0.0)

    def find_error(self, key: ApiKey, now: float) -> RateLimitedError | None:
        rate = key.requests_per_second
        excess = self._get_delay(key, now) - max(BURST_SECONDS, 1 / rate)
        return (
            RateLimitedError(f"The key's quota is {rate:g} requests a second.", excess)
            if excess > 0
            else None
        )

    def charge(self, key: ApiKey, now: float) -> None:
        if (error := self.find_error(key, now)) is not None:
            raise error
        self.arrival_times.values[key.id % KEY_SLOT_COUNT] = now + self._get_delay(key, now)


class OpenRequest:
    """A request from its admission until its last byte is written, as a context manager.

    It applies the client's limits. The block is interrupted once the client loses its access.
    """

    __slots__ = ("_access", "_held_byte_count", "_interruption", "_is_stream", "client", "error")

    def __init__(self, access: "AccessControl", client: Client, is_stream: bool) -> None:
        self.client = client
        self.error: QueryError | None = None
        """The argument of `interrupt`."""
        self._access = access
        self._is_stream = is_stream
        self._held_byte_count = 0

    async def __aenter__(self) -> Self:
        access = self._access
        (access._add_stream if self._is_stream else access._add_request)(self.client)
        self._interruption = Interruption()
        access._open_requests.add(self)
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        access = self._access
        access._open_requests.discard(self)
        self.hold_response(0)
        if self._is_stream:
            access._remove_stream(self.client)
        else:
            decrement_count(access._request_counts, self.client.name)
            access._request_count -= 1
        if self._interruption.finish(error) and self.error is not None:
            raise self.error from None

    def hold_response(self, byte_count: int) -> None:
        """Set the size of what the request has rendered and not sent. One response may exceed the limit."""
        if not self._held_byte_count and byte_count <= LARGE_RESPONSE_BYTES:
            return
        access, name = self._access, self.client.name
        decrement_count(access._unsent_byte_counts, name, self._held_byte_count)
        access._unsent_byte_count -= min(self._held_byte_count, MAX_UNSENT_BYTES_PER_PROCESS // 2)
        self._held_byte_count = 0
        if byte_count > LARGE_RESPONSE_BYTES:
            access._check_unsent_bytes(name, byte_count)
            self._held_byte_count = byte_count
            access._unsent_byte_counts[name] += byte_count
            access._unsent_byte_count += min(byte_count, MAX_UNSENT_BYTES_PER_PROCESS // 2)

    def get_spare_bytes(self) -> int:
        """Return a size that the other clients' unread responses leave to `hold_response`. Never 0."""
        access = self._access
        own_count = access._unsent_byte_counts[self.client.name]
        free_count = MAX_UNSENT_BYTES_PER_PROCESS - access._unsent_byte_count
        return max((free_count - own_count) // 2, LARGE_RESPONSE_BYTES)

    def limit_row_count(self, row_count: int) -> int:
        """Return a page size that is likely to fit into `get_spare_bytes`."""
        return min(row_count, self.get_spare_bytes() // RENDERED_ROW_BYTES)

    def interrupt(self, error: QueryError) -> None:
        """Cancel the request's handler from another task, and raise `error` in its place."""
        if self.error is None:
            self.error = error
            self._interruption.request()


def _create_unread_error() -> UnavailableError:
    return UnavailableError(
        f"The client has its maximum of {MAX_UNSENT_BYTES_PER_CLIENT >> 20} MiB of unread responses."
    )


class AccessControl:
    def __init__(
        self,
        settings: ProcessSettings,
        config: ApiConfig,
        quota_path: Path,
        data_directory: Path | None = None,
    ) -> None:
        self._data_directory = data_directory
        self._config = config
        self._is_loopback = is_loopback(settings.bind_host)
        self._local_digest = hash_token(settings.local_api_key) if settings.local_api_key else None
        self.quotas = QuotaTable(quota_path)
        self._clients: dict[bytes, Client] = {}
        """Of the keys that are not revoked, by digest."""
        self.key_count = 0
        self.revision: bytes | None = None
        self._lease_end_time = -math.inf
        self._lease_extended = asyncio.Event()
        self._open_requests: set[OpenRequest] = set()
        self._stream_counts: Counter[str] = Counter()
        self._request_counts: Counter[str] = Counter()
        self._unsent_byte_counts: Counter[str] = Counter()
        self.stream_count = self._request_count = self._unsent_byte_count = 0

    @property
    def is_local_only(self) -> bool:
        """Without keys and without `public`, only the programs of this machine are served."""
        return self._is_loopback and not self.key_count and not self._config.public

    async def refresh_keys(self, store: MetadataStore) -> None:
        start_time = read_boot_clock()
        revision = await store.get(REVISION_KEY)
        if revision != self.revision:
            keys = await synchronize_revocations(store, self._data_directory)
            self._clients = {key.digest: Client(f"key {key.id}", key) for key in keys if not key.revoked}
            self.key_count = len(keys)
            self.revision = revision
            for request in self._open_requests:
                if self._has_lost_access(request.client):
                    request.interrupt(UnauthorizedError("The API key is revoked, or one is now required."))
        self.extend_lease(start_time + READ_LEASE_SECONDS)

    def extend_lease(self, end_time: float) -> None:
        self._lease_end_time = max(self._lease_end_time, end_time)
        self._lease_extended.set()
        self._lease_extended.clear()

    async def run(self, store: MetadataStore) -> None:
        """Follow the stored keys until cancelled. The last known ones apply until their lease ends."""
        while True:
            await asyncio.sleep(REFRESH_INTERVAL_SECONDS)
            try:
                await self.refresh_keys(store)
            except MetadataUnavailableError:
                if read_boot_clock() > self._lease_end_time:
                    for request in self._open_requests:
                        if self._depends_on_keys(request.client):
                            request.interrupt(UnavailableError(EXPIRED_LEASE_MESSAGE))

    def _depends_on_keys(self, client: Client) -> bool:
        return client.key is not None or not (self._config.public or client is LOCAL_CLIENT)

    def _has_lost_access(self, client: Client) -> bool:
        if client.key is not None:
            return client.key.digest not in self._clients
        return self._depends_on_keys(client) and not self.is_local_only

    def find_client(self, token: str) -> Client | None:
        digest = hash_token(token)
        return LOCAL_CLIENT if digest == self._local_digest else self._clients.get(digest)

    async def authenticate_with_lease(self, request: web.Request, query_token: str) -> Client:
        """`authenticate` by keys whose lease had not ended when the request arrived."""
        client, arrival_time = self.authenticate(request, query_token), read_boot_clock()
        if arrival_time <= self._lease_end_time or not self._depends_on_keys(client):
            return client
        try:
            async with asyncio.timeout(REFRESH_TIMEOUT_SECONDS):
                while arrival_time > self._lease_end_time:
                    await self._lease_extended.wait()
        except TimeoutError:
            raise UnavailableError(EXPIRED_LEASE_MESSAGE) from None
        return self.authenticate(request, query_token)

    def authenticate(self, request: web.Request, query_token: str = "") -> Client:
        """`query_token` is the key of a request that has no `Authorization` header."""
        scheme, _, token = request.headers.get("Authorization", f"Bearer {query_token}").partition(" ")
        if scheme.lower() == "bearer" and token.strip():
            if (client := self.find_client(token.strip())) is None:
                raise UnauthorizedError("The API key is unknown or revoked.")
            return client
        if self._config.public:
            return _get_address_client(request.remote or "")
        # The Host and Origin checks keep out web pages, also those whose DNS name resolves to loopback.
        if self.is_local_only and _is_loopback_url(f"//{request.host}"):
            origin = request.headers.get("Origin")
            if origin is None or self.allows_origin(origin):
                return _get_address_client(request.remote or "")
        raise UnauthorizedError(
            "Send an API key in the header 'Authorization: Bearer KEY'. The operator creates one with "
            "'chainfill keys create', or sets 'public = true' under [api] in the config."
        )

    def charge(self, client: Client) -> None:
        if client.key is not None:
            self.quotas.charge(client.key, time.time())

    def find_quota_error(self, client: Client) -> RateLimitedError | None:
        return None if client.key is None else self.quotas.find_error(client.key, time.time())

    def allows_origin(self, origin: str) -> bool:
        origins = self._config.cors_origins
        if origins is not None:
            return origin in origins or "*" in origins or (self.is_local_only and _is_loopback_url(origin))
        return not self.is_local_only or _is_loopback_url(origin)

    @contextlib.contextmanager
    def count_stream(self, client: Client) -> Iterator[None]:
        self._add_stream(client)
        try:
            yield
        finally:
            self._remove_stream(client)

    def open_request(self, client: Client, is_stream: bool) -> OpenRequest:
        return OpenRequest(self, client, is_stream)

    def _add_stream(self, client: Client) -> None:
        own_count = self._stream_counts[client.name]
        if client.key is not None and own_count >= client.key.max_streams:
            raise RateLimitedError(f"The key's quota is {client.key.max_streams} open streams.")
        if self.stream_count >= MAX_STREAMS_PER_PROCESS:
            raise UnavailableError(f"The server has its maximum of {MAX_STREAMS_PER_PROCESS} open streams.")
        max_count = MAX_ADDRESS_STREAM_SHARE * (MAX_STREAMS_PER_PROCESS - self.stream_count + own_count)
        if client.key is None and self._config.public and own_count >= max_count:
            raise UnavailableError(
                f"Without a key, this address has its maximum of {own_count} open streams."
            )
        self._stream_counts[client.name] += 1
        self.stream_count += 1

    def _remove_stream(self, client: Client) -> None:
        self.stream_count -= 1
        decrement_count(self._stream_counts, client.name)

    def _add_request(self, client: Client) -> None:
        name = client.name
        if (count := self._request_counts.get(name, 0)) >= MAX_OPEN_REQUESTS_PER_CLIENT:
            raise OverloadedError(
                f"The client has its maximum of {MAX_OPEN_REQUESTS_PER_CLIENT} open requests."
            )
        if count >= MAX_OPEN_REQUESTS_PER_PROCESS - self._request_count:
            raise OverloadedError(
                f"The server is near its maximum of {MAX_OPEN_REQUESTS_PER_PROCESS} open requests."
            )
        if self._unsent_byte_counts.get(name, 0) > MAX_UNSENT_BYTES_PER_CLIENT:
            raise _create_unread_error() from OverloadedError()
        self._request_counts[name] = count + 1
        self._request_count += 1

    def _check_unsent_bytes(self, name: str, byte_count: int) -> None:
        """A response of any size is admitted if the client has no other, and three quarters are left."""
        own_count, capacity = self._unsent_byte_counts[name], MAX_UNSENT_BYTES_PER_PROCESS
        if own_count and own_count + byte_count > MAX_UNSENT_BYTES_PER_CLIENT:
            raise _create_unread_error() from OverloadedError()
        if min(own_count + 2 * byte_count, capacity * 3 // 4) > capacity - self._unsent_byte_count:
            raise UnavailableError(
                f"The server is near its maximum of {capacity >> 20} MiB of unread responses, and this one "
                f"has {byte_count:,} bytes."
            ) from OverloadedError()
