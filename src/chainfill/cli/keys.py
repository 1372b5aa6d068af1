"""`chainfill keys`."""

from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Annotated

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from chainfill.cli.store_access import run_on_store
from chainfill.runtime.errors import ChainfillError

app = typer.Typer(help="Create, list and revoke API keys.", no_args_is_help=True)


def _describe_unconfirmed_change(process_names: Iterable[str], effect: str) -> str:
    return (
        f"The change is saved, but these API processes have not confirmed it: {', '.join(process_names)}. "
        f"If they are running without access to the metadata store, they {effect} for up to an hour. "
        "Stop or reconnect them."
    )


@app.command("create")
def create_key(
    name: Annotated[str, typer.Argument(help="Who or what uses the key.")],
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    rate: Annotated[float, typer.Option(min=0.001, max=1e6, help="Requests a second on each node.")] = 100,
    streams: Annotated[int, typer.Option(min=0, max=10**6, help="Open streams on each API process.")] = 100,
) -> None:
    """Create a key and print it. It is stored hashed and cannot be shown again."""
    from chainfill.api.auth import keys

    token = run_on_store(data_directory, lambda store: keys.create_key(store, name, rate, streams))
    try:
        leases = run_on_store(data_directory, keys.wait_for_servers)
    finally:
        print(token)
    if keyless_names := [process_name for process_name, lease in leases.items() if lease.is_keyless]:
        raise ChainfillError(_describe_unconfirmed_change(keyless_names, "serve local clients without a key"))
    if leases:
        typer.echo(_describe_unconfirmed_change(leases, "refuse this key"), err=True)


@app.command("list")
def list_keys(data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY) -> None:
    """List the keys with their quotas, and their usage on all nodes since they were created."""
    from rich.console import Console
    from rich.filesize import decimal
    from rich.table import Table

    from chainfill.api.auth import keys
    from chainfill.api.auth.usage import Usage, read_usage

    table = Table("Name", "Requests/s", "Streams", "Created (UTC)", "State", box=None)
    for heading in ("Requests", "Refused", "CPU (s)", "Sent"):
        table.add_column(heading, justify="right")
    usage_by_id = run_on_store(data_directory, read_usage)
    for key in run_on_store(data_directory, keys.list_keys):
        usage = usage_by_id.get(key.id, Usage())
        table.add_row(
            key.name,
            f"{key.requests_per_second:g}",
            str(key.max_streams),
            f"{datetime.fromtimestamp(key.creation_time, UTC):%Y-%m-%d %H:%M}",
            "revoked" if key.revoked else "active",
            f"{usage.request_count:.0f}",
            f"{usage.rejected_count:.0f}",
            f"{usage.cpu_seconds:.2f}",
            decimal(int(usage.byte_count)),
        )
    # At the width of a narrow terminal or a pipe, the figures would be cut.
    Console(markup=False, emoji=False, width=400).print(table)


@app.command("revoke")
def revoke_key(name: str, data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY) -> None:
    """Revoke a key and end its requests, exports and streams."""
    from chainfill.api.auth import keys
    from chainfill.api.auth.revocations import synchronize_revocations

    run_on_store(data_directory, lambda store: keys.revoke_key(store, name))
    run_on_store(data_directory, lambda store: synchronize_revocations(store, data_directory))
    if leases := run_on_store(data_directory, keys.wait_for_servers):
        raise ChainfillError(_describe_unconfirmed_change(leases, "accept this key"))
    print(f"Revoked the key {name!r}.")
