"""Calls to one etcd member at a time, through its JSON gateway."""

import ssl
from collections.abc import AsyncGenerator
from typing import Any

import aiohttp
import msgspec

from chainfill.errors import ChainfillError
from chainfill.metadata.store import MetadataUnavailableError
from chainfill.settings import EtcdLocation

GRPC_UNAUTHENTICATED = 16


class EtcdCallError(MetadataUnavailableError):
    """One member failed a call. `was_sent` is False if the request cannot have been applied."""

    def __init__(self, url: str, cause: object, was_sent: bool = True) -> None:
        super().__init__(f"etcd at {url}: {str(cause) or type(cause).__name__}")
        self.was_sent = was_sent


def create_tls_context(location: EtcdLocation) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=location.ca_file)
        if location.certificate_file is not None:
            context.load_cert_chain(location.certificate_file, location.key_file)
    except OSError as error:
        paths = (location.ca_file, location.certificate_file, location.key_file)
        names = ", ".join(str(path) for path in paths if path is not None)
        raise ChainfillError(f"Cannot load the TLS files for etcd ({names}): {error}") from error
    return context


class EtcdClient:
    """Requests and replies are etcd's protobuf messages as JSON: bytes in base64, 64-bit integers as text."""

    def __init__(self, location: EtcdLocation) -> None:
        self._location = location
        self._tokens: dict[str, str] = {}
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=create_tls_context(location), limit=0),
            timeout=aiohttp.ClientTimeout(),
        )

    async def call(self, url: str, method: str, request: object, timeout: float | None = None) -> Any:
        """Call `method`, such as `kv/range`, on the member at `url`. Raises `EtcdCallError`."""
        try:
            return await self._post(url, method, request, await self._get_headers(url), timeout)
        except _ExpiredTokenError:
            self._tokens.pop(url, None)
            return await self._post(url, method, request, await self._get_headers(url), timeout)

    async def stream(self, url: str, method: str, request: object) -> AsyncGenerator[Any, None]:
        """Yield the messages of a streaming call until the member ends it. Raises `EtcdCallError`."""
        headers = await self._get_headers(url)
        body = msgspec.json.encode(request)
        try:
            async with self._session.post(f"{url}/v3/{method}", data=body, headers=headers) as response:
                async for line in response.content:
                    message = msgspec.json.decode(line)
                    if "result" not in message:
                        raise EtcdCallError(url, message)
                    yield message["result"]
        except (aiohttp.ClientError, aiohttp.http.HttpProcessingError, OSError, ValueError) as error:
            raise EtcdCallError(url, error) from error

    async def close(self) -> None:
        await self._session.close()

    async def _get_headers(self, url: str) -> dict[str, str]:
        if self._location.username is None:
            return {}
        if url not in self._tokens:
            credentials = {"name": self._location.username, "password": self._location.password}
            self._tokens[url] = (await self._post(url, "auth/authenticate", credentials, {}, 5.0))["token"]
        return {"Authorization": self._tokens[url]}

    async def _post(
        self, url: str, method: str, request: object, headers: dict[str, str], timeout: float | None
    ) -> Any:
        try:
            async with self._session.post(
                f"{url}/v3/{method}",
                data=msgspec.json.encode(request),
                headers=headers,
                timeout=aiohttp.ClientTimeout(total=timeout),
            ) as response:
                body = await response.read()
        except aiohttp.ClientConnectorCertificateError as error:
            cause = f"{error.certificate_error}. Check the host name, and the secret or --etcd-ca-file"
            raise EtcdCallError(url, cause, was_sent=False) from error
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdCallError(url, error, not isinstance(error, aiohttp.ClientConnectorError)) from error
        try:
            reply = msgspec.json.decode(body)
        except msgspec.DecodeError as error:
            raise EtcdCallError(url, f"HTTP {response.status} {body[:200]!r}") from error
        if response.status == 200:
            return reply
        if reply.get("code") == GRPC_UNAUTHENTICATED:
            raise _ExpiredTokenError(url, reply.get("message"), was_sent=False)
        raise EtcdCallError(url, reply.get("message", reply))


class _ExpiredTokenError(EtcdCallError):
    """The member does not accept the authentication token."""
