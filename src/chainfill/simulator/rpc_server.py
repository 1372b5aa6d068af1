"""JSON-RPC over HTTP: batches, the rate limit, latency, compression and transport faults."""

import asyncio
import math
from dataclasses import dataclass, field
from typing import Any

import msgspec
from aiohttp import web
from isal import isal_zlib

from chainfill.simulator import blocks, contract_calls
from chainfill.simulator.dialects import DIALECTS, RefusalError
from chainfill.simulator.filters import FilterParameters
from chainfill.simulator.log_queries import RenderedLogs, get_logs
from chainfill.simulator.runtime import Backend, ChainRuntime
from chainfill.simulator.settings import ProviderSettings
from chainfill.simulator.shared_state import METHODS

MAX_JOINED_BYTES = 1 << 16
"""A larger body is written part by part, without a copy."""
SILENCE_SECONDS = 3600
GZIP_WINDOW_BITS = 31
HTML_ERROR_PAGE = (
    b"<html><head><title>503 Service Temporarily Unavailable</title></head>"
    b"<body><center><h1>503 Service Temporarily Unavailable</h1></center></body></html>"
)


class Call(msgspec.Struct):
    method: str
    params: list[Any] | None = None
    id: int | str | None = None


@dataclass
class Reply:
    parts: list[bytes | memoryview]
    status: int = 200
    headers: dict[str, str] = field(default_factory=lambda: {"Content-Type": "application/json"})


async def _dispatch_call(backend: Backend, call: Call) -> Any:
    first, second, *_ = [*(call.params or []), None, None]
    match call.method:
        case "eth_getLogs":
            try:
                parameters = msgspec.convert(first, FilterParameters)
            except msgspec.ValidationError as error:
                raise RefusalError("invalid_params", detail=str(error)) from None
            return await get_logs(backend, parameters)
        case "eth_getBlockByNumber":
            return blocks.describe_block(backend, blocks.find_block_by_number(backend, first), bool(second))
        case "eth_getBlockByHash":
            return blocks.describe_block(backend, blocks.find_block_by_hash(backend, first), bool(second))
        case "eth_getBlockReceipts":
            receipts = blocks.get_block_receipts(backend, first)
            return None if receipts is None else RenderedLogs(receipts)
        case "eth_getTransactionByHash" | "eth_getTransactionReceipt":
            return blocks.get_transaction(backend, first, as_receipt=call.method.endswith("Receipt"))
        case "eth_call":
            return await contract_calls.execute_call(backend, first, second)
        case "eth_getCode":
            return contract_calls.get_code(backend, first, second)
        case "eth_blockNumber":
            return hex(backend.head)
        case "eth_chainId":
            return hex(backend.chain_id)
        case "net_version":
            return str(backend.chain_id)
        case "web3_clientVersion":
            return "chainfill-simulator"
    raise RefusalError("method", method=call.method)


