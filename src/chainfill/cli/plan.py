"""`chainfill plan`."""

from typing import Annotated

import typer

from chainfill.cli.path_options import ConfigArgument


def plan_backfill(
    config_path: ConfigArgument,
    chain: Annotated[str | None, typer.Option(help="Default: every chain of the config.")] = None,
    rate: Annotated[
        float | None,
        typer.Option(min=0.001, max=1e9, help="The provider's limit, in eth_getLogs calls a second."),
    ] = None,
    seed: Annotated[int | None, typer.Option(help="Repeat a sample.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the estimates as JSON.")] = False,
) -> None:
    """Estimate the calls, time and disk of a backfill, from at most 200 provider calls for each chain."""
    import asyncio

    import msgspec

    from chainfill.cli import plan_steps as steps

    forecasts = asyncio.run(steps.forecast_chains(steps.load_chains(config_path, chain), rate, seed))
    if as_json:
        print(msgspec.json.format(msgspec.json.encode({"chains": forecasts})).decode())
    else:
        print("\n\n".join(map(steps.format_forecast, forecasts)))
