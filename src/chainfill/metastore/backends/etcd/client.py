"""Calls to one etcd member at a time, through its gRPC API.

etcd's JSON gateway doesn't scale: it needs a TLS connection for each concurrent call, and relays those of all
clients over one connection with 250 streams, which their watches exhaust.
"""

import asyncio
import contextlib
import ssl
from collections import defaultdict
from collections.abc import AsyncGenerator

from grpclib.client import Stream
from grpclib.const import Cardinality, Status
from grpclib.exceptions import GRPCError

from chainfill.metastore.backends.etcd.channel import EtcdChannel, discard_exception
from chainfill.metastore.backends.etcd.messages import (
    AuthenticateRequest,
    Request,
    Response,
    WatchCreation,
    WatchRequest,
)
from chainfill.metastore.store import MetadataUnavailableError, TransactionRefusedError
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import EtcdLocation

MAX_LOGIN_COUNT = 3
_STALE_LOGIN_MESSAGES = (
    "auth: revision in header is old",  # A JWT from before a change to any user or role, in etcd 3.4.16.
    "etcdserver: revision of auth store is old",  # The same in later releases.
    "etcdserver: user name is empty",  # Authentication was enabled after the login.
    "etcdserver: authentication is not enabled",
)
"""Their status codes are shared with other errors. etcd has not applied the request."""
_SIZE_LIMIT_MESSAGES = (
    "etcdserver: request is too large",
    "etcdserver: too many operations in txn request",
    "grpc: received message larger than max",
)


class EtcdCallError(MetadataUnavailableError):
    """One member failed a call. `was_sent` is False if the request cannot have been applied."""

    def __init__(self, url: str, cause: object, was_sent: bool = True) -> None:
        super().__init__(f"etcd at {url}: {str(cause) or type(cause).__name__}")
        self.was_sent = was_sent


class _StaleLoginError(EtcdCallError):
    """The member does not accept the authentication token."""


def create_tls_context(location: EtcdLocation) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=location.ca_file)
        if location.certificate_file is not None:
            context.load_cert_chain(location.certificate_file, location.key_file)
    except OSError as error:
        paths = (location.ca_file, location.certificate_file, location.key_file)
        names = ", ".join(str(path) for path in paths if path is not None)
        raise ChainfillError(f"Cannot load the TLS files for etcd ({names}): {error}") from error
    context.set_alpn_protocols(["h2"])
    return context


class EtcdClient:
    """Wraps every exception of grpclib, which raises even `AttributeError` on a closing connection."""

    def __init__(self, location: EtcdLocation) -> None:
        self._location = location
        self._tls_context = create_tls_context(location)
        self._tokens: dict[str, str] = {}
        self._login_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._channels: dict[str, EtcdChannel] = {}

    def is_connected(self, url: str) -> bool:
        return url in self._channels and self._channels[url].is_connected

    async def call(self, url: str, request: Request[Response], timeout: float) -> Response:
        """Send `request` to the member at `url`. Raises `EtcdCallError`."""
        # grpclib cancels a task to deliver an error, and would swallow a simultaneous cancellation of ours.
        task, token = asyncio.create_task(self._send_authenticated(url, request)), self._tokens.get(url)
        task.add_done_callback(discard_exception)
        try:
            await asyncio.wait([task], timeout=timeout)
            if not task.done():
                # A simple token names a Raft index, and a member that was restored below it waits for it.
                if token and self._tokens.get(url) == token:
                    del self._tokens[url]
                raise EtcdCallError(url, f"no reply in {timeout:g} s")
            return task.result()
        finally:
            task.cancel()

    async def watch_key(
        self, url: str, key: bytes, start_revision: int
    ) -> AsyncGenerator[bytes | None, None]:
        """Yield the latest value of `key`, or None after a deletion. Ends only with `EtcdCallError`.

        It uses the authentication token of the last call to `url`.
        """
        request = WatchRequest(WatchCreation(key, start_revision))
        try:
            async with await self._open_stream(url, request, Cardinality.STREAM_STREAM) as stream:
                await stream.send_message(request)
                while (response := await stream.recv_message()) is not None and not response.is_canceled:
                    for event in response.events[-1:]:
                        yield None if event.is_deletion else event.item.value
                raise ConnectionError("the member ended the watch")
        except Exception as error:
            raise EtcdCallError(url, error) from error

    async def close(self) -> None:
        for channel in self._channels.values():
            channel.close()

    async def _send_authenticated(self, url: str, request: Request[Response]) -> Response:
        if self._location.username is None:
            return await self._send(url, request)
        # Users and roles are often changed in a series, each step of which invalidates a new token.
        for _ in range(MAX_LOGIN_COUNT):
            if url in self._tokens:
                with contextlib.suppress(_StaleLoginError):
                    return await self._send(url, request)
            await self._log_in(url)
        return await self._send(url, request)

    async def _log_in(self, url: str) -> None:
        """Concurrent callers share one login, since each costs the member a bcrypt hash."""
        stale_token = self._tokens.get(url)
        async with self._login_locks[url]:
            if self._tokens.get(url) == stale_token:
                credentials = AuthenticateRequest(self._location.username or "", self._location.password)
                try:
                    self._tokens[url] = (await self._send(url, credentials)).token
                except _StaleLoginError:
                    self._tokens[url] = ""  # Authentication is disabled.

    async def _send(self, url: str, request: Request[Response]) -> Response:
        stream = await self._open_stream(url, request, Cardinality.UNARY_UNARY)
        try:
            async with stream:
                await stream.send_message(request)
                response = await stream.recv_message()
        except GRPCError as error:
            if error.status == Status.UNAUTHENTICATED or error.message in _STALE_LOGIN_MESSAGES:
                raise _StaleLoginError(url, error.message, was_sent=False) from error
            if (error.message or "").startswith(_SIZE_LIMIT_MESSAGES):
                raise TransactionRefusedError(
                    f"etcd at {url} refuses the transaction: {error.message}"
                ) from error
            raise EtcdCallError(url, error.message or error.status.name) from error
        except Exception as error:
            raise EtcdCallError(url, error) from error
        if response is None:
            raise EtcdCallError(url, f"the reply to {request.method} has no message")
        return response

    async def _open_stream(
        self, url: str, request: Request[Response], cardinality: Cardinality
    ) -> Stream[Request[Response], Response]:
        try:
            if url not in self._channels:
                self._channels[url] = EtcdChannel(url, self._tls_context)
            await self._channels[url].connect()
        except ssl.SSLCertVerificationError as error:
            cause = f"{error}. Check the host name, and the secret or --etcd-ca-file"
            raise EtcdCallError(url, cause, was_sent=False) from error
        except (OSError, ValueError) as error:
            raise EtcdCallError(url, error, was_sent=False) from error
        token = None if isinstance(request, AuthenticateRequest) else self._tokens.get(url)
        return self._channels[url].request(
            f"/etcdserverpb.{request.method}",
            cardinality,
            type(request),
            request.get_response_type(),
            metadata={"token": token} if token else None,
        )
