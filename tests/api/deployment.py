"""API servers on real stores and sockets, in the test's event loop."""

import asyncio
import contextlib
import json
import socket
from dataclasses import dataclass

import aiohttp
import psutil

from chainfill.api.server import run_api
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.replica import ChainReplica
from chainfill.runtime.tls import ClusterTls
from chainfill.settings import DirectoryLocation, ProcessSettings, SqliteLocation
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store
from chainfill.supervisor.config_publishing import StartingNode, publish_file
from chainfill.supervisor.credentials import derive_config_key
from tests.api.scripted_leader import ScriptedLeader, build_config
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import SECRET

CONFIG_KEY = derive_config_key(SECRET)
LOCAL_API_KEY = "local-api-key"


def find_bulk_service():
    """Return the one that is running, or None."""
    services = []
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.NoSuchProcess):
            services += [child] if "chainfill.query.bulk" in child.cmdline() else []
    assert len(services) <= 1
    return next(iter(services), None)


def list_confined_processes():
    """Return the engines and fragment processes, which are the bulk service's grandchildren."""
    if (service := find_bulk_service()) is None:
        return []
    return list(set(service.children(recursive=True)) - set(service.children()))


@dataclass
class Message:
    name: str
    id: str
    data: dict


class Subscriber:
    def __init__(self, response):
        self.response = response
        self.messages = []
        self.events = []
        """What a client that applies the rollbacks holds."""

    async def read_message(self):
        text = (await self.response.content.readuntil(b"\n\n")).decode()
        fields = dict(line.split(": ", 1) for line in text.strip().split("\n"))
        message = Message(fields["event"], fields["id"], json.loads(fields["data"]))
        self.messages.append(message)
        if message.name == "events":
            self.events += message.data["events"]
        elif message.name == "rollback":
            self.events = [e for e in self.events if e["block_number"] <= message.data["ancestor_block"]]
        return message

    async def read_until(self, name, **fields):
        async with asyncio.timeout(30):
            while True:
                message = await self.read_message()
                if message.name == name and fields.items() <= message.data.items():
                    return message


class Server:
    def __init__(self, session, port):
        self.session = session
        self.url = f"http://127.0.0.1:{port}"
        self.chain_url = f"{self.url}/v1/chains/test"

    def request(self, path, method="GET", headers=None, body=None, **parameters):
        """`path` is relative to the chain unless it starts with a slash."""
        url = self.url + path if path.startswith("/") else f"{self.chain_url}/{path}".rstrip("/")
        parameters = {name: value for name, value in parameters.items() if value is not None}
        return self.session.request(method, url, params=parameters, headers=headers, json=body)

    async def get(self, path, expected_status=200, **parameters):
        async with self.request(path, **parameters) as response:
            assert response.status == expected_status, await response.text()
            return await response.json()

    async def get_error(self, path, expected_status, **parameters):
        return (await self.get(path, expected_status, **parameters))["error"]

    async def list_items(self, path, **parameters):
        items = []
        while True:
            page = await self.get(path, **parameters)
            items += page[path]
            parameters["cursor"] = page["next_cursor"]
            if page["next_cursor"] is None:
                return items

    async def wait_for_status(self, **fields):
        async def get_matching_status():
            status = await self.get("")
            return status if fields.items() <= status.items() else None

        return await wait_until_async(get_matching_status, timeout=30)

    async def subscribe(self, **parameters):
        response = await self.request("stream", **parameters)
        assert response.status == 200, await response.text()
        return Subscriber(response)

    async def is_listening(self):
        with contextlib.suppress(aiohttp.ClientConnectionError):
            return bool(await self.get("/healthz"))
        return False


def record_replica_logs(monkeypatch):
    """Return a set that gains the direct, the batched and the paced log of each replica that synchronizes."""
    logs, synchronize = set(), ChainReplica.synchronize

    async def record_and_synchronize(replica, *arguments, **options):
        logs.update([replica.log, replica._batched_log, replica._paced_log])
        await synchronize(replica, *arguments, **options)

    monkeypatch.setattr(ChainReplica, "synchronize", record_and_synchronize)
    return logs


class Deployment:
    def __init__(self, directory):
        self.directory = directory
        self.metadata = SqliteLocation(directory / "metadata.db")
        self.objects = DirectoryLocation(directory / "objects")
        self._stack = contextlib.AsyncExitStack()
        self._server_count = 0

    async def __aenter__(self):
        self.store = await open_metadata_store(self.metadata)
        self._stack.push_async_callback(self.store.close)
        blobs = BlobStore(open_object_store(self.objects), self.directory / "leader-cache", 1 << 26)
        self.leader = ScriptedLeader(self.store, blobs, build_config())
        await self.leader.start()
        self._stack.push_async_callback(self.leader.stop)
        self._session = await self._stack.enter_async_context(
            aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), read_bufsize=1 << 20)
        )
        return self

    async def __aexit__(self, *_):
        await self._stack.aclose()

    async def start_server(self, config=None, bind_host="127.0.0.1", api_process_count=1):
        self._server_count += 1
        # A bound socket that does not listen reserves the port, and the server can share it.
        reservation = self._stack.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        # Before the bind, this option would let the kernel choose a port that another server shares.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        settings = ProcessSettings(
            node="node0",
            name=f"node0/api{self._server_count}",
            metadata=self.metadata,
            objects=self.objects,
            replication_factor=1,
            local_api_key=LOCAL_API_KEY,
            cache_directory=self.directory / "cache",
            scratch_directory=self.directory / f"scratch{self._server_count}",
            tls=ClusterTls(self.directory),
            bind_host=bind_host,
            port=reservation.getsockname()[1],
            api_process_count=api_process_count,
        )
        settings.scratch_directory.mkdir()
        config = config or build_config()
        await publish_file(self.store, StartingNode([settings.node], SECRET, config.chains, 0.0))
        task = asyncio.create_task(run_api(settings, config))

        async def stop_server():
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

        async def has_started():
            return task.done() or await server.is_listening()

        self._stack.push_async_callback(stop_server)
        server = Server(self._session, settings.port)
        await wait_until_async(has_started, timeout=300)
        return task.result() if task.done() else server
