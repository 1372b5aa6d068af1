"""The options that select an API server and its key."""

from pathlib import Path
from typing import Annotated

import typer

from chainfill.api_requests import ApiRequestError
from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY

DEFAULT_API_URL = "http://127.0.0.1:8080"

ApiUrlOption = Annotated[
    str | None,
    typer.Option(
        "--url",
        envvar="CHAINFILL_URL",
        help="URL of an API server.",
        show_default=f"that of --data-dir or a running ./{DEFAULT_DATA_DIRECTORY}, or {DEFAULT_API_URL}",
    ),
]
LocalNodeOption = Annotated[
    Path | None,
    typer.Option(
        "--data-dir", help="Data directory of a node on this machine, whose API then needs no --api-key."
    ),
]
ApiKeyOption = Annotated[str | None, typer.Option("--api-key", envvar="CHAINFILL_API_KEY", help="API key.")]


def resolve_api_access(
    api_url: str | None, api_key: str | None, data_directory: Path | None
) -> tuple[str, str | None]:
    """Return the URL and the key to use. The key of a data directory goes only to that node's own URLs."""
    from chainfill.supervisor.local_api import read_local_api

    local_api = read_local_api(data_directory or DEFAULT_DATA_DIRECTORY)
    if data_directory is not None:
        if local_api is None or not local_api.urls:
            raise ApiRequestError(
                f"--data-dir {data_directory} is not readable, or no API server has started in it."
            )
        api_url = api_url or local_api.urls[0]
    elif api_url is None and local_api is not None and local_api.urls and local_api.is_running:
        api_url = local_api.urls[0]
    api_url = DEFAULT_API_URL if api_url is None else api_url
    if (
        local_api is not None
        and api_url.rstrip("/").replace("//localhost:", "//127.0.0.1:") in local_api.urls
    ):
        # `localhost` may resolve to ::1, where another user could listen on the same port.
        return api_url.replace("//localhost:", "//127.0.0.1:"), api_key or local_api.key
    return api_url, api_key
