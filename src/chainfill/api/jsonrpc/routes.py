"""`eth_getLogs` over JSON-RPC, and the methods with which clients identify a node."""

import contextlib
import dataclasses
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
from aiohttp import web
from msgspec import UNSET, Struct, UnsetType

from chainfill.api.admission.control import LargePageSlot, is_large_page
from chainfill.api.auth.access import OpenRequest
from chainfill.api.context import CONTEXT, OPEN_REQUEST, Chain, Context
from chainfill.api.jsonrpc.coverage import RpcFilter, check_coverage
from chainfill.api.jsonrpc.objects import decode_alternatives, decode_filter_object, format_logs
from chainfill.api.responses import RateLimitedError, create_json_response, encode_in_slices
from chainfill.metastore.ancestor_requests import FINALIZED_HASH_COUNT, request_ancestors
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.query.children import load_children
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

# JSON-RPC 2.0 and EIP-1474
PARSE_ERROR = -32700
INVALID_REQUEST = -32600
METHOD_NOT_FOUND = -32601
INVALID_PARAMS = -32602
RESOURCE_UNAVAILABLE = -32002
LIMIT_EXCEEDED = -32005

routes = web.RouteTableDef()


class TooManyResultsError(InvalidRequestError):
    """The logs do not fit in one response."""

    code = "too_many_results"


class UnknownMethodError(InvalidRequestError):
    """The method is not one that an index can answer."""

    code = "unknown_method"


_ERROR_CODES: dict[type[QueryError], int] = {
    TooManyResultsError: LIMIT_EXCEEDED,
    RateLimitedError: LIMIT_EXCEEDED,
    UnknownMethodError: METHOD_NOT_FOUND,
}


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


class _Batch:
    """The calls of one HTTP request."""

    def __init__(self, context: Context, chain: Chain, request: OpenRequest, reported_sequence: int) -> None:
        self._reported_sequence = reported_sequence
        self._context = context
        self._chain = chain
        self._request = request
        self._log_count = self._data_size = self._result_size = 0
        self._pinned_ranges: dict[int, PinnedRange] = {}

    def _resolve_block(self, block: str | None, pinned: PinnedRange) -> int:
        if block in (None, "latest"):
            return self._chain.reader.resolve_to_block(pinned.snapshot, RangeRequest())
        if block == "finalized":
            # A JSON-RPC result does not say where it ends, so the finalized part of the watermark won't do.
            finalized_block = self._chain.reader.replica.state.finalized_block
            end_block = pinned.snapshot.definition.end_block
            if pinned.finalized_block not in (finalized_block, end_block):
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
        self, snapshot: Snapshot, event_filter: EventFilter, scan_range: ScanRange, slot: LargePageSlot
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

    async def _get_logs(self, index: int, params: object) -> msgspec.Raw:
        try:
            fields = decode_filter_object(params)
        except msgspec.ValidationError as error:
            raise InvalidRequestError(f"Invalid filter: {error}") from None
        if self._log_count > MAX_BATCH_RESULTS:
            raise TooManyResultsError(f"The batch returned more than {MAX_BATCH_RESULTS} results.")
        if self._data_size >= MAX_DATA_BYTES:
            raise TooManyResultsError(f"The batch returned {MAX_DATA_BYTES >> 20} MiB of data.")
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
        elif fields.to_block not in (None, "latest"):
            number = 0 if fields.to_block == "earliest" else int(fields.to_block, 16)
            request = dataclasses.replace(request, to_block=number)
        elif reader.replica.state.sequence < self._reported_sequence:
            # A JSON-RPC result does not say where it ends.
            raise UnavailableError("This process is behind the latest block that the node has reported.")
        log_filter = RpcFilter(
            decode_alternatives(fields.address), [decode_alternatives(item) for item in fields.topics or ()]
        )
        addresses = [f"0x{address.hex()}" for address in log_filter.addresses]
        selection = Selection(
            lambda definition: build_event_filter(definition, addresses=addresses, topics=log_filter.topics)
        )

        async def read_logs(pinned: PinnedRange) -> msgspec.Raw:
            snapshot, last_block = pinned.snapshot, pinned.last_block
            if block_hash is not None and self._find_block(block_hash, stored_block) != last_block:
                raise UnavailableError(f"blockHash {block_hash} is no longer on the indexed branch.")
            if fields.to_block == "finalized":
                self._resolve_block("finalized", pinned)
            first_block = self._resolve_block(fields.from_block, pinned)
            if first_block > last_block:
                raise InvalidRequestError(f"fromBlock ({first_block}) is above toBlock ({last_block}).")
            async with self._context.admission.admit_lookup() as slot:
                await load_children(self._chain.children, snapshot, first_block)
                child_sets = self._chain.children.get_child_sets(snapshot.definition)
                check_coverage(snapshot.definition, child_sets, log_filter, first_block)
                event_filter = selection.get_filter(snapshot.definition)
                logs = await self._scan_logs(snapshot, event_filter, ScanRange(first_block, last_block), slot)
                result = await encode_in_slices(len(logs), lambda *rows: format_logs(logs.slice(*rows)))
                self._request.hold_response(self._result_size + len(result))
                self._result_size += len(result)
                self._log_count += len(logs)
                self._data_size += len(logs.data)
                self._pinned_ranges[index] = pinned
                return result

        return await reader.read(request, selection, read_logs)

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
                pinned = await reader.pin(RangeRequest(to_block="watermark"), Selection(lambda _: None))
                self._chain.reported.record_sequence(reader.replica.state.sequence)
                return hex(pinned.last_block)
            case "eth_getLogs":
                return await self._get_logs(index, call.params)
        raise UnknownMethodError(
            f"The method {call.method} does not exist here. "
            "The methods are eth_getLogs, eth_blockNumber, eth_chainId, net_version and web3_clientVersion."
        )

    async def run(self, items: list[Any]) -> list[dict[str, object]]:
        replies: dict[int, dict[str, object]] = {}
        for index, item in enumerate(items):
            try:
                call = msgspec.convert(item, _Call)
            except msgspec.ValidationError as error:
                replies[index] = _create_error_reply(None, INVALID_REQUEST, f"Invalid request: {error}")
                continue
            if call.id is UNSET:
                continue
            try:
                replies[index] = {
                    "jsonrpc": "2.0",
                    "id": call.id,
                    "result": await self._call_method(index, call),
                }
            except QueryError as error:
                replies[index] = _create_query_error_reply(call.id, error)
        # The later calls took time, so the earlier results are checked again.
        for index, pinned in self._pinned_ranges.items():
            try:
                self._chain.reader.check_block(pinned, pinned.last_block)
            except QueryError as error:
                replies[index] = _create_query_error_reply(replies[index]["id"], error)
        return list(replies.values())


