"""The connections to one endpoint: direct or through a proxy, with or without TLS."""

import asyncio
import base64
import socket
import ssl
import time
from collections import deque
from functools import cache
from http import HTTPStatus

import aiohappyeyeballs
from yarl import URL

from chainfill.model.config.model import Endpoint
from chainfill.rpc.parser.responses import ReceiveBuffer
from chainfill.rpc.transport.connection import Connection
from chainfill.rpc.transport.proxy import get_proxy_url

CONNECT_TIMEOUT = 5.0
HAPPY_EYEBALLS_DELAY = 0.25
MAX_IDLE_SECONDS = 15.0
"""A firewall may drop an older connection without telling either end."""


class ConnectionPool:
    def __init__(self, endpoint: Endpoint, buffer: ReceiveBuffer) -> None:
        self._url = url = URL(endpoint.url)
        self._proxy_url = get_proxy_url(endpoint.url)
        self.buffer = buffer
        self._idle: deque[tuple[float, Connection]] = deque()
        headers = [
            ("Host", url.host_port_subcomponent or ""),
            ("Accept", "*/*"),
            ("Content-Type", "application/json"),
            ("User-Agent", "chainfill"),
            *_list_credentials("Authorization", url),
            *(endpoint.headers or ()),
        ]
        self._head = _format_head(f"POST {url.raw_path_qs}", headers)

    def format_request(self, body: bytes, encoding: str) -> bytes:
        return b"%bAccept-Encoding: %b\r\nContent-Length: %d\r\n\r\n%b" % (
            self._head,
            encoding.encode(),
            len(body),
            body,
        )

    async def acquire(self, timeout: float) -> Connection:
        """Raises `OSError`."""
        while self._idle and time.monotonic() - self._idle[0][0] > MAX_IDLE_SECONDS:
            self._idle.popleft()[1].abort()
        while self._idle:
            if (connection := self._idle.pop()[1]).is_reusable:
                return connection
        try:
            async with asyncio.timeout(min(timeout, CONNECT_TIMEOUT)):
                if self._proxy_url is None:
                    return await self._connect(self._url)
                return await self._open_tunnel(URL(self._proxy_url))
        except OSError:
            raise  # A failed certificate check is a `ValueError` too.
        except ValueError:
            raise ConnectionError(0, "the URL of the endpoint or of HTTPS_PROXY is invalid") from None

    def release(self, connection: Connection) -> None:
        if connection.is_reusable:
            connection.transport.resume_reading()
            self._idle.append((time.monotonic(), connection))
        else:
            connection.abort()

    def close(self) -> None:
        while self._idle:
            self._idle.pop()[1].abort()

    async def _connect(self, url: URL) -> Connection:
        loop = asyncio.get_running_loop()
        addresses = await loop.getaddrinfo(url.raw_host, url.port, type=socket.SOCK_STREAM)
        is_tls = url.scheme == "https"
        _, connection = await loop.create_connection(
            lambda: Connection(self.buffer),
            sock=await aiohappyeyeballs.start_connection(
                addresses, happy_eyeballs_delay=HAPPY_EYEBALLS_DELAY
            ),
            ssl=_get_tls_context() if is_tls else None,
            server_hostname=_get_server_name(url) if is_tls else None,
        )
        return connection

    async def _open_tunnel(self, proxy_url: URL) -> Connection:
        target = f"{self._url.host_subcomponent}:{self._url.port}"
        headers = [("Host", target), *_list_credentials("Proxy-Authorization", proxy_url)]
        connection, response = await self._connect(proxy_url), _TunnelResponse()
        try:
            connection.send_request(_format_head(f"CONNECT {target}", headers) + b"\r\n", response)
            if error := await response.errors.get():
                raise error
            transport = await asyncio.get_running_loop().start_tls(
                connection.transport,
                connection,
                _get_tls_context(),
                server_hostname=_get_server_name(self._url),
            )
            if transport is None:
                raise ConnectionError(0, "the proxy disconnected")
        except BaseException:
            connection.abort()
            raise
        connection.connection_made(transport)
        return connection


class _TunnelResponse:
    def __init__(self) -> None:
        self.errors: asyncio.Queue[Exception | None] = asyncio.Queue()

    def start_body(self, status: int, headers: dict[str, str]) -> bool:
        if status != HTTPStatus.OK:
            raise ConnectionError(0, f"the proxy returned HTTP {status}")
        return False

    def add_chunk(self, chunk: bytes) -> None:
        raise ConnectionError(0, "the proxy sent a body")

    def add_received(self, buffer: ReceiveBuffer, size: int) -> None:
        self.add_chunk(b"")

    def finish(self, error: Exception | None) -> None:
        self.errors.put_nowait(error)


@cache
def _get_tls_context() -> ssl.SSLContext:
    context = ssl.create_default_context()
    context.set_alpn_protocols(["http/1.1"])
    return context


def _get_server_name(url: URL) -> str:
    return (url.raw_host or "").rstrip(".")


def _list_credentials(header_name: str, url: URL) -> list[tuple[str, str]]:
    credentials = f"{url.user or ''}:{url.password or ''}"
    return (
        []
        if credentials == ":"
        else [(header_name, f"Basic {base64.b64encode(credentials.encode()).decode()}")]
    )


def _format_head(request_line: str, headers: list[tuple[str, str]]) -> bytes:
    """A later header replaces an earlier one of the same name."""
    lines = {name.lower(): f"{name}: {value}\r\n" for name, value in headers}
    return f"{request_line} HTTP/1.1\r\n{''.join(lines.values())}".encode()
