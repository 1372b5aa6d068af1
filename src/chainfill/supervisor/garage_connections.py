"""Keeps a Garage process connected to exactly the nodes that answer.

Garage keeps calling a silent node for about 75 seconds, and each such call waits for the RPC timeout. It
then retries the node only every 30 seconds. See journal/garage-supervision.md.
"""

import asyncio
import contextlib
import logging
import socket

import aiohttp

from chainfill.supervisor.child_sockets import shut_down_connections
from chainfill.supervisor.garage_admin import GarageAdmin, GarageError
from chainfill.supervisor.topology import Peer, Service

logger = logging.getLogger(__name__)

CONNECTED_PROBE_INTERVAL_SECONDS = 1.0
DISCONNECTED_PROBE_INTERVAL_SECONDS = 0.25
MIN_PROBE_TIMEOUT_SECONDS = 1.0
PROBE_ATTEMPT_COUNT = 2
"""The first attempt also times out when this machine was the one that paused."""


class GarageConnections:
    def __init__(self, admin: GarageAdmin, pid: int, peers: dict[str, Peer], rpc_timeout: float) -> None:
        """`peers` has the other storage peers by node id."""
        self._admin = admin
        self._pid = pid
        self._peers = dict(peers)
        self._connected_ids: set[str] = set()
        self._probe_timeout = max(MIN_PROBE_TIMEOUT_SECONDS, rpc_timeout / 2 / PROBE_ATTEMPT_COUNT)

    def update(self, rpc_addresses: dict[str, str]) -> None:
        """Record the other nodes that Garage reports as connected, by node id. They include added nodes."""
        self._connected_ids = set(rpc_addresses)
        for node_id, address in rpc_addresses.items():
            host, _, port = address.rpartition(":")
            self._peers.setdefault(node_id, Peer(address, host, int(port) - Service.GARAGE_RPC))

    async def run(self) -> None:
        monitored_ids: set[str] = set()
        async with (
            aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(self._probe_timeout)
            ) as session,
            asyncio.TaskGroup() as group,
        ):
            while True:
                for node_id in self._peers.keys() - monitored_ids:
                    monitored_ids.add(node_id)
                    group.create_task(self._monitor_node(session, node_id))
                await asyncio.sleep(CONNECTED_PROBE_INTERVAL_SECONDS)

    async def _monitor_node(self, session: aiohttp.ClientSession, node_id: str) -> None:
        peer, is_in_outage = self._peers[node_id], False
        while True:
            is_connected = node_id in self._connected_ids
            await asyncio.sleep(
                CONNECTED_PROBE_INTERVAL_SECONDS if is_connected else DISCONNECTED_PROBE_INTERVAL_SECONDS
            )
            if await _probe_node(session, peer):
                is_in_outage = False
                if node_id not in self._connected_ids:
                    await self._connect_node(node_id)
            elif is_connected and not is_in_outage:
                # Only once for each outage, in case a firewall blocks the probes alone.
                is_in_outage = True
                await self._disconnect_node(peer)

    async def _connect_node(self, node_id: str) -> None:
        locator = f"{node_id}@{self._peers[node_id].get_address(Service.GARAGE_RPC)}"
        with contextlib.suppress(GarageError, OSError):
            if (await self._admin.call("ConnectClusterNodes", [locator]))[0]["success"]:
                self._connected_ids.add(node_id)

    async def _disconnect_node(self, peer: Peer) -> None:
        port = peer.get_port(Service.GARAGE_RPC)
        try:
            for *_, (host, *_) in await asyncio.get_running_loop().getaddrinfo(
                peer.host, port, type=socket.SOCK_STREAM
            ):
                await asyncio.to_thread(shut_down_connections, self._pid, (str(host), port))
        except OSError as error:
            logger.warning("Garage on %s does not answer and cannot be disconnected: %s", peer.name, error)
        else:
            logger.warning("Garage on %s does not answer and was disconnected", peer.name)


async def _probe_node(session: aiohttp.ClientSession, peer: Peer) -> bool:
    """Garage answers `OPTIONS /` without credentials, its database or another node."""
    for _ in range(PROBE_ATTEMPT_COUNT):
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with session.options(f"http://{peer.get_address(Service.GARAGE_S3)}/"):
                return True
    return False
