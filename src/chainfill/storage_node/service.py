"""Serves one disk to the cluster. `storage.object_store.replicated.messages` lists the requests."""

import asyncio
import contextlib
import logging
import re
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.storage_nodes import (
    StorageNode,
    initialize_replication_factor,
    register_storage_node,
)
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.model.config.model import Config
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.heap import Heap
from chainfill.settings import ProcessSettings, ReplicatedLocation
from chainfill.storage.errors import MissingObjectError, ObjectStoreError
from chainfill.storage.object_store.local import read_aligned_blocks
from chainfill.storage.object_store.replicated.client import get_transfer_timeout, open_socket_address
from chainfill.storage.object_store.replicated.messages import MISSING_STATUS, Deletion, get_key_prefix
from chainfill.storage.object_store.replicated.shared_content import SharedContent
from chainfill.storage.object_store.replicated.store import ReplicatedStore
from chainfill.storage_node.copy_sender import CopySender
from chainfill.storage_node.disk import Disk, pull_blocks

logger = logging.getLogger(__name__)

REGISTRATION_INTERVAL_SECONDS = 2.0
REGISTRATION_RETRY_SECONDS = 0.1
BLOCK_BYTES = 2 << 20
"""Objects are received in blocks, so that memory does not grow with their size."""
MAX_MESSAGE_BYTES = 16 << 20

_KEY_PATTERN = re.compile(r"([\w-][\w.-]*/)*([\w-][\w.-]*)?")


def _check_key(key: str) -> str:
    if not _KEY_PATTERN.fullmatch(key):
        raise web.HTTPBadRequest(text=f"{key!r} is not a relative path")
    return key


async def _read_blob(request: web.Request) -> ObjectBlob:
    blob = msgspec.msgpack.decode(await request.read(), type=ObjectBlob)
    _check_key(blob.key)
    return blob


