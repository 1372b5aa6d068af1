"""Reads one chain's change feed and table rows from an API server."""

from collections.abc import Callable, Generator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple
from urllib.parse import quote, urlencode

import msgspec
import pyarrow as pa

from chainfill.api_requests import ApiRequestError, ExactReader, open_response, request_json
from chainfill.table_feed import ChainUpdate, TableUpdate
from chainfill.view_feed import ViewUpdate, ViewUpdateRequest

POLL_SECONDS = 2
SILENCE_TIMEOUT_SECONDS = 10
EXPORT_SILENCE_TIMEOUT_SECONDS = 300
"""A rare event can take a long scan to its next row."""
MAX_FILTER_BYTES = 4000
"""Servers limit a request line to about 8 KB. Without a filter, other tables' rows are dropped."""

AccessResolver = Callable[[], tuple[str, str | None]]
"""Returns the API's URL and key."""


class RowBatch(NamedTuple):
    rows: dict[str, memoryview]
    """CSV, by table name."""
    last_block: int
    """The next batch may have more rows of this block, and has none of an earlier one."""


class FeedClient:
    """Failures raise `ApiRequestError`."""

    def __init__(
        self,
        api_url: str,
        api_key: str | None,
        chain: str,
        is_finalized_only: bool,
        resolve_access: AccessResolver | None = None,
    ) -> None:
        self.chain = chain
        self._access = api_url, api_key
        self._resolve_access = resolve_access
        self._to_block = "finalized" if is_finalized_only else "latest"

    def refresh_access(self) -> bool:
        """Return whether the key has changed, as a node's local key does at each start."""
        previous_access = self._access
        if self._resolve_access is not None:
            self._access = self._resolve_access()
        return self._access != previous_access

    def fetch_update(self, cursor: str | None, waits_for_change: bool) -> ChainUpdate:
        parameters = {"to_block": self._to_block, "timeout": POLL_SECONDS * waits_for_change}
        query = urlencode(parameters if cursor is None else {**parameters, "cursor": cursor})
        body = request_json(
            *self._access, self._build_path("changes", query), timeout=SILENCE_TIMEOUT_SECONDS
        )
        return msgspec.convert(body, ChainUpdate)

    def fetch_view_update(
        self, name: str, request: ViewUpdateRequest, timeout: float | None = None
    ) -> ViewUpdate:
        """With a `timeout` in seconds, a refusal is not retried."""
        path, body = self._build_path(f"views/{name}/changes", ""), msgspec.to_builtins(request)
        with open_response(
            *self._access, path, body, timeout or EXPORT_SILENCE_TIMEOUT_SECONDS, may_retry=timeout is None
        ) as response:
            return msgspec.json.decode(response.read(), type=ViewUpdate)

    def stream_rows(
        self, update: ChainUpdate, tables: Sequence[TableUpdate], first_block: int, last_block: int
    ) -> Generator[RowBatch]:
        """Yield the rows as they were at `update`, or raise if they have changed since."""
        names = {table.name for table in tables}
        parameters: dict[str, object] = {
            "source": sorted({table.source for table in tables}),
            "event": sorted({table.event for table in tables}),
        }
        has_all_tables = len(tables) == sum(not table.is_call for table in update.tables)
        if has_all_tables or len(urlencode(parameters, doseq=True)) > MAX_FILTER_BYTES:
            parameters = {}
        resource, parameters = "events", parameters | {"format": "copy"}
        if any(table.is_call for table in tables):
            resource, parameters = f"calls/{quote(tables[0].name, safe='')}", {}
        parameters |= {"from_block": first_block, "to_block": last_block}
        parameters |= {"branch_epoch": update.branch_epoch, "anchor_block": last_block}
        path = self._build_path(resource, urlencode(parameters, doseq=True))
        with open_response(*self._access, path, timeout=EXPORT_SILENCE_TIMEOUT_SECONDS) as response:
            if response.headers["Chainfill-Config-Version"] != update.config_version:
                raise ApiRequestError("The config has changed.", "reorg")
            messages = iter(pa.ipc.open_stream(ExactReader(response)))
            # The next batch is downloaded while the database parses this one.
            with ThreadPoolExecutor(1) as executor:
                download = executor.submit(next, messages, None)
                while (message := download.result()) is not None:
                    download = executor.submit(next, messages, None)
                    items = zip(message["table"].to_pylist(), message["rows"], strict=True)
                    rows = {name: memoryview(text.as_buffer()) for name, text in items if name in names}
                    yield RowBatch(rows, message["last_block"][0].as_py())
            response.read()

    def _build_path(self, resource: str, query: str) -> str:
        return f"/v1/chains/{quote(self.chain, safe='')}/{resource}?{query}"
