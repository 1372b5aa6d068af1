"""A client of one chain on one API server."""

import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from prometheus_client.parser import text_string_to_metric_families

from chainfill.testbed.http import HttpError, open_response, request_json

Json = dict[str, Any]

STATUS_TIMEOUT_SECONDS = 5


@dataclass(frozen=True)
class ApiClient:
    """Keyword arguments are query parameters. A refusal raises `HttpError`."""

    url: str
    chain: str
    api_key: str | None = field(default=None, repr=False)

    @property
    def chain_url(self) -> str:
        return f"{self.url}/v1/chains/{self.chain}"

    @property
    def headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.api_key}"} if self.api_key else {}

    def get(self, resource: str, **parameters: Any) -> Json:
        """One response of `/v1/chains/{chain}/{resource}`."""
        page: Json = request_json(f"{self.chain_url}/{resource}", parameters, headers=self.headers)
        return page

    def get_status(self) -> Json | None:
        """The chain's status, or None while the server is down or does not know the chain yet."""
        try:
            status: Json = request_json(self.chain_url, headers=self.headers, timeout=STATUS_TIMEOUT_SECONDS)
        except (ConnectionError, TimeoutError):
            return None
        except HttpError as error:
            if error.status in (404, 503):
                return None
            raise
        return status

    def count_rollbacks(self) -> int:
        """How often the chain's `branch_epoch` has risen, other than at the start of a term."""
        with open_response(f"{self.url}/metrics", headers=self.headers) as response:
            families = text_string_to_metric_families(response.read().decode())
        (count,) = (
            sample.value
            for family in families
            for sample in family.samples
            if sample.name == "chainfill_rollbacks_total" and sample.labels["chain"] == self.chain
        )
        return int(count)

    def get_if_available(self, resource: str, **parameters: Any) -> Json | None:
        """Like `get`, but None for HTTP 503."""
        try:
            return self.get(resource, **parameters)
        except HttpError as error:
            if error.status == 503:
                return None
            raise

    def list_events(self, **parameters: Any) -> list[Json]:
        return self._list_pages("events", parameters)

    def list_children(self, **parameters: Any) -> list[Json]:
        return self._list_pages("children", parameters)

    def _list_pages(self, resource: str, parameters: Json) -> list[Json]:
        items: list[Json] = []
        cursor = None
        while True:
            page = self.get(resource, **{"limit": 10_000, **parameters, "cursor": cursor})
            items += page[resource]
            cursor = page["next_cursor"]
            if cursor is None:
                return items

    def stream_events(self, **parameters: Any) -> Iterator[Json]:
        url = f"{self.chain_url}/events"
        with open_response(url, {**parameters, "format": "ndjson"}, headers=self.headers) as response:
            yield from map(json.loads, response)
