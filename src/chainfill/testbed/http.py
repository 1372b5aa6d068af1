"""Blocking HTTP requests."""

import http.client
import json
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from typing import Any
from urllib.parse import urlencode, urlsplit

from chainfill.runtime.errors import ChainfillError

SOCKET_TIMEOUT_SECONDS = 300


class HttpError(ChainfillError):
    """A response with a status other than 200. `details` is the API's `error` object, if it has one."""

    def __init__(self, url: str, status: int, body: bytes) -> None:
        super().__init__(f"{url} answered with HTTP {status}: {body[:1000].decode(errors='replace')}")
        self._arguments = (url, status, body)
        self.status = status
        self.details: dict[str, Any] = json.loads(body)["error"] if body.startswith(b'{"error":{') else {}
        self.code: str | None = self.details.get("code")

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), self._arguments


@contextmanager
def open_response(
    url: str,
    parameters: Mapping[str, Any] | None = None,
    body: Any = None,
    headers: Mapping[str, str] | None = None,
    timeout: float = SOCKET_TIMEOUT_SECONDS,
) -> Iterator[http.client.HTTPResponse]:
    """GET `url`, or POST `body` as JSON. A list repeats its parameter, and None omits it."""
    parts = urlsplit(url)
    query = urlencode({key: value for key, value in (parameters or {}).items() if value is not None}, True)
    target = f"{parts.path}?{query}" if query else parts.path
    with closing(http.client.HTTPConnection(parts.netloc, timeout=timeout)) as connection:
        if body is None:
            connection.request("GET", target, headers=headers or {})
        else:
            headers = {"Content-Type": "application/json", **(headers or {})}
            connection.request("POST", target, json.dumps(body), headers)
        with connection.getresponse() as response:
            if response.status != 200:
                raise HttpError(f"{parts.netloc}{target}", response.status, response.read())
            yield response


def request_json(
    url: str,
    parameters: Mapping[str, Any] | None = None,
    body: Any = None,
    headers: Mapping[str, str] | None = None,
    timeout: float = SOCKET_TIMEOUT_SECONDS,
) -> Any:
    with open_response(url, parameters, body, headers, timeout) as response:
        return json.load(response)
