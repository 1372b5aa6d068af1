"""Parses JSON-RPC responses. Logs go straight into columns, with no Python object per log.

A log needs `address`, `topics`, `data`, `blockHash`, `blockNumber` and `logIndex`. `transactionHash`,
`transactionIndex` and `blockTimestamp` are zero where absent or null. Unknown keys are ignored. Logs in
any other form take the slow path of `irregular`.
"""

import sys
from dataclasses import dataclass, field, replace
from typing import Any

import msgspec
import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.model.logs.buffers import ColumnBuffer, pack_row_range
from chainfill.model.logs.columns import ROW_BYTES
from chainfill.model.logs.gather import concatenate_rows
from chainfill.rpc.parser import json_syntax as json
from chainfill.rpc.parser.irregular import InvalidLog, decode_json, insert_irregular_logs
from chainfill.rpc.parser.receipts import LOG_COUNT, ROW_LENGTH, Receipts, convert_receipts
from chainfill.rpc.parser.scanner import (
    PREDICTION_COUNT,
    RECEIPT_COUNT,
    REPLY_COUNT,
    STATE_LENGTH,
    scan_response,
)
from chainfill.runtime.errors import ChainfillError

MAX_DEPTH = json.MAX_DEPTH
MAX_REPLY_COUNT = 10_000
MAX_ENVELOPE_VALUE_COUNT = 2_000_000
"""Bounds the Python objects built for all that is not a log, such as the transaction hashes of headers."""
MAX_IRREGULAR_COUNT = 100_000
MAX_RECEIPT_COUNT = 200_000
"""A larger response may have as many as fit its size at `_MIN_RECEIPT_SIZE`."""

RECEIVE_BYTES = 512 << 10
MAX_PREFIX_BYTES = 128 << 10
"""Room before the received bytes, for the text that the previous scan has left."""
MIN_SCAN_BYTES = 96 << 10
"""A scan costs as much interpreter time as parsing tens of kilobytes."""

_MIN_LOG_SIZE = 180
"""Less than the text of a log with only the required keys."""
_TYPICAL_LOG_SIZE = 560
_TYPICAL_DATA_SIZE = 128
_MIN_RECEIPT_SIZE = 400
_SMALL_RECEIPT_SIZE = 900
_RECEIPT_GROWTH = 4
RESCAN_GROWTH = 4
"""Text that a scan could not cut is scanned again only once it has grown by this factor."""
_ROW_MARGIN = 1.04
_DATA_MARGIN = 1.12
_MAX_UNUSED_SHARE = 0.35
"""Columns with more unused capacity are copied when the response is complete."""
_NO_COLUMNS = ColumnBuffer(0, 0)
_NO_IRREGULAR_ELEMENTS = np.empty((0, 3), np.int64)
_NO_RECEIPTS = np.empty((0, ROW_LENGTH), np.int64)


class MalformedResponseError(ChainfillError):
    """A response is cut short, is not JSON-RPC or exceeds a limit."""


@dataclass(frozen=True, slots=True)
class Reply:
    envelope: dict[str, Any]
    """The reply object. Its `result` is None when `logs` is set."""
    logs: LogBatch | None
    """Set when the result is an array of logs or of receipts, or is empty. In response order."""
    invalid_logs: tuple[InvalidLog, ...] = ()
    """Left out of `logs`. Pass them to `check_invalid_logs` before relying on those."""
    is_empty_array: bool = field(default=False, compare=False)
    """Unlike an array of receipts without logs."""
    receipt_count: int = field(default=0, compare=False)
    receipts: Receipts | None = field(default=None, compare=False)
    """Set when the result is an array of receipts."""
    receipts_text: memoryview | None = field(default=None, compare=False)


class _RawEnvelope(msgspec.Struct):
    """An absent member is empty."""

    id: msgspec.Raw = msgspec.Raw()
    result: msgspec.Raw = msgspec.Raw()
    error: msgspec.Raw = msgspec.Raw()


_RAW_DECODER = msgspec.json.Decoder(list[_RawEnvelope] | _RawEnvelope)


class ReceiveBuffer:
    """Where sockets are read to. All responses of a thread share it, so it stays in the CPU's cache."""

    def __init__(self) -> None:
        self.memory = memoryview(bytearray(MAX_PREFIX_BYTES + RECEIVE_BYTES))
        self.view = self.memory[MAX_PREFIX_BYTES:]


