"""Requests to single storage nodes, over the cluster's mutual TLS or, on this machine, a Unix socket."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import Any

import aiohttp
import msgspec
from aiohttp.connector import Connection

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.runtime.files import create_directory
from chainfill.settings import ReplicatedLocation
from chainfill.storage.errors import MissingObjectError, ObjectStoreError
from chainfill.storage.object_store.replicated.messages import (
    MISSING_STATUS,
    Deletion,
    Inventory,
    NodeStatus,
    get_key_prefix,
)
from chainfill.storage.object_store.replicated.shared_content import (
    MIN_SHARED_BYTES,
    MemoryFiles,
    SharedContent,
)

STATUS_TIMEOUT_SECONDS = 3.0
LATE_STATUS_SECONDS = 15.0
"""How long a status request may outlive the timeout of its caller."""
INVENTORY_TIMEOUT_SECONDS = 30.0
TRANSFER_TIMEOUT_SECONDS = 15.0
TRANSFER_TIMEOUT_BYTES_PER_SECOND = 500e3
MAX_TIMED_BYTES = 256 << 20
UPLOAD_CHUNK_BYTES = 1 << 19
"""The transport encrypts and buffers all that it is given at once."""
MIN_BULK_BYTES = 256 << 10
KEEPALIVE_SECONDS, BULK_KEEPALIVE_SECONDS = 60.0, 1.0
"""After a large transfer, a TLS connection keeps about 1 MB of buffers at each end until it is closed."""


async def _split_content(data: bytes) -> AsyncIterator[memoryview]:
    for offset in range(0, len(data), UPLOAD_CHUNK_BYTES):
        yield memoryview(data)[offset : offset + UPLOAD_CHUNK_BYTES]


def get_transfer_timeout(size: int) -> float:
    return TRANSFER_TIMEOUT_SECONDS + min(size, MAX_TIMED_BYTES) / TRANSFER_TIMEOUT_BYTES_PER_SECOND


def _create_timeout_error(node: StorageNode, key: str, timeout: float) -> ObjectStoreError:
    return ObjectStoreError(key, f"{node.name} did not answer within {timeout:.0f} s")


class _ShieldedConnector(aiohttp.TCPConnector):
    """Completes the TLS handshake of a cancelled request, and keeps the connection for the next one.

    Hedges cancel many requests, and uvloop logs an error if a connection closes as its handshake ends.
    """

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        attempt = asyncio.create_task(super().connect(*arguments, **options))
        try:
            return await asyncio.shield(attempt)
        except asyncio.CancelledError:
            attempt.add_done_callback(_release_connection)
            raise


def _release_connection(attempt: asyncio.Task[Connection]) -> None:
    if not attempt.cancelled() and attempt.exception() is None:
        attempt.result().release()


def _create_session(connector: aiohttp.BaseConnector) -> aiohttp.ClientSession:
    """Reading never pauses, since every body is read whole."""
    return aiohttp.ClientSession(
        connector=connector, cookie_jar=aiohttp.DummyCookieJar(), read_bufsize=MAX_TIMED_BYTES
    )


@contextlib.contextmanager
def open_socket_address(location: ReplicatedLocation, node_name: str) -> Iterator[str]:
    """Yield a path to the node's socket that fits the 107 bytes of a socket address."""
    assert location.socket_directory is not None
    create_directory(location.socket_directory)
    descriptor = os.open(location.socket_directory, os.O_RDONLY)
    try:
        yield f"/proc/self/fd/{descriptor}/storage{location.socket_nodes.index(node_name)}"
    finally:
        os.close(descriptor)


