"""Starts the processes of a deployment in order, keeps them running, and stops them on a signal."""

import asyncio
import contextlib
import dataclasses
import errno
import logging
import os
import signal
import socket
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.rpc.transport.proxy import NO_PROXY_VARIABLE
from chainfill.runtime.errors import ChainfillError, get_first_error
from chainfill.runtime.files import raise_open_file_limit, sync_path
from chainfill.settings import ProcessSettings, S3Location, SqliteLocation
from chainfill.supervisor.credentials import derive_config_key
from chainfill.supervisor.data_directory import (
    CONFIG_WARNING_FILE,
    METADATA_MARKER_FILE,
    NEW_DIRECTORY_FILE,
    SECRET_FILE,
    SECRET_OPTION,
    DataDirectoryError,
    check_embedded_metadata,
    check_identity,
    describe_lost_metadata,
    get_modification_time,
    is_first_start,
    lock_data_directory,
    mark_new_directory,
    record_metadata,
    write_identity,
    write_store_access,
)
from chainfill.supervisor.fork_client import ForkClient
from chainfill.supervisor.fork_protocol import Initialize
from chainfill.supervisor.local_api import create_local_api
from chainfill.supervisor.log_format import configure_logging
from chainfill.supervisor.plans import Deployment
from chainfill.supervisor.processes import Process, ProcessRegistry, ProcessSpec, supervise_process
from chainfill.supervisor.staggering import stagger_starts
from chainfill.supervisor.topology import NodePlan, ProcessRole, Role, ScanRole, Service, get_connect_host
from chainfill.supervisor.waiting import Waiter

if TYPE_CHECKING:
    from chainfill.supervisor.config_publishing import StartingNode

logger = logging.getLogger(__name__)

PORT_RELEASE_SECONDS = 1.0
"""The children of a supervisor that was just killed need a moment to exit."""
BUCKET_CHECK_SECONDS = 2.0
"""After this, the check continues beside the node's processes, so that an outage does not block the start."""
DISPLAY_DELAY_SECONDS = 0.05
"""The display's imports block the event loop, so the requests to start the processes go first."""

ProgressDisplay = Callable[[str, str], Coroutine[Any, Any, None]]


@dataclasses.dataclass(frozen=True)
class SupervisorOptions:
    config_path: Path
    data_directory: Path
    is_json_log: bool
    stores_only: bool
    replaces_secret: bool
    show_progress: ProgressDisplay
    """Runs beside the processes, with the URL of a local API server and a key for it."""


def run_supervisor(options: SupervisorOptions, plan_deployment: Callable[[], Deployment]) -> None:
    """Run until SIGINT or SIGTERM. `plan_deployment` is called once the data directory is locked."""
    configure_logging(options.is_json_log, "supervisor")
    raise_open_file_limit()
    with lock_data_directory(options.data_directory):
        try:
            asyncio.run(_run_until_signal(_run_deployment(options, plan_deployment)))
        except* ChainfillError as errors:
            raise get_first_error(errors) from None


async def _run_until_signal(main: Coroutine[Any, Any, None]) -> None:
    task = asyncio.create_task(main)

    def request_stop() -> None:
        # A second cancellation would interrupt the stop, which has its own timeouts.
        if not task.cancelling():
            logger.info("Stopping")
            task.cancel()

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, request_stop)
    with contextlib.suppress(asyncio.CancelledError):
        await task


