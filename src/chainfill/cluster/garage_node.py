"""Starts and maintains one node of the bundled Garage.

A node's key is derived from the secret and its name. One that returns with an empty disk is therefore the
same node to the others, and Garage's own repair refills it with no change of layout.
"""

import asyncio
import contextlib
import json
import logging
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from chainfill.cluster.certificates import derive_signing_key
from chainfill.cluster.credentials import derive_key, derive_s3_credentials
from chainfill.cluster.files import create_directory, sync_path, write_file
from chainfill.cluster.peer_reports import PeerReports, describe_failures
from chainfill.cluster.processes import Process, ProcessSpec, rotate_log, start_server
from chainfill.cluster.topology import LOOPBACK_HOST, NodePlan, Peer, Role, Service
from chainfill.cluster.waiting import Waiter
from chainfill.errors import ChainfillError
from chainfill.settings import S3Location

logger = logging.getLogger(__name__)

CALL_TIMEOUT_SECONDS = 10.0
MAINTENANCE_INTERVAL_SECONDS = 2.0
MAX_FAILED_START_COUNT = 4
NODE_CAPACITY = 10**12
"""Garage uses capacities only as weights, so all nodes get the same share."""


class GarageError(ChainfillError):
    """Garage failed an admin call, or is not in the state that the next step needs."""


class GarageReport(msgspec.Struct, frozen=True):
    layout_version: int
    has_bucket: bool