class StorageService:
    def __init__(self, disk: Disk, peers: ReplicatedStore, key_prefix: str) -> None:
        self._key_prefix = key_prefix
        self._disk = disk
        self._peers = peers
        self._sender = CopySender(disk.files)

    @contextlib.asynccontextmanager
    async def serve(self, settings: ProcessSettings, location: ReplicatedLocation) -> AsyncIterator[int]:
        """Yield the port."""
        application = web.Application(middlewares=[self._guard_request], client_max_size=MAX_MESSAGE_BYTES)
        application.add_routes(
            [
                web.get("/{disk_id}/status", self._send_status),
                web.get("/{disk_id}/inventory/{key:.*}", self._send_inventory),
                web.get("/{disk_id}/objects/{key:.+}", self._send_copy),
                web.put("/{disk_id}/objects/{key:.+}", self._receive_copy),
                web.post("/{disk_id}/objects/{key:.+}", self._read_shared_copy),
                web.post("/{disk_id}/verify", self._verify_copy),
                web.post("/{disk_id}/fetch", self._fetch_copy),
                web.post("/{disk_id}/delete", self._delete_copies),
            ]
        )
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1, read_bufsize=1 << 20)
        await runner.setup()
        try:
            context = settings.tls.create_server_context()
            await web.TCPSite(
                runner, settings.bind_host, settings.port, ssl_context=context, backlog=2048
            ).start()
            port = runner.addresses[0][1]
            if settings.node in location.socket_nodes:
                with open_socket_address(location, settings.node) as address:
                    await web.UnixSite(runner, address, backlog=2048).start()
            yield port
        finally:
            await runner.cleanup()

    @web.middleware
    async def _guard_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        disk_id = request.match_info.get("disk_id")
        try:
            if disk_id == str(self._disk.id):
                _check_key(request.match_info.get("key", ""))
                response = await handler(request)
                # Checked last, so that no write is acknowledged for a disk that was erased meanwhile.
                if self._disk.is_present():
                    return response
        except MissingObjectError:
            return web.Response(status=MISSING_STATUS)
        except ObjectStoreError as error:
            raise web.HTTPServiceUnavailable(text=error.reason) from None
        except OSError as error:
            raise web.HTTPServiceUnavailable(text=repr(error)) from None
        raise web.HTTPConflict(text=f"it no longer has disk {disk_id}")

    async def _send_status(self, request: web.Request) -> web.Response:
        return web.Response(body=msgspec.msgpack.encode(self._disk.get_status()))

    async def _send_inventory(self, request: web.Request) -> web.Response:
        inventory = await self._disk.take_inventory(request.match_info["key"])
        return web.Response(body=msgspec.msgpack.encode(inventory))

    async def _send_copy(self, request: web.Request) -> web.StreamResponse:
        key, start, stop = request.match_info["key"], int(request.query["start"]), int(request.query["stop"])
        if key in self._disk.corrupt_keys:
            raise MissingObjectError(key)
        return await self._sender.send_range(request, key, start, stop)

    async def _receive_copy(self, request: web.Request) -> web.Response:
        async def receive_block(remaining_size: int) -> bytes:
            async with asyncio.timeout(get_transfer_timeout(BLOCK_BYTES)):
                return await request.content.readexactly(min(remaining_size, BLOCK_BYTES))

        blob = ObjectBlob(
            request.match_info["key"], request.content_length or 0, int(request.query["checksum"])
        )
        await self._disk.store_copy(blob, pull_blocks(blob.size, receive_block, asyncio.get_running_loop()))
        return web.Response()

    async def _read_shared_copy(self, request: web.Request) -> web.Response:
        if request.secure:
            raise web.HTTPForbidden(text="memory is shared only through the Unix socket")
        blob = ObjectBlob(
            request.match_info["key"], int(request.query["size"]), int(request.query["checksum"])
        )
        shared = msgspec.msgpack.decode(await request.read(), type=SharedContent)
        try:
            file = shared.open_file()
        except OSError:
            raise MissingObjectError(blob.key) from None
        with file:
            await self._disk.store_copy(blob, read_aligned_blocks(file, blob.size))
        return web.Response()

    async def _verify_copy(self, request: web.Request) -> web.Response:
        await self._disk.verify_copy(await _read_blob(request))
        return web.Response()

    async def _fetch_copy(self, request: web.Request) -> web.Response:
        blob = await _read_blob(request)
        blocks = pull_blocks(
            blob.size, lambda _: self._peers.read_whole_blob(blob), asyncio.get_running_loop()
        )
        await self._disk.store_copy(blob, blocks)
        return web.Response()

    async def _delete_copies(self, request: web.Request) -> web.Response:
        deletion = msgspec.msgpack.decode(await request.read(), type=Deletion)
        if deletion.key_prefix != self._key_prefix:
            raise web.HTTPServiceUnavailable(
                text=f"it has --etcd-prefix {self._key_prefix}, not {deletion.key_prefix}"
            )
        await self._disk.delete_copies(Deletion(list(map(_check_key, deletion.keys)), deletion.version))
        return web.Response()


async def run_storage_node(settings: ProcessSettings, config: Config | None = None) -> None:
    """Serve until cancelled. The metadata store may be empty, since `chainfill restore` needs this node."""
    location = settings.objects
    assert isinstance(location, ReplicatedLocation) and location.local_directory is not None
    disk = Disk(location.local_directory, settings.node)
    async with (
        contextlib.aclosing(ReplicatedStore(location)) as peers,
        StorageService(disk, peers, get_key_prefix(location.metadata)).serve(settings, location) as port,
    ):
        node = StorageNode(
            settings.node,
            f"{settings.advertised_host}:{port}",
            disk.id,
            location.zone,
            has_garage_files=location.has_garage_files,
            lookup_port=settings.lookup_port,
            task_port=settings.task_port,
            core_count=settings.core_count,
        )
        is_registered, heap = False, Heap()
        while disk.is_present():
            heap.trim_if_large()
            with contextlib.suppress(MetadataUnavailableError):
                if node.name in location.addresses:
                    await initialize_replication_factor(peers.membership.store, location.replication_factor)
                await register_storage_node(peers.membership.store, node)
                if not is_registered:
                    logger.info("Storage on %s is ready, with disk %d", node.name, disk.id)
                is_registered = True
            await asyncio.sleep(
                REGISTRATION_INTERVAL_SECONDS if is_registered else REGISTRATION_RETRY_SECONDS
            )
    raise ChainfillError(f"{location.local_directory} no longer holds disk {disk.id}")
