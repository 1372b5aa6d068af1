"""`chainfill run`, `chainfill cluster` and `chainfill node`."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.deployment_options import (
    ApiBindOption,
    DeploymentOptions,
    LogFormat,
    StoresOnlyOption,
    expand_deployment_options,
)
from chainfill.supervisor.topology import LOOPBACK_HOST, MAX_LOCAL_NODE_COUNT

if TYPE_CHECKING:
    from chainfill.supervisor.plans import Deployment

DEFAULT_PORT = 8080
EXTERNAL_PANEL = "Existing stores"


@expand_deployment_options
def run_embedded(
    options: DeploymentOptions,
    port: Annotated[int, typer.Option(help="Port of the API.")] = DEFAULT_PORT,
    api_bind_host: ApiBindOption = LOOPBACK_HOST,
) -> None:
    """Index and serve on one machine, with SQLite and a directory as the stores."""
    from chainfill.supervisor.plans import plan_embedded

    _supervise_deployment(
        options, lambda: plan_embedded(options.build_plan_options(port, api_bind_host)), stores_only=False
    )


@expand_deployment_options
def run_cluster(
    options: DeploymentOptions,
    port: Annotated[
        int, typer.Option(help="Node i serves the API on this port + i. Other ports are below this + 200.")
    ] = DEFAULT_PORT,
    node_count: Annotated[int, typer.Option("--nodes", min=1, max=MAX_LOCAL_NODE_COUNT, help="Nodes.")] = 3,
    api_bind_host: ApiBindOption = LOOPBACK_HOST,
    stores_only: StoresOnlyOption = False,
) -> None:
    """Run a whole replicated cluster on this machine."""
    from chainfill.supervisor.plans import plan_local_cluster

    plan_options = options.build_plan_options(port, api_bind_host)
    _supervise_deployment(options, lambda: plan_local_cluster(plan_options, node_count), stores_only)


@expand_deployment_options
def run_node(
    options: DeploymentOptions,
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
    port: Annotated[
        int | None,
        typer.Option(
            help="Port of the API. Internal ports are 20 to 180 above it, and more with --coordinators.",
            show_default=f"its PORT in --peers, or {DEFAULT_PORT}",
        ),
    ] = None,
    api_bind_host: Annotated[
        str | None,
        typer.Option(
            "--api-bind",
            help="Address of the API. Beyond loopback it requires API keys.",
            show_default="--bind",
        ),
    ] = None,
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
    from chainfill.supervisor.plans import NodeOptions, plan_node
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
    deployment = plan_node(options.build_plan_options(base_port, api_bind_host or bind_host), node)
    _supervise_deployment(options, lambda: deployment, stores_only)


def _supervise_deployment(
    options: DeploymentOptions, plan_deployment: Callable[[], "Deployment"], stores_only: bool
) -> None:
    from chainfill.supervisor.supervisor import SupervisorOptions, run_supervisor

    async def show_progress(api_url: str, api_key: str) -> None:
        # Imported this late, it does not delay the start of the other processes.
        from chainfill.cli import progress

        await progress.show_progress(api_url, api_key)

    is_json_log = options.log_format == LogFormat.JSON
    run_supervisor(
        SupervisorOptions(
            options.config_path,
            options.data_directory.absolute(),
            is_json_log,
            stores_only,
            options.replaces_secret,
            show_progress,
        ),
        plan_deployment,
    )