async def _run_deployment(options: SupervisorOptions, plan_deployment: Callable[[], Deployment]) -> None:
    directory = options.data_directory
    with _explain_os_errors(directory):
        has_secret_file = (directory / SECRET_FILE).exists()
        deployment = plan_deployment()
    plans = deployment.nodes
    _exclude_peers_from_proxy(plans[0])
    identity = {
        option: value
        for option, value in deployment.identity.items()
        if option != SECRET_OPTION or not options.replaces_secret
    }
    is_resumed = check_identity(directory, identity, options.stores_only)
    metadata = plans[0].stores.metadata
    if isinstance(metadata, SqliteLocation):
        await check_embedded_metadata(directory, metadata)
    new_marker = directory / NEW_DIRECTORY_FILE
    # Before etcd starts, since its member writes `METADATA_MARKER_FILE`.
    empty_store_reason = _explain_empty_store(plans, directory)
    registry = ProcessRegistry(directory)
    roles = frozenset().union(*(plan.roles for plan in plans if not options.stores_only))
    requires_endpoint = deployment.is_self_contained and not is_resumed
    # Before the file is loaded, so that the loaded content is at least this new.
    file_time = get_modification_time(options.config_path)
    uses_etcd = not isinstance(metadata, SqliteLocation)
    forks = ForkClient(
        Initialize(options.config_path, roles, options.is_json_log, requires_endpoint, is_resumed, uses_etcd)
    )

    # The stack unwinds in reverse: the indexer stops while its stores still run.
    async with contextlib.AsyncExitStack() as cleanup:
        for plan in plans:
            await _check_ports(plan, cleanup)
        cleanup.push_async_callback(forks.close)
        connection = asyncio.create_task(forks.connect())
        await asyncio.sleep(0)
        # Imported while the fork server imports its own modules, so that they do not delay the start.
        from chainfill.metastore.connect import create_metadata_store
        from chainfill.supervisor.certificates import write_certificates
        from chainfill.supervisor.config_publishing import StartingNode
        from chainfill.supervisor.config_warning import read_abi_times, report_config_differences

        if uses_etcd:
            from chainfill.supervisor.store_servers import create_etcd_members, create_garage_nodes
        await connection

        with _explain_os_errors(directory):
            if not is_resumed or (options.stores_only and new_marker.exists()):
                mark_new_directory(directory, is_restore=options.stores_only)
            if options.stores_only:
                record_metadata(plans[0].directory)
            write_identity(directory, deployment.identity)
            write_store_access(directory, plans[0])
            for plan in plans:
                write_certificates(plan)
        if uses_etcd:
            with _explain_os_errors(directory):
                members = await create_etcd_members(plans, cleanup, options.stores_only)
                garage_nodes = await create_garage_nodes(plans)
            specs = [member.spec for member in members] + [node.spec for node in garage_nodes]
            storage_plans = [plan for plan in plans if plan.stores_copies]
            specs += [
                _create_indexer_spec(plan, Role.STORAGE, "storage", forks, "") for plan in storage_plans
            ]
            await cleanup.enter_async_context(_run_processes(specs, registry))
            # Later, a node has to serve while the others make up for one of its stores.
            if deployment.is_self_contained and not is_resumed:
                for member in members:
                    await member.is_ready.wait()
        if options.stores_only:
            await asyncio.Future()
        store = await cleanup.enter_async_context(create_metadata_store(metadata))
        if not deployment.is_self_contained:
            from chainfill.supervisor.replication_factor import check_replication_factor

            checks = await cleanup.enter_async_context(asyncio.TaskGroup())
            checks.create_task(check_replication_factor(plans[0], store))
        names, chains = [plan.name for plan in plans], forks.config.chains
        node = StartingNode(
            names,
            plans[0].secret,
            chains,
            file_time,
            is_new_directory=new_marker.exists(),
            replaces_secret=options.replaces_secret,
            has_generated_secret=deployment.is_self_contained and not has_secret_file,
            abi_times={str(path): value for path, value in read_abi_times(options.config_path).items()},
        )
        await _join_cluster(deployment, store, node, new_marker, empty_store_reason)
        record_metadata(plans[0].directory)
        if isinstance(bucket := plans[0].stores.objects, S3Location) and roles != {Role.METADATA}:
            from chainfill.supervisor.bucket_marker import check_bucket

            await asyncio.wait(
                [checks.create_task(check_bucket(plans[0], bucket))], timeout=BUCKET_CHECK_SECONDS
            )
        (directory / "observed_config.toml").unlink(missing_ok=True)  # Format 3 kept this copy of the file.
        await cleanup.enter_async_context(
            report_config_differences(plans[0], store, options.config_path, directory, chains)
        )
        local_api = create_local_api(directory, plans)
        specs = [
            spec for plan in plans for spec in _list_indexer_processes(plan, forks, local_api.key, directory)
        ]
        specs.sort(key=lambda spec: spec.role not in (Role.COORDINATOR, Role.WORKER))
        specs = stagger_starts(specs, len(plans[0].storage_peers))
        await cleanup.enter_async_context(_run_processes(specs, registry))
        api_urls = local_api.urls
        logger.info("Data directory: %s. API: %s", directory, ", ".join(api_urls) or "not on this node")
        try:
            if api_urls:
                await asyncio.sleep(DISPLAY_DELAY_SECONDS)
                await options.show_progress(api_urls[0], local_api.key)
        except Exception:
            logger.exception("The progress display failed; indexing continues")
        await asyncio.Future()


