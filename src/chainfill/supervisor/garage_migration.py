"""Runs the Garage node that format 1 left in a data directory, until its segments are migrated.

Nothing is written to it. The leader treats an object without a placement as one that lacks all its copies,
and the storage node that makes the first one reads it from Garage. So a crash at any point loses nothing.
"""

import asyncio
import contextlib
import json
import logging
from pathlib import Path

from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.storage_nodes import read_replication_reports
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.runtime.files import write_file
from chainfill.runtime.key_derivation import derive_key
from chainfill.settings import ReplicatedLocation, get_replica_timeout
from chainfill.supervisor.certificates import derive_signing_key
from chainfill.supervisor.garage_admin import GarageAdmin, GarageError
from chainfill.supervisor.processes import Process, ProcessSpec, rotate_log, start_server
from chainfill.supervisor.topology import NodePlan, Peer, Role, Service

logger = logging.getLogger(__name__)

START_INTERVAL_SECONDS = 0.1
MAINTENANCE_INTERVAL_SECONDS = 1.0
STOP_TIMEOUT_SECONDS = 0.5
"""Garage waits up to 8 seconds for sleeping background workers."""


class GarageNode:
    def __init__(self, plan: NodePlan, program: Path) -> None:
        assert isinstance(plan.stores.objects, ReplicatedLocation) and plan.stores.objects.garage is not None
        self._plan = plan
        self._location = plan.stores.objects.garage
        self._program = program
        self._directory = plan.directory / "storage"
        self._metadata_directory = self._directory / "meta"
        self._log_path = plan.directory / "logs" / "garage.log"
        self._config_path = plan.runtime_directory / "garage.toml"
        self._others = [peer for peer in plan.storage_peers if peer.name != plan.name]
        self._rpc_timeout = get_replica_timeout(len(plan.storage_peers))
        self.spec = ProcessSpec(
            f"{plan.name}/garage", Role.STORAGE, plan.name, self._directory,
            self._start, self._connect_peers, self._log_path, STOP_TIMEOUT_SECONDS, self._wait_for_migration,
        )  # fmt: skip

    async def _start(self) -> Process:
        key = derive_signing_key(self._plan.secret, f"garage node {self._plan.name}")
        public_key = key.public_key().public_bytes_raw()
        write_file(self._metadata_directory / "node_key", key.private_bytes_raw() + public_key)
        write_file(self._metadata_directory / "node_key.pub", public_key)
        # Garage does not fsync its small files, and refuses to start on one that a power loss left empty.
        # It regenerates all of them, except for the layout, which it gets from its peers.
        for path in self._metadata_directory.iterdir():
            if path.is_file() and (path.stat().st_size == 0 or path.name in ("data_layout", "peer_list")):
                path.unlink()
        write_file(self._config_path, self._render_config().encode())
        command: list[str | Path] = [self._program, "--config", self._config_path, "server"]
        environment = {"RUST_LOG": "warn", "NO_COLOR": "1"}
        return await start_server(command, environment, self._log_path, self._plan.runtime_directory)

    async def _connect_peers(self) -> None:
        """Garage by itself tries a peer that was down only every 30 seconds."""
        locator = f"{self._get_node_id(self._plan.peer)}@{self._plan.get_local_address(Service.GARAGE_RPC)}"
        admin, interval = GarageAdmin(self._program, self._config_path, locator), START_INTERVAL_SECONDS
        while True:
            await asyncio.sleep(interval)
            rotate_log(self._log_path)
            with contextlib.suppress(GarageError, OSError):
                await admin.call("ConnectClusterNodes", self._list_peer_locators())
                interval = MAINTENANCE_INTERVAL_SECONDS

    def _list_peer_locators(self) -> list[str]:
        return [f"{self._get_node_id(peer)}@{peer.get_address(Service.GARAGE_RPC)}" for peer in self._others]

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
                # With the defaults, one paused node stops requests for minutes.
                "rpc_timeout_msec": int(1000 * self._rpc_timeout),
                "rpc_ping_timeout_msec": int(500 * self._rpc_timeout),
                "rpc_bind_addr": plan.get_bind_address(Service.GARAGE_RPC),
                "rpc_public_addr": plan.peer.get_address(Service.GARAGE_RPC),
                "rpc_secret": derive_key(plan.secret, "garage rpc secret").hex(),
                "bootstrap_peers": self._list_peer_locators(),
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
