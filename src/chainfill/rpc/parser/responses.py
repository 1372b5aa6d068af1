"""Parses JSON-RPC responses. Logs go straight into columns, with no Python object per log.

A log needs `address`, `topics`, `data`, `blockHash`, `blockNumber` and `logIndex`. `transactionHash`,
`transactionIndex` and `blockTimestamp` are zero where absent or null. Unknown keys are ignored. Logs in
any other form take the slow path of `irregular`.
"""

import math
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.model.logs.batch import ROW_COLUMNS, ROW_SIZES
from chainfill.rpc.parser import json_syntax as json
from chainfill.rpc.parser.irregular import InvalidLog, insert_irregular_logs
from chainfill.rpc.parser.scanner import (
    CUT_END,
    CUT_ROW_COUNT,
    IRREGULAR_COUNT,
    PREDICTION_COUNT,
    REPLY_COUNT,
    ROW_COUNT,
    Output,
    scan_response,
)
from chainfill.runtime.errors import ChainfillError

MAX_DEPTH = json.MAX_DEPTH
MAX_REPLY_COUNT = 10_000
MAX_ENVELOPE_VALUE_COUNT = 2_000_000
"""Bounds the Python objects built for all that is not a log, such as the transaction hashes of headers."""
MAX_IRREGULAR_COUNT = 100_000

RECEIVE_BYTES = 512 << 10
MAX_PREFIX_BYTES = 128 << 10
"""Room before the received bytes, for the text that the previous scan has left."""
MIN_SCAN_BYTES = 96 << 10
"""A scan costs as much interpreter time as parsing tens of kilobytes."""

_MIN_LOG_SIZE = 180
"""Less than the text of a log with only the required keys."""
_TYPICAL_LOG_SIZE = 560
_TYPICAL_DATA_SIZE = 128
RESCAN_GROWTH = 4
"""Text that a scan could not cut is scanned again only once it has grown by this factor."""
_SIZE_MARGIN = 1.05
_MAX_UNUSED_SHARE = 0.25
_ROW_SIZE = sum(ROW_SIZES)
_ROW_WIDTHS = {name: math.prod(shape) for name, (_, shape) in ROW_COLUMNS.items() if name in Output._fields}
_NO_COLUMNS: dict[str, Any] = {
    **{name: np.empty(0, ROW_COLUMNS[name][0]) for name in _ROW_WIDTHS},
    "data_offsets": np.zeros(1, np.int64),
    "data": np.empty(0, np.uint8),
    "irregular": np.empty((0, 3), np.int64),
}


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


class ReceiveBuffer:
    """Where sockets are read to. All responses of a thread share it, so it stays in the CPU's cache."""

    def __init__(self) -> None:
        self.memory = memoryview(bytearray(MAX_PREFIX_BYTES + RECEIVE_BYTES))
        self.view = self.memory[MAX_PREFIX_BYTES:]


