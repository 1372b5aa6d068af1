"""Registers the commands and turns expected failures into one message."""

import os
import sys
from typing import Annotated

import typer

from chainfill.cli import (
    accept_reorg,
    apply,
    backup,
    demo,
    drain,
    export,
    init,
    keys,
    plan,
    prune,
    repair,
    run,
    sink,
    sql,
    status,
    verify,
)
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.printable import escape_unprintable
from chainfill.simulator.command import simulate

# Typer's own tracebacks can print local variables, which hold RPC URLs with API keys.
app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"chainfill {version('chainfill')}")
        raise typer.Exit


@app.callback()
def read_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Index the events of EVM chains into a complete, ordered database that follows reorgs."""


# Commands, in the order of `--help`.
app.command("demo")(demo.run_demo)
app.command("init")(init.write_config)
app.command("plan")(plan.plan_backfill)
app.command("run")(run.run_embedded)
app.command("cluster")(run.run_cluster)
app.command("node")(run.run_node)
app.command("simulate")(simulate)
app.command("status")(status.show_status)
app.command("sql")(sql.run_sql)
app.command("export")(export.export_events)
app.add_typer(sink.app, name="sink")
app.command("apply")(apply.apply_config_file)
app.command("verify")(verify.verify_events)
app.command("repair")(repair.repair_range)
app.command("drain")(drain.drain_node)
app.command("prune")(prune.prune_events)
app.command("accept-reorg")(accept_reorg.accept_deep_reorg)
app.add_typer(keys.app, name="keys")
app.command("backup")(backup.back_up_metadata)
app.command("restore")(backup.restore_metadata)


def main() -> None:
    # Nothing here uses BLAS, whose threads would spin for seconds of CPU time when NumPy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        app(prog_name="chainfill")
    except ChainfillError as error:
        # DuckDB's message may quote a string of an event.
        sys.exit(escape_unprintable(f"Error: {error}", kept="\n"))
