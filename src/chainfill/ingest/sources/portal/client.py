"""HTTP for one dataset of SQD Portal, after spec/14-interface-binding.md of subsquid/sqd-portal."""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, AsyncIterator, Iterator, Sequence
from http import HTTPStatus
from typing import Annotated, Self, TypeVar

import aiohttp
import msgspec
import numpy as np
from isal.igzip_lib import DECOMP_GZIP, IgzipDecompressor, IsalError
from yarl import URL

from chainfill.ingest.sources.portal.messages import PortalCounts
from chainfill.ingest.sources.portal.parser import MalformedLineError, PortalBlocks, parse_lines
from chainfill.model.config.model import MAX_BLOCK, Endpoint
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.failures import MAX_MESSAGE_LENGTH
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.request_context import redact_secrets
from chainfill.rpc.transport.proxy import get_proxy_url
from chainfill.rpc.validation import sort_logs
from chainfill.runtime.errors import ChainfillError

MAX_QUERY_BYTES = 256 << 10
QUERY_ENVELOPE_BYTES = 4 << 10
ADDRESS_BYTES, TOPIC_BYTES = 45, 69
BATCH_BYTES = 4 << 20
BATCH_SECONDS = 0.5
"""Lines are parsed once either has passed."""
READ_BYTES = 512 << 10
MAX_LINE_BYTES = 64 << 20
MAX_DOCUMENT_BYTES = 1 << 20
IDLE_TIMEOUT_SECONDS = 15.0
MAX_RETRY_AFTER = 600.0
OVERLOAD_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, 529)
FIELDS = {
    "block": dict.fromkeys(("number", "hash", "timestamp"), True),
    "log": dict.fromkeys(
        ("logIndex", "transactionIndex", "transactionHash", "address", "data", "topics"), True
    ),
}

DocumentT = TypeVar("DocumentT")
BlockNumber = Annotated[int, msgspec.Meta(ge=0, le=MAX_BLOCK)]


class PortalError(ChainfillError):
    """`retry_after` is None if the same request would fail again."""

    def __init__(self, message: str, retry_after: float | None = 0.0) -> None:
        super().__init__(message)
        self.retry_after = retry_after


class MissingBlocksError(PortalError):
    """The portal has no data at the requested block."""


class SilentPortalError(PortalError):
    """A compressor may hold back the few lines of a sparse stream, until the response ends."""


class _Metadata(msgspec.Struct):
    start_block: BlockNumber | None = None


class _Head(msgspec.Struct):
    number: BlockNumber


def encode_log_requests(filters: Sequence[LogFilter]) -> list[dict[str, list[str]]]:
    """The longest lists are left out until the query fits, so it may select more than `filters`."""
    free_bytes = MAX_QUERY_BYTES - QUERY_ENVELOPE_BYTES
    free_bytes -= TOPIC_BYTES * sum(len(item.topics or ()) for item in filters)
    requests = []
    for log_filter in sorted(filters, key=lambda item: item.address_count):
        request = {}
        if log_filter.topics is not None:
            request["topic0"] = [f"0x{topic.hex()}" for topic in log_filter.topics]
        for position, values in enumerate(log_filter.arguments, 1):
            if 0 < TOPIC_BYTES * len(values) <= free_bytes:
                free_bytes -= TOPIC_BYTES * len(values)
                request[f"topic{position}"] = [f"0x{value.hex()}" for value in values]
        free_bytes -= ADDRESS_BYTES * log_filter.address_count
        if log_filter.addresses is not None and free_bytes >= 0:
            request["address"] = [
                f"0x{digits}" for digits in log_filter.addresses.tobytes().hex(",", 20).split(",")
            ]
        requests.append(request)
    return requests


