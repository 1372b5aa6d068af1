"""`chainfill sink`."""

import signal
from functools import partial
from typing import Annotated

import typer

from chainfill.cli.api_options import ApiKeyOption, ApiUrlOption, LocalNodeOption, resolve_api_access

app = typer.Typer(no_args_is_help=True, help="Keep a copy of the events in another database.")


@app.command("postgres")
def run_postgres_sink(
    dsn: Annotated[str, typer.Argument(envvar="CHAINFILL_DSN", help="postgresql://USER@HOST/DATABASE")],
    chains: Annotated[list[str] | None, typer.Option("--chain", help="Repeatable. Default: all.")] = None,
    is_finalized_only: Annotated[
        bool, typer.Option("--finalized", help="Copy only finalized events.")
    ] = False,
    connection_count: Annotated[
        int,
        typer.Option("--connections", min=1, max=64, help="Tables of a chain that load at the same time."),
    ] = 4,
    api_url: ApiUrlOption = None,
    api_key: ApiKeyOption = None,
    data_directory: LocalNodeOption = None,
) -> None:
    """Keep one table per source and event in PostgreSQL in step with the API, until interrupted."""
    from chainfill.sinks.postgres.service import run_sink
    from chainfill.supervisor.log_format import configure_logging

    # All state is transactional, so an interrupt need not wait for the loading threads.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    configure_logging(is_json=False, process_name="sink")
    run_sink(
        dsn,
        partial(resolve_api_access, api_url, api_key, data_directory),
        chains or (),
        is_finalized_only,
        connection_count,
    )
