"""Blocking requests to an API server."""

import io
import json
import re
import socket
import ssl
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection, IncompleteRead
from typing import Any
from urllib.parse import urlsplit

from chainfill.runtime.errors import ChainfillError

SILENCE_TIMEOUT_SECONDS = 1900
"""Above the longest time limit that a server can give a SQL query."""
MAX_RETRY_SECONDS = 120
"""For an exhausted quota, and for timestamps that are not fetched yet."""
KEEPALIVE_INTERVAL_SECONDS = 4
"""Linux closes the connection after 9 unanswered probes."""
END_MARKER_HEADER = "Chainfill-End-Marker"
"""A server that repeats this header of a request appends its value to a complete export.

Unlike the final chunk, no proxy can add that to a body that was cut."""


class ApiRequestError(ChainfillError):
    """The API server cannot be reached, or it refused."""

    def __init__(
        self, message: str, code: str | None = None, details: Mapping[str, Any] | None = None
    ) -> None:
        """`code` is the API's error code, or None if the server sent none."""
        super().__init__(message)
        self.code = code
        self.details = details or {}


class ExactReader(io.BufferedIOBase):
    """For an Arrow stream, which pyarrow accepts without its end marker."""

    def __init__(self, response: HTTPResponse) -> None:
        self._response = response

    def readable(self) -> bool:
        return True

    def read(self, size: int | None = None) -> bytes:
        if len(data := self._response.read(size)) < (size or 0):
            raise IncompleteRead(data)
        return data


def _check_url(api_url: str) -> None:
    try:
        parts = urlsplit(api_url)
        is_valid = re.fullmatch(r"https?://[!-~]+", api_url) and parts.port != 0 and "@" not in parts.netloc
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ApiRequestError("--url must be http://HOST[:PORT] or https://HOST[:PORT], without a login.")


def _open_connection(api_url: str, timeout: float) -> HTTPConnection:
    parts = urlsplit(api_url)
    connection = (HTTPSConnection if parts.scheme == "https" else HTTPConnection)(
        parts.netloc, timeout=timeout
    )
    try:
        connection.connect()
    except (OSError, UnicodeError) as error:
        raise ApiRequestError(
            f"Cannot reach {api_url} ({error}). Start chainfill, or pass its address with --url."
        ) from None
    # A server that loses power sends no RST, and `timeout` has to allow for a long query.
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if sys.platform == "darwin":
        idle_option = socket.TCP_KEEPALIVE
    else:
        idle_option = socket.TCP_KEEPIDLE
    for option in (idle_option, socket.TCP_KEEPINTVL):
        connection.sock.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_INTERVAL_SECONDS)
    return connection


@contextmanager
def open_response(
    api_url: str,
    api_key: str | None,
    path: str,
    body: object = None,
    timeout: float = SILENCE_TIMEOUT_SECONDS,
    *,
    extra_headers: Mapping[str, str] | None = None,
    may_retry: bool = True,
) -> Iterator[HTTPResponse]:
    """Send a GET, or a POST of `body`. A refusal or a lost connection raises `ApiRequestError`."""
    _check_url(api_url)
    method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
    headers = {"Content-Type": "application/json", **(extra_headers or {})}
    if api_key:
        if not re.fullmatch(r"[!-~]*", api_key.strip()):
            raise ApiRequestError("--api-key has a character that no key has. Copy the key again.")
        headers["Authorization"] = f"Bearer {api_key.strip()}"
    deadline = time.monotonic() + MAX_RETRY_SECONDS
    try:
        while True:
            with closing(_open_connection(api_url, timeout)) as connection:
                connection.request(method, urlsplit(api_url).path.rstrip("/") + path, content, headers)
                with connection.getresponse() as response:
                    if response.status == HTTPStatus.OK:
                        yield response
                        return
                    error = _read_error(response)
                    is_retryable = (
                        response.status == HTTPStatus.TOO_MANY_REQUESTS or "missing_timestamp_block" in error
                    )
                    if not (may_retry and is_retryable) or time.monotonic() > deadline:
                        raise ApiRequestError(
                            _describe_refusal(api_url, response, error), error.get("code"), error
                        )
            time.sleep(1)
    except TimeoutError:
        raise ApiRequestError(f"The connection to {api_url} timed out.") from None
    except (HTTPException, ConnectionError, ssl.SSLError):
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


def _read_error(response: HTTPResponse) -> dict[str, Any]:
    try:
        return dict(json.load(response)["error"])
    except (ValueError, LookupError, TypeError):
        return {}


def _describe_refusal(api_url: str, response: HTTPResponse, error: dict[str, Any]) -> str:
    if response.status == HTTPStatus.UNAUTHORIZED:
        return (
            f"{api_url} answered HTTP 401. Pass --api-key with a key from `chainfill keys create`, "
            "or on the node itself its --data-dir."
        )
    if "message" in error:
        return str(error["message"]).replace("to_block=", "--to-block ")
    return f"{api_url} answered HTTP {response.status}, and is not a chainfill API server."