class _Inflater:
    def __init__(self) -> None:
        self._member = IgzipDecompressor(DECOMP_GZIP)

    def inflate(self, data: bytes) -> Iterator[bytes]:
        while data or not (self._member.eof or self._member.needs_input):
            if self._member.eof:
                self._member = IgzipDecompressor(DECOMP_GZIP)
            yield self._member.decompress(data, BATCH_BYTES // 4)
            data = self._member.unused_data


class PortalClient:
    """An async context manager. Each method makes one attempt, and raises `PortalError`."""

    def __init__(self, portal: Endpoint, counts: PortalCounts) -> None:
        self._portal = portal
        self._counts = counts

    async def __aenter__(self) -> Self:
        self._session = aiohttp.ClientSession(
            headers={"User-Agent": "chainfill", "Accept-Encoding": "gzip"},
            proxy=get_proxy_url(self._portal.url),
            timeout=aiohttp.ClientTimeout(connect=IDLE_TIMEOUT_SECONDS, sock_read=IDLE_TIMEOUT_SECONDS),
            auto_decompress=False,
            read_bufsize=READ_BYTES,
        )
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._session.close()

    async def fetch_available_blocks(self) -> range:
        metadata = await self._fetch_document("metadata", _Metadata)
        head = await self._fetch_document("finalized-head", _Head)
        return range((metadata and metadata.start_block) or 0, head.number + 1 if head else 0)

    async def stream_blocks(
        self, filters: Sequence[LogFilter], blocks: range
    ) -> AsyncGenerator[PortalBlocks, None]:
        """Yield the lines of one response, with sorted logs. It is complete through its last line.

        A response may end at any line, and the caller then asks for the rest.
        """
        query = {"type": "evm", "fromBlock": blocks[0], "toBlock": blocks[-1], "fields": FIELDS}
        body = msgspec.json.encode(query | {"logs": encode_log_requests(filters)})
        next_block = blocks.start
        async with contextlib.aclosing(self._read_lines(body)) as texts:
            async for text in texts:
                try:
                    lines = parse_lines(text)
                    lines = lines._replace(logs=sort_logs(lines.logs))
                except (MalformedLineError, InvalidResponseError) as error:
                    raise self._build_error(str(error)) from None
                del text
                if not len(numbers := lines.numbers):
                    continue
                if numbers[0] < next_block or numbers[-1] > blocks[-1] or (np.diff(numbers) <= 0).any():
                    raise self._build_error(
                        f"its blocks from {next_block} are out of order, or not requested"
                    )
                next_block = int(numbers[-1]) + 1
                self._counts.log_count += len(lines.logs)
                yield lines
                del lines
        if next_block == blocks.start:
            raise self._build_error(f"its response for block {next_block} has no line")

    def stream_transactions(
        self, log_filter: LogFilter, blocks: range, keys: Sequence[str]
    ) -> AsyncGenerator[bytes, None]:
        """Yield the lines of one response, with the fields `keys` of the matching logs' transactions."""
        fields = {"block": {"number": True, "hash": True}, "transaction": dict.fromkeys(keys, True)}
        query = {"type": "evm", "fromBlock": blocks[0], "toBlock": blocks[-1], "fields": fields}
        requests = [{**request, "transaction": True} for request in encode_log_requests([log_filter])]
        return self._read_lines(msgspec.json.encode(query | {"logs": requests}))

    def _build_error(self, cause: str, retry_after: float | None = 0.0) -> PortalError:
        self._counts.error_count += 1
        return PortalError(redact_secrets(cause, self._portal)[:MAX_MESSAGE_LENGTH], retry_after)

    async def _fetch_document(self, resource: str, document_type: type[DocumentT]) -> DocumentT | None:
        async with self._send_request(resource, None) as response:
            text = await self._read_prefix(response)
        try:
            return None if text.strip() == b"null" else msgspec.json.decode(text, type=document_type)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise self._build_error(f"its {resource} is malformed: {error}") from None

    @contextlib.asynccontextmanager
    async def _send_request(self, resource: str, body: bytes | None) -> AsyncIterator[aiohttp.ClientResponse]:
        url = URL(self._portal.url)
        # The headers of a session would also go to the proxy, outside of TLS.
        headers = dict(self._portal.headers or ())
        if body is not None and "content-type" not in map(str.lower, headers):
            headers["Content-Type"] = "application/json"
        self._counts.request_count += 1
        try:
            async with self._session.request(
                "GET" if body is None else "POST",
                url.with_path(f"{url.raw_path.rstrip('/')}/{resource}", encoded=True, keep_query=True),
                data=body,
                headers=headers,
                allow_redirects=False,
            ) as response:
                if response.status != HTTPStatus.OK:
                    raise await self._interpret_refusal(response)
                yield response
        except TimeoutError:
            self._counts.error_count += 1
            raise SilentPortalError(f"it has sent nothing for {IDLE_TIMEOUT_SECONDS:.0f} s") from None
        except IsalError as error:  # type: ignore[misc]
            raise self._build_error(f"corrupt gzip body: {error}") from None
        except (aiohttp.ClientError, OSError) as error:
            # The text of aiohttp's errors may have the URL.
            cause = getattr(getattr(error, "os_error", error), "strerror", None) or type(error).__name__
            raise self._build_error(f"connection failed: {cause}") from None

    async def _interpret_refusal(self, response: aiohttp.ClientResponse) -> PortalError:
        status, delay = response.status, response.headers.get("Retry-After", "")
        if status == HTTPStatus.NO_CONTENT:
            return MissingBlocksError("HTTP 204, it has no data there", None)
        retry_after = min(float(delay), MAX_RETRY_AFTER) if delay.isascii() and delay.isdecimal() else 0.0
        if status in OVERLOAD_STATUSES:
            self._counts.refused_count += 1
            return PortalError(f"HTTP {status}, it is overloaded", max(1.0, retry_after))
        text = (await self._read_prefix(response)).decode(errors="replace").strip()
        cause = f"HTTP {status}, {'HTML page' if text.startswith('<') else text}".rstrip(", ")
        return self._build_error(cause, retry_after if status >= HTTPStatus.INTERNAL_SERVER_ERROR else None)

    async def _read_text(self, response: aiohttp.ClientResponse) -> AsyncGenerator[bytes, None]:
        inflater = _Inflater() if response.headers.get("Content-Encoding", "").lower() == "gzip" else None
        while data := await response.content.readany():
            self._counts.byte_count += len(data)
            for text in inflater.inflate(data) if inflater else [data]:
                yield text

    async def _read_prefix(self, response: aiohttp.ClientResponse) -> bytes:
        prefix = b""
        async with contextlib.aclosing(self._read_text(response)) as texts:
            async for text in texts:
                if len(prefix := prefix + text) > MAX_DOCUMENT_BYTES:
                    break
        return prefix

    async def _read_lines(self, body: bytes) -> AsyncGenerator[bytes, None]:
        """Yield whole lines, also those before a failure."""
        parts: list[bytes] = []
        size, line_size, due_time = 0, 0, time.monotonic() + BATCH_SECONDS
        failure = None

        def take_lines() -> bytes:
            nonlocal size
            text, size = b"".join(parts), line_size
            parts[:] = [text[len(text) - line_size :]]
            return text[: len(text) - line_size]

        try:
            async with (
                self._send_request("finalized-stream", body) as response,
                contextlib.aclosing(self._read_text(response)) as texts,
            ):
                async for text in texts:
                    parts.append(text)
                    size, line_start = size + len(text), text.rfind(b"\n") + 1
                    line_size = len(text) - line_start + (0 if line_start else line_size)
                    if line_size > MAX_LINE_BYTES:
                        raise self._build_error(f"a block has more than {MAX_LINE_BYTES} bytes", None)
                    if size > line_size and (size >= BATCH_BYTES or time.monotonic() >= due_time):
                        yield take_lines()
                        await asyncio.sleep(0)  # Buffered data would not let other tasks run.
                        due_time = time.monotonic() + BATCH_SECONDS
        except PortalError as error:
            failure = error
        yield take_lines()
        if failure is not None:
            raise failure
        yield parts[0]  # A last line without its end is either valid or cut, which the parser tells.
