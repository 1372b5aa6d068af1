"""The options that `chainfill run`, `chainfill cluster` and `chainfill node` share."""

import functools
import inspect
from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum
from typing import TYPE_CHECKING, Annotated, Any

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, ConfigArgument, DataDirectoryOption

if TYPE_CHECKING:
    from chainfill.supervisor.plans import CommonOptions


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


@dataclass(frozen=True)
class DeploymentOptions:
    config_path: ConfigArgument
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY
    worker_count: WorkersOption = None
    api_process_count: ApiProcessesOption = None
    coordinator_count: CoordinatorsOption = 1
    cache_gib: CacheOption = None
    log_format: LogFormatOption = LogFormat.TEXT
    replaces_secret: ReplaceSecretOption = False

    def build_plan_options(self, port: int, api_bind_host: str) -> "CommonOptions":
        from chainfill.supervisor.plans import CommonOptions

        return CommonOptions(
            self.data_directory.absolute(),
            port,
            self.worker_count,
            self.api_process_count,
            api_bind_host,
            self.cache_gib,
            self.coordinator_count,
        )


def expand_deployment_options(command: Callable[..., None]) -> Callable[..., None]:
    """Show Typer the fields of `DeploymentOptions` in place of the first parameter of `command`."""
    shared = inspect.signature(DeploymentOptions).parameters
    _, *own = inspect.signature(command).parameters.values()

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        fields = {name: arguments.pop(name) for name in shared if name in arguments}
        command(DeploymentOptions(**fields), **arguments)

    parameters = [item.replace(kind=item.KEYWORD_ONLY) for item in (*own, *shared.values())]
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {item.name: item.annotation for item in parameters}
    return run_command