def _create_error_reply(call_id: object, code: int, message: str, **fields: object) -> dict[str, object]:
    return {"jsonrpc": "2.0", "id": call_id, "error": {"code": code, "message": message, **fields}}


def _create_query_error_reply(call_id: object, error: QueryError) -> dict[str, object]:
    default_code = INVALID_PARAMS if isinstance(error, InvalidRequestError) else RESOURCE_UNAVAILABLE
    code = _ERROR_CODES.get(type(error), default_code)
    message = (
        str(error)
        .replace("to_block=watermark", "a toBlock up to eth_blockNumber")
        .replace("to_block", "toBlock")
    )
    return _create_error_reply(call_id, code, message, data={"code": error.code, **error.details})


@routes.post("/v1/chains/{chain}/rpc")
async def call_rpc(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    chain = context.get_chain(request)
    reported_sequence = await chain.wait_for_reported_state()
    data = await request.read()
    if data.count(b"[") + data.count(b"{") > MAX_CONTAINERS:
        message = f"The body has more than {MAX_CONTAINERS} arrays and objects."
        return create_json_response(_create_error_reply(None, INVALID_REQUEST, message))
    try:
        body = msgspec.json.decode(data)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        return create_json_response(_create_error_reply(None, PARSE_ERROR, f"Parse error: {error}"))
    items = body if isinstance(body, list) else [body]
    if not 0 < len(items) <= MAX_BATCH_SIZE:
        message = f"A batch must have 1 to {MAX_BATCH_SIZE} calls, not {len(items)}."
        return create_json_response(_create_error_reply(None, INVALID_REQUEST, message))
    replies = await _Batch(context, chain, request[OPEN_REQUEST], reported_sequence).run(items)
    if not replies:
        return web.Response(status=web.HTTPNoContent.status_code)
    return create_json_response(replies if isinstance(body, list) else replies[0])