def _exclude_peers_from_proxy(plan: NodePlan) -> None:
    """The S3 client and etcd obey HTTP(S)_PROXY, but a proxy cannot reach loopback or private addresses."""
    os.environ[NO_PROXY_VARIABLE] = os.environ.get("NO_PROXY") or os.environ.get("no_proxy", "")
    hosts = [os.environ[NO_PROXY_VARIABLE], get_connect_host(plan.bind_host)]
    hosts += (peer.host for peer in plan.storage_peers + plan.metadata_peers)
    os.environ["NO_PROXY"] = ",".join(filter(None, hosts))


@contextlib.contextmanager
def _explain_os_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise DataDirectoryError(f"Cannot set up the node in {directory}: {error}") from error


@contextlib.asynccontextmanager
async def _run_processes(specs: Iterable[ProcessSpec], registry: ProcessRegistry) -> AsyncIterator[None]:
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(_run_process(spec, registry)) for spec in specs]
        yield
        for task in tasks:
            task.cancel()


async def _run_process(spec: ProcessSpec, registry: ProcessRegistry) -> None:
    await asyncio.sleep(spec.start_delay_seconds)
    async with asyncio.TaskGroup() as group:
        task = group.create_task(supervise_process(spec, registry))
        if spec.wait_until_obsolete is not None:
            await spec.wait_until_obsolete()
            task.cancel()


def _reserve_port(listener: socket.socket) -> socket.socket:
    """Keep the port bound, but let the API processes share it. Another deployment's check then fails."""
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
    listener.shutdown(socket.SHUT_RD)  # It stops listening.
    return listener


async def _check_ports(plan: NodePlan, cleanup: contextlib.AsyncExitStack) -> None:
    services_by_role = {
        Role.API: [Service.API],
        Role.COORDINATOR: [Service.COORDINATOR] if plan.coordinator_ports[0] else [],
        Role.METADATA: [Service.SUPERVISOR, Service.ETCD_CLIENT]
        + ([] if plan.peer_socket_directory else [Service.ETCD_PEER]),
        Role.STORAGE: [Service.LOOKUP, Service.TASK]
        + ([Service.STORAGE] if plan.stores_copies else [])
        + ([Service.GARAGE_S3, Service.GARAGE_RPC] if plan.runs_garage else []),
    }
    deadline = time.monotonic() + PORT_RELEASE_SECONDS
    for service in sorted({service for role in plan.roles for service in services_by_role.get(role, ())}):
        host = plan.api_bind_host if service == Service.API else plan.bind_host
        port = plan.peer.get_port(service)
        while True:
            try:
                listener = socket.create_server((host, port))
                if service == Service.API:
                    cleanup.enter_context(_reserve_port(listener))
                else:
                    listener.close()
                break
            except OSError as error:
                purpose = f"{service.name.lower().replace('_', ' ')} port of {plan.name}"
                if error.errno != errno.EADDRINUSE:
                    raise ChainfillError(f"Cannot listen on {host}:{port} ({purpose}): {error}") from error
                if time.monotonic() > deadline:
                    raise ChainfillError(
                        f"Port {port} on {host} is already in use ({purpose}). Choose another --port."
                    ) from error
                await asyncio.sleep(0.05)


def _explain_empty_store(plans: Sequence[NodePlan], directory: Path) -> str | None:
    """Return why this node has to wait if the metadata store is empty, or None if it may initialize it."""
    if plans[0].metadata_peers and Role.METADATA not in plans[0].roles:
        return (
            "The metadata store is empty. This node waits for the peers' start, or for `chainfill restore`."
        )
    for marker in (plan.directory / METADATA_MARKER_FILE for plan in plans):
        if marker.exists() and not is_first_start(directory):
            return describe_lost_metadata("etcd", marker)
    return None