class ResponseParser:
    """Parses one reply or a batch as it arrives, while each chunk is still in the CPU's cache.

    It keeps the text of everything but the first reply's logs. The columns are sized for a body of
    `expected_size` bytes, and grow if that estimate is too low. With `is_raw`, a result that is an object
    is not decoded.
    """

    def __init__(self, expected_size: int = 0, is_raw: bool = False) -> None:
        self.size = 0
        """Of all chunks so far."""
        self._expected_size = expected_size
        self._parts: list[bytes] = []
        self._cut_size = 0
        self._is_raw = is_raw
        self._scan_size = sys.maxsize if is_raw else MIN_SCAN_BYTES
        self._expected_bytes = expected_size * (ROW_BYTES + _TYPICAL_DATA_SIZE) // _TYPICAL_LOG_SIZE
        """Of the columns, until they are allocated for the whole body."""
        self._columns = _NO_COLUMNS
        self._cut_start = self._cut_row_count = 0
        self._state = np.empty(STATE_LENGTH, np.int64)
        self._predictions = np.empty((2 * PREDICTION_COUNT, 3), np.int64)
        self._results = np.empty((1, 5), np.int64)
        """Until `finish`, a scan ends after the first reply, since it could cut no logs of the others."""
        self._irregular_bounds = _NO_IRREGULAR_ELEMENTS
        self._irregular: list[tuple[int, bytes]] = []
        """The row that follows each irregular element, and its text."""
        self._irregular_size = 0
        self._receipts = _NO_RECEIPTS
        """Until `finish`, a scan ends at the first receipt, since none can be cut out of the text."""

    @property
    def nbytes(self) -> int:
        """The memory held, or about to be allocated for `expected_size`."""
        return (
            max(self._columns.nbytes, self._expected_bytes)
            + self.size
            - self._cut_size
            + self._irregular_size
        )

    @property
    def unscanned_size(self) -> int:
        """Of the text that `finish` has to parse."""
        return self.size - self._cut_size

    def add_chunk(self, chunk: bytes) -> None:
        """Raises `MalformedResponseError`."""
        self._parts.append(chunk)
        self.size += len(chunk)
        if self.size - self._cut_size >= self._scan_size:
            self._cut_logs(memoryview(b"".join(self._parts)))

    def add_received(self, buffer: ReceiveBuffer, size: int) -> None:
        """Like `add_chunk(buffer.view[:size])`, but usually without a copy."""
        prefix_size = self.size - self._cut_size
        if prefix_size > MAX_PREFIX_BYTES or prefix_size + size < self._scan_size:
            self.add_chunk(bytes(buffer.view[:size]))
            return
        self.size += size
        text = buffer.memory[MAX_PREFIX_BYTES - prefix_size : MAX_PREFIX_BYTES + size]
        text[:prefix_size] = b"".join(self._parts)
        self._cut_logs(text.toreadonly())

    def _cut_logs(self, text: memoryview) -> None:
        # A failure recurs in `finish`, unless its cause is that `text` is incomplete.
        _, _, start, end, self._cut_row_count, irregular_count = self._scan_text(text)
        self._cut_start = start
        if irregular_count:
            self._collect_irregular(text, irregular_count)
        self._parts = [b"".join((text[:start], text[end:]))]
        self._cut_size += end - start
        self._scan_size = max(MIN_SCAN_BYTES, RESCAN_GROWTH * (self.size - self._cut_size))
        if self._state.item(RECEIPT_COUNT):
            self._scan_size = sys.maxsize

    def finish(self) -> list[Reply]:
        """Raises `MalformedResponseError`."""
        self._expected_size = self.size
        text, self._parts = b"".join(self._parts), []
        self._results = np.empty((min(MAX_REPLY_COUNT, len(text) // 2 + 1), 5), np.int64)
        position, irregular_count, *_ = self._scan_text(memoryview(text))
        while self._state.item(RECEIPT_COUNT) > len(self._receipts):
            self._grow_receipts(len(text))
            position, irregular_count, *_ = self._scan_text(memoryview(text))
        if position < 0:
            raise MalformedResponseError(_describe_failure(position + self._cut_size, self.size))
        results = self._results[: self._state.item(REPLY_COUNT)].tolist()
        all_logs = LogBatch.view_rows(self._columns, 0, results[-1][2] if results else 0)
        if all_logs.nbytes < (1 - _MAX_UNUSED_SHARE) * self._columns.nbytes:
            all_logs = all_logs.copy() if all_logs else LogBatch.empty()
        cut_count = len(self._irregular)
        if irregular_count:
            self._collect_irregular(text, irregular_count)
        replies = []
        first_row = first_element = first_receipt = 0
        for envelope, (start, end, end_row, irregular_count, end_receipt) in zip(
            _decode_envelopes(text, results, self._is_raw), results, strict=True
        ):
            elements = self._irregular[first_element : cut_count + irregular_count]
            logs = all_logs.slice(first_row, end_row) if end else None
            table = self._receipts[first_receipt:end_receipt]
            if logs is not None and (elements or (len(table) and table[:, LOG_COUNT].min() < 0)):
                elements = [(row - first_row, element) for row, element in elements]
                array = text[start:end] if len(table) else None
                replies.append(_build_irregular_reply(envelope, logs, elements, array))
            elif logs is not None and len(table):
                replies.append(
                    Reply(envelope, logs, receipt_count=len(table), receipts=Receipts(table, logs))
                )
            else:
                replies.append(
                    Reply(envelope, logs, is_empty_array=0 < end - start <= len("[ ]") and not logs)
                )
            if replies[-1].receipts is not None:
                replies[-1] = replace(replies[-1], receipts_text=memoryview(text)[start:end])
            first_row, first_element, first_receipt = end_row, cut_count + irregular_count, end_receipt
        return replies

    def _grow_receipts(self, text_size: int) -> None:
        max_count = max(MAX_RECEIPT_COUNT, text_size // _MIN_RECEIPT_SIZE)
        if (count := len(self._receipts)) >= max_count:
            raise MalformedResponseError(f"response has more than {max_count} receipts")
        if not count:
            self._grow_columns(text_size // _TYPICAL_LOG_SIZE, text_size // 2)
        count = max(_RECEIPT_GROWTH * count, text_size // _SMALL_RECEIPT_SIZE + 1)
        self._receipts = np.empty((min(count, max_count), ROW_LENGTH), np.int64)

    def _collect_irregular(self, text: bytes | memoryview, count: int) -> None:
        for start, end, row in self._irregular_bounds[:count].tolist():
            self._irregular.append((row, bytes(text[start:end])))
            self._irregular_size += end - start

    def _scan_text(self, text: memoryview) -> tuple[int, int, int, int, int, int]:
        """The first scan measures the size of a log, from which the second sizes the columns for the body.

        A log that overflows the columns counts as irregular, so only then is the worst case allocated.
        """
        columns, row_count = self._columns, self._cut_row_count
        if columns is _NO_COLUMNS and len(text) >= _MIN_LOG_SIZE:
            capacity = len(text) // _TYPICAL_LOG_SIZE + 1
            columns = self._columns = ColumnBuffer(
                capacity, capacity * _TYPICAL_DATA_SIZE, has_topic_links=True
            )
        elif row_count * self.size > columns.row_capacity * self._cut_size:
            columns = self._grow_columns(0, 0)
        scan = scan_response(
            text,
            columns.addresses,
            columns.row_capacity,
            columns.data_capacity,
            self._cut_start,
            row_count,
            self._state,
            self._predictions,
            self._results,
            self._irregular_bounds,
            self._receipts,
        )
        return self._scan_text(text) if scan[1] and self._ensure_capacity(len(text), scan[1]) else scan

    def _ensure_capacity(self, text_size: int, irregular_count: int) -> bool:
        """Make room for all that `text_size` bytes can hold. Return whether an array had to grow."""
        columns, max_row_count = self._columns, text_size // _MIN_LOG_SIZE + 1
        if (
            self._cut_row_count + max_row_count > columns.row_capacity
            or columns.data_offsets[self._cut_row_count] + text_size // 2 > columns.data_capacity
        ):
            self._grow_columns(max_row_count, text_size // 2)
            return True
        if len(self._irregular) + irregular_count > MAX_IRREGULAR_COUNT:
            raise MalformedResponseError(f"response has more than {MAX_IRREGULAR_COUNT} irregular logs")
        if irregular_count <= len(self._irregular_bounds):
            return False
        self._irregular_bounds = np.empty((2 * irregular_count, 3), np.int64)
        return True

    def _grow_columns(self, extra_row_count: int, extra_data_size: int) -> ColumnBuffer:
        """Scale the rows of the text cut so far to the whole body, and add the extra capacity."""
        previous, row_count = self._columns, self._cut_row_count
        body_size = self._expected_size if self._expected_size >= self.size else 1.5 * self.size
        scale = body_size / max(1, self._cut_size)
        self._columns = ColumnBuffer(
            int(_ROW_MARGIN * scale * row_count) + extra_row_count + 1,
            int(_DATA_MARGIN * scale * previous.data_offsets[row_count]) + extra_data_size,
            has_topic_links=True,
        )
        if row_count:
            self._expected_bytes = 0
            concatenate_rows(previous.addresses + pack_row_range(0, row_count), self._columns.addresses)
        return self._columns


def parse_response(body: bytes | bytearray | memoryview) -> list[Reply]:
    """Parse a complete body. Nothing returned refers to it. Raises `MalformedResponseError`."""
    parser = ResponseParser(len(body))
    parser.add_chunk(bytes(body))
    return parser.finish()


def _build_irregular_reply(
    envelope: dict[str, Any], logs: LogBatch, elements: list[tuple[int, bytes]], receipts_text: bytes | None
) -> Reply:
    """`receipts_text` is the whole result, if the scanner has taken it for an array of receipts."""
    try:
        values = None if receipts_text is None else decode_json(receipts_text)
        # It has not if the first one lacks `logs`, and then all are irregular.
        if values is None and not logs and any(b'"logs"' in element for _, element in elements):
            values = [decode_json(element) for _, element in elements]
        logs, invalid_logs = insert_irregular_logs(logs, elements)
    except ValueError as error:  # A number has more digits than Python converts.
        raise MalformedResponseError(f"response is not valid JSON: {error}") from None
    if values is None:
        return Reply(envelope, logs, tuple(invalid_logs))
    receipts = convert_receipts(values)
    return Reply(envelope, logs, tuple(invalid_logs), receipt_count=len(receipts.table), receipts=receipts)


def _decode_envelopes(body: bytes, results: list[list[int]], is_raw: bool) -> list[dict[str, Any]]:
    """Decode `body` with null in place of each array that the scanner has turned into columns."""
    starts = [0, *(end for _, end, *_ in results if end)]
    stops = [*(start for start, end, *_ in results if end), len(body)]
    parts = [memoryview(body)[start:stop] for start, stop in zip(starts, stops, strict=True)]
    text = b"null".join(parts) if len(parts) > 1 else body
    try:
        decoded: Any = _RAW_DECODER.decode(text) if is_raw else _decode_value(text)
        envelopes = decoded if isinstance(decoded, list) else [decoded]
        return list(map(_convert_raw_envelope, envelopes)) if is_raw else envelopes
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise MalformedResponseError(f"response is not valid JSON: {error}") from None


def _convert_raw_envelope(envelope: _RawEnvelope) -> dict[str, Any]:
    return {
        key: text if key == "result" and bytes(memoryview(text)[:1]) == b"{" else _decode_value(bytes(text))
        for key, text in msgspec.structs.asdict(envelope).items()
        if text
    }


def _decode_value(text: bytes) -> Any:
    if len(text) > MAX_ENVELOPE_VALUE_COUNT and sum(map(text.count, b",[{")) > MAX_ENVELOPE_VALUE_COUNT:
        raise MalformedResponseError(f"response has more than {MAX_ENVELOPE_VALUE_COUNT} values outside logs")
    return msgspec.json.decode(text.decode(errors="replace"))


def _describe_failure(position: int, body_size: int) -> str:
    offset = position & (1 << json.REASON_SHIFT) - 1
    if offset >= body_size:
        return f"response is cut short after {body_size} bytes"
    description = {
        json.TOO_DEEP: f"is nested more than {MAX_DEPTH} levels deep",
        json.REPEATED_KEY: "repeats the key result",
        json.TOO_MANY_REPLIES: f"has more than {MAX_REPLY_COUNT} replies",
    }.get(position >> json.REASON_SHIFT & 0xF, "is not valid JSON-RPC")
    return f"response {description} at byte {offset}"
