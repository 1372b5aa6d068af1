"""The JSON-RPC methods, for HTTP and WebSocket."""

import contextlib
import dataclasses
import math
from collections.abc import Callable
from typing import Any, Literal, NamedTuple, Protocol

import msgspec
import numpy as np
from msgspec import UNSET, Struct, UnsetType

from chainfill.api.admission.control import Lookup, is_large_page
from chainfill.api.auth.access import OpenRequest
from chainfill.api.context import Chain, Context
from chainfill.api.jsonrpc.coverage import UncoveredFilterError
from chainfill.api.jsonrpc.criteria import Criteria
from chainfill.api.jsonrpc.filters import FilterCalls, get_refusal_id
from chainfill.api.jsonrpc.objects import (
    FilterObject,
    decode_filter_object,
    decode_id,
    format_logs,
    parse_block_number,
)
from chainfill.api.jsonrpc_state.errors import (
    INVALID_REQUEST,
    PARSE_ERROR,
    TooManyResultsError,
    UnknownMethodError,
    create_error_reply,
    create_query_error_reply,
)
from chainfill.api.responses import encode_in_slices
from chainfill.metastore.ancestor_requests import FINALIZED_HASH_COUNT, request_ancestors
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.query.errors import IncompleteRangeError, InvalidRequestError, QueryError, UnavailableError
from chainfill.query.filters import EventFilter, build_event_filter
from chainfill.query.positions import ScanRange
from chainfill.query.selection import Selection
from chainfill.query.snapshots import PinnedRange, RangeRequest

MAX_RESULTS = 10_000
MAX_BATCH_SIZE = 100
MAX_CONTAINERS = 20 * MAX_BATCH_SIZE
"""Bounds the nesting, and so the depth of the JSON parser's stack."""
MAX_BATCH_RESULTS = 5 * MAX_RESULTS
MAX_DATA_BYTES = 64 << 20
"""Of the logs of one call. A batch that has returned as much refuses its remaining calls."""

WATCH_START_METHODS = ("eth_blockNumber", "eth_newFilter")
HTTP_METHODS = (
    "eth_getLogs, eth_newFilter, eth_getFilterChanges, eth_getFilterLogs, eth_uninstallFilter, "
    "eth_blockNumber, eth_chainId, net_version and web3_clientVersion"
)


class Subscriber(Protocol):
    async def subscribe(self, fields: FilterObject) -> str: ...

    async def unsubscribe(self, subscription_id: str) -> bool: ...


class _LogResult(NamedTuple):
    content: msgspec.Raw
    pinned: PinnedRange
    logs: LogBatch


_Reply = dict[str, object]


class _Call(Struct):
    jsonrpc: Literal["2.0"]
    method: str
    params: list[Any] | dict[str, Any] | None = None
    id: int | float | str | UnsetType | None = UNSET


class _StoredBlock(NamedTuple):
    """A block whose hash is known only from its logs."""

    number: int
    branch_epoch: int


def _create_limit_error(limit: str, first_block: int, last_block: int) -> TooManyResultsError:
    """Clients parse this wording, which is Infura's, to narrow the range."""
    hint = f" Try with this block range [{first_block:#x}, {last_block:#x}]."
    return TooManyResultsError(
        f"query returned more than {limit}.{hint if last_block >= first_block else ''}"
    )


def _parse_message(data: bytes) -> tuple[list[_Call | _Reply], bool]:
    """Return the calls that need a reply, with error replies for invalid ones, and whether it is a batch."""
    if data.count(b"[") + data.count(b"{") > MAX_CONTAINERS:
        message = f"The body has more than {MAX_CONTAINERS} arrays and objects."
        return [create_error_reply(None, INVALID_REQUEST, message)], False
    try:
        body = msgspec.json.decode(data)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        return [create_error_reply(None, PARSE_ERROR, f"Parse error: {error}")], False
    items = body if isinstance(body, list) else [body]
    if not 0 < len(items) <= MAX_BATCH_SIZE:
        message = f"A batch must have 1 to {MAX_BATCH_SIZE} calls, not {len(items)}."
        return [create_error_reply(None, INVALID_REQUEST, message)], False
    calls: list[_Call | _Reply] = []
    for item in items:
        try:
            if (call := msgspec.convert(item, _Call)).id is not UNSET:
                calls.append(call)
        except msgspec.ValidationError as error:
            calls.append(create_error_reply(None, INVALID_REQUEST, f"Invalid request: {error}"))
    return calls, isinstance(body, list)