class ResponseParser:
    """Parses one reply or a batch as it arrives, while each chunk is still in the CPU's cache.

    It keeps the text of everything but the first reply's logs. The columns are sized for a body of
    `expected_size` bytes, and grow if that estimate is too low.
    """

    def __init__(self, expected_size: int = 0) -> None:
        self.size = 0
        """Of all chunks so far."""
        self._expected_size = expected_size
        self._parts: list[bytes] = []
        self._cut_size = 0
        self._scan_size = MIN_SCAN_BYTES
        self._column_bytes = expected_size * (_ROW_SIZE + _TYPICAL_DATA_SIZE) // _TYPICAL_LOG_SIZE
        self._output = _create_output()
        self._irregular: list[tuple[int, bytes]] = []
        """The row that follows each irregular element, and its text."""
        self._irregular_size = 0

    @property
    def nbytes(self) -> int:
        """The memory held, or about to be allocated for `expected_size`."""
        return self._column_bytes + self.size - self._cut_size + self._irregular_size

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
        self._scan_text(text)  # A failure recurs in `finish`, unless its cause is that `text` is incomplete.
        checkpoint = self._output.checkpoint
        start, end, _, irregular_count = checkpoint.tolist()
        checkpoint[CUT_END] = start
        if irregular_count:
            self._collect_irregular(text, irregular_count)
        self._parts = [b"".join((text[:start], text[end:]))]
        self._cut_size += end - start
        self._scan_size = max(MIN_SCAN_BYTES, RESCAN_GROWTH * (self.size - self._cut_size))

    def finish(self) -> list[Reply]:
        """Raises `MalformedResponseError`."""
        self._expected_size = self.size
        text = b"".join(self._parts)
        if (position := self._scan_text(text)) < 0:
            raise MalformedResponseError(_describe_failure(position + self._cut_size, self.size))
        self._shrink_columns()
        results = self._output.results[: self._output.counts[REPLY_COUNT]].tolist()
        cut_count = len(self._irregular)
        self._collect_irregular(text, self._output.counts.item(IRREGULAR_COUNT))
        replies = []
        first_row = first_element = 0
        for envelope, (start, end, end_row, irregular_count) in zip(
            _decode_envelopes(text, results), results, strict=True
        ):
            elements = self._irregular[first_element : cut_count + irregular_count]
            logs = self._get_rows(first_row, end_row) if end else None
            replies.append(
                Reply(envelope, logs, is_empty_array=True)
                if 0 < end - start <= len("[ ]") and not (logs or elements)
                else _build_reply(envelope, logs, [(row - first_row, element) for row, element in elements])
            )
            first_row, first_element = end_row, cut_count + irregular_count
        return replies

    def _collect_irregular(self, text: bytes | memoryview, count: int) -> None:
        for start, end, row in self._output.irregular[:count].tolist():
            self._irregular.append((row, bytes(text[start:end])))
            self._irregular_size += end - start

    def _scan_text(self, text: bytes | memoryview) -> int:
        """A log that overflows the columns counts as irregular, so their capacity is checked only then."""
        output = self._output
        if not len(output.block_number) and len(text) >= _MIN_LOG_SIZE:
            capacity = self._extrapolate_count(0, 1) + 1
            self._grow_rows(0, capacity)
            self._grow_columns(data=(0, capacity * _TYPICAL_DATA_SIZE))
        checkpoint = output.checkpoint.tolist()
        position = scan_response(np.frombuffer(text, np.uint8), self._output)
        irregular_count = output.counts.item(IRREGULAR_COUNT)
        if irregular_count and self._ensure_capacity(checkpoint[CUT_ROW_COUNT], len(text), irregular_count):
            output.checkpoint[:] = checkpoint
            return self._scan_text(text)
        return position

    def _ensure_capacity(self, row_count: int, text_size: int, irregular_count: int) -> bool:
        """Make room for all that `text_size` bytes can hold. Return whether an array had to grow."""
        output = self._output
        data_size = output.data_offsets.item(row_count)
        if row_count + text_size // _MIN_LOG_SIZE >= len(output.block_number):
            self._grow_rows(row_count, self._extrapolate_count(row_count, 1) + text_size // _MIN_LOG_SIZE + 1)
        if data_size + text_size // 2 > len(output.data):
            self._grow_columns(
                data=(data_size, self._extrapolate_count(data_size, _TYPICAL_DATA_SIZE) + text_size // 2)
            )
        if self._output is not output:
            return True
        if len(self._irregular) + irregular_count > MAX_IRREGULAR_COUNT:
            raise MalformedResponseError(f"response has more than {MAX_IRREGULAR_COUNT} irregular logs")
        if irregular_count > len(output.irregular):
            self._output = output._replace(irregular=np.empty((2 * irregular_count, 3), np.int64))
        return self._output is not output

    def _grow_rows(self, row_count: int, capacity: int) -> None:
        lengths = {name: (row_count * width, capacity * width) for name, width in _ROW_WIDTHS.items()}
        self._grow_columns(**lengths, data_offsets=(row_count + 1, capacity + 1))

    def _extrapolate_count(self, count: int, typical_count: int) -> int:
        """Scale `count` in the text cut so far to the whole body. `typical_count` is that of one log."""
        body_size = self._expected_size if self._expected_size >= self.size else 2 * self.size
        density = (
            _SIZE_MARGIN * count / self._cut_size if self._cut_size else typical_count / _TYPICAL_LOG_SIZE
        )
        return int(density * body_size)

    def _grow_columns(self, **lengths: tuple[int, int]) -> None:
        """`lengths` has the length in use and the new length of each column to replace."""
        columns = {}
        for name, (used_length, length) in lengths.items():
            column = getattr(self._output, name)
            columns[name] = np.empty(length, column.dtype)
            if used_length:
                columns[name][:used_length] = column[:used_length]
        output = self._output = self._output._replace(**columns)
        self._column_bytes = _ROW_SIZE * len(output.block_number) + len(output.data)

    def _shrink_columns(self) -> None:
        """Free unused capacity in place, if there is much. No view of a column exists yet."""
        output = self._output
        row_count = output.counts.item(ROW_COUNT)
        if row_count < (1 - _MAX_UNUSED_SHARE) * len(output.block_number):
            for name, width in _ROW_WIDTHS.items():
                getattr(output, name).resize(row_count * width, refcheck=False)
        if (data_size := output.data_offsets.item(row_count)) < (1 - _MAX_UNUSED_SHARE) * len(output.data):
            output.data.resize(data_size, refcheck=False)

    def _get_rows(self, start: int, stop: int) -> LogBatch:
        output = self._output
        columns = {
            name: getattr(output, name).reshape(-1, *ROW_COLUMNS[name][1])[start:stop] for name in _ROW_WIDTHS
        }
        offsets = output.data_offsets[start : stop + 1]
        return LogBatch(
            **columns,
            data_offsets=offsets - offsets[0],
            data=output.data[offsets[0] : offsets[-1]],
            source_mask=np.zeros(stop - start, np.uint64),
        )


def parse_response(body: bytes | bytearray | memoryview) -> list[Reply]:
    """Parse a complete body. Nothing returned refers to it. Raises `MalformedResponseError`."""
    parser = ResponseParser(len(body))
    parser.add_chunk(bytes(body))
    return parser.finish()


def _build_reply(envelope: dict[str, Any], logs: LogBatch | None, elements: list[tuple[int, bytes]]) -> Reply:
    if logs is None or not elements:
        return Reply(envelope, logs)
    try:
        logs, invalid_logs = insert_irregular_logs(logs, elements)
    except ValueError as error:  # A number has more digits than Python converts.
        raise MalformedResponseError(f"response is not valid JSON: {error}") from None
    return Reply(envelope, logs, tuple(invalid_logs))


def _create_output() -> Output:
    return Output(
        **_NO_COLUMNS,
        counts=np.zeros(3, np.int64),
        checkpoint=np.zeros(4, np.int64),
        results=np.empty((MAX_REPLY_COUNT, 4), np.int64),
        predictions=np.empty((PREDICTION_COUNT, 3), np.int64),
    )


def _decode_envelopes(body: bytes, results: list[list[int]]) -> list[dict[str, Any]]:
    """Decode `body` with null in place of each array that the scanner has turned into columns."""
    starts = [0, *(end for _, end, _, _ in results if end)]
    stops = [*(start for start, end, _, _ in results if end), len(body)]
    text = b"null".join(memoryview(body)[start:stop] for start, stop in zip(starts, stops, strict=True))
    if len(text) > MAX_ENVELOPE_VALUE_COUNT and sum(map(text.count, b",[{")) > MAX_ENVELOPE_VALUE_COUNT:
        raise MalformedResponseError(f"response has more than {MAX_ENVELOPE_VALUE_COUNT} values outside logs")
    try:
        decoded = msgspec.json.decode(text.decode(errors="replace"))
    except msgspec.DecodeError as error:
        raise MalformedResponseError(f"response is not valid JSON: {error}") from None
    return decoded if isinstance(decoded, list) else [decoded]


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
