"""Blocking requests to an API server, for the commands that read its data."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http import HTTPStatus
from http.client import HTTPException, HTTPResponse
from typing import Any
from urllib.error import HTTPError, URLError
from urllib.request import ProxyHandler, Request, build_opener

from chainfill.cli.status import ApiRequestError

SILENCE_TIMEOUT_SECONDS = 1900
"""Above the longest time limit that a server can give a SQL query."""
MAX_QUOTA_WAIT_SECONDS = 120


def _send_within_quota(request: Request) -> HTTPResponse:
    deadline = time.monotonic() + MAX_QUOTA_WAIT_SECONDS
    while True:
        try:
            response: HTTPResponse = build_opener(ProxyHandler({})).open(
                request, timeout=SILENCE_TIMEOUT_SECONDS
            )
        except HTTPError as error:
            if error.code != HTTPStatus.TOO_MANY_REQUESTS or time.monotonic() > deadline:
                raise
            error.close()
            time.sleep(1)
        else:
            return response


@contextmanager
def open_response(
    api_url: str, api_key: str | None, path: str, body: object = None
) -> Iterator[HTTPResponse]:
    """Send a GET, or a POST of `body`. A refusal or a lost connection raises `ApiRequestError`."""
    if not api_url.startswith(("http://", "https://")):
        raise ApiRequestError(f"--url must start with http:// or https://, not {api_url!r}.")
    request = Request(api_url.rstrip("/") + path, None if body is None else json.dumps(body).encode())
    request.add_header("Content-Type", "application/json")
    if api_key:
        request.add_unredirected_header("Authorization", f"Bearer {api_key.strip()}")
    try:
        with _send_within_quota(request) as response:
            yield response
    except HTTPError as error:
        raise ApiRequestError(_describe_refusal(api_url, error)) from None
    except URLError as error:
        raise ApiRequestError(
            f"Cannot reach {api_url} ({error.reason}). Start chainfill, or pass its address with --url."
        ) from None
    except (HTTPException, ConnectionError, TimeoutError):
        raise ApiRequestError(
            f"{api_url} ended its response early, as it does after a reorg or a store failure. "
            "Retry, or use --to-block finalized."
        ) from None


def request_json(api_url: str, api_key: str | None, path: str, body: object = None) -> Any:
    with open_response(api_url, api_key, path, body) as response:
        try:
            return json.load(response)
        except ValueError:
            raise ApiRequestError(f"{api_url} is not a chainfill API server.") from None


def _describe_refusal(api_url: str, error: HTTPError) -> str:
    with error:
        try:
            return str(json.load(error)["error"]["message"]).replace("to_block=", "--to-block ")
        except (ValueError, LookupError, TypeError):
            return f"{api_url} answered HTTP {error.code}, and is not a chainfill API server."