async def _join_cluster(
    deployment: Deployment,
    parent: MetadataStore,
    node: "StartingNode",
    new_marker: Path,
    empty_store_reason: str | None,
) -> None:
    """Wait until the store answers, refuse another format version or secret, and publish the file."""
    from chainfill.metastore.connect import create_metadata_store, ensure_store_id, open_metadata_store
    from chainfill.supervisor.config_publishing import publish_file
    from chainfill.supervisor.joining import (
        check_secret,
        wait_for_compatible_leader,
        wait_for_config_migration,
        wait_for_initialization,
    )

    location, can_lead = deployment.nodes[0].stores.metadata, Role.COORDINATOR in deployment.nodes[0].roles
    waiter = Waiter()
    while True:
        try:
            if empty_store_reason is not None:
                async with create_metadata_store(location, parent) as store:
                    await wait_for_initialization(store, empty_store_reason)
            if not deployment.is_self_contained:
                # Opening the store may upgrade its format, which must not happen under an older leader.
                async with create_metadata_store(location, parent) as store:
                    if not node.replaces_secret:
                        await check_secret(store, node.secret, can_lead)
                    await wait_for_compatible_leader(store, node.secret)
                    if not can_lead:
                        await wait_for_config_migration(store)
            async with await open_metadata_store(location, empty_store_reason is not None, parent) as store:
                await ensure_store_id(store)
            # Another client, since the first takes a new store id for a replaced store.
            async with await open_metadata_store(location, must_exist=True, parent=parent) as store:
                await publish_file(store, node)
            if new_marker.exists():
                new_marker.unlink()
                sync_path(new_marker.parent)
            return
        except MetadataUnavailableError as error:
            if isinstance(location, SqliteLocation):
                raise
            await waiter.sleep(f"Waiting for the metadata store: {error}")


def _get_coordinator_ports(plan: NodePlan) -> dict[str, int]:
    """By process name."""
    return {f"coordinator{index or ''}": port for index, port in enumerate(plan.coordinator_ports)}


def _list_indexer_processes(
    plan: NodePlan, forks: ForkClient, local_api_key: str, data_directory: Path
) -> Iterator[ProcessSpec]:
    names = {
        Role.COORDINATOR: list(_get_coordinator_ports(plan)),
        Role.WORKER: [f"worker{index}" for index in range(plan.worker_count)],
        Role.API: [f"api{index}" for index in range(plan.api_process_count)],
    }
    for role in names:
        for name in names[role] if role in plan.roles else ():
            yield _create_indexer_spec(
                plan, role, name, forks, local_api_key, data_directory / CONFIG_WARNING_FILE
            )
    if Role.API in plan.roles or Role.STORAGE in plan.roles:
        yield _create_indexer_spec(plan, ScanRole.INDEX, "index", forks, "")
    if Role.STORAGE in plan.roles:
        yield _create_indexer_spec(plan, ScanRole.TASK, "task", forks, "")
        for index in range(plan.lookup_process_count):
            yield _create_indexer_spec(plan, ScanRole.LOOKUP, f"lookup{index}", forks, "")


def _create_indexer_spec(
    plan: NodePlan,
    role: ProcessRole,
    name: str,
    forks: ForkClient,
    local_api_key: str,
    config_warning_path: Path | None = None,
) -> ProcessSpec:
    ports: dict[ProcessRole, int] = {
        Role.API: plan.peer.base_port,
        Role.COORDINATOR: _get_coordinator_ports(plan).get(name, 0),
        Role.STORAGE: plan.peer.get_port(Service.STORAGE),
    }
    settings = ProcessSettings(
        node=plan.name,
        name=f"{plan.name}/{name}",
        metadata=plan.stores.metadata,
        objects=plan.stores.objects,
        replication_factor=plan.stores.replication_factor,
        cache_directory=plan.cache_directory,
        scratch_directory=plan.directory / "scratch" / name,
        tls=plan.tls,
        cache_bytes=plan.cache_bytes,
        bind_host=plan.api_bind_host if role == Role.API else plan.bind_host,
        advertised_host=plan.peer.host,
        port=ports.get(role, 0),
        api_process_count=plan.api_process_count,
        lookup_port=plan.peer.get_port(Service.LOOKUP),
        task_port=plan.peer.get_port(Service.TASK),
        core_count=plan.core_count,
        is_api_node=Role.API in plan.roles,
        is_storage_node=Role.STORAGE in plan.roles,
        niceness=plan.worker_niceness if role == Role.WORKER else 0,
        config_key=derive_config_key(plan.secret) if role in (Role.COORDINATOR, Role.WORKER) else None,
        local_api_key=local_api_key if role == Role.API else None,
        config_warning_path=config_warning_path,
    )

    async def start_process() -> Process:
        from chainfill.supervisor.certificates import write_certificates

        write_certificates(plan)  # The data directory may have been emptied since the node's start.
        return await forks.start_process(role, settings)

    directories: dict[ProcessRole, Path] = {
        ScanRole.INDEX: settings.cache_directory,
        ScanRole.LOOKUP: settings.cache_directory,
        ScanRole.TASK: settings.cache_directory,
        Role.WORKER: settings.scratch_directory,
        Role.API: settings.cache_directory,
        Role.STORAGE: plan.directory / "storage",
    }
    return ProcessSpec(settings.name, role, plan.name, directories.get(role), start_process)