class GarageNode:
    def __init__(
        self, plan: NodePlan, program: Path, session: aiohttp.ClientSession, reports: PeerReports
    ) -> None:
        assert isinstance(plan.stores.objects, S3Location)
        self._plan = plan
        self._location = plan.stores.objects
        self._program = program
        self._session = session
        self._reports = reports
        self._directory = plan.directory / "storage"
        self._metadata_directory = self._directory / "meta"
        self._log_path = plan.directory / "logs" / "garage.log"
        self._admin_address = f"{LOOPBACK_HOST}:{plan.peer.get_port(Service.GARAGE_ADMIN)}"
        self._admin_token = derive_key(plan.secret, "garage admin token").hex()
        self._others = [peer for peer in plan.storage_peers if peer.name != plan.name]
        self._is_layout_writer = plan.name == plan.storage_peers[0].name
        """Garage cannot merge two layouts with one version number, so only one node changes the layout."""
        self._unassigned_ids: set[str] = set()
        self._compared_ids: set[str] = set()
        self._failed_start_count = 0
        self.is_ready = asyncio.Event()
        """Set once this node has served the bucket."""
        self.spec = ProcessSpec(
            f"{plan.name}/storage", Role.STORAGE, plan.name, self._directory,
            self._start, self._monitor, self._log_path,
        )  # fmt: skip
        reports.reporters[Role.STORAGE] = self._get_report

    async def _start(self) -> Process:
        create_directory(self._directory)
        create_directory(self._directory / "data")
        key = derive_signing_key(self._plan.secret, f"garage node {self._plan.name}")
        public_key = key.public_key().public_bytes_raw()
        write_file(self._metadata_directory / "node_key", key.private_bytes_raw() + public_key)
        write_file(self._metadata_directory / "node_key.pub", public_key)
        # Garage does not fsync its small files, and refuses to start on one that a power loss left empty.
        # It regenerates all of them, except for the layout, which it gets from its peers.
        for path in self._list_small_files():
            if path.stat().st_size == 0 or path.name in ("data_layout", "peer_list"):
                path.unlink()
        if self._failed_start_count >= MAX_FAILED_START_COUNT:
            await self._set_database_aside()
        config_path = self._plan.runtime_directory / "garage.toml"
        write_file(config_path, self._render_config().encode())
        environment = {"RUST_LOG": "warn", "NO_COLOR": "1"}
        command: list[str | Path] = [self._program, "--config", config_path, "server"]
        process = await start_server(command, environment, self._log_path, self._plan.runtime_directory)
        self._failed_start_count += 1
        return process

    async def _set_database_aside(self) -> None:
        """Start over from the replicas after repeated failures, provided that all other peers have theirs."""
        reports, failures = await self._reports.collect(Role.STORAGE, self._others, GarageReport)
        is_replicated = self._plan.stores.replication_factor >= 3
        if is_replicated and not failures and all(report.has_bucket for report in reports.values()):
            damaged_directory = self._directory / "meta.damaged"
            if not damaged_directory.exists():
                logger.error(
                    "Garage on %s does not start; moved its database to %s",
                    self._plan.name,
                    damaged_directory,
                )
                self._metadata_directory.rename(damaged_directory)
                self._failed_start_count = 0
                raise GarageError("its database is rebuilt from the other nodes")

    def _render_config(self) -> str:
        plan = self._plan
        sections: dict[str, dict[str, object]] = {
            "": {
                "metadata_dir": str(self._metadata_directory),
                "data_dir": str(self._directory / "data"),
                "replication_factor": plan.stores.replication_factor,
                "db_engine": "lmdb",
                "metadata_fsync": True,
                "data_fsync": True,
                "block_size": "4M",
                "compression_level": "none",
                # With the defaults, one paused node stops all writes for minutes.
                "rpc_timeout_msec": 2000,
                "rpc_ping_timeout_msec": 1000,
                "block_ram_buffer_max": "1GiB",
                "rpc_bind_addr": plan.get_bind_address(Service.GARAGE_RPC),
                "rpc_public_addr": plan.peer.get_address(Service.GARAGE_RPC),
                "rpc_secret": derive_key(plan.secret, "garage rpc secret").hex(),
                "bootstrap_peers": [self._get_peer_locator(peer) for peer in self._others],
            },
            "[s3_api]": {
                "api_bind_addr": plan.get_bind_address(Service.GARAGE_S3),
                "s3_region": self._location.region,
            },
            "[admin]": {
                "api_bind_addr": self._admin_address,
                "admin_token": self._admin_token,
                "metrics_token": derive_key(plan.secret, "garage metrics token").hex(),
            },
        }
        lines = []
        for header, values in sections.items():
            lines += [
                header,
                *(f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in values.items()),
            ]
        return "\n".join(lines) + "\n"

    def _get_node_id(self, peer: Peer) -> str:
        key = derive_signing_key(self._plan.secret, f"garage node {peer.name}")
        return key.public_key().public_bytes_raw().hex()

    def _get_peer_locator(self, peer: Peer) -> str:
        return f"{self._get_node_id(peer)}@{peer.get_address(Service.GARAGE_RPC)}"

    def _list_small_files(self) -> list[Path]:
        return [path for path in self._metadata_directory.iterdir() if path.is_file()]

    async def _call(self, endpoint: str, body: object = None, **query: str) -> Any:
        """Call the admin API: a GET if `body` is None. Return None for HTTP 404."""
        try:
            async with self._session.request(
                "GET" if body is None else "POST",
                f"http://{self._admin_address}/v2/{endpoint}",
                params=query,
                json=body,
                headers={"Authorization": f"Bearer {self._admin_token}"},
                timeout=aiohttp.ClientTimeout(total=CALL_TIMEOUT_SECONDS),
            ) as response:
                if response.status not in (200, 404):
                    raise GarageError(f"{endpoint}: {' '.join((await response.text()).split())}")
                return await response.json() if response.status == 200 else None
        except (aiohttp.ClientError, OSError) as error:
            raise GarageError(f"{endpoint}: {str(error) or 'timeout'}") from error

    async def _get_report(self) -> GarageReport:
        version = (await self._call("GetClusterStatus"))["layoutVersion"]
        return GarageReport(version, version > 0 and await self._find_bucket() is not None)

    async def _find_bucket(self) -> Any:
        return await self._call("GetBucketInfo", globalAlias=self._location.bucket)

    async def _monitor(self) -> None:
        async with asyncio.TaskGroup() as group:
            for peer in self._others:
                group.create_task(self._keep_connected(peer))
            waiter = Waiter()
            self._compared_ids.clear()
            while True:
                try:
                    await self._check_bucket(await self._maintain())
                    break
                except (GarageError, OSError) as error:
                    rotate_log(self._log_path)
                    await waiter.sleep(f"Garage on {self._plan.name} is not ready: {error}")
            self.is_ready.set()
            logger.info("Garage on %s is ready", self._plan.name)
            while True:
                await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
                rotate_log(self._log_path)
                with contextlib.suppress(GarageError, OSError):
                    await self._maintain()

    async def _keep_connected(self, peer: Peer) -> None:
        """Garage retries a lost peer only every 30 seconds. For a connected peer this call does nothing."""
        locator = self._get_peer_locator(peer)
        waiter = Waiter()
        while True:
            with contextlib.suppress(GarageError):
                await self._call("ConnectClusterNodes", [locator])
            await asyncio.sleep(min(0.1 + waiter.elapsed_seconds / 4, 2 * MAINTENANCE_INTERVAL_SECONDS))

    async def _maintain(self) -> int:
        """Return the layout version."""
        status = await self._call("GetClusterStatus")
        self._failed_start_count = 0
        await asyncio.to_thread(self._sync_small_files)
        await self._start_repairs({node["id"] for node in status["nodes"] if node["isUp"] and node["role"]})
        if self._is_layout_writer:
            await self._extend_layout(status["layoutVersion"], status["nodes"])
        return int(status["layoutVersion"])

    async def _extend_layout(self, version: int, nodes: list[Any]) -> None:
        unassigned_ids = {
            node["id"] for node in nodes if node["isUp"] and not (node["role"] or node["draining"])
        }
        # Each layout version moves data, so nodes that start together are added together.
        is_settled = version == 0 or unassigned_ids == self._unassigned_ids
        self._unassigned_ids = unassigned_ids
        if unassigned_ids and is_settled:
            if any(report.layout_version > version for report in await self._collect_all_reports()):
                raise GarageError("it has not received the current layout")
            if version == 0 and not unassigned_ids.issuperset(
                map(self._get_node_id, self._plan.storage_peers)
            ):
                raise GarageError("it is not connected to all storage peers")
            roles = [
                {"id": node_id, "zone": node_id[:16], "capacity": NODE_CAPACITY, "tags": []}
                for node_id in sorted(unassigned_ids)
            ]
            version += 1
            await self._call("UpdateClusterLayout", {"roles": roles})
            await self._call("ApplyClusterLayout", {"version": version})
            logger.info("Added %d storage nodes in Garage layout version %d", len(roles), version)

    def _sync_small_files(self) -> None:
        for path in (
            *self._list_small_files(),
            self._metadata_directory / "db.lmdb",
            self._metadata_directory,
        ):
            sync_path(path)

    async def _collect_all_reports(self) -> list[GarageReport]:
        reports, failures = await self._reports.collect(Role.STORAGE, self._others, GarageReport)
        if failures:
            raise GarageError(f"it needs all storage peers, and misses {describe_failures(failures)}")
        return list(reports.values())

    async def _start_repairs(self, connected_ids: set[str]) -> None:
        """Have each newly connected node compare its tables with its replicas, since ours may lag.

        Garage only pushes table entries, and by itself only every 10 minutes, so the nodes that have the
        entries must start it. The blocks that new entries name are then fetched.
        """
        own_id = self._get_node_id(self._plan.peer)
        self._compared_ids &= connected_ids
        if own_id in connected_ids - self._compared_ids:
            for variable, value in (("resync-worker-count", "4"), ("resync-tranquility", "0")):
                await self._call("SetWorkerVariable", {"variable": variable, "value": value}, node=own_id)
            await self._call("LaunchRepairOperation", {"repairType": "blocks"}, node=own_id)
        for node_id in connected_ids - self._compared_ids:
            reply = await self._call("LaunchRepairOperation", {"repairType": "tables"}, node=node_id)
            self._compared_ids.update(reply["success"])

    async def _check_bucket(self, layout_version: int) -> None:
        """Raise unless this node knows the bucket and its key. The layout writer creates them."""
        if layout_version == 0:
            raise GarageError(f"it has no layout from {self._plan.storage_peers[0].name} yet")
        key_id, secret_key = derive_s3_credentials(self._plan.secret)
        key = await self._call("GetKeyInfo", id=key_id)
        bucket = await self._find_bucket()
        if key is None or bucket is None or not key["buckets"]:
            if not self._is_layout_writer:
                raise GarageError("it has not received the bucket yet")
            if bucket is None:
                # A second bucket would take the name from the one that holds the data.
                reports = await self._collect_all_reports()
                if any(report.has_bucket or report.layout_version == 0 for report in reports):
                    raise GarageError("it has not received the bucket yet, or a peer has no layout")
                bucket = await self._call("CreateBucket", {"globalAlias": self._location.bucket})
            if key is None:
                await self._call("ImportKey", {"accessKeyId": key_id, "secretAccessKey": secret_key})
            permissions = {"read": True, "write": True, "owner": False}
            request = {"bucketId": bucket["id"], "accessKeyId": key_id, "permissions": permissions}
            await self._call("AllowBucketKey", request)
