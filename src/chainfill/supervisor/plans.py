"""Turns the options of `run`, `cluster` and `node` into checked node plans."""

import ipaddress
import socket
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

import psutil

from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.key_derivation import derive_key
from chainfill.runtime.tls import ClusterTls
from chainfill.settings import EtcdLocation, ReplicatedLocation, S3Location, count_usable_cores
from chainfill.supervisor.credentials import derive_s3_credentials
from chainfill.supervisor.data_directory import (
    PEERS_OPTION,
    SECRET_OPTION,
    get_embedded_locations,
    load_local_secret,
)
from chainfill.supervisor.topology import (
    DISK_REPORT,
    LOOPBACK_HOST,
    MAX_LOCAL_NODE_COUNT,
    NodePlan,
    Peer,
    Role,
    Service,
    StoreLocations,
    check_base_port,
    check_node_name,
    get_connect_host,
)

INDEXER_ROLES = frozenset({Role.COORDINATOR, Role.WORKER, Role.API})
MAX_REPLICATION_FACTOR = 3
MAX_DEFAULT_LOCAL_WORKER_COUNT = 16
MAX_LOOKUP_PROCESS_COUNT = 8
"""They answer about 20,000 requests a second, which is more than one disk's share of a cluster's lookups."""
WORKER_NICENESS = 10
"""Beside the roles that a backfill would delay. See journal/scans-on-holders.md."""
MAX_NICENESS = 19
MAX_WORKERS_PER_CORE = 2
"""Beyond it, workers run only when no other role can. See journal/work-follows-demand.md."""
MEMORY_BYTES_PER_WORKER = 1 << 30
CORES_PER_API_PROCESS = 8
"""On a machine that has other roles too. Each process follows the commit log and holds the children."""


@dataclass(frozen=True)
class CommonOptions:
    data_directory: Path
    port: int
    worker_count: int | None
    api_process_count: int | None
    api_bind_host: str
    cache_gib: float | None
    coordinator_count: int = 1

    @property
    def cache_bytes(self) -> int | None:
        return None if self.cache_gib is None else int(self.cache_gib * (1 << 30))

    @property
    def cache_directory(self) -> Path:
        """The nodes of a local cluster share it, since a copy for each would fill their one disk."""
        return self.data_directory / "cache"


@dataclass(frozen=True)
class NodeOptions:
    name: str
    secret: str = field(repr=False)
    peers: tuple[Peer, ...]
    storage_peers: tuple[Peer, ...]
    roles: frozenset[Role] | None
    bind_host: str
    advertised_host: str | None
    is_port_explicit: bool
    allow_missing_peers: bool
    external_etcd: EtcdLocation | None
    external_bucket: S3Location | None
    zone: str = ""


@dataclass(frozen=True)
class Deployment:
    """What one supervisor runs."""

    nodes: tuple[NodePlan, ...]
    identity: dict[str, str]
    """The options that must stay the same for the life of the data directory."""
    is_self_contained: bool
    """False for `node`, where an empty data directory may belong to a cluster that has data."""


def get_default_worker_count() -> int:
    """Leave one core to the other roles."""
    return _count_processes(reserved_core_count=1)


def count_lookup_processes() -> int:
    return min(_count_processes(), MAX_LOOKUP_PROCESS_COUNT)


