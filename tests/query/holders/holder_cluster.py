"""Storage nodes with their lookup and task services, and a client that holds no segment."""

import asyncio
import contextlib
import socket
from dataclasses import replace

import msgspec

from chainfill.query.bulk.reader import TaskRunner
from chainfill.query.holders.directory import HolderDirectory
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.holders.shard_placement import list_shard_holders
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.scan.scanner import Scanner
from chainfill.query.shard_index.builder import NodeIndexes
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.reader import SegmentReader
from chainfill.storage_node.lookup_service import LookupService
from tests.query.stored_chain import StoredChain, build_shard_index
from tests.storage.storage_nodes import StorageCluster


class ScanServer(LookupService):
    """One node's services. While `is_running` is clear, they accept requests and answer none."""

    def __init__(self, settings, objects):
        super().__init__(settings, objects)
        self.objects = objects
        self.replies, self.task_count = [], 0
        self.is_running = asyncio.Event()
        self.is_running.set()
        self.stack = contextlib.AsyncExitStack()
        self.stack.push_async_callback(objects.aclose)
        self._runner = TaskRunner(settings, objects, settings.tls.create_server_context())
        self.stack.callback(self._runner.scanner.close)

    async def start(self):
        listener = self.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.setblocking(False)
        task = asyncio.create_task(self._accept_tasks(listener))
        self.stack.push_async_callback(asyncio.wait, [task])
        self.stack.callback(task.cancel)
        lookup_port = await self.stack.enter_async_context(self.serve())
        return {"lookup_port": lookup_port, "task_port": listener.getsockname()[1]}

    def answer_at_once(self, request):
        if self.is_running.is_set() and (reply := super().answer_at_once(request)):
            self.replies.append(reply)
            return reply
        return None

    async def answer_request(self, request):
        await self.is_running.wait()
        self.replies.append(reply := await super().answer_request(request))
        return reply

    async def _accept_tasks(self, listener):
        while True:
            client, _ = await asyncio.get_running_loop().sock_accept(listener)
            with client:
                await self.is_running.wait()
                self.task_count += 1
                await self._runner.answer_connection(client.dup())


class HolderCluster(StorageCluster):
    def __init__(self, directory):
        super().__init__(directory)
        self.servers = {}
        self.holders = HolderDirectory(self.settings, self.objects)
        self.blobs = BlobStore(self.objects, directory / "cache", 1 << 30)
        self.scanner = Scanner(self.blobs, self.holders)
        self.readers = ReaderClient(self._connect_local_reader, 1, self.holders)
        self._local_runner = TaskRunner(self.settings, self.objects, None)
        self._loop = asyncio.get_running_loop()

    async def aclose(self):
        self.scanner.close()
        self._local_runner.scanner.close()
        for server in self.servers.values():
            await server.stack.aclose()
        await super().aclose()

    async def start_holders(self, names):
        await self.start_nodes(names)
        nodes = []
        for name in names:
            location = replace(self.location, local_node=name, local_directory=self.directory / name)
            cache_directory = self.directory / f"{name}-cache"
            settings = replace(self.settings, node=name, objects=location, cache_directory=cache_directory)
            self.servers[name] = ScanServer(settings, open_object_store(location))
            nodes.append(
                msgspec.structs.replace(await self.get_node(name), **await self.servers[name].start())
            )
        self.holders.set_nodes(nodes)

    async def build_shard_indexes(self, chain):
        """Return the builder of each node, by name."""
        shard_holders, builders = list_shard_holders(self.holders.nodes), {}
        for name, server in self.servers.items():
            blobs = BlobStore(server.objects, self.directory / f"{name}-cache", 1 << 30)
            client = LookupClient(SegmentReader(blobs), self.holders)
            node = NodeIndexes(client, name, bytes(name in names for names in shard_holders))
            builders[name] = await build_shard_index(node, chain.snapshot)
            client.close()
            server.indexes.refresh()
        for server in self.servers.values():
            server.replies.clear()
        return builders

    def create_chain(self, definition, last_block):
        chain = StoredChain(self.directory, definition, last_block)
        chain.objects, chain.blobs, chain.scanner = self.objects, self.blobs, self.scanner
        return chain

    def has_downloads(self):
        return any((self.directory / "cache" / "objects").glob("*"))

    def _connect_local_reader(self, *_):
        client, server = socket.socketpair()
        asyncio.run_coroutine_threadsafe(self._local_runner.answer_connection(server), self._loop)
        return client