def _encode_replies(replies: list[_Reply], is_batch: bool) -> bytes | None:
    return msgspec.json.encode(replies if is_batch else replies[0]) if replies else None


def _get_stored_watermark(chain: Chain) -> int:
    snapshot = chain.reader.get_active_snapshot()
    chain.reported.record_state()
    return 0 if snapshot is None else snapshot.watermark or 0


def _refuse_call(chain: Chain, call: _Call, error: QueryError) -> _Reply:
    """If `eth_blockNumber` or `eth_newFilter` gets an error, viem polls by block number and misses reorgs.

    So a passing `error` gives them results, which cost no more than the error.
    """
    if call.method in WATCH_START_METHODS and (filter_id := get_refusal_id(error)):
        result = filter_id if call.method == "eth_newFilter" else hex(_get_stored_watermark(chain))
        return {"jsonrpc": "2.0", "id": call.id, "result": result}
    return create_query_error_reply(call.id, error)


def refuse_calls(chain: Chain, data: bytes, error: QueryError) -> bytes | None:
    """Return the response to a message that was not admitted because of `error`."""
    calls, is_batch = _parse_message(data)
    replies = [_refuse_call(chain, item, error) if isinstance(item, _Call) else item for item in calls]
    return _encode_replies(replies, is_batch)


