"""`chainfill verify`."""

from typing import Annotated

import typer

from chainfill.cli.api_options import ApiKeyOption, ApiUrlOption, LocalNodeOption, resolve_api_access
from chainfill.cli.path_options import ConfigArgument
from chainfill.runtime.errors import ChainfillError


def verify_events(
    config_path: ConfigArgument,
    chain: Annotated[str | None, typer.Option(help="Needed if the config has several chains.")] = None,
    from_block: Annotated[int | None, typer.Option(min=0, help="Default: the lowest start block.")] = None,
    to_block: Annotated[int | None, typer.Option(min=0, help="Default: the last finalized block.")] = None,
    sample: Annotated[int | None, typer.Option(min=1, help="Check only this many random ranges.")] = None,
    sample_blocks: Annotated[int, typer.Option(min=1, help="Blocks in each sampled range.")] = 20,
    seed: Annotated[int | None, typer.Option(help="Repeat a sample.")] = None,
    rpc_url: Annotated[
        str | None, typer.Option(help="A second endpoint to compare with. ${NAME} reads the environment.")
    ] = None,
    receipts: Annotated[
        bool, typer.Option("--receipts", help="Compare with block receipts, as is done without --rpc-url.")
    ] = False,
    is_events_only: Annotated[
        bool, typer.Option("--events-only", help="Leave out transaction fields and call results.")
    ] = False,
    url: ApiUrlOption = None,
    api_key: ApiKeyOption = None,
    data_directory: LocalNodeOption = None,
) -> None:
    """Compare stored data with a second endpoint or with receipts. Exits with 1 unless all of it is equal."""
    import asyncio

    from chainfill.cli import verify_steps as steps
    from chainfill.ingest.verification import draw_sample

    url, api_key = resolve_api_access(url, api_key, data_directory)
    configured = steps.load_chain(config_path, chain)
    stored = steps.StoredChain(url, api_key, configured.definition)
    first_block, last_block = stored.resolve_range(from_block, to_block)
    ranges = [(first_block, last_block)]
    if sample is not None:
        ranges = draw_sample(first_block, last_block, sample, sample_blocks, seed)
    report, derived = asyncio.run(
        steps.compare_ranges(configured, rpc_url, stored, ranges, receipts or rpc_url is None, is_events_only)
    )
    steps.print_report(configured.definition, report, derived, is_events_only)
    if report.difference_count or derived.different_blocks:
        raise typer.Exit(1)
    if derived.gaps:
        raise ChainfillError(
            "Not all rows could be compared. Pass an --rpc-url that serves them, a later --from-block, "
            "or --events-only."
        )
