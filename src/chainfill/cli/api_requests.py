"""Blocking requests to an API server."""

import json
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from http import HTTPStatus
from http.client import HTTPException, HTTPResponse
from typing import Annotated, Any
from urllib.error import HTTPError, URLError
from urllib.parse import urlsplit
from urllib.request import OpenerDirector, ProxyHandler, Request, build_opener

import typer

from chainfill.errors import ChainfillError

DEFAULT_API_URL = "http://127.0.0.1:8080"
SILENCE_TIMEOUT_SECONDS = 1900
"""Above the longest time limit that a server can give a SQL query."""
MAX_QUOTA_WAIT_SECONDS = 120

ApiUrlOption = Annotated[str, typer.Option("--url", envvar="CHAINFILL_URL", help="URL of an API server.")]
ApiKeyOption = Annotated[str | None, typer.Option("--api-key", envvar="CHAINFILL_API_KEY", help="API key.")]


class ApiRequestError(ChainfillError):
    """The API server cannot be reached, or it refused."""


@cache
def _get_opener() -> OpenerDirector:
    return build_opener(ProxyHandler({}))


def _check_url(api_url: str) -> None:
    try:
        parts = urlsplit(api_url)
        is_valid = re.fullmatch(r"https?://[!-~]+", api_url) and parts.port != 0 and "@" not in parts.netloc
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ApiRequestError("--url must be http://HOST[:PORT] or https://HOST[:PORT], without a login.")


def _send_within_quota(request: Request, timeout: float) -> HTTPResponse:
    deadline = time.monotonic() + MAX_QUOTA_WAIT_SECONDS
    while True:
        try:
            response: HTTPResponse = _get_opener().open(request, timeout=timeout)
        except HTTPError as error:
            if error.code != HTTPStatus.TOO_MANY_REQUESTS or time.monotonic() > deadline:
                raise
            error.close()
            time.sleep(1)
        else:
            return response


@contextmanager
def open_response(
    api_url: str,
    api_key: str | None,
    path: str,
    body: object = None,
    timeout: float = SILENCE_TIMEOUT_SECONDS,
) -> Iterator[HTTPResponse]:
    """Send a GET, or a POST of `body`. A refusal or a lost connection raises `ApiRequestError`."""
    _check_url(api_url)
    request = Request(api_url.rstrip("/") + path, None if body is None else json.dumps(body).encode())
    request.add_header("Content-Type", "application/json")
    if api_key:
        if not re.fullmatch(r"[!-~]*", api_key.strip()):
            raise ApiRequestError("--api-key has a character that no key has. Copy the key again.")
        request.add_unredirected_header("Authorization", f"Bearer {api_key.strip()}")
    try:
        with _send_within_quota(request, timeout) as response:
            yield response
    except HTTPError as error:
        raise ApiRequestError(_describe_refusal(api_url, error)) from None
    except URLError as error:
        raise ApiRequestError(
            f"Cannot reach {api_url} ({error.reason}). Start chainfill, or pass its address with --url."
        ) from None
    except TimeoutError:
        raise ApiRequestError(f"{api_url} sent nothing for {timeout:g} seconds.") from None
    except (HTTPException, ConnectionError):
        raise ApiRequestError(
            f"{api_url} ended its response early, as it does after a reorg or a store failure. "
            "Retry, or use --to-block finalized."
        ) from None


def request_json(
    api_url: str,
    api_key: str | None,
    path: str,
    body: object = None,
    timeout: float = SILENCE_TIMEOUT_SECONDS,
) -> Any:
    with open_response(api_url, api_key, path, body, timeout) as response:
        try:
            return json.load(response)
        except ValueError:
            raise ApiRequestError(f"{api_url} is not a chainfill API server.") from None


def _describe_refusal(api_url: str, error: HTTPError) -> str:
    with error:
        if error.code == HTTPStatus.UNAUTHORIZED:
            return f"{api_url} answered HTTP 401. Pass --api-key with a key from `chainfill keys create`."
        try:
            return str(json.load(error)["error"]["message"]).replace("to_block=", "--to-block ")
        except (ValueError, LookupError, TypeError):
            return f"{api_url} answered HTTP {error.code}, and is not a chainfill API server."
