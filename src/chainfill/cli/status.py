"""`chainfill status`."""

import json
import math
from typing import Annotated, Any

import typer

from chainfill.api_requests import ApiRequestError, request_json
from chainfill.cli.api_options import ApiKeyOption, ApiUrlOption, LocalNodeOption, resolve_api_access
from chainfill.runtime.printable import escape_unprintable

REQUEST_TIMEOUT_SECONDS = 10


def fetch_statuses(api_url: str, api_key: str | None) -> list[dict[str, Any]]:
    try:
        return list(request_json(api_url, api_key, "/v1/chains", timeout=REQUEST_TIMEOUT_SECONDS)["chains"])
    except (LookupError, TypeError):
        raise ApiRequestError(f"{api_url} is not a chainfill API server.") from None


def format_count(value: float | None) -> str:
    return "-" if value is None else f"{value:,.0f}"


def format_duration(seconds: float) -> str:
    minutes, whole_seconds = divmod(math.ceil(seconds), 60)
    return f"{minutes // 60}:{minutes % 60:02}:{whole_seconds:02}"


def format_state(status: dict[str, Any]) -> str:
    """Return the state, with the progress of a backfill or the reason for a stall."""
    if status["state"] == "stalled":
        return f"stalled: {status['stall_reason'].removesuffix('.')}"
    if status["state"] != "backfilling":
        return str(status["state"])
    is_config_change = status["config_version"] and status["pending_config_version"]
    fraction = min(status["saved_fraction"], 0.999)
    text = f"backfilling {fraction:.1%}{' of the new config' if is_config_change else ''}"
    if status["events_per_second"]:
        text += f", {format_count(status['events_per_second'])} events/s"
    if status["estimated_seconds_left"]:
        text += f", ETA {format_duration(status['estimated_seconds_left'])}"
    return text


def show_status(
    url: ApiUrlOption = None,
    api_key: ApiKeyOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the API's JSON.")] = False,
    data_directory: LocalNodeOption = None,
) -> None:
    """Show the progress of each chain."""
    url, api_key = resolve_api_access(url, api_key, data_directory)
    statuses = fetch_statuses(url, api_key)
    if as_json:
        print(json.dumps({"chains": statuses}, indent=2))
        return
    fields = {
        "watermark": "watermark",
        "finalized": "finalized_block",
        "rechecked": "rechecked_block",
        "proven": "proven_block",
        "discovery": "discovery_frontier",
        "head": "head_block",
        "events": "event_count",
        "children": "child_count",
    }
    optional_fields = {"tx fields": "transaction_frontier", "calls": "call_frontier"}
    for status in statuses:
        _print_line(f"{status['chain']}: {format_state(status)}")
        if status.get("derived_stall_reason"):
            _print_line(f"  stalled: {status['derived_stall_reason']}")
        if status["last_error"]:
            _print_line(f"  last error: {status['last_error']}")
        warnings = [
            status.get(f"{name}_warning")
            for name in ("finality", "assurance", "verification", "portal", "derived")
        ]
        for warning in filter(None, [*warnings, *status.get("source_warnings", ())]):
            _print_line(f"  warning: {warning}")
        for label, field in fields.items():
            _print_line(f"  {label:<10}{format_count(status.get(field)):>16}")
        for label, field in optional_fields.items():
            if status.get(field) is not None:
                _print_line(f"  {label:<10}{format_count(status[field]):>16}")
        for view in status.get("views", ()):
            progress = (
                "not built" if view["built_block"] is None else f"through block {view['built_block']:,}"
            )
            _print_line(f"  view {view['name']}: {'; '.join(filter(None, [progress, view['error']]))}")
    if statuses and statuses[0].get("config_warning"):
        _print_line(f"warning: {statuses[0]['config_warning']}")


def _print_line(text: str) -> None:
    """A reason or an error may quote a provider or an event."""
    print(escape_unprintable(text))
