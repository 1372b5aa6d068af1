"""Parses JSON-RPC responses. Logs go straight into columns, with no Python object per log.

A log needs `address`, `topics`, `data`, `blockHash`, `blockNumber` and `logIndex`. `transactionHash`,
`transactionIndex` and `blockTimestamp` are zero where absent or null. Unknown keys are ignored.
"""

import math
import threading
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from chainfill.errors import ChainfillError
from chainfill.logs import LogBatch
from chainfill.logs.batch import ROW_COLUMNS
from chainfill.rpc import log_parser_json as json
from chainfill.rpc.log_parser_scanner import PREDICTION_COUNT, REPLY_COUNT, Output, scan_response

MAX_DEPTH = json.MAX_DEPTH
MAX_REPLY_COUNT = 10_000
MAX_ENVELOPE_VALUE_COUNT = 2_000_000
"""Bounds the Python objects built for all that is not a log, such as the transaction hashes of headers."""

_MIN_LOG_SIZE = 180
"""Less than the text of a log with only the required keys."""
_MAX_RETAINED_BODY_SIZE = 32 << 20
_SCANNED_COLUMNS = {name: column_type for name, column_type in ROW_COLUMNS.items() if name in Output._fields}

_thread_state = threading.local()


class MalformedResponseError(ChainfillError):
    """A response is cut short, is not JSON-RPC, exceeds a limit or has an invalid log."""


@dataclass(frozen=True, slots=True)
class Reply:
    envelope: dict[str, Any]
    """The reply object. Its `result` is None when `logs` is set."""
    logs: LogBatch | None
    """Set when the result is an array of logs or of receipts, or is empty. In response order."""
    removed_count: int = 0
    """How many logs were left out because they are marked `removed`."""


def parse_response(body: bytes | bytearray | memoryview) -> list[Reply]:
    """Parse one reply or a batch. Nothing returned refers to `body`. Raises `MalformedResponseError`."""
    output = _get_output(len(body))
    position = scan_response(np.frombuffer(memoryview(body).toreadonly(), np.uint8), output)
    if position < 0:
        raise MalformedResponseError(_describe_failure(position, len(body)))

    results = output.results[: output.counts[REPLY_COUNT]].tolist()
    replies = []
    first_row = 0
    for envelope, (_, end, end_row, removed_count) in zip(
        _decode_envelopes(body, results), results, strict=True
    ):
        replies.append(
            Reply(envelope, _copy_rows(output, first_row, end_row) if end else None, removed_count)
        )
        first_row = end_row
    return replies


def _get_output(body_size: int) -> Output:
    """Return buffers that no body of `body_size` can overflow. Only the pages in use become resident.

    Each thread reuses its buffers, since page faults on new ones cost more than the parsing itself.
    """
    if body_size > _MAX_RETAINED_BODY_SIZE:
        return _allocate_output(body_size)
    if not hasattr(_thread_state, "output"):
        _thread_state.output = _allocate_output(_MAX_RETAINED_BODY_SIZE)
    output: Output = _thread_state.output
    return output


def _allocate_output(body_size: int) -> Output:
    row_count = body_size // _MIN_LOG_SIZE + 1
    columns: dict[str, Any] = {
        name: np.empty(row_count * math.prod(shape), dtype)
        for name, (dtype, shape) in _SCANNED_COLUMNS.items()
    }
    return Output(
        **columns,
        data_offsets=np.empty(row_count + 1, np.int64),
        data=np.empty(body_size // 2, np.uint8),
        counts=np.zeros(3, np.int64),
        results=np.empty((MAX_REPLY_COUNT, 4), np.int64),
        predictions=np.zeros((PREDICTION_COUNT, 3), np.int64),
    )


def _copy_rows(output: Output, start: int, stop: int) -> LogBatch:
    columns = {
        name: getattr(output, name).reshape(-1, *shape)[start:stop].copy()
        for name, (_, shape) in _SCANNED_COLUMNS.items()
    }
    offsets = output.data_offsets[start : stop + 1]
    return LogBatch(
        **columns,
        data_offsets=offsets - offsets[0],
        data=output.data[offsets[0] : offsets[-1]].copy(),
        source_mask=np.zeros(stop - start, np.uint64),
    )


def _decode_envelopes(body: bytes | bytearray | memoryview, results: list[list[int]]) -> list[dict[str, Any]]:
    """Decode `body` with null in place of each array that the scanner has turned into columns."""
    starts = [0, *(end for _, end, _, _ in results if end)]
    stops = [*(start for start, end, _, _ in results if end), len(body)]
    text = b"null".join(memoryview(body)[start:stop] for start, stop in zip(starts, stops, strict=True))
    if len(text) > MAX_ENVELOPE_VALUE_COUNT and sum(map(text.count, b",[{")) > MAX_ENVELOPE_VALUE_COUNT:
        raise MalformedResponseError(f"response has more than {MAX_ENVELOPE_VALUE_COUNT} values outside logs")
    try:
        decoded = msgspec.json.decode(text)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise MalformedResponseError(f"response is not valid JSON: {error}") from None
    return decoded if isinstance(decoded, list) else [decoded]


def _describe_failure(position: int, body_size: int) -> str:
    offset = position & (1 << json.REASON_SHIFT) - 1
    if offset >= body_size:
        return f"response is cut short after {body_size} bytes"
    reason = (position & (1 << json.KEY_SHIFT) - 1) >> json.REASON_SHIFT
    keys = ", ".join(
        name for index, name in enumerate(json.KEY_NAMES) if position >> json.KEY_SHIFT + index & 1
    )
    description = {
        json.INVALID_SYNTAX: f"has an invalid {keys}" if keys else "is not valid JSON-RPC",
        json.TOO_DEEP: f"is nested more than {MAX_DEPTH} levels deep",
        json.INVALID_VALUE: f"has an invalid {keys or 'log'}",
        json.MISSING_KEY: f"has a log or receipt without {keys}",
        json.REPEATED_KEY: f"repeats the key {keys}",
        json.TOO_MANY_REPLIES: f"has more than {MAX_REPLY_COUNT} replies",
    }[reason]
    return f"response {description} at byte {offset}"
