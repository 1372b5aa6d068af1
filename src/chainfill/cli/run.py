"""`chainfill run`, `chainfill cluster` and `chainfill node`."""

import os
from collections.abc import Callable
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, ConfigArgument, DataDirectoryOption
from chainfill.supervisor.topology import LOOPBACK_HOST, MAX_LOCAL_NODE_COUNT

if TYPE_CHECKING:
    from chainfill.supervisor.plans import CommonOptions, Deployment

DEFAULT_PORT = 8080
EXTERNAL_PANEL = "Existing stores"


class LogFormat(StrEnum):
    TEXT = "text"
    JSON = "json"


WorkersOption = Annotated[
    int | None, typer.Option("--workers", min=0, help="Worker processes.", show_default="from the cores")
]
ApiProcessesOption = Annotated[
    int | None,
    typer.Option(
        "--api-processes",
        min=1,
        help="API processes that share a node's port.",
        show_default="from the cores",
    ),
]
CoordinatorsOption = Annotated[
    int,
    typer.Option(
        "--coordinators", min=1, max=16, help="Coordinator processes of each node, for many chains."
    ),
]
ApiBindOption = Annotated[
    str, typer.Option("--api-bind", help="Address of the API. Beyond loopback it requires API keys.")
]
CacheOption = Annotated[
    float | None,
    typer.Option(
        "--cache-gib",
        min=0.01,
        help="Disk cache of segments and indexes.",
        show_default="half of the free disk",
    ),
]
LogFormatOption = Annotated[LogFormat, typer.Option("--log-format", help="Format of the log on stderr.")]
StoresOnlyOption = Annotated[
    bool,
    typer.Option("--stores-only", help="Start only etcd and the storage nodes, for `chainfill restore`."),
]
ReplaceSecretOption = Annotated[
    bool,
    typer.Option(
        "--replace-secret",
        help="Accept a store with another secret, and replace its rpc_urls with those of CONFIG. "
        "Give it for one start only.",
    ),
]


def run_embedded(
    config_path: ConfigArgument,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    port: Annotated[int, typer.Option(help="Port of the API.")] = DEFAULT_PORT,
    worker_count: WorkersOption = None,
    api_process_count: ApiProcessesOption = None,
    coordinator_count: CoordinatorsOption = 1,
    api_bind_host: ApiBindOption = LOOPBACK_HOST,
    cache_gib: CacheOption = None,
    log_format: LogFormatOption = LogFormat.TEXT,
    replaces_secret: ReplaceSecretOption = False,
) -> None:
    """Index and serve on one machine, with SQLite and a directory as the stores."""
    from chainfill.supervisor.plans import CommonOptions, plan_embedded

    options = CommonOptions(
        data_directory.absolute(),
        port,
        worker_count,
        api_process_count,
        api_bind_host,
        cache_gib,
        coordinator_count,
    )
    _supervise_deployment(
        config_path, options, lambda: plan_embedded(options), log_format, replaces_secret, stores_only=False
    )


def run_cluster(
    config_path: ConfigArgument,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    port: Annotated[
        int, typer.Option(help="Node i serves the API on this port + i. Other ports are below this + 200.")
    ] = DEFAULT_PORT,
    worker_count: WorkersOption = None,
    node_count: Annotated[int, typer.Option("--nodes", min=1, max=MAX_LOCAL_NODE_COUNT, help="Nodes.")] = 3,
    api_process_count: ApiProcessesOption = None,
    coordinator_count: CoordinatorsOption = 1,
    api_bind_host: ApiBindOption = LOOPBACK_HOST,
    cache_gib: CacheOption = None,
    log_format: LogFormatOption = LogFormat.TEXT,
    replaces_secret: ReplaceSecretOption = False,
    stores_only: StoresOnlyOption = False,
) -> None:
    """Run a whole replicated cluster on this machine."""
    from chainfill.supervisor.plans import CommonOptions, plan_local_cluster

    options = CommonOptions(
        data_directory.absolute(),
        port,
        worker_count,
        api_process_count,
        api_bind_host,
        cache_gib,
        coordinator_count,
    )
    _supervise_deployment(
        config_path,
        options,
        lambda: plan_local_cluster(options, node_count),
        log_format,
        replaces_secret,
        stores_only,
    )


