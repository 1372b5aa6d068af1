"""What the supervisor tells each process about its node and the stores."""

import os
from dataclasses import dataclass, field
from pathlib import Path

from chainfill.runtime.tls import ClusterTls


def count_usable_cores() -> int:
    """Within the process's affinity and the container's CPU quota."""
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    quota_path = Path("/sys/fs/cgroup/cpu.max")
    if quota_path.exists() and (fields := quota_path.read_text().split())[0] != "max":
        core_count = min(core_count, int(fields[0]) // int(fields[1]))
    return max(1, core_count)


@dataclass(frozen=True)
class SqliteLocation:
    path: Path


@dataclass(frozen=True)
class EtcdLocation:
    urls: tuple[str, ...]
    """Client URLs of all members, nearest first."""
    key_prefix: str = "chainfill/"
    ca_file: Path | None = None
    certificate_file: Path | None = None
    key_file: Path | None = None
    """None if `certificate_file` also holds the private key."""
    username: str | None = None
    password: str | None = field(default=None, repr=False)
    node_names: dict[str, str] = field(default_factory=dict, hash=False)
    """By URL, for the bundled etcd."""
    disk_check_urls: dict[str, str] = field(default_factory=dict, hash=False)
    """Likewise. There the member's supervisor answers with status 503 if the member's files are gone."""


@dataclass(frozen=True)
class DirectoryLocation:
    path: Path


@dataclass(frozen=True)
class S3Location:
    endpoints: tuple[str, ...]
    """Equivalent gateways. Empty means the default AWS endpoint."""
    bucket: str
    region: str
    access_key_id: str | None = None
    secret_access_key: str | None = field(default=None, repr=False)


MetadataLocation = SqliteLocation | EtcdLocation


@dataclass(frozen=True)
class ReplicatedLocation:
    """Direct replication, on the storage nodes that register in the metadata store."""

    metadata: MetadataLocation
    tls: ClusterTls
    replication_factor: int
    addresses: dict[str, str] = field(hash=False)
    """Of the first storage nodes, by name. No object counts as lost before all have registered."""
    local_node: str | None = None
    local_directory: Path | None = None
    """The copies on this node, if it has the storage role."""
    socket_directory: Path | None = None
    """Private, with a Unix socket for each of `socket_nodes`, which run on this machine."""
    socket_nodes: tuple[str, ...] = ()
    zone: str = ""
    garage: S3Location | None = None
    """Where Garage runs on the nodes in which format 1 has left segments."""
    has_garage_files: bool = False


ObjectStoreLocation = DirectoryLocation | S3Location | ReplicatedLocation


@dataclass(frozen=True)
class ProcessSettings:
    node: str
    name: str
    """Unique in the cluster and stable across restarts, such as `node0/worker3`."""
    metadata: MetadataLocation
    objects: ObjectStoreLocation
    replication_factor: int
    cache_directory: Path
    """Shared by the processes of one machine. Its content can be lost at any time."""
    scratch_directory: Path
    """Private to the process and empty when it starts."""
    tls: ClusterTls
    """For every connection to or from another process of the cluster."""
    cache_bytes: int | None = None
    """None sizes the cache by the free space of its disk."""
    bind_host: str = "127.0.0.1"
    advertised_host: str = "127.0.0.1"
    port: int = 0
    """The listening port of a coordinator or an API server."""
    api_process_count: int = 1
    """The API processes of this node. They share `port` through SO_REUSEPORT."""
    lookup_port: int = 0
    task_port: int = 0
    """Of the processes that scan the segments of a storage node."""
    core_count: int = 1
    """This node's share of the machine."""
    is_api_node: bool = True
    is_storage_node: bool = False
    """The roles of the node, which decide what its index process builds."""
    niceness: int = 0
    config_key: bytes | None = field(default=None, repr=False)
    """Decrypts the stored provider URLs. Only for coordinators and workers."""
    local_api_key: str | None = field(default=None, repr=False)
    """The API key of the commands on this node. Only for API servers."""
    config_warning_path: Path | None = None
    """Where the supervisor says how the node's file differs from the stored config."""

    @property
    def data_directory(self) -> Path | None:
        """Of the command that has started the process."""
        return None if self.config_warning_path is None else self.config_warning_path.parent

    def read_config_warning(self) -> str | None:
        try:
            return self.config_warning_path.read_text("utf-8") or None if self.config_warning_path else None
        except OSError:
            return None


def get_replica_timeout(storage_node_count: int) -> float:
    """Return the seconds that Garage waits for a replica.

    In a small cluster a paused node delays every write by this long. In a large one it delays few, while the
    queues of all gateways together take longer to drain at a slow node.
    """
    return min(10.0, max(2.0, storage_node_count / 3))
