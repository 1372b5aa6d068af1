"""A cluster of `chainfill node` commands on loopback, with the means to fail them."""

import contextlib
import json
import os
import shutil
import signal
import socket
import time

import aiohttp
import msgspec

from chainfill.metastore.backends.etcd.client import EtcdClient, create_tls_context
from chainfill.metastore.backends.etcd.messages import DeleteRange, Operation, Put, TransactionRequest
from chainfill.settings import EtcdLocation
from chainfill.supervisor.binaries import find_program
from chainfill.supervisor.data_directory import read_store_locations
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.waiting import wait_until
from tests.harness.waiting import wait_until_async

SECRET = "a secret that only the tests use"
START_TIMEOUT = 300
"""Includes the first installation of etcd."""

STORE_ONLY_CONFIG = """
[chains.unused]
chain_id = 1
rpc_urls = ["http://127.0.0.1:{port}"]
[sources.Token]
events = ["Transfer(address indexed from, address indexed to, uint256 value)"]
chains.unused = {{ addresses = "*" }}
"""


async def call_gateway(location, method, request, timeout, headers=None):
    """Call the first member through etcd's JSON gateway, which is independent of `etcd_messages`."""
    context = create_tls_context(location)
    context.set_alpn_protocols(["http/1.1"])
    async with (
        aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(timeout), raise_for_status=True) as session,
        session.post(
            f"{location.urls[0]}/v3/{method}", data=msgspec.json.encode(request), ssl=context, headers=headers
        ) as response,
    ):
        return await response.json()


async def start_etcd_with_login(testbed, port, password, *options):
    """Start an etcd that is no chainfill node on `port` and the next, with the user root. Return its URL."""
    url = f"http://127.0.0.1:{port}"
    command = [await find_program("etcd"), f"--data-dir={testbed.directory / 'etcd'}", "--bcrypt-cost=4"]
    command += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
    command += [f"--listen-peer-urls=http://127.0.0.1:{port + 1}", *options]
    testbed.call_on_exit(BackgroundProcess(command, testbed.directory / "etcd.log").kill)
    wait_until(lambda: socket.create_connection(("127.0.0.1", port)).close() is None, "etcd")
    for method, request in {
        "user/add": {"name": "root", "password": password},
        "role/add": {"name": "root"},
        "user/grant": {"user": "root", "role": "root"},
        "enable": {},
    }.items():
        await call_gateway(EtcdLocation((url,)), f"auth/{method}", request, START_TIMEOUT)
    return url


async def write_value(client, url, key, value):
    """`value` None deletes `key`. Return the revision."""
    operation = Operation(delete_range=DeleteRange(key)) if value is None else Operation(put=Put(key, value))
    return (await client.call(url, TransactionRequest([], [operation]), timeout=60)).header.revision


async def assert_watch_delivers_changes(location):
    """Uses the client, because a store hides a failing watch by reading the key again."""
    client, url, key = EtcdClient(location), location.urls[0], b"watched"
    try:
        revision = await write_value(client, url, key, b"1")
        async with contextlib.aclosing(client.watch_key(url, key, revision)) as values:
            assert await anext(values) == b"1"
            for value in (b"", bytes(1 << 20), None):
                await write_value(client, url, key, value)
                assert await anext(values) == value
    finally:
        await client.close()


class Node:
    def __init__(self, cluster, name, port, arguments):
        self.name = name
        self.port = port
        self.directory = cluster.directory / name
        self.log_path = cluster.directory / f"{name}.log"
        self.command = [*CHAINFILL_COMMAND, "node", cluster.config_path, "--name", name, "--port", str(port)]
        self.command += ["--data-dir", self.directory, *arguments]
        self.environment = {"CHAINFILL_SECRET": SECRET}
        self.process = None
        self._log_offset = 0

    def start(self, *arguments):
        self._log_offset = self.log_path.stat().st_size if self.log_path.exists() else 0
        self.process = BackgroundProcess([*self.command, *arguments], self.log_path, self.environment)
        return self

    def kill(self):
        if self.process is not None:
            self.process.kill()

    def read_log(self):
        """The log since the last start."""
        return self.log_path.read_bytes()[self._log_offset :].decode()

    def wait_for_log(self, text, count=1):
        def has_text():
            self.process.check_running()
            return self.read_log().count(text) >= count

        wait_until(has_text, f"{text!r} in the log of {self.name}", START_TIMEOUT)

    def wait_for_voter(self, count=1):
        self.wait_for_log("is a voting member", count)

    def list_processes(self):
        return json.loads((self.directory / "processes.json").read_text())

    def get_pid(self, role):
        return next(entry["pid"] for entry in self.list_processes() if entry["role"] == role)

    def send_signal(self, role, signal_number):
        os.kill(self.get_pid(role), signal_number)

    def copy_disk(self, role):
        """Return a crash-consistent copy of a running server's directory."""
        copy = self.directory.with_name(f"{self.name}-{role}-copy")
        self.send_signal(role, signal.SIGSTOP)
        try:
            time.sleep(0.1)
            shutil.copytree(self.directory / role, copy, ignore=shutil.ignore_patterns("*.tmp"))
        finally:
            self.send_signal(role, signal.SIGCONT)
        return copy

    def replace_disk(self, role, copy):
        """`copy` None leaves an empty disk."""
        shutil.rmtree(self.directory / role)
        if copy is not None:
            copy.rename(self.directory / role)

    @property
    def stores(self):
        return read_store_locations(self.directory)

    async def call_etcd(self, method, request=None):
        """Call this node's own member. Return None if that fails."""
        try:
            return await call_gateway(self.stores.metadata, method, request or {}, timeout=2)
        except (aiohttp.ClientError, OSError):
            return None


class NodeCluster:
    def __init__(self, testbed, peer_count=3, roles="metadata", config_path=None):
        """`roles` are those of the peers. Without the storage role the object store is never contacted."""
        self.directory = testbed.directory
        self._testbed = testbed
        ports = PortRange()
        testbed.call_on_exit(ports.release)
        self.first_port = ports.first_port
        self.unused_port = self.first_port + 199
        self.config_path = config_path or testbed.write_config(
            STORE_ONLY_CONFIG.format(port=self.unused_port)
        )
        peers = ",".join(f"n{index}=localhost:{self.first_port + index}" for index in range(peer_count))
        self.arguments = ["--peers", peers]
        if "storage" not in roles:
            self.arguments += ["--s3-bucket=unused", f"--s3-endpoint=http://127.0.0.1:{self.unused_port}"]
        self.nodes = []
        self.peers = [self.add_node(roles) for _ in range(peer_count)]

    def add_node(self, roles, *arguments):
        index = len(self.nodes)
        arguments = [*self.arguments, "--roles", roles, "--workers", "1", *arguments]
        self.nodes.append(Node(self, f"n{index}", self.first_port + index, arguments))
        self._testbed.call_on_exit(self.nodes[-1].kill)
        return self.nodes[-1]

    def start(self):
        for node in self.peers:
            node.start()
        for node in self.peers:
            node.wait_for_voter()
        return self

    def kill(self):
        for node in self.nodes:
            node.kill()

    async def find_raft_leader(self):
        async def get_leader():
            for node in self.peers:
                status = await node.call_etcd("maintenance/status")
                if status and status.get("leader") == status["header"]["member_id"]:
                    return node
            return None

        return await wait_until_async(get_leader, "a Raft leader")
