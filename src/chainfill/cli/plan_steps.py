"""Runs the surveys of `chainfill plan`, and formats their forecasts."""

import random
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from chainfill.ingest.forecast.costs import Calls, Estimate, Forecast, build_forecast, sum_estimates
from chainfill.ingest.forecast.survey import survey_chain
from chainfill.model.config.model import ChainConfig
from chainfill.query.views.config import load_config
from chainfill.rpc.transport.http import RpcTransport
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import count_usable_cores

EXAMPLE_RATES = (25, 250)
TIME_UNITS = ((86_400, "days"), (3_600, "h"), (60, "min"))
SIZE_UNITS = ((1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB"))


def load_chains(config_path: Path, chain_name: str | None) -> list[ChainConfig]:
    chains = load_config(config_path).chains
    if chain_name is not None and chain_name not in chains:
        raise ChainfillError(f"--chain must be one of: {', '.join(chains)}.")
    return [chain for name, chain in chains.items() if chain_name in (None, name)]


async def forecast_chains(
    chains: Sequence[ChainConfig], rate: float | None, seed: int | None
) -> list[Forecast]:
    """One chain at a time, since they may share an account's rate."""
    generator, core_count = random.Random(seed), count_usable_cores()
    async with RpcTransport() as transport:
        return [
            build_forecast(chain, await survey_chain(chain, transport, generator), rate, core_count)
            for chain in chains
        ]


def _format_number(value: float) -> str:
    """More than two digits would claim a precision that no sample has."""
    rounded = float(f"{value:.2g}")
    return f"{rounded:,.0f}" if rounded >= 10 else f"{round(rounded, 1):g}"


def _format_seconds(seconds: float) -> str:
    size, unit = next((item for item in TIME_UNITS if seconds >= 2 * item[0]), (1, "s"))
    return f"{_format_number(seconds / size)} {unit}"


def _format_bytes(byte_count: float) -> str:
    size, unit = next((item for item in SIZE_UNITS if byte_count >= item[0]), (1, "B"))
    return f"{_format_number(byte_count / size)} {unit}"


def _format_row(name: str, estimate: Estimate, format_value: Callable[[float], str] = _format_number) -> str:
    bounds = f"{format_value(estimate.low)} to {format_value(estimate.high)}"
    return f"  {name:<34}{format_value(estimate.expected):>15}   {bounds}"


def _format_calls(calls: Calls) -> Iterator[str]:
    for method, estimate in sorted(calls.items(), key=lambda item: -item[1].expected):
        yield _format_row(method, estimate)
    if len(calls) > 1:
        yield _format_row("All calls", sum_estimates(calls.values()))


def _format_time(forecast: Forecast) -> Iterator[str]:
    if (rate := forecast.calls_per_second) is not None:
        yield _format_row(
            f"Time at {_format_number(rate)} calls/s", forecast.backfill_seconds, _format_seconds
        )
        return
    yield _format_row("Time if only the CPU limits it", forecast.backfill_seconds, _format_seconds)
    for example_rate in EXAMPLE_RATES:
        seconds = forecast.backfill_weight * (1 / example_rate)
        if seconds.expected > forecast.backfill_seconds.expected:
            yield _format_row(f"Time at {example_rate} calls/s", seconds, _format_seconds)


def format_forecast(forecast: Forecast) -> str:
    caps = [
        f"{limit:,} {unit}"
        for limit, unit in ((forecast.max_block_range, "blocks"), (forecast.max_results, "logs"))
        if limit is not None
    ]
    blocks = f"finalized blocks {forecast.first_block:,} to {forecast.last_block:,}"
    blocks = blocks if forecast.first_block <= forecast.last_block else "no finalized blocks"
    title = "Backfill without the portal" if forecast.portal else "Backfill"
    lines = [
        f"{forecast.chain}: {blocks}, head {forecast.head_block:,}."
        f" Sampled with {forecast.sample_call_count} calls to {forecast.endpoint}.",
        f"A response has at most {' and '.join(caps)}." if caps else "No sample has met a cap.",
        "",
        f"{title:<36}{'expected':>15}   likely range",
        _format_row("Events", forecast.event_count),
        *_format_calls(forecast.backfill_calls),
    ]
    if forecast.backfill_weight != sum_estimates(forecast.backfill_calls.values()):
        lines.append(_format_row("Their weight, in eth_getLogs calls", forecast.backfill_weight))
    lines += [*_format_time(forecast), _format_row("Disk, for each copy", forecast.disk_bytes, _format_bytes)]
    if (portal := forecast.portal) is not None:
        lines += [
            f"With {portal.label}, which has blocks {portal.first_block:,} to {portal.last_block:,}",
            _format_row("Download", portal.download_bytes, _format_bytes),
            _format_row("All calls", portal.calls),
            _format_row("Time", portal.seconds, _format_seconds),
        ]
    if forecast.transaction_calls:
        title = "Transaction fields without the portal" if forecast.portal else "Transaction fields"
        lines += [f"{title}, behind the events", *_format_calls(forecast.transaction_calls)]
    if forecast.contract_calls:
        lines += ["eth_call for [calls], behind the events", *_format_calls(forecast.contract_calls)]
    if forecast.recheck_calls:
        lines += ["Recheck, afterwards in the background", *_format_calls(forecast.recheck_calls)]
    if forecast.head_calls_per_day:
        lines += ["At the head, each day", *_format_calls(forecast.head_calls_per_day)]
    rate_note = {
        None: "No rate limit has shown, but a few calls cannot show most. Pass yours with --rate.",
        "refusals": "The rate is a rough measurement from refused calls. Pass the real one with --rate.",
    }.get(forecast.rate_origin)
    block_check_note = "The block check's calls are not included: see block_check_calls_per_second."
    return "\n".join([*lines, "", *filter(None, [rate_note, *forecast.notes, block_check_note])])