def _count_processes(reserved_core_count: int = 0) -> int:
    """One per core, within the memory."""
    memory_bytes: int = psutil.virtual_memory().total
    return max(1, min(count_usable_cores() - reserved_core_count, memory_bytes // MEMORY_BYTES_PER_WORKER))


def plan_embedded(options: CommonOptions) -> Deployment:
    check_base_port("--port", options.port, last_offset=0)
    # Without etcd and Garage, the other roles need too little CPU time to deserve a core.
    worker_count = _get_local_worker_count(options, _count_processes())
    plan = NodePlan(
        peer=Peer("node0", LOOPBACK_HOST, options.port),
        directory=options.data_directory,
        roles=INDEXER_ROLES,
        stores=get_embedded_locations(options.data_directory),
        secret=load_local_secret(options.data_directory),
        worker_count=worker_count,
        worker_niceness=_get_worker_niceness(worker_count),
        api_process_count=_get_api_process_count(options, CORES_PER_API_PROCESS),
        cache_directory=options.cache_directory,
        cache_bytes=options.cache_bytes,
        coordinator_ports=(0,) * options.coordinator_count,
        api_bind_host=_resolve_host("--api-bind", options.api_bind_host),
    )
    return Deployment((plan,), {"command": "`chainfill run`"}, is_self_contained=True)


def plan_local_cluster(options: CommonOptions, node_count: int) -> Deployment:
    check_base_port("--port", options.port, last_offset=max(Service) + node_count - 1)
    secret = load_local_secret(options.data_directory)
    peers = tuple(Peer(f"node{index}", LOOPBACK_HOST, options.port + index) for index in range(node_count))
    worker_count = _get_local_worker_count(options, get_default_worker_count())
    plans, socket_directory = [], options.data_directory / "sockets"
    for index, peer in enumerate(peers):
        directory = options.data_directory / peer.name
        metadata = _locate_bundled_etcd(peers, peer, directory)
        objects = replace(
            _locate_storage_nodes(metadata, peers, directory, secret, peer.name),
            socket_directory=socket_directory,
            socket_nodes=tuple(item.name for item in peers),
        )
        stores = StoreLocations(metadata, objects, objects.replication_factor)
        plan = NodePlan(
            peer=peer,
            directory=directory,
            roles=frozenset(Role),
            stores=stores,
            secret=secret,
            worker_count=len(range(index, worker_count, node_count)),
            worker_niceness=_get_worker_niceness(worker_count),
            api_process_count=_get_api_process_count(options, CORES_PER_API_PROCESS * node_count),
            cache_directory=options.cache_directory,
            cache_bytes=options.cache_bytes,
            coordinator_ports=(peer.get_port(Service.COORDINATOR), *[0] * (options.coordinator_count - 1)),
            api_bind_host=_resolve_host("--api-bind", options.api_bind_host),
            core_count=max(1, _count_processes() // node_count),
            lookup_process_count=_get_api_process_count(options, CORES_PER_API_PROCESS * node_count),
            metadata_peers=peers,
            storage_peers=peers,
            peer_socket_directory=socket_directory,
        )
        plans.append(plan)
    identity = {"command": "`chainfill cluster`", "--nodes": str(node_count)}
    return Deployment(tuple(plans), identity, is_self_contained=True)


def plan_node(options: CommonOptions, node: NodeOptions) -> Deployment:
    check_node_name(node.name)
    further_offsets = (
        max(Service) + MAX_LOCAL_NODE_COUNT * index for index in range(1, options.coordinator_count)
    )
    coordinator_offsets = [Service.COORDINATOR, *further_offsets]
    check_base_port("--port", options.port, max(*Service, *coordinator_offsets))
    metadata_peers = () if node.external_etcd else node.peers
    storage_peers = () if node.external_bucket else node.storage_peers or node.peers
    if not (node.external_etcd or metadata_peers) or not (node.external_bucket or storage_peers):
        raise ChainfillError("--peers is required, unless both --etcd and --s3-bucket are given")
    roles = _choose_roles(node, metadata_peers, storage_peers)
    bind_host = _resolve_host("--bind", node.bind_host)
    peer = _identify_node(node, options.port, (*metadata_peers, *storage_peers), bind_host, roles)
    local = Peer(node.name, get_connect_host(bind_host), peer.base_port)
    metadata = node.external_etcd or _locate_bundled_etcd(metadata_peers, local, options.data_directory)
    if node.external_bucket:
        # Replication in an external bucket is its operator's matter, and one copy is all that is known.
        stores = StoreLocations(metadata, node.external_bucket, 1)
    else:
        local_node = node.name if Role.STORAGE in roles else None
        objects = _locate_storage_nodes(
            metadata, storage_peers, options.data_directory, node.secret, local_node
        )
        stores = StoreLocations(metadata, replace(objects, zone=node.zone), objects.replication_factor)
    worker_count = get_default_worker_count() if options.worker_count is None else options.worker_count
    plan = NodePlan(
        peer=peer,
        directory=options.data_directory,
        roles=roles,
        stores=stores,
        secret=node.secret,
        worker_count=worker_count,
        api_process_count=_get_api_process_count(
            options, 1 if roles == {Role.API} else CORES_PER_API_PROCESS
        ),
        cache_directory=options.cache_directory,
        cache_bytes=options.cache_bytes,
        coordinator_ports=tuple(peer.base_port + offset for offset in coordinator_offsets),
        core_count=_count_processes(),
        lookup_process_count=count_lookup_processes(),
        worker_niceness=_get_worker_niceness(worker_count, WORKER_NICENESS) if roles - {Role.WORKER} else 0,
        bind_host=bind_host,
        api_bind_host=_resolve_host("--api-bind", options.api_bind_host),
        metadata_peers=metadata_peers,
        storage_peers=storage_peers,
        allow_missing_peers=node.allow_missing_peers,
    )
    identity = {"command": "`chainfill node`"}
    if Role.METADATA in roles or plan.stores_copies:
        identity["--name"] = node.name
    if Role.METADATA in roles:
        identity[PEERS_OPTION] = ",".join(peer.name for peer in metadata_peers)
    if plan.stores_copies:
        identity["a replication factor of"] = str(stores.replication_factor)
        identity[SECRET_OPTION] = derive_key(node.secret, "fingerprint")[:4].hex()
    return Deployment((plan,), identity, is_self_contained=False)


def _locate_storage_nodes(
    metadata: EtcdLocation, peers: Sequence[Peer], directory: Path, secret: str, local_node: str | None
) -> ReplicatedLocation:
    """`local_node` is the name of the node in `directory`, if it has the storage role."""
    garage_endpoints = tuple(f"http://{peer.get_address(Service.GARAGE_S3)}" for peer in peers)
    return ReplicatedLocation(
        metadata=metadata,
        tls=ClusterTls(directory / "runtime"),
        replication_factor=min(len(peers), MAX_REPLICATION_FACTOR),
        addresses={peer.name: peer.get_address(Service.STORAGE) for peer in peers},
        local_node=local_node,
        local_directory=directory / "storage" / "segments" if local_node else None,
        socket_directory=directory / "runtime",
        socket_nodes=(local_node,) if local_node else (),
        garage=S3Location(garage_endpoints, "chainfill", "garage", *derive_s3_credentials(secret)),
        has_garage_files=bool(local_node) and (directory / "storage" / "meta").exists(),
    )


def _get_local_worker_count(options: CommonOptions, default_count: int) -> int:
    if options.worker_count is not None:
        return options.worker_count
    return min(default_count, MAX_DEFAULT_LOCAL_WORKER_COUNT)


def _get_worker_niceness(worker_count: int, default_niceness: int = 0) -> int:
    """Among many workers, the leader that they all wait for would get no more time than each of them."""
    return MAX_NICENESS if worker_count > MAX_WORKERS_PER_CORE * count_usable_cores() else default_niceness


def _get_api_process_count(options: CommonOptions, cores_per_process: int) -> int:
    return options.api_process_count or max(1, _count_processes() // cores_per_process)


def _choose_roles(
    node: NodeOptions, metadata_peers: Sequence[Peer], storage_peers: Sequence[Peer]
) -> frozenset[Role]:
    peer_lists = {Role.METADATA: metadata_peers, Role.STORAGE: storage_peers}
    required = {role for role, peers in peer_lists.items() if any(peer.name == node.name for peer in peers)}
    roles = node.roles or INDEXER_ROLES | required | ({Role.STORAGE} if node.external_bucket else set())
    if Role.METADATA in required - roles:
        raise ChainfillError(f"{node.name} is in --peers, so its --roles must include metadata")
    if Role.STORAGE in required - roles:
        raise ChainfillError(
            f"{node.name} is in --storage-peers (by default the same as --peers), "
            "so its --roles must include storage"
        )
    if Role.METADATA in roles - required:
        raise ChainfillError(f"The metadata role needs {node.name} to be in --peers, and no --etcd")
    return roles


def _identify_node(
    node: NodeOptions, port: int, peers: Sequence[Peer], bind_host: str, roles: frozenset[Role]
) -> Peer:
    """Return the name and address under which the other nodes know this one."""
    addresses = _resolve_peers(peers)
    remote_addresses = [address for address in addresses if not ipaddress.ip_address(address).is_loopback]
    is_listening = bool(roles - {Role.WORKER, Role.API})
    if is_listening and remote_addresses and ipaddress.ip_address(bind_host).is_loopback:
        raise ChainfillError(
            f"{node.name} listens only on {bind_host}, where its peers cannot reach it. "
            "Pass --bind with its private address, or --bind 0.0.0.0."
        )
    entries = {peer for peer in peers if peer.name == node.name}
    if len(entries) > 1:
        raise ChainfillError(f"--peers and --storage-peers give different addresses for {node.name}")
    for entry in entries:
        if node.is_port_explicit and entry.base_port != port:
            raise ChainfillError(
                f"--port is {port}, but the peer list gives {node.name} port {entry.base_port}"
            )
        return entry
    if node.advertised_host is not None or bind_host != "0.0.0.0":
        return Peer(node.name, node.advertised_host or bind_host, port)
    if not addresses:
        return Peer(node.name, socket.gethostname(), port)
    # Connecting a UDP socket sends nothing. It only selects the local address that routes to the peer.
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect(((remote_addresses or addresses)[0], port))
        return Peer(node.name, probe.getsockname()[0], port)


def _resolve_peers(peers: Sequence[Peer]) -> list[str]:
    """A machine that is down may have no DNS record, so only a list without any known host is an error."""
    addresses, errors = [], []
    for peer in peers:
        try:
            addresses.append(_resolve_host("--peers", peer.host))
        except ChainfillError as error:
            errors.append(error)
    if errors and not addresses:
        raise errors[0]
    return addresses


def _resolve_host(option: str, host: str) -> str:
    try:
        return socket.gethostbyname(host)
    except (OSError, UnicodeError) as error:
        raise ChainfillError(f"{option}: cannot resolve {host!r} to an IPv4 address: {error}") from error


def _locate_bundled_etcd(peers: Sequence[Peer], local: Peer, directory: Path) -> EtcdLocation:
    files = ClusterTls(directory / "runtime")
    # Each node has its own order of the other members, which spreads the clients over them.
    ordered = sorted(peers, key=lambda peer: (peer.name != local.name, derive_key(local.name, peer.name)))
    ordered = [local if peer.name == local.name else peer for peer in ordered]
    urls = tuple(f"https://{peer.get_address(Service.ETCD_CLIENT)}" for peer in ordered)
    node_names = {url: peer.name for url, peer in zip(urls, ordered, strict=True)}
    disk_check_urls = {
        url: f"https://{peer.get_address(Service.SUPERVISOR)}/{peer.name}/{DISK_REPORT}"
        for url, peer in zip(urls, ordered, strict=True)
    }
    return EtcdLocation(
        urls,
        node_names=node_names,
        disk_check_urls=disk_check_urls,
        ca_file=files.ca_file,
        certificate_file=files.certificate_file,
    )