class Batch(contextlib.AbstractContextManager["Batch"]):
    """The calls of one HTTP request or WebSocket message. Their filters are locked until it exits."""

    def __init__(
        self, context: Context, chain: Chain, request: OpenRequest, subscriber: Subscriber | None = None
    ) -> None:
        self.filters = FilterCalls(context, chain, request)
        self._context = context
        self._chain = chain
        self._request = request
        self._subscriber = subscriber
        self._log_count = self._data_size = self._result_size = 0
        self._pinned_ranges: dict[int, PinnedRange] = {}

    def __exit__(self, *_: object) -> None:
        self.filters.close()

    def _resolve_block(self, block: str | None, pinned: PinnedRange) -> int:
        if block in (None, "latest"):
            return self._chain.reader.resolve_to_block(pinned.snapshot, RangeRequest())
        if block == "finalized":
            # A JSON-RPC result does not say where it ends, so the finalized part of the watermark won't do.
            # With instant finality it may trail the provider's, as `latest` does while a new block is read.
            reader, block_number = self._chain.reader, pinned.finalized_block
            is_latest = reader.is_latest_block(pinned.snapshot, block_number)
            if block_number != reader.replica.state.finalized_block and not is_latest:
                raise IncompleteRangeError(
                    "The finalized block is not indexed yet.", watermark=pinned.snapshot.watermark
                )
            return pinned.finalized_block
        return 0 if block == "earliest" else int(block, 16)

    def _find_block(self, block_hash: str, stored_block: _StoredBlock | None) -> int:
        state = self._chain.reader.replica.state
        if (number := state.header_chain.find_number(bytes.fromhex(block_hash[2:]))) is not None:
            return number
        if stored_block is not None and stored_block.branch_epoch == state.branch_epoch:
            return stored_block.number
        raise UnavailableError(f"blockHash {block_hash} is not a recent block of the indexed branch.")

    async def _search_stored_logs(self, block_hash: str) -> _StoredBlock | None:
        """Search the last finalized blocks below the header chain, which starts at a backfill's end."""
        reader, value = self._chain.reader, bytes.fromhex(block_hash[2:])
        header_chain = reader.replica.state.header_chain
        if not header_chain.blocks or header_chain.find_number(value) is not None:
            return None
        first_header_block = header_chain.blocks[0].number
        selection = Selection(build_event_filter)

        async def search_range(pinned: PinnedRange) -> _StoredBlock | None:
            snapshot, first_block = pinned.snapshot, max(0, pinned.last_block + 1 - FINALIZED_HASH_COUNT)
            if first_block > first_header_block:
                return None
            scan_range = ScanRange(first_block, min(pinned.last_block, first_header_block))
            scan = self._context.scanner.scan(snapshot, selection.get_filter(snapshot.definition), scan_range)
            async with self._context.admission.admit_lookup(), contextlib.aclosing(scan):
                async for logs in scan:
                    is_match = (logs.block_hash == np.frombuffer(value, np.uint8)).all(axis=1)
                    if is_match.any():
                        return _StoredBlock(int(logs.block_number[is_match.argmax()]), snapshot.branch_epoch)
            return None

        return await reader.read(RangeRequest(to_block="finalized"), selection, search_range)

    async def _scan_logs(
        self, snapshot: Snapshot, event_filter: EventFilter, scan_range: ScanRange, slot: Lookup
    ) -> LogBatch:
        batches: list[LogBatch] = []
        row_count = data_size = 0
        while True:
            logs, resume = await self._context.scanner.read_page(
                snapshot, event_filter, scan_range, MAX_RESULTS + 1 - row_count, admit_large_page=slot.acquire
            )
            if is_large_page(logs):
                await slot.acquire()
            batches.append(logs)
            row_count += len(logs)
            if data_size + len(logs.data) > MAX_DATA_BYTES:
                row = int(logs.data_offsets.searchsorted(MAX_DATA_BYTES - data_size, "right")) - 1
                limit = f"{row_count - len(logs) + row} results ({MAX_DATA_BYTES >> 20} MiB of data)"
                raise _create_limit_error(limit, scan_range.first_block, int(logs.block_number[row]) - 1)
            if row_count > MAX_RESULTS:
                limit = f"{MAX_RESULTS} results"
                raise _create_limit_error(limit, scan_range.first_block, int(logs.block_number[-1]) - 1)
            data_size += len(logs.data)
            if resume is None:
                return LogBatch.concatenate(batches)
            scan_range = scan_range._replace(after=resume)

    def _check_batch_size(self) -> None:
        if self._log_count > MAX_BATCH_RESULTS:
            raise TooManyResultsError(f"The batch returned more than {MAX_BATCH_RESULTS} results.")
        if self._data_size >= MAX_DATA_BYTES:
            raise TooManyResultsError(f"The batch returned {MAX_DATA_BYTES >> 20} MiB of data.")

    async def _get_logs(self, index: int, fields: FilterObject) -> _LogResult:
        self._check_batch_size()
        reader = self._chain.reader
        request, stored_block = RangeRequest(), None
        if (block_hash := fields.block_hash) is not None:
            if fields.from_block or fields.to_block:
                raise InvalidRequestError("blockHash excludes fromBlock and toBlock.")
            stored_block = await self._search_stored_logs(block_hash)
            header_chain = reader.replica.state.header_chain
            if stored_block is None and header_chain.find_number(bytes.fromhex(block_hash[2:])) is None:
                await request_ancestors(reader.replica)
            number = await reader.wait_until_accepted(
                lambda: self._find_block(block_hash, stored_block), request.deadline
            )
            fields.from_block = fields.to_block = hex(number)
        if fields.to_block == "finalized":
            request = dataclasses.replace(request, to_block="finalized")
        elif (to_block := parse_block_number(fields.to_block)) is not None:
            request = dataclasses.replace(request, to_block=to_block)
        criteria = Criteria(fields)
        selection = criteria.create_selection()

        async def read_logs(pinned: PinnedRange) -> _LogResult:
            snapshot, last_block = pinned.snapshot, pinned.last_block
            if block_hash is not None and self._find_block(block_hash, stored_block) != last_block:
                raise UnavailableError(f"blockHash {block_hash} is no longer on the indexed branch.")
            if fields.to_block == "finalized":
                self._resolve_block("finalized", pinned)
            first_block = self._resolve_block(fields.from_block, pinned)
            if first_block > last_block:
                raise InvalidRequestError(f"fromBlock ({first_block}) is above toBlock ({last_block}).")
            async with self._context.admission.admit_lookup() as slot:
                covered_block = await criteria.check_coverage(self._chain, snapshot, first_block)
                if covered_block < last_block:
                    raise UncoveredFilterError(
                        f"The filter is indexed through block {covered_block}, where a source has its "
                        f"end_block, and toBlock is {last_block}.",
                        last_covered_block=covered_block,
                    )
                event_filter = selection.get_filter(snapshot.definition)
                logs = await self._scan_logs(snapshot, event_filter, ScanRange(first_block, last_block), slot)
                result = await encode_in_slices(len(logs), lambda *rows: format_logs(logs.slice(*rows)))
                self._request.hold_response(self._result_size + len(result))
                self._result_size += len(result)
                self._log_count += len(logs)
                self._data_size += len(logs.data)
                self._pinned_ranges[index] = pinned
                return _LogResult(
                    result, dataclasses.replace(pinned, scan_range=ScanRange(first_block, last_block)), logs
                )

        return await reader.read(request, selection, read_logs)

    async def _get_filter_logs(self, index: int, filter_id: str) -> msgspec.Raw:
        item = await self.filters.open_filter(filter_id)
        content, pinned, logs = await self._get_logs(index, item.criteria.fields)
        if item.watch.skip_history(pinned, logs):
            item.has_logs = item.has_new_logs = True
            item.call_indexes.append(index)
        return content

    async def _poll_filter(self, index: int, filter_id: str) -> msgspec.Raw:
        self._check_batch_size()
        result = await self.filters.poll_filter(index, filter_id)
        self._result_size += len(result)
        self._data_size += len(result)
        return result

    async def _get_block_number(self) -> int:
        """Never fails: see `_refuse_call`. A number reveals no log."""
        reader = self._chain.reader
        try:
            pinned = await reader.pin(RangeRequest(to_block="watermark"), Selection(lambda _: None))
        except QueryError:
            return _get_stored_watermark(self._chain)
        self._chain.reported.record_state()
        return pinned.last_block

    async def _call_method(self, index: int, call: _Call) -> object:
        reader = self._chain.reader
        if index > 0:
            self._context.access.charge(self._request.client)
        match call.method:
            case "eth_chainId":
                return hex(reader.configured_definition.chain_id)
            case "net_version":
                return str(reader.configured_definition.chain_id)
            case "web3_clientVersion":
                return "chainfill"
            case "eth_blockNumber":
                return hex(await self._get_block_number())
            case "eth_getLogs":
                return (await self._get_logs(index, decode_filter_object(call.params))).content
            case "eth_newFilter":
                return await self.filters.create_filter(decode_filter_object(call.params))
            case "eth_getFilterChanges":
                return await self._poll_filter(index, decode_id(call.params))
            case "eth_getFilterLogs":
                return await self._get_filter_logs(index, decode_id(call.params))
            case "eth_uninstallFilter":
                return await self.filters.delete_filter(decode_id(call.params))
            case "eth_subscribe" if self._subscriber is not None:
                if not isinstance(call.params, list) or call.params[:1] != ["logs"]:
                    raise UnknownMethodError('The only subscription is "logs".')
                return await self._subscriber.subscribe(decode_filter_object(call.params[1:] or [{}]))
            case "eth_unsubscribe" if self._subscriber is not None:
                return await self._subscriber.unsubscribe(decode_id(call.params))
        raise UnknownMethodError(
            f"The method {call.method} does not exist here. The methods are {HTTP_METHODS}, "
            "and over WebSocket also eth_subscribe and eth_unsubscribe."
        )

    async def _answer_call(self, index: int, call: _Call | _Reply) -> _Reply:
        if not isinstance(call, _Call):
            return call
        try:
            return {"jsonrpc": "2.0", "id": call.id, "result": await self._call_method(index, call)}
        except QueryError as error:
            return _refuse_call(self._chain, call, error)

    async def run(
        self, data: bytes, is_connected: Callable[[], bool], deadline: float = math.inf
    ) -> bytes | None:
        """Return the response, which must be written without an await, or None if there is none.

        After `deadline`, on the monotonic clock, no filter's logs are consumed.
        """
        await self._chain.wait_for_reported_state()
        calls, is_batch = _parse_message(data)
        replies = [await self._answer_call(index, call) for index, call in enumerate(calls)]

        def replace_results(errors: dict[int, QueryError]) -> None:
            for index, error in errors.items():
                replies[index] = create_query_error_reply(replies[index]["id"], error)

        # The later calls took time, so the earlier results are checked again.
        for index, pinned in self._pinned_ranges.items():
            try:
                self._chain.reader.check_block(pinned, pinned.last_block)
            except QueryError as error:
                replace_results({index: error})
                replace_results(self.filters.discard_result(index, error))
        replace_results(self.filters.list_outdated_results(deadline))
        body = _encode_replies(replies, is_batch)
        self._request.hold_response(len(body or b""))
        if self.filters.needs_confirmation and not is_connected():
            raise ConnectionResetError("the client has disconnected")
        if errors := self.filters.save_filters():
            replace_results(errors)
            return _encode_replies(replies, is_batch)
        return body