class Exchange:
    """One HTTP request to one endpoint."""

    def __init__(self, runtime: ChainRuntime, endpoint_index: int) -> None:
        self._backend = runtime.select_backend(endpoint_index)
        self._provider = self._backend.provider
        self._dialect = DIALECTS[self._provider.dialect]
        self._limiter = runtime.shared.limiters[endpoint_index]

    def _refuse(self, refusal: RefusalError, call_id: int | str | None = None, call_count: int = 1) -> Reply:
        self._backend.increment_counter(refusal.reason, call_count)
        status, error = self._dialect.format_error(refusal, self._provider.error_texts)
        if isinstance(error, str):
            return Reply([error.encode()], status, {"Content-Type": "text/plain"})
        reply = Reply([msgspec.json.encode({"jsonrpc": "2.0", "id": call_id, "error": error})], status)
        if refusal.reason == "rate" and self._provider.retry_after:
            reply.headers["Retry-After"] = str(math.ceil(float(str(refusal.values["delay"]))))
        return reply

    async def _answer_call(self, call: Call, backend: Backend, is_charged: bool) -> Reply:
        try:
            if not is_charged:
                self._limiter.charge(self._provider, self._provider.get_weight(call.method))
            if backend.draw_fault(self._provider.item_error_share):
                raise RefusalError("internal")
            result = await _dispatch_call(backend, call)
        except RefusalError as refusal:
            return self._refuse(refusal, call.id)
        if not isinstance(result, RenderedLogs):
            return Reply([msgspec.json.encode({"jsonrpc": "2.0", "id": call.id, "result": result})])
        suffix = f',"_streamStatus":"{result.stream_status}"}}' if result.stream_status else "}"
        prefix = b'{"jsonrpc":"2.0","id":%b,"result":' % msgspec.json.encode(call.id)
        return Reply([prefix, result.result, suffix.encode()])

    async def _answer_batch(self, calls: list[Call]) -> Reply:
        limit = self._provider.max_batch_size
        if len(calls) > limit:
            refusal = RefusalError("batch" if limit else "no_batches", size=len(calls), limit=limit)
            reply = self._refuse(refusal, call_count=len(calls))
            if self._dialect.wraps_batch_refusal:
                reply.parts = [b"[", *reply.parts, b"]"]
            return reply
        is_charged = not self._dialect.limits_batch_members
        if is_charged:
            try:
                weight = sum(self._provider.get_weight(call.method) for call in calls)
                self._limiter.charge(self._provider, weight)
            except RefusalError as refusal:
                return self._refuse(refusal, call_count=len(calls))
        parts: list[bytes | memoryview] = []
        backend = self._backend
        size = 0
        for call in calls:
            if size > self._provider.max_batch_response_bytes:
                reply = self._refuse(RefusalError("batch_response"), call.id)
            elif call.method in self._provider.unbatched_methods:
                reply = self._refuse(RefusalError("batch_method", method=call.method), call.id)
            else:
                reply = await self._answer_call(call, backend, is_charged)
            parts += [b"," if parts else b"[", *reply.parts]
            size += sum(map(len, reply.parts))
            if self._provider.split_batches:
                backend = backend.runtime.select_backend(backend.endpoint_index)
        return Reply([*parts, b"]"])

    def _decode_calls(self, body: bytes) -> Call | list[Call]:
        """Count the calls by method, also those that are refused."""
        refusal = None
        try:
            calls: Call | list[Call] = _CALL_DECODER.decode(body)
        except (msgspec.DecodeError, RecursionError, UnicodeError) as error:
            refusal = RefusalError(
                "invalid_request" if isinstance(error, msgspec.ValidationError) else "parse"
            )
            calls = []
        for call in calls or [Call("other")] if isinstance(calls, list) else [calls]:
            self._backend.increment_counter(call.method if call.method in METHODS else "other")
        if not calls:
            raise refusal or RefusalError("invalid_request")
        return calls

    async def _answer_body(self, body: bytes) -> Reply:
        try:
            calls = self._decode_calls(body)
        except RefusalError as refusal:
            return self._refuse(refusal)
        if len(body) > self._provider.max_body_bytes:
            too_large = RefusalError("body", size=len(body), limit=self._provider.max_body_bytes)
            return self._refuse(too_large, call_count=len(calls) if isinstance(calls, list) else 1)
        if isinstance(calls, list):
            return await self._answer_batch(calls)
        return await self._answer_call(calls, self._backend, is_charged=False)

    async def respond(self, request: web.Request, body: bytes) -> web.StreamResponse:
        backend, provider = self._backend, self._provider
        backend.increment_counter("http_requests")
        loop = asyncio.get_running_loop()
        due_time = loop.time() + draw_latency(backend)
        if backend.draw_fault(provider.outage == "reset"):
            return abort_connection(request)
        is_silent = backend.draw_fault(1 if provider.outage == "silent" else provider.silent_share)
        if is_silent and (provider.outage == "silent" or backend.runtime.random.random() < 0.5):
            await asyncio.sleep(SILENCE_SECONDS)
        if backend.draw_fault(1 if provider.outage == "http" else provider.html_error_share):
            reply = Reply([HTML_ERROR_PAGE], 503, {"Content-Type": "text/html"})
        else:
            reply = await self._answer_body(body)
        _compress_reply(reply, provider, request)
        # The answer is computed first, so a slow response describes the chain as it was.
        if due_time > loop.time():
            await asyncio.sleep(due_time - loop.time())
        size = sum(map(len, reply.parts))
        backend.increment_counter("response_bytes", size)
        is_cut = backend.draw_fault(provider.cut_body_share)
        if size <= (provider.chunk_bytes or MAX_JOINED_BYTES) and not is_cut and not is_silent:
            return web.Response(body=b"".join(reply.parts), status=reply.status, headers=reply.headers)
        if is_cut or is_silent:
            reply.parts = [b"".join(reply.parts)[: backend.runtime.random.randrange(size)]]
        if is_cut and not is_silent and backend.runtime.random.random() < 0.5:
            # A proxy that forwards what it got: valid HTTP around incomplete JSON.
            return web.Response(body=reply.parts[0], status=reply.status, headers=reply.headers)
        response = web.StreamResponse(status=reply.status, headers=reply.headers)
        if chunk_size := provider.chunk_bytes:
            response.enable_chunked_encoding()
            reply.parts = [
                memoryview(part)[start : start + chunk_size]
                for part in reply.parts
                for start in range(0, len(part), chunk_size)
            ]
        else:
            response.content_length = size
        try:
            await response.prepare(request)
            for part in reply.parts:
                await response.write(part)
        except ConnectionError:
            return response  # The client gave up, as it does with the loser of a hedged pair.
        if is_silent:
            await asyncio.sleep(SILENCE_SECONDS)
        if is_cut:
            response.force_close()
        return response


_CALL_DECODER = msgspec.json.Decoder(Call | list[Call])


def draw_latency(backend: Backend) -> float:
    provider, random = backend.provider, backend.runtime.random
    milliseconds = provider.latency_ms * random.uniform(0.75, 1.25)
    if random.random() < provider.tail_share:
        milliseconds += provider.tail_latency_ms * random.uniform(0.5, 1.5)
    return milliseconds / 1000


def abort_connection(request: web.Request) -> web.StreamResponse:
    if request.transport is not None:
        request.transport.abort()
    return web.Response()


def _compress_reply(reply: Reply, provider: ProviderSettings, request: web.Request) -> None:
    if provider.forces_gzip or (provider.gzip and "gzip" in request.headers.get("Accept-Encoding", "")):
        if "multi_member_gzip" in provider.irregularities:
            reply.parts = [isal_zlib.compress(part, 1, GZIP_WINDOW_BITS) for part in reply.parts]
        else:
            compressor = isal_zlib.compressobj(1, wbits=GZIP_WINDOW_BITS)
            reply.parts = [b"".join([*map(compressor.compress, reply.parts), compressor.flush()])]
        reply.headers["Content-Encoding"] = "gzip"
