"""The filter methods of one batch. A filter changes only if the batch's response is sent."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from chainfill.api.auth.access import OpenRequest
from chainfill.api.context import Chain, Context
from chainfill.api.jsonrpc.coverage import MissingTopicsError, UncoveredFilterError, check_topics
from chainfill.api.jsonrpc.criteria import Criteria, load_criteria
from chainfill.api.jsonrpc.log_watch import LogWatch, create_watch, start_watch
from chainfill.api.jsonrpc.objects import FilterObject
from chainfill.api.jsonrpc_state.delivery import Delivery
from chainfill.api.jsonrpc_state.errors import FilterNotFoundError
from chainfill.api.jsonrpc_state.filter_store import FilterFile
from chainfill.api.responses import RateLimitedError
from chainfill.query.errors import QueryError, ReorgError, UnavailableError
from chainfill.query.snapshots import DEFAULT_TIMEOUT_SECONDS

MAX_POLL_BYTES = 8 << 20
MAX_POLL_SECONDS = 1.0
"""A poll that has reached either limit leaves the further logs to the next one."""
MAX_CHUNK_BYTES = 8 << 20
"""The JSON of one read. With less to spare in the process's budget, a poll ends after its first logs."""
RETRY_SECONDS = 0.1
UNAVAILABLE_FILTER_ID = "0x" + "f" * 32
OVER_QUOTA_FILTER_ID = "0x" + "f" * 31 + "e"
_REFUSAL_REASONS = {
    UNAVAILABLE_FILTER_ID: "The node could not create the filter at that time. Create it again.",
    OVER_QUOTA_FILTER_ID: "The key was over its quota of requests or of filters. "
    "Call eth_uninstallFilter for unused filters, and create it again.",
}


def get_refusal_id(error: QueryError) -> str | None:
    """Return the filter id that stands for a passing `error` of `eth_newFilter`, and whose polls name it.

    After an error viem polls by block number for good. After "filter not found" it tries again.
    """
    if isinstance(error, RateLimitedError):
        return OVER_QUOTA_FILTER_ID
    return UNAVAILABLE_FILTER_ID if error.http_status == UnavailableError.http_status else None


@dataclass
class OpenFilter:
    file: FilterFile
    criteria: Criteria
    watch: LogWatch
    call_indexes: list[int]
    """Of the calls whose results the watch has recorded."""
    has_logs: bool = False
    has_new_logs: bool = False

    def check_results(self) -> None:
        """Removed logs need no confirmed branch. An empty result says that the client's logs still hold."""
        if self.has_new_logs or not self.has_logs:
            self.watch.check_sent_logs()


async def _has_indexed_event(chain: Chain, fields: FilterObject) -> bool:
    """Tell whether the filter would be covered if it named one of the declared events."""
    if (snapshot := chain.reader.get_active_snapshot()) is None:
        return False
    for topic0 in {event.topic0 for source in snapshot.definition.sources for event in source.events}:
        criteria = Criteria(FilterObject(address=fields.address, topics=[f"0x{topic0.hex()}"]))
        with contextlib.suppress(UncoveredFilterError):
            async with chain.reader.guard_reads():
                await criteria.check_coverage(chain, snapshot, (snapshot.watermark or 0) + 1)
            return True
    return False


