"""Starts and maintains one node of the bundled Garage.

A node's key is derived from the secret and its name. One that returns with an empty disk is therefore the
same node to the others, and Garage's own repair refills it with no change of layout.
"""

import asyncio
import contextlib
import json
import logging
import os
import signal
from pathlib import Path
from typing import Any

import msgspec
from obstore.exceptions import BaseError
from obstore.store import S3Store

from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.storage_nodes import read_replication_reports
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.runtime.files import clear_directory, create_directory, sync_path, write_file
from chainfill.runtime.key_derivation import derive_key
from chainfill.settings import ReplicatedLocation, S3Location, get_replica_timeout
from chainfill.supervisor.certificates import derive_signing_key
from chainfill.supervisor.credentials import derive_s3_credentials
from chainfill.supervisor.garage_admin import GarageAdmin, GarageError
from chainfill.supervisor.garage_connections import GarageConnections
from chainfill.supervisor.garage_synchronization import GarageSynchronizer
from chainfill.supervisor.peer_reports import PeerReports, describe_failures
from chainfill.supervisor.processes import MALLOC_ENVIRONMENT, Process, ProcessSpec, rotate_log, start_server
from chainfill.supervisor.topology import LAGGING_NODES_REPORT, NodePlan, Peer, Role, Service
from chainfill.supervisor.waiting import Waiter

logger = logging.getLogger(__name__)

MAINTENANCE_INTERVAL_SECONDS = 2.0
STOP_TIMEOUT_SECONDS = 0.5
"""Garage waits up to 8 seconds for sleeping background workers. All that it acknowledged is on disk."""
MAX_FAILED_START_COUNT = 4
NODE_CAPACITY = 1024
"""Only a relative weight. Each node checks a layout by a costly binary search up to this value."""
MIN_THREAD_COUNT = 4
THREADS_PER_PEER = 3
"""Garage waits for its database on the threads that also serve the network, and all peers update the bucket's
counters on the same three nodes. With a thread per core, those stall every upload."""


class GarageReport(msgspec.Struct, frozen=True):
    layout_version: int
    has_bucket: bool


