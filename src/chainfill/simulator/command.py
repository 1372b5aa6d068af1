"""The `simulate` command. It imports the heavy modules only when it runs."""

import os
from pathlib import Path
from typing import Annotated

import typer


def simulate(
    profile: Annotated[
        str,
        typer.Option(help="Chain, dialect and fault profiles, separated by commas: sparse,infura,lagging."),
    ] = "demo",
    seed: Annotated[int, typer.Option(min=0, help="Determines the content of the chain.")] = 1,
    scale: Annotated[float, typer.Option(help="Multiplies the numbers of blocks, events and children.")] = 1,
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 picks a free port.")] = 8545,
    host: Annotated[str, typer.Option(help="The address to listen on.")] = "127.0.0.1",
    nodes: Annotated[int, typer.Option(min=1, max=512, help="Node processes behind the port.")] = 2,
    genesis_time: Annotated[
        float | None,
        typer.Option(
            help="Unix time from which the head advances; now by default. Share it between machines."
        ),
    ] = None,
    write_config: Annotated[Path | None, typer.Option(help="Write a matching indexer config here.")] = None,
    assignments: Annotated[
        list[str] | None, typer.Option("--set", help="chain.FIELD=VALUE or provider.FIELD=VALUE. Repeatable.")
    ] = None,
    endpoints: Annotated[
        list[str] | None, typer.Option("--endpoint", help="Add an endpoint with these profiles. Repeatable.")
    ] = None,
    tls_certificate: Annotated[
        Path | None,
        typer.Option(help="PEM certificate and key. Adds an HTTPS port, which --write-config names."),
    ] = None,
) -> None:
    """Serve a simulated chain over JSON-RPC, with its ground truth under /control."""
    # BLAS is unused, and its threads would only spin and make the later fork unsafe.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from chainfill.simulator.profiles import resolve_profiles
    from chainfill.simulator.settings import SimulatorError

    try:
        settings = resolve_profiles(profile, scale, assignments or (), endpoints or ())
        from chainfill.simulator.cluster import run_cluster

        run_cluster(settings, seed, host, port, nodes, genesis_time, write_config, tls_certificate)
    except SimulatorError as error:
        typer.echo(f"Error: {error}", err=True)
        raise typer.Exit(1) from None