class StorageClient:
    """Raises `MissingObjectError` if the node has no intact copy, and `ObjectStoreError` otherwise."""

    def __init__(self, location: ReplicatedLocation) -> None:
        self._key_prefix = get_key_prefix(location.metadata)
        context = location.tls.create_client_context()
        self._session, self._bulk_session = (
            _create_session(_ShieldedConnector(ssl=context, limit=0, keepalive_timeout=seconds))
            for seconds in (KEEPALIVE_SECONDS, BULK_KEEPALIVE_SECONDS)
        )
        self._status_requests: set[asyncio.Task[bytes]] = set()
        self._descriptors = contextlib.ExitStack()
        self._memory_files = self._descriptors.enter_context(contextlib.closing(MemoryFiles()))
        self._local_sessions = {
            name: _create_session(
                aiohttp.UnixConnector(
                    self._descriptors.enter_context(open_socket_address(location, name)), limit=0
                )
            )
            for name in location.socket_nodes
        }

    async def close(self) -> None:
        with self._descriptors:
            for request in self._status_requests:
                request.cancel()
            for session in (self._session, self._bulk_session, *self._local_sessions.values()):
                await session.close()

    async def get_status(self, node: StorageNode, timeout: float = STATUS_TIMEOUT_SECONDS) -> NodeStatus:
        """The request goes on after a timeout or cancellation, which would close its connection."""
        request = asyncio.create_task(self._request(node, "GET", "status", "", timeout + LATE_STATUS_SECONDS))
        self._status_requests.add(request)
        request.add_done_callback(self._remove_status_request)
        await asyncio.wait([request], timeout=timeout)
        if not request.done() or request.cancelled():
            raise _create_timeout_error(node, "", timeout)
        return msgspec.msgpack.decode(request.result(), type=NodeStatus)

    def _remove_status_request(self, request: asyncio.Task[bytes]) -> None:
        self._status_requests.discard(request)
        if not request.cancelled():
            request.exception()  # Otherwise asyncio logs it if the caller has stopped waiting.

    async def get_inventory(self, node: StorageNode, prefix: str) -> Inventory:
        # A large inventory needs a long timeout, which a silent node must not use up.
        await self.get_status(node)
        body = await self._request(node, "GET", f"inventory/{prefix}", prefix, INVENTORY_TIMEOUT_SECONDS)
        return msgspec.msgpack.decode(body, type=Inventory)

    async def read_copy(self, node: StorageNode, key: str, start: int, stop: int) -> bytes:
        timeout, parameters = get_transfer_timeout(stop - start), {"start": start, "stop": stop}
        return await self._request(
            node, "GET", f"objects/{key}", key, timeout, stop - start, params=parameters
        )

    def share_content(
        self, nodes: Iterable[StorageNode], data: bytes
    ) -> contextlib.AbstractContextManager[SharedContent | None]:
        """Return a context for the last argument of `write_copy`."""
        is_shared = len(data) >= MIN_SHARED_BYTES and any(node.name in self._local_sessions for node in nodes)
        return self._memory_files.share_content(data) if is_shared else contextlib.nullcontext()

    async def write_copy(
        self, node: StorageNode, blob: ObjectBlob, data: bytes, shared: SharedContent | None = None
    ) -> None:
        target = f"objects/{blob.key}", blob.key, get_transfer_timeout(blob.size)
        if shared is not None and node.name in self._local_sessions:
            parameters, body = {"checksum": blob.checksum, "size": blob.size}, msgspec.msgpack.encode(shared)
            with contextlib.suppress(MissingObjectError):
                await self._request(node, "POST", *target, params=parameters, data=body)
                return
        await self._request(
            node,
            "PUT",
            *target,
            len(data),
            params={"checksum": blob.checksum},
            headers={"Content-Length": str(len(data))},
            data=_split_content(data),
        )

    async def verify_copy(self, node: StorageNode, blob: ObjectBlob) -> None:
        timeout = get_transfer_timeout(blob.size)
        await self._request(node, "POST", "verify", blob.key, timeout, data=msgspec.msgpack.encode(blob))

    async def fetch_copy(self, node: StorageNode, blob: ObjectBlob) -> None:
        """Have `node` copy the object from `blob.disk_ids`, unless its own copy is intact."""
        timeout = get_transfer_timeout(blob.size)
        await self._request(node, "POST", "fetch", blob.key, timeout, data=msgspec.msgpack.encode(blob))

    async def delete_copies(self, node: StorageNode, deletion: Deletion) -> None:
        body = msgspec.msgpack.encode(msgspec.structs.replace(deletion, key_prefix=self._key_prefix))
        await self._request(node, "POST", "delete", deletion.keys[0], INVENTORY_TIMEOUT_SECONDS, data=body)

    async def _request(
        self,
        node: StorageNode,
        method: str,
        path: str,
        key: str,
        timeout: float,
        body_size: int = 0,
        **options: Any,
    ) -> bytes:
        if not node.address:
            raise ObjectStoreError(key, f"{node.name} has not started since the restore")
        remote_session = self._bulk_session if body_size >= MIN_BULK_BYTES else self._session
        session = self._local_sessions.get(node.name, remote_session)
        url = f"{'https' if session is remote_session else 'http'}://{node.address}/{node.disk_id}/{path}"
        try:
            async with session.request(
                method,
                url,
                timeout=aiohttp.ClientTimeout(timeout, connect=TRANSFER_TIMEOUT_SECONDS),
                **options,
            ) as response:
                body = await response.read()
        except TimeoutError:
            raise _create_timeout_error(node, key, timeout) from None
        except (aiohttp.ClientError, OSError) as error:
            raise ObjectStoreError(key, f"cannot reach {node.name}: {error}") from None
        if response.status == MISSING_STATUS:
            raise MissingObjectError(key)
        if response.status != 200:
            raise ObjectStoreError(key, f"{node.name} failed: {body.decode(errors='replace')}")
        return body