class GarageNode:
    def __init__(self, plan: NodePlan, program: Path, reports: PeerReports) -> None:
        objects = plan.stores.objects
        location = objects.garage if isinstance(objects, ReplicatedLocation) else objects
        assert isinstance(location, S3Location)
        self._plan = plan
        self._location = location
        self._program = program
        self._reports = reports
        self._directory = plan.directory / "storage"
        self._metadata_directory = self._directory / "meta"
        self._log_path = plan.directory / "logs" / "garage.log"
        self._others = [peer for peer in plan.storage_peers if peer.name != plan.name]
        self._rpc_timeout = get_replica_timeout(len(plan.storage_peers))
        self._is_layout_writer = plan.name == plan.storage_peers[0].name
        """Garage cannot merge two layouts with one version number, so only one node changes the layout."""
        self._unassigned_ids: set[str] = set()
        self._node_id = self._get_node_id(plan.peer)
        self._config_path = plan.runtime_directory / "garage.toml"
        locator = f"{self._node_id}@{plan.get_local_address(Service.GARAGE_RPC)}"
        self._admin = GarageAdmin(program, self._config_path, locator)
        self._connections: GarageConnections
        self._process: Process
        self._synchronizer = GarageSynchronizer(self._admin, self._node_id, plan.stores.replication_factor)
        self._node_names = {self._get_node_id(peer): peer.name for peer in plan.storage_peers}
        self._synced_times: dict[Path, int] = {}
        self._failed_start_count = 0
        self._is_database_new = False
        self.is_ready = asyncio.Event()
        """Set once this node has served the bucket."""
        self.spec = ProcessSpec(
            f"{plan.name}/garage", Role.STORAGE, plan.name, self._directory,
            self._start, self._monitor, self._log_path, STOP_TIMEOUT_SECONDS,
            self._wait_for_migration if plan.runs_storage_node else None,
        )  # fmt: skip
        reports.reporters[Role.STORAGE] = self._get_report
        reports.reporters[LAGGING_NODES_REPORT] = self._list_lagging_nodes

    async def _start(self) -> Process:
        self._synchronizer.record_restart()
        if self._failed_start_count >= MAX_FAILED_START_COUNT and not self._is_database_new:
            await self._move_damaged_database()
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
        write_file(self._config_path, self._render_config().encode())
        thread_count = MIN_THREAD_COUNT + THREADS_PER_PEER * len(self._others)
        environment = {
            **MALLOC_ENVIRONMENT,
            "TOKIO_WORKER_THREADS": str(thread_count),
            "RUST_LOG": "warn",
            "NO_COLOR": "1",
        }
        command: list[str | Path] = [self._program, "--config", self._config_path, "server"]
        process = await start_server(command, environment, self._log_path, self._plan.runtime_directory)
        self._failed_start_count += 1
        peers = {self._get_node_id(peer): peer for peer in self._others}
        self._connections = GarageConnections(self._admin, process.pid, peers, self._rpc_timeout)
        self._process = process
        return process

    async def _wait_for_migration(self) -> None:
        """Return once direct replication has all copies of all objects. The files stay, for a way back."""
        async with create_metadata_store(self._plan.stores.metadata) as store:
            while True:
                await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
                with contextlib.suppress(MetadataUnavailableError):
                    reports = await read_replication_reports(store)
                    complete_keys = {
                        key for key, report in reports.items() if not report.under_replicated_count
                    }
                    if complete_keys and complete_keys.issuperset(await list_log_names(store)):
                        break
        logger.info(
            "No segment needs Garage on %s any more. To free its space, stop the node and delete %s and %s",
            self._plan.name, self._metadata_directory, self._directory / "data",
        )  # fmt: skip

    async def _move_damaged_database(self) -> None:
        """Start over from the replicas after repeated failures, provided that all other peers have theirs."""
        reports, failures = await self._reports.collect(Role.STORAGE, self._others, GarageReport)
        is_replicated = self._plan.stores.replication_factor >= 3
        if is_replicated and not failures and all(report.has_bucket for report in reports.values()):
            damaged_directory = self._directory / "meta.damaged"
            clear_directory(damaged_directory)
            self._metadata_directory.rename(damaged_directory)
            self._is_database_new = True
            logger.error(
                "Garage on %s does not start; moved its database to %s", self._plan.name, damaged_directory
            )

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
                "rpc_timeout_msec": int(1000 * self._rpc_timeout),
                "rpc_ping_timeout_msec": int(500 * self._rpc_timeout),
                # Backpressure: a longer queue of blocks would not drain within the RPC timeout.
                "block_ram_buffer_max": "64MiB",
                "rpc_bind_addr": plan.get_bind_address(Service.GARAGE_RPC),
                "rpc_public_addr": plan.peer.get_address(Service.GARAGE_RPC),
                "rpc_secret": derive_key(plan.secret, "garage rpc secret").hex(),
                "bootstrap_peers": [
                    f"{self._get_node_id(peer)}@{peer.get_address(Service.GARAGE_RPC)}"
                    for peer in self._others
                ],
            },
            "[s3_api]": {
                "api_bind_addr": plan.get_bind_address(Service.GARAGE_S3),
                "s3_region": self._location.region,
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

    def _list_small_files(self) -> list[Path]:
        return [path for path in self._metadata_directory.iterdir() if path.is_file()]

    async def _get_report(self) -> GarageReport:
        version = (await self._admin.call("GetClusterStatus"))["layoutVersion"]
        return GarageReport(version, version > 0 and await self._find_bucket() is not None)

    async def _list_lagging_nodes(self) -> list[str]:
        node_ids = self._synchronizer.lagging_ids | (set() if self._has_files() else {self._node_id})
        return [self._node_names.get(node_id, node_id[:16]) for node_id in node_ids]

    def _has_files(self) -> bool:
        paths = (
            self._metadata_directory / "db.lmdb" / "data.mdb",
            self._directory / "data" / "garage-marker",
        )
        return all(path.exists() for path in paths)

    async def _find_bucket(self) -> Any:
        return await self._admin.call("GetBucketInfo", {"globalAlias": self._location.bucket})

    async def _monitor(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._connections.run())
            group.create_task(self._synchronizer.run())
            waiter = Waiter()
            while True:
                try:
                    await self._check_bucket(await self._maintain())
                    break
                except (GarageError, OSError) as error:
                    rotate_log(self._log_path)
                    await waiter.sleep(f"Garage on {self._plan.name} is not ready: {error}")
            self._is_database_new = False
            self.is_ready.set()
            logger.info("Garage on %s is ready", self._plan.name)
            while True:
                with contextlib.suppress(GarageError, OSError):
                    await self._maintain()
                rotate_log(self._log_path)
                await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)

    async def _maintain(self) -> int:
        """Return the layout version."""
        status = await self._admin.call("GetClusterStatus")
        self._failed_start_count = 0
        if not self._has_files():
            # It would go on acknowledging writes into the deleted database.
            logger.error("The files of Garage on %s were deleted; restarting it", self._plan.name)
            os.kill(self._process.pid, signal.SIGKILL)
        await self._sync_small_files()
        up_nodes = [node for node in status["nodes"] if node["isUp"]]
        self._connections.update(
            {node["id"]: node["addr"] for node in up_nodes if node["id"] != self._node_id}
        )
        layout_ids = {node["id"] for node in status["nodes"] if node["role"]}
        self._synchronizer.update_connections(layout_ids & {node["id"] for node in up_nodes}, layout_ids)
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
                {"id": node_id, "zone": "default", "capacity": NODE_CAPACITY, "tags": []}
                for node_id in sorted(unassigned_ids)
            ]
            version += 1
            await self._admin.call("UpdateClusterLayout", {"roles": roles})
            await self._admin.call("ApplyClusterLayout", {"version": version})
            logger.info("Added %d storage nodes in Garage layout version %d", len(roles), version)

    async def _sync_small_files(self) -> None:
        """Make the layout durable soon after each change, which Garage does not."""
        times = {path: path.stat().st_mtime_ns for path in self._list_small_files()}
        if times != self._synced_times:
            for path in (*times, self._metadata_directory / "db.lmdb", self._metadata_directory):
                await asyncio.to_thread(sync_path, path)
            self._synced_times = times

    async def _collect_all_reports(self) -> list[GarageReport]:
        reports, failures = await self._reports.collect(Role.STORAGE, self._others, GarageReport)
        if failures:
            raise GarageError(f"it needs all storage peers, and misses {describe_failures(failures)}")
        return list(reports.values())

    async def _check_bucket(self, layout_version: int) -> None:
        """Raise unless this node serves the bucket. The layout writer creates it and its key."""
        if layout_version == 0:
            raise GarageError(f"it has no layout from {self._plan.storage_peers[0].name} yet")
        key_id, secret_key = derive_s3_credentials(self._plan.secret)
        key = await self._admin.call("GetKeyInfo", {"id": key_id, "showSecretKey": False})
        bucket = await self._find_bucket()
        if key is None or bucket is None or not key["buckets"]:
            if not self._is_layout_writer:
                raise GarageError("it has not received the bucket yet")
            if bucket is None:
                # A second bucket would take the name from the one that holds the data.
                reports = await self._collect_all_reports()
                if any(report.has_bucket or report.layout_version == 0 for report in reports):
                    raise GarageError("it has not received the bucket yet, or a peer has no layout")
                bucket = await self._admin.call("CreateBucket", {"globalAlias": self._location.bucket})
            if key is None:
                await self._admin.call("ImportKey", {"accessKeyId": key_id, "secretAccessKey": secret_key})
            permissions = {"read": True, "write": True, "owner": False}
            request = {"bucketId": bucket["id"], "accessKeyId": key_id, "permissions": permissions}
            await self._admin.call("AllowBucketKey", request)
        # The admin API reads from a quorum, but the S3 API from this node's own copy of the tables.
        gateway = S3Store(
            self._location.bucket,
            endpoint=self._location.endpoints[0],
            region=self._location.region,
            access_key_id=key_id,
            secret_access_key=secret_key,
            client_options={"allow_http": True},
            retry_config={"max_retries": 0},
        )
        try:
            listing = await gateway.list_with_delimiter_async()
        except (BaseError, OSError) as error:
            raise GarageError("its S3 port does not serve the bucket yet") from error
        if not listing["common_prefixes"] and not listing["objects"]:
            self._synchronizer.record_empty_bucket()
