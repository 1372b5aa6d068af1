"""The settings of the bundled etcd server, and the maintenance that keeps it within its quota."""

import asyncio
import logging
import os
from pathlib import Path

from chainfill.metastore.backends.etcd.client import EtcdClient
from chainfill.metastore.backends.etcd.messages import (
    ALARM_DEACTIVATE,
    ALARM_NO_SPACE,
    AlarmRequest,
    DefragmentRequest,
    StatusRequest,
)
from chainfill.runtime.files import create_directory
from chainfill.runtime.key_derivation import derive_key
from chainfill.supervisor.binaries import read_version
from chainfill.supervisor.certificates import write_certificates
from chainfill.supervisor.processes import Process, start_server
from chainfill.supervisor.topology import NodePlan, Peer, Service

logger = logging.getLogger(__name__)

SMALL_WORKER_COUNT = 16
CALL_TIMEOUT_SECONDS = 3.0
QUOTA_BYTES = 4 << 30
MIN_DEFRAGMENTED_BYTES = 128 << 20


def get_peer_url(plan: NodePlan, peer: Peer) -> str:
    if plan.peer_socket_directory is not None:
        # etcd stores peer URLs. These name sockets in its working directory, so that --port can change.
        return f"unix://{peer.name}:0"
    return f"https://{peer.get_address(Service.ETCD_PEER)}"


def _get_versioned_options(version: tuple[int, int] | None) -> dict[str, object]:
    """etcd exits on an unknown option. `version` None is taken as the latest."""
    prefix = "experimental-" if version and version < (3, 6) else ""
    # A certificate proves the secret. Matching it to the source address would fail behind NAT.
    options: dict[str, object] = {f"{prefix}peer-skip-client-san-verification": "true"}
    if version and version < (3, 8):
        options["max-snapshots"] = 2
    return options


async def start_etcd(
    plan: NodePlan,
    program: Path,
    directory: Path,
    log_path: Path,
    peer_urls: dict[str, str],
    is_new_cluster: bool,
    founding_token: str = "",
) -> Process:
    """`peer_urls`, by member name, and the later arguments matter only if `directory` holds no log.

    A new cluster's id depends on `founding_token`, and etcd refuses peers with another cluster id.
    """
    options: dict[str, object] = {
        "name": plan.name,
        "data-dir": directory,
        "listen-client-urls": f"https://{plan.get_bind_address(Service.ETCD_CLIENT)}",
        "advertise-client-urls": f"https://{plan.peer.get_address(Service.ETCD_CLIENT)}",
        "listen-peer-urls": get_peer_url(plan, plan.peer),
        "initial-advertise-peer-urls": get_peer_url(plan, plan.peer),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "new" if is_new_cluster else "existing",
        "initial-cluster-token": derive_key(plan.secret, "etcd cluster token")[:8].hex() + founding_token,
        "pre-vote": "true",
        "heartbeat-interval": 50,
        "election-timeout": 500,
        # etcd's own check refuses membership changes for 5 seconds after any reconnection.
        "strict-reconfig-check": "false",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "1m",
        "quota-backend-bytes": QUOTA_BYTES,
        # etcd keeps up to this many entries in memory, plus a fixed 5,000, and ours can be large.
        "snapshot-count": 500,
        "max-wals": 2,
        "logger": "zap",
        "log-outputs": "stderr",
        **_get_versioned_options(await asyncio.to_thread(read_version, program)),
    }
    tls_prefixes = [""]
    if plan.peer_socket_directory is None:
        options["listen-peer-urls"] = f"https://{plan.get_bind_address(Service.ETCD_PEER)}"
        tls_prefixes.append("peer-")
    for prefix in tls_prefixes:
        options[f"{prefix}cert-file"] = options[f"{prefix}key-file"] = plan.tls.certificate_file
        options[f"{prefix}trusted-ca-file"] = plan.tls.ca_file
        options[f"{prefix}client-cert-auth"] = "true"
    is_small_cluster = plan.peer_socket_directory is not None and plan.worker_count <= SMALL_WORKER_COUNT
    environment = {
        # Idle Go threads spin. One is enough for the few clients of a small cluster on one machine.
        "GOMAXPROCS": os.environ.get("GOMAXPROCS", "1" if is_small_cluster else "4"),
        # By default the heap doubles between collections. It is mostly entries, which need no scanning.
        "GOGC": os.environ.get("GOGC", "50"),
    }
    write_certificates(plan)
    working_directory = plan.peer_socket_directory or plan.runtime_directory
    create_directory(working_directory)
    create_directory(directory)
    command = [str(program), *(f"--{option}={value}" for option, value in options.items())]
    return await start_server(command, environment, log_path, working_directory)


async def reclaim_space(client: EtcdClient, url: str, min_bytes: int = MIN_DEFRAGMENTED_BYTES) -> None:
    """Defragment the member at `url` if most of its file is free, and clear its alarm once it has space."""
    status = await client.call(url, StatusRequest(), CALL_TIMEOUT_SECONDS)
    file_bytes, used_bytes = status.file_bytes, status.used_bytes
    if file_bytes > max(min_bytes, 2 * used_bytes):
        await client.call(url, DefragmentRequest(), timeout=60.0)
        logger.info("Defragmented etcd at %s, which used %d of %d bytes", url, used_bytes, file_bytes)
    elif file_bytes < QUOTA_BYTES * 0.9:
        for alarm in (await client.call(url, AlarmRequest(ALARM_NO_SPACE), CALL_TIMEOUT_SECONDS)).alarms:
            request = AlarmRequest(ALARM_NO_SPACE, ALARM_DEACTIVATE, alarm.member_id)
            await client.call(url, request, CALL_TIMEOUT_SECONDS)