def run_node(
    config_path: ConfigArgument,
    name: Annotated[str, typer.Option(help="This node's name, unique in the cluster.")],
    peers: Annotated[
        str,
        typer.Option(
            metavar="LIST",
            help="The etcd members, usually 3 or 5, each as HOST, HOST:PORT, NAME=HOST or NAME=HOST:PORT. "
            "PORT is that node's --port. The same on every node.",
        ),
    ] = "",
    storage_peers: Annotated[
        str, typer.Option(metavar="LIST", help="The first storage nodes.", show_default="--peers")
    ] = "",
    roles: Annotated[
        str | None,
        typer.Option(
            metavar="LIST",
            help="Any of metadata, storage, coordinator, worker and api.",
            show_default="the last three, and those that the peer lists assign",
        ),
    ] = None,
    secret_file: Annotated[
        Path | None, typer.Option(help="File with the cluster's secret.", show_default="$CHAINFILL_SECRET")
    ] = None,
    bind_host: Annotated[str, typer.Option("--bind", help="Address of the internal ports.")] = LOOPBACK_HOST,
    advertised_host: Annotated[
        str | None,
        typer.Option(
            "--advertise",
            help="Host at which others reach a node that is in no peer list.",
            show_default="its address toward the peers",
        ),
    ] = None,
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    port: Annotated[
        int | None,
        typer.Option(
            help="Port of the API. Internal ports are 20 to 180 above it, and more with --coordinators.",
            show_default=f"its PORT in --peers, or {DEFAULT_PORT}",
        ),
    ] = None,
    worker_count: WorkersOption = None,
    api_process_count: ApiProcessesOption = None,
    coordinator_count: CoordinatorsOption = 1,
    api_bind_host: Annotated[
        str | None,
        typer.Option(
            "--api-bind",
            help="Address of the API. Beyond loopback it requires API keys.",
            show_default="--bind",
        ),
    ] = None,
    cache_gib: CacheOption = None,
    log_format: LogFormatOption = LogFormat.TEXT,
    replaces_secret: ReplaceSecretOption = False,
    stores_only: StoresOnlyOption = False,
    zone: Annotated[
        str,
        typer.Option(
            help="Copies of a segment go to different zones where possible.", show_default="its host"
        ),
    ] = "",
    allow_missing_peers: Annotated[
        bool,
        typer.Option(
            "--allow-missing-peers",
            help="Start etcd from a majority of --peers when the rest are lost. "
            "This can lose commits if one of the majority has an old or empty disk.",
        ),
    ] = False,
    etcd_urls: Annotated[
        str,
        typer.Option(
            "--etcd",
            metavar="LIST",
            help="Client URLs of an existing etcd. A login comes from CHAINFILL_ETCD_USER=NAME:PASSWORD.",
            rich_help_panel=EXTERNAL_PANEL,
        ),
    ] = "",
    etcd_prefix: Annotated[
        str, typer.Option(help="Prefix of all etcd keys.", rich_help_panel=EXTERNAL_PANEL)
    ] = "chainfill/",
    etcd_ca_file: Annotated[
        Path | None, typer.Option(help="Authority of etcd's certificates.", rich_help_panel=EXTERNAL_PANEL)
    ] = None,
    etcd_cert_file: Annotated[
        Path | None, typer.Option(help="Client certificate for etcd.", rich_help_panel=EXTERNAL_PANEL)
    ] = None,
    etcd_key_file: Annotated[
        Path | None, typer.Option(help="Key of that certificate.", rich_help_panel=EXTERNAL_PANEL)
    ] = None,
    s3_bucket: Annotated[
        str | None,
        typer.Option(
            help="An existing bucket, with credentials from the AWS_* variables.",
            rich_help_panel=EXTERNAL_PANEL,
        ),
    ] = None,
    s3_endpoints: Annotated[
        str,
        typer.Option(
            "--s3-endpoint",
            metavar="LIST",
            help="S3 URLs.",
            show_default="AWS",
            rich_help_panel=EXTERNAL_PANEL,
        ),
    ] = "",
    s3_region: Annotated[
        str, typer.Option(envvar="AWS_REGION", help="Region of the bucket.", rich_help_panel=EXTERNAL_PANEL)
    ] = "us-east-1",
) -> None:
    """Run one machine of a cluster."""
    from chainfill.supervisor.credentials import read_secret
    from chainfill.supervisor.external_stores import locate_external_bucket, locate_external_etcd
    from chainfill.supervisor.plans import CommonOptions, NodeOptions, plan_node
    from chainfill.supervisor.topology import parse_peers, parse_roles

    base_port = DEFAULT_PORT if port is None else port
    node = NodeOptions(
        name=name,
        # Removed from the environment, which every child process inherits.
        secret=read_secret(secret_file, os.environ.pop("CHAINFILL_SECRET", None)),
        peers=parse_peers("--peers", peers, base_port),
        storage_peers=parse_peers("--storage-peers", storage_peers, base_port),
        roles=None if roles is None else parse_roles(roles),
        bind_host=bind_host,
        advertised_host=advertised_host,
        is_port_explicit=port is not None,
        allow_missing_peers=allow_missing_peers,
        external_etcd=locate_external_etcd(
            etcd_urls, etcd_prefix, etcd_ca_file, etcd_cert_file, etcd_key_file
        ),
        external_bucket=locate_external_bucket(s3_bucket, s3_endpoints, s3_region),
        zone=zone,
    )
    options = CommonOptions(
        data_directory.absolute(),
        base_port,
        worker_count,
        api_process_count,
        api_bind_host or bind_host,
        cache_gib,
        coordinator_count,
    )
    deployment = plan_node(options, node)
    _supervise_deployment(config_path, options, lambda: deployment, log_format, replaces_secret, stores_only)


def _supervise_deployment(
    config_path: Path,
    options: "CommonOptions",
    plan_deployment: Callable[[], "Deployment"],
    log_format: LogFormat,
    replaces_secret: bool,
    stores_only: bool,
) -> None:
    from chainfill.supervisor.supervisor import SupervisorOptions, run_supervisor

    async def show_progress(api_url: str, api_key: str) -> None:
        # Imported this late, it does not delay the start of the other processes.
        from chainfill.cli import progress

        await progress.show_progress(api_url, api_key)

    is_json_log = log_format == LogFormat.JSON
    run_supervisor(
        SupervisorOptions(
            config_path, options.data_directory, is_json_log, stores_only, replaces_secret, show_progress
        ),
        plan_deployment,
    )
