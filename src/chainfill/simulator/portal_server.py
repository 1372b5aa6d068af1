"""The finalized stream of SQD Portal, with its limits, its early ends and faults.

It follows the OpenAPI description and spec/14-interface-binding.md of the repository subsquid/sqd-portal.
"""

import asyncio
import math
from collections.abc import Iterator
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from aiohttp import web
from isal import isal_zlib

from chainfill.simulator.dialects import RefusalError
from chainfill.simulator.filters import FilterParameters, LogFilter
from chainfill.simulator.generator import BLOCK, LOG_INDEX, TRANSACTION, Rows
from chainfill.simulator.log_faults import FilterShape
from chainfill.simulator.log_queries import build_endpoint_filter
from chainfill.simulator.portal_rendering import (
    HEADER_FIELDS,
    LOG_FIELDS,
    TRANSACTION_FIELDS,
    add_transactions,
    render_lines,
)
from chainfill.simulator.rpc_server import (
    GZIP_WINDOW_BITS,
    HTML_ERROR_PAGE,
    SILENCE_SECONDS,
    abort_connection,
    draw_latency,
)
from chainfill.simulator.runtime import ChainRuntime
from chainfill.simulator.settings import Count

MAX_QUERY_BYTES = 256 << 10
MAX_ITEM_COUNT = 100
CHUNK_ROWS = 8_192
"""A worker of the real network also ends its result at a size."""
MAX_CHUNK_HEADERS = 1_000
PREVIOUS_BLOCK_COUNT = 50
OVERLOADED_STATUS = 529
ERROR_TYPES = {
    400: "invalid_request_error",
    403: "authentication_error",
    404: "invalid_request_error",
    409: "invalid_request_error",
    429: "rate_limit_error",
    OVERLOADED_STATUS: "rate_limit_error",
    503: "availability_error",
}


class LogRequest(msgspec.Struct, forbid_unknown_fields=True):
    """An empty list matches nothing."""

    address: list[str] | None = None
    topic0: list[str] | None = None
    topic1: list[str] | None = None
    topic2: list[str] | None = None
    topic3: list[str] | None = None
    transaction: bool = False


class FieldSelection(msgspec.Struct, rename="camel", forbid_unknown_fields=True):
    block: dict[str, bool] = {}
    log: dict[str, bool] = {}
    transaction: dict[str, bool] = {}
    trace: dict[str, bool] = {}
    state_diff: dict[str, bool] = {}
    """SQD's client always selects some fields of the last two. No request can select their items here."""


class StreamQuery(msgspec.Struct, rename="camel", forbid_unknown_fields=True):
    type: Literal["evm"]
    from_block: Count = 0
    to_block: Count | None = None
    parent_block_hash: str | None = None
    include_all_blocks: bool = False
    fields: FieldSelection = msgspec.field(default_factory=FieldSelection)
    logs: Annotated[list[LogRequest], msgspec.Meta(max_length=MAX_ITEM_COUNT)] = []


class PortalRefusalError(Exception):
    def __init__(self, status: int, code: str, message: str, retry_after: int = 0, **members: Any) -> None:
        error = {"type": ERROR_TYPES[status], "code": code, "message": message}
        self.response = web.json_response({"error": error} | members, status=status)
        if retry_after:
            self.response.headers["Retry-After"] = str(retry_after)


def _list_fields(selection: dict[str, bool], known_names: tuple[str, ...]) -> list[str]:
    for name in selection.keys() - set(known_names):
        raise PortalRefusalError(400, "malformed_request", f"unknown field `{name}`")
    return [name for name, is_selected in selection.items() if is_selected]


