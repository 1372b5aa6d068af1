"""`chainfill status`."""

import json
from typing import Annotated, Any

import typer

from chainfill.cli.api_requests import (
    DEFAULT_API_URL,
    ApiKeyOption,
    ApiRequestError,
    ApiUrlOption,
    request_json,
)

REQUEST_TIMEOUT_SECONDS = 10


def fetch_statuses(api_url: str, api_key: str | None) -> list[dict[str, Any]]:
    try:
        return list(request_json(api_url, api_key, "/v1/chains", timeout=REQUEST_TIMEOUT_SECONDS)["chains"])
    except (LookupError, TypeError):
        raise ApiRequestError(f"{api_url} is not a chainfill API server.") from None


def format_count(value: float | None) -> str:
    return "-" if value is None else f"{value:,.0f}"


def format_duration(seconds: float | None) -> str:
    if seconds is None:
        return "-"
    minutes, whole_seconds = divmod(round(seconds), 60)
    return f"{minutes // 60}:{minutes % 60:02}:{whole_seconds:02}"


def format_state(status: dict[str, Any]) -> str:
    """Return the state, with the progress of a backfill or the reason for a stall."""
    if status["state"] == "backfilling":
        rate = format_count(status["events_per_second"])
        time_left = format_duration(status["estimated_seconds_left"])
        return f"backfilling {status['saved_fraction']:.1%}, {rate} events/s, ETA {time_left}"
    return f"stalled: {status['stall_reason']}" if status["state"] == "stalled" else str(status["state"])


def show_status(
    url: ApiUrlOption = DEFAULT_API_URL,
    api_key: ApiKeyOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the API's JSON.")] = False,
) -> None:
    """Show the progress of each chain."""
    statuses = fetch_statuses(url, api_key)
    if as_json:
        print(json.dumps({"chains": statuses}, indent=2))
        return
    fields = {
        "watermark": "watermark",
        "finalized": "finalized_block",
        "discovery": "discovery_frontier",
        "head": "head_block",
        "events": "event_count",
        "children": "child_count",
    }
    for status in statuses:
        print(f"{status['chain']}: {format_state(status)}")
        if status["last_error"]:
            print(f"  last error: {status['last_error']}")
        for label, field in fields.items():
            print(f"  {label:<10}{format_count(status[field]):>16}")
