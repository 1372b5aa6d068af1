"""`chainfill demo`."""

from typing import Annotated

import typer


def run_demo(
    exit_when_done: Annotated[
        bool, typer.Option("--exit", help="Stop instead of serving until Ctrl-C.")
    ] = False,
    port: Annotated[
        int | None,
        typer.Option(min=1, max=65_000, help="API port. Default: 8080, or a free one if it is busy."),
    ] = None,
    workers: Annotated[int | None, typer.Option(min=1, help="Worker processes. Default: by cores.")] = None,
    seed: Annotated[int | None, typer.Option(min=0, help="Seed of the chain. Default: a fresh one.")] = None,
    scale: Annotated[float, typer.Option(min=0.001, help="Multiplies blocks, events and children.")] = 1,
) -> None:
    """Backfill a simulated chain into a replicated cluster, verify it, and show a reorg and queries."""
    from chainfill.cli.demo_steps import run_steps

    run_steps(exit_when_done, port, workers, seed, scale)