class PortalExchange:
    """One HTTP request to one portal."""

    def __init__(self, runtime: ChainRuntime, endpoint_index: int) -> None:
        self._backend = backend = runtime.select_backend(endpoint_index)
        self._provider = backend.provider
        self._limiter = runtime.shared.limiters[endpoint_index]
        self._first_block = backend.view.chain.find_existing_block(backend.provider.pruned_before, 1)

    async def respond(self, request: web.Request) -> web.StreamResponse:
        backend, provider, body = self._backend, self._provider, await request.read()
        backend.increment_counter("http_requests")
        if backend.draw_fault(provider.outage == "reset"):
            return abort_connection(request)
        is_silent = backend.draw_fault(provider.outage == "silent")
        await asyncio.sleep(SILENCE_SECONDS if is_silent else draw_latency(backend))
        if backend.draw_fault(1 if provider.outage == "http" else provider.html_error_share):
            return web.Response(body=HTML_ERROR_PAGE, status=503, content_type="text/html")
        try:
            self._charge_request()
            match request.method, request.match_info["resource"]:
                case "GET", "metadata":
                    metadata = {"dataset": backend.view.chain.name, "aliases": [], "real_time": False}
                    return web.json_response(metadata | {"start_block": self._first_block})
                case "GET", "finalized-head":
                    return web.json_response(self._describe_block(backend.finalized_block))
                case "POST", "finalized-stream":
                    return await self._send_stream(request, self._decode_query(request, body))
            raise PortalRefusalError(404, "not_found", "unknown route")
        except PortalRefusalError as refusal:
            return refusal.response

    def _charge_request(self) -> None:
        try:
            self._limiter.charge(self._provider, 1)
        except RefusalError as refusal:
            self._backend.increment_counter(refusal.reason)
            delay = math.ceil(float(str(refusal.values.get("delay", 1))))
            raise PortalRefusalError(429, "overloaded", "too many requests", delay) from None

    def _describe_block(self, block: int) -> dict[str, Any]:
        return {"number": block, "hash": self._backend.view.format_block_hash(block)}

    def _decode_query(self, request: web.Request, body: bytes) -> StreamQuery:
        backend, key = self._backend, self._provider.portal_api_key
        if key and request.headers.get("Authorization", f"Bearer {request.headers.get('X-Api-Key')}") != (
            f"Bearer {key}"
        ):
            raise PortalRefusalError(403, "invalid_credential", "the credential is missing or invalid")
        if len(body) > MAX_QUERY_BYTES:
            raise PortalRefusalError(400, "malformed_request", f"the query exceeds {MAX_QUERY_BYTES} bytes")
        try:
            query = msgspec.json.decode(body, type=StreamQuery)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise PortalRefusalError(400, "malformed_request", str(error)) from None
        if query.to_block is not None and query.to_block < query.from_block:
            raise PortalRefusalError(400, "malformed_request", "toBlock is below fromBlock")
        if query.from_block < self._provider.pruned_before:
            raise PortalRefusalError(400, "malformed_request", f"the dataset starts at {self._first_block}")
        if backend.draw_fault(self._provider.portal_overloaded_share):
            raise PortalRefusalError(OVERLOADED_STATUS, "overloaded", "the service is at capacity", 1)
        if backend.draw_fault(self._provider.item_error_share):
            raise PortalRefusalError(503, "no_workers", "no worker has the chunk")
        return query

    def _check_parent_hash(self, query: StreamQuery) -> None:
        chain = self._backend.view.chain
        parent = chain.find_existing_block(query.from_block - 1)
        if query.parent_block_hash is None or not parent < query.from_block <= self._backend.finalized_block:
            return
        if query.parent_block_hash != self._backend.view.format_block_hash(parent):
            blocks = filter(chain.has_block, range(max(0, parent - PREVIOUS_BLOCK_COUNT), parent + 1))
            previous = list(map(self._describe_block, blocks))
            raise PortalRefusalError(409, "base_block_mismatch", "another parent", previousBlocks=previous)

    def _find_served_range(self, query: StreamQuery) -> range:
        backend, chain = self._backend, self._backend.view.chain
        last_block = min(backend.finalized_block, math.inf if query.to_block is None else query.to_block)
        if (gap := self._provider.portal_missing_blocks) is not None and query.from_block <= gap[1]:
            last_block = min(last_block, gap[0] - 1)
        if last_block < max(query.from_block, self._first_block):
            return range(0)
        return range(
            chain.find_existing_block(query.from_block, 1), chain.find_existing_block(int(last_block)) + 1
        )

    def _build_filters(self, query: StreamQuery, blocks: range) -> list[LogFilter]:
        filters = []
        for item in query.logs:
            topics: list[Any] = [item.topic0, item.topic1, item.topic2, item.topic3]
            if [] in (item.address, *topics):
                continue
            while topics and topics[-1] is None:
                topics.pop()
            parameters = FilterParameters(address=item.address, topics=topics)
            sizes = len(parameters.get_addresses()), parameters.count_topics()
            shape = FilterShape(blocks.start, len(blocks), *sizes, by_hash=False)
            try:
                filters.append(build_endpoint_filter(self._backend, parameters, shape))
            except RefusalError:
                raise PortalRefusalError(400, "malformed_request", "a value is no hex string") from None
        return filters

    def _iterate_chunks(
        self, filters: list[LogFilter], blocks: range, width: int
    ) -> Iterator[tuple[range, Rows]]:
        view, first_block = self._backend.view, blocks.start
        limit = max(CHUNK_ROWS, 2 * view.chain.max_block_rows)
        while first_block < blocks.stop:
            stop_block = min(blocks.stop, first_block + width - first_block % width)
            parts = [view.generate_block(0)[:0]]
            for log_filter in filters:
                rows, stop_block = log_filter.select_rows(view, first_block, stop_block - 1, limit)
                parts.append(rows)
            rows = np.concatenate(parts)
            if len(filters) > 1:
                rows = rows[rows[:, BLOCK] < stop_block]
                rows = rows[np.unique(rows[:, [BLOCK, TRANSACTION, LOG_INDEX]], axis=0, return_index=True)[1]]
            yield range(first_block, view.chain.find_existing_block(stop_block - 1) + 1), rows
            first_block = view.chain.find_existing_block(stop_block, 1)

    def _render_chunks(self, query: StreamQuery, blocks: range) -> Iterator[bytes]:
        """The first and the last block of each chunk have a line, so a client knows where to resume."""
        backend, provider = self._backend, self._provider
        fields = _list_fields(query.fields.block, HEADER_FIELDS), _list_fields(query.fields.log, LOG_FIELDS)
        width = min(provider.portal_chunk_blocks, MAX_CHUNK_HEADERS if query.include_all_blocks else 1 << 62)
        chunks = self._iterate_chunks(self._build_filters(query, blocks), blocks, width)
        for chunk_count, (chunk, rows) in enumerate(chunks, 1):
            if backend.draw_fault(provider.empty_share):
                rows = rows[:0]
            included = chunk if query.include_all_blocks else {chunk[0], chunk[-1]}
            if fields[1]:
                backend.record_served_logs(backend.view, rows, chunk[-1])
            text = render_lines(backend, rows, list(filter(backend.view.chain.has_block, included)), *fields)
            if any(item.transaction for item in query.logs):
                text = add_transactions(
                    backend, rows, text, _list_fields(query.fields.transaction, TRANSACTION_FIELDS)
                )
            yield text
            if chunk_count == provider.portal_max_chunks or backend.draw_fault(
                provider.portal_early_end_share
            ):
                return

    def _encode_chunks(self, chunks: Iterator[bytes], encoding: str) -> Iterator[bytes]:
        compressor = isal_zlib.compressobj(1, wbits=GZIP_WINDOW_BITS)
        has_members = encoding == "zstd" or "multi_member_gzip" in self._provider.irregularities
        for text in chunks:
            if encoding == "zstd":
                import pyarrow  # Deferred: it would slow the start of every simulator.

                yield pyarrow.compress(text, "zstd", asbytes=True)
            elif has_members:
                yield isal_zlib.compress(text, 1, GZIP_WINDOW_BITS)
            else:
                yield compressor.compress(text) + compressor.flush(isal_zlib.Z_SYNC_FLUSH)
        if not has_members:
            yield compressor.flush()

    async def _send_stream(self, request: web.Request, query: StreamQuery) -> web.StreamResponse:
        backend, provider = self._backend, self._provider
        self._check_parent_hash(query)
        headers = {
            "X-Sqd-Head-Number": str(backend.finalized_block),
            "X-Sqd-Finalized-Head-Number": str(backend.finalized_block),
            "X-Sqd-Finalized-Head-Hash": backend.view.format_block_hash(backend.finalized_block),
        }
        if not (blocks := self._find_served_range(query)):
            await asyncio.sleep(provider.portal_no_data_seconds)
            return web.Response(status=204, headers=headers)
        encoding = "zstd" if "zstd" in request.headers.get("Accept-Encoding", "") else "gzip"
        parts = self._encode_chunks(self._render_chunks(query, blocks), encoding)
        part = await asyncio.to_thread(next, parts, None)  # It may still refuse the query.
        response = web.StreamResponse(headers=headers | {"Content-Encoding": encoding})
        response.content_type = "application/jsonl"
        response.enable_chunked_encoding()
        try:
            await response.prepare(request)
            while part is not None:
                is_silent, is_cut = map(backend.draw_fault, (provider.silent_share, provider.cut_body_share))
                if is_silent or is_cut:
                    await response.write(part[: backend.runtime.random.randrange(len(part))])
                    await asyncio.sleep(SILENCE_SECONDS * is_silent)
                    if backend.runtime.random.random() < 0.5:
                        abort_connection(request)
                    break
                backend.increment_counter("response_bytes", len(part))
                await asyncio.sleep(len(part) / (provider.portal_bytes_per_second or math.inf))
                await response.write(part)
                part = await asyncio.to_thread(next, parts, None)
        except ConnectionError:
            pass  # A client closes a stream whose rest it does not need.
        return response
