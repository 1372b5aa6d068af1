"""`chainfill status`."""

from typing import TYPE_CHECKING, Annotated, Any

import typer

from chainfill.errors import ChainfillError

if TYPE_CHECKING:
    import aiohttp

DEFAULT_API_URL = "http://127.0.0.1:8080"
REQUEST_TIMEOUT_SECONDS = 10

ApiUrlOption = Annotated[str, typer.Option("--url", envvar="CHAINFILL_URL", help="URL of an API server.")]
ApiKeyOption = Annotated[str | None, typer.Option("--api-key", envvar="CHAINFILL_API_KEY", help="API key.")]


class ApiRequestError(ChainfillError):
    """The API server cannot be reached, or it refused."""


def open_session(api_key: str | None) -> "aiohttp.ClientSession":
    import aiohttp

    headers = {"Authorization": f"Bearer {api_key.strip()}"} if api_key else {}
    return aiohttp.ClientSession(headers=headers, timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS))


async def fetch_statuses(session: "aiohttp.ClientSession", api_url: str) -> list[dict[str, Any]]:
    import aiohttp

    if not api_url.startswith(("http://", "https://")):
        raise ApiRequestError(f"--url must start with http:// or https://, not {api_url!r}.")
    try:
        async with session.get(f"{api_url.rstrip('/')}/v1/chains") as response:
            body = await response.json()
            if not response.ok:
                raise ApiRequestError(
                    f"{api_url} answered HTTP {response.status}: {body['error']['message']}"
                )
            return list(body["chains"])
    except (aiohttp.ContentTypeError, ValueError, LookupError, TypeError):
        raise ApiRequestError(f"{api_url} is not a chainfill API server.") from None
    except (aiohttp.ClientError, TimeoutError) as error:
        raise ApiRequestError(
            f"Cannot reach {api_url} ({error or 'timeout'}). Start chainfill, or pass its address with --url."
        ) from None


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
    import asyncio
    import json

    async def fetch() -> list[dict[str, Any]]:
        async with open_session(api_key) as session:
            return await fetch_statuses(session, url)

    statuses = asyncio.run(fetch())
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