class FilterCalls:
    def __init__(self, context: Context, chain: Chain, request: OpenRequest) -> None:
        self._context = context
        self._chain = chain
        self._request = request
        self._client = request.client
        self._filters: dict[str, OpenFilter] = {}

    @property
    def needs_confirmation(self) -> bool:
        return any(item.has_logs for item in self._filters.values())

    def close(self) -> None:
        for item in self._filters.values():
            item.file.close()

    async def create_filter(self, fields: FilterObject) -> str:
        chain_key, data = self._chain.reader.replica.chain_key, msgspec.json.encode(fields)
        criteria = load_criteria(chain_key, data)
        try:
            watch = await start_watch(self._context, self._chain, criteria)
        except MissingTopicsError:
            if not await _has_indexed_event(self._chain, fields):
                raise
            # After a refusal, viem's `watchContractEvent` would poll the ABI's events by block number, and
            # miss reorgs without an error. So this filter is created, and each of its polls is refused.
            watch = await create_watch(self._context, self._chain, criteria)
        return self._context.filters.create_filter(self._client, chain_key, data, *watch)

    async def open_filter(self, filter_id: str) -> OpenFilter:
        if filter_id in _REFUSAL_REASONS:
            raise FilterNotFoundError(_REFUSAL_REASONS[filter_id])
        if filter_id not in self._filters:
            chain_key = self._chain.reader.replica.chain_key
            file = await self._context.filters.open_filter(self._client, chain_key, filter_id)
            criteria = load_criteria(chain_key, file.criteria)
            watch = LogWatch(self._context, self._chain, criteria, file.state, file, self._request)
            self._filters[filter_id] = OpenFilter(file, criteria, watch, [])
        return self._filters[filter_id]

    async def delete_filter(self, filter_id: str) -> bool:
        try:
            (await self.open_filter(filter_id)).file.delete()
        except FilterNotFoundError:
            return False
        self._filters.pop(filter_id).file.close()
        return True

    async def _read_changes(self, item: OpenFilter, logs: list[bytes]) -> None:
        start_time, byte_count = time.monotonic(), 0
        while True:
            try:
                added, removed = await item.watch.read_next_logs()
                logs += [*removed, *added]
                byte_count += sum(map(len, removed)) + sum(map(len, added))
                item.has_logs |= bool(logs)
                item.has_new_logs |= bool(added)
                max_bytes = min(MAX_POLL_BYTES, self._request.get_spare_bytes() - MAX_CHUNK_BYTES)
                is_full = byte_count >= max(max_bytes, 1) or time.monotonic() - start_time >= MAX_POLL_SECONDS
                if is_full or not item.watch.has_more:
                    return item.check_results()
                await asyncio.sleep(0)
            except QueryError as error:
                is_overdue = time.monotonic() - start_time >= DEFAULT_TIMEOUT_SECONDS
                is_final = is_overdue or isinstance(error, FilterNotFoundError)
                if logs and (is_final or not isinstance(error, ReorgError)):
                    return None  # The next poll gets the error, if it lasts.
                if is_final:
                    raise
                if not isinstance(error, ReorgError):
                    await self._chain.reader.replica.wait_for_change(RETRY_SECONDS)

    async def poll_filter(self, index: int, filter_id: str) -> msgspec.Raw:
        item, logs = await self.open_filter(filter_id), list[bytes]()
        check_topics(item.criteria.log_filter)
        try:
            await self._read_changes(item, logs)
        except FilterNotFoundError:
            if not item.has_logs:
                await self.delete_filter(filter_id)
            raise
        item.call_indexes.append(index)
        return msgspec.Raw(b"[%b]" % b",".join(logs))

    def list_outdated_results(self, deadline: float) -> dict[int, QueryError]:
        """Return the calls whose results may no longer be sent. Their filters stay as they were."""

        def check_results(item: OpenFilter) -> None:
            if item.has_logs and time.monotonic() > deadline:
                raise UnavailableError("The call may have timed out, so it consumed no logs. Poll again.")
            item.check_results()

        return self._apply_to_filters(check_results)

    def discard_result(self, index: int, error: QueryError) -> dict[int, QueryError]:
        """Leave the filter that call `index` has changed as it was. Return all calls that changed it."""

        def check_calls(item: OpenFilter) -> None:
            if index in item.call_indexes:
                raise error

        return self._apply_to_filters(check_calls)

    def save_filters(self) -> dict[int, QueryError]:
        """Return the calls whose results must not be sent, since their filter could not be saved."""
        return self._apply_to_filters(lambda item: item.file.save_changes(item.has_logs))

    def _apply_to_filters(self, function: Callable[[OpenFilter], None]) -> dict[int, QueryError]:
        errors: dict[int, QueryError] = {}
        for filter_id, item in list(self._filters.items()):
            try:
                function(item)
            except QueryError as error:
                errors |= dict.fromkeys(item.call_indexes, error)
                self._filters.pop(filter_id).file.close()
        return errors

    def confirm_delivery(self, transport: asyncio.Transport) -> None:
        """Call this right after the response is written to `transport`, with no await in between."""
        if filter_ids := [filter_id for filter_id, item in self._filters.items() if item.has_logs]:
            delivery = Delivery(transport)
            self._context.filters.release_filters(
                [self._filters.pop(key).file for key in filter_ids], delivery
            )
