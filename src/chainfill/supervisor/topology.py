"""The names, addresses and roles of nodes."""

import re
from dataclasses import dataclass, field
from enum import IntEnum, StrEnum
from pathlib import Path

from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.tls import ClusterTls
from chainfill.settings import MetadataLocation, ObjectStoreLocation, ReplicatedLocation

LOOPBACK_HOST = "127.0.0.1"
DISK_REPORT = "disk"
"""A supervisor answers a request for this report after a check of its etcd member's files."""
MAX_LOCAL_NODE_COUNT = 20
"""The spacing of `Service` offsets: nodes on one machine have consecutive base ports."""

_NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9_.-]*"
_PEER_PATTERN = re.compile(rf"(?:({_NAME_PATTERN})=)?({_NAME_PATTERN})(?::([0-9]{{1,5}}))?")


class Role(StrEnum):
    METADATA = "metadata"
    STORAGE = "storage"
    COORDINATOR = "coordinator"
    WORKER = "worker"
    API = "api"


class ScanRole(StrEnum):
    """The process that builds a node's indexes, and those that scan a storage node's segments."""

    INDEX = "index"
    LOOKUP = "lookup"
    TASK = "task"


ProcessRole = Role | ScanRole


class Service(IntEnum):
    """Each value is the offset of the service's port from its node's base port."""

    API = 0
    COORDINATOR = 20
    SUPERVISOR = 40
    ETCD_CLIENT = 60
    ETCD_PEER = 80
    GARAGE_S3 = 100
    GARAGE_RPC = 120
    STORAGE = 140
    LOOKUP = 160
    TASK = 180


@dataclass(frozen=True)
class Peer:
    name: str
    host: str
    base_port: int

    def get_port(self, service: Service) -> int:
        return self.base_port + service

    def get_address(self, service: Service) -> str:
        return f"{self.host}:{self.get_port(service)}"


@dataclass(frozen=True)
class StoreLocations:
    metadata: MetadataLocation
    objects: ObjectStoreLocation
    replication_factor: int


@dataclass(frozen=True)
class NodePlan:
    """Everything that the supervisor runs for one node."""

    peer: Peer
    """The node as the others reach it."""
    directory: Path
    roles: frozenset[Role]
    stores: StoreLocations
    secret: str = field(repr=False)
    worker_count: int
    api_process_count: int
    cache_directory: Path
    cache_bytes: int | None
    coordinator_ports: tuple[int, ...]
    """One for each process. 0 lets the operating system choose."""
    core_count: int = 1
    """The node's share of the machine. A storage node forks up to one reader for each."""
    lookup_process_count: int = 1
    worker_niceness: int = 0
    bind_host: str = LOOPBACK_HOST
    api_bind_host: str = LOOPBACK_HOST
    metadata_peers: tuple[Peer, ...] = ()
    storage_peers: tuple[Peer, ...] = ()
    allow_missing_peers: bool = False
    peer_socket_directory: Path | None = None
    """Set if all etcd members run on this machine. They then reach each other through Unix sockets."""

    @property
    def name(self) -> str:
        return self.peer.name

    @property
    def runtime_directory(self) -> Path:
        """Holds generated certificates and server configs."""
        return self.directory / "runtime"

    @property
    def tls(self) -> ClusterTls:
        return ClusterTls(self.runtime_directory)

    @property
    def stores_copies(self) -> bool:
        """With a bucket, a storage node only caches segments."""
        return Role.STORAGE in self.roles and isinstance(self.stores.objects, ReplicatedLocation)

    @property
    def runs_garage(self) -> bool:
        return isinstance(self.stores.objects, ReplicatedLocation) and self.stores.objects.has_garage_files

    def get_bind_address(self, service: Service) -> str:
        return f"{self.bind_host}:{self.peer.get_port(service)}"

    def get_local_address(self, service: Service) -> str:
        """Return the address at which this machine reaches its own `service`."""
        return f"{get_connect_host(self.bind_host)}:{self.peer.get_port(service)}"


def get_connect_host(bind_host: str) -> str:
    return LOOPBACK_HOST if bind_host == "0.0.0.0" else bind_host


def get_quorum(member_count: int) -> int:
    return member_count // 2 + 1


def check_node_name(name: str) -> None:
    if not re.fullmatch(_NAME_PATTERN, name):
        raise ChainfillError(f"--name {name!r} must consist of letters, digits, '.', '_' and '-'")


def check_base_port(option: str, port: int, last_offset: int = max(Service)) -> None:
    if not 1 <= port <= 65535 - last_offset:
        raise ChainfillError(f"{option}: port {port} must be between 1 and {65535 - last_offset}")


def split_list(text: str) -> list[str]:
    """Split a comma-separated option value."""
    return [item.strip() for item in text.split(",") if item.strip()]


def parse_peers(option: str, text: str, default_port: int) -> tuple[Peer, ...]:
    """Parse `[NAME=]HOST[:PORT],...`. The result is sorted by name, so that all nodes agree on its order."""
    peers: list[Peer] = []
    for item in split_list(text):
        if (match := _PEER_PATTERN.fullmatch(item)) is None:
            raise ChainfillError(f"{option}: {item!r} is not of the form [NAME=]HOST[:PORT]")
        name, host, port = match.groups()
        peer = Peer(name or host, host, int(port or default_port))
        check_base_port(option, peer.base_port)
        for other in peers:
            if other.name == peer.name or (other.host, other.base_port) == (peer.host, peer.base_port):
                raise ChainfillError(f"{option}: {item!r} repeats the name or the address of another peer")
        peers.append(peer)
    return tuple(sorted(peers, key=lambda peer: peer.name))


def parse_roles(text: str) -> frozenset[Role]:
    names = split_list(text)
    if not names or not set(names) <= set(Role):
        raise ChainfillError(f"--roles {text!r} must list one or more of {', '.join(Role)}")
    return frozenset(map(Role, names))
